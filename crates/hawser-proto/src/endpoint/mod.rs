//! One thread's connections: it routes their datagrams, keeps their timers, and decides whose turn it is.
//!
//! The services and the simulator both drive an [`Endpoint`], so the sharing of a thread is tested in
//! virtual time too. This file has the calls that add, find and remove connections. [`turn`] has those
//! that run them.

mod timers;
mod turn;

use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use slab::Slab;

use self::timers::Timers;
use crate::{
    Connection, ConnectionConfig, ConnectionId, Drops, FairQueue, Outbox, Role, Route, Time,
    WallOffset, Work,
};

/// What an [`Endpoint`] needs from its host during a turn.
pub trait Driver {
    /// Reads the monotonic clock. The endpoint measures each connection's share of the thread by it.
    fn now(&mut self) -> Time;

    /// Calls [`Connection::poll_event`] until it returns `None`, and gives the events to the application.
    fn take_events(&mut self, handle: ConnectionHandle, connection: &mut Connection);

    /// Sends the datagrams.
    fn send(&mut self, outbox: &Outbox);

    /// A connection has taken in a datagram or has been served, and has counted `work` since its start.
    /// A simulated host moves its clock on here.
    fn count_step(&mut self, _handle: ConnectionHandle, _work: Work) {}

    /// The span for a connection's trace events.
    fn span(&self, _handle: ConnectionHandle) -> tracing::Span {
        tracing::Span::none()
    }
}

/// A connection's place in its [`Endpoint`]. Handles are small numbers, and are used again after a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionHandle(pub usize);

/// A datagram that has been read from a socket.
#[derive(Clone, Copy, Debug)]
pub struct Received<'a> {
    /// The driver's number for the socket.
    pub socket: usize,
    /// The source address.
    pub from: SocketAddr,
    /// The UDP payload.
    pub bytes: &'a [u8],
}

/// The connections of one thread. See the [crate's front page](crate) for how to drive it.
#[derive(Default)]
pub struct Endpoint {
    slots: Slab<Slot>,
    handles: FxHashMap<(ConnectionId, Role), ConnectionHandle>,
    /// The connections that have had input, and are to be served in this turn.
    listed: Vec<ConnectionHandle>,
    timers: Timers,
    /// It keeps each datagram's source address.
    fair_queue: FairQueue<ConnectionHandle, SocketAddr>,
    /// When this turn began, and the last reading of the clock.
    turn_began: Time,
    clock: Time,
    outbox: Outbox,
    drops: Drops,
}

struct Slot {
    connection: Box<Connection>,
    /// The driver's number for each path's socket.
    sockets: Vec<usize>,
    is_listed: bool,
    /// While it is deferred: whether its next slice is for serving it, and not for its datagrams.
    needs_serving: bool,
}

impl Endpoint {
    /// Starts a connection, whose paths use these `sockets`. `entropy` is 32 fresh random bytes.
    ///
    /// # Panics
    ///
    /// If the endpoint [has](Self::find) a connection with this id and role, if there is not one socket
    /// for each path, or if the number of paths, an MTU or the keep-alive interval is out of range.
    pub fn add(
        &mut self,
        now: Time,
        config: ConnectionConfig,
        sockets: Vec<usize>,
        entropy: [u8; 32],
    ) -> ConnectionHandle {
        assert_eq!(sockets.len(), config.paths.len(), "each path has one socket");
        let handle = ConnectionHandle(self.slots.vacant_key());
        let earlier = self.handles.insert((config.id, config.role), handle);
        assert!(earlier.is_none(), "an end of a connection is added only once");
        let connection = Box::new(Connection::new(config, entropy, now));
        self.slots.insert(Slot { connection, sockets, is_listed: false, needs_serving: false });
        self.list(handle);
        handle
    }

    /// Drops a connection at once, with no word to its peer. Returns its sockets.
    pub fn remove(&mut self, handle: ConnectionHandle) -> Vec<usize> {
        let Slot { connection, sockets, .. } = self.slots.remove(handle.0);
        self.handles.remove(&(connection.config().id, connection.config().role));
        self.listed.retain(|&listed| listed != handle);
        self.timers.set(handle.0, None);
        self.fair_queue.remove(handle);
        sockets
    }

    /// The handle of one end of a connection.
    pub fn find(&self, id: ConnectionId, role: Role) -> Option<ConnectionHandle> {
        self.handles.get(&(id, role)).copied()
    }

    /// A connection, to look at.
    pub fn connection(&self, handle: ConnectionHandle) -> &Connection {
        &self.slots[handle.0].connection
    }

    /// The socket of each of a connection's paths.
    pub fn sockets(&self, handle: ConnectionHandle) -> &[usize] {
        &self.slots[handle.0].sockets
    }

    /// A connection, to change. The next call of [`serve`](Self::serve) serves it.
    pub fn connection_mut(&mut self, handle: ConnectionHandle) -> &mut Connection {
        self.list(handle);
        &mut self.slots[handle.0].connection
    }

    /// Changes a path's socket, and its pool, token or address. The streams' epochs continue. Returns
    /// the socket that the path had.
    pub fn set_route(
        &mut self,
        now: Time,
        handle: ConnectionHandle,
        path: usize,
        socket: usize,
        route: Route,
    ) -> usize {
        self.connection_mut(handle).set_route(now, path, route);
        std::mem::replace(&mut self.slots[handle.0].sockets[path], socket)
    }

    /// Sets a connection's wall offset: at the start, once a second, and at once after a step of the wall
    /// clock. With no offset at all, the connection does not use its claim of a synchronised clock.
    pub fn set_wall_offset(&mut self, handle: ConnectionHandle, offset: Option<WallOffset>) {
        offset.into_iter().for_each(|it| self.slots[handle.0].connection.set_wall_offset(it));
    }

    /// The packets that it has dropped.
    pub fn drops(&self) -> &Drops {
        &self.drops
    }

    fn list(&mut self, handle: ConnectionHandle) {
        if !std::mem::replace(&mut self.slots[handle.0].is_listed, true) {
            self.listed.push(handle);
        }
    }
}
