//! The alarm for a stream that should never be idle, such as a camera's.

use hawser_proto::{Time, TimeDelta};

use crate::diagnosis::Fault;
use crate::log::StreamLog;

const ALARM: (Fault, &str) = (
    Fault::Silent,
    "the stream has had no message for its `silent_after`; check the camera or the program that sends it",
);

pub(super) struct Silence {
    limit: Option<TimeDelta>,
    /// Whether a message has come since the last look. So no message needs the clock.
    has_heard: bool,
    since: Time,
    is_raised: bool,
}

impl Silence {
    pub fn new(limit: Option<TimeDelta>) -> Self {
        Self { limit, has_heard: true, since: Time::default(), is_raised: false }
    }

    pub fn note_message(&mut self) {
        self.has_heard = true;
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised
    }

    /// Call it often. Only the time in which the gateway `can_hear` counts.
    pub fn maintain(&mut self, can_hear: bool, log: &StreamLog) {
        let Some(limit) = self.limit else { return };
        let now = hawser::now();
        if std::mem::take(&mut self.has_heard) || !can_hear {
            (self.since, self.is_raised) = (now, false);
        } else if !self.is_raised && now - self.since >= limit {
            self.is_raised = true;
            log.write_alarm(ALARM);
        }
    }
}
