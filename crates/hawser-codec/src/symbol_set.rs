//! The encoding of an equation's set of symbols: as runs, or as a bitmap if they are scattered.

use std::ops::Range;

use crate::{MAX_NAMED, MAX_SPAN, Malformed};

/// The first number and the shape word, with which every set starts.
pub(crate) const FIXED_LEN: usize = 6;
/// A further run takes this much if its gap or its length is too large for the short form.
pub(crate) const LONG_RUN_LEN: usize = 4;
const SHORT_RUN_LEN: usize = 2;

/// In the shape word and in each further run: another run follows.
const MORE: u16 = 1 << 15;
/// In the shape word: the size counts the bytes of a bitmap, not the symbols of a run.
const BITMAP: u16 = 1 << 14;
/// In the shape word: another set follows this one.
const CONTINUED: u16 = 1 << 13;
const SIZE: u16 = CONTINUED - 1;
/// In a further run: this word holds only the gap, and the next one the length.
const LONG: u16 = 1 << 14;
/// A short run has an 8-bit gap, followed by its length minus one in 6 bits.
const SHORT_GAPS: u64 = 1 << 8;
const SHORT_LENGTHS: u64 = 1 << 6;

/// Expands a truncated number, as in RFC 9000, appendix A.3: returns the number nearest to `near`
/// whose lowest `bits` bits are those of `low`. Of two equally near numbers it returns the lower.
/// It never wraps around either end of `u64`.
#[inline]
pub fn expand(low: u64, bits: u32, near: u64) -> u64 {
    let Some(period) = 1_u64.checked_shl(bits) else { return low };
    let ahead = low.wrapping_sub(near) & (period - 1);
    let behind = period - ahead;
    match near.checked_add(ahead) {
        Some(later) if ahead < behind || behind > near => later,
        _ => near - behind,
    }
}

/// A checked set of symbol numbers, borrowed from the wire.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SymbolSet<'a> {
    first: u64,
    shape: u16,
    /// The further runs, or the bitmap.
    body: &'a [u8],
    /// From the first member to the last.
    width: u16,
    count: u16,
}

impl<'a> SymbolSet<'a> {
    /// Takes a set off the front of `bytes`.
    #[inline(always)]
    pub fn parse(bytes: &mut &'a [u8], near: u64) -> Result<Self, Malformed> {
        let first = expand(u32::from_be_bytes(take(bytes)?).into(), 32, near);
        let shape = u16::from_be_bytes(take(bytes)?);
        let (size, after_shape) = (shape & SIZE, *bytes);
        let (width, count) = match shape & (MORE | BITMAP) {
            0 => (size.into(), size.into()),
            MORE if size > 0 => measure_runs(bytes, size.into())?,
            BITMAP => measure_bitmap(bytes.split_off(..size.into()).ok_or(Malformed::Truncated)?)?,
            _ => return Err(Malformed::Shape),
        };
        if count > MAX_NAMED as u64 {
            return Err(Malformed::TooMany);
        }
        if width > MAX_SPAN || first.checked_add(width).is_none() {
            return Err(Malformed::TooWide);
        }
        let body = &after_shape[..after_shape.len() - bytes.len()];
        Ok(Self { first, shape, body, width: width as u16, count: count as u16 })
    }

    /// Whether another set follows this one.
    pub fn continued(&self) -> bool {
        self.shape & CONTINUED != 0
    }

    pub fn span(&self) -> Range<u64> {
        self.first..self.first + u64::from(self.width)
    }

    pub fn count(&self) -> usize {
        self.count.into()
    }

    /// An upper bound on the number of runs. In a bitmap, each empty byte counts as one too.
    pub fn max_runs(&self) -> usize {
        match self.shape & BITMAP {
            0 => 1 + self.body.len() / SHORT_RUN_LEN,
            _ => self.count() + self.body.len(),
        }
    }

    /// The members in ascending runs, which may touch.
    #[inline]
    pub fn runs(&self) -> Runs<'a> {
        let Self { first, shape, body, .. } = *self;
        match shape & BITMAP {
            0 => Runs::Listed { at: first, opening: (shape & SIZE).into(), further: body },
            _ => Runs::Mapped { first, bit: 0, bitmap: body },
        }
    }
}

/// Walks over a checked set.
pub(crate) enum Runs<'a> {
    Listed { at: u64, opening: u64, further: &'a [u8] },
    Mapped { first: u64, bit: usize, bitmap: &'a [u8] },
}

impl Iterator for Runs<'_> {
    type Item = Range<u64>;

    #[inline]
    fn next(&mut self) -> Option<Range<u64>> {
        match self {
            Self::Listed { at, opening, further } => {
                let (gap, len) = match std::mem::take(opening) {
                    0 => take_run(further).ok().map(|run| (run.gap, run.len))?,
                    len => (0, len),
                };
                *at += gap + len;
                Some(*at - len..*at)
            }
            Self::Mapped { first, bit, bitmap } => loop {
                let rest = bitmap.get(*bit / 8)? >> (*bit % 8);
                if rest == 0 {
                    *bit = (*bit | 7) + 1;
                    continue;
                }
                let start = *bit + rest.trailing_zeros() as usize;
                *bit = start + (rest >> rest.trailing_zeros()).trailing_ones() as usize;
                return Some(*first + start as u64..*first + *bit as u64);
            },
        }
    }
}

