//! Keeps each connection's last seconds, and explains each of its gaps.
//!
//! The worker visits a recorder whenever it serves or feeds its connection, whose state is then in the cache. So an idle
//! connection costs next to nothing, and a call that comes late shows a stall of the thread.

mod cause;
mod paths;
mod seconds;
mod step;
mod tape;
#[cfg(test)]
mod tests;

use std::ops::Range;

use hawser_proto::{
    Connection, Console, Contact, MAX_PATHS, PathVitals, Priority, StreamId, Time, TimeDelta,
    Vitals,
};

pub use self::cause::Cause;
use self::cause::Evidence;
pub use self::paths::PathChange;
use self::paths::PathWatch;
use self::seconds::Meter;
pub use self::seconds::ServiceSeconds;
pub use self::step::{Packets, PathStep, Step, Trace};
use self::step::{increase, millis};
use self::tape::Tape;

/// A step ends at the first visit after this time.
const STEP: TimeDelta = TimeDelta::from_millis(50);
/// A visit that comes so long after a tick was due shows a stall.
const STALL: TimeDelta = TimeDelta::from_millis(15);
/// Packets that go unanswered for so long begin an incident, although their losses are not known yet.
const UNANSWERED: TimeDelta = TimeDelta::from_millis(50);
/// From this time on that is an outage of one direction.
const ONE_WAY: TimeDelta = TimeDelta::from_millis(200);
/// An incident ends after so long with no trouble.
const QUIET: TimeDelta = TimeDelta::from_millis(700);
/// Losses that go on while the peer is heard are reported this often.
const LONGEST: TimeDelta = TimeDelta::from_secs(10);
/// A connection whose streams are all left out is judged as if they had this deadline.
const NO_DEADLINE: TimeDelta = TimeDelta::from_millis(200);
/// However long an incident is, so much of the time before it is kept.
const LEAD_IN: TimeDelta = TimeDelta::from_secs(1);

/// What a recorder has to tell.
#[derive(Clone, Debug)]
pub enum News {
    /// The path with this index has changed.
    Path(usize, PathChange),
    /// A gap is over.
    Incident(Box<Incident>),
}

/// Losses or an outage, with under a second between any two parts.
#[derive(Clone, Debug)]
pub struct Incident {
    /// From its first sign to its last.
    pub times: Range<Time>,
    /// The longest time in it for which one direction's messages did not get through.
    pub gap_ms: u64,
    /// Why.
    pub cause: Cause,
    /// The peer's messages that were lost.
    pub lost: u64,
    /// This end's messages that were lost, or never confirmed.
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

/// One connection's recorder.
pub(crate) struct Recorder {
    visited: Time,
    /// When the last step ended, and the figures of that time.
    stepped: Time,
    last: Vitals,
    paths: Box<[PathWatch]>,
    tape: Tape,
    open: Option<Box<Open>>,
    meter: Meter,
    /// How many it has told of.
    pub incidents: u64,
    /// The tunnel's streams. A TCP transfer makes its own losses, so only those of high priority count.
    pub elastic: Vec<StreamId>,
}

/// An incident that is not over yet.
struct Open {
    times: Range<Time>,
    before: Vitals,
    already_down: Vec<usize>,
    was_down: bool,
    /// Since when messages have got through, perhaps with further gaps.
    flows_since: Option<Time>,
}

impl Recorder {
    pub fn new(now: Time, paths: usize) -> Self {
        Self {
            visited: now,
            stepped: now,
            last: Vitals::default(),
            paths: vec![PathWatch::default(); paths].into(),
            tape: Tape::default(),
            open: None,
            meter: Meter::default(),
            incidents: 0,
            elastic: Vec::new(),
        }
    }

    pub fn seconds(&self) -> ServiceSeconds {
        self.meter.seconds
    }

    #[inline]
    pub fn visit(&mut self, now: Time, connection: &Connection, tell: impl FnMut(News)) {
        let now = now.max(self.visited);
        let away = now - std::mem::replace(&mut self.visited, now);
        if now - self.stepped >= STEP || away >= self.last.tick + STALL {
            self.look((now, away), connection, tell);
        }
    }

    #[inline(never)]
    fn look(
        &mut self,
        (now, away): (Time, TimeDelta),
        connection: &Connection,
        tell: impl FnMut(News),
    ) {
        let vitals = connection.vitals(now, |stream, priority| match priority {
            Priority::High => true,
            Priority::Normal => !self.elastic.contains(&stream),
            Priority::Low => false,
        });
        self.step((now, away), vitals, connection.path_vitals(now), tell);
    }

