//! `hawser fleet --dry-run`, beside what its edits then do to a running port.

use std::net::UdpSocket;

use hawser_testkit::eventually;
use serde_json::Value;

use crate::fixture::{Fixture, Service};
use crate::namespace::{in_own_network, run};

/// The first desk drives through its host, and the second directly.
const INVENTORY: &str = r#"
tokens_expire = "2099-01-01"
metrics = "0.0.0.0:9740"
targets = { relays = "127.0.1.{n}", cranes = "127.0.2.{n}", desks = "127.0.3.{n}", north-1 = "127.0.4.1" }
pool = [{ name = "a", rate = "30Mbit/s", relays = [{ numbers = "1", address = "127.0.1.{n}:7100" }] }]
centre.north.hosts.north-1 = "1-2"
names = { 2 = "QC-{n}" }
desks = [
  { numbers = "1", may = "control", address = "127.0.0.1:7409", port_step = 10 },
  { numbers = "2", may = "control", address = "127.0.0.1:7409", port_step = 10, route = "direct" },
]
stream = [
  { name = "video", from = "crane", deadline = "5s", crane_gateway = "127.0.0.1:7300", desk_gateway = "127.0.0.1:7400" },
  { name = "commands", from = "centre", deadline = "5s", crane_gateway = "127.0.0.1:7302", desk_gateway = "127.0.0.1:7402" },
]
"#;
const VOICE: (&str, &str) = (
    "stream = [",
    r#"stream = [{ name = "voice", from = "centre", crane_gateway = "127.0.0.1:7304", desk_gateway = "127.0.0.1:7404" },"#,
);
const BOTH: &str = "QC-2, crane-0001";

fn fleet() -> Fixture {
    let fixture = Fixture::in_memory();
    fixture.write("inventory.toml", INVENTORY);
    fixture.run("fleet inventory.toml --out fleet");
    fixture
}

#[test]
fn a_dry_run_lists_each_effect_once_and_writes_nothing() {
    let fixture = fleet();
    let files = || {
        run(&format!("cd {}; find fleet -type f | sort | xargs cksum", fixture.path("").display()))
    };
    let before = files();
    for ((from, to), expected) in [
        (("2099", "2098"), String::new()),
        (("\"1\", address", "\"1-2\", address"), "it joins the fleet: a-2\n".into()),
        (
            ("30Mbit/s\"", "30Mbit/s\", dscp = 46"),
            "it refuses a reload. The restart of a crane or a desk ends its control: a-1\n".into(),
        ),
        (
            VOICE,
            format!(
                "a desk that drives it through a host loses control: {BOTH}\n`voice` starts: {BOTH}\n"
            ),
        ),
        (("7300", "7306"), format!("`video` has a gap, and a new epoch: {BOTH}\n")),
        (("7400", "7406"), "the desk can lose its crane: desk-0001, desk-0002\n".into()),
        (
            ("QC-{n}", "STS-{n}"),
            "a host drops the crane, and any desks that it has there lose it: QC-2\n".into(),
        ),
    ] {
        fixture.write("inventory.toml", &INVENTORY.replacen(from, to, 1));
        assert_eq!(fixture.run("fleet inventory.toml --out fleet --dry-run"), expected, "{to}");
    }
    assert_eq!(files(), before);
    fixture.run("fleet inventory.toml --out other --dry-run");
    assert!(!fixture.path("other").exists());
}

/// A desk that gets the direct route goes on driving through its host until its next assignment.
#[test]
fn a_dry_run_hides_nothing_that_a_desk_would_notice() {
    let direct = INVENTORY.replace("port_step = 10 }", "port_step = 10, route = 'direct' }");
    let watching = INVENTORY.replacen("may = \"control\"", "may = 'watch'", 1);
    for (before, (from, to), line) in [
        (&*direct, VOICE, "a desk that drives it through a host loses control"),
        (
            INVENTORY,
            ("\"video\",", "'video', delivery = 'unordered',"),
            "a new epoch: desk-0001, desk-0002",
        ),
        (&watching, ("'watch'", "'control'"), "the desk can lose its crane: desk-0001"),
    ] {
        let fixture = Fixture::in_memory();
        fixture.write("inventory.toml", before);
        fixture.run("fleet inventory.toml --out fleet");
        fixture.edit("inventory.toml", from, to);
        let effects = fixture.run("fleet inventory.toml --out fleet --dry-run");
        assert!(effects.contains(line), "{to}: {effects}");
    }
}

