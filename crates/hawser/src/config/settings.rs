//! What a file resolves to. A program can also fill these in itself.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use hawser_proto::{
    ConnectionConfig, Delivery, Priority, Redundancy, RelayConfig, Role, SecondKeys, TimeDelta,
};

use super::api::ApiEntry;
use super::consoles::ConsoleNames;
use super::desk_tunnel::DeskTunnelSettings;
use super::drive::DriveSettings;
use super::error::ConfigError;
use super::file::DEFAULT_DEADLINE;
use super::file_hash::FileHash;
use super::lineage::Lineage;
use super::rtp::Rtp;
use super::switched::Switched;
use super::tunnel::TunnelSettings;

/// An endpoint's file, checked and ready to run.
#[derive(Clone, Debug, Default)]
pub struct EndpointSettings {
    /// Worker threads, if the operator says.
    pub threads: Option<NonZeroUsize>,
    /// Where metrics are served, if the operator says.
    pub metrics: Option<SocketAddr>,
    /// Where applications attach to rings, if a stream has one.
    pub socket: Option<PathBuf>,
    /// The HTTP API for other hosts, if it has one.
    pub api: Option<ApiEntry>,
    /// The IP or Ethernet tunnel, if it has one.
    pub tunnel: Option<TunnelSettings>,
    /// At a desk that drives directly: how it reaches the cranes' relays.
    pub drive: Option<DriveSettings>,
    /// Where it keeps what must outlast a boot, unless a peer names another place: systemd's
    /// `StateDirectory`, or else `NAME.state` beside the file `NAME.toml`. It is made when it is needed.
    pub state_directory: Option<PathBuf>,
    /// Their names differ, and so do their ids within a role.
    pub peers: Vec<PeerSettings>,
    /// That of the text that they were read from, if there was one.
    pub file_hash: Option<FileHash>,
    /// The run of `hawser fleet` that wrote that text, if one did.
    pub lineage: Option<Lineage>,
    /// What will work, but probably not as meant, or not for long; and the
    /// [outages](ConfigError::is_outage).
    pub warnings: Vec<ConfigError>,
}

/// This end of the connection to one peer, and its streams.
#[derive(Clone, Debug, PartialEq)]
pub struct PeerSettings {
    /// What this endpoint calls the peer.
    pub name: String,
    /// The protocol's configuration.
    pub config: ConnectionConfig,
    /// The other keys that a handshake may use.
    pub second_keys: SecondKeys,
    /// The names of the consoles that may control the responder.
    pub consoles: ConsoleNames,
    /// The file that it is from, as an absolute path. A responder knows its own state by it when its id or key changes.
    pub file: Option<PathBuf>,
    /// Where a responder saves a release, and each end its peer's generation.
    pub state_directory: Option<PathBuf>,
    /// `config.clock_error` is about this host's monotonic clock, not the wall clock. The claim
    /// holds if the other end runs on this host too, and is found to be false otherwise.
    pub same_host: bool,
    /// The name and socket of each of `config.paths`.
    pub sockets: Vec<PathSocket>,
    /// The streams in both directions. Their names differ.
    pub streams: Vec<StreamSettings>,
    /// At a crane: the names of those that go by a direct drive, while it has one.
    pub drive: Vec<String>,
    /// At a host: the version in a desk's [claim](Self::desk_claim).
    pub token_version: u32,
}

impl PeerSettings {
    /// The stream of this name.
    pub fn stream(&self, name: &str) -> Option<&StreamSettings> {
        self.streams.iter().find(|stream| stream.name == name)
    }

    /// Each path's claimed minimum delay in `direction`, as seen from this end. Zero is no claim.
    pub(crate) fn min_delays(&self, direction: Direction) -> impl Iterator<Item = TimeDelta> {
        let forward = direction.is_from_initiator(self.config.role);
        let paths = self.config.paths.iter();
        paths.map(move |path| if forward { path.min_delay } else { path.min_delay_back })
    }
}

/// This end of one stream.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamSettings {
    /// The same at both ends.
    pub name: String,
    /// Whether this end sends or receives it.
    pub direction: Direction,
    /// From send to delivery. If the ends differ, the shorter holds.
    pub deadline: TimeDelta,
    /// A send stream's priority. A receive stream has the default.
    pub priority: Priority,
    /// A send stream's redundancy. A receive stream has the default.
    pub redundancy: Redundancy,
    /// When a receive stream hands a message over. A send stream has the default.
    pub delivery: Delivery,
    /// Where the application is. A program that links the library needs none.
    pub gateway: Option<GatewaySettings>,
    /// The network interface that its gateway hears, if that listens at a multicast group.
    pub interface: Option<String>,
    /// In place of a gateway, who may attach to its rings.
    pub ring: Option<RingSettings>,
    /// What it carries of an RTP session, if it is part of one.
    pub rtp: Option<Rtp>,
    /// Its gateway raises an alarm when it has had no message for this long.
    pub silent_after: Option<TimeDelta>,
    /// Its gateway tells each step of the clock's check.
    pub tells_checked: bool,
    /// At a desk, its RTP is joined into one source.
    pub splices: bool,
    /// If it carries packets of the tunnel, the name of their class.
    pub tunnel_class: Option<String>,
    /// If it carries packets of the desks' tunnel, the settings of that. Only the desk in control may have it.
    pub desk_tunnel: Option<Arc<DeskTunnelSettings>>,
    /// If it passes a switchboard, what its peer is to that.
    pub switched: Option<Switched>,
}

