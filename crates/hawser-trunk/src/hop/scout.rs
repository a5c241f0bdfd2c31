//! The search for a peer that is at none of the first relays of the order.
//!
//! Each end may reach only some relays of a pool, so the two may share none of their first ones. An end cannot
//! wait at all of them, because thousands of peers can be away together. So it visits the others, one at a time.

use hawser_wire::crypto::Entropy;
use hawser_wire::{Time, TimeDelta};

/// Most peers are found at the first relays within this time.
const START_AFTER: TimeDelta = TimeDelta::from_secs(1);
/// How long a visit lasts in the first round, and in the later ones. Each may cost a key exchange.
const FIRST_VISIT: TimeDelta = TimeDelta::from_secs(2);
const LATER_VISIT: TimeDelta = TimeDelta::from_secs(5);
/// An idle end calls a silent relay only at every fifth tick.
const LEAST_TICKS: u32 = 6;

/// Two ends that lose each other make their first round in step. Each later round starts at a random relay,
/// so that ends which are out of step do not stay so.
pub struct Scout {
    /// How many visits it has begun.
    visits: usize,
    /// The place at which this round began.
    start: usize,
    /// When this visit ends, and how many ticks it has had.
    until: Time,
    ticks: u32,
}

impl Scout {
    pub fn new(now: Time) -> Self {
        Self { visits: 0, start: 0, until: now + START_AFTER, ticks: LEAST_TICKS }
    }

    /// Returns which of `count` relays to visit at this tick, if any.
    pub fn tick(&mut self, now: Time, count: usize, entropy: &mut Entropy) -> Option<usize> {
        self.ticks = self.ticks.saturating_add(1);
        if now >= self.until && self.ticks > LEAST_TICKS {
            let is_first_round = self.visits < count;
            if !is_first_round && self.visits.is_multiple_of(count) {
                self.start = (entropy.u64() % count as u64) as usize;
            }
            let visit = if is_first_round { FIRST_VISIT } else { LATER_VISIT };
            (self.visits, self.until, self.ticks) = (self.visits + 1, now + visit, 1);
        }
        Some((self.start + self.visits.checked_sub(1)?) % count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of them has looked for longer. Both are idle, with any keep-alive.
    #[test]
    fn two_scouts_that_are_out_of_step_meet_and_stay_long_enough_to_call() {
        for tick in [250, 5_000].map(TimeDelta::from_millis) {
            let mut entropy = Entropy::new([1; 32]);
            let mut scouts = [0, 100].map(|ticks| Scout::new(Time::default() + tick * ticks));
            let (mut together, mut longest) = (0, 0);
            for now in (0..10_000).map(|ticks| Time::default() + tick * ticks) {
                let [one, other] = scouts.each_mut().map(|it| it.tick(now, 7, &mut entropy));
                together = if one.is_some() && one == other { together + 1 } else { 0 };
                longest = longest.max(together);
            }
            assert!(longest >= 4, "{longest} ticks of {tick:?}");
        }
    }
}
