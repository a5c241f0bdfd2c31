//! Operating a pool of real relays under load.

use std::thread::sleep;
use std::time::{Duration, Instant};

use hawser_daemon::log::Event;
use hawser_daemon::monitor::{self, Target};
use hawser_testkit::TIMEOUT;

use crate::fixture::Service;
use crate::namespace::{rerun_in_namespaces, run};
use crate::test_network::{COMMANDS, TestNetwork, changes, drain};

const CONNECTIONS: usize = 8;

fn loaded(network: &mut TestNetwork) {
    // Each is in a group of its own, so that every relay gets some.
    (0..CONNECTIONS as u32).for_each(|group| _ = network.add_connection(32 * group));
}

/// The ends back off from a relay that has stalled, for 30 s and then for longer. So this waits until they have come back.
#[track_caller]
fn drain_under_load(relay: Service) {
    let target =
        Target::local().unwrap().into_iter().find(|it| it.pid() == Some(relay.pid())).unwrap();
    let give_up = Instant::now() + 5 * TIMEOUT;
    while !matches!(target.status(0).unwrap().service, monitor::Service::Relay(it) if it.active_connections > 0)
    {
        assert!(Instant::now() < give_up, "the relay carries no connection");
        sleep(Duration::from_millis(100));
    }
    assert!(drain(relay) > 0);
}

/// Adds a relay, upgrades one, retires one and rotates the secret, calling `between` after each step.
fn operate(network: &mut TestNetwork, between: impl Fn(&TestNetwork, &str)) {
    let all_rerouted = changes(0, 0, CONNECTIONS);
    let (a, b) = (network.add_relay("a"), network.add_relay("b"));
    loaded(network);
    let ends = network.start_ends();
    between(network, "started");

    let c = network.add_relay("c");
    network.deploy(&ends, all_rerouted);
    between(network, "added");

    drain_under_load(a);
    between(network, "drained");
    let a = network.start_relay("a");
    between(network, "upgraded");

    drain_under_load(b);
    network.pool.remove("b");
    network.deploy(&ends, all_rerouted);
    between(network, "retired");

    let give_secrets = |network: &TestNetwork, secrets| {
        for (name, relay) in [("a", &a), ("c", &c)] {
            network.write_relay(name, &network.pool[name], secrets);
            relay.reload().unwrap();
        }
    };
    give_secrets(network, &[0, 1]);
    network.connections.values_mut().for_each(|connection| connection.secret = 1);
    network.deploy(&ends, all_rerouted);
    between(network, "given new tokens");
    give_secrets(network, &[1]);
    between(network, "rotated");

    // A relay that has never known the old secret takes every connection.
    drain(a);
    let _a = network.start_relay("a");
    drain_under_load(c);
    between(network, "replaced");
}

#[test]
fn relays_are_added_drained_and_replaced_and_their_secret_rotated_within_one_epoch() {
    operate(&mut TestNetwork::new(), |network, _| network.all_flow());
}

#[test]
#[ignore = "a measurement, which needs a quiet machine"]
fn operating_a_pool_costs_no_deadline() {
    let mut network = TestNetwork { per_second: 2_000, ..TestNetwork::new() };
    let totals = |network: &TestNetwork| {
        let received = network.loads().map(|load| load.received());
        received.fold((0, 0), |sums, it| (sums.0 + it.delivered, sums.1 + it.missed))
    };
    operate(&mut network, |network, step| {
        sleep(Duration::from_secs(2));
        network.all_flow();
        let (delivered, missed) = totals(network);
        println!("{step}: {delivered} delivered and {missed} missed so far");
    });
    assert_eq!(totals(&network).1, 0);
}

