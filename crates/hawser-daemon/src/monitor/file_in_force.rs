//! Which file this process runs. Like its version, that is a fact about the whole process.

use hawser::config::{ConfigError, FileHash, Lineage};
use parking_lot::Mutex;

static IN_FORCE: Mutex<(Option<FileHash>, Option<Lineage>)> = Mutex::new((None, None));

/// Call it before a service starts, and after each reload that has succeeded.
pub(crate) fn set_file_in_force(hash: Option<FileHash>, lineage: Option<Lineage>) {
    *IN_FORCE.lock() = (hash, lineage);
}

/// Call it before a reload changes anything.
pub(crate) fn check_follows_file_in_force(new: Option<&Lineage>) -> Result<(), ConfigError> {
    Lineage::check_reload(IN_FORCE.lock().1.as_ref(), new)
}

pub(super) fn file_in_force() -> Option<String> {
    IN_FORCE.lock().0.map(|it| it.to_string())
}

pub(crate) fn lineage_in_force() -> Option<String> {
    IN_FORCE.lock().1.as_ref().map(Lineage::to_string)
}
