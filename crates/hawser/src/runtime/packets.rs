//! Datagrams as the sockets have them, and as the protocol has them.

use hawser_io::{Datagram, Ecn, Outgoing};
use hawser_proto::{Envelope, Outbox, Received, Time, Transmit};

/// A datagram from the socket with this number, for the protocol.
pub fn received(socket: usize, datagram: Datagram<'_>) -> Received<'_> {
    let Datagram { bytes, from, to, arrived, ecn, .. } = datagram;
    let (arrived, congested) = (Time::from_nanos(arrived), ecn == Ecn::Ce);
    Received { envelope: Envelope { socket, from, to, arrived, congested }, bytes }
}

/// One of the datagrams in `outbox`, for a socket. With `ecn`, a router may mark it in place of
/// dropping it (RFC 3168).
pub fn outgoing<'a>(outbox: &'a Outbox, transmit: &Transmit, ecn: bool) -> Outgoing<'a> {
    let Transmit { to, from, ref range, .. } = *transmit;
    let ecn = if ecn { Ecn::Ect0 } else { Ecn::NotEct };
    Outgoing { bytes: &outbox.bytes()[range.clone()], to, from, ecn }
}
