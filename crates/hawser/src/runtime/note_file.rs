//! The file that has an endpoint's [notes](super::notes). It outlasts the process, but not a boot.
//!
//! It is in memory. If there is no room for that, it is in the state directory, under a name that has the boot's.
//! The notes that are [`Saved`] for the next boot have another file there.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hawser_io::{SharedMemory, Uninherited, boot_id, open_boot_file, remove_boot_file};
use parking_lot::Mutex;

use super::state::hash;

/// The file grows by so many bytes, which is a multiple of every size of page.
pub(super) const CHUNK: usize = 64 << 10;
/// A service's stop gives its streams a second, and its incidents three more.
const STOP_ENDS_WITHIN: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// It is locked against other processes.
pub(super) struct NoteFile {
    place: Place,
    file: File,
    /// It is never mapped, since a dead process's mappings would hold the lock until the kernel has freed them.
    lock: Uninherited<File>,
}

enum Place {
    Memory(String),
    Disk(PathBuf),
}

impl NoteFile {
    /// Waits while another process has the file, for as long as that can take to stop. One that has not is waited for no more.
    pub fn await_last_run(name: &str, state_directory: Option<&Path>) {
        static RUNNING: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
        if RUNNING.lock().contains(name) {
            return;
        }
        let (path, began) = (path_on_disk(name, state_directory), Instant::now());
        let is_in_use = || {
            let files = path.iter().map(File::open).chain([open_boot_file(name, false)]);
            files
                .flatten()
                .any(|it| matches!(it.try_lock_shared(), Err(fs::TryLockError::WouldBlock)))
        };
        while is_in_use() {
            if began.elapsed() >= STOP_ENDS_WITHIN {
                RUNNING.lock().insert(name.into());
                return;
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    pub fn open(name: &str, state_directory: Option<&Path>) -> Option<Self> {
        let in_memory = Self::at(Place::Memory(name.into()));
        // A process that runs has it.
        if in_memory.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock) {
            return None;
        }
        let in_memory = in_memory.ok();
        let is_new = in_memory.as_ref().is_none_or(|it| it.chunks() == 0);
        let in_memory = in_memory.and_then(Self::with_room);
        match (in_memory, path_on_disk(name, state_directory)) {
            (Some(file), Some(path)) if is_new => file.take_over(&path),
            (None, Some(path)) => {
                remove_those_of_other_boots(&path, name);
                fs::create_dir_all(state_directory?).ok()?;
                Self::at(Place::Disk(path)).ok()?.with_room()
            }
            (file, _) => file,
        }
    }

    pub fn chunks(&self) -> usize {
        self.file.metadata().map_or(0, |it| it.len() as usize / CHUNK)
    }

    /// The chunk with this index, which is added if the file does not have it.
    pub fn map(&self, index: usize) -> Option<SharedMemory> {
        SharedMemory::of_own_file(self.file.as_fd(), index * CHUNK, CHUNK).ok()
    }

    pub fn remove(self) {
        match &self.place {
            Place::Memory(name) => remove_boot_file(name),
            Place::Disk(path) => _ = fs::remove_file(path),
        }
    }

    fn at(place: Place) -> io::Result<Self> {
        let open = || match &place {
            Place::Memory(name) => open_boot_file(name, true),
            Place::Disk(path) => File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(path),
        };
        let (lock, file) = (Uninherited::of(open()?), open()?);
        lock.try_lock()?;
        Ok(Self { place, file, lock })
    }

    fn with_room(self) -> Option<Self> {
        if self.map(0).is_none() {
            self.remove();
            return None;
        }
        Some(self)
    }

    /// Moves into memory what an earlier run has left on the disk. If that does not fit, it stays there. There is no file
    /// if that run goes on.
    fn take_over(mut self, path: &Path) -> Option<Self> {
        if !path.is_file() {
            return Some(self);
        }
        let mut old = match Self::at(Place::Disk(path.into())) {
            Ok(old) => old,
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Some(self),
            Err(_) => {
                self.remove();
                return None;
            }
        };
        let is_copied = io::copy(&mut old.file, &mut self.file).is_ok();
        let [kept, other] = if is_copied { [self, old] } else { [old, self] };
        other.remove();
        Some(kept)
    }
}

/// A child that is just being started has the same lock.
impl Drop for NoteFile {
    fn drop(&mut self) {
        self.lock.unlock().ok();
    }
}

/// Some notes' words and their hash, which lie on the disk from a stop until the next start. The machine's shutdown syncs it.
pub(super) struct Saved(PathBuf);

impl Saved {
    pub fn new(state_directory: &Path, name: &str) -> Self {
        Self(state_directory.join(format!("saved-{name}")))
    }

    pub fn write(&self, words: &[u64]) {
        let mut bytes = Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
        bytes.extend(hash(&bytes).to_le_bytes());
        let write = || {
            self.0.parent().map_or(Ok(()), fs::create_dir_all)?;
            File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(&self.0)?
                .write_all(&bytes)
        };
        if !words.is_empty()
            && let Err(error) = write()
        {
            tracing::warn!(%error, path = ?self.0, "cannot save the last numbers for after a boot");
        }
    }

    /// Removes the file. There are no words unless it is whole.
    pub fn take(&self) -> Vec<u64> {
        let Ok(bytes) = fs::read(&self.0) else { return Vec::new() };
        fs::remove_file(&self.0).ok();
        let whole = bytes.split_last_chunk().filter(|it| hash(it.0) == u64::from_le_bytes(*it.1));
        whole.iter().flat_map(|it| it.0.as_chunks().0).map(|&it| u64::from_le_bytes(it)).collect()
    }
}

fn path_on_disk(name: &str, state_directory: Option<&Path>) -> Option<PathBuf> {
    Some(state_directory?.join(format!("{name}-{:032x}", boot_id()?)))
}

fn remove_those_of_other_boots(own: &Path, name: &str) {
    let entries = own.parent().and_then(|it| fs::read_dir(it).ok()).into_iter().flatten().flatten();
    let others = entries.filter(|it| it.file_name().to_string_lossy().starts_with(name));
    others.map(|it| it.path()).filter(|it| it != own).for_each(|it| _ = fs::remove_file(it));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kernel closes a dead process's descriptors first, and frees its memory later.
    #[test]
    fn a_mapping_that_outlasts_its_run_does_not_keep_the_next_from_the_file() {
        let name = format!("hawser-notes-of-a-test-{}", std::process::id());
        let mut first = NoteFile::open(&name, None).unwrap();
        assert!(NoteFile::open(&name, None).is_none(), "it runs");
        let _mapping = first.map(0).unwrap();
        let [file, lock] = [(); 2].map(|()| File::open("/dev/null").unwrap());
        (first.file, first.lock) = (file, Uninherited::of(lock));
        NoteFile::open(&name, None).unwrap().remove();
    }

    #[test]
    fn notes_on_the_disk_move_into_memory_only_once_their_run_has_ended() {
        let name = format!("hawser-notes-of-another-test-{}", std::process::id());
        let directory = std::env::temp_dir().join(&name);
        fs::create_dir_all(&directory).unwrap();
        let path = directory.join(format!("{name}-{:032x}", boot_id().unwrap()));
        let running = NoteFile::at(Place::Disk(path.clone())).unwrap();
        assert!(NoteFile::open(&name, Some(&directory)).is_none(), "it runs");
        running.map(0).unwrap().word(8).store(7, std::sync::atomic::Ordering::Relaxed);
        drop(running);
        let next = NoteFile::open(&name, Some(&directory)).unwrap();
        assert_eq!(next.map(0).unwrap().word(8).load(std::sync::atomic::Ordering::Relaxed), 7);
        next.remove();
        fs::remove_dir(directory).expect("it is empty");
    }
}
