//! The ends of a stream's last epochs, each in a [note](super::notes) that outlasts a crash.
//!
//! A sender's note has the numbers that were never confirmed, and names the peer that is owed them. A receiver's ends
//! where it has reported to. So a receiver finds what it has missed by subtraction: from the end that its sender tells,
//! or from the places of two epochs in their first sender's [`Count`].

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use hawser_proto::{Console, Count, EarlierEnd, Epoch, Seq};

use super::{Note, NoteKind, Notebook};

/// Other epochs can come before a sender has told of one. A crane has an empty one between two desks.
const MOST_ENDS: usize = 8;
/// So many are kept while the notebook is short of room.
const FEWEST_ENDS: usize = 2;
/// An epoch tells of so many earlier ones together. The next ones follow once a later message is confirmed.
pub(super) const MOST_TOLD: usize = 4;
/// A far end may return after any number of others. So its last ends that have numbers stay too, up to so many in all.
const MOST_OF_ALL_FAR_ENDS: usize = 256;

/// The marks of a note, in its reader. [`in_hand`](super::in_hand) has the lowest three. Without this one its first
/// extra word, which rises with each epoch, means nothing.
const HAS_ORDER: u32 = 8;
/// A later epoch has begun.
const IS_FOLLOWED: u32 = 16;
/// At a sender: the other two extra words are its session and its peer.
const HAS_PEER: u32 = 32;
/// At a receiver: they are the place of its number 0.
const HAS_PLACE: u32 = 64;
/// What it lacked has been reported with an earlier epoch.
const IS_COMPLETE: u32 = 128;
/// Its sender has told of it, and does so with each epoch until one has a message.
pub(super) const IS_RETOLD: u32 = 256;
/// The bits from this one up are its [`FarEnd`], if that is known.
const FAR_END_SHIFT: u32 = 15;

/// Who is at the other end of an epoch.
#[derive(Clone, Copy)]
pub(super) enum FarEnd {
    Console(Console),
    Desk(u16),
}

/// Who has had a sender's epoch.
#[derive(Clone, Copy)]
pub(super) struct Address {
    pub session: u64,
    pub console: Console,
    pub generation: u32,
}

/// Those that a notebook has, oldest first. They go back into it when this is dropped.
pub(super) struct Ends<'a> {
    notebook: &'a Notebook,
    notes: Vec<Note>,
}

impl<'a> Ends<'a> {
    pub fn of(notebook: &'a Notebook) -> Self {
        let mut notes = notebook.take(NoteKind::End);
        notes.sort_by_key(order);
        Self { notebook, notes }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Note> {
        self.notes.iter()
    }

    pub fn find(&self, epoch: Epoch) -> Option<&Note> {
        self.iter().find(|it| it.epoch() == epoch)
    }

    /// The note of an epoch that begins. It is [added](Self::add) at its end.
    pub fn begin(&self, epoch: Epoch) -> Option<Note> {
        self.iter().for_each(|it| mark(it, IS_FOLLOWED));
        let note = self.notebook.write(NoteKind::End, epoch, Seq(0)..Seq(0))?;
        note.extras()[0].store(self.notes.last().map_or(0, order) + 1, Relaxed);
        mark(&note, HAS_ORDER);
        Some(note)
    }

    pub fn add(&mut self, note: Note) {
        self.notes.push(note);
        self.notes.sort_by_key(order);
        self.forget_oldest();
    }

    fn forget_oldest(&mut self) {
        let has_room = self.notebook.has_room_to_spare();
        let (most, mut older_ones) =
            if has_room { (MOST_ENDS, MOST_OF_ALL_FAR_ENDS) } else { (FEWEST_ENDS, 0) };
        // Each kind has room of its own, so that empty epochs do not push out one that will be told again.
        let (mut room, mut of_far_ends) = ([most, most, MOST_ENDS], HashMap::new());
        self.notes.reverse();
        self.notes.retain(|note| {
            let kind = if has(note, HAS_ORDER) { usize::from(has(note, IS_RETOLD)) } else { 2 };
            let far_end = note.reader() >> FAR_END_SHIFT;
            let may_be_told = far_end != 0
                && note.numbers().end > Seq(0)
                && take_one(of_far_ends.entry(far_end).or_insert(MOST_TOLD));
            take_one(&mut room[kind]) || (may_be_told && take_one(&mut older_ones))
        });
        self.notes.reverse();
    }

    /// Notes an epoch that it has had no note of, and whose turn among the others is not known.
    pub fn add_unknown(&mut self, epoch: Epoch, numbers: Range<Seq>) {
        let note = self.notebook.write(NoteKind::End, epoch, numbers);
        note.iter().for_each(|it| mark(it, IS_FOLLOWED | IS_RETOLD));
        note.into_iter().for_each(|it| self.add(it));
    }

    pub fn retain(&mut self, keeps: impl Fn(&Note) -> bool) {
        self.notes.retain(keeps);
    }

    /// At a sender: its last epoch, if no other has begun since and the peer may lack some of it.
    pub fn latest(&self) -> Option<(Epoch, Seq)> {
        let last = self.notes.last().filter(|it| !has(it, IS_FOLLOWED) && !it.numbers().is_empty());
        last.map(|it| (it.epoch(), it.numbers().end))
    }

    /// At a sender: those that the peer at this address may be owed, newest first. Another generation of its console may be
    /// another host, which must have no doubt about an epoch that it does not know.
    pub fn owed_to(&self, to: Address) -> impl Iterator<Item = EarlierEnd> {
        self.iter().rev().filter_map(move |note| {
            let own = address(note)
                .filter(|it| it.console == to.console && !note.numbers().is_empty())?;
            let Range { start, end: next } = note.numbers();
            let confirmed = if own.generation == to.generation { start } else { next };
            Some(EarlierEnd { epoch: note.epoch().0, session: own.session, confirmed, next })
        })
    }

    /// At a receiver: an epoch begins at `first`, after those that are older than `its` note. Returns the last one of
    /// that run with its true end. Epochs between the two have had no place, but their numbers are of that run too.
    pub fn end_before(&self, its: &Note, first: Count) -> Option<(Epoch, Seq)> {
        let older = &self.notes[..self.notes.partition_point(|it| order(it) < order(its))];
        let index = older.iter().rposition(|it| place(it).is_some())?;
        subtract(&older[index], first, older[index + 1..].iter())
    }

    /// The same for the place after a run's last message, if `is_over` says that its origin gets no more through. Without
    /// a place, a later epoch of that origin may be of another run, so there is no end if such a one has had numbers.
    pub fn end_of_run(&self, total: Count, is_over: impl Fn(u16) -> bool) -> Option<(Epoch, Seq)> {
        let index = self
            .iter()
            .enumerate()
            .filter(|it| place(it.1).is_some_and(|it| it.run == total.run))
            .last()?
            .0;
        let (last, origin) = (&self.notes[index], self.notes[index].epoch().origin());
        let later = self.notes[index + 1..].iter().filter(|it| it.epoch().origin() == origin);
        let between = later.clone().take_while(|it| place(it).is_none());
        let has_next_run = later.clone().any(|it| place(it).is_some());
        let is_certain = between.clone().all(|it| it.numbers().end == Seq(0));
        (is_certain && (has_next_run || is_over(origin))).then(|| subtract(last, total, between))?
    }
}

impl Drop for Ends<'_> {
    fn drop(&mut self) {
        self.notes.drain(..).for_each(Note::keep);
    }
}

