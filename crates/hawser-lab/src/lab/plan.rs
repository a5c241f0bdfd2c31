//! What a lab plays, and which host plays which part. Every host works this out for itself, from
//! the same command line, and so they agree without talking.

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use hawser_daemon::adapters::udp::frame;
use serde::{Deserialize, Serialize};

use hawser_sim::scenario::{Action, Change, End, Hop, Incident, Overrides, Process, Scenario};
use hawser_sim::time;

/// The longest message that fits, with a frame's header, in one UDP datagram.
const LONGEST_MESSAGE: usize = frame::MAX_DATAGRAM - frame::HEADER_LEN;

/// However little a busy connection sends, its reports and heartbeats cost about this many messages a second.
const LEAST_WORK: f64 = 600.0;

/// All that decides what a lab plays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The traffic, the paths and the faults.
    pub scenario: Scenario,
    /// The control centres, which share the streams in even blocks and never share a process.
    pub centres: usize,
    /// A fault that a scenario cannot express, since it knows nothing of centres.
    pub centre_restart: Option<CentreRestart>,
}

/// All of one centre's senders are killed together, and start afresh together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CentreRestart {
    /// Which centre, from zero.
    pub centre: usize,
    /// When they are killed.
    pub at_s: f64,
    /// How long they stay dead.
    pub for_s: f64,
}

/// What to change in a scenario, so that it fits the machines at hand.
#[derive(Clone, Copy, Debug, Default)]
pub struct Resize {
    /// The size of every main stream's full messages.
    pub bytes: Option<usize>,
    /// Every main stream's messages a second.
    pub pps: Option<f64>,
    /// The size of every pool. A fault that names a relay beyond it wraps round.
    pub relays: Option<usize>,
}

impl Resize {
    /// The changed scenario.
    pub fn apply(self, mut scenario: Scenario) -> Result<Scenario> {
        for group in &mut scenario.streams {
            group.traffic.bytes = self.bytes.unwrap_or(group.traffic.bytes);
            group.traffic.pps = self.pps.unwrap_or(group.traffic.pps);
        }
        if let Some(relays) = self.relays {
            scenario.paths.iter_mut().for_each(|path| path.relays = relays);
            for fault in &mut scenario.faults {
                if let Action::KillRelay { relay, .. } | Action::PauseRelay { relay, .. } =
                    &mut fault.action
                {
                    *relay %= relays.max(1);
                }
            }
        }
        Ok(scenario.with(Overrides::default())?)
    }
}

impl Plan {
    /// The scenario as it stands, with one centre.
    pub fn new(scenario: Scenario) -> Self {
        Self { scenario, centres: 1, centre_restart: None }
    }

    /// Checks that real processes can play it.
    pub(super) fn check(&self) -> Result<()> {
        let scenario = &self.scenario;
        let direct = scenario.paths.iter().any(|path| path.relays == 0).then_some("relays = 0");
        if let Some(key) = scenario.sim_only_key().or(direct) {
            bail!("only `hawser sim` can play a scenario with `{key}`");
        }
        let streams = scenario.stream_count();
        let mut all = (0..streams).flat_map(|main| scenario.streams_of(main));
        ensure!(
            all.all(|stream| scenario.stream(stream).traffic.bytes <= LONGEST_MESSAGE),
            "a gateway carries messages of at most {LONGEST_MESSAGE} bytes; lower `bytes`"
        );
        ensure!((1..=streams).contains(&self.centres), "--centres must be from 1 to {streams}");
        if let Some(CentreRestart { centre, at_s, for_s }) = self.centre_restart {
            ensure!(centre < self.centres, "there is no centre {centre}; they count from 0");
            ensure!(
                at_s >= 0.0 && for_s >= 0.0 && at_s + for_s < scenario.seconds,
                "the centre must be killed and restarted within the {} s of traffic",
                scenario.seconds
            );
            let hits_sender =
                |i: &Incident| matches!(i.process, Process::End { end: End::Sender, .. });
            ensure!(
                !scenario.incidents().iter().any(hits_sender),
                "a centre cannot be restarted in a scenario that also kills or pauses senders"
            );
        }
        Ok(())
    }

    /// Every kill, restart, pause and wake-up, in order.
    pub(super) fn incidents(&self) -> Vec<Incident> {
        let mut incidents = self.scenario.incidents();
        if let Some(CentreRestart { centre, at_s, for_s }) = self.centre_restart {
            for (at, change) in [(at_s, Change::Kill), (at_s + for_s, Change::Restart)] {
                incidents.extend(self.centre_streams(centre).map(|stream| {
                    let process = Process::End { stream, end: End::Sender };
                    Incident { at: time::seconds(at), process, change }
                }));
            }
            incidents.sort_by_key(|incident| incident.at);
        }
        incidents
    }

