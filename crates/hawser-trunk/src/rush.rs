//! Whether many of a thread's connections are looking for their peers at once, which is a *rush*.
//!
//! One connection that looks for its peer sends hundreds of datagrams a second, so that it resumes within 500 ms.
//! Thousands that did so together would make every answer late, and would then never stop. So the thread of an end
//! or of a relay has a budget of connections that may hurry. Beyond it, the thread tells all of them to pace their calls.
//!
//! It counts connections, and does not wait for its load to rise. By then its own answers would be too late to help.
//! `journal/decisions/paced-recovery.md` has the measurements.

use hawser_wire::{ConnectionId, Time, TimeDelta};
use rustc_hash::FxHashSet;

/// So many connections may hurry within one period. Together they take about a third of a core at each hop.
const BUDGET: usize = 64;
/// The same for a thread that is late for its input already.
const LATE_BUDGET: usize = 2;
const PERIOD: TimeDelta = TimeDelta::from_secs(1);
/// A rush lasts this long after the budget was last exceeded, since paced calls are far apart.
const LASTS: TimeDelta = TimeDelta::from_secs(2);

/// One thread's count of the connections that look for their peers.
#[derive(Debug, Default)]
pub struct Rush {
    /// Each counts once, so that no single token can begin a rush.
    callers: FxHashSet<ConnectionId>,
    counted_since: Time,
    until: Time,
}

impl Rush {
    /// Counts a connection that is looking for its peer.
    pub fn count(&mut self, now: Time, connection: ConnectionId, is_late: bool) {
        if now - self.counted_since > PERIOD || self.callers.len() > BUDGET {
            self.callers.clear();
            self.counted_since = now;
        }
        self.callers.insert(connection);
        if self.callers.len() > if is_late { LATE_BUDGET } else { BUDGET } {
            self.until = now + LASTS;
        }
    }

    /// Whether its connections should pace their calls.
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last millisecond of the rush, if so many connections call in turn, one at each interval, for ten seconds.
    fn ends_at(connections: u64, interval_ms: usize) -> Option<u64> {
        let (mut rush, at) = (Rush::default(), |ms| Time::default() + TimeDelta::from_millis(ms));
        for (call, millis) in (0..).zip((0..10_000).step_by(interval_ms)) {
            rush.count(at(millis), ConnectionId((call % connections) as u32), false);
        }
        (0..20_000).rfind(|&millis| rush.is_on(at(millis)))
    }

    #[test]
    fn it_needs_many_connections_in_a_short_time_and_then_ends() {
        assert_eq!([ends_at(64, 1), ends_at(4_000, 20)], [None; 2]);
        assert!((11_900..12_000).contains(&ends_at(65, 1).unwrap()));
    }
}
