//! A command that writes files, and fails or is killed at any of its steps, can be given again.

use std::fs;
use std::process::Output;

use crate::fixture::Fixture;
use crate::fleet_history::{INVENTORY, REVOKED, RUN, accepts, after, with};
use crate::namespace::{is_permitted, shell};

fn can_trace() -> bool {
    is_permitted(shell("strace -o /dev/null true"))
}

/// Gives the `fault` to each such `call` in turn, in a fixture of its own.
fn at_each(
    (call, fault): (&str, &str),
    arguments: &str,
    prepare: impl Fn() -> Fixture,
    check: impl Fn(&Fixture, &Output),
) {
    for nth in 1.. {
        let (fixture, program) = (prepare(), env!("CARGO_BIN_EXE_hawser"));
        let script = format!(
            "strace -o calls -e trace={call} -e inject={call}:{fault}:when={nth} '{program}' {arguments}"
        );
        let done = shell(&script).current_dir(fixture.path("")).output().unwrap();
        let calls = fixture.read("calls");
        if !calls.contains("INJECTED") && !calls.contains("killed by") {
            return assert!(nth > 1 && done.status.success(), "{done:?}");
        }
        println!("{fault} at {call} {nth}");
        check(&fixture, &done);
    }
}

#[test]
fn a_run_that_succeeds_lists_each_change_whichever_sync_has_failed() {
    if !can_trace() {
        return;
    }
    let prepare = || {
        let fixture = after(&[INVENTORY]);
        fixture.write("inventory.toml", &with(REVOKED));
        fixture
    };
    let expected = prepare().run(RUN);
    at_each(("fsync", "error=EIO"), RUN, prepare, |fixture, done| match done.status.success() {
        true => assert_eq!(String::from_utf8_lossy(&done.stdout), expected),
        false => assert_eq!(fixture.run(RUN), expected),
    });
}

#[test]
fn a_first_run_can_be_repeated_and_leaves_no_stray_secret() {
    if !can_trace() {
        return;
    }
    let prepare = || {
        let fixture = Fixture::new();
        fixture.write("inventory.toml", INVENTORY);
        fixture
    };
    let expected = prepare().run(RUN);
    for fault in ["error=ENOSPC", "signal=KILL"] {
        at_each(("write", fault), RUN, prepare, |fixture, done| {
            let again = fixture.run(RUN);
            assert!(again == expected || done.stdout == expected.as_bytes(), "{again}");
            let strays = shell("find out -name '.*'").current_dir(fixture.path("")).output();
            assert_eq!(String::from_utf8_lossy(&strays.unwrap().stdout), "");
        });
    }
}

#[test]
fn a_secret_has_its_name_only_once_it_is_whole() {
    if !can_trace() {
        return;
    }
    let prepare = || {
        let fixture = Fixture::new();
        fixture.run("keygen --pool secret");
        fixture
    };
    let token = "token secret --id 1 --role responder --rate 1Mbit/s --out new";
    for (arguments, last) in
        [("keygen new", "new"), (token, "new"), ("init new", "new/receiver.toml")]
    {
        for fault in ["error=ENOSPC", "signal=KILL"] {
            at_each(("write", fault), arguments, prepare, |fixture, _| {
                // It may have failed only to print.
                if !fs::metadata(fixture.path(last)).is_ok_and(|it| it.len() > 0) {
                    fixture.run(arguments);
                }
            });
        }
    }
}

#[test]
fn a_host_that_leaves_is_asked_for_although_the_targets_were_lost() {
    let targets = "targets = { cranes = '127.0.2.{n}', desks = '127.0.3.{n}', relays = '127.0.1.{n}', a = '127.0.4.1' }";
    let inventory = "tokens_expire = '2100-01-01'
        metrics = '0.0.0.0:9740'
        centre.north.hosts.a = '1-2'
        pool = [{ name = 'fibre', rate = '10Mbit/s', relays = [{ numbers = '1-2', address = '127.0.1.{n}:7400' }] }]
        stream = [{ name = 'video', from = 'crane', port_step = 1, centre_gateway_base = '127.0.0.1:8000', crane_gateway = '127.0.0.1:7300' }]\n"
        .to_owned() + targets;
    let Some(()) = crate::namespace::in_own_network() else { return };
    let fixture = after(&[&inventory]);
    let _relay = fixture.start("relay out/relays/fibre-2.toml");
    fixture.write("out/targets.json", "");
    accepts(&fixture, &inventory.replace("numbers = '1-2'", "numbers = '1'"));
    let status = fixture.command("fleet status --out out").output().unwrap();
    let lines = String::from_utf8_lossy(&status.stdout);
    assert!(lines.contains("removed relays/fibre-2.toml"), "{status:?}");
}
