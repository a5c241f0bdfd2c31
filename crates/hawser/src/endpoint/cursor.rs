//! What a linked program has not read of a stream, in [notes](crate::runtime::Note) that outlast it.
//!
//! Its worker may be far ahead, as when the program hangs. So however the program ends, its next run reports all between the two.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;

use hawser_proto::{ConnectionEvent, Epoch, Seq};

use super::unread::Item;
use crate::runtime::backlog::{Record, StreamEvent, only};
use crate::runtime::{Note, NoteKind, Notebook};

/// Beyond so many runs, the oldest is forgotten.
const MOST_RUNS: usize = 1_024;
/// Beyond so many items that are lent, the oldest counts as read.
const MOST_LENT: usize = 1 << 16;

pub(super) struct Cursor {
    notebooks: [Notebook; 2],
    /// That of the worker's present epoch. It ends after the highest number that has been read.
    read: Option<Note>,
    /// All else that has not been read: the gaps below that, and the rests of earlier epochs. Oldest first.
    runs: Vec<Note>,
    /// The numbers that a reader which borrows has been given, and has not passed on. They are in its order.
    lent: VecDeque<(Epoch, Range<Seq>)>,
}

impl Cursor {
    /// It begins with what its predecessors have left. `ends` are those of the stream's last epochs.
    pub fn open(notebook: &Notebook, ends: &[(Epoch, Seq)]) -> Self {
        // These make up for the worker's own, which are less exact.
        notebook.take(NoteKind::Unlogged);
        let notebooks = ["read", "unread"].map(|it| notebook.part(it));
        let [last, mut runs] = notebooks.each_ref().map(|it| it.take(NoteKind::Unread));
        runs.sort_by_key(|note| (ends.iter().position(|it| it.0 == note.epoch()), note.place()));
        let mut own = Self { notebooks, read: None, runs, lent: VecDeque::new() };
        for note in &last {
            let end = ends.iter().find(|it| it.0 == note.epoch());
            end.into_iter().for_each(|&(epoch, end)| own.add(epoch, note.numbers().end..end));
        }
        own
    }

    /// What it has begun with.
    pub fn never_read(&self) -> impl Iterator<Item = (Epoch, Range<Seq>)> {
        self.runs.iter().map(|it| (it.epoch(), it.numbers()))
    }

    /// The worker has queued this event.
    pub fn expect(&mut self, event: &StreamEvent) {
        match *event {
            StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) => {
                self.read = self.notebooks[0].write(NoteKind::Unread, epoch, Seq(0)..Seq(0));
            }
            StreamEvent::Connection(ConnectionEvent::EpochEnded { epoch, next, .. }) => {
                let read = self.read.take();
                read.iter().for_each(|it| self.add(epoch, it.numbers().end..next));
            }
            StreamEvent::LostAfterEnd(epoch, ref numbers) => self.add(epoch, numbers.clone()),
            _ => {}
        }
    }

    /// Call it just before the program gets the item.
    pub fn follow(&mut self, item: &Item) {
        numbers_of(item).into_iter().for_each(|(epoch, numbers)| self.pass(epoch, numbers));
    }

    /// The same for a reader that reads ahead of its program. The item is unread until it is [passed on](Self::pass_on).
    pub fn lend(&mut self, item: &Item) {
        self.lent.extend(numbers_of(item));
        self.pass_oldest(self.lent.len().saturating_sub(MOST_LENT));
    }

    /// The program has had the lent item that begins with this number, and so all before it.
    pub fn pass_on(&mut self, first: Seq) {
        self.pass_oldest(
            self.lent.iter().position(|it| it.1.start == first).map_or(0, |it| it + 1),
        );
    }

    /// Returns what is lent, which stays unread.
    pub fn take_back(&mut self) -> Vec<(Epoch, Range<Seq>)> {
        let mut runs = Vec::from_iter(self.lent.drain(..));
        runs.dedup_by(|next, last| {
            let adjoins = (last.0, last.1.end) == (next.0, next.1.start);
            last.1.end = if adjoins { next.1.end } else { last.1.end };
            adjoins
        });
        runs
    }

    fn pass_oldest(&mut self, count: usize) {
        for _ in 0..count {
            self.lent
                .pop_front()
                .into_iter()
                .for_each(|(epoch, numbers)| self.pass(epoch, numbers));
        }
    }

    fn pass(&mut self, epoch: Epoch, numbers: Range<Seq>) {
        let next = self.read.as_ref().filter(|it| it.epoch() == epoch).map(|it| it.numbers().end);
        if let Some(next) = next {
            self.add(epoch, next..numbers.start);
            self.read.iter().for_each(|it| it.add(&numbers));
        }
        if next.is_none_or(|it| numbers.start < it) {
            self.remove(epoch, numbers);
        }
    }

    fn add(&mut self, epoch: Epoch, numbers: Range<Seq>) {
        if !numbers.is_empty() {
            self.runs.drain(..(self.runs.len() + 1).saturating_sub(MOST_RUNS));
            self.runs.extend(self.notebooks[1].write(NoteKind::Unread, epoch, numbers));
        }
    }

    fn remove(&mut self, epoch: Epoch, Range { start, end }: Range<Seq>) {
        let overlaps =
            |it: &Note| it.epoch() == epoch && it.numbers().start < end && start < it.numbers().end;
        while let Some(index) = self.runs.iter().position(overlaps) {
            let own = self.runs[index].numbers();
            let below = Some(own.start..start).filter(|it| !it.is_empty());
            let below = below.and_then(|it| self.notebooks[1].write(NoteKind::Unread, epoch, it));
            match end < own.end {
                true => self.runs[index].set(end..own.end),
                false => _ = self.runs.remove(index),
            }
            self.runs.splice(index..index, below);
        }
    }
}

