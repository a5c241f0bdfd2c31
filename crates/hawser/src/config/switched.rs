//! The peers of a switchboard: at a host its cranes and desks, and at a desk its hosts. See `docs/desks.md`.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;

use hawser_proto::{Delivery, NOTE_DEADLINE, Policy, Priority, Redundancy, TimeDelta};
use serde::{Deserialize, Serialize};

use super::error::{ConfigError, Table};
use super::rtp::Rtp;
use super::settings::{Direction, PeerSettings, StreamSettings};

/// The streams of the notes between a host and a desk, from the host and from the desk.
const NOTES: [&str; 2] = ["switchboard.offers", "switchboard.answers"];
/// The stream in which a desk that drives directly gives its host a copy of all that the crane sends it.
const COPY: &str = "switchboard.copy";
/// The `silent_after` of a camera that goes to desks, unless its file gives one. An operator needs many frames a second.
const CAMERA_SILENCE: TimeDelta = TimeDelta::from_secs(2);

/// What a peer is to the switchboard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Switched {
    /// At a host: a crane, whose streams go to desks unless they have a gateway or a ring.
    Crane,
    /// At a host: a desk that may control cranes.
    Desk,
    /// At a host: a desk that may only watch.
    Watcher,
    /// At a desk: one of its hosts.
    Host,
}

impl Switched {
    /// Marks those of a peer's streams that are switched, and adds those for notes and for the copy.
    pub(super) fn apply(self, streams: &mut Vec<StreamSettings>, has_copy: bool) {
        for stream in streams.iter_mut().filter(|it| it.ring.is_none()) {
            let has_port = self == Self::Host && stream.two_way_entry().is_none();
            stream.switched = (has_port || stream.gateway.is_none()).then_some(self);
            let is_camera = stream.direction == Direction::Receive
                && stream.rtp.is_some_and(|it| it != Rtp::Control);
            if is_camera && matches!(stream.switched, Some(Self::Crane | Self::Host)) {
                stream.silent_after.get_or_insert(CAMERA_SILENCE);
            }
        }
        let offers = if self == Self::Host { Direction::Receive } else { Direction::Send };
        let shown = streams.iter().filter(|it| it.switched.is_some() && it.direction == offers);
        let copy = shown.map(|it| it.deadline).max().filter(|_| has_copy).map(|deadline| {
            let mut stream = StreamSettings::new(COPY, offers.reverse());
            (stream.deadline, stream.switched) = (deadline, Some(self));
            if stream.direction == Direction::Receive {
                stream.delivery = Delivery::Unordered;
            }
            stream
        });
        let notes = NOTES.into_iter().zip([offers, offers.reverse()]).map(|(name, direction)| {
            let mut stream = StreamSettings::new(name, direction);
            (stream.deadline, stream.switched) = (NOTE_DEADLINE, Some(self));
            match direction {
                Direction::Receive => stream.delivery = Delivery::Unordered,
                Direction::Send => {
                    stream.priority = Priority::High;
                    stream.redundancy =
                        Redundancy { policy: Some(Policy::Copies), ..stream.redundancy };
                }
            }
            stream
        });
        streams.extend(notes.filter(|_| self != Self::Crane).chain(copy));
    }
}

impl StreamSettings {
    /// At a desk: whether two hosts' streams of one name can use the same open port.
    pub fn has_same_port(&self, other: &Self) -> bool {
        let mut shared = self.clone();
        shared.share_port_of(other);
        shared == *self && self.direction == other.direction
    }

    /// At a desk: whether a reload to these streams moves or removes its port, and so takes the desk's crane away.
    pub fn loses_port(&self, wanted: &[Self]) -> bool {
        let place = |it: &Self| (it.direction, it.gateway.map(|it| it.address));
        self.gateway.is_some()
            && self.rtp != Some(Rtp::Control)
            && !wanted.iter().any(|it| it.name == self.name && place(it) == place(self))
    }

    /// For a stream from a desk to its crane: whether it has commands, and not RTCP or the desks' tunnel.
    pub fn carries_commands(&self) -> bool {
        self.is_passed_on() && self.rtp != Some(Rtp::Control) && self.desk_tunnel.is_none()
    }

    /// Takes the settings that belong to a desk's port, and not to one host's stream.
    fn share_port_of(&mut self, other: &Self) {
        (self.gateway, self.interface) = (other.gateway, other.interface.clone());
        (self.rtp, self.silent_after) = (other.rtp, other.silent_after);
        (self.tells_checked, self.splices) = (other.tells_checked, other.splices);
        self.desk_tunnel.clone_from(&other.desk_tunnel);
    }

    /// How its connection delivers. A host passes each message on as it comes, and the far end restores the order.
    pub(crate) fn delivery_here(&self) -> Delivery {
        let is_passed_on = self.switched.is_some_and(|it| it != Switched::Host);
        if is_passed_on { Delivery::Unordered } else { self.delivery }
    }

    /// Whether it is one of the two in which a host and a desk agree on an assignment.
    pub fn carries_notes(&self) -> bool {
        self.switched.is_some_and(|it| it != Switched::Crane) && NOTES.contains(&&*self.name)
    }

