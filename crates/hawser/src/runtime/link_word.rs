//! What a stream's application was last told of its link, which outlasts the epoch, the stream and the process.
//!
//! The protocol reports the link only within an epoch. A socket or a ring that was told `LinkUp` would keep that for as
//! long as an outage prevents the next one.

use std::cell::Cell;

use hawser_proto::{ConnectionEvent, Contact, Epoch, Seq, Time, TimeDelta};

use super::{NoteKind, Notebook};
use crate::config::{PeerSettings, StreamSettings};

/// A restart or a reload of either end is over by then.
const TOLD_AFTER: TimeDelta = TimeDelta::from_secs(1);

/// That of one stream.
pub(super) struct LinkWord {
    /// It has a note while the word is `LinkUp`. A switchboard's streams have none, since that speaks for them.
    notebook: Option<Notebook>,
    has_epoch: Cell<bool>,
}

/// For how long a peer has not been heard.
#[derive(Default)]
pub(super) struct Outage(Option<Time>);

impl LinkWord {
    pub fn new(peer: &PeerSettings, stream: &StreamSettings) -> Self {
        let notebook = stream.switched.is_none().then(|| Notebook::of(peer, stream).part("link"));
        Self { notebook, has_epoch: false.into() }
    }

    /// Call it for each event of the stream, with whether its application gets that.
    pub fn follow(&self, event: ConnectionEvent, is_told: bool) {
        match (event, &self.notebook) {
            (ConnectionEvent::NewEpoch(_), _) => self.has_epoch.set(true),
            (ConnectionEvent::EpochEnded { .. }, _) => self.has_epoch.set(false),
            (ConnectionEvent::LinkUp | ConnectionEvent::LinkDown, Some(notebook)) if is_told => {
                notebook.take(NoteKind::Unread);
                // Those of streams that are gone for good must leave room for the notes of numbers.
                if event == ConnectionEvent::LinkUp && notebook.has_room_to_spare() {
                    let note = notebook.write(NoteKind::Unread, Epoch(0), Seq(0)..Seq(0));
                    note.into_iter().for_each(super::Note::keep);
                }
            }
            _ => {}
        }
    }

    /// In an outage: whether the application must now be told `LinkDown`.
    pub fn take_debt(&self) -> bool {
        let notebook = self.notebook.as_ref().filter(|_| !self.has_epoch.get());
        notebook.is_some_and(|it| !it.take(NoteKind::Unread).is_empty())
    }
}

impl Outage {
    /// Whether it is time to look at the streams' words, as it is in each second of an outage.
    pub fn poll(&mut self, now: Time, contact: Contact) -> bool {
        let is_unheard = matches!(contact, Contact::Silent | Contact::Searching);
        self.0 = is_unheard.then(|| self.0.unwrap_or(now));
        self.0.as_mut().filter(|since| now - **since >= TOLD_AFTER).map(|it| *it = now).is_some()
    }
}
