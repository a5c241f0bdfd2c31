//! Dense combinations that are begun one window before they leave, so that no window has to be stored or read.
//!
//! With hundreds of streams, the cost of recoding is that of fetching memory. A window has several times as many sources
//! as it earns combinations. So each source is added to the open sums as it passes, while it is in the cache.

use std::collections::VecDeque;
use std::ops::Range;

use arrayvec::ArrayVec;

use super::selection::Selection;
use crate::buffer::{Buffer, BufferPool, LINE};
use crate::equation::hull;
use crate::field::Kernel;
use crate::symbol_set::LONG_RUN_LEN;
use crate::{Footprint, MAX_NAMED, Work, max_header_len};

/// The most sources in one sum, and the most sums.
const MAX_SOURCES: usize = 256;
const MAX_OPEN: usize = MAX_SOURCES / 2;
/// The most sources that wait to be added together, and the most sums in one call of the kernel.
const MAX_WAITING: usize = 24;
const SUMS_AT_ONCE: usize = 48;
/// A term that is in the cache costs about so many times less.
const CACHED_DISCOUNT: usize = 4;

/// The buffers in which sources wait. All of a thread's streams share them, so they stay in the cache.
#[derive(Default)]
pub struct Staging(BufferPool);

/// The combinations of one stream that have begun and not left yet. Each has the sources since it began, until it is full.
#[derive(Default)]
pub struct OpenSums {
    /// Oldest first. The bytes of each are at the same index.
    sums: Vec<Sum>,
    bytes: Rows,
    /// So many of the oldest are full.
    full: usize,
    /// The numbers of their sources, in the order in which they were added, and how many runs there were before those.
    runs: VecDeque<Range<u64>>,
    first_run: usize,
    waiting: Vec<(u64, Buffer)>,
    /// The most bytes that an equation may have.
    room: usize,
}

#[derive(Default)]
struct Sum {
    stamp: u64,
    seed: u16,
    count: u16,
    longest: u16,
    span: Range<u64>,
    /// Its runs. It has the first only from one number on, and the last only up to the other.
    runs: Range<usize>,
    ends: [u64; 2],
}

/// A sum that has been taken out.
pub(super) struct Taken<'a> {
    pub seed: u16,
    pub sources: Selection,
    pub payload: &'a [u8],
}

impl OpenSums {
    /// Begins a sum, unless there are too many. It also gets the sources that still wait.
    pub fn begin(&mut self, seed: u16, stamp: u64) {
        if self.sums.len() < MAX_OPEN {
            self.sums.push(Sum { stamp, seed, ..Sum::default() });
            self.bytes.push();
        }
    }

    /// Lets a source wait for [`mix`](Self::mix), unless it is too long for an equation of `room` bytes. They may come
    /// in any order. A sum that gets one twice is never written.
    #[inline]
    pub fn add(&mut self, number: u64, symbol: &[u8], room: usize, staging: &mut Staging) -> Work {
        self.room = room.min(u16::MAX.into());
        // An equation cannot have an empty payload, or include the number `u64::MAX`.
        if symbol.is_empty() || number == u64::MAX || max_header_len(1) + symbol.len() > self.room {
            return Work(0);
        }
        self.waiting.push((number, staging.0.copy_of(symbol)));
        if self.waiting.len() == MAX_WAITING {
            self.mix(staging);
        }
        Work::terms(1 + self.sums.len() / CACHED_DISCOUNT, symbol.len())
    }

    /// Adds the sources that wait to each sum that has room for them all.
    pub fn mix(&mut self, staging: &mut Staging) {
        if !self.waiting.is_empty() && self.full < self.sums.len() {
            self.waiting.sort_unstable_by_key(|it| it.0);
            self.name_waiting();
            let numbers = ArrayVec::<_, MAX_WAITING>::from_iter(self.waiting.iter().map(|it| it.0));
            let terms = ArrayVec::<_, MAX_WAITING>::from_iter(self.waiting.iter().map(|it| &*it.1));
            self.bytes.widen_to(terms.iter().fold(0, |most, it| it.len().max(most)));
            let mut rows = self.bytes.iter_mut().skip(self.full);
            for sums in self.sums[self.full..].chunks(SUMS_AT_ONCE) {
                let factors = &mut [0; MAX_WAITING * SUMS_AT_ONCE][..sums.len() * terms.len()];
                for (sum, row) in sums.iter().zip(factors.chunks_mut(terms.len())) {
                    Kernel::best().write_coefficients(sum.seed, &numbers, row);
                }
                let mut bytes = ArrayVec::<_, SUMS_AT_ONCE>::new();
                bytes.extend(rows.by_ref().take(sums.len()));
                Kernel::best().add_to_sums(&mut bytes, &terms, factors);
            }
        }
        self.waiting.drain(..).for_each(|it| staging.0.give(it.1));
    }

    /// Gives up the sources that wait, and the sums that have no others.
    pub fn cancel_waiting(&mut self, staging: &mut Staging) {
        self.waiting.drain(..).for_each(|it| staging.0.give(it.1));
        while self.sums.pop_if(|it| it.count == 0).is_some() {
            self.bytes.len -= 1;
        }
        self.full = self.full.min(self.sums.len());
    }

