//! Whose 60 ms? A proven bound on a message's age, from two clocks that never agree.
//!
//! Call the receiver's clock less the sender's the *offset*. Nothing arrives before it leaves, so
//! each report that reaches the sender puts a floor under the offset, and each heartbeat that
//! reaches the receiver a ceiling over it. The floor gives the earliest that a message can have been
//! sent, and so its deadline. The ceiling only checks what the operator claims, to raise the floor.

#[cfg(test)]
mod tests;

use crate::wire::control::{Echo, Heartbeat};
use crate::{Alarm, PathConfig, Time, TimeDelta, WallOffset};

/// The two ends' monotonic clocks are assumed to differ in rate by no more than this, in parts per
/// million. Ordinary crystals are within 50 each.
pub const MAX_DRIFT_PPM: u64 = 200;

/// The drivers read their wall clocks once a second, so a change of more than this much drift is a
/// step. A smaller step may hide in it, on top of the second's real drift.
const WALL_JITTER: TimeDelta = TimeDelta::from_secs(2);
const WALL_STALENESS: TimeDelta = TimeDelta::from_secs(1);
/// How long two paths' claims may clash before one is dropped. Neither is used meanwhile, and the
/// false one usually contradicts itself as well.
const CLASH_PATIENCE: TimeDelta = TimeDelta::from_secs(1);

/// Nanoseconds; wide enough that no sum of a peer's readings can overflow.
type Offset = i128;

fn drift(over: TimeDelta) -> Offset {
    (over.as_nanos() / (1_000_000 / MAX_DRIFT_PPM) + 1).into()
}

fn between(later: Time, earlier: Time) -> Offset {
    Offset::from(later.as_nanos()) - Offset::from(earlier.as_nanos())
}

fn nanos(span: TimeDelta) -> Offset {
    span.as_nanos().into()
}

/// What the offset was known to be above, or below, at one time. It loosens as the clocks drift.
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

/// The sender's part: the quickest recent crossing of a report on one path.
#[derive(Clone, Copy, Debug, Default)]
pub struct BestEcho(pub Option<Echo>);

impl BestEcho {
    /// Even the best gives way after this long, so that a receiver that had to discard its samples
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

/// What the operator says of the paths and the clocks. A claim that is contradicted stays dropped
/// for the life of the receiver.
#[derive(Clone, Debug)]
pub struct ClockClaims {
    min_delays: Vec<MinDelay>,
    synchronised: bool,
    pub any_dropped: bool,
}

/// One path's least delay, each way.
#[derive(Clone, Copy, Debug, Default)]
struct MinDelay {
    forth: TimeDelta,
    back: TimeDelta,
}

impl ClockClaims {
    pub fn new(paths: &[PathConfig]) -> Self {
        // A true claim measures short on clocks that both run slow.
        let measured = |claim: TimeDelta| claim - claim / (1_000_000 / MAX_DRIFT_PPM);
        let min_delay = |path: &PathConfig| MinDelay {
            forth: measured(path.min_delay),
            back: measured(path.min_delay_back),
        };
        Self {
            min_delays: paths.iter().map(min_delay).collect(),
            synchronised: true,
            any_dropped: false,
        }
    }
}

/// The receiver's part, for one epoch.
#[derive(Debug)]
pub struct ClockBound {
    pub claims: ClockClaims,
    deadline: TimeDelta,
    paths: Vec<Samples>,
    /// The error that both operators claim together, and the offset that the wall clocks then give.
    wall_error: Option<TimeDelta>,
    wall: Option<Limit>,
    /// Echoes from before this are from before a clock misbehaved.
    since: Time,
    clashing_since: Option<Time>,
    /// The best of all floors, with the claims that stand.
    floor: Option<Limit>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Samples {
    floor: Option<Limit>,
    ceiling: Option<Limit>,
}

/// A floor or a ceiling that one path gives.
#[derive(Clone, Copy)]
struct Evidence {
    path: usize,
    /// By its samples alone.
    sampled: Offset,
    /// Tightened by its least delay, if the operator's claim is true.
    claimed: Offset,
}

impl ClockBound {
    pub fn new(claims: ClockClaims, deadline: TimeDelta, wall_error: Option<TimeDelta>) -> Self {
        let paths = vec![Samples::default(); claims.min_delays.len()];
        Self {
            claims,
            deadline,
            paths,
            wall_error,
            wall: None,
            since: Time::default(),
            clashing_since: None,
            floor: None,
        }
    }

    pub fn is_known(&self) -> bool {
        self.floor.is_some()
    }

