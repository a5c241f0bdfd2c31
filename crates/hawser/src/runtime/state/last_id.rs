//! Which id a crane last ran under.
//!
//! The crane's file and its consoles' terms go by the id. With a new one it would look like a new crane, which its first
//! console gets with no command. So a link, named by the crane's key and its peer's name, points to the file in use.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use hawser_proto::{ControlRecord, ControlState, Term};

use super::claim::Claim;
use super::file::{LOCK_TRIES, RETRY_EVERY, StateFile};
use super::line::{List, hash};
use crate::config::PeerSettings;

/// Saves a release in `file` if the crane was last run under another id, and a command may have been given there.
/// Returns whether it was. This waits for the disk.
pub fn follow(peer: &PeerSettings, list: &List, file: &Arc<StateFile>, claim: &Claim) -> bool {
    let name = hash(format!("{} {}", peer.config.key.public(), peer.name));
    let link = file.path().with_file_name(format!("peer-{name:016x}"));
    let target = Path::new(file.path().file_name().unwrap_or_default());
    let last = fs::read_link(&link).ok();
    if last.as_deref() == Some(target) {
        return false;
    }
    let has_stopped = |it: &PathBuf| id_of(it).is_some_and(|id| !claim.is_held_by_another(id));
    let line =
        last.filter(has_stopped).and_then(|it| StateFile::open(link.with_file_name(it)).line());
    let control = line.and_then(|it| list.record(&it)?.control);
    let commanded = control.filter(|it| it.controller.is_none() || peer.config.handover.is_some());
    // Until the release is saved, only the old link keeps the next start from forgetting it.
    if commanded.is_none_or(|it| save_release(list, file, it.term.next())) {
        fs::remove_file(&link).ok();
        symlink(target, &link).ok();
    }
    commanded.is_some()
}

/// Returns whether it is on the disk.
fn save_release(list: &List, file: &Arc<StateFile>, term: Term) -> bool {
    let own = file.line().and_then(|it| list.record(&it)).unwrap_or_default();
    let control = Some(ControlState { term, controller: None });
    file.save(list.line(ControlRecord { control, ..own }));
    (0..LOCK_TRIES).take_while(|_| !file.is_saved()).for_each(|_| thread::sleep(RETRY_EVERY));
    file.is_saved()
}

fn id_of(file: &Path) -> Option<u32> {
    file.to_str()?.rsplit_once('-')?.1.parse().ok()
}
