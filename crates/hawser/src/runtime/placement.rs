//! How many threads an endpoint has, and which of them has each connection. Both follow the rates of the peers' paths.
//!
//! A connection is on its group's thread, where it shares trunks with its neighbours. Only a thread that would be crowded
//! gives some away. That is decided once, at the start, since a connection cannot move without losing messages.
//! `journal/decisions/placement.md` has the measurements.

use std::cmp::Reverse;
use std::num::NonZeroUsize;

use hawser_proto::Route;
use rustc_hash::FxHashMap;

use super::peer::{Key, key};
use super::pool::owner;
use crate::config::{ConfigError, EndpointSettings, PeerSettings, Switched};

/// By default there is one thread for this many streams, or for paths of so many bits a second if that makes more. A thread
/// has a fixed cost, and its batches grow with its load. Video that fills half of those paths then takes about a third of a core.
const STREAMS_PER_THREAD: usize = 64;
const RATE_PER_THREAD: u64 = 2_000_000_000;
/// With the quickest path cut, such video on paths of this rate takes half of what a thread can carry.
const HALF_CAPACITY: u64 = 2 * RATE_PER_THREAD;
/// A thread is *crowded* with more than that, if it also has this many times the mean.
const CROWDED_FROM: f64 = 1.25;

/// The thread of each connection.
pub(super) struct Placement {
    /// For each thread, the rate of its paths.
    loads: Vec<u64>,
    /// The connections that are not on their group's.
    away: FxHashMap<Key, usize>,
}

/// What decides a connection's thread.
#[derive(Clone, Copy)]
struct Weight {
    key: Key,
    streams: usize,
    rate: u64,
    is_tied: bool,
}

impl Placement {
    /// Without `threads`, the peers decide their number, up to that of the `cores`.
    pub fn new(peers: &[PeerSettings], threads: Option<NonZeroUsize>, cores: usize) -> Self {
        let weights = Vec::from_iter(peers.iter().map(Weight::of));
        let threads = threads.map_or_else(|| threads_for(&weights, cores), NonZeroUsize::get);
        Self::of_weights(weights, threads)
    }

    fn of_weights(mut weights: Vec<Weight>, threads: usize) -> Self {
        let (mut loads, mut away) = (vec![0_u64; threads], FxHashMap::default());
        for it in &weights {
            let load = &mut loads[owner(it.key.0.group(), threads)];
            *load = load.saturating_add(it.rate);
        }
        let mean = loads.iter().map(|&it| it as f64).sum::<f64>() / threads as f64;
        let most = HALF_CAPACITY.max((mean * CROWDED_FROM) as u64);
        weights.sort_by_key(|it| Reverse(it.rate));
        for &Weight { key, rate, .. } in weights.iter().filter(|it| !it.is_tied) {
            let home = owner(key.0.group(), threads);
            let idlest = (0..threads).min_by_key(|&it| loads[it]).unwrap_or(home);
            if loads[home] > most && loads[idlest].saturating_add(rate) < loads[home] {
                (loads[home], loads[idlest]) = (loads[home] - rate, loads[idlest] + rate);
                away.insert(key, idlest);
            }
        }
        Self { loads, away }
    }

    pub fn threads(&self) -> usize {
        self.loads.len()
    }

    pub fn thread_of(&self, key: Key) -> usize {
        self.away.get(&key).copied().unwrap_or_else(|| owner(key.0.group(), self.threads()))
    }

    /// Refuses settings that would need a connection to be on another thread than it has.
    pub fn check(&self, peer: &PeerSettings) -> Result<(), ConfigError> {
        if self.away.contains_key(&key(peer)) && Weight::of(peer).is_tied {
            let message = "it has left its group's crowded thread, and needs that one for a \
                listening path, a tunnel or a two-way stream; restart the endpoint";
            return Err(ConfigError::new(format!("peer[{}]", peer.name), message));
        }
        Ok(())
    }
}

