//! Naming the messages that were delivered before the bound proved too generous.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_wire::{Seq, Time, TimeDelta};

use super::gaps::Gaps;
use super::queues::PATIENCE;
use crate::{DELIVERY_MARGIN, Epoch};

/// Messages are remembered in runs, and a run is named as a whole. A new run lasts up to this long.
const RUN: TimeDelta = TimeDelta::from_millis(10);
/// It ends sooner if the time left changes by this much. The messages that waited behind a loss are delivered
/// together, and only the first few are near their deadline.
const SLACK_STEP: TimeDelta = TimeDelta::from_micros(250);
/// The corrections that busy hosts cause are smaller than this, so more time left makes no difference.
const AMPLE_SLACK: TimeDelta = TimeDelta::from_millis(8);
/// With so many runs none ends sooner, which limits the memory.
const MANY_RUNS: usize = 768;
/// With a long deadline, the messages that are still valid take about so many runs.
const RUNS_PER_DEADLINE: u64 = 128;
/// Older runs are joined while they last less than their age divided by this. So their number grows only with
/// the logarithm of the epoch's age, and a correction can reach back to its start.
const AGE_PER_RUN: u64 = 4;
/// That is done after so many new runs.
const JOIN_EVERY: usize = 64;
/// Most corrections reach back less than this, so newer runs are not joined.
const RECENT: TimeDelta = TimeDelta::from_millis(1_250);

/// So many of the ranges that corrections have named are kept.
const MOST_NAMED: usize = 256;

/// This end's clock may have stood still, or a claim about it was false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Correction {
    /// What was delivered before this time is not affected.
    pub since: Time,
    /// Nor is what is delivered after this time.
    pub until: Time,
    /// Every other `valid_until` that has been given may be too late by this much.
    pub by: TimeDelta,
}

impl Correction {
    /// It names every delivery from this time on.
    pub fn of_all(since: Time) -> Self {
        Self { since, until: Time::from_nanos(u64::MAX), by: TimeDelta::from_nanos(u64::MAX) }
    }

    /// Whether no sample limits it, as when the sender was not heard again.
    pub(crate) fn is_unbounded(self) -> bool {
        self.by.as_nanos() == u64::MAX
    }
}

/// The messages of one stream that a driver has delivered to its application.
#[derive(Debug, Default)]
pub struct Deliveries {
    epoch: Option<Epoch>,
    runs: Vec<Run>,
    /// With so many runs, the old ones are joined.
    join_at: usize,
    /// The most time that one of this epoch had left. A suspension can make a message late for that long.
    most_slack: TimeDelta,
    /// How many messages have been named for the first time, since that was last asked.
    newly_named: u64,
    /// The number after this epoch's highest, and whether a lower one has come later.
    next: Seq,
    is_unordered: bool,
    gaps: Gaps,
    /// See [`Self::cut`].
    is_cut: bool,
    unchecked_since: Time,
    /// Ranges in which every delivered message has been counted, also of earlier epochs. Oldest first.
    named: VecDeque<(Epoch, Range<Seq>)>,
}

#[derive(Debug)]
struct Run {
    /// When its first and its last message were delivered.
    first: Time,
    last: Time,
    numbers: Range<Seq>,
    /// How many of those are its own, and have not been named. The others were lost, or are counted elsewhere.
    unnamed: u64,
    /// The least time that any of them had left.
    slack: TimeDelta,
    follows_cut: bool,
}

impl Run {
    fn has_about(&self, slack: TimeDelta) -> bool {
        let [own, other] = [self.slack, slack].map(|it| it.min(AMPLE_SLACK));
        own.max(other) - own.min(other) < SLACK_STEP
    }

    fn append(&mut self, next: &Self) {
        (self.last, self.slack) = (next.last, self.slack.min(next.slack));
        self.numbers = span(&self.numbers, &next.numbers);
        self.unnamed += next.unnamed;
    }
}

