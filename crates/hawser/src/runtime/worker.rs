//! One thread of an endpoint: the protocol's [`Endpoint`], joined to sockets and to the application.
//!
//! The endpoint decides which connection is served when. This file reads the descriptors for it, and
//! is its [`Driver`].

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use hawser_io::{Datagram, Inbox, Poller};
use hawser_proto::{
    Connection, ConnectionHandle, Driver, Endpoint, Outbox, Received, Time, TimeDelta,
};

use super::adapter::{Adapter, Deliveries};
use super::clock::{Interval, WallClock, entropy, now};
use super::peer::{Key, Peer, key};
use super::poll_key::{PollKey, SourceSlot};
use super::pool::{AT_ONCE, Work};
use super::removal::CloseGuard;
use super::sockets::{Batch, Sockets};
use crate::Error;
use crate::config::{PeerSettings, StreamSettings};
use crate::stats::{Datagrams, PeerSnapshot};

/// The most batches that a turn reads from one socket, so that a flood cannot starve the others.
const BATCHES: usize = 8;
/// Half of the 100 ms within which a loss must be reported, since maintenance may find one.
const MAINTAIN_EVERY: TimeDelta = TimeDelta::from_millis(50);
/// A connection's paths are looked at in one of this many maintenances, to keep each of them short.
const ROUNDS: usize = 10;
/// The longest sleep. After a step of the wall clock, a gateway's message is dated to the start of
/// the last wait that found its socket empty, so it looks up to twice this much older than it is.
/// An idle connection's own timers are a keep-alive apart, which would make the message a loss.
const LOOK_EVERY: TimeDelta = TimeDelta::from_millis(10);
/// A datagram that has waited this long in an overloaded socket is dropped unread. Otherwise the
/// queue would grow until everything was late, including the reports of losses.
const SHED_AFTER: TimeDelta = TimeDelta::from_millis(5);
/// Shorter datagrams are never shed. They are mostly control packets, which reveal the losses.
const SHORTEST_SHED: usize = 256;

pub(super) struct Worker {
    endpoint: Endpoint,
    host: Host,
    inbox: Inbox,
    /// Empty between turns. It is kept for its capacity.
    ready_sources: Vec<SourceSlot>,
    wall: WallClock,
    maintenance: Interval,
    /// Counts the maintenances, up to [`ROUNDS`].
    round: usize,
}

/// All that the endpoint calls back.
struct Host {
    poller: Poller,
    sockets: Sockets,
    peers: Peers,
    deliveries: Deliveries,
}

/// Each peer, at the index of its connection's handle.
#[derive(Default)]
struct Peers(Vec<Option<Peer>>);

impl Work for Worker {
    const LONGEST_TURN: TimeDelta = TimeDelta::from_millis(1);

    fn poller(&mut self) -> &mut Poller {
        &mut self.host.poller
    }

    fn turn(&mut self, ready: &[u64]) -> Time {
        let began = now();
        self.endpoint.begin_turn(began);
        if let Some(offset) = self.wall.poll_offset(began) {
            for (handle, peer) in self.host.peers.iter() {
                self.endpoint.set_wall_offset(handle, peer.wall_offset(offset));
            }
        }
        // The paths first, so that after a pause a sender knows how they are before it uses them.
        let mut caught_up = true;
        for &token in ready {
            if let PollKey::Socket(key) = token.into() {
                caught_up &= self.read(key);
            }
        }
        self.ready_sources.extend(ready.iter().filter_map(|&token| match token.into() {
            PollKey::Source(source) => Some(source),
            PollKey::Socket(_) => None,
        }));
        if self.maintenance.is_due(now()) {
            self.maintain();
            self.maintain_sockets();
        }
        self.feed();
        self.endpoint.serve(&mut self.host);
        if !caught_up || self.endpoint.is_behind() {
            return AT_ONCE;
        }
        let next = self.maintenance.next().min(began + LOOK_EVERY);
        self.endpoint.next_wakeup().map_or(next, |time| time.min(next))
    }
}

impl Worker {
    pub fn new(sockets: Sockets) -> io::Result<Self> {
        let (peers, deliveries) = Default::default();
        Ok(Self {
            endpoint: Endpoint::default(),
            host: Host { poller: Poller::new()?, sockets, peers, deliveries },
            inbox: Inbox::new()?,
            ready_sources: Vec::new(),
            wall: WallClock::new(),
            maintenance: Interval::new(MAINTAIN_EVERY),
            round: 0,
        })
    }

