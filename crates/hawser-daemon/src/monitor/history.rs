//! Turns an endpoint's snapshots into its status. It keeps totals that never decrease when a stream
//! is removed, and checkpoints from which each stream's recent rates are measured.

use std::collections::{BTreeMap, HashMap, VecDeque};

use hawser::stats::{ProtocolStats, StreamSnapshot};
use hawser_proto::{Delays, Role, Time, TimeDelta};

use super::counters::{Counts, Messages, PathCounts};
use super::status::{
    EndpointStatus, PathFigures, PathState, PathStatus, PathSummary, StreamStatus,
};
use crate::diagnosis::{Diagnosis, Fault};

/// The interval between checkpoints. Recent figures are measured from the second newest.
pub(super) const CHECKPOINT_EVERY: TimeDelta = TimeDelta::from_secs(5);
/// A miss is remembered for this many checkpoints. That is a minute, which is longer than any usual
/// scrape interval.
const MISS_CHECKPOINTS: usize = 12;
/// The share of messages that the promise allows to miss.
const ALLOWED_MISS: f64 = 0.001;
/// The most summaries of paths. A file may give every stream's paths names of their own.
const MOST_PATHS: usize = 32;
/// The summary that the rest go into. No path can have this name.
const OTHER_PATHS: &str = "(other)";

#[derive(Default)]
pub(super) struct History {
    streams: HashMap<String, StreamHistory>,
    messages: Messages,
    delays: Delays,
    paths: Vec<(Role, String, PathCounts)>,
}

/// One stream's counters and checkpoints.
struct StreamHistory {
    /// Distinguishes this stream from an earlier one of the same name.
    opened: Time,
    counts: Counts,
    recent: Recent<Counts>,
    /// The messages numbered and missed, at each of the last checkpoints.
    misses: VecDeque<(u64, u64)>,
    /// For each of its paths, the index of its summary in [`History::paths`].
    summaries: Vec<usize>,
}

/// The last two checkpoints of some counters.
pub(super) struct Recent<T>([(Time, T); 2]);

impl<T: Clone> Recent<T> {
    pub fn new(start: Time, zero: T) -> Self {
        Self([(start, zero.clone()), (start, zero)])
    }

    /// Makes a checkpoint if one is due, and returns whether it did.
    pub fn record(&mut self, now: Time, counts: &T) -> bool {
        let due = now >= self.0[1].0 + CHECKPOINT_EVERY;
        if due {
            self.0.swap(0, 1);
            self.0[1] = (now, counts.clone());
        }
        due
    }

    /// The checkpoint to measure from, and the seconds since it.
    pub fn baseline(&self, now: Time) -> (&T, f64) {
        (&self.0[0].1, (now - self.0[0].0).max(TimeDelta::from_millis(1)).as_secs_f64())
    }
}

impl History {
    /// Takes a snapshot of every stream, and returns the status.
    pub fn update(&mut self, now: Time, snapshots: &[StreamSnapshot]) -> EndpointStatus {
        let mut before = std::mem::take(&mut self.streams);
        let mut streams = Vec::with_capacity(snapshots.len());
        let mut members = Vec::new();
        for snapshot in snapshots {
            let known = before.remove(&snapshot.name).filter(|it| it.opened == snapshot.opened);
            let mut past = known.unwrap_or_else(|| self.open(snapshot));
            self.accumulate(now, snapshot, &mut past);
            streams.push(past.status(now, snapshot));
            members.push(past.summaries.clone());
            self.streams.insert(snapshot.name.clone(), past);
        }
        let paths = self.summarise(&streams, &members);
        // Stable, so that streams that are alike stay in the order of their names.
        streams.sort_by(StreamStatus::worst_first);
        let with_role = |role| streams.iter().filter(|stream| stream.role == role).count();
        EndpointStatus {
            senders: with_role(Role::Sender),
            receivers: with_role(Role::Receiver),
            troubles: count_each(streams.iter().flat_map(|stream| stream.troubles.iter().copied())),
            diagnoses: Diagnosis::of_streams(snapshots),
            messages: self.messages,
            delays: self.delays,
            clock_uncertainty_ms: streams
                .iter()
                .filter_map(|stream| stream.clock_uncertainty_ms)
                .reduce(f64::max),
            tokens_expire: snapshots.iter().filter_map(|stream| stream.tokens_expire).min(),
            paths,
            streams,
        }
    }

