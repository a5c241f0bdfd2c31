//! Traces the misses to their causes: a host, the network, a relay that was lost, or the transport.
//!
//! The verdict counts every miss. These figures only say where to look.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use crate::lab::cluster::placement::{Cluster, Role};
use crate::lab::plan::Plan;
use crate::lab::proxy::ProxyStats;
use crate::lab::record::{Record, StreamRecord, Tally};
use hawser_sim::scenario::Process;
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// A second counts as stalled if something was held up for longer than this. It is half of what the
/// slowest path of the port has to spare.
const SPOILING: Nanos = 10 * MILLI;
/// A host that stalls for this long has taken its relays away, as a fault would.
const PAUSE: Nanos = SECOND;

/// The main streams' messages, by what else happened to that stream in the second of their send.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Causes {
    /// A host that holds one of its ends or relays stalled.
    pub host_stalled: Part,
    /// No such host did, but bundles between two of them were late or lost.
    pub network_stalled: Part,
    /// Neither. This is the figure that leaves out the stalled seconds.
    pub no_stall: Part,
    /// The seconds of the run in which any stream was in one of the first two parts.
    pub stalled_seconds: usize,
    /// All seconds of the streams that lost none of their relays to a fault or with its host.
    pub kept_their_relays: Part,
}

/// Some seconds of some streams.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Part {
    /// The streams that have any.
    pub streams: usize,
    /// Their seconds, added up.
    pub stream_seconds: usize,
    /// The messages sent in them.
    pub sent: u64,
    /// Those that missed the deadline, and count in the shares.
    pub missed: u64,
    /// The greatest share that one stream missed in them.
    pub worst_stream_missed: f64,
}

/// Where everything ran. On one machine, every host is number 0.
struct Map<'a> {
    records: BTreeMap<usize, &'a Record>,
    /// The host of each stream's two ends.
    ends: [Vec<usize>; 2],
    /// The host of each relay, by path and place in the pool.
    relays: BTreeMap<(usize, usize), usize>,
}

impl Causes {
    /// `proxies` is the sum over the records.
    pub(super) fn new(
        plan: &Plan,
        cluster: Option<&Cluster>,
        records: &[Record],
        proxies: &ProxyStats,
    ) -> Self {
        let map = Map::new(plan, cluster, records);
        let lost_relays = map.lost_relays(plan);
        let (mut causes, mut stalled_seconds) = (Self::default(), BTreeSet::new());
        for (&stream, StreamRecord { seconds, .. }) in
            records.iter().flat_map(|record| &record.streams)
        {
            let used = proxies.relays_used.get(&stream).cloned().unwrap_or_default();
            let ends = map.ends.each_ref().map(|hosts| hosts[stream]);
            let relays = Vec::from_iter(used.iter().map(|relay| map.relays[relay]));
            let mut parts = [Vec::new(), Vec::new(), Vec::new()];
            for (second, &tally) in (0..).zip(seconds) {
                let host = ends.iter().chain(&relays).any(|&host| map.host_stalled(host, second));
                let to_relays = |&end| relays.iter().any(|&it| map.pair_stalled(end, it, second));
                let part = if host {
                    0
                } else if ends.iter().any(to_relays) {
                    1
                } else {
                    2
                };
                parts[part].push(tally);
                stalled_seconds.extend((part < 2).then_some(second));
            }
            causes.host_stalled.add(&parts[0]);
            causes.network_stalled.add(&parts[1]);
            causes.no_stall.add(&parts[2]);
            if used.is_disjoint(&lost_relays) {
                causes.kept_their_relays.add(seconds);
            }
        }
        Self { stalled_seconds: stalled_seconds.len(), ..causes }
    }
}

impl Part {
    /// Adds these seconds of one stream.
    fn add(&mut self, seconds: &[Tally]) {
        let total = Tally::sum(seconds);
        self.streams += usize::from(!seconds.is_empty());
        self.stream_seconds += seconds.len();
        self.sent += total.sent;
        self.missed += total.missed;
        self.worst_stream_missed = self.worst_stream_missed.max(total.missed_share());
    }
}

impl<'a> Map<'a> {
    fn new(plan: &Plan, cluster: Option<&Cluster>, records: &'a [Record]) -> Self {
        let holders = |role, count| cluster.map_or(vec![0; count], |it| it.holders(plan, role));
        let (streams, relays) = (plan.scenario.stream_count(), plan.relays());
        let relay_hosts = holders(Role::Relay, relays.len());
        Self {
            records: records.iter().map(|record| (record.host(), record)).collect(),
            ends: [Role::Centre, Role::Crane].map(|role| holders(role, streams)),
            relays: relays.into_iter().zip(relay_hosts).collect(),
        }
    }

    fn lost_relays(&self, plan: &Plan) -> BTreeSet<(usize, usize)> {
        let by_fault = plan.incidents().into_iter().filter_map(|incident| match incident.process {
            Process::Relay { path, relay } => Some((path, relay)),
            Process::End { .. } => None,
        });
        let lost = |host| self.records.get(host).is_none_or(|it| it.stalls.longest() >= PAUSE);
        let with_host = self.relays.iter().filter(|(_, host)| lost(*host));
        by_fault.chain(with_host.map(|(&relay, _)| relay)).collect()
    }

    fn host_stalled(&self, host: usize, second: u64) -> bool {
        self.records.get(&host).is_some_and(|record| record.stalls.at(second) > SPOILING)
    }

    /// In either direction.
    fn pair_stalled(&self, a: usize, b: usize, second: u64) -> bool {
        [(a, b), (b, a)].iter().any(|(from, to)| {
            let pair = self.records.get(to).and_then(|it| it.proxy_stats.tunnels.from.get(from));
            pair.is_some_and(|it| it.late.at(second) > SPOILING || it.lost.contains_key(&second))
        })
    }
}

impl fmt::Display for Causes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stalled = self.stalled_seconds;
        if stalled > 0 {
            writeln!(f, "  stalled seconds   {stalled}, for some stream or other")?;
            writeln!(f, "    a host stalled  {}", self.host_stalled)?;
            writeln!(f, "    the network did {}", self.network_stalled)?;
            writeln!(f, "    neither         {}", self.no_stall)?;
        }
        let parts = [self.host_stalled, self.network_stalled, self.no_stall];
        if self.kept_their_relays.sent < parts.iter().map(|part| part.sent).sum() {
            writeln!(f, "  kept their relays {}", self.kept_their_relays)?;
        }
        Ok(())
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { streams, stream_seconds, sent, missed, worst_stream_missed } = *self;
        let (share, worst) = (Tally { sent, missed }.missed_share(), worst_stream_missed * 100.0);
        write!(f, "{missed} missed ({:.4}%, worst stream {worst:.3}%)", share * 100.0)?;
        write!(f, " in {stream_seconds} seconds of {streams} streams")
    }
}