    /// Starts a connection, with one adapter for each of its streams.
    pub fn add_peer(
        &mut self,
        settings: &PeerSettings,
        adapters: Vec<Adapter>,
    ) -> Result<(), Error> {
        if self.find(key(settings)).is_some() {
            return Err(Error::DuplicatePeer(settings.name.clone()));
        }
        let (peer, entropy) = (Peer::new(settings), entropy()?);
        let sockets = self.host.sockets.acquire_all(settings, &self.host.poller)?;
        let handle = self.endpoint.add(now(), settings.config.clone(), sockets, entropy);
        self.endpoint.set_wall_offset(handle, peer.wall_offset(self.wall.offset()));
        *self.host.peers.place(handle) = Some(peer);
        let mut streams = settings.streams.iter().zip(adapters);
        let added = streams.try_for_each(|(it, adapter)| self.add_stream(settings, it, adapter));
        added.inspect_err(|_| self.remove_peer(key(settings)))
    }

    /// Starts one more stream on the running connection of `settings`.
    pub fn add_stream(
        &mut self,
        settings: &PeerSettings,
        stream: &StreamSettings,
        adapter: Adapter,
    ) -> Result<(), Error> {
        let handle = self.find(key(settings)).ok_or(Error::Stopped)?;
        let register = |stream, source: BorrowedFd<'_>| {
            let key = PollKey::Source(SourceSlot { peer: handle.0, stream });
            self.host.poller.add(&source, key.into())
        };
        let connection = self.endpoint.connection_mut(handle);
        self.host.peers.get_mut(handle).add_stream(connection, settings, stream, adapter, register)
    }

    /// Gives the path at index `index` the socket and the route that it has in `settings`.
    pub fn reroute(&mut self, settings: &PeerSettings, index: usize) -> Result<(), Error> {
        let handle = self.find(key(settings)).ok_or(Error::Stopped)?;
        let socket = self.host.sockets.acquire(settings, index, &self.host.poller)?;
        let route = &settings.config.paths[index].route;
        self.host.peers.get_mut(handle).note_route(index, route);
        let old = self.endpoint.set_route(now(), handle, index, socket, route.clone());
        self.host.sockets.release(&[old]);
        Ok(())
    }

    /// Starts to close a stream, which keeps `guard` until it has gone.
    pub fn close_stream(&mut self, key: Key, name: &str, guard: CloseGuard) {
        let Some(handle) = self.find(key) else { return };
        let (peer, connection) =
            (self.host.peers.get_mut(handle), self.endpoint.connection_mut(handle));
        peer.close_stream(
            connection,
            name,
            guard,
            &self.host.poller,
            &mut self.inbox,
            &mut self.host.deliveries,
        );
    }

    /// Keeps `guard` until a peer's closing streams have gone, and gives them at most `limit`.
    pub fn leave(&mut self, key: Key, guard: CloseGuard, limit: Option<TimeDelta>) {
        let Some(handle) = self.find(key) else { return };
        self.host.peers.get_mut(handle).leave(self.endpoint.connection_mut(handle), guard, limit);
    }

    /// Drops a connection at once, with any streams that it still has.
    pub fn remove_peer(&mut self, key: Key) {
        let Some(handle) = self.find(key) else { return };
        self.host.peers.get_mut(handle).remove_all_streams(&self.host.poller);
        *self.host.peers.place(handle) = None;
        self.host.sockets.release(&self.endpoint.remove(handle));
    }

    /// The datagrams, and the number of slots that peers may be in.
    pub fn overview(&self) -> (Datagrams, usize) {
        let mut datagrams = self.host.sockets.counts.clone();
        datagrams.add_drops(self.endpoint.drops());
        (datagrams, self.host.peers.0.len())
    }

    pub fn snapshots(&self, slots: Range<usize>) -> Vec<PeerSnapshot> {
        let peers = self.host.peers.iter().filter(|(handle, _)| slots.contains(&handle.0));
        peers.map(|(handle, peer)| peer.snapshot(self.endpoint.connection(handle))).collect()
    }

    fn find(&self, (id, role): Key) -> Option<ConnectionHandle> {
        self.endpoint.find(id, role)
    }

    /// Takes the messages of the sources that are ready, and transmits them.
    fn feed(&mut self) {
        // A connection gets the messages of all its streams before it transmits any. Otherwise a
        // stream of low priority could take the paths by coming first in the list.
        self.ready_sources.sort_unstable();
        self.ready_sources.dedup();
        for sources in self.ready_sources.chunk_by(|one, other| one.peer == other.peer) {
            let handle = ConnectionHandle(sources[0].peer);
            self.endpoint.feed(&mut self.host, handle, |host, connection| {
                let Host { poller, peers, deliveries, .. } = host;
                for &source in sources {
                    let empty_at = poller.empty_at(PollKey::Source(source).into());
                    let (peer, empty_at) = (peers.get_mut(handle), empty_at.map(Time::from_nanos));
                    peer.feed(connection, source.stream, empty_at, &mut self.inbox, deliveries);
                }
            });
        }
        self.ready_sources.clear();
    }

    /// Returns whether it has emptied the socket.
    fn read(&mut self, key: usize) -> bool {
        for _ in 0..BATCHES {
            let Some(Batch { slot: socket, overloaded }) =
                self.host.sockets.recv(key, &mut self.inbox)
            else {
                return true;
            };
            let (read_at, mut received, mut shed) = (Time::from_nanos(self.inbox.read_at()), 0, 0);
            let datagrams =
                self.inbox.iter().filter_map(|Datagram { bytes, from, arrived, .. }| {
                    let waited = read_at - Time::from_nanos(arrived);
                    let is_shed = overloaded && waited > SHED_AFTER && bytes.len() >= SHORTEST_SHED;
                    *(if is_shed { &mut shed } else { &mut received }) += 1;
                    (!is_shed).then_some(Received { socket, from, bytes })
                });
            self.endpoint.handle_datagrams(&mut self.host, datagrams);
            self.host.sockets.counts.received += received;
            self.host.sockets.counts.overflowed += shed;
            if self.inbox.is_drained() {
                return true;
            }
        }
        false
    }

    /// Tells the sockets how the paths of some of the connections are doing, and lets them act on it.
    fn maintain_sockets(&mut self) {
        let (now, Host { sockets, peers, poller, .. }) = (now(), &mut self.host);
        self.round = (self.round + 1) % ROUNDS;
        for (handle, _) in peers.iter().filter(|(handle, _)| handle.0 % ROUNDS == self.round) {
            let paths = self.endpoint.connection(handle).stats().paths;
            for (&slot, path) in self.endpoint.sockets(handle).iter().zip(&paths) {
                sockets.note_path(now, slot, path);
            }
        }
        sockets.maintain(now, poller);
    }

    /// Does the adapters' periodic work, which may make more sources ready.
    fn maintain(&mut self) {
        for (slot, peer) in self.host.peers.0.iter_mut().enumerate() {
            let streams = peer.iter_mut().flat_map(|it| it.maintain(&mut self.host.deliveries));
            self.ready_sources.extend(streams.map(|stream| SourceSlot { peer: slot, stream }));
        }
    }
}

