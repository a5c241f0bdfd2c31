//! Incremental elimination, over the missing symbols only.
//!
//! The rows are kept reduced: each has a missing symbol as its *pivot*, which no other row names.
//! A symbol is then determined exactly when some row names no other missing one, so nothing is
//! ever yielded later than it could be.
//!
//! Three things keep this cheap. An equation that names no missing symbol is refused from a bitmap.
//! A row's pivot is its newest unknown, so a source that comes after its repairs seldom disturbs
//! them. And known symbols stay in a row until it yields, so a burst's repairs all read the window
//! at the same moment, and only the first has to fetch it from memory.

mod known;
mod row;

use std::cmp::Reverse;
use std::ops::{BitOr, BitOrAssign, Range};

use self::known::Known;
use self::row::{Coefficients, Row};
use crate::slot::Spares;
use crate::{Equation, MAX_ROWS, field};

/// Holds the symbols that are known, and solves equations for those that are not.
///
/// Call [`solve`](Self::solve) after each addition. Memory grows with what is held, and is then
/// reused.
pub struct Decoder {
    max_len: usize,
    known: Known,
    rows: Vec<Row>,
    /// False only if no row is determined.
    may_yield: bool,
    spare_symbols: Spares,
    spare_coefficients: Spares,
}

/// Where an equation came from, as a set of bits that the caller assigns. Rows that are combined
/// unite their origins, so that a bad result can be blamed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Origins(pub u16);

/// What became of an equation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    /// It says something new, and is kept.
    Innovative,
    /// It names only known symbols.
    Redundant,
    /// It names missing symbols, but follows from the equations already held.
    Dependent,
    /// It names a forgotten symbol.
    Stale,
    /// It is too far ahead or too long, or [`MAX_ROWS`] are held already.
    Overflow,
}

impl Decoder {
    /// A decoder for symbols of up to `max_len` bytes, numbered from `first`.
    pub fn new(first: u64, max_len: usize) -> Self {
        Self {
            max_len,
            known: Known::new(first),
            rows: Vec::new(),
            may_yield: false,
            spare_symbols: Spares::default(),
            spare_coefficients: Spares::default(),
        }
    }

    /// From the oldest number remembered to one past the newest known symbol.
    #[inline]
    pub fn window(&self) -> Range<u64> {
        self.known.window()
    }

    /// The symbol with this number, if it is known.
    #[inline]
    pub fn symbol(&self, number: u64) -> Option<&[u8]> {
        self.known.get(number)
    }

    /// The number of the first known symbol at or after `from`.
    pub fn next_known(&self, from: u64) -> Option<u64> {
        self.known.next_from(from)
    }

    /// The equations held that have not yet yielded a symbol.
    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    /// Adds a symbol that the caller has authenticated.
    ///
    /// Returns false if it is known already, forgotten, too long, or
    /// [`MAX_SPAN`](crate::MAX_SPAN) or more past the window's start.
    pub fn add_source(&mut self, number: u64, symbol: &[u8]) -> bool {
        if !self.known.lacks(number) || symbol.len() > self.max_len {
            return false;
        }
        self.known.insert(number, self.spare_symbols.copy_of(symbol));
        if let Some(index) = self.rows.iter().position(|row| row.pivot == number) {
            let row = self.rows.swap_remove(index);
            match row.awaited {
                Some(_) => self.insert(row),
                None => self.discard(row),
            }
        } else {
            for row in self.rows.iter_mut().filter(|row| row.awaited == Some(number)) {
                row.await_before(number, &self.known);
                self.may_yield |= row.awaited.is_none();
            }
        }
        true
    }

    /// Adds an equation. Its payload is not read unless it is innovative.
    #[inline]
    pub fn add_equation(&mut self, equation: &Equation<'_>, origins: Origins) -> Added {
        let (span, reach) = (equation.span(), self.known.reach());
        if span.start < reach.start {
            Added::Stale
        } else if span.end > reach.end || equation.payload().len() > self.max_len {
            Added::Overflow
        } else if self.knows_all_of(equation) {
            Added::Redundant
        } else {
            self.reduce(equation, origins)
        }
    }

    /// Offers each newly determined symbol to `check`, oldest first and padded with zeros. `check`
    /// returns its true length, which makes it known, or `None` if it is not authentic.
    ///
    /// # Errors
    /// At the first symbol that fails, its row is dropped with every row that shares an origin
    /// with it, and its origins are returned. Any other determined symbols wait for the next call.
    pub fn solve(
        &mut self,
        mut check: impl FnMut(u64, &[u8]) -> Option<usize>,
    ) -> Result<(), Origins> {
        if !self.may_yield {
            return Ok(());
        }
        // No other row names a pivot, so learning one determines nothing further.
        self.rows.sort_unstable_by_key(|row| (row.awaited.is_none(), Reverse(row.pivot)));
        while let Some(row) = self.rows.pop_if(|row| row.awaited.is_none()) {
            let mut symbol = self.spare_symbols.take();
            row.solve_into(&mut symbol, &self.known);
            let (number, origins) = (row.pivot, row.origins);
            self.discard(row);
            let Some(len) = check(number, &symbol).filter(|&len| len <= symbol.len()) else {
                self.spare_symbols.give(symbol);
                self.discard_where(|row| row.origins.0 & origins.0 != 0);
                return Err(origins);
            };
            symbol.truncate(len);
            self.known.insert(number, symbol);
        }
        self.may_yield = false;
        Ok(())
    }

