//! The gaps that are not over yet, on the disk, so that they outlive a process that is killed in one.
//!
//! Each process has a directory, which it keeps locked. That has a file for each gap, and one with the time at which the
//! process was last alive. Times are milliseconds of its own clock, so a step of the wall clock changes no length.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hawser::now;
use hawser_proto::Time;

use super::Record;

const ALIVE: &str = "alive";

/// A gap's peer, its start, and whether it is of a closed stream.
pub(super) type GapId = (String, Time, bool);

/// This process's directory.
pub(super) struct Lasting {
    directory: PathBuf,
    _lock: File,
    alive: File,
    files: HashMap<GapId, PathBuf>,
    written: u64,
}

impl Lasting {
    /// The store must be locked, or another process could take the new directory for a dead one's.
    pub fn create(parent: &Path) -> io::Result<Self> {
        let directory = parent.join(format!("{}-{}", std::process::id(), now().as_nanos()));
        fs::create_dir_all(&directory)?;
        let lock = File::open(&directory)?;
        lock.lock()?;
        let alive = File::create(directory.join(ALIVE))?;
        Ok(Self { directory, _lock: lock, alive, files: HashMap::new(), written: 0 })
    }

    /// It replaces what was known of the gap. Only the file of one that `grows` is named by its start.
    pub fn add(&mut self, id: GapId, grows: bool, line: &str) -> io::Result<()> {
        self.written += 1;
        let start = if grows { millis(id.1).to_string() } else { "losses".into() };
        let file = self.directory.join(format!("{start}-{}.json", self.written));
        let written = fs::write(&file, line);
        self.files.insert(id, file).map(fs::remove_file);
        written
    }

    pub fn remove(&mut self, id: &GapId) {
        self.files.remove(id).map(fs::remove_file);
        if self.is_empty() {
            fs::remove_dir_all(&self.directory).ok();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Notes that its gaps have lasted until now.
    pub fn note_alive(&self) -> io::Result<()> {
        self.alive.write_all_at(format!("{:020}", millis(now())).as_bytes(), 0)
    }
}

/// The gaps in any process's directory, each outage up to the time when that was last alive.
pub(super) fn read(directory: &Path) -> impl Iterator<Item = Record> + use<> {
    let alive =
        fs::read_to_string(directory.join(ALIVE)).ok().and_then(|it| it.parse::<u64>().ok());
    entries(directory).filter_map(move |file| {
        let began = file.file_name()?.to_str()?.split_once('-')?.0.parse().unwrap_or(u64::MAX);
        let mut record = Record::parse(&fs::read(file).ok()?)?;
        let incident = &mut record.incident;
        let more = alive.unwrap_or(0).saturating_sub(began).saturating_sub(incident.lasted_ms);
        incident.gap_ms = incident.gap_ms.saturating_add(more);
        incident.lasted_ms += more;
        Some(record)
    })
}

pub(super) fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn millis(time: Time) -> u64 {
    time.as_nanos() / 1_000_000
}
