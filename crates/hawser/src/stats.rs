//! Snapshots of what an endpoint has done since it started.

use std::net::IpAddr;
use std::ops::AddAssign;

pub use hawser_io::HostFault;
use hawser_proto::{ConnectionId, Priority, Role, Time, TimeDelta};
pub use hawser_proto::{
    ConnectionStats, Delays, DropReason, Drops, Obstacle, PathState, PathStats, RecvPathStats,
    RecvStats, SendPathStats, SendStats,
};

use crate::config::{Direction, PeerSettings, Prefix, StreamSettings};
pub use crate::recorder::{Period, Rank, ServiceSeconds};

/// An endpoint, whether library or gateway.
#[derive(Clone, Debug, Default)]
pub struct EndpointSnapshot {
    /// The datagrams of all its paths.
    pub datagrams: Datagrams,
    /// The messages that were dropped before they came to a stream, as by a tunnel's full device.
    pub refused_without_stream: u64,
    /// The time for which the alarm `overloaded` has stood, summed over its threads.
    pub overloaded_for: hawser_proto::TimeDelta,
    /// Its peers, sorted by name.
    pub peers: Vec<PeerSnapshot>,
}

impl EndpointSnapshot {
    /// The peer of this name.
    pub fn peer(&self, name: &str) -> Option<&PeerSnapshot> {
        self.peers.iter().find(|peer| peer.name == name)
    }

    /// One stream of one peer.
    pub fn stream(&self, peer: &str, name: &str) -> Option<&StreamSnapshot> {
        self.peer(peer)?.stream(name)
    }
}

/// This end of the connection to one peer.
#[derive(Clone, Debug)]
pub struct PeerSnapshot {
    /// What this endpoint calls the peer.
    pub name: String,
    /// What both ends call the connection.
    pub id: ConnectionId,
    /// This end's role.
    pub role: Role,
    /// The interval between this end's packets while the connection is idle.
    pub keep_alive: TimeDelta,
    /// When it was started, and its counters with it.
    pub opened: Time,
    /// When the first of its tokens expires, in seconds since 1970.
    pub tokens_expire: Option<u64>,
    /// The name of the console that is in control, if the connection lists its consoles and one is.
    pub controller: Option<String>,
    /// Its time since it was opened, by quality.
    pub seconds: ServiceSeconds,
    /// Its incidents that are over.
    pub incidents: u64,
    /// The names of its paths, in the order of `connection.paths`.
    pub paths: Vec<String>,
    /// Where each of those paths leaves this host.
    pub uplinks: Vec<Uplink>,
    /// The protocol's figures.
    pub connection: ConnectionStats,
    /// Its streams, sorted by name.
    pub streams: Vec<StreamSnapshot>,
    /// Those that are closing. Another stream may have the name of one.
    pub closing: Vec<StreamSnapshot>,
}

/// The last counters of what has been removed from an endpoint. No later snapshot has it.
#[derive(Clone, Debug)]
pub enum Departure {
    /// A stream, of the peer that has this name and was [opened](PeerSnapshot::opened) at this time.
    Stream((String, Time), Box<StreamSnapshot>),
    /// A peer, with any streams that it still had.
    Peer(Box<PeerSnapshot>),
}

impl PeerSnapshot {
    /// The stream of this name.
    pub fn stream(&self, name: &str) -> Option<&StreamSnapshot> {
        self.streams.iter().find(|stream| stream.name == name)
    }
}

/// Where a path leaves this host, as the kernel routes it now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Uplink {
    /// The outgoing interface, if that is known.
    pub interface: Option<String>,
    /// The source address, before any NAT, if that is known.
    pub source: Option<IpAddr>,
    /// The source port, or zero if the path has no socket.
    pub(crate) port: u16,
    /// What is wrong with the host. Unusual networks can work in spite of some faults, so look at
    /// this when the path does not work.
    pub fault: Option<HostFault>,
    /// Another path of the peer leaves by the same interface, and the settings do not say that this is
    /// meant. One cut would take both.
    pub is_shared: bool,
}

/// This end of one stream.
#[derive(Clone, Debug)]
pub struct StreamSnapshot {
    /// What both ends call it.
    pub name: String,
    /// When it was started, and its counters with it.
    pub opened: Time,
    /// What has become of its time and its messages since then.
    pub life: Period,
    /// Whether a message could get through now.
    pub can_carry: bool,
    /// How much it says about its connection.
    pub rank: Rank,
    /// A send stream's priority. A receive stream has the default.
    pub priority: Priority,
    /// Its deadline, and its connection's claims about clocks.
    pub clock: ClockSettings,
    /// The protocol's figures.
    pub protocol: ProtocolStats,
    /// What went wrong between the protocol and the application.
    pub failures: Failures,
}

impl StreamSnapshot {
    /// Whether this end sends or receives it.
    pub fn direction(&self) -> Direction {
        match self.protocol {
            ProtocolStats::Sender(_) => Direction::Send,
            ProtocolStats::Receiver(_) => Direction::Receive,
        }
    }
}

/// The settings that a stream's delays are to be judged by.
#[derive(Clone, Copy, Debug)]
pub struct ClockSettings {
    /// This end's deadline.
    pub deadline: TimeDelta,
    /// Whether at least two paths claim a minimum delay against the stream's direction, so that one
    /// remains after a cut.
    pub has_min_delays: bool,
    /// This end's `clock_error`, which is zero with `same_host`.
    pub clock_error: Option<TimeDelta>,
}

