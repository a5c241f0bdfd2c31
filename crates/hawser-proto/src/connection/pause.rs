//! What an overloaded endpoint asks of a connection: its load, and to pause some of its streams.

use super::Connection;
use crate::{Alarm, Priority, TimeDelta};

impl Connection {
    /// Pauses the streams of this priority and below, in both directions, and resumes the others.
    pub(crate) fn pause_from(&mut self, priority: Option<Priority>) {
        if priority.is_some() && self.senders.paused_from.is_none() {
            self.events.alarm(Alarm::Overloaded);
        }
        (self.senders.paused_from, self.receivers.paused_from) = (priority, priority);
    }

    /// Whether this end has paused the streams of this priority.
    pub(crate) fn has_paused(&self, priority: Priority) -> bool {
        self.senders.paused_from.is_some_and(|from| priority >= from)
    }

    /// For each priority, all the messages of its streams so far, whether they were delivered or not.
    pub(crate) fn messages_by_priority(&self) -> [u64; Priority::ALL.len()] {
        let mut sums = [0u64; Priority::ALL.len()];
        for (priority, count) in
            self.senders.message_counts().chain(self.receivers.message_counts())
        {
            sums[priority as usize] = sums[priority as usize].saturating_add(count);
        }
        sums
    }

    /// The longest that a message has waited between its application and here, since the last call.
    pub(crate) fn take_message_wait(&mut self) -> TimeDelta {
        std::mem::take(&mut self.message_wait)
    }
}
