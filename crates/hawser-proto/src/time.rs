//! Time as the protocol sees it: integers that the driver passes in.

use std::ops::{Add, AddAssign, Div, Mul, Sub};
use std::time::Duration;

/// A reading of one host's monotonic clock, in nanoseconds from an origin of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// The time `nanos` after the clock's origin. It must be below 2^62, which is 146 years.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the clock's origin.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

/// A length of time, in nanoseconds. Arithmetic on times and spans saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeDelta(u64);

impl TimeDelta {
    /// No time at all.
    pub const ZERO: Self = Self(0);

    /// So many nanoseconds.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// So many microseconds.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros.saturating_mul(1_000))
    }

    /// So many milliseconds.
    pub const fn from_millis(millis: u64) -> Self {
        Self(millis.saturating_mul(1_000_000))
    }

    /// So many seconds.
    pub const fn from_secs(secs: u64) -> Self {
        Self(secs.saturating_mul(1_000_000_000))
    }

    /// The span in nanoseconds.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// The span in whole microseconds.
    pub const fn as_micros(self) -> u64 {
        self.0 / 1_000
    }

    /// The span in seconds.
    pub fn as_secs_f64(self) -> f64 {
        self.0 as f64 * 1e-9
    }

    /// The span times `factor`.
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }
}

impl From<Duration> for TimeDelta {
    fn from(duration: Duration) -> Self {
        Self(duration.as_nanos().try_into().unwrap_or(u64::MAX))
    }
}

impl From<TimeDelta> for Duration {
    fn from(span: TimeDelta) -> Self {
        Self::from_nanos(span.0)
    }
}

macro_rules! saturating {
    ($($left:ident $trait:ident $method:ident $right:ident = $out:ident by $op:ident;)*) => {$(
        impl $trait<$right> for $left {
            type Output = $out;
            #[inline]
            fn $method(self, right: $right) -> $out {
                $out(self.0.$op(right.0))
            }
        }
    )*};
}

saturating! {
    Time Add add TimeDelta = Time by saturating_add;
    Time Sub sub TimeDelta = Time by saturating_sub;
    Time Sub sub Time = TimeDelta by saturating_sub;
    TimeDelta Add add TimeDelta = TimeDelta by saturating_add;
    TimeDelta Sub sub TimeDelta = TimeDelta by saturating_sub;
}

impl AddAssign<TimeDelta> for Time {
    fn add_assign(&mut self, span: TimeDelta) {
        *self = *self + span;
    }
}

impl Mul<u64> for TimeDelta {
    type Output = Self;
    fn mul(self, times: u64) -> Self {
        Self(self.0.saturating_mul(times))
    }
}

impl Div<u64> for TimeDelta {
    type Output = Self;
    fn div(self, parts: u64) -> Self {
        Self(self.0 / parts)
    }
}

/// A host's wall clock, as its distance from the monotonic one: wall time less monotonic time, in
/// nanoseconds. It changes only when somebody steps the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WallOffset(pub i64);

impl WallOffset {
    /// Whole seconds since 1970 at `now`.
    pub fn unix_seconds(self, now: Time) -> u64 {
        now.0.saturating_add_signed(self.0) / 1_000_000_000
    }
}
