//! Sudden falls of the ceiling, which may be pauses of this end that its clock does not show.
//!
//! After such a pause, packets seem to come sooner by its length, and every earlier floor is too high by as
//! much. A route that became shorter looks the same until a new report has been echoed. So the receiver
//! assumes the pause, and lowers those floors.
//!
//! A pause shows on every path. So only one is watched, against its own level, and a queue that drains or a route
//! that becomes shorter on another costs nothing. That is the quickest path, unless it is cut or its
//! delay has just changed.
//!
//! A pause of the sender raises the floor and the ceilings. The levels must rise with them at once, or
//! an equal pause of this end would only bring the ceilings back to their old level.

use std::collections::VecDeque;

use hawser_wire::format::control::Echo;
use hawser_wire::{Time, TimeDelta};

use super::{Limit, Offset, SMALL, SUDDEN, nanos};

/// A delay that has been higher for this long, and for this many packets, is a path's new level.
pub const WINDOW: TimeDelta = TimeDelta::from_secs(1);
const PACKETS_IN_WINDOW: u32 = 25;
/// So is one of this many packets in a row, if they differ by under a quarter of the rise. A longer route does that.
const PACKETS_IN_STEP: u32 = 8;
/// Packets that arrive over so many times as fast as they were sent are a queue that drains, and no longer route.
const DRAIN_SPEED: u64 = 4;
/// A fall is answered by the watched path's next echo, or by that of any report from this long after it.
const PROMPT: TimeDelta = TimeDelta::from_millis(100);
/// A path is no longer heard when its next control packet is this late.
const OVERDUE: TimeDelta = TimeDelta::from_millis(60);
/// A path's delays differ by up to so many times their mean change. It is three if they are evenly spread.
const JITTER_RANGE: Offset = 4;
/// In this time, some report is nearly as quick as the quickest.
pub const LUCKY_WITHIN: TimeDelta = TimeDelta::from_millis(500);
/// With more falls than this, the oldest two count as one at the later time.
const MAX_FALLS: usize = 8;

#[derive(Debug)]
pub struct Falls {
    levels: Vec<Level>,
    watched: usize,
    /// The falls before this time have had their first answer.
    answered: Time,
    /// When a ceiling last had a great fall: one that is not small, and that jitter does not explain.
    great_at: Option<Time>,
    /// The stamp of the packet that last raised the levels. An older one may be from before a pause of the sender.
    raised_by: Time,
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
    step: Option<Step>,
    heard_until: Time,
    /// It has had a fall, which the watched path has until this time to show too.
    steady_from: Time,
    /// The last ceiling, its change from the one before, and the mean change (RFC 3550, section 6.4.1).
    last: Option<Offset>,
    change: Offset,
    jitter: Offset,
}

/// The latest ceilings, if they are close together and far above the level.
#[derive(Clone, Copy, Debug)]
struct Step {
    first: Limit,
    least: Limit,
    most: Offset,
    packets: u32,
}

impl Falls {
    pub fn new(paths: usize) -> Self {
        Self {
            levels: vec![Level::default(); paths],
            watched: 0,
            answered: Time::default(),
            great_at: None,
            raised_by: Time::default(),
            recent: VecDeque::new(),
        }
    }

