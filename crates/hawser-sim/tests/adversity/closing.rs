//! An epoch that its receiver ends, or that ends while messages are held, leaves no message without a number.

use std::ops::Range;

use hawser_proto::{ConnectionEvent, Delivery, TimeDelta};

use crate::rig::*;

/// `next` and `clean` of the first epoch that has ended at this end.
fn first_end(rig: &Rig, end: usize) -> Option<(u64, bool)> {
    rig.events(end).find_map(|event| match event {
        ConnectionEvent::EpochEnded { next, clean, .. } => Some((next.0, clean)),
        _ => None,
    })
}

/// The numbers of the console's first epoch that it reports as never confirmed.
fn unconfirmed(rig: &Rig) -> Range<u64> {
    let range = rig.events(CONSOLE).find_map(|event| match event {
        ConnectionEvent::EpochEnded { next, confirmed, .. } => Some(confirmed.0..next.0),
        _ => None,
    });
    range.expect("the sender's epoch has ended")
}

#[track_caller]
fn expect_one_clean_end(rig: &Rig) {
    let (last, _) = first_end(rig, CONSOLE).expect("the sender's epoch has ended");
    assert_eq!([CONSOLE, CRANE].map(|end| first_end(rig, end)), [Some((last, true)); 2]);
}

/// One clean path with this delay in each direction, and a deadline of 3 s.
fn far(delay_ms: f64) -> Setup {
    let mut setup = Setup::one_clean_path(1).streams(1, 500);
    setup.scenario.deadline_ms = 3_000.0;
    setup.each_path(|path| path.far.delay_ms = Some(delay_ms))
}

#[test]
fn a_receiver_that_closes_learns_the_last_number_on_lossy_paths() {
    for seed in 0..10 {
        let mut rig = Setup::kestrel(seed).streams(1, 500).open();
        rig.cut_at_cranes(FIBRE, seed % 2 == 0);
        rig.run(300 * MS + seed * MS);
        rig.close_stream(CRANE, MAIN);
        rig.run(SECOND);
        expect_one_clean_end(&rig);
    }
}

#[test]
fn a_receiver_that_closes_waits_for_as_long_as_its_round_trip() {
    for delay_ms in [5.0, 300.0, 600.0] {
        let mut rig = far(delay_ms).open();
        rig.run(8 * SECOND);
        rig.close_stream(CRANE, MAIN);
        rig.run((2.0 * delay_ms) as Nanos * MS + 100 * MS);
        expect_one_clean_end(&rig);
    }
}

#[test]
fn a_receiver_that_closes_in_a_short_blackout_still_learns_the_last_number() {
    let mut rig = Setup::one_clean_path(2).streams(1, 500).open();
    rig.cut_at_cranes(FIBRE, true);
    rig.run(150 * MS);
    rig.close_stream(CRANE, MAIN);
    rig.run(150 * MS);
    rig.cut_at_cranes(FIBRE, false);
    rig.run(SECOND);
    expect_one_clean_end(&rig);
}

#[test]
fn a_receiver_that_closes_waits_a_second_for_a_deaf_sender_and_not_for_a_dead_one() {
    for (is_dead, wait) in [(false, 1_050 * MS), (true, 50 * MS)] {
        let mut rig = far(5.0).open();
        rig.set_cut(CONSOLE, FIBRE, [is_dead, true]);
        rig.run(if is_dead { 2 * SECOND } else { 0 });
        rig.close_stream(CRANE, MAIN);
        rig.run(wait);
        assert!(matches!(first_end(&rig, CRANE), Some((_, false))), "dead: {is_dead}");
    }
}

#[test]
fn a_sender_that_ignores_the_close_has_nothing_delivered_after_one_deadline() {
    for delivery in [Delivery::Ordered, Delivery::Unordered] {
        let mut rig = Setup::kestrel(4).streams(1, 500).build();
        rig.ends[CRANE].set_delivery(delivery);
        let mut rig = rig.open();
        rig.run(SECOND);
        (0..3).for_each(|path| rig.set_cut(CONSOLE, path, [false, true]));
        let closed_at = rig.now();
        rig.close_stream(CRANE, MAIN);
        rig.run(2 * SECOND);
        let last = rig.history().messages.iter().filter_map(|it| it.delivered_at).max().unwrap();
        assert!(last <= closed_at + 61 * MS, "{} ms after the close", (last - closed_at) / MS);
        // What came after that has its numbers.
        let sent = rig.history().messages.iter().filter(|it| it.at < closed_at + 100 * MS);
        assert!(first_end(&rig, CRANE).is_some_and(|(next, _)| next >= sent.count() as u64));
    }
}

