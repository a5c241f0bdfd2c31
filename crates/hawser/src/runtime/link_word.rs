//! What a stream's application was last told of its link, which outlasts the epoch, the stream and the process.
//!
//! The protocol reports the link only within an epoch. A socket or a ring that was told `LinkUp` would keep that for as
//! long as an outage prevents the next one.

use std::cell::Cell;

use hawser_proto::{ConnectionEvent, Contact, Epoch, Seq, Time, TimeDelta};

use super::{Note, NoteKind, Notebook};
use crate::config::{PeerSettings, StreamSettings};

/// A restart or a reload of either end is over by then.
const TOLD_AFTER: TimeDelta = TimeDelta::from_secs(1);

/// That of one stream.
pub(super) struct LinkWord {
    /// It has a note once any stream of this name has said `LinkUp`. That stays, since a stop or a crash may swallow a
    /// `LinkDown`. A switchboard's streams have none, since that speaks for them.
    notebook: Option<Notebook>,
    has_epoch: Cell<bool>,
    is_down: Cell<bool>,
}

/// For how long a peer has not been heard.
#[derive(Default)]
pub(super) struct Outage(Option<Time>);

impl LinkWord {
    pub fn new(peer: &PeerSettings, stream: &StreamSettings) -> Self {
        let notebook = stream.switched.is_none().then(|| Notebook::of(peer, stream).part("link"));
        Self { notebook, has_epoch: false.into(), is_down: false.into() }
    }

    /// Call it for each event of the stream, with whether its application gets that.
    pub fn follow(&self, event: ConnectionEvent, is_told: bool) {
        self.is_down.set(match event {
            _ if !is_told => false,
            ConnectionEvent::LinkDown => true,
            ConnectionEvent::LinkUp => false,
            _ => self.is_down.get(),
        });
        match event {
            ConnectionEvent::NewEpoch(_) => self.has_epoch.set(true),
            ConnectionEvent::EpochEnded { .. } => self.has_epoch.set(false),
            ConnectionEvent::LinkUp if !self.was_ever_up() => {
                // Those of streams that are gone for good must leave room for the notes of numbers.
                let notebook = self.notebook.iter().filter(|it| it.has_room_to_spare());
                let write = |it: &Notebook| it.write(NoteKind::Unread, Epoch(0), Seq(0)..Seq(0));
                notebook.filter_map(write).for_each(Note::keep);
            }
            _ => {}
        }
    }

    /// In an outage: whether the application must now be told `LinkDown`.
    pub fn may_mislead(&self) -> bool {
        !self.has_epoch.get() && !self.is_down.get() && self.was_ever_up()
    }

    fn was_ever_up(&self) -> bool {
        let note = self.notebook.as_ref().and_then(|it| it.take(NoteKind::Unread).pop());
        note.map(Note::keep).is_some()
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
