//! One path of one peer, in both directions.

use hawser::Direction;
use hawser::stats::Uplink;
use hawser_proto::{PathStats, RecvPathStats, SendPathStats, Time};

use super::recent::Recent;
use super::summaries::PathSummaries;
use super::{millis, share};
use crate::monitor::counters::{PathCounts, Source};
use crate::monitor::status::{OneWay, PathFigures, PathState, PathStatus};

pub struct PathHistory {
    name: String,
    send: OneWayHistory,
    receive: OneWayHistory,
}

struct OneWayHistory {
    counts: PathCounts,
    recent: Recent<PathCounts>,
}

impl PathHistory {
    pub fn new(name: &str, opened: Time) -> Self {
        let zero = PathCounts::default();
        let one_way = || OneWayHistory { counts: zero, recent: Recent::new(opened, zero) };
        Self { name: name.to_owned(), send: one_way(), receive: one_way() }
    }

    /// Adds what is new in `stats` to `totals`, and returns the path's status.
    pub fn update(
        &mut self,
        now: Time,
        stats: &PathStats,
        uplink: &Uplink,
        totals: &mut PathSummaries,
    ) -> PathStatus {
        let sent = self.send.update(now, PathCounts::read(Source::Sender(&stats.send)));
        let received = self.receive.update(now, PathCounts::read(Source::Receiver(&stats.recv)));
        totals.add(&self.name, Direction::Send, &sent);
        totals.add(&self.name, Direction::Receive, &received);
        PathStatus {
            name: self.name.clone(),
            next_hop: stats.next_hop,
            interface: uplink.interface.clone(),
            source: uplink.source,
            shares_interface: uplink.is_shared,
            mtu: stats.send.mtu,
            uses_ecn: stats.send.uses_ecn,
            metered: stats.metered,
            send: self.send.sending(now, &stats.send),
            receive: self.receive.receiving(now, &stats.recv),
        }
    }
}

/// What was last known of a direction that has stopped working is not shown.
impl OneWayHistory {
    /// Takes the current counts, and returns their increase.
    fn update(&mut self, now: Time, current: PathCounts) -> PathCounts {
        let increase = current.since(&self.counts);
        self.counts.add(&increase);
        self.recent.record(now, &self.counts);
        increase
    }

    fn sending(&self, now: Time, stats: &SendPathStats) -> OneWay {
        let (state, (_, mut figures)) = (stats.state.into(), self.measure(now));
        if state == PathState::Active {
            figures.loss = Some(stats.loss);
            figures.burst = (stats.burst > 0.0).then_some(stats.burst);
            figures.delay_ms = Some(millis(stats.delay));
        }
        OneWay { state, figures }
    }

    fn receiving(&self, now: Time, stats: &RecvPathStats) -> OneWay {
        let (recent, mut figures) = self.measure(now);
        if stats.heard {
            figures.loss = share(recent.missing, recent.missing + recent.arrived);
            figures.burst = share(recent.missing, recent.bursts).filter(|&burst| burst > 0.0);
            figures.delay_ms = Some(millis(stats.delay));
            figures.useful_share = share(recent.useful_repairs, recent.repairs);
            figures.late_share = share(recent.late_repairs, recent.repairs);
        }
        let state = match (stats.heard, stats.quarantined) {
            (_, true) => PathState::Quarantined,
            (true, false) => PathState::Active,
            (false, false) => PathState::Down,
        };
        OneWay { state, figures }
    }

    /// The recent increase of the counts, and the figures that both directions have.
    fn measure(&self, now: Time) -> (PathCounts, PathFigures) {
        let (baseline, seconds) = self.recent.baseline(now);
        let recent = self.counts.since(baseline);
        let bits_per_s = (recent.bytes * 8) as f64 / seconds;
        (recent, PathFigures { counts: self.counts, bits_per_s, ..PathFigures::default() })
    }
}
