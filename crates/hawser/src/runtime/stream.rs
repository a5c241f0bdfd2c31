//! The streams of one connection, and the routing of events to their adapters.

use std::cell::Cell;
use std::sync::Arc;

use hawser_io::{Inbox, Poller};
use hawser_proto::{
    Connection, ConnectionEvent, ConnectionStats, Count, Counted, EarlierEnd, Epoch, Event,
    Footprint, Priority, Scope, Seq, StreamId, StreamRank, Texts, Time, TimeDelta, Vitals,
};
use slab::Slab;

use super::adapter::{Adapter, PeerKey, SendStream, Sink, StreamKey, Watcher};
use super::checked_to::CheckedTo;
use super::clock::now;
use super::ends::{Address, FarEnd};
use super::hidden::Hidden;
use super::link_word::LinkWord;
use super::noted_count::NotedCount;
use super::removal::CloseGuard;
use super::spell::{Spell, Spells};
use super::tail::{Fate, Tail};
use crate::config::{ConsoleNames, Direction};
use crate::recorder::StreamMeter;
use crate::stats::{ClockSettings, Failures, ProtocolStats, StreamSnapshot};

/// A message may prove late after it has been taken. The connection hears of that within this time.
const SETTLE_EVERY: TimeDelta = TimeDelta::from_millis(50);
/// While only messages come, the adapter looks this often at what its application has taken. Most of those looks miss
/// the cache, since another core writes there.
const LOOK_EVERY: TimeDelta = TimeDelta::from_millis(5);
/// The look is left to the connection's next visit, unless that takes so much longer.
const LOOK_WITHOUT_VISIT: TimeDelta = TimeDelta::from_millis(20);

/// A worker's adapters, and what it lends them.
pub(super) struct Adapters {
    pub all: Vec<Box<dyn Adapter>>,
    pub poller: Poller,
}

impl Adapters {
    pub fn get(&mut self, adapter: usize) -> (&mut dyn Adapter, Watcher<'_>) {
        (&mut *self.all[adapter], Watcher { poller: &self.poller, adapter, is_for_unbound: false })
    }
}

/// This end of one stream.
pub(super) struct Stream {
    pub id: StreamId,
    pub key: StreamKey,
    /// The index of its adapter.
    pub adapter: usize,
    pub name: String,
    pub direction: Direction,
    pub priority: Priority,
    pub clock: ClockSettings,
    pub opened: Time,
    pub meter: Box<StreamMeter>,
    /// When the connection must next be told what the adapter has not handed over.
    pub settle_at: Cell<Time>,
    /// Before this time, that needs no look at the application.
    pub look_at: Cell<Time>,
    /// It passes a switchboard, so its adapter ranks it, and follows the clock's check of what it receives.
    pub is_switched: bool,
    /// At a host: its messages go on to another connection, whose receiver finds the gaps.
    pub is_passed_on: bool,
    /// At a crane: only the driver may have it, so it never goes to the host in place of a direct driver.
    pub is_for_driver: bool,
    /// The [origin](hawser_proto::Epoch::origin) of a receive stream's latest epoch, if that has one.
    pub origin: Cell<Option<u16>>,
    /// The latest epoch of a receive stream that its adapter has been told of.
    pub epoch: Cell<Option<Epoch>>,
    /// The place of a send stream's present or next epoch, unless its messages are another's.
    pub count: Cell<Option<Count>>,
    pub noted_count: Option<Arc<NotedCount>>,
    /// At a crane: it is a direct drive's.
    pub is_of_drive: bool,
    pub checked_to: CheckedTo,
    /// It has had no epoch since a switch or the end of a driver's, when its adapter had refused so many messages.
    pub refused_before: Cell<Option<u64>>,
    /// A driver's epoch has just ended, so the stream may go to the host after this turn.
    pub awaits_switch: Cell<bool>,
    /// At a crane: its adapter has the stream of another connection.
    pub hidden: Cell<Option<Hidden>>,
    pub tail: Tail,
    pub link_word: LinkWord,
    pub closing: Option<CloseGuard>,
    /// Its last counters, once the protocol may have forgotten it.
    pub last: Option<ProtocolStats>,
}