    /// Whether it brings a host what a desk gets of its crane directly.
    pub fn carries_copy(&self) -> bool {
        self.switched.is_some_and(|it| it != Switched::Crane) && self.name == COPY
    }

    /// Whether it passes a switchboard, and is an application's.
    fn is_passed_on(&self) -> bool {
        self.switched.is_some() && !self.carries_notes() && !self.carries_copy()
    }
}

impl crate::stats::PeerSnapshot {
    /// Whether the connection is between a desk and a host, and so no crane's.
    pub fn is_of_desk(&self) -> bool {
        NOTES.iter().all(|name| self.stream(name).is_some())
    }

    /// Whether it is that of a desk in its host's room. It has one path with no relay, and is not meant to survive a cut.
    pub fn is_of_desk_in_room(&self) -> bool {
        self.is_of_desk() && self.paths.len() == 1 && self.tokens_expire.is_none()
    }
}

impl PeerSettings {
    /// What it is to the switchboard, if any of its streams passes that.
    pub fn switched(&self) -> Option<Switched> {
        self.streams.iter().find_map(|it| it.switched)
    }

    pub(crate) fn is_desk_of_host(&self) -> bool {
        matches!(self.switched(), Some(Switched::Desk | Switched::Watcher))
    }

    /// The last 16 bits of its id. They are the [origin](hawser_proto::Epoch::origin) of the epochs in which a
    /// switchboard passes its messages on.
    pub fn number(&self) -> u16 {
        self.config.id.0 as u16
    }
}

/// Checks that the switched peers agree. Returns the file's threads, which at a desk is one.
pub(super) fn check_switched(
    peers: &[PeerSettings],
    threads: Option<NonZeroUsize>,
) -> Result<Option<NonZeroUsize>, ConfigError> {
    let switched = peers.iter().filter(|it| it.switched().is_some());
    let (hosts, others): (Vec<_>, Vec<_>) =
        switched.partition(|it| it.switched() == Some(Switched::Host));
    check_at_host(&others)?;
    check_at_desk(&hosts)?;
    match threads {
        _ if hosts.is_empty() => Ok(threads),
        None | Some(NonZeroUsize::MIN) => Ok(Some(NonZeroUsize::MIN)),
        Some(_) => Err(ConfigError::new("threads", "a desk has one; remove this")),
    }
}

/// A desk's file has each port at one host. Every host gets it here, so that no host's streams depend on another's.
pub(super) fn share_ports(peers: &mut [PeerSettings]) {
    let streams = peers.iter_mut().flat_map(|it| &mut it.streams);
    let (mut with, without): (Vec<_>, Vec<_>) = streams
        .filter(|it| it.switched == Some(Switched::Host))
        .partition(|it| it.gateway.is_some());
    // Only the desk's number, in the last bits, is the same in the ids of all its connections.
    let sent = with.iter_mut().filter(|it| it.direction == Direction::Send);
    sent.flat_map(|it| &mut it.gateway).for_each(|it| it.frame_id &= u32::from(u16::MAX));
    for stream in without {
        if let Some(port) = with.iter().find(|it| it.name == stream.name) {
            stream.share_port_of(port);
        }
    }
}

fn check_at_host(peers: &[&PeerSettings]) -> Result<(), ConfigError> {
    let mut numbers = HashMap::new();
    for peer in peers {
        let (table, number) = (Table::of_peer(&peer.name), peer.number());
        let other = numbers.insert((peer.switched() == Some(Switched::Crane), number), &*peer.name);
        if let Some(other) = other.or((number == u16::MAX).then_some("nobody")) {
            let problem =
                format!("its last 16 bits are its number, and {number} stands for {other}");
            return Err(table.error("id", problem + "; choose another"));
        }
        let mut passed_on = peer.streams.iter().filter(|it| it.is_passed_on());
        if let Some(stream) = passed_on.find(|it| it.delivery != Delivery::Ordered) {
            let message =
                "a switchboard passes messages on as they come; set this at the desk or the crane";
            return Err(stream.table(&table).error("delivery", message));
        }
    }
    Ok(())
}

/// Each stream has its gateway at exactly one host.
fn check_at_desk(hosts: &[&PeerSettings]) -> Result<(), ConfigError> {
    let all = hosts.iter().flat_map(|host| host.streams.iter().map(move |it| (host, it)));
    let all = all.filter(|(_, it)| it.ring.is_some() || (it.is_passed_on() && !it.is_of_tunnel()));
    let (with, without): (Vec<_>, Vec<_>) = all.partition(|it| it.1.gateway.is_some());
    let (mut names, mut ports) = (HashSet::new(), HashSet::new());
    for (host, stream) in with.into_iter().chain(without) {
        let (table, port) =
            (stream.table(&Table::of_peer(&host.name)), (&stream.name, stream.direction));
        let (key, message) = match stream.gateway {
            _ if stream.ring.is_some() => ("ring", "a desk has no rings; give a `gateway`"),
            Some(_) if names.insert(&stream.name) && ports.insert(port) => continue,
            Some(_) => {
                ("gateway", "another host's stream of this name has the desk's port; remove this")
            }
            None if ports.contains(&port) => continue,
            None => ("gateway", "missing; give the desk's port at one of its hosts"),
        };
        return Err(table.error(key, message));
    }
    Ok(())
}
