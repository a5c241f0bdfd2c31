//! Adapters: the ways in which an application that does not link Hawser reaches its streams.

mod caller;
mod check_marks;
mod echoes;
mod fate;
mod intake;
pub(crate) mod kept;
mod kernels_ports;
mod ledger;
mod noted;
mod noted_frames;
mod outlet;
mod overflows;
mod reader;
pub(crate) mod ring;
pub(crate) mod silence;
pub(crate) mod tunnel;
pub(crate) mod two_way;
pub mod udp;
mod unheard;

use std::net::SocketAddr;

use hawser::Error;
use hawser::config::{GatewaySettings, PeerSettings, StreamSettings, source_for};
use hawser::runtime::backlog::StreamEvent;
use hawser::stats::Failures;
use hawser_proto::{Correction, Deliveries};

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

/// Counts the messages that a correction of the clock bound has made late, and gives their events. There are
/// none once a new epoch has begun, since nothing of an earlier one may follow.
fn late_events(
    deliveries: &mut Deliveries,
    correction: Correction,
    log: &StreamLog,
    failures: &mut Failures,
) -> Vec<StreamEvent> {
    let late = deliveries.correct(correction).into_iter();
    let ranges = late.filter(|(epoch, _)| *epoch == log.epoch()).map(|it| it.1);
    let (events, count) =
        (Vec::from_iter(ranges.map(StreamEvent::Late)), deliveries.take_newly_named());
    if !events.is_empty() {
        failures.late += count;
        failures.unproven += count;
    }
    events
}
