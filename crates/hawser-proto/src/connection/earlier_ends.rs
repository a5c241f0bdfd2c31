//! Carries the last number of an epoch that has ended unheard. The drivers remember those, since they outlast a
//! connection.

use hawser_wire::format::control::{NameHash, StreamFrame};
use hawser_wire::{MAX_STREAMS, Seq, StreamId, TICK, Time};

use super::Connection;
use crate::Epoch;

/// The frame gets no answer. So it is repeated for so many ticks after the next epoch is accepted.
const REPEATS: u64 = 5;

/// Those to tell, each with its stream's name and the end of its repeats. The oldest is first.
#[derive(Default)]
pub struct EarlierEnds(Vec<(NameHash, StreamFrame, Option<Time>)>);

impl EarlierEnds {
    pub fn frame_of(&self, now: Time, name: NameHash, is_opening: bool) -> Option<StreamFrame> {
        let (_, frame, until) = self.0.iter().find(|it| it.0 == name)?;
        until.map_or(is_opening, |it| now < it).then(|| frame.clone())
    }

    pub fn handle_accept(&mut self, now: Time, name: NameHash) {
        let own = self.0.iter_mut().filter(|it| it.0 == name);
        own.for_each(|it| _ = it.2.get_or_insert(now + TICK * REPEATS));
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
        ends.0.retain(|it| it.0 != name);
        ends.0.drain(..ends.0.len().saturating_sub(MAX_STREAMS));
        ends.0.push((name, StreamFrame::Ended { epoch: epoch.0, next }, None));
    }

    /// What the peer has told in that way. It may be repeated.
    pub fn poll_earlier_end(&mut self) -> Option<(Epoch, Seq)> {
        self.receivers.earlier_ends.pop()
    }
}
