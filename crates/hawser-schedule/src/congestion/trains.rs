//! Finds out from packet trains that congestion is over.
//!
//! The controller's limits regrow slowly, because only a queue would show that they are too high. But
//! packets that leave back to back also measure the bottleneck, with no queue that lasts: it is at least as
//! fast as they arrive (Keshav, 1991). See `journal/runs/swarm.md`.

use super::controller::{DELAY_NOISE, MIN_QUEUE};
use super::history::{History, MEDIUM_FILTER};

/// Two rates within this factor of each other may be of the same bottleneck.
const SAME_BOTTLENECK: f64 = 2.0;
/// Jitter hides whether the delay varies because the cell is shared. So with jitter, this many of the recent
/// intervals must have a train that is faster by this factor.
const JITTER_TRAINS: usize = 2;
const JITTER_FACTOR: f64 = 3.0;

/// All rates are in bits a second.
#[derive(Debug, Default)]
pub struct Trains {
    /// The delivery rate at the last queue, and at the last that was declared to be over, without jitter and with it.
    /// A mistake in jitter must not bar the better proof.
    queued_at_rate: Option<f64>,
    dismissed_rates: [Option<f64>; 2],
}

impl Trains {
    /// Returns whether the path has become much faster than it was at its last queue.
    pub fn update(&mut self, history: &History) -> bool {
        let recent = || history.newest(MEDIUM_FILTER);
        if history.last().queue > MIN_QUEUE {
            self.queued_at_rate = Some(history.highest_rate(MEDIUM_FILTER));
        }
        let Some(rate) = self.queued_at_rate else { return false };
        // A token bucket lets a short train through at any speed. Its queue then returns at the same rate.
        let is_same = |other: f64| rate.max(other) < rate.min(other) * SAME_BOTTLENECK;
        // In a shared cell a train is fast too, while the others are silent. But the delay varies there.
        let is_faster = recent().all(|it| it.peak_queue <= DELAY_NOISE)
            && recent().any(|it| it.train_rate > rate * SAME_BOTTLENECK);
        let is_far_faster = recent().all(|it| it.queue <= MIN_QUEUE)
            && recent().filter(|it| it.train_rate > rate * JITTER_FACTOR).count() >= JITTER_TRAINS;
        let [dismissed, dismissed_in_jitter] = &mut self.dismissed_rates;
        let proof = if is_faster { dismissed } else { dismissed_in_jitter };
        let is_over = (is_faster || is_far_faster) && !proof.is_some_and(is_same);
        if is_over {
            *proof = self.queued_at_rate.take();
        }
        is_over
    }

    /// The most that the bottleneck which caused the last queue may carry, for as long as trains still wait in it.
    pub fn bottleneck(&self, history: &History) -> Option<f64> {
        let recent = || history.newest(MEDIUM_FILTER);
        let rate = self.queued_at_rate?;
        let waits = recent().filter(|it| it.train_rate > 0.0 && it.peak_queue > MIN_QUEUE).count();
        (waits * 2 > recent().count())
            .then(|| recent().map(|it| it.train_rate).fold(rate, f64::max) * SAME_BOTTLENECK)
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::TimeDelta;

    use super::*;
    use crate::estimate::Interval;

    #[test]
    fn with_jitter_only_far_faster_trains_end_congestion() {
        let is_over = |train_rate| {
            let (mut trains, queue) = (Trains::default(), TimeDelta::from_millis(10));
            let mut history = History::default();
            let queued = Interval { queue, delivery_rate: 10.0, ..Interval::default() };
            let clear = Interval { peak_queue: queue, train_rate, ..Interval::default() };
            [queued].into_iter().chain([clear; 20]).any(|it| trains.update(history.push(it)))
        };
        assert_eq!([25.0, 35.0].map(is_over), [false, true]);
    }

    #[test]
    fn fast_trains_end_congestion_but_not_twice_at_the_same_rate() {
        let mut trains = Trains::default();
        let mut is_over = |delivery_rate, train_rate| {
            let queue = TimeDelta::from_millis(10);
            let mut history = History::default();
            let queued =
                Interval { queue, peak_queue: queue, delivery_rate, ..Interval::default() };
            let clear = Interval { train_rate, ..Interval::default() };
            [queued].into_iter().chain([clear; 20]).any(|it| trains.update(history.push(it)))
        };
        let episodes = [(10.0, 15.0), (10.0, 100.0), (11.0, 100.0), (2.0, 100.0)];
        assert_eq!(episodes.map(|(slow, fast)| is_over(slow, fast)), [false, true, false, true]);
    }
}
