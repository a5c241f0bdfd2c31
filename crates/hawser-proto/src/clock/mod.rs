//! An upper bound on a message's age, without synchronised clocks. `docs/clocks.md` has the proof.
//!
//! The *offset* is the receiver's clock minus the sender's clock. A packet cannot arrive before it
//! leaves. So each control packet that reaches the sender gives a lower limit (a *floor*) for the offset,
//! and each control packet that reaches the receiver gives an upper limit (a *ceiling*). These are the
//! two halves of NTP's offset measurement (RFC 5905, section 8), kept as limits and not averaged.
//!
//! The floor gives the earliest time at which a message can have been sent, and so its deadline.
//! The operator's claims can raise the floor. The ceiling is only used to check those claims.

#[cfg(test)]
mod tests;

use crate::wire::control::{Control, Echo};
use crate::{Alarm, PathConfig, Role, Time, TimeDelta, WallOffset};

/// The two ends' monotonic clocks are assumed to differ in rate by no more than this, in parts per
/// million. Ordinary crystals are within 50 each.
pub const MAX_DRIFT_PPM: u64 = 200;

/// Drivers read the wall clock once a second. A change of the wall offset by more than the drift
/// over this duration is a step. A smaller step cannot be told from drift.
const WALL_JITTER: TimeDelta = TimeDelta::from_secs(2);
/// The greatest age of a driver's reading of its wall clock.
const WALL_STALENESS: TimeDelta = TimeDelta::from_secs(1);
/// How long two paths' `min_delay` claims may conflict before one is dropped. Neither is used
/// during that time, and the false claim usually conflicts with its own path's samples too.
const CONFLICT_TIMEOUT: TimeDelta = TimeDelta::from_secs(1);

/// Nanoseconds, wide enough that no sum of a peer's timestamps can overflow.
type Offset = i128;

fn drift(over: TimeDelta) -> Offset {
    (over.as_nanos() / (1_000_000 / MAX_DRIFT_PPM) + 1).into()
}

fn between(later: Time, earlier: Time) -> Offset {
    Offset::from(later.as_nanos()) - Offset::from(earlier.as_nanos())
}

fn nanos(duration: TimeDelta) -> Offset {
    duration.as_nanos().into()
}

/// A lower or upper limit on the offset, measured at time `at`. It loosens as the clocks drift.
#[derive(Clone, Copy, Debug)]
struct Limit {
    offset: Offset,
    at: Time,
}

impl Limit {
    fn as_floor(self, now: Time) -> Offset {
        self.offset - drift(now - self.at)
    }

    fn as_ceiling(self, now: Time) -> Offset {
        self.offset + drift(now - self.at)
    }
}

/// The sender's state for one path: the recent report with the lowest one-way delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct BestEcho(pub Option<Echo>);

impl BestEcho {
    /// The best echo is replaced after this time, so that a receiver that has discarded its samples
    /// gets new ones.
    const KEEP: TimeDelta = TimeDelta::from_secs(1);

    pub fn offer(&mut self, echo: Echo) {
        let floor =
            |echo: Echo| Limit { offset: between(echo.left, echo.arrived), at: echo.arrived };
        let better = |best: Echo| {
            echo.arrived - best.arrived > Self::KEEP
                || floor(echo).offset >= floor(best).as_floor(echo.arrived)
        };
        if self.0.is_none_or(better) {
            self.0 = Some(echo);
        }
    }
}

/// The operator's claims about minimum delays and clock synchronisation. A claim that the samples
/// contradict stays dropped until the receiver restarts.
#[derive(Clone, Debug)]
pub struct ClockClaims {
    min_delays: Vec<MinDelay>,
    synchronised: bool,
    pub any_dropped: bool,
}

