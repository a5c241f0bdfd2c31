//! `docs/operations.md`, command for command, with a stream flowing.
//!
//! Each host is a network namespace with the real package in a private root. `tests/stand-ins` has
//! the `ssh` and the `systemctl` that go with that.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::process::{ChildStdin, ChildStdout, Stdio};

use hawser_testkit::eventually;

use crate::docs::blocks;
use crate::fixture::Fixture;
use crate::load::Load;
use crate::namespace::{rerun_in_namespaces, run, within};
use crate::package::packaging_shell;
use crate::support::manual::Page;

const PAGE: Page = Page("docs/operations.md");

/// The test's own network routes between the hosts.
pub const HOSTS: &str = "
    ip address add 10.255.0.1 dev lo
    echo 1 >/proc/sys/net/ipv4/ip_forward
    host() {
        name=$1
        shift
        ip netns add $name
        ip link add name $name up type veth peer name eth0 netns $name
        for link in lo eth0; do ip -n $name link set $link up; done
        for address; do
            ip -n $name address add $address dev eth0
            ip route add $address dev $name
        done
        ip -n $name route add default via 10.255.0.1 dev eth0 onlink
    }";
const NETWORK: &str = "
    host north-1 10.4.0.1
    host south-1 10.5.0.1
    host crane-0001 10.1.0.100 10.3.0.100
    for n in 1 2 3; do host fibre-$n 10.1.0.$n; done";

/// One shell, into which the page's sections are typed in turn.
pub struct Operator {
    sections: Vec<&'static str>,
    keyboard: ChildStdin,
    screen: BufReader<ChildStdout>,
}

impl Operator {
    #[expect(clippy::zombie_processes, reason = "it ends with the test's namespace")]
    pub fn new(fixture: &Fixture, page: Page) -> Self {
        let mut shell = packaging_shell(fixture, "exec timeout 300 sh -eu");
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (keyboard, screen) = (shell.stdin.take().unwrap(), shell.stdout.take().unwrap());
        Self {
            sections: <&str>::from(page).split("\n## ").skip(1).collect(),
            keyboard,
            screen: BufReader::new(screen),
        }
    }

    pub fn follow(&mut self, heading: &str) {
        let commands = self.commands_of(heading);
        writeln!(self.keyboard, "{{\n{commands}}} </dev/null >&2; echo done").unwrap();
        let mut answer = String::new();
        self.screen.read_line(&mut answer).unwrap();
        assert_eq!(answer, "done\n", "{heading}");
    }

    /// The same for commands that a busy machine may be too slow for, and that can be given again.
    pub fn insist(&mut self, heading: &str) {
        let commands = self.commands_of(heading);
        eventually(heading, || self.ask(&commands).0 == 0);
    }

    /// The exit code of some commands, and their output.
    pub fn ask(&mut self, commands: &str) -> (i32, String) {
        let end = r"printf '%s\0' $code";
        writeln!(self.keyboard, "code=0; (\n{commands}\n) </dev/null || code=$?; echo; {end}")
            .unwrap();
        let mut answer = Vec::new();
        self.screen.read_until(0, &mut answer).unwrap();
        let answer = String::from_utf8(answer).unwrap();
        let (text, code) = answer.trim_end_matches('\0').rsplit_once('\n').expect(commands);
        (code.parse().unwrap(), text.into())
    }

    fn commands_of(&mut self, heading: &str) -> String {
        let section = self.sections.remove(0);
        assert!(section.starts_with(heading));
        blocks(section, "sh").concat()
    }
}

