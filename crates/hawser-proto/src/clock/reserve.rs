//! What is held back from the lower bound while the samples are noisy.
//!
//! The bound comes from the luckiest report. Where every report waits in busy threads, the next ones seldom confirm it,
//! and the messages that needed that luck are delivered and then named as late. So after a small correction, deliveries go by what
//! the echoes could confirm. The messages behind a loss then stop waiting for it that much sooner.

use hawser_wire::{Time, TimeDelta};

use super::offset::Offset;

/// A greater shortfall is a queue or a pause. It lowers the bound only until an echo raises it again.
const LARGEST: Offset = TimeDelta::from_millis(2).as_nanos() as Offset;
/// Trying less may cost a second of needless reports.
const HALVES_EVERY: TimeDelta = TimeDelta::from_secs(30);

#[derive(Debug, Default)]
pub struct Reserve {
    size: Offset,
    since: Time,
}

impl Reserve {
    pub fn at(&self, now: Time) -> Offset {
        self.size >> ((now - self.since).as_nanos() / HALVES_EVERY.as_nanos()).min(64)
    }

    /// Grows to this shortfall, and returns true, unless it is too great for this `jitter` to explain.
    pub fn cover(&mut self, now: Time, shortfall: Offset, jitter: Offset) -> bool {
        let largest = jitter.min(LARGEST);
        if (self.at(now)..=largest).contains(&shortfall) {
            *self = Self { size: shortfall, since: now };
        }
        shortfall <= largest
    }
}
