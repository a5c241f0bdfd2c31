//! How a running endpoint or relay is watched; `docs/monitoring.md` is the guide.
//!
//! Each answers HTTP in two places. Its TCP address is for Prometheus and health checks, and can
//! change nothing. Its abstract Unix socket is how the processes of a machine are found with no
//! configuration, and the kernel says who is calling there, so it also takes an operator's orders.
//!
//! Nothing here runs on a worker's thread, except the copying of its counters.

mod advice;
mod client;
mod counts;
mod ledger;
mod metrics;
mod server;
mod status;
#[cfg(test)]
mod tests;
mod watcher;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener};

use hawser::{EndpointControl, Error};

use crate::relay::RelayControl;
pub use advice::Advice;
pub use client::Target;
pub use counts::{Messages, PathCounts};
use server::Server;
pub use status::{
    EndpointStatus, PathFigures, PathState, PathStatus, PathSummary, RelayStatus, Service, Status,
    StreamStatus, Trouble,
};
use watcher::Watcher;

/// Where metrics are served if the file does not say, and no other process has it.
pub const DEFAULT_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 9740);

/// What the name of each process's Unix socket starts with.
const SOCKET_PREFIX: &str = "hawser/";

/// What is watched.
#[derive(Clone)]
pub(crate) enum Subject {
    Endpoint(EndpointControl),
    /// A relay, and where it listens.
    Relay(RelayControl, SocketAddr),
}

/// A bound address. It is taken before a service starts, so that a clash stops nothing half-way.
pub(crate) struct Post(TcpListener);

/// Answers for a service until it is dropped.
pub struct Monitor {
    _server: Server,
    _watcher: Watcher,
}

impl Monitor {
    /// Serves the metrics of an endpoint, such as that of a program that links the library. Without
    /// an `address`, it uses [`DEFAULT_ADDRESS`] or else any free port.
    pub fn of_endpoint(
        control: EndpointControl,
        address: Option<SocketAddr>,
    ) -> Result<Self, Error> {
        Ok(Post::take(address)?.watch(Subject::Endpoint(control))?)
    }
}

impl Post {
    /// An address that the operator gave must be had. The default gives way to any free port.
    pub fn take(address: Option<SocketAddr>) -> Result<Self, Error> {
        let listener = match address {
            Some(address) => TcpListener::bind(address),
            None => TcpListener::bind(DEFAULT_ADDRESS)
                .or_else(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))),
        };
        let address = address.unwrap_or(DEFAULT_ADDRESS.into());
        listener.map(Self).map_err(|cause| Error::Bind { place: "metrics".into(), address, cause })
    }

    pub fn watch(self, subject: Subject) -> io::Result<Monitor> {
        let watcher = Watcher::start(subject.clone(), self.0.local_addr()?)?;
        Ok(Monitor {
            _server: Server::start(self.0, watcher.window(), subject)?,
            _watcher: watcher,
        })
    }
}
