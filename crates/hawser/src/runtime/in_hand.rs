//! What a receiver had in hand when it crashed: the numbers that its adapter had been given and had not yet reported.
//!
//! Those that certainly never left are lost. An adapter that [notes each hand-over](super::Adapter::notes_hand_overs)
//! shows which they are, and names the others itself. With any other adapter all are in doubt, and the log says so.

use hawser_proto::Epoch;

use super::{Note, NoteKind, Notebook};

/// The bits of an [end note](NoteKind::End)'s reader. Without the first, the start of its numbers means nothing.
pub(super) const HAS_CURSOR: u32 = 1;
pub(super) const NOTES_HAND_OVERS: u32 = 2;
pub(super) const HAS_HAD_GAPS: u32 = 4;

/// Call it before an adapter takes the notes of the last run. It lowers the epoch's end to the last number that may have
/// left, and notes the gaps before that. A crash meanwhile only repeats it.
pub(super) fn sort_out(notebook: &Notebook, end: &Note) {
    let (epoch, in_hand, marks) = (end.epoch(), end.numbers(), end.reader());
    if marks & HAS_CURSOR == 0 || in_hand.is_empty() {
        return;
    }
    let notes = notebook.take(NoteKind::Unchecked);
    let own = notes.iter().filter(|it| it.epoch() == epoch);
    let mut may_have_left = Vec::from_iter(own.map(Note::numbers));
    notes.into_iter().for_each(Note::keep);
    // An adapter with no note at all may have had no room for one.
    if marks & NOTES_HAND_OVERS == 0 || may_have_left.is_empty() {
        keep(notebook.write(NoteKind::Unlogged, epoch, in_hand.clone()));
        return end.set(in_hand.end..in_hand.end);
    }
    may_have_left.sort_by_key(|it| it.start);
    let (gaps, mut next) = (gaps_of(notebook), in_hand.start);
    take_gaps(notebook, epoch);
    for run in may_have_left.into_iter().filter(|it| !it.is_empty()) {
        // In an ordered stream, a gap has had its report before the next message.
        if marks & HAS_HAD_GAPS != 0 && next < run.start {
            keep(gaps.write(NoteKind::End, epoch, next..run.start));
        }
        next = next.max(run.end);
    }
    end.set(next..next);
}

/// Those that [`sort_out`] has found in this epoch, in order.
pub(super) fn take_gaps(notebook: &Notebook, epoch: Epoch) -> Vec<Note> {
    let notes = gaps_of(notebook).take(NoteKind::End);
    let (mut own, others): (Vec<_>, _) = notes.into_iter().partition(|it| it.epoch() == epoch);
    others.into_iter().for_each(Note::keep);
    own.sort_by_key(Note::place);
    own
}

fn gaps_of(notebook: &Notebook) -> Notebook {
    notebook.part("gaps")
}

fn keep(note: Option<Note>) {
    note.into_iter().for_each(Note::keep);
}
