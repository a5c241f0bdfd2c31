//! A stream's messages, counted across its epochs and connections.

use super::{Reader, flags};
use crate::DropReason;

const BREAKS: u64 = 0xffff;

/// A place among all the messages that a stream's first sender has numbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Count {
    /// That sender's first epoch, but for the low 16 bits, which rise with each [break](Self::after_break).
    /// Counts of two runs say nothing of each other.
    pub run: u64,
    /// How many messages come before. It wraps below zero for an epoch that begins with the losses of an earlier run.
    pub before: u64,
}

impl Count {
    /// The start of a run, in its first epoch.
    pub fn first(epoch: u64) -> Self {
        Self { run: epoch & !BREAKS, before: 0 }
    }

    /// Whether it comes [after a break](Self::after_break).
    pub fn has_had_break(self) -> bool {
        self.run & BREAKS != 0
    }

    /// The place that is so many messages later.
    pub fn after(self, messages: u64) -> Self {
        Self { before: self.before.wrapping_add(messages), ..self }
    }

    /// The same place, once the application may have written messages that nobody has counted. No epoch spans that.
    pub fn after_break(self) -> Self {
        Self { run: self.run & !BREAKS | self.run.wrapping_add(1) & BREAKS, ..self }
    }

    /// Does as [`ahead_of`](Self::ahead_of) does, across any breaks.
    pub fn counted_since(self, other: Self) -> Option<i64> {
        Self { run: self.run | BREAKS, ..self }.ahead_of(Self { run: other.run | BREAKS, ..other })
    }

    /// By how many messages it is ahead of a place in the same run, with no break between them.
    pub fn ahead_of(self, other: Self) -> Option<i64> {
        (self.run == other.run).then(|| self.before.wrapping_sub(other.before).cast_signed())
    }
}

/// What an epoch's sender says of the count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counted {
    /// The place of the epoch's number 0.
    First(Count),
    /// The epoch has had no message. They go by another connection, and have come so far.
    Elsewhere(Count),
}

impl Counted {
    pub(super) fn write(self, out: &mut Vec<u8>) {
        let (Self::First(count) | Self::Elsewhere(count)) = self;
        out.push(flags([matches!(self, Self::Elsewhere(_))]));
        out.extend(count.run.to_be_bytes());
        out.extend(count.before.to_be_bytes());
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let [is_elsewhere] = reader.flags()?;
        let count = Count { run: reader.u64()?, before: reader.u64()? };
        Ok(if is_elsewhere { Self::Elsewhere(count) } else { Self::First(count) })
    }
}
