//! The sender's clock checks each delivery.
//!
//! A message's *bracket* is the row of echoes from the last report that reached the sender before the message was sent,
//! to the first that left after it was handed over. The first of them bounds its age whatever time the sender's clock
//! has lost, and the last whatever this end's has lost. A message must be on time by every one of them.
//!
//! So an echo that is short of the bound puts in *doubt* the deliveries whose bracket it is in. Unless a
//! [queue](super::queues) explains it in time, a [`Correction`] says that they may have been older by the shortfall.

use std::collections::VecDeque;

use hawser_wire::{Footprint, Time, TimeDelta};

use super::Correction;
use super::offset::{Bound, Offset, TOLERANCE, UNBOUNDED, drift, duration, local_time};
use super::queues::{Answer, PATIENCE, RecentSamples, SLOT};
use super::quick::QuickHeartbeat;

/// With more doubts than this, the oldest waits no longer.
const MOST_DOUBTS: usize = 128;
/// With more falls of the bound than this, two are merged under the higher one.
const MOST_USES: usize = 16;
/// Fewer echoes than this may all be short by jitter alone, so they do not lower the bound.
const ENOUGH_ECHOES: u32 = 12;
/// A silence must last so many ticks too, or this end's own stall would count as one.
const SILENT_TICKS: u32 = 5;
/// A long wait for an echo is judged in about so many parts.
const PARTS_OF_A_WAIT: u64 = 8;
/// So much drift is a small part of the margin that every delivery keeps.
const SLIGHT_DRIFT: Offset = TOLERANCE / 32;
const END_OF_TIME: Time = Time::from_nanos(u64::MAX);

/// The deliveries that have been neither confirmed nor corrected.
#[derive(Debug)]
pub struct Check {
    samples: RecentSamples,
    /// No echo has come for the deliveries from this time on.
    unanswered_since: Time,
    /// Those before this time were named when the sender fell silent. That spares the messages which still waited for
    /// their application, so the next echo must judge them all the same.
    named_until: Time,
    /// The bounds that those have used, each with when it last did. The highest is first.
    uses: VecDeque<Bound>,
    /// The lower bound that the claim of synchronised clocks gives. It needs no check.
    by_wall: Offset,
    /// Oldest first.
    doubts: VecDeque<Doubt>,
    /// The newest echo's doubt, if it was corrected and lowered no bound. It is in the brackets of the deliveries since
    /// then too, so it returns with the next echo.
    standing: Option<Doubt>,
    /// Until this time, no short echo is forgiven.
    strict_until: Time,
    /// The path whose samples last [shifted](super::shift), and when.
    shifted: Option<(usize, Time)>,
    /// It waits for the echo of a later report.
    quick: Option<QuickHeartbeat>,
    /// From this time on, the sender counts as gone.
    silent_at: Time,
    ticks_unheard: u32,
    has_new_answer: bool,
    due: VecDeque<Correction>,
    /// The bounds that corrected doubts leave for the messages that still wait, each with the last stamp that it is for.
    limits: Vec<(Bound, Time)>,
}

/// A sample that is short of a bound which was in use.
#[derive(Clone, Copy, Debug)]
struct Doubt {
    sample: Answer,
    excuse: Excuse,
    /// The greatest range of the jitter since it came.
    jitter: Offset,
    /// It is in the brackets of the messages that were handed over after the first time, and sent before the second.
    since: Time,
    until: Time,
    /// The second by the sender's clock.
    last_stamp: Time,
    /// The highest bound that they used, less what has been corrected.
    used: Offset,
    /// The sample's lower bound, with what has been forgiven.
    proven: Offset,
    expires_at: Time,
    /// How many echoes of later reports have come, and the highest.
    echoes: u32,
    highest: Offset,
}

/// What else than a pause may explain a short sample.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Excuse {
    /// A queue on the way back, or just the jitter.
    Queue,
    /// A shorter route of this path, for a heartbeat that was quicker than ever.
    Route {
        path: usize,
        luck: Offset,
    },
    /// Only both together, since the samples have [shifted](super::shift) near it.
    Shift(usize),
    None,
}

