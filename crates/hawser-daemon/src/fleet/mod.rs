//! Every host's keys and configuration, from one inventory.
//!
//! The hosts' secrets and settings follow from the inventory and the fleet's one key, so a change to the inventory
//! rewrites exactly the files that it concerns. The [`Ledger`] has what must be known of the earlier runs.

mod copies;
mod deployment;
mod desk_tunnel;
mod desks;
mod effects;
mod files;
mod host_keys;
mod inventory;
mod keys;
mod ledger;
mod lock;
mod machines;
mod migration;
mod models;
mod names;
mod numbers;
mod output;
mod plan;
mod ports;
mod retired;
mod revoked;
mod status;
mod succession;
mod targets;
mod thefts;
mod tunnel;
mod wiring;

pub use self::deployment::machine_name;
pub use inventory::Inventory;
pub use keys::FleetKey;
pub use ledger::Ledger;
pub use lock::Lock;
pub use numbers::Numbers;
pub use output::Output;
pub use plan::plan;
pub use status::status;
pub use targets::{TARGETS, TargetGroup};
