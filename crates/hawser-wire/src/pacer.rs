//! Pacing and rate limits.

use crate::{Rate, TICK, Time, TimeDelta};

/// A leaky bucket (compare RFC 9002, section 7.7). It models the queue in front of a link, as the
/// time until all bytes sent so far have left at the link's rate.
#[derive(Clone, Debug)]
pub struct Pacer {
    /// In parts of 2^32. A conversion from a float would cost more than all the rest.
    nanos_per_byte: u64,
    empty_at: Time,
}

impl Pacer {
    pub fn new(rate: Rate) -> Self {
        let mut pacer = Self { nanos_per_byte: 0, empty_at: Time::default() };
        pacer.set_rate(rate);
        pacer
    }

    pub fn set_rate(&mut self, rate: Rate) {
        // At a lower rate, one datagram would block the pacer for seconds after the rate rises.
        const SLOWEST: Rate = Rate(8_000);
        self.nanos_per_byte = (8e9 * (1u64 << 32) as f64 / rate.max(SLOWEST).0 as f64) as u64 + 1;
    }

    #[inline]
    pub fn time_for(&self, bytes: usize) -> TimeDelta {
        TimeDelta::from_nanos(((bytes as u128 * u128::from(self.nanos_per_byte)) >> 32) as u64)
    }

    /// How long a datagram sent now would wait.
    #[inline]
    pub fn backlog(&self, now: Time) -> TimeDelta {
        self.empty_at - now
    }

    /// When the backlog will be down to `backlog`.
    #[inline]
    pub fn drained_to(&self, backlog: TimeDelta) -> Time {
        self.empty_at - backlog
    }

    /// The fewest bytes after which the backlog is over `limit`.
    #[inline]
    pub fn room(&self, now: Time, limit: TimeDelta) -> usize {
        let bytes = (((limit - self.backlog(now)).as_nanos().min(u32::MAX.into()) << 32)
            / self.nanos_per_byte) as usize;
        bytes.saturating_add(usize::from(self.backlog(now) <= limit))
    }

    #[inline]
    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.empty_at = self.empty_at.max(now) + self.time_for(bytes);
    }

    /// Copies another pacer's backlog, so that a new session does not reset a rate limit.
    pub fn inherit_backlog(&mut self, other: &Self) {
        self.empty_at = other.empty_at;
    }

    /// Accounts for `bytes` and returns true, unless the backlog is over `limit`.
    #[inline]
    pub fn admit(&mut self, now: Time, bytes: usize, limit: TimeDelta) -> bool {
        let room = self.backlog(now) <= limit;
        if room {
            self.spend(now, bytes);
        }
        room
    }
}

/// Limits hop-layer and handshake packets to an eighth of a hop's rate, by skipping ticks. The
/// limit only takes effect on hops below about 1 Mbit/s.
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
