//! A console that takes a crane invites its streams, which then start before they are accepted.

use hawser_proto::{Alarm, ConnectionEvent, Delivery, TimeDelta};

use super::port::{Port, VIDEO};
use super::{B, lossless};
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

#[test]
fn an_invited_stream_has_one_epoch_and_ends_cleanly_whenever_it_is_closed() {
    for (fade, close_after) in [(0, 30), (0, 500), (50, 0), (50, 500)] {
        let mut port = with_invitations_under_way(Delivery::Ordered);
        port.run(22 * MS);
        port.cut_at_cranes(MICROWAVE, fade > 0);
        port.run(fade * MS);
        port.cut_at_cranes(MICROWAVE, false);
        port.run(close_after * MS);
        assert_eq!(port.epochs_of(VIDEO, CRANE).len(), 2);
        port.quiet = true;
        let stream = port.connection(CRANE).stats().senders[0].stream;
        port.command(CRANE, |connection, now| connection.close_stream(now, stream));
        port.run(SECOND);
        assert_eq!(ends_of_video(&port), [true], "{fade}, {close_after}");
        assert_eq!(port.epochs_of(VIDEO, B), port.epochs_of(VIDEO, CRANE)[1..]);
    }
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
