//! One thread's streams. A turn reads what has come, serves once each stream that it was for or
//! whose timer is due, and sends the outcome together.

use std::io;
use std::ops::Range;

use hawser_io::{Inbox, Poller};
use hawser_proto::{DropReason, Time, TimeDelta, addressee};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::adapter::{Adapter, Deliveries};
use super::clock::now;
use super::clock::{Interval, WallClock};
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
/// What has waited this long in an overloaded socket is dropped unopened, or the queue would grow
/// until everything was late, the event of losses included.
const PATIENCE: TimeDelta = TimeDelta::from_millis(5);
/// Shorter datagrams are never shed. They are mostly notes, which number the losses.
const SHORTEST_SHED: usize = 256;

pub(super) struct Worker {
    poller: Poller,
    inbox: Inbox,
    sockets: Sockets,
    streams: Streams,
    timers: Timers,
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
        if let Some(offset) = self.wall.poll_offset(now()) {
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
        let now = now();
        if self.maintenance.is_due(now) {
            self.maintain();
        }
        while let Some(slot) = self.timers.pop_due(now) {
            self.streams.list(slot);
        }
        self.serve_listed();
        self.sockets.flush();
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

    /// Gives the path at `place` the socket and the route that it has in `settings`.
    pub fn reroute(&mut self, settings: &StreamSettings, place: usize) -> Result<(), Error> {
        let stream = self.streams.find(key(settings)).ok_or(Error::Stopped)?;
        let socket = self.sockets.acquire(settings, place, &self.poller)?;
        self.sockets.release(&[std::mem::replace(&mut stream.sockets[place], socket)]);
        stream.reroute(place, settings.config.paths[place].route.clone());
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
        for place in 0..settings.sockets.len() {
            stream.sockets.push(self.sockets.acquire(settings, place, &self.poller)?);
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
            let now = Time::from_nanos(self.inbox.read_at());
            for datagram in self.inbox.iter() {
                let waited = now - Time::from_nanos(datagram.arrived);
                if overloaded && waited > PATIENCE && datagram.bytes.len() >= SHORTEST_SHED {
                    self.sockets.counts.overflowed += 1;
                    continue;
                }
                let outcome = addressee(datagram.bytes).and_then(|key| {
                    let stream = self.streams.find(key).ok_or(DropReason::UnknownStream)?;
                    stream.handle(now, datagram.from, datagram.bytes)
                });
                self.sockets.counts.received += 1;
                self.sockets.counts.note_outcome(outcome);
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

    fn serve(&mut self, slot: usize) {
        let stream = &mut self.streams.slots[slot];
        let next = stream.serve(&mut self.sockets, &mut self.deliveries);
        // Only `serve_listed` may remove a stream, since the list may name it.
        self.timers.set(slot, Some(if stream.is_closed() { Time::default() } else { next }));
    }

    fn serve_listed(&mut self) {
        let mut list = std::mem::take(&mut self.streams.list);
        for slot in list.drain(..) {
            self.streams.slots[slot].listed = false;
            self.serve(slot);
            if self.streams.slots[slot].is_closed() {
                self.remove(slot);
            }
        }
        self.streams.list = list;
    }

    fn remove(&mut self, slot: usize) {
        let stream = self.streams.slots.remove(slot);
        self.streams.by_key.remove(&stream.key);
        self.timers.set(slot, None);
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