impl Doubt {
    fn shortfall(&self) -> Offset {
        self.used - self.proven
    }

    fn correction(&self) -> Correction {
        Correction { since: self.since, until: self.until, by: duration(self.shortfall()) }
    }

    /// What is left of the bound after a correction by `fall`, and for which stamps.
    fn limit(&self, fall: Offset) -> (Bound, Time) {
        (Bound { offset: self.proven.max(self.used - fall), at: self.sample.left }, self.last_stamp)
    }

    /// The wider the jitter, the fewer echoes are lucky enough to explain the last of a shortfall. So that waits twice as long.
    fn has_expired(&self, now: Time) -> bool {
        let needs_luck = self.excuse != Excuse::None && self.shortfall() < self.jitter / 4;
        self.expires_at + if needs_luck { PATIENCE } else { TimeDelta::ZERO } < now
    }

    fn limit_excuse(&mut self, to: Excuse) {
        if let Excuse::Route { luck, .. } = &mut self.excuse {
            // A heartbeat shows a pause less its own jitter.
            let more = std::mem::take(luck).min(self.jitter);
            (self.sample.lower, self.proven) = (self.sample.lower - more, self.proven - more);
        }
        if to == Excuse::None || self.excuse == Excuse::Queue {
            self.excuse = to;
        }
    }

    /// Returns whether a queue or a shorter route explains all of it.
    fn forgive(&mut self, samples: &RecentSamples) -> bool {
        let drift = drift(self.sample.left - self.since);
        let by_queue = || samples.forgive(self.sample, self.used + drift, self.jitter);
        let lower = match self.excuse {
            Excuse::Queue => by_queue(),
            Excuse::Route { path, luck } => samples.forgive_step(path, self.sample, luck),
            Excuse::Shift(path) => by_queue().min(samples.forgive_step(path, self.sample, 0)),
            Excuse::None => self.sample.lower,
        };
        self.proven = self.proven.max(lower - drift);
        self.shortfall() <= TOLERANCE
    }
}

impl Check {
    pub fn new(paths: usize) -> Self {
        Self {
            samples: RecentSamples::new(paths),
            unanswered_since: Time::default(),
            named_until: Time::default(),
            uses: VecDeque::new(),
            by_wall: -UNBOUNDED,
            doubts: VecDeque::new(),
            standing: None,
            strict_until: Time::default(),
            shifted: None,
            quick: None,
            silent_at: Time::default(),
            ticks_unheard: 0,
            has_new_answer: false,
            due: VecDeque::new(),
            limits: Vec::new(),
        }
    }

    /// All deliveries before this time have been confirmed or corrected.
    fn checked_until(&self) -> Time {
        self.doubts.iter().map(|it| it.since).fold(self.unanswered_since, Time::min)
    }

    /// From now on, messages are delivered by this lower bound.
    pub fn use_bound(&mut self, lower: Bound, by_wall: Option<Offset>) {
        self.by_wall = by_wall.unwrap_or(-UNBOUNDED);
        match self.uses.back_mut() {
            Some(last) => last.at = lower.at,
            None => self.unanswered_since = lower.at,
        }
        let mut offset = lower.offset;
        // Drift alone makes a fall at each sample, so small ones wait until they add up.
        while let Some(last) = self.uses.pop_back_if(|it| it.offset < offset + SLIGHT_DRIFT) {
            if last.offset >= offset {
                offset = last.offset;
                break;
            }
        }
        if self.uses.len() >= MOST_USES {
            self.uses[1].offset = self.uses[0].offset;
            self.uses.pop_front();
        }
        self.uses.push_back(Bound { offset, at: END_OF_TIME });
    }

    /// Takes in a heartbeat's upper bound. The sender has promised the next within `interval`.
    pub fn handle_heartbeat(&mut self, path: usize, upper: Bound, interval: TimeDelta) {
        (self.silent_at, self.ticks_unheard) = (upper.at + interval + PATIENCE, 0);
        self.samples.add_heartbeat(path, upper);
        self.quick.iter_mut().for_each(|it| it.handle_heartbeat(path, upper));
    }

