//! The rate at which streams of low priority may send beside more urgent ones.
//!
//! The [congestion controller](super::congestion) is patient, because a delay may be no queue, and
//! sending less would then only lose messages. Meanwhile an upload keeps a short queue full, and that
//! queue drops the commands too. So low priority is *lower effort* (RFC 6297): it gives way at the
//! first sign of a queue, whatever the cause and whatever the policy. See `journal/urgency.md`.

use super::congestion::{BACKOFF, DELAY_NOISE, DRAIN_TIME, MIN_QUEUE, OVERFLOW_LOSS};
use super::delay::Interval;
use super::recent::Recent;
use crate::{Rate, TICK, TimeDelta};

/// After a queue, the limit is [`BACKOFF`] of the delivery rate. It is back at that rate after this
/// time, on the curve of CUBIC (RFC 9438).
const RECOVERY: TimeDelta = TimeDelta::from_millis(600);

/// All rates are in bits a second.
#[derive(Debug, Default)]
pub struct LowerEffort {
    delivery_rates: Recent<f64>,
    /// The delivery rate at the last interval with a queue.
    queued_at_rate: Option<f64>,
    /// For how long the limit has been in use since then. A silence proves no higher rate (RFC 9438, section 5.8).
    used_for: TimeDelta,
    limit: f64,
}

impl LowerEffort {
    /// Returns the limit, if there is one. `rate` is the controller's, `loss` the path's usual loss rate, and
    /// `slack` that of the most urgent stream.
    pub fn handle_interval(
        &mut self,
        interval: Interval,
        (rate, loss, slack): (Rate, f64, TimeDelta),
    ) -> Option<Rate> {
        self.delivery_rates.push(interval.delivery_rate);
        // The highest counts, so that a short stall does not lower the limit for long.
        let delivered = self.delivery_rates.newest(usize::MAX).fold(0.0, f64::max);
        // A short queue drops packets before it can stand. Those drops soon become the usual loss.
        let overflows = interval.loss > loss.min(OVERFLOW_LOSS) + OVERFLOW_LOSS;
        // Jitter spreads the delays, and a full queue does not.
        let is_flat = interval.peak_queue - interval.queue < interval.queue / 8;
        let is_full = overflows || (is_flat && interval.loss > 0.0);
        if interval.queue
            > if is_full { DELAY_NOISE } else { (slack / 4).clamp(DELAY_NOISE, MIN_QUEUE) }
        {
            (self.queued_at_rate, self.used_for) = (Some(delivered), TimeDelta::ZERO);
        } else if delivered * 2.0 > self.limit {
            self.used_for = self.used_for + TICK;
        }

        // Jitter or other traffic does not end when this sender gives way, and what an application happened
        // to send is not the capacity. So a much lower rate is left to the controller.
        let least = rate.0 as f64 * BACKOFF * BACKOFF;
        let progress = self.used_for.as_secs_f64() / RECOVERY.as_secs_f64();
        let wanted = match self.queued_at_rate {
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

    #[test]
    fn it_gives_way_at_once_but_not_without_end_and_returns_when_the_queue_is_gone() {
        let (mut limiter, mut mbit) = (LowerEffort::default(), 10);
        let mut after = |intervals, queue_ms| {
            for _ in 0..intervals {
                let (queue, delivery_rate) = (TimeDelta::from_millis(queue_ms), mbit as f64 * 1e6);
                let interval =
                    Interval { queue, peak_queue: queue * 2, delivery_rate, ..Interval::default() };
                let limit = limiter.handle_interval(interval, (Rate(10_000_000), 0.0, TICK));
                mbit = limit.map_or(10, |limit| (limit.0 / 1_000_000).min(10));
            }
            mbit
        };
        assert_eq!([after(50, 2), after(1, 4), after(500, 4), after(100, 0)], [10, 7, 6, 10]);
    }
}
