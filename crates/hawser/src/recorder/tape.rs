//! The fixed memory that holds a connection's steps.

use std::collections::VecDeque;

use super::step::{PathStep, Step, Trace};

/// With three paths, these take 4.9 KB.
pub(super) const STEPS: usize = 64;

/// The last [`STEPS`] steps. It takes no memory before the first.
#[derive(Default)]
pub(super) struct Tape {
    steps: VecDeque<Step>,
    /// Each step's paths in turn.
    paths: VecDeque<PathStep>,
    /// The sum of the steps' lengths.
    ms: u64,
}

impl Tape {
    /// Adds a step. To make room it drops the oldest, unless that is within the last `keep_ms`: then it merges two.
    pub fn push(&mut self, step: Step, paths: &[PathStep], keep_ms: u64) {
        if self.steps.is_empty() {
            self.steps.reserve_exact(STEPS);
            self.paths.reserve_exact(STEPS * paths.len());
        }
        self.ms += u64::from(step.ms);
        if self.steps.len() == STEPS {
            let without_oldest = self.ms - u64::from(self.steps[0].ms);
            let gone = if without_oldest >= keep_ms {
                self.ms = without_oldest;
                0
            } else {
                self.merge_two(paths.len())
            };
            self.remove(gone, paths.len());
        }
        self.steps.push_back(step);
        self.paths.extend(paths);
    }

    /// Adds a step to the one before it, and returns its index. The middle of an outage goes first, since it shows
    /// nothing, and then the shortest.
    fn merge_two(&mut self, paths: usize) -> usize {
        let worth = |&index: &usize| {
            let [one, next] = [self.steps[index - 1], self.steps[index]];
            (one.down_ms < one.ms || next.down_ms < next.ms, one.ms.saturating_add(next.ms))
        };
        let index = (1..self.steps.len()).min_by_key(worth).expect("it has several steps");
        let next = self.steps[index];
        self.steps[index - 1].merge(next);
        for place in index * paths..(index + 1) * paths {
            let next = self.paths[place];
            self.paths[place - paths]
                .iter_mut()
                .zip(next)
                .for_each(|(one, next)| *one = one.merged(next));
        }
        index
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    fn remove(&mut self, index: usize, paths: usize) {
        self.steps.remove(index);
        self.paths.drain(index * paths..(index + 1) * paths);
    }

    pub fn trace(&self) -> Trace {
        let count = self.paths.len() / self.steps.len().max(1);
        let path = |index| self.paths.iter().copied().skip(index).step_by(count).collect();
        Trace { steps: self.steps.clone().into(), paths: (0..count).map(path).collect() }
    }
}

impl Trace {
    /// Merges steps until so many are left, or one.
    pub fn shorten(&mut self, steps: usize) {
        let of_step = |step| self.paths.iter().map(move |path| path[step]);
        let paths = (0..self.steps.len()).flat_map(of_step).collect();
        let mut tape = Tape { steps: self.steps.clone().into(), paths, ms: 0 };
        while tape.steps.len() > steps.max(1) {
            let gone = tape.merge_two(self.paths.len());
            tape.remove(gone, self.paths.len());
        }
        *self = tape.trace();
    }
}
