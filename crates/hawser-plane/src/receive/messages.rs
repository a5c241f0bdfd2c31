//! A run of messages, as an adapter gets it.

use std::fmt;
use std::ops::Range;

use hawser_wire::{Seq, Time, TimeDelta};

/// One or more messages of a stream, with consecutive numbers. All are intact and in time.
#[derive(Clone, Copy)]
pub struct Messages<'a> {
    pub(super) first: Seq,
    pub(super) deadline: TimeDelta,
    pub(super) entries: (Entry, &'a [Entry]),
    pub(super) bytes: &'a [u8],
}

/// A message, by its place in the bytes of its run.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub start: usize,
    pub end: usize,
    pub valid_until: Time,
}

/// One of a run's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// Its number.
    pub seq: Seq,
    /// Its bytes.
    pub payload: &'a [u8],
    /// The earliest time on the local monotonic clock at which it can have been sent.
    pub sent_at: Time,
    /// Until this time on the local monotonic clock, it is provably within its deadline.
    pub valid_until: Time,
}

impl<'a> Messages<'a> {
    /// How many they are.
    #[inline]
    pub fn count(&self) -> u64 {
        1 + self.entries.1.len() as u64
    }

    /// Their numbers.
    #[inline]
    pub fn numbers(&self) -> Range<Seq> {
        self.first..Seq(self.first.0 + self.count())
    }

    /// Each of them, in the order of their numbers.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Message<'a>> {
        let Self { first, deadline, entries: (head, rest), bytes } = self;
        (0..1 + rest.len()).map(move |index| {
            let Entry { start, end, valid_until } =
                *rest.get(index.wrapping_sub(1)).unwrap_or(&head);
            let (seq, payload) = (Seq(first.0 + index as u64), &bytes[start..end]);
            Message { seq, payload, sent_at: valid_until - deadline, valid_until }
        })
    }
}

impl<'a> From<Message<'a>> for Messages<'a> {
    fn from(Message { seq, payload, sent_at, valid_until }: Message<'a>) -> Self {
        let entries = (Entry { start: 0, end: payload.len(), valid_until }, &[][..]);
        Self { first: seq, deadline: valid_until - sent_at, entries, bytes: payload }
    }
}

/// Its bytes hold other streams' texts too.
impl fmt::Debug for Messages<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl PartialEq for Messages<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Messages<'_> {}
