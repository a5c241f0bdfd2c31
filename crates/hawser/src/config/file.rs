//! What the files say, key for key.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use hawser_proto::{
    Delivery, Policy, PoolSecret, Priority, PrivateKey, PublicKey, Rate, Role, TimeDelta, Token,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::api::ApiEntry;
use super::desk_tunnel::DeskTunnelEntry;
use super::drive::DriveEntry;
use super::prefix::Prefix;
use super::switched::Switched;
use super::text::{self, Text};
use super::tunnel::TunnelEntry;

/// A stream's deadline unless its file says otherwise.
pub const DEFAULT_DEADLINE: TimeDelta = TimeDelta::from_millis(60);
/// The highest MTU that a path's hops are probed for, unless its file says otherwise. It is Ethernet's.
pub const DEFAULT_MTU: u16 = 1500;
/// The connections that a relay takes unless its file says otherwise.
pub const DEFAULT_MAX_CONNECTIONS: usize = 8192;
/// How often an endpoint looks its names up again unless its file says otherwise.
pub const DEFAULT_LOOK_UP_EVERY: TimeDelta = TimeDelta::from_secs(30);
/// How long a stopping relay waits for its connections to move unless its file says otherwise.
pub const DEFAULT_DRAIN: TimeDelta = TimeDelta::from_secs(5);

/// An endpoint's file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndpointFile {
    /// This end's private key, for every peer that has no `key` of its own.
    pub key: Option<Secret<PrivateKey>>,
    /// Worker threads; by default derived from the cores and the streams.
    pub threads: Option<NonZeroUsize>,
    /// How often names are looked up again; by default [`DEFAULT_LOOK_UP_EVERY`].
    #[serde(default, with = "text::optional")]
    pub look_up_every: Option<TimeDelta>,
    /// Where metrics and the health check are served; by default
    /// on loopback.
    #[serde(default, with = "text::optional")]
    pub metrics: Option<SocketAddr>,
    /// Where applications attach to the streams that have a `ring`. By default `NAME.sock`, for the file `NAME.toml`:
    /// in systemd's `RuntimeDirectory`, or else beside the file.
    pub socket: Option<PathBuf>,
    /// The HTTP API for other hosts. With none, nothing can be changed from there.
    pub api: Option<ApiEntry>,
    /// The default of [`PathEntry::shared_interface`].
    // Off by default, for the reason given there. Turn it on at a centre whose paths all leave
    // through one switch. See journal/decisions/modems.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared_interface: bool,
    /// A network device whose packets go to the peers that have `allowed` addresses.
    pub tunnel: Option<TunnelEntry>,
    /// The way from the desk in control to the machines on its crane.
    pub desk_tunnel: Option<DeskTunnelEntry>,
    /// At a desk: it drives its cranes directly, and not through their hosts.
    // On, no host's death or stall costs the driver anything. It is off by default, because the desk must
    // reach the cranes' relays, and its cranes and hosts must allow it. Turn it on wherever it can. See
    // journal/decisions/direct-drive.md.
    pub drive: Option<DriveEntry>,
    /// Pools that paths refer to by name.
    #[serde(default, rename = "pool", skip_serializing_if = "BTreeMap::is_empty")]
    pub pools: BTreeMap<String, PoolEntry>,
    /// The other ends, one for each connection.
    #[serde(default, rename = "peer", skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<PeerEntry>,
}

/// A `[pool.NAME]` table: relays stated once for many paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolEntry {
    /// In any order.
    pub relays: Vec<RelayEntry>,
}

