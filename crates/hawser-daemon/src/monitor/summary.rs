//! What `/summary` serves: a process's part in the view of a whole port.
//!
//! A host's [`Status`] takes kilobytes for each crane and desk, and a port's hosts have 30,000 of those. This takes a line.

use hawser::Direction;
use serde::{Deserialize, Serialize};

use super::status::{PathState, PeerStatus, Service, Status, StreamStatus};
use crate::diagnosis::Fault;
use crate::switchboard::{DeskState, Minute, OwnCrane, Switchboard};

/// One host or desk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    /// Whether it is giving its cranes away.
    pub draining: bool,
    /// At a host: all its cranes, also those that it stands by for.
    pub cranes: Vec<CraneSummary>,
    /// At a host: the desks that have a crane. Only a known caller gets their operators.
    pub desks: Vec<DeskState>,
    /// At a desk: its crane, if it has one, and how that reaches it.
    pub own: Option<(OwnCrane, Health)>,
}

/// A crane, as one host sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CraneSummary {
    /// What the host calls it.
    pub name: String,
    /// Its number.
    pub id: u32,
    /// This host controls it, and hears it.
    pub connected: bool,
    /// See [`PeerStatus::standing_by`].
    pub standing_by: bool,
    /// See [`PeerStatus::waits_for_take`].
    pub waits_for_take: bool,
    /// See [`PeerStatus::controller`].
    pub controller: Option<String>,
    /// The desk that its own record has in control.
    pub driver: Option<String>,
    /// See [`PeerStatus::idle`].
    pub idle: bool,
    /// A standby has only the misses that it remembers.
    pub health: Health,
}

/// The worst of the streams between one end and a crane.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Health {
    /// Each stream's troubles that count for the alerts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub troubles: Vec<Trouble>,
    /// The greatest [`StreamStatus::miss_ratio`] of the main streams.
    pub miss_ratio: f64,
    /// The paths that do not work in both directions, while the peer is heard.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub paths_down: Vec<String>,
}

/// One trouble of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trouble {
    /// What it is.
    pub fault: Fault,
    /// The stream's name.
    pub stream: String,
    /// Whether the stream goes to the crane.
    pub is_sent: bool,
}

impl Summary {
    pub(super) fn new(status: &Status, draining: bool, board: Option<&Switchboard>) -> Self {
        let Service::Endpoint(endpoint) = &status.service else {
            return Self { draining, ..Self::default() };
        };
        let (mut desks, drivers, own) =
            board.map(|it| (it.desks(), it.controllers(), it.own_crane())).unwrap_or_default();
        let crane = |peer: &PeerStatus| CraneSummary {
            name: peer.name.clone(),
            id: peer.id,
            connected: peer.is_connected(),
            standing_by: peer.standing_by,
            waits_for_take: peer.waits_for_take,
            controller: peer.controller.clone(),
            driver: drivers.get(&peer.name).map(|it| it.name.clone()),
            idle: peer.idle,
            health: Health::of([peer]),
        };
        let cranes = endpoint.peers.iter().filter(|it| !it.of_desk && own.is_none());
        desks.retain(|it| it.crane.is_some());
        Self {
            draining,
            cranes: cranes.map(crane).collect(),
            desks,
            own: own.map(|(it, minutes)| (it, Health::of(&endpoint.peers).with_misses(&minutes))),
        }
    }
}

impl Health {
    /// A desk has several `peers`. Those that it has left add only the misses that they remember.
    fn of<'a>(peers: impl IntoIterator<Item = &'a PeerStatus>) -> Self {
        let mut health = Self::default();
        for peer in peers {
            let is_used = !peer.is_unused() && !peer.standing_by;
            let is_own = |it: &&StreamStatus| peer.of_desk && it.is_of_switchboard();
            peer.streams.iter().filter(|it| !is_own(it)).for_each(|it| health.add(it, is_used));
            let down = peer.paths.iter().filter(|it| {
                is_used && peer.link_up && it.send.state.max(it.receive.state) >= PathState::Down
            });
            health.paths_down.extend(down.map(|it| it.name.clone()));
        }
        health
    }

    /// A desk's streams outlast a change of cranes, so only its account knows what it has missed of this one.
    fn with_misses(mut self, minutes: &[Minute]) -> Self {
        self.troubles.retain(|it| it.fault != Fault::DeadlineMissed);
        let broken = minutes.iter().filter(|it| it.period.breaks_the_promise());
        self.troubles.extend(broken.map(|it| Trouble {
            fault: Fault::DeadlineMissed,
            stream: it.stream.clone(),
            is_sent: it.direction == Direction::Send,
        }));
        let miss_ratio = minutes.iter().map(|it| it.period.miss_ratio()).fold(0.0, f64::max);
        Self { miss_ratio, ..self }
    }

    fn add(&mut self, stream: &StreamStatus, is_used: bool) {
        let faults = stream.alerts().filter(|&it| is_used || it == Fault::DeadlineMissed);
        let is_sent = stream.direction == Direction::Send;
        self.troubles.extend(faults.map(|fault| Trouble {
            fault,
            stream: stream.name.clone(),
            is_sent,
        }));
        if !stream.minor {
            self.miss_ratio = self.miss_ratio.max(stream.miss_ratio);
        }
    }
}
