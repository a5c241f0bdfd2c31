//! Which of the messages that an application has been given still wait for the clock's check.
//!
//! The check speaks only when it finds a fault. So an application is also told up to which number it has got.

use std::collections::VecDeque;

use hawser_proto::{Deliveries, Epoch, Seq, Time, TimeDelta};

/// Messages wait in runs, and a run passes as a whole. A run lasts up to this long.
const RUN: TimeDelta = TimeDelta::from_millis(10);
/// While so many wait, the newest goes on growing.
const MOST_RUNS: usize = 256;

/// Those of one stream, in the epoch of its last message.
#[derive(Debug, Default)]
pub struct Checks {
    epoch: u64,
    /// The number after the highest that was handed over.
    end: Seq,
    runs: VecDeque<Run>,
}

#[derive(Debug)]
struct Run {
    /// When its first and its last message were handed over.
    first: Time,
    last: Time,
    lowest: Seq,
}

impl Checks {
    /// Takes note of a message that was handed over by `now`, and forgets those of other epochs.
    /// Note it in the `deliveries` afterwards, so that their reports never reach back into a run that has passed.
    pub fn note(&mut self, now: Time, epoch: Epoch, seq: Seq, deliveries: &mut Deliveries) {
        if epoch != self.epoch() {
            *self = Self { epoch: epoch.0, ..Self::default() };
        }
        self.end = self.end.max(Seq(seq.0 + 1));
        let is_full = self.runs.len() >= MOST_RUNS;
        match self.runs.back_mut().filter(|it| is_full || now - it.first < RUN) {
            Some(run) => (run.last, run.lowest) = (run.last.max(now), run.lowest.min(seq)),
            None => {
                self.runs.push_back(Run { first: now, last: now, lowest: seq });
                deliveries.cut(self.runs[0].first);
            }
        }
    }

    /// What was handed over of `epoch` before `until` is [checked](hawser_proto::Checked).
    pub fn pass(&mut self, epoch: Epoch, until: Time) {
        while epoch.0 == self.epoch && self.runs.pop_front_if(|it| it.last < until).is_some() {}
    }

    /// The epoch of the last message.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.epoch)
    }

    /// Each message so far with a lower number is checked.
    pub fn next(&self) -> Seq {
        self.runs.iter().map(|it| it.lowest).min().unwrap_or(self.end)
    }

    /// When the oldest message that still waits was handed over.
    pub fn waits_since(&self) -> Option<Time> {
        self.runs.front().map(|it| it.first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_message_is_checked_before_its_time_however_long_the_check_stalls() {
        let (mut checks, mut rng) = (Checks::default(), fastrand::Rng::with_seed(1));
        let at = |index: usize| Time::default() + TimeDelta::from_millis(3) * index as u64;
        let mut numbers = Vec::from_iter((0..6_000).map(Seq));
        numbers.sort_by_cached_key(|it| it.0 + rng.u64(..20));
        let mut passed = 0;
        for (index, &seq) in numbers.iter().enumerate() {
            checks.note(at(index), Epoch(1), seq, &mut Deliveries::default());
            if !(1_000..4_000).contains(&index) {
                passed = rng.usize(passed..=index);
            }
            checks.pass(Epoch(1), at(passed));
            checks.pass(Epoch(2), at(index + 1));
            assert!(numbers[passed..=index].iter().min() >= Some(&checks.next()));
            assert!(checks.runs.len() <= MOST_RUNS);
        }
        checks.pass(Epoch(1), at(6_000));
        assert_eq!((checks.next(), checks.waits_since()), (Seq(6_000), None));
    }
}
