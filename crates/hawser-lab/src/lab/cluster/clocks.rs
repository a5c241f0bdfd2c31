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
    /// The hosts that send a stream to this one, by their numbers. If stalls are recorded, they include those that may
    /// send one through its relays, since a stall is dated by the clock of a message's sender.
    peers: BTreeMap<usize, Peer>,
    /// The sending host of each stream that is received here, and that of its spare if it is another.
    senders: BTreeMap<StreamRef, (usize, Option<usize>)>,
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
        let sender = cluster.senders(plan);
        let senders = BTreeMap::from_iter(sinks.iter().map(|&stream| (stream, sender(stream))));
        let all_relays = plan.relays();
        let relays = placement.share(plan, Role::Relay).into_iter().map(|index| all_relays[index]);
        let relays = Vec::from_iter(relays.filter(|_| plan.stall_ms.is_some()));
        let relayed = (0..plan.scenario.stream_count())
            .filter(|&main| {
                relays.iter().any(|(path, relay)| plan.pool(main, *path).contains(relay))
            })
            .flat_map(|main| plan.scenario.streams_of(main));
        let peer = |host: usize| (host, Peer::new(cluster.hosts[host].address));
        let hosts = senders.values().copied().chain(relayed.map(sender));
        let peers =
            hosts.flat_map(|(first, spare)| spare.into_iter().chain([first])).map(peer).collect();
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

    /// The host that sends `stream`, which is received here, and that of its spare if it is another.
    pub fn senders_of(&self, stream: StreamRef) -> (&Peer, Option<&Peer>) {
        let (first, spare) = self.senders[&stream];
        (&self.peers[&first], spare.map(|spare| &self.peers[&spare]))
    }

    /// Puts the hosts' numbers to what the [`prober`](Self::prober) found.
    pub fn label(&self, probes: Vec<Probes>) -> BTreeMap<usize, Probes> {
        self.peers.keys().copied().zip(probes).collect()
    }
}
