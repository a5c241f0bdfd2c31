//! A limit on the pacing rate, for a link whose queue is too short to be seen.
//!
//! If the configured rate is far too high, a long message leaves in one burst, and a short queue drops its end.
//! The burst is over within one arrival sample, which is its first packet, so no report shows a queue. What shows
//! is lasting loss, and [packet trains](super::trains) that arrive far slower than the configured rate.
//!
//! The limit is the rate of those trains, and is always above what the path delivers. So it spreads the bursts,
//! and does little harm if the losses have another cause.

use super::history::{History, LOSS_FILTER};
use crate::allocate::SPARE_CAPACITY;

/// Loss lasts if so many of the last [`LOSS_FILTER`] intervals lose over this share. Radios lose far less.
const LOSSY_INTERVALS: usize = 4;
const HEAVY_LOSS: f64 = 0.25;
/// The rate of an interval with four full packets. Any queue holds that many. A path that passes less has
/// another fault, such as a small MTU, and its few short packets say nothing of its rate.
pub const LEAST_BURST: f64 = 2_400_000.0;
/// Trains are slow if they arrive at under this share of the configured rate. They understate a link's rate
/// by up to a half.
const SLOW_TRAINS: f64 = 0.25;

/// Rates are in bits a second.
#[derive(Debug, Default)]
pub struct TrainLimit {
    limit: Option<f64>,
}

impl TrainLimit {
    /// No queue would warn that the limit is too high. So it does not grow with time, but only with what
    /// the link is seen to carry.
    pub fn update(&mut self, history: &History, ceiling: f64) {
        let count = history.fresh_of(LOSS_FILTER);
        let loss_lasts = history.lossy(count, HEAVY_LOSS) >= LOSSY_INTERVALS;
        if !loss_lasts && self.limit.is_none() {
            return;
        }
        let trains = history.newest(count).map(|it| it.train_rate).fold(0.0, f64::max);
        let delivered = history.highest_rate(count);
        let (needed, overflows) =
            (delivered * SPARE_CAPACITY, loss_lasts && delivered > LEAST_BURST);
        let limit = if overflows && trains > needed {
            Some(trains)
        } else {
            self.limit.map(|limit| limit.max(trains).max(needed))
        };
        self.limit = limit.filter(|&limit| limit < ceiling * SLOW_TRAINS);
    }

    pub fn is_set(&self) -> bool {
        self.limit.is_some()
    }

    pub fn apply(&self, rate: f64) -> f64 {
        self.limit.map_or(rate, |limit| limit.min(rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::Interval;

    #[test]
    fn lasting_loss_and_slow_trains_set_a_limit_that_only_a_faster_link_lifts() {
        let (mut limit, mut history) = (TrainLimit::default(), History::default());
        let mut rate_after = |count, loss, delivery_rate, train_rate| {
            let interval = Interval { loss, delivery_rate, train_rate, ..Interval::default() };
            (0..count).for_each(|_| limit.update(history.push(interval), 1e9));
            limit.apply(1e9) / 1e6
        };
        assert_eq!(rate_after(50, 0.5, 10e6, 500e6), 1_000.0);
        assert_eq!(rate_after(50, 0.05, 0.2e6, 500e6), 1_000.0);
        assert_eq!(rate_after(50, 0.5, 0.2e6, 2e6), 1_000.0);
        assert_eq!(rate_after(50, 0.05, 0.2e6, 2e6), 1_000.0);
        assert_eq!(rate_after(50, 0.05, 10e6, 40e6), 1_000.0);
        assert_eq!(rate_after(3, 0.5, 10e6, 40e6), 1_000.0);
        assert_eq!(rate_after(1, 0.5, 10e6, 40e6), 40.0);
        assert_eq!(rate_after(5_000, 0.0, 10e6, 0.0), 40.0);
        assert_eq!(rate_after(1, 0.0, 40e6, 0.0), 60.0);
        assert_eq!(rate_after(1, 0.0, 10e6, 80e6), 80.0);
        assert_eq!(rate_after(1, 0.0, 10e6, 500e6), 1_000.0);
    }
}
