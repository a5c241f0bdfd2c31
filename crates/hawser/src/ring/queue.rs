//! One ring of records, with one writer and one reader.
//!
//! A position counts the bytes that have ever been written. Each side keeps its own position privately, and only
//! publishes it. So the other side can stop the ring or fill it with rubbish, but can never move an access out of it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use hawser_io::SharedMemory;
use hawser_proto::{Footprint, MAX_MESSAGE};

use super::label::{LABEL_WORDS, Label};

/// The writer's position, and the position that is at the ring's first byte.
const HEAD: usize = 0;
const BASE: usize = 8;
/// The reader's position. Processors fetch cache lines in pairs, so it is two lines further.
const TAIL: usize = 128;
/// Each record starts a cache line, so that the two sides never write and read the same one.
const ALIGN: u64 = 64;
const LABEL_LEN: u64 = 8 * LABEL_WORDS as u64;
/// An empty ring starts again at its first byte once it has come this far. So only the pages that a backlog has
/// needed take memory, and they are the same few that stay in the cache.
const REWIND_AFTER: u64 = 2 << 10;

/// Each side fetches so much ahead. A line from a distant core takes 200 ns, and the next label's place is not known
/// until the last has been read.
const READ_AHEAD: u64 = 4 << 10;
/// That is begun with a label and the start of its message.
const FIRST_FETCH: u64 = 256;

/// A ring is so much larger than its capacity: for the record that makes it full, and a reserve.
pub(super) const OVERHANG: usize = MAX_MESSAGE + (8 << 10);

/// Where a ring is.
#[derive(Clone, Debug)]
pub struct Ring {
    memory: Arc<SharedMemory>,
    positions: usize,
    bytes: usize,
    size: u64,
}

/// The other side has written what no honest one would.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Corrupt;

/// The writing side of a ring that has not been used yet.
#[derive(Debug)]
pub struct Writer {
    ring: Ring,
    head: u64,
    published: u64,
    base: u64,
    /// The reader's position, when it was last read.
    tail: u64,
}

/// The reading side of such a ring.
#[derive(Debug)]
pub struct Reader {
    ring: Ring,
    position: u64,
    /// The writer's position and base, when they were last read.
    head: u64,
    base: u64,
    /// The position and the length of the last record's bytes.
    payload: (u64, usize),
    /// The position up to which the bytes have been asked for.
    fetched: u64,
}

impl Ring {
    pub(super) fn new(
        memory: Arc<SharedMemory>,
        positions: usize,
        bytes: usize,
        capacity: usize,
    ) -> Self {
        Self { memory, positions, bytes, size: (capacity + OVERHANG) as u64 }
    }

    /// Whether the reader has released all that has been published.
    pub fn is_empty(&self) -> bool {
        self.word(HEAD).load(Acquire) == self.word(TAIL).load(Acquire)
    }

    fn word(&self, offset: usize) -> &AtomicU64 {
        self.memory.word(self.positions + offset)
    }

    fn offset(&self, position: u64, base: u64) -> u64 {
        let offset = position.wrapping_sub(base);
        if offset < self.size { offset } else { offset % self.size }
    }

    /// The places in memory of `len` bytes from `offset` on: up to the ring's end, and the rest from its start.
    fn parts(&self, offset: u64, len: usize) -> [(usize, usize); 2] {
        let first = len.min((self.size - offset) as usize);
        [(self.bytes + offset as usize, first), (self.bytes, len - first)]
    }

    fn prefetch(&self, offset: u64, len: u64, is_for_writing: bool) {
        let (start, len) = self.parts(offset, len as usize)[0];
        self.memory.prefetch(start, len, is_for_writing);
    }

    fn label_word(&self, offset: u64, index: usize) -> &AtomicU64 {
        self.memory.word(self.bytes + offset as usize + 8 * index)
    }
}

fn record_len(payload: usize) -> u64 {
    (LABEL_LEN + payload as u64).next_multiple_of(ALIGN)
}

impl Writer {
    /// The writer of `ring`.
    pub fn new(ring: Ring) -> Self {
        Self { ring, head: 0, published: 0, base: 0, tail: 0 }
    }

