//! Which of a stream's messages missed, for a driver that judges each one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The messages that were not simply on time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Those that were not delivered within the deadline, whether left out or not.
    pub missed: Indices,
    /// Those that were sent while one of the stream's own ends was down, until delivery resumed.
    pub left_out: Indices,
}

/// A set of messages, as ascending ranges of their indices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indices(Vec<(u64, u64)>);

impl Indices {
    /// Adds an index that it does not have yet. That is cheap near the end.
    pub fn insert(&mut self, index: u64) {
        let after = self.0.partition_point(|&(start, _)| start < index);
        match self.0[..after].last_mut().filter(|(_, end)| *end == index) {
            Some((_, end)) => *end += 1,
            None => self.0.insert(after, (index, index + 1)),
        }
    }

    /// The ranges, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(|&(start, end)| start..end)
    }
}

impl FromIterator<u64> for Indices {
    fn from_iter<T: IntoIterator<Item = u64>>(indices: T) -> Self {
        let mut set = Self::default();
        indices.into_iter().for_each(|index| set.insert(index));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_that_comes_late_takes_its_place() {
        let set = Indices::from_iter([3, 4, 9, 1, 7, 5]);
        assert_eq!(Vec::from_iter(set.ranges()), [1..2, 3..6, 7..8, 9..10]);
    }
}
