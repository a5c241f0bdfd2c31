//! The outcome of a run, held against what its scenario expects: as JSON, as text and as a page.

mod also;
mod chart;
mod demand;
mod page;
mod promise;
mod text;

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

pub use self::also::AlsoReport;
pub use self::demand::{Demand, Limit};
pub use self::page::Page;
pub use self::promise::{Promise, PromiseStatus};
use crate::checker::{Offence, Verdict};
use crate::link::{Flow, Wire};
use crate::scenario::{Direction, Hop, Path, Scenario};
use crate::time::{as_millis, as_seconds};
use crate::traffic::Traffic;

/// A run fails if more than this share of its messages is handed over late, even if reported.
const MOST_LATE: f64 = 1e-5;

/// The outcome of a run. `scenarios/README.md` describes the keys. Offences, late hand-overs and
/// wire ratios count all streams. The other figures count only main streams.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// Whether every promise was kept and every expectation met.
    pub pass: bool,
    /// Each reason why not.
    pub failures: Vec<String>,
    /// What was demanded beside safety, so that tests can judge several runs together.
    #[serde(skip)]
    pub demands: Vec<Demand>,
    /// The scenario's own line.
    pub about: String,
    /// The seed that was played.
    pub seed: u64,
    /// The seconds of traffic.
    pub seconds: f64,
    /// The number of streams.
    pub streams: usize,
    /// Messages sent.
    pub sent: u64,
    /// Those that the two shares leave out: sent before `from_s`, or around a kill or pause of
    /// their own end.
    pub left_out: u64,
    /// Those of the rest that were not delivered within the deadline.
    pub missed: u64,
    /// The share delivered within the deadline.
    pub on_time: f64,
    /// The same for the worst stream.
    pub worst_stream_on_time: f64,
    /// Which stream that is.
    pub worst_stream: usize,
    /// How many streams had at least 99% on time.
    pub whole_streams: u64,
    /// The share of all messages that was delivered within the deadline, with none left out.
    pub overall_on_time: f64,
    /// Numbers reported lost.
    pub lost: u64,
    /// Sends that failed visibly, for want of an epoch.
    pub refused: u64,
    /// Messages handed over late and reported as such.
    pub late_reported: u64,
    /// Messages delivered in time, but reported as late. They count as missed.
    pub needlessly_late: u64,
    /// Breaches of the safety promises.
    pub breaches: u64,
    /// Those, and lapses of timely reporting, by kind.
    pub offences: BTreeMap<Offence, u64>,
    /// Epochs begun, over all streams.
    pub epochs: u64,
    /// Bytes on the wire for each byte of messages.
    pub wire_ratio: f64,
    /// The same for the near hops alone.
    pub sender_ratio: f64,
    /// The same for the far hops alone: what is left after the relays.
    pub air_ratio: f64,
    /// The least share of a bottleneck's capacity that its TCP flows got, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tcp_share: Option<f64>,
    /// What the streams with `adapts` sent, as a share of their full rate, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate_share: Option<f64>,
    /// The median delay from send to delivery.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th.
    pub p999_ms: f64,
    /// The longest wait for a delivery, of a stream that was sending.
    pub longest_gap_ms: f64,
    /// The longest from an end's restart or wake-up to the next delivery; zero if there was none. For a stream that
    /// never resumed, it is the wait until the run's end.
    pub resume_ms: f64,
    /// The streams that delivered nothing after the last kill or pause of an end.
    pub unresumed: u64,
    /// Those of them that had the time to.
    #[serde(skip)]
    overdue: u64,
    /// The longest from the first send after the last fault to a delivery of it or a later one.
    pub heal_ms: f64,
    /// The longest time in which nothing was delivered although both ends and some path worked.
    pub stall_ms: f64,
    /// The `also` streams, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub also: BTreeMap<String, AlsoReport>,
    /// Each path.
    pub paths: Vec<PathReport>,
    /// The run from moment to moment. It is long, so it is not part of the JSON.
    #[serde(skip)]
    pub timeline: Vec<Moment>,
}

/// What one path carried towards the receivers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PathReport {
    /// Its name.
    pub name: String,
    /// Its share of the senders' bytes.
    pub byte_share: f64,
    /// Its share of the senders' rates.
    pub rate_share: f64,
    /// The bytes offered to its busier hop, for each byte of messages.
    pub wire_ratio: f64,
    /// The same for its far hop.
    pub air_ratio: f64,
    /// The share of datagrams that its hops dropped, for whatever reason.
    pub dropped: f64,
    /// Datagrams that found a queue full.
    pub overflowed: u64,
    /// Datagrams over the MTU.
    pub oversized: u64,
}