    /// Adds a record, unless the ring is full. The reader sees it after the next [`publish`](Self::publish).
    #[must_use]
    pub fn push(&mut self, label: &Label, payload: &[u8]) -> bool {
        self.push_below(self.ring.size - OVERHANG as u64, label, payload)
    }

    /// Adds a record with no bytes, even to a full ring, until the reserve is used up too.
    #[must_use]
    pub fn push_urgent(&mut self, label: &Label) -> bool {
        self.push_below(self.ring.size, label, &[])
    }

    /// How many more records [`push_urgent`](Self::push_urgent) would take.
    pub fn urgent_room(&self) -> usize {
        ((self.ring.size - (self.head - self.peek_released())) / ALIGN) as usize
    }

    fn push_below(&mut self, limit: u64, label: &Label, payload: &[u8]) -> bool {
        assert!(payload.len() <= MAX_MESSAGE);
        let len = record_len(payload.len());
        if self.head == self.published
            && self.head - self.base >= REWIND_AFTER
            && self.released() == self.head
        {
            self.base = self.head;
            self.ring.word(BASE).store(self.base, Relaxed);
        }
        if self.head - self.tail >= limit && self.head - self.released() >= limit {
            return false;
        }
        let offset = self.ring.offset(self.head, self.base);
        // The next is often as long.
        if !hawser_proto::trial(13) { self.ring.prefetch(offset, (2 * len).min(READ_AHEAD), true); }
        for (index, word) in label.encode(payload.len()).into_iter().enumerate() {
            self.ring.label_word(offset, index).store(word, Relaxed);
        }
        let [(start, first), (next, rest)] = self.ring.parts(offset + LABEL_LEN, payload.len());
        self.ring.memory.write(start, &payload[..first]);
        if rest > 0 {
            self.ring.memory.write(next, &payload[first..]);
        }
        self.head += len;
        true
    }

    /// Notes what the next records will touch, if the reader has taken all by then.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        let Ring { memory, bytes, .. } = &self.ring;
        footprint.add(&**memory);
        footprint.add(self.ring.word(HEAD));
        footprint.add(self.ring.word(TAIL));
        let used = (self.head - self.base).min(READ_AHEAD);
        footprint.add_addresses(memory.addresses(*bytes, used as usize));
    }

    /// Shows the reader all that has been pushed. Returns whether any of it is new.
    pub fn publish(&mut self) -> bool {
        let is_new = std::mem::replace(&mut self.published, self.head) != self.head;
        if is_new {
            self.ring.word(HEAD).store(self.head, Release);
        }
        is_new
    }

    /// The position after the last record.
    pub fn position(&self) -> u64 {
        self.head
    }

    /// The position up to which the reader has released the records. It never falls.
    pub fn released(&mut self) -> u64 {
        self.tail = self.peek_released();
        self.tail
    }

    /// The same, which it does not remember.
    pub fn peek_released(&self) -> u64 {
        self.ring.word(TAIL).load(SeqCst).clamp(self.tail, self.published)
    }
}

impl Reader {
    /// The reader of `ring`.
    pub fn new(ring: Ring) -> Self {
        Self { ring, position: 0, head: 0, base: 0, payload: (0, 0), fetched: 0 }
    }

    /// Looks for new records. [`pop`](Self::pop) gives only those that were there at the last look.
    pub fn look(&mut self) -> Result<(), Corrupt> {
        let head = self.ring.word(HEAD).load(Acquire);
        if head != self.head {
            if head < self.head || head - self.position > self.ring.size {
                return Err(Corrupt);
            }
            // The base changes only while the ring is empty, so this is the base of all that is unread.
            (self.head, self.base) = (head, self.ring.word(BASE).load(Relaxed) & !(ALIGN - 1));
        }
        Ok(())
    }

    /// Whether a look would find anything that has not been read.
    pub fn has_news(&self) -> bool {
        self.ring.word(HEAD).load(Acquire) != self.position
    }

    /// Whether the last look has found anything that has not been read.
    pub fn has_more(&self) -> bool {
        self.head != self.position
    }

    /// Begins to bring the next records that the last look has found into the cache.
    pub fn fetch(&mut self) {
        let (from, to) =
            (self.fetched.max(self.position), self.head.min(self.position + READ_AHEAD));
        if from < to {
            self.ring.prefetch(self.ring.offset(from, self.base), to - from, false);
            self.fetched = to;
        }
    }

