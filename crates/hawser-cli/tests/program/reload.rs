//! SIGHUP and SIGTERM, with traffic flowing.

use std::net::UdpSocket;

use hawser_daemon::log::Event;
use hawser_proto::Rate;
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::direct::*;
use crate::fixture::{Fixture, Service};
use crate::test_network::{COMMANDS, CONSOLE, CRANE, Ends, TestNetwork, changes};

#[test]
fn connections_are_added_changed_and_removed_and_the_others_keep_their_epoch() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    (1..=3).for_each(|id| _ = network.add_connection(id));
    let ends = network.start_ends();
    network.all_flow();
    network.deploy(&ends, changes(0, 0, 0));

    network.add_connection(4);
    network.deploy(&ends, changes(1, 0, 0));
    network.all_flow();

    // A new token, and then a new socket, each within the epoch.
    network.connection(1).expires -= 1;
    network.connection(2).more = "dscp = 46\nbind = '127.0.0.2'".into();
    network.deploy(&ends, changes(0, 0, 2));
    network.all_flow();

    // The ends agree on a deadline when a stream opens, so this one has to start again, on the same port.
    network.stream(3, COMMANDS).keys = "deadline = '200ms'".into();
    let removed = network.remove_stream(4, COMMANDS).load;
    network.connections.remove(&4);
    network.write_ends();
    assert_eq!(ends.console.reload(), Ok(changes(1, 2, 0)));
    eventually("the removed stream ends cleanly", || removed.received().clean_ends.len() == 1);
    let restarted = network.remove_stream(3, COMMANDS).load;
    restarted.flows_in(2);
    assert_eq!(restarted.received().clean_ends.len(), 1);
    network.all_flow();
}

#[test]
fn a_stream_is_added_and_removed_and_the_others_of_its_connection_miss_nothing() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    network.add_connection(1);
    network.add_stream(1, "video", CRANE);
    for stream in network.connection(1).streams.values_mut() {
        // Longer than any stall of a busy machine, so that only a reload can cost a message.
        stream.keys = "deadline = '2s'".into();
    }
    let ends = network.start_ends();
    network.all_flow();

    for sender in [CONSOLE, CRANE] {
        network.add_stream(1, "status", sender);
        network.deploy(&ends, changes(1, 0, 0));
        network.all_flow();

        let removed = network.remove_stream(1, "status").load;
        network.write_ends();
        let [sending, receiving] = [sender, sender.peer()].map(|role| ends.of(role));
        assert_eq!(sending.reload(), Ok(changes(0, 1, 0)));
        eventually("the removed stream ends cleanly", || removed.received().clean_ends.len() == 1);
        assert_eq!(receiving.reload(), Ok(changes(0, 1, 0)));
        network.all_flow();
    }
    for received in network.loads().map(|load| load.received()) {
        let sent = received.last_index.unwrap() - received.first_index.unwrap() + 1;
        assert_eq!((received.delivered, received.missed), (sent, 0), "{received:?}");
    }
}

#[test]
fn a_token_with_another_rate_ends_no_epoch_unless_the_file_states_the_rate() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    network.add_connection(1);
    let write = |network: &mut TestNetwork, mbit: u64, stated: &str| {
        network.connection(1).rate = Rate(mbit * 1_000_000);
        network.write_ends();
        network.fixture.edit("console.toml", "rate = '100Mbit/s'", stated);
    };
    write(&mut network, 100, "");
    let [_crane, console] =
        ["crane", "console"].map(|end| network.fixture.start(&format!("endpoint {end}.toml")));
    network.all_flow();
    for mbit in [200, 20] {
        write(&mut network, mbit, "");
        assert_eq!(console.reload(), Ok(changes(0, 0, 1)));
        network.all_flow();
    }
    write(&mut network, 30, "rate = '30Mbit/s'");
    assert_eq!(console.reload(), Ok(changes(1, 1, 0)));
}

#[test]
fn a_path_that_leaves_its_relays_for_a_direct_address_and_returns_ends_no_epoch() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    // The second path carries the streams meanwhile.
    network.add_connection(1).more = "SECOND".into();
    network.write_ends();
    let route = |file| {
        let text = network.fixture.read(file);
        let (_, keys) = text.split_once("pool = 'fibre'\n").unwrap();
        format!("pool = 'fibre'\n{}", keys.lines().next().unwrap())
    };
    for file in ["crane.toml", "console.toml"] {
        let path = format!("[[peer.path]]\nname = '5g'\nrate = '9Mbit/s'\n{}", route(file));
        network.fixture.edit(file, "SECOND", &path);
    }
    let [_crane, console] =
        ["crane", "console"].map(|end| network.fixture.start(&format!("endpoint {end}.toml")));
    network.all_flow();
    // The default of `keep_alive` changes with it.
    let (relays, direct) = (route("console.toml"), format!("connect = '{}'", reserve_address()));
    for (from, to) in [(&relays, &direct), (&direct, &relays)] {
        network.fixture.edit("console.toml", from, to);
        assert_eq!(console.reload(), Ok(changes(0, 0, 1)));
        network.all_flow();
    }
}

