//! From an endpoint's snapshots to its status: totals that never fall though streams come and go,
//! and enough of the past to say how each stream has done lately.

use std::collections::{BTreeMap, HashMap, VecDeque};

use hawser_proto::{Delays, Role, Time, TimeDelta};

use super::counts::Counts;
use super::{
    Advice, EndpointStatus, Messages, PathCounts, PathFigures, PathState, PathStatus, PathSummary,
    StreamStatus, Trouble,
};
use hawser::stats::{ProtocolStats, StreamSnapshot};

/// How often a mark is made to measure from. Recent figures run from the last but one.
pub(super) const MARK_EVERY: TimeDelta = TimeDelta::from_secs(5);
/// The marks that a miss is remembered for: a minute, which is longer than any usual scrape takes
/// to come round.
const MISS_MARKS: usize = 12;
/// The share of messages that the promise allows to miss.
const ALLOWED_MISS: f64 = 0.001;
/// The most summaries of paths. A file may give every stream's paths names of their own.
const MOST_PATHS: usize = 32;
/// The summary that the rest go into. No path can have this name.
const OTHER_PATHS: &str = "(other)";

#[derive(Default)]
pub(super) struct Ledger {
    accounts: HashMap<String, Account>,
    messages: Messages,
    delays: Delays,
    paths: Vec<(Role, String, PathCounts)>,
}

/// One stream's past.
struct Account {
    /// Tells it from an earlier stream of the same name.
    opened: Time,
    counts: Counts,
    recent: Recent<Counts>,
    /// The messages numbered and missed by each of the last marks.
    misses: VecDeque<(u64, u64)>,
    /// The place of each of its paths among the ledger's.
    summaries: Vec<usize>,
}

/// The last two marks of some counters.
pub(super) struct Recent<T>([(Time, T); 2]);

impl<T: Clone> Recent<T> {
    pub fn new(start: Time, zero: T) -> Self {
        Self([(start, zero.clone()), (start, zero)])
    }

    /// Returns whether it was time for a mark.
    pub fn note(&mut self, now: Time, counts: &T) -> bool {
        let due = now >= self.0[1].0 + MARK_EVERY;
        if due {
            self.0.swap(0, 1);
            self.0[1] = (now, counts.clone());
        }
        due
    }

    /// The mark to measure from, and the seconds since it.
    pub fn baseline(&self, now: Time) -> (&T, f64) {
        (&self.0[0].1, (now - self.0[0].0).max(TimeDelta::from_millis(1)).as_secs_f64())
    }
}

impl Ledger {
    /// Takes in a snapshot of every stream, and tells how they are.
    pub fn update(&mut self, now: Time, snapshots: &[StreamSnapshot]) -> EndpointStatus {
        let mut before = std::mem::take(&mut self.accounts);
        let mut streams = Vec::with_capacity(snapshots.len());
        let mut members = Vec::new();
        for snapshot in snapshots {
            let known = before.remove(&snapshot.name).filter(|it| it.opened == snapshot.opened);
            let mut account = known.unwrap_or_else(|| self.open(snapshot));
            self.enter(now, snapshot, &mut account);
            streams.push(account.status(now, snapshot));
            members.push(account.summaries.clone());
            self.accounts.insert(snapshot.name.clone(), account);
        }
        let paths = self.summarise(&streams, &members);
        // Stable, so that streams that are alike stay in the order of their names.
        streams.sort_by(StreamStatus::worst_first);
        let with_role = |role| streams.iter().filter(|stream| stream.role == role).count();
        EndpointStatus {
            senders: with_role(Role::Sender),
            receivers: with_role(Role::Receiver),
            troubles: census(streams.iter().flat_map(|stream| stream.troubles.iter().copied())),
            advice: Advice::on(snapshots),
            messages: self.messages,
            delays: self.delays,
            clock_uncertainty_ms: streams
                .iter()
                .filter_map(|stream| stream.clock_uncertainty_ms)
                .reduce(f64::max),
            passes_expire: snapshots.iter().filter_map(|stream| stream.passes_expire).min(),
            paths,
            streams,
        }
    }

    fn open(&mut self, stream: &StreamSnapshot) -> Account {
        let zero = Counts::zero(stream.paths.len());
        Account {
            opened: stream.opened,
            recent: Recent::new(stream.opened, zero.clone()),
            counts: zero,
            misses: [(0, 0)].into(),
            summaries: stream.paths.iter().map(|name| self.summary(stream.role(), name)).collect(),
        }
    }

    fn summary(&mut self, role: Role, name: &str) -> usize {
        if let Some(place) = self.paths.iter().position(|it| it.0 == role && it.1 == name) {
            return place;
        }
        if self.paths.len() >= MOST_PATHS && name != OTHER_PATHS {
            return self.summary(role, OTHER_PATHS);
        }
        self.paths.push((role, name.to_owned(), PathCounts::default()));
        self.paths.len() - 1
    }

