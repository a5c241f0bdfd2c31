//! Settings that a program states in code. They get the same checks and errors as a file's.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use hawser_proto::{Policy, Priority, PrivateKey, PublicKey, Rate, Role, TimeDelta, Token};

use super::error::{ConfigError, Table};
use super::file::{PathEntry, PeerEntry, RelayEntry, Secret};
use super::host::System;
use super::resolver::Resolver;
use super::settings::{Direction, PeerSettings, StreamSettings};

/// Builds the settings of the connection to one peer. Each method is a key of a `[[peer]]` table in
/// `docs/configuration.md`.
///
/// ```
/// use hawser::config::{PathBuilder, PeerBuilder, Priority, PrivateKey, Rate, Role, StreamBuilder};
///
/// # let (key, centre) = (PrivateKey::from_bytes([1; 32]), PrivateKey::from_bytes([2; 32]).public());
/// let peer = PeerBuilder::new("centre", Role::Initiator, 7, key, centre)
///     .path(PathBuilder::connect("fibre", Rate(45_000_000), "10.1.0.1:7500"))
///     .stream(StreamBuilder::send("video"))
///     .stream(StreamBuilder::send("status").priority(Priority::High))
///     .stream(StreamBuilder::receive("commands"))
///     .build()?;
/// # Ok::<(), hawser::config::ConfigError>(())
/// ```
#[derive(Clone, Debug)]
#[must_use]
pub struct PeerBuilder {
    entry: PeerEntry,
    streams: Vec<StreamSettings>,
}

/// Builds one path of a [`PeerBuilder`], whose `build` checks it.
#[derive(Clone, Debug)]
#[must_use]
pub struct PathBuilder(PathEntry);

/// Builds the settings of one stream.
#[derive(Clone, Debug)]
#[must_use]
pub struct StreamBuilder(StreamSettings);

impl PeerBuilder {
    /// A peer with no paths and no streams. `key` is this end's, and `public_key` is the peer's. The
    /// two ends have the same `id` and different roles.
    pub fn new(name: &str, role: Role, id: u32, key: PrivateKey, public_key: PublicKey) -> Self {
        let key = Some(Secret::Inline(key));
        let entry = PeerEntry { key, ..PeerEntry::new(name, role, id, public_key) };
        Self { entry, streams: Vec::new() }
    }

    /// The interval between packets on an idle connection.
    pub fn keep_alive(mut self, interval: TimeDelta) -> Self {
        self.entry.keep_alive = Some(interval);
        self
    }

    /// A higher generation takes the connection over from a lower.
    pub fn generation(mut self, generation: u32) -> Self {
        self.entry.generation = Some(generation);
        self
    }

    /// Claims that this host's wall clock is within this much of true time.
    pub fn clock_error(mut self, error: TimeDelta) -> Self {
        self.entry.clock_error = Some(error);
        self
    }

    /// Claims that both ends run on one host.
    pub fn same_host(mut self) -> Self {
        self.entry.same_host = true;
        self
    }

    /// Adds a path. Both ends add theirs in the same order.
    pub fn path(mut self, path: PathBuilder) -> Self {
        self.entry.paths.push(path.0);
        self
    }

    /// Adds a stream.
    pub fn stream(mut self, stream: StreamBuilder) -> Self {
        self.streams.push(stream.0);
        self
    }

    /// Looks up the names and checks every value. This blocks for as long as the DNS takes. An
    /// [outage](ConfigError::is_outage) is an error here, and other warnings are dropped.
    pub fn build(self) -> Result<PeerSettings, ConfigError> {
        let (peer, warnings) = self.build_with_warnings()?;
        warnings.into_iter().find(ConfigError::is_outage).map_or(Ok(peer), Err)
    }

    /// Builds as a file is resolved: a relay or a path that cannot be used today is left out, and is
    /// among the warnings.
    pub fn build_with_warnings(self) -> Result<(PeerSettings, Vec<ConfigError>), ConfigError> {
        let (host, pools) = (&System::beside(Path::new("")), &BTreeMap::new());
        let mut resolver =
            Resolver { shared_interface: false, host, key: None, pools, warnings: Vec::new() };
        let peer = resolver.peer(&self.entry, self.streams)?;
        peer.validate()?;
        Ok((peer, resolver.warnings))
    }
}

