//! The order of a desk's or a crane's commands. A host and a desk both judge by it.

use hawser_proto::{Given, TimeDelta};

/// The time of a command is known only roughly, so two that are as close as this may count in either order.
const SAME_TIME: TimeDelta = TimeDelta::from_millis(100);

/// When a command was given.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Date {
    pub given: Given,
    /// It lay in the queue of this host's listener. Those that lie there together count in the order in which they are read.
    pub was_queued: bool,
}

impl Date {
    /// Whether this command may undo the `last`.
    pub(super) fn follows(self, last: Self) -> bool {
        let Given { earliest, latest } = last.given;
        self.given.earliest + SAME_TIME
            >= if self.was_queued && last.was_queued { earliest } else { latest }
    }

    /// Notes a command that [follows](Self::follows) this one.
    pub(super) fn advance(&mut self, next: Self) {
        if next.given.latest >= self.given.latest {
            *self = next;
        }
    }
}

impl From<Given> for Date {
    fn from(given: Given) -> Self {
        Self { given, was_queued: false }
    }
}
