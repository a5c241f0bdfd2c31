//! How many packets a send stream's messages take.
//!
//! The messages of a paused stream are only counted, since even to read them costs time. But it resumes only into room
//! for all its packets. So a sample is read now and then, until a long message shows that nothing has changed.

use hawser_wire::{Time, TimeDelta};

/// The sample begins so long after the last long message. If none has come by the second time, they have become shorter.
const SAMPLE_AFTER: TimeDelta = TimeDelta::from_millis(80);
const SHORTER_AFTER: TimeDelta = TimeDelta::from_millis(200);

#[derive(Debug, Default)]
pub struct Lengths {
    last: u64,
    /// It has none until a message takes more than one packet.
    longest: Option<u64>,
    /// When a message last had over half as many, and the most that any has had since.
    long_at: Time,
    since_then: u64,
}

impl Lengths {
    #[inline]
    pub fn note(&mut self, now: Time, packets: u64) {
        self.last = packets;
        let Some(longest) = self.longest.or((packets > 1).then_some(packets)) else { return };
        self.since_then = self.since_then.max(packets);
        let is_long = packets * 2 > longest;
        if is_long || now - self.long_at >= SHORTER_AFTER {
            self.longest = Some(if is_long { longest.max(packets) } else { self.since_then });
            (self.long_at, self.since_then) = (now, 0);
        }
    }

    pub fn last(&self) -> u64 {
        self.last.max(1)
    }

    /// No recent message has taken more.
    pub fn longest(&self) -> Option<u64> {
        self.longest
    }

    pub fn wants_sample(&self, now: Time) -> bool {
        self.longest > Some(1) && now - self.long_at >= SAMPLE_AFTER
    }
}
