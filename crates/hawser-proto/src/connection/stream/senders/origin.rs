//! The send streams whose messages come from elsewhere.

use hawser_wire::format::control::StreamFrame;
use hawser_wire::{StreamId, Upstream};

use super::{Sender, Senders};
use crate::event_queue::EventQueue;

pub(super) struct Origin {
    number: u16,
    upstream: Upstream,
}

impl Senders {
    /// See [`Connection::renew`](crate::Connection::renew).
    pub fn renew(&mut self, stream: StreamId, number: u16, events: &mut EventQueue) {
        let Some(index) = self.position(stream) else { return };
        let sender = &mut self.senders[index];
        if sender.closing_until.is_none() {
            let unconfirmed = sender.stats.unconfirmed;
            sender.end_epoch(false, events);
            sender.stats.abandoned += sender.stats.unconfirmed - unconfirmed;
            sender.origin = Some(Box::new(Origin { number, upstream: Upstream::default() }));
            self.awake.insert(index);
        }
    }

    pub fn is_upstream_down(&self) -> bool {
        self.senders.iter().filter_map(|it| it.origin.as_ref()).any(|it| it.upstream.is_down)
    }

    /// Returns whether the receiver has something to report.
    pub fn set_upstream(&mut self, stream: StreamId, new: Upstream) -> bool {
        let origin = self.position(stream).and_then(|it| self.senders[it].origin.as_mut());
        let old = origin.map(|it| std::mem::replace(&mut it.upstream, new));
        old.is_some_and(|old| (old.is_down, old.corrected_by) != (new.is_down, new.corrected_by))
    }
}

impl Sender {
    pub(super) fn origin(&self) -> Option<u16> {
        self.origin.as_ref().map(|it| it.number)
    }

    pub(super) fn upstream_frame(&self) -> Option<StreamFrame> {
        let upstream = self.origin.as_ref()?.upstream;
        Some(StreamFrame::Upstream { number: self.stream()?.parameters.number, upstream })
    }
}
