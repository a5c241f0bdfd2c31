//! Joins what several processes say of one peer.

use std::collections::HashMap;

use crate::diagnosis::Fault;
use crate::monitor::{EndpointStatus, PeerStatus, StreamStatus};

/// So many ids fit into a request's head.
const MOST_WANTED: usize = 1_000;

/// One crane or desk, at all the processes that list it.
pub struct Joined<'a> {
    /// The process whose figures are shown: the one that serves the peer, or else the one at which that is worst.
    pub pid: u32,
    pub peer: &'a PeerStatus,
    /// Whether that process is draining.
    pub is_draining: bool,
    /// The same peer at the other processes.
    others: Vec<&'a PeerStatus>,
}

/// Worst first. A desk has another id at each host, but for its number.
pub fn join<'a>(endpoints: &[(u32, &'a EndpointStatus)]) -> Vec<Joined<'a>> {
    let all = endpoints
        .iter()
        .flat_map(|&(pid, it)| it.peers.iter().map(move |peer| ((pid, it.draining), peer)));
    let mut all = Vec::from_iter(all);
    all.sort_by(|(_, one), (_, other)| one.worst_first(other));
    let (mut joined, mut places) = (Vec::<Joined>::new(), HashMap::new());
    let serves = |it: &PeerStatus| (!it.is_unused(), it.is_connected());
    for ((pid, is_draining), peer) in all {
        let id = if peer.of_desk { peer.id & u32::from(u16::MAX) } else { peer.id };
        let place = *places.entry((&peer.name, id, peer.role)).or_insert(joined.len());
        match joined.get_mut(place) {
            None => joined.push(Joined { pid, peer, is_draining, others: Vec::new() }),
            Some(known) if serves(peer) > serves(known.peer) => {
                (known.pid, known.is_draining) = (pid, is_draining);
                known.others.push(std::mem::replace(&mut known.peer, peer));
            }
            Some(known) => known.others.push(peer),
        }
    }
    joined
}

/// The cranes to ask for by id: a process lists only its worst, so a standby may list one that its controller leaves out.
pub fn wanted_ids(endpoints: &[(u32, &EndpointStatus)]) -> Vec<u32> {
    let joined = join(endpoints);
    let cranes = joined.iter().filter(|it| !it.peer.of_desk);
    // One that was asked for last time has both rows now, and is still wanted.
    let at_standbys = cranes.filter(|it| !it.peer.is_connected() || !it.others.is_empty());
    let may_lack =
        endpoints.len() > 1 && endpoints.iter().any(|it| it.1.peers.len() < it.1.connections);
    at_standbys.map(|it| it.peer.id).take(if may_lack { MOST_WANTED } else { 0 }).collect()
}

impl Joined<'_> {
    /// Its worst trouble, and the stream that has it. A former controller adds the misses that it remembers.
    pub fn worst(&self) -> Option<(&StreamStatus, Fault)> {
        let own = self.peer.streams.first().and_then(|it| Some((it, *it.troubles.first()?)));
        let missed = self.former().find(|it| it.troubles.contains(&Fault::DeadlineMissed));
        own.into_iter().chain(missed.map(|it| (it, Fault::DeadlineMissed))).min_by_key(|it| it.1)
    }

    pub fn miss_ratio(&self) -> f64 {
        self.peer.streams.iter().chain(self.former()).map(|it| it.miss_ratio).fold(0.0, f64::max)
    }

    /// Whether another host could not take it over.
    pub fn is_unheard_elsewhere(&self) -> bool {
        self.others.iter().any(|it| !it.link_up && !it.standing_by)
    }

    /// Its streams at the standbys that hear it. One that does not knows nothing of its misses.
    fn former(&self) -> impl Iterator<Item = &StreamStatus> {
        self.others.iter().filter(|it| it.standing_by).flat_map(|it| &it.streams)
    }
}
