//! The queue of events for the application, apart from deliveries and losses.

use std::collections::VecDeque;

use crate::{Alarm, ConnectionEvent, Console, Scope, StreamId};

/// Events that wait to be polled.
#[derive(Debug, Default)]
pub struct EventQueue(VecDeque<(Scope, ConnectionEvent)>);

impl EventQueue {
    /// Only a driver that never polls fills the queue. The oldest event is then dropped, so the
    /// newest state is always reported.
    const CAPACITY: usize = 4_096;

    pub fn push(&mut self, stream: StreamId, event: ConnectionEvent) {
        self.push_scoped(Scope::Stream(stream), event);
    }

    pub fn alarm(&mut self, alarm: Alarm) {
        self.push_scoped(Scope::Connection, ConnectionEvent::Alarm(alarm));
    }

    pub fn controller(&mut self, controller: Option<Console>) {
        self.push_scoped(Scope::Connection, ConnectionEvent::Controller(controller));
    }

    fn push_scoped(&mut self, scope: Scope, event: ConnectionEvent) {
        if self.0.len() == Self::CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back((scope, event));
    }

    /// Queues `LinkDown` or `LinkUp`, unless `reported_down` shows that the stream has been told.
    pub fn report_link(&mut self, stream: StreamId, reported_down: &mut bool, down: bool) {
        if std::mem::replace(reported_down, down) != down {
            self.push(
                stream,
                if down { ConnectionEvent::LinkDown } else { ConnectionEvent::LinkUp },
            );
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop(&mut self) -> Option<(Scope, ConnectionEvent)> {
        self.0.pop_front()
    }
}
