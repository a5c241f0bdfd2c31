//! A simulated host's own idea of the time.

use fastrand::Rng;
use hawser_proto::{Time, WallOffset};

use crate::scenario::ClockKeys;
use crate::time::{self, Nanos};

/// The true time at which every simulation begins, in seconds since 1970.
pub const UNIX_START: u64 = 1_800_000_000;
/// The limits of a host's random uptime, drift and wall clock error, where the scenario gives none.
const MOST_UPTIME_S: f64 = 3e7;
const MOST_DRIFT_PPM: f64 = 25.0;
const MOST_WALL_ERROR_MS: f64 = 2_000.0;

/// A monotonic clock and a wall clock, which tick together.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The monotonic clock's reading when the world is made.
    pub start: Nanos,
    /// How much faster than true time it runs, as a share.
    pub drift: f64,
    /// The wall clock's reading less the monotonic clock's, in nanoseconds.
    pub wall_offset: i64,
}

impl Clock {
    /// A clock that is claimed to be synchronised is so, unless the keys say otherwise.
    pub(super) fn new(keys: ClockKeys, mut rng: Rng) -> Self {
        let start = keys.start_s.unwrap_or(rng.f64() * MOST_UPTIME_S);
        let wildness = if keys.claimed_error_ms.is_some() { 0.0 } else { 1.0 };
        let mut within = |most: f64| (rng.f64() * 2.0 - 1.0) * most * wildness;
        let drift = keys.drift_ppm.unwrap_or(within(MOST_DRIFT_PPM)) * 1e-6;
        let ahead = keys.wall_ahead_ms.unwrap_or(within(MOST_WALL_ERROR_MS)) * 1e6;
        let start = time::seconds(start);
        let wall_offset = (UNIX_START * time::SECOND) as i64 + ahead as i64 - start as i64;
        Self { start, drift, wall_offset }
    }

    /// The monotonic clock's reading at a true time.
    pub fn read(&self, at: Nanos) -> Time {
        Time::from_nanos((self.start + at).saturating_add_signed((at as f64 * self.drift) as i64))
    }

    /// The first true time at which the monotonic clock has reached `reading`.
    pub(super) fn when(&self, reading: Time) -> Nanos {
        // Beyond this, which is 52 days, a float is too coarse to guess with.
        const FARTHEST: Nanos = 1 << 52;
        let ticks = reading.as_nanos().saturating_sub(self.start);
        if ticks > FARTHEST {
            return ticks;
        }
        let mut at = ((ticks as f64 / (1.0 + self.drift)) as Nanos).saturating_sub(1);
        while self.read(at) < reading {
            at += 1;
        }
        at
    }

    /// How far the wall clock is ahead of the true time `at`, in nanoseconds.
    pub fn wall_error(&self, at: Nanos) -> i64 {
        self.read(at).as_nanos() as i64 + self.wall_offset - (UNIX_START * time::SECOND + at) as i64
    }

    pub(super) fn wall_offset(&self) -> WallOffset {
        WallOffset(self.wall_offset)
    }
}