/// A `[[peer]]` table: this end of one connection, and its streams.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerEntry {
    /// What this endpoint calls the other end.
    pub name: String,
    /// Whether this end starts the handshake. The two ends have different roles.
    #[serde(with = "text")]
    pub role: Role,
    /// The connection id. It is the same at both ends, and no other connection's on the same relays.
    pub id: u32,
    /// This end's private key; by default [`EndpointFile::key`].
    pub key: Option<Secret<PrivateKey>>,
    /// Another key of this end's, while the two are rotated. A handshake may use either.
    pub second_key: Option<Secret<PrivateKey>>,
    /// The other end's public key. A responder that lists `consoles` has none.
    #[serde(default, with = "text::optional")]
    pub public_key: Option<PublicKey>,
    /// Another key of the other end's, while the two are rotated.
    #[serde(default, with = "text::optional")]
    pub second_public_key: Option<PublicKey>,
    /// The consoles that may control the responder. It is the same list at the responder and at each of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub consoles: Vec<ConsoleEntry>,
    /// At a console: `hawser take --waiting` and `take_waiting` leave this crane to another console. By default all but
    /// the first in the list are standbys.
    pub standby: Option<bool>,
    /// At a console that is no standby: it takes the crane by itself after the crane's first start and each boot.
    // On, a crane that has booted has its streams back within 500 ms, with no command. It is off by
    // default, because this console then also gets a crane that another had taken before the boot.
    // Turn it on if that is always safe. See journal/decisions/only-a-take-gives-control.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub take_waiting: bool,
    /// At the responder: a standby takes over once the controller has been silent for this long.
    // On, a crane whose console has died gets a standby about 0.3 to 0.6 s after this time, with no
    // command, or up to a `keep_alive` later if it was idle. It is off by default, because the
    // crane then changes hands with no person deciding it. Turn it on only if every standby is
    // ready to drive at any moment. See journal/decisions/handover.md and
    // journal/bugs/fixed/T28-restart-races-the-takeover.md.
    #[serde(default, with = "text::optional")]
    pub takeover_after: Option<TimeDelta>,
    /// At a console: a takeover or a drain gives it this crane only while its endpoint controls fewer cranes than this.
    pub capacity: Option<u32>,
    /// What the other end is to a switchboard, if its streams pass one.
    pub switched: Option<Switched>,
    /// At a host: this desk may drive directly.
    // Off by default: `EndpointFile::drive` says why, and when to turn it on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub direct: bool,
    /// The version of the tokens that the host derives for such a desk; by default zero. See [`RevokedEntry`].
    pub token_version: Option<u32>,
    /// At a crane: the streams that a desk may carry in a connection of its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drive: Vec<String>,
    /// Where a responder saves a release, and each end its peer's generation. By default systemd's `StateDirectory`, or else
    /// `NAME.state` beside the file `NAME.toml`.
    pub state_directory: Option<PathBuf>,
    /// The interval between packets on an idle connection; by default
    /// [`DEFAULT_KEEP_ALIVE`](super::DEFAULT_KEEP_ALIVE), or with a direct path
    /// [`DIRECT_KEEP_ALIVE`](super::DIRECT_KEEP_ALIVE).
    #[serde(default, with = "text::optional")]
    pub keep_alive: Option<TimeDelta>,
    /// Among streams of one priority, an overloaded thread gives up those of the least important peer first; by default zero.
    pub importance: Option<i16>,
    /// A higher generation takes the connection over from a lower; by default zero.
    pub generation: Option<u32>,
    /// A claim that this host's wall clock is within this much of true time.
    // With 100 µs at both ends and the fibre cut, a message's age is overestimated by at most 1 ms
    // and not by 25 (docs/clocks.md), so the slowest path stays useful. It is off by default,
    // because a false claim makes messages silently late. Turn it on if both hosts have PTP or GPS
    // time, and the claim also holds while they have lost it. See journal/decisions/clock-claims.md.
    #[serde(default, with = "text::optional")]
    pub clock_error: Option<TimeDelta>,
    /// Both ends run on one host, and so read one clock. The ends verify this.
    // On, 99.999% were on time in a cut of the fibre for ten minutes, against 97.6% with no claim.
    // It is off by default, because the two ends are nearly always on two machines. Turn it on for
    // a trial on one machine, as `hawser init` does. See journal/decisions/clock-claims.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub same_host: bool,
    /// The addresses in the tunnel that are this peer's. It gets the packets to them, and may send
    /// from no others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowed: Vec<Prefix>,
    /// The streams to the peer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub send: Vec<SendEntry>,
    /// The streams from the peer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub receive: Vec<ReceiveEntry>,
    /// UDP requests and their replies, each carried by a pair of streams.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub two_way: Vec<TwoWayEntry>,
    /// In the same order at both ends.
    #[serde(default, rename = "path", skip_serializing_if = "Vec::is_empty")]
    pub paths: Vec<PathEntry>,
}

