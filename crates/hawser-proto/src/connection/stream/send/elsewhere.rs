//! The parts of a deadline that are spent before this connection and after it.

use hawser_schedule::interleaving::{EncodingWindow, LEAST_AGE_RISE};
use hawser_wire::{Time, TimeDelta};

#[derive(Default)]
pub struct Elsewhere {
    /// The least recent age of a message when it began to wait for this thread, and as of when. A relay takes that for zero.
    least_age: Option<(TimeDelta, Time)>,
    /// What the receiver needs to pass a message on.
    pub onward: TimeDelta,
}

impl Elsewhere {
    #[inline]
    pub fn note_age(&mut self, now: Time, age: TimeDelta) {
        let risen = self.least_age.map_or(age, |(least, at)| least + (now - at) / LEAST_AGE_RISE);
        self.least_age = Some((risen.min(age), now));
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
