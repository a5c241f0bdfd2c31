//! Each stream's share of the lines of the whole process.
//!
//! A limit for each stream does not bound the log: in an overload, a thousand streams all stay within theirs. So the
//! streams that have written lately divide one budget evenly. journal/decisions/log-budget.md has the measurements.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hawser_proto::{Time, TimeDelta};

/// The process may write one line in this time, and save that up for [`BURST`]. That makes 6,000 lines in 30 s, where
/// journald by default allows a service 10,000.
const LINE: TimeDelta = TimeDelta::from_millis(10);
const BURST: TimeDelta = TimeDelta::from_secs(30);
/// More streams do not make a share smaller, so that each still gets a line every 10 s.
const MOST_SHARES: u64 = 1_000;

/// What the streams of a process have in common.
#[derive(Default)]
pub(super) struct Budget {
    /// How many buckets are not full.
    users: AtomicU64,
}

/// A token bucket that fills more slowly the more streams use theirs.
pub(super) struct Share {
    budget: Arc<Budget>,
    /// When it will be full again, unless it is.
    full_at: Option<Time>,
}

impl Share {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, full_at: None }
    }

    pub fn is_in_use(&self) -> bool {
        self.full_at.is_some()
    }

    /// Whether any of it is left. Call this periodically, so that the others learn when it is no longer in use.
    pub fn has_room(&mut self, now: Time) -> bool {
        if self.full_at.take_if(|full_at| *full_at <= now).is_some() {
            self.budget.users.fetch_sub(1, Relaxed);
        }
        self.full_at.is_none_or(|full_at| full_at < now + BURST)
    }

    /// Pays for one line. A summary of several lines may overdraw the bucket.
    pub fn spend(&mut self, now: Time) {
        if self.full_at.is_none() {
            self.budget.users.fetch_add(1, Relaxed);
        }
        self.full_at = Some(self.full_at.unwrap_or(now).max(now) + self.interval());
    }

    /// The time in which it earns one line.
    pub fn interval(&self) -> TimeDelta {
        LINE * self.budget.users.load(Relaxed).min(MOST_SHARES)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.users.fetch_sub(self.full_at.is_some().into(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each writes as much as it may, every 10 ms. Gives the lines of each.
    fn flood(shares: &mut [Share], seconds: std::ops::Range<u64>) -> Vec<u64> {
        let mut lines = vec![0; shares.len()];
        for now in (100 * seconds.start..100 * seconds.end).map(|it| Time::default() + LINE * it) {
            for (share, lines) in shares.iter_mut().zip(&mut lines) {
                if share.has_room(now) {
                    share.spend(now);
                    *lines += 1;
                }
            }
        }
        lines
    }

    #[test]
    fn streams_divide_one_budget_evenly_and_quiet_ones_leave_theirs() {
        let budget = Arc::default();
        let mut shares = Vec::from_iter((0..1_000).map(|_| Share::new(Arc::clone(&budget))));
        assert!(flood(&mut shares, 0..30).iter().sum::<u64>() <= 7_000);
        assert_eq!(flood(&mut shares, 30..130), [10; 1_000]);
        let later = Time::default() + TimeDelta::from_secs(200);
        assert!(shares.iter_mut().all(|share| share.has_room(later)));
        assert_eq!(flood(&mut shares[..1], 200..210), [1_000]);
    }
}
