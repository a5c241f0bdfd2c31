//! Sparse repairs at a given ratio. A sender and a relay schedule them in the same way.

use std::ops::Range;

use hawser_wire::Time;

use super::{EncodingWindow, Interleaver, Lags, Symbol};

/// The lags for the degrees one, two and three. They are from the search in `journal/decisions/repair-shape.md`.
const LAGS: [&[Lags]; MAX_DEGREE] = [
    &[Lags::between(0.95, 0.97)],
    // If the early branch could wait much longer, its symbols would be neighbours of the late
    // branch's, and one fade would take both.
    &[Lags::between(0.29, 0.7), LAST_CHANCE],
    &[Lags::between(0.13, 0.55), Lags::between(0.45, 0.86), LAST_CHANCE],
];
/// A second whole repeat goes halfway, so that one fade seldom takes both.
const SECOND_REPEAT_LAGS: &[Lags] = &[Lags::between(0.45, 0.5)];
const LAST_CHANCE: Lags = Lags::between(0.98, 1.0);
const MAX_DEGREE: usize = 3;

/// A symbol is small if it is at most this share of the usual length.
const SMALL_SHARE: f64 = 0.25;
/// The usual length is the longest recent one. It shrinks by this factor with each symbol.
const USUAL_LEN_DECAY: f64 = 0.99;

pub struct SparseRepairs {
    /// One for each degree, and then the second repeats. They are served in this order.
    interleavers: [Interleaver; MAX_DEGREE + 1],
    /// Repairs that the ratio allows and that have not been queued yet.
    credit: f64,
}

impl Default for SparseRepairs {
    fn default() -> Self {
        let [one, two, three] = LAGS;
        let interleavers = [one, two, three, SECOND_REPEAT_LAGS].map(Interleaver::new);
        Self { interleavers, credit: 0.0 }
    }
}

impl SparseRepairs {
    /// Queues a symbol, for `ratio` repairs for each symbol.
    pub fn push(&mut self, symbol: Symbol, ratio: f64, window: EncodingWindow) {
        // A repair of degree d costs each of its symbols 1/d. Each symbol gets the lowest degree
        // that the credit allows, so a ratio between two degrees gives some symbols each.
        self.credit = (self.credit + ratio).min(ratio.ceil() + 1.0);
        let mut left = ratio;
        while left > 0.0 {
            let lowest = ((1.0 / left) as usize).clamp(1, MAX_DEGREE);
            let affordable = |&degree: &usize| self.credit * degree as f64 >= 1.0;
            let Some(degree) = (lowest..=MAX_DEGREE).find(affordable) else { break };
            let kind = if degree == 1 && left < ratio { MAX_DEGREE } else { degree - 1 };
            self.interleavers[kind].push_to_next(symbol, window);
            self.credit -= 1.0 / degree as f64;
            left -= 1.0;
        }
    }

    /// Queues a symbol to be repeated by itself: once, or twice if `ratio` is two or more.
    pub fn repeat(&mut self, symbol: Symbol, ratio: f64, window: EncodingWindow) {
        self.interleavers[0].push_to_all(symbol, window);
        if ratio >= 2.0 {
            self.interleavers[MAX_DEGREE].push_to_all(symbol, window);
        }
    }

    /// When the next repair is due.
    pub fn due(&self, window: EncodingWindow) -> Option<Time> {
        self.interleavers.iter().filter_map(|it| it.due(window)).min()
    }

    /// See [`Interleaver::expire`].
    pub fn expire(&mut self, since: Time, first: u64) {
        self.interleavers.iter_mut().for_each(|interleaver| interleaver.expire(since, first));
    }

    /// Moves the symbols of a repair into `runs`, if one is due by `now`. Returns whether one was.
    pub fn pop(&mut self, now: Time, window: EncodingWindow, runs: &mut Vec<Range<u64>>) -> bool {
        self.interleavers.iter_mut().any(|interleaver| interleaver.pop(now, window, runs))
    }
}

/// Tells a stream's small symbols from the others. In a repair, a small one would cost as much as a large
/// one, so the sender repeats it by itself.
#[derive(Default)]
pub struct UsualLength(f64);

impl UsualLength {
    /// Takes in the length of the next symbol, and returns whether that is small.
    pub fn is_small(&mut self, len: usize) -> bool {
        self.0 = (self.0 * USUAL_LEN_DECAY).max(len as f64);
        len as f64 <= self.0 * SMALL_SHARE
    }

    pub fn get(&self) -> usize {
        self.0 as usize
    }
}
