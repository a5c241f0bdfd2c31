//! A crane is the same crane to every command, whatever the machines call it.

use hawser_testkit::eventually;
use rustix::process::Signal;

use crate::docs::blocks;
use crate::fixture::{Fixture, output};
use crate::namespace::{in_own_network, shell};
use crate::support::manual::Page;

const INVENTORY: &str = r#"
tokens_expire = "2099-01-01"
names = { 1 = "West", 2 = "East" }
metrics = "0.0.0.0:9740"
targets = { relays = "127.0.1.{n}", cranes = "127.0.2.{n}", desks = "127.0.3.{n}", north-1 = "127.0.0.1" }
centre.north.hosts.north-1 = "1-2"
pool = [{ name = "a", rate = "30Mbit/s", relays = [{ numbers = "1", address = "127.0.1.{n}:7100" }] }]
desks = [{ numbers = "1", may = "control", address = "127.0.0.1:7409" }]
stream = [{ name = "commands", from = "centre", deadline = "1s", crane_gateway = "127.0.0.1:7302", desk_gateway = "127.0.0.1:7402" }]

[api]
listen = "0.0.0.0:9743"
certificate = "../../../host.crt"
key = "../../../host.key"
client_ca = "../../../ca.crt"
clients = [{ name = "tos", may = ["assign"] }]
"#;
const CLIENT: &str = "--cert tos.crt --key tos.key --ca ca.crt --wait 20s";
const HOST: &str = "endpoint fleet/centres/north/north-1.toml";

#[test]
fn a_number_means_one_crane_before_and_after_two_names_are_swapped() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::new();
    output(shell(&blocks(Page("docs/api.md"), "sh").concat()).current_dir(fixture.path("")));
    fixture.write("inventory.toml", INVENTORY);
    fixture.run("fleet inventory.toml --out fleet");
    fixture.write("old.json", &fixture.read("fleet/targets.json"));
    let relay = fixture.read("fleet/relays/a-1.toml");
    fixture.write("relay.toml", relay.split_once("[api]").unwrap().0);
    let _relay = fixture.start("relay relay.toml");
    let _others = ["cranes/crane-0001", "cranes/crane-0002", "desks/desk-0001"]
        .map(|it| fixture.start(&format!("endpoint fleet/{it}.toml")));
    let mut host = fixture.start(HOST);
    let ask = |command: &str| {
        let done = fixture.command(&format!("{command} {CLIENT}")).output().unwrap();
        String::from_utf8([done.stdout, done.stderr].concat()).unwrap()
    };
    let answer_with = |command: &str, words: &str| {
        let mut answer = String::new();
        eventually(command, || {
            answer = ask(command);
            answer.contains(words)
        });
        answer
    };
    let seat = |fleet: &str, operator: &str| {
        let command = format!("desk control 1 1 --operator {operator} --fleet {fleet}");
        answer_with(&command, &format!("for \"{operator}\""))
    };
    let swapped = INVENTORY.replace("1 = \"West\", 2", "2 = \"West\", 1");
    fixture.write("inventory.toml", &swapped);
    fixture.run("fleet inventory.toml --out fleet");

    // First the host is behind, and then the copy.
    for (fleet, operator, own, other) in
        [("fleet", "ann", "West", "East"), ("old.json", "bo", "East", "West")]
    {
        let answer = seat(fleet, operator);
        assert!(answer.contains(&format!("controls {own}")), "{answer}");
        let refusal = format!("calls that crane `{own}`");
        answer_with(&format!("desk control 1 {other} --fleet {fleet}"), &refusal);
        answer_with(&format!("status --crane {other} --fleet {fleet}"), &refusal);
        let row = answer_with(
            &format!("status --crane 1 --json --fleet {fleet}"),
            "\"desk\":\"desk-0001\"",
        );
        assert!(row.contains(&format!("\"crane\":\"{own}\"")), "{row}");
        answer_with(
            &format!("explain 1 --lines 999 --fleet {fleet}"),
            &format!("crane-0001 `{own}`"),
        );
        host.reload().unwrap();
    }

    host.stop(Signal::TERM);
    fixture.write("inventory.toml", &swapped.replace("\"127.0.0.1\" }", "\"127.0.0.1:9741\" }"));
    fixture.run("fleet inventory.toml --out fleet");
    let _host = fixture.start(HOST);
    for operator in ["\"ann\"", "\"bo\""] {
        answer_with("explain 1 --lines 999 --fleet fleet", operator);
    }
    let other = ask("explain 2 --lines 999 --fleet fleet");
    assert!(!other.contains("controls"), "{other}");
}
