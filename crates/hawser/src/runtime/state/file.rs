//! A [`Line`] in the state directory. The [`writers`] write it.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{io, thread};

use hawser_io::Uninherited;
use parking_lot::Mutex;

use super::line::{Line, Unreadable};
use super::writers;

/// A write that has failed is repeated at this interval.
pub const RETRY_EVERY: Duration = Duration::from_millis(100);
/// A process that is just ending may hold the lock. It is tried so many times, at that interval.
pub const LOCK_TRIES: usize = 10;

/// A connection that a reload starts shares the file of the one before it, whose last write may still be under way.
static OPEN: Mutex<BTreeMap<PathBuf, Weak<StateFile>>> = Mutex::new(BTreeMap::new());

pub struct StateFile {
    path: PathBuf,
    state: Mutex<State>,
    lock: OnceLock<Uninherited<File>>,
}

#[derive(Default)]
struct State {
    /// What the file holds, or is about to.
    line: Option<Result<Line, Unreadable>>,
    is_unsaved: bool,
    has_thread: bool,
    is_guarded: bool,
    is_shared: bool,
}

impl StateFile {
    /// Reads the file, if there is one. This waits for the disk.
    pub fn open(path: PathBuf) -> Arc<Self> {
        if let Some(file) = OPEN.lock().get(&path).and_then(Weak::upgrade) {
            return file;
        }
        let state = State { line: read(&path), ..State::default() };
        let file =
            Arc::new(Self { path: path.clone(), state: state.into(), lock: OnceLock::new() });
        OPEN.lock().insert(path, Arc::downgrade(&file));
        file
    }

    /// Opens a file in which other units may save lines for other keys. It leaves those alone, or they would take turns for ever.
    pub fn open_shared(path: PathBuf) -> Arc<Self> {
        let file = Self::open(path);
        file.state.lock().is_shared = true;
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
        let file = lock_soon(&lock).then(|| Self::open(path))?;
        file.lock.set(lock).ok();
        Some(file)
    }

    /// Refuses the file of a later version, since a write would lose what that has saved.
    pub fn check_version(&self) -> Result<(), String> {
        let Some(Err(Unreadable::Version(version))) = self.line() else { return Ok(()) };
        Err(format!(
            "{} has format {version}, from a later version of Hawser; run that version, or remove the file and any release in it",
            self.path.display()
        ))
    }

    /// There is none if there is no file.
    pub fn line(&self) -> Option<Result<Line, Unreadable>> {
        self.state.lock().line.clone()
    }

    /// Starts to save a line, in the place of any that still waits.
    pub fn save(self: &Arc<Self>, line: Line) {
        let mut state = self.state.lock();
        (state.line, state.is_unsaved) = (Some(Ok(line)), true);
        drop(state);
        self.guard();
        self.is_saved();
    }

    /// Like [`save`](Self::save), but writes nothing while the file has this line.
    pub fn keep(self: &Arc<Self>, line: Line) {
        match self.line() {
            Some(Ok(own)) if own == line => self.guard(),
            _ => self.save(line),
        }
    }

    fn guard(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.is_guarded = state.is_guarded || writers::guard(self);
    }

    /// Whether the last line is safely on the disk. If not, it sees to it that a thread is at work.
    pub fn is_saved(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        if state.is_unsaved && !state.has_thread {
            state.has_thread = writers::start(self.clone());
        }
        !state.is_unsaved
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// For its writer, which must call it again after an error.
    pub fn write_latest(&self) -> io::Result<()> {
        while let Some(Ok(line)) = self.line() {
            write(&self.path, &line)?;
            let mut state = self.state.lock();
            if state.line == Some(Ok(line)) {
                (state.is_unsaved, state.has_thread) = (false, false);
                break;
            }
        }
        Ok(())
    }

    /// Saves its line again if the disk has lost it, as when a backup is unpacked. A later one is from another process.
    pub fn mend(self: &Arc<Self>) {
        let Some(Ok(own)) = self.line().filter(|_| self.is_saved()) else { return };
        let found = fs::read(&self.path).map(|it| Line::parse(&String::from_utf8_lossy(&it)));
        let is_shared = self.state.lock().is_shared;
        let is_lost = match found {
            Ok(Ok(found)) if is_shared && !own.shares_a_key_with(&found) => false,
            Ok(Ok(found)) => own.outdates(&found),
            Ok(Err(why)) => why == Unreadable::Damaged,
            Err(error) => {
                let matters = own.forbids() || own.has_generation_above(&Line::default());
                error.kind() == io::ErrorKind::NotFound && matters
            }
        };
        if is_lost {
            self.state.lock().is_unsaved = true;
            self.is_saved();
        }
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
pub fn open_lock(path: &Path) -> io::Result<Uninherited<File>> {
    let path = path.with_extension("lock");
    let make = |_| {
        path.parent().into_iter().try_for_each(fs::create_dir_all)?;
        File::options().read(true).append(true).create(true).mode(0o600).open(&path)
    };
    File::open(&path).or_else(make).map(Uninherited::of)
}

/// Waits for a process that is just ending. Returns false if another process keeps the lock.
pub fn lock_soon(file: &File) -> bool {
    (0..LOCK_TRIES).any(|_| {
        let is_held = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        thread::sleep(if is_held { RETRY_EVERY } else { Duration::ZERO });
        !is_held
    })
}

/// There is none if there is no such file.
pub fn read(path: &Path) -> Option<Result<Line, Unreadable>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let line = match fs::read(path) {
        Ok(bytes) => Line::parse(&String::from_utf8_lossy(&bytes)),
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return None,
        Err(_) => Err(Unreadable::Damaged),
    };
    Some(
        line.inspect_err(
            |why| tracing::warn!(?why, file = %path.display(), "cannot read the state"),
        ),
    )
}

/// Writes and syncs a line. A loss of power leaves the old line or the new one, and never an empty file.
///
/// It opens the file each time, since a write to one that has been removed or replaced would save nothing.
fn write(path: &Path, line: &Line) -> io::Result<()> {
    let fill =
        |file: File| file.write_all_at(line.text().as_bytes(), 0).and_then(|()| file.sync_data());
    match File::options().write(true).open(path) {
        // One sector is written in place, which a full disk can still take.
        Ok(file) => fill(file)?,
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            path.parent().into_iter().try_for_each(fs::create_dir_all)?;
            let new = path.with_extension("new");
            fill(File::options().write(true).create(true).truncate(false).open(&new)?)?;
            fs::rename(new, path)?;
        }
        Err(error) => return Err(error),
    }
    sync_names(path)
}

/// Syncs the names of a file and of its directory, which may be new. Some file systems cannot do this, and need not.
fn sync_names(path: &Path) -> io::Result<()> {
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