    /// The same before a look. The writer has mostly started again at the ring's first byte.
    pub fn fetch_blindly(&self) {
        self.ring.memory.prefetch(self.ring.positions + HEAD, 1, false);
        self.ring.memory.prefetch(self.ring.positions + TAIL, 1, true);
        let offset = self.ring.offset(self.position, self.base);
        let offset = if offset >= REWIND_AFTER { 0 } else { offset };
        self.ring.prefetch(offset, FIRST_FETCH, false);
    }

    /// The next record's label.
    pub fn pop(&mut self) -> Result<Option<Label>, Corrupt> {
        if !self.has_more() {
            return Ok(None);
        }
        self.fetch();
        let offset = self.ring.offset(self.position, self.base);
        let words = std::array::from_fn(|index| self.ring.label_word(offset, index).load(Relaxed));
        let (label, len) = Label::decode(words).ok_or(Corrupt)?;
        if len > MAX_MESSAGE || record_len(len) > (self.head - self.position) {
            return Err(Corrupt);
        }
        self.payload = (offset + LABEL_LEN, len);
        self.position += record_len(len);
        Ok(Some(label))
    }

    /// Replaces the contents of `out` with the bytes of the last record.
    pub fn read_payload(&self, out: &mut Vec<u8>) {
        out.clear();
        out.reserve_exact(self.payload.1);
        let parts = self.ring.parts(self.payload.0, self.payload.1).into_iter();
        parts.filter(|it| it.1 > 0).for_each(|(start, len)| self.ring.memory.read(start, len, out));
    }

    /// The position after the last record.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Gives the writer the room of all records before `position`.
    pub fn release(&self, position: u64) {
        self.ring.word(TAIL).store(position, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::{Epoch, Seq, Time};

    use super::super::{SEND_RING, private_ring};
    use super::*;

    fn label(seq: u64) -> Label {
        let (sent_at, then) = (Time::from_nanos(1), Time::from_nanos(2));
        Label::Message { epoch: Epoch(7), seq: Seq(seq), sent_at, then }
    }

    fn payload(seq: u64) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(seq);
        let len = if rng.u8(..50) == 0 { MAX_MESSAGE - rng.usize(..3) } else { rng.usize(..2_000) };
        Vec::from_iter((0..len).map(|index| (seq as usize + index) as u8))
    }

    #[test]
    fn every_record_arrives_whole_and_in_order_at_any_pace_of_two_threads() {
        const COUNT: u64 = 40_000;
        let ring = private_ring().unwrap();
        let (mut writer, mut reader) = (Writer::new(ring.clone()), Reader::new(ring));
        let writing = std::thread::spawn(move || {
            for seq in 0..COUNT {
                while !writer.push(&label(seq), &payload(seq)) {
                    writer.publish();
                    std::thread::yield_now();
                }
                if fastrand::bool() || seq == COUNT - 1 {
                    writer.publish();
                }
            }
        });
        let (mut seq, mut bytes) = (0, Vec::new());
        while seq < COUNT {
            reader.look().unwrap();
            let Some(got) = reader.pop().unwrap() else { continue };
            reader.read_payload(&mut bytes);
            assert!(got == label(seq) && bytes == payload(seq), "record {seq}");
            reader.release(reader.position());
            seq += 1;
            if seq % 5_000 == 0 {
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
        }
        writing.join().unwrap();
    }

    #[test]
    fn a_ring_that_is_read_promptly_stays_on_its_first_pages_and_still_has_all_its_room() {
        let ring = private_ring().unwrap();
        let (mut writer, mut reader) = (Writer::new(ring.clone()), Reader::new(ring));
        for seq in 0..5_000 {
            assert!(writer.push(&label(seq), &[1; 984]) && writer.publish());
            reader.look().unwrap();
            assert_eq!(reader.pop(), Ok(Some(label(seq))));
            assert!(reader.payload.0 < REWIND_AFTER + ALIGN);
            reader.release(reader.position());
        }
        let taken = (0..).take_while(|&seq| writer.push(&label(seq), &[1; 984])).count();
        assert_eq!(taken, SEND_RING / 1024);
    }
}
