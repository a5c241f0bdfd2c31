//! Adapters: the ways in which an application that does not link Hawser reaches its streams.

mod echoes;
mod intake;
pub(crate) mod kept;
mod ledger;
mod outlet;
pub(crate) mod tunnel;
pub(crate) mod two_way;
pub mod udp;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

use hawser::Error;
use hawser::config::{GatewaySettings, PeerSettings, StreamSettings};
use hawser::runtime::backlog::StreamEvent;
use hawser::stats::Failures;
use hawser_proto::{Epoch, Seq};

use crate::log::{Event, Logger, StreamLog, StreamName};

pub(crate) fn gateway_of(
    peer: &PeerSettings,
    stream: &StreamSettings,
) -> Result<GatewaySettings, Error> {
    let missing = || Error::NoGateway { peer: peer.name.clone(), stream: stream.name.clone() };
    stream.gateway.ok_or_else(missing)
}

pub(crate) fn cannot_open(
    peer: &PeerSettings,
    stream: &StreamSettings,
    address: SocketAddr,
    cause: std::io::Error,
) -> Error {
    let place = format!("peer `{}`, stream `{}`, gateway", peer.name, stream.name);
    Error::Bind { place, address, cause }
}

fn log_ready(logger: &Logger, peer: &PeerSettings, stream: &StreamSettings, address: SocketAddr) {
    logger.write(Some(&StreamName::new(&peer.name, &stream.name)), Event::Ready { address });
}

/// Counts the messages that a correction of the clock bound has made `late`, and gives their events. There are
/// none once a new epoch has begun, since nothing of an earlier one may follow.
fn late_events(
    late: Vec<(Epoch, Range<Seq>)>,
    log: &StreamLog,
    failures: &mut Failures,
) -> Vec<StreamEvent> {
    let ranges = late.into_iter().filter(|(epoch, _)| *epoch == log.epoch()).map(|it| it.1);
    ranges.inspect(|it| failures.late += it.end.0 - it.start.0).map(StreamEvent::Late).collect()
}

/// Where to bind a socket that sends to an application. If that is on loopback, no other host can
/// reach the socket.
fn source_for(application: SocketAddr) -> SocketAddr {
    let address: IpAddr = match application.ip() {
        IpAddr::V4(ip) if ip.is_loopback() => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(ip) if ip.is_loopback() => Ipv6Addr::LOCALHOST.into(),
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    (address, 0).into()
}
