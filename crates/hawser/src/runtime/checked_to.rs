//! Turns the time up to which an epoch is checked for hidden pauses into a number, for its sender's counts.

use std::cell::Cell;

use hawser_proto::{Checked, Epoch, Seq, Time};

/// An epoch, a time, and the number before which all had been handed over by then.
#[derive(Default)]
pub(super) struct CheckedTo(Cell<Option<(Epoch, Time, Seq)>>);

impl CheckedTo {
    /// The adapter holds the messages from `held_from` on. Returns a number before which none will be named as late any more.
    pub fn advance(&self, now: Time, checked: Checked, held_from: Option<Seq>) -> Option<Seq> {
        let reached = match self.0.get().filter(|it| it.0 == checked.epoch) {
            // Its epoch has ended.
            _ if checked.next == Seq(u64::MAX) => return None,
            Some((_, at, _)) if checked.until < at => return None,
            Some((.., next)) => next,
            None => Seq(0),
        };
        self.0.set(Some((
            checked.epoch,
            now,
            held_from.map_or(checked.next, |it| it.min(checked.next)),
        )));
        Some(reached)
    }
}
