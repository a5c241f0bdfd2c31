//! The sockets of a worker's paths.

use std::net::SocketAddr;

use hawser_io::{Inbox, Options, Poller, Socket};
use hawser_proto::{Outbox, Time, TimeDelta};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::poll_key::PollKey;
use crate::Error;
use crate::config::{Interface, PathSocket, PeerSettings};
use crate::stats::Datagrams;

/// A socket that has not been emptied for this long is overloaded: datagrams arrive faster than the
/// thread can handle them.
const OVERLOADED_AFTER: TimeDelta = TimeDelta::from_millis(100);

/// Connections share a socket wherever their paths are bound alike, so that one call serves many.
#[derive(Default)]
pub(super) struct Sockets {
    open: Slab<Shared>,
    by_binding: FxHashMap<Binding, usize>,
    /// The sockets that have something in the outbox.
    loaded: Vec<usize>,
    pub counts: Datagrams,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Binding {
    /// The paths of one connection never share, so that a flood or a stalled link fills the buffers of
    /// only one of them.
    path: usize,
    address: SocketAddr,
    interface: Option<Interface>,
    dscp: Option<u8>,
}

struct Shared {
    socket: Socket,
    binding: Binding,
    users: usize,
    /// The indices of its datagrams in the outbox.
    waiting: Vec<usize>,
    /// Since when every read has left more to read.
    backlog_since: Option<Time>,
}

impl Sockets {
    /// Finds or opens the socket for the path with this index in a connection, and returns its slot.
    pub fn acquire(
        &mut self,
        peer: &PeerSettings,
        path: usize,
        poller: &Poller,
    ) -> Result<usize, Error> {
        let of = &peer.sockets[path];
        let binding =
            Binding { path, address: of.bind, interface: of.interface.clone(), dscp: of.dscp };
        if let Some(&slot) = self.by_binding.get(&binding) {
            self.open[slot].users += 1;
            return Ok(slot);
        }
        let socket = open_socket(&peer.name, of)?;
        let slot = self.open.vacant_key();
        poller.add(&socket, PollKey::Socket(slot).into())?;
        self.by_binding.insert(binding.clone(), slot);
        Ok(self.open.insert(Shared {
            socket,
            binding,
            users: 1,
            waiting: Vec::new(),
            backlog_since: None,
        }))
    }

    /// The same for all the paths of a connection. After an error it holds none of them.
    pub fn acquire_all(
        &mut self,
        peer: &PeerSettings,
        poller: &Poller,
    ) -> Result<Vec<usize>, Error> {
        let mut slots = Vec::new();
        for path in 0..peer.sockets.len() {
            slots.push(self.acquire(peer, path, poller).inspect_err(|_| self.release(&slots))?);
        }
        Ok(slots)
    }

    /// Gives up a connection's sockets, and closes those that no other uses.
    pub fn release(&mut self, slots: &[usize]) {
        for &slot in slots {
            self.open[slot].users -= 1;
            if self.open[slot].users == 0 {
                self.by_binding.remove(&self.open.remove(slot).binding);
            }
        }
    }

    /// Reads a batch, and returns whether the socket is overloaded.
    pub fn recv(&mut self, slot: usize, inbox: &mut Inbox) -> bool {
        let Shared { socket, backlog_since, .. } = &mut self.open[slot];
        // After an error the inbox is empty, and to the protocol that is a silent path.
        socket.recv(inbox).ok();
        self.counts.overflowed += inbox.dropped();
        let now = Time::from_nanos(inbox.read_at());
        *backlog_since = (!inbox.is_drained()).then(|| backlog_since.unwrap_or(now));
        backlog_since.is_some_and(|since| now - since > OVERLOADED_AFTER)
    }

    /// Sends the datagrams, with one call for each socket.
    pub fn send(&mut self, outbox: &Outbox) {
        let (transmits, bytes) = (outbox.transmits(), outbox.bytes());
        for (place, transmit) in transmits.iter().enumerate() {
            let waiting = &mut self.open[transmit.socket].waiting;
            if waiting.is_empty() {
                self.loaded.push(transmit.socket);
            }
            waiting.push(place);
        }
        let datagram = |place: usize| (transmits[place].to, &bytes[transmits[place].range.clone()]);
        for slot in self.loaded.drain(..) {
            let Shared { socket, waiting, .. } = &mut self.open[slot];
            self.counts.note_sent(waiting.len(), socket.send(waiting.drain(..).map(datagram)));
        }
    }
}

/// Opens the socket of one of a connection's paths.
pub fn open_socket(peer: &str, path: &PathSocket) -> Result<Socket, Error> {
    let interface = path.interface.as_ref().map(|interface| interface.name.clone());
    let options = Options { interface, dscp: path.dscp, many_peers: true, ..Options::default() };
    Socket::bind(path.bind, &options).map_err(|cause| {
        let place = format!("peer `{peer}`, path `{}`", path.name);
        Error::Bind { place, address: path.bind, cause }
    })
}
