//! Telling a step of one path's samples from their jitter.

use super::offset::{Offset, TOLERANCE, UNBOUNDED};

/// Evenly spread jitter has a range of so many times its mean change.
const JITTER_RANGE: Offset = 3;
/// That mean is of about so many samples.
const JITTER_SAMPLES: u8 = 16;

/// The mean change from one sample to the next (RFC 3550, section 6.4.1).
#[derive(Clone, Copy, Debug, Default)]
pub struct Jitter {
    last: Option<Offset>,
    mean: Offset,
    samples: u8,
}

impl Jitter {
    pub fn range(self) -> Offset {
        JITTER_RANGE * self.mean
    }

    pub fn is_known(self) -> bool {
        self.samples == JITTER_SAMPLES
    }

    /// Whether a change is known to be more than jitter.
    pub fn is_below(self, change: Offset) -> bool {
        self.is_known() && self.range().max(TOLERANCE) < change
    }

    /// Whether it is twice that. A busy host makes smaller ones several times a second.
    pub fn is_step(self, change: Offset) -> bool {
        self.is_below(change) && 2 * self.range() < change
    }

    pub fn add(&mut self, sample: Offset) {
        let Some(last) = self.last.replace(sample) else { return };
        // Steps are no jitter, so each adds only a little, once they can be told apart.
        let most =
            if self.samples < JITTER_SAMPLES { UNBOUNDED } else { 2 * self.mean + TOLERANCE };
        self.samples = JITTER_SAMPLES.min(self.samples + 1);
        self.mean += ((sample - last).abs().min(most) - self.mean) / Offset::from(self.samples);
    }
}
