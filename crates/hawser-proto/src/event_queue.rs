//! What an end has to tell its application about the stream as a whole.

use std::collections::VecDeque;

use crate::{Alarm, ConnectionEvent, LINK_DOWN_AFTER, Time};

/// Notices waiting to be polled.
#[derive(Debug, Default)]
pub struct EventQueue {
    queue: VecDeque<ConnectionEvent>,
    link_down: bool,
}

impl EventQueue {
    /// Only a driver that never polls gets here. The oldest go, so the last word stays true.
    const CAPACITY: usize = 256;

    pub fn push(&mut self, notice: ConnectionEvent) {
        if self.queue.len() == Self::CAPACITY {
            self.queue.pop_front();
        }
        self.queue.push_back(notice);
    }

    pub fn alarm(&mut self, alarm: Alarm) {
        self.push(ConnectionEvent::Alarm(alarm));
    }

    pub fn pop(&mut self) -> Option<ConnectionEvent> {
        self.queue.pop_front()
    }

    /// Says so if the link has gone down or come back, given when the other end was last heard.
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