impl PeerEntry {
    /// A peer with no paths and no streams, and the default of every key that has one.
    pub fn new(name: &str, role: Role, id: u32, public_key: impl Into<Option<PublicKey>>) -> Self {
        Self {
            name: name.to_owned(),
            role,
            id,
            key: None,
            second_key: None,
            public_key: public_key.into(),
            second_public_key: None,
            consoles: Vec::new(),
            standby: None,
            take_waiting: false,
            takeover_after: None,
            capacity: None,
            switched: None,
            direct: false,
            token_version: None,
            drive: Vec::new(),
            state_directory: None,
            keep_alive: None,
            importance: None,
            generation: None,
            clock_error: None,
            same_host: false,
            allowed: Vec::new(),
            send: Vec::new(),
            receive: Vec::new(),
            two_way: Vec::new(),
            paths: Vec::new(),
        }
    }
}

/// One of a peer's `consoles`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsoleEntry {
    /// What the events and the status call it.
    pub name: String,
    /// Its public key.
    #[serde(with = "text")]
    pub public_key: PublicKey,
    /// Another key of its, while the two are rotated.
    #[serde(default, with = "text::optional", skip_serializing_if = "Option::is_none")]
    pub second_public_key: Option<PublicKey>,
    /// The number in its tokens, 0 to 7; by default its place in the list.
    pub number: Option<u8>,
}

/// One stream of a peer's `send` list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendEntry {
    /// The same as in the peer's `receive` list.
    pub name: String,
    /// Where the gateway takes the application's datagrams in.
    #[serde(default, with = "text::optional")]
    pub gateway: Option<SocketAddr>,
    /// If that is a multicast group, the network interface on which it is heard.
    pub interface: Option<String>,
    /// The application attaches to rings in shared memory, in place of a gateway.
    // On, a message costs this end and its application less, and the application gets the library's
    // events. It is off by default, because the application must then link the library, on this host.
    // Turn it on wherever it can. See journal/decisions/rings.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ring: bool,
    /// The name or the id of the user who may attach; by default the service's own.
    #[serde(default, deserialize_with = "text::name_or_number")]
    pub user: Option<String>,
    /// From send to delivery; by default [`DEFAULT_DEADLINE`].
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    /// Which streams go first when the paths are full; by default normal.
    #[serde(default, with = "text::optional")]
    pub priority: Option<Priority>,
    /// What goes on which path.
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    /// The share of messages that may miss the deadline with one path cut.
    // On, the sender spends what it forecasts this share to need, so a loose target saves
    // bandwidth. The journal has no figure for that saving. It is off by default, because the
    // sender then aims at the promise by itself. Turn it on for a stream that may miss more than
    // that, or must miss less. See journal/decisions/redundancy-that-sets-itself.md.
    #[serde(default, deserialize_with = "text::share")]
    pub target_miss: Option<f64>,
    /// The most bytes on the wire for each byte of messages.
    // On, it bounds the bill: in fades of 10 ms, a budget of 2.6 sent 2.61 bytes for each byte and
    // missed 0.094%, against 2.94 and 0.052% with none. It is off by default, because it prevails
    // over the 99.9%. Turn it on where bytes cost more than losses do. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub budget: Option<f64>,
    /// Whether a short, lossy hop repairs what its far side says that it lacks; by default true.
    pub hop_receipts: Option<bool>,
    /// The gateway tells the application its target rate, in frames.
    // On, an encoder can send less when the paths carry less. In the simulator's overload, video
    // that followed the rate missed 0.12 to 0.22%, and video that did not missed 45%. It is off by
    // default, because an ordinary UDP application does not expect datagrams back. Turn it on if
    // the application reads the frames and can change its rate. See journal/decisions/target-rate.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub feedback: bool,
    /// The gateway also takes RTCP at the next port, brings the player's back, and asks the camera for keyframes.
    // On, the first picture of a new epoch or viewer needs a round trip, and not up to a keyframe
    // interval. It is off by default, because it takes a second port and reads the datagrams. Turn it
    // on at both ends of each stream that carries RTP. See journal/decisions/rtp.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rtp: bool,
    /// Where the camera reads RTCP; by default where its own comes from.
    #[serde(default, with = "text::optional")]
    pub rtcp_gateway: Option<SocketAddr>,
    /// The gateway raises the alarm `silent` when the application has sent nothing for this long.
    // On, a camera that has died is named. That gain is information. It is off by default, because
    // many streams may be idle. Turn it on for each that never is. See journal/decisions/rtp.md.
    #[serde(default, with = "text::optional")]
    pub silent_after: Option<TimeDelta>,
}