impl PathBuilder {
    /// A path through one of a pool's relays, each given as `"host:port"`.
    pub fn relays(
        name: &str,
        rate: Rate,
        relays: impl IntoIterator<Item: Into<RelayEntry>>,
        token: Token,
    ) -> Self {
        let relays = Some(relays.into_iter().map(Into::into).collect());
        Self(PathEntry { relays, token: Some(Secret::Inline(token)), ..PathEntry::new(name, rate) })
    }

    /// A path with no relay, to a peer that listens at `"host:port"`.
    pub fn connect(name: &str, rate: Rate, address: impl ToString) -> Self {
        Self(PathEntry { connect: Some(address.to_string()), ..PathEntry::new(name, rate) })
    }

    /// A path with no relay, on which the peer connects to `address`.
    pub fn listen(name: &str, rate: Rate, address: SocketAddr) -> Self {
        Self(PathEntry { listen: Some(address), ..PathEntry::new(name, rate) })
    }

    /// The MTU of this end's hop.
    pub fn mtu(self, mtu: u16) -> Self {
        Self(PathEntry { mtu: Some(mtu), ..self.0 })
    }

    /// Claims the minimum one-way delay from initiator to responder, and by default also back.
    pub fn min_delay(self, delay: TimeDelta) -> Self {
        Self(PathEntry { min_delay: Some(delay), ..self.0 })
    }

    /// Claims the minimum one-way delay from responder to initiator.
    pub fn min_delay_back(self, delay: TimeDelta) -> Self {
        Self(PathEntry { min_delay_back: Some(delay), ..self.0 })
    }

    /// The local address to send from.
    pub fn bind(self, address: IpAddr) -> Self {
        Self(PathEntry { bind: Some(address), ..self.0 })
    }

    /// Says that the path is meant to leave by the same interface as others that say so.
    pub fn shared_interface(self) -> Self {
        Self(PathEntry { shared_interface: Some(true), ..self.0 })
    }

    /// The network interface to send through.
    pub fn interface(self, name: &str) -> Self {
        Self(PathEntry { interface: Some(name.to_owned()), ..self.0 })
    }

    /// The DSCP to mark datagrams with, 0 to 63.
    pub fn dscp(self, dscp: u8) -> Self {
        Self(PathEntry { dscp: Some(dscp), ..self.0 })
    }
}

impl StreamBuilder {
    /// A stream to the peer, which must have a receive stream of this name.
    pub fn send(name: &str) -> Self {
        Self(StreamSettings::new(name, Direction::Send))
    }

    /// A stream from the peer, which must have a send stream of this name.
    pub fn receive(name: &str) -> Self {
        Self(StreamSettings::new(name, Direction::Receive))
    }

    /// The latency limit, from send to delivery.
    pub fn deadline(self, deadline: TimeDelta) -> Self {
        Self(StreamSettings { deadline, ..self.0 })
    }

    /// Which send streams go first when the paths are full.
    pub fn priority(self, priority: Priority) -> Self {
        Self(StreamSettings { priority, ..self.0 })
    }

    /// What a send stream puts on which path.
    pub fn policy(mut self, policy: Policy) -> Self {
        self.0.redundancy.policy = policy;
        self
    }

    /// The share of a send stream's messages that may miss the deadline with one path cut.
    pub fn target_miss(mut self, share: f64) -> Self {
        self.0.redundancy.target_miss = Some(share);
        self
    }

    /// The most bytes that a send stream puts on the wire for each byte of messages.
    pub fn budget(mut self, ratio: f64) -> Self {
        self.0.redundancy.budget = Some(ratio);
        self
    }

    /// Checks every value, for a stream that is [added](crate::Endpoint::add_stream) later.
    pub fn build(self) -> Result<StreamSettings, ConfigError> {
        self.0.check(&Table::default())?;
        Ok(self.0)
    }
}