#[test]
fn the_operations_guide_does_what_it_says() {
    let Some(()) = rerun_in_namespaces() else { return };
    run(&format!("{HOSTS}\n{NETWORK}"));
    let fixture = Fixture::new();
    let journal =
        |host: &str| fs::read_to_string(fixture.path(&format!("hosts/{host}/journal"))).unwrap();
    let socket = |host, address| within(host, || UdpSocket::bind(address).unwrap());
    let (levers, winch) =
        (socket("north-1", "127.0.0.1:0"), socket("crane-0001", "127.0.0.1:7301"));
    let load = Load::start(levers, "127.0.0.1:20001".parse().unwrap(), winch, 200);
    let mut operator = Operator::new(&fixture, PAGE);

    operator.follow("Install");
    operator.follow("A first stream");
    load.flows_in(1);
    operator.follow("Reload");
    eventually("video starts", || journal("north-1").contains(r#""video","event":"new_epoch""#));
    load.flows_in(1);

    for heading in ["Relays and a fleet", "Add a relay", "Upgrade a relay"] {
        operator.follow(heading);
        load.flows_in(2);
    }
    let secrets = || {
        ["fibre-1", "fibre-2", "fibre-3"].map(|host| {
            let file = fixture.read(&format!("hosts/{host}/etc/hawser/main.toml"));
            let list = file.split_once("secrets = [").unwrap().1.split_once(']').unwrap().0;
            Vec::from_iter(list.split('"').skip(1).step_by(2).map(str::to_owned))
        })
    };
    let old = secrets();
    operator.follow("Rotate a secret");
    load.flows_in(2);
    for (old, new) in old.iter().zip(secrets()) {
        assert!(old.len() == 1 && new.len() == 1 && *old != new, "the old secret must be gone");
    }
    // Of the three steps, the second leaves a relay with the same two secrets, and so the same file.
    for relay in ["fibre-1", "fibre-2", "fibre-3"].map(journal) {
        let count = |event| relay.matches(&format!(r#""event":"{event}""#)).count();
        assert_eq!(["ready", "drained", "reloaded"].map(count), [2, 1, 2], "{relay}");
    }

    operator.follow("Hand a crane over");
    load.send_from(socket("south-1", "127.0.0.1:0"));
    load.flows_in(3);
    assert_eq!(operator.sections, [""; 0]);
    for journal in ["north-1", "south-1", "crane-0001"].map(journal) {
        assert!(!journal.contains("reload_failed") && !journal.contains("warning"), "{journal}");
    }

    // A relay refuses a new `dscp`. The ends take it, and they come later in the list.
    let edit = r"sed -i 's/^secret_version/dscp = 46\n&/' inventory.toml";
    let roll_out = "roll_out </dev/null >errors 2>&1 && echo done || tail -n 1 errors";
    writeln!(operator.keyboard, "{edit}; {roll_out}").unwrap();
    let mut answer = String::new();
    operator.screen.read_line(&mut answer).unwrap();
    assert_eq!(answer, "not in force on: fibre-1 fibre-2 fibre-3\n");
    assert!(fixture.read("hosts/south-1/etc/hawser/main.toml").contains("dscp = 46"));
    assert!(!fixture.read("hosts/fibre-1/etc/hawser/main.toml").contains("dscp = 46"));

    // A connection that breaks looks like the end of the file.
    let files = || {
        ["fibre-1", "south-1"].map(|it| fixture.read(&format!("hosts/{it}/etc/hawser/main.toml")))
    };
    let (before, edit) = (files(), "sed -i /^dscp/d inventory.toml");
    writeln!(operator.keyboard, r#"ssh() {{ if [ $1 = -n ]; then command ssh "$@"; else head -n 2 | command ssh "$@"; fi; }}; {edit}; {roll_out}"#).unwrap();
    operator.screen.read_line(&mut answer).unwrap();
    assert!(answer.contains("south-1") && files() == before, "{answer}");
    assert!(!journal("south-1").contains("reload_failed"));

    // Only the unit for a tunnel may make its device. These hosts just note what they are told.
    let edit = r#"printf '[tunnel]\ncentre_address = "172.20.255.254/16"' >>inventory.toml"#;
    writeln!(operator.keyboard, "ssh() {{ echo \"$*\" >>told; }}; {edit}; {roll_out}").unwrap();
    operator.screen.read_line(&mut answer).unwrap();
    for words in ["disable --now hawser-endpoint@main", "reload-or-restart hawser-tunnel@main"] {
        assert_eq!(fixture.read("told").matches(words).count(), 2);
    }
}
