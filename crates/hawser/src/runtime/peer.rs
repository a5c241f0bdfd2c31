//! The streams of one peer, joined to its connection, which the worker's endpoint owns.

use std::io;
use std::os::fd::BorrowedFd;

use hawser_io::{Inbox, Poller};
use hawser_proto::{
    Connection, ConnectionId, Event, RecvConfig, Role, Route, SendConfig, Time, TimeDelta,
    WallOffset,
};
use slab::Slab;
use tracing::Span;

use super::adapter::{Adapter, Deliveries, MessageSource, SendStream};
use super::clock::{boot_offset, now};
use super::removal::CloseGuard;
use super::stream::{Dispatcher, Stream};
use crate::Error;
use crate::config::{ConfigError, PeerSettings, StreamSettings};
use crate::stats::{ClockSettings, PeerSnapshot, Uplink};

/// Identifies one end of a connection. Every datagram carries the key of the end that it is for.
pub(super) type Key = (ConnectionId, Role);

pub(super) fn key(peer: &PeerSettings) -> Key {
    (peer.config.id, peer.config.role)
}

pub(super) struct Peer {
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
    /// A peer with no streams yet.
    pub fn new(settings: &PeerSettings) -> Self {
        Self {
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
        }
    }

    /// Starts a stream. `register` gets a send stream's slot, and the descriptor that calls for
    /// [`feed`](Self::feed).
    pub fn add_stream(
        &mut self,
        connection: &mut Connection,
        peer: &PeerSettings,
        settings: &StreamSettings,
        adapter: Adapter,
        register: impl FnOnce(usize, BorrowedFd<'_>) -> io::Result<()>,
    ) -> Result<(), Error> {
        let _span = self.span().entered();
        let StreamSettings { name, direction, deadline, priority, redundancy, delivery, .. } =
            settings.clone();
        let added = match adapter {
            Adapter::Source(_) => {
                let config = SendConfig { name: name.clone(), deadline, priority, redundancy };
                connection.add_sender(now(), config)
            }
            Adapter::Sink(_) => connection
                .add_receiver(now(), RecvConfig { name: name.clone(), deadline, delivery }),
        };
        // The settings have been checked, but streams that are still closing also count.
        let key = || format!("peer[{}].{direction}[{name}]", peer.name);
        let id = added.map_err(|error| ConfigError::new(key(), error.to_string()))?;
        if let Adapter::Source(source) = &adapter {
            register(self.streams.vacant_key(), source.as_fd())
                .inspect_err(|_| connection.close_stream(now(), id))?;
        }
        let (clock, opened) = (ClockSettings::of(peer, settings), now());
        self.streams.insert(Stream { id, name, adapter, priority, clock, opened, closing: None });
        Ok(())
    }

    /// Starts to close a stream. What the application has sent by now still goes.
    pub fn close_stream(
        &mut self,
        connection: &mut Connection,
        name: &str,
        guard: CloseGuard,
        poller: &Poller,
        inbox: &mut Inbox,
        batch: &mut Deliveries,
    ) {
        let _span = self.span().entered();
        tracing::debug!(stream = name, "closing");
        self.dispatch_queued_events(connection, batch);
        let mut open = self.streams.iter_mut().filter(|(_, stream)| stream.closing.is_none());
        let Some((_, stream)) = open.find(|(_, stream)| stream.name == name) else { return };
        stream.closing = Some(guard);
        if let Adapter::Source(source) = &mut stream.adapter {
            source.close();
            source.feed(&mut SendStream { connection, id: stream.id }, inbox);
            deregister(&**source, poller);
            source.release();
        }
        connection.close_stream(now(), stream.id);
    }

    /// Keeps `guard` until the streams that are closing have gone, and gives them at most `limit`.
    pub fn leave(
        &mut self,
        connection: &mut Connection,
        guard: CloseGuard,
        limit: Option<TimeDelta>,
    ) {
        self.leaving = Some(guard);
        limit.into_iter().for_each(|limit| connection.limit_closing(now(), limit));
    }

    /// Gives the streams that have finished closing their last events, and drops them.
    pub fn remove_closed_streams(&mut self, connection: &mut Connection, batch: &mut Deliveries) {
        while let Some(slot) = self.closed_stream(connection) {
            self.dispatch_queued_events(connection, batch);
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

    /// Takes the application's messages for the send stream in `slot`. They all arrived after
    /// `empty_at`.
    pub fn feed(
        &mut self,
        connection: &mut Connection,
        slot: usize,
        empty_at: Option<Time>,
        inbox: &mut Inbox,
        batch: &mut Deliveries,
    ) {
        // A datagram of this very turn may have changed the epoch.
        self.dispatch_queued_events(connection, batch);
        if let Stream { adapter: Adapter::Source(source), id, .. } = &mut self.streams[slot] {
            empty_at.into_iter().for_each(|time| source.was_empty_at(time));
            source.feed(&mut SendStream { connection, id: *id }, inbox);
        }
    }

    /// Gives the adapters all that the connection has for them.
    pub fn take_events(&mut self, connection: &mut Connection, batch: &mut Deliveries) {
        let mut dispatcher = Dispatcher::new(&mut self.streams, batch);
        while let Some((scope, event)) = connection.poll_event(now()) {
            dispatcher.dispatch(scope, event);
        }
    }

    /// Does the adapters' periodic work. Returns the slots of the send streams that must be fed.
    pub fn maintain(&mut self, batch: &mut Deliveries) -> Vec<usize> {
        let mut to_feed = Vec::new();
        for (slot, stream) in &mut self.streams {
            match &mut stream.adapter {
                Adapter::Source(source) => to_feed.extend(source.maintain().then_some(slot)),
                Adapter::Sink(sink) => sink.flush(batch),
            }
        }
        to_feed
    }

    /// The wall offset for its connection, given that of the wall clock.
    pub fn wall_offset(&self, offset: WallOffset) -> Option<WallOffset> {
        if self.same_host { boot_offset() } else { Some(offset) }
    }

    pub fn note_route(&mut self, path: usize, route: &Route) {
        let _span = self.span().entered();
        tracing::debug!(path = self.labels.paths[path], "rerouted");
        self.labels.expiries[path] = expiry(route);
    }

    pub fn snapshot(&self, connection: &Connection) -> PeerSnapshot {
        let Labels { name, key: (id, role), keep_alive, opened, paths, expiries } = &self.labels;
        let connection = connection.stats();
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
            uplinks: vec![Uplink::default(); paths.len()],
            connection,
            streams,
        }
    }

    /// The slot of a stream that has finished closing.
    fn closed_stream(&self, connection: &Connection) -> Option<usize> {
        let mut closing = self.streams.iter().filter(|(_, stream)| stream.closing.is_some());
        closing.find(|(_, stream)| connection.is_closed(stream.id)).map(|(slot, _)| slot)
    }

    fn dispatch_queued_events(&mut self, connection: &mut Connection, batch: &mut Deliveries) {
        let mut dispatcher = Dispatcher::new(&mut self.streams, batch);
        while let Some((scope, event)) = connection.poll_queued_event() {
            dispatcher.dispatch(scope, Event::Connection(event));
        }
    }

    /// Names this peer in the protocol's trace events. With tracing off, it costs one comparison.
    pub fn span(&self) -> Span {
        tracing::debug_span!(target: "hawser::span", "peer", name = self.labels.name)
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
