//! Sudden falls of the ceiling, which may be pauses of this end that its clock does not show.
//!
//! After such a pause, packets seem to come sooner by its length, and every earlier floor is too high by as
//! much. A route that became shorter looks the same until a new report has been echoed. So the receiver
//! assumes the pause, and lowers those floors.
//!
//! A pause shows on every path. So only the quickest path that is heard is watched, and a slow path whose
//! queue drains costs nothing.
//!
//! A pause of the sender raises the floor and the ceilings. The levels must rise with them at once, or
//! an equal pause of this end would only bring the ceilings back to their old level.

use std::collections::VecDeque;

use super::{Limit, Offset, SUDDEN};
use crate::{Time, TimeDelta};

/// A delay that has been higher for this long, and for this many packets, is a path's new level.
pub const WINDOW: TimeDelta = TimeDelta::from_secs(1);
const PACKETS_IN_WINDOW: u32 = 25;
/// The echo of a report from within this time after a fall is the first answer to that fall.
pub const PROMPT: TimeDelta = TimeDelta::from_millis(100);
/// A path is no longer heard when its next control packet is this late.
const OVERDUE: TimeDelta = TimeDelta::from_millis(60);
/// With more falls than this, the oldest two count as one at the later time.
const MAX_FALLS: usize = 8;

#[derive(Debug)]
pub struct Falls {
    levels: Vec<Level>,
    /// The path that is watched.
    quickest: usize,
    /// When each was seen, and its size.
    recent: VecDeque<(Time, Offset)>,
}

/// One path's recent ceilings.
#[derive(Clone, Copy, Debug, Default)]
struct Level {
    /// The least, apart from a fall that has not been counted.
    usual: Option<Limit>,
    /// The least of this window, when the window began, and its packets.
    least: Option<Limit>,
    began: Time,
    packets: u32,
    heard_until: Time,
    /// The last ceiling, and the mean change from one to the next (RFC 3550, section 6.4.1).
    last: Option<Offset>,
    jitter: Offset,
}

impl Falls {
    pub fn new(paths: usize) -> Self {
        Self { levels: vec![Level::default(); paths], quickest: 0, recent: VecDeque::new() }
    }

    /// Takes in a control packet's ceiling, and returns by how much to lower the floors. The next packet
    /// is due within `interval`.
    pub fn note(&mut self, path: usize, ceiling: Limit, interval: TimeDelta) -> Offset {
        let (now, level) = (ceiling.at, &mut self.levels[path]);
        let least = ceiling.or_lower(level.least);
        (level.least, level.heard_until) = (Some(least), now + interval + OVERDUE);
        level.packets = level.packets.saturating_add(1);
        let change = level.last.replace(ceiling.offset).map_or(0, |last| ceiling.offset - last);
        level.jitter += (change.abs() - level.jitter) / 16;

        let own = level.lowest(now);
        let heard = || self.levels.iter().filter(|level| now <= level.heard_until);
        if heard().any(|level| level.lowest(now) < own) {
            return 0;
        }
        let usual = heard().filter_map(|level| Some(level.usual?.as_floor(now))).min();
        let fall = usual.filter(|_| self.levels[path].usual.is_some());
        let fall = fall.map_or(0, |usual| usual - least.as_floor(now));
        self.quickest = path;
        for (index, level) in self.levels.iter_mut().enumerate() {
            // With jitter, one pause shows as several small falls. They must add up.
            level.settle(now, index == path && (1..=SUDDEN).contains(&fall));
        }
        if fall <= SUDDEN {
            return 0;
        }
        if self.recent.len() == MAX_FALLS {
            self.recent[1].1 += self.recent[0].1;
            self.recent.pop_front();
        }
        self.recent.push_back((now, fall));
        fall
    }

    /// The floor has risen, by a packet with this ceiling and the echo of a report that `left` then.
    pub fn rise(&mut self, by: Offset, left: Time, path: usize, ceiling: Limit) {
        let Some(level) = self.levels[path].lowest(ceiling.at) else { return };
        let by = (by - self.since(left - PROMPT)).min(ceiling.offset - level);
        // On a busy host, a floor rises by a little whenever a report is lucky.
        if by > SUDDEN.max(self.jitter()) {
            let limits = self.levels.iter_mut().flat_map(|it| [&mut it.usual, &mut it.least]);
            limits.flatten().for_each(|limit| limit.offset += by);
        }
    }

    /// The sum of the falls that a report from this time does not rule out.
    pub fn since(&self, time: Time) -> Offset {
        self.recent.iter().filter(|&&(at, _)| at > time).map(|(_, fall)| fall).sum()
    }

    /// Whether some path has been watched for a whole window's packets.
    pub fn has_a_level(&self) -> bool {
        self.levels.iter().any(|level| level.began > Time::default())
    }

    /// That of the watched path.
    pub fn jitter(&self) -> Offset {
        self.levels[self.quickest].jitter
    }

    pub fn is_watched(&self, path: usize) -> bool {
        path == self.quickest
    }

    pub fn is_heard(&self, now: Time, path: usize) -> bool {
        now <= self.levels[path].heard_until
    }
}

impl Level {
    fn lowest(&self, now: Time) -> Option<Offset> {
        self.usual.into_iter().chain(self.least).map(|limit| limit.as_ceiling(now)).min()
    }

    fn settle(&mut self, now: Time, keeps_its_fall: bool) {
        let Some(least) = self.least else { return };
        if now - self.began >= WINDOW && self.packets >= PACKETS_IN_WINDOW {
            (self.usual, self.least, self.began, self.packets) = (Some(least), None, now, 0);
        } else if !keeps_its_fall {
            self.usual = Some(least.or_lower(self.usual));
        }
    }
}