impl Stream {
    pub fn lend<'a>(
        &self,
        connection: &'a mut Connection,
        inbox: &'a mut Inbox,
        empty_at: Option<Time>,
    ) -> SendStream<'a> {
        let sink = Sink {
            connection,
            id: self.id,
            takes_from: Some(Time::default()),
            frame: Default::default(),
            earlier_ends: Vec::new(),
        };
        SendStream { key: self.key, empty_at, inbox, sink }
    }

    /// Tells the connection what the adapter has not handed over. Call it after each round of polling.
    pub fn settle(&self, connection: &mut Connection, adapters: &mut Adapters, now: Time) {
        self.tell_further_ends(connection);
        self.settle_by(connection, adapters, now, TimeDelta::ZERO);
    }

    /// The same, but a look at the application may be so much `overdue`.
    fn settle_by(
        &self,
        connection: &mut Connection,
        adapters: &mut Adapters,
        now: Time,
        overdue: TimeDelta,
    ) {
        if self.is_hidden() {
            return;
        }
        if self.is_switched && self.direction == Direction::Receive {
            let since = connection.unchecked_since(now, self.id);
            self.pass_count(connection, adapters);
            let adapter = &mut adapters.all[self.adapter];
            adapter.note_unchecked(self.key, since);
            adapter.onward(self.key).into_iter().for_each(|it| connection.set_onward(self.id, it));
        } else if self.origin.get().is_some() {
            self.report_gap(connection, adapters);
        }
        if now < self.settle_at.get() {
            return;
        }
        if now - if self.is_switched { TimeDelta::ZERO } else { overdue } < self.look_at.get() {
            let undelivered = adapters.all[self.adapter].undelivered(self.key);
            undelivered.into_iter().for_each(|it| connection.set_undelivered(it));
            self.tail.settle(undelivered);
        } else {
            self.look_at.set(now + LOOK_EVERY);
            adapters.all[self.adapter].flush();
            if self.is_switched {
                let own = StreamRank { stream: Some(self.id), ..connection.rank() };
                connection.set_rank(self.id, adapters.all[self.adapter].rank(self.key, own));
            }
            self.tell_outcomes(connection, adapters, now);
            // The hand-overs of this round were later than `now`.
            self.tell_checked(connection, adapters, super::clock::quick_now());
        }
    }

    /// Notes what a delivery touches: to find its stream, and more if this one has just had messages.
    pub fn note_footprint(&self, adapters: &Adapters, footprint: &mut Footprint) {
        footprint.add(&self.id);
        if self.direction == Direction::Receive && self.settle_at.get() == Time::default() {
            footprint.add(&self.key);
            footprint.add(&self.adapter);
            footprint.add(&self.hidden);
            footprint.add(&self.settle_at);
            footprint.add(&self.origin);
            footprint.add(&self.is_switched);
            self.tail.note_footprint(footprint);
            adapters.all[self.adapter].note_footprint(self.key, footprint);
        }
    }

    fn pass_count(&self, connection: &mut Connection, adapters: &mut Adapters) {
        if let Some(counted) = self.epoch.get().and_then(|it| connection.poll_count(it)) {
            adapters.all[self.adapter].note_count(self.key, counted);
        }
    }

    /// Reports the commands that a desk has sent between the last epoch and this one, once their count shows them.
    fn report_gap(&self, connection: &mut Connection, adapters: &mut Adapters) {
        if let Some(epoch) = self.epoch.get()
            && let Some(Counted::First(first)) = connection.poll_count(epoch)
            && let Some((last, end)) = self.tail.set_place(epoch, first)
        {
            self.report_end(adapters, last, end);
        }
    }

    /// Returns whether this receive stream has had that epoch.
    fn report_end(&self, adapters: &mut Adapters, epoch: Epoch, next: Seq) -> bool {
        let adapter = &mut adapters.all[self.adapter];
        self.tail.report_end(epoch, next, |numbers| {
            adapter.flush();
            adapter.handle_lost_after_end(self.key, epoch, numbers);
        })
    }

    /// A send stream's present epoch has used the numbers before `next`.
    pub fn reach(&self, next: Seq) {
        self.tail.reach(next);
        if let Some((noted, first)) = self.noted_count.as_ref().zip(self.count.get()) {
            let epoch = self.is_of_drive.then(|| self.tail.epoch()).flatten();
            noted.set(first.after(next.0), epoch.map(|it| (it, next)));
        }
    }

    /// Adds what an earlier run's drive had not counted. Desks find that at the next epoch, so the present one ends.
    pub fn raise_count(&self, connection: &mut Connection, epoch: Epoch, next: Seq) {
        let Some((noted, count)) = self.noted_count.as_ref().zip(self.count.get()) else { return };
        let lacking = noted.take_lacking(epoch, next);
        if lacking > 0 {
            self.count.set(Some(count.after(lacking)));
            let next = connection.next_number(self.id);
            self.reach(next.unwrap_or_default());
            next.into_iter().for_each(|_| connection.finish(now(), self.id, noted.crane));
        }
    }

    /// From now until its next epoch, the count includes what its adapter refuses. A watcher's epoch spans that time.
    pub fn follow_refused(&self, adapters: &Adapters) {
        let refused = || adapters.all[self.adapter].failures(self.key).refused;
        self.refused_before.set(self.count.get().map(|_| refused()));
    }

    /// Ends that.
    pub fn count_refused(&self, adapters: &Adapters) {
        if let Some(before) = self.refused_before.take() {
            let refused = adapters.all[self.adapter].failures(self.key).refused - before;
            self.count.update(|count| count.map(|it| it.after(refused)));
        }
    }

    /// A hidden stream stands by, so it is neither down nor to blame for a miss.
    pub fn failures(&self, adapters: &Adapters) -> Failures {
        let failures = adapters.all[self.adapter].failures(self.key);
        Failures { is_unused: failures.is_unused || self.is_hidden(), ..failures }
    }

    pub fn is_hidden(&self) -> bool {
        self.hidden.get().is_some()
    }

    /// Keeps an event from its adapter, if it is hidden. An alarm and the controller are about this end, whichever connection has it.
    fn hides(&self, event: &Event<'_>) -> bool {
        let Some(mut hidden) = self.hidden.get() else { return false };
        hidden.take(event);
        self.hidden.set(Some(hidden));
        !matches!(
            event,
            Event::Connection(ConnectionEvent::Alarm(_) | ConnectionEvent::Controller(_))
        )
    }

    /// The adapter must have had all events of its latest epoch.
    pub fn tell_checked(&self, connection: &mut Connection, adapters: &mut Adapters, now: Time) {
        if let Some(checked) = self.epoch.get().and_then(|it| connection.checked(now, it)) {
            let adapter = &mut adapters.all[self.adapter];
            // The adapter is about to forget its notes of these numbers.
            self.tail.close_gaps(checked.next);
            let undelivered = adapter.undelivered(self.key);
            self.tail.settle(undelivered);
            adapter.note_checked(self.key, checked);
            // A forwarder's check can stay open, and what it confirms is only passed on.
            if !self.is_switched && self.origin.get().is_none() {
                let held_from = undelivered.and_then(|it| it.held_from);
                let next = self.checked_to.advance(now, checked, held_from);
                next.into_iter().for_each(|it| connection.set_checked(checked.epoch, it));
            }
        }
    }

    fn tell_outcomes(&self, connection: &mut Connection, adapters: &mut Adapters, now: Time) {
        let adapter = &mut adapters.all[self.adapter];
        let undelivered = (self.direction == Direction::Receive).then(|| {
            adapter.settle(self.key, now);
            adapter.undelivered(self.key).inspect(|&it| connection.set_undelivered(it))
        });
        let holds = undelivered.flatten().is_some_and(|it| it.held_from.is_some());
        self.settle_at.set(if holds { Time::default() } else { now + SETTLE_EVERY });
    }

    /// Has a send stream's next epoch tell the peer how the last one ended, if that may not know.
    pub fn tell_earlier_end(&self, connection: &mut Connection) {
        if self.direction == Direction::Send
            && let Some((epoch, next)) = self.tail.latest()
        {
            connection.tell_earlier_end(&self.name, epoch, next);
        }
    }

    /// Tells the next ends that its peer is owed, once that has had the last.
    pub fn tell_further_ends(&self, connection: &mut Connection) {
        if self.direction == Direction::Send && self.tail.may_owe_more() {
            self.tell_owed_ends(connection);
        }
    }

    /// Has a send stream's present epoch tell its peer the ends that this is owed.
    fn tell_owed_ends(&self, connection: &mut Connection) {
        for end in self.tail.owed() {
            connection.tell_unconfirmed_end(now(), self.id, end);
        }
    }

    /// Its application has given out the numbers before `next` in an epoch that has ended, maybe in another run.
    pub fn raise_end(&self, connection: &mut Connection, epoch: Epoch, next: Seq) {
        self.raise_count(connection, epoch, next);
        if self.tail.raise_end(epoch, next) {
            connection.tell_earlier_end_soon(now(), (self.id, &self.name), epoch, next);
            self.tell_owed_ends(connection);
        }
    }

    pub fn remove(&self, adapters: &mut Adapters) {
        let (adapter, watcher) = adapters.get(self.adapter);
        adapter.remove_stream(self.key, watcher);
    }

    /// Its part of its connection's counters. There is none once the protocol has closed it.
    pub fn stats_in(&self, stats: &ConnectionStats) -> Option<ProtocolStats> {
        Some(match self.direction {
            Direction::Send => {
                ProtocolStats::Sender(stats.senders.iter().find(|it| it.stream == self.id)?.clone())
            }
            Direction::Receive => {
                let own = stats.receivers.iter().find(|it| it.stream == self.id)?;
                ProtocolStats::Receiver(own.clone())
            }
        })
    }

    pub fn snapshot(
        &self,
        stats: &ConnectionStats,
        vitals: &Vitals,
        adapters: &Adapters,
    ) -> Option<StreamSnapshot> {
        let protocol = self.stats_in(stats).or_else(|| self.last.clone())?;
        let &Self { opened, priority, clock, .. } = self;
        let (name, failures) = (self.name.clone(), self.failures(adapters));
        let (life, can_carry) = (self.meter.total, self.meter.can_carry(vitals));
        Some(StreamSnapshot {
            name,
            opened,
            life,
            can_carry,
            rank: self.meter.rank(),
            priority,
            clock,
            protocol,
            failures,
        })
    }
}

