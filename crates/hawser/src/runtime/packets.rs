//! Datagrams as the sockets have them, and as the protocol has them.

use hawser_io::{Datagram, Ecn, Inbox, Outgoing};
use hawser_proto::{Envelope, Outbox, Received, Time, Transmit};
use hawser_worker::Batch;

/// A datagram from the socket with this number, for the protocol.
pub fn received(socket: usize, datagram: Datagram<'_>) -> Received<'_> {
    let Datagram { bytes, from, to, arrived, ecn, .. } = datagram;
    let (arrived, congested) = (Time::from_nanos(arrived), ecn == Ecn::Ce);
    let ecn_capable = matches!(ecn, Ecn::Ect0 | Ecn::Ect1);
    Received { envelope: Envelope { socket, from, to, arrived, congested, ecn_capable }, bytes }
}

/// What `inbox` has read, of which the protocol gets `datagrams`.
pub fn batch<'a, 'bytes>(
    inbox: &Inbox,
    datagrams: &'a mut dyn Iterator<Item = Received<'bytes>>,
) -> Batch<'a, 'bytes> {
    let ends = inbox.iter().next().zip(inbox.last_arrived());
    let arrived = ends.map(|(first, last)| [first.arrived_by, last].map(Time::from_nanos));
    Batch { datagrams, arrived, has_more: !inbox.is_drained(), dropped: inbox.dropped() }
}

/// One of the datagrams in `outbox`, for a socket. Without `ecn` it is never ECN-capable.
pub fn outgoing<'a>(outbox: &'a Outbox, transmit: &Transmit, ecn: bool) -> Outgoing<'a> {
    let Transmit { to, from, ref range, ecn_capable, is_confirmed, .. } = *transmit;
    let ecn = if ecn && ecn_capable { Ecn::Ect0 } else { Ecn::NotEct };
    Outgoing { bytes: &outbox.bytes()[range.clone()], to, from, ecn, is_confirmed }
}
