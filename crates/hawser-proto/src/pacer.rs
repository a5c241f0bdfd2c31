//! Keeping to a rate.

use crate::{Rate, TICK, Time, TimeDelta};

/// Models the queue in front of a link: how long what has been sent takes to leave at its rate.
#[derive(Clone, Debug)]
pub struct Pacer {
    nanos_per_byte: f64,
    empty_at: Time,
}

impl Pacer {
    pub fn new(rate: Rate) -> Self {
        let mut pacer = Self { nanos_per_byte: 0.0, empty_at: Time::default() };
        pacer.set_rate(rate);
        pacer
    }

    pub fn set_rate(&mut self, rate: Rate) {
        // Below this, one datagram would block the link for so long that no new rate could help.
        const SLOWEST: Rate = Rate(8_000);
        self.nanos_per_byte = 8e9 / rate.max(SLOWEST).0 as f64;
    }

    pub fn time_for(&self, bytes: usize) -> TimeDelta {
        TimeDelta::from_nanos((bytes as f64 * self.nanos_per_byte) as u64)
    }

    /// How long a datagram sent now would wait.
    pub fn backlog(&self, now: Time) -> TimeDelta {
        self.empty_at - now
    }

    /// When the backlog will be down to `backlog`.
    pub fn drained_to(&self, backlog: TimeDelta) -> Time {
        self.empty_at - backlog
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.empty_at = self.empty_at.max(now) + self.time_for(bytes);
    }

    /// Takes over another's backlog, so that starting afresh gains nothing.
    pub fn spend_like(&mut self, other: &Self) {
        self.empty_at = other.empty_at;
    }

    /// Spends, unless the backlog is over `limit`.
    pub fn admit(&mut self, now: Time, bytes: usize, limit: TimeDelta) -> bool {
        let room = self.backlog(now) <= limit;
        if room {
            self.spend(now, bytes);
        }
        room
    }
}

/// Keeps a hop's own traffic and the handshake to an eighth of its rate, by skipping ticks. Only a
/// hop of under a megabit or so ever has to.
#[derive(Clone, Debug)]
pub struct ControlBudget(Pacer);

impl ControlBudget {
    pub fn new(rate: Rate) -> Self {
        Self(Pacer::new(Rate(rate.0 / 8)))
    }

    pub fn has_room(&self, now: Time) -> bool {
        self.0.backlog(now) <= TICK
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.0.spend(now, bytes);
    }
}
