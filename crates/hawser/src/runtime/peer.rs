//! The connection to one peer: the protocol's value, joined to its sockets and its streams.

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use hawser_io::{Inbox, Poller};
use hawser_proto::{
    Connection, ConnectionId, DropReason, Event, RecvConfig, Role, Route, SendConfig, Time,
    TimeDelta, WallOffset,
};
use slab::Slab;
use tracing::span::EnteredSpan;

use super::adapter::{Adapter, Deliveries, MessageSource, SendStream};
use super::clock::{boot_offset, entropy, now};
use super::removal::CloseGuard;
use super::sockets::Sockets;
use super::stream::{Dispatcher, Stream};
use crate::Error;
use crate::config::{ConfigError, PeerSettings, StreamSettings};
use crate::stats::{ClockSettings, PeerSnapshot};

/// Identifies one end of a connection. Every datagram carries the key of the end that it is for.
pub(super) type Key = (ConnectionId, Role);

pub(super) fn key(peer: &PeerSettings) -> Key {
    (peer.config.id, peer.config.role)
}

pub(super) struct Peer {
    /// The slot of each path's socket.
    pub sockets: Vec<usize>,
    /// Whether it is on its worker's list to be served in this turn.
    pub listed: bool,
    /// While it is deferred: whether its next slice is for serving it, and not for its datagrams.
    pub needs_serving: bool,
    connection: Box<Connection>,
    streams: Slab<Stream>,
    /// Once the peer is to be removed, this is held until no stream is closing.
    leaving: Option<CloseGuard>,
    same_host: bool,
    labels: Labels,
}

/// What only snapshots and trace events need.
struct Labels {
    name: String,
    key: Key,
    keep_alive: TimeDelta,
    opened: Time,
    paths: Vec<String>,
    /// When each path's token expires, if it has one.
    expiries: Vec<Option<u64>>,
}

impl Peer {
    /// A peer with no sockets and no streams yet.
    pub fn new(settings: &PeerSettings) -> io::Result<Self> {
        Ok(Self {
            sockets: Vec::new(),
            listed: false,
            needs_serving: false,
            connection: Connection::new(settings.config.clone(), entropy()?, now()).into(),
            streams: Slab::new(),
            leaving: None,
            same_host: settings.same_host,
            labels: Labels {
                name: settings.name.clone(),
                key: key(settings),
                keep_alive: settings.config.keep_alive,
                opened: now(),
                paths: settings.sockets.iter().map(|socket| socket.name.clone()).collect(),
                expiries: settings.config.paths.iter().map(|path| expiry(&path.route)).collect(),
            },
        })
    }

