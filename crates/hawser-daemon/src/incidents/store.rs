//! The incidents on the disk: lines of JSON in four files of bounded size.
//!
//! Long gaps have files of their own, so that many short ones cannot push them out. Several processes may share a store.
//! Nothing is synced, since nothing depends on it, and a line that a crash has torn is skipped.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use super::Record;

/// A file is full at this size, which is about 2,000 incidents with three paths.
const FILE_BYTES: u64 = 16 << 20;
const LONG_GAP_MS: u64 = 100;
/// It leaves so much of the disk, because a crane that cannot save its state there obeys nobody.
const SPARE_BYTES: u64 = 64 << 20;
/// For short gaps and for long ones: the full file, and the one that is being written.
const FILES: [[&str; 2]; 2] =
    [["short.old.jsonl", "short.jsonl"], ["long.old.jsonl", "long.jsonl"]];

pub struct Store {
    directory: PathBuf,
    file_bytes: u64,
}

impl Store {
    pub fn in_state_directory(directory: &Path) -> Self {
        Self { directory: directory.join("incidents"), file_bytes: FILE_BYTES }
    }

    pub fn add(&self, record: &Record) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        let disk = rustix::fs::fstatvfs(&lock)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < SPARE_BYTES {
            return Err(io::Error::other("its disk has under 64 MiB left"));
        }
        let names = FILES[usize::from(record.incident.gap_ms >= LONG_GAP_MS)];
        let [full, current] = names.map(|name| self.directory.join(name));
        // The first newline ends a torn line.
        let line = format!("\n{}\n", serde_json::to_string(record)?);
        if fs::metadata(&current).is_ok_and(|it| it.len() + line.len() as u64 > self.file_bytes) {
            fs::rename(&current, full)?;
        }
        File::options().create(true).append(true).open(current)?.write_all(line.as_bytes())
    }

    /// All that it has of one peer, in no order.
    pub fn of_peer(&self, peer: &str) -> io::Result<Vec<Record>> {
        let (start, mut records) =
            (format!("{{\"peer\":{},", serde_json::to_string(peer)?), Vec::new());
        for name in FILES.as_flattened() {
            let file = match File::open(self.directory.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened?,
            };
            for line in BufReader::new(file).split(b'\n') {
                let line = Some(line?).filter(|it| it.starts_with(start.as_bytes()));
                let record = line.and_then(|it| serde_json::from_slice::<Record>(&it).ok());
                records.extend(record.filter(is_whole));
            }
        }
        Ok(records)
    }
}

fn is_whole(Record { trace, .. }: &Record) -> bool {
    trace.paths.iter().all(|path| path.len() == trace.steps.len())
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.directory.display().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(peer: &str, gap_ms: u64) -> Record {
        let incident = serde_json::json!({
            "began": "", "lasted_ms": 0, "gap_ms": gap_ms, "cause": "stalled", "lost": 1, "sent_lost": 0,
        });
        let (incident, (paths, trace)) =
            (serde_json::from_value(incident).unwrap(), Default::default());
        Record { peer: peer.into(), incident, deadline_ms: 60, paths, traced_ms: 0, trace }
    }

    #[test]
    fn it_stays_bounded_and_keeps_a_long_gap_through_a_flood_of_short_ones_and_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store { directory: directory.path().into(), file_bytes: 2_000 };
        fs::write(directory.path().join("long.jsonl"), b"{\"peer\":\"a\",\"inci\xff").unwrap();
        store.add(&record("a", 500)).unwrap();
        (0..500).for_each(|index| store.add(&record("ab", index % 100)).unwrap());
        assert_eq!(store.of_peer("a").unwrap(), [record("a", 500)]);
        assert_eq!(store.of_peer("ab").unwrap().pop(), Some(record("ab", 99)));
        let sizes =
            fs::read_dir(&directory).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() <= 4 * store.file_bytes);
    }
}
