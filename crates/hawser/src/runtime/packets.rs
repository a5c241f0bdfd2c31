//! Datagrams as the sockets have them, and as the protocol has them.

use hawser_io::{Datagram, Ecn, Outgoing};
use hawser_proto::{Envelope, Outbox, Received, Time, Transmit};

/// A datagram from the socket with this number, for the protocol.
pub fn received(socket: usize, datagram: Datagram<'_>) -> Received<'_> {
    let Datagram { bytes, from, to, arrived, ecn, .. } = datagram;
    let (arrived, congested) = (Time::from_nanos(arrived), ecn == Ecn::Ce);
    Received { envelope: Envelope { socket, from, to, arrived, congested }, bytes }
}

/// One of the datagrams in `outbox`, for a socket. It may be marked in place of being dropped (RFC 3168).
pub fn outgoing<'a>(outbox: &'a Outbox, transmit: &Transmit) -> Outgoing<'a> {
    let Transmit { to, from, ref range, .. } = *transmit;
    Outgoing { bytes: &outbox.bytes()[range.clone()], to, from, ecn: Ecn::Ect0 }
}
