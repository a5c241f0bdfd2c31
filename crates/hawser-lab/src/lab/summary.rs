//! One verdict from the records of all hosts: the common report, and what only real machines add.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::cluster::probe::{Probes, STALL};
use super::console::Load;
use super::plan::{Cluster, Plan, Role};
use super::proxy::ProxyStats;
use super::record::Record;
use super::usage::{Job, Machine, Usage};
use hawser_sim::checker::Verdict;
use hawser_sim::histogram::slot;
use hawser_sim::report::Report;
use hawser_sim::time::{Nanos, SECOND, as_millis, as_seconds};

/// The share of each stream's messages that may miss the deadline while two paths work.
const PROMISED_MISSES: f64 = 0.001;

/// Hosts that are further apart than this may stop before their peers have done.
const MOST_SKEW: Nanos = SECOND;

/// The outcome of a lab. `docs/lab.md` describes the keys.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// What any driver reports.
    #[serde(flatten)]
    pub report: Report,
    /// Each stream that is below the promised 99.9%, with its share on time.
    pub streams_below_promise: BTreeMap<usize, f64>,
    /// The messages that missed, left out of the shares or not, by the second of their send.
    pub missed_by_second: BTreeMap<u64, u64>,
    /// User and system time for each message sent.
    pub cpu_us_per_packet: BTreeMap<Job, f64>,
    /// What the processes of each job used.
    pub usage: BTreeMap<Job, JobUsage>,
    /// How busy each host was, and how much of its time was stolen.
    pub machines: BTreeMap<String, Machine>,
    /// The datagrams a second that each relay was sent, from least to most, by path.
    pub relay_load: BTreeMap<String, Vec<u64>>,
    /// The endpoints' alarms, by name.
    pub alarms: BTreeMap<String, u64>,
    /// How long after their time datagrams left the proxies, at the 99th percentile.
    pub emulator_late_p99_ms: f64,
    /// The longest.
    pub emulator_late_max_ms: f64,
    /// The same by the second, for the seconds in which it was over 5 ms.
    pub emulator_stalls_ms: BTreeMap<u64, f64>,
    /// Datagrams that the lab's own sockets dropped.
    pub emulator_drops: u64,
    /// How long after their planned time messages were sent, at the 99th percentile.
    pub load_late_p99_ms: f64,
    /// What lay between the hosts, if there were several.
    pub network: Option<NetworkSummary>,
}

/// What all the processes of one job used.
#[derive(Clone, Debug, Default, Serialize)]
pub struct JobUsage {
    /// How many there were.
    pub processes: usize,
    /// Their CPU time over the length of the traffic.
    pub cores: f64,
    /// The same for the busiest.
    pub most_cores: f64,
    /// The sum of their greatest resident memory.
    pub peak_rss_mib: f64,
    /// Their resident memory at even intervals, from the start to the end.
    pub rss_mib: Vec<f64>,
}

