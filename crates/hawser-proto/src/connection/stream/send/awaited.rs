//! The numbers that a forwarder has passed over, since their messages have yet to reach it.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_wire::{Seq, Time};

/// Beyond so many gaps, the oldest is given up.
const MAX_GAPS: usize = 8_192;

#[derive(Default)]
pub struct Awaited {
    /// By the first number of each gap: one past its last, and its deadline.
    gaps: BTreeMap<Seq, (Seq, Time)>,
    given_up: u64,
}

impl Awaited {
    pub fn add(&mut self, numbers: Range<Seq>, until: Time) {
        if !numbers.is_empty() {
            self.gaps.insert(numbers.start, (numbers.end, until));
        }
        if self.gaps.len() > MAX_GAPS {
            self.give_up_oldest();
        }
    }

    /// Returns whether it was awaited.
    pub fn remove(&mut self, seq: Seq) -> bool {
        let gap = self.gaps.range(..=seq).next_back().filter(|(_, (end, _))| seq < *end);
        let Some((&start, &(end, until))) = gap else { return false };
        self.gaps.remove(&start);
        self.add(start..seq, until);
        self.add(Seq(seq.0 + 1)..end, until);
        true
    }

    pub fn first(&self) -> Option<Seq> {
        self.gaps.keys().next().copied()
    }

    /// Gives up those that are past their deadline. Returns how many it has given up since the last call.
    pub fn expire(&mut self, now: Time) -> u64 {
        while self.gaps.values().next().is_some_and(|&(_, until)| until <= now) {
            self.give_up_oldest();
        }
        std::mem::take(&mut self.given_up)
    }

    /// Returns whether any was awaited.
    pub fn give_up_before(&mut self, limit: Seq) -> bool {
        let before = self.given_up;
        while let Some(gap) = self.gaps.first_entry().filter(|it| *it.key() < limit) {
            let (start, (end, until)) = gap.remove_entry();
            self.given_up += end.min(limit).0 - start.0;
            self.add(limit..end, until);
        }
        self.given_up > before
    }

    fn give_up_oldest(&mut self) {
        self.given_up += self.gaps.pop_first().map_or(0, |(start, (end, _))| end.0 - start.0);
    }
}
