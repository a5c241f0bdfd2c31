//! When a machine, or the network between two machines, held something up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use hawser_sim::time::{MILLI, Nanos, SECOND, as_millis};

/// An extra delay above this counts as a stall.
pub const STALL: Nanos = 5 * MILLI;
/// A stall also strikes the messages that were sent this long before it, and were still on their way.
const IN_FLIGHT: Nanos = 60 * MILLI;

/// The longest stall that struck each second of the scenario, for the seconds that had any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stalls(BTreeMap<u64, Nanos>);

impl Stalls {
    /// Notes a delay of `length` that ended at the scenario's time `end`, if it is a stall.
    pub fn note(&mut self, end: Nanos, length: Nanos) {
        if length > STALL {
            seconds_struck(end, length).for_each(|second| self.raise(second, length));
        }
    }

    /// Adds those of another thread or host.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&second, &length)| self.raise(second, length));
    }

    /// The longest in `second`, or zero.
    pub fn at(&self, second: u64) -> Nanos {
        self.0.get(&second).copied().unwrap_or(0)
    }

    /// The longest of all, or zero.
    pub fn longest(&self) -> Nanos {
        self.0.values().copied().max().unwrap_or(0)
    }

    /// In milliseconds, by second.
    pub fn in_millis(&self) -> BTreeMap<u64, f64> {
        self.0.iter().map(|(&second, &length)| (second, as_millis(length))).collect()
    }

    fn raise(&mut self, second: u64, length: Nanos) {
        let longest = self.0.entry(second).or_default();
        *longest = length.max(*longest);
    }
}

/// The seconds whose messages may have met something that lasted for `length`, until `end`.
pub fn seconds_struck(end: Nanos, length: Nanos) -> impl Iterator<Item = u64> {
    end.saturating_sub(length + IN_FLIGHT) / SECOND..=end / SECOND
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_marks_every_second_whose_messages_it_can_have_struck() {
        let mut stalls = Stalls::default();
        stalls.note(500 * MILLI, STALL);
        stalls.note(2_030 * MILLI, 10 * MILLI);
        stalls.note(6_500 * MILLI, 2 * SECOND);
        stalls.note(6_700 * MILLI, 20 * MILLI);
        let expected = [(1, 10.0), (2, 10.0), (4, 2e3), (5, 2e3), (6, 2e3)];
        assert_eq!(stalls.in_millis(), expected.into());
    }
}
