//! The rate at which streams of low priority may send beside more urgent ones.
//!
//! The [congestion controller](super::controller) is patient, because a delay may be no queue, and
//! sending less would then only lose messages. Meanwhile an upload keeps a short queue full, and that
//! queue drops the commands too. So low priority is *lower effort* (RFC 6297): it gives way at the
//! first sign of a queue, whatever the cause and whatever the policy. See `journal/decisions/urgency.md`.
//!
//! It never gives way far below the controller's rate. But that rate runs up to the configured one while this limit keeps
//! the queue away. So if the link has been full at far less than the configured rate, its [`Capacity`] counts instead.
//! With no configured rate and no such measurement, the limit stays a little above what the link has carried.

use hawser_wire::{Rate, TICK, TimeDelta};

use super::controller::{BACKOFF, DELAY_NOISE, DRAIN_TIME, MIN_QUEUE, OVERFLOW_LOSS};
use super::history::{History, MEDIUM_FILTER};

/// After a queue, the limit is [`BACKOFF`] of the delivery rate. It is back at that rate after this
/// time, on the curve of CUBIC (RFC 9438).
const RECOVERY: TimeDelta = TimeDelta::from_millis(600);

/// A configured rate is believed once the path has delivered this share of it.
const BELIEVED_SHARE: f64 = 0.5;
/// A measured capacity grows by this share in each interval, or jitter could hold the streams to it for good.
const CAPACITY_GROWTH: f64 = 0.001;
/// It is forgotten once the limit has grown to so many times as much, with no queue.
const OUTGROWN: f64 = 1.5;
/// In a slow start, a link is believed to have so many times its best delivery, and at least this rate.
const START_GROWTH: f64 = 1.3;
const START_RATE: f64 = 2e6;

/// What a link has carried when it was full, if it has never come near its configured rate.
#[derive(Debug, Default)]
struct Capacity {
    rate: Option<f64>,
    /// The highest delivery rate of any interval.
    best_rate: f64,
}

/// All rates are in bits a second.
#[derive(Debug, Default)]
pub struct LowerEffort {
    /// The delivery rate at the last interval with a queue.
    queued_at_rate: Option<f64>,
    /// For how long the limit has been in use since then. A silence proves no higher rate (RFC 9438, section 5.8).
    used_for: TimeDelta,
    limit: f64,
    capacity: Capacity,
    pub starts_slowly: bool,
}

impl LowerEffort {
    /// Makes it believe nothing of the `ceiling`. Returns the first limit.
    pub fn start_slowly(&mut self, ceiling: Rate) -> Rate {
        self.starts_slowly = true;
        self.limit = self.believed(ceiling.0 as f64);
        Rate(self.limit as u64)
    }

    /// Call it before [`Self::update`]. `is_full` is the controller's verdict on the link.
    pub fn measure_capacity(&mut self, history: &History, is_full: bool, configured: Rate) {
        let (Capacity { rate, best_rate }, delivered) =
            (&mut self.capacity, history.last().delivery_rate);
        *best_rate = best_rate.max(delivered);
        // A link that has carried much more is only in a dip.
        let is_at_best = delivered > *best_rate * BACKOFF * BACKOFF;
        if !is_full {
            rate.take_if(|rate| self.limit > *rate * OUTGROWN);
        } else if is_at_best && *best_rate < configured.0 as f64 * BELIEVED_SHARE {
            let highest = history.highest_rate(MEDIUM_FILTER + 1);
            *rate = Some(highest);
            if self.limit > highest * OUTGROWN {
                (self.queued_at_rate, self.used_for) = (Some(highest), TimeDelta::ZERO);
            }
        }
        *rate = rate.map(|rate| rate.max(delivered) * (1.0 + CAPACITY_GROWTH));
    }

    /// As much of the controller's `rate` as the link is believed to have.
    pub fn believed(&self, rate: f64) -> f64 {
        let proven = (self.capacity.best_rate * START_GROWTH).max(START_RATE);
        self.capacity.rate.or(self.starts_slowly.then_some(proven)).map_or(rate, |it| it.min(rate))
    }

