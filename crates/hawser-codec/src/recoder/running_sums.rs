//! Combinations that are begun one window before they are needed, so that none has to read the whole window.
//!
//! With hundreds of streams, the cost of a dense combination is that of fetching its window from memory. So each
//! combination that leaves begins a sum for a later one. New sources are added to all the sums in batches, and a source
//! that leaves the window is subtracted from the few that have it. A sum is only a cache: whatever it lacks is added when
//! it is used, and the equation is the one that its seed would give without it.

use std::collections::VecDeque;
use std::ops::Range;

use arrayvec::ArrayVec;

use super::Held;
use crate::buffer::{Buffer, BufferPool, LINE};
use crate::field::Kernel;

/// A shorter window is cheaper to read.
const LEAST_WINDOW: usize = 64;
/// A batch fetches all the sums, and each frame until the next one fetches the sources that wait for it. The total is
/// least with the square root of this many sources for each sum, for frames of five.
const BATCH_FACTOR: usize = 10;
/// The most terms and sums in one call of the kernel.
const MOST_TERMS: usize = 48;
const MOST_SUMS: usize = 64;

/// An entry's *place* counts all the entries that the window has had before it.
#[derive(Default)]
pub(super) struct RunningSums {
    /// The place of the oldest entry.
    head: u64,
    /// The sources from this place on are in no sum yet.
    added_until: u64,
    /// Oldest first. The bytes of each are at the same index, in whole cache lines.
    open: Vec<OpenSum>,
    bytes: Vec<Buffer>,
    /// The old entries that sums have lacked, since one was last left to age.
    lacked: usize,
    spares: BufferPool,
}

struct OpenSum {
    seed: u16,
    /// It has no source from before this place.
    from: u64,
}

/// A sum of the sources among the entries with these indices. It may be shorter or longer than they are.
pub(super) struct Drawn {
    pub seed: u16,
    pub entries: Range<usize>,
    pub bytes: Buffer,
}

impl RunningSums {
    /// Whether a window is worth the sums.
    pub fn suit(held: &VecDeque<Held>) -> bool {
        held.len() >= LEAST_WINDOW
    }

    /// Takes the oldest sum, unless that began too recently. Then there will be one more.
    pub fn draw(&mut self, held: &VecDeque<Held>) -> Option<Drawn> {
        let (head, tail) = (self.head, self.head + held.len() as u64);
        let first = self.open.first()?.from.saturating_sub(head) as usize;
        if (tail - self.added_until).pow(2) >= (BATCH_FACTOR * self.open.len()) as u64 {
            self.add(self.added_until..tail, held);
            self.added_until = tail;
        }
        self.lacked += first;
        if self.lacked > held.len() / 2 {
            self.lacked = 0;
            return None;
        }
        let entries = first..first.max((self.added_until - head) as usize);
        Some(Drawn { seed: self.open.remove(0).seed, entries, bytes: self.bytes.remove(0) })
    }

    /// Begins a sum of the sources that come from now on, in the memory of one that has been `used`.
    pub fn begin(&mut self, seed: u16, used: Option<Drawn>, held: &VecDeque<Held>) {
        used.into_iter().for_each(|it| self.spares.give(it.bytes));
        let from = self.head + held.len() as u64;
        if self.open.is_empty() {
            self.added_until = from;
        }
        if self.open.len() < held.len() {
            self.open.push(OpenSum { seed, from });
            self.bytes.push(self.spares.take());
        }
    }

    /// Call it before the oldest `count` entries are dropped.
    pub fn retire(&mut self, count: usize, held: &VecDeque<Held>) {
        let head = self.head + count as u64;
        if self.open.first().is_some_and(|it| it.from < head) {
            // Those that span the window are a stock against the swings of its size. Each costs a subtraction.
            let spanning = self.open.partition_point(|it| it.from < head);
            let excess = spanning.saturating_sub(4 + (self.open.len() - spanning) / 4);
            self.open.drain(..excess);
            self.bytes.drain(..excess).for_each(|bytes| self.spares.give(bytes));
            self.add(self.head..head.min(self.added_until), held);
        }
        (self.head, self.added_until) = (head, self.added_until.max(head));
    }

    /// Call it after the newest entries have been dropped, which must not be sources.
    pub fn truncate(&mut self, held: &VecDeque<Held>) {
        let tail = self.head + held.len() as u64;
        self.added_until = self.added_until.min(tail);
        let later = self.open.iter_mut().rev().take_while(|it| it.from > tail);
        later.for_each(|it| it.from = tail);
    }

    /// Adds the sources at these `places` to the sums that began before them. To do so again subtracts them.
    fn add(&mut self, places: Range<u64>, held: &VecDeque<Held>) {
        let entries = (places.start - self.head) as usize..(places.end - self.head) as usize;
        let mut sources = places.zip(held.range(entries)).filter(|it| it.1.is_source()).peekable();
        while sources.peek().is_some() {
            let (mut places, mut numbers) = ([0; MOST_TERMS], [0; MOST_TERMS]);
            let (mut terms, mut len) = (ArrayVec::<&[u8], MOST_TERMS>::new(), 0);
            for (index, (place, source)) in sources.by_ref().take(MOST_TERMS).enumerate() {
                (places[index], numbers[index]) = (place, source.first);
                len = len.max(source.bytes.len().next_multiple_of(LINE));
                terms.push(&source.bytes);
            }
            let (places, numbers) = (&places[..terms.len()], &numbers[..terms.len()]);
            let count = self.open.partition_point(|it| it.from <= places[places.len() - 1]);
            let groups = self.open[..count].chunks(MOST_SUMS);
            for (open, bytes) in groups.zip(self.bytes[..count].chunks_mut(MOST_SUMS)) {
                let factors = &mut [0; MOST_TERMS * MOST_SUMS][..open.len() * terms.len()];
                for (sum, row) in open.iter().zip(factors.chunks_mut(terms.len())) {
                    let skipped = places.iter().take_while(|&&it| it < sum.from).count();
                    let (numbers, row) = (&numbers[skipped..], &mut row[skipped..]);
                    Kernel::best().write_coefficients(sum.seed, numbers, row);
                }
                bytes.iter_mut().for_each(|sum| sum.pad_to(len));
                Kernel::best().add_to_sums(bytes, &terms, factors);
            }
        }
    }
}
