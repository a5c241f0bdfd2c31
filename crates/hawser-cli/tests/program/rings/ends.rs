//! Programs that send or start just as a reload ends an epoch.

use std::net::UdpSocket;

use hawser::Event;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use super::{CRANE, Kind, Pair, arrive, next, send};
use crate::direct::{peer, receives, write_end};
use crate::test_network::CONSOLE;

#[test]
fn each_send_that_succeeds_as_the_receiver_reloads_gets_its_number_there() {
    let mut pair = Pair::new(&[("commands", "")]);
    let endpoint = pair.open(CONSOLE, Kind::Linked);
    let sender = endpoint.peer("peer").unwrap().sender("commands").unwrap();
    for deadline in 21..31 {
        let epoch = sender.wait_for_epoch(TIMEOUT).unwrap();
        pair.rewrite(CRANE, &[("commands", &format!("deadline = '{deadline}s'"))]);
        let mut numbered = sender.send(b"up").unwrap().seq + 1;
        pair.crane.signal(Signal::HUP);
        while let Some(sent) = sender.send_or_shed(b"up").ok().filter(|it| it.epoch == epoch) {
            numbered = sent.seq + 1;
            std::thread::sleep(std::time::Duration::from_micros(20));
        }
        await_numbers(&pair, numbered);
    }
}

/// The crane must account for all numbers of its next epoch to end, up to this one.
fn await_numbers(pair: &Pair, numbered: u64) {
    let end = pair.crane.wait_for(|it| matches!(it, log::Event::EpochEnded { .. }));
    if !matches!(end, log::Event::EpochEnded { next, .. } if next == numbered) {
        pair.crane.wait_for(
            |it| matches!(it, log::Event::LostAfterEnd(it) if it.first + it.count == numbered),
        );
    }
}

#[test]
fn what_waits_in_a_ring_as_the_receiver_reloads_gets_its_numbers_there() {
    let pair = Pair::new(&[("commands", "")]);
    let (_endpoint, sender, _) = pair.sender("commands");
    send(&sender, 0..1, 0);
    arrive(&pair.crane, 1);
    pair.console.signal(Signal::STOP);
    pair.rewrite(CRANE, &[("commands", "deadline = '21s'")]);
    send(&sender, 1..100, 0);
    pair.crane.signal(Signal::HUP);
    // Long enough for the crane to ask for the end, and too short for it to give up.
    std::thread::sleep(std::time::Duration::from_millis(100));
    pair.console.signal(Signal::CONT);
    await_numbers(&pair, 100);
}

#[test]
fn a_program_can_take_a_stream_that_a_reload_is_replacing() {
    let pair = Pair::new(&[("video", "")]);
    let _open = pair.sender("video");
    let programs = Vec::from_iter((0..20).map(|_| pair.attach(CRANE)));
    // The old stream then waits a second for its sender's last number.
    pair.console.signal(Signal::STOP);
    pair.rewrite(CRANE, &[("video", "deadline = '21s'")]);
    pair.crane.signal(Signal::HUP);
    for program in programs {
        std::thread::sleep(std::time::Duration::from_millis(20));
        let taken = program.peer("peer").and_then(|it| it.receiver("video")).map(drop);
        assert!(matches!(taken, Ok(()) | Err(hawser::Error::InUse(_))), "{taken:?}");
    }
    pair.console.signal(Signal::CONT);
}

#[test]
fn a_reader_whose_socket_is_full_at_a_stop_gets_every_number_and_the_end() {
    let (mut pair, address) = (Pair::new(&[("video", "")]), reserve_address());
    let reader = UdpSocket::bind(address).unwrap();
    socket2::SockRef::from(&reader).set_recv_buffer_size(100 << 10).unwrap();
    let text = peer(
        CRANE,
        "peer",
        pair.id,
        pair.address,
        &[receives("video", address, "deadline = '20s'")],
    );
    let (_endpoint, sender, first) = pair.sender("video");
    write_end(&pair.fixture, &super::file(CRANE), CRANE, &text);
    pair.crane.reload().unwrap();
    eventually("the next epoch begins", || sender.wait_for_epoch(TIMEOUT).unwrap() != first);
    // One at a time, so that they fill the socket to its brim.
    for seq in 0..400 {
        send(&sender, seq..seq + 1, 100);
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    arrive(&pair.crane, 400);
    pair.console.signal(Signal::STOP);
    pair.crane.wait_for(|it| matches!(it, log::Event::LinkDown));
    pair.console.signal(Signal::CONT);
    send(&sender, 400..500, 100);
    arrive(&pair.crane, 500);
    pair.crane.stop(Signal::TERM);

    reader.set_nonblocking(true).unwrap();
    let (mut buffer, mut numbers, mut end) = ([0; 2_048], 0, None);
    while let Ok(len) = reader.recv(&mut buffer) {
        match Frame::parse(&buffer[..len]).unwrap().body {
            Body::Message { .. } => numbers += 1,
            Body::Lost(these) => numbers += these.end.0 - these.start.0,
            Body::EpochEnded { next, .. } => end = Some(next.0),
            _ => {}
        }
    }
    assert_eq!((numbers, end), (500, Some(500)));
}

#[test]
fn a_stream_that_is_reloaded_in_an_outage_says_when_that_is_over() {
    let pair = Pair::new(&[("video", "")]);
    let ((_sending, sender, _), (_endpoint, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    send(&sender, 0..1, 0);
    arrive(&pair.crane, 1);
    pair.console.signal(Signal::STOP);
    while !matches!(receiver.recv_timeout(TIMEOUT).unwrap(), Event::LinkDown) {}
    pair.rewrite(CRANE, &[("video", "deadline = '21s'")]);
    pair.crane.reload().unwrap();
    while !matches!(next(&mut receiver), Event::EpochEnded { .. }) {}
    pair.console.signal(Signal::CONT);
    pair.crane.wait_for(|it| matches!(it, log::Event::LinkUp));
}
