//! How a path has been losing, and how much its relay has been adding: the slow facts that
//! redundancy is set from.

use crate::replay::LossEstimate;
use crate::wire::control::PathReport;
use crate::{Time, TimeDelta};

/// Reports are taken in this often, which is long enough to tell how closely datagrams are spaced.
const TAKE_EVERY: TimeDelta = TimeDelta::from_millis(100);
/// How many datagrams it takes to believe in a low loss.
const PROOF: f64 = 1_000.0;

pub struct Record {
    pub lately: LossEstimate,
    /// The same over longer. It starts safe, from the worst that the promise covers.
    history: LossEstimate<30_000>,
    /// Recoded datagrams for each of the sender's.
    recoded: f64,
    taken: (PathReport, Time),
}

impl Record {
    pub fn new(now: Time) -> Self {
        Self {
            lately: LossEstimate::default(),
            history: LossEstimate::assuming(PROOF, 0.05, TimeDelta::from_millis(10)),
            recoded: 0.0,
            taken: (PathReport::default(), now),
        }
    }

    /// Moves on to the newest report. What happened meanwhile is left out unless it `counts`.
    pub fn update(&mut self, now: Time, after: PathReport, counts: bool) {
        let (before, then) = self.taken;
        if now - then < TAKE_EVERY || after.counters == before.counters {
            return;
        }
        self.taken = (after, now);
        if counts {
            self.lately.update(before.counters, after.counters, now - then);
            self.history.update(before.counters, after.counters, now - then);
            let arrived = after.counters.arrived.saturating_sub(before.counters.arrived).max(1);
            let recoded = after.recoded.saturating_sub(before.recoded) as f64 / arrived as f64;
            self.recoded += (recoded.min(1.0) - self.recoded) / 4.0;
        }
    }

    /// Quick to rise and slow to fall.
    pub fn cautious_loss(&self) -> f64 {
        self.history.loss().max(self.lately.loss())
    }

    pub fn proven_loss(&self) -> Option<f64> {
        (self.lately.evidence() >= PROOF).then(|| self.lately.loss())
    }

    pub fn burst_left(&self) -> TimeDelta {
        self.history.burst_left()
    }

    pub fn recoded(&self) -> f64 {
        self.recoded
    }
}
