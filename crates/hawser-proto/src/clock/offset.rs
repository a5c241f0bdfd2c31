//! Arithmetic on the clock offset, which is the receiver's clock minus the sender's.

use hawser_wire::format::control::Echo;
use hawser_wire::{Time, TimeDelta};

use crate::DELIVERY_MARGIN;

/// The two ends' monotonic clocks are assumed to differ in rate by no more than this, in parts per
/// million. Ordinary crystals are within 50 each.
pub const MAX_DRIFT_PPM: u64 = 200;

/// Nanoseconds, wide enough that no sum of a peer's timestamps can overflow.
pub type Offset = i128;

/// A step of the offset up to this size makes no message late, since every delivery has this much time left.
pub const TOLERANCE: Offset = DELIVERY_MARGIN.as_nanos() as Offset;
/// Far above any difference of two clocks, and far from overflow.
pub const UNBOUNDED: Offset = 1 << 100;

pub fn drift(over: TimeDelta) -> Offset {
    (over.as_nanos() / (1_000_000 / MAX_DRIFT_PPM) + 1).into()
}

pub fn between(later: Time, earlier: Time) -> Offset {
    Offset::from(later.as_nanos()) - Offset::from(earlier.as_nanos())
}

pub fn nanos(duration: TimeDelta) -> Offset {
    duration.as_nanos().into()
}

pub fn duration(nanos: Offset) -> TimeDelta {
    TimeDelta::from_nanos(nanos.clamp(0, u64::MAX.into()) as u64)
}

/// When the sender's clock read `stamp`, at this offset. A message that has arrived was not sent in the
/// future, whatever its timestamp says.
pub fn local_time(now: Time, stamp: Time, offset: Offset) -> Time {
    let nanos = Offset::from(stamp.as_nanos()) + offset;
    Time::from_nanos(nanos.clamp(0, now.as_nanos().into()) as u64)
}

/// A lower or upper bound of the offset, measured at time `at`. It loosens as the clocks drift.
#[derive(Clone, Copy, Debug)]
pub struct Bound {
    pub offset: Offset,
    pub at: Time,
}

impl Bound {
    /// The lower bound that an echo gives.
    pub fn of_echo(echo: Echo) -> Self {
        Self { offset: between(echo.left, echo.arrived), at: echo.left }
    }

    pub fn as_lower(self, now: Time) -> Offset {
        self.offset - drift(now - self.at)
    }

    pub fn as_upper(self, now: Time) -> Offset {
        self.offset + drift(now - self.at)
    }

    /// Allows two deadlines of drift: the sample may be one deadline newer than the message, and the
    /// result is used for one more.
    pub fn for_deadline(self, now: Time, deadline: TimeDelta) -> Offset {
        self.as_lower(now + deadline * 2)
    }

    /// When an upper bound's heartbeat was written, by the sender's clock.
    pub fn stamp(self) -> Time {
        Time::from_nanos((Offset::from(self.at.as_nanos()) - self.offset) as u64)
    }

    /// This upper bound, or an earlier one that is still tighter.
    pub fn or_tighter(self, earlier: Option<Self>) -> Self {
        earlier.filter(|earlier| earlier.as_upper(self.at) < self.offset).unwrap_or(self)
    }
}
