//! One gap, from its first sign to its explanation.

use std::ops::Range;

use hawser_proto::{Console, Contact, Time, TimeDelta, Vitals};

use super::News;
use super::cause::{Cause, Evidence};
use super::meter::Seen;
use super::period::Period;
use super::step::{Trace, millis};
use super::tape::Tape;
use crate::stats::{Failures, Gap};

/// An incident ends after so long with no trouble.
pub(super) const QUIET: TimeDelta = TimeDelta::from_millis(700);
/// Losses that go on while the peer is heard are reported this often.
const LONGEST: TimeDelta = TimeDelta::from_secs(10);
/// An incident is told of once it has lasted so long, in case this process does not live to see its end.
pub(super) const LASTING: TimeDelta = TimeDelta::from_millis(300);
/// A sender may hear of the last losses of a gap, or that its paths work again, so long after its end.
const LATE_NEWS: TimeDelta = TimeDelta::from_millis(300);
/// An end that has had no relay for so long had a fault of its own, whatever its peer did meanwhile.
const CUT_OFF: TimeDelta = TimeDelta::from_secs(1);
/// A peer that is still heard after so long an outage has not caused that by its restart.
const EARLIER_OUTAGE: TimeDelta = TimeDelta::from_secs(1);
/// A connection whose streams are all left out is judged as if they had this deadline.
pub(super) const NO_DEADLINE: TimeDelta = TimeDelta::from_millis(200);

/// Losses or an outage, with under a second between any two parts.
#[derive(Clone, Debug)]
pub struct Incident {
    /// From its first sign to its last.
    pub times: Range<Time>,
    /// The longest time in it for which one direction's messages did not get through.
    pub gap_ms: u64,
    /// It is an outage that has not ended, so that time still grows.
    pub grows: bool,
    /// It is of a drive, or of a stream that had no epoch or refused its messages. Any other gap meanwhile is an incident of its own.
    pub is_of_closed_stream: bool,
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
    /// Since when a stream has been down, for each [`Outage`](super::meter::Outage).
    pub down_since: [Option<Time>; 2],
    pub losing_since: Option<Time>,
    /// The rest is as in each stream's [`Failures`], or for `is_unused` in all. There is none of that with no streams.
    pub gap: Option<Gap>,
    pub is_unused: Option<bool>,
    pub is_passed_on: bool,
    pub has_moved: bool,
}

/// An incident that is not over yet.
pub(super) struct Open {
    pub times: Range<Time>,
    pub before: Vitals,
    pub deadline: TimeDelta,
    pub already_down: Vec<usize>,
    pub sums: [Period; 2],
    pub was_down: bool,
    /// For how long no relay has answered.
    pub cut_off: TimeDelta,
    /// Its longest outage by the time that the first session's peer was last heard.
    pub outage_when_heard: TimeDelta,
    pub is_of_closed_stream: bool,
    /// The longest time for which a stream carried nothing or little, and the time up to its last sign.
    pub longest_outage: TimeDelta,
    pub out_for: TimeDelta,
    /// Its last sign that nothing got through. Stray losses after that must not join it to the next outage.
    pub last_outage: Option<Time>,
    /// Since when messages have got through, perhaps with further gaps.
    pub flows_since: Option<Time>,
    /// If it has been told as lasting: whether as an outage.
    pub told: Option<bool>,
}

impl Streams {
    /// A stream that is hidden behind a direct drive leaves its connection in use.
    pub fn add_failures(&mut self, failures: &Failures, is_hidden: bool) {
        self.gap = self.gap.or(failures.gap);
        self.is_unused = Some(self.is_unused != Some(false) && failures.is_unused && !is_hidden);
        self.is_passed_on |= failures.is_passed_on;
        self.has_moved |= failures.has_moved;
    }

