//! The whole `hawser` program: the operator's commands, and those that test Hawser.

#![cfg_attr(not(test), warn(clippy::print_stdout, clippy::print_stderr))]

mod trial;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use hawser_daemon::commands;

/// One ordered, low-delay stream over several lossy paths at once.
#[derive(Parser)]
#[command(name = "hawser", version)]
enum Command {
    Demo(trial::demo::Args),
    #[command(flatten)]
    Daemon(commands::Command),
    #[command(subcommand)]
    Survey(hawser_survey::commands::Survey),
    Sim(hawser_sim::command::Args),
    Lab(Box<trial::lab::Args>),
    Bench(trial::bench::Args),
}

fn main() -> ExitCode {
    commands::main(|| match commands::parse() {
        Command::Demo(args) => trial::demo::run(args),
        Command::Daemon(command) => command.run(&Command::command()),
        Command::Survey(command) => command.run(),
        Command::Sim(args) => trial::sim(args),
        Command::Lab(args) => trial::lab::run(*args),
        Command::Bench(args) => trial::bench::run(args),
    })
}
