//! The way back to an application that has sent a datagram.

use std::net::{IpAddr, SocketAddr};

use hawser_io::{Datagram, Outgoing};

/// A connected socket takes an answer only from the address that it has called.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Caller {
    address: SocketAddr,
    called: Option<IpAddr>,
}

impl Caller {
    pub fn of(datagram: &Datagram<'_>) -> Self {
        Self { address: datagram.from, called: datagram.to }
    }

    pub fn answer(self, bytes: &[u8]) -> Outgoing<'_> {
        Outgoing { from: self.called, ..(self.address, bytes).into() }
    }
}
