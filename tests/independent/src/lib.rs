//! Checks the `hawser` program against its promises, from the outside.
//!
//! Clients send through real gateways, relays and lossy proxies while a script kills, pauses and cuts them
//! off. [`play`] returns the [`Record`] of what the clients sent and got, and [`check`] holds it against
//! each promise. All that this crate knows of Hawser comes from its documents.

mod client;
mod net;
mod payload;
mod processes;
mod proxy;
pub mod record;
mod run;
mod script;
mod verdict;

use std::path::PathBuf;

pub use record::Record;
pub use run::play;
pub use verdict::{Promise, Verdict, check};

/// Check the hawser program against its promises while its processes fail under load
#[derive(Clone, clap::Parser)]
pub struct Options {
    /// The program to check
    #[arg(long, default_value = "target/release/hawser")]
    pub hawser: PathBuf,
    /// How many cranes to run; each has one connection with three streams
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=1000))]
    pub cranes: u16,
    /// How many of them are sent 2,000 messages a second; the rest have a tenth of that [default: all]
    #[arg(long)]
    pub busy: Option<u16>,
    /// About how long to play. Every kind of fault is played, however short this is
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Draws the traffic, the losses and the order of the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the configurations and the processes' output in this new directory
    #[arg(long, value_name = "DIR")]
    pub keep: Option<PathBuf>,
}
