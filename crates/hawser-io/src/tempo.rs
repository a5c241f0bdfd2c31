//! How often a thread that always has a little to do should do it.

use std::ops::RangeInclusive;

/// A turn is stretched until it is this many times as long as the work in it. So a thread that is
/// idle for half of the time has the shortest.
const TURN_PER_WORK: u64 = 2;
/// The work is averaged over about this many turns.
const MEMORY: u64 = 16;

/// The length of a thread's turns, in nanoseconds: short while that is cheap, and longer as the
/// thread gets busy.
///
/// A link hands over a frame one datagram at a time. A thread that keeps up with it sends each on
/// alone, where one that waits a moment sends a run for little more than the price of one.
#[derive(Clone, Debug)]
pub struct Tempo {
    turns: RangeInclusive<u64>,
    work: u64,
}

impl Tempo {
    /// For turns of these lengths.
    pub fn new(turns: RangeInclusive<u64>) -> Self {
        Self { turns, work: 0 }
    }

    /// Notes that a turn's work took this long.
    pub fn worked(&mut self, nanos: u64) {
        // One long stall says little about the turns to come.
        self.work = (self.work * (MEMORY - 1) + nanos.min(*self.turns.end())) / MEMORY;
    }

    /// How long to leave from the start of one turn to the start of the next.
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
