//! Which numbers of an epoch a ring's programs have been given, or told of.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_proto::{Epoch, Seq};

/// The service and the program each keep one.
pub struct Tally {
    /// The epoch.
    pub epoch: Epoch,
    /// Every number before this is accounted for.
    pub next: Seq,
    /// So are these ranges of an unordered stream, each by its start and its end.
    pub beyond: BTreeMap<Seq, Seq>,
}

impl Tally {
    /// One that has the numbers before `next`.
    pub fn new(epoch: Epoch, next: Seq) -> Self {
        Self { epoch, next, beyond: BTreeMap::new() }
    }

    /// Accounts for these too.
    pub fn add(&mut self, Range { start, mut end }: Range<Seq>) {
        while let Some((&first, &last)) = self.beyond.range(start..=end).next() {
            self.beyond.remove(&first);
            end = end.max(last);
        }
        match self.beyond.range_mut(..start).next_back() {
            _ if start <= self.next => self.next = self.next.max(end),
            Some((_, before)) if *before >= start => *before = end.max(*before),
            _ => _ = self.beyond.insert(start, end),
        }
    }
}
