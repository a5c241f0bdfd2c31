//! Which crane an id stands for in a state directory.
//!
//! A crane's file is named by its id, but unrelated connections may have the same id, and the package's units share
//! one directory. So a responder locks one byte of the directory's `ids.lock`, which its id and its own key pick.
//! Processes with one key are one end, and share that byte. The endpoints of one process share its locks, so it keeps
//! them apart by itself.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{io, thread};

use hawser_io::{Uninherited, is_locked_by_another, lock_byte, unlock_byte};
use hawser_proto::ConnectionConfig;
use parking_lot::Mutex;

use super::file::{LOCK_TRIES, RETRY_EVERY, open_lock};
use super::line::hash;

/// Each id has this many bytes.
const KEYS: i64 = 1 << 30;

/// A process opens each directory's file once, so a reload that brings a new key does not meet its own old lock.
static OPEN: Mutex<BTreeMap<PathBuf, Weak<Locks>>> = Mutex::new(BTreeMap::new());

struct Locks {
    file: Uninherited<File>,
    /// Each claim to each byte.
    claims: Mutex<BTreeMap<i64, Vec<Claimant>>>,
}

/// One endpoint, and so are its clones.
#[derive(Clone, Default)]
pub struct Claimant(Arc<()>);

/// Holds the id until it is dropped.
pub struct Claim {
    locks: Arc<Locks>,
    byte: i64,
    by: Claimant,
}

/// Another process or endpoint holds the id with another key, or did when this key last tried. This file records that.
pub struct Taken(pub PathBuf);

impl Claim {
    /// There is none if the directory is missing or fails, which must not keep a crane from starting.
    pub fn make(
        directory: &Path,
        config: &ConnectionConfig,
        by: &Claimant,
    ) -> Result<Option<Self>, Taken> {
        let key = hash(config.key.public().to_string()).cast_signed().rem_euclid(KEYS);
        // A supervisor keeps starting a process that was refused. It must not win while the other one restarts.
        let refusal = directory.join(format!("refused-{}-{key:08x}", config.id));
        if refusal.exists() {
            return Err(Taken(refusal));
        }
        // `NAME.state` belongs to one file, and is made only when there is something to save.
        if directory.extension().is_none_or(|it| it != "state") && !directory.is_dir() {
            fs::create_dir_all(directory).ok();
        }
        for tried in 0..LOCK_TRIES as u32 {
            match Self::lock(directory, i64::from(config.id.0) * KEYS + key, by) {
                Ok(claim) if claim.is_contested() => drop(claim),
                other => return Ok(other.ok()),
            }
            // Two that start together must not meet again at each try.
            thread::sleep(RETRY_EVERY + RETRY_EVERY * ((key as u32 >> tried) % 8) / 32);
        }
        File::create(&refusal).ok();
        Err(Taken(refusal))
    }

    fn lock(directory: &Path, byte: i64, by: &Claimant) -> io::Result<Self> {
        let (directory, mut open) = (directory.canonicalize()?, OPEN.lock());
        let locks = match open.get(&directory).and_then(Weak::upgrade) {
            Some(locks) => locks,
            None => {
                let file = open_lock(&directory.join("ids"))?;
                let locks = Arc::new(Locks { file, claims: Mutex::default() });
                open.retain(|_, it| it.strong_count() > 0);
                open.insert(directory, Arc::downgrade(&locks));
                locks
            }
        };
        let mut claims = locks.claims.lock();
        lock_byte(&locks.file, byte)?;
        claims.entry(byte).or_default().push(by.clone());
        drop(claims);
        Ok(Self { locks, byte, by: by.clone() })
    }

    fn is_contested(&self) -> bool {
        let first = self.byte - self.byte % KEYS;
        let mut others = [first..self.byte, self.byte + 1..first + KEYS].into_iter();
        let claims = self.locks.claims.lock();
        others.any(|bytes| {
            claims.range(bytes.clone()).flat_map(|it| it.1).any(|it| *it != self.by)
                || is_locked_by_another(&self.locks.file, bytes).unwrap_or(false)
        })
    }
}

impl PartialEq for Claimant {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claims = self.locks.claims.lock();
        let all = claims.entry(self.byte).or_default();
        all.swap_remove(all.iter().position(|it| *it == self.by).expect("it was entered"));
        if all.is_empty() {
            claims.remove(&self.byte);
            unlock_byte(&self.locks.file, self.byte).ok();
        }
    }
}