#[test]
fn a_crane_has_one_name_which_is_no_other_machines() {
    let fixture = fleet();
    for (names, problem) in [
        ("1-2 = \"QC\"", "like another machine"),
        ("2 = \"Desk-0001\"", "like another machine"),
        ("2 = \"a\", 1-2 = \"b{n}\"", "has a name already"),
        ("2 = \"QC 2\"", "not a name"),
        ("2 = \"1\"", "stands for a number"),
        ("3 = \"a\"", "no centre"),
        ("QC-2 = \"2\"", "numbers"),
    ] {
        fixture.write("inventory.toml", &INVENTORY.replace("2 = \"QC-{n}\"", names));
        fixture.refuses("fleet inventory.toml --out fleet", &["names.", problem]);
    }
}

/// Whatever ends a drive must have been announced.
#[test]
fn no_edit_takes_control_from_an_operator_unannounced() {
    let Some(()) = in_own_network() else { return };
    let fixture = fleet();
    let _relay = fixture.start("relay fleet/relays/a-1.toml");
    let files = [
        "cranes/crane-0001",
        "cranes/crane-0002",
        "centres/north/north-1",
        "desks/desk-0001",
        "desks/desk-0002",
    ];
    let services = files.map(|it| fixture.start(&format!("endpoint fleet/{it}.toml")));
    let succeeds = |command: &str| fixture.command(command).output().unwrap().status.success();
    let drives = [
        ("desk-0001", "crane-0001", "127.0.0.1:7412", "127.0.2.1:7302"),
        ("desk-0002", "QC-2", "127.0.0.1:7422", "127.0.2.2:7302"),
    ];
    let driver_of = |crane: &str| {
        let row = fixture
            .command(&format!("status --fleet fleet --json --wait 20s --crane {crane}"))
            .output();
        serde_json::from_slice::<Value>(&row.unwrap().stdout).unwrap()["desk"].clone()
    };
    let metrics =
        || "127.0.4.1:9740".parse::<hawser_daemon::monitor::Target>().unwrap().get("/metrics");
    eventually("the metrics have its name", || {
        metrics().is_ok_and(|it| it.contains("peer=\"QC-2\""))
    });

    let mut kept = Vec::new();
    for (from, to) in [("7300", "7306"), VOICE, ("30Mbit/s", "20Mbit/s")] {
        for (desk, crane, ..) in drives {
            eventually("it is assigned", || {
                succeeds(&format!("desk control {desk} {crane} --pid {}", services[2].pid()))
            });
        }
        fixture.edit("inventory.toml", from, to);
        let effects = fixture.run("fleet inventory.toml --out fleet --dry-run");
        fixture.run("fleet inventory.toml --out fleet");
        services.iter().map(Service::reload).for_each(|it| _ = it.unwrap());
        for (desk, crane, joystick, winch) in drives {
            let is_announced = effects.lines().any(|it| {
                let is_for_its_route = desk == "desk-0001" || !it.contains("through a host");
                it.contains("lose") && is_for_its_route && (it.contains(crane) || it.contains(desk))
            });
            kept.push(!is_announced);
            if is_announced {
                eventually(&effects, || driver_of(crane).is_null());
                continue;
            }
            let [sender, winch] = ["127.0.0.1:0", winch].map(|it| UdpSocket::bind(it).unwrap());
            winch.set_nonblocking(true).unwrap();
            eventually(&format!("{desk} drives on after {to}"), || {
                sender.send_to(b"hoist", joystick).unwrap();
                winch.recv(&mut [0; 8]).is_ok()
            });
            assert_eq!(driver_of(crane), desk);
        }
    }
    assert_eq!(kept, [true, true, false, true, false, false]);
}
