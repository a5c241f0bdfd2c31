//! The commands that test and measure Hawser, and how they print their results.

pub mod bench;
pub mod demo;
pub mod lab;
mod network;
mod page;
mod play;
pub mod sim;

use std::fmt::Display;
use std::process::ExitCode;

use hawser_daemon::outln;
use serde::Serialize;

/// Prints a report, as JSON or as text, and gives the exit code for it.
fn print(json: bool, report: &(impl Display + Serialize), pass: bool) -> anyhow::Result<ExitCode> {
    let text = if json { serde_json::to_string(report)? } else { report.to_string() };
    outln!("{text}")?;
    Ok(exit_code(pass))
}

/// Zero only for a run that passed.
fn exit_code(pass: bool) -> ExitCode {
    if pass { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