fn numbers_of(item: &Item) -> Option<(Epoch, Range<Seq>)> {
    match item {
        Item::Message(header, _) => Some((header.epoch, only(header.seq))),
        Item::Record(Record { epoch, event: StreamEvent::Lost { among: numbers, .. }, .. })
        | Item::Record(Record { event: StreamEvent::LostAfterEnd(epoch, numbers), .. }) => {
            Some((*epoch, numbers.clone()))
        }
        _ => None,
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.runs.drain(..).chain(self.read.take()).for_each(Note::keep);
    }
}

impl fmt::Debug for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Cursor").field(&self.read.as_ref().map(Note::numbers)).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use hawser_proto::Time;

    use super::*;

    /// The worker is any way ahead, also by more epochs than it remembers, and several runs end one after another.
    #[test]
    fn however_a_program_ends_its_next_run_reports_just_what_it_has_not_read() {
        for seed in 0..500 {
            let (mut rng, notebook) = (fastrand::Rng::with_seed(seed), Notebook::default());
            let (mut unread, mut ends, mut epoch) = (BTreeSet::new(), Vec::new(), Epoch(0));
            for _ in 0..4 {
                let mut cursor = Cursor::open(&notebook, &ends);
                let named = cursor
                    .never_read()
                    .flat_map(|(epoch, it)| (it.start.0..it.end.0).map(move |seq| (epoch.0, seq)));
                let mut named = Vec::from_iter(named);
                named.sort_unstable();
                assert!(named.iter().eq(&unread), "seed {seed}: {named:?}, not {unread:?}");
                let mut queue = VecDeque::from_iter(named);
                let (mut next, disorder) = (None, rng.choice([1, 4]).unwrap());
                for _ in 0..rng.u32(..120) {
                    match (rng.u8(..10), next) {
                        (0, Some(seq)) => {
                            let (end, clean) = (Seq(seq), false);
                            let ended = ConnectionEvent::EpochEnded {
                                epoch,
                                next: end,
                                confirmed: end,
                                clean,
                            };
                            cursor.expect(&StreamEvent::Connection(ended));
                            cursor.expect(&StreamEvent::LostAfterEnd(epoch, only(end)));
                            unread.insert((epoch.0, seq));
                            queue.push_back((epoch.0, seq));
                            next = None;
                        }
                        (0..6, None) => {
                            (epoch, next) = (Epoch(epoch.0 + 1), Some(0));
                            cursor
                                .expect(&StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)));
                        }
                        (1..6, Some(seq)) => {
                            unread.insert((epoch.0, seq));
                            queue.push_back((epoch.0, seq));
                            next = Some(seq + 1);
                        }
                        _ => {
                            let Some(it) = queue.remove(rng.usize(..disorder)) else { continue };
                            let event = StreamEvent::lost(only(Seq(it.1)));
                            cursor.follow(&Item::Record(Record {
                                at: Time::default(),
                                epoch: Epoch(it.0),
                                event,
                            }));
                            unread.remove(&it);
                        }
                    }
                }
                ends = Vec::from_iter(next.map(|it| (epoch, Seq(it))));
            }
        }
    }
}
