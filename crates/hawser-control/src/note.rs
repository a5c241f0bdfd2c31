//! What a host and a desk tell each other.
//!
//! Each note is its writer's whole state, so the newest replaces all that were lost. A writer repeats its note until the
//! other's shows that it has come.

use hawser_wire::TimeDelta;
use hawser_wire::format::record::Grant;
use serde::{Deserialize, Serialize};

/// No note may arrive later than this.
pub const NOTE_DEADLINE: TimeDelta = TimeDelta::from_millis(500);

/// What a desk may do with its crane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// It gets the crane's streams, and the crane gets its own.
    Control,
    /// It only gets the crane's streams.
    Watch,
}

/// One desk's crane.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// Its name at the crane and at the desk.
    pub grant: Grant,
    /// The crane's number.
    pub crane: u16,
    /// What the host that last had the crane calls it.
    pub name: String,
    /// The run of the crane whose record has the grant.
    pub run: u64,
    /// It can only change from control to watch.
    pub mode: Mode,
    /// While it controls, the desk has its own connection to the crane.
    pub is_direct: bool,
    /// The person whom the last command has named.
    pub operator: Option<String>,
}

impl Assignment {
    /// Whether the desk's streams pass no host.
    pub fn drives_directly(&self) -> bool {
        self.is_direct && self.mode == Mode::Control
    }
}

/// Why a desk's assignment has changed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Cause {
    /// A command has given it the crane.
    #[error("it was assigned")]
    #[default]
    Assigned,
    /// It has followed its crane to another host, or to a new session of the same.
    #[error("it has followed its crane")]
    Followed,
    /// A command has released it.
    #[error("another command has released the desk")]
    Released,
    /// Another desk has got control of its crane.
    #[error("another command has taken the crane or the desk")]
    Displaced,
    /// The crane has restarted, was taken or released, or has left this host.
    #[error("the crane has restarted or left this host")]
    CraneGone,
    /// The desk has restarted, has taken another host's crane, or has left this one's file.
    #[error("the desk has restarted or gone to another host")]
    DeskGone,
    /// Only at a desk: its host was lost before the assignment was confirmed, or a reload has changed the desk's ports.
    #[error("the host has restarted")]
    HostGone,
    /// A reload has changed a stream from the desk to the crane, or a host's file does not let the desk control.
    #[error("a reload has changed their streams")]
    Reloaded,
    /// The crane or the desk has not confirmed a command in time.
    #[error("the crane or the desk has not answered in time")]
    Unconfirmed,
    /// Only in a log: the process that writes the line is stopping.
    #[error("this process is stopping")]
    Stopped,
}

/// From a host to a desk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    /// It rises with each change of the terms.
    pub(crate) ticket: u64,
    /// The number of the last claim that has come.
    pub(crate) seen: u64,
    pub(crate) wants_reply: bool,
    pub(crate) terms: Terms,
    /// When it was written. The times in its terms are by the same clock.
    pub(crate) at_ns: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// When it has gone, no crane commits it any more.
    pub turn: Option<Turn>,
    pub release: Option<Release>,
    pub service: Option<Service>,
    /// The last grants that their cranes have said they lack.
    pub ended: Vec<Ended>,
    /// That of the crane of this grant.
    pub stay: Option<(Grant, Stay)>,
}

/// A crane's time in a host's file. Only the desk knows whether that host was the last to serve it, and in which stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Stay {
    /// Since an edit, if one is known. That is named by the time at which the host last read a file without the crane.
    /// Runs that have recalled each other's files share a `line`.
    Since {
        edit: Option<u64>,
        line: u64,
        is_recalled: bool,
    },
    Over,
}

/// An assignment on its way. The desk reserves itself for it, and changes nothing until the crane has committed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub number: u64,
    /// The desk reserves itself only in this [revision](Claim::revision).
    pub revision: Option<u64>,
    pub mode: Mode,
    /// Its own date, and a time by which it was surely given.
    pub dated_ns: u64,
    pub given_by_ns: u64,
    /// The reservation ends then.
    pub fails_at_ns: u64,
    /// A desk that is reserved takes the assignment of the service.
    pub is_committed: bool,
    /// It gives the desk no grant, and holds only if that still has its own.
    pub is_repeat: bool,
}

