//! Whether earlier deliveries were as young as the bound said.
//!
//! The floor falls at the first sign of a pause, which costs only margin. A report of lateness is graver, so it
//! waits until new echoes have had their chance. Each fall adds to the pause that is feared, and each round trip
//! limits it. What is left is reported, unless it is within the margin that every delivery has.

use hawser_wire::{TICK, Time, TimeDelta};

use super::falls::{self, Falls};
use super::{Correction, Limit, Offset, SMALL, SUDDEN, UNDATED, drift, duration, nanos};

/// The doubt is confirmed when a report from this long after the fall has been echoed. A small one gets twice that.
const CONFIRMED_AFTER: TimeDelta = TimeDelta::from_secs(1);
/// It is also confirmed if none has been in this time.
const LONGEST_WAIT: TimeDelta = TimeDelta::from_secs(3);
/// No later fall puts a report off for longer than this after the first, since drivers forget what they delivered.
const LATEST: TimeDelta = TimeDelta::from_secs(4);

#[derive(Debug, Default)]
pub struct Doubt {
    /// A round trip has shown that this end's clock had no long gap before this time.
    vouched_at: Time,
    /// An echo has reached the floor, so it had not even a short one before this time.
    supported_at: Time,
    open: Option<Open>,
}

#[derive(Clone, Copy, Debug)]
struct Open {
    /// The floor before it fell, and when that was.
    floor: Limit,
    fell_at: Time,
    /// The watched path and its least ceiling, while the answers clearly failed to restore the floor.
    ceiling: Option<(usize, Limit)>,
    correction: Correction,
    /// The echo of a report from this time confirms it.
    confirmed_by: Time,
    due: Time,
    /// The time of its first fall.
    began: Time,
    /// One of its falls was not small.
    is_great: bool,
}

impl Doubt {
    /// A report that `left` at this time has been echoed, and the samples agree.
    pub fn vouch(&mut self, left: Time) {
        self.vouched_at = self.vouched_at.max(left);
    }

    /// The echo of a report that `left` at this time is as high as the floor.
    pub fn support(&mut self, left: Time) {
        self.supported_at = self.supported_at.max(left);
    }

    /// A claim that the floor rested on is in doubt, and with it the echoes that have supported the floor.
    pub fn forget_support(&mut self) {
        self.supported_at = Time::default();
    }

    /// The floor has fallen from `floor`, by `fall`.
    pub fn raise(&mut self, now: Time, floor: Limit, fall: Offset) {
        // A queue can hide the fall for as long as it takes to become a path's level.
        let since = (self.vouched_at - falls::WINDOW * 2).max(self.supported_at - TICK);
        let correction = Correction { since, until: now, by: TimeDelta::ZERO };
        let began = self.open.map_or(now, |open| open.began);
        let (confirmed_by, due) =
            (now + CONFIRMED_AFTER * 2, (began + LATEST).min(now + LONGEST_WAIT));
        let is_great = fall > nanos(SMALL);
        let new = Open {
            floor,
            fell_at: now,
            ceiling: None,
            correction,
            confirmed_by,
            due,
            began,
            is_great,
        };
        let open = self.open.get_or_insert(new);
        open.floor = std::cmp::max_by_key(open.floor, floor, |it| it.as_floor(now));
        // A great fall needs its own chance to be cleared. But a report must not be put off for ever.
        if is_great {
            if !open.is_great || open.correction.by <= SMALL {
                *open = Open { floor: open.floor, correction: open.correction, ..new };
            }
            open.ceiling.iter_mut().for_each(|(_, ceiling)| ceiling.offset -= fall);
            open.confirmed_by = (now + CONFIRMED_AFTER).min(open.fell_at + CONFIRMED_AFTER * 2);
        }
        open.confirmed_by = open.confirmed_by.max(now + falls::LUCKY_WITHIN);
        let by = duration(nanos(open.correction.by) + fall);
        open.correction = Correction { since: since.min(open.correction.since), until: now, by };
    }

    /// The echoes have had their chance already, since a pause that may have been as early as `since`.
    pub fn confirm(&mut self, now: Time, since: Time) {
        if let Some(open) = &mut self.open {
            (open.correction.since, open.due) = (open.correction.since.min(since - TICK), now);
        }
    }

    /// Takes in the present floor, and the ceiling of a packet on `path`.
    pub fn follow(&mut self, floor: Limit, path: usize, ceiling: Limit, falls: &Falls) {
        let ceiling = Some(ceiling).filter(|&it| !falls.is_stale(it));
        let now = floor.at;
        self.open = self.open.and_then(|mut open| {
            let feared = nanos(open.correction.by);
            // Both floors are taken back to the time of the first fall.
            let mut by = open.floor.as_floor(now) - floor.offset + 2 * drift(now - open.began);
            if let Some((watched, earlier)) = open.ceiling {
                // A pause of the sender restores the floor too, but it raises the ceiling by as much.
                let ceiling = ceiling.filter(|_| path == watched);
                if let Some(ceiling) = ceiling.filter(|_| by >= feared - SUDDEN) {
                    open.ceiling = Some((watched, ceiling.or_lower(Some(earlier))));
                }
                let risen = ceiling.map(|it| by + it.offset - earlier.as_ceiling(now));
                let held = feared.min(risen.unwrap_or(Offset::MAX));
                by = if held > falls.jitter() { by.max(held) } else { by };
            } else if falls.is_watched(path) && falls.is_shown(by.min(feared)) {
                open.ceiling = falls.level(now).map(|it| (path, it));
            }
            open.correction.by = duration(by.min(feared));
            if self.vouched_at >= open.confirmed_by {
                open.due = now;
            }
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
                began: now,
                is_great: true,
            });
        }
        self.open.iter_mut().for_each(|open| open.due = now);
    }

    pub fn take_correction(&mut self, now: Time) -> Option<Correction> {
        Some(self.open.take_if(|open| open.due <= now)?.correction)
    }

    /// The floor as it was before the falls that are in doubt.
    pub fn floor(&self) -> Option<Limit> {
        Some(self.open?.floor)
    }

    /// The correction that will be due, unless new echoes clear the doubt.
    pub fn unconfirmed(&self) -> Option<Correction> {
        Some(self.open?.correction)
    }
}