#[test]
fn a_bad_file_is_named_and_changes_nothing() {
    let mut network = TestNetwork::new();
    let relay = network.add_relay("a");
    (1..=2).for_each(|id| _ = network.add_connection(id));
    let ends = network.start_ends();
    network.all_flow();

    let taken = UdpSocket::bind(reserve_address()).unwrap();
    let listening = format!(
        "[[peer.path]]\nname = 'x'\nrate = '1Mbit/s'\nlisten = '{}'",
        taken.local_addr().unwrap()
    );
    for (preamble, more, words) in [
        ("threads = ", "", "console.toml:1"),
        ("threads = 3", "", "`threads` cannot change"),
        ("", "dscp = 99", "peer[peer-2].path[fibre].dscp"),
        ("", "interface = 'absent0'", "ip link"),
        ("", "bind = '192.0.2.1'", "ip address"),
        ("", &listening, "choose another port"),
    ] {
        // Were any of the file to take effect, the first stream would get a new epoch.
        network.stream(1, COMMANDS).keys = "deadline = '200ms'".into();
        (network.preamble, network.connection(2).more) = (preamble.into(), more.into());
        network.write_ends();
        let why = ends.console.reload().unwrap_err();
        assert!(why.contains("console.toml") && why.contains(words), "{why}");
        ends.console.wait_for_stderr(&["error", "the old configuration runs on", words]);
    }
    std::fs::remove_file(network.fixture.path("console.toml")).unwrap();
    assert!(ends.console.reload().unwrap_err().contains("cannot be read"));

    network.write_relay("a", &network.pool["a"], &[]);
    assert!(relay.reload().unwrap_err().contains("a.toml: secrets"));
    network.write_relay("a", "127.0.0.1:9", &[1]);
    assert!(relay.reload().unwrap_err().contains("`listen` cannot change"));
    network.all_flow();

    // The relay still has its old secret, or it would not admit a new connection.
    (network.stream(1, COMMANDS).keys, network.connection(2).more) = Default::default();
    network.add_connection(3);
    network.deploy(&ends, changes(1, 0, 0));
    network.all_flow();
}

#[test]
fn a_port_that_is_taken_at_another_address_ends_no_epoch() {
    let (fixture, application) = (Fixture::new(), Reader::new());
    let [port, input] = [(); 2].map(|()| reserve_address());
    let text = peer(CRANE, "console", 1, port, &[receives("video", application.address, LONG)]);
    let _crane = (start_end(&fixture, "crane.toml", CRANE, &text), keep_sending(input));
    let sender = console(&fixture, 1, port, &[sends("video", input, LONG)]);
    application.flows_in(1);
    let reload_at = |ip: &str| {
        let stream = sends("video", format!("{ip}:{}", input.port()).parse().unwrap(), LONG);
        write_end(&fixture, "console-1.toml", CONSOLE, &peer(CONSOLE, "crane", 1, port, &[stream]));
        sender.reload()
    };
    let other = UdpSocket::bind(("127.0.0.2", input.port())).unwrap();
    for ip in ["0.0.0.0", "[::]", "127.0.0.2"] {
        assert!(reload_at(ip).unwrap_err().contains("in use"), "{ip}");
        let before = application.flows_in(1)[0].delivered;
        eventually("the first epoch goes on", || {
            let runs = application.flows_in(1);
            assert_eq!(runs.len(), 1, "{ip}");
            runs[0].delivered >= before + 50
        });
    }
    drop(other);
    // A child that another test is starting may hold a copy of that socket for a moment.
    eventually("its own socket is not in the way", || reload_at("0.0.0.0").is_ok());
    assert_eq!(application.flows_in(2).len(), 2);
}

#[test]
fn a_stop_under_load_ends_every_epoch_with_its_last_number() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    network.preamble = "threads = 2".into();
    (1..=4).for_each(|id| _ = network.add_connection(id));
    let mut ends = network.start_ends();
    network.all_flow();

    ends.console.stop(Signal::TERM);
    for _ in 1..=4 {
        let ended = ends.console.wait_for(|event| matches!(event, Event::EpochEnded { .. }));
        let Event::EpochEnded { epoch, next, clean: true, .. } = ended else { panic!("{ended:?}") };
        let load = network.loads().find(|load| load.received().epochs == [epoch]).unwrap();
        eventually("the crane hears the same number", || load.received().clean_ends == [next]);
    }
}

