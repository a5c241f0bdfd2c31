//! Carries the last number of an epoch that has ended unheard. The drivers remember those, since they outlast a
//! connection.

use hawser_wire::format::control::{NameHash, StreamFrame};
use hawser_wire::{MAX_STREAMS, Seq, StreamId};

use super::Connection;
use crate::Epoch;

/// Those to tell, each with its stream's name. The oldest is first.
#[derive(Default)]
pub struct EarlierEnds(Vec<(NameHash, StreamFrame)>);

impl EarlierEnds {
    pub fn frame_of(&self, name: NameHash) -> Option<StreamFrame> {
        self.0.iter().find(|it| it.0 == name).map(|it| it.1.clone())
    }

    pub fn forget(&mut self, name: NameHash) {
        self.0.retain(|it| it.0 != name);
    }
}

impl Connection {
    /// The number of a send stream's next message, while it has an epoch.
    pub fn next_number(&self, stream: StreamId) -> Option<Seq> {
        self.senders.next_number(stream)
    }

    /// The next epoch of the send stream with this name will tell the peer that `epoch` had no message from `next` on.
    pub fn tell_earlier_end(&mut self, name: &str, epoch: Epoch, next: Seq) {
        let (ends, name) = (&mut self.senders.earlier_ends, NameHash::of(name));
        ends.forget(name);
        ends.0.drain(..ends.0.len().saturating_sub(MAX_STREAMS));
        ends.0.push((name, StreamFrame::Ended { epoch: epoch.0, next }));
    }

    /// What the peer has told in that way. It may be repeated.
    pub fn poll_earlier_end(&mut self) -> Option<(Epoch, Seq)> {
        self.receivers.earlier_ends.pop()
    }
}
