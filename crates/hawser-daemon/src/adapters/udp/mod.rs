//! The UDP gateway. An application sends datagrams to a local port, and they come out of a UDP
//! socket at the other end. Losses and connection events go to the log and, if asked, into
//! [frames](frame).

mod egress;
pub mod frame;
mod ingress;
mod reload;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use hawser::config::{EndpointSettings, GatewaySettings, PeerSettings, StreamSettings};
use hawser::runtime::pool::OnPanic;
use hawser::runtime::{Adapter, Engine};
use hawser::{Direction, EndpointControl, Error};

use crate::log::{Event, Log, Logger, Losses, Output, StreamLog, StreamName};
use crate::monitor::{Listener, Monitor};
use egress::Egress;
use ingress::{Ingress, KeptSockets};

/// The longest that a stop waits for a peer. Every other peer is without service meanwhile, if the
/// stop is part of a restart.
const STOP_WITHIN: Duration = Duration::from_secs(1);

/// Connections to any number of peers, with each of their streams joined to a UDP address.
///
/// Dropping it is the same as [`shutdown`](Self::shutdown). A panic on one of its threads aborts the
/// process, so that a supervisor starts it again.
pub struct Gateway {
    // Dropped in this order, so that the streams' last lines are written.
    engine: Engine,
    log: Log,
    kept: KeptSockets,
    threads: Option<NonZeroUsize>,
    metrics: Option<SocketAddr>,
    _monitor: Monitor,
}

impl Gateway {
    /// Opens the sockets and starts every stream. Each [line](crate::log::Line) goes to `out`
    /// from a thread of its own, starting with a `ready` for each stream.
    pub fn start(settings: EndpointSettings, out: impl Into<Output>) -> Result<Self, Error> {
        // If this fails and it matters, opening a socket will say so.
        hawser_io::raise_file_limit().ok();
        let listener = Listener::bind(settings.metrics)?;
        let ((log, writer), kept) = (Log::new(), KeptSockets::default());
        // The `ready` lines come first, but are not written unless everything below succeeds.
        let open = |peer: &_, stream: &_| open(peer, stream, &kept, &log.logger);
        let engine = Engine::start(settings.threads, settings.peers, OnPanic::Abort, open)?;
        let monitor = listener.serve_endpoint(engine.control.clone())?;
        writer.start(out.into())?;
        let (threads, metrics) = (settings.threads, settings.metrics);
        Ok(Self { engine, log, kept, threads, metrics, _monitor: monitor })
    }

    /// A handle for adding lines to its log.
    pub fn logger(&self) -> Logger {
        self.log.logger.clone()
    }

    /// A handle for watching and changing the streams.
    pub fn control(&self) -> EndpointControl {
        self.engine.control.clone()
    }

    /// Ends each sender's epoch with its last number, writes the last lines, and stops. This takes
    /// at most a second, and a second more if the output is blocked.
    pub fn shutdown(self) {}
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.engine.control.drain_within(STOP_WITHIN);
    }
}

/// Opens the application's side of a stream, and logs its address.
fn open(
    peer: &PeerSettings,
    stream: &StreamSettings,
    kept: &KeptSockets,
    logger: &Logger,
) -> Result<Adapter, Error> {
    let gateway = gateway_of(peer, stream)?;
    let name = StreamName::new(&peer.name, &stream.name);
    let paths = peer.sockets.iter().map(|path| path.name.clone()).collect();
    let losses = if gateway.framed { Losses::Summarised } else { Losses::Exact };
    let log = StreamLog::new(logger, name.clone(), paths, losses);
    let opened = match stream.direction {
        Direction::Send => Ingress::bind(gateway.address, kept, log).map(|ingress| {
            let address = ingress.address();
            (Adapter::Source(Box::new(ingress)), address)
        }),
        Direction::Receive => Egress::open(gateway, log)
            .map(|egress| (Adapter::Sink(Box::new(egress)), gateway.address)),
    };
    let (adapter, address) =
        opened.map_err(|cause| cannot_open(peer, stream, gateway.address, cause))?;
    logger.write(Some(&name), Event::Ready { address });
    Ok(adapter)
}

fn gateway_of(peer: &PeerSettings, stream: &StreamSettings) -> Result<GatewaySettings, Error> {
    let missing = || Error::NoGateway { peer: peer.name.clone(), stream: stream.name.clone() };
    stream.gateway.ok_or_else(missing)
}

fn cannot_open(
    peer: &PeerSettings,
    stream: &StreamSettings,
    address: SocketAddr,
    cause: std::io::Error,
) -> Error {
    let place = format!("peer `{}`, stream `{}`, gateway", peer.name, stream.name);
    Error::Bind { place, address, cause }
}
