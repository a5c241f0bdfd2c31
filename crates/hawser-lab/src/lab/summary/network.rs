//! The real network between a lab's hosts, as the bundles and the probes found it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::lab::cluster::bare::Bundles;
use crate::lab::cluster::placement::{Cluster, Role};
use crate::lab::cluster::probe::Probes;
use crate::lab::cluster::tunnel::{PairStalls, TunnelStats};
use crate::lab::record::Record;
use crate::lab::stalls::STALL;
use hawser_sim::report::Report;
use hawser_sim::time::{Nanos, SECOND, as_millis};

/// Hosts that are further apart than this may stop before their peers have done.
const MOST_SKEW: Nanos = SECOND;

/// See the module.
#[derive(Clone, Debug, Serialize)]
pub struct NetworkSummary {
    /// How many hosts played each role.
    pub hosts: BTreeMap<Role, usize>,
    /// Those that left no record. They count in none of the figures.
    pub missing_hosts: Vec<String>,
    /// The bundles of all hosts, those that stayed on their machine included.
    pub bundles: Bundles,
    /// The pairs of hosts that had a stall or lost a bundle.
    pub pairs: Vec<Pair>,
    /// The most that a checker can have been wrong about its console's clock.
    pub clock_error_ms: f64,
    /// The most that two hosts differed on when the run started.
    pub skew_ms: f64,
    /// The quickest round trip of the closest pair of hosts, and of the furthest.
    pub least_round_trip_ms: [f64; 2],
    /// The slowest round trip.
    pub most_round_trip_ms: f64,
    /// Probes sent.
    pub probes: u64,
    /// The share that went unanswered for a second.
    pub probes_lost: f64,
    /// The share that took 5 ms longer than their pair's quickest.
    pub probes_stalled: f64,
}

/// What happened to the bundles from one host to another, in each second that had anything.
#[derive(Clone, Debug, Serialize)]
pub struct Pair {
    /// The sending host.
    pub from: String,
    /// The receiving host.
    pub to: String,
    /// How much longer than usual the network took.
    pub delayed_ms: BTreeMap<u64, f64>,
    /// How long after their time datagrams came: what the emulated delay could not hide.
    pub late_ms: BTreeMap<u64, f64>,
    /// The bundles that were lost.
    pub lost: BTreeMap<u64, u64>,
}

impl NetworkSummary {
    /// Also fails `report` if some streams cannot have been checked properly. A host that has only
    /// relays may be missing: it checks nothing, and losing one is a fault worth playing.
    pub(super) fn new(
        cluster: &Cluster,
        records: &[Record],
        tunnels: &TunnelStats,
        report: &mut Report,
    ) -> Result<Self> {
        let (name, mut present) = (|host: usize| cluster.hosts[host].name.clone(), BTreeSet::new());
        for record in records {
            ensure!(present.insert(record.host()), "there are two records of {}", record.name());
        }
        let missing = Vec::from_iter((0..cluster.hosts.len()).filter(|it| !present.contains(it)));
        for role in [Role::Centre, Role::Crane] {
            for &host in missing.iter().filter(|&&host| cluster.plays(host, role)) {
                report.fail(format!("{role} host {} left no record", name(host)));
            }
        }

        let probes = records.iter().flat_map(|record| &record.probes);
        let probes = Vec::from_iter(probes.filter(|(host, _)| present.contains(host)));
        if let Some(&(&host, _)) = probes.iter().find(|(_, probes)| probes.answered == 0) {
            report.fail(format!("{} answered no probe, so its clock is unknown", name(host)));
        }
        let all = |field: fn(&Probes) -> u64| probes.iter().map(move |(_, probes)| field(probes));
        let skew = all(|p| p.skew).max();
        if skew > Some(MOST_SKEW) {
            report.fail("the hosts' wall clocks differ by over a second; set them".into());
        }
        let (sent, least) = (all(|p| p.sent).sum::<u64>(), all(|p| p.least_round_trip));
        let share = |count: u64| count as f64 / sent.max(1) as f64;
        let millis = |time: Option<u64>| as_millis(time.unwrap_or(0));
        let playing = |role| (0..cluster.hosts.len()).filter(|&it| cluster.plays(it, role)).count();
        let pairs = records.iter().flat_map(|record| {
            let senders = record.proxy_stats.tunnels.from.iter();
            senders.filter_map(|(&from, stalls)| Pair::new(name(from), record.name(), stalls))
        });
        Ok(Self {
            hosts: Role::ALL.map(|role| (role, playing(role))).into(),
            missing_hosts: missing.into_iter().map(name).collect(),
            bundles: Bundles::new(tunnels, report.seconds),
            pairs: pairs.collect(),
            clock_error_ms: millis(all(|p| p.clock_error).max()),
            skew_ms: millis(skew),
            least_round_trip_ms: [least.clone().min(), least.max()].map(millis),
            most_round_trip_ms: millis(all(|p| p.most_round_trip).max()),
            probes: sent,
            probes_lost: share(sent.saturating_sub(all(|p| p.answered).sum())),
            probes_stalled: share(all(|p| p.stalled).sum()),
        })
    }
}

impl Pair {
    fn new(
        from: String,
        to: &str,
        PairStalls { delayed, late, lost }: &PairStalls,
    ) -> Option<Self> {
        let (delayed_ms, late_ms, lost) = (delayed.in_millis(), late.in_millis(), lost.clone());
        let quiet = delayed_ms.is_empty() && late_ms.is_empty() && lost.is_empty();
        (!quiet).then(|| Self { from, to: to.into(), delayed_ms, late_ms, lost })
    }
}

impl fmt::Display for NetworkSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hosts =
            Vec::from_iter(self.hosts.iter().map(|(role, count)| format!("{count} {role}")));
        writeln!(f, "  hosts             {}", hosts.join(", "))?;
        if !self.missing_hosts.is_empty() {
            writeln!(f, "  no record from    {}", self.missing_hosts.join(", "))?;
        }
        writeln!(f, "  bundles           {}", self.bundles)?;
        let late = self.pairs.iter().flat_map(|pair| pair.late_ms.iter().map(move |it| (pair, it)));
        if let Some((Pair { from, to, .. }, (second, ms))) =
            late.max_by(|a, b| a.1.1.total_cmp(b.1.1))
        {
            writeln!(f, "  latest bundle     {ms:.0} ms late, {from} to {to}, at {second} s")?;
        }
        let (skew, error) = (self.skew_ms, self.clock_error_ms);
        writeln!(f, "  clocks            up to {skew:.1} ms apart, known to within {error:.3} ms")?;
        let ([near, far], most) = (self.least_round_trip_ms, self.most_round_trip_ms);
        writeln!(f, "  real round trips  least {near:.3} to {far:.3}, most {most:.1} ms")?;
        let [lost, stalled] = [self.probes_lost, self.probes_stalled].map(|share| share * 100.0);
        let (probes, stall) = (self.probes, as_millis(STALL));
        writeln!(
            f,
            "  probes            {probes}: {lost:.3}% lost, {stalled:.3}% over {stall} ms late"
        )
    }
}
