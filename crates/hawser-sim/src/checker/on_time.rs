//! The messages that have been counted as on time. A `late` report can come long after, and makes each a miss.

use std::collections::BTreeMap;

/// The most ranges that are remembered. A miss or a new slot of the timeline starts one.
const MAX_RANGES: usize = 4_096;

/// Where a message has been counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Counted {
    pub slot: usize,
    pub is_left_out: bool,
}

/// Ranges of indices: the first, one past the last, and where they were counted.
#[derive(Debug, Default)]
pub(super) struct OnTime(BTreeMap<u64, (u64, Counted)>);

impl OnTime {
    /// `index` is above all earlier ones.
    pub fn push(&mut self, index: u64, counted: Counted) {
        match self.0.values_mut().next_back().filter(|last| **last == (index, counted)) {
            Some((end, _)) => *end += 1,
            None => _ = self.0.insert(index, (index + 1, counted)),
        }
        if self.0.len() > MAX_RANGES {
            self.0.pop_first();
        }
    }

    pub fn remove(&mut self, index: u64) -> Option<Counted> {
        let (&start, &(end, counted)) = self.0.range(..=index).next_back()?;
        if index >= end {
            return None;
        }
        self.0.remove(&start);
        let rest = [start..index, index + 1..end].into_iter().filter(|it| !it.is_empty());
        self.0.extend(rest.map(|it| (it.start, (it.end, counted))));
        Some(counted)
    }
}
