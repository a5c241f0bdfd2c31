//! Gives an end's events to all that watch them: the checkers, the history and the diagnostics.

use hawser_proto::{ConnectionEvent, Event};

use super::diagnostics::Diagnostics;
use super::end::{Listener, Subject};
use super::history::History;
use super::stream::Stream;
use super::{Ends, Now};
use crate::scenario::Scenario;

/// The parts of a world that an end's events go to.
pub(super) struct Applications<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) connections: &'a [Ends],
    pub(super) streams: &'a mut [Stream],
    pub(super) history: Option<&'a mut History>,
    pub(super) diagnostics: &'a mut Diagnostics,
}

impl Applications<'_> {
    /// An event has no `subject` if it is about the whole connection.
    pub(super) fn tell(
        &mut self,
        now: Now,
        listener: &Listener,
        subject: Option<Subject>,
        event: Event<'_>,
    ) {
        let stream = subject.map(|it| self.connections[listener.connection].streams[it.place]);
        let epoch = subject.and_then(|subject| subject.epoch);
        if let Some(history) = &mut self.history {
            history.event(
                (now.at, listener.clock.read(now.at)),
                listener.end,
                stream,
                epoch,
                &event,
            );
        }
        if !matches!(event, Event::Delivered { .. }) {
            tracing::debug!(stream, ?event, "told the application");
        }
        if let Event::Connection(ConnectionEvent::Alarm(alarm)) = event {
            self.diagnostics.add_alarm(self.scenario, alarm);
        }
        if let Some(stream) = stream {
            self.streams[stream].handle_event(now, listener.peer, &listener.clock, epoch, event);
        }
    }
}
