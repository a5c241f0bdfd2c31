//! The real network between a lab's hosts, as the bundles and the probes found it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::lab::cluster::bare::Bundles;
use crate::lab::cluster::placement::{Cluster, Role};
use crate::lab::cluster::probe::Probes;
use crate::lab::proxy::ProxyStats;
use crate::lab::record::Record;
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
    /// Those whose loss was planned, each with the number of cranes that had their centre or a relay there.
    pub lost_hosts: BTreeMap<String, usize>,
    /// The bundles of all hosts, those that stayed on their machine included.
    pub bundles: Bundles,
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
}

impl NetworkSummary {
    /// Also adds to `failures` if some streams cannot have been checked properly. A host that has only
    /// relays may be missing: it checks nothing, and losing one is a fault worth playing. So may one whose
    /// loss was planned.
    pub(super) fn new(
        cluster: &Cluster,
        records: &[Record],
        proxies: &ProxyStats,
        failures: &mut Vec<String>,
    ) -> Result<Self> {
        let (name, mut present) = (|host: usize| cluster.hosts[host].name.clone(), BTreeSet::new());
        for record in records {
            ensure!(present.insert(record.host()), "there are two records of {}", record.name());
        }
        let missing = Vec::from_iter((0..cluster.hosts.len()).filter(|it| !present.contains(it)));
        let (plan, mut lost_hosts) = (&records[0].plan, BTreeMap::new());
        let (centres, relays) = (cluster.holders(plan, Role::Centre), cluster.relay_hosts(plan));
        for &host in cluster.losses.keys() {
            let used = |main| proxies.relays_used.get(&main).into_iter().flatten();
            let is_hit =
                |&main: &usize| centres[main] == host || used(main).any(|it| relays[it] == host);
            let cranes = (0..centres.len()).filter(is_hit).count();
            if present.contains(&host) || cranes == 0 {
                failures.push(format!(
                    "{} was to be lost, but left a record or served no crane",
                    name(host)
                ));
            }
            lost_hosts.insert(name(host), cranes);
        }
        let unplanned = missing.iter().filter(|host| !cluster.losses.contains_key(host));
        for &host in unplanned.clone().filter(|&&host| cluster.spare == Some(host)) {
            failures.push(format!("spare host {} left no record", name(host)));
        }
        for role in [Role::Centre, Role::Crane] {
            for &host in unplanned.clone().filter(|&&host| cluster.plays(host, role)) {
                failures.push(format!("{role} host {} left no record", name(host)));
            }
        }

        let probes = records.iter().flat_map(|record| &record.probes);
        let probes = Vec::from_iter(probes.filter(|(host, _)| present.contains(host)));
        if let Some(&(&host, _)) = probes.iter().find(|(_, probes)| probes.answered == 0) {
            failures.push(format!("{} answered no probe, so its clock is unknown", name(host)));
        }
        let all = |field: fn(&Probes) -> u64| probes.iter().map(move |(_, probes)| field(probes));
        let skew = all(|p| p.skew).max();
        if skew > Some(MOST_SKEW) {
            failures.push("the hosts' wall clocks differ by over a second; set them".into());
        }
        let (sent, least) = (all(|p| p.sent).sum::<u64>(), all(|p| p.least_round_trip));
        let share = |count: u64| count as f64 / sent.max(1) as f64;
        let millis = |time: Option<u64>| as_millis(time.unwrap_or(0));
        let playing = |role| (0..cluster.hosts.len()).filter(|&it| cluster.plays(it, role)).count();
        Ok(Self {
            hosts: Role::ALL.map(|role| (role, playing(role))).into(),
            missing_hosts: missing.into_iter().map(name).collect(),
            lost_hosts,
            bundles: Bundles::new(&proxies.tunnels, records[0].scenario().seconds),
            clock_error_ms: millis(all(|p| p.clock_error).max()),
            skew_ms: millis(skew),
            least_round_trip_ms: [least.clone().min(), least.max()].map(millis),
            most_round_trip_ms: millis(all(|p| p.most_round_trip).max()),
            probes: sent,
            probes_lost: share(sent.saturating_sub(all(|p| p.answered).sum())),
        })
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
        for (host, cranes) in &self.lost_hosts {
            writeln!(f, "  lost as planned   {host}, which served {cranes} cranes")?;
        }
        writeln!(f, "  bundles           {}", self.bundles)?;
        let (skew, error) = (self.skew_ms, self.clock_error_ms);
        writeln!(f, "  clocks            up to {skew:.1} ms apart, known to within {error:.3} ms")?;
        let ([near, far], most) = (self.least_round_trip_ms, self.most_round_trip_ms);
        writeln!(f, "  real round trips  least {near:.3} to {far:.3}, most {most:.1} ms")?;
        writeln!(f, "  probes            {}: {:.3}% lost", self.probes, self.probes_lost * 100.0)
    }
}
