//! The `hawser` program without the simulator, the lab and the benchmarks. The Debian package
//! installs it as `/usr/bin/hawser`.

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use hawser_daemon::commands;

/// One ordered, low-delay stream over several lossy paths at once.
#[derive(Parser)]
#[command(name = "hawser", version)]
enum Command {
    #[command(flatten)]
    Daemon(commands::Command),
    #[command(subcommand)]
    Survey(hawser_survey::commands::Measure),
}

fn main() -> ExitCode {
    commands::main(|| match commands::parse() {
        Command::Daemon(command) => command.run(&Command::command()),
        Command::Survey(command) => command.run(),
    })
}
