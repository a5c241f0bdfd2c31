//! The parts of a deadline that are spent before this connection and after it.

use hawser_schedule::interleaving::{EncodingWindow, LEAST_AGE_RISE};
use hawser_wire::{GUARD, Time, TimeDelta};

/// A queue that stands leaves one of so many parts of the deadline unused.
const STANDING_MARGIN_PARTS: u64 = 8;

#[derive(Default)]
pub struct Elsewhere {
    /// The least recent age of a message when it began to wait for this thread, and as of when. A relay takes that for zero.
    least_age: Option<(TimeDelta, Time)>,
    /// What the receiver needs to pass a message on.
    pub onward: TimeDelta,
    /// When a message last found no source waiting.
    empty_at: Time,
}

impl Elsewhere {
    #[inline]
    pub fn note_age(&mut self, now: Time, age: TimeDelta) {
        let risen = self.least_age.map_or(age, |(least, at)| least + (now - at) / LEAST_AGE_RISE);
        self.least_age = Some((risen.min(age), now));
    }

    /// The time that a new message must have to spare, given whether it finds a queue. One that stands grows until every
    /// message only just fits. The pacer's backlog and the next hop's own guard would then make many of them late.
    #[inline]
    pub fn margin(
        &mut self,
        now: Time,
        deadline: TimeDelta,
        has_queue: impl FnOnce() -> bool,
    ) -> TimeDelta {
        if self.onward == TimeDelta::ZERO || !has_queue() {
            self.empty_at = now;
        }
        match now - self.empty_at > deadline {
            true => (deadline / STANDING_MARGIN_PARTS).max(GUARD * 2),
            false => TimeDelta::ZERO,
        }
    }

    /// The time that a path really has for its repairs, if it would have `whole` with all of the deadline.
    pub fn time_left(&self, whole: EncodingWindow) -> EncodingWindow {
        whole.shortened(self.least_age.unwrap_or_default().0 + self.onward)
    }

    /// The same as ages, which is how a lane counts. Its queue and its hop's repairs end before the onward time too.
    pub fn as_ages(&self, left: EncodingWindow, whole: EncodingWindow) -> EncodingWindow {
        let (mut ages, usable) = (left, whole.shortened(self.onward));
        (ages.duration, ages.last_chance) = (usable.duration, usable.last_chance);
        ages
    }
}
