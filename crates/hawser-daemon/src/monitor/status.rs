//! How a process is doing: what `/status` serves and `hawser status --json` prints.
//!
//! A *recent* figure is of the last five to ten seconds.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use hawser::Direction;
use hawser::config::text;
use hawser::stats::{Period, ServiceSeconds};
use hawser_proto::{Delays, Role};
use serde::{Deserialize, Serialize};

use super::counters::{ConnectionCounts, Messages, PathCounts, RelayCounts};
use crate::diagnosis::{Diagnosis, Fault};

/// Both directions, in the order of `direction as usize`.
pub(super) const DIRECTIONS: [Direction; 2] = [Direction::Send, Direction::Receive];

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Hawser's version.
    pub version: String,
    /// The hash of the file that a service runs.
    #[serde(default)]
    pub file_hash: Option<String>,
    /// The run of `hawser fleet` that wrote that file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_lineage: Option<String>,
    /// The process's id.
    pub pid: u32,
    /// Where it serves its metrics.
    pub metrics: SocketAddr,
    /// Seconds since it started.
    pub uptime_s: u64,
    /// Datagrams read from its paths.
    pub datagrams_received: u64,
    /// Datagrams sent on its paths.
    pub datagrams_sent: u64,
    /// The destinations that get their datagrams one by one, because their route refuses GSO.
    #[serde(default)]
    pub routes_without_gso: usize,
    /// Datagrams dropped, by reason.
    pub datagrams_dropped: BTreeMap<String, u64>,
    /// What kind it is, and what only that kind has.
    #[serde(flatten)]
    pub service: Service,
}

/// The two kinds of process.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// A gateway, or a program that links the library.
    Endpoint(Box<EndpointStatus>),
    /// A relay.
    Relay(RelayStatus),
}

/// A relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The trunks on which it sends without ECN, because that has not passed its test or is turned off.
    #[serde(default)]
    pub trunks_without_ecn: usize,
    /// Where the ends reach it.
    pub listen: SocketAddr,
    /// Whether it is asking its connections to move.
    pub draining: bool,
    /// The connections that it carries.
    pub active_connections: usize,
    /// Those that only keep it as a standby.
    pub standby_connections: usize,
    /// What it has sent.
    #[serde(flatten)]
    pub counts: RelayCounts,
    /// Recent datagrams forwarded each second.
    pub forwarded_per_s: f64,
    /// Recent datagrams recoded each second.
    pub recoded_per_s: f64,
    /// Recent bits sent each second.
    pub bits_per_s: f64,
}

/// An endpoint. All but `peers` covers every peer, and the counters also those since removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EndpointStatus {
    /// How many peers it has.
    pub connections: usize,
    /// For how many of them it is a console that stands by.
    #[serde(default)]
    pub standing_by: usize,
    /// Whether it is giving its cranes away. It then takes none over, also of those that it stands by for.
    #[serde(default)]
    pub draining: bool,
    /// How many of its connections are between a desk and a host.
    #[serde(default)]
    pub desk_connections: usize,
    /// The time for which the alarm `overloaded` has stood, summed over its threads.
    #[serde(default)]
    pub overloaded_s: f64,
    /// How many streams send.
    pub senders: usize,
    /// How many streams receive.
    pub receivers: usize,
    /// How many streams have each trouble.
    pub troubles: BTreeMap<Fault, usize>,
    /// The same, as the alerts [count](StreamStatus::alerts) them.
    #[serde(default)]
    pub alerts: BTreeMap<Fault, usize>,
    /// What is wrong, and what to do.
    #[serde(default, rename = "advice")]
    pub diagnoses: Vec<Diagnosis>,
    /// What became of their messages.
    pub messages: Messages,
    /// The time of all its streams.
    #[serde(default)]
    pub seconds: StreamSeconds,
    /// The counters of whole connections.
    #[serde(flatten)]
    pub counts: ConnectionCounts,
    /// How old the delivered ones were. Only the metrics show it whole.
    #[serde(skip)]
    pub delays: Delays,
    /// The greatest of the connections' clock uncertainties.
    pub clock_uncertainty_ms: Option<f64>,
    /// When the first token expires, in seconds since 1970.
    pub tokens_expire: Option<u64>,
    /// The paths of the same name and direction, taken together.
    pub paths: Vec<PathSummary>,
    /// As many peers as were asked for, worst first.
    pub peers: Vec<PeerStatus>,
}

