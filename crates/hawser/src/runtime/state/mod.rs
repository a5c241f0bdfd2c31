//! What an end remembers of who is in control. Only memory from this boot grants control. A disk may only forbid.
//!
//! | part | outlasts | is written by |
//! | --- | --- | --- |
//! | a [`Line`] in the process | a reload | the worker, when the connection is removed |
//! | [`copy`], if the crane lists its consoles | the process | the worker, before any console hears of a change |
//! | [`trace`], with no controller in it | the process, for any run of its key or its file | the worker, like the copy |
//! | [`file`], with no controller in it | a boot | [`writers`] |
//!
//! A start [merges](merge) them. `journal/decisions/only-a-take-gives-control.md` has the reasons.

mod claim;
mod console;
mod copy;
mod crane;
mod file;
mod forecast;
mod line;
mod merge;
mod numbers;
mod sole;
mod trace;
mod writers;

use hawser_proto::{Time, TimeDelta};

pub(super) use self::claim::Claimant;
pub(super) use self::console::ConsoleState;
pub(super) use self::copy::{Sweep, follow_new_keys, sweep};
pub(super) use self::crane::{CraneState, Store};
pub(super) use self::line::{Line, hash};
pub(super) use self::writers::wait_for_disk;
use super::clock::now;
use crate::config::{ConfigError, PeerSettings};

/// When a write to memory that has failed is tried again.
#[derive(Clone, Copy, Default)]
struct Retry(Option<Time>);

impl Retry {
    fn unless(has_succeeded: bool) -> Self {
        Self((!has_succeeded).then(|| now() + TimeDelta::from_millis(100)))
    }

    fn or_after(self, delay: TimeDelta) -> Self {
        Self(self.0.or(Some(now() + delay)))
    }

    fn is_pending(&self) -> bool {
        self.0.is_some()
    }

    fn is_due(&self) -> bool {
        self.0.is_some_and(|at| now() >= at)
    }
}

/// Several units may share a directory, a key and a name for their peers. Only their files tell them apart.
fn unit_of(peer: &PeerSettings) -> String {
    let of_file = peer.file.as_ref().map(|it| it.display().to_string());
    of_file.unwrap_or_else(|| peer.config.key.public().to_string())
}

/// Another process or version stands in the way, so the same file may work later.
fn error(peer: &PeerSettings, key: &str, message: impl ToString) -> ConfigError {
    ConfigError::new(format!("peer[{}].{key}", peer.name), message.to_string()).outage()
}