/// One slot of the timeline. Messages belong to the slot in which they were sent.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Moment {
    /// When it begins.
    pub at_s: f64,
    /// Messages sent.
    pub sent: u64,
    /// Those not delivered within the deadline.
    pub missed: u64,
    /// Their median delay.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The longest.
    pub max_ms: f64,
    /// The bytes offered to each path's busier hop.
    pub path_bytes: Vec<u64>,
    /// Those offered to the near hops of all paths, and to the far ones.
    pub hop_bytes: [u64; 2],
    /// The share of datagrams that each path dropped.
    pub path_dropped: Vec<f64>,
    /// The queueing delay on each path, unless it carried nothing.
    pub path_queueing: Vec<Option<Queueing>>,
}

/// How long datagrams waited in a path's queues, their own time at its rate included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Queueing {
    /// The sum of the means of the two hops.
    pub mean_ms: f64,
    /// The sum of their maxima, over all streams.
    pub max_ms: f64,
}

impl Queueing {
    fn of([near, far]: [Flow; 2]) -> Option<Self> {
        Some(Self {
            mean_ms: as_millis(near.mean_queueing()? + far.mean_queueing()?),
            max_ms: as_millis(near.max_queueing + far.max_queueing),
        })
    }
}

impl Report {
    /// Sums up a run from the verdicts on all its streams and the tallies of all its links.
    pub fn new(scenario: &Scenario, verdict: &Verdict, wire: &Wire) -> Self {
        let forward_bytes = forward_bytes(scenario, verdict).max(1) as f64;
        let paths = path_reports(scenario, forward_bytes, wire);
        let mut offences = BTreeMap::new();
        for (&offence, count) in verdict.parts().flat_map(|part| &part.offences) {
            *offences.entry(offence).or_default() += count;
        }
        let mut report = Self {
            pass: true,
            failures: Vec::new(),
            demands: Vec::new(),
            about: scenario.about.clone(),
            seed: scenario.seed,
            seconds: scenario.seconds,
            streams: scenario.stream_count(),
            sent: verdict.sent,
            left_out: verdict.left_out,
            missed: verdict.missed,
            on_time: 1.0 - verdict.missed_share(),
            worst_stream_on_time: 1.0 - verdict.worst_stream.0,
            worst_stream: verdict.worst_stream.1,
            whole_streams: verdict.whole_streams,
            overall_on_time: verdict.on_time_since(scenario, 0),
            lost: verdict.lost,
            refused: verdict.refused,
            late_reported: verdict.parts().map(|part| part.late_reported).sum(),
            needlessly_late: verdict.needlessly_late,
            breaches: verdict.breaches(),
            offences,
            epochs: verdict.epochs,
            wire_ratio: paths.iter().map(|path| path.wire_ratio).sum(),
            sender_ratio: senders_bytes(scenario, wire) as f64 / forward_bytes,
            air_ratio: paths.iter().map(|path| path.air_ratio).sum(),
            tcp_share: wire.tcp_share(),
            rate_share: scenario.adapts().then(|| rate_share(scenario, verdict)),
            p50_ms: as_millis(verdict.delays.quantile(0.5)),
            p99_ms: as_millis(verdict.delays.quantile(0.99)),
            p999_ms: as_millis(verdict.delays.quantile(0.999)),
            longest_gap_ms: as_millis(verdict.longest_gap),
            resume_ms: as_millis(verdict.resume),
            unresumed: verdict.unresumed,
            overdue: verdict.overdue,
            heal_ms: as_millis(verdict.heal),
            stall_ms: as_millis(verdict.stall),
            also: AlsoReport::by_name(scenario, verdict),
            paths,
            timeline: timeline(scenario, verdict, wire),
        };
        report.check_promises(verdict);
        report.check_expectations(scenario, verdict);
        report.check_also(scenario, verdict);
        report.check_cuts_and_restarts(scenario);
        report
    }

    /// Fails the run, perhaps for a reason that only its driver knows.
    pub fn fail(&mut self, reason: String) {
        self.pass = false;
        self.failures.push(reason);
    }

    fn check_offences(&mut self, also: Option<&str>, verdict: &Verdict) {
        let mut counts = BTreeMap::from(Offence::LAPSES.map(|(lapse, _)| (lapse, 0)));
        counts.extend(&verdict.offences);
        for (offence, &count) in &counts {
            let example = verdict.examples.iter().find(|example| example.offence == *offence);
            let first = example.map_or(String::new(), |example| {
                let at = as_seconds(example.at);
                format!("; stream {} at {at:.4} s: {}", example.stream, example.detail)
            });
            let reason = format!("{offence} ({count} in all{first})");
            match Offence::LAPSES.iter().find(|(lapse, _)| lapse == offence) {
                Some((_, key)) => self.demand(also, (key, count as f64, Limit::Most(0.0)), reason),
                None => self.fail_in(also, reason),
            }
        }
    }

