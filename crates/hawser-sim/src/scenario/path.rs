//! A scenario's paths.

use hawser_proto::ConnectionId;
use serde::{Deserialize, Serialize};

use super::{Direction, End, Hop, HopKeys, Radio, Scenario, is_default};

/// One path: two hops, with a pool of relays between them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Path {
    /// For faults and reports.
    pub name: String,
    /// What one stream may send on each hop.
    pub rate_mbit: f64,
    /// The drop-tail queue in front of each hop's rate limit.
    #[serde(default = "default_queue_ms")]
    pub queue_ms: f64,
    /// A datagram that finds a longer queue than this there gets the ECN mark CE.
    pub mark_ms: Option<f64>,
    /// The largest datagram, with its headers.
    #[serde(default = "default_mtu")]
    pub mtu: u16,
    /// The same on a shared hop, if that has jumbo frames.
    pub shared_mtu: Option<u16>,
    /// The size of the pool. With none, what leaves one hop enters the other.
    #[serde(default = "default_relays")]
    pub relays: usize,
    /// With no relay, the receiver connects to the sender, and not the other way round.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sender_listens: bool,
    /// Its addresses are IPv6, so headers take 48 bytes in place of 28.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ipv6: bool,
    /// The operator does not tell the transport this path's least delay.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unknown_delay: bool,
    /// The operator tells it this delay for each direction, in place of the true least delay.
    pub min_delay_ms: Option<f64>,
    /// The same for the way back, if it differs.
    pub min_delay_back_ms: Option<f64>,
    /// The simulator tells the sender and the receiver these rates, in place of the true ones. It is no key of a file.
    #[serde(skip)]
    pub stated_mbit: Option<[f64; 2]>,
    /// The operator says that its bytes cost money.
    #[serde(default, skip_serializing_if = "is_default")]
    pub metered: bool,
    /// From the sender to the relay.
    pub near: HopKeys,
    /// From the relay to the receiver.
    pub far: HopKeys,
    /// A recorded or shared bottleneck on one of the hops.
    pub radio: Option<Radio>,
}

fn default_queue_ms() -> f64 {
    10.0
}

fn default_mtu() -> u16 {
    1500
}

fn default_relays() -> usize {
    1
}

impl Path {
    /// One of its hops.
    pub fn hop(&self, hop: Hop) -> &HopKeys {
        match hop {
            Hop::Near => &self.near,
            Hop::Far => &self.far,
        }
    }

    /// The radio that acts on this hop and direction, if any.
    pub fn radio_on(&self, hop: Hop, direction: Direction) -> Option<&Radio> {
        self.radio.as_ref().filter(|radio| (radio.hop, Direction::Forward) == (hop, direction))
    }

    /// A hop's rate while it is not degraded, before any `rate_times`.
    pub fn hop_rate_mbit(&self, hop: Hop) -> f64 {
        self.hop(hop).rate_mbit.unwrap_or(self.rate_mbit)
    }

    /// Whether the streams that share a process at the end of `hop` share the hop too.
    pub fn is_shared(&self, hop: Hop) -> bool {
        self.hop(hop).shared == Some(true)
    }

    /// The largest datagram on one of its hops, with its headers.
    pub fn hop_mtu(&self, hop: Hop) -> u16 {
        self.shared_mtu.filter(|_| self.is_shared(hop)).unwrap_or(self.mtu)
    }

    /// The end that listens, if the path has no relay.
    pub fn listener(&self) -> Option<End> {
        (self.relays == 0).then_some(if self.sender_listens { End::Sender } else { End::Receiver })
    }

    /// The bytes of IP and UDP header on each datagram.
    pub fn header_bytes(&self) -> usize {
        if self.ipv6 { 48 } else { 28 }
    }
}

impl Scenario {
    /// A hop's rate for `stream` while it is not degraded, in bits a second.
    pub fn rate(&self, stream: usize, path: usize, hop: Hop) -> f64 {
        self.paths[path].hop_rate_mbit(hop) * 1e6 * self.group(stream).rate_times.unwrap_or(1.0)
    }

    /// The id of a main stream's connection. Ids are consecutive where a hop is shared, so that its
    /// connections share trunks. Otherwise each is a group of its own, and chooses its relays by itself.
    pub fn connection_id(&self, stream: usize) -> ConnectionId {
        ConnectionId(stream as u32 * self.id_step())
    }

    /// The main stream of the connection with this id.
    pub fn stream_with_id(&self, id: ConnectionId) -> usize {
        (id.0 / self.id_step()) as usize
    }

    fn id_step(&self) -> u32 {
        if Hop::BOTH.into_iter().any(|hop| self.shares(hop)) {
            1
        } else {
            hawser_proto::Group::SIZE
        }
    }

    /// Whether `hop` of any path is shared.
    pub fn shares(&self, hop: Hop) -> bool {
        self.paths.iter().any(|path| path.is_shared(hop))
    }
}
