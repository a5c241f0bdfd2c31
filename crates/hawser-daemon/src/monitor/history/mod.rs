//! Turns an endpoint's snapshots into its status. It keeps totals that never decrease when a peer or
//! a stream is removed, and checkpoints from which recent rates are measured.
//!
//! Each counter has one owner: a path's belong to its peer, and a message's to its stream. So no
//! total counts anything twice. A name may pass to a successor, so each is known by its name and the time at
//! which it was opened. It is remembered until its [`Departure`] has brought its last counters.

mod departed;
mod path;
mod peer;
mod recent;
mod stream;
mod summaries;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};

use hawser::Direction;
use hawser::stats::{Departure, PeerSnapshot};
use hawser_proto::{Delays, Time, TimeDelta};

use super::counters::{ConnectionCounts, Messages};
use super::status::{EndpointStatus, PeerStatus, StreamSeconds};
use crate::diagnosis::Diagnosis;
use departed::Departed;
use peer::PeerHistory;
pub(super) use recent::{CHECKPOINT_EVERY, Recent};
use stream::StreamHistory;
use summaries::PathSummaries;

#[derive(Default)]
pub(super) struct History {
    peers: HashMap<(String, Time), PeerHistory>,
    departed: Departed,
    totals: Totals,
}

/// The sums over all peers and streams, including those that have been removed.
#[derive(Default)]
struct Totals {
    messages: Messages,
    seconds: StreamSeconds,
    delays: Delays,
    connections: ConnectionCounts,
    paths: PathSummaries,
}

impl History {
    /// Adds the last counters of a stream or a peer to the totals, and forgets it. No snapshot that has it
    /// may follow.
    pub fn depart(&mut self, now: Time, departure: Departure) {
        match departure {
            Departure::Stream(key, last) => {
                let mut peer = self.peers.get_mut(&key);
                let known = peer.as_mut().and_then(|peer| peer.take_stream(&last));
                let mut history = known.unwrap_or_else(|| StreamHistory::new(last.opened));
                let missed = history.update(now, &last, &mut self.totals);
                self.departed.add(&key.0, &last, history.minute());
                peer.into_iter().for_each(|peer| peer.missed[last.direction() as usize] += missed);
            }
            Departure::Peer(last) => {
                let known = self.peers.remove(&(last.name.clone(), last.opened));
                let mut history = known.unwrap_or_else(|| PeerHistory::new(&last));
                history.update(now, &last, &self.departed, &mut self.totals);
            }
        }
    }

    /// Takes a snapshot of every peer, and returns the status.
    pub fn update(&mut self, now: Time, snapshots: &[PeerSnapshot]) -> EndpointStatus {
        self.departed.forget_old(now);
        let mut peers = Vec::with_capacity(snapshots.len());
        for snapshot in snapshots {
            let known = self.peers.entry((snapshot.name.clone(), snapshot.opened));
            let history = known.or_insert_with(|| PeerHistory::new(snapshot));
            peers.push(history.update(now, snapshot, &self.departed, &mut self.totals));
        }
        // Stable, so that peers that are alike stay in the order of their names.
        peers.sort_by(PeerStatus::worst_first);
        let streams = || peers.iter().flat_map(|peer| &peer.streams);
        let count = |direction| streams().filter(|stream| stream.direction == direction).count();
        EndpointStatus {
            draining: false,
            overloaded_s: 0.0,
            connections: peers.len(),
            standing_by: peers.iter().filter(|peer| peer.standing_by).count(),
            desk_connections: peers.iter().filter(|peer| peer.of_desk).count(),
            senders: count(Direction::Send),
            receivers: count(Direction::Receive),
            troubles: count_each(streams().flat_map(|stream| stream.troubles.iter().copied())),
            alerts: count_each(streams().flat_map(|stream| stream.alerts())),
            diagnoses: Diagnosis::of_peers(snapshots),
            messages: self.totals.messages,
            seconds: self.totals.seconds,
            counts: self.totals.connections,
            delays: self.totals.delays,
            clock_uncertainty_ms: peers
                .iter()
                .filter_map(|peer| peer.clock_uncertainty_ms)
                .reduce(f64::max),
            tokens_expire: snapshots.iter().filter_map(|peer| peer.tokens_expire).min(),
            paths: self.totals.paths.summarise(&peers),
            peers,
        }
    }
}

fn count_each<T: Ord>(things: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    things.for_each(|thing| *counts.entry(thing).or_default() += 1);
    counts
}

fn share(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

fn millis(span: TimeDelta) -> f64 {
    span.as_micros() as f64 / 1e3
}
