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

/// What the link says once two ids have run at the same time. They are then two connections, and not one that has changed.
const SEVERAL: &str = "several";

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
    if last.as_deref() == Some(Path::new(SEVERAL)) {
        // A new id may follow any of them.
        let names = fs::read_dir(link.with_file_name("")).into_iter().flatten().flatten();
        let others = names.map(|it| it.path()).filter(|it| id_of(it).is_some());
        let mut controls = others.filter_map(|it| control_in(&StateFile::open(it)));
        let commanded = control_in(file).is_none().then(|| controls.find(is_binding)).flatten();
        return commanded.map(|it| save_release(list, file, it.term.next())).is_some();
    }
    let is_running = last
        .as_deref()
        .and_then(id_of)
        .zip(claim)
        .is_some_and(|(id, it)| it.is_held_by_another(id));
    // The release that the other id began with has the next term, and is no command.
    let is_news = |other: &ControlState| match control_in(file) {
        Some(own) => !is_running && other.term.0.wrapping_sub(own.term.next().0).cast_signed() > 0,
        None => true,
    };
    let commanded = last
        .and_then(|it| control_in(&StateFile::open(link.with_file_name(it))))
        .filter(|it| is_news(it) && is_binding(it));
    // Until the release is saved, only the old link keeps the next start from forgetting it.
    if commanded.is_none_or(|it| save_release(list, file, it.term.next())) {
        fs::remove_file(&link).ok();
        // With no list, the directory is made only when there is something to save.
        if symlink(if is_running { Path::new(SEVERAL) } else { own }, &link).is_err() {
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
