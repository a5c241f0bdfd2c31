//! Where a desk's commands have ended in its last direct drive. Its hosts pass that on to the crane.
//!
//! The ends are in notes, so the desk's next run tells them too.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser::runtime::{Note, NoteKind, Notebook, StreamKey};
use hawser_proto::{Epoch, Seq};

use super::super::note::End;

/// Only runs that crash can leave a stream with more than one.
const MOST_ENDS: usize = 4;
/// A note's reader is its crane's number, with this bit while its epoch goes on.
const IS_PRESENT: u32 = 1 << 16;

/// By the name of each stream to its cranes.
#[derive(Default)]
pub(super) struct DriveEnds(BTreeMap<String, OfStream>);

/// Each note has the numbers of its epoch that may be unconfirmed.
struct OfStream {
    notebook: Notebook,
    present: Option<(StreamKey, Note)>,
    /// One for each crane at most, oldest first.
    ended: Vec<Note>,
}

impl DriveEnds {
    /// It begins with what the last run has left.
    pub fn add_stream(&mut self, name: &str, notebook: &Notebook) {
        self.0.entry(name.into()).or_insert_with(|| {
            let notebook = notebook.part("direct drives");
            let mut left = notebook.take(NoteKind::End);
            left.sort_by_key(|it| it.reader() & IS_PRESENT);
            let mut own = OfStream { notebook, present: None, ended: Vec::new() };
            left.into_iter().for_each(|it| own.add(it));
            own
        });
    }

    pub fn begin(&mut self, name: &str, (stream, crane): (StreamKey, u16), epoch: Epoch) {
        let Some(own) = self.0.get_mut(name) else { return };
        own.present.take().into_iter().for_each(|it| own.add(it.1));
        if let Some(note) = own.notebook.write(NoteKind::End, epoch, Seq(0)..Seq(0)) {
            note.set_reader(IS_PRESENT | u32::from(crane));
            note.outlast_boot();
            own.present = Some((stream, note));
        }
    }

    /// That stream's epoch has used the numbers before `next`.
    pub fn reach(&self, stream: StreamKey, next: Option<Seq>) {
        let present = self.0.values().flat_map(|it| &it.present).find(|it| it.0 == stream);
        present.zip(next).into_iter().for_each(|(it, next)| it.1.add(&(next..next)));
    }

    /// Returns whether its hosts are to be told: if some are `unconfirmed`, or if they still repeat an earlier end that
    /// the crane has had with this epoch.
    pub fn end(&mut self, stream: StreamKey, unconfirmed: Range<Seq>) -> bool {
        let Some((own, note)) = self.take_present(stream) else { return false };
        note.set(unconfirmed.clone());
        let has_earlier = own.ended.iter().any(|it| crane_of(it) == crane_of(&note));
        if !unconfirmed.is_empty() {
            own.ended.clear();
        } else if !has_earlier {
            return false;
        }
        own.add(note);
        unconfirmed.end > Seq(0)
    }

    /// Its key may be used again.
    pub fn remove_stream(&mut self, stream: StreamKey) {
        self.take_present(stream).into_iter().for_each(|(own, note)| own.add(note));
    }

    fn take_present(&mut self, stream: StreamKey) -> Option<(&mut OfStream, Note)> {
        self.0.values_mut().find_map(|own| {
            let (_, note) = own.present.take_if(|it| it.0 == stream)?;
            Some((own, note))
        })
    }

    pub fn all(&self) -> impl Iterator<Item = End> {
        self.0.iter().flat_map(|(name, own)| {
            own.ended.iter().map(|note| End {
                crane: crane_of(note),
                stream: name.clone(),
                epoch: note.epoch().0,
                confirmed: Some(note.numbers().start.0),
                next: note.numbers().end.0,
            })
        })
    }
}

impl OfStream {
    fn add(&mut self, note: Note) {
        if note.numbers().end > Seq(0) {
            note.set_reader(crane_of(&note).into());
            self.ended.retain(|it| crane_of(it) != crane_of(&note));
            self.ended.drain(..(self.ended.len() + 1).saturating_sub(MOST_ENDS));
            self.ended.push(note);
        }
    }
}

impl Drop for OfStream {
    fn drop(&mut self) {
        self.present.take().into_iter().for_each(|it| self.add(it.1));
        self.ended.drain(..).for_each(Note::keep);
    }
}

fn crane_of(note: &Note) -> u16 {
    note.reader() as u16
}
