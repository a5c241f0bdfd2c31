//! The set of symbols in one part of a recoded equation, and its encoded length.

use std::ops::Range;

use crate::bits::Bits;
use crate::equation::hull;
use crate::work::WorkMeter;
use crate::{Equation, MAX_NAMED, Work, symbol_set};

/// A set of symbol numbers whose span is at most [`MAX_NAMED`], so it cannot have too many members.
#[derive(Clone, Default)]
pub(super) struct Selection {
    members: Bits<{ MAX_NAMED / 64 }>,
    /// From the first member to the last.
    span: Range<u64>,
}

impl Selection {
    pub fn span(&self) -> Range<u64> {
        self.span.clone()
    }

    pub fn width(&self) -> usize {
        (self.span.end - self.span.start) as usize
    }

    pub fn len(&self) -> usize {
        self.members.count(self.span())
    }

    pub fn is_empty(&self) -> bool {
        self.span.is_empty()
    }

    pub fn runs(&self) -> impl Iterator<Item = Range<u64>> {
        self.members.runs(self.span())
    }

    pub fn contains(&self, number: u64) -> bool {
        self.span.contains(&number) && self.members.contains(number)
    }

    pub fn contains_all(&self, run: Range<u64>) -> bool {
        self.span.start <= run.start && run.end <= self.span.end && self.members.contains_all(run)
    }

    /// Whether the span would still be narrow enough with `other` added.
    pub fn reaches(&self, other: Range<u64>) -> bool {
        let span = hull(self.span(), other);
        span.end - span.start <= MAX_NAMED as u64
    }

    /// Adds a run that the selection [reaches](Self::reaches).
    pub fn insert_all(&mut self, run: Range<u64>) {
        self.span = hull(self.span(), run.clone());
        self.members.insert_all(run);
    }

    /// Adds a number, unless it is a member already or is out of reach.
    pub fn try_insert(&mut self, number: u64) -> bool {
        let is_new = self.reaches(number..number + 1) && !self.contains(number);
        if is_new {
            self.insert_all(number..number + 1);
        }
        is_new
    }

    /// Takes out a member.
    pub fn remove(&mut self, number: u64) {
        self.members.remove_all(number..number + 1);
        let Range { start, end } = self.span;
        self.span.start = self.members.first_present(start..end).unwrap_or(end);
        if number + 1 == end {
            self.span.end = self.runs().last().map_or(end, |run| run.end);
        }
    }

    /// Adds the symbols of an equation that the selection [reaches](Self::reaches), if the set and
    /// a coefficient for each member then fit in `room` bytes.
    pub fn try_list(
        &mut self,
        equation: &Equation<'_>,
        room: usize,
        meter: &mut WorkMeter,
    ) -> bool {
        let mut wider =
            Self { members: self.members.clone(), span: hull(self.span(), equation.span()) };
        equation.runs().for_each(|run| wider.members.insert_all(run));
        // The exact length takes a walk over the runs, so its upper bound is tried first.
        let fits = room.checked_sub(wider.members.count(wider.span())).is_some_and(|room| {
            symbol_set::FIXED_LEN + wider.bitmap_len() <= room || {
                meter.add(Work::steps(wider.width() / 2));
                wider.wire_len() <= room
            }
        });
        if fits {
            *self = wider;
        }
        fits
    }

    /// Drops the oldest members, an eighth of the span at a time, until the rest can be written in
    /// `room` bytes.
    pub fn shrink_to(&mut self, room: usize) {
        while !self.is_empty() && self.wire_len() > room {
            let Range { start, end } = self.span;
            let cut = start + (end - start).div_ceil(8);
            self.members.remove_all(start..cut);
            self.span.start = self.members.first_present(cut..end).unwrap_or(end);
        }
    }

    /// The bytes that [`write`](Self::write) appends.
    pub fn wire_len(&self) -> usize {
        symbol_set::FIXED_LEN + self.further_runs_len().unwrap_or(self.bitmap_len())
    }

    /// Appends the set in its shorter form. If it is empty, it is placed at `fallback`.
    pub fn write(&self, fallback: u64, continued: bool, out: &mut Vec<u8>) {
        let first = if self.is_empty() { fallback } else { self.span.start };
        match self.further_runs_len() {
            Some(_) => symbol_set::write_runs(first, self.runs(), continued, out),
            None => symbol_set::write_bitmap(
                self.span(),
                self.members.present(self.span()),
                continued,
                out,
            ),
        }
    }

    fn bitmap_len(&self) -> usize {
        self.width().div_ceil(8)
    }

    /// The encoded length of the runs after the first, or `None` if a bitmap is shorter.
    fn further_runs_len(&self) -> Option<usize> {
        let mut runs = self.runs();
        let mut at = runs.next().map_or(0, |opening| opening.end);
        runs.try_fold(0, |len, run| {
            let len = len + symbol_set::further_run_len(run.start - at, run.end - run.start);
            at = run.end;
            (len <= self.bitmap_len()).then_some(len)
        })
    }
}
