//! The alarm for a stream that should never be idle, such as a camera's.

use hawser_proto::{Time, TimeDelta};

use crate::diagnosis::Fault;
use crate::log::StreamLog;

const ALARM: (Fault, &str) = (
    Fault::Silent,
    "the stream has had no message for its `silent_after`; check the camera or the program that sends it",
);

/// A longer time between two looks is a pause of this end, and counts only so much.
const LONGEST_STEP: TimeDelta = TimeDelta::from_millis(100);

pub(crate) struct Silence {
    limit: Option<TimeDelta>,
    /// Whether a message has come since the last look. So no message needs the clock.
    has_heard: bool,
    looked_at: Time,
    length: TimeDelta,
    is_raised: bool,
}

impl Silence {
    pub fn new(limit: Option<TimeDelta>) -> Self {
        Self {
            limit,
            has_heard: true,
            looked_at: Time::default(),
            length: TimeDelta::ZERO,
            is_raised: false,
        }
    }

    pub fn note_message(&mut self) {
        self.has_heard = true;
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised
    }

    /// Call it often. Only the time in which this end `can_hear` counts.
    pub fn maintain(&mut self, can_hear: bool, log: &StreamLog) {
        let Some(limit) = self.limit else { return };
        let now = hawser::now();
        let step = now - std::mem::replace(&mut self.looked_at, now);
        self.length = self.length + step.min(LONGEST_STEP);
        if std::mem::take(&mut self.has_heard) || !can_hear {
            (self.length, self.is_raised) = (TimeDelta::ZERO, false);
        } else if !self.is_raised && self.length >= limit {
            self.is_raised = true;
            log.write_alarm(ALARM);
        }
    }
}
