//! When a receiver names the symbols that it lacks, so that its sender can [send them again](super::send).

use hawser_wire::{Time, TimeDelta};

/// Repairs fill most gaps sooner than this.
const ASK_AFTER: TimeDelta = TimeDelta::from_millis(100);
/// A shorter deadline leaves too little after the outage itself, that wait and two round trips.
const LEAST_DEADLINE: TimeDelta = TimeDelta::from_millis(400);

#[derive(Default)]
pub struct MissingTimer {
    /// The symbol that it waits for, and since when.
    awaited: Option<(u64, Time)>,
    /// It asks until it has all symbols before this one.
    asks_before: u64,
}

impl MissingTimer {
    pub fn serves(deadline: TimeDelta) -> bool {
        deadline >= LEAST_DEADLINE
    }

    /// Call it at each mark, with the first symbol that is `wanted` and the end of those that the sender has `named`.
    pub fn update(&mut self, now: Time, (wanted, named): (u64, u64), deadline: TimeDelta) {
        self.awaited.take_if(|(number, _)| *number != wanted);
        if wanted < named
            && Self::serves(deadline)
            && now - self.awaited.get_or_insert((wanted, now)).1 >= ASK_AFTER
        {
            self.asks_before = named;
        }
    }

    pub fn asks_for(&self, wanted: u64) -> bool {
        wanted < self.asks_before
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::TICK;

    use super::*;

    #[test]
    fn it_asks_once_a_gap_has_stood_and_until_all_of_that_time_are_filled() {
        let asked = |deadline_ms, wanted: fn(u64) -> u64| {
            let (mut timer, deadline) =
                (MissingTimer::default(), TimeDelta::from_millis(deadline_ms));
            let asks = |&tick: &u64| {
                timer.update(Time::default() + TICK * tick, (wanted(tick), 10 + tick), deadline);
                timer.asks_for(wanted(tick))
            };
            Vec::from_iter((0..12).filter(asks))
        };
        let catches_up = |tick: u64| tick.saturating_sub(5) * 4;
        assert_eq!(asked(2_000, catches_up), [5, 6, 7, 8]);
        assert_eq!([asked(60, catches_up), asked(2_000, |tick| tick)], [[0; 0]; 2].map(Vec::from));
    }
}
