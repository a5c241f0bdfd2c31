//! Whether earlier deliveries were as young as the bound said.
//!
//! The floor falls at the first sign of a pause, which costs only margin. A report of lateness is graver, so it
//! waits until new echoes have had their chance to restore the floor.

use super::{Correction, Limit, SUDDEN, UNDATED, falls};
use crate::{GUARD, TICK, Time, TimeDelta};

/// The doubt is confirmed when a report from this long after the fall has been echoed.
const CONFIRMED_AFTER: TimeDelta = TimeDelta::from_secs(1);
/// It is also confirmed if none has been in this time.
const LONGEST_WAIT: TimeDelta = TimeDelta::from_secs(3);
/// A floor that is back to within this is restored. The rest may be the jitter of the way back.
const TOLERANCE: TimeDelta = GUARD;

#[derive(Debug, Default)]
pub struct Doubt {
    /// A round trip has shown that this end's clock had no long gap before this time.
    vouched_at: Time,
    open: Option<Open>,
}

#[derive(Clone, Copy, Debug)]
struct Open {
    /// The floor before it fell, and when that was.
    floor: Limit,
    fell_at: Time,
    correction: Correction,
    due: Time,
}

impl Doubt {
    /// A report that `left` at this time has been echoed, and the samples agree.
    pub fn vouch(&mut self, left: Time) {
        self.vouched_at = self.vouched_at.max(left);
    }

    /// The floor has fallen from `floor`.
    pub fn raise(&mut self, now: Time, floor: Limit) {
        // A queue can hide the fall for as long as it takes to become a path's level.
        let correction =
            Correction { since: self.vouched_at - falls::WINDOW * 2, by: TimeDelta::ZERO };
        self.open.get_or_insert(Open { floor, fell_at: now, correction, due: now + LONGEST_WAIT });
    }

    /// Takes in the present floor.
    pub fn follow(&mut self, floor: Limit) {
        self.open = self.open.and_then(|mut open| {
            let by = open.floor.as_floor(floor.at) - floor.offset;
            open.correction.by = TimeDelta::from_nanos(by.try_into().unwrap_or(u64::MAX));
            if self.vouched_at >= open.fell_at + CONFIRMED_AFTER {
                open.due = floor.at;
            }
            // One pause may show as several small falls, so a small one stays open until it is due.
            (by > SUDDEN).then_some(open)
        });
    }

    /// The samples are discarded, so nothing will clear a doubt. This end's clock may have `lost_time`.
    pub fn conclude(&mut self, now: Time, lost_time: bool) {
        if lost_time {
            // A message is handed over a little after the clock is read for it.
            let since = self.open.map_or(self.vouched_at - TICK, |open| open.correction.since);
            let correction = Correction { since, by: TimeDelta::from_nanos(u64::MAX) };
            self.open = Some(Open { floor: UNDATED, fell_at: now, correction, due: now });
        }
        self.open.iter_mut().for_each(|open| open.due = now);
    }

    pub fn take_correction(&mut self, now: Time) -> Option<Correction> {
        let correction = self.open.take_if(|open| open.due <= now)?.correction;
        (correction.by > TOLERANCE).then_some(correction)
    }
}
