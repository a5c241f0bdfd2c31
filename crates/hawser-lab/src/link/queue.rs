//! Datagrams waiting for their time, in buffers that are used again.

use std::collections::VecDeque;

use crate::time::Nanos;

/// Datagrams in the order in which they are due, and otherwise in the order in which they came.
#[derive(Debug)]
pub(super) struct Queue<Tag> {
    waiting: VecDeque<(Nanos, Tag, Vec<u8>)>,
    /// The most recently used is on top, since it is likeliest to be in the cache.
    spare: Vec<Vec<u8>>,
}

impl<Tag> Default for Queue<Tag> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), spare: Vec::new() }
    }
}

impl<Tag: Copy> Queue<Tag> {
    /// Queues a copy of `datagram`, and returns it.
    pub(super) fn push(&mut self, due: Nanos, tag: Tag, datagram: &[u8]) -> &mut [u8] {
        let mut buffer = self.spare.pop().unwrap_or_default();
        buffer.clear();
        buffer.extend_from_slice(datagram);
        let place = self.waiting.iter().rposition(|other| other.0 <= due).map_or(0, |i| i + 1);
        self.waiting.insert(place, (due, tag, buffer));
        &mut self.waiting[place].2
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.waiting.front().map(|first| first.0)
    }

    /// The first datagram, if it is due by `now`.
    pub(super) fn pop(&mut self, now: Nanos) -> Option<(Nanos, Tag, &[u8])> {
        let (due, tag, buffer) = self.waiting.pop_front_if(|first| first.0 <= now)?;
        self.spare.push(buffer);
        Some((due, tag, self.spare.last()?))
    }
}