impl ClockSettings {
    pub(crate) fn of(peer: &PeerSettings, stream: &StreamSettings) -> Self {
        let back = peer.min_delays(stream.direction.reverse());
        Self {
            deadline: stream.deadline,
            has_min_delays: back.filter(|&delay| delay > TimeDelta::ZERO).count() > 1,
            clock_error: peer.config.clock_error,
        }
    }
}

/// The protocol's figures for one end of a stream.
#[derive(Clone, Debug)]
pub enum ProtocolStats {
    /// It sends.
    Sender(SendStats),
    /// It receives.
    Receiver(RecvStats),
}

/// Messages that failed between the protocol and the application.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Failures {
    /// A sender would not take them, and they got no numbers.
    pub refused: u64,
    /// They became numbered losses: a gateway's socket overflowed or could not send, or the
    /// application did not read them in time. A receiver's own figures count them as delivered.
    pub lost: u64,
    /// They were handed over, and then reported late.
    pub late: u64,
    /// Those of them that a gateway or a tunnel named only because the clock bound was corrected or not confirmed.
    pub unproven: u64,
    /// A gateway sent them to a port of this host at which nothing listens.
    pub unreachable: u64,
    /// Packets that the tunnel did not take, because the peer may not send from their source address.
    pub not_allowed: u64,
    /// The source address of the last of those, if there was one in the last few seconds.
    pub last_not_allowed: Option<Prefix>,
    /// No failures, but what excuses some: how many of a tunnel's packets, sent or delivered, were of TCP transfers.
    /// A transfer speeds up until packets are dropped, and sends those again.
    pub transfer_packets: u64,
    /// Those of them that this end shed.
    pub transfer_packets_shed: u64,
    /// Why a receiver's latest messages have not reached the application, if ICMP says so.
    pub icmp_error: Option<hawser_io::IcmpError>,
    /// While that lasts: when the last error came that did not show which message it was about.
    pub icmp_error_at: Option<Time>,
    /// It is a desk's, and leads to no crane, so it is meant to refuse its messages. Or it is a host's, and has commands
    /// for a crane that no desk drives.
    pub is_unassigned: bool,
    /// Its connection is between a desk and a host, and the desk has no crane of that host's. Or it is a crane's, and
    /// its messages go by the crane's other connection, because a desk drives directly. Or it is a direct driver's, and
    /// the crane has no such stream.
    pub is_unused: bool,
    /// It is a crane's at a host, and a desk that has this crane gets nothing of it, from any host.
    pub unserved: Option<Unserved>,
    /// A gateway or a host has had no message for its stream's `silent_after`.
    pub is_silent: bool,
    /// The latest gap of the drive that it carries, as the desk has had that.
    pub gap: Option<Gap>,
    /// Apart from such gaps, for how long the drive's other end has lacked its messages. A miss counts as one message's time.
    pub lacked: TimeDelta,
    /// It is a host's, so its messages may reach their desk by another host.
    pub is_passed_on: bool,
    /// It is a host's, and its desk has a crane from another.
    pub has_moved: bool,
}

/// A time in which a desk's applications were owed messages, and got none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// When the last one before it was handed over.
    pub since: Time,
    /// When the next was. There is none while it lasts.
    pub until: Option<Time>,
}

/// The kind of desk that gets nothing of its crane. The worse comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unserved {
    /// One that may only watch, such as a recorder. The crane can still be driven.
    Watcher,
    /// One that may control cranes.
    Desk,
}

/// What became of the datagrams on the paths.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Datagrams {
    /// Read from a socket.
    pub received: u64,
    /// Given to the kernel.
    pub sent: u64,
    /// Not taken by the kernel, for want of room or of a route.
    pub unsent: u64,
    /// Dropped from a full socket or queue, or unopened by an overloaded endpoint. The kernel counts
    /// a coalesced run as one.
    pub overflowed: u64,
    /// The destinations that now get their datagrams one by one, because their route refuses GSO.
    pub routes_without_gso: usize,
    refused: [u64; DropReason::ALL.len()],
}

impl Datagrams {
    /// How many were refused for each reason.
    pub fn refused(&self) -> impl Iterator<Item = (DropReason, u64)> {
        DropReason::ALL.into_iter().zip(self.refused)
    }

    /// Counts a datagram as dropped if `outcome` is an error.
    pub fn note_outcome(&mut self, outcome: Result<(), DropReason>) {
        if let Err(reason) = outcome {
            self.refused[reason as usize] += 1;
        }
    }

    /// Adds what the protocol has dropped.
    pub fn add_drops(&mut self, drops: &Drops) {
        self.overflowed += drops.overflowed;
        drops.refused().for_each(|(reason, count)| self.refused[reason as usize] += count);
    }

    /// Counts datagrams that were offered to the kernel, of which it did not take `dropped`.
    pub fn note_sent(&mut self, offered: usize, dropped: usize) {
        self.sent += (offered - dropped) as u64;
        self.unsent += dropped as u64;
    }
}

impl AddAssign for Datagrams {
    fn add_assign(&mut self, other: Self) {
        self.received += other.received;
        self.sent += other.sent;
        self.unsent += other.unsent;
        self.overflowed += other.overflowed;
        self.routes_without_gso += other.routes_without_gso;
        self.refused.iter_mut().zip(other.refused).for_each(|(sum, count)| *sum += count);
    }
}
