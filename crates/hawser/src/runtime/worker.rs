//! One thread's connections.
//!
//! A turn reads the sockets, serves once each connection that got a datagram or whose timer is due,
//! and sends the results together. It then gives one slice to a connection that the [`FairQueue`]
//! deferred.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use hawser_io::{Datagram, Inbox, Poller};
use hawser_proto::{DropReason, Time, TimeDelta, addressee};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::adapter::{Adapter, Deliveries};
use super::clock::{Interval, WallClock, now};
use super::fair_queue::{FairQueue, SLICE};
use super::peer::{Key, Peer, key};
use super::poll_key::{PollKey, SourceSlot};
use super::pool::{AT_ONCE, Work};
use super::removal::CloseGuard;
use super::sockets::Sockets;
use super::timers::Timers;
use crate::Error;
use crate::config::{PeerSettings, StreamSettings};
use crate::stats::{Datagrams, PeerSnapshot};

/// The most batches that a turn reads from one socket, so that a flood cannot starve the others.
const BATCHES: usize = 8;
/// Half of the 100 ms within which a loss must be reported, since maintenance may find one.
const MAINTAIN_EVERY: TimeDelta = TimeDelta::from_millis(50);
/// The longest sleep. After a step of the wall clock, a gateway's message is dated to the start of
/// the last wait that found its socket empty, so it looks up to twice this much older than it is.
/// An idle connection's own timers are a keep-alive apart, which would make the message a loss.
const LOOK_EVERY: TimeDelta = TimeDelta::from_millis(10);
/// A datagram that has waited this long in an overloaded socket is dropped unread. Otherwise the
/// queue would grow until everything was late, including the reports of losses.
const SHED_AFTER: TimeDelta = TimeDelta::from_millis(5);
/// Shorter datagrams are never shed. They are mostly control packets, which reveal the losses.
const SHORTEST_SHED: usize = 256;
/// A turn leaves the remaining timers to the next turn after this long, or after as long as its
/// other work took. Many timers can be due together, as when the peers all fall silent.
const MIN_TIMER_TIME: TimeDelta = TimeDelta::from_micros(250);
/// A connection that asks to be served again this soon has stopped at its limit of work for one poll.
const UNFINISHED_WITHIN: TimeDelta = TimeDelta::from_micros(2);

pub(super) struct Worker {
    poller: Poller,
    inbox: Inbox,
    sockets: Sockets,
    peers: Peers,
    /// Empty between turns. It is kept for its capacity.
    ready_sources: Vec<SourceSlot>,
    timers: Timers,
    /// Peers by their slots, and each datagram with its source address.
    fair_queue: FairQueue<usize, SocketAddr>,
    deliveries: Deliveries,
    wall: WallClock,
    maintenance: Interval,
}

#[derive(Default)]
struct Peers {
    slots: Slab<Peer>,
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
            self.peers.slots.iter_mut().for_each(|(_, peer)| peer.set_wall_offset(offset));
        }
        // The paths first, so that after a pause a sender knows how they are before it uses them.
        let mut caught_up = true;
        for &token in ready {
            if let PollKey::Socket(slot) = token.into() {
                caught_up &= self.read(slot);
            }
        }
        self.feed(ready);
        if self.maintenance.is_due(now()) {
            self.maintain();
        }
        let served = self.serve_listed(now());
        caught_up &= self.serve_timers(served, (served - began).max(MIN_TIMER_TIME));
        self.sockets.flush();
        caught_up &= !self.fair_queue.is_busy();
        if let Some(slot) = self.fair_queue.next_connection() {
            self.serve_deferred(slot);
            self.sockets.flush();
        }
        if !caught_up {
            return AT_ONCE;
        }
        let next = self.maintenance.next().min(began + LOOK_EVERY);
        self.timers.earliest().map_or(next, |time| time.min(next))
    }
}

