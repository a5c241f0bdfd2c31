//! Telling a step of one path's samples from their jitter.

use hawser_wire::{Time, TimeDelta};

use super::offset::{Bound, Offset, TOLERANCE, UNBOUNDED};

/// Evenly spread jitter has a range of so many times its mean change.
const JITTER_RANGE: Offset = 3;
/// That mean is of about so many samples.
const JITTER_SAMPLES: u8 = 16;
/// Heartbeats that come within this time may have waited together, so they count as one.
const TOGETHER: TimeDelta = TimeDelta::from_millis(12);
/// A fall is from the least of so many. One or two slow ones are only a stall.
const EARLIER: usize = 3;

/// The mean change from one sample to the next (RFC 3550, section 6.4.1).
#[derive(Clone, Copy, Debug, Default)]
pub struct Jitter {
    mean: Offset,
    samples: u8,
}

impl Jitter {
    pub fn range(self) -> Offset {
        JITTER_RANGE * self.mean
    }

    /// Whether a change is known to be more than jitter.
    pub fn is_below(self, change: Offset) -> bool {
        self.samples == JITTER_SAMPLES && self.range() < change
    }

    /// Whether it is twice that. A busy host makes smaller ones several times a second.
    pub fn is_step(self, change: Offset) -> bool {
        change > TOLERANCE && self.is_below(change / 2)
    }

    pub fn add(&mut self, change: Offset) {
        // Steps are no jitter, so each adds only a little, once they can be told apart.
        let most =
            if self.samples < JITTER_SAMPLES { UNBOUNDED } else { 2 * self.mean + TOLERANCE };
        self.samples = JITTER_SAMPLES.min(self.samples + 1);
        self.mean += (change.abs().min(most) - self.mean) / Offset::from(JITTER_SAMPLES);
    }
}

/// One path's last upper bounds. They fall with a pause of this end, and when the forward delay does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Falls {
    /// Newest first.
    uppers: [Offset; 1 + EARLIER],
    /// When the first heartbeat came of those that count as the newest.
    since: Option<Time>,
    pub jitter: Jitter,
}

impl Falls {
    /// If this heartbeat is a step below the earlier ones, returns by how much, and since when.
    pub fn handle_heartbeat(&mut self, upper: Bound) -> Option<(Offset, Time)> {
        let Some(since) = self.since else {
            (self.uppers, self.since) = ([upper.offset; _], Some(upper.at));
            return None;
        };
        let (last, jitter) = (self.uppers[0], self.jitter);
        self.jitter.add(upper.offset - last);
        if upper.at - since < TOGETHER {
            self.uppers[0] = last.min(upper.offset);
        } else {
            self.uppers.copy_within(..EARLIER, 1);
            (self.uppers[0], self.since) = (upper.offset, Some(upper.at));
        }
        let (least, most) = (self.uppers[1..].iter().min()?, self.uppers[1..].iter().max()?);
        let fall = least - upper.offset;
        // Their spread shows a spell of jitter sooner than the mean does.
        jitter.is_step(fall - 2 * (most - least)).then(|| {
            self.uppers.fill(upper.offset);
            (fall, since)
        })
    }
}
