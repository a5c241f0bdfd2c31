//! An end restarts, while one hop that has no key keeps delivering datagrams of the old epoch.

use std::collections::VecDeque;
use std::net::UdpSocket;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_proto::testing::{kind, peek_records};
use hawser_testkit::eventually;
use parking_lot::Mutex;
use rustix::process::Signal;

use crate::background::Background;
use crate::proxy::{Direction, Proxy};
use crate::quickstart::{Quickstart, RECEIVER, SENDER};
use crate::watch::endpoint_status;

/// The time between two old datagrams. It is less than the silence after which an end gives up its peer.
const INTERVAL: Duration = Duration::from_millis(80);
/// How many datagrams the hop holds back. They last 12 s, which is 24 times the promised resumption.
const HELD: usize = 150;

/// Whether it holds control frames, a source symbol or a repair symbol. The kind is not encrypted.
fn is_end_to_end(datagram: &[u8]) -> bool {
    peek_records(datagram).iter().any(|(_, kind, _)| (kind::CONTROL..=kind::REPAIR).contains(kind))
}

/// The survivor's microwave hop holds datagrams back, and releases them slowly after the other end
/// has restarted. The other two paths are perfect, so the stream must not wait for the last of them.
fn resumes_despite_old_datagrams(restarted: &str, survivor: &str) {
    let quickstart = Quickstart::new();
    let source = quickstart.source(500, |_| 1_200);
    let sink = quickstart.sink("receiver", RECEIVER, &source);
    let proxy = Proxy::insert(&quickstart, survivor, "microwave");
    let _relays = quickstart.start_relays();
    let [first_process, survivor] = [restarted, survivor].map(|end| quickstart.start_end(end));
    sink.flows_in(1);

    let held = Arc::new(Mutex::new(VecDeque::new()));
    let holding = held.clone();
    proxy.filter(move |direction, datagram| {
        let mut held = holding.lock();
        if direction == Direction::ToEnd && is_end_to_end(datagram) {
            if held.len() < HELD {
                held.push_back(datagram.to_vec());
            }
            return false;
        }
        // Until the first is held, the hop's handshake may be unfinished.
        direction == Direction::ToRelay || held.is_empty()
    });
    eventually("the hop holds enough", || held.lock().len() == HELD);
    proxy.filter(|direction, _| direction == Direction::ToRelay);

    let (releasing, release) = (held.clone(), proxy.injector(Direction::ToEnd));
    let _slow_release = Background::repeat(move || {
        if let Some(datagram) = releasing.lock().pop_front() {
            release(&datagram);
        }
        thread::sleep(INTERVAL);
    });
    drop(first_process);
    let _second_process = quickstart.start_end(restarted);
    sink.flows_in(2);
    let left = held.lock().len();
    assert!(left > 0, "the stream resumed only after the last old datagram");

    let ended = survivor.wait_for(|event| matches!(event, Event::EpochEnded { .. }));
    let Event::EpochEnded { epoch, clean, .. } = ended else { unreachable!() };
    assert_eq!((epoch, clean), (sink.received().epochs[0], false));
    // More old datagrams neither reach the application nor disturb the new epoch.
    eventually("ten more are released", || held.lock().len() <= left.saturating_sub(10));
    sink.flows_in(2);
}

#[test]
fn old_datagrams_do_not_keep_a_restarted_sender_out() {
    resumes_despite_old_datagrams("sender", "receiver");
}

#[test]
fn old_datagrams_do_not_keep_a_restarted_receiver_out() {
    resumes_despite_old_datagrams("receiver", "sender");
}

#[test]
fn a_sender_that_stops_in_a_blackout_logs_what_was_never_confirmed() {
    let quickstart = Quickstart::new();
    let relay = quickstart.start_relay("fibre");
    let [mut sender, mut receiver] = ["sender", "receiver"].map(|end| quickstart.start_end(end));
    let messages = |end| endpoint_status(&quickstart.target(end)).messages;
    // A message to a closed port is not confirmed.
    let _application = UdpSocket::bind(quickstart.address(RECEIVER)).unwrap();
    let _source = quickstart.source(200, |_| 100);
    eventually("some are confirmed", || messages(SENDER).passed_on > 0);
    drop(relay);
    sender.wait_for(|event| *event == Event::LinkDown);
    let before = messages(SENDER).sent;
    eventually("more are sent", || messages(SENDER).sent > before + 100);
    let [(sent, confirmed), (numbered, _)] = [&mut sender, &mut receiver].map(|end| {
        end.stop(Signal::TERM);
        match end.wait_for(|event| matches!(event, Event::EpochEnded { .. })) {
            Event::EpochEnded { next, confirmed, .. } => (next, confirmed),
            _ => unreachable!(),
        }
    });
    assert!(
        0 < confirmed && confirmed <= numbered && numbered < sent,
        "{confirmed} {numbered} {sent}"
    );
}
