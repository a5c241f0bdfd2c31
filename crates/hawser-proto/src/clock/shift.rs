//! Finding a pause that is hardly longer than the jitter.
//!
//! No single sample shows it. But one direction's mean delay seems to fall, and the other's to rise, at the same time
//! and by as much. A queue that begins or drains moves only one, or both the same way.

use super::offset::{Offset, TOLERANCE, UNBOUNDED};

/// So many samples of each kind give the level before a shift. More would reach back to earlier pauses.
pub const BEFORE: usize = 6;
/// After so many echoes, a shift of so many eighths of the jitter's range counts. `journal/decisions/brackets.md` has the figures.
pub const THRESHOLDS: [(usize, Offset); 3] = [(1, 9), (2, 7), (4, 6)];

/// Some delays of one direction in a row, as the two clocks measure them.
#[derive(Clone, Copy)]
pub struct Level {
    least: Offset,
    mean: Offset,
    most: Offset,
}

impl Level {
    pub fn of(delays: impl ExactSizeIterator<Item = Offset>) -> Option<Self> {
        let count = delays.len() as Offset;
        let (least, sum, most) = delays
            .fold((UNBOUNDED, 0, -UNBOUNDED), |all, it| (all.0.min(it), all.1 + it, all.2.max(it)));
        Some(Self { least, mean: Offset::checked_div(sum, count)?, most })
    }
}

/// One direction's delays before and after a moment at which an end may have paused.
#[derive(Clone, Copy)]
pub struct Shift {
    pub before: Level,
    pub after: Level,
}

impl Shift {
    fn size(self) -> Offset {
        (self.after.mean - self.before.mean).abs()
    }

    /// Whether it is large enough to be one half of a [mirrored](Self::mirrors) pair. Most are not, and need no look at the other.
    pub fn is_clear(self, jitter: Offset, eighths: Offset) -> bool {
        self.size() > TOLERANCE.max(self.range(jitter) * eighths / 8)
    }

    /// So few samples may span much less than their range, but they show a spell of jitter sooner.
    fn range(self, jitter: Offset) -> Offset {
        (self.before.most - self.before.least).max(jitter * 7 / 8)
    }

    /// Whether all of these delays lie within half of the `other` shift. A pause moves those of every path alike.
    pub fn belies(self, other: Self) -> bool {
        let range = self.before.most.max(self.after.most) - self.before.least.min(self.after.least);
        2 * range + TOLERANCE < other.size()
    }

    pub fn is_slower(self) -> bool {
        self.after.least - self.before.mean > TOLERANCE
    }

    /// Whether the other direction has become as much `quicker`, and clearly so. A queue that drains only brings that
    /// back to the `floor` of its recent delays.
    pub fn mirrors(self, quicker: Self, floor: Offset, jitter: Offset, eighths: Offset) -> bool {
        let (rise, fall) =
            (self.after.mean - self.before.mean, quicker.before.mean - quicker.after.mean);
        let range = self.range(jitter).max(quicker.range(jitter));
        rise.min(fall) > TOLERANCE.max(range * eighths / 8)
            && rise.max(fall) < 2 * rise.min(fall) + TOLERANCE
            && floor - quicker.after.mean > range / 8
    }
}
