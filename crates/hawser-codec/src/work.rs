//! A deterministic measure of CPU time, and a limit on how much of it one call may use.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

/// An amount of work. One unit is about one nanosecond on a server core with AVX2.
///
/// It is counted from the sizes of the operands and never from a clock, so the same input always
/// costs the same. `journal/decisions/isolation.md` compares it with measured time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Work(pub u64);

impl Work {
    /// No limit.
    pub const UNLIMITED: Self = Self(u64::MAX);

    /// Bytes multiplied for each unit, when they come from the last-level cache.
    const BYTES_PER_UNIT: usize = 16;
    /// The cost of one term, apart from its bytes.
    const TERM: usize = 16;
    /// The cost of one pass through a scalar loop.
    const STEP: usize = 2;

    /// The work of about `micros` microseconds.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros * 1_000)
    }

    /// The work of multiplying and adding `terms` vectors of `len` bytes each.
    pub fn terms(terms: usize, len: usize) -> Self {
        Self((terms * (Self::TERM + len / Self::BYTES_PER_UNIT)) as u64)
    }

    /// The work of `count` passes through a scalar loop.
    pub(crate) fn steps(count: usize) -> Self {
        Self((count * Self::STEP) as u64)
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self(0), Add::add)
    }
}

/// Counts the work of a decoder or a recoder, against a limit for each call.
pub(crate) struct WorkMeter {
    call_limit: Work,
    this_call: Work,
    /// The work that the owner has not yet taken.
    untaken: Work,
}

impl WorkMeter {
    pub fn new(call_limit: Work) -> Self {
        Self { call_limit, this_call: Work(0), untaken: Work(0) }
    }

    pub fn begin_call(&mut self) {
        self.this_call = Work(0);
    }

    pub fn add(&mut self, work: Work) {
        self.this_call += work;
        self.untaken += work;
    }

    /// Whether this call may still do `work`.
    pub fn allows(&self, work: Work) -> bool {
        self.this_call + work <= self.call_limit
    }

    /// Whether this call has used up its limit.
    pub fn is_exhausted(&self) -> bool {
        self.this_call > self.call_limit
    }

    /// Whether work that can wait for the next call should. This is true from a quarter of the
    /// limit, so that every step that is begun has most of the limit to itself.
    pub fn should_pause(&self) -> bool {
        self.this_call.0 > self.call_limit.0 / 4
    }

    pub fn untaken(&self) -> Work {
        self.untaken
    }

    /// Returns the work since the last time that it was taken.
    pub fn take(&mut self) -> Work {
        std::mem::take(&mut self.untaken)
    }
}
