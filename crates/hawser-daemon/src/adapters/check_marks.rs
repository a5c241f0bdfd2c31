//! When a gateway says how far its messages are checked for hidden pauses.
//!
//! The log says when the check has stalled, and when it has caught up. A stream with `checked = true` also hears of
//! its usual progress.

use hawser::runtime::Checks;
use hawser::runtime::backlog::StreamEvent;
use hawser_proto::{Checked, Deliveries, Epoch, Seq, Time, TimeDelta};

/// A check that gets its echoes is over sooner.
const STALLED_AFTER: TimeDelta = TimeDelta::from_secs(2);
const LINE_EVERY: TimeDelta = TimeDelta::from_secs(1);

/// Those of one epoch.
#[derive(Default)]
pub(super) struct CheckMarks {
    pub are_wanted: bool,
    checks: Checks,
    /// Each message before this number is checked. The last frame and the last line had the other two.
    next: Seq,
    framed: Seq,
    logged: Seq,
    logged_at: Time,
    /// The last line has said that the check is stalled.
    is_stalled: bool,
    /// See [`StreamEvent::Checked`].
    pub named: u64,
}

impl CheckMarks {
    /// Begins the next epoch, and returns the last line of this one.
    pub fn finish(&mut self, now: Time) -> Option<StreamEvent> {
        self.logged_at = Time::default();
        let line = self.take_line(now);
        *self = Self { are_wanted: self.are_wanted, ..Self::default() };
        line
    }

    pub fn note_hand_over(
        &mut self,
        now: Time,
        epoch: Epoch,
        seq: Seq,
        deliveries: &mut Deliveries,
    ) {
        self.checks.note(now, epoch, seq, deliveries);
    }

    pub fn advance(&mut self, Checked { epoch, until, next, .. }: Checked) {
        self.checks.pass(epoch, until);
        self.next = self.checks.next().min(next);
    }

    /// There is none if all that was handed over is checked.
    pub fn first_unchecked(&self) -> Option<Seq> {
        self.checks.waits_since().map(|_| self.next)
    }

    pub fn take_frame(&mut self) -> Option<StreamEvent> {
        (self.are_wanted && self.next > self.framed).then(|| {
            self.framed = self.next;
            self.event()
        })
    }

    pub fn take_line(&mut self, now: Time) -> Option<StreamEvent> {
        let is_stalled = self.checks.waits_since().is_some_and(|it| now - it > STALLED_AFTER);
        let has_news = self.are_wanted && self.next > self.logged.max(self.framed);
        let is_due = has_news && !is_stalled && now - self.logged_at >= LINE_EVERY;
        (std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled || is_due).then(|| {
            (self.logged, self.logged_at) = (self.next, now);
            if is_stalled { StreamEvent::Unchecked(self.next) } else { self.event() }
        })
    }

    fn event(&self) -> StreamEvent {
        StreamEvent::Checked { next: self.next, named: self.named }
    }
}
