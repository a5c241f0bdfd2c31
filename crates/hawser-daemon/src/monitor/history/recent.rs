//! Checkpoints of counters, from which recent rates are measured.

use hawser_proto::{Time, TimeDelta};

/// The interval between checkpoints. Recent figures are measured from the second newest.
pub const CHECKPOINT_EVERY: TimeDelta = TimeDelta::from_secs(5);

/// The last two checkpoints of some counters.
pub struct Recent<T>([(Time, T); 2]);

impl<T: Clone> Recent<T> {
    pub fn new(start: Time, zero: T) -> Self {
        Self([(start, zero.clone()), (start, zero)])
    }

    /// Makes a checkpoint if one is due, and returns whether it did.
    pub fn record(&mut self, now: Time, counts: &T) -> bool {
        let due = now >= self.0[1].0 + CHECKPOINT_EVERY;
        if due {
            self.0.swap(0, 1);
            self.0[1] = (now, counts.clone());
        }
        due
    }

    /// The checkpoint to measure from, and the seconds since it.
    pub fn baseline(&self, now: Time) -> (&T, f64) {
        (&self.0[0].1, (now - self.0[0].0).max(TimeDelta::from_millis(1)).as_secs_f64())
    }
}
