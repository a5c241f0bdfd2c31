//! The `hawser` program: arguments, output and exit codes. Each command has a file of its own.

mod check;
mod fleet;
mod init;
mod manuals;
mod secrets;
mod service;
mod trial;
mod watch;

use std::process::ExitCode;

use clap::Parser;

/// One ordered, low-delay stream over several lossy paths at once.
#[derive(Parser)]
#[command(name = "hawser", version)]
enum Command {
    Demo(trial::demo::Args),
    Init(init::Args),
    Check(check::Args),
    Endpoint(service::endpoint::Args),
    Relay(service::relay::Args),
    Status(watch::status::Args),
    Top(watch::top::Args),
    Drain(watch::drain::Args),
    Fleet(fleet::Args),
    Keygen(secrets::keygen::Args),
    Pass(secrets::pass::Args),
    Sim(trial::sim::Args),
    Lab(trial::lab::Args),
    Bench(trial::bench::Args),
    Manuals(manuals::Args),
}

fn main() -> ExitCode {
    hawser_io::reserve_heap();
    let outcome = match Command::parse() {
        Command::Demo(args) => trial::demo::run(args),
        Command::Init(args) => init::run(args),
        Command::Check(args) => check::run(args),
        Command::Endpoint(args) => service::endpoint::run(args),
        Command::Relay(args) => service::relay::run(args),
        Command::Status(args) => watch::status::run(args),
        Command::Top(args) => watch::top::run(args),
        Command::Drain(args) => watch::drain::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Keygen(args) => secrets::keygen::run(args),
        Command::Pass(args) => secrets::pass::run(args),
        Command::Sim(args) => trial::sim::run(args),
        Command::Lab(args) => trial::lab::run(args),
        Command::Bench(args) => trial::bench::run(args),
        Command::Manuals(args) => manuals::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
