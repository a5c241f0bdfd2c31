//! The notes of a host and a desk, as JSON in two streams of their own. A stream's deadline keeps an old one from arriving.

use hawser::runtime::Sink;
use hawser_control::{Claim, Offer};
use hawser_proto::{Seq, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::access::Access;

/// From a host.
#[derive(Serialize, Deserialize)]
pub(super) struct HostNote {
    pub offer: Offer,
    /// What the host calls the desk, for the desk's log.
    pub desk: String,
    /// For the direct drive that it offers.
    pub access: Option<Access>,
    /// It wants a copy of what the desk gets directly. The number changes with each new watcher.
    pub copy: Option<u32>,
}

/// From a desk.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DeskNote {
    pub claim: Claim,
    /// The crane that it has from any host, if it gets nothing of that.
    pub unserved: Option<String>,
    /// It drives directly, from this [distance](hawser_control::DriveTerms::distance).
    pub distance_ns: Option<u64>,
    /// The host's last word on that. It is repeated until this agrees.
    pub copy: Option<u32>,
    pub ends: Vec<End>,
}

/// Where a stream of commands has ended in a desk's last direct drive, if the crane may not know. Its host tells it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct End {
    pub crane: u16,
    pub stream: String,
    pub epoch: u64,
    pub next: u64,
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
