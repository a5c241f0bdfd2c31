//! Whether a stall explains a receiver's load.
//!
//! A nearly full thread has to shed to work off a stall, and that looks like an overload. But an overload goes on
//! adding to the wait, and a stall adds only in proportion to its length.

use hawser_wire::TimeDelta;

use super::load::{MEMORY, SLOW_WAIT, STALL_LASTS, intervals};

/// A stall explains a growth of so many times its length. What is shed counts as growth, although shedding saves only
/// about half of a packet's cost. And the senders have added repairs.
const GROWTH_OF_A_STALL: f64 = 3.0;
/// A thread that catches up before each stall only by shedding more than this share of its input is overloaded.
const ALLOWED_SHARE: f64 = 0.02;
/// So a stall explains nothing once it has shed so many seconds of input beyond that share.
const MAX_DEBT: f64 = 0.03;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Recovery {
    /// For how many more intervals it may last.
    left: u32,
    /// By how many more seconds the wait may grow.
    credit: f64,
    /// The last interval had a stall.
    has_stalled: bool,
    /// See [`MAX_DEBT`].
    debt: f64,
    /// The last stall began no recovery because of that debt, which is still too high.
    is_refused: bool,
    has_raised_alarm: bool,
}

impl Recovery {
    /// Takes in an interval in which the thread was at most so long `away` from its input, and in which the wait has
    /// `grown` by so many seconds. The last two say whether the interval before was behind, and whether this one is.
    pub fn end_interval(
        &mut self,
        away: TimeDelta,
        grown: f64,
        [was_behind, is_behind]: [bool; 2],
    ) {
        let has_stalled = away > SLOW_WAIT;
        // A thread that stalls in every interval shares its core, and that is part of its load.
        let had_stalled = std::mem::replace(&mut self.has_stalled, has_stalled);
        self.left = self.left.saturating_sub(1);
        if has_stalled && !had_stalled && !was_behind {
            self.is_refused = self.debt > MAX_DEBT;
            (self.left, self.credit) = (if self.is_refused { 0 } else { STALL_LASTS }, 0.0);
        } else if !has_stalled && !is_behind {
            // It has caught up, and only its busy share is still too high.
            self.left = self.left.min(intervals(MEMORY));
        }
        self.credit +=
            if has_stalled { GROWTH_OF_A_STALL * away.as_secs_f64() } else { 0.0 } - grown;
        if self.credit < 0.0 {
            self.left = 0;
        }
    }

    /// Takes in the `share` of its input that it has shed in that interval, although it could have been of use.
    pub fn count_shed(&mut self, share: f64, interval: TimeDelta) {
        let share = if self.is_on() || self.is_refused { share } else { 0.0 };
        let debt = self.debt + (share - ALLOWED_SHARE) * interval.as_secs_f64();
        self.debt = debt.clamp(0.0, 1.5 * MAX_DEBT);
        self.is_refused &= self.debt > MAX_DEBT;
        self.has_raised_alarm &= self.is_refused;
    }

    /// Says once that stalls come too often for the thread's load.
    pub fn take_alarm(&mut self) -> bool {
        !std::mem::replace(&mut self.has_raised_alarm, self.is_refused) && self.is_refused
    }

    pub fn is_on(&self) -> bool {
        self.left > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many intervals a recovery lasts. Each has so many milliseconds of a stall and of growth, and is behind
    /// or not. The last is repeated.
    fn lasts(history: &[(u64, f64, bool)]) -> usize {
        let (mut recovery, mut was_behind) = (Recovery::default(), false);
        let is_on = |&&(away, grown, is_behind): &&(u64, f64, bool)| {
            let behind = [std::mem::replace(&mut was_behind, is_behind), is_behind];
            recovery.end_interval(TimeDelta::from_millis(away), grown / 1e3, behind);
            recovery.is_on()
        };
        history.iter().chain([history.last().unwrap(); 40]).filter(is_on).count()
    }

    #[test]
    fn it_lasts_for_400_ms_or_until_100_ms_after_the_thread_has_caught_up() {
        assert_eq!(lasts(&[(30, 30.0, true), (0, 1.0, true)]), 16);
        assert_eq!(lasts(&[(30, 30.0, true), (0, -30.0, false), (0, 0.0, false)]), 5);
    }

    #[test]
    fn a_short_stall_does_not_hide_an_overload() {
        assert_eq!(lasts(&[(12, 12.0, false), (0, 13.0, true)]), 2);
    }

    #[test]
    fn a_stall_explains_nothing_of_a_thread_that_is_behind_already() {
        assert_eq!(lasts(&[(0, 5.0, true), (30, 30.0, true), (0, 0.0, true)]), 0);
    }

    #[test]
    fn only_a_further_stall_after_much_shedding_raises_the_alarm_and_only_once() {
        let mut recovery = Recovery::default();
        let mut stall = |share: f64, intervals: usize| {
            recovery.end_interval(TimeDelta::from_millis(45), 0.0, [false, true]);
            let answer = (recovery.is_on(), recovery.take_alarm());
            for _ in 0..intervals {
                recovery.end_interval(TimeDelta::ZERO, 0.0, [true; 2]);
                recovery.count_shed(share, TimeDelta::from_millis(25));
            }
            answer
        };
        let answers = [stall(0.5, 6), stall(0.5, 6), stall(0.0, 40), stall(0.0, 0)];
        assert_eq!(answers, [(true, false), (false, true), (false, false), (true, false)]);
    }

    #[test]
    fn stalls_in_every_interval_begin_only_one() {
        assert_eq!(lasts(&[(12, 0.0, false)]), 16);
    }
}