impl Deliveries {
    /// Takes note of a message that was delivered by `now`, and forgets those of other epochs.
    pub fn note(&mut self, now: Time, epoch: Epoch, seq: Seq, valid_until: Time) {
        self.enter(epoch);
        let follows_cut = std::mem::take(&mut self.is_cut);
        if seq < self.next {
            self.is_unordered = true;
            take_out(&mut self.named, epoch, &(seq..Seq(seq.0 + 1)));
        }
        self.next = self.next.max(Seq(seq.0 + 1));
        let (numbers, slack) = (seq..Seq(seq.0 + 1), valid_until - now);
        self.gaps.fill(numbers.clone());
        let new = Run { first: now, last: now, numbers, unnamed: 1, slack, follows_cut };
        self.most_slack = self.most_slack.max(slack);
        let length = self.run_length();
        let is_full = self.runs.len() >= MANY_RUNS;
        let goes_on = |run: &&mut Run| {
            !follows_cut && now - run.first < length && (is_full || run.has_about(slack))
        };
        match self.runs.last_mut().filter(goes_on) {
            Some(run) => run.append(&new),
            None => self.runs.push(new),
        }
        if self.runs.len() > self.join_at {
            self.join_old_runs(now);
        }
    }

    /// The same for `count` of these `numbers`, which were delivered `during` this time with no known time left.
    pub fn note_all(&mut self, during: Range<Time>, epoch: Epoch, numbers: Range<Seq>, count: u64) {
        self.enter(epoch);
        self.gaps.fill(numbers.clone());
        let (first, last) = (during.start, during.end);
        self.runs.push(Run {
            first,
            last,
            numbers,
            unnamed: count,
            slack: TimeDelta::ZERO,
            follows_cut: false,
        });
        if self.runs.len() > self.join_at {
            self.join_old_runs(last);
        }
    }

    /// Takes note that the application has been told that these were lost or late. Until then no range spans them.
    pub fn note_missed(&mut self, epoch: Epoch, numbers: Range<Seq>) {
        if self.epoch == Some(epoch) {
            self.gaps.fill(numbers);
        }
    }

    /// The application may be told that all is checked up to the next message. So no run spans that point until the
    /// check has passed it. The oldest message that waits for the check was delivered at `unchecked_since`.
    pub fn cut(&mut self, unchecked_since: Time) {
        (self.is_cut, self.unchecked_since) = (true, unchecked_since);
    }

    fn run_length(&self) -> TimeDelta {
        RUN.max(self.most_slack / RUNS_PER_DEADLINE)
    }

    fn enter(&mut self, epoch: Epoch) {
        if self.epoch != Some(epoch) {
            let named = std::mem::take(&mut self.named);
            *self = Self { epoch: Some(epoch), named, ..Self::default() };
        }
    }

    fn join_old_runs(&mut self, now: Time) {
        let (recent, is_full) = (RECENT.max(self.most_slack), self.runs.len() >= MANY_RUNS / 2);
        let length = self.run_length();
        self.runs.dedup_by(|next, run| {
            let age = now - next.last;
            let joins = age > recent && next.last - run.first < age / AGE_PER_RUN;
            // A small correction after a long wait for an echo must not name a whole run for one message.
            let joins =
                joins && ((is_full && age > recent + PATIENCE) || run.has_about(next.slack));
            let is_one_run =
                next.last - run.first < length && (is_full || run.has_about(next.slack));
            let joins = if next.follows_cut {
                next.first < self.unchecked_since && (joins || is_one_run)
            } else {
                joins
            };
            if joins {
                run.append(next);
            }
            joins
        });
        self.join_at = self.runs.len() + JOIN_EVERY;
    }

