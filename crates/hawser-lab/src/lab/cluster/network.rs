//! One host's view of the other hosts: which ones it probes, and the delays that it derives.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use hawser_io::{Options, Socket, now, wall_offset};

use super::probe::{Peer, Prober, Probes};
use crate::lab::layout::anywhere;
use crate::lab::plan::{Placement, Plan, Role};
use hawser_sim::scenario::StreamRef;
use hawser_sim::time::{Nanos, SECOND};

/// One host's view of the real network.
#[derive(Debug)]
pub struct Network {
    /// The cluster's start time, on this host's monotonic clock.
    pub origin: Nanos,
    placement: Placement,
    /// An end's host probes every relay's host, and the hosts that send it a stream.
    peers: Vec<Peer>,
    /// The role and index of each.
    names: Vec<(Role, usize)>,
    /// The host of each relay, by path.
    relay_hosts: Vec<Vec<usize>>,
    /// The role and index of the sending host of each stream that is received here.
    senders: BTreeMap<StreamRef, (Role, usize)>,
}

impl Network {
    /// The view from `placement`, which receives the streams `sinks`.
    pub fn new(plan: &Plan, placement: &Placement, sinks: &[StreamRef]) -> Result<Self> {
        let cluster = &placement.cluster;
        let origin = cluster.start.saturating_mul(SECOND).checked_sub_signed(wall_offset());
        let origin = origin.filter(|&origin| origin > now());
        let origin = origin.context("the start time has passed; give a later --start")?;

        let hosts = |role| cluster.holders(plan, role).into_iter().map(|(host, _)| host);
        let mut relay_hosts = vec![Vec::new(); plan.scenario.paths.len()];
        let mut names = BTreeSet::new();
        for ((path, _), host) in plan.relays().into_iter().zip(hosts(Role::Relay)) {
            relay_hosts[path].push(host);
            names.extend((placement.role != Role::Relay).then_some((Role::Relay, host)));
        }
        let holders = Role::ALL.map(|role| Vec::from_iter(hosts(role)));
        let senders = BTreeMap::from_iter(sinks.iter().map(|&stream| {
            let role = Role::of(plan.scenario.stream(stream).source());
            (stream, (role, holders[role as usize][stream.main]))
        }));
        names.extend(senders.values());
        let names = Vec::from_iter(names);
        let peers =
            names.iter().map(|&(role, host)| Peer::new(cluster.hosts(role)[host])).collect();
        Ok(Self { origin, placement: placement.clone(), peers, names, relay_hosts, senders })
    }

    /// Opens this host's first port, for probes.
    pub fn prober(&self, plan: &Plan) -> Result<Prober<'_>> {
        let address = anywhere(self.placement.address().port());
        let socket = Socket::bind(address, &Options::default())
            .with_context(|| format!("cannot open {address} for probes"))?;
        let (run, length) = (self.placement.cluster.start, plan.scenario.traffic_end());
        Ok(Prober::new(socket, &self.peers, run, self.origin, length))
    }

    /// The host that sends `stream`, which is received here.
    pub fn sender_of(&self, stream: StreamRef) -> &Peer {
        let (role, host) = self.senders[&stream];
        self.peer(role, host).expect("a host probes those that send to it")
    }

    /// What to take out of the emulated delay to each relay, by path.
    ///
    /// An RTT does not show how it is split between the directions. Subtracting too much would make
    /// a path faster than its configured `min_delay`. So this subtracts 40% of the lowest RTT,
    /// which is safe unless one direction takes over 1.5 times as long as the other.
    pub fn discounts(&self) -> Vec<Vec<Nanos>> {
        let discount = |&host| {
            let round_trip = self.peer(Role::Relay, host).and_then(Peer::least_round_trip);
            round_trip.map_or(0, |round_trip| round_trip * 2 / 5)
        };
        self.relay_hosts.iter().map(|pool| pool.iter().map(discount).collect()).collect()
    }

    /// Puts the peers' names to what the [`prober`](Self::prober) found.
    pub fn label(&self, probes: Vec<Probes>) -> Vec<(Role, usize, Probes)> {
        self.names.iter().zip(probes).map(|(&(role, host), probes)| (role, host, probes)).collect()
    }

    fn peer(&self, role: Role, host: usize) -> Option<&Peer> {
        self.names
            .iter()
            .position(|&name| name == (role, host))
            .map(|position| &self.peers[position])
    }
}
