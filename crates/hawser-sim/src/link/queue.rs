//! Datagrams waiting for their time, in buffers that are used again.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use crate::time::Nanos;

/// Consecutive datagrams share a buffer of this size. They have left the cache by the time that
/// they are due, and memory is much quicker to read in sequence.
const BUFFER: usize = 16 << 10;

thread_local! {
    /// All of a thread's queues share their spare buffers. The one on top has then only just been
    /// read and is in the cache, where a queue's own would have been evicted by its next arrival.
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Datagrams in the order in which they are due, and otherwise in the order in which they came.
#[derive(Debug)]
pub(super) struct Queue<Tag> {
    waiting: VecDeque<Waiting<Tag>>,
    /// In the order in which they were filled.
    buffers: VecDeque<Buffer>,
    /// The number of the first buffer.
    first: usize,
}

#[derive(Debug)]
struct Waiting<Tag> {
    due: Nanos,
    tag: Tag,
    buffer: usize,
    position: Range<u32>,
}

#[derive(Debug)]
struct Buffer {
    bytes: Vec<u8>,
    /// How many of its datagrams are still in the queue.
    waiting: usize,
}

impl<Tag> Default for Queue<Tag> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), buffers: VecDeque::new(), first: 0 }
    }
}

impl<Tag: Copy> Queue<Tag> {
    /// Queues a copy of `datagram`, and returns it.
    pub(super) fn push(&mut self, due: Nanos, tag: Tag, datagram: &[u8]) -> &mut [u8] {
        if self.buffers.back().is_none_or(|last| last.bytes.len() + datagram.len() > BUFFER) {
            let bytes =
                SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(BUFFER));
            self.buffers.push_back(Buffer { bytes, waiting: 0 });
        }
        let buffer = self.first + self.buffers.len() - 1;
        let Buffer { bytes, waiting } = self.buffers.back_mut().expect("one has room");
        let start = bytes.len();
        bytes.extend_from_slice(datagram);
        *waiting += 1;

        let new = Waiting { due, tag, buffer, position: start as u32..bytes.len() as u32 };
        match self.waiting.back() {
            Some(last) if last.due > due => {
                self.waiting.insert(self.waiting.partition_point(|other| other.due <= due), new);
            }
            _ => self.waiting.push_back(new),
        }
        &mut bytes[start..]
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.waiting.front().map(|first| first.due)
    }

    /// The first datagram, if it is due by `now`.
    pub(super) fn pop(&mut self, now: Nanos) -> Option<(Nanos, Tag, &[u8])> {
        self.free_buffers();
        let Waiting { due, tag, buffer, position } =
            self.waiting.pop_front_if(|it| it.due <= now)?;
        let buffer = &mut self.buffers[buffer - self.first];
        buffer.waiting -= 1;
        Some((due, tag, &buffer.bytes[position.start as usize..position.end as usize]))
    }

    /// Takes out the datagrams that are due by `now`. Their buffers are used again after
    /// [`free_buffers`](Self::free_buffers).
    pub(super) fn take_due(&mut self, now: Nanos) -> impl Iterator<Item = (Nanos, Tag, &[u8])> {
        let Self { waiting, buffers, first } = self;
        let due = waiting.iter().take_while(|it| it.due <= now);
        let count = due.map(|it| buffers[it.buffer - *first].waiting -= 1).count();
        let (buffers, first) = (&*buffers, *first);
        waiting.drain(..count).map(move |Waiting { due, tag, buffer, position }| {
            let position = position.start as usize..position.end as usize;
            (due, tag, &buffers[buffer - first].bytes[position])
        })
    }

    pub(super) fn free_buffers(&mut self) {
        while let Some(Buffer { mut bytes, .. }) = self.buffers.pop_front_if(|it| it.waiting == 0) {
            bytes.clear();
            SPARE.with_borrow_mut(|spare| spare.push(bytes));
            self.first += 1;
        }
    }
}
