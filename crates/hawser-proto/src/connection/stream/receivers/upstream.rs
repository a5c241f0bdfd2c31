//! What an epoch's sender says of the connection that it forwards from, on this end's clock.

use hawser_control::Record;
use hawser_wire::format::control::HighWaterMark;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::{Counted, Seq, StreamId, Time, TimeDelta, Upstream};

use super::{Receiver, Receivers};
use crate::clock::ClockBound;
use crate::event_queue::EventQueue;
use crate::{Correction, Epoch};

/// A frame's times are rounded by up to this much.
const ROUNDING: TimeDelta = TimeDelta::from_millis(1);
/// With no frame for so long, the forwarder may be dead, and its epoch may never end.
const PATIENCE: TimeDelta = TimeDelta::from_millis(800);
/// A forwarder has passed on the messages that a correction is for within this time of it.
const PASSED_ON_WITHIN: TimeDelta = TimeDelta::from_millis(200);
const END_OF_TIME: Time = Time::from_nanos(u64::MAX);

pub(super) struct Forwarded {
    /// The newest frame, and when it was written.
    told: (Upstream, Time),
    /// On the forwarder's clock and on this end's. It is converted only once, since a later pause of the forwarder
    /// would move it. It is no later than any frame can round that time, so a correction of it names nothing earlier.
    unchecked_since: Option<(Time, Time)>,
    /// A correction is also for the messages that were on their way, so it waits until then.
    waiting: Option<(Correction, Time)>,
    /// Or until those have come: the first mark from this time of the forwarder's shows their end.
    covered: (Time, Option<Seq>),
    /// What is still unchecked is named then.
    gives_up_at: Option<Time>,
}

impl Forwarded {
    pub fn new(now: Time) -> Self {
        Self {
            told: Default::default(),
            unchecked_since: Some((Time::default(), now)),
            waiting: None,
            covered: Default::default(),
            gives_up_at: Some(now + PATIENCE),
        }
    }

    pub fn note_mark(&mut self, mark: HighWaterMark) {
        if mark.at >= self.covered.0 {
            self.covered.1.get_or_insert(mark.seq);
        }
    }

    /// It is not known before the first frame.
    pub fn is_down(&self) -> Option<bool> {
        (self.told.1 != Time::default()).then_some(self.told.0.is_down)
    }
}

impl Receivers {
    /// Takes in an Upstream frame that was `written` by the sender's clock.
    pub fn handle_upstream(
        &mut self,
        now: Time,
        (number, new, written): (StreamNumber, Upstream, Time),
        clock: &ClockBound,
        events: &mut EventQueue,
    ) {
        let Some(receiver) = self.receivers.iter_mut().find(|it| it.number() == Some(number))
        else {
            return;
        };
        let Some(state) = receiver.forwarded.as_mut().filter(|it| it.told.1 < written) else {
            return;
        };
        let local = |time| clock.earliest(now, time, TimeDelta::ZERO).unwrap_or_default();
        let (old, _) = std::mem::replace(&mut state.told, (new, written));
        let known = state.unchecked_since;
        (state.gives_up_at, self.awaits_upstream) = (Some(now + PATIENCE), true);
        // The application may have been told so, and the bound may have fallen since.
        let own = self.unchecked.iter().flatten().map(|it| it.since);
        let checked_until = own.fold(known.map_or(Time::default(), |it| it.1), Time::min);
        state.unchecked_since = new.unchecked_since.map(|it| it - ROUNDING).map(|since| {
            let same = known.filter(|it| since <= it.0 + ROUNDING);
            same.unwrap_or_else(|| (since, local(since).max(checked_until)))
        });
        if new.corrected_by > old.corrected_by {
            // The frames of earlier corrections may have been lost.
            let since = match known {
                Some((there, here)) if there <= new.corrected_since => here,
                _ => local(new.corrected_since).min(known.map_or(now, |it| it.1)),
            };
            let mut all =
                Correction { since, until: END_OF_TIME, by: new.corrected_by - old.corrected_by };
            let earlier = state.waiting.map(|it| it.0);
            earlier
                .iter()
                .for_each(|it| (all.since, all.by) = (since.min(it.since), all.by + it.by));
            state.waiting = Some((all, now + receiver.deadline));
            state.covered = (written + PASSED_ON_WITHIN, None);
            earlier.into_iter().for_each(|it| receiver.correct(it, events));
        }
    }

