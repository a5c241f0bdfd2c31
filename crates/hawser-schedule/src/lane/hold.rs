//! Lets the redundancy of several frames leave in one send.

use hawser_wire::{Time, TimeDelta};

/// When a lane's copies and dense repairs leave, if its window lets them [wait](crate::interleaving::EncodingWindow::hold).
#[derive(Default)]
pub(super) struct Hold {
    /// When the newest symbol was sent, and the longest recent time between two.
    newest: Time,
    frame_gap: TimeDelta,
    /// The oldest symbol that is held can wait until then.
    until: Option<Time>,
    /// What is held should leave now, since no further frame is expected in time.
    is_complete: bool,
}

impl Hold {
    #[inline]
    pub fn add_symbol(&mut self, sent_at: Time, longest: TimeDelta) {
        let gap = sent_at - std::mem::replace(&mut self.newest, sent_at);
        self.frame_gap = gap.min(longest * 2).max(self.frame_gap - gap);
        self.is_complete |=
            sent_at + self.frame_gap >= *self.until.get_or_insert(sent_at + longest);
    }

    /// Call it when a packet leaves on the path. All that is held goes with it.
    #[inline]
    pub fn release(&mut self) {
        (self.until, self.is_complete) = (None, false);
    }

    /// Nothing that can be held is due before this time.
    #[inline]
    pub fn until(&self) -> Time {
        self.until.filter(|_| !self.is_complete).unwrap_or_default()
    }
}
