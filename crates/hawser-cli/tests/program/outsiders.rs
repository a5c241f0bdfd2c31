//! What a relay does with datagrams that are not from a client of its own version.

use std::net::UdpSocket;
use std::sync::mpsc;

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_testkit::eventually;

use crate::proxy::Direction::{ToEnd, ToRelay};
use crate::proxy::Proxy;
use crate::quickstart::{FIBRE, Quickstart, RECEIVER};

// A datagram's type is the upper half of its first byte. These two have a version after their header.
const INITIAL: u8 = 0;
const WRONG_VERSION: u8 = 15;
const HEADER_LEN: usize = 5;

#[test]
fn both_sides_of_a_hop_between_two_versions_say_so() {
    let quickstart = Quickstart::new();
    let proxy = Proxy::insert(&quickstart, "sender", "fibre");
    let injectors = [ToRelay, ToEnd].map(|it| proxy.injector(it));
    proxy.filter(move |direction, datagram| {
        let mut datagram = datagram.to_vec();
        if matches!(datagram[0] >> 4, INITIAL | WRONG_VERSION) {
            datagram[HEADER_LEN] += 1;
        }
        injectors[direction as usize](&datagram);
        false
    });
    for side in &[quickstart.start_relay("fibre"), quickstart.start_end("sender")] {
        side.wait_for(|it| matches!(it, Event::Obstacle(it) if it.fault == Fault::WrongVersion));
    }
}

/// The sink fails on any message that is damaged or repeated.
#[test]
fn a_recording_from_another_address_delivers_nothing_and_draws_fewer_bytes_than_it_has() {
    let quickstart = Quickstart::new();
    let proxy = Proxy::insert(&quickstart, "sender", "fibre");
    let (recorder, recording) = mpsc::sync_channel(40);
    proxy.filter(move |direction, datagram| {
        if direction == ToRelay {
            recorder.try_send(datagram.to_vec()).ok();
        }
        true
    });
    let source = quickstart.source(200, |_| 900);
    let sink = quickstart.sink("receiver", RECEIVER, &source);
    let _services = (quickstart.start_relay("fibre"), quickstart.start_ends());
    sink.flows_in(1);

    // Each datagram has its own socket, so that none hides the answer to another.
    let recording = Vec::from_iter(recording.try_iter().take(40));
    let outsiders = Vec::from_iter(recording.into_iter().map(|whole| {
        let socket = UdpSocket::bind("127.0.0.2:0").unwrap();
        socket.connect(quickstart.address(FIBRE)).unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut damaged = whole.clone();
        damaged[whole.len() / 2] ^= 1;
        let sent = socket.send(&whole).unwrap() + socket.send(&damaged).unwrap();
        (socket, sent)
    }));
    eventually("an Initial is answered", || outsiders.iter().any(|it| it.0.peek(&mut [0]).is_ok()));
    sink.flows_in(1);
    for (socket, sent) in outsiders {
        let answered: usize = std::iter::from_fn(|| socket.recv(&mut [0; 2_048]).ok()).sum();
        assert!(answered < sent, "{answered} bytes for {sent}");
    }
}
