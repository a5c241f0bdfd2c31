//! The buffer in which the protocol leaves datagrams for the driver to send.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

/// Datagrams that wait to be sent. They are contiguous in one buffer, so that a run to one address
/// can be sent in one call with UDP GSO. The driver owns the outbox, and clears it after sending.
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    transmits: Vec<Transmit>,
}

/// One datagram in an [`Outbox`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// The index of its path in the connection's configuration.
    pub path: usize,
    /// At an endpoint, the driver's number for that path's socket.
    pub socket: usize,
    /// Where to send it.
    pub to: SocketAddr,
    /// The source address to use. A relay sets it to the address that the client sent to.
    pub from: Option<IpAddr>,
    /// Its position in [`Outbox::bytes`].
    pub range: Range<usize>,
}

impl Outbox {
    /// The datagrams, oldest first unless they have been sorted.
    pub fn transmits(&self) -> &[Transmit] {
        &self.transmits
    }

    /// The buffer that holds the datagrams.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Each datagram with its bytes.
    pub fn iter(&self) -> impl Iterator<Item = (&Transmit, &[u8])> {
        self.transmits.iter().map(|transmit| (transmit, &self.bytes[transmit.range.clone()]))
    }

    /// Groups the datagrams by destination, to make longer GSO runs. The order for each destination
    /// is kept.
    pub fn sort_by_destination(&mut self) {
        self.transmits.sort_unstable_by_key(|transmit| (transmit.to, transmit.range.start));
    }

    /// Empties it, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.transmits.clear();
    }

    /// Adds the datagram that `write` appends to the buffer, and returns its length.
    pub(crate) fn push(
        &mut self,
        path: usize,
        to: SocketAddr,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let start = self.bytes.len();
        write(&mut self.bytes);
        let range = start..self.bytes.len();
        self.transmits.push(Transmit { path, socket: 0, to, from: None, range });
        self.bytes.len() - start
    }

    /// Sets the source address of the datagrams from index `first` on.
    pub(crate) fn set_from(&mut self, first: usize, from: Option<IpAddr>) {
        self.transmits[first..].iter_mut().for_each(|transmit| transmit.from = from);
    }

    /// Gives the datagrams from index `first` on the sockets of their paths.
    pub(crate) fn set_sockets(&mut self, first: usize, sockets: &[usize]) {
        self.transmits[first..].iter_mut().for_each(|it| it.socket = sockets[it.path]);
    }

    /// Removes the last datagram.
    pub(crate) fn take_back(&mut self) {
        if let Some(transmit) = self.transmits.pop() {
            self.bytes.truncate(transmit.range.start);
        }
    }
}
