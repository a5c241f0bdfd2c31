//! The ports that may be in use, on the disk, for a process that does not find the table of its predecessor.
//!
//! A record has a table's id, one bit for each port, and a checksum. It has no times, since no clock can be trusted
//! across a boot. Processes may share a state directory, so each locks a file of its own, and reads them all.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{FlockOperation, flock};
use rustix::process::geteuid;

use crate::secrets::{self, PRIVATE};

const BITMAP_LEN: usize = (1 << 16) / 8;

pub struct Record {
    /// The id of the table that has the times of these ports.
    pub table: u64,
    /// They include [`UNKNOWN_UNTIL`](super::table::UNKNOWN_UNTIL) while that table is not complete.
    pub ports: BTreeSet<u16>,
}

/// What a file held when the process started.
pub enum Found {
    Nothing,
    Record(Record),
    Damaged(PathBuf),
}

/// The records of one state directory.
pub struct Records {
    directory: Option<PathBuf>,
    /// The files that this process has locked. The first is its own. The others were left by processes that have
    /// gone, and are emptied once its own has their ports.
    locked: Vec<(PathBuf, File)>,
}

impl Records {
    /// Also returns what its own file holds, and what the others do.
    pub fn open(directory: Option<&Path>) -> (Self, Found, Vec<Found>) {
        let mut records = Self { directory: directory.map(Path::to_owned), locked: Vec::new() };
        let (mut own, mut others) = (Found::Nothing, Vec::new());
        for path in directory.into_iter().flat_map(paths).take_while(|path| path.exists()) {
            let lock = File::open(&path).ok().filter(lock);
            let found = Found::read(&path);
            if lock.is_some() && records.locked.is_empty() {
                own = found;
            } else {
                others.push(found);
            }
            records.locked.extend(lock.map(|file| (path, file)));
        }
        (records, own, others)
    }

    /// The record is on the disk when this succeeds. After an error the file is old, new or damaged.
    pub fn save(&mut self, record: &Record) -> anyhow::Result<()> {
        let directory = self.directory.as_deref().context("there is no state directory")?;
        secrets::create_directory(directory)?;
        let cannot_write = |path: &Path| format!("cannot write {}", path.display());
        for path in paths(directory) {
            if !self.locked.is_empty() {
                break;
            }
            let file = open_to_write(&path).with_context(|| cannot_write(&path))?;
            self.locked.extend(Some(file).filter(lock).map(|file| (path, file)));
        }
        let (own, bytes) = (&self.locked[0].0, record.to_bytes());
        // In place, so that it needs no more room on a disk that has filled up.
        let write = |file: File| {
            file.write_all_at(&bytes, 0)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_data()?;
            secrets::sync_name(own)
        };
        open_to_write(own).and_then(write).with_context(|| cannot_write(own))?;
        // One that stays as it is only makes the next start more careful.
        self.locked.drain(1..).for_each(|(path, _lock)| _ = File::create(path));
        Ok(())
    }
}

fn paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    (0..).map(|index| directory.join(format!("two-way-ports-{}-{index}", geteuid().as_raw())))
}

fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(PRIVATE).open(path)
}

/// Whether no other process has the file. On a file system with no locks, none is known to.
fn lock(file: &File) -> bool {
    flock(file, FlockOperation::NonBlockingLockExclusive) != Err(rustix::io::Errno::WOULDBLOCK)
}

impl Found {
    fn read(path: &Path) -> Self {
        let damaged = || Self::Damaged(path.to_owned());
        match fs::read(path) {
            Ok(bytes) if bytes.is_empty() => Self::Nothing,
            Ok(bytes) => Record::parse(&bytes).map_or_else(damaged, Self::Record),
            Err(_) => damaged(),
        }
    }
}

impl Record {
    fn to_bytes(&self) -> Vec<u8> {
        let mut bitmap = [0; BITMAP_LEN];
        self.ports.iter().for_each(|port| bitmap[usize::from(port / 8)] |= 1 << (port % 8));
        let body = [&self.table.to_be_bytes()[..], &bitmap].concat();
        [&body[..], blake3::hash(&body).as_bytes()].concat()
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk::<32>()?;
        let (table, bitmap) = body.split_first_chunk()?;
        let is_set = |port: &u16| bitmap[usize::from(port / 8)] & 1 << (port % 8) != 0;
        (bitmap.len() == BITMAP_LEN && blake3::hash(body) == *checksum).then(|| Self {
            table: u64::from_be_bytes(*table),
            ports: (0..=u16::MAX).filter(is_set).collect(),
        })
    }
}
