//! What the commands that run until they are stopped have in common.

use anyhow::Context;
use hawser::config::ConfigError;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// SIGTERM and SIGINT, caught.
pub struct Stop(Signals);

impl Stop {
    /// Call this before the service starts, so that a signal sent as soon as it is ready still
    /// stops it cleanly.
    pub fn catch() -> anyhow::Result<Self> {
        Signals::new([SIGTERM, SIGINT]).map(Self).context("cannot catch signals")
    }

    /// Waits for one of them.
    pub fn wait(&mut self) {
        self.0.forever().next();
    }
}

/// Shows a configuration's warnings.
pub fn warn(warnings: &[ConfigError]) {
    for warning in warnings {
        eprintln!("warning: {warning}");
    }
}
