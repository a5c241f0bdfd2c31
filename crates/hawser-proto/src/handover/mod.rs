//! Which of a crane's consoles is in control: the rules of `docs/protocol.md`, "Several consoles".
//!
//! The crane is the responder, and only it decides. It has one session, so all its streams change hands together.
//!
//! | part | at | decides |
//! | --- | --- | --- |
//! | [`Arbiter`] | the crane | whether a console may start a session, and in which term |
//! | [`Candidate`] | a console | what it asks for, and what a refusal means |
//!
//! Neither has a clock or a key, so that the model checker in `model.rs` can run them through every order of
//! events. Their timers are in the connection's `responder` and `initiator`.

mod arbiter;
mod candidate;
#[cfg(test)]
mod model;

pub use arbiter::{Arbiter, Grounds};
pub use candidate::Candidate;

use crate::TimeDelta;

/// For how long a crane keeps an offer that would give it to a console that was commanded to take it.
pub const TAKE_OFFER_LASTS: TimeDelta = TimeDelta::from_secs(1);
/// For how long it may make an offer again with the same keys. A recorded confirmation is useless after
/// the sum of these two times.
pub const SEED_LASTS: TimeDelta = TimeDelta::from_millis(500);

/// Why a command to take or to release a crane has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[non_exhaustive]
pub enum HandoverError {
    /// Only an initiator can take or release its peer.
    #[error("this end is the responder; give the command at a console")]
    NotAConsole,
    /// An earlier command has not finished.
    #[error("an earlier command for this peer has not finished")]
    InProgress,
    /// There is nothing to release.
    #[error("this console is not in control")]
    NotInControl,
    /// Another console has got control since this one last heard of the crane.
    #[error(
        "another console has just taken control; give the command again to take it from that one"
    )]
    Overtaken,
    /// The crane's answer has not come. It may have been lost after the command had its effect.
    #[error("the peer has not confirmed it in time; its status will show who is in control")]
    NoAnswer,
    /// The console was held up, so whoever gave the command may have been told that it failed.
    #[error(
        "the command was too old when the console read it, and has had no effect; give it again"
    )]
    Stale,
}
