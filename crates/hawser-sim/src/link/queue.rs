//! Datagrams waiting for their time, in buffers that are used again.

use std::cell::RefCell;
use std::collections::VecDeque;

use crate::time::Nanos;

thread_local! {
    /// All of a thread's queues share their spare buffers. The one on top has then only just been
    /// read and is in the cache, where a queue's own would have been evicted by its next arrival.
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Copies `datagram` into a spare buffer.
pub(super) fn copy(datagram: &[u8]) -> Vec<u8> {
    let mut buffer = SPARE.with_borrow_mut(Vec::pop).unwrap_or_default();
    datagram.clone_into(&mut buffer);
    buffer
}

/// Keeps a buffer for a later [`copy`].
pub(super) fn recycle(buffer: Vec<u8>) {
    SPARE.with_borrow_mut(|spare| spare.push(buffer));
}

/// Datagrams in the order in which they are due, and otherwise in the order in which they came.
#[derive(Debug)]
pub(super) struct Queue<Tag> {
    waiting: VecDeque<(Nanos, Tag, Vec<u8>)>,
    /// The last one taken out.
    lent: Vec<u8>,
}

impl<Tag> Default for Queue<Tag> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), lent: Vec::new() }
    }
}

impl<Tag: Copy> Queue<Tag> {
    /// Queues a copy of `datagram`, and returns it.
    pub(super) fn push(&mut self, due: Nanos, tag: Tag, datagram: &[u8]) -> &mut [u8] {
        let place = self.waiting.iter().rposition(|other| other.0 <= due).map_or(0, |i| i + 1);
        self.waiting.insert(place, (due, tag, copy(datagram)));
        &mut self.waiting[place].2
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.waiting.front().map(|first| first.0)
    }

    /// The first datagram, if it is due by `now`.
    pub(super) fn pop(&mut self, now: Nanos) -> Option<(Nanos, Tag, &[u8])> {
        if self.lent.capacity() > 0 {
            recycle(std::mem::take(&mut self.lent));
        }
        let (due, tag, buffer) = self.waiting.pop_front_if(|first| first.0 <= now)?;
        self.lent = buffer;
        Some((due, tag, &self.lent))
    }
}