impl Worker {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poller: Poller::new()?,
            inbox: Inbox::new()?,
            sockets: Sockets::default(),
            peers: Peers::default(),
            ready_sources: Vec::new(),
            timers: Timers::default(),
            fair_queue: FairQueue::default(),
            deliveries: Deliveries::default(),
            wall: WallClock::new(),
            maintenance: Interval::new(MAINTAIN_EVERY),
        })
    }

    /// Starts a connection, with one adapter for each of its streams.
    pub fn add_peer(
        &mut self,
        settings: &PeerSettings,
        adapters: Vec<Adapter>,
    ) -> Result<(), Error> {
        if self.peers.by_key.contains_key(&key(settings)) {
            return Err(Error::DuplicatePeer(settings.name.clone()));
        }
        let mut peer = Peer::new(settings)?;
        peer.set_wall_offset(self.wall.offset());
        let slot = self.peers.slots.insert(peer);
        self.peers.by_key.insert(key(settings), slot);
        self.connect(slot, settings, adapters).inspect_err(|_| self.remove_peer(key(settings)))
    }

    /// Starts one more stream on the running connection of `settings`.
    pub fn add_stream(
        &mut self,
        settings: &PeerSettings,
        stream: &StreamSettings,
        adapter: Adapter,
    ) -> Result<(), Error> {
        let slot = *self.peers.by_key.get(&key(settings)).ok_or(Error::Stopped)?;
        let register = |stream, source: BorrowedFd<'_>| {
            self.poller.add(&source, PollKey::Source(SourceSlot { peer: slot, stream }).into())
        };
        self.peers.list(slot).add_stream(settings, stream, adapter, register)
    }

    /// Gives the path at index `index` the socket and the route that it has in `settings`.
    pub fn reroute(&mut self, settings: &PeerSettings, index: usize) -> Result<(), Error> {
        let peer = self.peers.find(key(settings)).ok_or(Error::Stopped)?;
        let socket = self.sockets.acquire(settings, index, &self.poller)?;
        self.sockets.release(&[std::mem::replace(&mut peer.sockets[index], socket)]);
        peer.reroute(index, settings.config.paths[index].route.clone());
        Ok(())
    }

    /// Starts to close a stream, which keeps `guard` until it has gone.
    pub fn close_stream(&mut self, key: Key, name: &str, guard: CloseGuard) {
        if let Some(peer) = self.peers.find(key) {
            peer.close_stream(name, guard, &self.poller, &mut self.inbox, &mut self.deliveries);
        }
    }

    /// Keeps `guard` until a peer's closing streams have gone, and gives them at most `limit`.
    pub fn leave(&mut self, key: Key, guard: CloseGuard, limit: Option<TimeDelta>) {
        if let Some(peer) = self.peers.find(key) {
            peer.leave(guard, limit);
        }
    }

    /// Drops a connection at once, with any streams that it still has.
    pub fn remove_peer(&mut self, key: Key) {
        let Some(slot) = self.peers.by_key.remove(&key) else { return };
        let mut peer = self.peers.slots.remove(slot);
        peer.remove_all_streams(&self.poller);
        self.peers.list.retain(|&listed| listed != slot);
        self.timers.set(slot, None);
        self.fair_queue.remove(slot);
        self.sockets.release(&peer.sockets);
    }

    /// The datagrams, and the number of slots that peers may be in.
    pub fn overview(&self) -> (Datagrams, usize) {
        (self.sockets.counts.clone(), self.peers.slots.capacity())
    }

    pub fn snapshots(&self, slots: Range<usize>) -> Vec<PeerSnapshot> {
        slots.filter_map(|slot| self.peers.slots.get(slot)).map(Peer::snapshot).collect()
    }

    /// Gives a new peer its sockets and its streams.
    fn connect(
        &mut self,
        slot: usize,
        settings: &PeerSettings,
        adapters: Vec<Adapter>,
    ) -> Result<(), Error> {
        let peer = self.peers.list(slot);
        for index in 0..settings.sockets.len() {
            peer.sockets.push(self.sockets.acquire(settings, index, &self.poller)?);
        }
        let mut streams = settings.streams.iter().zip(adapters);
        streams.try_for_each(|(stream, adapter)| self.add_stream(settings, stream, adapter))
    }

    /// Takes the messages of the sources that are `ready`, and transmits them.
    fn feed(&mut self, ready: &[u64]) {
        let mut sources = std::mem::take(&mut self.ready_sources);
        sources.extend(ready.iter().filter_map(|&token| match token.into() {
            PollKey::Source(source) => Some(source),
            PollKey::Socket(_) => None,
        }));
        // A connection gets the messages of all its streams before it transmits any. Otherwise a
        // stream of low priority could take the paths by coming first in the list.
        sources.sort_unstable();
        for of_one_peer in sources.chunk_by(|one, other| one.peer == other.peer) {
            let slot = of_one_peer[0].peer;
            let peer = &mut self.peers.slots[slot];
            for &source in of_one_peer {
                let empty_at = self.poller.empty_at(PollKey::Source(source).into());
                let empty_at = empty_at.map(Time::from_nanos);
                peer.feed(source.stream, empty_at, &mut self.inbox, &mut self.deliveries);
            }
            // At once, while its windows are in the cache. Decoding and delivery, whose cost the
            // peer decides, wait for the connection's slice.
            self.timers.set(slot, Some(peer.transmit(&mut self.sockets, &mut self.deliveries)));
        }
        sources.clear();
        self.ready_sources = sources;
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
                    let slot = *self.peers.by_key.get(&key).ok_or(DropReason::UnknownConnection)?;
                    if self.fair_queue.is_deferred(slot) {
                        counts.overflowed += self.fair_queue.push(slot, socket, from, bytes);
                        clock = now();
                        return Ok(());
                    }
                    let outcome = self.peers.list(slot).handle(read_at, from, bytes);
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
        for (slot, peer) in &mut self.peers.slots {
            if peer.maintain(&mut self.inbox, &mut self.deliveries) {
                self.timers.set(slot, Some(AT_ONCE));
            }
        }
    }

    /// Returns when the connection next wants to be served.
    fn serve(&mut self, slot: usize) -> Time {
        let peer = &mut self.peers.slots[slot];
        let next = peer.serve(&mut self.sockets, &mut self.deliveries);
        peer.remove_closed_streams(&mut self.deliveries);
        self.timers.set(slot, Some(next));
        next
    }

    /// Serves a connection and charges it the time since `began`, or only marks it if it is deferred.
    /// Returns the time when that ended.
    fn serve_fairly(&mut self, slot: usize, began: Time) -> Time {
        if self.fair_queue.is_deferred(slot) {
            self.peers.slots[slot].needs_serving = true;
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
        let mut list = std::mem::take(&mut self.peers.list);
        for slot in list.drain(..) {
            self.peers.slots[slot].listed = false;
            clock = self.serve_fairly(slot, clock);
        }
        self.peers.list = list;
        clock
    }

    /// Serves the connections whose timers were due at `began`, earliest first. Returns false if `limit`
    /// has passed before all were served.
    fn serve_timers(&mut self, began: Time, limit: TimeDelta) -> bool {
        let mut clock = began;
        while let Some(slot) = self.timers.pop_due(began) {
            clock = self.serve_fairly(slot, clock);
            if clock - began > limit {
                return false;
            }
        }
        true
    }

    /// Gives a deferred connection one slice. If its datagrams use all of it, the next slice starts by
    /// serving the connection, so that neither kind of work can starve the other.
    fn serve_deferred(&mut self, slot: usize) {
        let (peer, until) = (&mut self.peers.slots[slot], now() + SLICE);
        if !peer.needs_serving {
            while let Some((from, datagram)) = self.fair_queue.pop(slot) {
                self.sockets.counts.note_outcome(peer.handle(now(), from, &datagram));
                if now() >= until {
                    peer.needs_serving = true;
                    return;
                }
            }
        }
        peer.needs_serving = false;
        let (next, ended) = (self.serve(slot), now());
        if next > ended + UNFINISHED_WITHIN && ended < until {
            self.fair_queue.remove_if_empty(slot);
        }
    }
}

impl Peers {
    /// Finds a peer, and lists it to be served, as it must be after anything is done to it.
    fn find(&mut self, key: Key) -> Option<&mut Peer> {
        let slot = *self.by_key.get(&key)?;
        Some(self.list(slot))
    }

    fn list(&mut self, slot: usize) -> &mut Peer {
        let peer = &mut self.slots[slot];
        if !std::mem::replace(&mut peer.listed, true) {
            self.list.push(slot);
        }
        peer
    }
}
