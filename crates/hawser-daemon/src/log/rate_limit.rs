//! A token bucket for log lines.

use hawser_proto::{Time, TimeDelta};

/// Allows a burst of lines, and after that one line for each `interval`.
pub(crate) struct RateLimit {
    interval: TimeDelta,
    burst: TimeDelta,
    /// When the bucket will be full again.
    full_at: Time,
}

impl RateLimit {
    pub fn new(burst: u64, interval: TimeDelta) -> Self {
        Self { interval, burst: interval * burst, full_at: Time::default() }
    }

    /// Takes a token, if there is one.
    pub fn allows(&mut self, now: Time) -> bool {
        let full_at = self.full_at.max(now) + self.interval;
        let allowed = full_at <= now + self.burst;
        if allowed {
            self.full_at = full_at;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_the_burst_and_then_the_rate_and_a_pause_restores_the_burst() {
        let mut limit = RateLimit::new(10, TimeDelta::from_secs(1));
        let mut allowed_at = |second| {
            let now = Time::default() + TimeDelta::from_secs(second);
            (0..100).filter(|_| limit.allows(now)).count()
        };
        assert_eq!([5, 6, 8, 1_000].map(&mut allowed_at), [10, 1, 2, 10]);
    }
}
