//! The rules of control: which desk drives a crane, and which desks watch it. `docs/desks.md` is the guide.
//!
//! Each party is a value, with no lock, clock or I/O. So the model checker runs the same code as the services.
//!
//! | value | at | has |
//! | --- | --- | --- |
//! | [`Record`] | a crane | its driver and its watchers, each by its [`Grant`] |
//! | [`Desk`] | a desk | one grant at most, which it tells all its hosts in a [`Claim`] |
//! | [`Host`] | a host | nothing that must last. It makes grants, and joins a desk to a crane while both have the same one |
//!
//! A desk drives through a host, or directly, as the end of its own connection to the crane. The rules are the same, but a
//! direct grant is only an offer until its desk has connected, and then needs no host.
//!
//! All are only in memory, and only a command puts a grant into a crane or a desk. Either can drop it for good. So no disk,
//! timer or partition gives control, and a host that was paused cannot bring back what has ended.
//!
//! No command undoes one that was given after it. An [`Arrival`] says when a command can have been given, a [`Date`]
//! compares two commands for a desk, and an [`Order`] compares a console's takes and releases of one crane.

#![forbid(unsafe_code)]

mod date;
mod desk;
mod host;
#[cfg(test)]
mod model;
mod note;
mod order;
mod record;

pub use date::{Arrival, Date, Given, Listener, STARTS_WITHIN};
pub use desk::{Desk, Drive, Route};
pub use hawser_wire::format::record::{DriveTerms, Grant};
pub use host::{
    Assign, COMMAND_WITHIN, CommandId, Direct, Effect, Host, Listing, Refusal, Release,
};
pub use note::{Assignment, Cause, Claim, Mode, NOTE_DEADLINE, Offer};
pub use order::{KeptRelease, Order, OutOfOrder};
pub use record::{NOBODY, Record, SessionStart};