impl StreamSettings {
    /// A stream with the default of every setting.
    pub fn new(name: &str, direction: Direction) -> Self {
        Self {
            name: name.to_owned(),
            direction,
            deadline: DEFAULT_DEADLINE,
            priority: Priority::default(),
            redundancy: Redundancy::default(),
            delivery: Delivery::default(),
            gateway: None,
            interface: None,
            ring: None,
            rtp: None,
            silent_after: None,
            tells_checked: false,
            splices: true,
            tunnel_class: None,
            desk_tunnel: None,
            switched: None,
        }
    }

    /// Whether it carries a network device's packets.
    pub fn is_of_tunnel(&self) -> bool {
        self.tunnel_class.is_some() || self.desk_tunnel.is_some()
    }

    /// Where its gateway takes the application's datagrams in, if it has a port of its own for that.
    pub fn listens_at(&self) -> Option<SocketAddr> {
        let GatewaySettings { address, two_way, .. } = self.gateway?;
        (self.direction == Direction::Send && two_way != Some(TwoWayEnd::Server)).then_some(address)
    }
}

/// Which way a stream goes, as seen from this end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    /// To the peer.
    Send,
    /// From the peer.
    Receive,
}

impl Direction {
    /// The key of its list in a `[[peer]]` table.
    pub fn name(self) -> &'static str {
        match self {
            Self::Send => "send",
            Self::Receive => "receive",
        }
    }

    /// The other direction.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn reverse(self) -> Self {
        match self {
            Self::Send => Self::Receive,
            Self::Receive => Self::Send,
        }
    }

    /// Whether this direction, at an end with this role, is from the initiator to the responder.
    pub(super) fn is_from_initiator(self, role: Role) -> bool {
        (self == Self::Send) == (role == Role::Initiator)
    }
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// Where a stream meets an application that speaks UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewaySettings {
    /// A send stream listens here; a receive stream sends here.
    pub address: SocketAddr,
    /// The application reads frames: a receive stream's messages, or a send stream's target rate.
    pub framed: bool,
    /// The number that names the stream in its frames.
    pub frame_id: u32,
    /// If the stream is one of a two-way pair, which end of that this is. Both streams then have the
    /// same address: where the clients send, or where the server is.
    pub two_way: Option<TwoWayEnd>,
    /// The most clients that such a pair may have at once, if it has a limit of its own.
    pub max_clients: Option<std::num::NonZeroU16>,
}

/// Where to bind a socket that sends to an application. If that is on loopback, no other host can
/// reach the socket.
pub fn source_for(application: SocketAddr) -> SocketAddr {
    let address: IpAddr = match application.ip() {
        IpAddr::V4(ip) if ip.is_loopback() => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(ip) if ip.is_loopback() => Ipv6Addr::LOCALHOST.into(),
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    (address, 0).into()
}

/// Who may attach to a stream's rings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RingSettings {
    /// A user's name or id; by default the service's own.
    pub user: Option<String>,
}

/// An IPv4 address that is written as an IPv6 one, in its plain form. A socket names a sender so, and hears an IPv4
/// group only so.
pub(super) fn plain(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// Where a datagram to this address goes. The kernel takes "any address" for loopback.
pub fn destination(address: SocketAddr) -> SocketAddr {
    let mut address = plain(address);
    address.set_ip(match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        other => other,
    });
    address
}

/// One end of a pair of streams that carries UDP requests and their replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TwoWayEnd {
    /// It takes the clients' requests.
    Clients,
    /// It passes them on to the server.
    Server,
}

/// What a path needs of its socket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PathSocket {
    /// What this endpoint calls the path.
    pub name: String,
    /// The local address, of the same family as every address on the route. Its port is zero unless
    /// the path listens.
    pub bind: SocketAddr,
    /// The addresses of each name on the route. The route has the first, and the others are
    /// tried while that does not answer.
    pub names: Vec<Vec<SocketAddr>>,
    /// The network interface to send through.
    pub interface: Option<String>,
    /// The path is meant to leave by the same interface as others that say so.
    pub shared_interface: bool,
    /// The DSCP to mark datagrams with, below 64.
    pub dscp: Option<u8>,
    /// Datagrams are sent as ECN-capable.
    pub ecn: bool,
    /// The path's rate is not stated, but is that of its token.
    pub has_token_rate: bool,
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
    /// Datagrams are sent as ECN-capable.
    pub ecn: bool,
    /// The longest to wait for its connections to move before it stops.
    pub drain: TimeDelta,
    /// Where metrics are served, if the operator says.
    pub metrics: Option<SocketAddr>,
    /// The HTTP API for other hosts, if it has one.
    pub api: Option<ApiEntry>,
    /// Its limits are for the whole process, not for each thread.
    pub config: RelayConfig,
    /// That of the text that they were read from, if there was one.
    pub file_hash: Option<FileHash>,
    /// The run of `hawser fleet` that wrote that text, if one did.
    pub lineage: Option<Lineage>,
    /// What will work, but probably not as meant.
    pub warnings: Vec<ConfigError>,
}
