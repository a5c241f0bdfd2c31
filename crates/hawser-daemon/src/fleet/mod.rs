//! Every host's keys and configuration, from one inventory.
//!
//! The output is a pure function of the inventory and the fleet's one key. So there is no database
//! of what was issued, and a change to the inventory rewrites exactly the files that it concerns.

mod desks;
mod files;
mod host_keys;
mod inventory;
mod keys;
mod machines;
mod models;
mod numbers;
mod output;
mod plan;
mod ports;
mod revoked;
mod status;
mod succession;
mod targets;
mod tunnel;
mod wiring;

pub use inventory::Inventory;
pub use keys::FleetKey;
pub use numbers::Numbers;
pub use output::Output;
pub use plan::plan;
pub use status::status;
