//! The last numbers of an epoch that ended while its two ends could not hear each other.
//!
//! Each end keeps its next number in a [note](super::notes). The sender tells its own with its next epoch, and the
//! receiver reports those between the two as lost.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use hawser_proto::{ConnectionEvent, Epoch, Event, Seq};

use super::backlog::only;
use super::{Note, NoteKind, Notebook};
use crate::config::{Direction, PeerSettings, StreamSettings};

/// That of one stream.
pub(super) struct Tail {
    notebook: Notebook,
    direction: Direction,
    present: RefCell<Option<Note>>,
    /// What the note of the epoch before said. The present one takes its place in the notebook.
    earlier: Cell<Option<(Epoch, Seq)>>,
}

impl Tail {
    pub fn new(peer: &PeerSettings, stream: &StreamSettings) -> Self {
        Self {
            notebook: Notebook::of(peer, stream),
            direction: stream.direction,
            present: None.into(),
            earlier: None.into(),
        }
    }

    /// Call it before the adapter has the event, so that no crash leaves a delivered message beyond the note.
    pub fn follow(&self, event: &Event<'_>) {
        match *event {
            Event::Delivered { seq, .. } => self.reach(only(seq).end),
            Event::Lost(ref numbers) => self.reach(numbers.end),
            Event::Connection(ConnectionEvent::NewEpoch(epoch)) => {
                self.earlier();
                self.notebook.take(NoteKind::End);
                self.present.replace(self.notebook.write(NoteKind::End, epoch, Seq(0)..Seq(0)));
            }
            Event::Connection(ConnectionEvent::EpochEnded { next, confirmed, clean, .. }) => {
                self.reach(next);
                let is_agreed =
                    if self.direction == Direction::Send { confirmed == next } else { clean };
                self.forget_earlier();
                self.present.take().filter(|_| !is_agreed).into_iter().for_each(Note::keep);
            }
            _ => {}
        }
    }

    /// The present epoch has used the numbers before `next`.
    pub fn reach(&self, next: Seq) {
        self.present.borrow().iter().for_each(|it| it.add(&(next..next)));
    }

    /// The last epoch of this name whose end the peer may not agree on, with its next number here.
    pub fn earlier(&self) -> Option<(Epoch, Seq)> {
        for note in self.notebook.take(NoteKind::End) {
            self.earlier.set(Some((note.epoch(), note.numbers().end)));
            note.keep();
        }
        self.earlier.get()
    }

    /// At a receiver, the numbers that it has never reported of an epoch whose sender ended before `next`. They are
    /// given only once.
    pub fn take_unreported(&self, epoch: Epoch, next: Seq) -> Option<Range<Seq>> {
        let (_, own) =
            self.earlier().filter(|it| it.0 == epoch && self.direction == Direction::Receive)?;
        self.forget_earlier();
        Some(own..next).filter(|it| !it.is_empty())
    }

    fn forget_earlier(&self) {
        self.notebook.take(NoteKind::End);
        self.earlier.take();
    }
}

/// A stream may be dropped in the middle of its epoch.
impl Drop for Tail {
    fn drop(&mut self) {
        self.present.take().into_iter().for_each(Note::keep);
    }
}
