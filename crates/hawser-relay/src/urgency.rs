//! How much of a connection an overloaded relay treats as urgent.
//!
//! The ends say which streams are urgent, and a relay cannot check that. So every end has the same
//! small allowance, whatever its token. One that exceeds it counts for a while as if it had no urgent stream.
//! A false claim therefore gains nothing that an honest crane's commands do not get too.

use hawser_wire::format::hop::{LEAST_URGENT_BYTES, URGENT_RATE};
use hawser_wire::pacer::Pacer;
use hawser_wire::{Time, TimeDelta};

use super::overload::Rank;

const BURST: TimeDelta = TimeDelta::from_millis(100);
/// After it has exceeded its allowance, nothing of a connection is urgent for once to twice this long. The time
/// depends on its rank, so that such connections do not all come back together.
const BARRED_FOR: TimeDelta = TimeDelta::from_secs(5);
/// By this time a sender has heard that it has only its urgent streams left, and has cut their repeats. It allows for
/// one lost Status.
const HEARS_WITHIN: TimeDelta = TimeDelta::from_millis(300);

pub struct UrgentAllowance {
    pacer: Pacer,
    /// The same for the records that stay marked as urgent, whatever the relay's load.
    marked: Pacer,
    may_bar_at: Time,
    barred_for: TimeDelta,
    barred_until: Time,
}

impl UrgentAllowance {
    pub fn new(rank: Rank) -> Self {
        Self {
            pacer: Pacer::new(URGENT_RATE),
            marked: Pacer::new(URGENT_RATE),
            may_bar_at: Time::default(),
            barred_for: BARRED_FOR.scaled(1.0 + f64::from(rank.0)),
            barred_until: Time::default(),
        }
    }

    pub fn is_barred(&self, now: Time) -> bool {
        now < self.barred_until
    }

    /// Whether a record of `bytes` that came marked as urgent stays so. No end can then fill the next hop's urgent socket.
    pub fn passes_on(&mut self, arrived: Time, bytes: usize) -> bool {
        self.marked.admit(arrived, bytes.max(LEAST_URGENT_BYTES), BURST)
    }

    /// Counts an urgent record of `bytes`, and returns whether it is within the allowance. A standby is never barred,
    /// since that would stop the controller's commands.
    pub fn admit(&mut self, arrived: Time, bytes: usize, is_whole: bool, is_standby: bool) -> bool {
        if is_whole {
            self.may_bar_at = arrived + HEARS_WITHIN;
            return true;
        }
        let is_within = self.pacer.admit(arrived, bytes.max(LEAST_URGENT_BYTES), BURST);
        if !is_within && !is_standby && arrived >= self.may_bar_at {
            self.barred_until = arrived + self.barred_for;
        }
        is_within
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowance_stays_marked_as_urgent() {
        let mut allowance = UrgentAllowance::new(Rank(0.0));
        let at = |step| Time::default() + TimeDelta::from_micros(250) * step;
        let passed = (0..4_000).filter(|&step| allowance.passes_on(at(step), 100)).count();
        assert!((1_000..=1_110).contains(&passed), "{passed}");
    }

    #[test]
    fn an_end_is_barred_only_once_it_has_had_time_to_hear_of_the_limit() {
        let (mut allowance, mut now) = (UrgentAllowance::new(Rank(0.0)), Time::default());
        // Four times the allowance. Returns the records that were within it, and whether the end is barred.
        let mut send = |is_whole, millis: usize| {
            let records = (0..4 * millis).filter(|_| {
                now += TimeDelta::from_micros(250);
                allowance.admit(now, 100, is_whole, false)
            });
            (records.count(), allowance.is_barred(now))
        };
        assert!(!send(true, 1_000).1);
        assert_eq!(send(false, 30), (120, false));
        assert!(!send(false, 260).1);
        assert!(send(false, 20).1);
    }
}
