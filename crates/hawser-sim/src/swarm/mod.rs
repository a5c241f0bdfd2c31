//! Plays many random scenarios, to find the failures that nobody thought to write down.

mod against_copies;
mod demands;
mod dice;
mod draw;
mod faults;
mod impairments;
mod mix;
mod networks;
mod shrink;
mod streams;
mod threads;
mod tight;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;

pub use self::against_copies::{Comparison, Worse, against_copies};
pub use self::draw::{draw, draw_with_room};
pub use self::networks::draw_network;
use crate::scenario::Scenario;

/// The time after which one failing scenario is shrunk no further.
const SHRINK_TIME: Duration = Duration::from_secs(60);

/// The results of a swarm.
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
    /// The seeds of those, by reason. A run with several reasons is listed under each.
    pub failed_seeds: BTreeMap<String, Vec<u64>>,
    /// The one with the lowest seed, shrunk, as a scenario file.
    pub replay: Option<String>,
}

/// A failing scenario, without all that it does not need in order to fail.
#[derive(Clone, Debug)]
pub struct Shrunk {
    /// A file name that puts like failures together: the reason, the faults left, and the seed.
    pub name: String,
    /// A scenario file, which starts with the reasons as comments.
    pub file: String,
}

/// The result of one run.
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

    /// The different reasons for failing. One must not hide another, which may be a breach.
    fn kinds(&self) -> BTreeSet<String> {
        self.failures.iter().map(|reason| kind(reason)).collect()
    }
}

/// A reason for failing, without its figures, its stream's name, or what follows a bracket.
fn kind(reason: &str) -> String {
    let words = reason.split_whitespace().take_while(|word| !word.starts_with('('));
    let words = words.map(|word| match word {
        _ if word.starts_with("also.") => "also:",
        _ if word.contains(|c: char| c.is_ascii_digit()) => "N",
        _ => word,
    });
    words.collect::<Vec<_>>().join(" ")
}

/// Draws a scenario from each of `seeds`, and plays it. `progress` is called after each.
pub fn run(seeds: Range<u64>, progress: impl Fn() + Sync) -> Swarm {
    let play = |seed| {
        let trial = Trial::of(&draw(seed));
        progress();
        (
            trial.sent,
            trial.on_time,
            Vec::from_iter(trial.kinds().into_iter().map(|kind| (seed, kind))),
        )
    };
    let runs = seeds.end - seeds.start;
    // Runs differ a thousandfold in cost, so threads take few at a time.
    let numbers = (0..runs as usize).into_par_iter().with_max_len(16);
    let (sent, on_time, failures) = numbers
        .map(|number| play(seeds.start + number as u64))
        .reduce(|| (0, 0, Vec::new()), |a, b| (a.0 + b.0, a.1 + b.1, [a.2, b.2].concat()));
    let mut failed_seeds = BTreeMap::<_, Vec<_>>::new();
    for (seed, kind) in &failures {
        failed_seeds.entry(kind.clone()).or_default().push(*seed);
    }
    Swarm {
        pass: failures.is_empty(),
        runs,
        sent,
        on_time,
        failed: failures.chunk_by(|a, b| a.0 == b.0).count() as u64,
        failed_seeds,
        replay: failures.first().map(|(seed, kind)| Shrunk::new(*seed, kind).file),
    }
}

impl Swarm {
    /// Shrinks the first `most` failures of each kind.
    pub fn shrink(&self, most: usize) -> Vec<Shrunk> {
        let kinds = self.failed_seeds.iter();
        let failures =
            kinds.flat_map(|(kind, seeds)| seeds.iter().take(most).map(move |s| (*s, kind)));
        let failures = Vec::from_iter(failures).into_par_iter().with_max_len(1);
        failures.map(|(seed, kind)| Shrunk::new(seed, kind)).collect()
    }
}

impl Shrunk {
    fn new(seed: u64, kind: &str) -> Self {
        let fails_alike = |scenario: &Scenario| Trial::of(scenario).kinds().contains(kind);
        let scenario = shrink::shrink(draw(seed), SHRINK_TIME, fails_alike);
        let text = scenario.to_string();
        let faults: BTreeSet<_> =
            text.lines().filter_map(|line| line.strip_prefix("do = ")).collect();
        let name = format!("{kind:.24} {faults:?} {seed}");
        let words = name.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        let reasons = Trial::of(&scenario).failures.join("\n");
        Self {
            name: words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-") + ".toml",
            file: reasons.lines().map(|line| format!("# {line}\n")).collect::<String>() + &text,
        }
    }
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
            let first = &seeds[..seeds.len().min(8)];
            write!(f, "\n#   {} times: {kind}; first seeds {first:?}", seeds.len())?;
        }
        self.replay.iter().try_for_each(|file| write!(f, "\n#\n{file}"))
    }
}
