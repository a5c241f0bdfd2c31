//! How old a source is when it reaches a relay, which does not know the sender's clock.

use hawser_schedule::interleaving::{EncodingWindow, LEAST_AGE_RISE};
use hawser_wire::{Time, TimeDelta};

/// The least recent difference between an arrival and its symbol's timestamp. The two clocks are unrelated, so only
/// a change in it has a meaning.
#[derive(Default)]
pub struct Transit {
    /// In wrapping microseconds.
    least: u32,
    /// When it last rose.
    since: Time,
}

impl Transit {
    /// How much longer a source took to get here than the quickest recent one. The end of a large frame
    /// has waited in the sender's queue, and has that much less time left.
    pub fn wait(&mut self, arrived: Time, stamp: u32, window: EncodingWindow) -> TimeDelta {
        let transit = ((arrived.as_nanos() / 1_000) as u32).wrapping_sub(stamp);
        let rise = (arrived - self.since).as_micros() / LEAST_AGE_RISE;
        self.least = self.least.wrapping_add(rise as u32);
        self.since += TimeDelta::from_micros(rise * LEAST_AGE_RISE);
        let wait = TimeDelta::from_micros(transit.wrapping_sub(self.least).into());
        if wait <= window.duration * 2 {
            return wait;
        }
        // It is the first, or quicker than any before it, or the sender's clock has jumped.
        self.least = transit;
        TimeDelta::ZERO
    }
}
