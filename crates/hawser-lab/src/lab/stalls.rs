//! When a machine, or the network between two machines, held something up.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use hawser_sim::time::{Nanos, as_millis};

/// The stalls of one machine, or of the link from one to another. They are in order, and do not overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stalls(Vec<Stall>);

/// One or more delays that overlap. Times are the scenario's, on the clock of the host that saw them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// When the first began.
    pub from: Nanos,
    /// When the last ended.
    pub until: Nanos,
    /// The longest of them.
    pub length: Nanos,
}

impl Stall {
    /// The send times of the messages that it strikes: those that may have been on their way, and those of
    /// as long again after it, while the queues that it has filled drain.
    pub fn strikes(self, deadline: Nanos) -> Range<Nanos> {
        self.from.saturating_sub(deadline)..self.until + self.length
    }
}

impl Stalls {
    /// Notes a delay of `length` that ended at `until`, if it is longer than `threshold`.
    pub fn note(&mut self, until: Nanos, length: Nanos, threshold: Nanos) {
        if length > threshold {
            self.add(Stall { from: until.saturating_sub(length), until, length });
        }
    }

    /// Adds those of another thread on the same host.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|stall| self.add(stall));
    }

    /// Each of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = Stall> {
        self.0.iter().copied()
    }

    fn add(&mut self, new: Stall) {
        let first = self.0.partition_point(|it| it.until < new.from);
        let end = self.0.partition_point(|it| it.from <= new.until);
        let joined = self.0[first..end].iter().fold(new, |a, b| Stall {
            from: a.from.min(b.from),
            until: a.until.max(b.until),
            length: a.length.max(b.length),
        });
        self.0.splice(first..end, [joined]);
    }
}

/// The stalls of one machine or link, in sum.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StallTotals {
    /// How many there were.
    pub count: usize,
    /// The longest.
    pub longest_ms: f64,
    /// The share of the time in which they strike a message.
    pub struck: f64,
}

impl StallTotals {
    /// For messages with this `deadline`, in a run of this `length`.
    pub(super) fn new(stalls: &Stalls, deadline: Nanos, length: Nanos) -> Self {
        let (mut struck, mut counted_until) = (0, 0);
        for times in stalls.iter().map(|stall| stall.strikes(deadline)) {
            struck += times.end.min(length).saturating_sub(times.start.max(counted_until));
            counted_until = times.end.max(counted_until);
        }
        Self {
            count: stalls.0.len(),
            longest_ms: as_millis(stalls.iter().map(|it| it.length).max().unwrap_or(0)),
            struck: struck as f64 / length.max(1) as f64,
        }
    }
}

impl fmt::Display for StallTotals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, longest_ms, struck } = self;
        write!(f, "{count} stalls of up to {longest_ms:.0} ms strike {:.1}%", struck * 100.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_that_overlap_are_one_stall_whose_aftermath_is_that_of_the_longest() {
        let (mut stalls, mut other) = <(Stalls, Stalls)>::default();
        [(100, 5), (210, 10), (230, 10), (900, 6)].iter().for_each(|it| stalls.note(it.0, it.1, 5));
        other.note(222, 14, 5);
        stalls.merge(&other);
        assert_eq!(Vec::from_iter(stalls.iter().map(|it| it.strikes(60))), [140..244, 834..906]);
        assert_eq!(StallTotals::new(&stalls, 60, 900).struck, 170.0 / 900.0);
    }
}
