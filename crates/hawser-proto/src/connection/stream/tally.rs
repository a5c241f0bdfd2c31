//! When a receiver tells the sender how far it has got.

use super::marks::REPORT_LOSS_WITHIN;
use crate::{Seq, Time, TimeDelta};

/// The usual time between two tallies of a stream.
const INTERVAL: TimeDelta = TimeDelta::from_millis(250);
/// A message is missing after this long. A mark on the quickest path is less far ahead of the slowest.
const MISSING_AFTER: TimeDelta = TimeDelta::from_millis(40);

#[derive(Default)]
pub struct TallyTimer {
    next_at: Time,
    /// The next message, and since when the sender is known to have sent it.
    awaited: Option<(Seq, Time)>,
}

impl TallyTimer {
    /// Whether to answer a mark that has `sent` messages before it. While the `next` one is missing, each mark is
    /// answered, if the `deadline` leaves the sender time to repair that gap.
    pub fn is_due(&mut self, now: Time, next: Seq, sent: Seq, deadline: TimeDelta) -> bool {
        self.awaited.take_if(|(seq, _)| *seq != next);
        if next < sent && deadline > REPORT_LOSS_WITHIN {
            self.awaited.get_or_insert((next, now));
        }
        let is_missing = self.awaited.is_some_and(|(_, since)| now - since >= MISSING_AFTER);
        let is_due = is_missing || now >= self.next_at;
        if is_due {
            self.next_at = now + INTERVAL;
        }
        is_due
    }
}
