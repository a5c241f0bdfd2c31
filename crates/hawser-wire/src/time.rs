//! The protocol's time types. They are plain integers, so a simulator can supply them.

use std::ops::{Add, AddAssign, Div, Mul, Sub};
use std::time::Duration;

/// A reading of one host's monotonic clock, in nanoseconds from an arbitrary origin.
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

    /// The signed difference in nanoseconds. `other` may be a reading of another host's clock.
    #[doc(hidden)]
    pub fn nanos_after(self, other: Self) -> i64 {
        self.0.wrapping_sub(other.0) as i64
    }

    /// The same instant on a clock that is `offset` nanoseconds behind this one.
    #[doc(hidden)]
    pub fn minus_nanos(self, offset: i64) -> Self {
        Self(self.0.saturating_add_signed(offset.saturating_neg()))
    }
}

/// A duration in nanoseconds. Arithmetic on times and durations saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeDelta(u64);

impl TimeDelta {
    /// A duration of zero.
    pub const ZERO: Self = Self(0);

    /// A duration of `nanos` nanoseconds.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// A duration of `micros` microseconds.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros.saturating_mul(1_000))
    }

    /// A duration of `millis` milliseconds.
    pub const fn from_millis(millis: u64) -> Self {
        Self(millis.saturating_mul(1_000_000))
    }

    /// A duration of `secs` seconds.
    pub const fn from_secs(secs: u64) -> Self {
        Self(secs.saturating_mul(1_000_000_000))
    }

    /// The duration in nanoseconds.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// The duration in whole microseconds.
    pub const fn as_micros(self) -> u64 {
        self.0 / 1_000
    }

    /// The duration in seconds.
    pub fn as_secs_f64(self) -> f64 {
        self.0 as f64 * 1e-9
    }

    /// The duration multiplied by `factor`.
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }

    /// How far `to` is above `from`, both in nanoseconds. It is zero if `to` is below.
    #[doc(hidden)]
    pub fn between_nanos(from: i64, to: i64) -> Self {
        Self(to.saturating_sub(from).try_into().unwrap_or(0))
    }
}

impl From<Duration> for TimeDelta {
    fn from(duration: Duration) -> Self {
        Self(duration.as_nanos().try_into().unwrap_or(u64::MAX))
    }
}

impl From<TimeDelta> for Duration {
    fn from(duration: TimeDelta) -> Self {
        Self::from_nanos(duration.0)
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
    fn add_assign(&mut self, duration: TimeDelta) {
        *self = *self + duration;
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

/// A host's wall clock minus its monotonic clock, in nanoseconds. It changes when the wall
/// clock is stepped or slewed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WallOffset(pub i64);

impl WallOffset {
    /// Whole seconds since 1970 at `now`.
    pub fn unix_seconds(self, now: Time) -> u64 {
        self.unix_nanos(now) / 1_000_000_000
    }

    #[doc(hidden)]
    pub fn unix_nanos(self, now: Time) -> u64 {
        now.0.saturating_add_signed(self.0)
    }
}
