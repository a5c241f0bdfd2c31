//! Applications that link the library.

use std::time::Duration;

use hawser::config::PeerSettings;
use hawser::{Endpoint, Error, Event, RecvError, SendError};
use hawser_proto::Role::{Initiator, Responder};
use hawser_proto::TimeDelta;

use crate::test_network::*;

#[test]
fn a_stream_flows_relayed_and_direct_over_ipv4_and_ipv6() {
    let relays = [V4, V6].map(|ip| start_relay(ip, 1));
    let [relayed_4, relayed_6] = relays.each_ref().map(Path::through);
    let [direct_4, direct_6] = [V4, V6].map(|ip| Path::Direct(reserve_address_on(ip)));
    let all = [relayed_4, relayed_6, direct_4, direct_6];
    for paths in all.chunks(1).chain([&all[..]]) {
        let (crane, console) = (open(Responder, paths), open(Initiator, paths));
        exercise(&mut [Line::new(1, &console, &crane)]);
    }
}

#[test]
fn endpoints_hold_many_peers_with_streams_in_both_directions() {
    [false, true].into_iter().for_each(hold_many_peers);
}

fn hold_many_peers(same_host: bool) {
    // No two of these thread counts share a factor, so runs come to the wrong thread of a relay.
    let relays = [3, 5].map(|threads| start_relay(V4, threads));
    let paths = relays.each_ref().map(Path::through);
    let role = |id: u32, is_crane: bool| {
        if id.is_multiple_of(3) == is_crane { Responder } else { Initiator }
    };
    // Each is in a group of its own, so that they spread over those threads.
    let ids = || (0..24).map(|group| 32 * group);
    let open = |is_crane| {
        Endpoint::with_settings(settings(
            2,
            ids().map(|id| {
                let mut peer = peer(id, role(id, is_crane), &paths);
                peer.streams.push(stream("back", peer.streams[0].direction.reverse()));
                peer.config.clock_error = same_host.then_some(TimeDelta::ZERO);
                peer.same_host = same_host;
                peer
            }),
        ))
    };
    let (centre, cranes) = (open(false).unwrap(), open(true).unwrap());
    let lines = |id| {
        let (from, to) = match role(id, true) {
            Initiator => (&cranes, &centre),
            Responder => (&centre, &cranes),
        };
        [Line::new(id, from, to), Line::named(id, "back", to, from)]
            .map(|line| Line { has_exact_clock: same_host, ..line })
    };
    exercise(&mut Vec::from_iter(ids().flat_map(lines)));
    assert_eq!(cranes.control().snapshot().unwrap().peers.len(), 24);
}

#[test]
fn a_send_with_no_epoch_fails_visibly() {
    let console = open(Initiator, &[Path::Direct(reserve_address_on(V4))]);
    let sender = console.peer(&name(1)).unwrap().sender(STREAM).unwrap();
    assert_eq!(sender.wait_for_epoch(Duration::from_millis(50)), Err(SendError::NoEpoch));
    assert_eq!(sender.send(b"anyone?"), Err(SendError::NoEpoch));
    console.shutdown();
    assert_eq!(sender.send(b"anyone?"), Err(SendError::Closed));
}

#[test]
fn a_reader_that_stops_gets_numbered_losses_and_then_messages_again() {
    let paths = [Path::Direct(reserve_address_on(V4))];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut line = Line::new(1, &console, &crane);
    line.send(50);
    std::thread::sleep(DEADLINE.into());
    eventually("every number is accounted for", || line.read());
    assert_eq!(line.checker.delivered, 0);
    exercise(&mut [line]);
}

#[test]
fn a_shutdown_ends_the_epoch_with_its_last_number_and_a_restart_begins_another() {
    let relay = start_relay(V4, 1);
    let paths = [Path::through(&relay)];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut line = Line::new(1, &console, &crane);
    let epoch = line.sender.wait_for_epoch(TIMEOUT).unwrap();
    assert_eq!(line.sender.events().unwrap().try_recv(), Ok(Event::NewEpoch(epoch)));
    line.send(20);
    console.shutdown();
    let is_end = |event: &Event| matches!(*event, Event::EpochEnded { epoch: it, next: 20, clean: true, .. } if it == epoch);
    eventually("the epoch ends", || line.read() && line.events.iter().any(is_end));
    assert_eq!(line.events[0], Event::NewEpoch(epoch));

    let console = open(Initiator, &paths);
    line.sender = console.peer(&name(1)).unwrap().sender(STREAM).unwrap();
    let next_epoch = line.sender.wait_for_epoch(TIMEOUT).unwrap();
    assert_ne!(next_epoch, epoch);
    (line.sent, line.checker) = Default::default();
    exercise(std::slice::from_mut(&mut line));
    assert!(line.events.contains(&Event::NewEpoch(next_epoch)));

    crane.shutdown();
    while let Some(event) = line.receiver.recv() {
        assert!(!matches!(event, Event::Message(_) | Event::Lost(_) | Event::Late { .. }));
    }
    assert_eq!(line.receiver.try_recv().unwrap_err(), RecvError::Closed);
}

