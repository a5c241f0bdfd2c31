//! Peers that move between an endpoint's threads while their streams run.

use std::thread;
use std::time::Duration;

use hawser::config::EndpointSettings;
use hawser::{Direction, Endpoint, Error, Event};
use hawser_daemon::gateway::Gateway;
use hawser_proto::Role::{Initiator, Responder};

use crate::test_network::*;

#[test]
fn neighbours_move_at_both_ends_in_one_epoch_and_can_still_be_changed() {
    let relay = start_relay(V4, 2);
    let paths = [Path::through(&relay)];
    let [centre, cranes] =
        [(Initiator, Direction::Receive), (Responder, Direction::Send)].map(|(role, back)| {
            let peers = (1..=3).map(|id| {
                let mut peer = peer(id, role, &paths);
                peer.streams.push(stream("back", back));
                peer
            });
            Endpoint::with_settings(settings(3, peers)).unwrap()
        });
    let lines = |id| [Line::new(id, &centre, &cranes), Line::named(id, "back", &cranes, &centre)];
    let mut lines = Vec::from_iter((1..=3).flat_map(lines));
    thread::scope(|scope| {
        let movers = [&centre, &cranes].map(|end| {
            scope.spawn(|| {
                for (id, to) in [(1, 1), (2, 1), (1, 2), (1, 0)] {
                    eventually("it moves", || end.control().move_peer(&name(id), to).unwrap());
                    assert_eq!(end.control().snapshot().unwrap().peers.len(), 3);
                }
            })
        });
        while !movers.iter().all(|it| it.is_finished()) {
            exercise(&mut lines);
        }
    });
    exercise(&mut lines);
    assert!(
        lines
            .iter()
            .flat_map(|line| &line.events)
            .all(|it| !matches!(it, Event::EpochEnded { .. }))
    );

    let control = centre.control();
    let duplicate =
        hawser::config::PeerSettings { name: "twin".into(), ..peer(2, Initiator, &paths) };
    assert!(control.add_peer(duplicate).is_err());
    control.remove_peer(&name(2)).unwrap();
    control.add_peer(peer(2, Initiator, &paths)).unwrap();
    assert!(control.peer_snapshot(&name(2)).is_ok());
}

#[test]
fn a_peer_that_listens_stays_where_its_datagrams_come() {
    let paths = [Path::Direct(reserve_address_on(V4))];
    let crane = Endpoint::with_settings(settings(2, [peer(1, Responder, &paths)])).unwrap();
    assert!(!crane.control().move_peer(&name(1), 1).unwrap());
    exercise(&mut [Line::new(1, &open(Initiator, &paths), &crane)]);
}

#[test]
fn a_peer_that_is_replaced_by_one_that_listens_while_it_moves_stays() {
    let (relay, paths) = (start_relay(V4, 1), [Path::Direct(reserve_address_on(V4))]);
    let moving = peer(1, Responder, &[Path::through(&relay)]);
    let crane = Endpoint::with_settings(settings(2, [moving])).unwrap();
    thread::scope(|scope| {
        let mover = scope.spawn(|| crane.control().move_peer(&name(1), 1));
        // A move takes over 100 ms.
        thread::sleep(Duration::from_millis(30));
        crane.control().remove_peer(&name(1)).unwrap();
        crane.control().add_peer(peer(1, Responder, &paths)).unwrap();
        let outcome = mover.join().unwrap();
        assert!(matches!(outcome, Ok(_) | Err(Error::NoPeer(_))), "{outcome:?}");
    });
    exercise(&mut [Line::new(1, &open(Initiator, &paths), &crane)]);
}

#[test]
fn streams_with_rings_move_while_their_applications_use_them() {
    let (relay, directory) = (start_relay(V4, 2), tempfile::tempdir().unwrap());
    let paths = [Path::through(&relay)];
    let [(centre, at_centre), (cranes, at_cranes)] = [Initiator, Responder].map(|role| {
        let mut peer = peer(1, role, &paths);
        peer.streams[0].ring = Some(Default::default());
        let socket = directory.path().join(format!("{role:?}"));
        let settings = EndpointSettings { socket: Some(socket.clone()), ..settings(3, [peer]) };
        (Gateway::start(settings, std::io::sink()).unwrap(), Endpoint::attach(socket).unwrap())
    });
    let mut lines = [Line::new(1, &at_centre, &at_cranes)];
    thread::scope(|scope| {
        let movers = [centre.control(), cranes.control()].map(|control| {
            scope.spawn(move || {
                for to in [1, 2, 0, 1] {
                    eventually("it moves", || control.move_peer(&name(1), to).unwrap());
                }
            })
        });
        while !movers.iter().all(|it| it.is_finished()) {
            exercise(&mut lines);
        }
    });
    exercise(&mut lines);
    assert!(lines[0].events.iter().all(|it| !matches!(it, Event::EpochEnded { .. })));
    drop((lines, at_centre, at_cranes));
    for role in ["Initiator", "Responder"] {
        let again = Endpoint::attach(directory.path().join(role)).unwrap();
        again.peer(&name(1)).unwrap().stream(STREAM).unwrap().events().unwrap();
    }
}