/// The connection to one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    /// Whether the connection is between a desk and a host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub of_desk: bool,
    /// What this endpoint calls the peer.
    pub name: String,
    /// The connection's id, the same at both ends.
    pub id: u32,
    /// This end's role in the handshake.
    #[serde(with = "text")]
    pub role: Role,
    /// Whether the peer is heard on any path.
    pub link_up: bool,
    /// The name of the console that is in control, if the connection lists its consoles and one is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controller: Option<String>,
    /// Whether this is a console that is not in control, and that the peer answers. This is no fault.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub standing_by: bool,
    /// Whether the crane has said that it obeys no console until one takes it, as after its boot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_for_take: bool,
    /// Whether neither end has messages to send, so that only keep-alives flow. This is no fault.
    pub idle: bool,
    /// How far the bound on a received message's age may be above its true age.
    pub clock_uncertainty_ms: Option<f64>,
    /// Its time since it was opened, by quality.
    #[serde(default)]
    pub seconds: ServiceSeconds,
    /// Its incidents that are over.
    #[serde(default)]
    pub incidents: u64,
    /// The peer's messages that missed their deadline, with those of streams since removed.
    #[serde(default)]
    pub lost: u64,
    /// The same for this end's, with those that were refused or never confirmed.
    #[serde(default)]
    pub sent_lost: u64,
    /// The counters of the whole connection.
    #[serde(flatten)]
    pub counts: ConnectionCounts,
    /// In the order of the configuration.
    pub paths: Vec<PathStatus>,
    /// Worst first.
    pub streams: Vec<StreamStatus>,
}

/// One end of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamStatus {
    /// What both ends call it.
    pub name: String,
    /// Whether this end sends or receives it.
    #[serde(with = "DirectionName")]
    pub direction: Direction,
    /// The live epoch.
    pub epoch: Option<String>,
    /// Its faults from [`Fault::OF_STREAMS`], worst first.
    pub troubles: Vec<Fault>,
    /// Its outages and misses raise no alert, since its peer is judged by other streams.
    #[serde(default)]
    pub minor: bool,
    /// It is between a desk and a host that share no crane. Nothing is missed while it is down.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unused: bool,
    /// What became of its messages.
    pub messages: Messages,
    /// Its time since it was opened.
    #[serde(default)]
    pub seconds: StreamSeconds,
    /// Recent messages each second.
    pub messages_per_s: f64,
    /// The share of the last minute's messages that this end knows to have missed the deadline, or the
    /// share of that minute in which the stream was down, if that is greater.
    pub miss_ratio: f64,
    /// Sender: the target rate, counting only the bytes of messages.
    pub target_bits_per_s: Option<u64>,
    /// Sender: the most bytes to send at once.
    pub largest_burst: Option<u64>,
    /// Sender: the share of the last second's messages that the receiver reported as lost.
    pub receiver_miss_ratio: Option<f64>,
    /// Receiver: an age that 99% of recent messages were within, to the histogram's resolution.
    pub delay_p99_ms: Option<f64>,
}

/// The time of one stream or of several, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamSeconds {
    /// With an epoch, and a path that worked.
    pub up: f64,
    /// Neither up nor standing by.
    pub down: f64,
    /// At a console that was not in control as far as it knew, or at a crane that nobody controlled.
    pub standby: f64,
}

impl StreamSeconds {
    pub(super) fn of(period: &Period) -> Self {
        let [up, down, standby] =
            [period.up, period.down, period.standby].map(|it| Duration::from(it).as_secs_f64());
        Self { up, down, standby }
    }

    pub(super) fn add(&mut self, more: &Self) {
        self.up += more.up;
        self.down += more.down;
        self.standby += more.standby;
    }
}

/// One path of one connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathStatus {
    /// What this endpoint calls it.
    pub name: String,
    /// The relay or peer in use.
    pub next_hop: Option<SocketAddr>,
    /// The interface by which it leaves this host, as the kernel routes it now.
    pub interface: Option<String>,
    /// Its source address, before any NAT.
    pub source: Option<IpAddr>,
    /// Whether another of the peer's paths has the same interface, although that is not meant.
    #[serde(default)]
    pub shares_interface: bool,
    /// The least MTU of its hops towards the peer, if that is below the configured one.
    #[serde(default)]
    pub mtu: Option<u16>,
    /// Whether ECN has passed its test on this end's own hop.
    #[serde(default)]
    pub uses_ecn: bool,
    /// Whether either end has said that its bytes cost money.
    #[serde(default)]
    pub metered: bool,
    /// Towards the peer.
    pub send: OneWay,
    /// From the peer.
    pub receive: OneWay,
}