    /// Ends a step. The visit before this one was `away` ago.
    fn step(
        &mut self,
        (now, away): (Time, TimeDelta),
        vitals: Vitals,
        paths: impl Iterator<Item = PathVitals>,
        mut tell: impl FnMut(News),
    ) {
        let began = std::mem::replace(&mut self.stepped, now);
        let last = std::mem::replace(&mut self.last, vitals);
        let is_new_session = vitals.last_session_ended != last.last_session_ended;
        let was_in_use = matches!(last.contact, Contact::Up | Contact::Silent);
        let is_down = match vitals.contact {
            Contact::Silent => true,
            Contact::Searching => {
                was_in_use || self.open.as_ref().is_some_and(|it| it.times.end == began)
            }
            Contact::Up | Contact::Waiting | Contact::Standby => false,
        };
        let mut step = Step::between(&last, &vitals, now - began);
        step.down_ms = if is_down { step.ms } else { 0 };
        if away >= last.tick.max(vitals.tick) + STALL {
            step.stalled_ms = millis(away);
        }

        let mut packets = [PathStep::default(); MAX_PATHS];
        let paths = paths.chain(std::iter::repeat_with(PathVitals::default));
        for (index, (watch, path)) in self.paths.iter_mut().zip(paths).enumerate() {
            let earlier = std::mem::replace(&mut watch.last, path);
            let earlier = if is_new_session { PathVitals::default() } else { earlier };
            packets[index] = [
                Packets::between(earlier.send, path.send),
                Packets::between(earlier.receive, path.receive),
            ];
            let is_heard = vitals.contact == Contact::Up;
            watch.look(now - began, is_heard, |change| tell(News::Path(index, change)));
        }

        let is_unanswered = step.unanswered_ms > 0 && vitals.unanswered >= UNANSWERED;
        let is_cut_off =
            is_unanswered && vitals.contact == Contact::Up && vitals.unanswered >= ONE_WAY;
        self.meter.add(
            step,
            now - began,
            if is_cut_off { Contact::Silent } else { vitals.contact },
        );
        // A restart can be over before the link counts as down.
        let has_restarted = was_in_use
            && is_new_session
            && vitals.contact != Contact::Standby
            && vitals.controller == last.controller;
        if step.has_losses() || is_down || is_unanswered || has_restarted {
            let down = (0..self.paths.len()).filter(|&index| self.paths[index].is_down());
            let open = self.open.get_or_insert_with(|| {
                let (times, already_down) = (began..now, down.collect());
                Open { times, before: last, already_down, was_down: false, flows_since: None }
                    .into()
            });
            open.times.end = now;
            open.was_down |= is_down || has_restarted;
        }
        if vitals.contact != Contact::Up && self.open.is_none() {
            self.tape = Tape::default();
            return;
        }
        let kept = self.open.as_ref().map(|open| now - open.times.start + LEAD_IN);
        self.tape.push(step, &packets[..self.paths.len()], kept.map_or(0, millis).into());

        let is_over = |open: &mut Box<Open>| {
            let flows = vitals.contact == Contact::Up && vitals.unanswered < UNANSWERED;
            now - open.times.end >= QUIET
                || (flows && now - *open.flows_since.get_or_insert(now) >= LONGEST)
        };
        if let Some(incident) = self.open.take_if(is_over).and_then(|open| self.close(*open)) {
            self.incidents += 1;
            tell(News::Incident(incident.into()));
        }
    }

    /// There is no incident if the link stayed up and every message got through.
    fn close(&self, Open { times, before, already_down, was_down, .. }: Open) -> Option<Incident> {
        let (now, after) = (self.stepped, &self.last);
        let more = |count: fn(&Vitals) -> u64| count(after).saturating_sub(count(&before));
        let (lost, sent_lost) = (more(|it| it.lost), more(|it| it.sent_lost));
        if !was_down && lost == 0 && sent_lost == 0 {
            return None;
        }
        let (trace, deadline) = (self.tape.trace(), before.deadline.unwrap_or(NO_DEADLINE));
        let deadline_ms = millis(deadline).into();
        let ages = [times.start, times.end].map(|time| millis(now - time).into());
        let mut evidence = Evidence::new(&trace, ages, deadline_ms);
        evidence.is_switched = before.is_switched || after.is_switched;
        evidence.lost_upstream = more(|it| it.lost_upstream);
        let cause = match after.contact {
            _ if after.last_session_ended == before.last_session_ended => evidence.cause(),
            Contact::Waiting => Cause::PeerRestarted,
            Contact::Up if after.controller == before.controller => Cause::PeerRestarted,
            _ if after.controller != before.controller => Cause::Handover,
            _ => Cause::Unknown,
        };
        Some(Incident {
            times,
            gap_ms: evidence.gap_ms(),
            cause,
            lost,
            sent_lost,
            controller: before.controller,
            already_down,
            deadline_ms,
            trace,
            traced_until: now,
        })
    }
}

impl Step {
    fn between(last: &Vitals, now: &Vitals, length: TimeDelta) -> Self {
        let more = |count: fn(&Vitals) -> u64| increase(count(last), count(now));
        let (lost, sent) = (more(|it| it.lost), more(|it| it.sent));
        let unanswered = (now.unanswered - last.unanswered).min(length);
        Self {
            ms: millis(length),
            unheard_ms: millis(now.silences.unheard - last.silences.unheard),
            absent_ms: millis(now.silences.absent - last.silences.absent),
            unanswered_ms: if sent > 0 { millis(unanswered) } else { 0 },
            received: more(|it| it.received),
            lost,
            peer_shed: lost.saturating_sub(more(|it| it.given_up)),
            sent,
            shed: more(|it| it.shed),
            sent_lost: more(|it| it.sent_lost),
            paused: more(|it| it.paused),
            upstream_down: now.is_upstream_down.into(),
            peer_full: now.peer_is_full.into(),
            ..Self::default()
        }
    }
}
