//! Taking the samples again, when a step of the offset can explain a conflict of claims.
//!
//! A small step makes true claims conflict, between the samples from before and after it. So the samples are taken
//! again, and a false claim will conflict with those too. But one step cannot make a sample conflict both with earlier
//! samples and with later ones. Then its packet was just quick, and a claim is false.

use hawser_wire::format::control::Echo;
use hawser_wire::{Time, TimeDelta};

use super::claims::CONFLICT_TIMEOUT;
use super::offset::{Bound, nanos};
use super::{ClockBound, Samples};

/// The samples are taken again at most so many times in such a time.
const RATE_LIMIT: (u32, TimeDelta) = (4, TimeDelta::from_secs(60));

#[derive(Debug, Default)]
pub struct Resampling {
    /// How many conflicts have been blamed on a step, and when the first was.
    count: u32,
    since: Time,
    pub witness: Option<Witness>,
}

/// The sample that began the last conflict. It conflicts with earlier samples.
#[derive(Clone, Copy, Debug)]
pub enum Witness {
    Heartbeat { path: usize, upper: Bound },
    Report(Echo),
}

impl ClockBound {
    /// Takes the samples again if this packet has begun a conflict that one step explains.
    pub(super) fn resample_on_conflict(&mut self, path: usize, upper: Bound, echo: Option<Echo>) {
        let now = upper.at;
        let is_first_sample = self.lower.is_none() && self.since == Time::default();
        if is_first_sample || self.conflict_since.is_some() {
            return;
        }
        let earlier = self.resampling.witness.filter(|_| now - self.since <= CONFLICT_TIMEOUT);
        let report = echo.filter(|&echo| self.is_above_an_earlier_bound(now, echo));
        let report = report.map(Witness::Report);
        match earlier.into_iter().chain(report).find(|&it| self.crosses(it, path, upper)) {
            // The conflict stands, and it decides which claim is dropped.
            Some(Witness::Report(echo)) => return self.take_echo(now, echo),
            Some(Witness::Heartbeat { .. }) => return,
            None if self.conflict(now).is_none() => return,
            None => {}
        }
        let heartbeat = Some(Witness::Heartbeat { path, upper });
        let witness = report.or(heartbeat.filter(|&it| self.crosses(it, path, upper)));
        let resampling = &mut self.resampling;
        resampling.witness = witness;
        if resampling.count == 0 || now - resampling.since > RATE_LIMIT.1 {
            (resampling.count, resampling.since) = (0, now);
        }
        if resampling.count < RATE_LIMIT.0 {
            resampling.count += 1;
            for it in &mut self.paths {
                let set_aside = it.lower.map(|new| new.join(it.set_aside, now)).or(it.set_aside);
                *it = Samples { lower: None, upper: None, set_aside, earlier: [None; 2], ..*it };
            }
            (self.paths[path].upper, self.since) = (Some(upper), now);
        }
    }

    /// Keeps an upper bound from before the report that this path will echo next, and forgets the old samples
    /// once new ones have had time to come.
    pub(super) fn follow_resampling(&mut self, now: Time, echo: Echo) {
        let newer = self.paths[echo.path].earlier[1];
        if newer.is_none_or(|it| it.at <= echo.left) {
            let least = self.upper_bounds(now).map(|it| it.claimed).min();
            self.paths[echo.path].earlier = [newer, least.map(|offset| Bound { offset, at: now })];
        }
        if now - self.since > CONFLICT_TIMEOUT && echo.left >= self.stepped_at {
            self.paths.iter_mut().for_each(|it| it.set_aside = None);
        }
    }

    fn is_above_an_earlier_bound(&self, now: Time, echo: Echo) -> bool {
        let earlier = self.paths[echo.path].earlier[0].filter(|it| it.at <= echo.left);
        earlier.is_some_and(|upper| self.claimed_lower(now, echo) > upper.as_upper(now))
    }

    /// Whether the witness conflicts with the present lower bounds, or with this upper bound if that was
    /// stamped after it.
    fn crosses(&self, witness: Witness, path: usize, upper: Bound) -> bool {
        let now = upper.at;
        let claimed = |path: usize, upper: Bound| {
            upper.as_upper(now) - nanos(self.claims.min_delays[path].forward)
        };
        match witness {
            Witness::Heartbeat { path, upper } => {
                self.lower_bounds(now).any(|lower| lower.claimed > claimed(path, upper))
            }
            Witness::Report(echo) => {
                upper.stamp() >= echo.arrived
                    && self.claimed_lower(now, echo) > claimed(path, upper)
            }
        }
    }
}
