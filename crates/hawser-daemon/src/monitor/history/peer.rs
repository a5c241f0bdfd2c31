//! One peer: its connection's counters, its paths and its streams.

use std::collections::HashMap;

use hawser::Direction;
use hawser::stats::{PeerSnapshot, Rank, StreamSnapshot};
use hawser_proto::{Obstacle, Time};

use super::departed::Departed;
use super::path::PathHistory;
use super::stream::StreamHistory;
use super::{Totals, millis};
use crate::monitor::counters::{ConnectionCounts, Source};
use crate::monitor::status::{PeerStatus, StreamStatus};

pub struct PeerHistory {
    counts: ConnectionCounts,
    /// The messages missed in each direction, with those of streams since removed.
    pub missed: [u64; 2],
    paths: Vec<PathHistory>,
    streams: HashMap<(String, Time), StreamHistory>,
}

impl PeerHistory {
    pub fn new(peer: &PeerSnapshot) -> Self {
        Self {
            counts: ConnectionCounts::default(),
            missed: [0; 2],
            paths: peer.paths.iter().map(|name| PathHistory::new(name, peer.opened)).collect(),
            streams: HashMap::new(),
        }
    }

    /// Adds what is new in the snapshot to `totals`, and returns the peer's status.
    pub fn update(
        &mut self,
        now: Time,
        peer: &PeerSnapshot,
        departed: &Departed,
        totals: &mut Totals,
    ) -> PeerStatus {
        let connection = &peer.connection;
        let increase = ConnectionCounts::read(Source::Receiver(connection)).since(&self.counts);
        self.counts.add(&increase);
        totals.connections.add(&increase);

        let paths = self.paths.iter_mut().zip(&connection.paths).zip(&peer.uplinks);
        let paths = Vec::from_iter(
            paths.map(|((path, stats), uplink)| path.update(now, stats, uplink, &mut totals.paths)),
        );

        for stream in peer.closing.iter().chain(&peer.streams) {
            let missed = self.stream(stream).update(now, stream, totals);
            self.missed[stream.direction() as usize] += missed;
        }
        // A stream is left out of the alerts only if a main one would show the peer's outage in its place.
        let mains = || peer.streams.iter().filter(|it| it.rank == Rank::Main);
        let mut is_in_use = [false; 2];
        for main in mains() {
            let minute = self.stream(main).minute();
            is_in_use[main.direction() as usize] |= minute.sent > 0 || minute.arrived > 0;
        }
        let status = |stream: &StreamSnapshot| {
            let is_minor = match stream.rank {
                Rank::Main | Rank::UrgentClass => false,
                Rank::OtherClass => is_in_use[stream.direction() as usize],
                Rank::Minor => mains().next().is_some(),
            };
            self.stream(stream).status(
                now,
                stream,
                departed.before(peer, stream),
                peer,
                &paths,
                is_minor,
            )
        };
        let mut streams = Vec::from_iter(peer.streams.iter().map(status));
        streams.sort_by(StreamStatus::worst_first);

        PeerStatus {
            of_desk: peer.is_of_desk(),
            name: peer.name.clone(),
            id: peer.id.0,
            role: peer.role,
            link_up: connection.link_up,
            controller: peer.controller.clone(),
            standing_by: connection.standing_by,
            waits_for_take: connection
                .paths
                .iter()
                .any(|it| it.obstacle == Some(Obstacle::ControllerUnknown)),
            idle: connection.idle,
            clock_uncertainty_ms: connection.clock_uncertainty.map(millis),
            seconds: peer.seconds,
            incidents: peer.incidents,
            lost: self.missed[Direction::Receive as usize],
            sent_lost: self.missed[Direction::Send as usize],
            counts: self.counts,
            paths,
            streams,
        }
    }

    fn stream(&mut self, stream: &StreamSnapshot) -> &mut StreamHistory {
        let known = self.streams.entry((stream.name.clone(), stream.opened));
        known.or_insert_with(|| StreamHistory::new(stream.opened))
    }

    pub fn take_stream(&mut self, stream: &StreamSnapshot) -> Option<StreamHistory> {
        self.streams.remove(&(stream.name.clone(), stream.opened))
    }
}
