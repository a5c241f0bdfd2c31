//! The sender's clock checks each delivery again.
//!
//! A message is delivered by a lower bound from before it. If this end's clock has stood still since, that bound is
//! too high. But a report that leaves after the delivery gives a bound which no earlier pause can spoil. So time is
//! cut into intervals at the reports, and each waits for an echo that comes up to the bound that it used. If none
//! does, its messages may have been older by the shortfall, and a [`Correction`] says so.
//!
//! An interval's first echo counts as it is. But most are short by jitter or a queue, so it waits for better ones, and a
//! pause of the *sender* would make those look better than they are. The heartbeats move with every pause, so they limit
//! what a later echo can prove. Pauses stay unseen only if all three limits fail:
//!
//! - It counts less the rise of the heartbeats from the interval to that echo.
//! - It counts no higher than the earlier echoes did, less the falls of the heartbeats from those to the interval.
//! - It does not count at all near a *record*: a sample that is clearly quicker than ever, which no queue explains.

use std::collections::VecDeque;

use hawser_wire::format::control::Echo;
use hawser_wire::{MAX_PATHS, Time, TimeDelta};

use super::Correction;
use super::offset::{Bound, Offset, TOLERANCE, UNBOUNDED, drift, duration};

/// How long an interval waits for a better echo, and for a sender that is silent. Most queues and
/// outages of a radio are shorter.
pub const PATIENCE: TimeDelta = TimeDelta::from_millis(800);
/// This covers the wait of the intervals before a record, and of those for as long after it.
const STRICT_FOR: TimeDelta = TimeDelta::from_millis(1_600);
/// The reports of one tick end only one interval.
const SHORTEST_INTERVAL: TimeDelta = TimeDelta::from_millis(15);
/// While so many wait, the newest goes on growing, and its bound loosens by drift.
const MAX_INTERVALS: usize = 64;
/// Fewer echoes than this may all be short by jitter alone, so they do not lower the bound.
const ENOUGH_ECHOES: u32 = 12;
/// A silence must last so many ticks too, or this end's own stall would count as one.
const SILENT_TICKS: u32 = 5;

/// The intervals that no echo has confirmed yet.
#[derive(Debug, Default)]
pub struct Recheck {
    /// Oldest first. The last has no end yet.
    intervals: VecDeque<Interval>,
    reported_at: Time,
    /// Until this time, only an interval's first echo counts.
    strict_until: Time,
    /// When the heartbeats last fell.
    fell_at: Time,
    /// From this time on, the sender counts as gone.
    silent_at: Time,
    ticks_unheard: u32,
    due: VecDeque<Correction>,
}

#[derive(Debug)]
struct Interval {
    start: Time,
    end: Option<Time>,
    /// The highest lower bound from before its end.
    used: Offset,
    /// The lower bound that the claim of synchronised clocks gave. It needs no check.
    by_wall: Option<Offset>,
    /// The lower bound that later samples give, and when the first of them came.
    proven: Option<Bound>,
    /// The highest echo from after its end.
    best: Option<Offset>,
    /// The highest since the heartbeats last fell, and when the sender got that report.
    candidate: Option<(Offset, Time)>,
    /// The greatest rise of any heartbeat above its path's level.
    most_risen: Offset,
    /// When the report of its first echo left, and when one of a later tick was first echoed.
    first_left: Time,
    followed_at: Option<Time>,
    /// A correction reaches this far, once an echo was clearly above the proven bound. The sender may have paused just
    /// after the first, and the next intervals' echoes would not show that.
    reach: Option<Time>,
    echoes: u32,
    /// The most that later echoes can prove: what the earlier ones showed with their jitter, less each fall since.
    ceiling: Offset,
    /// When the last fall came that lowered it.
    fell_at: Time,
    /// Each path's least upper bound since its start.
    levels: [Offset; MAX_PATHS],
    /// One bit for each path that was heard between its end and its first echo. Only those can show a rise.
    heard: u16,
}

/// What a new echo shows.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub echo: Echo,
    /// The offset was at least this, if neither end paused while the report was on its way.
    pub lower: Offset,
    /// By how much jitter alone may have made that too low.
    pub jitter: Offset,
}

impl Interval {
    fn new(start: Time, used: Offset, by_wall: Option<Offset>, fell_at: Time) -> Self {
        Self {
            start,
            end: None,
            used,
            by_wall,
            proven: None,
            best: None,
            candidate: None,
            most_risen: 0,
            first_left: start,
            followed_at: None,
            reach: None,
            echoes: 0,
            ceiling: -UNBOUNDED,
            fell_at,
            levels: [UNBOUNDED; MAX_PATHS],
            heard: 0,
        }
    }

