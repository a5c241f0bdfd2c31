//! One verdict from the records of all hosts: the common report, and what only real machines add.

mod network;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

pub use self::network::NetworkSummary;
use super::console::Load;
use super::plan::Plan;
use super::proxy::ProxyStats;
use super::record::{Record, StreamRecord};
use super::usage::{Job, Machine, Usage};
use super::verdict::StallVerdict;
use hawser_sim::checker::Verdict;
use hawser_sim::histogram::slot;
use hawser_sim::report::Report;
use hawser_sim::time::{as_millis, as_seconds};

/// The share of each stream's messages that may miss the deadline while two paths work.
const PROMISED_MISSES: f64 = 0.001;
/// A second is listed if the hypervisor took over this share of a machine in it.
const NOTABLE_STEAL: f64 = 0.05;

/// The outcome of a lab. The crate's README describes the keys.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// What any driver reports.
    #[serde(flatten)]
    pub report: Report,
    /// Each stream that is below the promised 99.9%, with its share on time.
    pub streams_below_promise: BTreeMap<usize, f64>,
    /// The messages that missed, left out of the shares or not, by the second of their send.
    pub missed_by_second: BTreeMap<u64, u64>,
    /// The verdict for each message, if stalls were recorded. The report's `pass` and `failures` then follow its rule.
    pub verdict: Option<StallVerdict>,
    /// With that verdict, the reasons for which the run would have failed without it.
    pub plain_failures: Vec<String>,
    /// The time from a centre's restart until the last of its cranes had a delivery, if one restarted.
    pub centre_restart_ms: Option<f64>,
    /// The same from a hand-over.
    pub handover_ms: Option<f64>,
    /// User and system time for each message sent.
    pub cpu_us_per_packet: BTreeMap<Job, f64>,
    /// The same for the lab's own jobs: the proxies, and the load, which is the applications and the checker.
    pub lab_us_per_packet: BTreeMap<Job, f64>,
    /// The transport's sends to the network (GSO runs) for each message. Only loopback shows them.
    pub sends_per_packet: BTreeMap<Job, f64>,
    /// The datagrams in those sends.
    pub datagrams_per_packet: BTreeMap<Job, f64>,
    /// The cores that the transport used for each main stream, over all its jobs.
    pub cores_per_crane: f64,
    /// What the processes of each job used.
    pub usage: BTreeMap<Job, JobUsage>,
    /// How busy each host was.
    pub machines: BTreeMap<String, HostSummary>,
    /// The datagrams a second that each relay was sent, from least to most, by path.
    pub relay_load: BTreeMap<String, Vec<u64>>,
    /// The endpoints' alarms, by name.
    pub alarms: BTreeMap<String, u64>,
    /// How long after their time datagrams left the proxies, at the 99th percentile.
    pub emulator_late_p99_ms: f64,
    /// The longest.
    pub emulator_late_max_ms: f64,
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
    /// The same without the program's own file, of which a machine holds only one copy.
    pub private_mib: f64,
    /// Their resident memory at even intervals, from the start to the end.
    pub rss_mib: Vec<f64>,
}

/// How one host fared.
#[derive(Clone, Debug, Serialize)]
pub struct HostSummary {
    /// Its processors, over the whole run.
    #[serde(flatten)]
    pub machine: Machine,
    /// The bundles that came to it, in Mbit/s.
    pub received_mbit: f64,
    /// The share that the hypervisor took, in each second in which that was over 5%.
    pub stolen: BTreeMap<u64, f64>,
}

