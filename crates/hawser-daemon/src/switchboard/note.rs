//! The notes of a host and a desk, as JSON in two streams of their own. A stream's deadline keeps an old one from arriving.

use hawser::runtime::Sink;
use hawser_control::{Claim, Offer};
use hawser_proto::{EarlierEnd, Epoch, Seq, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::access::Access;
use super::account::Word;
use crate::diagnosis::Fault;

const UNREADABLE: (Fault, &str) = (
    Fault::WrongVersion,
    "the notes between this desk and its host cannot be read, so no assignment works; install the same release on both",
);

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
    /// See [`Board::tell_lacked`](super::board::Board::tell_lacked).
    pub lacked: Option<(u16, u64)>,
}

/// From a desk.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DeskNote {
    pub claim: Claim,
    pub word: Word,
    /// It drives directly, from this [distance](hawser_control::DriveTerms::distance).
    pub distance_ns: Option<u64>,
    /// The host's last word on that. It is repeated until this agrees.
    pub copy: Option<u32>,
    pub ends: Vec<End>,
}

/// Where a stream of commands has ended, if the crane may not know: in an epoch of a direct drive, or else in the run of
/// its count. The crane's host tells it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct End {
    pub crane: u16,
    pub stream: String,
    pub epoch: u64,
    /// In a direct drive: the crane has accounted for the numbers before this.
    pub confirmed: Option<u64>,
    pub next: u64,
}

impl End {
    /// A desk tells its earlier direct drives' ends in its next.
    pub fn replaces(&self, other: &Self) -> bool {
        let driver = |it: &Self| it.confirmed.map(|_| Epoch(it.epoch).origin());
        self.epoch == other.epoch || driver(self).is_some_and(|it| Some(it) == driver(other))
    }

    /// Tells it on a crane's stream.
    pub fn tell(&self, now: Time, sink: &mut Sink<'_>) {
        let (epoch, next) = (self.epoch, Seq(self.next));
        match self.confirmed.map(|it| Seq(it).min(next)) {
            Some(confirmed) => {
                sink.tell_unconfirmed_end(now, EarlierEnd { epoch, session: 0, confirmed, next })
            }
            None => sink.tell_earlier_end_soon(now, &self.stream, Epoch(epoch), next),
        }
    }
}

#[derive(Default)]
pub(super) struct NoteReader {
    /// The newest of this epoch.
    newest: Option<Seq>,
    /// How many messages were no notes.
    pub unreadable: u64,
    /// There is none until this epoch has had such a message.
    owes_alarm: Option<bool>,
}

impl NoteReader {
    /// There is none if a newer one has overtaken it, or if it is not a note.
    pub fn read<T: DeserializeOwned>(&mut self, seq: Seq, bytes: &[u8]) -> Option<T> {
        let Ok(note) = serde_json::from_slice(bytes) else {
            self.unreadable += 1;
            self.owes_alarm.get_or_insert(true);
            return None;
        };
        (self.newest < Some(seq)).then(|| self.newest = Some(seq)).and(Some(note))
    }

    /// Once in an epoch that has had a message which is no note.
    pub fn take_alarm(&mut self) -> Option<(Fault, &'static str)> {
        self.owes_alarm.as_mut().is_some_and(std::mem::take).then_some(UNREADABLE)
    }

    pub fn end_epoch(&mut self) {
        *self = Self { unreadable: self.unreadable, ..Self::default() };
    }
}

/// `as_of` is a time from before the state was read. If this fails, the note is repeated as if it were lost.
pub(super) fn send(sink: &mut Sink<'_>, as_of: Time, note: &impl Serialize) {
    let bytes = serde_json::to_vec(note).expect("it has no map");
    sink.send(hawser::now(), as_of, &bytes).ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_cannot_be_read_is_counted_and_named_once_in_an_epoch() {
        let mut reader = NoteReader::default();
        for epochs in 1..=2 {
            assert_eq!(
                (reader.read(Seq(1), b"7"), reader.read(Seq(0), b"6")),
                (Some(7), None::<u8>)
            );
            assert_eq!(reader.take_alarm(), None);
            for (seq, alarm) in [(3, Some(UNREADABLE)), (4, None)] {
                assert_eq!(reader.read::<u8>(Seq(seq), b"{}"), None);
                assert_eq!(reader.take_alarm(), alarm);
            }
            assert_eq!((reader.read(Seq(2), b"8"), reader.unreadable), (Some(8), 2 * epochs));
            reader.end_epoch();
        }
    }
}