    /// Takes in the answer to a report from after its end. The heartbeats last fell at `fell_at`.
    fn handle_answer(&mut self, now: Time, answer: Answer, fell_at: Time) {
        let Answer { echo, lower, jitter } = answer;
        // After a long time with no echo, drift explains that much.
        let offset = lower + drift(now - self.end.unwrap_or(now) - PATIENCE);
        let without_rise = offset - self.most_risen + jitter;
        if self.best.is_none() {
            // A round trip that was shorter than ever is ruled out only by an echo that has not risen with the heartbeats.
            let shown =
                self.proven.map_or(offset, |step| offset.min(step.offset.max(without_rise)));
            self.proven = Some(Bound { offset: shown, at: now });
            (self.ceiling, self.first_left) = (self.ceiling.max(shown + jitter), echo.left);
        } else if fell_at <= self.fell_at {
            // No later fall has taken a rise back, so this shows that the earlier ones were no pause.
            self.ceiling = self.ceiling.max(without_rise);
        }
        if echo.left >= fell_at {
            self.candidate = self.candidate.max(Some((offset, echo.arrived)));
        }
        if echo.left - self.first_left >= SHORTEST_INTERVAL {
            self.followed_at.get_or_insert(now);
        }
        if self.proven.is_some_and(|it| offset - it.offset > TOLERANCE) {
            self.reach = self.followed_at.or(Some(now));
        }
        (self.best, self.echoes) = (self.best.max(Some(offset)), self.echoes + 1);
    }

    /// By how much this heartbeat is above its path's level, if that is known.
    fn rise(&self, path: usize, upper: Bound) -> Option<Offset> {
        (self.heard >> path & 1 != 0).then(|| (upper.offset - self.levels[path]).max(0))
    }

    /// By how much its messages may be older than they seemed, if the offset was at least `proven`.
    fn shortfall(&self, proven: Option<Bound>) -> Offset {
        self.used - proven.map(|it| it.offset).max(self.by_wall).unwrap_or(-UNBOUNDED)
    }

    /// The same, by what the echoes have shown.
    fn unchecked(&self) -> Offset {
        self.shortfall(self.best.and(self.proven))
    }
}

impl Recheck {
    /// All deliveries before this time have been confirmed or corrected.
    pub fn checked_until(&self) -> Time {
        self.intervals.front().map_or(Time::default(), |oldest| oldest.start)
    }

    /// From now on, messages are delivered by this lower bound.
    pub fn use_bound(&mut self, lower: Bound, by_wall: Option<Offset>) {
        match self.intervals.back_mut() {
            Some(open) => (open.used, open.by_wall) = (open.used.max(lower.offset), by_wall),
            None => self.intervals.push_back(Interval::new(
                lower.at,
                lower.offset,
                by_wall,
                self.fell_at,
            )),
        }
    }

    /// A report leaves, while `lower` is the bound in use.
    pub fn handle_report(&mut self, now: Time, lower: Offset) {
        let has_room = self.intervals.len() < MAX_INTERVALS;
        let Some(open) = self.intervals.back_mut() else { return };
        if has_room && now - open.start >= SHORTEST_INTERVAL {
            open.end = Some(now);
            let next = Interval {
                ceiling: open.ceiling,
                ..Interval::new(now, lower, open.by_wall, self.fell_at)
            };
            self.intervals.push_back(next);
        } else if !has_room {
            open.used = lower.max(open.used - drift(now - self.reported_at));
        }
        self.reported_at = now;
    }

    /// Takes in a heartbeat's upper bound. The sender has promised the next within `interval`.
    pub fn handle_heartbeat(&mut self, path: usize, upper: Bound, interval: TimeDelta) {
        (self.silent_at, self.ticks_unheard) = (upper.at + interval + PATIENCE, 0);
        for it in &mut self.intervals {
            it.levels[path] = upper.offset.min(it.levels[path]);
            it.heard |= u16::from(it.end.is_some() && it.best.is_none()) << path;
            it.most_risen = it.most_risen.max(it.rise(path, upper).unwrap_or(0));
        }
    }

    /// The heartbeats have fallen `by` this much `since` that time, so this end may have paused for as long.
    pub fn handle_fall(&mut self, now: Time, since: Time, by: Offset) {
        self.fell_at = now;
        // That may have taken a rise back, so the next heartbeats say nothing of the earlier echoes.
        self.intervals.iter_mut().for_each(|it| it.candidate = None);
        for it in self.unanswered().take_while(|it| it.end.is_none_or(|end| end >= since)) {
            (it.ceiling, it.fell_at) = (it.ceiling.min(it.used) - by, now);
        }
    }

    /// The offset may just have fallen to `lower`. Unless an echo comes, the intervals without one are corrected by that.
    /// If the step `is_clear` of jitter, it also counts as a fall.
    pub fn suspect_step(&mut self, lower: Bound, is_clear: bool) {
        for it in self.unanswered() {
            if is_clear {
                (it.ceiling, it.fell_at) = (it.ceiling.min(lower.offset), lower.at);
            }
            let proven = it.proven.get_or_insert(lower);
            proven.offset = proven.offset.min(lower.offset);
        }
    }

