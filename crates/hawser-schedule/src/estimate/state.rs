//! Stage 2, the path state: whether messages may depend on a path. Each deadline has its own.
//!
//! A path is *healthy* while the estimator finds no failure. Every transition is in this table.
//!
//! | from | when | to |
//! | --- | --- | --- |
//! | `Active` | it is not healthy | `Suspect` |
//! | `Suspect` | it is healthy | `Active` |
//! | `Suspect`, `Probing` | it has failed for [`DOWN_AFTER`], and another path is active | `Down` |
//! | `Down` | it is healthy, or no reports arrive that could show whether it is | `Probing` |
//! | `Probing` | it has been healthy for its hold-down time, or at all if no other path is active | `Active` |

use hawser_wire::{Time, TimeDelta};

/// How a path is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PathState {
    /// It delivers in time.
    Active,
    /// It has just started to fail. It is still used, but the other paths cover for it.
    Suspect,
    /// It has failed for long, and carries only control packets.
    #[default]
    Down,
    /// It was down and carries data again, but nothing depends on it yet.
    Probing,
}

pub const DOWN_AFTER: TimeDelta = TimeDelta::from_millis(500);
/// The hold-down time doubles each time the path goes down, so that a flapping path does no more
/// harm than a dead one. This is route flap damping (RFC 2439).
const MIN_HOLD_DOWN: TimeDelta = TimeDelta::from_millis(100);
const MAX_HOLD_DOWN: TimeDelta = TimeDelta::from_secs(2);
/// A failure or congestion that has not come back for this long is forgotten.
pub const FAULT_MEMORY: TimeDelta = TimeDelta::from_secs(10);

/// What a transition needs to know about the other paths.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    pub another_is_active: bool,
    pub reports_arrive: bool,
}

#[derive(Clone, Debug)]
pub struct StateMachine {
    state: PathState,
    entered_at: Time,
    /// Whether the path is healthy, and since when that has been so.
    healthy: bool,
    health_since: Time,
    hold_down: TimeDelta,
    /// Whether it has ever worked, and when a failure since then last cost packets.
    has_worked: bool,
    harmed_at: Option<Time>,
    /// That failure came soon after the path had been trusted again.
    has_relapsed: bool,
}

impl StateMachine {
    pub fn new(now: Time) -> Self {
        Self {
            state: PathState::Suspect,
            entered_at: now,
            healthy: false,
            health_since: now,
            hold_down: TimeDelta::ZERO,
            has_worked: false,
            harmed_at: None,
            has_relapsed: false,
        }
    }

    pub fn state(&self) -> PathState {
        self.state
    }

    /// For how long the path has been active.
    pub fn active_for(&self, now: Time) -> TimeDelta {
        if self.state == PathState::Active { now - self.entered_at } else { TimeDelta::ZERO }
    }

    /// For how long the path has not been healthy.
    pub fn failing_for(&self, now: Time) -> TimeDelta {
        if self.healthy { TimeDelta::ZERO } else { now - self.health_since }
    }

    /// Whether it has failed so lately that it may be flapping. After a relapse that lasts longer, or a relay could
    /// wait until it is trusted, and cost the first moment of a cut again and again.
    pub fn may_flap(&self, now: Time) -> bool {
        let memory = if self.has_relapsed { FAULT_MEMORY } else { MAX_HOLD_DOWN };
        self.harmed_at.is_some_and(|at| now - at < memory)
    }

    /// Call it when a report shows lost or late packets. A failure with none was the peer's stall, or a cut
    /// of the way back. More redundancy would not have helped, and is more work for a busy peer.
    pub fn handle_missed_packets(&mut self, now: Time) {
        if self.has_worked && !self.healthy {
            if !self.may_flap(now) {
                self.has_relapsed = self.harmed_at.is_some_and(|at| now - at < FAULT_MEMORY);
            }
            self.harmed_at = Some(now);
        }
    }

    /// Makes the transition that is due, if any. Returns whether there was one.
    pub fn update(&mut self, now: Time, healthy: bool, context: Context) -> bool {
        use PathState::{Active, Down, Probing, Suspect};
        let Context { another_is_active, reports_arrive } = context;

        if std::mem::replace(&mut self.healthy, healthy) != healthy {
            if !healthy && self.state == Active && now - self.entered_at >= FAULT_MEMORY {
                self.hold_down = TimeDelta::ZERO;
            }
            (self.health_since, self.has_worked) = (now, true);
        }
        let lasted = now - self.health_since;
        let covered = another_is_active && reports_arrive;
        let next = match (self.state, healthy) {
            (Active, false) => Suspect,
            (Suspect, true) => Active,
            (Suspect | Probing, false) if covered && lasted >= DOWN_AFTER => Down,
            (Down, _) if healthy || !reports_arrive => Probing,
            (Probing, true) if lasted >= self.hold_down || !another_is_active => Active,
            _ => return false,
        };
        // A path that was probed only for want of reports has not failed a second time.
        if next == Down && self.health_since >= self.entered_at {
            self.hold_down = (self.hold_down * 2).clamp(MIN_HOLD_DOWN, MAX_HOLD_DOWN);
        }
        (self.state, self.entered_at) = (next, now);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which the state changes, for a path that is healthy when `healthy` says.
    fn transitions(healthy: impl Fn(u64) -> bool, another: bool) -> Vec<(u64, PathState)> {
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        let mut machine = StateMachine::new(at(0));
        let context = Context { another_is_active: another, reports_arrive: true };
        let mut step = |ms| machine.update(at(ms), healthy(ms), context).then(|| machine.state());
        (0..4_000).filter_map(|ms| Some((ms, step(ms)?))).collect()
    }

    #[test]
    fn a_path_that_fails_twice_is_held_down_twice_as_long() {
        use PathState::{Active, Down, Probing, Suspect};
        let seen = transitions(|ms| ms % 1_500 < 500, true);
        let first = [(0, Active), (500, Suspect), (1_000, Down), (1_500, Probing), (1_600, Active)];
        let second = [(2_000, Suspect), (2_500, Down), (3_000, Probing), (3_200, Active)];
        assert_eq!(seen[..9], [&first[..], &second[..]].concat());
    }

    #[test]
    fn a_path_that_fails_as_soon_as_it_is_trusted_is_doubted_for_longer() {
        let at = |secs| Time::default() + TimeDelta::from_secs(secs);
        let mut machine = StateMachine::new(at(0));
        let context = Context { another_is_active: true, reports_arrive: true };
        machine.update(at(0), true, context);
        let doubted_5_s_after = [1, 4, 12, 30].map(|secs| {
            machine.update(at(secs), false, context);
            machine.handle_missed_packets(at(secs));
            machine.update(at(secs), true, context);
            machine.may_flap(at(secs + 5))
        });
        assert_eq!(doubted_5_s_after, [false, true, true, false]);
    }

    #[test]
    fn the_last_path_is_never_down() {
        let seen = transitions(|ms| ms < 100, false);
        assert_eq!(seen, [(0, PathState::Active), (100, PathState::Suspect)]);
    }
}
