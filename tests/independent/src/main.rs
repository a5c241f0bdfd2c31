//! Plays one run, and prints a line for each promise.

use std::process::ExitCode;

use clap::Parser;
use hawser_independent::{Options, check, play};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    options: Options,
    /// Also fail on a missed rate or time limit, which takes a quiet machine
    #[arg(long)]
    strict: bool,
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let verdict = check(&play(&args.options)?);
    print!("{verdict}");
    let passed = verdict.broken().is_empty() && (!args.strict || verdict.is_within_limits());
    println!("{}", if passed { "PASS" } else { "FAIL" });
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
