//! Programs that send or start just as a reload ends an epoch.

use std::net::UdpSocket;

use hawser::{Epoch, Event};
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use super::{CRANE, Kind, Pair, arrive, next, send};
use crate::direct::{peer, receives, write_end};
use crate::test_network::CONSOLE;

#[test]
fn each_send_that_succeeds_as_the_receiver_reloads_gets_its_number_there() {
    sends_as_the_receiver_reloads(Kind::Linked);
}

#[test]
fn each_send_on_a_ring_that_succeeds_as_the_receiver_reloads_gets_its_number_there() {
    sends_as_the_receiver_reloads(Kind::Attached);
}

fn sends_as_the_receiver_reloads(kind: Kind) {
    let mut pair = Pair::new(&[("commands", "")]);
    let endpoint = pair.open(CONSOLE, kind);
    let sender = endpoint.peer("peer").unwrap().sender("commands").unwrap();
    for deadline in 21..31 {
        let (epoch, numbered) = send_through_a_reload(&pair, &sender, deadline);
        await_numbers(&pair, epoch, numbered);
    }
}

/// Returns the epoch that the crane ends, and how many sends have succeeded in it.
fn send_through_a_reload(pair: &Pair, sender: &hawser::Sender, deadline: u32) -> (Epoch, u64) {
    let epoch = sender.wait_for_epoch(TIMEOUT).unwrap();
    pair.rewrite(CRANE, &[("commands", &format!("deadline = '{deadline}s'"))]);
    let mut numbered = sender.send(b"up").unwrap().seq + 1;
    pair.crane.signal(Signal::HUP);
    while let Some(sent) = sender.send_or_shed(b"up").ok().filter(|it| it.epoch == epoch) {
        numbered = sent.seq + 1;
        std::thread::sleep(std::time::Duration::from_micros(20));
    }
    (epoch, numbered)
}

/// The crane must account for all numbers of the epoch, up to this one.
fn await_numbers(pair: &Pair, epoch: Epoch, numbered: u64) {
    let end = pair
        .crane
        .wait_for(|it| matches!(it, log::Event::EpochEnded { epoch: it, .. } if *it == epoch));
    if !matches!(end, log::Event::EpochEnded { next, .. } if next == numbered) {
        pair.crane.wait_for(
            |it| matches!(it, log::Event::LostAfterEnd(it) if it.epoch == epoch && it.first + it.count == numbered),
        );
    }
}

