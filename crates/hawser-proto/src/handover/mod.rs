//! Which of a crane's consoles is in control: the rules of `docs/protocol.md`, "Several consoles".
//!
//! The crane is the responder, and only it decides. It has one session, so all its streams change hands together.
//!
//! | part | at | decides |
//! | --- | --- | --- |
//! | [`Arbiter`] | the crane | whether a console may start a session, and in which term |
//! | [`ControlRecord`] | a crane that starts | what it may believe of its memory and its disk |
//! | [`Desk`] | an endpoint | whether it has room for one more crane, and when each leaves in a drain |
//! | [`Candidate`] | a console | what it asks for, and what a refusal means |
//! | [`Order`] | a console | which of two commands came first, and so whether one may act |
//! | [`Obeyed`] | the crane | the age of its last command, which it tells for that |
//!
//! None reads a clock or has a key, so that the model checker in `model.rs` can run the rules through every order of
//! events. Their timers are in the connection's `responder` and `initiator`.

mod arbiter;
mod candidate;
mod desk;
#[cfg(test)]
mod model;
mod obeyed;
mod record;
#[cfg(test)]
mod tests;

pub use arbiter::{Arbiter, Grounds};
pub use candidate::Candidate;
pub use desk::{Desk, Reservation, Seat};
use hawser_control::OutOfOrder;
pub use hawser_control::{Given, KeptRelease, Order};
use hawser_wire::{Console, TimeDelta};
pub use obeyed::Obeyed;
pub use record::{ControlRecord, Standing};

/// For how long a crane keeps an offer that would give it to a console that was commanded to take it.
pub const TAKE_OFFER_LASTS: TimeDelta = TimeDelta::from_secs(1);
/// For how long it may make an offer again with the same keys. A recorded confirmation is useless after
/// the sum of these two times.
pub const SEED_LASTS: TimeDelta = TimeDelta::from_millis(500);

/// A take that is not confirmed in this time has failed, and can have no effect any more. That is the second for which
/// it is sent, those two times, and 100 ms.
pub const TAKE_ENDS_WITHIN: TimeDelta = TimeDelta::from_millis(2_600);

/// A console that takes a waiting crane by itself has done so within this time, so a longer wait needs an operator.
pub const WAIT_ALARM_AFTER: TimeDelta = TimeDelta::from_secs(2);

/// Who controls a crane, as far as one of its consoles knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CraneControl {
    /// This console, which has this number.
    Own(Console),
    /// Another console.
    Taken(Console),
    /// Nobody, after a release.
    Released,
    /// Nobody: it waits for a take, as after its boot.
    Waiting,
    /// The crane is not heard, or a command is under way.
    Unknown,
}

/// Why a command to take or to release a crane has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[non_exhaustive]
pub enum HandoverError {
    /// Only an initiator can take or release its peer.
    #[error("this end is the responder; give the command at a console")]
    NotAConsole,
    /// An earlier command of the same kind has not finished.
    #[error("an earlier command for this peer has not finished")]
    InProgress,
    /// There is nothing to release.
    #[error("this console is not in control")]
    NotInControl,
    /// The crane has been taken or released since the command was given, or since this console last heard of it.
    #[error(
        "another console has just taken control, or the crane has just been released or restarted; give the command again to take it all the same"
    )]
    Overtaken,
    /// The crane's answer has not come. It may have been lost after the command had its effect.
    #[error("the peer has not confirmed it in time; its status will show who is in control")]
    NoAnswer,
    /// The crane is not heard, so it is not known whether it waits for a take. Nothing was done.
    #[error("the peer is not heard, and may be waiting for a take")]
    NotHeard,
    /// The disk of a crane with no list of consoles has failed or is too slow. A take has had no effect. After a
    /// release the crane obeys no console, but may forget that when it restarts.
    #[error(
        "the crane cannot save the change in its state directory; repair its disk, and give the command again"
    )]
    NotSaved,
    /// The console was held up, so whoever gave the command may have been told that it failed. Or a later take has come first.
    #[error(
        "the command was too old when the console read it, and has had no effect; give it again"
    )]
    Stale,
}

impl From<OutOfOrder> for HandoverError {
    fn from(why: OutOfOrder) -> Self {
        match why {
            OutOfOrder::InDoubt => Self::NoAnswer,
            OutOfOrder::Released => Self::Overtaken,
            OutOfOrder::Taken => Self::Stale,
        }
    }
}
