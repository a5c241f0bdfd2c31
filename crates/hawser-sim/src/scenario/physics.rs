//! What a scenario's paths can physically do, whatever the transport is.

use super::{
    Action, BurstShape, Direction, End, Fault, Group, Hop, HopKeys, OWN_GENERATION, Path, Priority,
    Scenario, StreamRef, TrafficKeys,
};
use crate::time::{self, Nanos};

/// The port's radios lose so many packets in a row.
pub(crate) const PORT_BURST: f64 = 20.0;

/// How much room a path has, as a share of an [ample](TrafficKeys::needed_mbit) rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room(f64);

impl Room {
    pub(crate) const AMPLE: Self = Self(1.0);
    /// For messages of 1,200 bytes this is twice the stream's own rate, which the port's 5G has.
    pub(crate) const ENOUGH: Self = Self(0.48);
}

impl TrafficKeys {
    /// The mean size of a message, or a little more.
    pub(crate) fn mean_bytes(&self) -> f64 {
        let bytes = self.bytes as f64;
        if self.min_bytes.is_some() { bytes / (bytes + 3.0).ln() * 1.2 } else { bytes }
    }

    /// The rate at which a path carries one stream three times over, and sends its longest message
    /// or its largest frame in a tenth of the deadline. Or a share of that, with the same rate for control packets.
    pub(crate) fn needed_mbit(&self, deadline_ms: f64, room: Room) -> f64 {
        let frames = self.cameras.zip(self.fps).map(|(cameras, fps)| cameras as f64 * fps);
        let bunch = frames.map_or(1.0, |frames| (1.5 * self.pps / frames).max(1.0));
        let steady = 3.0 * self.pps * on_the_wire(self.mean_bytes());
        0.5 + room.0 * steady.max(bunch * on_the_wire(self.bytes as f64) / (deadline_ms / 1e4))
    }
}

/// The megabits that a message of so many bytes takes on the wire, or a little more.
fn on_the_wire(bytes: f64) -> f64 {
    (bytes * 1.25 + 150.0) * 8e-6
}

impl Group {
    /// The rate that is [needed](TrafficKeys::needed_mbit) for the streams of one connection that go
    /// in `direction` with at least this `priority`. Any of them may wait behind another, so the
    /// shortest deadline counts for all. A stream of lower priority can be one message ahead of them.
    pub(crate) fn needed_mbit(
        &self,
        (direction, priority): (Direction, Priority),
        deadline_ms: f64,
        room: Room,
    ) -> f64 {
        let specs = self.specs(deadline_ms).filter(|spec| spec.direction == direction);
        let urgent = specs.clone().filter(|spec| spec.priority <= priority);
        let shortest_ms = urgent.clone().map(|spec| spec.deadline_ms).fold(f64::MAX, f64::min);
        let ahead =
            specs.filter(|spec| spec.priority > priority).map(|spec| spec.traffic.bytes).max();
        let ahead = ahead.map_or(0.0, |bytes| on_the_wire(bytes as f64) / (shortest_ms / 1e4));
        room.0 * ahead + urgent.map(|spec| spec.traffic.needed_mbit(shortest_ms, room)).sum::<f64>()
    }
}

impl HopKeys {
    /// The delay one way, with the worst jitter.
    pub(crate) fn longest_delay(&self, direction: Direction) -> Nanos {
        self.delay(direction) + time::millis(self.jitter_ms.unwrap_or(0.0))
    }

    /// The round trip, with the worst jitter.
    pub(crate) fn longest_round_trip(&self) -> Nanos {
        Direction::BOTH.map(|direction| self.longest_delay(direction)).iter().sum()
    }

    /// Whether its losses are no worse than those of the port's radios.
    pub(crate) fn loses_like_the_port(&self) -> bool {
        let longest_run =
            if self.burst_shape == Some(BurstShape::Fixed) { PORT_BURST } else { 2.0 };
        self.spoiled_share() <= 0.05
            && self.burst_ms.is_none_or(|ms| ms <= 10.0)
            && self.burst_packets.is_none_or(|run| run <= longest_run)
    }

    /// The share of datagrams that is lost or corrupted.
    pub(crate) fn spoiled_share(&self) -> f64 {
        (self.loss.unwrap_or(0.0) + self.corrupt.unwrap_or(0.0)).min(1.0)
    }
}

impl Path {
    /// The round trip from end to end, with the worst jitter.
    pub(crate) fn longest_round_trip(&self) -> Nanos {
        self.near.longest_round_trip() + self.far.longest_round_trip()
    }

