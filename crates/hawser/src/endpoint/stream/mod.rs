//! The handle of one stream, and the way of its events from the worker to a queue.

mod later;
mod loan;
mod rings;
mod successors;

use std::collections::VecDeque;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_proto::{Checked, ConnectionEvent, Epoch, Seq, Time, TimeDelta, Undelivered};
use parking_lot::{Mutex, MutexGuard};

use self::later::Later;
pub use self::loan::{Heir, Loan};
use super::attached::Feed;
use super::events::Queue;
use super::sender::Outgoing;
use super::unread::{Header, Item, Unread};
use super::{Event, Peer, Receiver, Sender, StreamStats};
use crate::config::{Direction, StreamSettings};
use crate::runtime::Bond;
use crate::runtime::backlog::StreamEvent;
use crate::runtime::clock::quick_now;
use crate::runtime::process::Process;
use crate::stats::Failures;
use crate::{Error, now};

/// A stream remembers so many of the epochs that its own end has closed. Each takes a reload or a restart.
const MOST_ENDED_HERE: usize = 1_024;

/// One stream of one peer, in either direction. An [`Events`](crate::Events) queue gives one with each
/// event.
///
/// Clones are cheap, and are equal. Dropping one does not [close](Self::close) the stream.
#[derive(Clone)]
pub struct Stream(Arc<Shared>);

struct Shared {
    settings: StreamSettings,
    /// In nanoseconds. A service can change it without closing the handle.
    deadline: AtomicU64,
    peer: Peer,
    /// Only a send stream has this.
    outgoing: Option<Outgoing>,
    state: Mutex<State>,
    process: Process,
}

#[derive(Default)]
struct State {
    unread: Unread,
    /// Where the application reads its events, if anywhere.
    queue: Option<Arc<Queue>>,
    /// That is the queue of a [`Receiver`], and not its peer's or its endpoint's.
    has_receiver: bool,
    /// Many programs never read a send stream's events.
    has_had_queue: bool,
    /// It is on the queue's list of streams that have events.
    is_listed: bool,
    /// It has begun to close, so another stream may have its name.
    is_closing: bool,
    /// At an attached endpoint: its slot in the bell once the application wants it, and what the service writes.
    slot: Option<u32>,
    feed: Option<Feed>,
    /// The last rings that the service has closed, each with its number. It still reads there what is missed.
    ended_feeds: VecDeque<(u64, Feed)>,
    /// A send stream's last ring while its epoch's end is still to come, and the number that was next there.
    replaced_feed: Option<(Feed, Seq)>,
    later: Later,
    /// Where its last ring ended with its service, until the next has been told.
    cut_off_at: Option<(Epoch, Seq)>,
    /// The number that was next when a send stream's last epoch ended.
    numbered: Option<Seq>,
    /// At a linked endpoint: the deadline of a receive stream's latest epoch.
    agreed_deadline: Option<TimeDelta>,
    /// The epochs that ended because this end closed, oldest first.
    ended_here: VecDeque<Epoch>,
}

impl Stream {
    /// What both ends call the stream.
    pub fn name(&self) -> &str {
        &self.0.settings.name
    }

    /// The peer at its other end.
    pub fn peer(&self) -> &Peer {
        &self.0.peer
    }

    /// Whether this end sends or receives it.
    pub fn direction(&self) -> Direction {
        if self.0.outgoing.is_some() { Direction::Send } else { Direction::Receive }
    }

    /// This end's deadline for it. If the other end's is shorter, that one holds.
    pub fn deadline(&self) -> Duration {
        Duration::from_nanos(self.0.deadline.load(Relaxed))
    }

    /// The deadline of a receive stream's latest epoch, which is the shorter of the two ends'.
    #[doc(hidden)]
    pub fn agreed_deadline(&self) -> Option<Duration> {
        let state = self.lock();
        state.feed.as_ref().map_or(state.agreed_deadline, Feed::agreed_deadline).map(Duration::from)
    }

    /// A handle that sends on it, if it is a send stream. Any number may be taken.
    pub fn sender(&self) -> Result<Sender, Error> {
        self.0.process.check()?;
        self.require(Direction::Send)?;
        self.claim().map(|()| Sender(self.clone()))
    }

    /// A handle that gets this stream's events and no others, in either direction. There is one at a
    /// time. While it exists, no other queue gets them.
    pub fn events(&self) -> Result<Receiver, Error> {
        self.0.process.check()?;
        self.claim()?;
        let (mut state, queue) = (self.lock(), Queue::new(self.peer().service()));
        if std::mem::replace(&mut state.has_receiver, true) {
            return Err(Error::Taken(self.to_string()));
        }
        queue.add_source();
        self.set_queue(&mut state, Some(queue.clone()));
        if state.unread.is_closed() {
            queue.remove_source();
        }
        Ok(Receiver::new(self.clone(), queue))
    }

