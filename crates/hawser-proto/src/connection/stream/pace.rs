//! Whether a stream is fast enough to be paused.

use hawser_wire::{Time, TimeDelta};

/// Most of the cost of a stream with fewer packets a second is its control packets, which a pause does not stop.
pub const MIN_PAUSED_RATE: u64 = 100;
/// A stream may be ahead of that rate by this much, and still be slow.
const BURST: TimeDelta = TimeDelta::from_secs(1);
/// The same for being sparse. A fast stream is further ahead after one tick.
const SMALL_BURST: TimeDelta = TimeDelta::from_millis(150);

/// A leaky bucket of one stream's source packets.
#[derive(Debug, Default)]
pub struct Pace {
    /// When the bucket will be empty.
    empty_at: Time,
    is_paused: bool,
}

impl Pace {
    pub fn count(&mut self, now: Time, packets: u64) {
        let time = TimeDelta::from_secs(1) / MIN_PAUSED_RATE * packets.min(2 * MIN_PAUSED_RATE);
        self.empty_at = (self.empty_at.max(now) + time).min(now + BURST * 2);
    }

    pub fn is_slow(&self, now: Time) -> bool {
        self.empty_at - now <= BURST && !self.is_paused
    }

    /// Whether it is slow, and has had no burst either. A fast stream that has just begun still counts as slow.
    pub fn is_sparse(&self, now: Time) -> bool {
        self.empty_at - now <= SMALL_BURST && !self.is_paused
    }

    /// Says whether this end has paused the stream's priority. A fast stream is then paused for as long as
    /// that lasts, since its packets can no longer be counted.
    pub fn update(&mut self, now: Time, priority_is_paused: bool) {
        self.is_paused = priority_is_paused && !self.is_slow(now);
    }

    /// Whether this end has paused it.
    pub fn is_paused(&self) -> bool {
        self.is_paused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many milliseconds a stream of a paused priority is paused, if it has `packets` every `period`.
    fn paused_after(packets: u64, period: usize) -> Option<u64> {
        let mut pace = Pace::default();
        (0..10_000).step_by(period).find(|&millis| {
            let now = Time::default() + TimeDelta::from_millis(millis);
            pace.count(now, packets);
            pace.update(now, true);
            pace.is_paused()
        })
    }

    #[test]
    fn a_stream_is_paused_once_it_is_fast_and_never_while_it_is_slow() {
        assert_eq!(paused_after(1, 10), None);
        assert_eq!(paused_after(99, 1_000), None);
        assert_eq!(paused_after(2, 1), Some(52));
    }

    #[test]
    fn a_pause_lasts_until_its_priority_is_resumed() {
        let (mut pace, later) = (Pace::default(), Time::default() + TimeDelta::from_secs(60));
        pace.count(Time::default(), 1_000);
        for (now, is_paused) in [(Time::default(), true), (later, true), (later, false)] {
            pace.update(now, is_paused);
            assert_eq!(pace.is_paused(), is_paused);
        }
    }
}
