//! The largest burst that a stream may send, and whether it keeps to that.
//!
//! A burst must leave a path before the path's delay has used up the deadline. So a keyframe can be too large for
//! the paths that a cut leaves, however low the mean rate is. `journal/decisions/largest-burst.md` has the measurements.

use hawser_wire::{Time, TimeDelta};

use super::sharing::LIGHT_PART;

/// A burst is remembered for this long, which covers the usual times between keyframes.
pub const BURST_MEMORY: TimeDelta = TimeDelta::from_secs(25);
/// The application is told this share of what fits, and is told again when that is no longer true or has grown by
/// [`MIN_GROWTH`]. So a delay that varies by a millisecond causes no events.
const MARGIN: f64 = 0.9;
const MIN_GROWTH: f64 = 1.2;

/// A leaky bucket: the queue that the stream would have on those paths. All bytes are those on the wire.
#[derive(Default)]
pub struct Bursts {
    largest: f64,
    bytes_per_second: f64,
    queued: f64,
    queued_at: Time,
    /// The longest queue of the last period of [`BURST_MEMORY`] and of this one, and when this one ends.
    peaks: [f64; 2],
    period_ends: Time,
}

/// The recent bursts of a connection's other streams. Any of them may come together with this stream's.
#[derive(Clone, Copy, Debug, Default)]
pub struct OtherBursts {
    /// The sum for the streams that go first: those of high priority, and the others.
    pub urgent: f64,
    pub ahead: f64,
    /// The sum for those that take turns with this one, and their number.
    pub beside: f64,
    pub streams_beside: usize,
}

impl OtherBursts {
    pub fn leave_of(self, bytes: f64) -> f64 {
        let bytes = (bytes - self.urgent).max(0.0);
        // A light stream overtakes all but those.
        let shared = (bytes - self.ahead).max(bytes * LIGHT_PART);
        (shared - self.beside).max(shared / (self.streams_beside + 1) as f64)
    }
}

impl Bursts {
    pub fn set_limits(&mut self, fits: f64, bytes_per_second: f64) {
        if fits < self.largest || fits * MARGIN > self.largest * MIN_GROWTH {
            self.largest = fits * MARGIN;
        }
        self.bytes_per_second = bytes_per_second;
    }

    pub fn largest(&self) -> f64 {
        self.largest
    }

    /// The largest recent burst, as far as it has fitted.
    pub fn peak(&self) -> f64 {
        self.peaks[0].max(self.peaks[1])
    }

    /// Adds a message, if it fits.
    pub fn admit(&mut self, sent_at: Time, bytes: usize) -> bool {
        let elapsed = sent_at - self.queued_at;
        self.queued = (self.queued - self.bytes_per_second * elapsed.as_secs_f64()).max(0.0);
        self.queued_at = self.queued_at.max(sent_at);
        let fits = self.queued + bytes as f64 <= self.largest;
        if fits {
            self.queued += bytes as f64;
        }
        if sent_at >= self.period_ends {
            (self.peaks, self.period_ends) = ([self.peaks[1], 0.0], sent_at + BURST_MEMORY);
        }
        self.peaks[1] = self.peaks[1].max(self.queued);
        fits
    }
}