    /// Returns the limit, if there is one. `rate` is the controller's, `loss` the path's usual loss rate, and
    /// `slack` that of the most urgent stream.
    pub fn update(
        &mut self,
        history: &History,
        (rate, loss, slack): (Rate, f64, TimeDelta),
    ) -> Option<Rate> {
        let interval = history.last();
        // The highest counts, so that a short stall does not lower the limit for long.
        let delivered = history.highest_rate(MEDIUM_FILTER);
        // A short queue drops packets before it can stand. Those drops soon become the usual loss.
        let overflows = interval.loss > loss.min(OVERFLOW_LOSS) + OVERFLOW_LOSS;
        // Jitter spreads the delays, and a full queue does not.
        let is_flat = interval.peak_queue - interval.queue < interval.queue / 8;
        let is_full = overflows || (is_flat && interval.loss > 0.0);
        if interval.queue
            > if is_full { DELAY_NOISE } else { (slack / 4).clamp(DELAY_NOISE, MIN_QUEUE) }
        {
            if self.starts_slowly && delivered * 2.0 > self.limit {
                self.capacity.rate.get_or_insert(delivered);
            }
            (self.queued_at_rate, self.used_for) = (Some(delivered), TimeDelta::ZERO);
        } else if delivered * 2.0 > self.limit {
            self.used_for = self.used_for + TICK;
        }

        // Jitter or other traffic does not end when this sender gives way, and what an application happened
        // to send is not the capacity. So a much lower rate is left to the controller.
        let least = self.believed(rate.0 as f64) * BACKOFF * BACKOFF;
        let progress = self.used_for.as_secs_f64() / RECOVERY.as_secs_f64();
        let wanted = match self.queued_at_rate {
            _ if self.starts_slowly && self.capacity.rate.is_none() => self.believed(rate.0 as f64),
            Some(delivered) => delivered * (1.0 + (1.0 - BACKOFF) * (progress - 1.0).powi(3)),
            None => least + (rate.0 as f64 - least) * progress,
        };
        let drain = 1.0 - interval.queue.as_secs_f64() / DRAIN_TIME.as_secs_f64();
        self.limit = (wanted * drain).max(least * drain.max(BACKOFF));
        Some(Rate(self.limit as u64)).filter(|&limit| limit < rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::Interval;

    /// What is believed of 100 Mbit/s after so many intervals, each with this delivery rate and full or not.
    fn believed_mbit(intervals: &[(usize, f64, bool)]) -> f64 {
        let mut history = History::default();
        let (mut limiter, rate) = (LowerEffort::default(), Rate(100_000_000));
        for &(count, mbit, is_full) in intervals {
            let interval = Interval { delivery_rate: mbit * 1e6, ..Interval::default() };
            for _ in 0..count {
                limiter.measure_capacity(history.push(interval), is_full, rate);
                limiter.update(&history, (rate, 0.0, TICK));
            }
        }
        (limiter.believed(100e6) / 1e6).round()
    }

    #[test]
    fn a_link_that_was_full_at_its_best_is_believed_to_have_no_more_until_it_shows_more() {
        assert_eq!(believed_mbit(&[(5, 10.0, true)]), 10.0);
        assert_eq!(believed_mbit(&[(5, 60.0, true)]), 100.0);
        assert_eq!(believed_mbit(&[(5, 30.0, false), (20, 10.0, true)]), 100.0);
        // A silence proves nothing, and a limit that grows with no queue does.
        assert_eq!(believed_mbit(&[(5, 10.0, true), (200, 0.1, false)]), 12.0);
        assert_eq!(believed_mbit(&[(5, 10.0, true), (200, 10.0, false)]), 100.0);
    }

    #[test]
    fn it_gives_way_at_once_but_not_without_end_and_returns_when_the_queue_is_gone() {
        let mut history = History::default();
        let (mut limiter, mut mbit) = (LowerEffort::default(), 10);
        let mut after = |intervals, queue_ms| {
            for _ in 0..intervals {
                let (queue, delivery_rate) = (TimeDelta::from_millis(queue_ms), mbit as f64 * 1e6);
                let interval =
                    Interval { queue, peak_queue: queue * 2, delivery_rate, ..Interval::default() };
                let limit = limiter.update(history.push(interval), (Rate(10_000_000), 0.0, TICK));
                mbit = limit.map_or(10, |limit| (limit.0 / 1_000_000).min(10));
            }
            mbit
        };
        assert_eq!([after(50, 2), after(1, 4), after(500, 4), after(100, 0)], [10, 7, 6, 10]);
    }
}