    /// Longer routes may mask a pause of this end, but for this heartbeat.
    pub fn suspect_masking(&mut self, quick: QuickHeartbeat) {
        self.quick = self.quick.filter(|it| !it.has_lasted()).or(Some(quick));
    }

    /// Notes its doubts and its bounds.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add_from(&self.doubts, 0, 16);
        footprint.add_back(&self.doubts, 1);
        footprint.add_from(&self.uses, 0, MOST_USES);
    }

    pub fn samples(&self) -> &RecentSamples {
        &self.samples
    }

    /// A heartbeat was so quick that the offset may have had this `fall` from the `bound`. If the sender pauses next, no echo shows it.
    pub fn suspect_step(
        &mut self,
        path: usize,
        upper: Bound,
        [bound, fall]: [Offset; 2],
        jitter: Offset,
    ) {
        // One that is well within the jitter may be luck, and then the next ones do not stay as quick.
        let (lower, luck) = (bound - fall, if fall > jitter / 2 { jitter } else { UNBOUNDED });
        // It shows only that the offset has fallen at least so far, so it ends no fall that an echo has shown.
        let last = self.doubts.back().filter(|it| it.sample.left >= self.unanswered_since);
        let lower = last.map_or(lower, |it| lower.min(it.sample.lower));
        let step = Answer { left: upper.at, arrived: upper.stamp(), lower };
        self.judge(upper.at, step, Excuse::Route { path, luck }, jitter);
        self.limit_excuses(upper.at);
    }

    /// An end may just have paused. The heartbeats are no witness of several pauses, so nothing near it is forgiven.
    pub fn forgive_nothing(&mut self, now: Time) {
        self.strict_until = now + PATIENCE;
        self.limit_excuses(now);
    }

    /// The most that may explain a short echo at this time.
    fn excuse(&self, now: Time) -> Excuse {
        match self.shifted {
            _ if now < self.strict_until => Excuse::None,
            Some((path, at)) if now - at < PATIENCE => Excuse::Shift(path),
            _ => Excuse::Queue,
        }
    }

    fn limit_excuses(&mut self, now: Time) {
        let excuse = self.excuse(now);
        for it in self.doubts.iter_mut().filter(|_| excuse != Excuse::Queue) {
            it.limit_excuse(excuse);
            it.proven = it.proven.max(self.by_wall);
        }
    }

    /// Whether there has just been a sign of a pause.
    pub fn is_near_a_pause(&self, now: Time) -> bool {
        self.excuse(now) != Excuse::Queue
    }

    /// An echo was quicker than ever. The queues that seem to end with it may have been dips of the offset.
    pub fn forgive_no_queue(&mut self) {
        for it in &mut self.doubts {
            if it.excuse == Excuse::Queue && it.used - it.sample.lower > it.jitter + TOLERANCE {
                it.excuse = Excuse::None;
            }
        }
    }

    /// The sender has clearly paused since the last echo. That covers any shorter pause of this end, so the messages
    /// that were on their way are named, unless they had ample time left.
    pub fn handle_senders_pause(&mut self, now: Time) {
        self.forgive_nothing(now);
        let limit = |it: Correction| Correction { until: now, by: it.by.min(PATIENCE), ..it };
        self.due.extend(self.unanswered().map(limit));
    }

    /// Takes in an echo that came over this path, and is no repeat.
    pub fn handle_answer(&mut self, now: Time, path: usize, answer: Answer, jitter: Offset) {
        if let Some(quick) = self.quick.take_if(|it| it.arrived() <= answer.left)
            && let Some(before) = self.samples.answer_before(quick.arrived() - SLOT)
            && quick.matches(before.lower - answer.lower, jitter)
        {
            self.forgive_nothing(now);
        }
        self.samples.add_answer(answer);
        if self.samples.show_a_pause(path, jitter) {
            self.shifted = Some((path, now));
            self.limit_excuses(now);
        }
        for it in self.doubts.iter_mut().filter(|it| it.sample.left <= answer.left) {
            (it.echoes, it.highest) = (it.echoes + 1, it.highest.max(answer.lower));
            // A spell of jitter takes some samples to show.
            it.jitter = it.jitter.max(jitter);
            if answer.arrived <= it.sample.arrived {
                // It has overtaken the short one, so no pause can have made it look better.
                it.proven = it.proven.max(answer.lower - drift(answer.left - it.since));
            }
        }
        if answer.left >= self.unanswered_since + SLOT && !self.uses.is_empty() {
            if let Some(it) = self.standing.take()
                && let Some(used) = self.used_since(it.since)
            {
                self.doubts.push_back(Doubt { used, expires_at: now + PATIENCE, ..it });
            }
            for it in self.doubts.iter_mut().filter(|it| it.sample.left < answer.left) {
                it.until = it.until.min(local_time(now, answer.arrived, it.used).max(answer.left));
                it.last_stamp = it.last_stamp.min(answer.arrived);
            }
            self.judge(now, answer, self.excuse(now), jitter);
            self.unanswered_since = answer.left;
            while self.uses.pop_front_if(|it| it.at < answer.left).is_some() {}
            // A message may wait through a pause of the sender and then one of this end, so a fall from this echo counts too.
            if answer.lower > self.uses[0].offset {
                self.uses.push_front(Bound { offset: answer.lower, at: answer.left });
            }
            self.has_new_answer = true;
        }
    }

    /// Holds the deliveries that have had no echo against this sample.
    fn judge(&mut self, now: Time, sample: Answer, excuse: Excuse, jitter: Offset) {
        // After a long wait for it, only the older ones have much drift to bear.
        let part = PATIENCE.max((sample.left - self.unanswered_since) / PARTS_OF_A_WAIT);
        let next = |since: &Time| {
            Some((*since + part).min(sample.left - PATIENCE)).filter(|it| it > since)
        };
        for since in std::iter::successors(Some(self.unanswered_since), next) {
            let Some(used) = self.used_since(since) else { continue };
            let until = next(&since).unwrap_or(END_OF_TIME);
            let proven = (sample.lower - drift(sample.left - since)).max(self.by_wall);
            if used - proven > TOLERANCE {
                let (expires_at, echoes, highest) = (now + PATIENCE, 1, sample.lower);
                self.doubts.push_back(Doubt {
                    sample,
                    excuse,
                    jitter,
                    since,
                    until,
                    last_stamp: END_OF_TIME,
                    used,
                    proven,
                    expires_at,
                    echoes,
                    highest,
                });
            }
        }
    }

    fn used_since(&self, time: Time) -> Option<Offset> {
        self.uses.iter().find(|it| it.at >= time).map(|it| it.offset)
    }

    /// Ends the doubts that are explained. To bound the work, it stops at the oldest and the greatest that are not.
    fn forgive(&mut self) {
        while self.doubts.pop_front_if(|it| it.forgive(&self.samples)).is_some() {}
        while let Some(index) = (1..self.doubts.len()).max_by_key(|&it| self.doubts[it].shortfall())
            && self.doubts[index].forgive(&self.samples)
        {
            self.doubts.remove(index);
        }
    }

    /// Corrects the doubts that have waited in vain. Returns the highest echo since, if there were enough for the bound
    /// to step down to that.
    pub fn expire(&mut self, now: Time) -> Option<Offset> {
        // Not sooner, since the packet that brought the answer may have had a sign of a pause too.
        if std::mem::take(&mut self.has_new_answer) {
            self.forgive();
            self.samples.forget_before(self.checked_until());
        }
        let mut highest = None;
        while self.doubts.len() > MOST_DOUBTS
            || self.doubts.iter().take_while(|it| it.expires_at < now).any(|it| it.has_expired(now))
        {
            let oldest = self.correct_oldest(now).filter(|it| it.echoes >= ENOUGH_ECHOES);
            highest = oldest.map(|it| it.highest).or(highest);
        }
        highest
    }

    /// Corrects the oldest doubt, unless it is forgiven after all. The short samples that follow it show the same fall
    /// of the offset, so the correction covers them too. Only a further fall gets another, and corrections add up.
    fn correct_oldest(&mut self, now: Time) -> Option<Doubt> {
        let mut oldest = self.doubts.pop_front()?;
        if oldest.forgive(&self.samples) {
            return None;
        }
        let (mut until, mut covered) = (oldest.until, oldest.sample.left);
        // The margin is kept after a correction too. It bears a short wait's drift, as it does with no fall.
        let mut fall = oldest.shortfall() - drift(covered - oldest.since).min(SLIGHT_DRIFT);
        // Each stretch of time gets its whole fall in one correction.
        let mut since = oldest.since;
        let mut correct_until = |until: Time, fall| {
            let until = until.min(now);
            if until >= since {
                self.due.push_back(Correction { since, until, by: duration(fall) });
                since = until + TimeDelta::from_nanos(1);
            }
        };
        let mut newest = oldest;
        self.limits.push(oldest.limit(fall));
        for it in &mut self.doubts {
            if it.since > covered || it.forgive(&self.samples) {
                break;
            }
            // A message on its way gets the corrections of both stretches. By halves, they add up to less than twice the fall.
            if it.shortfall() < fall / 2 {
                correct_until(until, fall);
                fall = it.shortfall();
            }
            newest = *it;
            self.limits.push(it.limit(fall));
            (it.used, until) = (it.used - fall, until.max(it.until));
            covered = covered.max(it.sample.left);
        }
        correct_until(until, fall);
        if covered >= self.unanswered_since {
            self.uses.iter_mut().for_each(|it| it.offset -= fall);
            if oldest.echoes < ENOUGH_ECHOES {
                self.standing = Some(Doubt { since: now, until: END_OF_TIME, ..newest });
            }
        }
        self.doubts.retain(|it| it.shortfall() > TOLERANCE);
        Some(oldest)
    }

    /// Gives up if the sender has been silent for too long, or its echoes after a sign of a pause. Returns whether it did.
    pub fn tick(&mut self, now: Time) -> bool {
        self.ticks_unheard += 1;
        let is_silent = now > self.silent_at && self.ticks_unheard >= SILENT_TICKS;
        if is_silent {
            (self.silent_at, self.ticks_unheard) = (now + PATIENCE, 0);
        }
        let gives_up = self.quick.as_mut().is_some_and(QuickHeartbeat::tick) || is_silent;
        if gives_up {
            self.correct_all(now);
        }
        gives_up
    }

    /// Corrects all that is unchecked. The check starts again with the next [bound](Self::use_bound).
    pub fn give_up(&mut self, now: Time) {
        self.named_until = Time::default();
        self.correct_all(now);
        self.uses.clear();
        self.standing = None;
    }

    fn correct_all(&mut self, now: Time) {
        let unanswered = self.unanswered();
        while !self.doubts.is_empty() {
            self.correct_oldest(now);
        }
        self.due.extend(unanswered);
        self.named_until = now;
    }

    /// The corrections to make if no more echoes come: for the deliveries in doubt, and for those that have had no echo.
    pub fn unchecked(&self) -> [Option<Correction>; 2] {
        let join = |all: Correction, it: Correction| Correction {
            since: all.since.min(it.since),
            until: all.until.max(it.until),
            by: all.by.max(it.by),
        };
        [self.doubts.iter().map(Doubt::correction).reduce(join), self.unanswered()]
    }

    fn unanswered(&self) -> Option<Correction> {
        let since = self.unanswered_since.max(self.named_until);
        let by = self.used_since(since)? - self.by_wall;
        (by > TOLERANCE).then(|| Correction { by: duration(by), ..Correction::of_all(since) })
    }

    pub fn correct(&mut self, correction: Correction) {
        self.due.push_back(correction);
    }

    pub fn take_limits(&mut self) -> Vec<(Bound, Time)> {
        std::mem::take(&mut self.limits)
    }

    pub fn take_correction(&mut self) -> Option<Correction> {
        self.due.pop_front()
    }
}
