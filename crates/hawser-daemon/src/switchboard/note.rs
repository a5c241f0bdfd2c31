//! What a host and a desk tell each other, as JSON in two streams of their own.
//!
//! Each note is its writer's whole state, so the newest replaces all that were lost. Its stream's deadline keeps an
//! old offer from arriving.

use hawser::runtime::Sink;
use hawser_proto::{Seq, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Cause;

/// The origin of an epoch that has no crane or no desk. It never has a message of either.
pub(crate) const NOBODY: u16 = u16::MAX;

/// What a desk may do with its crane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// It gets the crane's streams, and the crane gets its own.
    Control,
    /// It only gets the crane's streams.
    Watch,
}

/// One desk's crane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub crane: String,
    pub mode: Mode,
    pub operator: Option<String>,
}

/// From a host. A desk takes each ticket at most once, and leaves any other for it that was not given later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Offer {
    pub desk: String,
    /// It rises with each assignment.
    pub ticket: u64,
    /// The ticket that has begun the assignment. It is an earlier one after a repeat, which changes no epoch.
    pub began: u64,
    /// With the crane's number.
    pub assignment: Option<(Assignment, u16)>,
    /// That of the last change, for the desk's log.
    pub cause: Cause,
    /// How long before this note its command was given, at most.
    #[serde(default)]
    pub age_ns: u64,
    /// The command may be younger by this much.
    #[serde(default)]
    pub doubt_ns: u64,
}

/// From a desk.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DeskNote {
    /// There is none before this host's first offer.
    pub answer: Option<Answer>,
    /// The crane that it has from any host, if it gets nothing of that.
    pub unserved: Option<String>,
}

/// What a desk has done with a host's offer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Answer {
    /// That of the newest offer.
    pub ticket: u64,
    /// There is none unless the desk holds that ticket.
    pub mode: Option<Mode>,
    /// Its send streams have their epochs, if it controls.
    pub is_ready: bool,
    /// It has left the ticket, and says so until an offer shows that the host knows.
    pub has_left: bool,
}

/// Reads the notes of one epoch.
#[derive(Default)]
pub(super) struct NoteReader(Option<Seq>);

impl NoteReader {
    /// There is none if a newer one has overtaken it, or if it is not a note.
    pub fn read<T: DeserializeOwned>(&mut self, seq: Seq, bytes: &[u8]) -> Option<T> {
        let note = serde_json::from_slice(bytes).ok().filter(|_| self.0 < Some(seq))?;
        self.0 = Some(seq);
        Some(note)
    }
}

/// `as_of` is a time from before the state was read. If this fails, the note is repeated as if it were lost.
pub(super) fn send(sink: &mut Sink<'_>, as_of: Time, note: &impl Serialize) {
    let bytes = serde_json::to_vec(note).expect("it has no map");
    sink.send(hawser::now(), as_of, &bytes).ok();
}