    /// A frame that newer ones have overtaken changes nothing.
    pub fn handle_count(&mut self, number: StreamNumber, new: Counted) {
        let Some(receiver) = self.receivers.iter_mut().find(|it| it.number() == Some(number))
        else {
            return;
        };
        let is_news = match (receiver.account.counted.map(|it| it.0), new) {
            (Some(Counted::First(_)), _) => false,
            (Some(Counted::Elsewhere(old)), Counted::Elsewhere(it)) => {
                it.ahead_of(old).is_none_or(|it| it > 0)
            }
            _ => true,
        };
        if is_news {
            receiver.account.counted = Some((new, true));
        }
    }

    pub fn poll_count(&mut self, epoch: Epoch) -> Option<Counted> {
        let receiver = self.receivers.iter_mut().find(|it| it.account.epoch() == epoch)?;
        let (counted, is_news) = receiver.account.counted.as_mut()?;
        std::mem::take(is_news).then_some(*counted)
    }

    pub fn set_onward(&mut self, stream: StreamId, time: TimeDelta) {
        self.position(stream)
            .into_iter()
            .for_each(|it| self.receivers[it].account.onward = Some(time));
    }

    /// Ends each epoch whose desk the crane no longer obeys.
    pub fn end_forbidden_epochs(&mut self, record: &Record, events: &mut EventQueue) {
        for index in 0..self.receivers.len() {
            let Receiver { has_origin, account, .. } = &self.receivers[index];
            if *has_origin && !record.allows(account.epoch().origin()) {
                self.end_epochs(index, events);
            }
        }
    }

    pub fn end_epochs_of(&mut self, stream: StreamId, events: &mut EventQueue) {
        self.position(stream).into_iter().for_each(|it| self.end_epochs(it, events));
    }

    pub fn has_origin(&self, stream: StreamId) -> bool {
        self.position(stream).is_some_and(|it| self.receivers[it].has_origin)
    }

    /// There is none unless some stream is forwarded.
    pub fn is_upstream_down(&self) -> Option<bool> {
        self.receivers.iter().filter_map(|it| Some(it.forwarded.as_ref()?.told.0.is_down)).max()
    }

    /// Passes on the corrections that have waited long enough.
    pub(super) fn follow_upstream(&mut self, now: Time, events: &mut EventQueue) {
        if !std::mem::take(&mut self.awaits_upstream) {
            return;
        }
        for receiver in &mut self.receivers {
            let Some(state) = &mut receiver.forwarded else { continue };
            let ends = receiver.stream.as_ref().zip(state.covered.1);
            let has_all = ends.is_some_and(|(stream, end)| stream.next() >= end);
            let due = state.waiting.take_if(|it| has_all || it.1 <= now);
            let given_up = state.gives_up_at.take_if(|it| *it <= now).and(state.unchecked_since);
            self.awaits_upstream |= state.waiting.is_some() || state.gives_up_at.is_some();
            let all = [due.map(|it| it.0), given_up.map(|it| Correction::of_all(it.1))];
            all.into_iter().flatten().for_each(|it| receiver.correct(it, events));
        }
    }

    /// See [`Connection::unchecked_since`](crate::Connection::unchecked_since).
    pub fn unchecked_since(&self, stream: StreamId) -> Option<Time> {
        let upstream = self.position(stream).map(|it| self.receivers[it].unchecked_upstream());
        let all = self.unchecked.into_iter().chain(upstream.into_iter().flatten());
        all.flatten().map(|it| it.since).min()
    }
}

impl Receiver {
    /// The corrections for an epoch that cannot wait for more Upstream frames.
    pub(super) fn unchecked_upstream(&self) -> [Option<Correction>; 2] {
        let Some(state) = &self.forwarded else { return [None; 2] };
        [state.waiting.map(|it| it.0), state.unchecked_since.map(|it| Correction::of_all(it.1))]
    }
}
