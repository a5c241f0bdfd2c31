//! The messages that a receiver has in hand when it is killed get their numbers from its next run.

use std::collections::BTreeSet;
use std::net::UdpSocket;

use hawser::Endpoint;
use hawser_daemon::log::{Event, Line, Numbers};
use hawser_proto::Role;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};

use crate::accounts::status;
use crate::direct::{LONG, peer, write_end};
use crate::fixture::Fixture;
use crate::namespace::{rerun_in_namespaces, run};
use crate::test_network::CONSOLE;

/// The numbers that the log's lines name.
fn named(fixture: &Fixture) -> BTreeSet<u64> {
    let numbers = |line: Line| match line.event {
        Event::Lost(it) | Event::Late(it) | Event::LostAfterEnd(it) | Event::Unreported(it) => {
            Some(it)
        }
        Event::LateEarlier { among, .. } => Some(among),
        _ => None,
    };
    let log = fixture.read("log");
    let all = log.lines().filter_map(|it| numbers(it.parse().ok()?));
    all.flat_map(|Numbers { first, count, .. }| first..first + count).collect()
}

/// The gateway's host answers no ARP, so the kernel has the first message, and the others wait in the service.
fn kill_with_ten_in_hand(has_failed_start: bool) {
    run("ip link add name quay type veth peer name cranes; ip address add 10.9.0.1/24 dev quay
         ip link set quay up; ip link set cranes up");
    let (fixture, [path, port]) = (Fixture::in_memory(), [(); 2].map(|()| reserve_address()));
    let receives = format!("[[peer.receive]]\nname = 'stop'\ngateway = '10.9.0.2:9'\n{LONG}\n");
    let other = format!("[[peer.send]]\nname = 'other'\ngateway = '{port}'\n");
    let peers = peer(Role::Responder, "peer", 1, path, &[receives])
        + &peer(Role::Responder, "second", 2, path, &[other]);
    write_end(&fixture, "crane.toml", Role::Responder, &format!("threads = 1\n{peers}"));
    let sends = format!("[[peer.send]]\nname = 'stop'\nring = true\n{LONG}\n");
    write_end(&fixture, "console.toml", CONSOLE, &peer(CONSOLE, "peer", 1, path, &[sends]));

    let crane = fixture.start_logging("endpoint crane.toml", "log");
    let _console = fixture.start("endpoint console.toml");
    let program = Endpoint::attach(fixture.runtime_directory().join("console.sock")).unwrap();
    let sender = program.peers()[0].sender("stop").unwrap();
    sender.wait_for_epoch(TIMEOUT).unwrap();
    eventually("it is ready", || fixture.read("log").contains("\"ready\""));
    (0..10).for_each(|_| _ = sender.send(b"stop").unwrap());
    eventually("the service has them", || status(crane.pid()).messages.received == 10);
    drop(crane);
    if has_failed_start {
        let _taken = UdpSocket::bind(port).unwrap();
        fixture.refuses("endpoint crane.toml", &["in use"]);
    }
    let _crane = fixture.start_logging("endpoint crane.toml", "log");
    eventually("each is named", || named(&fixture).into_iter().eq(0..10));
}

#[test]
fn what_waits_in_a_gateway_at_a_crash_is_named_by_the_next_run() {
    let Some(()) = rerun_in_namespaces() else { return };
    kill_with_ten_in_hand(false);
}

#[test]
fn a_start_that_fails_uses_up_nothing_that_a_crash_has_left() {
    let Some(()) = rerun_in_namespaces() else { return };
    kill_with_ten_in_hand(true);
}
