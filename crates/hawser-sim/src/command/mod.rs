//! `hawser sim`: plays a scenario, or a swarm of random ones, in virtual time.

pub mod page;
pub mod play;

use std::fmt::Display;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use indicatif::ProgressBar;
use serde::Serialize;

use crate::swarm::{self, Shrunk};

/// The arguments that have no meaning for random scenarios.
const ONE_SCENARIO: [&str; 9] = [
    "scenario",
    "seconds",
    "streams",
    "policy",
    "recode",
    "hop_receipts",
    "budget",
    "target_miss",
    "report",
];
/// How many failures of each kind `--keep` writes.
const KEPT: usize = 30;

/// Play a scenario in virtual time, and check the result
///
/// The protocol is the one that endpoints and relays run. A seed gives the same run every time.
/// The exit code is zero only if the run passes. HAWSER_LOG=debug prints why paths change state.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    #[arg(required_unless_present_any = ["random", "draw"])]
    scenario: Option<PathBuf>,
    /// Play N random scenarios, from --seed or 0 on, and print a failing one as a file
    #[arg(long, value_name = "N", group = "random", conflicts_with_all = ONE_SCENARIO)]
    swarm: Option<u32>,
    /// Shrink up to 30 of the swarm's failures of each kind, and write them to this folder
    #[arg(long, value_name = "FOLDER", requires = "swarm")]
    keep: Option<PathBuf>,
    /// Print the scenario that the swarm draws from this seed, and play nothing
    #[arg(long, value_name = "SEED", exclusive = true)]
    draw: Option<u64>,
    /// Play N random networks, from --seed or 0 on, by default and with copies; fail if the default
    /// is worse on over 1 in 100, or ever by a factor of five, and print the worst as a file
    #[arg(long, value_name = "N", group = "random", conflicts_with_all = ONE_SCENARIO)]
    against_copies: Option<u32>,
    #[command(flatten)]
    play: play::Args,
    #[command(flatten)]
    page: page::Args,
}

impl Args {
    /// Plays what was asked for, and gives its report to `print`.
    pub fn run(self, print: impl Fn(String) -> anyhow::Result<()>) -> anyhow::Result<ExitCode> {
        if let Some(seed) = self.draw {
            return print(text(false, &swarm::draw(seed))?).map(|()| ExitCode::SUCCESS);
        }
        if let Some(file) = &self.scenario {
            let scenario = self.play.load(file)?;
            let outcome = crate::run(&scenario);
            print(text(self.play.json, &outcome)?)?;
            self.page.write(&scenario, &outcome.report, "Simulated, in virtual time.")?;
            return Ok(exit_code(outcome.report.pass));
        }
        let runs = self.swarm.or(self.against_copies).unwrap_or(0).into();
        let first = self.play.seed.unwrap_or(0);
        let end = first.checked_add(runs).context("`--seed` is too large; the seeds would wrap")?;
        let progress = ProgressBar::new(runs);
        if self.against_copies.is_some() {
            let comparison = swarm::against_copies(first..end, || progress.inc(1));
            progress.finish_and_clear();
            print(text(self.play.json, &comparison)?)?;
            return Ok(exit_code(comparison.pass));
        }
        let swarm = swarm::run(first..end, || progress.inc(1));
        progress.finish_and_clear();
        if let Some(folder) = &self.keep {
            let context = || format!("cannot write to {}", folder.display());
            fs::create_dir_all(folder).with_context(context)?;
            for Shrunk { name, file } in swarm.shrink(KEPT) {
                fs::write(folder.join(name), file).with_context(context)?;
            }
        }
        print(text(self.play.json, &swarm)?)?;
        Ok(exit_code(swarm.pass))
    }
}

/// A report as one JSON object, or as text.
pub fn text(json: bool, report: &(impl Display + Serialize)) -> serde_json::Result<String> {
    if json { serde_json::to_string(report) } else { Ok(report.to_string()) }
}

/// Zero only for a run that passed.
pub fn exit_code(pass: bool) -> ExitCode {
    if pass { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
