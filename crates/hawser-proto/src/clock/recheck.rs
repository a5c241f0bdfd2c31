//! The sender's clock checks each delivery again.
//!
//! A message is delivered by a lower bound from before it. If this end's clock has stood still since, that bound is
//! too high. But a report that leaves after the delivery gives a bound which no earlier pause can spoil. So time is
//! cut into intervals at the reports, and each waits for an echo that comes up to the bound that it used. If none
//! does, its messages may have been older by the shortfall, and a [`Correction`] says so.
//!
//! Most echoes are short by jitter or a queue, so an interval waits for better ones than its first. A pause of the
//! *sender* would make those look better than they are. It would raise the upper bounds as much, so any rise of
//! these is taken off, for good if it follows a sign of a pause. A second pause of this end would take that rise back, so an echo counts only while the
//! offset seems to stay: it falls with the later echoes, and one that is above the bound itself ends the wait.

use std::collections::VecDeque;

use hawser_wire::format::control::Echo;
use hawser_wire::{MAX_PATHS, Time, TimeDelta};

use super::Correction;
use super::offset::{Bound, Offset, TOLERANCE, UNBOUNDED, drift, duration};

/// How long an interval waits for a better echo, and for a sender that is silent. Most queues and
/// outages of a radio are shorter.
pub const PATIENCE: TimeDelta = TimeDelta::from_millis(800);
/// The reports of one tick end only one interval.
const SHORTEST_INTERVAL: TimeDelta = TimeDelta::from_millis(15);
/// A sample that is better by less than this is not worth another round trip.
pub const NOISE: Offset = TOLERANCE / 16;
/// Three heartbeats in a row span this, by both clocks. One or two slow ones are only a stall.
const LASTING: TimeDelta = TimeDelta::from_millis(30);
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
    /// The highest echo from after its end, and when the sender got that report.
    best: Option<(Offset, Time)>,
    /// That echo at the time of a later heartbeat, and by how much the upper bound had risen then. The next
    /// echo must agree, since another pause of this end would have hidden the rise.
    candidate: Option<(Bound, Offset)>,
    /// When an echo first came that was clearly above the proven bound. The sender may have paused just before.
    rose_at: Option<Time>,
    echoes: u32,
    /// The heartbeat since which all have shown a rise, and the least of those rises.
    risen: Option<(Bound, Offset)>,
    /// The greatest rise that has lasted while the echoes rose as much. The sender may have paused for so long, so a route that
    /// becomes shorter does not take it back.
    kept_rise: Offset,
    /// An echo was better than any drained queue explains. Nothing later can show how much of that was a pause.
    is_closed: bool,
    /// Each path's least upper bound since its start.
    least_upper: [Offset; MAX_PATHS],
    /// One bit for each path that can show a rise: it has brought a heartbeat after the end, and from no later
    /// than the stamp of the one with the first echo.
    witnesses: u16,
    first_stamp: Option<Time>,
}

impl Interval {
    fn new(start: Time, used: Offset, by_wall: Option<Offset>) -> Self {
        let least_upper = [UNBOUNDED; MAX_PATHS];
        Self {
            start,
            end: None,
            used,
            by_wall,
            proven: None,
            best: None,
            candidate: None,
            rose_at: None,
            echoes: 0,
            risen: None,
            kept_rise: 0,
            is_closed: false,
            least_upper,
            witnesses: 0,
            first_stamp: None,
        }
    }

