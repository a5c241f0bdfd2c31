//! When heartbeats are sent, and which high-water marks they carry.
//!
//! The receiver can report a loss only once it knows that the message was sent. A later symbol
//! usually tells it. When none comes, it depends on heartbeats.

use std::collections::VecDeque;
use std::ops::Range;

use crate::wire::control::HighWaterMark;
use crate::{Seq, TICK, Time, TimeDelta};

/// For this time after a stream's last message, heartbeats are sent at the short interval. A burst
/// that is counted in packets could otherwise take a whole second of them. This has the same
/// purpose as a tail loss probe (RFC 8985).
const TAIL: Range<TimeDelta> = TimeDelta::from_millis(25)..TimeDelta::from_millis(125);
const SHORT_INTERVAL: TimeDelta = TimeDelta::from_millis(5);
/// A loss has to be reported within this time after its deadline.
const REPORT_LOSS_WITHIN: TimeDelta = TimeDelta::from_millis(100);

#[derive(Debug)]
pub struct HeartbeatTimer {
    deadline: TimeDelta,
    next: Option<Time>,
    /// The number of the next message, and since when it has been the next.
    last_message: (Seq, Time),
    /// One mark from each tick of the last deadline or so. They are needed only with a deadline
    /// above [`REPORT_LOSS_WITHIN`]. With a shorter one, the first heartbeat after an outage is in time.
    marks: VecDeque<HighWaterMark>,
}

impl HeartbeatTimer {
    pub fn new(deadline: TimeDelta) -> Self {
        Self { deadline, next: None, last_message: Default::default(), marks: VecDeque::new() }
    }

    /// Starts a tick, at which a heartbeat is always due.
    pub fn tick(&mut self, mark: HighWaterMark) {
        self.next = Some(mark.at);
        if self.deadline > REPORT_LOSS_WITHIN {
            let oldest = mark.at - self.deadline - REPORT_LOSS_WITHIN;
            while self.marks.pop_front_if(|old| old.at < oldest).is_some() {}
            self.marks.push_back(mark);
        }
    }

    /// Whether heartbeats are due now. While no path is `carrying_data`, no symbols follow the
    /// messages, just as at the tail of the stream.
    pub fn poll(&mut self, now: Time, next_seq: Seq, carrying_data: bool) -> bool {
        if self.last_message.0 != next_seq {
            self.last_message = (next_seq, now);
        }
        let due = self.next.take_if(|at| *at <= now).is_some();
        let quiet = now - self.last_message.1;
        if due && (TAIL.contains(&quiet) || (quiet < TAIL.end && !carrying_data)) {
            self.next = Some(now + SHORT_INTERVAL);
        }
        due
    }

    /// When heartbeats are due before the next tick.
    pub fn next(&self) -> Option<Time> {
        self.next
    }

    /// The earlier mark to repeat on a path with an encoding window of this duration. It arrives two
    /// ticks before its deadline, in case the next heartbeat is delayed.
    pub fn earlier_mark(&self, now: Time, window: TimeDelta) -> Option<HighWaterMark> {
        self.marks.iter().rfind(|mark| now - mark.at >= window - TICK * 2).copied()
    }
}