    /// Ranges with every message that may have been late, given this correction and the earlier ones.
    /// They may also have numbers that were on time, or reported as lost, or named before.
    pub fn correct(&mut self, correction: Correction) -> Vec<(Epoch, Range<Seq>)> {
        let Correction { since, until, by } = correction;
        let Some(epoch) = self.epoch else { return Vec::new() };
        let (mut late, mut was_late) = (Vec::<(Epoch, Range<Seq>)>::new(), false);
        self.runs.retain_mut(|run| {
            let by = if run.last >= since && run.first <= until { by } else { TimeDelta::ZERO };
            // A further error within the margin is never corrected, so that much must be left.
            let is_late = by > TimeDelta::ZERO && run.slack - DELIVERY_MARGIN < by;
            match late.last_mut().filter(|(_, it)| was_late || run.numbers.start <= it.end) {
                _ if !is_late => {}
                Some((_, range)) => *range = span(range, &run.numbers),
                None => late.push((epoch, run.numbers.clone())),
            }
            (run.slack, was_late) = (run.slack - by, is_late);
            self.newly_named += if is_late { run.unnamed } else { 0 };
            !is_late
        });
        let mut named = VecDeque::from(late.clone());
        // Out of order, a range can span messages that have not been counted.
        for run in self.runs.iter().filter(|_| self.is_unordered) {
            take_out(&mut named, epoch, &run.numbers);
        }
        self.named.extend(named);
        self.named.drain(..self.named.len().saturating_sub(MOST_NAMED));
        late.into_iter().flat_map(|it| self.gaps.cut_out_of(it.1)).map(|it| (epoch, it)).collect()
    }

    /// Takes note that a message which was [noted](Self::note) has been named as late for another reason.
    pub fn name(&mut self, epoch: Epoch, seq: Seq) {
        if self.named.iter().any(|it| it.0 == epoch && it.1.contains(&seq)) {
            return;
        }
        if self.epoch != Some(epoch) {
            self.newly_named += 1;
        } else if let Some(run) =
            self.runs.iter_mut().rfind(|it| it.numbers.contains(&seq) && it.unnamed > 0)
        {
            (run.unnamed, self.newly_named) = (run.unnamed - 1, self.newly_named + 1);
        }
    }

    /// How many messages have been named for the first time since the last call. Reports may overlap, so a
    /// counter must add this, and not their lengths.
    pub fn take_newly_named(&mut self) -> u64 {
        std::mem::take(&mut self.newly_named)
    }
}

fn take_out(ranges: &mut VecDeque<(Epoch, Range<Seq>)>, epoch: Epoch, numbers: &Range<Seq>) {
    let overlaps = |it: &(Epoch, Range<Seq>)| {
        it.0 == epoch && it.1.start < numbers.end && numbers.start < it.1.end
    };
    while let Some((_, range)) = ranges.iter().position(overlaps).and_then(|it| ranges.remove(it)) {
        let rest = [range.start..numbers.start, numbers.end..range.end];
        ranges.extend(rest.into_iter().filter(|it| !it.is_empty()).map(|it| (epoch, it)));
    }
    ranges.drain(..ranges.len().saturating_sub(MOST_NAMED));
}

