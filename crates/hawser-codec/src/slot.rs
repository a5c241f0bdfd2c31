//! Reusable buffers for symbols.

use std::ops::{Deref, DerefMut};

/// A cache line, and the widest vector.
pub(crate) const LINE: usize = 64;

/// Bytes that start on a cache line, so that no vector load straddles two.
#[derive(Default)]
pub(crate) struct Slot {
    memory: Box<[u8]>,
    start: u32,
    end: u32,
}

impl Slot {
    /// As the slice's, without checking its bounds.
    #[inline]
    pub fn len(&self) -> usize {
        (self.end - self.start) as usize
    }

    /// Adds zeros at the end until the slot is at least `len` long.
    pub fn pad_to(&mut self, len: usize) {
        let old = self.len();
        if len > old {
            self.set_len(len);
            self[old..].fill(0);
        }
    }

    /// Adds `bytes` at the end.
    pub fn append(&mut self, bytes: &[u8]) {
        let old = self.len();
        self.set_len(old + bytes.len());
        self[old..].copy_from_slice(bytes);
    }

    /// Keeps at most the first `len` bytes.
    pub fn truncate(&mut self, len: usize) {
        self.set_len(len.min(self.len()));
    }

    /// Keeps the contents. Any bytes gained are left over from an earlier use.
    #[inline]
    fn set_len(&mut self, len: usize) {
        if self.start as usize + len > self.memory.len() {
            self.grow(len);
        }
        self.end = self.start + len as u32;
    }

    #[cold]
    fn grow(&mut self, len: usize) {
        let mut memory = vec![0; len.next_multiple_of(LINE) + LINE].into_boxed_slice();
        assert!(u32::try_from(memory.len()).is_ok(), "a symbol of {len} bytes");
        let start = memory.as_ptr().addr().wrapping_neg() % LINE;
        memory[start..][..self.len()].copy_from_slice(self);
        (self.memory, self.start) = (memory, start as u32);
    }
}

impl Deref for Slot {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[self.start as usize..self.end as usize]
    }
}

impl DerefMut for Slot {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start as usize..self.end as usize]
    }
}

/// Slots not in use. The last one returned is the first one taken, being the likeliest to be in
/// the cache. There are never more than were once in use together, and each is only as large as
/// the largest thing it has held.
#[derive(Default)]
pub(crate) struct Spares(Vec<Slot>);

impl Spares {
    /// An empty slot.
    pub fn take(&mut self) -> Slot {
        let mut slot = self.0.pop().unwrap_or_default();
        slot.truncate(0);
        slot
    }

    /// A slot holding a copy of `bytes`.
    pub fn copy_of(&mut self, bytes: &[u8]) -> Slot {
        let mut slot = self.take();
        slot.append(bytes);
        slot
    }

    /// A slot holding `len` zeros.
    pub fn zeros(&mut self, len: usize) -> Slot {
        let mut slot = self.take();
        slot.pad_to(len);
        slot
    }

    /// Keeps `slot` for reuse.
    pub fn give(&mut self, slot: Slot) {
        self.0.push(slot);
    }
}
