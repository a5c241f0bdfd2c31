//! The queues through which an application takes its events.
//!
//! The events themselves wait in their [`Stream`]. A queue lists the streams that have any, and serves
//! them in turn. So a stream that floods its reader costs the others nothing but their turn.

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fmt, io};

use event_listener::{Listener, listener};
use hawser_io::Waker;
use hawser_proto::Epoch;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::attached::Service;
use super::{Event, Peer, Registry, Stream};
use crate::Error;
use crate::ring::Sleeper;
use crate::runtime::process::Process;

/// An epoch that is over can be asked about for at least so long.
const EPOCH_IS_KEPT: Duration = Duration::from_secs(10);

/// Yields the events of many streams, each with its stream. The events of one stream keep their order.
///
/// It comes from [`Endpoint::events`](crate::Endpoint::events) or [`Peer::events`]. When it is dropped,
/// the events that it has not yielded stay with their streams, for the next reader. That includes the last 4,096
/// streams that have closed.
pub struct Events {
    queue: Arc<Queue>,
    /// The peers whose own queue it is.
    peers: Vec<Peer>,
    /// The endpoint whose own queue it is.
    endpoint: Option<Arc<Registry>>,
    /// The stream of each recent epoch of which it has yielded a message, and when that was first seen to be over.
    epochs: FxHashMap<Epoch, (Stream, Option<Instant>)>,
    /// With so many, it forgets the old ones.
    prune_at: usize,
}

/// Yields the events of one stream, in order.
///
/// It comes from [`Peer::receiver`], or for a send stream from [`Sender::events`](crate::Sender::events).
/// Dropping it does not close the stream.
pub struct Receiver {
    queue: Arc<Queue>,
    stream: Stream,
}

/// Why there is no event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecvError {
    /// None has come yet.
    #[error("no event is waiting")]
    Empty,
    /// None will ever come.
    #[error("the stream is closed")]
    Closed,
}

impl Events {
    /// Waits for the next event. There is none once the queue has ended.
    pub fn recv(&mut self) -> Option<(Stream, Event)> {
        self.queue.wait(None).ok().inspect(|it| self.note_epoch(it))
    }

    /// Waits for the next event, for at most `timeout`.
    pub fn recv_timeout(&mut self, timeout: Duration) -> Result<(Stream, Event), RecvError> {
        self.queue.wait(Instant::now().checked_add(timeout)).inspect(|it| self.note_epoch(it))
    }

    /// The next event, if one is waiting.
    pub fn try_recv(&mut self) -> Result<(Stream, Event), RecvError> {
        self.queue.pop().inspect(|it| self.note_epoch(it))
    }

    /// As [`Receiver::recv_async`].
    pub async fn recv_async(&mut self) -> Option<(Stream, Event)> {
        self.queue.wait_async().await.inspect(|it| self.note_epoch(it))
    }

    /// As [`Receiver::descriptor`].
    pub fn descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        self.queue.descriptor()
    }

    /// As [`Stream::checked`], for whichever stream has that epoch.
    pub fn checked(&self, epoch: Epoch) -> u64 {
        self.epochs.get(&epoch).map_or(0, |it| it.0.checked(epoch))
    }

    fn note_epoch(&mut self, (stream, event): &(Stream, Event)) {
        match event {
            Event::Message(message) => {
                self.epochs.entry(message.epoch()).or_insert_with(|| (stream.clone(), None));
            }
            // Not at a message, whose time is running.
            Event::NewEpoch(_) if self.epochs.len() >= self.prune_at => {
                self.epochs.retain(|&epoch, (stream, over_at)| {
                    stream.is_reading(epoch)
                        || over_at.get_or_insert_with(Instant::now).elapsed() < EPOCH_IS_KEPT
                });
                self.prune_at = 2 * self.epochs.len();
            }
            _ => {}
        }
    }

    /// Makes this the queue of one more peer, as if it had come from that peer's
    /// [`events`](Peer::events). A program can so share its peers among a few threads. The peers of an
    /// [attached](crate::Endpoint::attach) endpoint share a queue with no others.
    pub fn add_peer(&mut self, peer: &Peer) -> Result<(), Error> {
        self.queue.process.check()?;
        if peer.service().map(Arc::as_ptr) != self.queue.service.as_ref().map(Arc::as_ptr) {
            return Err(Error::NoPeer(peer.name().into()));
        }
        Peer::claim_receive_streams(std::slice::from_ref(peer))?;
        peer.take_queue(&self.queue)?;
        if self.peers.len() == self.peers.capacity() {
            self.peers.retain(|peer| !peer.is_closed());
        }
        self.peers.push(peer.clone());
        Ok(())
    }

    fn new(queue: Arc<Queue>, endpoint: Option<Arc<Registry>>) -> Self {
        Self { queue, peers: Vec::new(), endpoint, epochs: FxHashMap::default(), prune_at: 0 }
    }

    pub(super) fn of_peer(peer: &Peer) -> Result<Self, Error> {
        let mut events = Self::new(Queue::new(peer.service()), None);
        events.add_peer(peer).map(|()| events)
    }

    pub(super) fn of_endpoint(registry: &Arc<Registry>) -> Result<Self, Error> {
        Peer::claim_receive_streams(&registry.peers())?;
        let queue = Queue::new(registry.service.as_ref());
        queue.add_source();
        match &mut *registry.queue.lock() {
            Some(_) => return Err(Error::Taken("the endpoint".into())),
            place => *place = Some(queue.clone()),
        }
        registry.peers().iter().for_each(Peer::update_queue);
        registry.find_queues_for_closed_streams();
        Ok(Self::new(queue, Some(registry.clone())))
    }
}

