//! The notes of a host and a desk, as JSON in two streams of their own. A stream's deadline keeps an old one from arriving.

use hawser::runtime::Sink;
use hawser_control::{Claim, Offer};
use hawser_proto::{Seq, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// From a host.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct HostNote {
    pub offer: Offer,
    /// What the host calls the desk, for the desk's log.
    pub desk: String,
}

/// From a desk.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DeskNote {
    pub claim: Claim,
    /// The crane that it has from any host, if it gets nothing of that.
    pub unserved: Option<String>,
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
