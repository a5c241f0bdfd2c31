//! Every host's keys and configuration, from one inventory.
//!
//! The hosts' files are a pure function of the inventory and the fleet's one key, so a change to the
//! inventory rewrites exactly the files that it concerns. What the output remembers of earlier runs
//! only makes a run refuse, warn or list more.

mod desks;
mod files;
mod host_keys;
mod inventory;
mod keys;
mod lock;
mod machines;
mod models;
mod numbers;
mod output;
mod plan;
mod ports;
mod retired;
mod revoked;
mod status;
mod succession;
mod targets;
mod tunnel;
mod wiring;

pub use inventory::Inventory;
pub use keys::FleetKey;
pub use lock::Lock;
pub use numbers::Numbers;
pub use output::Output;
pub use plan::plan;
pub use status::status;