    /// Its present epoch, if it has one. Events that have not been read yet may be of an earlier one. This may wait
    /// as [`stats`](Self::stats) does.
    pub fn epoch(&self) -> Result<Option<Epoch>, Error> {
        self.0.process.check()?;
        if self.peer().service().is_none() {
            return self.stats().map(|stats| stats.epoch);
        }
        self.claim()?;
        Ok(self.lock().feed.as_ref().and_then(Feed::present_epoch))
    }

    /// Whether this epoch of a receive stream has ended because its own end closed, reloaded or stopped. Such an end can
    /// be `clean` although the sender goes on.
    pub fn has_ended_here(&self, epoch: Epoch) -> bool {
        let state = self.lock();
        state.ended_here.contains(&epoch)
            || state.feed.as_ref().is_some_and(|it| it.ended_here() == Some(epoch))
    }

    /// The number up to which this epoch of a receive stream is checked for hidden pauses of this host. Each earlier
    /// message that was read through this handle was on time then, or its [`Event::Late`] has been read. A later one
    /// is in doubt, and stays so if the check never gets there. That usually takes a round trip and 0.1 s.
    ///
    /// It does not wait. It is 0 for an epoch that is not among the last 16 of which a message was read.
    pub fn checked(&self, epoch: Epoch) -> u64 {
        if self.0.process.is_inherited() {
            return 0;
        }
        let mut state = self.lock();
        self.fill(&mut state, now());
        self.list(&mut state);
        state.unread.checked(epoch).0
    }

    /// Its counters. This waits for the peer's thread, for about a millisecond at most.
    pub fn stats(&self) -> Result<StreamStats, Error> {
        let streams = self.peer().stats()?.streams;
        let own = streams.into_iter().find(|it| it.name == self.name() && self.is_open());
        let (peer, stream) = (self.peer().name().into(), self.name().into());
        own.ok_or(Error::NoStream { peer, stream })
    }

    /// Closes the stream, and waits until it has gone. A send stream first sends what it has taken and
    /// ends its epoch with its last number, which takes at most its deadline and half a second. A receive
    /// stream asks its sender for that number, and reports what it cannot deliver as lost. That takes no
    /// longer, unless two round trips do. It does nothing if the stream is closed already.
    ///
    /// At an [attached](crate::Endpoint::attach) endpoint it only gives the stream back to the service, and the epoch
    /// goes on.
    pub fn close(&self) {
        if self.0.process.check().is_err() {
            return;
        }
        if let Some(service) = self.peer().service() {
            return service.close(self);
        }
        let _change = self.peer().begin_change(self.name());
        if let Some(control) = self.peer().control().ok().filter(|_| self.is_open()) {
            // The only errors say that it has gone.
            control.remove_stream(self.peer().name(), self.name()).ok();
        }
    }

    /// [Closes](Self::close) the stream, and starts it again with the same settings. The other end sees a
    /// clean end and a new epoch. This handle stays closed, so use the one that it returns.
    /// It fails if the stream is closed already.
    pub fn restart(&self) -> Result<Self, Error> {
        self.0.process.check()?;
        // One change, or a reload in between would be undone.
        let _change = self.peer().begin_change(self.name());
        if !self.is_open() {
            let (peer, stream) = (self.peer().name().into(), self.name().into());
            return Err(Error::NoStream { peer, stream });
        }
        if let Some(service) = self.peer().service() {
            self.claim()?;
            service.restart(self);
            return self.peer().stream(self.name());
        }
        let (peer, control) = (self.peer(), self.peer().control()?);
        control.remove_stream(peer.name(), self.name())?;
        control.add_stream(peer.name(), self.settings())?;
        peer.stream(self.name())
    }

    pub(super) fn require(&self, direction: Direction) -> Result<(), Error> {
        let (peer, stream) = (self.peer().name(), self.name());
        let wrong =
            || Error::WrongDirection { peer: peer.into(), stream: stream.into(), direction };
        (self.direction() == direction).then_some(()).ok_or_else(wrong)
    }

    pub(super) fn settings(&self) -> StreamSettings {
        StreamSettings { deadline: TimeDelta::from(self.deadline()), ..self.0.settings.clone() }
    }