impl Drop for Events {
    fn drop(&mut self) {
        if self.queue.process.is_inherited() {
            return;
        }
        self.queue.abandon();
        self.peers.iter().for_each(Peer::release_queue);
        if let Some(registry) = &self.endpoint {
            *registry.queue.lock() = None;
            registry.peers().iter().for_each(Peer::update_queue);
        }
        let mut registries =
            Vec::from_iter(self.peers.iter().map(Peer::registry).chain(self.endpoint.as_deref()));
        registries.dedup_by_key(|it| std::ptr::from_ref(*it));
        registries.into_iter().for_each(Registry::find_queues_for_closed_streams);
        self.peers.iter().for_each(|it| it.registry().forget_if_gone(it));
    }
}

impl fmt::Debug for Events {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Events").finish_non_exhaustive()
    }
}

impl Receiver {
    /// Waits for the next event. There is none once the stream is closed.
    pub fn recv(&mut self) -> Option<Event> {
        self.queue.wait(None).ok().map(|(_, event)| event)
    }

    /// Waits for the next event, for at most `timeout`.
    pub fn recv_timeout(&mut self, timeout: Duration) -> Result<Event, RecvError> {
        self.queue.wait(Instant::now().checked_add(timeout)).map(|(_, event)| event)
    }

    /// The next event, if one is waiting.
    pub fn try_recv(&mut self) -> Result<Event, RecvError> {
        self.queue.pop().map(|(_, event)| event)
    }

    /// Waits for the next event, on any async runtime.
    ///
    /// A message is taken and checked against the clock in the very poll that returns it. So a task
    /// that is woken too late gets a loss, and cancelling this loses nothing.
    pub async fn recv_async(&mut self) -> Option<Event> {
        self.queue.wait_async().await.map(|(_, event)| event)
    }

    /// A descriptor for your own event loop. When it is readable, call `try_recv` until that fails. Do
    /// not read it. The first call opens it, and nothing else in the library needs one.
    pub fn descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        self.queue.descriptor()
    }

    /// Its stream.
    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    pub(super) fn new(stream: Stream, queue: Arc<Queue>) -> Self {
        Self { queue, stream }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        if !self.queue.process.is_inherited() {
            self.stream.release_receiver();
        }
    }
}

impl fmt::Debug for Receiver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Receiver").field(&self.stream).finish()
    }
}

/// The streams that have events for one reader. Each is listed at most once.
pub(super) struct Queue {
    state: Mutex<State>,
    changed: event_listener::Event,
    descriptor: OnceLock<Waker>,
    process: Process,
    /// If its endpoint is attached, its reader is who finds out which streams have events.
    service: Option<Arc<Service>>,
}

#[derive(Default)]
struct State {
    streams: VecDeque<Stream>,
    /// How many endpoints, peers or streams may still have events for it.
    sources: usize,
    /// The reader has been woken since it last found nothing.
    is_woken: bool,
    /// The reader has gone.
    is_abandoned: bool,
    /// The reader sleeps on the service's bell.
    is_leading: bool,
    /// It waits in another way, so the watcher must listen to that bell for it.
    is_dependant: bool,
}

impl Queue {
    pub fn new(service: Option<&Arc<Service>>) -> Arc<Self> {
        let (state, changed, descriptor, process) = Default::default();
        Arc::new(Self { state, changed, descriptor, process, service: service.cloned() })
    }

    pub fn list(&self, stream: Stream) {
        let mut state = self.state.lock();
        if !state.is_abandoned {
            state.streams.push_back(stream);
            self.wake(&mut state);
        }
    }

    /// Lists a stream again that has just had its turn, and gives it the next too.
    pub fn list_first(&self, stream: Stream) {
        let mut state = self.state.lock();
        if !state.is_abandoned {
            state.streams.push_front(stream);
            self.wake(&mut state);
        }
    }

    pub fn unlist(&self, stream: &Stream) {
        self.state.lock().streams.retain(|listed| listed != stream);
    }

    pub fn add_source(&self) {
        self.state.lock().sources += 1;
    }