    /// Takes in a control packet's ceiling, and returns by how much to lower the floors. The next packet
    /// is due within `interval`.
    pub fn note(&mut self, path: usize, ceiling: Limit, interval: TimeDelta) -> Offset {
        if self.is_stale(ceiling) {
            return 0;
        }
        let (now, level) = (ceiling.at, &mut self.levels[path]);
        level.follow_step(ceiling);
        let least = ceiling.or_lower(level.least);
        (level.least, level.heard_until) = (Some(least), now + interval + OVERDUE);
        level.packets = level.packets.saturating_add(1);
        let is_usual = level.lowest(now) >= Some(ceiling.offset - SUDDEN - 2 * level.jitter);
        let change = level.last.replace(ceiling.offset).map_or(0, |last| ceiling.offset - last);
        // A single step is no jitter. The lesser of two changes is about two thirds of their mean.
        let lesser = std::mem::replace(&mut level.change, change.abs()).min(change.abs());
        level.jitter += (lesser * 3 / 2 - level.jitter) / 16;

        let fall = level.usual.map_or(0, |usual| usual.as_floor(now) - least.as_floor(now));
        if fall > SUDDEN.max(level.jitter) {
            level.steady_from = now + WINDOW;
        }

        if !self.is_heard(now, self.watched) {
            self.watched = self.next_quickest(now).unwrap_or(path);
        } else if self.levels[self.watched].is_stepping() {
            let step = self.levels[self.watched].step;
            let rise = step.map_or(0, |step| self.excess(self.watched, step.least));
            let would_show_it = |it: &Level| !it.is_stepping() && 2 * it.jitter < rise;
            let next = self.next_quickest(now).filter(|&it| would_show_it(&self.levels[it]));
            self.watched = next.unwrap_or(self.watched);
        }
        if path != self.watched {
            return 0;
        }
        // A slow packet does not show that the other paths' falls are their own.
        let levels = self.levels.iter_mut().enumerate();
        for (index, level) in levels.filter(|it| is_usual || it.0 == path) {
            // With jitter, one pause shows as several small falls. They must add up.
            level.settle(now, index == path && (1..=SUDDEN).contains(&fall));
        }
        let own = self.levels[path].lowest(now);
        let is_better =
            |it: &Level| it.lowest(now) < own && now >= it.steady_from && !it.is_stepping();
        self.watched =
            self.next_quickest(now).filter(|&it| is_better(&self.levels[it])).unwrap_or(path);
        if fall <= SUDDEN {
            return 0;
        }
        if fall > nanos(SMALL).max(JITTER_RANGE * self.levels[path].jitter) {
            self.great_at = Some(now);
        }
        self.remember(now, fall);
        fall
    }

    /// The time of the last great fall, until that has had its first answer.
    pub fn unanswered(&self) -> Option<Time> {
        self.great_at.filter(|&at| self.answered < at)
    }

    pub fn remember(&mut self, now: Time, fall: Offset) {
        if self.recent.len() == MAX_FALLS {
            self.recent[1].1 += self.recent[0].1;
            self.recent.pop_front();
        }
        self.recent.push_back((now, fall));
    }

    /// Of the other paths that are heard, by their usual levels.
    fn next_quickest(&self, now: Time) -> Option<usize> {
        let levels = self.levels.iter().enumerate();
        let heard =
            levels.filter(|&(path, level)| path != self.watched && now <= level.heard_until);
        let usual = heard.filter_map(|(path, level)| Some((level.usual?.as_ceiling(now), path)));
        usual.min().map(|(_, path)| path)
    }

    pub fn answer(&mut self, echo: Echo) {
        let left = if self.is_watched(echo.path) { echo.left } else { echo.left - PROMPT };
        self.answered = self.answered.max(left);
    }

    /// Whether the answers show that the floor stays so much lower. Jitter can make any one report slow, by up to its
    /// whole range, but it does not do that to all of them for long. A small shortfall is given that time.
    pub fn is_shown(&self, shortfall: Offset) -> bool {
        let beyond = |noise: Offset, time: Time| shortfall - self.since(time) > noise.max(SUDDEN);
        beyond(self.jitter_range(), self.answered)
            || beyond(self.jitter(), self.answered - LUCKY_WITHIN)
    }

    /// A packet with this ceiling has an echo that is so much above the floor. Unless the ceiling has risen too,
    /// the sender may have paused and then this end. So the rest counts as a fall until a later report shows it again.
    /// Returns that fall.
    pub fn leap(&mut self, by: Offset, path: usize, ceiling: Limit) -> Offset {
        let rest = by - self.excess(path, ceiling).max(0);
        self.rise(by, path, ceiling);
        if !self.is_beyond_noise(rest) {
            return 0;
        }
        self.remember(ceiling.at, rest);
        rest
    }

