//! The commands of the `hawser` program that an operator uses: arguments, output and exit codes.

mod check;
mod fleet;
mod init;
mod keygen;
mod manuals;
mod service;
mod token;
mod values;
mod watch;

use std::process::ExitCode;

pub use self::values::{duration, parse};
use crate::errln;

/// One command, with its arguments.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "clap takes each command's help from its arguments' type")]
#[non_exhaustive]
pub enum Command {
    Init(init::Args),
    Check(check::Args),
    Endpoint(service::endpoint::Args),
    Relay(service::relay::Args),
    Status(watch::status::Args),
    Top(watch::top::Args),
    Explain(Box<watch::explain::Args>),
    Take(watch::handover::Take),
    Release(watch::handover::Release),
    Desk(Box<watch::desk::Args>),
    Drain(watch::drain::Args),
    Reload(watch::reload::Args),
    Fleet(fleet::Args),
    Keygen(keygen::Args),
    Token(token::Args),
    Manuals(manuals::Args),
}

impl Command {
    /// Runs the command. `program` is the whole command line interface, which `manuals` describes.
    pub fn run(self, program: &clap::Command) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(args) => init::run(args),
            Self::Check(args) => check::run(args),
            Self::Endpoint(args) => service::run(|| service::endpoint::run(args)),
            Self::Relay(args) => service::run(|| service::relay::run(args)),
            Self::Status(args) => watch::status::run(args),
            Self::Top(args) => watch::top::run(args),
            Self::Explain(args) => watch::explain::run(*args),
            Self::Take(args) => watch::handover::take(args),
            Self::Release(args) => watch::handover::release(args),
            Self::Desk(args) => watch::desk::run(*args),
            Self::Drain(args) => watch::drain::run(args),
            Self::Reload(args) => watch::reload::run(args),
            Self::Fleet(args) => fleet::run(args),
            Self::Keygen(args) => keygen::run(args),
            Self::Token(args) => token::run(args),
            Self::Manuals(args) => manuals::run(args, program),
        }
    }
}

/// Sets the process up, runs `command`, and prints its error if it fails.
pub fn main(command: impl FnOnce() -> anyhow::Result<ExitCode>) -> ExitCode {
    if service::watchdog::is_watcher() {
        return service::watchdog::watch().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    hawser_io::reserve_heap();
    command().unwrap_or_else(|error| {
        errln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