/// The real network, as probes found it beside the traffic.
#[derive(Clone, Debug, Serialize)]
pub struct NetworkSummary {
    /// How many hosts played each role.
    pub hosts: BTreeMap<Role, usize>,
    /// Those that left no record. They count in none of the figures.
    pub missing_hosts: Vec<String>,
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

impl Summary {
    /// Merges the records of one run.
    pub fn new(records: &[Record]) -> Result<Self> {
        let first = records.first().context("there are no records")?;
        let (plan, scenario) = (&first.plan, &first.plan.scenario);
        fn cluster(record: &Record) -> Option<&Cluster> {
            record.placement.as_ref().map(|placement| &placement.cluster)
        }
        let (mut verdict, mut proxy_stats, mut load) = <(Verdict, ProxyStats, Load)>::default();
        let (mut usage, mut alarms) = (BTreeMap::<_, JobUsage>::new(), BTreeMap::new());
        for record in records {
            ensure!(
                record.plan == *plan && cluster(record) == cluster(first),
                "the records are of different runs, or the hosts were given different options"
            );
            verdict.merge(&record.verdict);
            proxy_stats.merge(&record.proxy_stats);
            load.merge(&record.load);
            record.usage.iter().for_each(|u| usage.entry(u.job).or_default().add(u, plan));
            for (alarm, count) in &record.alarms {
                *alarms.entry(alarm.clone()).or_default() += count;
            }
        }

        let mut report = Report::new(scenario, &verdict, &proxy_stats.wire);
        if let down @ 1.. = records.iter().map(|record| record.ends_down_at_start).sum::<usize>() {
            report.fail(format!("{down} ends were not up at the start; give a later --start"));
        }
        let network = cluster(first).map(|c| NetworkSummary::new(c, records, &mut report));
        let per_packet = scenario.seconds * 1e6 / all_sent(&report).max(1) as f64;
        let under_test = usage.iter().filter(|(job, _)| job.is_under_test());
        let streams = records.iter().flat_map(|record| &record.stream_missed);
        let below = streams.filter(|&(_, &missed)| missed > PROMISED_MISSES);
        Ok(Self {
            streams_below_promise: below.map(|(&stream, missed)| (stream, 1.0 - missed)).collect(),
            missed_by_second: missed_by_second(&report),
            cpu_us_per_packet: under_test
                .map(|(&job, used)| (job, used.cores * per_packet))
                .collect(),
            usage,
            machines: records.iter().map(|record| (record.host(), record.machine)).collect(),
            relay_load: relay_load(plan, &proxy_stats),
            alarms,
            emulator_late_p99_ms: as_millis(proxy_stats.lateness.quantile(0.99)),
            emulator_late_max_ms: as_millis(proxy_stats.lateness.quantile(1.0)),
            emulator_stalls_ms: proxy_stats
                .stalls
                .iter()
                .map(|(&s, &late)| (s, as_millis(late)))
                .collect(),
            emulator_drops: proxy_stats.drops + load.drops,
            load_late_p99_ms: as_millis(load.lateness.quantile(0.99)),
            network: network.transpose()?,
            report,
        })
    }

