//! The few figures from which a gap can be explained. Unlike [`Connection::stats`], they are cheap enough to read
//! many times a second.

use std::net::SocketAddr;

use hawser_schedule::PathState;
use hawser_wire::format::FIRST_NUMBER;
use hawser_wire::format::control::ThreadLoad;
use hawser_wire::replay::LossCounters;
use hawser_wire::{Console, Priority, Role, StreamId, TICK, Time, TimeDelta};

use super::Connection;
use crate::{RecvStats, SendStats};

/// A connection at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// Whether it can carry messages.
    pub contact: Contact,
    /// The console that is in control.
    pub controller: Option<Console>,
    /// When its last session ended, or else when it was started.
    pub last_session_ended: Time,
    /// The longest time to its next tick.
    pub tick: TimeDelta,
    /// Whether this console has released the crane, and no other has had it since.
    pub has_released: bool,
    /// Whether each path has relays, and none of them answers. That fault is not the peer's.
    pub is_cut_off: bool,
    /// Whether any path towards the peer delivers in time.
    pub has_path: bool,
    /// The shortest round trip of the session.
    pub rtt: TimeDelta,
    /// The session's pauses in the peer's control packets.
    pub silences: Silences,
    /// By how much the peer's report of this end's newest packets is overdue.
    pub unanswered: TimeDelta,
    /// Whether the peer says that its thread is full.
    pub peer_is_full: bool,
    /// Whether the peer's messages pass a switchboard.
    pub is_switched: bool,
    /// Whether that, at either end, does not hear the desk or the crane on its other side.
    pub is_upstream_down: bool,
    /// How often a switchboard has given a receive stream another desk or crane, or none. It wraps around.
    pub origin_changes: u16,
}

/// One stream at one moment.
#[derive(Clone, Copy, Debug)]
pub struct StreamVitals<'a> {
    /// Its sender's priority.
    pub priority: Priority,
    /// Its deadline at this end.
    pub deadline: TimeDelta,
    /// Its counts. The other fields of those are not set.
    pub counters: Counters<'a>,
}

/// The counts of one end of a stream.
#[derive(Clone, Copy, Debug)]
pub enum Counters<'a> {
    /// It sends.
    Sender(&'a SendStats),
    /// It receives.
    Receiver(&'a RecvStats),
}

/// Whether a connection can carry messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Contact {
    /// It has no session, and the peer does not answer.
    #[default]
    Searching,
    /// The peer is heard.
    Up,
    /// It has a session, but the peer is not heard.
    Silent,
    /// The crane answers this console, and waits for a take.
    Waiting,
    /// This console is not in control, or nobody controls this crane.
    Standby,
}

/// The sums of the intervals between the peer's control packets that were over a tick longer than it had announced.
#[derive(Clone, Copy, Debug, Default)]
pub struct Silences {
    /// By the times at which they were read.
    pub unheard: TimeDelta,
    /// By the peer's timestamps. Packets that were only held up on their way add nothing here.
    pub absent: TimeDelta,
}

impl Silences {
    pub(super) fn add(&mut self, intervals: [TimeDelta; 2], announced: TimeDelta) {
        for (sum, interval) in [&mut self.unheard, &mut self.absent].into_iter().zip(intervals) {
            if interval > announced + TICK {
                *sum = *sum + (interval - (announced - TICK));
            }
        }
    }
}

/// One path at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathVitals {
    /// Whether it delivers in both directions.
    pub works: bool,
    /// The relay in use.
    pub relay: Option<SocketAddr>,
    /// From the peer.
    pub receive: Flow,
    /// Towards the peer, as that last reported.
    pub send: Flow,
}

/// The packets of one direction of a path, since the session began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    /// Those that have arrived.
    pub arrived: u64,
    /// Those before the newest that have not.
    pub missing: u64,
    /// The present one-way delay.
    pub delay: TimeDelta,
}

impl Connection {
    /// The figures of the whole connection.
    pub fn vitals(&self, now: Time) -> Vitals {
        let upstream = self.receivers.is_upstream_down();
        let mut vitals = Vitals {
            is_switched: upstream.is_some(),
            origin_changes: self.receivers.origin_changes,
            is_upstream_down: upstream == Some(true) || self.senders.is_upstream_down(),
            contact: self.contact(now),
            controller: self.controller.flatten(),
            last_session_ended: self.searching_since,
            tick: self.activity.announced_interval(now),
            has_released: self.is_releasing(),
            ..Vitals::default()
        };
        vitals.is_cut_off = vitals.contact != Contact::Up
            && self.hops.iter().all(|it| it.link.obstacle(now) == Some(crate::Obstacle::NoRelay));
        if let Some(session) = self.confirmed_session() {
            vitals.silences = session.liveness.silences;
            vitals.peer_is_full = session.peer_load == ThreadLoad::Full;
            let rtt = session.paths.iter().filter_map(|path| path.estimator.min_rtt()).min();
            (vitals.rtt, vitals.has_path) = (rtt.unwrap_or_default(), session.has_active_path());
            let usual = vitals.rtt + vitals.tick + session.liveness.peer_interval();
            vitals.unanswered = now - session.answered.unwrap_or(now) - usual;
        }
        vitals
    }

    /// The figures of one stream. There are none once it has gone.
    pub fn stream_vitals(&self, stream: StreamId) -> Option<StreamVitals<'_>> {
        let sender = self.senders.counters().find(|it| it.2.stream == stream);
        let sender = sender.map(|it| (it.0, it.1, Counters::Sender(it.2)));
        let (priority, deadline, counters) = sender.or_else(|| {
            let receiver = self.receivers.counters().find(|it| it.2.stream == stream);
            receiver.map(|it| (it.0, it.1, Counters::Receiver(it.2)))
        })?;
        Some(StreamVitals { priority, deadline, counters })
    }

    /// The figures of each path, in the order of the configuration. There are none while it has no session.
    pub fn path_vitals(&self, now: Time) -> impl Iterator<Item = PathVitals> {
        let flow = |LossCounters { next, arrived, .. }, delay| Flow {
            arrived,
            missing: next.saturating_sub(FIRST_NUMBER).saturating_sub(arrived),
            delay,
        };
        self.confirmed_session().into_iter().flat_map(move |session| {
            let ways = session.paths.iter().zip(&self.hops).zip(&self.config.paths);
            ways.map(move |((path, hop), config)| PathVitals {
                works: path.state() != PathState::Down
                    && path.incoming.is_heard(now, session.liveness.peer_interval()),
                relay: hop
                    .link
                    .next_hop()
                    .filter(|_| matches!(config.route, crate::Route::Relays { .. })),
                receive: flow(path.protection.replay_window.counters(), path.incoming.delay),
                send: flow(path.estimator.counters(), path.delay()),
            })
        })
    }

    fn contact(&self, now: Time) -> Contact {
        let is_unattended = self.config.role == Role::Responder && self.controller == Some(None);
        match self.confirmed_session() {
            _ if self.crane_waits(now) => Contact::Waiting,
            _ if self.is_standing_by(now) || is_unattended => Contact::Standby,
            Some(session) if session.liveness.link_is_up(now) => Contact::Up,
            Some(_) => Contact::Silent,
            None => Contact::Searching,
        }
    }
}
