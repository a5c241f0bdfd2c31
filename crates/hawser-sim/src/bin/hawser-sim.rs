//! `hawser sim` as a program of its own, which builds without the services.

use std::env;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use hawser_sim::command::Args;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

#[derive(Parser)]
#[command(name = "hawser-sim", version)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn main() -> anyhow::Result<ExitCode> {
    let Command { args } = Command::parse();
    if let Some(targets) = env::var("HAWSER_LOG").ok().filter(|text| !text.is_empty()) {
        let targets =
            targets.parse::<Targets>()?.with_target("hawser::span", tracing::Level::DEBUG);
        let lines = fmt::layer().without_time().with_writer(io::stderr);
        tracing_subscriber::registry().with(targets).with(lines).init();
    }
    args.run(|text| Ok(writeln!(io::stdout(), "{text}")?))
}
