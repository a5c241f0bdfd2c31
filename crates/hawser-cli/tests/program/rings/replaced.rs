//! A reload replaces a send stream while its receiver holds the last messages for a steady latency.

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use hawser::{Epoch, Event, Events};
use hawser_daemon::log;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};

use super::{CRANE, KINDS, Kind, Pair};
use crate::direct::{Reader, peer, receives, sends, write_end};
use crate::test_network::CONSOLE;

const MESSAGES: u64 = 100;

/// Its crane holds each message for 5 s, and then gives it to the reader.
fn steady_pair() -> (Pair, Reader) {
    let (pair, reader) = (Pair::new(&[("other", "")]), Reader::new());
    let stream = receives("video", reader.address, "deadline = '20s'\ndelivery = '5s'");
    let text = peer(CRANE, "peer", pair.id, pair.address, &[stream]);
    write_end(&pair.fixture, &super::file(CRANE), CRANE, &text);
    pair.crane.reload().unwrap();
    (pair, reader)
}

/// Call it when the second epoch has begun. It must not have waited for the first one's messages, nor have cost any.
fn assert_both_epochs_are_whole(reader: &Reader, send: impl Fn()) {
    assert!(reader.runs().iter().all(|it| it.delivered == 0), "it has refused for the latency");
    (0..MESSAGES).for_each(|_| send());
    eventually("all arrive", || {
        let runs = reader.runs().into_iter().filter(|it| it.delivered + it.lost > 0);
        Vec::from_iter(runs.map(|it| (it.delivered, it.lost, it.end)))
            == [(MESSAGES, 0, Some((MESSAGES, true))), (MESSAGES, 0, None)]
    });
}

#[test]
fn a_gateway_that_is_reloaded_does_not_wait_for_the_steady_latency() {
    let ((pair, reader), gateway) = (steady_pair(), reserve_address());
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let send = || _ = socket.send_to(b"picture", gateway).unwrap();
    let reload = |priority: &str| {
        let stream = sends("video", gateway, &format!("deadline = '20s'\npriority = '{priority}'"));
        let text = peer(CONSOLE, "peer", pair.id, pair.address, &[stream]);
        write_end(&pair.fixture, &super::file(CONSOLE), CONSOLE, &text);
        pair.console.signal(rustix::process::Signal::HUP);
        pair.console.wait_for(|it| matches!(it, log::Event::Ready { .. }));
        pair.console.wait_for(|it| matches!(it, log::Event::NewEpoch { .. }));
    };
    reload("normal");
    (0..MESSAGES).for_each(|_| send());
    reload("low");
    assert_both_epochs_are_whole(&reader, send);
}

/// The next epoch that begins or ends. An end has `next`, `confirmed` and `clean`.
fn next_change(events: &mut Events) -> (Epoch, Option<(u64, u64, bool)>) {
    loop {
        match events.recv_timeout(TIMEOUT).unwrap().1 {
            Event::NewEpoch(epoch) => return (epoch, None),
            Event::EpochEnded { epoch, next, confirmed, clean, .. } => {
                return (epoch, Some((next, confirmed, clean)));
            }
            _ => {}
        }
    }
}

fn sends_at_once_and_hears_of_its_epochs_in_turn(kind: Kind) {
    let (mut pair, reader) = steady_pair();
    pair.rewrite(CONSOLE, &[("video", "")]);
    pair.console.reload().unwrap();
    let endpoint = pair.open(CONSOLE, kind);
    let mut events = endpoint.events().unwrap();
    let sender = || endpoint.peer("peer").unwrap().sender("video");
    let send = || _ = sender().unwrap().send(b"picture").unwrap();
    let first = sender().unwrap().wait_for_epoch(TIMEOUT).unwrap();
    (0..MESSAGES).for_each(|_| send());

    pair.rewrite(CONSOLE, &[("video", "priority = 'low'")]);
    match kind {
        Kind::Linked => _ = endpoint.reload().unwrap(),
        Kind::Attached => _ = pair.console.reload().unwrap(),
    }
    let mut second = None;
    eventually("the next epoch begins", || {
        second = sender().ok().and_then(|it| it.wait_for_epoch(Duration::ZERO).ok());
        second.is_some_and(|it| it != first)
    });
    thread::scope(|scope| {
        let changes = scope.spawn(|| [(); 3].map(|()| next_change(&mut events)));
        assert_both_epochs_are_whole(&reader, send);
        let end = Some((MESSAGES, MESSAGES, true));
        assert_eq!(changes.join().unwrap(), [(first, None), (first, end), (second.unwrap(), None)]);
    });
}

#[test]
fn an_epoch_that_has_waited_for_its_predecessors_end_begins_with_the_state_of_the_link() {
    for kind in KINDS {
        let (mut pair, _reader) = steady_pair();
        pair.rewrite(CONSOLE, &[("video", "")]);
        pair.console.reload().unwrap();
        let endpoint = pair.open(CONSOLE, kind);
        let mut events = endpoint.events().unwrap();
        let sender = endpoint.peer("peer").unwrap().sender("video").unwrap();
        let first = sender.wait_for_epoch(TIMEOUT).unwrap();
        sender.send(b"picture").unwrap();
        pair.rewrite(CONSOLE, &[("video", "priority = 'low'")]);
        match kind {
            Kind::Linked => _ = endpoint.reload().unwrap(),
            Kind::Attached => _ = pair.console.reload().unwrap(),
        }
        while next_change(&mut events).0 == first {}
        while !matches!(events.recv_timeout(TIMEOUT).unwrap().1, Event::LinkUp | Event::LinkDown) {}
    }
}

#[test]
fn a_linked_sender_that_is_reloaded_does_not_wait_for_the_steady_latency() {
    sends_at_once_and_hears_of_its_epochs_in_turn(Kind::Linked);
}

#[test]
fn an_attached_sender_that_is_reloaded_does_not_wait_for_the_steady_latency() {
    sends_at_once_and_hears_of_its_epochs_in_turn(Kind::Attached);
}