    fn open(&mut self, stream: &StreamSnapshot) -> StreamHistory {
        let zero = Counts::zero(stream.paths.len());
        StreamHistory {
            opened: stream.opened,
            recent: Recent::new(stream.opened, zero.clone()),
            counts: zero,
            misses: [(0, 0)].into(),
            summaries: stream.paths.iter().map(|name| self.summary(stream.role(), name)).collect(),
        }
    }

    fn summary(&mut self, role: Role, name: &str) -> usize {
        if let Some(index) = self.paths.iter().position(|it| it.0 == role && it.1 == name) {
            return index;
        }
        if self.paths.len() >= MOST_PATHS && name != OTHER_PATHS {
            return self.summary(role, OTHER_PATHS);
        }
        self.paths.push((role, name.to_owned(), PathCounts::default()));
        self.paths.len() - 1
    }

    fn accumulate(&mut self, now: Time, stream: &StreamSnapshot, past: &mut StreamHistory) {
        let increase = Counts::of(stream).since(&past.counts);
        self.messages.add(&increase.messages);
        self.delays.add(&increase.delays);
        for (&index, increase) in past.summaries.iter().zip(&increase.paths) {
            self.paths[index].2.add(increase);
        }
        past.counts.add(&increase);
        if past.recent.record(now, &past.counts) {
            let messages = &past.counts.messages;
            past.misses.push_back((messages.numbered(), messages.missed()));
            if past.misses.len() > MISS_CHECKPOINTS + 1 {
                past.misses.pop_front();
            }
        }
    }

    fn summarise(&self, streams: &[StreamStatus], members: &[Vec<usize>]) -> Vec<PathSummary> {
        let mut groups = vec![Vec::new(); self.paths.len()];
        for (stream, indices) in streams.iter().zip(members) {
            if !stream.troubles.contains(&Fault::Down) {
                indices
                    .iter()
                    .zip(&stream.paths)
                    .for_each(|(&index, path)| groups[index].push(path));
            }
        }
        let summary = |((role, name, counts), group): (&(Role, String, _), Vec<&PathStatus>)| {
            let mean = |figure: fn(&PathFigures) -> Option<f64>| {
                let values = || group.iter().filter_map(|path| figure(&path.figures));
                values().reduce(|a, b| a + b).map(|sum| sum / values().count() as f64)
            };
            PathSummary {
                name: name.clone(),
                role: *role,
                states: count_each(group.iter().map(|path| path.state)),
                figures: PathFigures {
                    counts: *counts,
                    bits_per_s: group.iter().fold(0.0, |sum, path| sum + path.figures.bits_per_s),
                    loss: mean(|path| path.loss),
                    burst: mean(|path| path.burst),
                    delay_ms: mean(|path| path.delay_ms),
                    useful_share: mean(|path| path.useful_share),
                    late_share: mean(|path| path.late_share),
                },
            }
        };
        self.paths.iter().zip(groups).map(summary).collect()
    }
}

