//! A crane's [`Count`] of one stream, in a note, so that its next run goes on with it.
//!
//! Its desks then find what a restart has cut off by subtraction, whichever host or drive they had it from. The same
//! holds for a stream that a reload starts anew.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hawser_proto::{Count, Epoch, Role, Seq};

use super::{Note, NoteKind, Notebook};
use crate::config::{Direction, PeerSettings, StreamSettings};

/// Its extra words are the count's two. A stream shares it with those of its drives.
pub(super) struct NotedCount(Option<Note>);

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
        let all = old.iter().chain(closing.and_then(|it| it.0.as_ref()));
        let last = all.max_by_key(|it| it.place()).filter(|it| it.reader() != 0);
        let last = last.map(|it| it.extras().map(|it| it.load(Relaxed)));
        let own =
            Self(notebook.write(NoteKind::End, Epoch(0), Seq(0)..Seq(crate::now().as_nanos())));
        let last = last.map(|[run, before, _]| Count { run, before }.after_break());
        last.into_iter().for_each(|it| own.set(it));
        Some((own.into(), last))
    }

    /// `next` is the place of the stream's next message.
    pub fn set(&self, next: Count) {
        let Some(note) = &self.0 else { return };
        note.extras()[0].store(next.run, Relaxed);
        note.extras()[1].store(next.before, Relaxed);
        note.set_reader(1);
    }
}

impl Drop for NotedCount {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Note::keep);
    }
}