    pub fn add(&mut self, seen: &Seen) {
        self.sums[seen.direction as usize].add(&seen.period);
        if let Some((why, since)) = seen.outage {
            let earliest = self.down_since[why as usize].get_or_insert(since);
            *earliest = since.min(*earliest);
        }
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
            cut_off: TimeDelta::ZERO,
            outage_when_heard: TimeDelta::ZERO,
            is_of_closed_stream: false,
            longest_outage: TimeDelta::ZERO,
            out_for: TimeDelta::ZERO,
            last_outage: None,
            flows_since: None,
            told: None,
        }
    }

    /// Takes in a step that shows a sign of it.
    pub fn add(&mut self, now: Time, sums: &[Period; 2], out_since: Option<Time>) {
        self.times.end = now;
        self.sums.iter_mut().zip(sums).for_each(|(sum, more)| sum.add(more));
        self.out_for = now - out_since.unwrap_or(now).max(self.times.start);
        self.longest_outage = self.longest_outage.max(self.out_for);
    }

    /// Whether it ends with this step, in which messages may `flow`.
    pub fn is_over(&mut self, now: Time, flows: bool) -> bool {
        now - self.last_outage.unwrap_or(self.times.end) >= QUIET
            || (flows && now - *self.flows_since.get_or_insert(now) >= LONGEST)
    }

    /// Whether to tell that it lasts. That is so once for its losses, and once for an outage.
    pub fn has_news(&mut self) -> bool {
        let lasts = self.times.end - self.times.start >= LASTING && self.is_gap();
        let news = self.told.max(lasts.then_some(self.out_for >= LASTING));
        std::mem::replace(&mut self.told, news) != news
    }

    /// Ends it with no incident of its own.
    pub fn withdraw(&self, tell: &mut impl FnMut(News)) {
        if self.told.is_some() {
            tell(News::Withdrawn(self.times.start, self.is_of_closed_stream));
        }
    }

    /// There is no incident if the link stayed up and every message got through.
    pub fn is_gap(&self) -> bool {
        self.was_down || self.sums.iter().any(|it| it.missed() > 0)
    }

    /// Such a change drops the old desk's messages that the application has not read.
    fn is_only_a_change_of_desks(&self, after: &Vitals) -> bool {
        let [sent, received] = &self.sums;
        after.origin_changes != self.before.origin_changes
            && !self.was_down
            && self.times.end - self.times.start < LASTING
            && (sent.missed(), received.missed()) == (0, received.undelivered)
    }

    /// The incident so far, given the tape and the figures of its last step.
    pub fn explain(&self, now: Time, after: &Vitals, tape: &Tape) -> Incident {
        let Open { times, before, sums: [sent, received], .. } = self;
        let (trace, deadline_ms) = (tape.trace(), millis(self.deadline).into());
        let ages = [times.start, times.end].map(|time| millis(now - time).into());
        let mut evidence = Evidence::new(&trace, ages, deadline_ms);
        evidence.is_switched = before.is_switched || after.is_switched;
        evidence.lost_upstream = sent.lost_upstream;
        let untaken = received.undelivered.saturating_sub(received.unproven);
        let others = (received.missed() - untaken).saturating_add(sent.missed());
        evidence.is_undelivered = untaken > 0 && untaken / 9 >= others;
        let unsure = if self.is_of_closed_stream { TimeDelta::ZERO } else { LATE_NEWS };
        evidence.blocked_ms = millis(self.longest_outage - unsure).into();
        let is_same_session = after.last_session_ended == before.last_session_ended;
        // Only what comes after a silence shows its cause.
        let is_still_down = trace.steps.last().is_some_and(|it| it.down_ms > 0);
        let had_another_fault = self.cut_off >= CUT_OFF || self.outage_when_heard >= EARLIER_OUTAGE;
        let of_restart = if had_another_fault { Cause::Unknown } else { Cause::PeerRestarted };
        let cause = match after.contact {
            _ if self.is_of_closed_stream && self.was_down => Cause::NoEpoch,
            _ if self.is_of_closed_stream || before.contact == Contact::Searching => Cause::Unknown,
            _ if is_same_session && is_still_down => Cause::Unknown,
            _ if is_same_session && self.is_only_a_change_of_desks(after) => Cause::Handover,
            _ if is_same_session => evidence.cause(),
            Contact::Waiting => of_restart,
            Contact::Up if after.controller == before.controller => of_restart,
            _ if after.controller != before.controller => Cause::Handover,
            _ => Cause::Unknown,
        };
        Incident {
            times: times.clone(),
            gap_ms: if self.is_of_closed_stream {
                evidence.blocked_ms.max(1)
            } else {
                evidence.longest_gap_ms()
            },
            grows: self.out_for >= LASTING && times.end == now,
            is_of_closed_stream: self.is_of_closed_stream,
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
