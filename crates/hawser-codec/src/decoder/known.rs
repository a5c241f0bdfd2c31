//! The symbols that a decoder has, whether they were received or decoded.

use std::collections::VecDeque;
use std::ops::Range;

use crate::MAX_SPAN;
use crate::bits::Bits;
use crate::buffer::{Buffer, BufferPool};

/// Authentic symbols by number, within [`MAX_SPAN`] of the oldest number remembered.
pub(super) struct Known {
    first: u64,
    /// From `first` to the newest known.
    symbols: VecDeque<Option<Buffer>>,
    /// One bit for each entry of `symbols`, so that most redundant equations are rejected after
    /// reading one or two words.
    present: Box<Bits<{ MAX_SPAN as usize / 64 }>>,
}

impl Known {
    pub fn new(first: u64) -> Self {
        Self { first, symbols: VecDeque::new(), present: Box::default() }
    }

    pub fn window(&self) -> Range<u64> {
        self.first..self.first + self.symbols.len() as u64
    }

    /// The numbers that can be stored. Ranges passed to this type lie within it.
    pub fn reach(&self) -> Range<u64> {
        self.first..self.first.saturating_add(MAX_SPAN)
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<&[u8]> {
        let index = usize::try_from(number.checked_sub(self.first)?).ok()?;
        self.symbols.get(index)?.as_deref()
    }

    pub fn next_from(&self, number: u64) -> Option<u64> {
        self.present.first_present(number.max(self.first)..self.window().end)
    }

    /// Whether `number` is within reach and not known.
    pub fn lacks(&self, number: u64) -> bool {
        self.reach().contains(&number) && !self.present.contains(number)
    }

    #[inline]
    pub fn has_all(&self, range: Range<u64>) -> bool {
        self.present.contains_all(range)
    }

    /// The missing numbers in `range`, newest first.
    pub fn missing(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        self.present.absent_descending(range)
    }

    /// Stores a symbol that it [lacks](Self::lacks).
    pub fn insert(&mut self, number: u64, symbol: Buffer) {
        let index = (number - self.first) as usize;
        if index < self.symbols.len() {
            self.symbols[index] = Some(symbol);
        } else {
            self.symbols.resize_with(index, || None);
            self.symbols.push_back(Some(symbol));
        }
        self.present.insert(number);
    }

    /// Moves the window's start forward to `number`.
    pub fn forget_before(&mut self, number: u64, spares: &mut BufferPool) {
        let count = number.min(self.window().end) - self.first;
        self.present.remove_all(self.first..self.first + count);
        self.symbols.drain(..count as usize).flatten().for_each(|symbol| spares.give(symbol));
        self.first = number;
    }
}
