//! Fetching memory into the cache ahead of its use.
//!
//! A thread with many connections finds each one cold, and a miss takes as long as 1,000 instructions. Misses that are
//! started together take little longer than one.

// A prefetch is an instruction of its own.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::ops::Range;

use crate::buffer::LINE;

/// Starts to fetch the cache lines of `value`, but not what it points to. It must be this thread's own, since the lines
/// are taken from any other core.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    fetch(lines_of(addresses(value)));
}

/// The memory that some work will probably touch. It is noted while the last such work has it in the cache, so that all
/// of it can be fetched at once, and not pointer by pointer. It is only a hint: what has moved since is fetched in vain.
#[derive(Default)]
pub struct Footprint(Vec<Lines>);

/// Consecutive cache lines: the number of the first, and in the low bits how many they are.
#[derive(Clone, Copy)]
struct Lines(u64);

impl Lines {
    /// The rest is enough for addresses of 57 bits.
    const COUNT_BITS: u32 = 13;
    const MOST: usize = (1 << Self::COUNT_BITS) - 1;

    #[inline(always)]
    fn new(numbers: Range<usize>) -> Self {
        Self((numbers.start as u64) << Self::COUNT_BITS | numbers.len().min(Self::MOST) as u64)
    }

    #[inline(always)]
    fn numbers(self) -> Range<usize> {
        let first = (self.0 >> Self::COUNT_BITS) as usize;
        first..first + (self.0 as usize & Self::MOST)
    }
}

impl Footprint {
    /// Forgets all.
    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Notes `value`, but not what it points to.
    #[inline]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_addresses(addresses(value));
    }

    /// Notes all the memory of `values`, whether or not it is in use.
    #[inline]
    pub fn add_capacity<T>(&mut self, values: &Vec<T>) {
        let start = values.as_ptr().addr();
        self.add_addresses(start..start + values.capacity() * size_of::<T>());
    }

    /// The same for memory that cannot be borrowed.
    #[inline]
    pub fn add_addresses(&mut self, addresses: Range<usize>) {
        self.0.push(Lines::new(lines_of(addresses)));
    }

    /// Notes where so many more values will probably go, with the last that `queue` has.
    #[inline]
    pub fn add_back<T>(&mut self, queue: &VecDeque<T>, count: usize) {
        if let Some(Range { start, end }) = queue.back().map(addresses) {
            self.add_addresses(start..end + count * size_of::<T>());
        }
    }

    /// Notes the values of `queue` from this index on, but no more than `most`.
    #[inline]
    pub fn add_from<T>(&mut self, queue: &VecDeque<T>, index: usize, most: usize) {
        let (older, newer) = queue.as_slices();
        let end = queue.len().min(index + most);
        for (part, first) in [(older, 0), (newer, older.len())] {
            let range = index.saturating_sub(first)..end.saturating_sub(first).min(part.len());
            part.get(range).into_iter().filter(|it| !it.is_empty()).for_each(|it| self.add(it));
        }
    }

    /// Takes a large and seldom used `part` out of a value that it has just noted.
    #[inline]
    pub fn leave_out<T: ?Sized>(&mut self, part: &T) {
        let Range { start, end } = addresses(part);
        let part = start.div_ceil(LINE)..end / LINE;
        let has_part = |it: &&mut Lines| it.numbers().contains(&part.start) && !part.is_empty();
        if let Some(whole) = self.0.iter_mut().rfind(has_part) {
            let Range { start, end } = whole.numbers();
            *whole = Lines::new(start..part.start);
            self.0.push(Lines::new(part.end..end));
        }
    }

    /// Starts to fetch the notes, a while before [`fetch`](Self::fetch).
    #[inline]
    pub fn prepare(&self) {
        prefetch(&self.0[..]);
    }

    /// Starts to fetch all that it has noted.
    #[inline]
    pub fn fetch(&self) {
        self.0.iter().for_each(|it| fetch(it.numbers()));
    }

    /// The same, if it has not been prepared. Each line of the notes would otherwise be a miss of its own.
    #[inline]
    pub fn fetch_unprepared(&self) {
        if crate::trial(1) { self.prepare(); }
        self.fetch();
    }
}

#[inline(always)]
fn addresses<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start..start + size_of_val(value)
}

#[inline(always)]
fn lines_of(addresses: Range<usize>) -> Range<usize> {
    addresses.start / LINE..addresses.end.div_ceil(LINE)
}

#[inline(always)]
fn fetch(lines: Range<usize>) {
    let (mut line, end) = (lines.start * LINE, lines.end * LINE);
    while line < end {
        // SAFETY: each instruction is only a hint, which changes nothing and cannot fault, whatever its address.
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        unsafe {
            use std::arch::asm;
            #[cfg(target_arch = "x86_64")]
            asm!("prefetchw [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
            #[cfg(target_arch = "aarch64")]
            asm!("prfm pstl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
        }
        line += LINE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_is_left_out_keeps_the_lines_that_it_shares() {
        #[repr(align(64))]
        struct Value([u8; 8 * LINE]);
        let (value, mut footprint) = (Value([0; 8 * LINE]), Footprint::default());
        footprint.add(&value);
        footprint.leave_out(&value.0[LINE + 1..6 * LINE + 1]);
        footprint.leave_out(&value.0[1..LINE]);
        let first = addresses(&value).start / LINE;
        let lines = footprint.0.iter().flat_map(|it| it.numbers()).map(|it| it - first);
        assert_eq!(Vec::from_iter(lines), [0, 1, 6, 7]);
    }
}

#[inline(always)]
pub(crate) fn far(bytes: &[u8]) {
    for line in bytes.chunks(LINE) {
        // SAFETY: it is only a hint.
        unsafe { std::arch::asm!("prefetcht1 [{}]", in(reg) line.as_ptr(), options(nostack, readonly, preserves_flags)) };
    }
}
