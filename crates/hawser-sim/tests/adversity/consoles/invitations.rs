//! A console that takes a crane invites its streams, which then start before they are accepted.

use hawser_proto::{Alarm, ConnectionEvent, Delivery, TimeDelta};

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

#[test]
fn the_crane_is_told_if_the_console_has_removed_a_stream_since_it_invited_it() {
    let mut port = with_invitations_under_way(Delivery::Ordered);
    let stream = port.connection(B).stats().receivers[0].stream;
    port.command(B, |connection, now| connection.close_stream(now, stream));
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
