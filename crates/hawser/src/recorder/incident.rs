//! One gap, from its first sign to its explanation.

use std::ops::Range;

use hawser_proto::{Console, Contact, Time, TimeDelta, Vitals};

use super::cause::{Cause, Evidence};
use super::meter::{Outage, Seen};
use super::period::Period;
use super::step::{Trace, millis};
use super::tape::Tape;

/// A sender may hear of the last losses of a gap so long after its end.
const LATE_NEWS: TimeDelta = TimeDelta::from_millis(300);
/// A connection whose streams are all left out is judged as if they had this deadline.
const NO_DEADLINE: TimeDelta = TimeDelta::from_millis(200);

/// Losses or an outage, with under a second between any two parts.
#[derive(Clone, Debug)]
pub struct Incident {
    /// From its first sign to its last.
    pub times: Range<Time>,
    /// The longest time in it for which one direction's messages did not get through.
    pub gap_ms: u64,
    /// Why.
    pub cause: Cause,
    /// The peer's messages that the application did not get in time.
    pub lost: u64,
    /// This end's messages that were lost, refused or never confirmed.
    pub sent_lost: u64,
    /// Who was in control when it began.
    pub controller: Option<Console>,
    /// The indices of the paths that were down before it began.
    pub already_down: Vec<usize>,
    /// The shortest deadline of the streams.
    pub deadline_ms: u64,
    /// The seconds around it.
    pub trace: Trace,
    /// When their last step ended.
    pub traced_until: Time,
}

/// One step of all the streams that count.
#[derive(Default)]
pub(super) struct Streams {
    /// Indexed by [`Direction`](crate::Direction).
    pub sums: [Period; 2],
    pub deadline: Option<TimeDelta>,
    pub outage: Option<Outage>,
    pub down_since: Option<Time>,
    pub losing_since: Option<Time>,
}

/// An incident that is not over yet.
pub(super) struct Open {
    pub times: Range<Time>,
    pub before: Vitals,
    pub deadline: TimeDelta,
    pub already_down: Vec<usize>,
    pub sums: [Period; 2],
    pub was_down: bool,
    pub longest_loss: TimeDelta,
    /// Its last sign other than a stream with no epoch. That can last for days, and must not hide the other streams' gaps.
    pub last_fault: Option<Time>,
    /// Its last sign that nothing got through. Stray losses after that must not join it to the next outage.
    pub last_outage: Option<Time>,
    /// Since when messages have got through, perhaps with further gaps.
    pub flows_since: Option<Time>,
    pub is_told: bool,
}

impl Streams {
    pub fn add(&mut self, seen: &Seen) {
        self.sums[seen.direction as usize].add(&seen.period);
        let (why, since) = seen.outage.unzip();
        self.outage = self.outage.max(why);
        self.down_since = self.down_since.into_iter().chain(since).min();
        self.losing_since = self.losing_since.into_iter().chain(seen.losing_since).min();
    }
}

impl Open {
    pub fn new(start: Time, before: Vitals, deadline: Option<TimeDelta>, down: Vec<usize>) -> Self {
        Self {
            times: start..start,
            before,
            deadline: deadline.unwrap_or(NO_DEADLINE),
            already_down: down,
            sums: Default::default(),
            was_down: false,
            longest_loss: TimeDelta::ZERO,
            last_fault: None,
            last_outage: None,
            flows_since: None,
            is_told: false,
        }
    }

    pub fn add(&mut self, now: Time, streams: &Streams) {
        self.times.end = now;
        self.sums.iter_mut().zip(&streams.sums).for_each(|(sum, more)| sum.add(more));
        let losing_for = streams.losing_since.map(|since| now - since.max(self.times.start));
        self.longest_loss = self.longest_loss.max(losing_for.unwrap_or_default() - LATE_NEWS);
    }

    /// There is no incident if the link stayed up and every message got through.
    pub fn is_gap(&self) -> bool {
        self.was_down || self.sums.iter().any(|it| it.missed() > 0)
    }

    /// The incident so far, given the tape and the figures of its last step.
    pub fn explain(&self, now: Time, after: &Vitals, tape: &Tape) -> Incident {
        let Open { times, before, sums: [sent, received], .. } = self;
        let (trace, deadline_ms) = (tape.trace(), millis(self.deadline).into());
        let ages = [times.start, times.end].map(|time| millis(now - time).into());
        let mut evidence = Evidence::new(&trace, ages, deadline_ms);
        evidence.is_switched = before.is_switched || after.is_switched;
        evidence.lost_upstream = sent.lost_upstream;
        evidence.is_undelivered = received.undelivered / 9
            >= received.lost.saturating_add(sent.missed())
            && received.undelivered > 0;
        let whole = times.end - times.start;
        let blocked =
            if self.last_fault.is_none() && self.was_down { whole } else { self.longest_loss };
        evidence.blocked_ms = millis(blocked).into();
        let is_same_session = after.last_session_ended == before.last_session_ended;
        // Only what comes after a silence shows its cause.
        let is_still_down = trace.steps.last().is_some_and(|it| it.down_ms > 0);
        let cause = match after.contact {
            _ if before.contact == Contact::Searching => Cause::Unknown,
            _ if is_same_session && self.last_fault.is_none() && self.was_down => Cause::NoEpoch,
            _ if is_same_session && (self.last_fault.is_none() || is_still_down) => Cause::Unknown,
            _ if is_same_session => evidence.cause(),
            Contact::Waiting => Cause::PeerRestarted,
            Contact::Up if after.controller == before.controller => Cause::PeerRestarted,
            _ if after.controller != before.controller => Cause::Handover,
            _ => Cause::Unknown,
        };
        Incident {
            times: times.clone(),
            gap_ms: evidence.gap_ms(),
            cause,
            lost: received.missed(),
            sent_lost: sent.missed(),
            controller: before.controller,
            already_down: self.already_down.clone(),
            deadline_ms,
            trace,
            traced_until: now,
        }
    }
}