    /// The floor has risen, by a packet with this ceiling.
    pub fn rise(&mut self, by: Offset, path: usize, ceiling: Limit) {
        let by = by.min(self.excess(path, ceiling));
        if self.is_beyond_noise(by) {
            let limits = self.levels.iter_mut().flat_map(|it| [&mut it.usual, &mut it.least]);
            limits.flatten().for_each(|limit| limit.offset += by);
            self.raised_by = self.raised_by.max(ceiling.stamp());
        }
    }

    pub fn is_stale(&self, ceiling: Limit) -> bool {
        ceiling.stamp() < self.raised_by
    }

    fn excess(&self, path: usize, ceiling: Limit) -> Offset {
        self.levels[path].lowest(ceiling.at).map_or(0, |level| ceiling.offset - level)
    }

    /// On a busy host, a floor rises by a little whenever a report is lucky.
    fn is_beyond_noise(&self, rise: Offset) -> bool {
        rise > SUDDEN.max(self.jitter())
    }

    /// The sum of the falls that a report from this time does not rule out.
    pub fn since(&self, time: Time) -> Offset {
        self.recent.iter().filter(|&&(at, _)| at > time).map(|(_, fall)| fall).sum()
    }

    /// The same, with the falls to which that report is the first answer.
    pub fn answered_by(&self, time: Time) -> Offset {
        self.since(self.answered.min(time - PROMPT))
    }

    /// The least recent ceiling of the watched path.
    pub fn level(&self, now: Time) -> Option<Limit> {
        Some(Limit { offset: self.levels[self.watched].lowest(now)?, at: now })
    }

    /// That of the watched path.
    pub fn jitter(&self) -> Offset {
        self.levels[self.watched].jitter
    }

    pub fn watched(&self) -> usize {
        self.watched
    }

    /// How far jitter alone may move one sample. More than a small fall is granted only if the mean change is more.
    pub fn jitter_range(&self) -> Offset {
        (JITTER_RANGE * self.jitter()).min(nanos(SMALL)).max(self.jitter())
    }

    pub fn is_watched(&self, path: usize) -> bool {
        path == self.watched
    }

    pub fn is_heard(&self, now: Time, path: usize) -> bool {
        now <= self.levels[path].heard_until
    }
}

impl Level {
    fn lowest(&self, now: Time) -> Option<Offset> {
        self.usual.into_iter().chain(self.least).map(|limit| limit.as_ceiling(now)).min()
    }

    /// Whether its route seems to have just become longer, which could hide a pause.
    fn is_stepping(&self) -> bool {
        self.step.is_some_and(|step| step.packets >= PACKETS_IN_STEP / 2)
    }

    fn follow_step(&mut self, ceiling: Limit) {
        let Some(level) = self.lowest(ceiling.at) else { return };
        let alone = Step { first: ceiling, least: ceiling, most: ceiling.offset, packets: 1 };
        let longer = self.step.map(|step| Step {
            first: step.first,
            least: ceiling.or_lower(Some(step.least)),
            most: step.most.max(ceiling.offset),
            packets: step.packets + 1,
        });
        self.step = longer.into_iter().chain([alone]).find(|step| {
            step.least.offset - level > SUDDEN.max(4 * (step.most - step.least.offset))
        });
        let whole = self.step.take_if(|step| step.packets == PACKETS_IN_STEP);
        let drains =
            |first: Limit| (ceiling.at - first.at) * DRAIN_SPEED < ceiling.stamp() - first.stamp();
        if let Some(step) = whole.filter(|step| !drains(step.first)) {
            (self.usual, self.least) = (Some(step.least), Some(step.least));
        }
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
