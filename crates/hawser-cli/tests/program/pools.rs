//! Operating a pool of real relays under load.

use std::thread::sleep;
use std::time::Duration;

use hawser_daemon::log::Event;

use crate::namespace::{isolate, run};
use crate::quay::{Quay, changes, drain};

const STREAMS: usize = 8;

fn loaded(quay: &mut Quay) {
    (0..STREAMS as u32).for_each(|id| _ = quay.add_stream(id));
}

/// Adds a relay, upgrades one, retires one and rotates the secret, calling `between` after each step.
fn operate(quay: &mut Quay, between: impl Fn(&Quay, &str)) {
    let all_rerouted = changes(0, 0, STREAMS);
    let (a, b) = (quay.add_relay("a"), quay.add_relay("b"));
    loaded(quay);
    let ends = quay.start_ends();
    between(quay, "started");

    let c = quay.add_relay("c");
    quay.deploy(&ends, all_rerouted);
    between(quay, "added");

    assert!(drain(a) > 0);
    between(quay, "drained");
    let a = quay.start_relay("a");
    between(quay, "upgraded");

    assert!(drain(b) > 0);
    quay.pool.remove("b");
    quay.deploy(&ends, all_rerouted);
    between(quay, "retired");

    let give_secrets = |quay: &Quay, secrets| {
        for (name, relay) in [("a", &a), ("c", &c)] {
            quay.write_relay(name, &quay.pool[name], secrets);
            relay.reload().unwrap();
        }
    };
    give_secrets(quay, &[0, 1]);
    quay.streams.values_mut().for_each(|stream| stream.secret = 1);
    quay.deploy(&ends, all_rerouted);
    between(quay, "given new passes");
    give_secrets(quay, &[1]);
    between(quay, "rotated");

    // A relay that has never known the old secret takes every stream.
    drain(a);
    let _a = quay.start_relay("a");
    assert!(drain(c) > 0);
    between(quay, "replaced");
}

#[test]
fn relays_are_added_drained_and_replaced_and_their_secret_rotated_within_one_epoch() {
    operate(&mut Quay::new(), |quay, _| quay.all_flow());
}

#[test]
#[ignore = "a measurement, which needs a quiet machine"]
fn operating_a_pool_costs_no_deadline() {
    let mut quay = Quay { per_second: 2_000, ..Quay::new() };
    let totals = |quay: &Quay| {
        let accounts = quay.streams.values().map(|stream| stream.load.account());
        accounts.fold((0, 0), |sums, it| (sums.0 + it.delivered, sums.1 + it.missed))
    };
    operate(&mut quay, |quay, step| {
        sleep(Duration::from_secs(2));
        quay.all_flow();
        let (delivered, missed) = totals(quay);
        println!("{step}: {delivered} delivered and {missed} missed so far");
    });
    assert_eq!(totals(&quay).1, 0);
}

#[test]
fn a_withdrawn_secret_admits_no_new_stream() {
    let mut quay = Quay::new();
    let relay = quay.add_relay("a");
    quay.write_relay("a", &quay.pool["a"], &[1]);
    relay.reload().unwrap();
    quay.add_stream(1);
    quay.add_stream(2).secret = 1;
    let ends = quay.start_ends();
    quay.streams[&2].load.flows_in(1);
    assert_eq!(quay.streams[&1].load.account().epochs, []);

    quay.stream(1).secret = 1;
    quay.deploy(&ends, changes(0, 0, 1));
    quay.all_flow();
}

#[test]
fn an_expired_pass_stops_only_its_own_stream_and_fails_the_check() {
    let mut quay = Quay::new();
    let _relay = quay.add_relay("a");
    quay.add_stream(1).expires = 1;
    quay.add_stream(2);
    let ends = quay.start_ends();
    ends.console.complains(&["warning", "stream[stream-1].path[fibre].pass", "expired"]);
    quay.site.refuses("check console.toml", &["error: console.toml: stream[stream-1]", "expired"]);
    assert!(
        quay.site.command("check --allow-outages console.toml").output().unwrap().status.success()
    );
    quay.streams[&2].load.flows_in(1);

    quay.stream(1).expires = u64::MAX;
    quay.deploy(&ends, changes(0, 0, 1));
    quay.all_flow();
}

#[test]
fn names_are_followed_as_they_appear_move_and_vanish() {
    let Some(()) = isolate() else { return };
    let mut quay = Quay::new();
    let hosts = quay.site.path("hosts");
    quay.site.write("hosts", "");
    quay.site.write("nsswitch.conf", "hosts: files\n");
    for file in ["hosts", "nsswitch.conf"] {
        run(&format!("mount --bind {} /etc/{file}", quay.site.path(file).display()));
    }
    let publish = |text: &str| std::fs::write(&hosts, text).unwrap();
    let rerouted = |event: &Event| *event == Event::Rerouted { streams: 2 };

    // No name is known yet. One stream has a second path, and does not wait for the first.
    quay.preamble = "look_up_every = '100ms'".into();
    quay.pool.insert("a", "a.example:7400".into());
    quay.add_stream(1);
    quay.add_stream(2).more = "[[stream.path]]\nname = 'direct'\nrate = '9Mbit/s'\nWAY".into();
    let write_ends = |quay: &Quay| {
        quay.write_ends();
        quay.site.edit("console.toml", "WAY", "connect = '127.0.0.1:7500'");
        quay.site.edit("crane.toml", "WAY", "listen = '127.0.0.1:7500'");
    };
    write_ends(&quay);
    quay.site.refuses("check crane.toml", &["pool[fibre].relays", "cannot look up `a.example"]);
    let ends = ["crane", "console"].map(|end| quay.site.start(&format!("endpoint {end}.toml")));
    ends[0].complains(&["warning", "cannot look up `a.example:7400`"]);
    quay.streams[&2].load.flows_in(1);

    // It turns out to be of the other family, which needs another socket. And a file that has not
    // been reloaded has no effect.
    quay.site.write("crane.toml", "half written");
    quay.write_relay("old", "[::1]:7400", &[0]);
    let old = quay.start_relay("old");
    publish("::1 a.example\n");
    ends.iter().for_each(|end| _ = end.wait_for(rerouted));
    quay.all_flow();

    // The name moves to another machine, and the streams follow it while the old one drains.
    run("ip address add fd00::2 dev lo");
    quay.write_relay("new", "[fd00::2]:7400", &[0]);
    let _new = quay.start_relay("new");
    publish("fd00::2 a.example\n");
    ends.iter().for_each(|end| _ = end.wait_for(rerouted));
    drain(old);
    quay.all_flow();

    // The DNS fails, and even a reload keeps the last address.
    publish("");
    ends[1].complains(&["a.example", "its last address stays in use"]);
    write_ends(&quay);
    ends.iter().for_each(|end| assert_eq!(end.reload(), Ok(changes(0, 0, 0))));
    quay.all_flow();
}
