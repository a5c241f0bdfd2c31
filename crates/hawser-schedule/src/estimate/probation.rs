//! Whether a path that has dropped much has stopped.
//!
//! Under a budget such a path loses its share, so its loss rate hardly changes any more. And its control packets prove
//! nothing, since a relay can drop only data. So it is probed with a little data, and passes once that arrives. A relay
//! could let just the probes through. So each relapse keeps it out for longer, as for a [path that flaps](super::state).

use hawser_wire::{Time, TimeDelta};

use super::state::FAULT_MEMORY;
use crate::allocate::{COVER_FAILURE, Standing};

/// The loss rate is that of about so many sources and repairs.
const MEMORY: f64 = 32.0;
/// It starts from this, and never exceeds it. So a pass takes about 60 packets in a row.
const FIRST_LOSS: f64 = 0.3;
/// A path passes below the first loss rate, and relapses at the second.
const PASSING_LOSS: f64 = COVER_FAILURE / 2.0;
const RELAPSE_LOSS: f64 = COVER_FAILURE * 1.5;
/// The hold-down time after the first relapse, and the factor for each further one.
const MIN_HOLD_DOWN: TimeDelta = TimeDelta::from_secs(1);
const HOLD_DOWN_GROWTH: u64 = 4;
/// Each second for which it has then carried its share well takes this much off that time.
const CREDIT_FOR_USE: TimeDelta = TimeDelta::from_secs(2);

#[derive(Debug, Default)]
pub struct Probation {
    /// When the path was last taken to drop much.
    marked_at: Option<Time>,
    was_marked: bool,
    /// When it was last marked and had not passed. A new fault long after that is no relapse.
    out_at: Time,
    data_loss: f64,
    has_passed: bool,
    hold_down: TimeDelta,
    held_until: Time,
}

impl Probation {
    /// Takes in a report that covers so many `data_packets`, and shows that so many packets of any kind were `lost`.
    pub fn update(&mut self, now: Time, is_marked: bool, data_packets: u64, lost: u64) {
        let was_marked = std::mem::replace(&mut self.was_marked, is_marked);
        if !is_marked {
            self.has_passed = false;
            return;
        }
        if self.marked_at.replace(now).is_none_or(|at| now - at > FAULT_MEMORY) {
            return self.begin(now, TimeDelta::ZERO);
        }
        let (sent, lost) = (data_packets as f64, lost.min(data_packets) as f64);
        self.data_loss = ((self.data_loss * MEMORY + lost) / (MEMORY + sent)).min(FIRST_LOSS);
        if !was_marked || (self.has_passed && self.data_loss >= RELAPSE_LOSS) {
            let longer = (self.hold_down * HOLD_DOWN_GROWTH).clamp(MIN_HOLD_DOWN, FAULT_MEMORY);
            let in_use = now - self.out_at;
            self.begin(now, if in_use <= FAULT_MEMORY { longer } else { TimeDelta::ZERO });
            let whole_seconds = in_use.as_secs_f64() as u64;
            self.held_until = now + (self.hold_down - CREDIT_FOR_USE * whole_seconds);
        }
        if !self.has_passed {
            self.out_at = now;
        }
        self.has_passed |= now >= self.held_until && self.data_loss < PASSING_LOSS;
    }

    fn begin(&mut self, now: Time, hold_down: TimeDelta) {
        (self.data_loss, self.has_passed, self.out_at) = (FIRST_LOSS, false, now);
        (self.hold_down, self.held_until) = (hold_down, now + hold_down);
    }

    pub fn standing(&self, now: Time) -> Standing {
        if self.has_passed {
            Standing::Passed
        } else if now < self.held_until {
            Standing::HeldDown
        } else {
            Standing::Probed
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tenths of a second at which a path passes. Every 10 ms a report covers so many data packets, and
    /// `lost` says how many it lacks.
    fn passes(data_packets: u64, lost: impl Fn(u64, Standing) -> u64) -> Vec<u64> {
        let mut probation = Probation::default();
        let mut passes_at = |tick: u64| {
            let now = Time::default() + TimeDelta::from_millis(tick * 10);
            let before = probation.standing(now);
            probation.update(now, true, data_packets, lost(tick, before));
            before != Standing::Passed && probation.standing(now) == Standing::Passed
        };
        (0..3_000).filter(|&tick| passes_at(tick)).map(|tick| tick / 10).collect()
    }

    #[test]
    fn a_path_passes_only_once_its_data_arrives() {
        assert_eq!(passes(1, |tick, _| u64::from(tick < 300 && tick % 4 == 0)), [35]);
        assert_eq!(passes(0, |_, _| 0), [0; 0]);
    }

    #[test]
    fn a_path_that_lets_only_its_probes_through_waits_longer_each_time() {
        let lost = |_, standing| if standing == Standing::Passed { 10 } else { 0 };
        assert_eq!(passes(10, lost), [0, 10, 50, 151, 251]);
    }
}
