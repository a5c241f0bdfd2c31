//! Dense repairs for the oldest symbols that the receiver still waits for.
//!
//! A dense repair covers only the newest symbols. With a long deadline, a symbol that those have not saved may
//! have seconds left, and so may the last ones before a silence. The receiver's tally stands still at such a *gap*.

use std::ops::Range;

use super::MAX_DENSE_DEGREE;

/// The repairs cover the symbols of up to so many ticks, and a path sends its usual ratio for those in as many. So they
/// double the repairs of a steady stream. It is about two RTTs, so little is wasted before a tally shows that the gap is filled.
pub const GAP_TICKS: usize = 8;

#[derive(Default)]
pub struct GapRepairs {
    symbols: Range<u64>,
    /// Where the next repair starts, if one cannot cover all the symbols.
    next: u64,
    credit: f64,
    /// How many more it may send. Each new symbol allows one for as long as it lives, so no receiver can ask for more.
    allowed: u64,
    allowed_until: u64,
}

impl GapRepairs {
    /// Call it at each tick. `symbols` hold the gap, and are empty if there is none. `ratio` is the path's repair ratio.
    /// `live` are all symbols that are within their deadline.
    pub fn tick(&mut self, symbols: Range<u64>, ratio: f64, live: Range<u64>) {
        self.allowed = (self.allowed + live.end - self.allowed_until).min(live.end - live.start);
        self.allowed_until = live.end;
        let earned = symbols.end.saturating_sub(symbols.start) as f64 * ratio / GAP_TICKS as f64;
        self.credit = if earned > 0.0 { self.credit.fract() + earned } else { 0.0 };
        self.symbols = symbols;
    }

    #[inline]
    pub fn is_due(&self) -> bool {
        self.credit >= 1.0 && self.allowed > 0
    }

    /// The symbols of the next repair, if one is due. None is older than `first`.
    pub fn pop(&mut self, first: u64) -> Option<Range<u64>> {
        let live = self.symbols.start.max(first)..self.symbols.end;
        if live.is_empty() {
            self.credit = 0.0;
        }
        if !self.is_due() {
            return None;
        }
        let is_whole = live.end - live.start <= MAX_DENSE_DEGREE;
        let start = if !is_whole && live.contains(&self.next) { self.next } else { live.start };
        (self.next, self.credit) = (live.end.min(start + MAX_DENSE_DEGREE), self.credit - 1.0);
        self.allowed -= 1;
        Some(start..self.next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repairs_take_turns_over_a_long_gap_and_stop_when_it_is_filled_or_too_old() {
        let mut repairs = GapRepairs::default();
        let mut after_tick = |symbols, first| {
            repairs.tick(symbols, 0.05, first..600);
            Vec::from_iter(std::iter::from_fn(|| repairs.pop(first)))
        };
        assert_eq!(after_tick(100..600, 0), [100..356, 356..600, 100..356]);
        assert_eq!(after_tick(100..500, 300), [300..500, 300..500]);
        assert_eq!(after_tick(100..600, 600), []);
        assert_eq!(after_tick(0..0, 0), []);
    }

    /// The receiver says for a minute that it waits for the first message of a burst.
    #[test]
    fn a_receiver_that_always_waits_gets_one_repair_for_each_symbol() {
        let mut repairs = GapRepairs::default();
        let after_tick = |_| {
            repairs.tick(100..600, 0.5, 100..600);
            std::iter::from_fn(|| repairs.pop(100)).count()
        };
        assert_eq!((0..3_000).map(after_tick).sum::<usize>(), 500);
    }
}
