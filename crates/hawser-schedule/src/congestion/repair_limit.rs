//! The rate up to which repairs may fill a path.
//!
//! Repairs are optional, so they must never build the queue that makes sources late. They go only a
//! little beyond a rate that the path has been seen to carry. After congestion they try a higher rate
//! only as quickly as that is worth the risk. See `journal/decisions/worse-than-copies.md`.

use hawser_wire::TimeDelta;

use super::controller::{BACKOFF, MIN_CAPACITY, SLOW_GROWTH};

/// Repairs may exceed the proven rate by this factor.
pub const UNPROVEN_FACTOR: f64 = 1.3;
/// The limit grows by [`MIN_CAPACITY`] in a second, which is the same for all who share a link, but no faster
/// than the capacity does. The first attempt adds a share of the limit, this many times the loss rate: the
/// congestion may be over, and a path that loses more has more need of repairs.
const GROWTH_PER_LOSS: f64 = 8.0;
/// After the first attempt, it grows by at most this share in a second while it is just below the rate that
/// failed last. That takes over five seconds, however slow the path is. To be this slow at every rate costs
/// a busy host's path its repairs: see `journal/bugs/fixed/F3-low-rate-is-tried-again-quickly.md`.
const GROWTH_NEAR_FAILURE: f64 = 0.03;
/// Congestion that returns after this long is new, and ends the first attempt.
const RELAPSE_AFTER: TimeDelta = TimeDelta::from_millis(200);
/// Sources are not held to the limit. It is out of date once they deliver this many times as much.
const OUT_OF_DATE: f64 = 2.0;

/// Rates are in bits a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepairLimit {
    /// The highest rate that has been sent with no queue, since the last congestion.
    proven: f64,
    backoff: Option<Backoff>,
}

/// What is remembered of congestion.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    limit: f64,
    /// The delivery rate of the last congested interval.
    failed: f64,
    /// The time for which the limit has grown.
    grown_for: TimeDelta,
    is_first_attempt: bool,
}

impl RepairLimit {
    /// `least` is the rate that needs no proof.
    pub fn rate(&self, least: f64) -> f64 {
        let unproven = (self.proven * UNPROVEN_FACTOR).max(least);
        self.backoff.map_or(unproven, |backoff| backoff.limit.min(unproven))
    }

    pub fn proven(&self) -> f64 {
        self.proven
    }

    /// Whether congestion holds it below `rate`.
    pub fn is_below(&self, rate: f64) -> bool {
        self.backoff.is_some_and(|backoff| backoff.limit < rate)
    }

    pub fn forget_congestion(&mut self) {
        self.backoff = None;
    }

    /// Call it after each congested interval.
    pub fn lower_to(&mut self, delivery_rate: f64) {
        let limit = (delivery_rate * BACKOFF).min(self.backoff.map_or(f64::MAX, |it| it.limit));
        let is_first_attempt =
            self.backoff.is_none_or(|it| it.is_first_attempt && it.grown_for <= RELAPSE_AFTER);
        let (failed, grown_for) = (delivery_rate, TimeDelta::ZERO);
        self.backoff = Some(Backoff { limit, failed, grown_for, is_first_attempt });
        self.proven = self.proven.min(limit);
    }

    /// Call it after each interval with no queue. `recent` is the mean delivery rate of the last few.
    pub fn grow(&mut self, elapsed: TimeDelta, recent: f64, loss: f64) {
        self.proven = self.proven.max(recent * (1.0 + loss));
        self.backoff.take_if(|backoff| recent > backoff.limit * OUT_OF_DATE);
        if let Some(Backoff { limit, failed, grown_for, is_first_attempt }) = &mut self.backoff {
            let is_near_failure =
                !*is_first_attempt && (*failed * BACKOFF..*failed).contains(limit);
            let fastest = if is_near_failure { GROWTH_NEAR_FAILURE } else { SLOW_GROWTH };
            let slow = (MIN_CAPACITY / *limit).min(fastest);
            let growth = slow + if *is_first_attempt { GROWTH_PER_LOSS * loss } else { 0.0 };
            *limit *= 1.0 + growth * elapsed.as_secs_f64();
            *grown_for = *grown_for + elapsed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds until the limit is back at `rate`, on a path that loses 5% and delivers up to the limit.
    fn seconds_to_recover(limit: &mut RepairLimit, rate: f64) -> f64 {
        let mut intervals = 0.0;
        while limit.rate(1.0) < rate {
            limit.grow(TimeDelta::from_millis(20), limit.rate(1.0), 0.05);
            intervals += 1.0;
        }
        intervals * 0.02
    }

    #[test]
    fn a_rate_that_has_failed_twice_is_approached_slowly() {
        for rate in [100e6, 20e6, 10e6, 5e6, 1e6, 100.0] {
            let mut limit = RepairLimit::default();
            limit.grow(TimeDelta::ZERO, rate / 2.0, 0.0);
            assert_eq!(limit.rate(1.0), 0.65 * rate);
            let [first, second] = [(); 2].map(|()| {
                limit.lower_to(rate);
                seconds_to_recover(&mut limit, rate)
            });
            assert!(first < 0.5 && second > 5.0, "{rate} bit/s: {first} s, and then {second} s");
        }
    }
}
