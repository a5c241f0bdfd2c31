//! A scenario's paths and their hops.

use std::fmt;

use hawser_proto::ConnectionId;
use serde::{Deserialize, Serialize};

use super::{Action, End, Radio, Scenario, is_default};
use crate::time::{self, Nanos};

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

/// Which hop of a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hop {
    /// Between the sender and the relay.
    Near,
    /// Between the relay and the receiver.
    #[default]
    Far,
}

impl Hop {
    /// Both, in the order of `hop as usize`.
    pub const BOTH: [Self; 2] = [Self::Near, Self::Far];

    /// The hop between `end` and the relays.
    pub fn beside(end: End) -> Self {
        Self::BOTH[end as usize]
    }
}

impl fmt::Display for Hop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["near", "far"][*self as usize])
    }
}

/// Which way along a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Towards the receiver.
    #[default]
    Forward,
    /// Towards the sender.
    Back,
}

impl Direction {
    /// Both, in the order of `direction as usize`.
    pub const BOTH: [Self; 2] = [Self::Forward, Self::Back];

    /// The other direction.
    pub fn reversed(self) -> Self {
        Self::BOTH[1 - self as usize]
    }
}

/// What a file says of a hop, or what a `degrade` changes in one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HopKeys {
    /// One way. A path's own hops must have it.
    pub delay_ms: Option<f64>,
    /// The other direction's delay, if it differs.
    pub back_delay_ms: Option<f64>,
    /// This hop's own rate, in place of the path's.
    pub rate_mbit: Option<f64>,
    /// The most uniform extra delay.
    pub jitter_ms: Option<f64>,
    /// Datagrams may pass one another.
    pub reorder: Option<bool>,
    /// The long-run share lost.
    pub loss: Option<f64>,
    /// Losses come as outages of this mean length.
    pub burst_ms: Option<f64>,
    /// Losses come as runs of this mean length.
    pub burst_packets: Option<f64>,
    /// How the lengths of bursts vary.
    pub burst_shape: Option<BurstShape>,
    /// A stream's hops with the same number here, and the same losses, have their outages together.
    pub fade_group: Option<u32>,
    /// The streams that share a process at this hop's end share its queue, rate and losses too.
    pub shared: Option<bool>,
    /// The share sent twice.
    pub duplicate: Option<f64>,
    /// The share with one bit flipped.
    pub corrupt: Option<f64>,
    /// Longer datagrams are dropped, and the transport is not told: an MTU black hole.
    pub real_mtu: Option<u16>,
}

/// How the lengths of bursts vary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BurstShape {
    /// Exponentially or geometrically.
    #[default]
    Random,
    /// Not at all.
    Fixed,
}

impl HopKeys {
    /// This hop with the values that `set` gives. One kind of burst displaces the other.
    pub fn degraded(self, set: &Self) -> Self {
        let bursts = if set.burst_ms.or(set.burst_packets).is_some() { set } else { &self };
        Self {
            delay_ms: set.delay_ms.or(self.delay_ms),
            back_delay_ms: set.back_delay_ms.or(self.back_delay_ms),
            rate_mbit: set.rate_mbit.or(self.rate_mbit),
            jitter_ms: set.jitter_ms.or(self.jitter_ms),
            reorder: set.reorder.or(self.reorder),
            loss: set.loss.or(self.loss),
            burst_ms: bursts.burst_ms,
            burst_packets: bursts.burst_packets,
            burst_shape: set.burst_shape.or(self.burst_shape),
            fade_group: set.fade_group.or(self.fade_group),
            shared: self.shared,
            duplicate: set.duplicate.or(self.duplicate),
            corrupt: set.corrupt.or(self.corrupt),
            real_mtu: set.real_mtu.or(self.real_mtu),
        }
    }

    /// The delay one way, without jitter.
    pub fn delay(&self, direction: Direction) -> Nanos {
        let back = self.back_delay_ms.filter(|_| direction == Direction::Back);
        time::millis(back.or(self.delay_ms).unwrap_or(0.0))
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

    /// The least delay from end to end that a path ever has, degrades included.
    pub fn least_delay(&self, path: usize, direction: Direction) -> Nanos {
        Hop::BOTH.into_iter().map(|hop| self.least_hop_delay(path, hop, direction)).sum()
    }

    /// The same for one of its hops.
    pub fn least_hop_delay(&self, path: usize, hop: Hop, direction: Direction) -> Nanos {
        let usual = self.paths[path].hop(hop);
        let degraded = self.hop_faults(path, hop).filter_map(|fault| match &fault.action {
            Action::Degrade { set, .. } => Some(usual.degraded(set).delay(direction)),
            _ => None,
        });
        degraded.fold(usual.delay(direction), Nanos::min)
    }
}
