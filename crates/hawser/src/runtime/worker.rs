//! One thread's streams.
//!
//! A turn reads the sockets, serves once each stream that got a datagram or whose timer is due, and
//! sends the results together. It then gives one slice to a stream that the [`FairQueue`] deferred.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use hawser_io::{Datagram, Inbox, Poller};
use hawser_proto::{DropReason, Time, TimeDelta, addressee};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::adapter::{Adapter, Deliveries};
use super::clock::now;
use super::clock::{Interval, WallClock};
use super::fair_queue::{FairQueue, SLICE};
use super::poll_key::PollKey;
use super::pool::{AT_ONCE, Work};
use super::sockets::Sockets;
use super::stream::{CloseGuard, Key, Stream, key};
use super::timers::Timers;
use crate::Error;
use crate::config::StreamSettings;
use crate::stats::{Datagrams, StreamSnapshot};

/// The most batches that a turn reads from one socket, so that a flood cannot starve the others.
const BATCHES: usize = 8;
/// Half of the 100 ms within which a loss must be reported, since maintenance may find one.
const MAINTAIN_EVERY: TimeDelta = TimeDelta::from_millis(50);
/// A datagram that has waited this long in an overloaded socket is dropped unread. Otherwise the
/// queue would grow until everything was late, including the reports of losses.
const SHED_AFTER: TimeDelta = TimeDelta::from_millis(5);
/// Shorter datagrams are never shed. They are mostly control packets, which reveal the losses.
const SHORTEST_SHED: usize = 256;
/// A turn leaves the remaining timers to the next turn after this long, or after as long as its
/// other work took. Many streams' timers can be due together, as when their peers all fall silent.
const MIN_TIMER_TIME: TimeDelta = TimeDelta::from_micros(250);
/// A stream that asks to be served again this soon has stopped at its limit of work for one poll.
const UNFINISHED_WITHIN: TimeDelta = TimeDelta::from_micros(2);

pub(super) struct Worker {
    poller: Poller,
    inbox: Inbox,
    sockets: Sockets,
    streams: Streams,
    timers: Timers,
    /// Streams by their slots, and each datagram with its source address.
    fair_queue: FairQueue<usize, SocketAddr>,
    deliveries: Deliveries,
    wall: WallClock,
    maintenance: Interval,
}

#[derive(Default)]
struct Streams {
    slots: Slab<Stream>,
    by_key: FxHashMap<Key, usize>,
    /// Those to be served in this turn.
    list: Vec<usize>,
}

impl Work for Worker {
    const LONGEST_TURN: TimeDelta = TimeDelta::from_millis(1);

    fn poller(&mut self) -> &mut Poller {
        &mut self.poller
    }

    fn turn(&mut self, ready: &[u64]) -> Time {
        let began = now();
        self.fair_queue.begin_turn();
        if let Some(offset) = self.wall.poll_offset(began) {
            self.streams.slots.iter_mut().for_each(|(_, stream)| stream.set_wall_offset(offset));
        }
        // The paths first, so that after a pause a sender knows how they are before it uses them.
        let mut caught_up = true;
        for &token in ready {
            if let PollKey::Socket(slot) = token.into() {
                caught_up &= self.read(slot);
            }
        }
        for &token in ready {
            if let PollKey::Source(slot) = token.into() {
                if let Some(time) = self.poller.empty_at(token) {
                    self.streams.slots[slot].source_was_empty_at(Time::from_nanos(time));
                }
                self.streams.slots[slot].feed(&mut self.inbox);
                // At once, while its window is in the cache.
                self.serve(slot);
            }
        }
        if self.maintenance.is_due(now()) {
            self.maintain();
        }
        let served = self.serve_listed(now());
        caught_up &= self.serve_timers(served, (served - began).max(MIN_TIMER_TIME));
        self.sockets.flush();
        caught_up &= !self.fair_queue.is_busy();
        if let Some(slot) = self.fair_queue.next_stream() {
            self.serve_deferred(slot);
            self.sockets.flush();
        }
        if !caught_up {
            return AT_ONCE;
        }
        self.timers
            .earliest()
            .map_or(self.maintenance.next(), |time| time.min(self.maintenance.next()))
    }
}

