//! The queue of connection events for the application.

use std::collections::VecDeque;

use crate::{Alarm, ConnectionEvent, LINK_DOWN_AFTER, Time};

/// Connection events that wait to be polled.
#[derive(Debug, Default)]
pub struct EventQueue {
    queue: VecDeque<ConnectionEvent>,
    link_down: bool,
}

impl EventQueue {
    /// Only a driver that never polls fills the queue. The oldest event is then dropped, so the
    /// newest state is always reported.
    const CAPACITY: usize = 256;

    pub fn push(&mut self, event: ConnectionEvent) {
        if self.queue.len() == Self::CAPACITY {
            self.queue.pop_front();
        }
        self.queue.push_back(event);
    }

    pub fn alarm(&mut self, alarm: Alarm) {
        self.push(ConnectionEvent::Alarm(alarm));
    }

    pub fn pop(&mut self) -> Option<ConnectionEvent> {
        self.queue.pop_front()
    }

    /// Queues `LinkDown` or `LinkUp` if the state has changed. `heard` is the arrival time of the
    /// last packet from the other end.
    pub fn watch_link(&mut self, now: Time, heard: Time) {
        let down = now - heard > LINK_DOWN_AFTER;
        if std::mem::replace(&mut self.link_down, down) != down {
            self.push(if down { ConnectionEvent::LinkDown } else { ConnectionEvent::LinkUp });
        }
    }

    pub fn link_is_down(&self) -> bool {
        self.link_down
    }
}
