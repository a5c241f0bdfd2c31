//! What a reload does to a peer that has to reconnect, and what one does that fails.

use std::net::UdpSocket;
use std::thread;

use hawser::config::text::Text;
use hawser::stats::Departure;
use hawser::{Direction, Endpoint, Event};
use hawser_proto::Role::{Initiator, Responder};
use hawser_proto::{PrivateKey, TimeDelta};

use crate::test_network::*;

#[test]
fn a_peer_that_reconnects_ends_its_upload_before_its_commands() {
    let relay = start_relay(V4, 1);
    let paths = [Path::through(&relay)];
    let [mut old, other] =
        [(Initiator, Direction::Send), (Responder, Direction::Receive)].map(|(role, direction)| {
            let (mut peer, mut upload) = (peer(1, role, &paths), stream("upload", direction));
            upload.deadline = TimeDelta::from_secs(30);
            if role == Responder {
                // So its last message is never confirmed.
                upload.delivery = hawser_proto::Delivery::Steady(TimeDelta::from_secs(25));
            }
            peer.streams.push(upload);
            peer
        });
    let [console, crane] =
        [old.clone(), other].map(|it| Endpoint::with_settings(settings(1, [it])).unwrap());
    let _commands = Line::new(1, &console, &crane);
    let mut upload = Line::named(1, "upload", &console, &crane);
    upload.send(1);
    old.config.keep_alive = old.config.keep_alive * 2;
    let (control, mut has_run_on) = (console.control(), false);
    thread::scope(|scope| {
        let reload = scope.spawn(|| control.reload(&[old]).unwrap());
        while !reload.is_finished() {
            let peers = control.snapshot().unwrap().peers;
            has_run_on |= peers.iter().any(|it| {
                it.closing.iter().any(|it| it.name == "upload")
                    && it.streams.iter().any(|it| it.name == STREAM)
            });
        }
    });
    assert!(has_run_on);
    console.peer(&name(1)).unwrap().sender(STREAM).unwrap().wait_for_epoch(TIMEOUT).unwrap();
}

#[test]
fn a_librarys_reload_that_asks_for_a_port_in_use_changes_nothing() {
    let (directory, address) = (tempfile::tempdir().unwrap(), reserve_address_on(V4));
    let keys = [1, 2].map(|it| PrivateKey::from_bytes([it; 32]));
    let write = |end: usize, path: String| {
        let (role, direction) = [("initiator", "send"), ("responder", "receive")][end];
        let (file, key, other) = (directory.path().join(role), &keys[end], keys[1 - end].public());
        let text = format!(
            "key = '{}'\n[[peer]]\nname = '{}'\nid = 1\nrole = '{role}'\npublic_key = '{}'\nsame_host = true
            [[peer.path]]\nname = 'only'\nrate = '100Mbit/s'\n{path}
            [[peer.{direction}]]\nname = '{STREAM}'\ndeadline = '300ms'",
            key.to_text(), name(1), other.to_text(),
        );
        std::fs::write(&file, text).map(|()| file).unwrap()
    };
    let console = Endpoint::open(write(0, format!("connect = '{address}'"))).unwrap();
    let crane = Endpoint::open(write(1, format!("listen = '{address}'"))).unwrap();
    let mut lines = [Line::new(1, &console, &crane)];
    let taken = UdpSocket::bind((V4, 0)).unwrap();
    write(1, format!("listen = '{}'", taken.local_addr().unwrap()));
    crane.reload().unwrap_err();
    assert!(crane.peer(&name(1)).is_ok());
    exercise(&mut lines);
    assert!(lines[0].events.iter().all(|it| !matches!(it, Event::EpochEnded { .. })));
}

#[test]
fn many_peers_that_reconnect_do_so_a_few_at_a_time() {
    const PEERS: u32 = 200;
    let relay = start_relay(V4, 1);
    let paths = [Path::through(&relay)];
    let [mut cranes, consoles] = [Initiator, Responder]
        .map(|role| Vec::from_iter((1..=PEERS).map(|id| peer(id, role, &paths))));
    let [console, other] =
        [cranes.clone(), consoles].map(|it| Endpoint::with_settings(settings(1, it)).unwrap());
    let control = console.control();
    let departures = control.watch_departures().unwrap();
    for crane in &mut cranes {
        crane.config.keep_alive = crane.config.keep_alive * 2;
    }
    let mut fewest = cranes.len();
    thread::scope(|scope| {
        let reload = scope.spawn(|| control.reload(&cranes).unwrap());
        while !reload.is_finished() {
            fewest = fewest.min(control.running().len());
            thread::yield_now();
        }
        let changes = reload.join().unwrap();
        assert_eq!([changes.stopped, changes.started], [cranes.len(); 2]);
    });
    assert!(fewest >= cranes.len() - 128, "only {fewest} were left");
    assert_eq!(departures.try_iter().filter(|it| matches!(it, Departure::Peer(_))).count(), 200);
    assert!(cranes.iter().all(|it| control.running()[&it.name] == *it));
    exercise(&mut [1, PEERS].map(|id| Line::new(id, &console, &other)));
}
