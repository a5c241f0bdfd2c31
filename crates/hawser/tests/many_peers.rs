//! A whole centre in one process, under the usual limit on open files. It is a program of its own,
//! because the limit holds for every thread.

use std::collections::HashMap;
use std::process::Command;
use std::time::Duration;

use hawser::{Endpoint, Event, Events, PathBuilder, PeerBuilder, Role, Stream, StreamBuilder};
use hawser_testkit::{poll_every, reserve_address};

const PEERS: u32 = 4_000;
/// They start in groups, since a connection is busy for its first second, and two cores must do.
const GROUP: u32 = 200;
const UP: [&str; 4] = ["status", "hook-camera", "boom-camera", "logs"];
const DOWN: [&str; 2] = ["commands", "voice"];
/// A connection stays busy for this long after a message, so a longer one would overload the machine.
const DEADLINE: Duration = Duration::from_millis(300);

/// The same at both ends of a stream.
fn label(stream: &Stream) -> Vec<u8> {
    format!("{} {}", stream.peer().id(), stream.name()).into_bytes()
}

/// Sends on each of the send streams until one message has arrived, at the right stream.
fn carry_one_each(streams: impl Iterator<Item = Stream>, queues: &mut [Events]) {
    let senders = streams.filter_map(|stream| Some((label(&stream), stream.sender().ok()?)));
    let mut waiting = HashMap::<_, _>::from_iter(senders);
    assert_eq!(waiting.len(), GROUP as usize * (UP.len() + DOWN.len()));
    poll_every(DEADLINE / 3, "every stream has carried a message", || {
        for events in &mut *queues {
            while let Ok((stream, event)) = events.try_recv() {
                if let Event::Message(message) = event {
                    assert_eq!(*message, label(&stream));
                    waiting.remove(&*message);
                }
            }
        }
        // A send fails until its stream has an epoch.
        waiting.iter().for_each(|(label, sender)| _ = sender.send(label));
        waiting.is_empty()
    });
}

#[test]
fn four_thousand_peers_of_six_streams_share_a_port_and_fit_in_1024_descriptors() {
    let pid = std::process::id().to_string();
    let limited = Command::new("prlimit").args(["--pid", &pid, "--nofile=1024:1024"]).status();
    assert!(limited.unwrap().success());

    let address = reserve_address();
    let [centre_key, crane_key] = [(); 2].map(|()| hawser::generate_key().unwrap());
    // With different numbers of threads, one run of datagrams holds those of several receiving threads.
    let (centre, cranes) = (Endpoint::with_threads(4).unwrap(), Endpoint::with_threads(3).unwrap());
    let mut queues = [&centre, &cranes].map(|endpoint| endpoint.events().unwrap());
    let end = |id, role, path, send: &[&str], receive: &[&str]| {
        let (key, other) = if role == Role::Responder {
            (&centre_key, &crane_key)
        } else {
            (&crane_key, &centre_key)
        };
        let peer = PeerBuilder::new(&format!("peer-{id}"), role, id, key, other.public());
        let send = send.iter().map(|name| StreamBuilder::send(name));
        let streams = send.chain(receive.iter().map(|name| StreamBuilder::receive(name)));
        let peer = peer.keep_alive(Duration::from_secs(5)).path(path);
        streams.map(|stream| stream.deadline(DEADLINE)).fold(peer, PeerBuilder::stream)
    };

    for first in (0..PEERS).step_by(GROUP as usize) {
        let add = |id| {
            let listens =
                end(id, Role::Responder, PathBuilder::listen("direct", address), &DOWN, &UP);
            let connects =
                end(id, Role::Initiator, PathBuilder::connect("direct", address), &UP, &DOWN);
            [centre.add_peer(listens).unwrap(), cranes.add_peer(connects).unwrap()]
        };
        carry_one_each(
            (first..first + GROUP).flat_map(add).flat_map(|it| it.streams()),
            &mut queues,
        );
    }

    let peers = centre.peers();
    assert_eq!(peers.len(), PEERS as usize);
    assert!(peers.iter().step_by(97).all(|peer| peer.stats().unwrap().connected));
    let open = std::fs::read_dir("/proc/self/fd").unwrap().count();
    assert!(open < 100, "{open} descriptors");
}
