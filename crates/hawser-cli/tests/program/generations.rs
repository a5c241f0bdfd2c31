//! Two receivers of one stream run at once. The one with the higher generation gets the stream, and
//! keeps it while the sender lives.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::fixture::Service;
use crate::load::{Sink, Source};
use crate::proxy::Proxy;
use crate::quickstart::{PATHS, Quickstart, RECEIVER, Services};

/// The offset of the new receiver's port.
const NEW_RECEIVER: u16 = 5;
/// How long the old receiver may try to get the stream back. A relay gives it the place of a silent
/// receiver well within this time.
const OPPORTUNITY: Duration = Duration::from_secs(3);

/// A stream that flows to generation 0, and the file `new.toml` for generation 1.
struct Handover {
    old: Sink,
    new: Sink,
    _source: Source,
    _services: Services,
    quickstart: Quickstart,
}

impl Handover {
    fn prepare() -> Self {
        let quickstart = Quickstart::new();
        let [old, new] = [RECEIVER, NEW_RECEIVER].map(|it| quickstart.address(it).to_string());
        let fixture = &quickstart.fixture;
        fixture.write("new.toml", &fixture.read("receiver.toml").replace(&old, &new));
        fixture.edit("new.toml", "#generation = 1", "generation = 1");

        let source = quickstart.source(500, |_| 1_200);
        let old = quickstart.sink("receiver", RECEIVER, &source);
        let new = quickstart.sink("new", NEW_RECEIVER, &source);
        let services = quickstart.start();
        old.flows_in(1);
        Self { old, new, _source: source, _services: services, quickstart }
    }

    /// Starts generation 1, and waits until the stream flows to it.
    fn start_new_receiver(&self) -> Service {
        let receiver = self.quickstart.start_end("new");
        self.new.flows();
        receiver
    }

    #[track_caller]
    fn assert_the_old_receiver_got_nothing_more(&self) {
        let (old, new) = (self.old.received(), self.new.received());
        assert!(old.last_index < new.first_index, "old: {old:?}\nnew: {new:?}");
        assert_eq!(old.epochs.len(), 1);
    }
}

fn takes_over_without(cut_paths: &[&str]) {
    let handover = Handover::prepare();
    let insert = |path: &&str| Proxy::insert(&handover.quickstart, "new", path);
    let proxies = Vec::from_iter(cut_paths.iter().map(insert));
    proxies.iter().for_each(Proxy::cut);
    let _receiver = handover.start_new_receiver();
    // The old receiver still has the relays of the cut paths, and keeps calling through them.
    sleep(OPPORTUNITY);
    handover.new.flows_in(1);
    handover.assert_the_old_receiver_got_nothing_more();
}

#[test]
fn a_higher_generation_takes_over_with_one_path_cut() {
    takes_over_without(&["microwave"]);
}

#[test]
fn a_higher_generation_takes_over_through_any_one_path() {
    for working in PATHS {
        takes_over_without(&Vec::from_iter(PATHS.into_iter().filter(|&path| path != working)));
    }
}

#[test]
fn a_lower_generation_does_not_take_the_stream_back_from_a_paused_receiver() {
    let handover = Handover::prepare();
    let receiver = handover.start_new_receiver();
    receiver.signal(Signal::STOP);
    sleep(OPPORTUNITY);
    receiver.signal(Signal::CONT);
    handover.new.flows();
    handover.assert_the_old_receiver_got_nothing_more();
}

#[test]
fn a_lower_generation_does_not_take_the_stream_back_from_a_receiver_that_restarts() {
    let handover = Handover::prepare();
    drop(handover.start_new_receiver());
    sleep(OPPORTUNITY);
    let _receiver = handover.start_new_receiver();
    handover.assert_the_old_receiver_got_nothing_more();
}
