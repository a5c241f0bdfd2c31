//! The file in which a crane remembers its controller. A thread of its own writes it, so that no packet waits
//! for the disk.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;

use super::line::Line;

/// A write that has failed is repeated at this interval.
pub const RETRY_EVERY: Duration = Duration::from_millis(100);
/// A process that is just ending may hold the lock. It is tried so many times, at that interval.
pub const LOCK_TRIES: usize = 10;

/// A connection that a reload starts shares the file of the one before it, whose last write may still be under way.
static OPEN: Mutex<BTreeMap<PathBuf, Weak<StateFile>>> = Mutex::new(BTreeMap::new());

pub struct StateFile {
    path: PathBuf,
    state: Mutex<State>,
    lock: OnceLock<File>,
}

#[derive(Default)]
struct State {
    /// What the file holds, or is about to.
    line: Option<Line>,
    is_unsaved: bool,
    has_thread: bool,
    are_names_synced: bool,
    /// A link to the file, which the next write makes.
    link: Option<PathBuf>,
}

impl StateFile {
    /// Reads the file, if there is one. This waits for the disk.
    pub fn open(path: PathBuf) -> Arc<Self> {
        if let Some(file) = OPEN.lock().get(&path).and_then(Weak::upgrade) {
            return file;
        }
        let text = fs::read(&path).unwrap_or_default();
        let state =
            State { line: Line::parse(&String::from_utf8_lossy(&text)), ..State::default() };
        let file =
            Arc::new(Self { path: path.clone(), state: state.into(), lock: OnceLock::new() });
        OPEN.lock().insert(path, Arc::downgrade(&file));
        file
    }

    /// Opens a file that no other process may use meanwhile. That one would not learn of this one's hand-overs,
    /// and would undo them. There is none if another process has it.
    pub fn open_exclusive(path: PathBuf) -> Option<Arc<Self>> {
        let shared = OPEN.lock().get(&path).and_then(Weak::upgrade);
        if shared.as_ref().is_some_and(|it| it.lock.get().is_some()) {
            return shared;
        }
        // A disk that fails must not keep the crane from starting.
        let Ok(lock) = open_lock(&path) else { return Some(Self::open(path)) };
        (0..LOCK_TRIES).find(|_| {
            let is_held = matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
            thread::sleep(if is_held { RETRY_EVERY } else { Duration::ZERO });
            !is_held
        })?;
        let file = Self::open(path);
        file.lock.set(lock).ok();
        Some(file)
    }

    /// Makes the file and takes its room, unless there is a good one. This waits for the disk.
    pub fn make(&self) -> io::Result<()> {
        if self.line().is_none() {
            write(&self.path, &Line::default())?;
            self.state.lock().line.get_or_insert_default();
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn line(&self) -> Option<Line> {
        self.state.lock().line.clone()
    }

    pub fn link_when_written(&self, link: PathBuf) {
        self.state.lock().link = Some(link);
    }

    /// Starts to save a line, in the place of any that still waits.
    pub fn save(self: &Arc<Self>, line: Line) {
        let mut state = self.state.lock();
        (state.line, state.is_unsaved) = (Some(line), true);
        drop(state);
        self.is_saved();
    }

    /// Whether the last line is safely on the disk. If not, it sees to it that a thread is at work.
    pub fn is_saved(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        if state.is_unsaved && !state.has_thread {
            let (file, thread) = (self.clone(), thread::Builder::new().name("state-file".into()));
            state.has_thread = thread.spawn(move || file.write_until_saved()).is_ok();
        }
        !state.is_unsaved
    }

    fn write_until_saved(self: Arc<Self>) {
        loop {
            let line = self.line().unwrap_or_default();
            let outcome = self.write_and_sync(&line);
            let mut state = self.state.lock();
            state.is_unsaved = outcome.is_err() || state.line != Some(line);
            // With no connection left, nobody waits for a disk that fails.
            if !state.is_unsaved || (outcome.is_err() && Arc::strong_count(&self) == 1) {
                state.has_thread = false;
                return;
            }
            drop(state);
            if let Err(error) = outcome {
                tracing::warn!(%error, file = %self.path.display(), "cannot save the controller");
                thread::sleep(RETRY_EVERY);
            }
        }
    }

    fn write_and_sync(&self, line: &Line) -> io::Result<()> {
        if !self.path.exists() {
            self.state.lock().are_names_synced = false;
        }
        write(&self.path, line)?.sync_data()?;
        let link = self.state.lock().link.take();
        if let Some((name, link)) = self.path.file_name().zip(link) {
            symlink(name, link).ok();
        }
        if !self.state.lock().are_names_synced {
            sync_names(&self.path)?;
            self.state.lock().are_names_synced = true;
        }
        Ok(())
    }
}

impl Drop for StateFile {
    fn drop(&mut self) {
        let mut open = OPEN.lock();
        if open.get(&self.path).is_some_and(|it| it.strong_count() == 0) {
            open.remove(&self.path);
        }
    }
}

/// It is a file of its own that no other user can open, since any reader can hold a lock.
pub fn open_lock(path: &Path) -> io::Result<File> {
    path.parent().into_iter().try_for_each(fs::create_dir_all)?;
    let path = path.with_extension("lock");
    File::open(&path)
        .or_else(|_| File::options().read(true).append(true).create(true).mode(0o600).open(&path))
}

/// It opens the file each time, since a write to one that has been removed or replaced would save nothing.
fn write(path: &Path, line: &Line) -> io::Result<File> {
    path.parent().into_iter().try_for_each(fs::create_dir_all)?;
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(line.text().as_bytes(), 0)?;
    Ok(file)
}

/// Syncs the names of a file and of its directory, which may be new. Some file systems cannot do this, and need not.
pub fn sync_names(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, ReadOnlyFilesystem};
    for directory in path.ancestors().skip(1).take(2).filter_map(|it| File::open(it).ok()) {
        match directory.sync_all() {
            Err(error) if !matches!(error.kind(), InvalidInput | ReadOnlyFilesystem) => {
                return Err(error);
            }
            _ => {}
        }
    }
    Ok(())
}