/// One direction of one path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OneWay {
    /// How it is doing.
    pub state: PathState,
    /// What went over it.
    #[serde(flatten)]
    pub figures: PathFigures,
}

/// The paths of one name, in one direction. Counts and rates are sums, and the other figures are
/// means.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathSummary {
    /// What this endpoint calls them.
    pub name: String,
    /// Towards the peers, or from them.
    #[serde(with = "DirectionName")]
    pub direction: Direction,
    /// The interfaces by which they leave this host; at most eight.
    #[serde(default)]
    pub interfaces: BTreeSet<String>,
    /// Their source addresses; at most eight.
    #[serde(default)]
    pub sources: BTreeSet<IpAddr>,
    /// How many are in each state. The paths of peers that are not heard at all are left out.
    pub states: BTreeMap<PathState, usize>,
    /// What went over them.
    #[serde(flatten)]
    pub figures: PathFigures,
}

/// How one direction of a path is doing, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum PathState {
    /// It delivers.
    Active,
    /// Sending: it was down and carries data again, but nothing depends on it yet.
    Probing,
    /// Sending: it has just started to fail. It is still used, but the other paths cover for it.
    Suspect,
    /// Sending: it has been silent or too slow for long, and carries only control packets.
    /// Receiving: nothing arrives from the peer on it.
    Down,
    /// Receiving: its relay sent false equations, and its recoded datagrams are ignored.
    Quarantined,
    /// A state that only the release of the process knows.
    #[serde(other)]
    Unknown,
}

/// What went over a path in one direction. A figure is absent when there is nothing to base it on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathFigures {
    /// Since the start.
    pub counts: PathCounts,
    /// Recent bits each second.
    pub bits_per_s: f64,
    /// The recent packet loss rate, before FEC.
    pub loss: Option<f64>,
    /// The recent mean length of a loss burst, in packets.
    pub burst: Option<f64>,
    /// The one-way delay, by the receiver's clock bound.
    pub delay_ms: Option<f64>,
    /// Receiver: the recent share of its repairs that increased the decoder's rank.
    pub useful_share: Option<f64>,
    /// Receiver: the recent share of its repairs that included a symbol past its deadline.
    pub late_share: Option<f64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Direction", rename_all = "snake_case")]
enum DirectionName {
    Send,
    Receive,
}

impl PathState {
    /// Every one that this release has.
    pub const ALL: [Self; 5] =
        [Self::Active, Self::Probing, Self::Suspect, Self::Down, Self::Quarantined];

    /// Its name in the metrics and in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Probing => "probing",
            Self::Suspect => "suspect",
            Self::Down => "down",
            Self::Quarantined => "quarantined",
            Self::Unknown => "unknown",
        }
    }
}

impl From<hawser_proto::PathState> for PathState {
    fn from(state: hawser_proto::PathState) -> Self {
        match state {
            hawser_proto::PathState::Active => Self::Active,
            hawser_proto::PathState::Probing => Self::Probing,
            hawser_proto::PathState::Suspect => Self::Suspect,
            hawser_proto::PathState::Down => Self::Down,
        }
    }
}

impl PathStatus {
    /// One of its directions.
    pub fn one_way(&self, direction: Direction) -> &OneWay {
        match direction {
            Direction::Send => &self.send,
            Direction::Receive => &self.receive,
        }
    }
}

impl Status {
    /// Whether it should be given traffic: it is not draining, and an endpoint has a stream that is up.
    pub fn is_ready(&self) -> bool {
        match &self.service {
            Service::Relay(relay) => !relay.draining,
            Service::Endpoint(endpoint) => {
                !endpoint.draining
                    && endpoint.troubled(Fault::Down) < endpoint.senders + endpoint.receivers
            }
        }
    }

    /// A copy that lists at most so many peers, and also those with these `ids`.
    pub(super) fn with_worst(&self, most: usize, ids: &[u32]) -> Self {
        let mut status = self.clone();
        if let Service::Endpoint(endpoint) = &mut status.service {
            let worst = BTreeSet::from_iter(endpoint.worst(most).map(|it| it.name.clone()));
            endpoint.peers.retain(|it| worst.contains(&it.name) || ids.contains(&it.id));
        }
        status
    }
}