fn span(one: &Range<Seq>, other: &Range<Seq>) -> Range<Seq> {
    one.start.min(other.start)..one.end.max(other.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch(2);

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    /// A message every 10 ms, with so many ms left.
    fn delivered(count: u64, slack: impl Fn(u64) -> u64) -> Deliveries {
        let mut deliveries = Deliveries::default();
        for seq in 0..count {
            deliveries.note(at(10 * seq), EPOCH, Seq(seq), at(10 * seq + slack(seq)));
        }
        deliveries
    }

    #[test]
    fn a_message_is_named_once_when_the_corrections_since_it_have_used_up_its_time() {
        let mut deliveries = Deliveries::default();
        deliveries.note(at(1_000), Epoch(1), Seq(9), at(1_001));
        for (seq, time, slack) in [(0, 0, 1), (1, 1_000, 15), (2, 1_100, 5), (3, 1_200, 50)] {
            deliveries.note(at(time), EPOCH, Seq(seq), at(time + slack));
        }
        let correction =
            Correction { since: at(900), until: at(1_200), by: TimeDelta::from_millis(10) };
        assert_eq!(deliveries.correct(correction), [(EPOCH, Seq(2)..Seq(3))]);
        assert_eq!(deliveries.correct(correction), [(EPOCH, Seq(1)..Seq(2))]);
        assert_eq!(deliveries.correct(correction), []);
    }

    #[test]
    fn an_unordered_message_that_is_named_again_in_the_next_epoch_is_counted_once() {
        let mut deliveries = Deliveries::default();
        [1, 0, 2].into_iter().for_each(|seq| deliveries.note(at(0), EPOCH, Seq(seq), at(1)));
        deliveries.correct(Correction::of_all(at(0)));
        // The next range spans a message that comes only after it.
        [5, 3].into_iter().for_each(|seq| deliveries.note(at(10), EPOCH, Seq(seq), at(11)));
        deliveries.correct(Correction::of_all(at(10)));
        deliveries.note(at(20), EPOCH, Seq(4), at(21));
        assert_eq!(deliveries.take_newly_named(), 5);
        deliveries.note(at(30), Epoch(3), Seq(0), at(90));
        for (seq, count) in [(1, 0), (4, 1)] {
            deliveries.name(EPOCH, Seq(seq));
            assert_eq!(deliveries.take_newly_named(), count, "message {seq}");
        }
    }

    #[test]
    fn the_messages_between_two_late_ones_are_not_named() {
        let mut deliveries = delivered(80, |seq| if seq % 50 == 10 { 1 } else { 40 });
        let correction = Correction { since: at(0), until: at(800), by: TimeDelta::from_millis(2) };
        let late = [(EPOCH, Seq(10)..Seq(11)), (EPOCH, Seq(60)..Seq(61))];
        assert_eq!(deliveries.correct(correction), late);
    }

    #[test]
    fn of_the_messages_that_waited_behind_a_loss_only_the_oldest_are_named() {
        let mut deliveries = Deliveries::default();
        (1..35).for_each(|seq| deliveries.note(at(0), EPOCH, Seq(seq), at(seq)));
        let correction = Correction { since: at(0), until: at(0), by: TimeDelta::from_millis(2) };
        assert_eq!(deliveries.correct(correction), [(EPOCH, Seq(1)..Seq(3))]);
        assert_eq!(deliveries.correct(correction), [(EPOCH, Seq(3)..Seq(5))]);
    }

    #[test]
    fn a_time_left_that_always_changes_takes_little_memory_and_hides_no_message() {
        let mut deliveries = Deliveries::default();
        for seq in 0..100_000 {
            deliveries.note(at(seq / 20), EPOCH, Seq(seq), at(seq / 20 + 1 + seq % 2 * 30));
            assert!(deliveries.runs.len() <= 1_024);
        }
        let by = TimeDelta::from_millis(1);
        let late = deliveries.correct(Correction { since: at(0), until: at(5_000), by });
        assert!((0..100_000).step_by(2).all(|seq| late.iter().any(|it| it.1.contains(&Seq(seq)))));
    }

    #[test]
    fn cuts_that_the_check_has_passed_take_no_memory_under_a_long_deadline() {
        let mut deliveries = Deliveries::default();
        for seq in 10..20_000 {
            deliveries.cut(at(10 * seq - 100));
            deliveries.note(at(10 * seq), EPOCH, Seq(seq), at(10 * seq + 60_000));
            assert!(deliveries.runs.len() < 256);
        }
    }

    #[test]
    fn a_message_is_remembered_for_as_long_as_it_is_valid() {
        let by = TimeDelta::from_nanos(u64::MAX);
        let correction = Correction { since: at(20_000), until: at(30_000), by };
        let [(_, late)] = &delivered(3_000, |_| 10_000).correct(correction)[..] else { panic!() };
        assert!((1_990..=2_000).contains(&late.start.0) && late.end == Seq(3_000), "{late:?}");
    }

    #[test]
    fn a_correction_reaches_back_for_hours_in_little_memory() {
        let mut deliveries = delivered(1_000_000, |_| 40);
        assert!(deliveries.runs.len() < 256, "{}", deliveries.runs.len());
        let correction =
            Correction { since: at(50), until: at(60), by: TimeDelta::from_millis(41) };
        assert!(deliveries.correct(correction)[0].1.contains(&Seq(5)));
    }
}