/// Gives one run of a connection's events to the adapters that they are for. An adapter is flushed
/// before another gets an event, and the last one when this is dropped.
pub(super) struct Dispatcher<'a> {
    peer: PeerKey,
    streams: &'a Slab<Stream>,
    spells: &'a Spells,
    consoles: Option<&'a ConsoleNames>,
    adapters: &'a mut Adapters,
    /// The adapter that has had events since its last flush.
    unflushed: Option<usize>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(
        peer: PeerKey,
        streams: &'a Slab<Stream>,
        spells: &'a Spells,
        consoles: Option<&'a ConsoleNames>,
        adapters: &'a mut Adapters,
    ) -> Self {
        Self { peer, streams, spells, consoles, adapters, unflushed: None }
    }

    /// Dispatches all events, or with no time and texts only those that are queued.
    pub fn run(mut self, connection: &mut Connection, mut poll: Option<(Time, &mut Texts)>) {
        if connection.poll_session_end() {
            self.begin_spell(self.spells.follow_generation(connection));
            for (_, stream) in self.streams.iter() {
                self.adapters.all[stream.adapter].note_session_end(stream.key);
            }
        }
        if let Some(session) = connection.poll_session_start() {
            // A desk and a crane's drive find the epochs that they have never had in the count.
            let is_own = |it: &Stream| it.direction == Direction::Receive && !it.is_switched;
            let own = self.streams.iter().filter(|it| is_own(it.1) && !self.spells.is_of_drive);
            own.for_each(|(_, it)| it.tail.begin_session(session));
        }
        if let Some(answer) = connection.poll_answer() {
            self.adapters.all.iter_mut().for_each(|it| it.handle_answer(self.peer, answer));
        }
        while let Some((scope, event)) = match &mut poll {
            Some((now, texts)) => connection.poll_event(*now, texts),
            None => connection.poll_queued_event(),
        } {
            match event {
                Event::Connection(change) => self.change(scope, change, connection),
                event => self.dispatch(scope, event),
            }
        }
        if !self.spells.is_of_drive {
            self.report_earlier_ends(connection);
        }
        while let Some((id, end)) = connection.poll_unconfirmed_end() {
            self.report_unconfirmed(id, end);
        }
    }

    fn report_unconfirmed(&mut self, id: StreamId, end: EarlierEnd) {
        let (epoch, mut streams) = (Epoch(end.epoch), self.streams.iter().map(|it| it.1));
        // A stream that is closing may still have that epoch.
        if !streams.clone().any(|it| it.tail.is_in(epoch))
            && let Some(stream) = streams.find(|it| it.id == id && !it.is_passed_on)
        {
            self.flush();
            let adapter = &mut self.adapters.all[stream.adapter];
            stream.tail.report_unconfirmed(end, |fate, numbers| match fate {
                Fate::Lost => adapter.handle_lost_after_end(stream.key, epoch, numbers),
                Fate::Unknown => adapter.handle_unknown(stream.key, epoch, numbers),
            });
        }
    }

    /// Reports the last numbers of these streams' earlier epochs, which the peer of this connection has told.
    pub fn report_earlier_ends(&mut self, connection: &mut Connection) {
        while let Some((epoch, next)) = connection.poll_earlier_end() {
            self.flush();
            // It may name a run of a desk's count instead, which is no epoch that a crane has had.
            let total = Count { run: epoch.0, before: next.0 };
            let is_over = |desk| connection.record().is_some_and(|it| !it.allows(desk));
            for (_, stream) in self.streams.iter().filter(|it| it.1.direction == Direction::Receive)
            {
                if !stream.report_end(self.adapters, epoch, next)
                    && let Some((last, end)) = stream.tail.end_of_run(total, is_over)
                {
                    stream.report_end(self.adapters, last, end);
                }
            }
        }
    }

    /// Dispatches messages and losses, and settles the streams that have had any. The adapters must be flushed after that.
    pub fn deliver(mut self, connection: &mut Connection, now: Time, texts: &mut Texts) {
        let mut last: Option<&Stream> = None;
        loop {
            let next = connection.poll_delivery(now, texts);
            let id = next.as_ref().map(|it| it.0);
            if let Some(stream) = last.take_if(|it| Some(it.id) != id) {
                self.unflushed.take_if(|&mut it| self.adapters.all[it].may_flush_later());
                self.flush();
                stream.settle_by(connection, self.adapters, now, LOOK_WITHOUT_VISIT);
            }
            let Some((id, event)) = next else { return };
            last = last.or_else(|| self.streams.iter().map(|it| it.1).find(|it| it.id == id));
            last.into_iter().for_each(|stream| self.put(stream, event.clone()));
        }
    }

    /// Tells the streams that have no epoch of an outage, if their applications may believe that the link is up.
    pub fn tell_outage(mut self) {
        for (_, stream) in self.streams {
            if stream.closing.is_none() && !stream.is_hidden() && stream.link_word.may_mislead() {
                self.put(stream, Event::Connection(ConnectionEvent::LinkDown));
            }
        }
    }

    /// Gives its adapter a stream that has been hidden.
    pub fn show(mut self, connection: &mut Connection, stream: &Stream) {
        for event in stream.hidden.take().into_iter().flat_map(Hidden::events) {
            match event {
                Event::Connection(change @ ConnectionEvent::NewEpoch(_)) => {
                    self.change(Scope::Stream(stream.id), change, connection)
                }
                event => self.put(stream, event),
            }
        }
    }

    fn change(&mut self, scope: Scope, change: ConnectionEvent, connection: &mut Connection) {
        self.begin_spell(self.spells.follow_holder(change, connection.is_releasing()));
        let is_hidden = |(_, it): (_, &Stream)| Scope::Stream(it.id) == scope && it.is_hidden();
        if self.streams.iter().any(is_hidden) {
            return self.dispatch(scope, Event::Connection(change));
        }
        self.follow_spell(scope, change, connection);
        self.prepare_for_epoch(scope, change, connection);
        self.follow_count(scope, change, connection);
        self.dispatch(scope, Event::Connection(change));
        if let (Scope::Stream(id), ConnectionEvent::NewEpoch(epoch)) = (scope, change)
            && let Some((_, stream)) = self.streams.iter().find(|it| it.1.id == id)
        {
            self.note_far_end(stream, epoch, connection);
        }
        if let (Scope::Stream(id), ConnectionEvent::EpochEnded { epoch, next, .. }) =
            (scope, change)
            && let Some((_, stream)) = self.streams.iter().find(|it| it.1.id == id)
        {
            let numbered = self.adapters.all[stream.adapter].numbered(stream.key);
            if let Some(numbered) = numbered.filter(|&it| it > next) {
                stream.tail.raise_end(epoch, numbered);
            }
            stream.tell_earlier_end(connection);
            // Its successor may have begun.
            let same = self.streams.iter().filter(|it| it.1.name == stream.name);
            same.for_each(|(_, it)| it.tell_owed_ends(connection));
            stream
                .count
                .update(|count| count.map(|it| it.after(numbered.unwrap_or(next).max(next).0)));
            stream
                .noted_count
                .iter()
                .zip(stream.count.get())
                .for_each(|(noted, it)| noted.set(it, None));
            if self.spells.is_of_drive && stream.direction == Direction::Send {
                stream.follow_refused(self.adapters);
                stream.awaits_switch.set(true);
            } else if connection.record().is_some_and(|it| it.allows_drive(now())) {
                stream.follow_refused(self.adapters);
            }
        }
    }

    /// Notes who is at the other end of an epoch that has just begun. A sender tells it the ends that it is owed.
    fn note_far_end(&self, stream: &Stream, epoch: Epoch, connection: &mut Connection) {
        let session = connection.session_of(stream.id, epoch);
        match (stream.direction, session) {
            (Direction::Receive, _) => {
                let desk = stream.origin.get().filter(|_| !stream.is_switched).map(FarEnd::Desk);
                let far_end = desk.or(session.map(|it| FarEnd::Console(it.1)));
                far_end.into_iter().for_each(|it| stream.tail.set_far_end(it));
            }
            // All of a crane's drives share their notes, and no desk may be told of another's epoch.
            (Direction::Send, Some((session, console))) if !self.spells.is_of_drive => {
                let generation = connection.controllers_generation().unwrap_or(0);
                stream.tail.set_address(Address { session, console, generation });
                stream.tell_owed_ends(connection);
            }
            (Direction::Send, _) => {}
        }
    }

    pub fn begin_spell(&mut self, spell: Option<Spell>) {
        let Some(spell) = spell.filter(|_| !self.spells.is_of_drive) else { return };
        self.adapters.all.iter_mut().for_each(|it| it.begin_spell(self.peer, spell));
        for (_, stream) in self.streams.iter().filter(|it| it.1.direction == Direction::Receive) {
            self.adapters.all[stream.adapter].settle(stream.key, now());
        }
    }

    fn follow_spell(&mut self, scope: Scope, change: ConnectionEvent, connection: &Connection) {
        if let (Scope::Stream(id), ConnectionEvent::NewEpoch(epoch)) = (scope, change) {
            self.begin_spell(self.spells.follow_generation(connection));
            let origin = connection.has_origin(id).then(|| epoch.origin());
            self.begin_spell(origin.and_then(|it| self.spells.follow_desk(it)));
        }
    }

    /// Closes the account of a receive stream's last epoch, if `change` begins another.
    fn prepare_for_epoch(
        &mut self,
        scope: Scope,
        change: ConnectionEvent,
        connection: &mut Connection,
    ) {
        if let (Scope::Stream(id), ConnectionEvent::NewEpoch(epoch)) = (scope, change)
            && let Some((_, stream)) = self.streams.iter().find(|(_, it)| it.id == id)
            && stream.direction == Direction::Receive
        {
            self.flush();
            stream.tell_outcomes(connection, self.adapters, now());
            stream.tell_checked(connection, self.adapters, now());
            stream.epoch.set(Some(epoch));
            stream.origin.set(connection.has_origin(id).then(|| epoch.origin()));
            stream.tail.use_session(connection.session_of(id, epoch).map(|it| it.0));
            let bond = self.spells.bond(stream.origin.get());
            self.adapters.all[stream.adapter].set_terms(
                stream.key,
                bond,
                connection.receive_deadline(id),
            );
        }
    }

    /// Tells the peer the place of an epoch that begins here, and an adapter that of one which ends.
    fn follow_count(&mut self, scope: Scope, change: ConnectionEvent, connection: &mut Connection) {
        let Some((_, stream)) = self.streams.iter().find(|(_, it)| Scope::Stream(it.id) == scope)
        else {
            return;
        };
        match (change, stream.direction, stream.is_switched) {
            (ConnectionEvent::NewEpoch(epoch), Direction::Send, false) => {
                stream.count_refused(self.adapters);
                let first = stream.count.get().unwrap_or(Count::first(epoch.0));
                stream.count.set(Some(first));
                // A ring's first sends may never get to a feed.
                let in_drive = stream.is_of_drive.then_some((epoch, Seq(0)));
                stream.noted_count.iter().for_each(|it| it.set(first, in_drive));
                connection.set_count(now(), stream.id, Counted::First(first));
            }
            (ConnectionEvent::EpochEnded { .. }, Direction::Receive, true) => {
                self.flush();
                stream.pass_count(connection, self.adapters);
            }
            (ConnectionEvent::EpochEnded { .. }, Direction::Receive, false)
                if stream.origin.get().is_some() =>
            {
                stream.report_gap(connection, self.adapters);
            }
            _ => {}
        }
    }

    fn dispatch(&mut self, scope: Scope, event: Event<'_>) {
        let mut streams = self.streams.iter().map(|(_, stream)| stream);
        match scope {
            Scope::Stream(id) => {
                if let Some(stream) = streams.find(|stream| stream.id == id) {
                    self.put(stream, event);
                }
            }
            Scope::Connection => streams.for_each(|stream| self.put(stream, event.clone())),
        }
    }

    fn put(&mut self, stream: &Stream, event: Event<'_>) {
        if let Event::Connection(event) = event {
            stream.meter.note(event);
            stream.link_word.follow(event, !stream.is_hidden());
        }
        if stream.hides(&event) {
            return;
        }
        // The tail's note ends with its epoch, so nothing may be left in a batch.
        let is_end = matches!(event, Event::Connection(ConnectionEvent::EpochEnded { .. }));
        if self.unflushed != Some(stream.adapter) || is_end {
            self.flush();
        }
        if let (Event::Delivered { .. }, Some(origin)) = (&event, stream.origin.get()) {
            self.spells.note_message(origin);
        }
        stream.tail.follow(&event);
        if !matches!(event, Event::Delivered(_)) {
            stream.look_at.take();
        }
        let adapter = &mut self.adapters.all[stream.adapter];
        match (event, self.consoles) {
            (Event::Connection(ConnectionEvent::Controller(Some(console))), Some(names)) => {
                adapter.handle_controller(stream.key, console, &names.of(console));
            }
            (event, _) => adapter.handle_event(stream.key, event),
        }
        self.unflushed = Some(stream.adapter);
        stream.settle_at.take();
    }

    fn flush(&mut self) {
        if let Some(adapter) = self.unflushed.take() {
            self.adapters.all[adapter].flush();
        }
    }
}

impl Drop for Dispatcher<'_> {
    fn drop(&mut self) {
        self.flush();
    }
}
