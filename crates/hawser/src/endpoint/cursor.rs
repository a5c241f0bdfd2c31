//! How far a linked program has read a stream, in [notes](crate::runtime::Note) that outlast it.
//!
//! Its worker may be far ahead, as when the program hangs. So after a crash the next run reports all between the two.

use std::fmt;
use std::ops::Range;

use hawser_proto::{ConnectionEvent, Epoch, Seq};

use super::unread::Item;
use crate::runtime::backlog::{Record, StreamEvent, only};
use crate::runtime::{Note, NoteKind, Notebook, never_given};

/// Beyond so many, an unordered stream's gaps get no note.
const MOST_GAPS: usize = 4_096;

/// A note that is dropped is erased, so only a crash leaves any.
pub(super) struct Cursor {
    notebooks: [Notebook; 2],
    /// It ends after the highest number that has been read.
    read: Option<Note>,
    /// The runs below that which have not been, in order.
    gaps: Vec<Note>,
}

impl Cursor {
    /// It begins where the last run's was. `ends` are the stream's, oldest first.
    pub fn open(notebook: &Notebook, ends: &[(Epoch, Seq)]) -> Self {
        // These make up for the worker's own, which are less exact.
        notebook.take(NoteKind::Unlogged);
        let notebooks = ["read", "unread"].map(|it| notebook.part(it));
        let [all, mut gaps] = notebooks.each_ref().map(|it| it.take(NoteKind::Unread));
        // A stream that was still closing may have had one too.
        let read =
            all.into_iter().max_by_key(|note| ends.iter().position(|it| it.0 == note.epoch()));
        gaps.retain(|gap| read.as_ref().is_some_and(|it| it.epoch() == gap.epoch()));
        gaps.sort_by_key(Note::place);
        Self { notebooks, read, gaps }
    }

    /// What that run had and its program never read.
    pub fn never_read(&self, ends: &[(Epoch, Seq)]) -> Vec<(Epoch, Range<Seq>)> {
        let rest =
            self.read.iter().flat_map(|it| never_given(ends, (it.epoch(), it.numbers().end)));
        self.gaps.iter().map(|it| (it.epoch(), it.numbers())).chain(rest).collect()
    }

    /// The worker has begun an epoch, which the program may never read of.
    pub fn expect(&mut self, epoch: Epoch) {
        if self.read.is_none() {
            self.enter(epoch);
        }
    }

    /// Call it just before the program gets the item.
    pub fn follow(&mut self, item: &Item) {
        match item {
            Item::Message(header, _) => self.pass(header.epoch, only(header.seq)),
            Item::Record(Record { epoch, event, .. }) => match event {
                StreamEvent::Lost { among, .. } => self.pass(*epoch, among.clone()),
                StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) => self.enter(*epoch),
                StreamEvent::LostAfterEnd(epoch, numbers) if self.is_in(*epoch) => {
                    self.pass(*epoch, numbers.clone())
                }
                _ => {}
            },
            Item::Closed => {}
        }
    }

    fn is_in(&self, epoch: Epoch) -> bool {
        self.read.as_ref().is_some_and(|it| it.epoch() == epoch)
    }

    fn enter(&mut self, epoch: Epoch) {
        if !self.is_in(epoch) {
            self.read = self.notebooks[0].write(NoteKind::Unread, epoch, Seq(0)..Seq(0));
            self.gaps.clear();
        }
    }

    fn pass(&mut self, epoch: Epoch, numbers: Range<Seq>) {
        self.enter(epoch);
        let Some(read) = &self.read else { return };
        let next = read.numbers().end;
        if next < numbers.start {
            self.gaps.extend(self.write_gap(epoch, next..numbers.start));
        }
        read.add(&numbers);
        if numbers.start < next {
            let first = self.gaps.partition_point(|it| it.numbers().end <= numbers.start);
            let last = self.gaps.partition_point(|it| it.numbers().start < numbers.end);
            let rests = self.gaps[first..last]
                .iter()
                .map(Note::numbers)
                .flat_map(|it| [it.start..numbers.start, numbers.end..it.end]);
            let rests = Vec::from_iter(
                rests.filter(|it| !it.is_empty()).filter_map(|it| self.write_gap(epoch, it)),
            );
            self.gaps.splice(first..last, rests);
        }
    }

    fn write_gap(&self, epoch: Epoch, numbers: Range<Seq>) -> Option<Note> {
        (self.gaps.len() < MOST_GAPS)
            .then(|| self.notebooks[1].write(NoteKind::Unread, epoch, numbers))?
    }
}

impl fmt::Debug for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Cursor").field(&self.read.as_ref().map(Note::numbers)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_crash_the_next_run_reports_just_what_the_program_has_not_read() {
        for seed in 0..500 {
            let (mut rng, notebook) = (fastrand::Rng::with_seed(seed), Notebook::default());
            let ends = [(Epoch(1), Seq(30)), (Epoch(2), Seq(30))];
            let mut unread = Vec::from_iter((0..60).map(|it| (1 + it / 30, it % 30)));
            let disorder = rng.choice([1, 8]).unwrap();
            unread.sort_by_cached_key(|it| std::cmp::Reverse((it.0, it.1 + rng.u64(..disorder))));
            let mut cursor = Cursor::open(&notebook, &[]);
            ends.iter().for_each(|it| cursor.expect(it.0));
            for (epoch, seq) in unread.split_off(rng.usize(..=60)).into_iter().rev() {
                cursor.pass(Epoch(epoch), only(Seq(seq)));
            }
            cursor.read.into_iter().chain(cursor.gaps).for_each(Note::keep);
            let named = Cursor::open(&notebook, &ends).never_read(&ends).into_iter();
            let named =
                named.flat_map(|(epoch, it)| (it.start.0..it.end.0).map(move |seq| (epoch.0, seq)));
            unread.sort_unstable();
            assert_eq!(Vec::from_iter(named), unread, "seed {seed}");
        }
    }
}
