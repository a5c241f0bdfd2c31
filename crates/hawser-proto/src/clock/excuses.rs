//! Whether a conflict of claims may be blamed on a gap in a clock.
//!
//! A short gap makes true claims conflict, between the samples from before and after it. So the samples are taken
//! again, and a false claim will conflict with those too. But one gap cannot make a sample conflict both with earlier
//! samples and with later ones. Then its packet was just quick, and a claim is false.

use hawser_wire::format::control::Echo;
use hawser_wire::{Time, TimeDelta};

use super::{CONFLICT_TIMEOUT, ClockBound, Floor, Limit, Offset, Samples, floor_of, nanos};

/// A conflict of claims is blamed on a gap in a clock at most so many times in such a time.
const EXCUSES: (u32, TimeDelta) = (4, TimeDelta::from_secs(60));

#[derive(Debug, Default)]
pub struct Excuses {
    /// How many conflicts have been blamed on a gap, and when the first was.
    count: u32,
    since: Time,
    pub witness: Option<Witness>,
}

/// The sample that began the last conflict. It conflicts with earlier samples.
#[derive(Clone, Copy, Debug)]
pub enum Witness {
    Heartbeat { path: usize, ceiling: Limit },
    Report(Echo),
}

impl ClockBound {
    /// Takes the samples again if this packet has begun a conflict that one gap explains.
    pub(super) fn excuse_claims(&mut self, path: usize, ceiling: Limit, echo: Option<Echo>) {
        let now = ceiling.at;
        let is_first_sample = self.floor.is_none() && self.since == Time::default();
        if is_first_sample || self.conflict_since.is_some() {
            return;
        }
        let earlier = self.excuses.witness.filter(|_| now - self.since <= CONFLICT_TIMEOUT);
        let report = echo.filter(|&echo| self.is_above_an_earlier_ceiling(now, echo));
        let report = report.map(Witness::Report);
        match earlier.into_iter().chain(report).find(|&it| self.crosses(it, path, ceiling)) {
            // The conflict stands, and it decides which claim is dropped.
            Some(Witness::Report(echo)) => return self.take_echo(now, echo),
            Some(Witness::Heartbeat { .. }) => return,
            None if self.conflict(now).is_none() => return,
            None => {}
        }
        let heartbeat = Some(Witness::Heartbeat { path, ceiling });
        self.excuses.witness = report.or(heartbeat.filter(|&it| self.crosses(it, path, ceiling)));
        if self.excuses.count == 0 || now - self.excuses.since > EXCUSES.1 {
            (self.excuses.count, self.excuses.since) = (0, now);
        }
        if self.excuses.count < EXCUSES.0 {
            self.excuses.count += 1;
            self.set_aside = self.all_floors().reduce(|one, other| Floor::join(one, other, now));
            self.paths.fill(Samples::default());
            (self.paths[path].ceiling, self.since) = (Some(ceiling), now);
        }
    }

    /// Keeps a ceiling from before the report that this path will echo next.
    pub(super) fn keep_ceiling(&mut self, now: Time, echo: Echo) {
        let newer = self.paths[echo.path].earlier[1];
        if newer.is_none_or(|it| it.at <= echo.left) {
            let lowest = self.ceilings(now).map(|it| it.claimed).min();
            self.paths[echo.path].earlier = [newer, lowest.map(|offset| Limit { offset, at: now })];
        }
    }

    fn is_above_an_earlier_ceiling(&self, now: Time, echo: Echo) -> bool {
        let earlier = self.paths[echo.path].earlier[0].filter(|it| it.at <= echo.left);
        earlier.is_some_and(|ceiling| self.claimed_floor(now, echo) > ceiling.as_ceiling(now))
    }

    /// Whether the witness conflicts with the present floors, or with this ceiling if that was stamped after it.
    fn crosses(&self, witness: Witness, path: usize, ceiling: Limit) -> bool {
        let now = ceiling.at;
        let claimed = |path: usize, ceiling: Limit| {
            ceiling.as_ceiling(now) - nanos(self.claims.min_delays[path].forward)
        };
        match witness {
            Witness::Heartbeat { path, ceiling } => {
                self.floors(now).any(|floor| floor.claimed > claimed(path, ceiling))
            }
            Witness::Report(echo) => {
                ceiling.stamp() >= echo.arrived
                    && self.claimed_floor(now, echo) > claimed(path, ceiling)
            }
        }
    }

    pub(super) fn claimed_floor(&self, now: Time, echo: Echo) -> Offset {
        floor_of(echo).as_floor(now) + self.claim_in_use(echo.path)
    }
}
