//! What the streams between two ends share: one connection, with its paths and its owner.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_daemon::monitor;
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::applications::Applications;
use crate::fixture::Service;
use crate::proxy::Proxy;
use crate::quickstart::{PATHS, Quickstart, RECEIVER, SENDER};
use crate::test_network::{COMMANDS, CRANE, TestNetwork};

/// One connection, on which the console sends commands and the crane sends video and status.
fn three_streams() -> (TestNetwork, Service) {
    let mut network = TestNetwork::new();
    let relay = network.add_relay("a");
    network.add_connection(1);
    network.add_stream(1, "video", CRANE);
    network.add_stream(1, "status", CRANE);
    (network, relay)
}

#[test]
fn streams_go_both_ways_on_one_connection_and_restart_together() {
    let (network, relay) = three_streams();
    let mut ends = network.start_ends();
    network.all_flow();

    drop(ends.crane);
    ends.crane = network.fixture.start("endpoint crane.toml");
    network.loads().for_each(|load| load.flows_in(2));
    drop(ends.console);
    ends.console = network.fixture.start("endpoint console.toml");
    network.loads().for_each(|load| load.flows_in(3));

    relay.signal(Signal::TERM);
    let draining = relay.wait_for(|event| matches!(event, Event::Draining { .. }));
    assert_eq!(draining, Event::Draining { connections: 1 });
}

/// The new console has no `status` stream, and the old console must lose that one too.
#[test]
fn all_of_a_cranes_streams_change_hands_together() {
    let (mut network, _relay) = three_streams();
    let _ends = network.start_ends();
    network.all_flow();

    let status = network.remove_stream(1, "status").load;
    let (new_input, new_output) = (reserve_address(), reserve_address());
    network.stream(1, COMMANDS).input = new_input;
    network.stream(1, "video").output = new_output;
    network.write_ends();
    network.fixture.edit("console.toml", "\nrole =", "\ngeneration = 1\nrole =");
    let [commands, video] = [COMMANDS, "video"].map(|name| network.remove_stream(1, name).load);
    let new_video = video.second_sink(UdpSocket::bind(new_output).unwrap());
    let _successor = network.fixture.start("endpoint console.toml");
    new_video.flows_in(1);
    eventually("the commands have a new epoch", || commands.received().epochs.len() == 2);

    // The old console still runs, and is still given commands.
    let with_old_console = || [&commands, &video, &status].map(|it| it.received().delivered);
    let before = with_old_console();
    sleep(Duration::from_secs(3));
    assert_eq!(with_old_console(), before);
    assert!(video.received().last_index < new_video.received().first_index);

    commands.send_to(new_input);
    commands.flows_in(2);
    new_video.flows_in(1);
}

/// A stall of the machine rightly wakes the connection, so `adversity/idle.rs` counts what it costs.
#[test]
fn a_connection_falls_idle_keeps_every_hop_alive_and_wakes_up() {
    let quickstart = Quickstart::new();
    let mut applications = Applications::new(quickstart.port, quickstart.port + RECEIVER);
    let proxies =
        ["sender", "receiver"].map(|end| PATHS.map(|path| Proxy::insert(&quickstart, end, path)));
    let _services = quickstart.start();
    applications.assert_messages_come_through();
    for end in [SENDER, RECEIVER] {
        eventually("the end is idle", || {
            let status = quickstart.target(end).status(1).unwrap().service;
            matches!(status, monitor::Service::Endpoint(endpoint) if endpoint.peers[0].idle)
        });
    }

    let counts = Vec::from_iter(proxies.as_flattened().iter().map(|proxy| {
        let count = Arc::new(AtomicU32::new(0));
        let shared = count.clone();
        proxy.filter(move |_, _| {
            shared.fetch_add(1, Relaxed);
            true
        });
        count
    }));
    // That is about five seconds of keep-alives.
    eventually("every hop is kept alive", || counts.iter().all(|it| it.load(Relaxed) >= 40));
    applications.assert_messages_come_through();
}
