//! Converts between [`Instant`] and the protocol's [`Time`].
//!
//! An `Instant` is a reading of `CLOCK_MONOTONIC`, but hides its value. So each conversion reads
//! the time in both ways, in the order that can only make the result earlier. That is the safe
//! direction for a deadline and for a send time.

use std::time::{Duration, Instant};

use hawser_proto::{Time, TimeDelta};

use crate::now;
use crate::runtime::clock::allow_for_slew;

pub fn to_instant(time: Time) -> Instant {
    let (instant, present) = (Instant::now(), now());
    instant + Duration::from(time - present) - Duration::from(present - time)
}

/// A time in the future gives the present.
pub fn to_time(instant: Instant) -> Time {
    let present = Time::from_nanos(hawser_io::monotonic());
    let monotonic = allow_for_slew(present, present - TimeDelta::from(instant.elapsed()));
    Time::from_nanos(hawser_io::from_monotonic(monotonic.as_nanos()))
}
