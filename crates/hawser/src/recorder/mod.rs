//! Keeps each connection's last seconds, and explains each of its gaps.
//!
//! The worker visits a recorder whenever it serves or feeds its connection, whose state is then in the cache. So an idle
//! connection costs next to nothing, and a call that comes late shows a stall of the thread.

mod cause;
mod drive;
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
use self::drive::DriveGap;
pub use self::incident::Incident;
use self::incident::{LASTING, NO_DEADLINE, Open, Streams};
use self::meter::{BRIEF, Look, Outage, USUAL_START};
pub use self::meter::{Rank, StreamMeter};
pub use self::paths::PathChange;
use self::paths::PathWatch;
pub use self::period::Period;
use self::seconds::Seconds;
pub use self::seconds::ServiceSeconds;
use self::step::millis;
pub use self::step::{Packets, PathStep, Step, Trace};
use self::tape::Tape;
use crate::Direction;
use crate::stats::{Failures, Gap};

/// A step ends at the first visit after this time.
const STEP: TimeDelta = TimeDelta::from_millis(50);
/// A visit that comes so long after a tick was due shows a stall.
const STALL: TimeDelta = TimeDelta::from_millis(15);
/// Packets that go unanswered for so long begin an incident, although their losses are not known yet.
const UNANSWERED: TimeDelta = TimeDelta::from_millis(50);
/// However long an incident is, so much of the time before it is kept.
const LEAD_IN: TimeDelta = TimeDelta::from_secs(1);
/// After a stall or a cut of its own, an end has heard within this time who has the crane.
const CATCHES_UP: TimeDelta = TimeDelta::from_secs(2);

/// What a recorder has to tell.
#[derive(Clone, Debug)]
pub enum News {
    /// The path with this index has changed.
    Path(usize, PathChange),
    /// A gap goes on. Its `Incident` follows, with the same start, unless it is withdrawn.
    Lasting(Box<Incident>),
    /// The gap with this start and this [`Incident::is_of_closed_stream`] is a part of another, or was none.
    Withdrawn(Time, bool),
    /// A gap is over, or its connection is.
    Incident(Box<Incident>),
}

/// One connection's recorder.
pub struct Recorder {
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
    /// The gap of the drive that it carries, and the end of the last one.
    drive: Option<Box<DriveGap>>,
    drive_told_until: Time,
    /// Its last step as a standby, and the last in which this end was stalled or cut off.
    stood_by_at: Time,
    away_at: Option<Time>,
    seconds: Seconds,
    /// How many it has told of.
    pub incidents: u64,
}

/// One stream, as a step finds it.
#[allow(missing_docs, reason = "each is as the stream has it")]
pub struct Reading<'a> {
    pub meter: &'a mut StreamMeter,
    pub vitals: StreamVitals<'a>,
    pub failures: Failures,
    pub is_closing: bool,
    pub is_hidden: bool,
}

