//! A console that takes a crane invites its streams, which then start before they are accepted.

use hawser_proto::{Alarm, ConnectionEvent, Delivery, Epoch, Seq, StreamId, TimeDelta};

use super::port::{Port, VIDEO};
use super::{B, WHOLE, lossless};
use crate::rig::*;

/// Only the microwave works, and B's invitations are on their way. `delivery` is B's.
fn with_invitations_under_way(delivery: Delivery) -> Port {
    let mut port = Port::open(lossless(1), 2, None);
    port.ends[B].set_delivery(delivery);
    port.start(B);
    [FIBRE, FIVE_G].into_iter().for_each(|path| port.cut_at_cranes(path, true));
    port.run(2 * SECOND);
    assert_eq!(port.start_take(B), Ok(()));
    port.run(100 * MS);
    port
}

/// Whether each of the crane's epochs of video has ended cleanly, after the first console's.
fn ends_of_video(port: &Port) -> Vec<bool> {
    let epochs = port.epochs_of(VIDEO, CRANE).split_off(1);
    Vec::from_iter(port.events(CRANE).filter_map(|event| match event {
        ConnectionEvent::EpochEnded { epoch, clean, .. } if epochs.contains(&epoch) => Some(clean),
        _ => None,
    }))
}

/// In the fade the invitations arrive, and all the crane's first Opens are lost.
#[test]
fn an_invited_stream_has_one_epoch_and_ends_cleanly_whenever_it_is_closed() {
    for (fade, close_after) in [(0, 30), (0, 500), (60, 0), (60, 500)] {
        let mut port = with_invitations_under_way(Delivery::Ordered);
        fade_from(&mut port, CRANE, fade * MS);
        port.run(close_after * MS);
        assert_eq!(port.epochs_of(VIDEO, CRANE).len(), 2);
        close_video(&mut port);
        port.run(SECOND);
        assert_eq!(ends_of_video(&port), [true], "{fade}, {close_after}");
        assert_eq!(port.epochs_of(VIDEO, B), port.epochs_of(VIDEO, CRANE)[1..]);
    }
}

fn close_video(port: &mut Port) {
    port.quiet = true;
    let stream = port.connection(CRANE).stats().senders[0].stream;
    port.command(CRANE, |connection, now| connection.close_stream(now, stream));
}

/// Cuts the microwave from this end for so long.
fn fade_from(port: &mut Port, end: usize, span: Nanos) {
    port.set_cut(end, MICROWAVE, [true, false]);
    port.run(span);
    port.set_cut(end, MICROWAVE, WHOLE);
}

#[test]
fn the_accept_is_repeated_although_marks_have_come() {
    let mut port = with_invitations_under_way(Delivery::Ordered);
    port.run(55 * MS);
    fade_from(&mut port, B, 40 * MS);
    port.run(500 * MS);
    close_video(&mut port);
    port.run(SECOND);
    assert_eq!(ends_of_video(&port), [true]);
}

/// Only one packet with the Open passes before a second fade.
#[test]
fn a_stream_that_is_closed_before_its_open_has_arrived_still_ends_at_the_console() {
    let mut port = with_invitations_under_way(Delivery::Ordered);
    fade_from(&mut port, CRANE, 60 * MS);
    close_video(&mut port);
    port.run(2 * MS);
    fade_from(&mut port, CRANE, 100 * MS);
    port.run(SECOND);
    let is_clean_end = |it| matches!(it, ConnectionEvent::EpochEnded { clean: true, .. });
    assert!(port.events(B).any(is_clean_end));
}

/// The next number of an epoch that has ended at this end, and whether its end was clean.
fn end_of(port: &Port, wanted: Epoch, end: usize) -> Option<(Seq, bool)> {
    port.events(end).find_map(|event| match event {
        ConnectionEvent::EpochEnded { epoch, next, clean, .. } if epoch == wanted => {
            Some((next, clean))
        }
        _ => None,
    })
}

