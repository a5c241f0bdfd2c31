//! Which id a crane last ran under.
//!
//! The crane's file and its consoles' terms go by the id. With a new one it would look like a new crane, which its first
//! console gets with no command. So a link, named by the crane's key and its peer's name, points to the file in use.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use hawser_proto::{ControlRecord, ControlState, Term};

use super::claim::Claim;
use super::file::{LOCK_TRIES, RETRY_EVERY, StateFile};
use super::line::{List, hash};
use crate::config::PeerSettings;

/// Once two ids have run at the same time, the link says this and lists the ids. They are then connections of their own.
const SEVERAL: &str = "several ";

/// Saves a release in `file` if the crane was last run under another id, and a command may have been given there that
/// `file` does not know of. Returns whether it was. This waits for the disk.
pub fn follow(
    peer: &PeerSettings,
    list: &List,
    file: &Arc<StateFile>,
    claim: Option<&Claim>,
) -> bool {
    let name = hash(format!("{} {}", peer.config.key.public(), peer.name));
    let link = file.path().with_file_name(format!("peer-{name:016x}"));
    let own = Path::new(file.path().file_name().unwrap_or_default());
    let last = match fs::read_link(&link) {
        Ok(last) if last == own => return false,
        other => other.ok(),
    };
    let control_in = |file: &StateFile| list.record(&file.line()?)?.control;
    let is_binding = |it: &ControlState| it.controller.is_none() || peer.config.handover.is_some();
    let id = peer.config.id.to_string();
    if let Some(ids) = last.as_deref().and_then(|it| it.to_str()?.strip_prefix(SEVERAL)) {
        if ids.split(' ').any(|it| it == id) {
            return false;
        }
        // A new id may follow any of them.
        let file_of = |id| StateFile::open(link.with_file_name(format!("controller-{id}")));
        let commanded = ids.split(' ').filter_map(|id| control_in(&file_of(id))).find(is_binding);
        if commanded.is_none_or(|it| save_release(list, file, it.term.next())) {
            fs::remove_file(&link).ok();
            symlink(format!("{SEVERAL}{ids} {id}"), &link).ok();
        }
        return commanded.is_some();
    }
    let running = last.as_deref().and_then(id_of);
    let running = running.filter(|&id| claim.is_some_and(|it| it.is_held_by_another(id)));
    // The release that the other id began with has the next term, and is no command.
    let is_news = |other: &ControlState| match control_in(file) {
        Some(own) => {
            running.is_none() && other.term.0.wrapping_sub(own.term.next().0).cast_signed() > 0
        }
        None => true,
    };
    let commanded = last
        .and_then(|it| control_in(&StateFile::open(link.with_file_name(it))))
        .filter(|it| is_news(it) && is_binding(it));
    // Until the release is saved, only the old link keeps the next start from forgetting it.
    if commanded.is_none_or(|it| save_release(list, file, it.term.next())) {
        fs::remove_file(&link).ok();
        let target =
            running.map_or(own.to_owned(), |other| format!("{SEVERAL}{other} {id}").into());
        // With no list, the directory is made only when there is something to save.
        if symlink(target, &link).is_err() {
            file.link_when_written(link);
        }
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
    file.file_name()?.to_str()?.strip_prefix("controller-")?.parse().ok()
}
