//! Where a receive stream's reader settles its messages.

use std::collections::VecDeque;

use hawser_proto::{Epoch, Seq};

use crate::ring::Miss;
use crate::runtime::Outcomes;
use crate::stats::Failures;

#[derive(Debug)]
pub(super) enum Account {
    /// The worker reads it here.
    Linked(Outcomes, Failures),
    /// The service keeps it. These are the misses that have not been written into the ring yet.
    Attached(VecDeque<Miss>),
}

impl Default for Account {
    fn default() -> Self {
        Self::Linked(Outcomes::default(), Failures::default())
    }
}

impl Account {
    pub fn outcomes(&mut self) -> Option<&mut Outcomes> {
        if let Self::Linked(outcomes, _) = self { Some(outcomes) } else { None }
    }

    pub fn failures(&self) -> Failures {
        if let Self::Linked(_, failures) = self { *failures } else { Failures::default() }
    }

    /// The message waits no longer. It counts as taken, unless it is also [missed](Self::miss).
    pub fn settle(&mut self, epoch: Epoch, seq: Seq) {
        self.outcomes().map(|it| it.settle(epoch, seq));
    }

    pub fn miss(&mut self, miss: Miss) {
        match self {
            Self::Linked(outcomes, failures) => {
                let count = miss.late.unwrap_or(miss.numbers.end.0 - miss.numbers.start.0);
                *if miss.late.is_some() { &mut failures.late } else { &mut failures.lost } += count;
                outcomes.miss(miss.epoch, count);
            }
            Self::Attached(untold) => {
                let goes_on = |it: &&mut Miss| {
                    (it.epoch, it.numbers.end, it.late.or(miss.late))
                        == (miss.epoch, miss.numbers.start, None)
                };
                match untold.back_mut().filter(goes_on) {
                    Some(last) => last.numbers.end = miss.numbers.end,
                    None => untold.push_back(miss),
                }
            }
        }
    }

    /// Gives the untold misses to `write`, until that has no room. Returns whether it took all.
    pub fn tell(&mut self, mut write: impl FnMut(&Miss) -> bool) -> bool {
        let Self::Attached(untold) = self else { return true };
        while untold.pop_front_if(|it| write(it)).is_some() {}
        untold.is_empty()
    }
}
