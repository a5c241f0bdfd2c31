//! A connection that does not keep up in the slices that the fair queue gives it.
//!
//! Its queue does not show in the thread's wait, so the [line](hawser_plane::line) alone would not move for it.

use hawser_wire::{Time, TimeDelta};

/// A connection *lags* each time that it has been deferred for so long, beside what a stall excuses.
const LAGS_AFTER: TimeDelta = TimeDelta::from_millis(200);
/// It is then *held* for the first time, which alone is too short for an alarm. That doubles with each relapse, up to
/// the second, so that a stream which fits again is back within 2 s.
const SHORTEST_HOLD: TimeDelta = TimeDelta::from_millis(400);
const LONGEST_HOLD: TimeDelta = TimeDelta::from_millis(1_600);
/// One that has put its whole thread behind is a *suspect* for this long. Each try may cost its neighbours 0.1 s.
const SUSPECT_FOR: TimeDelta = TimeDelta::from_secs(30);

#[derive(Default)]
pub(super) struct Lag {
    /// Since when it has been deferred without a break, as far as that has been noticed.
    pub deferred_since: Option<Time>,
    hold: TimeDelta,
    held_until: Time,
    on_trial_until: Time,
    suspect_until: Time,
}

impl Lag {
    /// Call it now and then while the connection is deferred. Returns whether it lags.
    pub fn note_deferral(&mut self, now: Time, stall: TimeDelta) -> bool {
        let lags = now - *self.deferred_since.get_or_insert(now) > LAGS_AFTER + stall * 2;
        if lags {
            self.begin_hold(now);
        }
        lags
    }

    /// A second call at the same time changes nothing.
    pub fn begin_hold(&mut self, now: Time) {
        if self.held_until != now + self.hold {
            let is_relapse = now - self.held_until < LONGEST_HOLD;
            self.hold = (self.hold * 2 * u64::from(is_relapse)).clamp(SHORTEST_HOLD, LONGEST_HOLD);
            (self.deferred_since, self.held_until) = (None, now + self.hold);
        }
    }

    pub fn suspect(&mut self, now: Time) {
        self.suspect_until = now + SUSPECT_FOR;
    }

    pub fn is_suspect(&self, now: Time) -> bool {
        now < self.suspect_until
    }

    pub fn is_held(&self, now: Time) -> bool {
        now < self.held_until
    }

    /// Call it now and then while a stream is paused because the connection lagged.
    pub fn note_pause(&mut self, now: Time) {
        self.on_trial_until = now + LONGEST_HOLD;
    }

    /// Whether such a stream is still paused, or has not yet shown that it fits.
    pub fn is_on_trial(&self, now: Time) -> bool {
        now < self.on_trial_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relapse_doubles_the_hold_up_to_a_limit_and_a_quiet_time_ends_that() {
        let (mut lag, mut now, ms) = (Lag::default(), Time::default(), TimeDelta::from_millis);
        let holds = [0, 100, 100, 100, 2_000].map(|quiet| {
            now += ms(quiet);
            while !lag.note_deferral(now, TimeDelta::ZERO) {
                now += ms(25);
            }
            lag.begin_hold(now);
            let hold = (0..).find(|&it| !lag.is_held(now + ms(it))).unwrap();
            now += ms(hold);
            hold
        });
        assert_eq!(holds, [400, 800, 1_600, 1_600, 400]);
    }
}