impl SendEntry {
    /// A stream with the default of every key that has one.
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }
}

/// One stream of a peer's `receive` list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiveEntry {
    /// The same as in the peer's `send` list.
    pub name: String,
    /// Where the gateway sends the messages.
    #[serde(default, with = "text::optional")]
    pub gateway: Option<SocketAddr>,
    /// The application attaches to rings in shared memory, in place of a gateway.
    // Off by default: `SendEntry::ring` says why, and when to turn it on. See journal/decisions/rings.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ring: bool,
    /// The name or the id of the user who may attach; by default the service's own.
    #[serde(default, deserialize_with = "text::name_or_number")]
    pub user: Option<String>,
    /// From send to delivery; by default [`DEFAULT_DEADLINE`].
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    /// When a message that has arrived is handed over; by default in order.
    // The other modes are off by default: `Delivery` in hawser-proto says what each gains, and when
    // to choose it. See journal/decisions/library.md.
    #[serde(default, with = "text::optional")]
    pub delivery: Option<Delivery>,
    /// The gateway sends frames, not bare messages.
    // On, the application gets each message's number, epoch and `valid_until`, and the losses, in
    // the stream itself. That gain is information, and was not measured. It is off by default,
    // because an application that knows nothing of Hawser would take the header for data. Turn it
    // on for anything that moves a crane. No journal entry is about this choice;
    // journal/reviews/independent-check.md checks what frames promise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub framed: bool,
    /// The gateway says up to which number its messages are checked for hidden pauses: in frames, or else in the log.
    // It is off by default, because a program that does not know that kind of frame may refuse it,
    // and gains nothing by it. Turn it on for a program that reads it. See
    // journal/decisions/checked-marks.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checked: bool,
    /// The number that names this stream in its frames; by default the peer's `id`.
    pub frame_id: Option<u32>,
    /// The gateway sends the camera's RTCP to the next port, and carries the player's back.
    // Off by default: `SendEntry::rtp` says why, and when to turn it on. See journal/decisions/rtp.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rtp: bool,
    /// A desk rewrites RTP, so that its player sees one source. It does by default. SRTP and RTX need `false`.
    pub splice: Option<bool>,
    /// Where the player sends RTCP; by default where the camera's comes from.
    #[serde(default, with = "text::optional")]
    pub rtcp_gateway: Option<SocketAddr>,
    /// If that is a multicast group, the network interface on which it is heard.
    pub interface: Option<String>,
    /// The gateway raises the alarm `silent` when the peer is heard, but has sent nothing for this long.
    // Off by default: `SendEntry::silent_after` says why, and when to turn it on. See journal/decisions/rtp.md.
    #[serde(default, with = "text::optional")]
    pub silent_after: Option<TimeDelta>,
}

impl ReceiveEntry {
    /// A stream with the default of every key that has one.
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }
}

/// One entry of a peer's `two_way` list. It has exactly one of `listen` and `forward_to`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TwoWayEntry {
    /// The same at both ends.
    pub name: String,
    /// Where clients send their requests.
    #[serde(default, with = "text::optional")]
    pub listen: Option<SocketAddr>,
    /// If that is a multicast group, the network interface on which it is heard.
    pub interface: Option<String>,
    /// The server that gets them.
    #[serde(default, with = "text::optional")]
    pub forward_to: Option<SocketAddr>,
    /// In each direction; by default [`DEFAULT_DEADLINE`].
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    /// Of what this end sends; by default normal.
    #[serde(default, with = "text::optional")]
    pub priority: Option<Priority>,
    /// Of what this end sends.
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    /// Of what this end receives; by default in order.
    // As for a stream. Choose `unordered` if the clients are independent, so that one client's lost
    // datagram holds up no other. The gain was not measured. See journal/decisions/library.md.
    #[serde(default, with = "text::optional")]
    pub delivery: Option<Delivery>,
    /// The most clients at once; by default 4,096, or fewer if other entries of the process have many.
    pub max_clients: Option<std::num::NonZeroU16>,
}

