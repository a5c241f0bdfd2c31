//! One real end of a connection, for a test that drives it by hand.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};

use hawser_proto::{Connection, ConnectionConfig, Event, Scope, Texts};
use hawser_trunk::Route;
use hawser_wire::{DropReason, Outbox, Received, Time};

use crate::{ConnectionHandle, Driver, Endpoint, Io};

/// An [`Endpoint`] with one [`Connection`], which it stands for. The socket of each path has the path's
/// index. The test polls the connection's events itself.
pub struct TestEnd {
    endpoint: Endpoint,
    handle: ConnectionHandle,
    /// The next datagram begins another turn.
    has_polled_all: bool,
}

/// A host on which no time passes.
struct Frozen<'a> {
    now: Time,
    outbox: Option<&'a mut Outbox>,
}

impl TestEnd {
    /// `entropy` is 32 random bytes.
    pub fn new(
        config: ConnectionConfig,
        entropy: impl Into<hawser_proto::Entropy>,
        now: Time,
    ) -> Self {
        let (mut endpoint, sockets) = (Endpoint::default(), Vec::from_iter(0..config.paths.len()));
        let handle = endpoint.add(now, config, &sockets, entropy);
        Self { endpoint, handle, has_polled_all: false }
    }

    /// Takes in a datagram. If any of it is dropped, returns the first reason.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        self.handle_received(now, Received::new(from, now, datagram))
    }

    /// The same for one that may have waited in its socket.
    pub fn handle_received(&mut self, now: Time, received: Received<'_>) -> Result<(), DropReason> {
        if std::mem::take(&mut self.has_polled_all) {
            self.endpoint.with_texts(self.handle).1.begin_turn();
        }
        self.endpoint.handle_datagrams(&mut Frozen { now, outbox: None }, [received])
    }

    /// Adds to `outbox` an authentic datagram with any repair, and nothing else.
    #[cfg(test)]
    pub(crate) fn send_repair(&mut self, now: Time, path: usize, body: &[u8], outbox: &mut Outbox) {
        let (connection, trunks) = self.endpoint.with_trunks(self.handle);
        connection.send_record(path, hawser_wire::format::Kind::Repair, body, trunks);
        self.endpoint.flush(&mut Frozen { now, outbox: Some(outbox) });
    }

    /// Says whether its thread is behind, so that it sheds what is too old to be of use.
    #[cfg(test)]
    pub(crate) fn set_behind(&mut self, is_behind: bool) {
        self.endpoint.set_behind(is_behind);
    }

    /// See [`Connection::poll_event`].
    pub fn poll_event(&mut self, now: Time) -> Option<(Scope, Event<'_>)> {
        self.transmit_at_once();
        let (connection, texts) = self.endpoint.with_texts(self.handle);
        let event = connection.poll_event(now, texts);
        self.has_polled_all = event.is_none();
        event
    }

    /// Adds to `outbox` whatever is due and the paths have room for.
    pub fn poll_transmit(&mut self, now: Time, outbox: &mut Outbox) {
        let driver = &mut Frozen { now, outbox: Some(outbox) };
        self.endpoint.transmit(now, self.handle);
        self.endpoint.flush(driver);
    }

    /// Says whether its thread is full, from its next transmission on.
    #[cfg(test)]
    pub(crate) fn set_full(&mut self, is_full: bool) {
        self.endpoint.set_full(is_full);
    }

    /// Says that one of its sockets has dropped so many datagrams.
    #[cfg(test)]
    pub(crate) fn note_overflow(&mut self, datagrams: u64) {
        self.endpoint.note_overflow(datagrams);
    }

    /// Changes a path's pool, token or address.
    pub fn set_route(&mut self, now: Time, path: usize, route: Route) {
        self.endpoint.set_route(now, self.handle, path, path, route);
    }
}

impl Deref for TestEnd {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.endpoint.connection(self.handle)
    }
}

impl DerefMut for TestEnd {
    fn deref_mut(&mut self) -> &mut Connection {
        self.endpoint.connection_mut(self.handle)
    }
}

impl Io for Frozen<'_> {
    fn now(&mut self) -> Time {
        self.now
    }

    fn send(&mut self, sent: &Outbox) {
        let outbox = self.outbox.as_mut().expect("it sends only when it is polled");
        sent.iter().for_each(|(it, bytes)| outbox.push(it.socket, it.to, it.from, bytes));
    }
}

impl Driver for Frozen<'_> {
    fn take_events(&mut self, _: ConnectionHandle, _: &mut Connection, _: &mut Texts) {}
}
