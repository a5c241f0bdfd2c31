//! Keeps each connection's last seconds, and explains each of its gaps.
//!
//! The worker visits a recorder whenever it serves or feeds its connection, whose state is then in the cache. So an idle
//! connection costs next to nothing, and a call that comes late shows a stall of the thread.

mod cause;
mod incident;
mod meter;
mod paths;
mod period;
mod seconds;
mod step;
mod tape;
#[cfg(test)]
mod tests;

use hawser_proto::{
    Contact, Counters, MAX_PATHS, PathVitals, StreamVitals, Time, TimeDelta, Vitals,
};

pub use self::cause::Cause;
pub use self::incident::Incident;
use self::incident::{Open, Streams};
pub(crate) use self::meter::StreamMeter;
use self::meter::{Look, Outage, USUAL_START};
pub use self::paths::PathChange;
use self::paths::PathWatch;
pub use self::period::Period;
use self::seconds::Seconds;
pub use self::seconds::ServiceSeconds;
use self::step::millis;
pub use self::step::{Packets, PathStep, Step, Trace};
use self::tape::Tape;
use crate::stats::Failures;

/// A step ends at the first visit after this time.
const STEP: TimeDelta = TimeDelta::from_millis(50);
/// A visit that comes so long after a tick was due shows a stall.
const STALL: TimeDelta = TimeDelta::from_millis(15);
/// Packets that go unanswered for so long begin an incident, although their losses are not known yet.
const UNANSWERED: TimeDelta = TimeDelta::from_millis(50);
/// An incident ends after so long with no trouble.
const QUIET: TimeDelta = TimeDelta::from_millis(700);
/// Losses that go on while the peer is heard are reported this often.
const LONGEST: TimeDelta = TimeDelta::from_secs(10);
/// An incident is told of once it has lasted so long, in case this process does not live to see its end.
const LASTING: TimeDelta = TimeDelta::from_millis(300);
/// However long an incident is, so much of the time before it is kept.
const LEAD_IN: TimeDelta = TimeDelta::from_secs(1);

/// What a recorder has to tell.
#[derive(Clone, Debug)]
pub enum News {
    /// The path with this index has changed.
    Path(usize, PathChange),
    /// A gap goes on. Its `Incident` follows, with the same start.
    Lasting(Box<Incident>),
    /// A gap is over, or its connection is.
    Incident(Box<Incident>),
}

/// One connection's recorder.
pub(crate) struct Recorder {
    opened: Time,
    visited: Time,
    /// When the last step ended, and the figures of that time.
    stepped: Time,
    last: Vitals,
    /// The peer has answered at some time.
    has_met: bool,
    /// A standby that loses its own links knows nothing of the crane, and stays one.
    stands_by: bool,
    paths: Box<[PathWatch]>,
    /// What the streams that have gone add to the next step.
    parted: Option<Box<Streams>>,
    tape: Tape,
    open: Option<Box<Open>>,
    /// The end of the last incident.
    told_until: Time,
    seconds: Seconds,
    /// How many it has told of.
    pub incidents: u64,
}

/// One stream, as a step finds it.
pub(crate) struct Reading<'a> {
    pub meter: &'a mut StreamMeter,
    pub vitals: StreamVitals<'a>,
    pub failures: Failures,
    pub is_closing: bool,
}

impl Recorder {
    pub fn new(now: Time, paths: usize) -> Self {
        Self {
            opened: now,
            visited: now,
            stepped: now,
            last: Vitals::default(),
            has_met: false,
            stands_by: false,
            paths: vec![PathWatch::default(); paths].into(),
            parted: None,
            tape: Tape::default(),
            open: None,
            told_until: now,
            seconds: Seconds::default(),
            incidents: 0,
        }
    }

    pub fn seconds(&self) -> ServiceSeconds {
        self.seconds.total
    }

    pub fn visited(&self) -> Time {
        self.visited
    }