    /// A witness's heartbeat is so far above that path's least.
    fn handle_rise(&mut self, upper: Bound, rise: Offset, keeps_from: Offset) {
        let Some((offset, arrived)) = self.best else { return };
        let (first, least) = self.risen.unwrap_or((upper, rise));
        if upper.stamp() >= first.stamp() {
            self.risen = (rise > TOLERANCE).then_some((first, least.min(rise)));
            let both = least.min(rise).min(offset - self.proven.map_or(offset, |it| it.offset));
            if (upper.at - first.at).min(upper.stamp() - first.stamp()) >= LASTING
                && both > keeps_from
            {
                self.kept_rise = self.kept_rise.max(both);
            }
        }
        let rise = rise.max(self.kept_rise);
        let is_better =
            |(old, old_rise): (Bound, Offset)| offset - rise > old.offset - old_rise + NOISE;
        if upper.stamp() >= arrived && self.candidate.is_none_or(is_better) {
            self.candidate = Some((Bound { offset, at: upper.at }, rise));
        }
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
            None => self.intervals.push_back(Interval::new(lower.at, lower.offset, by_wall)),
        }
    }

    /// A report leaves, while `lower` is the bound in use.
    pub fn handle_report(&mut self, now: Time, lower: Offset) {
        let has_room = self.intervals.len() < MAX_INTERVALS;
        let Some(open) = self.intervals.back_mut() else { return };
        if has_room && now - open.start >= SHORTEST_INTERVAL {
            open.end = Some(now);
            let next = Interval::new(now, lower, open.by_wall);
            self.intervals.push_back(next);
        } else if !has_room {
            open.used = lower.max(open.used - drift(now - self.reported_at));
        }
        self.reported_at = now;
    }

    /// An echo shows that the offset was at least `lower` when its report left. The intervals after
    /// that are judged by it too, since a message in them may have waited through a pause of each end.
    /// Those that began after `stepped_at` are not, if the report left before that.
    pub fn raise_used(&mut self, left: Time, lower: Offset, stepped_at: Time) {
        let is_after = |it: &&mut Interval| it.best.is_none() && it.end.is_none_or(|it| it > left);
        for interval in self.intervals.iter_mut().rev().take_while(is_after) {
            if left >= stepped_at || interval.start < stepped_at {
                interval.used = interval.used.max(lower);
            }
        }
    }

    /// An echo confirms the bound up to `lower`, for the intervals that ended before its report left. It `is_record`
    /// if its path has had none as high.
    pub fn handle_echo(&mut self, now: Time, echo: Echo, lower: Offset, is_record: bool) {
        let is_before = |it: &&mut Interval| it.end.is_some_and(|end| end <= echo.left);
        for interval in self.intervals.iter_mut().take_while(is_before) {
            // After a long time with no echo, drift explains that much.
            let offset = lower + drift(now - interval.end.unwrap_or(now) - PATIENCE);
            interval.is_closed |= is_record && lower > interval.used + TOLERANCE;
            if interval.best.is_none() {
                let first = interval.proven.get_or_insert(Bound { offset, at: now });
                first.offset = first.offset.min(offset);
            }
            if interval.best.is_none_or(|(best, _)| offset > best + NOISE) {
                interval.best = Some((offset, echo.arrived));
            }
            if interval.proven.is_some_and(|it| offset - it.offset > TOLERANCE) {
                interval.rose_at.get_or_insert(now);
            }
            if let (Some(proven), Some((best, rise))) = (&mut interval.proven, interval.candidate)
                && echo.left >= best.at
                && !interval.is_closed
            {
                proven.offset = proven.offset.max(offset.min(best.offset) - rise);
            }
            interval.echoes += 1;
        }
    }

    /// Takes in a heartbeat's upper bound. The sender has promised the next within `interval`. A lasting rise of more
    /// than `keeps_from` is taken for its pause.
    pub fn handle_heartbeat(
        &mut self,
        path: usize,
        upper: Bound,
        interval: TimeDelta,
        keeps_from: Offset,
    ) {
        (self.silent_at, self.ticks_unheard) = (upper.at + interval + PATIENCE, 0);
        self.intervals.retain_mut(|interval| {
            let least = &mut interval.least_upper[path];
            let is_comparable = *least < UNBOUNDED;
            interval.first_stamp = interval.first_stamp.or(interval.best.map(|_| upper.stamp()));
            let is_early = interval.first_stamp.is_none_or(|it| upper.stamp() <= it);
            interval.witnesses |= u16::from(interval.end.is_some() && is_early) << path;
            *least = upper.offset.min(*least);
            if is_comparable && interval.witnesses >> path & 1 != 0 {
                interval.handle_rise(upper, upper.offset - interval.least_upper[path], keeps_from);
            }
            interval.end.is_none() || interval.unchecked() > TOLERANCE
        });
    }

    /// The offset may have fallen by this much, and the earlier echoes with it.
    pub fn lower_echoes(&mut self, by: Offset) {
        for interval in &mut self.intervals {
            interval.best.iter_mut().for_each(|(best, _)| *best -= by);
            interval.candidate.iter_mut().for_each(|(best, _)| best.offset -= by);
        }
    }

    /// The offset may just have fallen to `lower`. That counts as a first echo for the intervals without one.
    pub fn suspect_step(&mut self, lower: Bound) {
        for interval in self.intervals.iter_mut().filter(|it| it.best.is_none()) {
            let proven = interval.proven.get_or_insert(lower);
            proven.offset = proven.offset.min(lower.offset);
        }
    }

    /// Corrects the oldest interval if it has waited in vain, and with it those that follow and are short too.
    /// Returns the highest of its echoes, if there were enough for the bound to step down to that.
    pub fn expire(&mut self, now: Time) -> Option<Offset> {
        let oldest = self.intervals.front()?;
        let proven = oldest.proven.filter(|it| now - it.at > PATIENCE)?;
        let (since, by) = (oldest.start, oldest.shortfall(Some(proven)));
        let highest = oldest.best.filter(|_| oldest.echoes >= ENOUGH_ECHOES);
        let (mut until, mut rose_at) = (since, None);
        for interval in &mut self.intervals {
            if interval.start == until
                && interval.shortfall(interval.proven.or(Some(proven))) > TOLERANCE
            {
                (until, interval.used) = (interval.end.unwrap_or(now), interval.used - by);
                rose_at = rose_at.max(interval.rose_at);
            } else if interval.start > since {
                break;
            }
            // It still needs an echo.
            interval.proven = interval.best.and(interval.proven);
        }
        if until > since {
            // What the sender stamped before its own pause is as late, although later echoes do not show it.
            let until = until.max(rose_at.unwrap_or(until));
            self.correct(Correction { since, until, by: duration(by) });
        }
        highest.map(|(offset, _)| offset)
    }

    /// The highest echo of the newest interval that has had enough. Those of an older one may be from before a pause.
    pub fn lately_echoed(&self) -> Option<Offset> {
        Some(self.intervals.iter().rfind(|it| it.echoes >= ENOUGH_ECHOES)?.best?.0)
    }

    /// Gives up if the sender has been silent for too long.
    pub fn tick(&mut self, now: Time) {
        self.ticks_unheard += 1;
        if now > self.silent_at && self.ticks_unheard >= SILENT_TICKS {
            (self.silent_at, self.ticks_unheard) = (now + PATIENCE, 0);
            let next =
                self.intervals.back().map(|open| Interval::new(now, open.used, open.by_wall));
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