impl Recorder {
    /// For a connection that is opened now, with so many paths.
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
            drive: None,
            drive_told_until: Time::default(),
            stood_by_at: now,
            away_at: None,
            seconds: Seconds::default(),
            incidents: 0,
        }
    }

    /// Since it was opened.
    pub fn seconds(&self) -> ServiceSeconds {
        self.seconds.total
    }

    /// The time of the last visit.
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
        let (stalled, is_switched) = (TimeDelta::ZERO, vitals.is_switched);
        let look = Look { now, vitals, stands_by, stalled, is_switched, was_away: self.was_away() };
        if let Some(seen) = meter.finish(&look, counters, failures) {
            self.parted.get_or_insert_default().add(&seen);
        }
        self.seconds.add_stream(meter.end_second());
    }

    /// Ends the incidents that are open, since the connection ends. Call it after a last step.
    pub fn finish(&mut self, mut tell: impl FnMut(News)) {
        [self.open.take(), self.closed.take()].into_iter().for_each(|it| self.close(it, &mut tell));
        self.close_drive(&mut tell);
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
        if stalled >= BRIEF || vitals.is_cut_off {
            self.away_at = Some(now);
        }
        let stood_by = self.stands_by;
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
        self.follow_drive(&streams);
        self.follow_closed_streams(&mut streams, began, is_down || has_restarted, &mut tell);
        let is_refusing = streams.sums[Direction::Send as usize].refused > 0;
        let is_unused = streams.is_unused == Some(true);
        if !is_unused
            && (step.has_losses() || is_down || is_unanswered || has_restarted || is_refusing)
        {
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
        // Only the host that has the drive now knows how long its gap was.
        let is_displaced = self.stands_by && !stood_by && streams.is_passed_on && self.was_away();
        if is_displaced || streams.has_moved {
            self.withdraw_all(&mut tell);
        }
        if vitals.contact != Contact::Up && self.open.is_none() {
            self.tape = Tape::default();
            return self.review_drive(&mut tell);
        }
        if self.tape.is_empty() && !self.has_met {
            (step.ms, step.down_ms) = (millis(now - self.opened), millis(now - self.opened));
        }
        let kept = self.open.as_ref().map(|open| now - open.times.start + LEAD_IN);
        self.tape.push(step, &packets[..self.paths.len()], kept.map_or(0, millis).into());

        let flows = vitals.contact == Contact::Up && !is_down && vitals.unanswered < UNANSWERED;
        self.open = self.open.take().and_then(|it| self.keep_open(it, flows, &mut tell));
        self.review_drive(&mut tell);
    }

    fn was_away(&self) -> bool {
        self.away_at.is_some_and(|it| self.visited - it < CATCHES_UP)
    }

    fn follow_drive(&mut self, streams: &Streams) {
        let now = self.stepped;
        let gap = streams.gap.map(|it| Gap { since: it.since.max(self.drive_told_until), ..it });
        let is_long = |it: &Gap| it.until.is_none_or(|until| until - it.since >= LASTING);
        let gap = gap.filter(|it| !self.stands_by && is_long(it));
        if let (Some(Gap { since, .. }), None) = (gap, &self.drive) {
            let cause = match streams.is_passed_on {
                true if since <= self.stood_by_at => Cause::Handover,
                true => Cause::Upstream,
                false => Cause::Unknown,
            };
            let deadline = streams.deadline.unwrap_or(NO_DEADLINE);
            self.drive = Some(DriveGap::new(since, deadline, self.last.controller, cause).into());
        }
        self.drive.iter_mut().for_each(|it| it.follow(now, gap));
    }

    /// Tells what is new of the drive's gap. An incident of the connection that began with it stands for it meanwhile.
    fn review_drive(&mut self, tell: &mut impl FnMut(News)) {
        let (now, Some(drive)) = (self.stepped, &mut self.drive) else { return };
        let mut own = self.open.iter().chain(&self.closed);
        if let Some(same) = own.find(|it| it.is_gap() && drive.began_with(it.times.start)) {
            if drive.is_over(now) && same.times.end == now && same.out_for >= LASTING {
                self.withdraw_drive(tell);
            }
        } else if drive.is_over(now) {
            // The last losses of a gap are known only after it.
            let is_shown =
                |it: &mut Box<Open>| drive.is_shown_by(&it.explain(now, &self.last, &self.tape));
            let last = self.open.take_if(is_shown);
            self.close(last, tell);
            self.close_drive(tell);
        } else if drive.told.is_none() {
            let incident = drive.explain(now, self.tape.trace());
            drive.told = Some(incident.times.start);
            tell(News::Lasting(incident.into()));
        }
    }

    fn close_drive(&mut self, tell: &mut impl FnMut(News)) {
        let Some(drive) = &self.drive else { return };
        let incident = drive.explain(self.stepped, self.tape.trace());
        self.withdraw_drive(tell);
        self.incidents += 1;
        tell(News::Incident(incident.into()));
    }

    fn withdraw_drive(&mut self, tell: &mut impl FnMut(News)) {
        if let Some(drive) = self.drive.take() {
            self.drive_told_until = drive.times.end;
            drive.told.into_iter().for_each(|it| tell(News::Withdrawn(it, true)));
        }
    }

    fn withdraw_all(&mut self, tell: &mut impl FnMut(News)) {
        let all = [self.open.take(), self.closed.take()].into_iter().flatten();
        all.for_each(|it| it.withdraw(tell));
        self.withdraw_drive(tell);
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
        let is_brief = |it: &Open| now - it.times.start < BRIEF + self.last.rtt + STEP;
        if self.stands_by {
            self.stood_by_at = now;
            self.open
                .iter()
                .filter(|it| is_brief(it))
                .for_each(|_| self.seconds.count_as_standby());
        }

        let changes_hands = self.last.contact == Contact::Up
            && self.last.controller.is_some_and(|it| vitals.controller != Some(it));
        let is_releasing = vitals.has_released && contact == Contact::Up;
        let stands_by = self.stands_by || changes_hands || is_releasing;
        let is_switched = vitals.is_switched || self.last.is_switched;
        let look = Look { now, vitals, stands_by, stalled, is_switched, was_away: self.was_away() };
        let mut streams = self.parted.take().map_or_else(Streams::default, |it| *it);
        for Reading { meter, vitals, failures, is_closing, is_hidden } in readings {
            streams.add_failures(&failures, is_hidden);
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
            if !open.is_of_closed_stream {
                self.told_until = open.times.end;
            }
            let incident = open.explain(self.stepped, &self.last, &self.tape);
            if let Some(drive) = self.drive.as_mut().filter(|it| it.is_shown_by(&incident)) {
                drive.add(incident);
                return open.withdraw(tell);
            }
            self.incidents += 1;
            tell(News::Incident(incident.into()));
        }
    }
}