    /// Starts a stream. `register` gets a send stream's slot, and the descriptor that calls for
    /// [`feed`](Self::feed).
    pub fn add_stream(
        &mut self,
        peer: &PeerSettings,
        settings: &StreamSettings,
        adapter: Adapter,
        register: impl FnOnce(usize, BorrowedFd<'_>) -> io::Result<()>,
    ) -> Result<(), Error> {
        let _span = self.enter_span();
        let StreamSettings { name, direction, deadline, priority, redundancy, delivery, .. } =
            settings.clone();
        let added = match adapter {
            Adapter::Source(_) => {
                let config = SendConfig { name: name.clone(), deadline, priority, redundancy };
                self.connection.add_sender(now(), config)
            }
            Adapter::Sink(_) => self
                .connection
                .add_receiver(now(), RecvConfig { name: name.clone(), deadline, delivery }),
        };
        // The settings have been checked, but streams that are still closing also count.
        let key = || format!("peer[{}].{direction}[{name}]", peer.name);
        let id = added.map_err(|error| ConfigError::new(key(), error.to_string()))?;
        if let Adapter::Source(source) = &adapter {
            register(self.streams.vacant_key(), source.as_fd())
                .inspect_err(|_| self.connection.close_stream(now(), id))?;
        }
        let (clock, opened) = (ClockSettings::of(peer, settings), now());
        self.streams.insert(Stream { id, name, adapter, priority, clock, opened, closing: None });
        Ok(())
    }

    /// Starts to close a stream. What the application has sent by now still goes.
    pub fn close_stream(
        &mut self,
        name: &str,
        guard: CloseGuard,
        poller: &Poller,
        inbox: &mut Inbox,
        batch: &mut Deliveries,
    ) {
        let _span = self.enter_span();
        tracing::debug!(stream = name, "closing");
        self.dispatch_queued_events(batch);
        let mut open = self.streams.iter_mut().filter(|(_, stream)| stream.closing.is_none());
        let Some((_, stream)) = open.find(|(_, stream)| stream.name == name) else { return };
        stream.closing = Some(guard);
        if let Adapter::Source(source) = &mut stream.adapter {
            source.close();
            source.feed(&mut SendStream { connection: &mut self.connection, id: stream.id }, inbox);
            deregister(&**source, poller);
            source.release();
        }
        self.connection.close_stream(now(), stream.id);
    }

    /// Keeps `guard` until the streams that are closing have gone, and gives them at most `limit`.
    pub fn leave(&mut self, guard: CloseGuard, limit: Option<TimeDelta>) {
        self.leaving = Some(guard);
        limit.into_iter().for_each(|limit| self.connection.limit_closing(now(), limit));
    }

    /// Gives the streams that have finished closing their last events, and drops them.
    pub fn remove_closed_streams(&mut self, batch: &mut Deliveries) {
        while let Some(slot) = self.closed_stream() {
            self.dispatch_queued_events(batch);
            self.streams.remove(slot);
        }
        self.leaving.take_if(|_| self.streams.iter().all(|(_, stream)| stream.closing.is_none()));
    }

    /// Drops every stream, with no word to the peer.
    pub fn remove_all_streams(&mut self, poller: &Poller) {
        for stream in self.streams.drain().filter(|stream| stream.closing.is_none()) {
            if let Adapter::Source(source) = &stream.adapter {
                deregister(&**source, poller);
            }
        }
    }

    pub fn handle(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let _span = self.enter_span();
        self.connection.handle_datagram(now, from, datagram)
    }

    /// Takes the application's messages for the send stream in `slot`. They all arrived after
    /// `empty_at`.
    pub fn feed(
        &mut self,
        slot: usize,
        empty_at: Option<Time>,
        inbox: &mut Inbox,
        batch: &mut Deliveries,
    ) {
        let _span = self.enter_span();
        // A datagram of this very turn may have changed the epoch.
        self.dispatch_queued_events(batch);
        if let Stream { adapter: Adapter::Source(source), id, .. } = &mut self.streams[slot] {
            empty_at.into_iter().for_each(|time| source.was_empty_at(time));
            source.feed(&mut SendStream { connection: &mut self.connection, id: *id }, inbox);
        }
    }

    /// Moves out all that the protocol has for the paths, but delivers no message. Returns when the
    /// connection next wants to be served.
    pub fn transmit(&mut self, sockets: &mut Sockets, batch: &mut Deliveries) -> Time {
        let _span = self.enter_span();
        sockets.load(&self.sockets, |outbox| self.connection.poll_transmit(now(), outbox));
        self.dispatch_queued_events(batch);
        // A stream that has just closed is removed only when the connection is served.
        if self.closed_stream().is_some() { now() } else { self.connection.next_wakeup() }
    }

    /// Moves out all that the protocol has for the paths and for the application. Returns when the
    /// connection next wants to be served.
    pub fn serve(&mut self, sockets: &mut Sockets, batch: &mut Deliveries) -> Time {
        let _span = self.enter_span();
        sockets.load(&self.sockets, |outbox| self.connection.poll_transmit(now(), outbox));
        let mut dispatcher = Dispatcher::new(&mut self.streams, batch);
        while let Some((scope, event)) = self.connection.poll_event(now()) {
            dispatcher.dispatch(scope, event);
        }
        self.connection.next_wakeup()
    }

    /// Does the adapters' periodic work. Returns whether that fed a stream, so that the connection
    /// must be served.
    pub fn maintain(&mut self, inbox: &mut Inbox, batch: &mut Deliveries) -> bool {
        let mut to_feed = Vec::new();
        for (slot, stream) in &mut self.streams {
            match &mut stream.adapter {
                Adapter::Source(source) => to_feed.extend(source.maintain().then_some(slot)),
                Adapter::Sink(sink) => sink.flush(batch),
            }
        }
        to_feed.iter().for_each(|&slot| self.feed(slot, None, inbox, batch));
        !to_feed.is_empty()
    }

    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        // With no offset at all, the protocol does not use the claim.
        if let Some(offset) = if self.same_host { boot_offset() } else { Some(offset) } {
            self.connection.set_wall_offset(offset);
        }
    }

    pub fn reroute(&mut self, path: usize, route: Route) {
        let _span = self.enter_span();
        tracing::debug!(path = self.labels.paths[path], "rerouted");
        self.labels.expiries[path] = expiry(&route);
        self.connection.set_route(now(), path, route);
    }

    pub fn snapshot(&self) -> PeerSnapshot {
        let Labels { name, key: (id, role), keep_alive, opened, paths, expiries } = &self.labels;
        let connection = self.connection.stats();
        let mut streams: Vec<_> =
            self.streams.iter().filter_map(|(_, stream)| stream.snapshot(&connection)).collect();
        streams.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        PeerSnapshot {
            name: name.clone(),
            id: *id,
            role: *role,
            keep_alive: *keep_alive,
            opened: *opened,
            tokens_expire: expiries.iter().flatten().copied().min(),
            paths: paths.clone(),
            connection,
            streams,
        }
    }

    /// The slot of a stream that has finished closing.
    fn closed_stream(&self) -> Option<usize> {
        let mut closing = self.streams.iter().filter(|(_, stream)| stream.closing.is_some());
        closing.find(|(_, stream)| self.connection.is_closed(stream.id)).map(|(slot, _)| slot)
    }

    fn dispatch_queued_events(&mut self, batch: &mut Deliveries) {
        let mut dispatcher = Dispatcher::new(&mut self.streams, batch);
        while let Some((scope, event)) = self.connection.poll_queued_event() {
            dispatcher.dispatch(scope, Event::Connection(event));
        }
    }

    /// Names this peer in the protocol's trace events. With tracing off, it costs one comparison.
    fn enter_span(&self) -> EnteredSpan {
        tracing::debug_span!(target: "hawser::span", "peer", name = self.labels.name).entered()
    }
}

/// The descriptor may stay open, in the application's handle or in another stream.
fn deregister(source: &dyn MessageSource, poller: &Poller) {
    poller.remove(&source.as_fd()).expect("it was added with the stream");
}

fn expiry(route: &Route) -> Option<u64> {
    match route {
        Route::Relays { token, .. } => Some(token.claims().expires),
        Route::Connect(_) | Route::Listen => None,
    }
}
