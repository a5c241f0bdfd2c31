//! The commands that test and measure Hawser, and how they print their results.

pub mod bench;
pub mod demo;
pub mod lab;
mod network;

use std::fmt::Display;
use std::process::ExitCode;

use hawser_daemon::log::trace;
use hawser_daemon::outln;
use hawser_sim::command::{self, exit_code, page, play, text};
use serde::Serialize;

/// Prints a report, as JSON or as text, and gives the exit code for it.
fn print(json: bool, report: &(impl Display + Serialize), pass: bool) -> anyhow::Result<ExitCode> {
    outln!("{}", text(json, report)?)?;
    Ok(exit_code(pass))
}

/// `hawser sim`.
pub fn sim(args: command::Args) -> anyhow::Result<ExitCode> {
    trace::Filter::from_env()?.print_to_stderr();
    args.run(|text| outln!("{text}"))
}