    pub fn remove_source(&self) {
        let mut state = self.state.lock();
        state.sources -= 1;
        if state.sources == 0 {
            self.wake(&mut state);
        }
    }

    pub fn is_abandoned(&self) -> bool {
        self.state.lock().is_abandoned
    }

    /// A listed stream refers to its queue, so neither would ever be freed without this.
    fn abandon(&self) {
        let mut state = self.state.lock();
        state.is_abandoned = true;
        state.streams.clear();
    }

    fn wake(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_woken, true) {
            self.descriptor.get().into_iter().for_each(Waker::wake);
            self.changed.notify(usize::MAX);
            self.set_dependant(state, false);
            if let Some(service) = self.service.as_ref().filter(|_| state.is_leading) {
                service.bell.wake(Sleeper::Reader);
            }
        }
    }

    fn set_dependant(&self, state: &mut State, is_dependant: bool) {
        if let Some(service) = &self.service
            && std::mem::replace(&mut state.is_dependant, is_dependant) != is_dependant
        {
            service.bell.add_dependants(if is_dependant { 1 } else { -1 });
        }
    }

    /// Call it before the reader waits for `changed` or for the descriptor. Returns whether it may.
    fn prepare_to_wait(&self) -> bool {
        if let Some(service) = &self.service {
            let mut state = self.state.lock();
            let is_waiting = !state.is_woken;
            self.set_dependant(&mut state, is_waiting);
            drop(state);
            service.poll();
        }
        !self.state.lock().is_woken
    }

    /// Sleeps on the service's bell, which saves waking the watcher first. Returns false if another reader does.
    fn lead(&self, until: Option<Instant>) -> bool {
        let Some((service, _leading)) = self.service.as_ref().and_then(|it| Some((it, it.lead()?)))
        else {
            return false;
        };
        let mut state = self.state.lock();
        if !state.is_woken {
            self.set_dependant(&mut state, false);
            state.is_leading = true;
            service.bell.arm(Sleeper::Reader);
            drop(state);
            if !service.bell.is_marked() {
                service.bell.sleep(Sleeper::Reader, until.map(|it| it - Instant::now()));
            }
            service.bell.disarm(Sleeper::Reader);
            self.state.lock().is_leading = false;
        }
        true
    }

    fn descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        self.process.check().map_err(io::Error::other)?;
        let state = self.state.lock();
        if let Some(waker) = self.descriptor.get() {
            return Ok(waker.as_fd());
        }
        let waker = Waker::new()?;
        if state.is_woken {
            waker.wake();
        }
        let waker = self.descriptor.get_or_init(|| waker);
        drop(state);
        self.prepare_to_wait();
        Ok(waker.as_fd())
    }

    fn pop(self: &Arc<Self>) -> Result<(Stream, Event), RecvError> {
        if self.process.check().is_err() {
            return Err(RecvError::Closed);
        }
        loop {
            // Each time, or a stream that always has something would hide the others.
            self.service.iter().for_each(|service| service.poll());
            let stream = match self.next_stream() {
                Err(RecvError::Empty)
                    if self.descriptor.get().is_some() && !self.prepare_to_wait() =>
                {
                    continue;
                }
                stream => stream?,
            };
            if let Some(event) = stream.pop(self) {
                return Ok((stream, event));
            }
        }
    }

    fn next_stream(&self) -> Result<Stream, RecvError> {
        let mut state = self.state.lock();
        match state.streams.pop_front() {
            Some(stream) => Ok(stream),
            None if state.sources == 0 => Err(RecvError::Closed),
            None => {
                if std::mem::take(&mut state.is_woken) {
                    self.descriptor.get().into_iter().for_each(Waker::clear);
                }
                Err(RecvError::Empty)
            }
        }
    }

    fn wait(self: &Arc<Self>, until: Option<Instant>) -> Result<(Stream, Event), RecvError> {
        loop {
            match self.pop() {
                Err(RecvError::Empty) if until.is_none_or(|until| Instant::now() < until) => {}
                outcome => return outcome,
            }
            if self.lead(until) {
                continue;
            }
            listener!(self.changed => change);
            match until {
                _ if !self.prepare_to_wait() => {}
                Some(until) => _ = change.wait_deadline(until),
                None => change.wait(),
            }
        }
    }

    async fn wait_async(self: &Arc<Self>) -> Option<(Stream, Event)> {
        // A stream that always has something must not starve the runtime's other tasks.
        #[cfg(feature = "tokio")]
        tokio::task::coop::consume_budget().await;
        loop {
            match self.pop() {
                Err(RecvError::Empty) => {}
                outcome => return outcome.ok(),
            }
            let change = self.changed.listen();
            if self.prepare_to_wait() {
                change.await;
            }
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        if self.service.is_some() && !self.process.is_inherited() {
            self.set_dependant(&mut self.state.lock(), false);
        }
    }
}
