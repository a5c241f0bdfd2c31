//! A desk's account of its crane.

use std::collections::VecDeque;
use std::ops::Range;

use hawser::Direction;
use hawser::stats::{Gap, Period};
use hawser_proto::{NameHash, Time, TimeDelta};

use super::lack::Lack;
use super::picture::{Picture, Sight};
use super::{GRACE, MISSES_EVERY, TELL_ALL_EVERY, TELL_EVERY, ToldGap, Word};
use crate::diagnosis::Fault;
use crate::log::Event;

/// A new assignment's streams have so long to open, as any other.
const USUAL_START: TimeDelta = TimeDelta::from_secs(3);
/// A port that has missed all its messages for so long gets nothing, until it has missed none for the second time.
const LOSING: [TimeDelta; 2] = [TimeDelta::from_millis(300), TimeDelta::from_millis(1_200)];
/// A port that has had no message for so long is no sign that the drive works.
const IDLE_AFTER: TimeDelta = TimeDelta::from_secs(10);
/// A message that came over a deadline and so long before a fault showed was the last one anyway.
const NOTICED_WITHIN: TimeDelta = TimeDelta::from_secs(1);
/// A minute is so many checkpoints, so far apart, as in the status.
const CHECKPOINTS: (usize, TimeDelta) = (12, TimeDelta::from_secs(5));

/// `C` names a connection.
pub(in super::super) struct Account<C> {
    crane: Option<(u16, u64)>,
    /// It has had a crane or a release since its start.
    pub is_attended: bool,
    /// The applications have had their streams under this grant.
    has_worked: bool,
    ports: Vec<Flow>,
    checkpoint_at: Time,
    picture: Picture,
    /// Since when the picture has had a fault.
    black_since: Option<Time>,
    /// Since when messages have been missing, and when the last one before that was handed over.
    failing: Option<(Time, Time)>,
    /// The latest, with the connection that had the drive when it began.
    gap: Option<(Gap, Option<C>)>,
    gaps: u32,
    /// The connection that has the drive. In a gap it is the one that had it last.
    holder: Option<C>,
    /// Indexed by [`Direction`].
    lacks: [Lack; 2],
    is_served: bool,
    /// Its last word, and when it was due to its own host and to all.
    told: (Word, [Time; 2]),
}

/// A desk's assignment, as it is now.
#[derive(Clone, Copy)]
pub(in super::super) struct Seat<'a, C> {
    pub crane: u16,
    pub name: &'a str,
    pub grant: u64,
    /// The connection that brings it the crane's streams.
    pub connection: Option<C>,
    /// It hears a host that has its crane, or the crane itself.
    pub is_served: bool,
    /// Its messages are missed if none come. A watcher is owed none of a crane that no host is meant to have.
    pub is_owed: bool,
}

/// Who is due for a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in super::super) enum Due {
    OwnHost,
    AllHosts,
}

/// One port's last minute with its present crane.
#[derive(Clone, Debug)]
pub(crate) struct Minute {
    pub stream: String,
    pub direction: Direction,
    pub period: Period,
}

/// What has become of one port's messages with this crane.
struct Flow {
    name: String,
    hash: NameHash,
    direction: Direction,
    life: Period,
    checkpoints: VecDeque<Period>,
    /// Its life at the last update, and up to the last misses that are in a gap or a lack.
    read: Period,
    counted: Period,
    /// When most of its messages were last handed over, and the time in which it has missed them since.
    handed_at: Option<Time>,
    missing: Option<Range<Time>>,
}

impl<C: Copy + Eq> Account<C> {
    pub fn new() -> Self {
        let (crane, is_attended, has_worked, ports, checkpoint_at, picture) = Default::default();
        let (black_since, failing, gap, gaps, holder, lacks, is_served, told) = Default::default();
        Self {
            crane,
            is_attended,
            has_worked,
            ports,
            checkpoint_at,
            picture,
            black_since,
            failing,
            gap,
            gaps,
            holder,
            lacks,
            is_served,
            told,
        }
    }

    /// Takes a step of the stream that a port shows, or has last shown.
    pub fn add(&mut self, (name, direction): (&str, Direction), step: &Period) {
        if self.crane.is_none() {
            return;
        }
        match self.ports.iter_mut().find(|it| it.name == name) {
            Some(flow) => flow.life.add(step),
            // Its first step may have the misses of the last crane.
            None => self.ports.push(Flow::new(name, direction)),
        }
    }