    fn enter(&mut self, now: Time, stream: &StreamSnapshot, account: &mut Account) {
        let growth = Counts::of(stream).since(&account.counts);
        self.messages.add(&growth.messages);
        self.delays.add(&growth.delays);
        for (&place, growth) in account.summaries.iter().zip(&growth.paths) {
            self.paths[place].2.add(growth);
        }
        account.counts.add(&growth);
        if account.recent.note(now, &account.counts) {
            let messages = &account.counts.messages;
            account.misses.push_back((messages.numbered(), messages.missed()));
            if account.misses.len() > MISS_MARKS + 1 {
                account.misses.pop_front();
            }
        }
    }

    fn summarise(&self, streams: &[StreamStatus], members: &[Vec<usize>]) -> Vec<PathSummary> {
        let mut groups = vec![Vec::new(); self.paths.len()];
        for (stream, places) in streams.iter().zip(members) {
            if !stream.troubles.contains(&Trouble::Down) {
                places
                    .iter()
                    .zip(&stream.paths)
                    .for_each(|(&place, path)| groups[place].push(path));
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
                states: census(group.iter().map(|path| path.state)),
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

impl Account {
    fn status(&self, now: Time, stream: &StreamSnapshot) -> StreamStatus {
        let (baseline, seconds) = self.recent.baseline(now);
        let (lately, messages) = (self.counts.since(baseline), self.counts.messages);
        let (numbered, missed) = self.misses[0];
        let miss_ratio = share(messages.missed() - missed, messages.numbered() - numbered);
        let miss_ratio = miss_ratio.unwrap_or(0.0).min(1.0);
        let paths = Vec::from_iter(lately.paths.iter().enumerate().map(|(place, lately)| {
            let mut path = path_status(stream, place, lately);
            path.figures.counts = self.counts.paths[place];
            path.figures.bits_per_s = (lately.bytes * 8) as f64 / seconds;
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
            troubles: troubles(&stream.protocol, &paths, miss_ratio),
            messages,
            messages_per_s: lately.messages.numbered() as f64 / seconds,
            miss_ratio,
            delay_p99_ms: lately.delays.quantile(0.99).map(millis),
            clock_uncertainty_ms: clock_uncertainty.map(millis),
            paths,
        }
    }
}

/// All but the counts and the rate. What was last known of a path that has stopped is not shown.
fn path_status(stream: &StreamSnapshot, place: usize, lately: &PathCounts) -> PathStatus {
    let mut figures = PathFigures::default();
    let (state, next_hop) = match &stream.protocol {
        ProtocolStats::Sender(stats) => {
            let path = &stats.paths[place];
            let state = match path.state {
                hawser_proto::PathState::Working => PathState::Working,
                hawser_proto::PathState::Silent => PathState::Silent,
                hawser_proto::PathState::GivenUp => PathState::GivenUp,
            };
            if state == PathState::Working {
                figures.loss = Some(path.loss);
                figures.burst = (path.burst > 0.0).then_some(path.burst);
                figures.delay_ms = Some(millis(path.delay));
            }
            (state, path.next_hop)
        }
        ProtocolStats::Receiver(stats) => {
            let path = &stats.paths[place];
            if path.heard {
                figures.loss = share(lately.missing, lately.missing + lately.arrived);
                figures.burst = share(lately.missing, lately.bursts).filter(|&burst| burst > 0.0);
                figures.delay_ms = Some(millis(path.delay));
                figures.useful_share = share(lately.useful_repairs, lately.repairs);
                figures.late_share = share(lately.late_repairs, lately.repairs);
            }
            let state = match (path.heard, path.shut_out) {
                (_, true) => PathState::ShutOut,
                (true, false) => PathState::Working,
                (false, false) => PathState::Silent,
            };
            (state, None)
        }
    };
    PathStatus { name: stream.paths[place].clone(), state, next_hop, figures }
}

fn troubles(stats: &ProtocolStats, paths: &[PathStatus], miss_ratio: f64) -> Vec<Trouble> {
    let working = paths.iter().filter(|path| path.state == PathState::Working).count();
    let (up, survives_a_cut, clock_claim_dropped) = match stats {
        ProtocolStats::Sender(stats) => {
            (stats.epoch.is_some() && working > 0, stats.survives_a_cut, false)
        }
        // Only the sender knows whether two paths would do. One never does.
        ProtocolStats::Receiver(stats) => (stats.link_up, working > 1, stats.clock_claim_dropped),
    };
    let has = |trouble: &Trouble| match trouble {
        Trouble::Down => !up,
        Trouble::DeadlineMissed => miss_ratio > ALLOWED_MISS,
        Trouble::Exposed => up && !survives_a_cut,
        Trouble::ClockClaim => clock_claim_dropped,
        Trouble::Degraded => up && working < paths.len(),
    };
    Trouble::ALL.into_iter().filter(has).collect()
}

fn census<T: Ord>(things: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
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
