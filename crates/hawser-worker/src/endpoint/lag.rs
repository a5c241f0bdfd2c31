//! A connection that does not keep up in the slices that the fair queue gives it.
//!
//! Its queue does not show in the thread's wait, so the [line](hawser_plane::line) alone would not move for it.

use hawser_wire::{Time, TimeDelta};

/// A connection *lags* each time that it has been deferred for so long, beside what a stall excuses.
const LAGS_AFTER: TimeDelta = TimeDelta::from_millis(200);
/// It is *on trial* while that keeps a stream paused, and for so long afterwards.
const TRIAL: TimeDelta = TimeDelta::from_millis(1_600);

#[derive(Default)]
pub(super) struct Lag {
    /// Since when it has been deferred without a break, as far as that has been noticed.
    pub deferred_since: Option<Time>,
    on_trial_until: Time,
}

impl Lag {
    /// Call it now and then while the connection is deferred. Returns whether it lags.
    pub fn note_deferral(&mut self, now: Time, stall: TimeDelta) -> bool {
        self.deferred_since.get_or_insert(now);
        self.deferred_since.take_if(|since| now - *since > LAGS_AFTER + stall * 2).is_some()
    }

    /// Call it now and then while a stream is paused because the connection lagged.
    pub fn note_pause(&mut self, now: Time) {
        self.on_trial_until = now + TRIAL;
    }

    pub fn is_on_trial(&self, now: Time) -> bool {
        now < self.on_trial_until
    }
}
