//! Counters and estimates for an application. Counters start with their peer or stream, and continue
//! across epochs. Later versions may add fields.

use std::time::Duration;

use hawser_io::HostFault;
use hawser_proto::{Epoch, Obstacle, PathState};

use super::TargetRate;
use crate::config::Direction;
use crate::stats::{PeerSnapshot, ProtocolStats, StreamSnapshot, Uplink};

/// The state of the connection to one peer.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct PeerStats {
    /// Whether a handshake is complete.
    pub connected: bool,
    /// The name of the console that is in control, if the connection lists its consoles and one is.
    pub controller: Option<String>,
    /// Whether this is a console that is not in control, and that the peer answers.
    pub standing_by: bool,
    /// Whether recent packets from the peer are arriving.
    pub link_up: bool,
    /// Whether what this end sends would still arrive in time if any one working path failed.
    pub survives_a_cut: bool,
    /// How much a message's [age](crate::Message::age) may be overestimated, once that is known.
    pub clock_uncertainty: Option<Duration>,
    /// Its paths, in the order of the configuration.
    pub paths: Vec<PathStats>,
    /// Its streams, sorted by name.
    pub streams: Vec<StreamStats>,
}

/// The state of one path.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct PathStats {
    /// What this endpoint calls it.
    pub name: String,
    /// Whether the peer is heard on it, and it delivers what this end sends in time.
    pub works: bool,
    /// Why it does not work, if this end can tell. `docs/monitoring.md` explains the names, such as
    /// `no_contact` and `interface_down`.
    pub obstacle: Option<&'static str>,
    /// The one-way delay from this end, as an upper limit.
    pub delay: Duration,
    /// The share of this end's recent packets that it lost, before FEC.
    pub loss: f64,
    /// What its congestion controller lets this end send, in bits per second.
    pub rate: u64,
    /// Bytes of every kind that this end has sent on it, with IP and UDP headers.
    pub bytes_sent: u64,
    /// The same for what has arrived.
    pub bytes_received: u64,
    /// Whether either end has said that its bytes cost money.
    pub metered: bool,
}

/// The counters of this end of one stream. Those of the other direction are zero.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct StreamStats {
    /// What both ends call it.
    pub name: String,
    /// Whether this end sends or receives it.
    pub direction: Direction,
    /// Its epoch, while it has one.
    pub epoch: Option<Epoch>,
    /// At a sender: messages that got a number.
    pub sent: u64,
    /// Those of them that were [shed](crate::Event::Shed).
    pub shed: u64,
    /// At a sender: sends that failed, and got no number.
    pub failed: u64,
    /// At a sender: the latest target rate of this epoch.
    pub target: Option<TargetRate>,
    /// At a receiver: messages that arrived in time.
    pub received: u64,
    /// At a receiver: packets that no path brought in time, and that FEC recovered.
    pub repaired: u64,
    /// Received messages that then became losses, because the application did not read them in time.
    pub expired: u64,
    /// Received messages that were reported as [late](crate::Event::Late).
    pub late: u64,
    /// At a receiver: messages that did not arrive in time.
    pub lost: u64,
}

impl PeerStats {
    pub(super) fn new(
        PeerSnapshot { paths, uplinks, connection, streams, controller, .. }: PeerSnapshot,
    ) -> Self {
        let paths = paths.into_iter().zip(&connection.paths).zip(uplinks);
        let is_exposed = |it: &StreamSnapshot| matches!(&it.protocol, ProtocolStats::Sender(it) if it.is_exposed);
        Self {
            connected: connection.connected,
            controller,
            standing_by: connection.standing_by,
            link_up: connection.link_up,
            survives_a_cut: connection.survives_a_cut && !streams.iter().any(is_exposed),
            clock_uncertainty: connection.clock_uncertainty.map(Duration::from),
            paths: paths.map(|((name, path), uplink)| PathStats::new(name, path, uplink)).collect(),
            streams: streams.into_iter().map(StreamStats::new).collect(),
        }
    }
}

impl PathStats {
    fn new(name: String, path: &hawser_proto::PathStats, uplink: Uplink) -> Self {
        let works = path.recv.heard && path.send.state == PathState::Active;
        let host_fault = uplink.fault.filter(|_| !works).map(HostFault::name);
        Self {
            name,
            works,
            obstacle: host_fault.or(path.obstacle.map(Obstacle::name)),
            delay: path.send.delay.into(),
            loss: path.send.loss,
            rate: path.send.rate.0,
            bytes_sent: path.send.bytes,
            bytes_received: path.recv.bytes,
            metered: path.metered,
        }
    }
}

impl StreamStats {
    fn new(stream: StreamSnapshot) -> Self {
        let direction = stream.direction();
        let (send, recv) = match stream.protocol {
            ProtocolStats::Sender(send) => (send, Default::default()),
            ProtocolStats::Receiver(recv) => (Default::default(), recv),
        };
        Self {
            name: stream.name,
            direction,
            epoch: send.epoch.or(recv.epoch),
            sent: send.sent,
            shed: send.shed,
            target: send.target.map(TargetRate::new),
            failed: stream.failures.refused,
            received: recv.received,
            repaired: recv.repaired,
            expired: stream.failures.lost,
            late: stream.failures.late,
            lost: recv.lost,
        }
    }
}
