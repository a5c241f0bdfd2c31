//! What a file resolves to. A program can also fill these in itself.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use hawser_proto::{Redundancy, RelayConfig, Role, StreamConfig, TimeDelta};

use super::error::ConfigError;

/// An endpoint's file, checked and ready to run.
#[derive(Clone, Debug)]
pub struct EndpointSettings {
    /// Worker threads, if the operator says.
    pub threads: Option<NonZeroUsize>,
    /// Where metrics are served, if the operator says.
    pub metrics: Option<SocketAddr>,
    /// At least one. Names differ, and so do ids within a role.
    pub streams: Vec<StreamSettings>,
    /// What will work, but probably not as meant, or not for long; and the
    /// [outages](ConfigError::is_outage).
    pub warnings: Vec<ConfigError>,
}

/// One end of one stream.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamSettings {
    /// What this endpoint calls it.
    pub name: String,
    /// Which end.
    pub role: Role,
    /// The protocol's configuration.
    pub config: StreamConfig,
    /// `config.clock_error` is about this host's monotonic clock, not the wall clock. The claim
    /// holds if the other end runs on this host too, and is found to be false otherwise.
    pub same_host: bool,
    /// A sender's redundancy settings; a receiver has the default.
    pub redundancy: Redundancy,
    /// The name and socket of each of `config.paths`.
    pub sockets: Vec<PathSocket>,
    /// Where the application is. A program that links the library needs none.
    pub gateway: Option<GatewaySettings>,
}

/// Where a stream meets an application that speaks UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewaySettings {
    /// A sender listens here; a receiver sends here.
    pub address: SocketAddr,
    /// A receiver sends frames, not bare messages.
    pub framed: bool,
}

/// What a path needs of its socket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PathSocket {
    /// What this endpoint calls the path.
    pub name: String,
    /// The local address, of the same family as every address on the route. Its port is zero unless
    /// the path listens.
    pub bind: SocketAddr,
    /// The network interface to send through.
    pub interface: Option<Interface>,
    /// The DSCP to mark datagrams with, below 64.
    pub dscp: Option<u8>,
}

/// A network interface.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Interface {
    /// As `ip link` shows it.
    pub name: String,
    /// The kernel's number for it, or zero if that was not asked. One that is deleted and made again,
    /// as a modem is when it resets, has a new number and needs a new socket.
    pub index: u32,
}

/// A relay's file, checked and ready to run.
#[derive(Clone, Debug)]
pub struct RelaySettings {
    /// Where it listens.
    pub listen: SocketAddr,
    /// Worker threads, if the operator says.
    pub threads: Option<NonZeroUsize>,
    /// The DSCP to mark datagrams with, below 64.
    pub dscp: Option<u8>,
    /// The longest to wait for its streams to move before it stops.
    pub drain: TimeDelta,
    /// Where metrics are served, if the operator says.
    pub metrics: Option<SocketAddr>,
    /// Its limits are for the whole process, not for each thread.
    pub config: RelayConfig,
    /// What will work, but probably not as meant.
    pub warnings: Vec<ConfigError>,
}
