//! What the commands that play a scenario share: their options, and how they report.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use hawser_lab::scenario::{Overrides, Scenario};
use hawser_lab::transport::Options;
use hawser_proto::Policy;
use serde::Serialize;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Use this seed in place of the scenario's
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Send for this long in place of the scenario's time
    #[arg(long, value_name = "N")]
    seconds: Option<f64>,
    /// Scale the scenario's groups to this many streams in all
    #[arg(long, value_name = "N")]
    streams: Option<usize>,
    /// What goes on which path: proportional (the default), copies or lean
    #[arg(long, value_name = "NAME")]
    policy: Option<Policy>,
    /// Whether relays add recoded datagrams; they do by default
    #[arg(long, value_parser = PossibleValuesParser::new(["on", "off"]).map(|word| word == "on"))]
    recode: Option<bool>,
    /// The most bytes on the wire for each byte of messages
    #[arg(long, value_name = "RATIO")]
    budget: Option<f64>,
    /// The share of messages that may miss the deadline with one path cut
    #[arg(long, value_name = "SHARE")]
    target_miss: Option<f64>,
}

impl Args {
    /// The scenario in `file`, as these options change it.
    pub fn load(&self, file: &Path) -> anyhow::Result<Scenario> {
        let Self { seed, seconds, streams, policy, recode, budget, target_miss, .. } = *self;
        let transport = Options { policy, recode, budget, target_miss };
        Ok(Scenario::load(file)?.with(Overrides { seed, seconds, streams, transport })?)
    }

    /// Prints a report in the form that was asked for, and gives the exit code for it.
    pub fn print(
        &self,
        report: &(impl Display + Serialize),
        pass: bool,
    ) -> anyhow::Result<ExitCode> {
        print(self.json, report, pass)
    }
}

/// Prints a report, as JSON or as text, and gives the exit code for it.
pub fn print(
    json: bool,
    report: &(impl Display + Serialize),
    pass: bool,
) -> anyhow::Result<ExitCode> {
    let text = if json { serde_json::to_string(report)? } else { report.to_string() };
    writeln!(io::stdout(), "{text}")?;
    Ok(exit_code(pass))
}

/// Zero only for a run that passed.
pub fn exit_code(pass: bool) -> ExitCode {
    if pass { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
