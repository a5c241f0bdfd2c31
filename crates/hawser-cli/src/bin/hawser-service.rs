//! The `hawser` program without the simulator, the lab and the benchmarks. The Debian package
//! installs it as `/usr/bin/hawser`.

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use hawser_daemon::commands::{self, Command};

/// One ordered, low-delay stream over several lossy paths at once.
#[derive(Parser)]
#[command(name = "hawser", version)]
struct Program {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    commands::main(|| commands::parse::<Program>().command.run(&Program::command()))
}