#[test]
fn a_withdrawn_secret_admits_no_new_connection() {
    let mut network = TestNetwork::new();
    let relay = network.add_relay("a");
    network.write_relay("a", &network.pool["a"], &[1]);
    relay.reload().unwrap();
    network.add_connection(1);
    network.add_connection(2).secret = 1;
    let ends = network.start_ends();
    network.stream(2, COMMANDS).load.flows_in(1);
    assert_eq!(network.stream(1, COMMANDS).load.received().epochs, []);

    network.connection(1).secret = 1;
    network.deploy(&ends, changes(0, 0, 1));
    network.all_flow();
}

#[test]
fn an_expired_token_stops_only_its_own_connection_and_fails_the_check() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    network.add_connection(1).expires = 1;
    network.add_connection(2);
    let ends = network.start_ends();
    ends.console.wait_for_stderr(&["warning", "peer[peer-1].path[fibre].token", "expired"]);
    network
        .fixture
        .refuses("check console.toml", &["error: console.toml: peer[peer-1]", "expired"]);
    assert!(
        network
            .fixture
            .command("check --allow-outages console.toml")
            .output()
            .unwrap()
            .status
            .success()
    );
    network.stream(2, COMMANDS).load.flows_in(1);

    network.connection(1).expires = u64::MAX;
    network.deploy(&ends, changes(0, 0, 1));
    network.all_flow();
}

#[test]
fn names_are_followed_as_they_appear_move_and_vanish() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut network = TestNetwork::new();
    let hosts = network.fixture.path("hosts");
    network.fixture.write("hosts", "");
    network.fixture.write("nsswitch.conf", "hosts: files\n");
    for file in ["hosts", "nsswitch.conf"] {
        run(&format!("mount --bind {} /etc/{file}", network.fixture.path(file).display()));
    }
    let publish = |text: &str| std::fs::write(&hosts, text).unwrap();
    let rerouted = |event: &Event| *event == Event::Rerouted { peers: 2 };

    // No name is known yet. One connection has a second path, and does not wait for the first.
    network.preamble = "look_up_every = '100ms'".into();
    network.pool.insert("a", "a.example:7400".into());
    network.add_connection(1);
    network.add_connection(2).more = "[[peer.path]]\nname = 'direct'\nrate = '9Mbit/s'\nWAY".into();
    let write_ends = |network: &TestNetwork| {
        network.write_ends();
        network.fixture.edit("console.toml", "WAY", "connect = '127.0.0.1:7500'");
        network.fixture.edit("crane.toml", "WAY", "listen = '127.0.0.1:7500'");
    };
    write_ends(&network);
    network
        .fixture
        .refuses("check crane.toml", &["pool[fibre].relays", "cannot look up `a.example"]);
    let ends =
        ["crane", "console"].map(|end| network.fixture.start(&format!("endpoint {end}.toml")));
    ends[0].wait_for_stderr(&["warning", "cannot look up `a.example:7400`"]);
    network.stream(2, COMMANDS).load.flows_in(1);

    // It turns out to be of the other family, which needs another socket. And a file that has not
    // been reloaded has no effect.
    network.fixture.write("crane.toml", "half written");
    network.write_relay("old", "[::1]:7400", &[0]);
    let old = network.start_relay("old");
    publish("::1 a.example\n");
    ends.iter().for_each(|end| _ = end.wait_for(rerouted));
    network.all_flow();

    // The name moves to another machine, and the connections follow it while the old one drains.
    run("ip address add fd00::2 dev lo");
    network.write_relay("new", "[fd00::2]:7400", &[0]);
    let _new = network.start_relay("new");
    publish("fd00::2 a.example\n");
    ends.iter().for_each(|end| _ = end.wait_for(rerouted));
    drain(old);
    network.all_flow();

    // The DNS fails, and even a reload keeps the last address.
    publish("");
    ends[1].wait_for_stderr(&["a.example", "its last address stays in use"]);
    write_ends(&network);
    ends.iter().for_each(|end| assert_eq!(end.reload(), Ok(changes(0, 0, 0))));
    network.all_flow();
}
