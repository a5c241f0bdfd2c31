//! The part of a report that is about the `also` streams.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::Report;
use crate::checker::Verdict;
use crate::scenario::Scenario;
use crate::time::as_millis;

/// The figures of the `also` streams that have one name. Each means what it does in a [`Report`].
#[derive(Clone, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "`Report` describes the keys")]
pub struct AlsoReport {
    pub sent: u64,
    pub left_out: u64,
    pub missed: u64,
    pub on_time: f64,
    pub worst_stream_on_time: f64,
    pub lost: u64,
    pub breaches: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub longest_gap_ms: f64,
}

impl AlsoReport {
    fn new(verdict: &Verdict) -> Self {
        Self {
            sent: verdict.sent,
            left_out: verdict.left_out,
            missed: verdict.missed,
            on_time: 1.0 - verdict.missed_share(),
            worst_stream_on_time: 1.0 - verdict.worst_stream.0,
            lost: verdict.lost,
            breaches: verdict.breaches(),
            p50_ms: as_millis(verdict.delays.quantile(0.5)),
            p99_ms: as_millis(verdict.delays.quantile(0.99)),
            longest_gap_ms: as_millis(verdict.longest_gap),
        }
    }

    /// The figures for each name. Groups that use the same name are added together.
    pub(super) fn by_name(scenario: &Scenario, verdict: &Verdict) -> BTreeMap<String, Self> {
        let mut sums = BTreeMap::<_, Verdict>::new();
        for (also, verdict) in scenario.also_tables().zip(&verdict.also) {
            sums.entry(also.name.clone()).or_default().merge(verdict);
        }
        sums.into_iter().map(|(name, sum)| (name, Self::new(&sum))).collect()
    }
}

impl Report {
    /// Holds each group's `also` streams to the promises, and to their own `expect`.
    pub(super) fn check_also(&mut self, scenario: &Scenario, verdict: &Verdict) {
        for (also, verdict) in scenario.also_tables().zip(&verdict.also) {
            let (figures, expect) = (AlsoReport::new(verdict), also.expect);
            let healed_on_time = verdict.on_time_since(scenario, scenario.also_recovered_at(also));
            let name = Some(also.name.as_str());
            self.check_offences(name, verdict);
            let shares = [
                ("on_time", figures.on_time, expect.on_time),
                ("worst_stream_on_time", figures.worst_stream_on_time, expect.worst_stream_on_time),
                ("healed_on_time", healed_on_time, expect.healed_on_time),
            ];
            let times = [
                ("p99_ms", figures.p99_ms, expect.p99_ms),
                ("longest_gap_ms", figures.longest_gap_ms, expect.longest_gap_ms),
                ("heal_ms", as_millis(verdict.heal), expect.heal_ms),
                ("stall_ms", as_millis(verdict.stall), expect.stall_ms),
            ];
            self.check_limits(name, &shares, &times);
        }
    }

    pub(super) fn write_also(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.also.is_empty() {
            return Ok(());
        }
        writeln!(f, "  also            on time     missed     p50     p99  longest gap")?;
        for (name, also) in &self.also {
            let AlsoReport { missed, p50_ms, p99_ms, longest_gap_ms, .. } = also;
            write!(f, "  {name:<13} {:>8.4}% {missed:>10}", also.on_time * 100.0)?;
            writeln!(f, " {p50_ms:>7.1} {p99_ms:>7.1} {longest_gap_ms:>9.1} ms")?;
        }
        writeln!(f)
    }
}