    /// The earliest, on this clock, that the sender's clock can have read `sent_at`.
    pub fn earliest(&self, now: Time, sent_at: Time) -> Option<Time> {
        // The sample may be up to a deadline newer than the message, and another has yet to run.
        let offset = self.floor?.as_floor(now + self.deadline * 2);
        let nanos = Offset::from(sent_at.as_nanos()) + offset;
        // Nothing that has arrived was sent later than now, whatever its stamp says.
        Some(Time::from_nanos(nanos.clamp(0, now.as_nanos().into()) as u64))
    }

    /// Until when a message stamped `sent_at` is provably within its deadline.
    pub fn valid_until(&self, now: Time, sent_at: Time) -> Option<Time> {
        // Time zero also stands for every time before it, of which nothing can be promised.
        let until =
            |earliest| if earliest > Time::default() { earliest + self.deadline } else { earliest };
        self.earliest(now, sent_at).map(until)
    }

    /// How far the bound on an age may be above the truth.
    pub fn uncertainty(&self) -> Option<TimeDelta> {
        let floor = self.floor?;
        let ceiling = self.ceilings(floor.at).map(|ceiling| ceiling.claimed).min()?;
        let sampled = TimeDelta::from_nanos((ceiling - floor.offset).try_into().unwrap_or(0));
        Some(self.wall.and(self.wall_error).map_or(sampled, |error| sampled.min(error * 2)))
    }

    /// Takes in a heartbeat that came over `path`, and checks every claim against it.
    pub fn sample(
        &mut self,
        now: Time,
        path: usize,
        heartbeat: &Heartbeat,
        local_wall: Option<WallOffset>,
        mut alarm: impl FnMut(Alarm),
    ) {
        let ceiling = Limit { offset: between(now, heartbeat.mark.at), at: now };
        let best = &mut self.paths[path].ceiling;
        if best.is_none_or(|best| ceiling.offset <= best.as_ceiling(now)) {
            *best = Some(ceiling);
        }
        if let Some(echo) = heartbeat.echo.filter(|echo| (self.since..=now).contains(&echo.left))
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
        } else if let (Some(theirs), Some(ours)) = (heartbeat.wall, local_wall) {
            let offset = Offset::from(theirs.0) - Offset::from(ours.0);
            self.follow_wall(now, offset, &mut alarm);
        }
        while let Some(path) = self.contradicted_path(now) {
            self.claims.min_delays[path] = MinDelay::default();
            self.claims.any_dropped = true;
            alarm(Alarm::MinDelayContradicted { path });
        }
        let wall = self.checked_wall_floor(now, &mut alarm);
        let clashing = self.clashing_since.is_some();
        let floors = self.floors(now).map(|it| if clashing { it.sampled } else { it.claimed });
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
            let claimed = sampled - nanos(self.claims.min_delays[path].forth);
            Some(Evidence { path, sampled, claimed })
        })
    }

    /// A path whose claim puts a floor above a ceiling. One that contradicts itself goes first, so
    /// that it does not take an honest path's claim with it. Between two, the floor's goes, since
    /// that is the one that could make a message late.
    fn contradicted_path(&mut self, now: Time) -> Option<usize> {
        let clashes = self.floors(now).flat_map(|floor| {
            let below = self.ceilings(now).filter(move |ceiling| floor.claimed > ceiling.claimed);
            below.map(move |ceiling| {
                let culprit = if floor.sampled > ceiling.claimed { ceiling } else { floor };
                (floor.path != ceiling.path, culprit.path)
            })
        });
        let clash = clashes.min();
        self.clashing_since = clash.map(|_| self.clashing_since.unwrap_or(now));
        let ((with_another, path), since) = clash.zip(self.clashing_since)?;
        (!with_another || now - since >= CLASH_PATIENCE).then_some(path)
    }

    /// Monotonic clocks do not jump, so an offset from the wall clocks that does shows a step.
    fn follow_wall(&mut self, now: Time, offset: Offset, alarm: &mut impl FnMut(Alarm)) {
        if self.wall_error.is_none() || !self.claims.synchronised {
            return;
        }
        // Even a step within the claimed error voids the claim, which may have had none to spare.
        let (last, jitter) = (self.wall.unwrap_or(Limit { offset, at: now }), drift(WALL_JITTER));
        if offset - jitter > last.as_ceiling(now) || offset + jitter < last.as_floor(now) {
            return self.drop_wall_claim(alarm);
        }
        // A smaller step may not raise the floor any faster than drift could.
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

    /// The claimed error, and what the drivers' readings of their wall clocks may be off by.
    fn wall_slack(&self) -> Option<Offset> {
        Some(nanos(self.wall_error?) + drift(WALL_JITTER + WALL_STALENESS))
    }

    fn drop_wall_claim(&mut self, alarm: &mut impl FnMut(Alarm)) {
        (self.wall, self.claims.synchronised, self.claims.any_dropped) = (None, false, true);
        alarm(Alarm::ClockClaimContradicted);
    }
}