    /// A sentence on how the run was played, and how faithfully.
    pub fn driver(&self) -> String {
        let (late, drops) = (self.emulator_late_p99_ms, self.emulator_drops);
        format!("Real processes; the emulator ran {late:.1} ms late (p99) and dropped {drops}.")
    }
}

/// The messages of main and `also` streams together.
fn all_sent(report: &Report) -> u64 {
    report.sent + report.also.values().map(|also| also.sent).sum::<u64>()
}

fn missed_by_second(report: &Report) -> BTreeMap<u64, u64> {
    let mut seconds = BTreeMap::new();
    for moment in report.timeline.iter().filter(|moment| moment.missed > 0) {
        *seconds.entry(moment.at_s as u64).or_default() += moment.missed;
    }
    seconds
}

fn relay_load(plan: &Plan, proxy_stats: &ProxyStats) -> BTreeMap<String, Vec<u64>> {
    let pools = plan.scenario.paths.iter().enumerate().map(|(index, path)| {
        let mut counts = proxy_stats.relayed.get(index).cloned().unwrap_or_default();
        counts.resize(path.relays, 0);
        counts.sort_unstable();
        let rate = |count| (count as f64 / plan.scenario.seconds) as u64;
        (path.name.clone(), counts.into_iter().map(rate).collect())
    });
    pools.collect()
}

impl JobUsage {
    fn add(&mut self, usage: &Usage, plan: &Plan) {
        let (cores, mib) =
            (as_seconds(usage.cpu) / plan.scenario.seconds, |kib| kib as f64 / 1024.0);
        self.processes += 1;
        self.cores += cores;
        self.most_cores = self.most_cores.max(cores);
        self.peak_rss_mib += mib(usage.peak_kib);
        for (position, &kib) in usage.resident_kib.iter().enumerate() {
            *slot(&mut self.rss_mib, position) += mib(kib);
        }
    }
}

impl NetworkSummary {
    /// Also fails `report` if some streams cannot have been checked properly. A relay's host may be
    /// missing: it checks nothing, and losing one is a fault worth playing.
    fn new(cluster: &Cluster, records: &[Record], report: &mut Report) -> Result<Self> {
        let placements = records.iter().filter_map(|record| record.placement.as_ref());
        let placements: Vec<_> =
            placements.map(|placement| (placement.role, placement.index)).collect();
        let mut missing_hosts = Vec::new();
        for role in Role::ALL {
            for index in 0..cluster.hosts(role).len() {
                let count =
                    placements.iter().filter(|&&placement| placement == (role, index)).count();
                ensure!(count <= 1, "there are {count} records of {role} host {index}");
                missing_hosts.extend((count == 0).then(|| format!("{role}-{index}")));
                if count == 0 && role != Role::Relay {
                    report.fail(format!("{role} host {index} left no record"));
                }
            }
        }

        let probes = records.iter().flat_map(|record| &record.probes);
        let probes: Vec<_> =
            probes.filter(|&&(role, host, _)| placements.contains(&(role, host))).collect();
        let clocks = probes.iter().filter(|(role, ..)| *role != Role::Relay);
        if let Some((role, host, _)) = clocks.clone().find(|(.., probes)| probes.answered == 0) {
            report.fail(format!("{role} host {host} answered no probe, so its clock is unknown"));
        }
        let all = |field: fn(&Probes) -> u64| probes.iter().map(move |(.., probes)| field(probes));
        let skew = all(|p| p.skew).max();
        if skew > Some(MOST_SKEW) {
            report.fail("the hosts' wall clocks differ by over a second; set them".into());
        }
        let (sent, least) = (all(|p| p.sent).sum::<u64>(), all(|p| p.least_round_trip));
        let share = |count: u64| count as f64 / sent.max(1) as f64;
        let millis = |time: Option<u64>| as_millis(time.unwrap_or(0));
        Ok(Self {
            hosts: Role::ALL.map(|role| (role, cluster.hosts(role).len())).into(),
            missing_hosts,
            clock_error_ms: millis(clocks.map(|(.., probes)| probes.clock_error).max()),
            skew_ms: millis(skew),
            least_round_trip_ms: [least.clone().min(), least.max()].map(millis),
            most_round_trip_ms: millis(all(|p| p.most_round_trip).max()),
            probes: sent,
            probes_lost: share(sent.saturating_sub(all(|p| p.answered).sum())),
            probes_stalled: share(all(|p| p.stalled).sum()),
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.write_figures(f)?;
        writeln!(f, "\n  job       processes   cores  busiest  µs/message  peak MiB  last MiB")?;
        for (job, used) in &self.usage {
            let JobUsage { processes, cores, most_cores, peak_rss_mib, rss_mib } = used;
            let cost = cores * self.report.seconds * 1e6 / all_sent(&self.report).max(1) as f64;
            write!(f, "  {job:<9} {processes:>9} {cores:>7.2} {most_cores:>8.2} {cost:>11.2}")?;
            writeln!(f, " {peak_rss_mib:>9.1} {:>9.1}", rss_mib.last().unwrap_or(&0.0))?;
        }
        writeln!(f)?;
        let (below, streams) = (self.streams_below_promise.len(), self.report.streams);
        writeln!(f, "  below 99.9%       {below} of {streams} streams")?;
        if let Some((second, missed)) = self.missed_by_second.iter().max_by_key(|worst| worst.1) {
            let stall = self.emulator_stalls_ms.get(second);
            let stall = stall.map(|ms| format!(", when the emulator stalled for {ms:.0} ms"));
            writeln!(
                f,
                "  worst second      {missed} missed from {second} s{}",
                stall.unwrap_or_default()
            )?;
        }
        for (path, loads) in self.relay_load.iter().filter(|(_, loads)| loads.len() > 1) {
            let [least, median, most] = [0, loads.len() / 2, loads.len() - 1].map(|at| loads[at]);
            let label = format!("{path} relays");
            writeln!(f, "  {label:<17} least {least}, median {median}, most {most} datagrams/s")?;
        }
        for (alarm, count) in &self.alarms {
            writeln!(f, "  alarm             {alarm} ({count})")?;
        }
        let (p99, most) = (self.emulator_late_p99_ms, self.emulator_late_max_ms);
        let drops = self.emulator_drops;
        writeln!(f, "  emulator          late p99 {p99:.2}, most {most:.1} ms; {drops} dropped")?;
        writeln!(f, "  load              late p99 {:.2} ms", self.load_late_p99_ms)?;
        let worst = |share: fn(&Machine) -> f64| {
            let shares = self.machines.iter().map(|(host, machine)| (share(machine), host));
            let worst = shares.max_by(|a, b| a.0.total_cmp(&b.0));
            worst.map(|(share, host)| format!("{:.1}% ({host})", share * 100.0)).unwrap_or_default()
        };
        writeln!(
            f,
            "  machines          most busy {}, most stolen {}",
            worst(|m| m.busy),
            worst(|m| m.steal)
        )?;
        self.network.iter().try_for_each(|network| write!(f, "{network}"))?;
        self.report.write_outcome(f)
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