impl Driver for Host {
    fn now(&mut self) -> Time {
        now()
    }

    fn take_events(&mut self, handle: ConnectionHandle, connection: &mut Connection) {
        let peer = self.peers.get_mut(handle);
        peer.take_events(connection, &mut self.deliveries);
        peer.remove_closed_streams(connection, &mut self.deliveries);
    }

    fn send(&mut self, outbox: &Outbox) {
        self.sockets.send(outbox);
    }

    fn span(&self, handle: ConnectionHandle) -> tracing::Span {
        self.peers.0[handle.0].as_ref().map_or_else(tracing::Span::none, Peer::span)
    }
}

impl Peers {
    fn place(&mut self, handle: ConnectionHandle) -> &mut Option<Peer> {
        if self.0.len() <= handle.0 {
            self.0.resize_with(handle.0 + 1, || None);
        }
        &mut self.0[handle.0]
    }

    fn get_mut(&mut self, handle: ConnectionHandle) -> &mut Peer {
        self.0[handle.0].as_mut().expect("each connection has a peer")
    }

    fn iter(&self) -> impl Iterator<Item = (ConnectionHandle, &Peer)> {
        let places = self.0.iter().enumerate();
        places.filter_map(|(slot, peer)| Some((ConnectionHandle(slot), peer.as_ref()?)))
    }
}