/// One path's claimed minimum one-way delay in each direction.
#[derive(Clone, Copy, Debug, Default)]
struct MinDelay {
    forward: TimeDelta,
    back: TimeDelta,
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

/// This end's bound on the clock offset, for one session.
#[derive(Debug)]
pub struct ClockBound {
    pub claims: ClockClaims,
    paths: Vec<Samples>,
    /// The sum of the wall-clock errors that the two operators claim.
    wall_error: Option<TimeDelta>,
    /// The offset according to the wall clocks.
    wall: Option<Limit>,
    /// Echoes of reports from before this time are ignored, because a clock broke the drift limit.
    since: Time,
    conflict_since: Option<Time>,
    /// The highest floor, including the claims that are still valid.
    floor: Option<Limit>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Samples {
    floor: Option<Limit>,
    ceiling: Option<Limit>,
}

/// A floor or a ceiling from one path.
#[derive(Clone, Copy)]
struct Evidence {
    path: usize,
    /// From the samples alone.
    sampled: Offset,
    /// Tightened by the path's claimed minimum delay.
    claimed: Offset,
}

impl ClockBound {
    pub fn new(claims: ClockClaims, wall_error: Option<TimeDelta>) -> Self {
        let paths = vec![Samples::default(); claims.min_delays.len()];
        Self {
            claims,
            paths,
            wall_error,
            wall: None,
            since: Time::default(),
            conflict_since: None,
            floor: None,
        }
    }

    pub fn is_known(&self) -> bool {
        self.floor.is_some()
    }

    /// The lower bound on the offset, in nanoseconds, for the messages that arrive now.
    pub fn least_offset(&self, now: Time, deadline: TimeDelta) -> Option<i64> {
        // Allow two deadlines of drift: the sample may be one deadline newer than the message, and
        // the result is used for one more.
        self.floor?.as_floor(now + deadline * 2).try_into().ok()
    }

    /// The earliest local time at which the sender's clock can have read `sent_at`.
    pub fn earliest(&self, now: Time, sent_at: Time, deadline: TimeDelta) -> Option<Time> {
        let nanos =
            Offset::from(sent_at.as_nanos()) + Offset::from(self.least_offset(now, deadline)?);
        // A message that has arrived was not sent in the future, whatever its timestamp says.
        Some(Time::from_nanos(nanos.clamp(0, now.as_nanos().into()) as u64))
    }

    /// Until when a message stamped `sent_at` is provably within its deadline.
    pub fn valid_until(&self, now: Time, sent_at: Time, deadline: TimeDelta) -> Option<Time> {
        // `earliest` saturates at zero. The true time may be earlier, so the message counts as
        // late.
        let until =
            |earliest| if earliest > Time::default() { earliest + deadline } else { earliest };
        self.earliest(now, sent_at, deadline).map(until)
    }

    /// How much the bound may overestimate a message's age.
    pub fn uncertainty(&self) -> Option<TimeDelta> {
        let floor = self.floor?;
        let ceiling = self.ceilings(floor.at).map(|ceiling| ceiling.claimed).min()?;
        let sampled = TimeDelta::from_nanos((ceiling - floor.offset).try_into().unwrap_or(0));
        Some(self.wall.and(self.wall_error).map_or(sampled, |error| sampled.min(error * 2)))
    }

    /// Takes the clock samples from a control packet on `path`, and checks every claim against them.
    pub fn sample(
        &mut self,
        now: Time,
        path: usize,
        control: &Control,
        local_wall: Option<WallOffset>,
        mut alarm: impl FnMut(Alarm),
    ) {
        let ceiling = Limit { offset: between(now, control.at), at: now };
        let best = &mut self.paths[path].ceiling;
        if best.is_none_or(|best| ceiling.offset <= best.as_ceiling(now)) {
            *best = Some(ceiling);
        }
        if let Some(echo) = control.echo.filter(|echo| (self.since..=now).contains(&echo.left))
            && let Some(Samples { floor: best, .. }) = self.paths.get_mut(echo.path)
        {
            let floor = Limit { offset: between(echo.left, echo.arrived), at: echo.left };
            if best.is_none_or(|best| floor.as_floor(now) >= best.as_floor(now)) {
                *best = Some(floor);
            }
        }

        let floor = self.floors(now).map(|floor| floor.sampled).max();
        let ceiling = self.ceilings(now).map(|ceiling| ceiling.sampled).min();
        if floor > ceiling {
            self.paths.fill(Samples::default());
            (self.wall, self.since) = (None, now);
            alarm(Alarm::DriftExceeded);
        } else if let (Some(theirs), Some(ours)) = (control.wall, local_wall) {
            let offset = Offset::from(theirs.0) - Offset::from(ours.0);
            self.follow_wall(now, offset, &mut alarm);
        }
        while let Some(path) = self.contradicted_path(now) {
            self.claims.min_delays[path] = MinDelay::default();
            self.claims.any_dropped = true;
            alarm(Alarm::MinDelayContradicted { path });
        }
        let wall = self.checked_wall_floor(now, &mut alarm);
        let in_conflict = self.conflict_since.is_some();
        let floors = self.floors(now).map(|it| if in_conflict { it.sampled } else { it.claimed });
        self.floor = floors.max().max(wall).map(|offset| Limit { offset, at: now });
    }