    /// A sample was so much quicker than ever that no queue or jitter explains it.
    pub fn handle_record(&mut self, now: Time) {
        self.strict_until = now + STRICT_FOR;
    }

    /// The intervals that have had no echo, newest first.
    fn unanswered(&mut self) -> impl Iterator<Item = &mut Interval> {
        self.intervals.iter_mut().rev().take_while(|it| it.best.is_none())
    }

    pub fn handle_answer(&mut self, now: Time, answer: Answer) {
        for it in &mut self.intervals {
            if it.end.is_some_and(|end| end <= answer.echo.left) {
                it.handle_answer(now, answer, self.fell_at);
            } else if answer.echo.left >= it.fell_at && it.best.is_none() {
                it.ceiling = it.ceiling.max(answer.lower + answer.jitter);
            }
        }
    }

    /// Lets the echoes count that this heartbeat was stamped after, less its rise.
    pub fn confirm(&mut self, path: usize, upper: Bound) {
        self.intervals.retain_mut(|it| {
            if let Some((offset, _)) = it.candidate.filter(|it| it.1 <= upper.stamp())
                && upper.at >= self.strict_until
                && let Some(rise) = it.rise(path, upper)
                && let Some(proven) = &mut it.proven
            {
                proven.offset = proven.offset.max(it.ceiling.min(offset - rise));
            }
            it.end.is_none() || it.unchecked() > TOLERANCE
        });
    }

    /// An echo shows that the offset was at least `lower` when its report left. The intervals after
    /// that are judged by it too, since a message in them may have waited through a pause of each end.
    /// Those that began after `stepped_at` are not, if the report left before that.
    pub fn raise_used(&mut self, left: Time, lower: Offset, stepped_at: Time) {
        for interval in self.unanswered().take_while(|it| it.end.is_none_or(|it| it > left)) {
            if left >= stepped_at || interval.start < stepped_at {
                interval.used = interval.used.max(lower);
            }
        }
    }

    /// Corrects the oldest interval if it has waited in vain, and with it those that follow and are short too.
    /// Returns the highest of its echoes, if there were enough for the bound to step down to that.
    pub fn expire(&mut self, now: Time) -> Option<Offset> {
        let oldest = self.intervals.front()?;
        let proven = oldest.proven.filter(|it| now - it.at > PATIENCE)?;
        let (since, by) = (oldest.start, oldest.shortfall(Some(proven)));
        // Near a record, its first echoes may be from before another pause.
        let answered = self.intervals.iter().take_while(|it| it.echoes >= ENOUGH_ECHOES);
        let count = if now < self.strict_until { MAX_INTERVALS } else { 1 };
        let highest = answered.take(count).last().and_then(|it| it.best);
        let (mut until, mut reach) = (since, None);
        for interval in &mut self.intervals {
            if interval.start == until
                && interval.shortfall(interval.proven.or(Some(proven))) > TOLERANCE
            {
                (until, interval.used) = (interval.end.unwrap_or(now), interval.used - by);
                reach = reach.max(interval.reach);
            } else if interval.start > since {
                break;
            }
            // It still needs an echo.
            interval.proven = interval.best.and(interval.proven);
        }
        if until > since {
            // What the sender stamped before its own pause is as late, although later echoes do not show it.
            let until = until.max(reach.unwrap_or(until));
            self.correct(Correction { since, until, by: duration(by) });
        }
        highest
    }

    /// Gives up if the sender has been silent for too long.
    pub fn tick(&mut self, now: Time) {
        self.ticks_unheard += 1;
        if now > self.silent_at && self.ticks_unheard >= SILENT_TICKS {
            (self.silent_at, self.ticks_unheard) = (now + PATIENCE, 0);
            let next = self
                .intervals
                .back()
                .map(|open| Interval::new(now, open.used, open.by_wall, self.fell_at));
            self.give_up();
            self.intervals.extend(next);
        }
    }

    /// Corrects all that is unchecked.
    pub fn give_up(&mut self) {
        self.due.extend(self.unchecked().into_iter().flatten());
        self.intervals.clear();
    }

    /// The corrections to make if no more echoes come: for the intervals whose echoes were short, and
    /// for those that have had none.
    pub fn unchecked(&self) -> [Option<Correction>; 2] {
        [true, false].map(|has_echo| {
            let alike = self.intervals.iter().filter(|it| it.best.is_some() == has_echo);
            let short = alike.filter(|it| it.unchecked() > TOLERANCE).map(|it| Correction {
                since: it.start,
                until: it.end.unwrap_or(Time::from_nanos(u64::MAX)),
                by: duration(it.unchecked()),
            });
            short.reduce(|all, it| Correction { until: it.until, by: all.by.max(it.by), ..all })
        })
    }

    pub fn correct(&mut self, correction: Correction) {
        self.due.push_back(correction);
    }

    pub fn take_correction(&mut self) -> Option<Correction> {
        self.due.pop_front()
    }
}