#[test]
fn peers_are_added_rerouted_and_removed_while_the_others_go_on() {
    let (old, new) = (start_relay(V4, 1), start_relay(V4, 1));
    let paths = [Path::through(&old)];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    console.control().add_peer(peer(2, Initiator, &paths)).unwrap();
    crane.control().add_peer(peer(2, Responder, &paths)).unwrap();
    assert!(matches!(
        crane.control().add_peer(peer(2, Responder, &paths)),
        Err(Error::DuplicatePeer(_))
    ));
    let mut lines = [1, 2].map(|id| Line::new(id, &console, &crane));
    exercise(&mut lines);

    for (endpoint, role) in [(&console, Initiator), (&crane, Responder)] {
        endpoint.control().remove_peer(&name(2)).unwrap();
        endpoint.control().reroute(&name(1), "0", Path::through(&new).route(1, role)).unwrap();
    }
    old.shutdown();
    assert_eq!(lines[1].sender.send(b"gone"), Err(SendError::Closed));
    exercise(&mut lines[..1]);
    let epochs = lines[0].events.iter().filter(|event| matches!(event, Event::NewEpoch(_)));
    assert_eq!(epochs.count(), 1);
}

#[test]
fn a_port_that_is_taken_is_named() {
    let taken = start_relay(V4, 2);
    let peers = [peer(1, Responder, &[Path::Direct(taken.local_addr())])];
    let error = Endpoint::with_settings(settings(1, peers)).err().unwrap().to_string();
    assert!(
        error.contains("peer `crane-1`, path `0`") && error.contains("another port"),
        "{error}"
    );
}

#[test]
fn invalid_settings_are_an_error_and_leave_the_other_streams_running() {
    const FOR_EVER: TimeDelta = TimeDelta::from_nanos(u64::MAX);
    type Mistake = fn(&mut PeerSettings);
    let mistakes: [(&str, Mistake); 14] = [
        ("mtu", |it| it.config.paths[0].mtu = 100),
        ("mtu", |it| it.config.paths[0].mtu = u16::MAX),
        ("rate", |it| it.config.paths[0].rate.0 = 0),
        ("min_delay_back", |it| it.config.paths[0].min_delay_back = FOR_EVER),
        ("path", |it| it.config.paths.clear()),
        ("path", |it| it.config.paths = vec![it.config.paths[0].clone(); 9]),
        ("sockets", |it| it.sockets.clear()),
        ("dscp", |it| it.sockets[0].dscp = Some(64)),
        ("deadline", |it| it.streams[0].deadline = TimeDelta::ZERO),
        ("deadline", |it| it.streams[0].deadline = FOR_EVER),
        ("keep_alive", |it| it.config.keep_alive = FOR_EVER),
        ("clock_error", |it| it.config.clock_error = Some(FOR_EVER)),
        ("target_miss", |it| it.streams[0].redundancy.target_miss = Some(f64::NAN)),
        ("budget", |it| it.streams[0].redundancy.budget = Some(-1.0)),
    ];
    let relay = start_relay(V4, 1);
    let paths = [Path::through(&relay)];
    let (crane, console) = (open(Responder, &paths), open(Initiator, &paths));
    let mut lines = [Line::new(1, &console, &crane)];
    for (key, mistake) in mistakes {
        for role in [Initiator, Responder] {
            let mut bad = peer(2, role, &paths);
            mistake(&mut bad);
            for error in [
                console.control().add_peer(bad.clone()).err(),
                Endpoint::with_settings(settings(1, [bad])).err(),
            ] {
                let names_key =
                    matches!(&error, Some(Error::Invalid(it)) if it.key().ends_with(key));
                assert!(names_key, "{key}: {error:?}");
            }
        }
    }
    let error = Endpoint::with_settings(settings(1_000_000, [peer(2, Initiator, &paths)])).err();
    assert!(matches!(error, Some(Error::Invalid(_))));
    exercise(&mut lines);
}

#[test]
fn settings_at_the_ends_of_their_ranges_stop_no_worker() {
    let longest = TimeDelta::from_secs(60);
    let relay = start_relay(V4, 1);
    for (mtu, rate, deadline, clock_error) in [
        (576, 1, TimeDelta::from_secs(1), longest),
        (9_000, u64::MAX, TimeDelta::from_secs(1), TimeDelta::ZERO),
        (576, u64::MAX, TimeDelta::from_nanos(1), longest),
    ] {
        let paths = [Path::Direct(reserve_address_on(V4)), Path::through(&relay)];
        let [crane, console] = [Responder, Initiator].map(|role| {
            let mut end = peer(1, role, &paths);
            (end.config.paths[0].mtu, end.config.paths[0].rate.0) = (mtu, rate);
            (end.streams[0].deadline, end.config.clock_error) = (deadline, Some(clock_error));
            (end.config.paths[0].min_delay_back, end.same_host) = (longest, false);
            Endpoint::with_settings(settings(1, [end])).unwrap()
        });
        let sender = console.peer(&name(1)).unwrap().sender(STREAM).unwrap();
        sender.wait_for_epoch(hawser_testkit::TIMEOUT).unwrap();
        for len in [0, 1_000, hawser::MAX_MESSAGE] {
            sender.send(&vec![7; len]).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
        [crane, console].iter().for_each(|end| end.control().ping().unwrap());
    }
}
