//! A gap of a drive, which may span several connections. Its account gives its times, and a connection only its cause.

use std::ops::Range;

use hawser_proto::{Console, Time, TimeDelta};

use super::cause::Cause;
use super::incident::{Incident, QUIET};
use super::step::{Trace, millis};
use crate::stats::Gap;

/// A connection's first sign of a fault comes within a deadline and so long of the last message that was handed over.
const SAME_START: TimeDelta = TimeDelta::from_millis(1_500);

/// One that has not been told yet. Gaps with under [`QUIET`] between them are one.
pub(super) struct DriveGap {
    pub times: Range<Time>,
    longest: TimeDelta,
    grows: bool,
    deadline: TimeDelta,
    controller: Option<Console>,
    /// The cause, unless the connection has an incident that explains it.
    cause: Cause,
    /// The sum of those incidents.
    evidence: Option<Incident>,
    /// With which start it has been told as lasting.
    pub told: Option<Time>,
}

impl DriveGap {
    pub fn new(
        start: Time,
        deadline: TimeDelta,
        controller: Option<Console>,
        cause: Cause,
    ) -> Self {
        let (longest, grows, evidence, told) = Default::default();
        Self { times: start..start, longest, grows, deadline, controller, cause, evidence, told }
    }

    /// Takes what the account says now. A gap of which it says no more has ended with the drive.
    pub fn follow(&mut self, now: Time, gap: Option<Gap>) {
        self.grows = gap.is_some_and(|it| it.until.is_none());
        if let Some(Gap { since, until }) = gap {
            let end = until.unwrap_or(now);
            self.times = self.times.start.min(since)..self.times.end.max(end);
            self.longest = self.longest.max(end - since);
        }
    }

    pub fn is_over(&self, now: Time) -> bool {
        !self.grows && now - self.times.end >= QUIET
    }

    /// Whether an incident that began then is the same as this.
    pub fn began_with(&self, start: Time) -> bool {
        (start - self.times.start).max(self.times.start - start) <= SAME_START + self.deadline
    }

    /// Whether an incident is its cause, or only shows it again. Any other is one of its own.
    pub fn is_shown_by(&self, it: &Incident) -> bool {
        let follows = matches!(it.cause, Cause::Upstream | Cause::Undelivered | Cause::NoEpoch)
            || self.evidence.as_ref().is_some_and(|own| own.cause == it.cause);
        self.began_with(it.times.start) || (follows && it.times.start >= self.times.start)
    }

    /// Takes in such an incident. The first that has a cause gives that.
    pub fn add(&mut self, new: Incident) {
        let Some(old) = self.evidence.take() else { return self.evidence = Some(new) };
        let (lost, sent_lost) = (old.lost + new.lost, old.sent_lost + new.sent_lost);
        let (times, gap_ms) = (old.times.start..new.times.end, old.gap_ms.max(new.gap_ms));
        let first = if old.cause == Cause::Unknown { new } else { old };
        self.evidence = Some(Incident { times, gap_ms, lost, sent_lost, ..first });
    }

    /// The incident so far. `trace` is the connection's, up to now.
    pub fn explain(&self, now: Time, trace: Trace) -> Incident {
        let own = Incident {
            times: self.times.clone(),
            gap_ms: millis(self.longest).into(),
            grows: self.grows,
            is_of_closed_stream: true,
            cause: self.cause,
            lost: 0,
            sent_lost: 0,
            controller: self.controller,
            already_down: Vec::new(),
            deadline_ms: millis(self.deadline).into(),
            trace,
            traced_until: now,
        };
        let Some(it) = self.evidence.clone() else { return own };
        Incident {
            times: own.times.start.min(it.times.start)..own.times.end.max(it.times.end),
            gap_ms: own.gap_ms.max(it.gap_ms),
            grows: own.grows,
            is_of_closed_stream: true,
            ..it
        }
    }
}
