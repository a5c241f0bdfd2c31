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
use self::incident::{LASTING, Open, Streams};
pub use self::meter::Rank;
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
use crate::Direction;
use crate::stats::Failures;

/// A step ends at the first visit after this time.
const STEP: TimeDelta = TimeDelta::from_millis(50);
/// A visit that comes so long after a tick was due shows a stall.
const STALL: TimeDelta = TimeDelta::from_millis(15);
/// Packets that go unanswered for so long begin an incident, although their losses are not known yet.
const UNANSWERED: TimeDelta = TimeDelta::from_millis(50);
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
    /// The same for streams that have no epoch. That can last for days, and must not hide the gaps of the others.
    closed: Option<Box<Open>>,
    /// The end of the last incident of the first kind, and the last step at whose end the peer was not heard.
    told_until: Time,
    unheard_at: Time,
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
            closed: None,
            told_until: now,
            unheard_at: now,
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

    /// Ends the incidents that are open, since the connection ends. Call it after a last step.
    pub fn finish(&mut self, mut tell: impl FnMut(News)) {
        [self.open.take(), self.closed.take()].into_iter().for_each(|it| self.close(it, &mut tell));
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
        let mut streams = self.measure(&vitals, stalled, streams);

        let is_new_session = vitals.last_session_ended != last.last_session_ended;
        let was_in_use = matches!(last.contact, Contact::Up | Contact::Silent);
        self.has_met |= vitals.contact != Contact::Searching;
        let is_down = match vitals.contact {
            Contact::Silent => true,
            Contact::Searching if !self.has_met => now - self.opened >= USUAL_START,
            Contact::Searching => {
                was_in_use || self.open.as_ref().is_some_and(|it| it.times.end == began)
            }
            Contact::Up => streams.down_since[Outage::NoPath as usize].is_some(),
            Contact::Waiting | Contact::Standby => false,
        };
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

        (self.stepped, self.last) = (now, vitals);
        let packets = self.follow_paths(now - began, is_new_session, paths, &mut tell);
        self.follow_closed_streams(&mut streams, began, is_down || has_restarted, &mut tell);
        let is_refusing = streams.sums[Direction::Send as usize].refused > 0;
        if step.has_losses() || is_down || is_unanswered || has_restarted || is_refusing {
            let down_since = streams.down_since[Outage::NoPath as usize];
            let down_since = if self.has_met { down_since } else { Some(self.opened) };
            // An outage counts only once it has lasted, but then from its start.
            let start = down_since.map_or(began, |it| it.max(self.told_until).min(began));
            let mut open = self.open.take().unwrap_or_else(|| self.begin(start, last, &streams));
            let down_since = is_down.then(|| down_since.unwrap_or(began - open.out_for));
            open.add(now, &streams.sums, down_since.into_iter().chain(streams.losing_since).min());
            open.was_down |= is_down || has_restarted;
            if last.is_cut_off && vitals.is_cut_off && !is_stall {
                open.cut_off = open.cut_off + (now - began);
            }
            let is_heard = packets.iter().any(|it| it[Direction::Receive as usize].arrived > 0);
            if is_heard && vitals.last_session_ended == open.before.last_session_ended {
                open.outage_when_heard = open.longest_outage;
            }
            if is_down || has_restarted || is_unanswered || open.out_for > TimeDelta::ZERO {
                open.last_outage = Some(now);
            }
            self.open = Some(open);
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

        let flows = vitals.contact == Contact::Up && !is_down && vitals.unanswered < UNANSWERED;
        self.open = self.open.take().and_then(|it| self.keep_open(it, flows, &mut tell));
    }

    /// Takes the step's refusals, unless they belong to an outage of the whole link.
    fn follow_closed_streams(
        &mut self,
        streams: &mut Streams,
        began: Time,
        is_outage: bool,
        tell: &mut impl FnMut(News),
    ) {
        let (now, vitals) = (self.stepped, self.last);
        if vitals.contact != Contact::Up {
            self.unheard_at = now;
        }
        let wait = if self.closed.is_some() { TimeDelta::ZERO } else { LASTING + vitals.rtt };
        let since =
            streams.down_since[Outage::NoEpoch as usize].filter(|_| now - self.unheard_at > wait);
        let is_outage = is_outage || self.open.as_ref().is_some_and(|it| it.was_down);
        let refused = &mut streams.sums[Direction::Send as usize].refused;
        let mut closed = self.closed.take();
        if since.is_some() || (*refused > 0 && !is_outage) {
            let sums = [
                Period { refused: std::mem::take(refused), ..Period::default() },
                Period::default(),
            ];
            let start = since.map_or(began, |it| it.max(self.unheard_at).min(began));
            let open = closed.get_or_insert_with(|| self.begin(start, vitals, streams));
            open.add(now, &sums, since);
            open.was_down |= since.is_some();
            open.is_of_closed_stream = true;
            open.flows_since.take_if(|_| since.is_some());
        }
        self.closed = closed.and_then(|it| self.keep_open(it, since.is_none(), tell));
    }

    fn begin(&self, start: Time, before: Vitals, streams: &Streams) -> Box<Open> {
        let down = (0..self.paths.len()).filter(|&index| self.paths[index].is_down());
        Open::new(start, before, streams.deadline, down.collect()).into()
    }

    /// Tells what is new of an incident, and gives it back unless it is over.
    fn keep_open(
        &mut self,
        mut open: Box<Open>,
        flows: bool,
        tell: &mut impl FnMut(News),
    ) -> Option<Box<Open>> {
        if open.is_over(self.stepped, flows) {
            self.close(Some(open), tell);
            return None;
        }
        if open.has_news() {
            tell(News::Lasting(open.explain(self.stepped, &self.last, &self.tape).into()));
        }
        Some(open)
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

    fn close(&mut self, open: Option<Box<Open>>, tell: &mut impl FnMut(News)) {
        if let Some(open) = open.filter(|it| it.is_gap()) {
            self.incidents += 1;
            if !open.is_of_closed_stream {
                self.told_until = open.times.end;
            }
            tell(News::Incident(open.explain(self.stepped, &self.last, &self.tape).into()));
        }
    }
}
