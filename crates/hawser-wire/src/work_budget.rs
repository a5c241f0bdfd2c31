//! A token bucket of CPU work, which bounds one connection's share of a thread.
//!
//! The peer chooses how costly its packets are: a repair of 65 bytes can take a millisecond to
//! reduce. A limit on bytes therefore does not protect the other connections of the thread. Work is
//! counted in deterministic units ([`Work`]), so the simulator and a real host drop the same packets.

use hawser_codec::Work;

use crate::{Rate, Time, TimeDelta};

/// The rate that earns a whole thread: two units of work for each bit. A connection with the 115 Mbit/s
/// of three typical paths may use 23% of a thread. `journal/decisions/isolation.md` has what honest connections use.
const RATE_PER_THREAD: Rate = Rate(500_000_000);
/// The smallest share of a thread. Small messages on a thin path cost more for each bit.
const MIN_SHARE: f64 = 0.05;

/// Work may start while the bucket is not empty, and is charged when it is done. Callers bound each
/// piece of work, and so the debt.
#[derive(Clone, Debug)]
pub struct WorkBudget {
    /// Nanoseconds that it takes to earn one unit of work.
    nanos_per_unit: f64,
    /// The depth of the bucket, as the time that it takes to fill.
    depth: TimeDelta,
    /// When the bucket will be full again.
    full_at: Time,
}

impl WorkBudget {
    /// A full bucket for traffic of at most `rate`. It holds what is earned in `depth`.
    pub fn new(rate: Rate, depth: TimeDelta) -> Self {
        let share = (rate.0 as f64 / RATE_PER_THREAD.0 as f64).max(MIN_SHARE);
        Self::with_share(share, depth)
    }

    /// A full bucket that earns this `share` of a thread.
    pub fn with_share(share: f64, depth: TimeDelta) -> Self {
        Self { nanos_per_unit: 1.0 / share, depth, full_at: Time::default() }
    }

    /// Changes the share, and keeps the debt.
    pub fn set_share(&mut self, share: f64) {
        self.nanos_per_unit = 1.0 / share;
    }

    /// Whether work may start.
    pub fn has_room(&self, now: Time) -> bool {
        self.full_at - self.depth <= now
    }

    /// The earliest time for work that may use only this `share` of the bucket.
    pub fn room_at(&self, share: f64) -> Time {
        self.full_at - self.depth.scaled(share)
    }

    pub fn charge(&mut self, now: Time, work: Work) {
        let time_to_earn = TimeDelta::from_nanos((work.0 as f64 * self.nanos_per_unit) as u64);
        self.full_at = self.full_at.max(now) + time_to_earn;
    }
}
