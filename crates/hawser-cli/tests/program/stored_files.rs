//! What a release has stored opens whole. `tests/stored/README.md` says how those files were made.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use hawser_daemon::log::Event;
use hawser_testkit::eventually;

use crate::fixture::{Fixture, Service, output};
use crate::handover::next_named;
use crate::namespace::on_own_host;

/// The second was given out before 0.2.0, and has no number of its own.
const RELEASES: [&str; 2] = ["0.2.0", "2b92335"];

pub fn stored(release: &str, name: &str) -> Fixture {
    let (fixture, script) = (Fixture::in_memory(), "cp -R \"$0\"/. . && chmod -R go= .");
    let from = format!("{}/tests/stored/{release}/{name}", env!("CARGO_MANIFEST_DIR"));
    output(Command::new("sh").args(["-c", script, &from]).current_dir(fixture.path("")));
    fixture
}

fn start(fixture: &Fixture, arguments: &str) -> Service {
    Service::start(fixture.command(arguments).env("STATE_DIRECTORY", fixture.path("state")))
}

/// Sends each port its own number, and demands that exactly the `wanted` ones arrive at port 7301.
fn expect_heard(ports: &[u16], wanted: &[u16]) {
    let socket = UdpSocket::bind("127.0.0.1:7301").unwrap();
    socket.set_nonblocking(true).unwrap();
    let (mut heard, mut bytes) = (Vec::new(), [0; 2]);
    eventually("the messages arrive", || {
        ports.iter().for_each(|&port| _ = socket.send_to(&port.to_be_bytes(), ("127.0.0.1", port)));
        while socket.recv(&mut bytes).is_ok() {
            heard.push(u16::from_be_bytes(bytes));
        }
        wanted.iter().all(|port| heard.iter().filter(|&it| it == port).count() > 50)
    });
    assert_eq!(BTreeSet::from_iter(&heard), BTreeSet::from_iter(wanted));
}

/// Starts all hosts of the fleet together. Only the commands to these gateways may then reach a crane.
fn expect_obeyed(fixture: &Fixture, wanted: &[u16]) {
    let spare = fixture.read("out/centres/north/spare.toml");
    fixture.write("spare.toml", &spare.replace(":2000", ":2100"));
    let others = [
        "relay out/relays/fibre-1.toml",
        "endpoint out/centres/north/host.toml",
        "endpoint spare.toml",
    ];
    let _others = others.map(|it| start(fixture, it));
    let cranes =
        [1, 2, 3, 4].map(|it| start(fixture, &format!("endpoint out/cranes/crane-000{it}.toml")));
    for crane in &cranes {
        crane.wait_for(|it| {
            matches!(it, Event::Controller { console: None } | Event::NewEpoch { .. })
        });
    }
    expect_heard(&[20001, 20002, 20003, 20004, 21001, 21002], wanted);
}

