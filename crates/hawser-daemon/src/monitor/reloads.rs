//! How a service's reloads went. A signal has no answer, so `hawser reload` reads it from here.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The reloads since a process started. They run one at a time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reloads {
    pub begun: u64,
    pub ended: u64,
    /// Why the last one that ended was refused, if it was.
    pub error: Option<String>,
}

/// The thread that reloads writes it, and the monitor serves it.
pub(crate) type SharedReloads = Arc<Mutex<Reloads>>;