    /// Whether this port has had a stream of its crane. Any other has no part in a gap.
    pub fn has_shown(&self, name: &str) -> bool {
        self.ports.iter().any(|it| it.name == name)
    }

    /// Call it often, with the ports that bring the crane's streams.
    pub fn update(
        &mut self,
        now: Time,
        seat: Option<Seat<'_, C>>,
        ports: &mut [Sight<'_>],
        log: impl FnMut(Event),
    ) -> Option<Due> {
        self.follow_seat(now, seat);
        self.ports.iter_mut().for_each(|it| it.update(now));
        if now - self.checkpoint_at >= CHECKPOINTS.1 {
            self.checkpoint_at = now;
            self.ports.iter_mut().for_each(Flow::add_checkpoint);
        }
        let (mut first_sign, mut last_message) = (now, None);
        for sight in ports.iter_mut() {
            let Some(flow) = self.ports.iter().find(|it| it.name == sight.name) else { continue };
            let losing_since = flow.losing_since(now);
            sight.fault = sight.fault.or(losing_since.map(|_| Fault::DeadlineMissed));
            sight.is_idle = flow.handed_at.is_none_or(|it| now - it > IDLE_AFTER);
            let sign = losing_since.unwrap_or(now);
            first_sign = first_sign.min(sign);
            let handed_at =
                flow.handed_at.filter(|&it| sign - it < sight.deadline + NOTICED_WITHIN);
            last_message = last_message.max(handed_at);
        }
        let began = last_message.unwrap_or(first_sign);
        self.picture.update(now, seat.map(|it| it.name), (ports, began), log);

        let fault = self.picture.fault();
        self.black_since = fault.map(|_| self.black_since.unwrap_or(first_sign));
        self.has_worked |= seat.is_some() && fault != Some(Fault::Down);
        // A camera that is silent sends nothing that could be missed.
        let fails =
            fault.is_some_and(|it| it != Fault::Silent) && seat.is_some_and(|it| it.is_owed);
        if fails {
            self.fail(now, (first_sign, began));
        } else {
            self.end_gap(now);
        }
        self.count_misses(now);
        if !fails || self.holder.is_none() {
            let waits = seat.filter(|it| it.is_owed).and(self.holder);
            self.holder = seat.and_then(|it| it.connection).or(waits);
        }
        self.due(now)
    }

    fn follow_seat(&mut self, now: Time, seat: Option<Seat<'_, C>>) {
        let crane = seat.map(|it| (it.crane, it.grant));
        self.is_served = seat.is_some_and(|it| it.is_served);
        if crane == self.crane {
            return;
        }
        self.end_gap(now);
        if crane.map(|it| it.0) != self.crane.map(|it| it.0) {
            (self.ports, self.gap, self.black_since) = Default::default();
        }
        self.lacks.iter_mut().for_each(Lack::end_drive);
        (self.crane, self.is_attended, self.has_worked, self.holder) = (crane, true, false, None);
    }

    fn fail(&mut self, now: Time, signs: (Time, Time)) {
        let (first_sign, since) = *self.failing.get_or_insert(signs);
        let grace = if self.has_worked { GRACE } else { USUAL_START };
        if now - first_sign >= grace && self.gap.is_none_or(|it| it.0.until.is_some()) {
            let since = since.max(self.gap.and_then(|it| it.0.until).unwrap_or_default());
            (self.gap, self.gaps) = (Some((Gap { since, until: None }, None)), self.gaps + 1);
        }
        if let Some((Gap { until: None, .. }, holder)) = &mut self.gap {
            *holder = self.holder;
        }
    }

    fn end_gap(&mut self, now: Time) {
        self.failing = None;
        self.gap.iter_mut().for_each(|(it, _)| _ = it.until.get_or_insert(now));
    }

    /// Those of a gap count as its time, and its last are known only after it. Any others wait until it is clear that they are none.
    fn count_misses(&mut self, now: Time) {
        let is_of_gap = self.gap.is_some_and(|(it, _)| now - it.until.unwrap_or(now) < GRACE);
        let is_clear = |flow: &Flow| {
            let may_be_gap = flow.missing.as_ref().is_some_and(|it| now - it.start < GRACE);
            self.failing.is_none() && !(may_be_gap && flow.direction == Direction::Receive)
        };
        for flow in self.ports.iter_mut().filter(|it| is_of_gap || is_clear(it)) {
            let new = flow.life.since(&std::mem::replace(&mut flow.counted, flow.life));
            if !is_of_gap {
                self.lacks[flow.direction as usize].add(now, flow.hash, &new);
            }
        }
    }

    fn due(&mut self, now: Time) -> Option<Due> {
        let (new, (old, [own_at, all_at])) = (self.word(now), self.told);
        let state = |it: &Word| (it.is_black, it.gap.map(|it| (it.number, it.until.is_some())));
        let for_all = |it: &Word| (it.crane, it.is_new, it.is_stranded);
        let due = if for_all(&new) != for_all(&old)
            || (new.is_stranded && now - all_at >= TELL_ALL_EVERY)
        {
            Due::AllHosts
        } else {
            let wait = if new.lacked == old.lacked { TELL_EVERY } else { MISSES_EVERY };
            let is_due =
                state(&new) != state(&old) || (new.crane.is_some() && now - own_at >= wait);
            is_due.then_some(Due::OwnHost)?
        };
        self.told = (new, [now, if due == Due::AllHosts { now } else { all_at }]);
        Some(due)
    }

    pub fn word(&self, now: Time) -> Word {
        let age = |time: Time| (now - time).as_micros() / 1_000;
        let is_black = self.black_since.is_some_and(|it| now - it >= GRACE);
        Word {
            crane: self.crane.map(|it| it.0),
            is_new: !self.is_attended,
            is_black,
            is_stranded: is_black && !self.is_served,
            gap: self.gap.map(|(Gap { since, until }, _)| ToldGap {
                number: self.gaps,
                since: age(since),
                until: until.map(age),
            }),
            lacked: self.lacks.each_ref().map(|it| it.total.as_micros()),
        }
    }

    /// Why its applications get nothing of its crane.
    pub fn black(&self) -> Option<Fault> {
        self.picture.fault()
    }

    /// Whether that has lasted, and is so because no host serves it.
    pub fn is_stranded(&self) -> bool {
        self.told.0.is_stranded
    }

    /// The connection that has the drive, or has had it last. Its outage is one of the drive.
    pub fn holder(&self) -> Option<C> {
        self.holder
    }

    /// The latest gap, if that began at this connection.
    pub fn gap(&self, connection: C) -> Option<Gap> {
        self.gap.filter(|it| it.1 == Some(connection)).map(|it| it.0)
    }

    /// Call it when a connection has gone, since another may get its name.
    pub fn forget(&mut self, connection: C) {
        self.holder.take_if(|it| *it == connection);
        self.gap.iter_mut().for_each(|it| _ = it.1.take_if(|it| *it == connection));
    }

    pub fn minutes(&self) -> Vec<Minute> {
        let minute = |it: &Flow| Minute {
            stream: it.name.clone(),
            direction: it.direction,
            period: it.life.since(&it.checkpoints[0]),
        };
        self.ports.iter().map(minute).collect()
    }
}

impl Flow {
    fn new(name: &str, direction: Direction) -> Self {
        let (life, read, counted, handed_at, missing) = Default::default();
        let checkpoints = [Period::default()].into();
        Self {
            name: name.into(),
            hash: NameHash::of(name),
            direction,
            life,
            checkpoints,
            read,
            counted,
            handed_at,
            missing,
        }
    }

    fn update(&mut self, now: Time) {
        let new = self.life.since(&std::mem::replace(&mut self.read, self.life));
        if new.missed() > new.taken() {
            let start = self.missing.as_ref().filter(|it| now - it.end < LOSING[1] + new.up);
            self.missing = Some(start.map_or(now - (new.up + new.down), |it| it.start)..now);
        } else if new.taken() > 0 {
            (self.handed_at, self.missing) = (Some(now), None);
        }
    }

    fn losing_since(&self, now: Time) -> Option<Time> {
        let is_losing =
            |it: &&Range<Time>| it.end - it.start >= LOSING[0] && now - it.end < LOSING[1];
        self.missing.as_ref().filter(is_losing).map(|it| it.start)
    }

    fn add_checkpoint(&mut self) {
        self.checkpoints.push_back(self.life);
        if self.checkpoints.len() > CHECKPOINTS.0 + 1 {
            self.checkpoints.pop_front();
        }
    }
}
