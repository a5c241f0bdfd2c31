//! One unsolved equation inside the decoder.

use std::ops::Range;

use super::Origins;
use super::known::Known;
use crate::buffer::{Buffer, BufferPool};
use crate::work::WorkMeter;
use crate::{Equation, Work, field};

/// Coefficients beyond this many in a row count twice as work. A full decoder of wider rows does not
/// fit the second-level cache.
const CACHED_WIDTH: usize = 4096;

/// Dense coefficients for a range of symbols. All others are zero.
pub(super) struct Coefficients {
    first: u64,
    pub bytes: Buffer,
}

impl Coefficients {
    /// Expands the coefficients of `equation` into an empty buffer.
    pub fn of(equation: &Equation<'_>, mut bytes: Buffer) -> Self {
        let span = equation.span();
        bytes.pad_to((span.end - span.start) as usize);
        equation.add_coefficients(&mut bytes);
        Self { first: span.start, bytes }
    }

    /// A copy in an empty buffer, padded with zeros to cover `span`.
    pub fn widened(&self, span: Range<u64>, mut bytes: Buffer) -> Self {
        bytes.pad_to((self.first - span.start) as usize);
        bytes.append(&self.bytes);
        bytes.pad_to((span.end - span.start) as usize);
        Self { first: span.start, bytes }
    }

    pub fn span(&self) -> Range<u64> {
        self.first..self.first + self.bytes.len() as u64
    }

    #[inline]
    pub fn get(&self, number: u64) -> u8 {
        let index = usize::try_from(number.wrapping_sub(self.first)).ok();
        index.and_then(|index| self.bytes.get(index)).copied().unwrap_or(0)
    }

    /// The newest missing symbol before `end` whose coefficient is not zero.
    pub fn unknown_before(&self, end: u64, known: &Known, meter: &mut WorkMeter) -> Option<u64> {
        let (range, mut steps) = (self.first..end.min(self.span().end), self.bytes.len() / 64);
        let found =
            known.missing(range).inspect(|_| steps += 1).find(|&number| self.get(number) != 0);
        meter.add(Work::steps(steps));
        found
    }

    pub fn names_more_than(&self, count: usize) -> bool {
        self.bytes.iter().filter(|&&factor| factor != 0).nth(count).is_some()
    }

    /// The work of adding the [known terms](Self::known_terms) to a sum of `len` bytes.
    pub fn known_terms_work(&self, len: usize) -> Work {
        let named = self.bytes.iter().map(|&factor| u32::from(factor != 0)).sum::<u32>();
        Work::steps(self.bytes.len()) + Work::terms(named as usize, len)
    }

    /// The known symbols whose coefficients are not zero, each with its coefficient.
    pub fn known_terms<'a>(&self, known: &'a Known) -> impl Iterator<Item = field::Term<'a>> {
        let named = self.bytes.iter().zip(self.span()).filter(|&(&factor, _)| factor != 0);
        named.filter_map(|(&factor, number)| Some((factor, known.get(number)?)))
    }

    pub fn add_multiple(&mut self, factor: u8, other: &Self) {
        if other.first < self.first {
            let (len, earlier) = (self.bytes.len(), (self.first - other.first) as usize);
            self.bytes.pad_to(len + earlier);
            self.bytes.copy_within(..len, earlier);
            self.bytes[..earlier].fill(0);
            self.first = other.first;
        }
        let from = (other.first - self.first) as usize;
        self.bytes.pad_to(from + other.bytes.len());
        field::add_multiple(&mut self.bytes[from..], factor, &other.bytes);
    }

    /// Zeroes the coefficients of known symbols, and drops the zeros that then come first.
    fn keep_unknowns(&mut self, known: &Known) {
        for (number, factor) in self.span().zip(self.bytes.iter_mut()) {
            if *factor != 0 && !known.lacks(number) {
                *factor = 0;
            }
        }
        let zeros = self.bytes.iter().take_while(|&&factor| factor == 0).count();
        let rest = self.bytes.len() - zeros;
        self.bytes.copy_within(zeros.., 0);
        self.bytes.truncate(rest);
        self.first += zeros as u64;
    }
}

/// An equation: the payload is the sum of the symbols, known or not, times their coefficients.
pub(super) struct Row {
    pub coefficients: Coefficients,
    pub payload: Buffer,
    pub origins: Origins,
    /// The row's newest missing symbol, which it will be solved for. It is in no other row.
    pub pivot: u64,
    /// The row's second newest missing symbol, which is likely to arrive last. The row needs no
    /// work until then. If there is none, the pivot is determined.
    pub awaited: Option<u64>,
}

/// The buffers of rows and symbols that have gone, for reuse.
#[derive(Default)]
pub(super) struct Buffers {
    pub symbols: BufferPool,
    pub coefficients: BufferPool,
}

impl Buffers {
    pub fn recycle(&mut self, row: Row) {
        self.symbols.give(row.payload);
        self.coefficients.give(row.coefficients.bytes);
    }
}

impl Row {
    /// The multiple of this row that cancels `number` in `other`. This row must include `number`.
    #[inline]
    pub fn factor_to_cancel(&self, number: u64, other: &Coefficients) -> Option<u8> {
        let theirs = other.get(number);
        (theirs != 0).then(|| field::mul(theirs, field::inverse(self.coefficients.get(number))))
    }

    /// The work of adding a multiple of this row to another.
    pub fn addition_work(&self) -> Work {
        let width = self.coefficients.bytes.len();
        let uncached = width.saturating_sub(CACHED_WIDTH);
        Work::terms(1, width + uncached) + Work::terms(1, self.payload.len())
    }

    /// The work of [`settle`](Self::settle) or of [`solve_into`](Self::solve_into).
    pub fn substitution_work(&self) -> Work {
        self.coefficients.known_terms_work(self.payload.len())
    }

    /// Eliminates `number`, which both rows include, from `other`, whose pivot is the newer.
    pub fn eliminate(&self, number: u64, other: &mut Self, known: &Known, meter: &mut WorkMeter) {
        let Some(factor) = self.factor_to_cancel(number, &other.coefficients) else { return };
        let width = other.coefficients.bytes.len();
        other.coefficients.add_multiple(factor, &self.coefficients);
        other.payload.pad_to(self.payload.len());
        field::add_multiple(&mut other.payload, factor, &self.payload);
        other.origins |= self.origins;
        meter.add(self.addition_work());
        if other.coefficients.bytes.len() > width {
            // A row that grows is copied.
            meter.add(Work::terms(1, other.coefficients.bytes.len()));
        }
        // No coefficient past this row's pivot has changed.
        if other.awaited <= Some(self.pivot) {
            other.await_before(self.pivot + 1, known, meter);
        }
    }

    /// Updates `awaited`, given that it is older than `end`.
    pub fn await_before(&mut self, end: u64, known: &Known, meter: &mut WorkMeter) {
        self.awaited = self.coefficients.unknown_before(end, known, meter);
    }

    /// Subtracts the known symbols from the row.
    pub fn settle(&mut self, known: &Known) {
        field::add_terms(&mut self.payload, self.coefficients.known_terms(known));
        self.coefficients.keep_unknowns(known);
    }

    /// Writes the pivot symbol of a determined row to an empty buffer.
    pub fn solve_into(&self, symbol: &mut Buffer, known: &Known) {
        let scale = field::inverse(self.coefficients.get(self.pivot));
        let terms = self.coefficients.known_terms(known).chain([(1, &self.payload[..])]);
        symbol.pad_to(self.payload.len());
        field::add_terms(symbol, terms.map(|(factor, bytes)| (field::mul(scale, factor), bytes)));
    }
}