    fn check_promises(&mut self, verdict: &Verdict) {
        self.check_offences(None, verdict);
        let sent: u64 = verdict.parts().map(|part| part.sent).sum();
        if self.late_reported as f64 > MOST_LATE * sent as f64 {
            self.fail(format!("{} were handed over late: over 1 in 100,000", self.late_reported));
        }
        let oversized: u64 = self.paths.iter().map(|path| path.oversized).sum();
        if oversized > 0 {
            self.fail(format!("{oversized} datagrams were over their path's MTU"));
        }
    }

    fn check_expectations(&mut self, scenario: &Scenario, verdict: &Verdict) {
        let expect = scenario.expect;
        let healed_on_time = verdict.on_time_since(scenario, scenario.recovered_at());
        let lower_limits = [
            ("on_time", self.on_time, expect.on_time),
            ("worst_stream_on_time", self.worst_stream_on_time, expect.worst_stream_on_time),
            ("healed_on_time", healed_on_time, expect.healed_on_time),
            ("tcp_share", self.tcp_share.unwrap_or(0.0), expect.tcp_share),
            ("rate_share", self.rate_share.unwrap_or(0.0), expect.rate_share),
        ];
        let upper_limits = [
            ("wire_ratio", self.wire_ratio, expect.wire_ratio),
            ("sender_ratio", self.sender_ratio, expect.sender_ratio),
            ("air_ratio", self.air_ratio, expect.air_ratio),
            ("longest_gap_ms", self.longest_gap_ms, expect.longest_gap_ms),
            ("p50_ms", self.p50_ms, expect.p50_ms),
            ("p99_ms", self.p99_ms, expect.p99_ms),
            ("resume_ms", self.resume_ms, expect.resume_ms),
            ("heal_ms", self.heal_ms, expect.heal_ms),
            ("stall_ms", self.stall_ms, expect.stall_ms),
        ];
        self.check_limits(None, &lower_limits, &upper_limits);
    }

    fn check_limits(&mut self, also: Option<&str>, lower: &[Expected], upper: &[Expected]) {
        for &(key, value, least) in lower {
            if let Some(least) = least {
                let reason = format!("{key} is {value:.6}, below {least}");
                self.demand(also, (key, value, Limit::Least(least)), reason);
            }
        }
        for &(key, value, most) in upper {
            if let Some(most) = most {
                let reason = format!("{key} is {value:.3}, above {most}");
                self.demand(also, (key, value, Limit::Most(most)), reason);
            }
        }
    }
}

/// A key of `expect`, the run's figure, and the limit if the scenario gives one.
type Expected = (&'static str, f64, Option<f64>);

/// The full rate is that of the same traffic when it is given no target.
fn rate_share(scenario: &Scenario, verdict: &Verdict) -> f64 {
    let streams = (0..scenario.stream_count()).flat_map(|main| scenario.streams_of(main));
    let full = streams
        .filter(|&stream| scenario.stream(stream).traffic.adapts)
        .flat_map(|stream| Traffic::new(scenario, stream))
        .filter(|message| message.at >= scenario.measured_from())
        .map(|message| message.len as u64);
    let sent: u64 = verdict.parts().map(|part| part.adapted_bytes).sum();
    sent as f64 / full.sum::<u64>().max(1) as f64
}

/// The bytes of the messages of all streams that go forward.
fn forward_bytes(scenario: &Scenario, verdict: &Verdict) -> u64 {
    let also = scenario.also_tables().zip(&verdict.also);
    let forward = also.filter(|(also, _)| also.direction == Direction::Forward);
    verdict.bytes + forward.map(|(_, verdict)| verdict.bytes).sum::<u64>()
}

/// The bytes offered to all the near hops.
fn senders_bytes(scenario: &Scenario, wire: &Wire) -> u64 {
    (0..scenario.paths.len()).map(|path| wire.hop(path, Hop::Near).total().bytes).sum()
}

fn path_reports(scenario: &Scenario, forward_bytes: f64, wire: &Wire) -> Vec<PathReport> {
    let totals = |path| Hop::BOTH.map(|hop| wire.hop(path, hop).total());
    let senders_bytes = senders_bytes(scenario, wire);
    // A shared hop's rate is not one sender's.
    let own_hop = |path: &Path| if path.is_shared(Hop::Near) { Hop::Far } else { Hop::Near };
    let senders_rate = |path: &Path| path.hop_rate_mbit(own_hop(path));
    let senders_rates: f64 = scenario.paths.iter().map(senders_rate).sum();
    let reports = scenario.paths.iter().enumerate().map(|(index, path)| {
        let [near, far] = totals(index);
        PathReport {
            name: path.name.clone(),
            byte_share: near.bytes as f64 / senders_bytes.max(1) as f64,
            rate_share: senders_rate(path) / senders_rates,
            wire_ratio: near.bytes.max(far.bytes) as f64 / forward_bytes,
            air_ratio: far.bytes as f64 / forward_bytes,
            dropped: either(near.dropped_share(), far.dropped_share()),
            overflowed: near.overflowed + far.overflowed,
            oversized: near.oversized + far.oversized,
        }
    });
    reports.collect()
}

fn timeline(scenario: &Scenario, verdict: &Verdict, wire: &Wire) -> Vec<Moment> {
    let moments = verdict.timeline.iter().enumerate().map(|(index, slot)| {
        let flow = |path, hop| wire.hop(path, hop).slots.get(index).copied().unwrap_or_default();
        let flows = (0..scenario.paths.len()).map(|path| Hop::BOTH.map(|hop| flow(path, hop)));
        let dropped = flows.clone().map(|[a, b]| either(a.dropped_share(), b.dropped_share()));
        Moment {
            at_s: as_seconds(index as u64 * scenario.slot()),
            sent: slot.sent,
            missed: slot.missed,
            p50_ms: as_millis(slot.delays.quantile(0.5)),
            p99_ms: as_millis(slot.delays.quantile(0.99)),
            max_ms: as_millis(slot.delays.quantile(1.0)),
            path_queueing: flows.clone().map(Queueing::of).collect(),
            hop_bytes: [0, 1].map(|hop| flows.clone().map(|it| it[hop].bytes).sum()),
            path_bytes: flows.map(|[near, far]| near.bytes.max(far.bytes)).collect(),
            path_dropped: dropped.collect(),
        }
    });
    moments.collect()
}

/// The share that one or the other of two hops drops.
fn either(near: f64, far: f64) -> f64 {
    near + (1.0 - near) * far
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_figures(f)?;
        self.write_outcome(f)
    }
}

