//! How a process is doing: what `/status` serves and `hawser status --json` prints.
//!
//! A *recent* figure is of the last five to ten seconds.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use hawser::config::text;
use hawser_proto::{Delays, Role};
use serde::{Deserialize, Serialize};

use super::counters::{Messages, PathCounts, RelayCounts};
use crate::diagnosis::{Diagnosis, Fault};

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Hawser's version.
    pub version: String,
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
    /// Where the ends reach it.
    pub listen: SocketAddr,
    /// Whether it is asking its streams to move.
    pub draining: bool,
    /// The streams that it carries.
    pub active_streams: usize,
    /// Those that only keep it as a standby.
    pub standby_streams: usize,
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

/// An endpoint. All but `streams` covers every stream, and the counters also those since removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EndpointStatus {
    /// How many streams send.
    pub senders: usize,
    /// How many streams receive.
    pub receivers: usize,
    /// How many streams have each trouble.
    pub troubles: BTreeMap<Fault, usize>,
    /// What is wrong, and what to do.
    #[serde(default, rename = "advice")]
    pub diagnoses: Vec<Diagnosis>,
    /// What became of their messages.
    pub messages: Messages,
    /// How old the delivered ones were. Only the metrics show it whole.
    #[serde(skip)]
    pub delays: Delays,
    /// The greatest of the receivers' clock uncertainties.
    pub clock_uncertainty_ms: Option<f64>,
    /// When the first token expires, in seconds since 1970.
    pub tokens_expire: Option<u64>,
    /// The paths of the same role and name, taken together.
    pub paths: Vec<PathSummary>,
    /// As many streams as were asked for, worst first.
    pub streams: Vec<StreamStatus>,
}

/// One end of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamStatus {
    /// What this endpoint calls it.
    pub name: String,
    /// What both ends call it.
    pub id: u32,
    /// Which end this is.
    #[serde(with = "text")]
    pub role: Role,
    /// The live epoch.
    pub epoch: Option<String>,
    /// Its faults from [`Fault::OF_STREAMS`], worst first.
    pub troubles: Vec<Fault>,
    /// What became of its messages.
    pub messages: Messages,
    /// Recent messages each second.
    pub messages_per_s: f64,
    /// The share of the last minute's messages that this end knows to have missed the deadline.
    pub miss_ratio: f64,
    /// Receiver: an age that 99% of recent messages were within, to the histogram's resolution.
    pub delay_p99_ms: Option<f64>,
    /// Receiver: how far the bound on a message's age may be above its true age.
    pub clock_uncertainty_ms: Option<f64>,
    /// In the order of the configuration.
    pub paths: Vec<PathStatus>,
}

/// One path of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathStatus {
    /// What this endpoint calls it.
    pub name: String,
    /// How it is doing.
    pub state: PathState,
    /// Sender: the relay or peer in use.
    pub next_hop: Option<SocketAddr>,
    /// What went over it.
    #[serde(flatten)]
    pub figures: PathFigures,
}

/// The paths of one role and name. Counts and rates are sums, and the other figures are means.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathSummary {
    /// What this endpoint calls them.
    pub name: String,
    /// Which end of their streams this is.
    #[serde(with = "text")]
    pub role: Role,
    /// How many are in each state. Streams that are down say nothing of a path, and are left out.
    pub states: BTreeMap<PathState, usize>,
    /// What went over them.
    #[serde(flatten)]
    pub figures: PathFigures,
}

/// How a path is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum PathState {
    /// It delivers.
    Working,
    /// Nothing arrives from the other end on it. A sender still uses it, but the other paths also
    /// protect its traffic.
    Silent,
    /// Sender: it has been silent or too slow for long, and carries only probes.
    GivenUp,
    /// Receiver: its relay sent false equations, and its recoded datagrams are ignored.
    Quarantined,
}

/// What went over a path. A figure is absent when there is nothing to base it on.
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

impl PathState {
    /// Every one.
    pub const ALL: [Self; 4] = [Self::Working, Self::Silent, Self::GivenUp, Self::Quarantined];

    /// Its name in the metrics and in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Working => "working",
            Self::Silent => "silent",
            Self::GivenUp => "given_up",
            Self::Quarantined => "quarantined",
        }
    }
}

impl Status {
    /// Whether it should be given traffic: a relay that is not draining, or an endpoint with a
    /// stream that is up.
    pub fn is_ready(&self) -> bool {
        match &self.service {
            Service::Relay(relay) => !relay.draining,
            Service::Endpoint(endpoint) => {
                endpoint.troubled(Fault::Down) < endpoint.senders + endpoint.receivers
            }
        }
    }

    /// A copy that lists at most so many streams.
    pub(super) fn with_worst(&self, most: usize) -> Self {
        let mut status = self.clone();
        if let Service::Endpoint(endpoint) = &mut status.service {
            endpoint.keep_worst(most);
        }
        status
    }
}

impl StreamStatus {
    /// Orders streams by their worst trouble, and then by their misses.
    pub fn worst_first(&self, other: &Self) -> Ordering {
        let worst = |it: &Self| (it.troubles.is_empty(), it.troubles.first().copied());
        worst(self).cmp(&worst(other)).then(other.miss_ratio.total_cmp(&self.miss_ratio))
    }
}

impl EndpointStatus {
    /// How many streams have this trouble.
    pub fn troubled(&self, trouble: Fault) -> usize {
        self.troubles.get(&trouble).copied().unwrap_or(0)
    }

    /// Keeps `most` streams, selected round-robin by fault, so that a common fault cannot hide a
    /// rare one. Streams with no fault come last.
    pub(super) fn keep_worst(&mut self, most: usize) {
        let kinds = self.streams.chunk_by(|a, b| a.troubles.first() == b.troubles.first());
        let ranks = kinds.flat_map(|kind| kind.iter().enumerate());
        let ranks = ranks.map(|(rank, stream)| (stream.troubles.is_empty(), rank));
        let mut order: Vec<_> = ranks.zip(0_usize..).collect();
        order.sort_unstable();
        let mut kept: Vec<_> = order.into_iter().take(most).map(|(_, index)| index).collect();
        kept.sort_unstable();
        self.streams = kept.into_iter().map(|index| self.streams[index].clone()).collect();
    }
}
