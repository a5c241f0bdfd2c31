//! The symbols that a thread has decrypted in this turn, and the run of messages that it is handing over.
//!
//! To authenticate a symbol is to decrypt it. Its text is kept here until the turn ends, and most are delivered by then.
//! Any other is decrypted again when it is needed. So all of a thread's streams use the same memory, which stays in the cache.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hawser_wire::format::symbol::Label;
use hawser_wire::{Seq, Time, TimeDelta};

use super::messages::{Entry, Messages};

/// A turn keeps no more texts beyond so many bytes.
const ROOM: usize = 512 << 10;
const LINE: usize = 64;
/// A text that comes out of order is kept only if it belongs among its stream's first so many.
const LONGEST_SEARCH: usize = 64;
const NONE: u32 = u32::MAX;

/// No two turns of a process have the same number, so a stream that has moved finds nothing in another thread's texts.
static TURNS: AtomicU64 = AtomicU64::new(1);

/// The store of one thread.
pub struct Texts {
    bytes: Vec<u8>,
    /// The texts that are kept end here, and those of the present run there.
    kept_to: usize,
    used_to: usize,
    kept: Vec<Kept>,
    turn: u64,
    run: Vec<Entry>,
    first: Seq,
}

/// A decrypted symbol, by its place in the [`Texts`].
#[derive(Clone, Debug)]
pub struct Text {
    /// That of its first piece.
    pub label: Label,
    /// Its place in [`Texts::bytes`].
    pub range: Range<usize>,
}

struct Kept {
    number: u64,
    text: Text,
    /// The index of its stream's next.
    next: u32,
}

/// The texts that are kept for one stream, as a list in the order of their numbers.
#[derive(Default)]
pub struct Fresh {
    turn: u64,
    first: u32,
    last: u32,
}

impl Default for Texts {
    fn default() -> Self {
        let (bytes, kept, run, turn) =
            (Vec::new(), Vec::new(), Vec::new(), TURNS.fetch_add(1, Relaxed));
        Self { bytes, kept_to: 0, used_to: 0, kept, turn, run, first: Seq(0) }
    }
}

impl Texts {
    /// Drops all the texts.
    pub fn begin_turn(&mut self) {
        if !self.kept.is_empty() {
            self.kept.clear();
            (self.kept_to, self.turn) = (0, TURNS.fetch_add(1, Relaxed));
        }
        self.begin_run();
    }

    /// What the ranges of texts refer to.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Lets `write` make a text of this length. The next one overwrites it, unless it is [kept](Self::keep) or
    /// [used](Self::use_in_run).
    #[inline]
    pub fn write(
        &mut self,
        len: usize,
        write: impl FnOnce(&mut [u8]) -> Option<Label>,
    ) -> Option<Text> {
        let range = self.room_for(len);
        Some(Text { label: write(&mut self.bytes[range.clone()])?, range })
    }

    #[inline]
    fn room_for(&mut self, len: usize) -> Range<usize> {
        // The buffer has no alignment of its own.
        let start = self.used_to
            + self.bytes.as_ptr().addr().wrapping_add(self.used_to).wrapping_neg() % LINE;
        if start + len > self.bytes.len() {
            self.bytes.resize(start + len, 0);
        }
        start..start + len
    }

    /// Keeps the text that was last written for a stream's symbol, if there is room.
    #[inline]
    pub fn keep(&mut self, fresh: &mut Fresh, number: u64, text: Text) {
        let (index, mut next) = (self.kept.len() as u32, NONE);
        if text.range.end > ROOM {
            return;
        }
        if fresh.turn != self.turn || fresh.first == NONE {
            *fresh = Fresh { turn: self.turn, first: index, last: index };
        } else if self.kept[fresh.last as usize].number < number {
            self.kept[std::mem::replace(&mut fresh.last, index) as usize].next = index;
        } else {
            let list = std::iter::successors(Some(fresh.first), |&it| {
                Some(self.kept.get(it as usize)?.next)
            });
            let (mut before, mut list) = (None, list.take(LONGEST_SEARCH));
            let is_later = |&it: &u32| {
                let is_later = self.kept[it as usize].number >= number;
                before = if is_later { before } else { Some(it as usize) };
                is_later
            };
            let Some(later) = list.find(is_later) else { return };
            *before.map_or(&mut fresh.first, |it| &mut self.kept[it].next) = index;
            next = later;
        }
        (self.kept_to, self.used_to) = (text.range.end, text.range.end);
        self.kept.push(Kept { number, text, next });
    }

