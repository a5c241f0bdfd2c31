//! Sparse repairs at a given ratio. A sender and a relay schedule them in the same way.

use std::ops::Range;

use hawser_wire::Time;

use super::labels::Ring;
use super::{Branches, EncodingWindow, Interleaver, Labels, NEVER, Shape, Symbol, Symbols};

/// A ratio of one packet for each symbol, as an integer. Each degree divides it.
pub(crate) const ONE: i32 = 6 << 16;

/// A symbol is small if it is at most this share of the usual length.
const SMALL_SHARE: f64 = 0.25;
/// The usual length is the longest recent one. It shrinks by this factor with each symbol.
const USUAL_LEN_DECAY: f64 = 0.99;

/// A ratio in parts of [`ONE`]. Only zero becomes zero.
pub(crate) fn fixed(ratio: f64) -> i32 {
    (ratio * f64::from(ONE)).ceil() as i32
}

/// Chooses the branches for each symbol.
#[derive(Default)]
pub(crate) struct SparseCredit {
    /// Repairs that the ratio allows and that no symbol has taken yet.
    credit: i32,
    /// For each degree, which of its branches got the last symbol.
    turns: [u8; 3],
}

impl SparseCredit {
    /// The next symbol's branches, for `ratio` repairs for each symbol.
    #[inline]
    pub fn branches(&mut self, ratio: i32) -> Branches {
        // A repair of degree d costs each of its symbols 1/d. Each symbol gets the lowest degree
        // that the credit allows, so a ratio between two degrees gives some symbols each.
        self.credit = (self.credit + ratio).min((ratio + 2 * ONE - 1) / ONE * ONE);
        let (mut left, mut branches) = (ratio, 0);
        while left > 0 {
            let degree = match (left, self.credit) {
                (left, credit) if left * 2 > ONE && credit >= ONE => 1,
                (left, credit) if left * 3 > ONE && credit * 2 >= ONE => 2,
                (_, credit) if credit * 3 >= ONE => 3,
                _ => break,
            };
            let Shape(shape) =
                Shape::SPARSE[if degree == 1 && left < ratio { 3 } else { degree - 1 }];
            let turn = &mut self.turns[degree - 1];
            *turn = if usize::from(*turn) + 1 == degree { 0 } else { *turn + 1 };
            branches |= 1 << (shape.trailing_zeros() + u32::from(*turn));
            self.credit -= [ONE, ONE / 2, ONE / 3][degree - 1];
            left -= ONE;
        }
        branches
    }
}

/// The sparse repairs of symbols that come in any order, and with gaps, as at a relay.
pub struct SparseRepairs {
    /// These three number the symbols in the order in which they came.
    interleaver: Interleaver,
    labels: Labels,
    numbers: Ring<u64>,
    credit: SparseCredit,
}

impl Default for SparseRepairs {
    fn default() -> Self {
        let (interleaver, numbers, credit) = Default::default();
        Self { interleaver, labels: Labels::new(0), numbers, credit }
    }
}

impl SparseRepairs {
    /// Queues a symbol, for `ratio` repairs for each symbol.
    pub fn push(&mut self, symbol: Symbol, ratio: f64, window: EncodingWindow) {
        self.retire_before((self.labels.numbers().end + 1).saturating_sub(Labels::CAPACITY));
        let places = self.labels.numbers();
        self.numbers.push(places.clone(), symbol.number);
        self.labels.push(symbol.sent_at, 0);
        self.interleaver.push(&self.labels, places.end, self.credit.branches(fixed(ratio)));
        self.interleaver.space_out(&self.labels, &window);
    }

    /// When the next repair is due.
    pub fn due(&self, window: EncodingWindow) -> Option<Time> {
        Some(self.interleaver.due(Shape::ALL, &self.labels, &window)).filter(|&due| due != NEVER)
    }

    /// Drops the oldest symbols, as far as they were sent before `since`.
    pub fn expire(&mut self, since: Time) {
        self.retire_before(self.labels.first_live(since));
    }

    fn retire_before(&mut self, first: u64) {
        if first > self.labels.numbers().start {
            self.interleaver.expire(Branches::MAX, |place| place < first);
            self.labels.retire_before(first);
        }
    }

    /// Moves the symbols of a repair into `runs`, ascending, if one is due by the end of `times`. None was sent before
    /// its start. Returns whether one was due.
    pub fn pop(
        &mut self,
        times: Range<Time>,
        window: EncodingWindow,
        runs: &mut Vec<Range<u64>>,
    ) -> bool {
        let (mut places, context) = (Symbols::new(), (&self.labels, &window));
        let mut shapes = self.interleaver.shapes(Shape::ALL);
        let is_due = shapes.any(|it| self.interleaver.pop(it, times.clone(), context, &mut places));
        runs.extend(
            places.iter().map(|it| self.numbers[it.start]).map(|number| number..number + 1),
        );
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup();
        is_due
    }
}

/// Tells a stream's small symbols from the others. In a repair, a small one would cost as much as a large
/// one, so the sender repeats it by itself.
#[derive(Default)]
pub struct UsualLength(f64);

impl UsualLength {
    /// Takes in the length of the next symbol, and returns whether that is small.
    #[inline]
    pub fn is_small(&mut self, len: usize) -> bool {
        self.0 = (self.0 * USUAL_LEN_DECAY).max(len as f64);
        len as f64 <= self.0 * SMALL_SHARE
    }

    pub fn get(&self) -> usize {
        self.0 as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn symbols_take_the_branches_of_their_degree_in_turn() {
        let mut credit = SparseCredit::default();
        let [first, second, third, fourth] = [(); 4].map(|()| credit.branches(fixed(0.5)));
        assert_eq!((first.count_ones(), first ^ second), (1, Shape::SPARSE[1].0));
        assert_eq!((third, fourth), (first, second));
    }
}
