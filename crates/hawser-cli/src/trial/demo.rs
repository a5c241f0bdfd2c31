//! `hawser demo`

use std::env;
use std::process::ExitCode;

use hawser_daemon::outln;
use hawser_lab::lab::{self, Settings, Summary, demo};

use super::{exit_code, page};

/// Watch two cranes survive a dead relay, a restart and a cut fibre, in twenty seconds
///
/// It runs real senders, relays and receivers on this machine, and ends with a verdict on each promise.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    page: page::Args,
}

pub fn run(Args { page }: Args) -> anyhow::Result<ExitCode> {
    let (plan, settings) = (demo::plan(), Settings::new(env::current_exe()?));
    outln!("{}", demo::PROLOGUE)?;
    let mut comment = |progress| _ = outln!("{}", demo::commentary(&plan.scenario, progress));
    let summary = Summary::new(&[lab::play(&plan, None, &settings, &mut comment)?])?;
    outln!("\n{}", demo::Promises(&plan.scenario, &summary))?;
    page.write(&plan.scenario, &summary.report, &summary.driver())?;
    Ok(exit_code(summary.report.pass))
}
