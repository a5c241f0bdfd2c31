//! The sender's source symbols, and the repair symbols made from them.

use std::collections::VecDeque;
use std::ops::Range;

use crate::buffer::{Buffer, BufferPool};
use crate::{MAX_NAMED, MAX_SPAN, coefficient, field, symbol_set};

/// Numbers source symbols, keeps them until they are retired, and combines them into repairs.
///
/// Memory grows with what the window holds, and is then reused.
pub struct Encoder {
    first: u64,
    max_len: usize,
    symbols: VecDeque<Buffer>,
    spares: BufferPool,
}

impl Encoder {
    /// An empty window for symbols of up to `max_len` bytes, to be numbered from `first`.
    pub fn new(first: u64, max_len: usize) -> Self {
        Self { first, max_len, symbols: VecDeque::new(), spares: BufferPool::default() }
    }

    /// The numbers of the symbols held. Its end is the number of the next one.
    pub fn window(&self) -> Range<u64> {
        self.first..self.first + self.symbols.len() as u64
    }

    /// Adds a symbol of `len` bytes, which `fill` writes in place over zeros, and numbers it.
    ///
    /// # Panics
    /// If `len` is zero or above the maximum, or the window already holds [`MAX_SPAN`] symbols.
    pub fn push(&mut self, len: usize, fill: impl FnOnce(&mut [u8])) -> u64 {
        assert!((1..=self.max_len).contains(&len), "a symbol of {len} bytes");
        assert!((self.symbols.len() as u64) < MAX_SPAN, "the window is full");
        let mut symbol = self.spares.zeros(len);
        fill(&mut symbol);
        self.symbols.push_back(symbol);
        self.window().end - 1
    }

    /// The symbol with this number.
    ///
    /// # Panics
    /// If it is outside the window.
    pub fn symbol(&self, number: u64) -> &[u8] {
        &self.symbols[(number - self.first) as usize]
    }

    /// Drops the symbols older than `number`. The numbering continues without a gap.
    pub fn retire_before(&mut self, number: u64) {
        while self.first < number
            && let Some(symbol) = self.symbols.pop_front()
        {
            self.spares.give(symbol);
            self.first += 1;
        }
    }

    /// Appends to `out` an equation over the symbols in `runs`.
    ///
    /// # Panics
    /// Unless the runs are ascending, disjoint, not empty and inside the window, and include from
    /// one to [`MAX_NAMED`] symbols.
    pub fn write_repair(&self, seed: u16, runs: &[Range<u64>], out: &mut Vec<u8>) {
        assert!(self.can_combine(runs), "a repair over {runs:?} of {:?}", self.window());
        out.extend(seed.to_be_bytes());
        symbol_set::write_runs(runs[0].start, runs.iter().cloned(), false, out);

        let index = |number| (number - self.first) as usize;
        let symbols = |run: &Range<u64>| self.symbols.range(index(run.start)..index(run.end));
        let longest = runs.iter().flat_map(symbols).map(|symbol| symbol.len()).max();
        let terms = runs.iter().flat_map(|run| {
            symbols(run).zip(run.clone()).map(|(symbol, n)| (coefficient(seed, n), &symbol[..]))
        });
        field::add_terms(symbol_set::append_zeros(out, longest.unwrap_or(0)), terms);
    }

    fn can_combine(&self, runs: &[Range<u64>]) -> bool {
        let window = self.window();
        let ascending = runs.iter().try_fold(window.start, |at, run| {
            (at <= run.start && run.start < run.end).then_some(run.end)
        });
        ascending.is_some_and(|end| end <= window.end)
            && (1..=MAX_NAMED as u64).contains(&runs.iter().map(|run| run.end - run.start).sum())
    }
}
