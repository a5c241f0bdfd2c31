//! What an end remembers of who is in control. Only memory from this boot grants control. A disk may only forbid.
//!
//! | part | outlasts | is written by |
//! | --- | --- | --- |
//! | a [`Line`] in the process | a reload | the worker, when the connection is removed |
//! | [`copy`], if the crane lists its consoles | the process | the worker, before any console hears of a change |
//! | [`trace`], with no controller in it | the process, for any run of its file | the worker, like the copy |
//! | [`file`], with no controller in it | a boot | a thread of its own |
//!
//! `journal/decisions/only-a-take-gives-control.md` has the reasons.

mod claim;
mod console;
mod copy;
mod crane;
mod file;
mod line;
mod trace;

pub(super) use self::console::ConsoleState;
pub(super) use self::copy::{Sweep, follow_new_keys, sweep};
pub(super) use self::crane::{CraneState, Store};
pub(super) use self::line::{Line, hash};
use crate::config::{ConfigError, PeerSettings};

fn error(peer: &PeerSettings, key: &str, message: impl ToString) -> ConfigError {
    ConfigError::new(format!("peer[{}].{key}", peer.name), message.to_string())
}
