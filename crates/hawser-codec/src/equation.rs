//! The content of a repair or recoded packet: a set of symbols, their coefficients, and the linear
//! combination.

use std::ops::Range;

use crate::symbol_set::{self, SymbolSet};
use crate::{MAX_SPAN, Work};

/// The seed, with which every equation starts.
pub(crate) const SEED_LEN: usize = 2;
/// The scalar steps that it takes to read one run and to look it up in a set.
const RUN_STEPS: usize = 4;

/// A parsed equation that borrows its bytes from the packet.
///
/// Its coefficients are the sum of two parts. The *seeded* part is a set of symbols whose
/// coefficients come from [`coefficient`]; a sender writes only this part. The *listed* part has
/// explicit coefficients, which a relay needs when it recodes repairs.
#[derive(Clone, Copy, Debug)]
pub struct Equation<'a> {
    seed: u16,
    seeded: SymbolSet<'a>,
    listed: SymbolSet<'a>,
    /// Everything before the payload. It ends with the listed coefficients.
    header: &'a [u8],
    payload: &'a [u8],
}

/// Why some bytes are not an equation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// The bytes end before the first byte of payload.
    #[error("the equation is cut short")]
    Truncated,
    /// A set of symbols is empty where it may not be, or its flags or bitmap break the rules.
    #[error("the equation names its symbols in no valid form")]
    Shape,
    /// One part has more than [`MAX_NAMED`](crate::MAX_NAMED) symbols.
    #[error("the equation names too many symbols")]
    TooMany,
    /// The symbols span more than [`MAX_SPAN`], or go past the last number.
    #[error("the equation's symbols are too far apart")]
    TooWide,
}

impl<'a> Equation<'a> {
    /// Parses all of `bytes` as one equation. Its truncated symbol numbers are expanded near
    /// `near`.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8], near: u64) -> Result<Self, Malformed> {
        let mut rest = bytes;
        let seed = u16::from_be_bytes(symbol_set::take(&mut rest)?);
        let seeded = SymbolSet::parse(&mut rest, near)?;
        let mut listed = SymbolSet::default();
        if seeded.continued() {
            listed = SymbolSet::parse(&mut rest, seeded.span().start)?;
        }
        // An empty seeded part must start where the listed part does, or the span would be wrong.
        if seeded.count() == 0 && seeded.continued() && seeded.span().start != listed.span().start {
            return Err(Malformed::Shape);
        }
        let last = if seeded.continued() { &listed } else { &seeded };
        if last.count() == 0 || last.continued() {
            return Err(Malformed::Shape);
        }
        if rest.len() <= listed.count() {
            return Err(Malformed::Truncated);
        }
        let (header, payload) = bytes.split_at(bytes.len() - rest.len() + listed.count());
        let equation = Self { seed, seeded, listed, header, payload };
        let span = equation.span();
        if span.end - span.start > MAX_SPAN { Err(Malformed::TooWide) } else { Ok(equation) }
    }

    /// The encoding window: from the oldest symbol to one past the newest.
    #[inline]
    pub fn span(&self) -> Range<u64> {
        hull(self.seeded.span(), self.listed.span())
    }

    /// The sum of the symbols, each times its coefficient.
    pub fn payload(&self) -> &'a [u8] {
        self.payload
    }

    /// Each symbol with its coefficient: the seeded part, then the listed part. A symbol that is in
    /// both appears twice, and its coefficients add.
    pub fn terms(&self) -> impl Iterator<Item = (u64, u8)> + use<'a> {
        let seed = self.seed;
        let seeded = self.seeded.runs().flatten().map(move |n| (n, coefficient(seed, n)));
        let coefficients = &self.header[self.header.len() - self.listed.count()..];
        seeded.chain(self.listed.runs().flatten().zip(coefficients.iter().copied()))
    }

    /// The equation's symbols, in runs that may overlap.
    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = Range<u64>> + use<'a> {
        self.seeded.runs().chain(self.listed.runs())
    }

    pub(crate) fn header(&self) -> &'a [u8] {
        self.header
    }

    /// The work of walking over the [terms](Self::terms), and of writing out a coefficient for each
    /// symbol of the span.
    pub fn expansion_work(&self) -> Work {
        let (span, terms) = (self.span(), self.seeded.count() + self.listed.count());
        Work::steps(2 * terms) + self.runs_work() + Work::terms(2, (span.end - span.start) as usize)
    }

    /// The work of subtracting all its symbols from its payload, as solving it does.
    pub fn substitution_work(&self) -> Work {
        let span = self.span();
        let terms =
            (self.seeded.count() + self.listed.count()).min((span.end - span.start) as usize);
        Work::terms(terms, self.payload.len())
    }

    /// The work of walking over the runs.
    #[inline]
    pub fn runs_work(&self) -> Work {
        Work::steps(RUN_STEPS * (self.seeded.max_runs() + self.listed.max_runs()))
    }

    /// Adds the coefficients to `dense`, which has a byte for each symbol of the span.
    pub(crate) fn add_coefficients(&self, dense: &mut [u8]) {
        let first = self.span().start;
        self.terms().for_each(|(number, factor)| dense[(number - first) as usize] ^= factor);
    }
}

/// The coefficient that `seed` gives to the symbol `number`. It is never zero.
///
/// It does not depend on the equation's other symbols, so a relay can combine any symbols that it
/// holds. It uses only the 32 bits of the number that are sent, so it does not matter how a relay
/// expanded them.
#[inline]
pub fn coefficient(seed: u16, number: u64) -> u8 {
    // The fractional parts of the golden ratio and of the square root of three.
    const FIRST: u64 = 0x9E37_79B9_7F4A_7C15;
    const SECOND: u64 = 0xBB67_AE85_84CA_A73B;
    let x = (u64::from(seed) << 32 | number & 0xFFFF_FFFF).wrapping_mul(FIRST);
    let x = (x ^ x >> 32).wrapping_mul(SECOND);
    1 + (((x >> 32) * 255) >> 32) as u8
}

/// The longest header of a repair with `runs` runs.
///
/// A further run takes only two of the four bytes allowed for it if it has at most 64 symbols and
/// starts within 255 of the last one's end.
pub const fn max_header_len(runs: usize) -> usize {
    SEED_LEN + symbol_set::FIXED_LEN + runs.saturating_sub(1) * symbol_set::LONG_RUN_LEN
}

/// The smallest range that holds the members of both.
#[inline]
pub(crate) fn hull(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    match (a.is_empty(), b.is_empty()) {
        (_, true) => a,
        (true, _) => b,
        _ => a.start.min(b.start)..a.end.max(b.end),
    }
}
