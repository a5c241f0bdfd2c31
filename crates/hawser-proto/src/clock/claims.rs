//! The operator's claims about minimum delays and synchronised clocks, and their checks against the samples.

use hawser_trunk::PathConfig;
use hawser_wire::format::control::Echo;
use hawser_wire::{Role, Time, TimeDelta};

use super::offset::{Bound, MAX_DRIFT_PPM, Offset, TOLERANCE, UNBOUNDED, drift, duration, nanos};
use super::{ClockBound, Correction};
use crate::Alarm;

/// Drivers read the wall clock once a second. A change of the wall offset by more than the drift
/// over this duration is a step. A smaller step cannot be told from drift.
const WALL_JITTER: TimeDelta = TimeDelta::from_secs(2);
/// The greatest age of a driver's reading of its wall clock.
const WALL_STALENESS: TimeDelta = TimeDelta::from_secs(1);
/// How long two paths' `min_delay` claims may conflict before one is dropped. Neither is used
/// during that time, and the false claim usually conflicts with its own path's samples too.
pub(super) const CONFLICT_TIMEOUT: TimeDelta = TimeDelta::from_secs(1);
/// When a claim proves false, the deliveries of this much time are corrected.
const CORRECTED_FOR: TimeDelta = TimeDelta::from_secs(3);

/// The claims that still hold. One that the samples contradict stays dropped until the receiver restarts.
#[derive(Clone, Debug)]
pub struct ClockClaims {
    pub(super) min_delays: Vec<MinDelay>,
    synchronised: bool,
    pub any_dropped: bool,
}

/// One path's claimed minimum one-way delay in each direction.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct MinDelay {
    pub forward: TimeDelta,
    pub back: TimeDelta,
}

impl ClockClaims {
    /// For the end with this role, as the receiver.
    pub fn new(paths: &[PathConfig], role: Role) -> Self {
        // Allow for drift: a true delay measures slightly short on slow clocks.
        let measured = |claim: TimeDelta| claim - claim / (1_000_000 / MAX_DRIFT_PPM);
        let min_delay = |path: &PathConfig| MinDelay {
            forward: measured(path.min_delay_from(role.peer())),
            back: measured(path.min_delay_from(role)),
        };
        Self {
            min_delays: paths.iter().map(min_delay).collect(),
            synchronised: true,
            any_dropped: false,
        }
    }
}

/// A lower or an upper bound from one path.
#[derive(Clone, Copy)]
pub(super) struct Evidence {
    path: usize,
    /// From the samples alone.
    sampled: Offset,
    /// Tightened by the path's claimed minimum delay.
    pub claimed: Offset,
}

impl ClockBound {
    /// How much the bound may overestimate a message's age.
    pub fn uncertainty(&self) -> Option<TimeDelta> {
        let lower = self.lower?;
        let upper = self.upper_bounds(lower.at).map(|upper| upper.claimed).min()?;
        let sampled = TimeDelta::from_nanos((upper - lower.offset).try_into().unwrap_or(0));
        Some(self.wall.and(self.wall_error).map_or(sampled, |error| sampled.min(error * 2)))
    }

    /// What a path's `min_delay` adds to its lower bound. None is used while two are in conflict.
    pub(super) fn claim_in_use(&self, path: usize) -> Offset {
        if self.conflict_since.is_none() { nanos(self.claims.min_delays[path].back) } else { 0 }
    }

    pub(super) fn claimed_lower(&self, now: Time, echo: Echo) -> Offset {
        Bound::of_echo(echo).as_lower(now) + self.claim_in_use(echo.path)
    }

    pub(super) fn lower_bounds(&self, now: Time) -> impl Iterator<Item = Evidence> {
        self.paths.iter().enumerate().filter_map(move |(path, samples)| {
            let sampled = samples.lower?.sampled.as_lower(now);
            let claimed = sampled + nanos(self.claims.min_delays[path].back);
            Some(Evidence { path, sampled, claimed })
        })
    }

    pub(super) fn upper_bounds(&self, now: Time) -> impl Iterator<Item = Evidence> {
        self.paths.iter().enumerate().filter_map(move |(path, samples)| {
            let sampled = samples.upper?.as_upper(now);
            let claimed = sampled - nanos(self.claims.min_delays[path].forward);
            Some(Evidence { path, sampled, claimed })
        })
    }

