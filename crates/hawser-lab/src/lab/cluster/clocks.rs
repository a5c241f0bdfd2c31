//! The clocks that one host needs to know: the common start, and those of the hosts that send to it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_io::{Options, Socket, now, wall_offset};

use super::placement::{Placement, Role};
use super::probe::{Peer, Prober, Probes};
use crate::lab::plan::Plan;
use crate::lab::sockets::anywhere;
use hawser_sim::scenario::StreamRef;
use hawser_sim::time::{Nanos, SECOND};

/// One host's knowledge of the others' clocks.
#[derive(Debug)]
pub struct Clocks<'a> {
    /// The cluster's start time, on this host's monotonic clock.
    pub origin: Nanos,
    placement: &'a Placement,
    /// The hosts that send a stream to this one, by their numbers.
    peers: BTreeMap<usize, Peer>,
    /// The sending host of each stream that is received here.
    senders: BTreeMap<StreamRef, usize>,
}

/// The time on this host's monotonic clock at which the wall clock shows `start` seconds.
pub fn origin(start: u64) -> Result<Nanos> {
    let origin = start.saturating_mul(SECOND).checked_sub_signed(wall_offset());
    let origin = origin.filter(|&origin| origin > now());
    origin.context("the start time has passed; give a later --start")
}

impl<'a> Clocks<'a> {
    /// The view from `placement`, which receives the streams `sinks`.
    pub fn new(plan: &Plan, placement: &'a Placement, sinks: &[StreamRef]) -> Result<Self> {
        let cluster = &placement.cluster;
        let holders = Role::ALL.map(|role| cluster.holders(plan, role));
        let senders = BTreeMap::from_iter(sinks.iter().map(|&stream| {
            let role = Role::of(plan.scenario.stream(stream).source());
            (stream, holders[role as usize][stream.main])
        }));
        let peer = |&host: &usize| (host, Peer::new(cluster.hosts[host].address));
        let peers = senders.values().map(peer).collect();
        Ok(Self { origin: origin(cluster.start)?, placement, peers, senders })
    }

    /// Opens this host's first port, for probes.
    pub fn prober(&self, plan: &Plan) -> Result<Prober<'_>> {
        let address = anywhere(self.placement.host().address.port());
        let socket = Socket::bind(address, &Options::default())
            .with_context(|| format!("cannot open {address} for probes"))?;
        let (run, length) = (self.placement.cluster.start, plan.scenario.traffic_end());
        Ok(Prober::new(socket, self.peers.values(), run, self.origin, length))
    }

    /// The host that sends `stream`, which is received here.
    pub fn sender_of(&self, stream: StreamRef) -> &Peer {
        &self.peers[&self.senders[&stream]]
    }

    /// Puts the hosts' numbers to what the [`prober`](Self::prober) found.
    pub fn label(&self, probes: Vec<Probes>) -> BTreeMap<usize, Probes> {
        self.peers.keys().copied().zip(probes).collect()
    }
}
