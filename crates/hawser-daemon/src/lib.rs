//! Hawser's services and the commands that operate them.
//!
//! - [`gateway`] carries the traffic of applications that do not link Hawser (`hawser endpoint`).
//! - [`adapters`] are its ways to reach them.
//! - [`switchboard`] joins a centre's cranes to its desks.
//! - [`relay`] forwards and recodes (`hawser relay`).
//! - [`monitor`] serves their status and metrics, or those of any [`hawser::Endpoint`].
//! - [`diagnosis`] names what is wrong with them.
//! - [`log`] defines and writes their JSON lines.
//! - [`commands`] is the command line interface, which prints through [`output`].

#![cfg_attr(not(test), warn(clippy::print_stdout, clippy::print_stderr))]

pub mod adapters;
pub mod commands;
pub mod diagnosis;
pub mod gateway;
pub mod log;
pub mod monitor;
pub mod output;
pub mod relay;
pub mod switchboard;

mod cost;
mod fleet;
mod incidents;
pub mod secrets;
mod spool;

/// A lab sets this variable for its endpoints. They then store no incidents, which a lab that is killed would leave behind.
pub const IN_A_LAB: &str = "HAWSER_IN_A_LAB";
