//! The threads that write state files, so that no packet and no start waits for a disk. They run only while there is work.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, thread};

use parking_lot::{Condvar, Mutex};

use super::file::{RETRY_EVERY, StateFile};

/// A file system joins the syncs of threads that wait together.
const MOST_WRITERS: usize = 32;
/// The longest that a console's own disk holds up the answer to a command. Its memory and the crane have the command by then.
const COMMAND_WAITS_FOR: Duration = Duration::from_millis(200);
/// At each such interval, up to so many guarded files are compared with what they should hold.
const GUARD_EVERY: Duration = Duration::from_millis(250);
const GUARD_AT_ONCE: usize = 64;

static WRITERS: Mutex<Writers> =
    Mutex::new(Writers { waiting: VecDeque::new(), threads: 0, untried: 0 });
static ALL_TRIED: Condvar = Condvar::new();
/// There is none while no thread guards them.
static GUARDED: Mutex<Option<VecDeque<Weak<StateFile>>>> = Mutex::new(None);

struct Writers {
    /// Each file is here once at most, with whether its last write has failed.
    waiting: VecDeque<(Arc<StateFile>, bool)>,
    threads: usize,
    /// The files that wait or are being written, without those that have failed.
    untried: usize,
}

/// Has a thread write this file until it is saved. Returns false if there is no thread for it.
pub fn start(file: Arc<StateFile>) -> bool {
    let mut writers = WRITERS.lock();
    if writers.threads < MOST_WRITERS && spawn(write_all) {
        writers.threads += 1;
    }
    if writers.threads > 0 {
        writers.waiting.push_front((file, false));
        writers.untried += 1;
    }
    writers.threads > 0
}

/// Waits until each file has been written or has failed, so that a boot after a command finds it.
pub fn wait_for_disk() {
    ALL_TRIED.wait_while_for(&mut WRITERS.lock(), |it| it.untried > 0, COMMAND_WAITS_FOR);
}

fn write_all() {
    let mut writers = WRITERS.lock();
    while let Some((file, has_failed)) = writers.waiting.pop_front() {
        drop(writers);
        thread::sleep(if has_failed { RETRY_EVERY } else { Duration::ZERO });
        let outcome = file.write_latest();
        if let (Err(error), false) = (&outcome, has_failed) {
            tracing::warn!(%error, file = %file.path().display(), "cannot save the state");
        }
        writers = WRITERS.lock();
        writers.untried -= usize::from(!has_failed);
        ALL_TRIED.notify_all();
        // With no connection left, nobody waits for a disk that fails.
        if outcome.is_err() && Arc::strong_count(&file) > 1 {
            writers.waiting.push_back((file, true));
        }
    }
    writers.threads -= 1;
}

/// Has a thread [mend](StateFile::mend) this file from time to time, for as long as it is open.
pub fn guard(file: &Arc<StateFile>) -> bool {
    let mut guarded = GUARDED.lock();
    if guarded.is_some() || spawn(guard_all) {
        guarded.get_or_insert_default().push_back(Arc::downgrade(file));
    }
    guarded.is_some()
}

fn guard_all() {
    loop {
        thread::sleep(GUARD_EVERY);
        let mut guarded = GUARDED.lock();
        guarded.iter_mut().for_each(|files| files.retain(|it| it.strong_count() > 0));
        guarded.take_if(|it| it.is_empty());
        let Some(files) = &mut *guarded else { return };
        let count = files.len().min(GUARD_AT_ONCE);
        let turn = Vec::from_iter(files.iter().take(count).cloned());
        files.rotate_left(count);
        drop(guarded);
        turn.iter().filter_map(Weak::upgrade).for_each(|it| it.mend());
    }
}

/// Removes a file, if it is there. A frozen disk holds up even the removal of one that is not.
pub fn remove(path: PathBuf) {
    if path.symlink_metadata().is_ok() {
        spawn(|| _ = fs::remove_file(path));
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> bool {
    thread::Builder::new().name("state-file".into()).spawn(work).is_ok()
}
