//! What a host and a desk tell each other.
//!
//! Each note is its writer's whole state, so the newest replaces all that were lost. A writer repeats its note until the
//! other's shows that it has come.

use hawser_wire::format::record::Grant;
use hawser_wire::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

use crate::{Date, Given};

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
    /// That of the command in the terms, or else of the last that the host knows of.
    pub(crate) age: Age,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// With the ticket that has first brought it. A desk obeys it only then.
    pub command: Option<(Verb, u64)>,
    /// Otherwise a desk that controls a crane refuses the command.
    pub may_end_drive: bool,
    pub service: Option<Service>,
    /// The last grants that the host has ended, or has found ended.
    pub ended: Vec<Ended>,
    /// That of the crane of this grant, unless it has been in the host's file since the host started.
    pub stay: Option<(Grant, Stay)>,
}

/// A crane's time in a host's file. Only the desk knows whether that host was the last to serve it, and in which stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Stay {
    /// A reload has added the crane. The number differs each time.
    Since(u64),
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Verb {
    /// Take the assignment of the service.
    Assign,
    /// Keep it, with its new operator.
    Repeat,
    Release,
    /// The same after its command has ended, with the grant that the host knew of.
    LateRelease(Option<Grant>),
}

/// The host passes on the streams of this assignment, if the desk holds it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Service {
    pub assignment: Assignment,
    /// The ticket that has first brought it. The desk then leaves any other host, and begins new epochs.
    pub began: u64,
    /// Its command has succeeded, so the desk may bring the grant to any host.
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
    pub crane: u16,
    pub cause: Cause,
    /// The crane has said that it does not have the grant.
    pub at_crane: bool,
}

/// From a desk to each of its hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// It rises with each change of the holding.
    pub(crate) number: u64,
    /// The ticket of the last offer that has come. It stays before a release while a crane may still deliver a command.
    pub(crate) seen: u64,
    /// The ticket of that release.
    pub(crate) holds_back: Option<u64>,
    pub(crate) wants_reply: bool,
    pub(crate) holding: Holding,
    /// The reader's service is the one that it has taken.
    pub(crate) is_here: bool,
    /// The reader was the last to serve its assignment, or the one that it is leaving.
    pub(crate) was_here: bool,
    /// Its send streams have their epochs of that service, or need none.
    pub(crate) is_ready: bool,
    /// The ticket of the reader's last command that a later one had overtaken.
    pub(crate) refused: u64,
    /// That of the last command that it has obeyed.
    pub(crate) age: Age,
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
}

/// A [`Date`] on its way between two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Age {
    most_ns: u64,
    least_ns: u64,
}

impl Age {
    pub fn of(now: Time, date: Date) -> Self {
        let Given { earliest, latest } = date.given;
        Self { most_ns: (now - earliest).as_nanos(), least_ns: (now - latest).as_nanos() }
    }

    /// `sent_at` is the earliest time at which its note can have been written.
    pub fn date(self, sent_at: Time) -> Date {
        let [earliest, latest] =
            [self.most_ns, self.least_ns].map(|it| sent_at - TimeDelta::from_nanos(it));
        Given { earliest, latest }.into()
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
