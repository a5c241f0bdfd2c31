//! Which of a fleet's files a machine starts with, after those that it has run.

use std::process::Command;

use hawser_testkit::eventually;

use crate::fixture::{Fixture, output};
use crate::fleet_history::{REVOKED, accepts, after};
use crate::namespace::{in_own_network, is_permitted, on_own_host, shell};

const INVENTORY: &str = "tokens_expire = '2100-01-01'
    centre.north.hosts = { a = '1', b = '2' }
    pool = [{ name = 'fibre', rate = '20Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7100' }] }]
    stream = [{ name = 'commands', from = 'centre', framed = true, \
        centre_gateway_base = '127.0.0.1:5000', crane_gateway = '127.0.0.1:6000' }]\n";
const SPARE: &str = "centre.south.standby.spare = '2'\n";
const RELAY: &str = "relays/fibre-1.toml";

fn sh(fixture: &Fixture, script: &str) {
    output(shell(script).current_dir(fixture.path("")));
}

/// Whether it becomes ready. The only other outcome must be a refusal of the file's age.
fn starts(fixture: &Fixture, command: &mut Command) -> bool {
    let log = std::fs::File::create(fixture.path("log")).unwrap();
    let mut child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
    let is_ready = || fixture.read("log").contains("\"ready\"");
    eventually("it starts or ends", || is_ready() || child.try_wait().unwrap().is_some());
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(is_ready() || fixture.read("log").contains("is older"), "{}", fixture.read("log"));
    is_ready()
}

#[test]
fn a_spare_starts_with_another_hosts_file_unless_that_lacks_a_revocation() {
    let Some(()) = in_own_network() else { return };
    let (fixture, mut inventory) = (after(&[INVENTORY]), INVENTORY.to_owned());
    let standby = SPARE.replace("spare", "other");
    for (run, edit) in (1..).zip([REVOKED, SPARE, &standby.replace("south", "west")]) {
        sh(&fixture, &format!("cp -a out {run}"));
        inventory += edit;
        accepts(&fixture, &inventory);
    }
    for (file, expected) in [
        ("out/centres/south/spare", true),
        ("3/centres/south/spare", false),
        ("1/centres/north/b", false),
        ("out/centres/north/a", true),
        ("1/centres/north/b", false),
        ("out/centres/south/spare", true),
    ] {
        sh(&fixture, &format!("cp -p {file}.toml main.toml"));
        assert_eq!(
            starts(&fixture, &mut fixture.command("endpoint main.toml")),
            expected,
            "{file}"
        );
    }
}

/// A fleet whose output is in `old` as it was before a revocation. `main.toml` is the relay's newer file.
fn revoked() -> Fixture {
    let fixture = after(&[INVENTORY]);
    sh(&fixture, "cp -a out old");
    accepts(&fixture, &[INVENTORY, REVOKED].concat());
    sh(&fixture, &format!("cp -p out/{RELAY} main.toml"));
    fixture
}

#[test]
fn a_run_by_hand_takes_no_older_file_than_the_service_has_had() {
    let Some(()) = on_own_host() else { return };
    let fixture = revoked();
    sh(&fixture, "mount -t tmpfs none /var/lib");
    let by_hand = || starts(&fixture, &mut fixture.command("relay main.toml"));
    for state in [fixture.path("state"), "/var/lib/hawser".into()] {
        let as_service =
            || starts(&fixture, fixture.command("relay main.toml").env("STATE_DIRECTORY", &state));
        sh(&fixture, &format!("cp out/{RELAY} main.toml"));
        assert!(as_service());
        sh(&fixture, &format!("cp old/{RELAY} main.toml"));
        assert!(!by_hand());
        assert!(!starts(&fixture, &mut fixture.command("relay old/../main.toml")));
        sh(&fixture, "rm /dev/shm/hawser-trace-*");
        // After a boot, only the package's directory is found before the service has tried to start.
        assert!(state.starts_with("/var/lib") || !as_service());
        assert!(!by_hand());
        sh(&fixture, &format!("rm {}/fleet-run-*", state.display()));
        assert!(by_hand());
    }
}

#[test]
fn only_a_user_who_may_read_the_file_can_keep_it_from_starting() {
    if !is_permitted(shell("unshare --net setpriv --reuid=4242 true || exit 1")) {
        return;
    }
    let fixture = revoked();
    let as_root = |state| {
        starts(
            &fixture,
            fixture.command("relay main.toml").env("STATE_DIRECTORY", fixture.path(state)),
        )
    };
    assert!(as_root("first"));
    let traces = "/dev/shm/hawser-trace-$(ls first | grep fleet-run)-*";
    sh(
        &fixture,
        &format!(
            "cp old/{RELAY} main.toml; chmod 755 .; chgrp 4242 main.toml; chmod 640 main.toml"
        ),
    );

    // This user cannot read root's record, nor perhaps reach the program by its path.
    let script = "exec 3<$0; exec setpriv --reuid=4242 --regid=4242 --clear-groups /proc/self/fd/3 relay main.toml";
    let mut as_user = shell(script);
    assert!(!starts(
        &fixture,
        as_user.arg(env!("CARGO_BIN_EXE_hawser")).current_dir(fixture.path(""))
    ));
    for (owner, expected) in [(4242, false), (4243, true)] {
        sh(&fixture, &format!("chown {owner}:{owner} {traces}"));
        assert_eq!(as_root("second"), expected);
    }
}
