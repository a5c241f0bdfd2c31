//! The last word of the link, where no epoch can carry it.

use std::net::UdpSocket;

use hawser::Event;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use super::{CRANE, Pair, file};
use crate::direct::{peer, receives, write_end};

/// Each ends the epoch while the link is up, and keeps the next from beginning.
const OUTAGES: [fn(&mut Pair); 3] = [
    |pair| pair.console.stop(Signal::TERM),
    |pair| restart_alone(pair, Signal::TERM),
    |pair| restart_alone(pair, Signal::KILL),
];

fn restart_alone(pair: &mut Pair, signal: Signal) {
    if signal == Signal::KILL {
        pair.crane.signal(signal);
        pair.console.signal(signal);
        return pair.restart(CRANE);
    }
    pair.crane.stop(signal);
    pair.console.signal(Signal::KILL);
    pair.start(CRANE);
}

#[test]
fn a_framed_reader_hears_that_the_link_is_down_although_it_has_no_epoch() {
    for outage in OUTAGES {
        let (mut pair, address) = (Pair::new(&[("video", "")]), reserve_address());
        let reader = UdpSocket::bind(address).unwrap();
        reader.set_read_timeout(Some(TIMEOUT)).unwrap();
        let text = peer(CRANE, "peer", pair.id, pair.address, &[receives("video", address, "")]);
        write_end(&pair.fixture, &file(CRANE), CRANE, &text);
        pair.crane.reload().unwrap();
        let await_frame = |is_wanted: fn(Body<'_>) -> bool| {
            let mut buffer = [0; 2_048];
            eventually("it has its frame", || {
                let len = reader.recv(&mut buffer);
                len.is_ok_and(|len| is_wanted(Frame::parse(&buffer[..len]).unwrap().body))
            });
        };
        await_frame(|it| matches!(it, Body::LinkUp));
        outage(&mut pair);
        await_frame(|it| matches!(it, Body::LinkDown));
    }
}

#[test]
fn so_does_a_program_on_a_ring() {
    for outage in OUTAGES {
        let mut pair = Pair::new(&[("video", "")]);
        let (_endpoint, mut receiver) = pair.receiver("video");
        while receiver.recv_timeout(TIMEOUT).unwrap() != Event::LinkUp {}
        outage(&mut pair);
        while receiver.recv_timeout(TIMEOUT).unwrap() != Event::LinkDown {}
    }
}