#[test]
fn a_stop_cuts_the_wait_short() {
    let mut rig = far(5.0).open();
    rig.set_cut(CONSOLE, FIBRE, [false, true]);
    rig.close_stream(CRANE, MAIN);
    let now = rig.ends[CRANE].host.clock.read(rig.now());
    rig.connection(CRANE).limit_closing_receivers(now, TimeDelta::from_millis(100));
    rig.run(150 * MS);
    assert!(first_end(&rig, CRANE).is_some());
}

#[test]
fn a_path_that_is_far_too_slow_for_the_deadline_does_not_stretch_the_wait() {
    let mut setup = Setup::kestrel(3).losing(0.0).streams(1, 100);
    setup.scenario.paths[MICROWAVE].far.delay_ms = Some(900.0);
    let mut rig = setup.open();
    rig.run(10 * SECOND);
    (0..3).for_each(|path| rig.set_cut(CONSOLE, path, [false, true]));
    rig.close_stream(CRANE, MAIN);
    rig.run(1_300 * MS);
    assert!(first_end(&rig, CRANE).is_some());
}

#[test]
fn messages_that_are_held_when_their_epoch_ends_are_numbered_losses() {
    for (closes, restarts) in [(Some(CRANE), false), (Some(CONSOLE), true), (None, true)] {
        let mut rig = far(5.0).build();
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_secs(2)));
        let mut rig = rig.open();
        rig.quiet = true;
        rig.run(50 * MS);
        let sent = rig.connection(CONSOLE).stats().senders[0].sent;
        closes.into_iter().for_each(|end| rig.close_stream(end, MAIN));
        rig.run(50 * MS);
        if restarts {
            rig.start(CONSOLE);
        }
        rig.run(500 * MS);
        assert_eq!(first_end(&rig, CRANE), Some((sent, closes.is_some())), "{closes:?}");
    }
}

/// In a blackout, one end closes its stream, waits as long as its service would, and starts again.
#[test]
fn a_message_that_gets_no_number_is_among_those_that_its_sender_reports_as_unconfirmed() {
    for leaver in [CONSOLE, CRANE] {
        let mut rig = Setup::one_clean_path(1).streams(1, 500).open();
        rig.run(SECOND);
        rig.cut_at_cranes(FIBRE, true);
        rig.run(200 * MS);
        let sent = rig.connection(CONSOLE).stats().senders[0].sent;
        rig.close_stream(leaver, MAIN);
        rig.run(SECOND);
        rig.start(leaver);
        rig.run(100 * MS);
        rig.cut_at_cranes(FIBRE, false);
        rig.run(SECOND);
        let ((numbered, clean), range) = (first_end(&rig, CRANE).unwrap(), unconfirmed(&rig));
        assert!(numbered < sent && !clean, "the receiver hides that it lacks the last number");
        assert!(range.start <= numbered && sent <= range.end, "{range:?} for {numbered}..{sent}");
        // A tally comes four times a second.
        assert!(numbered - range.start < 150, "{range:?} for {numbered}..{sent}");
    }
}

#[test]
fn a_sender_that_closes_has_every_message_confirmed_on_lossy_paths() {
    for seed in 0..10 {
        let mut rig = Setup::kestrel(seed).streams(1, 500).open();
        rig.cut_at_cranes(FIBRE, seed % 2 == 0);
        rig.run(300 * MS + seed * MS);
        rig.close_stream(CONSOLE, MAIN);
        rig.run(SECOND);
        expect_one_clean_end(&rig);
        assert!(unconfirmed(&rig).is_empty(), "seed {seed}: {:?}", unconfirmed(&rig));
    }
}

