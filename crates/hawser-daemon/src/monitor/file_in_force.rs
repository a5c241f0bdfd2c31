//! Which file this process runs. Like its version, that is a fact about the whole process.

use hawser::config::FileHash;
use parking_lot::Mutex;

static IN_FORCE: Mutex<Option<FileHash>> = Mutex::new(None);

/// Call it before a service starts, and after each reload that has succeeded.
pub(crate) fn set_file_in_force(hash: Option<FileHash>) {
    *IN_FORCE.lock() = hash;
}

pub(super) fn file_in_force() -> Option<String> {
    IN_FORCE.lock().map(|it| it.to_string())
}
