//! Whether earlier deliveries were as young as the bound said.
//!
//! The floor falls at the first sign of a pause, which costs only margin. A report of lateness is graver, so it
//! waits until new echoes have had their chance to restore the floor.

use super::{Correction, Limit, Offset, SUDDEN, UNDATED, falls, nanos};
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
    /// A ceiling from when the first echoes had failed to restore it.
    ceiling: Option<Limit>,
    correction: Correction,
    /// The echo of a report from this time confirms it.
    confirmed_by: Time,
    due: Time,
}

impl Doubt {
    /// A report that `left` at this time has been echoed, and the samples agree.
    pub fn vouch(&mut self, left: Time) {
        self.vouched_at = self.vouched_at.max(left);
    }

    /// The floor has fallen from `floor`, by `fall`.
    pub fn raise(&mut self, now: Time, floor: Limit, fall: Offset) {
        // A queue can hide the fall for as long as it takes to become a path's level.
        let since = self.vouched_at - falls::WINDOW * 2;
        let correction = Correction { since, until: now, by: TimeDelta::ZERO };
        let (confirmed_by, due) = (now + CONFIRMED_AFTER, now + LONGEST_WAIT);
        let new = Open { floor, fell_at: now, ceiling: None, correction, confirmed_by, due };
        let open = self.open.get_or_insert(new);
        open.correction.until = now;
        open.floor = std::cmp::max_by_key(open.floor, floor, |it| it.as_floor(now));
        // A great fall needs its own chance to be cleared. But a report must not be put off for ever.
        if fall > nanos(TOLERANCE) {
            if open.correction.by <= TOLERANCE {
                *open = Open { floor: open.floor, ..new };
            }
            open.ceiling.iter_mut().for_each(|ceiling| ceiling.offset -= fall);
            open.confirmed_by = confirmed_by.min(open.fell_at + CONFIRMED_AFTER * 2);
        }
    }

    /// Takes in the present floor, the packet's ceiling if it came on the watched path, and that path's jitter.
    pub fn follow(&mut self, floor: Limit, ceiling: Option<Limit>, jitter: Offset) {
        self.open = self.open.and_then(|mut open| {
            let mut by = open.floor.as_floor(floor.at) - floor.offset;
            if let Some(earlier) = open.ceiling {
                // A pause of the sender restores the floor too, but it raises the ceiling by as much.
                let risen = ceiling.map(|it| by + it.offset - earlier.as_ceiling(floor.at));
                let held = nanos(open.correction.by).min(risen.unwrap_or(Offset::MAX));
                by = if held > jitter { by.max(held) } else { by };
            } else if self.vouched_at >= open.fell_at + falls::PROMPT {
                open.ceiling = ceiling;
            }
            open.correction.by = TimeDelta::from_nanos(by.try_into().unwrap_or(u64::MAX));
            if self.vouched_at >= open.confirmed_by {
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
            let correction = Correction { since, until: now, by: TimeDelta::from_nanos(u64::MAX) };
            let (floor, ceiling) = (UNDATED, None);
            self.open = Some(Open {
                floor,
                fell_at: now,
                ceiling,
                correction,
                confirmed_by: now,
                due: now,
            });
        }
        self.open.iter_mut().for_each(|open| open.due = now);
    }

    pub fn take_correction(&mut self, now: Time) -> Option<Correction> {
        let correction = self.unconfirmed();
        self.open.take_if(|open| open.due <= now).and(correction)
    }

    /// The correction that will be due, unless new echoes clear the doubt.
    pub fn unconfirmed(&self) -> Option<Correction> {
        Some(self.open?.correction).filter(|correction| correction.by > TOLERANCE)
    }
}