#[test]
fn the_files_of_init_open_and_their_keys_and_tokens_carry_a_message() {
    let Some(()) = on_own_host() else { return };
    for release in RELEASES.iter().chain(&["d1d6d5e9"]) {
        for (name, files) in [("two-way", ["sender", "receiver"]), ("tunnel", ["crane", "centre"])]
        {
            let fixture = stored(release, name);
            files
                .iter()
                .for_each(|it| _ = output(&mut fixture.command(&format!("check {it}.toml"))));
        }
        let fixture = stored(release, "plain");
        let _relays =
            ["fibre", "5g", "microwave"].map(|it| fixture.start(&format!("relay relay-{it}.toml")));
        let _ends = ["sender", "receiver"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
        expect_heard(&[7300], &[7300]);
    }
}

#[test]
fn a_fleets_inventory_and_key_give_the_same_files() {
    for fixture in RELEASES.iter().chain(&["d1d6d5e9"]).map(|it| stored(it, "fleet")) {
        assert_eq!(output(&mut fixture.command("fleet inventory.toml --out out")), "");
    }
}

#[test]
fn a_stored_ledger_lets_no_retired_key_return() {
    let (fixture, run) = (stored("d1d6d5e9", "desks"), "fleet inventory.toml --out out");
    assert_eq!(output(&mut fixture.command(run)), "");
    let inventory = fixture.read("inventory.toml");
    let old_key = inventory.replace("\nkeys.", "\n#keys.").replace("# keys.", "keys.");
    let old_version = inventory.replace("key_version = 4", "key_version = 3");
    for (edited, word) in [(old_key, "crane-0001"), (old_version, "key_version")] {
        fixture.write("inventory.toml", &edited);
        fixture.refuses(run, &[word]);
    }
}

#[test]
fn a_desks_player_and_a_two_way_entry_go_on_from_the_stored_state() {
    let Some(()) = on_own_host() else { return };
    let fixture = stored("d1d6d5e9", "desks");
    let [camera, player, client, plc] = [0, 7400, 0, 7502].map(|port| {
        let socket = UdpSocket::bind(("127.0.0.1", port)).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    });
    let host = start(&fixture, "endpoint out/centres/north/host.toml");
    let _others = [
        "relay out/relays/fibre-1.toml",
        "endpoint out/desks/desk-0001.toml",
        "endpoint out/cranes/crane-0001.toml",
    ]
    .map(|it| start(&fixture, it));
    let assign = format!("desk control desk-0001 crane-0001 --pid {}", host.pid());
    eventually("the desk gets its crane", || {
        fixture.command(&assign).output().unwrap().status.success()
    });
    let mut packet = [0; 12];
    eventually("a picture comes", || {
        camera.send_to(b"\x80\x60\0\0\0\0\0\0SSRC", "127.0.0.1:7300").unwrap();
        player.recv(&mut packet).is_ok()
    });
    // These are the source and the number in `state/rtp`.
    assert_eq!(packet[8..], [73, 44, 75, 49]);
    assert!(u16::from_be_bytes([packet[2], packet[3]]) >= 2901, "{packet:?}");
    // A record of ports that did not open would keep new clients out.
    eventually("a request comes", || {
        client.send_to(b"read", "127.0.0.1:20001").unwrap();
        plc.recv(&mut packet).is_ok()
    });
}

#[test]
fn a_fleet_divides_into_the_cranes_that_have_moved_and_the_rest() {
    let fixture = stored("0.2.0", "fleet");
    let run =
        |part| output(&mut fixture.command(&format!("fleet inventory.toml --out out {part}")));
    let cranes = |host| {
        let text = fixture.read(&format!("out/centres/north/{host}.toml"));
        Vec::from_iter((1..=4).filter(|it| text.contains(&format!("crane-000{it}"))))
    };
    let crane = fixture.read("out/cranes/crane-0002.toml");
    assert!(run("--except 1-2").contains("removed centres/north/spare.toml"));
    assert_eq!(cranes("host"), [3, 4]);
    assert!(run("--only 2-3").contains("removed cranes/crane-0004.toml"));
    assert_eq!([cranes("host"), cranes("spare")], [vec![2, 3], vec![2]]);
    assert_eq!(fixture.read("out/cranes/crane-0002.toml"), crane);
    assert!(run("--except 1-4").contains("removed centres/north/host.toml"));
}

/// A release's fleet just after its processes have stopped.
fn stored_in_this_boot(release: &str) -> Fixture {
    let fixture = stored(release, "fleet");
    // The copies in memory must be from this boot, and this user's.
    let boot =
        fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap().trim().replace('-', "");
    for copy in fs::read_dir(fixture.path("run")).unwrap().map(Result::unwrap) {
        let name =
            format!("{}-{}", copy.file_name().display(), rustix::process::geteuid().as_raw());
        let text = boot.clone() + &fs::read_to_string(copy.path()).unwrap()[boot.len()..];
        // A trace holds only in the boot that wrote it, so none is stored, and no copy may name one.
        fs::write(fixture.runtime_directory().join(name), text.replacen(" 1\n", " 0\n", 1))
            .unwrap();
    }
    fixture
}

#[test]
fn a_crane_from_0_2_allows_no_takeover_until_it_has_heard_its_controller() {
    let Some(()) = on_own_host() else { return };
    expect_no_takeover_after_an_upgrade_from("0.2.0");
}

#[test]
fn a_crane_from_0_3_allows_no_takeover_until_it_has_heard_its_controller() {
    let Some(()) = on_own_host() else { return };
    expect_no_takeover_after_an_upgrade_from("d1d6d5e9");
}

/// The spare controls crane 1. To a new crane, a console of the old protocol is as good as absent.
fn expect_no_takeover_after_an_upgrade_from(release: &str) {
    let (fixture, file) = (stored_in_this_boot(release), "out/cranes/crane-0001.toml");
    fixture.edit(file, "consoles =", "takeover_after = '500ms'\nconsoles =");
    let spare = fixture.read("out/centres/north/spare.toml");
    fixture.write("spare.toml", &spare.replace(":2000", ":2100"));
    let _others = ["relay out/relays/fibre-1.toml", "endpoint out/centres/north/host.toml"]
        .map(|it| start(&fixture, it));
    let run_crane = || {
        let crane = start(&fixture, &format!("endpoint {file}"));
        std::thread::sleep(std::time::Duration::from_secs(4));
        crane
    };
    drop(run_crane());
    let (crane, spare) = (run_crane(), start(&fixture, "endpoint spare.toml"));
    assert_eq!(next_named(&crane).as_deref(), Some("north.spare"));
    drop(spare);
    crane.wait_for(|it| *it == Event::Controller { console: Some("north.host".into()) });
}

#[test]
fn running_cranes_keep_their_controllers_and_releases_when_all_hosts_are_upgraded_together() {
    let Some(()) = on_own_host() else { return };
    for fixture in ["0.2.0", "d1d6d5e9"].map(stored_in_this_boot) {
        expect_obeyed(&fixture, &[21001, 20003]);
        // A downgrade must find no grant.
        assert!(fixture.read("state/controller-1").contains(" none\n"));
        assert!(!fixture.path("state/terms").exists());
        expect_obeyed(&fixture, &[21001, 20003]);
    }
}

#[test]
fn after_a_boot_the_stored_state_keeps_each_release_and_grants_nothing() {
    let Some(()) = on_own_host() else { return };
    for has_one_row in [false, true] {
        let fixture = stored("0.2.0", "fleet");
        // That is the format of version 0.
        for file in
            [1, 2, 4].map(|it| format!("state/controller-{it}")).iter().filter(|_| has_one_row)
        {
            fixture.write(file, &format!("{:79}\n", fixture.read(file).lines().next().unwrap()));
        }
        expect_obeyed(&fixture, &[20003]);
    }
}

/// A listed crane obeys nobody after a boot, whatever its disk has. `take_waiting` shows what it has read there.
#[test]
fn take_waiting_takes_the_crane_that_was_stored_as_held_and_leaves_the_released_one() {
    let Some(()) = on_own_host() else { return };
    // 2b92335 stored nothing for a crane with no list.
    for (release, wanted) in RELEASES.iter().zip([&[20001, 20003][..], &[20001, 20003, 20004]]) {
        let (fixture, host) = (stored(release, "fleet"), "out/centres/north/host.toml");
        fixture.write(
            host,
            &fixture.read(host).replace("consoles =", "take_waiting = true\nconsoles ="),
        );
        expect_obeyed(&fixture, wanted);
    }
}

#[test]
fn a_stored_survey_is_judged_with_its_stalls_over_the_time_that_they_were_watched() {
    let printed =
        stored("c538f867", "survey").run("survey judge . --video 1Mbit/s --deadline 200ms");
    for wanted in ["crane's host in 7 s", "lacks the 1.5 s", "FITS"] {
        assert!(printed.contains(wanted), "{printed}");
    }
}

#[test]
fn the_incidents_and_the_survey_of_0_3_read_as_they_did() {
    let fixture = stored("d1d6d5e9", "desks");
    let listed = output(fixture.command("explain crane-0001 --state state").env("TZ", "UTC"));
    assert_eq!(listed, fixture.read("listed.txt"));
    let fixture = stored("d1d6d5e9", "survey");
    let judged = fixture.run("survey judge . --video 1Mbit/s --deadline 200ms");
    for line in fixture.read("judged.txt").lines() {
        assert!(judged.contains(line), "{line}\n{judged}");
    }
}

#[test]
fn a_stored_release_holds_if_the_upgrade_comes_with_a_new_id() {
    let Some(()) = on_own_host() else { return };
    let (fixture, file) = (stored("0.2.0", "fleet"), "out/cranes/crane-0004.toml");
    let text = fixture.read(file).replace("id = 4", "id = 5");
    let path = "[[peer.path]]\nname = 'direct'\nlisten = '127.0.0.1:7320'";
    fixture.write(file, &(text.split_once("[[peer.path]]").unwrap().0.to_owned() + path));
    assert_eq!(next_named(&start(&fixture, &format!("endpoint {file}"))), None);
}