impl StreamStatus {
    /// Its troubles that count for the alerts, worst first.
    pub fn alerts(&self) -> impl Iterator<Item = Fault> {
        use Fault::{DeadlineMissed, Down, GatewayUnreachable, NoListener};
        let is_outage = |it| matches!(it, Down | NoListener | GatewayUnreachable | DeadlineMissed);
        let is_quiet = move |it| (self.minor && is_outage(it)) || (self.unused && it == Down);
        self.troubles.iter().copied().filter(move |&it| !is_quiet(it))
    }

    /// Whether a host and a desk have it for themselves. It is in nobody's file.
    pub(super) fn is_of_switchboard(&self) -> bool {
        self.name.starts_with("switchboard.")
    }

    /// Orders streams by their worst trouble, then the minor ones and the switchboard's last, and then by their misses.
    pub fn worst_first(&self, other: &Self) -> Ordering {
        let worst = |it: &Self| {
            (it.troubles.is_empty(), it.troubles.first().copied(), it.minor, it.is_of_switchboard())
        };
        worst(self).cmp(&worst(other)).then(other.miss_ratio.total_cmp(&self.miss_ratio))
    }
}

impl PeerStatus {
    /// Orders peers by their worst streams. Those that have none come last, and so do standbys among equals.
    /// A desk's connection comes after the cranes, unless it is in use and in trouble.
    pub fn worst_first(&self, other: &Self) -> Ordering {
        let by_streams = match (self.streams.first(), other.streams.first()) {
            (Some(ours), Some(theirs)) => {
                ours.worst_first(theirs).then(self.standing_by.cmp(&other.standing_by))
            }
            (ours, theirs) => ours.is_none().cmp(&theirs.is_none()),
        };
        let by_kind = self.yields_to_cranes().cmp(&other.yields_to_cranes());
        by_kind.then(by_streams).then(self.is_unused().cmp(&other.is_unused()))
    }

    /// Whether it is between a desk and a host that share no crane.
    pub fn is_unused(&self) -> bool {
        self.of_desk && self.streams.iter().any(|it| it.unused)
    }

    /// Whether this end has the connection: it hears the peer, and is no standby.
    pub fn is_connected(&self) -> bool {
        self.link_up && !self.standing_by
    }

    fn yields_to_cranes(&self) -> bool {
        self.of_desk && (self.is_unused() || self.worst_trouble().is_none())
    }

    fn worst_alert(&self) -> Option<Fault> {
        self.streams.iter().flat_map(StreamStatus::alerts).min()
    }

    fn worst_trouble(&self) -> Option<Fault> {
        self.streams.first()?.troubles.first().copied()
    }
}

impl EndpointStatus {
    /// The streams of the listed peers.
    pub fn streams(&self) -> impl Iterator<Item = &StreamStatus> {
        self.peers.iter().flat_map(|peer| &peer.streams)
    }

    /// How many streams have this trouble.
    pub fn troubled(&self, trouble: Fault) -> usize {
        self.troubles.get(&trouble).copied().unwrap_or(0)
    }

    /// At `most` so many peers, selected round-robin by fault, so that a common fault cannot hide a
    /// rare one. Peers with no fault come last. Desks take turns with the cranes, so that neither hide the others.
    pub(super) fn worst(&self, most: usize) -> impl Iterator<Item = &PeerStatus> {
        let mut counts = BTreeMap::<_, usize>::new();
        let ranks = self.peers.iter().map(|peer| {
            let kind = (peer.of_desk, peer.worst_trouble(), peer.worst_alert());
            let rank = counts.entry(kind).or_default();
            *rank += 1;
            (peer.worst_trouble().is_none(), *rank)
        });
        let mut order: Vec<_> = ranks.zip(0_usize..).collect();
        order.sort_unstable();
        let mut turns = [0; 2];
        for ((is_last, rank), index) in &mut order {
            let of_desk = self.peers[*index].of_desk;
            turns[usize::from(of_desk)] += 1;
            (*is_last, *rank) = (*is_last && of_desk, turns[usize::from(of_desk)]);
        }
        order.sort_unstable();
        let mut kept: Vec<_> = order.into_iter().take(most).map(|(_, index)| index).collect();
        kept.sort_unstable();
        kept.into_iter().map(|index| &self.peers[index])
    }
}
