//! Which Open frames start an epoch. Paths reorder them, and a relay can hold one back for any time.

use hawser_wire::format::control::{NameHash, StreamFrame};
use hawser_wire::format::packet::StreamNumber;

use super::Receivers;
use crate::clock::ClockClaims;
use crate::connection::session::Session;
use crate::event_queue::EventQueue;
use crate::handshake::Agreement;
use crate::*;

const DEADLINE: TimeDelta = TimeDelta::from_millis(60);

/// An end that receives the streams "hoist" and "slew".
struct Fixture {
    receivers: Receivers,
    session: Session,
    now: Time,
}

impl Fixture {
    fn new() -> Self {
        let (key, now) = (PrivateKey::from_bytes([1; 32]), Time::default());
        let path = PathConfig {
            rate: Rate(45_000_000),
            is_rate_assumed: false,
            mtu: 1400,
            min_delay: TimeDelta::ZERO,
            min_delay_back: TimeDelta::ZERO,
            metered: false,
            route: Route::Listen,
        };
        let config = ConnectionConfig {
            id: ConnectionId(1),
            role: Role::Responder,
            peers: vec![key.public().into()],
            key,
            handover: None,
            generation: 0,
            clock_error: None,
            keep_alive: DEFAULT_KEEP_ALIVE,
            importance: 0,
            paths: vec![path],
        };
        let mut receivers = Receivers::default();
        for (id, name) in (0..).zip(["hoist", "slew"]) {
            let (name, delivery) = (name.into(), Delivery::Ordered);
            receivers.add(StreamId(id), RecvConfig { name, deadline: DEADLINE, delivery }).unwrap();
        }
        let claims = ClockClaims::new(&config.paths, config.role);
        Self { receivers, session: Session::new(now, Agreement::example(), &config, claims), now }
    }

    /// Whether this Open starts an epoch, a second after the last.
    fn opens(&mut self, name: &str, number: u64, deadline: TimeDelta) -> bool {
        self.now += TimeDelta::from_secs(1);
        let (number, name, priority) = (StreamNumber(number), NameHash::of(name), Priority::Normal);
        let (frame, events) = (
            StreamFrame::Open { number, name, deadline, priority, origin: None },
            &mut EventQueue::default(),
        );
        self.receivers.handle_frame(self.now, self.now, frame, &self.session, events)
    }
}

/// The second epoch would have the same keys, so the first one's messages could be delivered again.
#[test]
fn a_stream_number_gets_no_second_epoch() {
    let mut fixture = Fixture::new();
    assert!(fixture.opens("hoist", 0, DEADLINE));
    // This has the same stream byte, and so ends the first epoch.
    assert!(fixture.opens("slew", 256, DEADLINE));
    assert_eq!(fixture.receivers.stats().iter().filter(|it| it.epoch.is_some()).count(), 1);
    assert!(!fixture.opens("hoist", 0, DEADLINE));
}

#[test]
fn an_open_that_was_overtaken_does_not_end_the_newer_epoch() {
    let mut fixture = Fixture::new();
    assert!(fixture.opens("hoist", 5, DEADLINE));
    assert!(!fixture.opens("hoist", 4, DEADLINE));
    assert!(fixture.opens("hoist", 6, DEADLINE));
}

#[test]
fn an_epoch_has_the_shorter_of_the_two_ends_deadlines() {
    for (of_sender, agreed) in [(DEADLINE / 2, DEADLINE / 2), (DEADLINE * 2, DEADLINE)] {
        let mut fixture = Fixture::new();
        assert!(fixture.opens("hoist", 0, of_sender));
        assert_eq!(fixture.receivers.longest_deadline(), Some(agreed));
    }
}

/// The sender may have numbered messages with the deadline of the Invite.
#[test]
fn an_invited_stream_takes_its_open_although_another_has_replaced_it() {
    let (mut fixture, mut frames) = (Fixture::new(), Vec::new());
    fixture.receivers.invite(&mut frames);
    fixture.receivers.close(fixture.now, StreamId(0), None);
    let (name, deadline, delivery) = ("hoist".into(), DEADLINE / 2, Delivery::Ordered);
    fixture.receivers.add(StreamId(2), RecvConfig { name, deadline, delivery }).unwrap();
    frames.clear();
    fixture.receivers.invite(&mut frames);
    assert!(
        matches!(frames[..], [StreamFrame::Invite { name, .. }] if name == NameHash::of("slew"))
    );
    for (number, agreed) in [(0, DEADLINE), (1, deadline)] {
        assert!(fixture.opens("hoist", number, DEADLINE));
        assert_eq!(fixture.receivers.longest_deadline(), Some(agreed));
    }
}