    pub(super) fn process(&self) -> Process {
        self.0.process
    }

    pub(super) fn is_open(&self) -> bool {
        !self.lock().is_closing
    }

    /// Whether it is open, and the last message that was read is of this epoch.
    pub(super) fn is_reading(&self, epoch: Epoch) -> bool {
        let state = self.lock();
        !state.is_closing && state.unread.checks.epoch() == epoch
    }

    pub(super) fn outgoing(&self) -> Option<&Outgoing> {
        self.0.outgoing.as_ref()
    }

    /// Sends its events to the queue of its peer or its endpoint, unless it has a receiver.
    pub(super) fn inherit_queue(&self, queue: Option<Arc<Queue>>) {
        let mut state = self.lock();
        if !state.has_receiver {
            self.set_queue(&mut state, queue);
        }
    }

    pub(super) fn release_receiver(&self) {
        let mut state = self.lock();
        state.has_receiver = false;
        self.set_queue(&mut state, None);
        let is_closed = state.unread.is_closed();
        drop(state);
        self.peer().update_queue();
        if is_closed {
            self.peer().registry().find_queues_for_closed_streams();
        }
    }

    /// Gives the rest of a closed stream to `queue`, ahead of its successor, unless it has a reader.
    pub(super) fn offer_queue(&self, queue: Arc<Queue>) {
        let mut state = self.lock();
        if state.queue.as_ref().is_none_or(|it| it.is_abandoned()) {
            queue.list_first(self.clone());
            (state.queue, state.is_listed) = (Some(queue), true);
        }
    }

    /// Takes its next event for `queue`, which has just taken it off its list.
    pub(super) fn pop(&self, queue: &Arc<Queue>) -> Option<Event> {
        let mut state = self.lock();
        if !is_same(&state.queue, queue) {
            return None;
        }
        // The last check, which is the one that counts, has the whole clock.
        let now = quick_now();
        self.fill(&mut state, now);
        if let Some(service) = self.peer().service() {
            state.unread.expire(now);
            if state.unread.next_needs_control() && !service.spells.are_known(self) {
                if !state.unread.is_closed() {
                    state.is_listed = false;
                    return None;
                }
                state.unread.give_up_messages(now);
            }
        }
        let item = state.unread.pop(now);
        self.confirm(&mut state);
        // A closed stream gives all that it has left before its successor gives anything.
        state.is_listed = state.unread.is_closed() && !state.unread.is_empty();
        match state.is_listed {
            true => queue.list_first(self.clone()),
            false => self.list(&mut state),
        }
        drop(state);
        if let Some(Item::Closed) = item {
            self.peer().registry().closed.remove(self);
        }
        Some(Event::new(item?, self))
    }

    /// Makes a loss of a message that has left the queue. The caller tells the application.
    pub(super) fn lose(&self, header: Header) {
        self.settle(|unread| unread.lose(header));
    }

    pub(super) fn note_late(&self, header: Header) {
        if !self.0.process.is_inherited() {
            self.settle(|unread| unread.push_late(now(), header));
        }
    }

    fn settle<T>(&self, change: impl FnOnce(&mut Unread) -> T) -> T {
        let mut state = self.lock();
        let outcome = change(&mut state.unread);
        self.confirm(&mut state);
        self.list(&mut state);
        outcome
    }

    fn set_queue(&self, state: &mut State, queue: Option<Arc<Queue>>) {
        if queue.as_ref().is_some_and(|queue| is_same(&state.queue, queue)) {
            return;
        }
        state.has_had_queue |= queue.is_some();
        let old = std::mem::replace(&mut state.queue, queue);
        if let Some(old) = old.filter(|_| std::mem::take(&mut state.is_listed)) {
            old.unlist(self);
        }
        self.list(state);
    }

    /// Puts it on its queue's list, if it has events and is not there yet.
    fn list(&self, state: &mut State) {
        if let Some(queue) = state.queue.as_ref().filter(|_| !state.is_listed)
            && (!state.unread.is_empty() || state.feed.as_ref().is_some_and(Feed::has_news))
        {
            queue.list(self.clone());
            state.is_listed = true;
        }
    }

    /// A sender sees a change before its event is listed, but both happen under one hold of the lock.
    pub(super) fn wait_for_listing(&self) {
        drop(self.lock());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }
}

