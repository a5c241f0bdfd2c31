//! Whether a thread has been too late for its input for most of the time, which its operator must be told.
//!
//! A pause raises the alarm too. But a thread with one peer may have nothing to pause. And one that has little of its
//! core catches up again and again by shedding, so it is never behind for long without a break.

use hawser_wire::TimeDelta;

/// The alarm comes when it has been too late for so much longer than it has kept up.
const ALARM_AFTER: TimeDelta = TimeDelta::from_millis(400);
/// One interval counts for no more than this, so that one stall is not enough.
const LONGEST_INTERVAL: TimeDelta = TimeDelta::from_millis(150);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Strain {
    /// See [`ALARM_AFTER`].
    excess: TimeDelta,
    has_raised_alarm: bool,
}

impl Strain {
    pub fn end_interval(&mut self, interval: TimeDelta, was_too_late: bool) {
        self.excess = if was_too_late {
            (self.excess + interval.min(LONGEST_INTERVAL)).min(ALARM_AFTER)
        } else {
            self.excess - interval
        };
        self.has_raised_alarm &= self.excess > TimeDelta::ZERO;
    }

    /// Says so once, and again only after the thread has recovered.
    pub fn take_alarm(&mut self) -> bool {
        self.excess == ALARM_AFTER && !std::mem::replace(&mut self.has_raised_alarm, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After which intervals the alarm comes. Each has its milliseconds, and was too late or not.
    fn alarms(history: &[(u64, bool)]) -> Vec<usize> {
        let mut strain = Strain::default();
        let raises = |&index: &usize| {
            strain.end_interval(TimeDelta::from_millis(history[index].0), history[index].1);
            strain.take_alarm()
        };
        (0..history.len()).filter(raises).collect()
    }

    #[test]
    fn long_stalls_with_time_between_them_raise_no_alarm() {
        assert_eq!(alarms(&[(5_000, true), (200, false)].repeat(10)), [0; 0]);
    }

    #[test]
    fn short_breaks_neither_prevent_the_alarm_nor_repeat_it() {
        let overload = [(100, true), (100, true), (25, false)].repeat(10);
        assert_eq!(alarms(&[&overload[..], &[(600, false)], &overload].concat()), [6, 37]);
    }
}
