//! The rules of who controls a crane. They are values: nothing here reads a clock, takes a lock or does I/O.
//!
//! No command undoes one that was given after it. An [`Arrival`] says when a command can have been given, a [`Date`]
//! compares two commands for a desk, and an [`Order`] compares a console's takes and releases of one crane.

#![forbid(unsafe_code)]

mod date;
mod order;

pub use date::{Arrival, Date, Given, STARTS_WITHIN};
pub use order::{KeptRelease, Order, OutOfOrder};