    /// Drops each `min_delay` that the samples contradict.
    pub(super) fn check_min_delays(&mut self, now: Time, alarm: &mut impl FnMut(Alarm)) {
        while let Some(path) = self.contradicted_path(now) {
            let claim = std::mem::take(&mut self.claims.min_delays[path]);
            self.correct_for_false_claim(now, nanos(claim.back));
            self.claims.any_dropped = true;
            alarm(Alarm::MinDelayContradicted { path });
        }
    }

    pub(super) fn correct_for_false_claim(&mut self, now: Time, by: Offset) {
        if by > TOLERANCE {
            let since = now - CORRECTED_FOR;
            self.check.correct(Correction { since, until: now, by: duration(by) });
        }
    }

    /// Returns a path whose `min_delay` claim puts a lower bound above an upper one. A path that conflicts
    /// with itself is chosen first, so that a correct claim on another path survives. In a conflict
    /// between two paths the lower bound's claim is chosen, because only that can cause late delivery.
    fn contradicted_path(&mut self, now: Time) -> Option<usize> {
        let conflict = self.conflict(now);
        self.conflict_since = conflict.map(|_| self.conflict_since.unwrap_or(now));
        let ((with_another, path), since) = conflict.zip(self.conflict_since)?;
        (!with_another || now - since >= CONFLICT_TIMEOUT).then_some(path)
    }

    /// Whether that conflict is between two paths, and the path to blame.
    pub(super) fn conflict(&self, now: Time) -> Option<(bool, usize)> {
        let highest = self.lower_bounds(now).map(|it| it.claimed).max()?;
        self.upper_bounds(now).find(|it| it.claimed < highest)?;
        let conflicts = self.lower_bounds(now).flat_map(|lower| {
            let below = self.upper_bounds(now).filter(move |upper| lower.claimed > upper.claimed);
            below.map(move |upper| {
                let culprit = if lower.sampled > upper.claimed { upper } else { lower };
                (lower.path != upper.path, culprit.path)
            })
        });
        conflicts.min()
    }

    /// Tracks the `offset` that the wall clocks give, and drops their claim if it is false.
    pub(super) fn check_wall(
        &mut self,
        now: Time,
        offset: Option<Offset>,
        alarm: &mut impl FnMut(Alarm),
    ) {
        let Some(slack) = self.wall_slack().filter(|_| self.claims.synchronised) else { return };
        // Monotonic clocks do not jump, so a jump means that a wall clock was stepped. Any step drops the
        // claim, since the clock may already have been at its claimed error.
        let mut is_stepped = false;
        if let Some(offset) = offset {
            let (last, jitter) =
                (self.wall.unwrap_or(Bound { offset, at: now }), drift(WALL_JITTER));
            is_stepped =
                offset - jitter > last.as_upper(now) || offset + jitter < last.as_lower(now);
            // An undetected step must not raise the bound faster than drift could.
            self.wall = Some(Bound { offset: offset.min(last.as_upper(now)), at: now });
        }
        let Some(wall) = self.wall else { return };
        if is_stepped
            || self.lower_bounds(now).any(|it| it.claimed > wall.as_upper(now) + slack)
            || self.upper_bounds(now).any(|it| it.claimed < wall.as_lower(now) - slack)
        {
            (self.wall, self.claims.synchronised, self.claims.any_dropped) = (None, false, true);
            if let Some(old) = self.lower {
                let sampled = self.highest_trusted(now).unwrap_or(-UNBOUNDED);
                self.correct_for_false_claim(now, old.as_lower(now) - sampled);
            }
            alarm(Alarm::ClockClaimContradicted);
        }
    }

    /// The lower bound from the wall clocks.
    pub(super) fn wall_lower(&self, now: Time) -> Option<Offset> {
        Some(self.wall?.as_lower(now) - self.wall_slack()?)
    }

    /// The same, without the slack for reading the wall clocks. That is no reason to suspect a pause.
    pub(super) fn claimed_by_wall(&self) -> Option<Offset> {
        Some(self.wall?.offset - nanos(self.wall_error?))
    }

    /// The claimed error, plus the error in the drivers' readings of their wall clocks.
    fn wall_slack(&self) -> Option<Offset> {
        Some(nanos(self.wall_error?) + drift(WALL_JITTER + WALL_STALENESS))
    }
}
