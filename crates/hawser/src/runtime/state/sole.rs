//! Lets only one process of a host run a listed crane, whatever its user and its directories are.
//!
//! The process locks a range of a file that all users share. The crane's key and id say where the range starts. Any user
//! could lock it too, so its length is a MAC of the holder's process id, which the kernel tells whoever asks. A lock
//! of another length is a stranger's, and keeps no crane from starting.
//!
//! A file may be unusable, so there are spares. A process locks the first that it can, and looks for a holder in all.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::{process, thread};

use hawser_io::{holder_of, lock_for_process, open_host_file, unlock_for_process};
use hawser_proto::ConnectionConfig;
use parking_lot::Mutex;

use super::copy::InUse;
use super::file::{LOCK_TRIES, RETRY_EVERY};
use super::line::hash;

const FILES: usize = 8;

/// A process loses its locks when it closes any descriptor of their file, so that stays open.
static LOCKS: Mutex<Locks> =
    Mutex::new(Locks { files: [const { None }; FILES], holders: BTreeMap::new() });

struct Locks {
    files: [Option<File>; FILES],
    /// By the start of the range. A connection that a reload starts shares the lock of the one before it.
    holders: BTreeMap<i64, usize>,
}

/// Holds the lock until it is dropped.
pub struct SoleRun(Range<i64>);

impl SoleRun {
    /// This waits for a process that is just ending. There is none if each file fails, or a stranger has locked it.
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
        // Of two that lock different files at once, at least one sees the other here.
        if is_run_by_another(config) {
            return Err(InUse);
        }
        if run.is_none() {
            tracing::warn!(id = %config.id, "cannot lock the crane in /dev/shm, so a second process could run it");
        }
        Ok(run)
    }

    fn lock(own: Range<i64>) -> Option<Self> {
        let Locks { files, holders } = &mut *LOCKS.lock();
        // Another user's process must be able to see the lock.
        let is_shared = |it: &File| it.metadata().is_ok_and(|it| it.mode() & 0o666 == 0o666);
        let mut files =
            files.iter_mut().enumerate().filter_map(|(index, it)| open(it, index, true));
        files.find(|it| is_shared(it) && lock_for_process(it, own.clone()).is_ok())?;
        *holders.entry(own.start).or_default() += 1;
        Some(Self(own))
    }
}

fn open(file: &mut Option<File>, index: usize, create: bool) -> Option<&File> {
    let name = if index == 0 {
        "hawser-cranes.lock".into()
    } else {
        format!("hawser-cranes-{index}.lock")
    };
    if file.is_none() && (create || open_host_file(&name, false).is_ok()) {
        *file = open_host_file(&name, true).ok();
    }
    file.as_ref()
}

fn is_run_by_another(config: &ConnectionConfig) -> bool {
    let (own, files) = (range(config, process::id()), &mut LOCKS.lock().files);
    let files = files.iter_mut().enumerate().filter_map(|(index, it)| open(it, index, false));
    let mut holders = files.filter_map(|it| holder_of(it, own.clone()).ok()?);
    holders.any(|(process, held)| held == range(config, process))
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
        let Locks { files, holders } = &mut *LOCKS.lock();
        if *holders.entry(self.0.start).and_modify(|it| *it -= 1).or_default() == 0 {
            holders.remove(&self.0.start);
            files.iter().flatten().for_each(|it| _ = unlock_for_process(it, self.0.clone()));
        }
    }
}
