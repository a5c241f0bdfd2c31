//! Lets only one process of a host run a listed crane, whatever its user and its directories are.
//!
//! The process locks a range of a file that all users share. The crane's key and id say where the range starts. Any user
//! could lock it too, so its length is a MAC of the holder's process id, which the kernel tells whoever asks. A lock
//! of another length is a stranger's, and keeps no crane from starting.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::{process, thread};

use hawser_io::{holder_of, lock_for_process, open_host_file, unlock_for_process};
use hawser_proto::ConnectionConfig;
use parking_lot::Mutex;

use super::copy::InUse;
use super::file::{LOCK_TRIES, RETRY_EVERY};
use super::line::hash;

/// A process loses its locks when it closes any descriptor of their file, so that stays open.
static LOCKS: Mutex<Locks> = Mutex::new(Locks { file: None, holders: BTreeMap::new() });

struct Locks {
    file: Option<File>,
    /// By the start of the range. A connection that a reload starts shares the lock of the one before it.
    holders: BTreeMap<i64, usize>,
}

/// Holds the lock until it is dropped.
pub struct SoleRun(Range<i64>);

impl SoleRun {
    /// This waits for a process that is just ending. There is none if the file fails, or a stranger has locked it.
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
        let (own, Locks { file, holders }) = (range(config, process::id()), &mut *LOCKS.lock());
        *file = file.take().or_else(|| open_host_file("hawser-cranes.lock", true).ok());
        if file.as_ref().is_some_and(|it| lock_for_process(it, own.clone()).is_ok()) {
            *holders.entry(own.start).or_default() += 1;
            return Ok(Some(Self(own)));
        }
        match file.as_ref().and_then(|it| holder_of(it, own).ok()) {
            // Its holder has just ended.
            Some(None) => Err(InUse),
            Some(Some((process, held))) if held == range(config, process) => Err(InUse),
            _ => {
                tracing::warn!(id = %config.id, "cannot lock the crane in /dev/shm, so a second process could run it");
                Ok(None)
            }
        }
    }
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
        let Locks { file, holders } = &mut *LOCKS.lock();
        if *holders.entry(self.0.start).and_modify(|it| *it -= 1).or_default() == 0 {
            holders.remove(&self.0.start);
            file.iter().for_each(|it| _ = unlock_for_process(it, self.0.clone()));
        }
    }
}
