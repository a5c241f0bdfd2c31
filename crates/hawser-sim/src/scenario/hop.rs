//! The places on a path, and what a hop does to its datagrams.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::time::{self, Nanos};

/// Which end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// Where messages come from.
    Sender,
    /// Where they go.
    Receiver,
}

impl End {
    /// Both, in the order of `end as usize`.
    pub const BOTH: [Self; 2] = [Self::Sender, Self::Receiver];

    /// The other end.
    pub fn other(self) -> Self {
        Self::BOTH[1 - self as usize]
    }
}

impl fmt::Display for End {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["sender", "receiver"][*self as usize])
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
    /// A policer with a token bucket of this size keeps that rate, in place of a queue.
    pub bucket_bytes: Option<u32>,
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
            bucket_bytes: set.bucket_bytes.or(self.bucket_bytes),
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
