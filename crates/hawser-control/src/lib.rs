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
//! A command is done, refused with no effect, or of [unknown](Failure) outcome, and none undoes one that was given after it.
//! A host orders its own commands by its own clock. For those of all others, a crane or a desk has a revision, and tells
//! its age. A command names a revision only if that is surely older than itself, and acts only in that revision.
//! A desk's is in its [`Claim`]. A crane's is its session, and for a take the challenge that an [`Order`] keeps.

#![forbid(unsafe_code)]

mod desk;
mod host;
#[cfg(test)]
mod model;
mod note;
mod order;
mod record;

pub use desk::{Desk, Drive, Route};
pub use hawser_wire::format::record::{DriveTerms, Grant};
pub use host::{
    Assign, COMMAND_WITHIN, CommandId, Effect, Failure, Host, Listing, Refusal, Release, Stays,
};
pub use note::{Assignment, Cause, Claim, Mode, NOTE_DEADLINE, Offer};
pub use order::{Given, KeptRelease, Order, OutOfOrder};
pub use record::{NOBODY, Record, SessionStart};
