//! Puts what a scenario demands under the rule of [`hawser_testkit::seeds`].

use hawser_sim::report::{Demand, Limit, Report};
use hawser_testkit::seeds::{Figure, Run};

/// The keys that are judged over all seeds. Every other limit must hold in every run.
const SHARES: [&str; 3] = ["on_time", "cut_on_time", "worst_stream_on_time"];

/// Asserts safety, and states each other demand as a figure, which `mark` may put down to an open bug.
pub fn state(run: &mut Run, report: &Report, mut mark: impl FnMut(&str, &mut Figure)) {
    let broken = report.demands.iter().filter(|demand| demand.is_broken()).count();
    assert!(report.breaches == 0 && report.failures.len() == broken, "{:?}", report.failures);
    for Demand { key, value, limit } in &report.demands {
        let is_share = key.rsplit('.').next().is_some_and(|key| SHARES.contains(&key));
        let figure = match *limit {
            Limit::Least(least) if is_share => run.share(key, *value, least),
            Limit::Least(least) => run.at_least(key, *value, least),
            Limit::Most(most) => run.at_most(key, *value, most),
        };
        mark(key, figure);
    }
}