impl Worker {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poller: Poller::new()?,
            inbox: Inbox::new()?,
            sockets: Sockets::default(),
            streams: Streams::default(),
            timers: Timers::default(),
            fair_queue: FairQueue::default(),
            deliveries: Deliveries::default(),
            wall: WallClock::new(),
            maintenance: Interval::new(MAINTAIN_EVERY),
        })
    }

    pub fn add(&mut self, settings: StreamSettings, adapter: Adapter) -> Result<(), Error> {
        let mut stream = Stream::new(&settings, adapter)?;
        if self.streams.by_key.contains_key(&stream.key) {
            return Err(Error::Duplicate(settings.name));
        }
        let slot = self.streams.slots.vacant_key();
        self.connect(&mut stream, slot, &settings)
            .inspect_err(|_| self.sockets.release(&stream.sockets))?;
        stream.set_wall_offset(self.wall.offset());
        self.streams.by_key.insert(stream.key, slot);
        self.streams.slots.insert(stream);
        self.streams.list(slot);
        Ok(())
    }

    /// Gives the path at index `index` the socket and the route that it has in `settings`.
    pub fn reroute(&mut self, settings: &StreamSettings, index: usize) -> Result<(), Error> {
        let stream = self.streams.find(key(settings)).ok_or(Error::Stopped)?;
        let socket = self.sockets.acquire(settings, index, &self.poller)?;
        self.sockets.release(&[std::mem::replace(&mut stream.sockets[index], socket)]);
        stream.reroute(index, settings.config.paths[index].route.clone());
        Ok(())
    }

    /// Starts to close these streams. Each keeps a `guard` until it has gone.
    pub fn close(&mut self, keys: &[Key], guard: &CloseGuard) {
        for &key in keys {
            if let Some(stream) = self.streams.find(key) {
                stream.close(guard.clone(), &mut self.inbox);
            }
        }
    }

    /// The datagrams, and the number of slots that streams may be in.
    pub fn overview(&self) -> (Datagrams, usize) {
        (self.sockets.counts.clone(), self.streams.slots.capacity())
    }

    pub fn snapshots(&self, slots: Range<usize>) -> Vec<StreamSnapshot> {
        slots.filter_map(|slot| self.streams.slots.get(slot)).map(Stream::snapshot).collect()
    }

    fn connect(
        &mut self,
        stream: &mut Stream,
        slot: usize,
        settings: &StreamSettings,
    ) -> Result<(), Error> {
        for index in 0..settings.sockets.len() {
            stream.sockets.push(self.sockets.acquire(settings, index, &self.poller)?);
        }
        if let Some(source) = stream.source() {
            self.poller.add(&source, PollKey::Source(slot).into())?;
        }
        Ok(())
    }

    /// Returns whether it has emptied the socket.
    fn read(&mut self, socket: usize) -> bool {
        for _ in 0..BATCHES {
            let overloaded = self.sockets.recv(socket, &mut self.inbox);
            let read_at = Time::from_nanos(self.inbox.read_at());
            let (counts, mut clock) = (&mut self.sockets.counts, read_at);
            for Datagram { bytes, from, arrived, .. } in self.inbox.iter() {
                let waited = read_at - Time::from_nanos(arrived);
                if overloaded && waited > SHED_AFTER && bytes.len() >= SHORTEST_SHED {
                    counts.overflowed += 1;
                    continue;
                }
                counts.received += 1;
                let outcome = addressee(bytes).and_then(|key| {
                    let slot = *self.streams.by_key.get(&key).ok_or(DropReason::UnknownStream)?;
                    if self.fair_queue.is_deferred(slot) {
                        counts.overflowed += self.fair_queue.push(slot, socket, from, bytes);
                        clock = now();
                        return Ok(());
                    }
                    let outcome = self.streams.list(slot).handle(read_at, from, bytes);
                    let began = std::mem::replace(&mut clock, now());
                    self.fair_queue.charge(slot, clock - began);
                    outcome
                });
                counts.note_outcome(outcome);
            }
            if self.inbox.is_drained() {
                return true;
            }
        }
        false
    }

    fn maintain(&mut self) {
        for (slot, stream) in &mut self.streams.slots {
            if stream.maintain(&mut self.deliveries) {
                stream.feed(&mut self.inbox);
                self.timers.set(slot, Some(Time::default()));
            }
        }
    }

    /// Returns when the stream next wants to be served.
    fn serve(&mut self, slot: usize) -> Time {
        let stream = &mut self.streams.slots[slot];
        let next = stream.serve(&mut self.sockets, &mut self.deliveries);
        // A closed stream is removed when its timer fires, since the list may still name it.
        self.timers.set(slot, Some(if stream.is_closed() { Time::default() } else { next }));
        next
    }

    /// Serves a stream and charges it the time since `began`, or only marks it if it is deferred.
    /// Returns the time when that ended.
    fn serve_fairly(&mut self, slot: usize, began: Time) -> Time {
        if self.fair_queue.is_deferred(slot) {
            self.streams.slots[slot].needs_serving = true;
            return began;
        }
        let (next, ended) = (self.serve(slot), now());
        if next <= ended + UNFINISHED_WITHIN {
            self.fair_queue.defer(slot);
        }
        self.fair_queue.charge(slot, ended - began);
        ended
    }

    /// Returns the time when it ended.
    fn serve_listed(&mut self, mut clock: Time) -> Time {
        let mut list = std::mem::take(&mut self.streams.list);
        for slot in list.drain(..) {
            self.streams.slots[slot].listed = false;
            clock = self.serve_fairly(slot, clock);
        }
        self.streams.list = list;
        clock
    }

    /// Serves the streams whose timers were due at `began`, earliest first. Returns false if `limit`
    /// has passed before all were served.
    fn serve_timers(&mut self, began: Time, limit: TimeDelta) -> bool {
        let mut clock = began;
        while let Some(slot) = self.timers.pop_due(began) {
            if self.streams.slots[slot].is_closed() {
                self.remove(slot);
                clock = now();
            } else {
                clock = self.serve_fairly(slot, clock);
            }
            if clock - began > limit {
                return false;
            }
        }
        true
    }

    /// Gives a deferred stream one slice. If its datagrams use all of it, the next slice starts by
    /// serving the stream, so that neither kind of work can starve the other.
    fn serve_deferred(&mut self, slot: usize) {
        let (stream, until) = (&mut self.streams.slots[slot], now() + SLICE);
        if !stream.needs_serving {
            while let Some((from, datagram)) = self.fair_queue.pop(slot) {
                self.sockets.counts.note_outcome(stream.handle(now(), from, &datagram));
                if now() >= until {
                    stream.needs_serving = true;
                    return;
                }
            }
        }
        stream.needs_serving = false;
        let (next, ended) = (self.serve(slot), now());
        if next > ended + UNFINISHED_WITHIN && ended < until {
            self.fair_queue.remove_if_empty(slot);
        }
    }

    fn remove(&mut self, slot: usize) {
        let stream = self.streams.slots.remove(slot);
        self.streams.by_key.remove(&stream.key);
        self.timers.set(slot, None);
        self.fair_queue.remove(slot);
        self.sockets.release(&stream.sockets);
        if let Some(source) = stream.source() {
            // The application's handle may keep the descriptor open.
            self.poller.remove(&source).expect("it was added with the stream");
        }
    }
}

impl Streams {
    /// Finds a stream, and lists it to be served, as it must be after anything is done to it.
    fn find(&mut self, key: Key) -> Option<&mut Stream> {
        let slot = *self.by_key.get(&key)?;
        Some(self.list(slot))
    }

    fn list(&mut self, slot: usize) -> &mut Stream {
        let stream = &mut self.slots[slot];
        if !std::mem::replace(&mut stream.listed, true) {
            self.list.push(slot);
        }
        stream
    }
}
