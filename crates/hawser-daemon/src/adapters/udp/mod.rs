//! The endpoint for applications that speak UDP: datagrams go in at a local port and come out at
//! the far end, and all else is told in JSON lines.

mod egress;
pub mod frame;
mod ingress;
mod reload;

use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroUsize;

use hawser_proto::Role;

use crate::log::{Event, Log};
use crate::monitor::{Monitor, Post, Subject};
use egress::Egress;
use hawser::config::{EndpointSettings, StreamSettings};
use hawser::runtime::pool::OnPanic;
use hawser::runtime::{Adapter, Engine};
use hawser::{EndpointControl, Error};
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
    pub fn start(
        settings: EndpointSettings,
        out: impl Write + Send + 'static,
    ) -> Result<Self, Error> {
        // If this fails and it matters, opening a socket will say so.
        hawser_io::raise_file_limit().ok();
        let post = Post::take(settings.metrics)?;
        let (log, writer) = Log::new();
        let (mut streams, mut ready) = (Vec::new(), Vec::new());
        for stream in settings.streams {
            let (adapter, address) = open(&stream, &log)?;
            ready.push((stream.name.clone(), address));
            streams.push((stream, adapter));
        }
        // These go first, but are written only once all is well and the writer has started.
        ready.into_iter().for_each(|(name, address)| log.ready(&name, address));
        let engine = Engine::start(settings.threads, streams, OnPanic::Abort)?;
        let monitor = post.watch(Subject::Endpoint(engine.control.clone()))?;
        writer.start(out)?;
        let (threads, metrics) = (settings.threads, settings.metrics);
        Ok(Self { engine, log, threads, metrics, _monitor: monitor })
    }

    /// Starts one more stream, without disturbing the others.
    pub fn add(&self, stream: StreamSettings) -> Result<(), Error> {
        let (name, (adapter, address)) = (stream.name.clone(), open(&stream, &self.log)?);
        self.engine.add(stream, adapter)?;
        self.log.ready(&name, address);
        Ok(())
    }

    /// Writes a line about the whole process among those of the streams.
    pub fn announce(&self, event: Event) {
        self.log.line(None, event);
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
    let log =
        log.stream(&stream.name, stream.sockets.iter().map(|path| path.name.clone()).collect());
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