    /// Counts the sources that wait as members of the sums. A sum that has no room for them is full.
    fn name_waiting(&mut self) {
        let (first, last) = (self.waiting[0].0, self.waiting[self.waiting.len() - 1].0);
        let (mut first_run, mut longest) = (None, 0);
        for &(number, ref bytes) in &self.waiting {
            match self.runs.back_mut() {
                Some(run) if run.end == number => run.end += 1,
                _ => self.runs.push_back(number..number + 1),
            }
            first_run.get_or_insert(self.first_run + self.runs.len() - 1);
            longest = longest.max(bytes.len() as u16);
        }
        let end_run = self.first_run + self.runs.len();
        // A sum has all that a younger one has, so it is full no later.
        for (index, sum) in self.sums.iter_mut().enumerate().skip(self.full).rev() {
            let (start_run, from) = if sum.count == 0 {
                (first_run.unwrap_or(0), first)
            } else {
                (sum.runs.start, sum.ends[0])
            };
            let next = Sum {
                count: sum.count + self.waiting.len() as u16,
                longest: sum.longest.max(longest),
                span: hull(sum.span.clone(), first..last + 1),
                runs: start_run..end_run,
                ends: [from, last + 1],
                ..*sum
            };
            if !next.fits(self.room) {
                self.full = index + 1;
                break;
            }
            *sum = next;
        }
        self.drop_unused_runs();
    }

    /// Notes what it points to, apart from the sums' bytes.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(&self.sums[..]);
        footprint.add_capacity(&self.waiting);
        footprint.add_back(&self.runs, 0);
    }

    /// Whether it has neither sums nor sources.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.sums.is_empty() && self.waiting.is_empty()
    }

    /// The stamp of the oldest sum, and whether that is full.
    #[inline]
    pub fn oldest(&self) -> Option<(u64, bool)> {
        self.sums.first().map(|it| (it.stamp, self.full > 0))
    }

    /// Whether the oldest sum has three quarters of the most sources.
    pub fn is_nearly_full(&self) -> bool {
        self.sums.first().is_some_and(|it| usize::from(it.count) >= MAX_SOURCES / 4 * 3)
    }

    /// Gives up the oldest sum, if there is one.
    pub fn drop_oldest(&mut self) {
        if !self.sums.is_empty() {
            self.sums.remove(0);
            self.bytes.drop_first();
            self.full = self.full.saturating_sub(1);
        }
    }

    /// The oldest sum, unless it has had a source twice.
    pub(super) fn peek(&self) -> Option<Taken<'_>> {
        let (Sum { seed, count, longest, runs, ends, .. }, mut sources) =
            (self.sums.first()?, Selection::default());
        for index in runs.clone() {
            let Range { start, end } = self.runs[index - self.first_run];
            let start = if index == runs.start { ends[0] } else { start };
            sources.insert_all(start..if index + 1 == runs.end { ends[1] } else { end });
        }
        let payload = &self.bytes.first()[..usize::from(*longest)];
        (sources.len() == usize::from(*count)).then_some(Taken { seed: *seed, sources, payload })
    }

    fn drop_unused_runs(&mut self) {
        let used =
            self.sums.iter().find(|it| it.count > 0).map(|it| it.runs.start - self.first_run);
        let unused = used.unwrap_or(self.runs.len());
        self.runs.drain(..unused);
        self.first_run += unused;
        // Those after the last that a sum has are unused too, if all the sums are full.
        let used = self.sums.iter().rfind(|it| it.count > 0).map(|it| it.runs.end - self.first_run);
        self.runs.truncate(used.unwrap_or(0));
    }
}

/// A ring of rows of bytes, in one piece of memory. Scattered over many pages, they would each wait for the page tables.
#[derive(Default)]
struct Rows {
    bytes: Buffer,
    /// Of each row, in whole cache lines.
    width: usize,
    capacity: usize,
    start: usize,
    len: usize,
}

impl Rows {
    /// Adds a row of zeros.
    fn push(&mut self) {
        if self.len == self.capacity {
            self.reshape(self.capacity + 1 + self.capacity / 8, self.width);
        }
        let index = (self.start + self.len) % self.capacity;
        self.bytes[index * self.width..][..self.width].fill(0);
        self.len += 1;
    }

    fn drop_first(&mut self) {
        (self.start, self.len) = ((self.start + 1) % self.capacity, self.len - 1);
    }

    fn first(&self) -> &[u8] {
        &self.bytes[self.start * self.width..][..self.width]
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        let (last, first) = self.bytes.split_at_mut(self.start * self.width);
        let width = self.width.max(1);
        first.chunks_exact_mut(width).chain(last.chunks_exact_mut(width)).take(self.len)
    }

    /// Pads the rows with zeros, if they are shorter. They grow by a quarter at least, so that is seldom.
    fn widen_to(&mut self, width: usize) {
        if width > self.width {
            self.reshape(
                self.capacity,
                width.max(self.width + self.width / 4).next_multiple_of(LINE),
            );
        }
    }

    #[cold]
    fn reshape(&mut self, capacity: usize, width: usize) {
        let mut bytes = Buffer::default();
        bytes.pad_to(capacity * width);
        for (index, row) in self.iter_mut().enumerate() {
            bytes[index * width..][..row.len()].copy_from_slice(row);
        }
        *self = Self { bytes, width, capacity, start: 0, len: self.len };
    }
}

impl Sum {
    /// Whether it is sure to make an equation of at most `room` bytes.
    fn fits(&self, room: usize) -> bool {
        let width = self.span.end - self.span.start;
        let gaps = ((self.runs.len() - 1) * LONG_RUN_LEN).min(width.div_ceil(8) as usize);
        usize::from(self.count) <= MAX_SOURCES
            && width <= MAX_NAMED as u64
            && max_header_len(1) + gaps + usize::from(self.longest) <= room
    }
}
