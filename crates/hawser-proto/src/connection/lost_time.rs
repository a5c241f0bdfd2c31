//! The time that a controller has lost to a series of failures, each too short for a takeover.
//!
//! A controller counts its own stalls. It cannot remember its crashes, so the crane counts those.

use hawser_wire::{Time, TimeDelta};

/// So many failures may be single silences, which the crane counts anyway, and which are over once they can be told.
/// Each adds at most this much. The later ones of a series count whole.
const FIRST_FAILURES: u32 = 4;
const FIRST_FAILURE: TimeDelta = TimeDelta::from_millis(300);
/// Time in which it is sound takes off this share of itself. So it must lose over a fifth of its time.
const RECOVERY: f64 = 0.25;
/// It counts for only this long after a failure. A standby owns up to its stalls for longer, so those that hit both move nothing.
const COUNTS_FOR: TimeDelta = TimeDelta::from_millis(1_500);

#[derive(Clone, Copy, Default)]
pub struct LostTime {
    lost: TimeDelta,
    failures: u32,
    /// When the last failure ended, and when it will have been sound for long enough that the series is over.
    failed_until: Time,
    forget_at: Time,
}

impl LostTime {
    /// It has failed for this `span`, `until` then.
    pub fn add(&mut self, until: Time, span: TimeDelta) {
        self.failures = self.failures.saturating_add(1);
        self.lost = self.lost + if self.is_series() { span } else { span.min(FIRST_FAILURE) };
        self.failed_until = until;
        self.forget_at = self.forget_at.max(until + span.scaled(1.0 / RECOVERY).max(COUNTS_FOR));
    }

    /// It has been sound for this `span`, `until` then.
    pub fn recover(&mut self, until: Time, span: TimeDelta) {
        if until < self.forget_at {
            self.lost = self.lost - span.scaled(RECOVERY);
        } else {
            *self = Self::default();
        }
    }

    /// [Adds](Self::add) a failure, before which it had been sound since the last.
    pub fn add_next(&mut self, until: Time, span: TimeDelta) {
        self.recover(until - span, until - span - self.failed_until);
        self.add(until, span);
    }

    pub fn is_series(&self) -> bool {
        self.failures > FIRST_FAILURES
    }

    /// There is none unless it has just failed.
    pub fn recent(&self, now: Time) -> Option<TimeDelta> {
        (now - self.failed_until < COUNTS_FOR).then_some(self.lost)
    }
}