/// What a reader that had come to `place` in a run that has crashed was never given. `ends` are that stream's, oldest first.
pub fn never_given(
    ends: &[(Epoch, Seq)],
    place: (Epoch, Seq),
) -> impl Iterator<Item = (Epoch, Range<Seq>)> {
    let from_its_epoch = ends.iter().skip_while(move |it| it.0 != place.0);
    let rest = move |&(epoch, end)| (epoch, if epoch == place.0 { place.1 } else { Seq(0) }..end);
    from_its_epoch.map(rest).filter(|it| !it.1.is_empty())
}

pub(super) fn mark(note: &Note, marks: u32) {
    note.set_reader(note.reader() | marks);
}

pub(super) fn address(note: &Note) -> Option<Address> {
    let [_, session, peer] = note.extras().map(|it| it.load(Relaxed));
    let console = Console::new(peer as u8).filter(|_| has(note, HAS_PEER))?;
    Some(Address { session, console, generation: (peer >> 8) as u32 })
}

pub(super) fn set_address(note: &Note, Address { session, console, generation }: Address) {
    set_extras(note, [session, u64::from(generation) << 8 | u64::from(console.number())], HAS_PEER);
    set_far_end(note, FarEnd::Console(console));
    // It stays true whatever other runs do, which a receiver's note does not.
    note.outlast_boot();
}

pub(super) fn set_far_end(note: &Note, far_end: FarEnd) {
    let bits = match far_end {
        FarEnd::Console(console) => 1 + u32::from(console.number()),
        FarEnd::Desk(desk) => 1 << 16 | u32::from(desk),
    };
    mark(note, bits << FAR_END_SHIFT);
}

pub(super) fn set_place(note: &Note, first: Count) {
    set_extras(note, [first.run, first.before], HAS_PLACE);
}

/// At a receiver: whether to report what a told end adds to it.
pub(super) fn may_lack_numbers(note: &Note) -> bool {
    !has(note, IS_COMPLETE)
}

fn subtract<'a>(
    last: &Note,
    to: Count,
    between: impl Iterator<Item = &'a Note>,
) -> Option<(Epoch, Seq)> {
    let span = u64::try_from(to.ahead_of(place(last)?)?).ok()?;
    let between = between.inspect(|it| mark(it, IS_COMPLETE));
    Some((
        last.epoch(),
        Seq(between.fold(span, |rest, it| rest.saturating_sub(it.numbers().end.0))),
    ))
}

fn take_one(left: &mut usize) -> bool {
    left.checked_sub(1).map(|it| *left = it).is_some()
}

fn has(note: &Note, mark: u32) -> bool {
    note.reader() & mark != 0
}

fn order(note: &Note) -> u64 {
    if has(note, HAS_ORDER) { note.extras()[0].load(Relaxed) } else { 0 }
}

fn place(note: &Note) -> Option<Count> {
    let [_, run, before] = note.extras().map(|it| it.load(Relaxed));
    has(note, HAS_PLACE).then_some(Count { run, before })
}

fn set_extras(note: &Note, words: [u64; 2], marks: u32) {
    note.extras()[1..].iter().zip(words).for_each(|(word, it)| word.store(it, Relaxed));
    mark(note, marks);
}