/// Demands that the crane has numbered video for B, and that B has accounted for every number.
#[track_caller]
fn expect_every_number_at_the_console(port: &Port) {
    let invited = port.epochs_of(VIDEO, CRANE)[1];
    let (next, _) = end_of(port, invited, CRANE).unwrap();
    assert!(next.0 > 0);
    assert_eq!(end_of(port, invited, B), Some((next, true)));
}

/// Closes B's stream of video, and returns it.
fn remove_video(port: &mut Port) -> StreamId {
    let stream = port.connection(B).stats().receivers[0].stream;
    port.command(B, |connection, now| connection.close_stream(now, stream));
    stream
}

#[test]
fn a_stream_that_the_console_removes_after_it_has_invited_it_reports_every_number() {
    for fade in [0, 100] {
        let mut port = with_invitations_under_way(Delivery::Ordered);
        remove_video(&mut port);
        fade_from(&mut port, CRANE, fade * MS);
        port.run(SECOND);
        expect_every_number_at_the_console(&port);
        assert_eq!(ends_of_video(&port), [true]);
        assert!(port.connection(CRANE).stats().senders[0].refused);
    }
}

#[test]
fn a_stream_that_the_crane_closes_while_all_its_opens_are_lost_reports_every_number() {
    let mut port = with_invitations_under_way(Delivery::Ordered);
    port.set_cut(CRANE, MICROWAVE, [true, false]);
    port.run(60 * MS);
    close_video(&mut port);
    fade_from(&mut port, CRANE, 400 * MS);
    port.run(SECOND);
    expect_every_number_at_the_console(&port);
}

/// No stream that closes waits longer for a silent sender.
#[test]
fn the_crane_is_told_if_a_stream_that_was_invited_has_closed_during_an_outage() {
    let mut port = with_invitations_under_way(Delivery::Ordered);
    let stream = remove_video(&mut port);
    fade_from(&mut port, CRANE, 480 * MS);
    assert!(port.connection(B).is_closed(stream));
    port.run(SECOND);
    assert_eq!(ends_of_video(&port), [false]);
    assert!(port.connection(CRANE).stats().senders[0].refused);
}

#[test]
fn a_stream_whose_deadline_would_cut_the_latency_does_not_start_at_an_invitation() {
    let mut port = with_invitations_under_way(Delivery::Steady(TimeDelta::from_millis(59)));
    port.run(SECOND);
    assert_eq!(port.epochs_of(VIDEO, CRANE).len(), 1);
    assert_eq!(port.alarms(CRANE), [Alarm::DeadlineTooShort]);
}

/// The ends close their streams at any moment of a take, on paths that overtake each other or fade.
#[test]
fn no_close_during_a_take_leaves_a_number_unreported() {
    let mut numbered = 0;
    for seed in 0..40 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut port = Port::open(lossless(seed), 2, None);
        [FIBRE, FIVE_G].into_iter().for_each(|path| port.cut_at_cranes(path, rng.bool()));
        port.run(SECOND);
        assert_eq!(port.start_take(B), Ok(()));
        port.run(rng.u64(..150 * MS));
        let (fading, mut steps) = ([CRANE, B][rng.usize(..2)], [0, 1, 2]);
        rng.shuffle(&mut steps);
        for step in steps {
            match step {
                0 => port.partition(fading, [true, false]),
                1 => _ = remove_video(&mut port),
                _ => close_video(&mut port),
            }
            port.run(rng.u64(..60 * MS));
        }
        port.partition(fading, WHOLE);
        port.run(2 * SECOND);
        let Some(&epoch) = port.epochs_of(VIDEO, CRANE).get(1) else { continue };
        let (next, _) = end_of(&port, epoch, CRANE).unwrap();
        if next.0 > 0 {
            numbered += 1;
            assert_eq!(end_of(&port, epoch, B), Some((next, true)), "seed {seed}");
        }
    }
    assert!(numbered >= 10, "{numbered}");
}
