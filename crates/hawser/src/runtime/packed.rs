//! Byte strings stored end to end in one reusable buffer, and a queue that passes them between
//! threads.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use hawser_io::Waker;
use parking_lot::Mutex;

/// Byte strings, each with a label.
#[derive(Debug)]
pub struct Packed<L> {
    bytes: Vec<u8>,
    /// Each string's label and length.
    entries: Vec<(L, usize)>,
}

impl<L> Default for Packed<L> {
    fn default() -> Self {
        Self { bytes: Vec::new(), entries: Vec::new() }
    }
}

impl<L: Copy> Packed<L> {
    /// Adds the string that `write` appends.
    pub fn push(&mut self, label: L, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.entries.push((label, self.bytes.len() - start));
    }

    /// Each string with its label, in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = (L, &[u8])> + Clone {
        let mut rest = &self.bytes[..];
        self.entries.iter().map(move |&(label, len)| {
            let bytes;
            (bytes, rest) = rest.split_at(len);
            (label, bytes)
        })
    }

    /// Whether it holds no string.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The memory in use. Labels count, so that empty strings cannot pile up without bound.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.entries[..])
    }

    /// Removes every string, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.entries.clear();
    }
}

/// A bounded queue from any threads to one, which takes everything at once. Its descriptor is
/// readable when there is something to take.
#[derive(Debug)]
pub struct BatchQueue<L> {
    waiting: Mutex<Packed<L>>,
    capacity: usize,
    waker: Waker,
}

impl<L: Copy> BatchQueue<L> {
    /// It is full once it holds `capacity` bytes.
    pub fn new(capacity: usize) -> io::Result<Self> {
        Ok(Self { waiting: Mutex::default(), capacity, waker: Waker::new()? })
    }

    /// Adds a string, unless it is full. Only the first of a batch costs a system call.
    #[must_use]
    pub fn push(&self, label: L, bytes: &[u8]) -> bool {
        let mut waiting = self.waiting.lock();
        if waiting.size() >= self.capacity {
            return false;
        }
        let first = waiting.is_empty();
        waiting.push(label, |buffer| buffer.extend_from_slice(bytes));
        drop(waiting);
        if first {
            self.waker.wake();
        }
        true
    }

    /// Whether it is readable, without a system call.
    pub fn has_any(&self) -> bool {
        !self.waiting.lock().is_empty()
    }

    /// Replaces the contents of `batch` with everything that is waiting, by swapping the buffers.
    pub fn take(&self, batch: &mut Packed<L>) {
        batch.clear();
        // In this order, a push in between costs a needless wake-up and not a missed one.
        self.waker.clear();
        std::mem::swap(&mut *self.waiting.lock(), batch);
    }
}

impl<L> AsFd for BatchQueue<L> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.waker.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_refuses_when_full_even_of_empty_strings_and_takes_more_once_emptied() {
        let (queue, mut batch) = (BatchQueue::new(1_000).unwrap(), Packed::default());
        let taken = (0..1_000u64).take_while(|&label| queue.push(label, &[])).count();
        assert!((1..100).contains(&taken));

        queue.take(&mut batch);
        assert!(batch.iter().map(|(label, _)| label).eq(0..taken as u64));
        assert!(!queue.waker.wait(Some(0)));

        assert!(queue.push(1, b"one") && queue.push(2, b"") && queue.push(3, b"three"));
        assert!(queue.waker.wait(Some(0)));
        queue.take(&mut batch);
        assert_eq!(Vec::from_iter(batch.iter()), [(1, &b"one"[..]), (2, b""), (3, b"three")]);
    }
}