    fn floors(&self, now: Time) -> impl Iterator<Item = Evidence> {
        self.paths.iter().enumerate().filter_map(move |(path, samples)| {
            let sampled = samples.floor?.as_floor(now);
            let claimed = sampled + nanos(self.claims.min_delays[path].back);
            Some(Evidence { path, sampled, claimed })
        })
    }

    fn ceilings(&self, now: Time) -> impl Iterator<Item = Evidence> {
        self.paths.iter().enumerate().filter_map(move |(path, samples)| {
            let sampled = samples.ceiling?.as_ceiling(now);
            let claimed = sampled - nanos(self.claims.min_delays[path].forward);
            Some(Evidence { path, sampled, claimed })
        })
    }

    /// Returns a path whose `min_delay` claim puts a floor above a ceiling. A path that conflicts
    /// with itself is chosen first, so that a correct claim on another path survives. In a conflict
    /// between two paths the floor's claim is chosen, because only a floor can cause late delivery.
    fn contradicted_path(&mut self, now: Time) -> Option<usize> {
        let conflicts = self.floors(now).flat_map(|floor| {
            let below = self.ceilings(now).filter(move |ceiling| floor.claimed > ceiling.claimed);
            below.map(move |ceiling| {
                let culprit = if floor.sampled > ceiling.claimed { ceiling } else { floor };
                (floor.path != ceiling.path, culprit.path)
            })
        });
        let conflict = conflicts.min();
        self.conflict_since = conflict.map(|_| self.conflict_since.unwrap_or(now));
        let ((with_another, path), since) = conflict.zip(self.conflict_since)?;
        (!with_another || now - since >= CONFLICT_TIMEOUT).then_some(path)
    }

    /// Tracks the offset that the wall clocks give. Monotonic clocks do not jump, so a jump in that
    /// offset means that a wall clock was stepped.
    fn follow_wall(&mut self, now: Time, offset: Offset, alarm: &mut impl FnMut(Alarm)) {
        if self.wall_error.is_none() || !self.claims.synchronised {
            return;
        }
        // Any step drops the claim, since the clock may already have been at its claimed error.
        let (last, jitter) = (self.wall.unwrap_or(Limit { offset, at: now }), drift(WALL_JITTER));
        if offset - jitter > last.as_ceiling(now) || offset + jitter < last.as_floor(now) {
            return self.drop_wall_claim(alarm);
        }
        // An undetected step must not raise the floor faster than drift could.
        self.wall = Some(Limit { offset: offset.min(last.as_ceiling(now)), at: now });
    }

    fn checked_wall_floor(&mut self, now: Time, alarm: &mut impl FnMut(Alarm)) -> Option<Offset> {
        let (wall, error) = (self.wall?, self.wall_slack()?);
        let (low, high) = (wall.as_floor(now) - error, wall.as_ceiling(now) + error);
        if self.floors(now).any(|floor| floor.claimed > high)
            || self.ceilings(now).any(|ceiling| ceiling.claimed < low)
        {
            self.drop_wall_claim(alarm);
            return None;
        }
        Some(low)
    }

    /// The claimed error, plus the error in the drivers' readings of their wall clocks.
    fn wall_slack(&self) -> Option<Offset> {
        Some(nanos(self.wall_error?) + drift(WALL_JITTER + WALL_STALENESS))
    }

    fn drop_wall_claim(&mut self, alarm: &mut impl FnMut(Alarm)) {
        (self.wall, self.claims.synchronised, self.claims.any_dropped) = (None, false, true);
        alarm(Alarm::ClockClaimContradicted);
    }
}
