//! A host's side. It joins a desk to a crane while the crane's record and the desk's claim have the same grant.
//!
//! | | has |
//! | --- | --- |
//! | `commands` | what it can be commanded, and how that can fail |
//! | `revisions` | the revision of a desk that a command may name |
//! | `assignments` | the turns of a desk's assignments, from their start to their outcome |
//! | `commits` | the step in which a crane commits one |
//! | `releases` | releases, and the words that confirm them |
//! | `cranes` | the questions to a crane, and what follows from its answers |
//! | `desks` | the offers to a desk, and what follows from its claims |
//! | `service` | the steps in which streams are joined, and the ways in which that ends |

mod assignments;
mod commands;
mod commits;
mod cranes;
mod desks;
mod releases;
mod revisions;
mod service;

use std::collections::{BTreeMap, VecDeque};

use hawser_wire::Time;
use hawser_wire::format::record::Grant;
use serde::{Deserialize, Serialize};

pub use self::commands::{Assign, COMMAND_WITHIN, CommandId, Failure, Refusal, Release};
use self::cranes::Crane;
use self::desks::Desk;
pub use self::desks::Listing;
use crate::{Assignment, Cause};

/// What a host's next run should [recall](Host::recall) of its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stays {
    /// It names all the runs that have recalled each other.
    line: u64,
    /// When the file was last read, by a clock that all runs since the machine's boot share.
    pub loaded_ns: u64,
    /// Each crane, with the edit that has added it if that is known.
    pub cranes: BTreeMap<u16, Option<u64>>,
}

/// All that one host knows of its cranes and desks, each by its number. Poll its [effects](Self::poll_effect) after each call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    cranes: BTreeMap<u16, Crane>,
    desks: BTreeMap<u16, Desk>,
    /// The number of the last turn or release.
    last_command: u64,
    last_grant: Grant,
    /// The number of the last question to any crane.
    last_question: u64,
    /// Those of its last run.
    first_stays: Option<Stays>,
    /// See [`Stays::line`].
    line: u64,
    /// See [`Stays::loaded_ns`]. It differs for each reading.
    loaded_ns: u64,
    /// It has read its first file.
    has_started: bool,
    /// Its file is being read, so a desk that is missing may be about to come.
    is_loading: bool,
    /// It is about to lose all its peers, and they keep what they have.
    is_stopping: bool,
    effects: VecDeque<Effect>,
}

/// What the host's driver must do, in this order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each field is a crane's or a desk's number, or is named above it")]
pub enum Effect {
    /// Pass no more commands to the crane, and give its streams new epochs with this `origin`. If they `run_out`, what
    /// is on its way arrives first. Then [say](Host::note_crane_has_epochs) when the crane has accepted them.
    Renew { crane: u16, origin: u16, runs_out: bool },
    /// Pass on the epochs that the desk begins for the crane from now on.
    Obey { crane: u16, desk: u16 },
    /// Give the desk the crane's streams in new epochs. Then [say](Host::note_desk_has_epochs) when it has accepted them.
    Show { desk: u16, crane: u16 },
    /// Give the desk nothing more. With a `cause`, end its epochs too.
    Hide { desk: u16, cause: Option<Cause> },
    /// The crane's [copier](Host::copier) may have changed.
    Copy { crane: u16 },
    /// The desk has this at this host from now on. It `is_new` if its streams have just begun.
    Changed { desk: u16, assignment: Option<Assignment>, cause: Cause, is_new: bool },
    /// Send the crane its [question](Host::question).
    Ask { crane: u16 },
    /// Send the desk its [offer](Host::offer).
    Tell { desk: u16 },
    /// A command has this outcome.
    Done { command: CommandId, outcome: Result<(), Failure> },
}

impl Host {
    /// Its grants count up from `seed`, which must be far from those of all other hosts and runs. It begins as loading.
    pub fn new(seed: u64) -> Self {
        let (cranes, desks, last_command, last_question, has_started, is_stopping, effects) =
            Default::default();
        let (last_grant, is_loading) = (seed, true);
        Self {
            cranes,
            desks,
            last_command,
            last_grant,
            last_question,
            first_stays: None,
            line: seed,
            loaded_ns: 0,
            has_started,
            is_loading,
            is_stopping,
            effects,
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Whether it is adding and removing its peers, as in a start or a reload.
    pub fn set_loading(&mut self, now: Time, is_loading: bool) {
        if !is_loading {
            self.loaded_ns = now.as_nanos().max(self.loaded_ns + 1);
        }
        (self.is_loading, self.has_started) = (is_loading, self.has_started || !is_loading);
        Vec::from_iter(self.cranes.keys().copied())
            .into_iter()
            .for_each(|it| self.check_driver(it));
        Vec::from_iter(self.desks.keys().copied()).into_iter().for_each(|it| self.publish(it));
    }

    /// See [`set_loading`](Self::set_loading).
    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    /// From now on, a peer or a stream that goes ends no grant.
    pub fn note_stop(&mut self) {
        self.is_stopping = true;
    }

    /// See [`note_stop`](Self::note_stop).
    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    fn crane(&mut self, number: u16) -> &mut Crane {
        self.cranes.get_mut(&number).expect("its desks leave it before it goes")
    }

    fn desk(&mut self, number: u16) -> &mut Desk {
        self.desks.get_mut(&number).expect("the caller has found it")
    }
}
