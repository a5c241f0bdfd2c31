//! The commands that run until they are stopped.

mod diagnose;
pub mod endpoint;
mod last_run;
mod manager;
mod process;
pub mod relay;
pub(super) mod watchdog;

pub use process::{run, warn, warn_of_host, warn_of_relays_host};
