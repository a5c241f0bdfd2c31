//! Lets only one process of a host run a listed crane, whatever its user and its directories are.
//!
//! The process locks a range of a file that all users share. The crane's key and id say where the range starts. Any user
//! could lock it too, so its length is a MAC of the holder's process id, which the kernel tells whoever asks. A lock
//! of another length is a stranger's, and keeps no crane from starting.
//!
//! The file can be spoiled or removed, so the process also locks that range of its directory. Nobody can refuse it that. But a
//! program that links the library loses it if it lists the directory, so both are needed.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::{process, thread};

use hawser_io::{
    all_holders, holder_of, lock_for_process, open_host_directory, open_host_file,
    share_for_process, unlock_for_process,
};
use hawser_proto::ConnectionConfig;
use parking_lot::Mutex;

use super::copy::InUse;
use super::file::{LOCK_TRIES, RETRY_EVERY};
use super::line::hash;

/// A process loses its locks when it closes any descriptor of their file, so that stays open.
static LOCKS: Mutex<Locks> =
    Mutex::new(Locks { file: None, directory: None, holders: BTreeMap::new() });

struct Locks {
    file: Option<File>,
    directory: Option<File>,
    /// By the start of the range. A connection that a reload starts shares the lock of the one before it.
    holders: BTreeMap<i64, usize>,
}

/// Holds the lock until it is dropped.
pub struct SoleRun(Range<i64>);

impl SoleRun {
    /// This waits for a process that is just ending. There is none without `/dev/shm`.
    pub fn claim(config: &ConnectionConfig) -> Result<Option<Self>, InUse> {
        for _ in 1..LOCK_TRIES {
            match Self::try_claim(config) {
                Err(InUse) => thread::sleep(RETRY_EVERY),
                claimed => return claimed,
            }
        }
        Self::try_claim(config)
    }

    fn try_claim(config: &ConnectionConfig) -> Result<Option<Self>, InUse> {
        let run = Self::lock(range(config, process::id()));
        // Of two that lock only the directory at once, at least one sees the other here.
        if is_run_by_another(config) {
            return Err(InUse);
        }
        if run.is_none() {
            tracing::warn!(id = %config.id, "cannot lock the crane in /dev/shm, so a second process could run it");
        }
        Ok(run)
    }

    fn lock(own: Range<i64>) -> Option<Self> {
        let Locks { file, directory, holders } = &mut *LOCKS.lock();
        *file = file.take().or_else(|| open_host_file("hawser-cranes.lock", true).ok());
        *directory = directory.take().or_else(|| open_host_directory().ok());
        let has_file = file.iter().any(|it| lock_for_process(it, own.clone()).is_ok());
        let has_directory = directory.iter().any(|it| share_for_process(it, own.clone()).is_ok());
        (has_file || has_directory).then(|| {
            *holders.entry(own.start).or_default() += 1;
            Self(own)
        })
    }
}

fn is_run_by_another(config: &ConnectionConfig) -> bool {
    let Locks { file, directory, .. } = &*LOCKS.lock();
    let first_holder = |it| holder_of(it, range(config, process::id())).ok().flatten();
    let runs_it = |(holder, held)| holder != process::id() && held == range(config, holder);
    // A stranger's lock on the directory may hide the one that counts.
    let is_hidden = |it| all_holders(it).into_iter().flatten().any(runs_it);
    file.iter().filter_map(first_holder).any(runs_it)
        || directory
            .iter()
            .any(|it| first_holder(it).is_some_and(|first| runs_it(first) || is_hidden(it)))
}

/// No two cranes' ranges touch, since the kernel would join them.
fn range(config: &ConnectionConfig, process: u32) -> Range<i64> {
    let id = config.id.0.to_be_bytes();
    let bits = |parts: &[&[u8]]| (hash(config.key.0.mac("sole run", parts)) >> 33).cast_signed();
    let start = bits(&[&id]) << 32;
    start..start + 1 + bits(&[&id, &process.to_be_bytes()])
}

impl Drop for SoleRun {
    fn drop(&mut self) {
        let Locks { file, directory, holders } = &mut *LOCKS.lock();
        if *holders.entry(self.0.start).and_modify(|it| *it -= 1).or_default() == 0 {
            holders.remove(&self.0.start);
            file.iter()
                .chain(&*directory)
                .for_each(|it| _ = unlock_for_process(it, self.0.clone()));
        }
    }
}