/// The receiver has stopped waiting, so its Stop is no answer to the sender's last mark.
#[test]
fn a_stop_confirms_only_what_the_receiver_has_numbered() {
    let mut rig = far(5.0).open();
    rig.run(SECOND);
    rig.cut_at_cranes(FIBRE, true);
    rig.close_stream(CRANE, MAIN);
    rig.run(2 * SECOND);
    rig.close_stream(CONSOLE, MAIN);
    rig.cut_at_cranes(FIBRE, false);
    rig.run(SECOND);
    let ((numbered, _), range) = (first_end(&rig, CRANE).unwrap(), unconfirmed(&rig));
    assert!(range.start == numbered && range.end > numbered + 900, "{range:?} after {numbered}");
}

#[test]
fn what_is_sent_to_a_dead_crane_is_counted_as_unconfirmed() {
    let mut rig = Setup::one_clean_path(1).streams(1, 50).open();
    rig.run(2 * SECOND);
    rig.change_end(CRANE, Change::Kill);
    rig.run(30 * SECOND);
    rig.start(CRANE);
    rig.run(2 * SECOND);
    rig.quiet = true;
    rig.run(SECOND);
    let it = rig.connection(CONSOLE).stats().senders.remove(0);
    assert!((1_500..1_550).contains(&it.unconfirmed), "{it:?}");
    assert_eq!(it.received + it.lost + it.unconfirmed, it.sent);
}

/// The console's stream is replaced while the crane holds its messages for 2 s. It has 300 ms to open again.
fn replaced_while_held(mut setup: Setup, may_overlap: bool) -> Rig {
    setup.scenario.deadline_ms = 3_000.0;
    let mut rig = setup.build();
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_secs(2)));
    let mut rig = rig.open();
    rig.run(SECOND);
    rig.close_stream(CONSOLE, MAIN);
    rig.add_stream(CONSOLE, MAIN);
    let stream = rig.ends[CONSOLE].main_stream();
    if may_overlap {
        rig.connection(CONSOLE).allow_overlap(stream);
    }
    rig.run(300 * MS);
    let senders = rig.connection(CONSOLE).stats().senders;
    assert!(senders.iter().any(|it| it.stream == stream && it.sent > 0), "it still refuses");
    rig
}

#[test]
fn a_stream_that_is_replaced_does_not_wait_for_the_steady_latency() {
    for seed in 0..5 {
        let mut rig = replaced_while_held(Setup::kestrel(seed).streams(1, 500), true);
        let old = rig.connection(CONSOLE).stats().senders[0].stream;
        rig.run(3 * SECOND);
        rig.quiet = true;
        rig.run(3 * SECOND);
        let console = rig.connection(CONSOLE);
        let both = [console.take_closed_sender(old).unwrap(), console.stats().senders.remove(0)];
        assert!(both.iter().all(|it| it.received == it.sent), "seed {seed}: {both:?}");
        let got = rig.connection(CRANE).stats().receivers.remove(0);
        assert_eq!((got.received, got.lost), (both[0].sent + both[1].sent, 0), "seed {seed}");
        assert_eq!(first_end(&rig, CRANE), Some((both[0].sent, true)));
    }
}

#[test]
fn an_epoch_that_ends_before_its_turn_has_numbered_losses() {
    for restarts in [false, true] {
        let mut rig = replaced_while_held(far(5.0), true);
        rig.quiet = true;
        rig.run(50 * MS);
        let sent = Vec::from_iter(rig.connection(CONSOLE).stats().senders.iter().map(|it| it.sent));
        match restarts {
            true => rig.start(CONSOLE),
            false => rig.close_stream(CRANE, MAIN),
        }
        rig.run(SECOND);
        let ends = rig.events(CRANE).filter_map(|event| match event {
            ConnectionEvent::EpochEnded { next, .. } => Some(next.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(ends), sent, "restarts: {restarts}");
    }
}

#[test]
fn a_sender_that_is_told_of_its_epochs_in_turn_does_not_wait_either() {
    hawser_testkit::known_bug("A6", "it still refuses", || {
        drop(replaced_while_held(far(5.0), false))
    });
}