impl Weight {
    fn of(peer: &PeerSettings) -> Self {
        let (paths, streams) = (&peer.config.paths, &peer.streams);
        // The kernel steers listeners and tunnels by the group. The others share state with their neighbours.
        let is_tied = paths.iter().any(|it| matches!(it.route, Route::Listen))
            || !peer.drive.is_empty()
            || streams.iter().any(|it| {
                it.tunnel_class.is_some()
                    || it.desk_tunnel.is_some()
                    || it.two_way_entry().is_some()
                    || it.switched == Some(Switched::Host)
            });
        let rate = paths.iter().map(|path| path.rate.0).fold(0, u64::saturating_add);
        Self { key: key(peer), streams: streams.len(), rate, is_tied }
    }
}

impl EndpointSettings {
    /// A warning if some thread gets more than half of what it can carry, on a host with so many `cores` if that is known.
    /// The rate of a peer's only path is mostly that of a local link, and says nothing of its traffic.
    #[doc(hidden)]
    pub fn capacity_warning(&self, cores: Option<usize>) -> Option<ConfigError> {
        let threads = self.threads.map(NonZeroUsize::get).into_iter().chain(cores).min()?;
        let all = self.peers.iter().filter(|it| it.config.paths.len() > 1).map(Weight::of);
        let weights = Vec::from_iter(all.filter(|it| it.rate <= HALF_CAPACITY / 4));
        let total = weights.iter().map(|it| it.rate).sum::<u64>();
        let needed = total.div_ceil(HALF_CAPACITY);
        (needed > threads as u64).then(|| {
            let message = format!(
                "the paths of {} peers have {:.1} Gbit/s for {threads} threads; video that fills half of \
                them takes over half of what those carry with the quickest path cut; give this host \
                {needed} threads and as many cores, or fewer peers; `hawser bench overload --real` \
                measures a thread",
                weights.len(),
                total as f64 / 1e9,
            );
            ConfigError::new("threads", message)
        })
    }
}

/// A connection never spans threads, so there are no more threads than peers.
fn threads_for(peers: &[Weight], cores: usize) -> usize {
    let streams: usize = peers.iter().map(|it| it.streams).sum();
    let rate = peers.iter().map(|it| it.rate).fold(0, u64::saturating_add);
    let wanted = streams.div_ceil(STREAMS_PER_THREAD).max(rate.div_ceil(RATE_PER_THREAD) as usize);
    wanted.min(peers.len()).clamp(1, cores)
}

#[cfg(test)]
mod tests {
    use hawser_proto::{ConnectionId, Role};

    use super::*;

    fn weights(streams: usize, mbits: impl IntoIterator<Item = u64>) -> Vec<Weight> {
        let weight = |(id, mbit): (u32, u64)| {
            let key = (ConnectionId(id), Role::Initiator);
            Weight { key, streams, rate: mbit * 1_000_000, is_tied: false }
        };
        (0..).zip(mbits).map(weight).collect()
    }

    #[test]
    fn threads_follow_the_streams_or_the_rates_up_to_the_peers_and_the_cores() {
        let of = |peers, streams, mbit| threads_for(&weights(streams, vec![mbit; peers]), 8);
        assert_eq!([of(0, 0, 0), of(16, 2, 115), of(64, 2, 115), of(250, 2, 115)], [1, 1, 4, 8]);
        assert_eq!([of(100, 2, 1), of(3, 1, 10_000), of(2, 100, 1)], [4, 3, 2]);
    }

    #[test]
    fn an_even_port_keeps_its_groups_together() {
        for (cranes, threads) in [(32, 4), (250, 8), (250, 3), (250, 1), (1_024, 16)] {
            let placement = Placement::of_weights(weights(2, vec![115; cranes]), threads);
            assert!(placement.away.is_empty(), "{cranes} on {threads}");
        }
    }

    #[test]
    fn busy_neighbours_each_get_another_thread_unless_they_are_tied() {
        let mut port = weights(2, [2_300; 4].into_iter().chain([115; 124]));
        let threads = |port: &[Weight], count| {
            let placement = Placement::of_weights(port.to_vec(), count);
            Vec::from_iter(port[..5].iter().map(|it| placement.thread_of(it.key)))
        };
        assert_eq!([threads(&port, 8), threads(&port, 4)], [[4, 5, 6, 7, 0], [1, 2, 3, 0, 0]]);
        port[0].is_tied = true;
        assert_eq!(threads(&port, 4), [0, 1, 2, 3, 0]);
    }
}