    /// The streams of one centre.
    pub(super) fn centre_streams(&self, centre: usize) -> Range<usize> {
        block(self.scenario.stream_count(), self.centres, centre)
    }

    /// Every relay, as its path and its place in the pool.
    pub(super) fn relays(&self) -> Vec<(usize, usize)> {
        let pools = self.scenario.paths.iter().enumerate();
        pools.flat_map(|(path, pool)| (0..pool.relays).map(move |relay| (path, relay))).collect()
    }

    /// The work of carrying the connections of these main streams, in messages a second.
    pub(super) fn work(&self, mains: impl IntoIterator<Item = usize>) -> f64 {
        let pps = |stream| self.scenario.stream(stream).traffic.pps;
        let connection = |main| self.scenario.streams_of(main).map(pps).sum::<f64>();
        mains.into_iter().map(|main| connection(main).max(LEAST_WORK)).sum()
    }
}

/// The part that one host of many plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Consoles, their senders and the near hops.
    Centre,
    /// Relays.
    Relay,
    /// The far hops, receivers, and the checkers of their streams.
    Crane,
}

impl Role {
    /// All of them, in the order of `role as usize`.
    pub const ALL: [Self; 3] = [Self::Centre, Self::Relay, Self::Crane];

    /// The role of the hosts that hold this end of a connection.
    pub(super) fn of(end: End) -> Self {
        match end {
            End::Sender => Self::Centre,
            End::Receiver => Self::Crane,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["centre", "relay", "crane"][*self as usize])
    }
}

/// The hosts of a lab that spans machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// When the traffic starts, in seconds since 1970.
    pub start: u64,
    /// The address and first port of each host, by role.
    pub hosts: [Vec<SocketAddr>; 3],
}

/// One host's role and index in a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The same for every host.
    pub cluster: Cluster,
    /// What this one does.
    pub role: Role,
    /// Its place among the hosts of its role.
    pub index: usize,
}

impl Cluster {
    /// The hosts that play `role`.
    pub fn hosts(&self, role: Role) -> &[SocketAddr] {
        &self.hosts[role as usize]
    }

    /// The streams, or the indices into [`Plan::relays`], that one host runs. With contiguous
    /// blocks, a crane's host talks to few centres, and a relay's host serves few paths.
    pub(super) fn share(&self, plan: &Plan, role: Role, index: usize) -> Range<usize> {
        let total = match role {
            Role::Relay => plan.relays().len(),
            Role::Centre | Role::Crane => plan.scenario.stream_count(),
        };
        block(total, self.hosts(role).len(), index)
    }

    /// The host of `role` that holds each stream, or each of [`Plan::relays`], and its place there.
    pub(super) fn holders(&self, plan: &Plan, role: Role) -> Vec<(usize, usize)> {
        let positions =
            |host| (0..self.share(plan, role, host).len()).map(move |position| (host, position));
        (0..self.hosts(role).len()).flat_map(positions).collect()
    }
}

impl Placement {
    /// Checks that the hosts can share `plan` out.
    pub(super) fn check(&self, plan: &Plan) -> Result<()> {
        let Self { cluster, role, index } = self;
        for role in Role::ALL {
            ensure!(!cluster.hosts(role).is_empty(), "name at least one {role} host");
            ensure!(cluster.hosts(role).iter().all(SocketAddr::is_ipv4), "hosts must be IPv4");
        }
        let count = cluster.hosts(*role).len();
        ensure!(*index < count, "there are {count} {role} hosts, so --index must be below that");
        ensure!(
            cluster.hosts(Role::Centre).len().is_multiple_of(plan.centres),
            "each of the {} centres needs the same number of hosts",
            plan.centres
        );
        // One proxy must hold all the streams of a bottleneck.
        for path in &plan.scenario.paths {
            let Some(radio) = &path.radio else { continue };
            let role = if radio.hop == Hop::Near { Role::Centre } else { Role::Crane };
            let first_stream = |host| cluster.share(plan, role, host).start;
            ensure!(
                (0..cluster.hosts(role).len())
                    .all(|host| first_stream(host) % radio.sharers() == 0),
                "the streams that share {}'s radio must be on one {role} host; give each host a \
                 multiple of {} streams",
                path.name,
                radio.sharers()
            );
        }
        Ok(())
    }

    /// This host's address and first port.
    pub(super) fn address(&self) -> SocketAddr {
        self.cluster.hosts(self.role)[self.index]
    }
}

/// Block `index`, when `total` things are cut into `parts` even blocks. The edges of a coarser cut
/// are also edges of any multiple of it.
pub(super) fn block(total: usize, parts: usize, index: usize) -> Range<usize> {
    total * index / parts..total * (index + 1) / parts
}
