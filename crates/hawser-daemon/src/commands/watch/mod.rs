//! The commands for running processes: `hawser status`, `top`, `desk`, `drain`, `reload`, `take` and `release`.

mod batches;
pub mod desk;
pub mod drain;
pub mod handover;
pub mod reload;
pub mod status;
pub mod top;

mod remote;
mod table;
mod view;

use std::{io, thread};

use anyhow::Context;

use self::remote::Remote;
use crate::monitor::{Status, Target};

/// What a process said, or why it did not.
type Answer = (Target, io::Result<Status>);

/// Which processes to ask.
#[derive(clap::Args)]
struct Targets {
    /// The `host:port` of each one's metrics [default: every endpoint and relay on this machine]
    #[arg(value_name = "ADDRESS")]
    given: Vec<Target>,
    #[command(flatten)]
    remote: Remote,
}

impl Targets {
    fn named(&self) -> anyhow::Result<Vec<Target>> {
        Ok([self.given.clone(), self.remote.targets()?].concat())
    }
}

fn or_local(named: Vec<Target>) -> anyhow::Result<Vec<Target>> {
    if named.is_empty() { local() } else { Ok(named) }
}

fn local() -> anyhow::Result<Vec<Target>> {
    Target::local().context("cannot list this machine's sockets; give an address to ask")
}

/// Asks all at once, so that those that do not answer are waited for together.
fn ask(targets: Vec<Target>, peers: usize) -> Vec<Answer> {
    let asking = targets.into_iter().map(|target| thread::spawn(move || ask_one(target, peers)));
    let asking: Vec<_> = asking.collect();
    asking.into_iter().map(|thread| thread.join().expect("asking does not panic")).collect()
}

fn ask_one(target: Target, peers: usize) -> Answer {
    let status = target.status(peers);
    (target, status)
}
