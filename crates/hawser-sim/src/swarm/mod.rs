//! Plays many short random scenarios, to find the failures that nobody thought to write down.

mod against_copies;
mod draw;
mod faults;
mod networks;
mod shrink;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;
use serde::Serialize;

pub use self::against_copies::{Comparison, Worse, against_copies};
pub use self::draw::draw;
pub use self::networks::draw_network;
use crate::scenario::Scenario;

/// What came of a swarm.
#[derive(Clone, Debug, Serialize)]
pub struct Swarm {
    /// Whether every run passed.
    pub pass: bool,
    /// How many were played.
    pub runs: u64,
    /// The messages sent in all.
    pub sent: u64,
    /// Those of them that were delivered in time and count towards the shares.
    pub on_time: u64,
    /// How many runs failed.
    pub failed: u64,
    /// The seeds of those, by the first reason that each gave.
    pub failed_seeds: BTreeMap<String, Vec<u64>>,
    /// The one with the lowest seed, less all that it does not need in order to fail.
    pub replay: Option<String>,
}

/// What came of one run.
struct Trial {
    sent: u64,
    on_time: u64,
    failures: Vec<String>,
}

impl Trial {
    fn of(scenario: &Scenario) -> Self {
        match catch_unwind(|| crate::run(scenario).report) {
            Ok(report) => {
                let on_time = report.sent - report.left_out - report.missed;
                Self { sent: report.sent, on_time, failures: report.failures }
            }
            Err(panic) => {
                let owned = panic.downcast_ref::<String>().map(String::as_str);
                let text = owned.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
                Self { sent: 0, on_time: 0, failures: vec![format!("panic: {text}")] }
            }
        }
    }

    /// The first reason for failing, with each figure and what follows a bracket left out.
    fn kind(&self) -> Option<String> {
        let reason = self.failures.first()?.split(" (").next()?;
        let words = reason.split(' ').filter(|word| !word.contains(|c: char| c.is_ascii_digit()));
        Some(words.collect::<Vec<_>>().join(" "))
    }
}

/// Draws a scenario from each of `seeds`, and plays it. `progress` is called after each.
pub fn run(seeds: Range<u64>, progress: impl Fn() + Sync) -> Swarm {
    let play = |seed| {
        let trial = Trial::of(&draw(seed));
        progress();
        (trial.sent, trial.on_time, Vec::from_iter(trial.kind().map(|kind| (seed, kind))))
    };
    let (sent, on_time, failures) = seeds
        .clone()
        .into_par_iter()
        .map(play)
        .reduce(|| (0, 0, Vec::new()), |a, b| (a.0 + b.0, a.1 + b.1, [a.2, b.2].concat()));
    let mut failed_seeds = BTreeMap::<_, Vec<_>>::new();
    failures
        .iter()
        .for_each(|(seed, kind)| failed_seeds.entry(kind.clone()).or_default().push(*seed));
    Swarm {
        pass: failures.is_empty(),
        runs: seeds.end - seeds.start,
        sent,
        on_time,
        failed: failures.len() as u64,
        failed_seeds,
        replay: failures.first().map(|(seed, kind)| replay(*seed, kind)),
    }
}

fn replay(seed: u64, kind: &str) -> String {
    let fails_alike = |scenario: &Scenario| Trial::of(scenario).kind().as_deref() == Some(kind);
    let scenario = shrink::shrink(draw(seed), fails_alike);
    let reasons = Trial::of(&scenario).failures.join("\n");
    reasons.lines().map(|line| format!("# {line}\n")).collect::<String>() + &scenario.to_string()
}

/// The summary is all comments, so that the whole is a scenario file that replays the failure.
impl fmt::Display for Swarm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, sent, on_time, failed, .. } = self;
        let verdict = if self.pass { "PASS" } else { "FAIL" };
        write!(
            f,
            "# {verdict}: {failed} of {runs} runs failed; {on_time} of {sent} messages were in time"
        )?;
        for (kind, seeds) in &self.failed_seeds {
            let (kind, first) = (kind.replace('\n', " "), &seeds[..seeds.len().min(8)]);
            write!(f, "\n#   {} times: {kind}; first seeds {first:?}", seeds.len())?;
        }
        self.replay.iter().try_for_each(|file| write!(f, "\n#\n{file}"))
    }
}