/// The two halves of the text, between which a driver may put figures of its own.
impl Report {
    /// Writes the lines of counts, delays and costs.
    pub fn write_figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { streams, seconds, seed, sent, missed, lost, late_reported, .. } = self;
        writeln!(f, "{}", self.about)?;
        writeln!(f, "{streams} streams, {seconds} s, seed {seed}\n")?;
        writeln!(f, "  on time       {:.4}%  ({missed} missed of {sent})", self.on_time * 100.0)?;
        let worst = self.worst_stream_on_time * 100.0;
        writeln!(f, "  worst stream  {worst:.4}%  (stream {})", self.worst_stream)?;
        let late = late_reported + self.needlessly_late;
        writeln!(f, "  reported      {lost} lost, {late} late, {} refused", self.refused)?;
        writeln!(f, "  breaches      {}", self.breaches)?;
        let Self { p50_ms, p99_ms, p999_ms, longest_gap_ms, resume_ms, left_out, .. } = self;
        writeln!(f, "  delay         p50 {p50_ms:.1}, p99 {p99_ms:.1}, p99.9 {p999_ms:.1} ms")?;
        writeln!(f, "  longest gap   {longest_gap_ms:.1} ms")?;
        if self.unresumed > 0 {
            writeln!(f, "  never resumed {} of {streams} streams", self.unresumed)?;
        } else if *resume_ms > 0.0 {
            writeln!(f, "  resumed in    {resume_ms:.1} ms")?;
        }
        if *left_out > 0 {
            let overall = self.overall_on_time * 100.0;
            writeln!(f, "  left out      {left_out}; with them, {overall:.4}% were on time")?;
        }
        if self.stall_ms > 0.0 {
            writeln!(f, "  stalled       {:.1} ms while a path worked", self.stall_ms)?;
        }
        if let Some(share) = self.rate_share {
            writeln!(f, "  rate          {:.1}% of the full rate", share * 100.0)?;
        }
        if let Some(share) = self.tcp_share {
            writeln!(f, "  TCP's share   {:.1}% of the bottleneck", share * 100.0)?;
        }
        let Self { wire_ratio, sender_ratio, air_ratio, .. } = self;
        write!(f, "  wire ratio    {wire_ratio:.3}  ({sender_ratio:.3} from the senders, ")?;
        writeln!(f, "{air_ratio:.3} after the relays)\n")?;
        self.write_also(f)?;
        writeln!(f, "  path          of bytes  of rates  wire ratio  dropped  queue full")?;
        for path in &self.paths {
            let PathReport { name, wire_ratio, overflowed, .. } = path;
            let [bytes, rates, dropped] =
                [path.byte_share, path.rate_share, path.dropped].map(|share| share * 100.0);
            write!(f, "  {name:<13} {bytes:>7.1}% {rates:>8.1}% {wire_ratio:>11.3}")?;
            writeln!(f, " {dropped:>7.2}% {overflowed:>11}")?;
        }
        Ok(())
    }

    /// Writes the failures, or that the run passed.
    pub fn write_outcome(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\n{}", if self.pass { "PASS" } else { "FAIL" })?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n  {failure}"))
    }
}