struct FurtherRun {
    gap: u64,
    len: u64,
    more: bool,
}

#[inline]
fn take_run(bytes: &mut &[u8]) -> Result<FurtherRun, Malformed> {
    let word = u16::from_be_bytes(take(bytes)?);
    let fields = u64::from(word & (LONG - 1));
    let (gap, extra) = match word & LONG {
        0 => (fields / SHORT_LENGTHS, fields % SHORT_LENGTHS),
        _ => (fields, u16::from_be_bytes(take(bytes)?).into()),
    };
    Ok(FurtherRun { gap, len: extra + 1, more: word & MORE != 0 })
}

/// Takes the further runs, and returns the width and the count of the whole set.
#[inline]
fn measure_runs(bytes: &mut &[u8], opening: u64) -> Result<(u64, u64), Malformed> {
    let (mut width, mut count) = (opening, opening);
    loop {
        let run = take_run(bytes)?;
        width += run.gap + run.len;
        count += run.len;
        if !run.more || count > MAX_NAMED as u64 {
            return Ok((width, count));
        }
    }
}

/// The width and the count of a bitmap, which must start with a member and end in a byte with one.
fn measure_bitmap(bitmap: &[u8]) -> Result<(u64, u64), Malformed> {
    match (bitmap.first(), bitmap.last()) {
        (Some(first), Some(&last)) if first & 1 == 1 && last != 0 => Ok((
            8 * bitmap.len() as u64 - u64::from(last.leading_zeros()),
            bitmap.iter().map(|byte| u64::from(byte.count_ones())).sum(),
        )),
        _ => Err(Malformed::Shape),
    }
}

/// Takes `N` bytes off the front of `bytes`.
#[inline]
pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (taken, rest) = bytes.split_first_chunk().ok_or(Malformed::Truncated)?;
    *bytes = rest;
    Ok(*taken)
}

/// The encoded length of a run after the first.
pub(crate) fn further_run_len(gap: u64, len: u64) -> usize {
    if gap < SHORT_GAPS && len <= SHORT_LENGTHS { SHORT_RUN_LEN } else { LONG_RUN_LEN }
}

/// Appends a set as runs. With no runs it is the empty set, placed at `first`.
pub(crate) fn write_runs(
    first: u64,
    runs: impl Iterator<Item = Range<u64>>,
    continued: bool,
    out: &mut Vec<u8>,
) {
    let mut runs = runs.peekable();
    let mut at = runs.next().map_or(first, |opening| opening.end);
    write_fixed(first, flag(runs.peek().is_some(), MORE) | (at - first) as u16, continued, out);
    while let Some(run) = runs.next() {
        let (gap, len) = (run.start - at, run.end - run.start);
        let more = flag(runs.peek().is_some(), MORE);
        if further_run_len(gap, len) == SHORT_RUN_LEN {
            out.extend((more | (gap * SHORT_LENGTHS + len - 1) as u16).to_be_bytes());
        } else {
            out.extend((more | LONG | gap as u16).to_be_bytes());
            out.extend(((len - 1) as u16).to_be_bytes());
        }
        at = run.end;
    }
}

/// Appends a set as a bitmap. `span` runs from its first member to its last.
pub(crate) fn write_bitmap(
    span: Range<u64>,
    members: impl Iterator<Item = u64>,
    continued: bool,
    out: &mut Vec<u8>,
) {
    let size = (span.end - span.start).div_ceil(8) as usize;
    write_fixed(span.start, BITMAP | size as u16, continued, out);
    let bitmap = append_zeros(out, size);
    let bits = members.map(|number| (number - span.start) as usize);
    bits.for_each(|bit| bitmap[bit / 8] |= 1 << (bit % 8));
}

/// Lengthens `out` by `len` zeros, and returns them.
pub(crate) fn append_zeros(out: &mut Vec<u8>, len: usize) -> &mut [u8] {
    let start = out.len();
    out.resize(start + len, 0);
    &mut out[start..]
}

fn write_fixed(first: u64, shape: u16, continued: bool, out: &mut Vec<u8>) {
    out.extend((first as u32).to_be_bytes());
    out.extend((shape | flag(continued, CONTINUED)).to_be_bytes());
}

fn flag(set: bool, bit: u16) -> u16 {
    if set { bit } else { 0 }
}
