//! Tells a longer route from a queue, soon after congestion has begun and in spite of jitter.
//!
//! A queue of this sender's shrinks as soon as it sends less. So if the extra delay stays level on a full path,
//! the controller drains for a moment. A delay that is still level a round trip later is no such queue.

use hawser_wire::{TICK, TimeDelta};

use super::controller::{MIN_QUEUE, OVERFLOW_LOSS};
use crate::estimate::Interval;

/// The drain begins once the delay has been level for so many intervals.
pub const DRAIN_AFTER: usize = 5;
/// After the round trip, the drain has so many intervals to show. Each would take about 6 ms off a queue.
const DRAIN_SHOWS_WITHIN: usize = 3;

/// For how many intervals the least delay has stayed within [`MIN_QUEUE`] of one height.
#[derive(Clone, Copy, Debug, Default)]
pub struct Level(usize);

impl Level {
    /// Counts the newest of `intervals`, which are newest first. `is_full` says whether the path was full in the
    /// [`DRAIN_AFTER`] intervals from this age on. Otherwise a drain would not make it send less.
    pub fn count(
        self,
        intervals: impl Iterator<Item = Interval>,
        usual_loss: f64,
        is_full: impl FnOnce(usize) -> bool,
    ) -> Self {
        let mut queues: Option<(TimeDelta, TimeDelta)> = None;
        let (mut count, mut loss) = (0, 0.0);
        for Interval { queue, is_marked, loss: lost, .. } in intervals.take(self.0 + 1) {
            let (least, most) = queues.get_or_insert((queue, queue));
            (*least, *most) = (queue.min(*least), queue.max(*most));
            if queue <= MIN_QUEUE || *most - *least > MIN_QUEUE || is_marked {
                break;
            }
            (count, loss) = (count + 1, loss + lost);
        }
        // A queue that overflows is level too.
        let overflows = loss > (usual_loss + OVERFLOW_LOSS) * count as f64;
        let may_drain = count >= DRAIN_AFTER && !overflows && is_full(count - DRAIN_AFTER);
        Self(if may_drain { count } else { count.min(DRAIN_AFTER - 1) })
    }

    pub fn wants_drain(self) -> bool {
        self.0 >= DRAIN_AFTER
    }

    pub fn has_survived_drain(self, rtt: TimeDelta) -> bool {
        TICK * self.0 as u64 >= TICK * (DRAIN_AFTER + DRAIN_SHOWS_WITHIN) as u64 + rtt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a drain is wanted after these queues, in milliseconds, and whether they have survived one.
    fn verdict(queues: &[u64], loss: f64, is_full: bool) -> (bool, bool) {
        let interval =
            |&ms| Interval { queue: TimeDelta::from_millis(ms), loss, ..Interval::default() };
        let count = |level: Level, end| {
            level.count(queues[..=end].iter().rev().map(interval), 0.0, |_| is_full)
        };
        let level = (0..queues.len()).fold(Level::default(), count);
        (level.wants_drain(), level.has_survived_drain(TimeDelta::from_millis(40)))
    }

    #[test]
    fn only_a_delay_that_stays_level_through_a_drain_is_a_longer_route() {
        let jitter = [7, 9, 8, 7, 10, 8, 9, 7, 8, 9];
        assert_eq!(verdict(&jitter[..4], 0.0, true), (false, false));
        assert_eq!(verdict(&jitter[..9], 0.0, true), (true, false));
        assert_eq!(verdict(&jitter, 0.0, true), (true, true));
        assert_eq!(verdict(&[27, 29, 28, 27, 30, 28, 29, 23, 17, 11], 0.0, true), (false, false));
        assert_eq!(verdict(&jitter, 0.2, true), (false, false));
        assert_eq!(verdict(&jitter, 0.0, false), (false, false));
    }
}