    /// Whether an equation that names only known symbols holds. `None` if it names any other.
    pub fn audit(&mut self, equation: &Equation<'_>) -> Option<bool> {
        let (span, window) = (equation.span(), self.window());
        if span.start < window.start || span.end > window.end || !self.knows_all_of(equation) {
            return None;
        }
        if equation.payload().len() > self.max_len {
            return Some(false);
        }
        let coefficients = Coefficients::of(equation, self.spare_coefficients.take());
        let terms = || coefficients.known_terms(&self.known);
        let mut rest = self.spare_symbols.copy_of(equation.payload());
        field::add_terms(&mut rest, terms());
        let holds = terms().all(|(_, symbol)| symbol.len() <= rest.len())
            && rest.iter().fold(0, |bits, byte| bits | byte) == 0;
        self.spare_symbols.give(rest);
        self.spare_coefficients.give(coefficients.bytes);
        Some(holds)
    }

    /// Forgets the symbols older than `number`, which may be far past the window.
    ///
    /// A missing one is never taken as zero: one row is spent on eliminating it from the others,
    /// which keeps all that the rows say about later symbols.
    pub fn forget_before(&mut self, number: u64) {
        if number <= self.window().start {
            return;
        }
        let names_older = |row: &Row| row.coefficients.span().start < number;
        if self.rows.iter().any(names_older) {
            self.eliminate_before(number);
            for row in self.rows.iter_mut().filter(|row| names_older(row)) {
                row.settle(&self.known);
            }
        }
        self.known.forget_before(number, &mut self.spare_symbols);
    }

    #[inline]
    fn knows_all_of(&self, equation: &Equation<'_>) -> bool {
        self.known.has_all(equation.span()) || equation.runs().all(|run| self.known.has_all(run))
    }

    /// Cancels every pivot in `equation`, and keeps the result if an unknown is left.
    fn reduce(&mut self, equation: &Equation<'_>, mut origins: Origins) -> Added {
        // No row names another's pivot, so every factor can be read from the equation as it came.
        let original = Coefficients::of(equation, self.spare_coefficients.take());
        let cancelling = || {
            self.rows
                .iter()
                .filter_map(|row| Some((row.factor_to_cancel(row.pivot, &original)?, row)))
        };
        let mut coefficients = original.copy_to(self.spare_coefficients.take());
        let mut len = equation.payload().len();
        for (factor, row) in cancelling() {
            coefficients.add_multiple(factor, &row.coefficients);
            origins |= row.origins;
            len = len.max(row.payload.len());
        }

        let pivot = coefficients.unknown_before(u64::MAX, &self.known);
        let added = match pivot {
            Some(pivot) if self.rows.len() < MAX_ROWS => {
                let mut payload = self.spare_symbols.copy_of(equation.payload());
                payload.pad_to(len);
                let terms = cancelling().map(|(factor, row)| (factor, &row.payload[..]));
                field::add_terms(&mut payload, terms);
                self.insert(Row { coefficients, payload, origins, pivot, awaited: Some(pivot) });
                Added::Innovative
            }
            _ => {
                self.spare_coefficients.give(coefficients.bytes);
                if pivot.is_some() { Added::Overflow } else { Added::Dependent }
            }
        };
        self.spare_coefficients.give(original.bytes);
        added
    }

    /// Takes in a row that names no pivot, making the symbol that it awaits its own.
    fn insert(&mut self, mut row: Row) {
        row.pivot = row.awaited.expect("the row names a missing symbol");
        row.await_before(row.pivot, &self.known);
        row.eliminate(row.pivot, &mut self.rows, &self.known);
        self.rows.push(row);
        self.may_yield = self.rows.iter().any(|row| row.awaited.is_none());
    }

    /// Leaves no row that names a missing symbol older than `number`.
    fn eliminate_before(&mut self, number: u64) {
        self.discard_where(|row| row.pivot < number);
        // Spending the row with the oldest pivot leaves each pivot the newest unknown of its row.
        self.rows.sort_unstable_by_key(|row| row.pivot);
        let mut index = 0;
        while let Some(row) = self.rows.get(index) {
            let Some(lost) = row.coefficients.unknown_before(number, &self.known) else {
                index += 1;
                continue;
            };
            let row = self.rows.remove(index);
            row.eliminate(lost, &mut self.rows[index..], &self.known);
            self.discard(row);
        }
    }

    fn discard_where(&mut self, unwanted: impl Fn(&Row) -> bool) {
        for index in (0..self.rows.len()).rev() {
            if unwanted(&self.rows[index]) {
                let row = self.rows.swap_remove(index);
                self.discard(row);
            }
        }
    }

    fn discard(&mut self, row: Row) {
        self.spare_symbols.give(row.payload);
        self.spare_coefficients.give(row.coefficients.bytes);
    }
}

impl BitOr for Origins {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Origins {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}