/// The ceiling of a path with no relay, unless its `rate` is given.
pub const DEFAULT_RATE: Rate = Rate(100_000_000);

/// A `[[peer.path]]` table. It has exactly one of `pool`, `relays`, `connect` and `listen`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PathEntry {
    /// What this endpoint calls it.
    pub name: String,
    /// The most that the connection may send on this end's hop; by default its token's rate, or
    /// 100 Mbit/s with no relay.
    #[serde(default, with = "text::optional")]
    pub rate: Option<Rate>,
    /// Of this end's hop; by default [`DEFAULT_MTU`].
    pub mtu: Option<u16>,
    /// A claim of the minimum one-way delay from initiator to responder.
    // On, 99.999% were on time in a cut of the fibre for ten minutes, against 97.6% with no claim.
    // It is off by default, because only the operator knows the delay, and a value that is too high
    // makes messages silently late. Turn it on for every path whose least delay you have measured.
    // See journal/decisions/clock-claims.md.
    #[serde(default, with = "text::optional")]
    pub min_delay: Option<TimeDelta>,
    /// The same from responder to initiator; by default `min_delay`.
    #[serde(default, with = "text::optional")]
    pub min_delay_back: Option<TimeDelta>,
    /// Its bytes cost money, so it carries only what the promise needs, in both directions.
    // On, the port's 5G carried 0.02 of the stream's bytes in the simulator, against 0.94. It is
    // off by default, because a cut must then be noticed before that path helps, and its rate is
    // then less well known. Turn it on for a link that is paid by the byte. See journal/decisions/metered-paths.md.
    pub metered: Option<bool>,
    /// Go through a relay of this `[pool.NAME]`.
    pub pool: Option<String>,
    /// Go through one of these relays.
    pub relays: Option<Vec<RelayEntry>>,
    /// Admits this end to the relays.
    pub token: Option<Secret<Token>>,
    /// Go straight to the other end, which listens at this address or DNS name and port.
    pub connect: Option<String>,
    /// Wait here for the other end to connect.
    #[serde(default, with = "text::optional")]
    pub listen: Option<SocketAddr>,
    /// The local address to send from.
    #[serde(default, with = "text::optional")]
    pub bind: Option<IpAddr>,
    /// The network interface to send through.
    pub interface: Option<String>,
    /// The path is meant to leave by the same interface as others that say so.
    // On, it silences the warning and the alert about paths that leave by one interface. It changes
    // no traffic, so no gain was measured. It is off by default, because such paths fail together,
    // and that is usually a mistake. Turn it on only where it is meant. See journal/decisions/modems.md.
    pub shared_interface: Option<bool>,
    /// The DSCP to mark datagrams with, 0 to 63.
    // On, routers that honour the mark can serve this path first. The gain was not measured. It is
    // off by default, because the values belong to each network. Turn it on if the network's
    // operator gives you one. No journal entry is about it.
    #[serde(default, deserialize_with = "text::dscp")]
    pub dscp: Option<u8>,
    /// Datagrams are sent as ECN-capable; by default true.
    pub ecn: Option<bool>,
}

impl PathEntry {
    /// A path with no route yet, and the default of every key that has one.
    pub fn new(name: &str, rate: Rate) -> Self {
        Self {
            name: name.to_owned(),
            rate: Some(rate),
            mtu: None,
            min_delay: None,
            min_delay_back: None,
            metered: None,
            pool: None,
            relays: None,
            token: None,
            connect: None,
            listen: None,
            bind: None,
            interface: None,
            shared_interface: None,
            dscp: None,
            ecn: None,
        }
    }
}

/// One relay of a pool: `"host:port"`, or `{ name = "...", address = "host:port" }`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayEntry {
    /// What both ends call it; by default `address`, as written.
    pub name: Option<String>,
    /// An address or a DNS name, and a port.
    pub address: String,
}

impl RelayEntry {
    pub(super) fn name(&self) -> &str {
        self.name.as_ref().unwrap_or(&self.address)
    }
}

