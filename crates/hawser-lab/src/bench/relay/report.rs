//! The load processes' counters, and the report made from them.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::plan::{LOSS, Options, Stage};
use hawser_sim::histogram::{Histogram, slot};
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// What a load process saw.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Outcome {
    /// For each stage.
    pub stage_counts: Vec<StageCounts>,
    pub checks: Checks,
}

/// The packets of one stage. One that is passed on belongs to the stage in which it was sent.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StageCounts {
    pub offered: u64,
    pub frames: u64,
    pub out: u64,
    pub recoded: u64,
    /// Offered packets that the relay forwarded, or replaced by a recoded packet.
    pub carried: u64,
    pub on_time: u64,
    pub whole_streams: u64,
    /// The relay's answers to the hops' reports.
    pub answers: u64,
    pub delays: Histogram<6>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checks {
    pub wrong: u64,
    pub decoded: u64,
    pub recoded: u64,
    pub terms: u64,
    pub overflowed: u64,
}

/// The CPU time used up to a moment.
#[derive(Clone, Copy)]
pub(super) struct Spent {
    pub at: Nanos,
    pub relay: Nanos,
    pub load: Nanos,
}

impl Outcome {
    pub fn merge(&mut self, other: Self) {
        for (stage, part) in other.stage_counts.iter().enumerate() {
            let sum = slot(&mut self.stage_counts, stage);
            sum.offered += part.offered;
            sum.frames += part.frames;
            sum.out += part.out;
            sum.recoded += part.recoded;
            sum.carried += part.carried;
            sum.on_time += part.on_time;
            sum.whole_streams += part.whole_streams;
            sum.answers += part.answers;
            sum.delays.merge(&part.delays);
        }
        self.checks.wrong += other.checks.wrong;
        self.checks.decoded += other.checks.decoded;
        self.checks.recoded += other.checks.recoded;
        self.checks.terms += other.checks.terms;
        self.checks.overflowed += other.checks.overflowed;
    }
}

/// What the benchmark found.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Streams, each with its own destination.
    pub streams: usize,
    /// At the rate that was asked for.
    #[serde(flatten)]
    pub steady: Flow,
    /// Datagrams that failed their tag, and the sample's false packets and wrongly decoded symbols.
    pub wrong: u64,
    /// Symbols of the sampled streams that were decoded from recoded packets, and compared with
    /// what was sent.
    pub decoded: u64,
    /// The mean number of symbols in the sample's recoded packets, warm-up included.
    pub mix_symbols: f64,
    /// The share that each receiver's hop lost.
    pub loss: f64,
    /// Drops at the load's own sockets. They count against the relay, but are not its fault.
    pub load_overflowed: u64,
    /// The relay's greatest resident memory.
    pub rss_mib: f64,
    /// A plain receive-and-send loop, one call a packet each way, saturated.
    pub bare_forwarder_ns_per_packet: f64,
    /// During the surge or the outage, if there was one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub surge: Option<Flow>,
    /// From 0.5 to 1 s after it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery: Option<Flow>,
}

/// What went through the relay at one rate. Packets are sources, repairs and recoded ones.
#[derive(Debug, Serialize)]
pub struct Flow {
    /// Packets a second that were sent to the relay, or held back because it had refused their stream.
    pub in_pps: f64,
    /// Those that it sent on, recoded ones included.
    pub out_pps: f64,
    /// The recoded ones.
    pub recoded_pps: f64,
    /// The hops' reports that it answered besides. They cost time, but do not count as packets.
    pub reports_per_second: f64,
    /// The mean number of a stream's packets that were sent together.
    pub frame_packets: f64,
    /// The share of the packets in that did not come out.
    pub dropped: f64,
    /// Those that came out within 15 ms, for each second.
    pub on_time_pps: f64,
    /// The streams that had 95% of their packets on time.
    pub whole_streams: u64,
    /// The relay's user and kernel time, for each second.
    pub cores: f64,
    /// The same, for each packet out.
    pub cpu_ns_per_packet: f64,
    /// From before the load writes a frame to the kernel's timestamp at the destination.
    pub added_delay_p50_ms: f64,
    /// Likewise.
    pub added_delay_p99_ms: f64,
    /// What both ends of the load took.
    pub load_cores: f64,
}