impl StreamHistory {
    fn status(&self, now: Time, stream: &StreamSnapshot) -> StreamStatus {
        let (baseline, seconds) = self.recent.baseline(now);
        let (recent, messages) = (self.counts.since(baseline), self.counts.messages);
        let (numbered, missed) = self.misses[0];
        let miss_ratio = share(messages.missed() - missed, messages.numbered() - numbered);
        let miss_ratio = miss_ratio.unwrap_or(0.0).min(1.0);
        let paths = Vec::from_iter(recent.paths.iter().enumerate().map(|(index, recent)| {
            let mut path = path_status(stream, index, recent);
            path.figures.counts = self.counts.paths[index];
            path.figures.bits_per_s = (recent.bytes * 8) as f64 / seconds;
            path
        }));
        let (epoch, clock_uncertainty) = match &stream.protocol {
            ProtocolStats::Sender(stats) => (stats.epoch, None),
            ProtocolStats::Receiver(stats) => (stats.epoch, stats.clock_uncertainty),
        };
        StreamStatus {
            name: stream.name.clone(),
            id: stream.id.0,
            role: stream.role(),
            epoch: epoch.map(|epoch| epoch.to_string()),
            troubles: troubles(stream, &paths, miss_ratio),
            messages,
            messages_per_s: recent.messages.numbered() as f64 / seconds,
            miss_ratio,
            delay_p99_ms: recent.delays.quantile(0.99).map(millis),
            clock_uncertainty_ms: clock_uncertainty.map(millis),
            paths,
        }
    }
}

/// All but the counts and the rate. What was last known of a path that has stopped is not shown.
fn path_status(stream: &StreamSnapshot, index: usize, recent: &PathCounts) -> PathStatus {
    let mut figures = PathFigures::default();
    let (state, next_hop) = match &stream.protocol {
        ProtocolStats::Sender(stats) => {
            let path = &stats.paths[index];
            let state = match path.state {
                hawser_proto::PathState::Active => PathState::Working,
                hawser_proto::PathState::Suspect | hawser_proto::PathState::Probing => {
                    PathState::Silent
                }
                hawser_proto::PathState::Down => PathState::GivenUp,
            };
            if state == PathState::Working {
                figures.loss = Some(path.loss);
                figures.burst = (path.burst > 0.0).then_some(path.burst);
                figures.delay_ms = Some(millis(path.delay));
            }
            (state, path.next_hop)
        }
        ProtocolStats::Receiver(stats) => {
            let path = &stats.paths[index];
            if path.heard {
                figures.loss = share(recent.missing, recent.missing + recent.arrived);
                figures.burst = share(recent.missing, recent.bursts).filter(|&burst| burst > 0.0);
                figures.delay_ms = Some(millis(path.delay));
                figures.useful_share = share(recent.useful_repairs, recent.repairs);
                figures.late_share = share(recent.late_repairs, recent.repairs);
            }
            let state = match (path.heard, path.quarantined) {
                (_, true) => PathState::Quarantined,
                (true, false) => PathState::Working,
                (false, false) => PathState::Silent,
            };
            (state, None)
        }
    };
    PathStatus { name: stream.paths[index].clone(), state, next_hop, figures }
}

fn troubles(stream: &StreamSnapshot, paths: &[PathStatus], miss_ratio: f64) -> Vec<Fault> {
    let working = paths.iter().filter(|path| path.state == PathState::Working).count();
    let (up, survives_a_cut, clock_claim_dropped) = match &stream.protocol {
        ProtocolStats::Sender(stats) => {
            (stats.epoch.is_some() && working > 0, stats.survives_a_cut, false)
        }
        // Only the sender can tell whether two paths are enough. One path never is.
        ProtocolStats::Receiver(stats) => (stats.link_up, working > 1, stats.clock_claim_dropped),
    };
    let faults = [
        (Fault::Down, !up),
        (Fault::NoListener, stream.handover.no_listener),
        (Fault::DeadlineMissed, miss_ratio > ALLOWED_MISS),
        (Fault::Exposed, up && !survives_a_cut),
        (Fault::ClockClaim, clock_claim_dropped),
        (Fault::Degraded, up && working < paths.len()),
    ];
    faults.into_iter().filter_map(|(fault, present)| present.then_some(fault)).collect()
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
