//! The UDP gateway. An application sends datagrams to a local port, and they come out of a UDP
//! socket at the other end. Losses and connection events go to the log and, if asked, into
//! [frames](frame).

mod egress;
pub mod frame;
mod ingress;
mod reload;

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use hawser::config::{EndpointSettings, StreamSettings};
use hawser::runtime::pool::OnPanic;
use hawser::runtime::{Adapter, Engine};
use hawser::{EndpointControl, Error};
use hawser_proto::Role;

use crate::log::{Event, Log, Logger, Losses, Output, StreamLog};
use crate::monitor::{Listener, Monitor};
use egress::Egress;
use ingress::Ingress;

/// Any mix of sending and receiving streams, each joined to a UDP address.
///
/// Dropping it is the same as [`shutdown`](Self::shutdown). A panic on one of its threads aborts the
/// process, so that a supervisor starts it again.
pub struct Gateway {
    // Dropped in this order, so that the streams' last lines are written.
    engine: Engine,
    log: Log,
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
        let (log, writer) = Log::new();
        let (mut streams, mut ready) = (Vec::new(), Vec::new());
        for stream in settings.streams {
            let (adapter, address) = open(&stream, &log)?;
            ready.push((stream.name.clone(), address));
            streams.push((stream, adapter));
        }
        // These lines come first, but are not written unless everything below succeeds.
        for (name, address) in ready {
            log.logger.write(Some(&name), Event::Ready { address });
        }
        let engine = Engine::start(settings.threads, streams, OnPanic::Abort)?;
        let monitor = listener.serve_endpoint(engine.control.clone())?;
        writer.start(out.into())?;
        let (threads, metrics) = (settings.threads, settings.metrics);
        Ok(Self { engine, log, threads, metrics, _monitor: monitor })
    }

    /// Starts one more stream, without disturbing the others.
    pub fn add(&self, stream: StreamSettings) -> Result<(), Error> {
        let (name, (adapter, address)) = (stream.name.clone(), open(&stream, &self.log)?);
        self.engine.add(stream, adapter)?;
        self.log.logger.write(Some(&name), Event::Ready { address });
        Ok(())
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
    /// at most the longest deadline and half a second, and a second more if the output is blocked.
    pub fn shutdown(self) {}
}

/// Opens the application's side of a stream, and returns it with its address.
fn open(stream: &StreamSettings, log: &Log) -> Result<(Adapter, SocketAddr), Error> {
    let gateway = stream.gateway.ok_or_else(|| Error::NoGateway(stream.name.clone()))?;
    let paths = stream.sockets.iter().map(|path| path.name.clone()).collect();
    let losses = if gateway.framed { Losses::Summarised } else { Losses::Exact };
    let log = StreamLog::new(&log.logger, &stream.name, paths, losses);
    let opened = match stream.role {
        Role::Sender => Ingress::bind(gateway.address, log).map(|ingress| {
            let address = ingress.address();
            (Adapter::Source(Box::new(ingress)), address)
        }),
        Role::Receiver => Egress::open(stream.config.id, gateway, log)
            .map(|egress| (Adapter::Sink(Box::new(egress)), gateway.address)),
    };
    opened.map_err(|cause| cannot_open(stream, gateway.address, cause))
}

fn cannot_open(stream: &StreamSettings, address: SocketAddr, cause: std::io::Error) -> Error {
    Error::Bind { place: format!("stream `{}`, gateway", stream.name), address, cause }
}
