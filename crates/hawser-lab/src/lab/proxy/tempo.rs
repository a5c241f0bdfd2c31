//! Adaptive batching: how often a proxy's thread runs its loop. A link should add as little delay as its thread can afford.

use std::ops::RangeInclusive;

/// A turn of the loop is extended to this multiple of the work in it. So a thread that is idle for
/// at least half of the time uses the shortest turn.
const TURN_PER_WORK: u64 = 2;
/// The work is averaged over about this many turns.
const MEMORY: u64 = 16;

/// The duration of a thread's loop turns, in nanoseconds. It is short under light load, and grows
/// with the load.
///
/// A link delivers a video frame one datagram at a time. A thread that handles each at once makes
/// one send for each. A thread that waits briefly sends them as one GSO run, for little more than
/// the cost of one.
#[derive(Clone, Debug)]
pub struct Tempo {
    turns: RangeInclusive<u64>,
    work: u64,
}

impl Tempo {
    /// Creates one with this range of turn durations.
    pub fn new(turns: RangeInclusive<u64>) -> Self {
        Self { turns, work: 0 }
    }

    /// Records the duration of one turn's work.
    pub fn worked(&mut self, nanos: u64) {
        // One long stall says little about the turns to come.
        self.work = (self.work * (MEMORY - 1) + nanos.min(*self.turns.end())) / MEMORY;
    }

    /// The interval from the start of one turn to the start of the next.
    pub fn turn(&self) -> u64 {
        (self.work * TURN_PER_WORK).clamp(*self.turns.start(), *self.turns.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_stretch_under_load_and_shrink_after_it() {
        let mut tempo = Tempo::new(250_000..=1_000_000);
        let mut after = |turns, work| {
            (0..turns).for_each(|_| tempo.worked(work));
            tempo.turn()
        };
        assert_eq!(after(100, 10_000), 250_000);
        assert!(after(1, 5_000_000_000) < 300_000);
        assert_eq!(after(100, 600_000), 1_000_000);
        assert_eq!(after(100, 10_000), 250_000);
    }
}
