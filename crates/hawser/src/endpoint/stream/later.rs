//! A send stream that replaces another may open while that one's last messages are still held for a steady latency.
//!
//! Its sends work at once. But a program may stop at an epoch's end until it hears of the next, so it is told of the
//! epochs in turn.

use hawser_proto::{ConnectionEvent, Epoch};

use super::{State, Stream};
use crate::now;
use crate::runtime::backlog::{Backlog, Record, StreamEvent};

/// The events that wait for the end of earlier epochs.
#[derive(Default)]
pub(super) struct Later {
    /// How many streams or rings of the same name have yet to end.
    predecessors: usize,
    events: Backlog,
    epoch: Option<Epoch>,
}

/// The other events are the whole connection's, and never wait.
pub(super) fn is_of_an_epoch(event: &StreamEvent) -> bool {
    use ConnectionEvent::{EpochEnded, NewEpoch, Refused, TargetRate};
    matches!(
        event,
        StreamEvent::Shed { .. }
            | StreamEvent::Connection(NewEpoch(_) | EpochEnded { .. } | Refused | TargetRate(_))
    )
}

impl State {
    pub(super) fn tell(&mut self, event: StreamEvent) {
        let later = &mut self.later;
        // The state of the link is news now, and each epoch that waits must begin with it too.
        let is_link = matches!(
            event,
            StreamEvent::Connection(ConnectionEvent::LinkUp | ConnectionEvent::LinkDown)
        );
        if let Some(epoch) = later.epoch.filter(|_| is_link) {
            later.events.push(Record { at: now(), epoch, event: event.clone() });
        }
        if later.predecessors == 0 || !is_of_an_epoch(&event) {
            return self.unread.push_event(now(), event);
        }
        if let StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) = event {
            later.epoch = Some(epoch);
        }
        later.events.push(Record { at: now(), epoch: later.epoch.unwrap_or(Epoch(0)), event });
    }

    pub(super) fn add_predecessor(&mut self) {
        self.later.predecessors += 1;
    }

    pub(super) fn end_predecessor(&mut self) {
        match self.later.predecessors {
            0 | 1 => self.tell_the_rest(),
            _ => self.later.predecessors -= 1,
        }
    }

    pub(super) fn tell_the_rest(&mut self) {
        let mut events = std::mem::take(&mut self.later).events;
        std::iter::from_fn(|| events.pop()).for_each(|it| self.unread.push_event(now(), it.event));
    }
}

impl Stream {
    pub(in crate::endpoint) fn add_predecessor(&self) {
        self.lock().add_predecessor();
    }

    pub(in crate::endpoint) fn end_predecessor(&self) {
        let mut state = self.lock();
        state.end_predecessor();
        self.list(&mut state);
    }
}
