//! A stream's next epoch, while the last still holds messages for their steady age, or waits for a missing one.
//!
//! It takes in packets and marks, so that its sender need refuse no message. It gives no event until the last epoch has
//! ended and been checked, so the application never has two at once.

use hawser_wire::format::control::{StreamFrame, Tally};
use hawser_wire::{Priority, Time, TimeDelta};

use super::{Receiver, Receivers};
use crate::connection::stream::recv::RecvStream;

/// An epoch that ends within this time after its closing mark is simply waited for.
const SHORT_END: TimeDelta = TimeDelta::from_millis(100);

pub(super) struct Successor {
    pub stream: RecvStream,
    pub priority: Priority,
    /// The peer has the Accept.
    pub confirmed: bool,
}

impl Receivers {
    /// Returns whether the frame was for a successor.
    pub(super) fn handle_frame_of_successor(&mut self, frame: &StreamFrame) -> bool {
        let mut all = self.receivers.iter_mut().filter_map(|it| it.successor.as_mut());
        let Some(successor) = all.find(|it| Some(it.stream.parameters.number) == frame.number())
        else {
            return false;
        };
        if let &StreamFrame::Mark { number, mark, closing, idle, ref earlier } = frame {
            successor.confirmed = true;
            successor.stream.handle_marks(mark, closing, earlier);
            if !idle {
                let (tally, arrived) = (Tally::default(), Default::default());
                self.answer(StreamFrame::Tally { number, tally, arrived });
            }
        }
        true
    }

    /// An epoch whose messages could expire before their turn is not taken yet. Its Open is repeated.
    pub(super) fn add_successor(
        &mut self,
        now: Time,
        index: usize,
        stream: RecvStream,
        priority: Priority,
    ) -> bool {
        let receiver = &mut self.receivers[index];
        let last = receiver.finishing_since.zip(receiver.stream.as_ref());
        let is_in_time = last.is_none_or(|(since, it)| {
            since + it.parameters.deadline <= now + stream.parameters.deadline
        });
        let is_taken = is_in_time && receiver.successor.is_none();
        if is_taken {
            self.used_numbers.record(stream.parameters.number.0);
            receiver.successor = Some(Successor { stream, priority, confirmed: false }.into());
        }
        is_taken
    }

    pub(super) fn write_frames_for_successors(&self, frames: &mut Vec<StreamFrame>) {
        for receiver in &self.receivers {
            let is_closing = receiver.closing.is_some();
            if let Some(Successor { stream, confirmed, .. }) = receiver.successor.as_deref() {
                let (number, deadline) = (stream.parameters.number, stream.parameters.deadline);
                frames.extend((!confirmed).then_some(StreamFrame::Accept { number, deadline }));
                frames.extend(is_closing.then_some(StreamFrame::Close { number }));
            } else if receiver.ends_slowly && !is_closing {
                frames.extend(receiver.number().map(|number| StreamFrame::Finishing { number }));
            }
        }
    }
}

impl Receiver {
    /// A forwarded epoch gets no successor, since a new origin must end it at once.
    pub(super) fn note_closing_mark(&mut self, now: Time) {
        if !self.has_origin {
            self.ends_slowly = now - *self.finishing_since.get_or_insert(now) >= SHORT_END;
        }
    }

    /// Its epoch and the next.
    pub(super) fn epochs(&self) -> impl Iterator<Item = &RecvStream> {
        self.stream.as_deref().into_iter().chain(self.successor.as_ref().map(|it| &it.stream))
    }

    /// The one of those whose data packets carry this byte.
    pub(super) fn tagged(&self, tag: u8) -> Option<&RecvStream> {
        self.epochs().find(|it| it.parameters.number.tag() == tag)
    }

    pub(super) fn tagged_mut(&mut self, tag: u8) -> Option<&mut RecvStream> {
        let next = self.successor.as_mut().map(|it| &mut it.stream);
        self.stream
            .as_deref_mut()
            .into_iter()
            .chain(next)
            .find(|it| it.parameters.number.tag() == tag)
    }
}