/// What the stream's worker calls.
impl Stream {
    pub(super) fn register(
        peer: &Peer,
        settings: &StreamSettings,
        outgoing: Option<Outgoing>,
    ) -> Self {
        let unread = Unread::new(peer.open_account(settings), peer.spell().clone());
        let state = Mutex::new(State { unread, ..State::default() });
        let (settings, process) = (settings.clone(), Process::default());
        let deadline = settings.deadline.as_nanos().into();
        let stream = Self(Arc::new(Shared {
            settings,
            deadline,
            peer: peer.clone(),
            outgoing,
            state,
            process,
        }));
        peer.note_stream_added(stream.clone());
        stream
    }

    /// Queues an event. The application is not woken for a message or a loss until the next
    /// [`announce`](Self::announce).
    pub(super) fn push(&self, event: hawser_proto::Event<'_>) {
        match event {
            hawser_proto::Event::Connection(event) => {
                let mut state = self.lock();
                self.push_change(&mut state, event, Seq(0));
                self.list(&mut state);
            }
            event => self.lock().unread.push(now(), event),
        }
    }

    /// It is under the stream's lock, so that whoever sees the event or its effect on a send sees the other too.
    fn push_change(&self, state: &mut State, mut event: ConnectionEvent, first: Seq) {
        let numbered = self.outgoing().map(|outgoing| outgoing.handle_event(event, first));
        // If it is not this handle that ended the epoch, `send` may have given out numbers beyond its last.
        if let (ConnectionEvent::EpochEnded { clean, next, .. }, Some(numbered)) =
            (&mut event, numbered)
        {
            *clean &= state.is_closing || (state.slot.is_some() && numbered == Some(*next));
            *next = numbered.map_or(*next, |it| it.max(*next));
            state.numbered = numbered;
        }
        state.tell(StreamEvent::Connection(event));
    }

    pub(super) fn numbered(&self) -> Option<Seq> {
        self.lock().numbered
    }

    pub(super) fn set_terms(&self, bond: Bond, deadline: Option<TimeDelta>) {
        let state = &mut *self.lock();
        (state.unread.bond, state.agreed_deadline) = (bond, deadline);
    }

    /// Makes losses of the messages that nobody has read in time. Returns whether any is left.
    pub(super) fn expire(&self, now: Time) -> bool {
        let unread = &mut self.lock().unread;
        unread.expire(now);
        unread.account.outcomes().is_some_and(|it| it.held() > 0)
    }

    pub(super) fn note_checked(&self, Checked { epoch, until, next, abandoned_until }: Checked) {
        let state = &mut *self.lock();
        state.unread.note_checked(now(), epoch, until, abandoned_until);
        state.unread.awaited = Some((epoch, next));
        if abandoned_until > until {
            self.list(state);
        }
    }

    pub(super) fn undelivered(&self) -> Option<Undelivered> {
        Some(self.lock().unread.account.outcomes()?.undelivered())
    }

    pub(super) fn note_ended_here(&self, epoch: Option<Epoch>) {
        self.lock().note_ended_here(epoch);
    }

    pub(super) fn push_event(&self, event: StreamEvent) {
        self.lock().tell(event);
    }

    pub(super) fn announce(&self) {
        self.list(&mut self.lock());
    }

    pub(super) fn failures(&self) -> Failures {
        let refused = self.outgoing().map_or(0, Outgoing::refused);
        Failures { refused, ..self.lock().unread.account.failures() }
    }

    pub(super) fn begin_closing(&self) {
        self.lock().is_closing = true;
        self.outgoing().into_iter().for_each(Outgoing::close);
    }

    pub(super) fn unregister(&self) {
        self.begin_closing();
        let mut state = self.lock();
        state.tell_the_rest();
        state.unread.close();
        if state.has_had_queue || self.outgoing().is_none() {
            self.peer().registry().closed.add(self);
        }
        self.list(&mut state);
        if let Some(queue) = state.queue.as_ref().filter(|_| state.has_receiver) {
            queue.remove_source();
        }
        drop(state);
        self.peer().note_stream_removed(self);
    }
}

impl State {
    fn note_ended_here(&mut self, epoch: Option<Epoch>) {
        self.ended_here.extend(epoch);
        if self.ended_here.len() > MOST_ENDED_HERE {
            self.ended_here.pop_front();
        }
    }
}

fn is_same(one: &Option<Arc<Queue>>, other: &Arc<Queue>) -> bool {
    one.as_ref().is_some_and(|one| Arc::ptr_eq(one, other))
}

impl PartialEq for Stream {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Stream {}

impl Hash for Stream {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.0).hash(state);
    }
}

impl fmt::Display for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "peer `{}`, stream `{}`", self.peer().name(), self.name())
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Stream").field(&self.peer().name()).field(&self.name()).finish()
    }
}
