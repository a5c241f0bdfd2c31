//! The round trip of one hop, as its receipts show it.

use hawser_wire::{Time, TimeDelta};

/// The least round trip rises by one part in this many of the time that passes, to follow a longer route.
const LEAST_RISE: u64 = 500;
/// The high one follows its samples, up and down, by one part in so many of the time that passes.
const HIGH_RISE: u64 = 10;
const HIGH_FALL: u64 = 200;
/// The weight of a new sample in the mean, as one part in this many.
const MEAN_PARTS: u64 = 32;
/// A sample counts for the time since the last one, but for no more than this.
const LONGEST_STEP: TimeDelta = TimeDelta::from_millis(100);
/// A sample this far above the least shows a queue or a stall, and not jitter. That is remembered for the second time.
const QUEUE: TimeDelta = TimeDelta::from_millis(12);
const QUEUE_MEMORY: TimeDelta = TimeDelta::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct RoundTrip {
    pub least: TimeDelta,
    /// It is longer than this for about a twentieth of the time. So it shows a spell of jitter until the next one.
    pub high: TimeDelta,
    /// The mean of the last few dozen samples, and their mean deviation (RFC 6298).
    mean: TimeDelta,
    deviation: TimeDelta,
    /// Until this time a late receipt is no sign of a loss.
    pub queues_until: Time,
    sampled_at: Time,
}

impl RoundTrip {
    pub fn new(now: Time, sample: TimeDelta) -> Self {
        Self {
            least: sample,
            high: sample,
            mean: sample,
            deviation: TimeDelta::ZERO,
            queues_until: Time::default(),
            sampled_at: now,
        }
    }

    pub fn add_sample(&mut self, now: Time, sample: TimeDelta) {
        let step = (now - std::mem::replace(&mut self.sampled_at, now)).min(LONGEST_STEP);
        self.least = sample.min(self.least + step / LEAST_RISE);
        self.high = sample.clamp(self.high - step / HIGH_FALL, self.high + step / HIGH_RISE);
        if sample > self.least + QUEUE {
            self.queues_until = now + QUEUE_MEMORY;
        }
        let error = (sample - self.mean).max(self.mean - sample);
        self.deviation = self.deviation + error / MEAN_PARTS - self.deviation / MEAN_PARTS;
        self.mean = self.mean + sample / MEAN_PARTS - self.mean / MEAN_PARTS;
    }

    /// What the next one will seldom exceed. It follows a spell of jitter, and forgets it as quickly.
    pub fn likely(&self) -> TimeDelta {
        (self.mean + self.deviation * 2).min(self.high)
    }
}