    /// The text of a stream's symbol, if it has been kept. Those of its earlier symbols are dropped.
    #[inline]
    pub fn take(&mut self, fresh: &mut Fresh, number: u64) -> Option<Text> {
        loop {
            let first = self.kept.get(fresh.first as usize);
            let first = first.filter(|it| fresh.turn == self.turn && it.number <= number)?;
            fresh.first = first.next;
            if first.number == number {
                return Some(first.text.clone());
            }
        }
    }

    /// Drops the last run, and the texts that only it has used.
    #[inline]
    pub fn begin_run(&mut self) {
        self.run.clear();
        self.used_to = self.kept_to;
    }

    /// Makes the text that was last written last until the next run begins.
    #[inline]
    pub fn use_in_run(&mut self, text: &Text) {
        self.used_to = text.range.end;
    }

    /// Copies bytes in for the run, and returns their place.
    pub fn copy_for_run(&mut self, bytes: &[u8]) -> Range<usize> {
        let range = self.room_for(bytes.len());
        self.bytes[range.clone()].copy_from_slice(bytes);
        self.used_to = range.end;
        range
    }

    /// Adds a message to the run, whose last number it must follow.
    #[inline]
    pub fn deliver(&mut self, seq: Seq, Range { start, end }: Range<usize>, valid_until: Time) {
        if self.run.is_empty() {
            self.first = seq;
        }
        assert_eq!(seq.0, self.first.0 + self.run.len() as u64, "a run has no gap");
        self.run.push(Entry { start, end, valid_until });
    }

    /// How many messages the run has.
    #[inline]
    pub fn run_len(&self) -> usize {
        self.run.len()
    }

    /// The run, unless it is empty. Its stream has this `deadline`.
    #[inline]
    pub fn run(&self, deadline: TimeDelta) -> Option<Messages<'_>> {
        let (&head, rest) = self.run.split_first()?;
        Some(Messages { first: self.first, deadline, entries: (head, rest), bytes: &self.bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keep(texts: &mut Texts, fresh: &mut Fresh, number: u64, byte: u8, len: usize) {
        let text = texts.write(len, |text| {
            text.fill(byte);
            Some(Label { seq: Seq(number), sent_at: Time::default() })
        });
        texts.keep(fresh, number, text.unwrap());
    }

    #[test]
    fn each_stream_finds_its_own_texts_in_whatever_order_they_came() {
        let (mut texts, mut rng) = (Texts::default(), fastrand::Rng::with_seed(1));
        let mut streams = [(); 3].map(|()| Fresh::default());
        for turn in 0..100 {
            texts.begin_turn();
            let numbers = turn * 50..turn * 50 + 50;
            let mut all = Vec::from_iter(
                (0..3).flat_map(|it| numbers.clone().map(move |number| (it, number))),
            );
            rng.shuffle(&mut all);
            for &(stream, number) in &all {
                keep(
                    &mut texts,
                    &mut streams[stream],
                    number,
                    number as u8 ^ stream as u8,
                    rng.usize(1..1_300),
                );
            }
            all.sort_unstable();
            for (stream, number) in all.into_iter().filter(|_| rng.bool()) {
                let text = texts.take(&mut streams[stream], number).unwrap();
                texts.copy_for_run(&[0xff; 100]);
                assert!(
                    texts.bytes()[text.range].iter().all(|&it| it == number as u8 ^ stream as u8)
                );
            }
        }
    }

    #[test]
    fn a_stream_finds_nothing_in_a_later_turn_or_in_another_thread() {
        let ([mut own, mut other], [mut stream, mut neighbour]) =
            <([Texts; 2], [Fresh; 2])>::default();
        keep(&mut own, &mut stream, 7, 1, 10);
        keep(&mut other, &mut neighbour, 7, 2, 10);
        assert!(other.take(&mut stream, 7).is_none());
        own.begin_turn();
        keep(&mut own, &mut neighbour, 7, 2, 10);
        assert!(own.take(&mut stream, 7).is_none());
    }

    #[test]
    fn a_turn_that_is_never_polled_stays_within_its_room() {
        let (mut texts, mut fresh) = <(Texts, Fresh)>::default();
        (0..10_000).for_each(|number| keep(&mut texts, &mut fresh, number, 1, 1_300));
        assert!(texts.bytes().len() < ROOM + 2_000);
    }
}