#[test]
fn a_relay_that_has_nowhere_to_send_its_connections_waits_only_so_long() {
    for (drain, again) in [("'200ms'", None), ("'60s'", Some(Signal::TERM))] {
        let mut network = TestNetwork::new();
        let mut relay = network.add_relay("a");
        network.fixture.edit("a.toml", "'25s'", drain);
        relay.reload().unwrap();
        network.add_connection(1);
        let _ends = network.start_ends();
        network.all_flow();

        if let Some(signal) = again {
            relay.signal(signal);
            relay.wait_for(|event| matches!(event, Event::Draining { .. }));
            network.all_flow();
        }
        relay.stop(Signal::TERM);
        relay.wait_for(|event| matches!(event, Event::Drained { .. }));
    }
}

/// Two connections. The second has a stream with the longest deadline there is, and its crane has
/// gone without a word: that end is taken out of a file that only a new crane process reads.
fn beside_a_dead_crane(network: &mut TestNetwork) -> (Ends, Service) {
    let relay = network.add_relay("a");
    (1..=2).for_each(|id| _ = network.add_connection(id));
    network.stream(2, COMMANDS).keys = "deadline = '60s'".into();
    let mut ends = network.start_ends();
    network.all_flow();
    ends.crane.signal(Signal::KILL);
    let dead = network.connections.remove(&2).unwrap();
    network.write_ends();
    network.connections.insert(2, dead);
    ends.crane = network.fixture.start("endpoint crane.toml");
    network.stream(1, COMMANDS).load.flows_in(2);
    (ends, relay)
}

// In these tests a wait for the dead crane would take 60 s, and every wait gives up after 30 s.

#[test]
fn a_reload_does_not_wait_for_a_dead_crane_that_it_changes_or_removes() {
    for is_removed in [false, true] {
        let mut network = TestNetwork::new();
        let (ends, _relay) = beside_a_dead_crane(&mut network);
        network.stream(1, COMMANDS).keys = "deadline = '200ms'".into();
        network.stream(2, COMMANDS).keys = "deadline = '59s'".into();
        network.connections.retain(|&id, _| id == 1 || !is_removed);
        network.write_ends();
        assert_eq!(ends.console.reload(), Ok(changes(network.connections.len(), 2, 0)));
        network.stream(1, COMMANDS).load.flows_in(3);
    }
}

#[test]
fn a_stop_does_not_wait_for_a_dead_crane() {
    let mut network = TestNetwork::new();
    let (mut ends, _relay) = beside_a_dead_crane(&mut network);
    ends.console.stop(Signal::TERM);
}

#[test]
fn a_gateway_keeps_its_socket_while_its_stream_starts_again() {
    let mut network = TestNetwork::new();
    let _relay = network.add_relay("a");
    network.add_connection(1);
    let ends = network.start_ends();
    network.all_flow();
    let port = format!(":{:04X} ", network.stream(1, COMMANDS).input.port());
    let inode = || {
        let sockets = std::fs::read_to_string("/proc/thread-self/net/udp").unwrap();
        let line = sockets.lines().find(|line| line.contains(&port)).unwrap();
        line.split_whitespace().nth(9).unwrap().to_owned()
    };
    let before = inode();
    network.stream(1, COMMANDS).keys = "deadline = '200ms'".into();
    network.write_ends();
    assert_eq!(ends.console.reload(), Ok(changes(1, 1, 0)));
    network.stream(1, COMMANDS).load.flows_in(2);
    assert_eq!(inode(), before);
}

/// What `systemctl reload` does with the package's unit. An error has the words of the command that failed.
fn reload_as_the_unit_does(fixture: &Fixture, name: &str, service: &Service) -> Result<(), String> {
    let unit = include_str!("../../../../packaging/hawser.service.in")
        .replace("/usr/bin/hawser", env!("CARGO_BIN_EXE_hawser"))
        .replace("/etc/hawser/%i", fixture.path(name).to_str().unwrap());
    unit.lines().filter_map(|line| line.strip_prefix("ExecReload=")).try_for_each(|command| {
        let mut shell = crate::namespace::shell(command);
        let output = shell.env("MAINPID", service.pid().to_string()).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    })
}

#[test]
fn the_units_reload_fails_whenever_the_service_refuses_its_file() {
    let quickstart = crate::quickstart::Quickstart::new();
    let (relay, end) = (quickstart.start_relay("fibre"), quickstart.start_end("sender"));
    let fixture = &quickstart.fixture;
    for (name, service, before, after, cause) in [
        ("relay-fibre", &relay, "dscp = 46\n", "", "dscp"),
        ("sender", &end, "threads = 2\n", "", "threads"),
        ("sender", &end, "", "\n[[peer.send]]\nname = 'more'\n", "gateway"),
    ] {
        let file = format!("{name}.toml");
        let good = fixture.read(&file);
        fixture.write(&file, &format!("{before}{good}{after}"));
        let error = reload_as_the_unit_does(fixture, name, service).expect_err(cause);
        assert!(error.contains("not reloaded") && error.contains(cause), "{error}");
        fixture.write(&file, &good);
        assert_eq!(reload_as_the_unit_does(fixture, name, service), Ok(()));
    }
}
