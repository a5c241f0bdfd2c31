//! The last resort: naming the messages that were handed over before the bound proved too generous.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_wire::{Seq, Time, TimeDelta};

use crate::Epoch;

/// Messages are remembered in runs of at least this duration, and a run is named as a whole.
const RUN: TimeDelta = TimeDelta::from_millis(50);
/// A correction can come four seconds after a fall of the floor, and reach back to two before it.
const MAX_RUNS: usize = 128;

/// This end's clock may have stood still, or a claim about it was false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Correction {
    /// What was handed over before this time is not affected.
    pub since: Time,
    /// Nor is what is handed over after this time, since its age was judged by the lower floor.
    pub until: Time,
    /// Every other `valid_until` that has been given may be too late by this much.
    pub by: TimeDelta,
}

/// The messages of one stream that a driver has lately handed to its application.
#[derive(Debug, Default)]
pub struct HandedOver {
    epoch: Option<Epoch>,
    runs: VecDeque<Run>,
    /// The most time that one of this epoch had left. A suspension can make a message late for that long, so the
    /// runs must reach back as far.
    most_slack: TimeDelta,
}

#[derive(Debug)]
struct Run {
    during: Range<Time>,
    numbers: Range<Seq>,
    /// The least time that any of them had left.
    slack: TimeDelta,
}

impl HandedOver {
    /// Takes note of a message that was handed over by `now`, and forgets those of other epochs.
    pub fn note(&mut self, now: Time, epoch: Epoch, seq: Seq, valid_until: Time) {
        if self.epoch.replace(epoch) != Some(epoch) {
            self.runs.clear();
            self.most_slack = TimeDelta::ZERO;
        }
        let (numbers, slack) = (seq..Seq(seq.0 + 1), valid_until - now);
        self.most_slack = self.most_slack.max(slack);
        if let Some(run) = self.runs.back_mut().filter(|run| now < run.during.end) {
            (run.numbers, run.slack) = (span(&run.numbers, &numbers), run.slack.min(slack));
            return;
        }
        if self.runs.len() == MAX_RUNS {
            self.runs.pop_front();
        }
        let during = now..now + RUN.max(self.most_slack / (MAX_RUNS as u64 - 1));
        self.runs.push_back(Run { during, numbers, slack });
    }

    /// A range with every message that may have been late, given this correction and the earlier ones.
    /// It may also have numbers that were on time, or lost.
    pub fn correct(&mut self, correction: Correction) -> Option<(Epoch, Range<Seq>)> {
        let Correction { since, until, by } = correction;
        let mut late: Option<Range<Seq>> = None;
        self.runs.retain_mut(|run| {
            let is_affected = run.during.end > since && run.during.start <= until;
            let by = if is_affected { by } else { TimeDelta::ZERO };
            let is_late = run.slack < by;
            if is_late {
                late = Some(span(late.as_ref().unwrap_or(&run.numbers), &run.numbers));
            }
            run.slack = run.slack - by;
            !is_late
        });
        self.epoch.zip(late)
    }
}

fn span(one: &Range<Seq>, other: &Range<Seq>) -> Range<Seq> {
    one.start.min(other.start)..one.end.max(other.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    #[test]
    fn a_message_is_named_once_when_the_corrections_since_it_have_used_up_its_time() {
        let (mut handed, epoch) = (HandedOver::default(), Epoch(2));
        handed.note(at(1_000), Epoch(1), Seq(9), at(1_001));
        for (seq, time, slack) in [(0, 0, 1), (1, 1_000, 15), (2, 1_100, 5), (3, 1_200, 50)] {
            handed.note(at(time), epoch, Seq(seq), at(time + slack));
        }
        let correction =
            Correction { since: at(900), until: at(1_200), by: TimeDelta::from_millis(10) };
        assert_eq!(handed.correct(correction), Some((epoch, Seq(2)..Seq(3))));
        assert_eq!(handed.correct(correction), Some((epoch, Seq(1)..Seq(2))));
        assert_eq!(handed.correct(correction), None);
    }

    #[test]
    fn a_message_is_remembered_for_as_long_as_it_is_valid() {
        let (mut handed, epoch) = (HandedOver::default(), Epoch(1));
        for seq in 0..3_000 {
            handed.note(at(10 * seq), epoch, Seq(seq), at(10 * seq + 10_000));
        }
        let by = TimeDelta::from_nanos(u64::MAX);
        let correction = Correction { since: at(20_000), until: at(30_000), by };
        let (_, late) = handed.correct(correction).unwrap();
        assert!((1_990..=2_000).contains(&late.start.0) && late.end == Seq(3_000), "{late:?}");
    }
}