    /// If a [`step`](Self::step) is due, this gives the time since the visit before.
    #[inline]
    pub fn visit(&mut self, now: Time) -> Option<TimeDelta> {
        let now = now.max(self.visited);
        let away = now - std::mem::replace(&mut self.visited, now);
        (now - self.stepped >= STEP || away >= self.last.tick + STALL).then_some(away)
    }

    /// Takes in the last counters of a stream that has gone.
    pub fn part(&mut self, meter: &mut StreamMeter, counters: Counters<'_>, failures: &Failures) {
        let (now, vitals, stands_by) = (self.visited, &self.last, self.stands_by);
        let look = Look { now, vitals, stands_by, stalled: TimeDelta::ZERO };
        if let Some(seen) = meter.finish(&look, counters, failures) {
            self.parted.get_or_insert_default().add(&seen);
        }
        self.seconds.add_stream(meter.end_second());
    }

    /// Ends the incident that is open, since the connection ends. Call it after a last step.
    pub fn finish(&mut self, mut tell: impl FnMut(News)) {
        self.close(&mut tell);
    }

    /// Ends a step at the time of the last visit. The one before that was `away` ago.
    pub fn step<'a>(
        &mut self,
        away: TimeDelta,
        vitals: Vitals,
        paths: impl Iterator<Item = PathVitals>,
        streams: impl Iterator<Item = Reading<'a>>,
        mut tell: impl FnMut(News),
    ) {
        let (began, now, last) = (self.stepped, self.visited, self.last);
        let is_stall = away >= last.tick.max(vitals.tick) + STALL;
        let stalled = if is_stall { away } else { TimeDelta::ZERO };
        let streams = self.measure(&vitals, stalled, streams);

        let is_new_session = vitals.last_session_ended != last.last_session_ended;
        let was_in_use = matches!(last.contact, Contact::Up | Contact::Silent);
        self.has_met |= vitals.contact != Contact::Searching;
        let is_down = match vitals.contact {
            Contact::Silent => true,
            Contact::Searching if !self.has_met => now - self.opened >= USUAL_START,
            Contact::Searching => {
                was_in_use || self.open.as_ref().is_some_and(|it| it.times.end == began)
            }
            Contact::Up => streams.outage == Some(Outage::NoPath),
            Contact::Waiting | Contact::Standby => false,
        };
        let lacks_epoch = vitals.contact == Contact::Up && streams.outage.is_some();
        let mut step = Step::between(&last, &vitals, &streams.sums, now - began);
        step.down_ms = if is_down { step.ms } else { 0 };
        step.stalled_ms = millis(stalled);

        let is_unanswered =
            step.sent > 0 && step.unanswered_ms > 0 && vitals.unanswered >= UNANSWERED;
        // A restart can be over before the link counts as down.
        let has_restarted = was_in_use
            && is_new_session
            && vitals.contact != Contact::Standby
            && vitals.controller == last.controller;
        let is_fault = step.has_losses() || is_down || is_unanswered || has_restarted;
        let is_other = |it: &Open| it.last_fault.is_none() && now - it.times.start >= QUIET;
        if is_fault && self.open.as_deref().is_some_and(is_other) {
            self.close(&mut tell);
        }

        (self.stepped, self.last) = (now, vitals);
        let packets = self.follow_paths(now - began, is_new_session, paths, &mut tell);
        if is_fault || lacks_epoch || streams.sums.iter().any(|it| it.refused > 0) {
            let down = (0..self.paths.len()).filter(|&index| self.paths[index].is_down());
            let open = self.open.get_or_insert_with(|| {
                // An outage counts only once it has lasted, but then from its start.
                let start = if self.has_met { streams.down_since } else { Some(self.opened) };
                let start = start.map_or(began, |it| it.max(self.told_until).min(began));
                Open::new(start, last, streams.deadline, down.collect()).into()
            });
            open.add(now, &streams);
            open.was_down |= is_down || lacks_epoch || has_restarted;
            let is_losing = streams.losing_since.is_some_and(|since| since < now);
            if is_down || has_restarted || is_unanswered || is_losing {
                open.last_outage = Some(now);
            }
            open.last_fault = if is_fault { Some(now) } else { open.last_fault };
        }
        if vitals.contact != Contact::Up && self.open.is_none() {
            self.tape = Tape::default();
            return;
        }
        if self.tape.is_empty() && !self.has_met {
            (step.ms, step.down_ms) = (millis(now - self.opened), millis(now - self.opened));
        }
        let kept = self.open.as_ref().map(|open| now - open.times.start + LEAD_IN);
        self.tape.push(step, &packets[..self.paths.len()], kept.map_or(0, millis).into());

        let Some(open) = &mut self.open else { return };
        let flows = vitals.contact == Contact::Up && !is_down && vitals.unanswered < UNANSWERED;
        let flows = flows && (open.last_fault.is_some() || !lacks_epoch);
        if now - open.last_outage.or(open.last_fault).unwrap_or(open.times.end) >= QUIET
            || (flows && now - *open.flows_since.get_or_insert(now) >= LONGEST)
        {
            self.close(&mut tell);
        } else if open.times.end - open.times.start >= LASTING
            && open.is_gap()
            && !std::mem::replace(&mut open.is_told, true)
        {
            tell(News::Lasting(open.explain(now, &vitals, &self.tape).into()));
        }
    }

    /// Gives each stream its part of a step, and counts the seconds.
    fn measure<'a>(
        &mut self,
        vitals: &Vitals,
        stalled: TimeDelta,
        readings: impl Iterator<Item = Reading<'a>>,
    ) -> Streams {
        let (now, contact) = (self.visited, vitals.contact);
        self.stands_by =
            contact == Contact::Standby || (self.stands_by && contact == Contact::Searching);
        let mut link = Period::default();
        match contact {
            _ if self.stands_by => link.standby = now - self.stepped,
            Contact::Up => (link.up, link.stalled) = (now - self.stepped, stalled),
            _ => link.down = now - self.stepped,
        }
        let ends_second = self.seconds.add(&link);

        let changes_hands = self.last.contact == Contact::Up
            && self.last.controller.is_some_and(|it| vitals.controller != Some(it));
        let is_releasing = vitals.has_released && contact == Contact::Up;
        let stands_by = self.stands_by || changes_hands || is_releasing;
        let look = Look { now, vitals, stands_by, stalled };
        let mut streams = self.parted.take().map_or_else(Streams::default, |it| *it);
        for Reading { meter, vitals, failures, is_closing } in readings {
            if let Some(seen) = meter.step(&look, &vitals, &failures, is_closing) {
                streams.add(&seen);
                streams.deadline = streams.deadline.into_iter().chain([vitals.deadline]).min();
            }
            if ends_second {
                self.seconds.add_stream(meter.end_second());
            }
        }
        if ends_second {
            self.seconds.end();
        }
        streams
    }

    fn follow_paths(
        &mut self,
        length: TimeDelta,
        is_new_session: bool,
        paths: impl Iterator<Item = PathVitals>,
        tell: &mut impl FnMut(News),
    ) -> [PathStep; MAX_PATHS] {
        let mut packets = [PathStep::default(); MAX_PATHS];
        let paths = paths.chain(std::iter::repeat_with(PathVitals::default));
        for (index, (watch, path)) in self.paths.iter_mut().zip(paths).enumerate() {
            let earlier = std::mem::replace(&mut watch.last, path);
            let earlier = if is_new_session { PathVitals::default() } else { earlier };
            packets[index] = [
                Packets::between(earlier.send, path.send),
                Packets::between(earlier.receive, path.receive),
            ];
            let is_heard = self.last.contact == Contact::Up;
            watch.look(length, is_heard, |change| tell(News::Path(index, change)));
        }
        packets
    }

    fn close(&mut self, tell: &mut impl FnMut(News)) {
        if let Some(open) = self.open.take().filter(|it| it.is_gap()) {
            (self.incidents, self.told_until) = (self.incidents + 1, open.times.end);
            tell(News::Incident(open.explain(self.stepped, &self.last, &self.tape).into()));
        }
    }
}