/// It stands for all the host's releases up to its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Release {
    pub number: u64,
    /// A desk that has a crane or a reservation obeys it only in this [revision](Claim::revision).
    pub revision: Option<u64>,
    pub given_by_ns: u64,
    /// The number of the host's last claim, so that the desk is told again after each change.
    pub seen: u64,
}

/// The host passes on the streams of this assignment, if the desk holds it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Service {
    pub assignment: Assignment,
    /// The ticket that has first brought it. The desk then leaves any other host, and begins new epochs.
    pub began: u64,
    /// The desk's [revision](Claim::revision) then, as far as the host knew, and the time.
    pub revision: Option<u64>,
    pub began_ns: u64,
    /// The crane has committed it, so the desk may bring the grant to any host.
    pub is_confirmed: bool,
    /// The crane has listed the grant in its present session with this host.
    pub has_crane: bool,
    pub takes_commands: bool,
    /// That of its last change.
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ended {
    pub grant: Grant,
    pub cause: Cause,
}

/// From a desk to each of its hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// It rises with each change.
    pub(crate) number: u64,
    /// The ticket of the last offer that has come.
    pub(crate) seen: u64,
    pub(crate) wants_reply: bool,
    pub(crate) holding: Holding,
    /// The reader's service is the one that it has taken.
    pub(crate) is_here: bool,
    /// The reader was the last to serve its assignment, or the one that it is leaving.
    pub(crate) was_here: bool,
    /// Its send streams have their epochs of that service, or need none.
    pub(crate) is_ready: bool,
    /// It changes with each command and each reservation that is not the reader's in this session.
    pub(crate) revision: u64,
    /// Each of those was given at least this long ago.
    pub(crate) age_ns: u64,
    /// The date of the last assignment that it has taken, or is reserved for by another host, is at most this old.
    pub(crate) date_age_ns: u64,
    /// The last release that it has obeyed was given at least this long ago.
    pub(crate) release_age_ns: u64,
    /// What such a reservation is for, while that lasts.
    pub(crate) rival: Option<Mode>,
    /// The reader's turn that it is reserved for.
    pub(crate) reserved: Option<u64>,
    /// The reader's last turn whose assignment it has taken for good, and its last release that it has obeyed.
    pub(crate) taken: u64,
    pub(crate) released: u64,
    /// For so long a crane may still deliver its commands under a grant that the holding does not name.
    pub(crate) trail_ns: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub assignment: Option<Assignment>,
    pub is_confirmed: bool,
    /// It hears a host that gives it the crane, or in a direct drive the crane itself.
    pub is_served: bool,
    /// It has stopped driving with this, and has had no word that the crane knows.
    pub leaving: Option<Assignment>,
    /// A command has taken its last crane away.
    pub was_released: bool,
    /// It has no crane, but one may yet deliver a command of its, or commit an assignment that a release has voided.
    pub is_unsettled: bool,
}

impl Stay {
    /// Whether the crane has left the file since the `served` stay. What another line recalls may be stale, so that
    /// counts only if its time `is_later` than the service.
    pub fn has_ended(self, served: Option<Self>, is_later: impl Fn(u64) -> bool) -> bool {
        let Self::Since { edit, line, is_recalled } = self else { return true };
        let is_sure = !is_recalled || edit.is_some_and(is_later);
        let Some(Self::Since { edit: served_edit, line: served_line, .. }) = served else {
            return edit.is_some() && is_sure;
        };
        edit.is_some() && edit != served_edit && (is_sure || line == served_line)
    }
}

impl Cause {
    /// Whether a command for a desk has brought the change.
    pub fn is_command(self) -> bool {
        matches!(self, Self::Assigned | Self::Released | Self::Displaced)
    }

    /// Whether a desk that loses its crane still gets what is on its way. Nobody has asked for such an end.
    pub fn lets_streams_run_out(self) -> bool {
        matches!(self, Self::CraneGone | Self::DeskGone | Self::HostGone)
    }
}