impl Summary {
    /// Merges the records of one run.
    pub fn new(records: &[Record]) -> Result<Self> {
        let first = records.first().context("there are no records")?;
        let (plan, scenario) = (&first.plan, &first.plan.scenario);
        let (mut verdict, mut proxy_stats, mut load) = <(Verdict, ProxyStats, Load)>::default();
        let (mut usage, mut alarms) = (BTreeMap::<_, JobUsage>::new(), BTreeMap::new());
        for record in records {
            ensure!(
                record.plan == *plan && record.cluster() == first.cluster(),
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
        let (by_stalls, mut failures, mut plain_failures) =
            (StallVerdict::new(records), vec![], vec![]);
        if let Some(by_stalls) = &by_stalls {
            (report.pass, plain_failures) = (true, std::mem::take(&mut report.failures));
            failures = by_stalls.failures(report.breaches);
        }
        if let down @ 1.. = records.iter().map(|record| record.ends_down_at_start).sum::<usize>() {
            failures.push(format!("{down} ends were not up at the start; give a later --start"));
        }
        let network = (first.cluster())
            .map(|it| NetworkSummary::new(it, records, &proxy_stats, &mut failures));
        failures.into_iter().for_each(|failure| report.fail(failure));
        let per_packet = |count: f64| count / all_sent(&report).max(1) as f64;
        let sent = || proxy_stats.sent.iter();
        let under_test = usage.iter().filter(|(job, _)| job.is_under_test());
        let below = main_streams(records).filter(|it| it.missed_share > PROMISED_MISSES);
        Ok(Self {
            streams_below_promise: below.map(|it| (it.main, 1.0 - it.missed_share)).collect(),
            missed_by_second: missed_by_second(&report),
            verdict: by_stalls,
            plain_failures,
            centre_restart_ms: (plan.centre_restart)
                .map(|restart| resume_ms(records, plan.centre_streams(restart.centre))),
            handover_ms: plan.handover.map(|_| resume_ms(records, plan.handed_over())),
            cores_per_crane: under_test.clone().map(|(_, used)| used.cores).sum::<f64>()
                / scenario.stream_count() as f64,
            cpu_us_per_packet: under_test
                .map(|(&job, used)| (job, per_packet(used.cores * scenario.seconds * 1e6)))
                .collect(),
            lab_us_per_packet: (usage.iter().filter(|(job, _)| !job.is_under_test()))
                .map(|(&job, used)| (job, per_packet(used.cores * scenario.seconds * 1e6)))
                .collect(),
            sends_per_packet: sent()
                .filter(|_| first.runs_are_sends)
                .map(|(&job, sent)| (job, per_packet(sent.runs as f64)))
                .collect(),
            datagrams_per_packet: sent()
                .map(|(&job, sent)| (job, per_packet(sent.datagrams as f64)))
                .collect(),
            usage,
            machines: records
                .iter()
                .map(|record| (record.name().into(), HostSummary::new(record)))
                .collect(),
            relay_load: relay_load(plan, &proxy_stats),
            alarms,
            emulator_late_p99_ms: as_millis(proxy_stats.lateness.quantile(0.99)),
            emulator_late_max_ms: as_millis(proxy_stats.lateness.quantile(1.0)),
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

fn main_streams(records: &[Record]) -> impl Iterator<Item = &StreamRecord> {
    records.iter().flat_map(|record| &record.streams).filter(|it| it.also.is_none())
}

/// The longest that any of these main streams took to resume.
fn resume_ms(records: &[Record], streams: Range<usize>) -> f64 {
    let these = main_streams(records).filter(|it| streams.contains(&it.main));
    as_millis(these.map(|it| it.resume).max().unwrap_or(0))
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
        self.private_mib += mib(usage.private_kib);
        for (position, &kib) in usage.resident_kib.iter().enumerate() {
            *slot(&mut self.rss_mib, position) += mib(kib);
        }
    }
}

impl HostSummary {
    fn new(record: &Record) -> Self {
        let stolen = (0..).zip(record.machine_by_second.iter().map(|machine| machine.steal));
        let bytes = record.proxy_stats.tunnels.bytes;
        Self {
            machine: record.machine,
            received_mbit: bytes as f64 * 8e-6 / record.scenario().seconds,
            stolen: stolen.filter(|&(_, share)| share > NOTABLE_STEAL).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.report.write_figures(f)?;
        write!(f, "\n  job       processes   cores  busiest  µs/message  peak MiB  last MiB")?;
        writeln!(f, "  sends/message  datagrams/message")?;
        for (job, used) in &self.usage {
            let JobUsage { processes, cores, most_cores, peak_rss_mib, rss_mib, .. } = used;
            let cost = cores * self.report.seconds * 1e6 / all_sent(&self.report).max(1) as f64;
            write!(f, "  {job:<9} {processes:>9} {cores:>7.2} {most_cores:>8.2} {cost:>11.2}")?;
            write!(f, " {peak_rss_mib:>9.1} {:>9.1}", rss_mib.last().unwrap_or(&0.0))?;
            if let Some(datagrams) = self.datagrams_per_packet.get(job) {
                let sends = self.sends_per_packet.get(job).map(|sends| format!("{sends:.3}"));
                write!(f, " {:>14} {datagrams:>18.3}", sends.unwrap_or_default())?;
            }
            writeln!(f)?;
        }
        let (micros, cores) = (self.cpu_us_per_packet.values().sum::<f64>(), self.cores_per_crane);
        writeln!(f, "\n  the transport     {micros:.2} µs a message, {cores:.4} cores a crane")?;
        let (below, streams) = (self.streams_below_promise.len(), self.report.streams);
        writeln!(f, "  below 99.9%       {below} of {streams} streams")?;
        if let Some((second, missed)) = self.missed_by_second.iter().max_by_key(|worst| worst.1) {
            writeln!(f, "  worst second      {missed} missed from {second} s")?;
        }
        for (label, ms) in
            [("centre back", self.centre_restart_ms), ("handed over", self.handover_ms)]
        {
            let ms = ms.filter(|_| self.report.unresumed == 0);
            ms.iter().try_for_each(|ms| writeln!(f, "  {label:<17} in {ms:.0} ms"))?;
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
            let shares = self.machines.iter().map(|(host, it)| (share(&it.machine), host));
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
        self.verdict.iter().try_for_each(|verdict| write!(f, "{verdict}"))?;
        self.plain_failures.iter().try_for_each(|it| writeln!(f, "  with the stalls   {it}"))?;
        self.report.write_outcome(f)
    }
}