    /// Whether a rival at `end` can use this path. Only one host can have a listener's address.
    pub(crate) fn is_open_to_rival(&self, end: End, cut: &[String]) -> bool {
        !cut.contains(&self.name) && self.listener() != Some(end)
    }
}

impl Scenario {
    /// The `min_delay` that the transport is told.
    pub(crate) fn claimed_delay(&self, path: usize, direction: Direction) -> Nanos {
        let keys = &self.paths[path];
        let unless_stated = if keys.unknown_delay { 0 } else { self.least_delay(path, direction) };
        let back = keys.min_delay_back_ms.filter(|_| direction == Direction::Back);
        back.or(keys.min_delay_ms).map_or(unless_stated, time::millis)
    }

    /// Whether `path` is fast enough to carry `stream` by itself while it has no fault. Its losses
    /// are not considered.
    ///
    /// It must have the [needed](Group::needed_mbit) rate and the MTU that the transport is told. The
    /// age that a receiver can prove is the round trip less the claimed return delay
    /// (`docs/clocks.md`). That must leave 3 ms for timers, and 30% of the deadline for sending.
    pub(crate) fn is_fast_enough(&self, stream: StreamRef, path: usize, room: Room) -> bool {
        let (keys, spec) = (&self.paths[path], self.stream(stream));
        let claimed = self.claimed_delay(path, spec.direction.reversed());
        let age_ms = time::as_millis(keys.longest_round_trip() - claimed);
        let is_wide =
            |hop| self.rate(stream.main, path, hop) >= self.needed_mbit(stream, room) * 1e6;
        age_ms + 3.0 <= 0.7 * spec.deadline_ms
            && keys.radio.is_none()
            && Hop::BOTH.into_iter().all(|hop| is_wide(hop) && keys.hop(hop).real_mtu.is_none())
    }

    /// The rate that `stream` [needs](Group::needed_mbit), with those that it may wait behind.
    pub(crate) fn needed_mbit(&self, stream: StreamRef, room: Room) -> f64 {
        let spec = self.stream(stream);
        self.group(stream.main).needed_mbit((spec.direction, spec.priority), self.deadline_ms, room)
    }

    /// Whether no fault strikes `path`, but for replays and forgeries.
    pub(crate) fn is_spared(&self, path: &Path) -> bool {
        self.faults.iter().all(|Fault { action, .. }| {
            action.path() != Some(&path.name)
                || matches!(action, Action::Replay { .. } | Action::Garbage { .. })
        })
    }

    /// When each rival of `stream`'s receiver starts that may take the stream over.
    pub(crate) fn receiver_handovers(&self, stream: usize) -> Vec<Nanos> {
        let takes_over = |fault: &&Fault| {
            matches!(fault.action, Action::Rival { end: End::Receiver, stream: named, generation, .. }
                if named == stream && generation > OWN_GENERATION)
        };
        self.faults.iter().filter(takes_over).map(|fault| time::seconds(fault.at_s)).collect()
    }

    /// Whether every rival end of `stream` can use `path`.
    pub(crate) fn rivals_reach(&self, stream: usize, path: usize) -> bool {
        let path = &self.paths[path];
        self.faults.iter().all(|fault| match &fault.action {
            Action::Rival { end, stream: named, cut, .. } if *named == stream => {
                path.is_open_to_rival(*end, cut)
            }
            _ => true,
        })
    }

    /// How long after its end `fault` can still delay datagrams. A hop keeps their order, so they
    /// wait behind those that met a longer delay, that were queued at another rate, or that a lying
    /// relay added.
    pub(crate) fn drain_time(&self, fault: &Fault) -> Nanos {
        let Some(index) = fault.action.path().and_then(|path| self.path_index(path)) else {
            return 0;
        };
        let path = &self.paths[index];
        let (hop, set) = match &fault.action {
            Action::Degrade { hop, set, .. } => (hop, set),
            Action::Lie { .. } => return time::millis(path.queue_ms),
            _ => return 0,
        };
        let rates = self.hop_faults(index, *hop).filter_map(|fault| match fault.action {
            Action::Degrade { set, .. } => set.rate_mbit,
            _ => None,
        });
        // A full queue and one datagram, in kilobits, leave at the hop's usual rate.
        let backlog = |mbit| path.queue_ms * mbit + f64::from(path.mtu) * 8e-3;
        let queue_ms = rates.map(|mbit| backlog(mbit) / path.hop_rate_mbit(*hop));
        let degraded = path.hop(*hop).degraded(set);
        let [forward, back] = Direction::BOTH.map(|direction| {
            degraded.longest_delay(direction).saturating_sub(path.hop(*hop).delay(direction))
        });
        forward.max(back) + time::millis(queue_ms.fold(0.0, f64::max))
    }
}
