//! What a host can be commanded, and how that can fail.

use std::collections::BTreeSet;

use hawser_wire::{PublicKey, Time, TimeDelta};

use crate::{Cause, Given, Mode};

/// A command that is not confirmed so long after its start has failed.
pub const COMMAND_WITHIN: TimeDelta = TimeDelta::from_secs(2);

/// What the host's driver calls a command.
pub type CommandId = u64;

/// A command that gives a desk a crane.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Assign {
    /// The desk's number.
    pub desk: u16,
    /// The crane's.
    pub crane: u16,
    /// What the desk is to do.
    pub mode: Mode,
    /// For a direct drive. It must be a new one, which only this desk is given.
    pub key: PublicKey,
    /// It fails if another desk drives the crane.
    pub if_free: bool,
    /// Otherwise it fails if the desk controls a crane.
    pub may_end_drive: bool,
    /// It fails if any other desk drives the crane. With none, it may displace all.
    pub may_displace: Option<BTreeSet<u16>>,
    /// Its connection hears the crane just now.
    pub hears_crane: bool,
    /// The person at the desk.
    pub operator: Option<String>,
    /// It acts only if no other command has been given since the earliest of these times.
    pub given: Given,
    /// It waits no longer for the desk's earlier commands.
    pub start_by: Time,
}

/// A command that leaves a desk with no crane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Release {
    /// The desk's number.
    pub desk: u16,
    /// Otherwise it fails if the desk controls a crane.
    pub may_end_drive: bool,
    /// It may be of any age, unless it would undo a later assignment.
    pub given: Given,
}

/// How a command has ended that is not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Failure {
    /// Nothing has changed.
    Refused(Refusal),
    /// An assignment may have cost the crane its driver and the desk its former crane, but gives no control from now on.
    /// A release may have acted, and otherwise still acts unless a later command comes first.
    Unknown(Cause),
    /// The same for a release of which neither the desk nor a crane has said anything.
    Unheard,
    /// The crane has committed an assignment and the desk was told, but has not answered. So it may hold.
    InDoubt,
}

/// Why a command has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// The host's file does not let the desk control.
    OnlyWatches,
    /// The host does not hear the desk.
    DeskUnheard,
    /// The host does not have the crane, or does not hear it.
    CraneUnheard,
    /// The desk drives directly, and the host's file does not allow that.
    NotDirectHere,
    /// The same, and the crane's does not.
    NotDirect,
    /// This desk drives the crane.
    NotFree(u16),
    /// The same, and the caller may not change that desk.
    MayNotDisplace(u16),
    /// The desk controls a crane, and the caller may change only a watcher.
    Controls,
    /// Another command may have been given after it, or it has waited too long.
    TooOld,
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}