#[test]
fn what_waits_in_a_ring_as_the_receiver_reloads_gets_its_numbers_there() {
    let pair = Pair::new(&[("commands", "")]);
    let (_endpoint, sender, epoch) = pair.sender("commands");
    send(&sender, 0..1, 0);
    arrive(&pair.crane, 1);
    pair.console.signal(Signal::STOP);
    pair.rewrite(CRANE, &[("commands", "deadline = '21s'")]);
    send(&sender, 1..100, 0);
    pair.crane.signal(Signal::HUP);
    // Long enough for the crane to ask for the end, and too short for it to give up.
    std::thread::sleep(std::time::Duration::from_millis(100));
    pair.console.signal(Signal::CONT);
    await_numbers(&pair, epoch, 100);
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
fn the_frames_that_find_no_room_at_a_stop_come_from_the_next_run() {
    let (mut pair, address) = (Pair::new(&[("video", "")]), reserve_address());
    let reader = UdpSocket::bind(address).unwrap();
    socket2::SockRef::from(&reader).set_recv_buffer_size(4 << 10).unwrap();
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let stream = receives("video", address, "deadline = '20s'");
    pair.crane.stop(Signal::TERM);
    write_end(
        &pair.fixture,
        &super::file(CRANE),
        CRANE,
        &peer(CRANE, "peer", pair.id, pair.address, &[stream]),
    );
    pair.start(CRANE);
    let epochs = Vec::from_iter((21..41).map(|deadline| {
        pair.crane.wait_for(|it| matches!(it, log::Event::NewEpoch { .. }));
        let (_endpoint, sender, epoch) = pair.sender("video");
        send(&sender, 0..3, 0);
        pair.rewrite(CONSOLE, &[("video", &format!("deadline = '{deadline}s'"))]);
        pair.console.reload().unwrap();
        sender.stream().close();
        epoch
    }));
    pair.crane.stop(Signal::TERM);
    pair.start(CRANE);

    let mut buffer = [0; 2_048];
    for epoch in epochs {
        let (mut starts, mut numbers) = (0, 0);
        let end = loop {
            let len = reader.recv(&mut buffer).unwrap();
            let frame = Frame::parse(&buffer[..len]).unwrap();
            match frame.body {
                Body::NewEpoch => starts += 1,
                Body::Message { .. } => numbers += 1,
                Body::Lost(these) => numbers += these.end.0 - these.start.0,
                Body::EpochEnded { next, .. } => break (frame.epoch, next.0),
                _ => {}
            }
        };
        assert_eq!((starts, numbers, end), (1, 3, (epoch, 3)));
    }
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

/// Its crane has reported `LinkDown`, and has then stopped. Its console still stands still.
fn stop_in_an_outage(pair: &mut Pair) {
    pair.console.signal(Signal::STOP);
    pair.crane.wait_for(|it| matches!(it, log::Event::LinkDown));
    pair.crane.stop(Signal::TERM);
}

#[test]
fn a_gateway_that_restarts_in_an_outage_says_when_that_is_over() {
    let (mut pair, address) = (Pair::new(&[("video", "")]), reserve_address());
    let reader = UdpSocket::bind(address).unwrap();
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let text = peer(CRANE, "peer", pair.id, pair.address, &[receives("video", address, "")]);
    pair.crane.stop(Signal::TERM);
    write_end(&pair.fixture, &super::file(CRANE), CRANE, &text);
    pair.start(CRANE);
    pair.crane.wait_for(|it| matches!(it, log::Event::NewEpoch { .. }));
    stop_in_an_outage(&mut pair);
    pair.start(CRANE);
    let mut buffer = [0; 2_048];
    reader.set_nonblocking(true).unwrap();
    while reader.recv(&mut buffer).is_ok() {}
    reader.set_nonblocking(false).unwrap();
    pair.console.signal(Signal::CONT);
    pair.crane.wait_for(|it| matches!(it, log::Event::LinkUp));
    eventually("it has its frame", || {
        let len = reader.recv(&mut buffer).unwrap();
        matches!(Frame::parse(&buffer[..len]).unwrap().body, Body::LinkUp)
    });
}

#[test]
fn a_program_that_gets_its_next_ring_only_after_an_outage_hears_that_it_is_over() {
    let mut pair = Pair::new(&[("video", "")]);
    let (_endpoint, mut receiver) = pair.receiver("video");
    while !matches!(next(&mut receiver), Event::NewEpoch(_)) {}
    stop_in_an_outage(&mut pair);
    while !matches!(next(&mut receiver), Event::EpochEnded { .. }) {}
    // The program does not find this one's socket.
    let [own, other] = ["crane.toml", "other.toml"].map(|it| pair.fixture.path(it));
    std::fs::rename(own, other).unwrap();
    pair.crane = pair.fixture.start("endpoint other.toml");
    pair.console.signal(Signal::CONT);
    pair.crane.wait_for(|it| matches!(it, log::Event::NewEpoch { .. }));
    std::fs::rename(pair.socket(CRANE).with_file_name("other.sock"), pair.socket(CRANE)).unwrap();
    while !matches!(receiver.recv_timeout(TIMEOUT).unwrap(), Event::LinkUp) {}
}

#[test]
fn a_senders_end_covers_each_send_that_succeeded_as_the_receiver_reloads() {
    for kind in super::KINDS {
        let mut pair = Pair::new(&[("commands", "")]);
        let endpoint = pair.open(CONSOLE, kind);
        let sender = endpoint.peer("peer").unwrap().sender("commands").unwrap();
        let mut events = sender.events().unwrap();
        for deadline in 21..31 {
            let (_, numbered) = send_through_a_reload(&pair, &sender, deadline);
            let end = std::iter::repeat_with(|| next(&mut events)).find_map(|it| match it {
                Event::EpochEnded { next, .. } => Some(next),
                _ => None,
            });
            assert_eq!(end, Some(numbered), "{kind:?}");
        }
    }
}
