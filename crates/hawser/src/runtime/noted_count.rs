//! A crane's [`Count`] of one stream, in a note, so that its next run goes on with it.
//!
//! Its desks then find what a restart has cut off by subtraction, whichever host or drive they had it from. The same
//! holds for a stream that a reload starts anew.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hawser_proto::{Count, Epoch, Role, Seq};
use parking_lot::Mutex;

use super::{Note, NoteKind, Notebook};
use crate::config::{Direction, PeerSettings, StreamSettings};

/// A stream shares it with those of its drives.
pub(super) struct NotedCount {
    /// Its extra words are the count's two and the epoch, if that is a drive's. Its numbers run from that epoch's next
    /// to the time of the stream's start.
    note: Option<Note>,
    /// That epoch and its next number, as the last stream has left them.
    last_of_drive: Mutex<Option<(Epoch, Seq)>>,
    pub crane: u16,
}

impl NotedCount {
    /// There is none unless a crane sends the stream that has a list of consoles, or allows direct drives. It comes with
    /// the count of the stream that it replaces, which may be still `closing`.
    pub fn open(
        peer: &PeerSettings,
        stream: &StreamSettings,
        closing: Option<&Self>,
    ) -> Option<(Arc<Self>, Option<Count>)> {
        let is_crane = peer.config.role == Role::Responder
            && (peer.config.handover.is_some() || !peer.drive.is_empty());
        let is_counted =
            is_crane && stream.direction == Direction::Send && stream.switched.is_none();
        let notebook = is_counted.then(|| Notebook::of(peer, stream).part("count"))?;
        let old = notebook.take(NoteKind::End);
        let all = old.iter().chain(closing.and_then(|it| it.note.as_ref()));
        let last = all.max_by_key(|it| it.place()).filter(|it| it.reader() != 0).map(|note| {
            let [run, before, epoch] = note.extras().map(|it| it.load(Relaxed));
            let of_drive = (epoch != 0).then(|| (Epoch(epoch), note.numbers().start));
            (Count { run, before }.after_break(), of_drive)
        });
        let note = notebook.write(NoteKind::End, Epoch(0), Seq(0)..Seq(crate::now().as_nanos()));
        let own =
            Self { note, last_of_drive: last.and_then(|it| it.1).into(), crane: peer.number() };
        last.into_iter().for_each(|(count, of_drive)| own.set(count, of_drive));
        Some((own.into(), last.map(|it| it.0)))
    }

    /// `next` is the place of the stream's next message. In a drive, that has an epoch and a number too.
    pub fn set(&self, next: Count, in_drive: Option<(Epoch, Seq)>) {
        let Some(note) = &self.note else { return };
        let (epoch, number) = in_drive.unwrap_or((Epoch(0), Seq(0)));
        note.set(number..note.numbers().end);
        for (word, value) in note.extras().into_iter().zip([next.run, next.before, epoch.0]) {
            word.store(value, Relaxed);
        }
        note.set_reader(1);
    }

    /// The application has used the numbers before `next` in this epoch. Returns how many of those the count lacks, once.
    /// A host is told the end of its own epoch, but a drive's desks have only the count.
    pub fn take_lacking(&self, epoch: Epoch, next: Seq) -> u64 {
        let last = self.last_of_drive.lock().take_if(|it| it.0 == epoch && it.1 < next);
        last.map_or(0, |it| next.0 - it.1.0)
    }
}

impl Drop for NotedCount {
    fn drop(&mut self) {
        self.note.take().into_iter().for_each(Note::keep);
    }
}