impl From<&str> for RelayEntry {
    fn from(address: &str) -> Self {
        Self { name: None, address: address.to_owned() }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedRelay {
    name: Option<String>,
    address: String,
}

impl Serialize for RelayEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.clone() {
            Self { name: None, address } => address.serialize(serializer),
            Self { name, address } => NamedRelay { name, address }.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for RelayEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "\"host:port\" or { name = \"...\", address = \"host:port\" }";
        let named = |NamedRelay { name, address }| Self { name, address };
        text::text_or(deserializer, expected, |address| Some(address.into()), named)
    }
}

/// A relay's file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayFile {
    /// Where both ends of every connection reach it.
    #[serde(with = "text")]
    pub listen: SocketAddr,
    /// Worker threads; by default derived from the cores.
    pub threads: Option<NonZeroUsize>,
    /// Where metrics and the health check are served; by default
    /// on loopback.
    #[serde(default, with = "text::optional")]
    pub metrics: Option<SocketAddr>,
    /// The HTTP API for other hosts. With none, nothing can be changed from there.
    pub api: Option<ApiEntry>,
    /// The pool's secret, or two while it is being rotated.
    pub secrets: Vec<Secret<PoolSecret>>,
    /// The connections whose tokens it refuses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<RevokedEntry>,
    /// Beyond this many connections, new ones are refused; by default [`DEFAULT_MAX_CONNECTIONS`].
    pub max_connections: Option<NonZeroUsize>,
    /// Beyond this sum of the rates in their tokens, new connections are refused.
    // On, a relay sends new connections to the next relay before its link is full. The gain was not
    // measured. It is off by default, because a relay does not know its link's rate. Turn it on if
    // that link is slower than the relay's cores. No journal entry is about it;
    // journal/decisions/relay-overload.md says what a relay does when its cores are full.
    #[serde(default, with = "text::optional")]
    pub max_rate: Option<Rate>,
    /// What the relay adds; by default `"fitted"`.
    pub recode: Option<RecodeEntry>,
    /// The DSCP to mark datagrams with, 0 to 63.
    // Off by default, as `PathEntry::dscp` is, and for the same reason. Give both the same value.
    #[serde(default, deserialize_with = "text::dscp")]
    pub dscp: Option<u8>,
    /// Datagrams are sent as ECN-capable; by default true.
    pub ecn: Option<bool>,
    /// The longest that it waits for its connections to move before it stops; by default
    /// [`DEFAULT_DRAIN`].
    #[serde(default, with = "text::optional")]
    pub drain: Option<TimeDelta>,
}

impl RelayFile {
    /// A relay with the default of every key that has one.
    pub fn new(listen: SocketAddr, secrets: Vec<Secret<PoolSecret>>) -> Self {
        Self {
            listen,
            threads: None,
            metrics: None,
            api: None,
            secrets,
            revoked: Vec::new(),
            max_connections: None,
            max_rate: None,
            recode: None,
            dscp: None,
            ecn: None,
            drain: None,
        }
    }
}

/// One entry of a relay's `revoked` list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokedEntry {
    /// The connection's id.
    pub id: u32,
    /// Its tokens are valid from this [version](super::TokenClaims::version) on; by default none is.
    pub below_version: Option<u32>,
}

/// A [`Recode`](hawser_proto::Recode) as a file has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum RecodeEntry {
    /// `"fitted"`
    Fitted,
    /// `"off"`
    Off,
    /// `{ all = WINDOW }`
    // Off by default: see `Recode::All` in hawser-proto, and journal/decisions/code-variants.md.
    All(u16),
}

/// A secret: its text, or `{ file = "..." }`.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Secret<T> {
    /// Written in the configuration itself.
    Inline(T),
    /// Kept in this file. A relative name starts from the configuration's directory.
    File(PathBuf),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretFile {
    file: PathBuf,
}

impl<T: Text> Serialize for Secret<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Inline(secret) => text::serialize(secret, serializer),
            Self::File(file) => SecretFile { file: file.clone() }.serialize(serializer),
        }
    }
}

impl<'de, T: Text> Deserialize<'de> for Secret<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = format!("{}, or {{ file = \"...\" }}", T::EXPECTED);
        let inline = |text: &str| T::from_text(text).map(Self::Inline);
        text::text_or(deserializer, &expected, inline, |SecretFile { file }| Self::File(file))
    }
}
