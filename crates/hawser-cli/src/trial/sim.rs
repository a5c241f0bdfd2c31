//! `hawser sim`: plays a scenario, or a swarm of random ones, in virtual time.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use hawser_daemon::log::trace;
use hawser_sim::swarm::{self, Shrunk};
use indicatif::ProgressBar;

use super::{page, play, print};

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

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    trace::Filter::from_env()?.print_to_stderr();
    if let Some(seed) = args.draw {
        return print(false, &swarm::draw(seed), true);
    }
    if let Some(file) = &args.scenario {
        let scenario = args.play.load(file)?;
        let outcome = hawser_sim::run(&scenario);
        let code = print(args.play.json, &outcome, outcome.report.pass)?;
        args.page.write(&scenario, &outcome.report, "Simulated, in virtual time.")?;
        return Ok(code);
    }
    let runs = args.swarm.or(args.against_copies).unwrap_or(0).into();
    let first = args.play.seed.unwrap_or(0);
    let end = first.checked_add(runs).context("`--seed` is too large; the seeds would wrap")?;
    let progress = ProgressBar::new(runs);
    if args.against_copies.is_some() {
        let comparison = swarm::against_copies(first..end, || progress.inc(1));
        progress.finish_and_clear();
        return print(args.play.json, &comparison, comparison.pass);
    }
    let swarm = swarm::run(first..end, || progress.inc(1));
    progress.finish_and_clear();
    if let Some(folder) = &args.keep {
        let context = || format!("cannot write to {}", folder.display());
        fs::create_dir_all(folder).with_context(context)?;
        for Shrunk { name, file } in swarm.shrink(KEPT) {
            fs::write(folder.join(name), file).with_context(context)?;
        }
    }
    print(args.play.json, &swarm, swarm.pass)
}