impl Report {
    /// `spent` has a reading before the first stage, and after each.
    pub(super) fn new(
        options: &Options,
        Outcome { stage_counts, checks }: &Outcome,
        spent: &[Spent],
        peak_kib: u64,
        bare_forwarder_ns_per_packet: f64,
    ) -> Self {
        let stages = options.stages(0);
        let flow = |stage: usize| {
            let length = stages[stage].end - stages[stage - 1].end;
            Flow::new(&stage_counts[stage], length, spent[stage], spent[stage + 1])
        };
        Self {
            streams: options.streams,
            steady: flow(Stage::STEADY),
            wrong: checks.wrong,
            decoded: checks.decoded,
            mix_symbols: ratio(checks.terms, checks.recoded),
            loss: LOSS,
            load_overflowed: checks.overflowed,
            rss_mib: ratio(peak_kib, 1024),
            bare_forwarder_ns_per_packet,
            surge: options.surge.map(|_| flow(Stage::SURGE)),
            recovery: options.surge.map(|_| flow(Stage::RECOVERY)),
        }
    }
}

impl Flow {
    fn new(counts: &StageCounts, length: Nanos, before: Spent, after: Spent) -> Self {
        let rate = |count| ratio(count, length) * SECOND as f64;
        let delay = |share| ratio(counts.delays.quantile(share), MILLI);
        let cores = ratio(after.relay - before.relay, after.at - before.at);
        Self {
            in_pps: rate(counts.offered),
            out_pps: rate(counts.out),
            recoded_pps: rate(counts.recoded),
            reports_per_second: rate(counts.answers),
            frame_packets: ratio(counts.offered, counts.frames),
            dropped: ratio(counts.offered.saturating_sub(counts.carried), counts.offered),
            on_time_pps: rate(counts.on_time),
            whole_streams: counts.whole_streams,
            cores,
            cpu_ns_per_packet: cores * ratio(length, counts.out),
            added_delay_p50_ms: delay(0.5),
            added_delay_p99_ms: delay(0.99),
            load_cores: ratio(after.load - before.load, after.at - before.at),
        }
    }
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { streams, steady, wrong, decoded, mix_symbols, rss_mib, .. } = self;
        let bare = self.bare_forwarder_ns_per_packet;
        writeln!(f, "{streams} streams, whose receivers lose {}%\n{steady}", self.loss * 100.0)?;
        for (name, flow) in
            [("in the surge or outage", &self.surge), ("from 0.5 to 1 s after it", &self.recovery)]
        {
            flow.iter().try_for_each(|flow| writeln!(f, "{name}\n{flow}"))?;
        }
        let times = steady.cpu_ns_per_packet / bare;
        writeln!(f, "a bare forwarder takes {bare:.0} ns; the relay took {times:.2} times that")?;
        if self.load_overflowed > 0 {
            writeln!(f, "the load could not keep up: {} drops were its own", self.load_overflowed)?;
        }
        write!(f, "{rss_mib:.0} MiB; {mix_symbols:.1} symbols in a recoded one; ")?;
        write!(f, "{decoded} symbols decoded; {wrong} wrong")
    }
}

impl fmt::Display for Flow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { in_pps, out_pps, recoded_pps, frame_packets, cores, load_cores, .. } = self;
        let (dropped, ns) = (self.dropped * 100.0, self.cpu_ns_per_packet);
        let (p50, p99) = (self.added_delay_p50_ms, self.added_delay_p99_ms);
        writeln!(f, "  in     {in_pps:.0}/s, {frame_packets:.1} at a time; {dropped:.3}% dropped")?;
        writeln!(f, "  out    {out_pps:.0}/s, of which {recoded_pps:.0} recoded")?;
        let Self { on_time_pps, whole_streams, .. } = self;
        writeln!(f, "  timely {on_time_pps:.0}/s; {whole_streams} streams are whole")?;
        writeln!(
            f,
            "  cpu    {cores:.2} cores, {ns:.0} ns a packet (load: {load_cores:.2} cores)"
        )?;
        write!(f, "  delay  {p50:.2} ms median, {p99:.2} ms p99")
    }
}
