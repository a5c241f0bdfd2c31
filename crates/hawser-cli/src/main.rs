//! The `hawser` program: arguments, output and exit codes. Each command has a file of its own.

mod bench;
mod check;
mod demo;
mod endpoint;
mod fleet;
mod init;
mod keygen;
mod lab;
mod manuals;
mod network;
mod page;
mod pass;
mod play;
mod relay;
mod secrets;
mod service;
mod sim;
mod watch;

use std::process::ExitCode;

use clap::Parser;

/// One ordered, low-delay stream over several lossy paths at once.
#[derive(Parser)]
#[command(name = "hawser", version)]
enum Command {
    Demo(demo::Args),
    Init(init::Args),
    Check(check::Args),
    Endpoint(endpoint::Args),
    Relay(relay::Args),
    Status(watch::status::Args),
    Top(watch::top::Args),
    Drain(watch::drain::Args),
    Fleet(fleet::Args),
    Keygen(keygen::Args),
    Pass(pass::Args),
    Sim(sim::Args),
    Lab(lab::Args),
    Bench(bench::Args),
    Manuals(manuals::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Init(args) => init::run(args),
        Command::Check(args) => check::run(args),
        Command::Endpoint(args) => endpoint::run(args),
        Command::Relay(args) => relay::run(args),
        Command::Status(args) => watch::status::run(args),
        Command::Top(args) => watch::top::run(args),
        Command::Drain(args) => watch::drain::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Keygen(args) => keygen::run(args),
        Command::Pass(args) => pass::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Lab(args) => lab::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Manuals(args) => manuals::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
