//! The incidents on the disk: lines of JSON in four files of bounded size. Each process has four smaller ones for its entries.
//!
//! Long gaps have files of their own, so that many short ones cannot push them out. Several processes may share a store.
//! Nothing is synced, since nothing depends on it, and a line that a crash has torn is skipped.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use hawser::config::EndpointSettings;

use super::lasting::{self, GapId, Lasting};
use super::names::{Names, Naming};
use super::{Entry, Record};

/// A file is full at this size.
const FILE_BYTES: u64 = 16 << 20;
/// So a full file has at least 2,000 incidents. A longer record gets a coarser trace.
const LINE_BYTES: usize = FILE_BYTES as usize / 2_001;
/// The directory of the gaps that are not over.
const LASTING: &str = "lasting";
/// It leaves so much of the disk, because a crane that cannot save its state there obeys nobody.
const SPARE_BYTES: u64 = 64 << 20;
/// For short gaps and for long ones: the full file, and the one that is being written.
const FILES: [[&str; 2]; 2] =
    [["short.old.jsonl", "short.jsonl"], ["long.old.jsonl", "long.jsonl"]];

/// The same for the cranes' names.
const NAMES: [&str; 2] = ["names.old.jsonl", "names.jsonl"];

/// A file of entries has this share of that size, which holds some 12,000.
const ENTRIES_SHARE: u64 = 8;

#[derive(Clone)]
pub struct Store {
    directory: PathBuf,
    /// What tells this process from the others that may share it, also across a restart.
    process: String,
    file_bytes: u64,
}

impl Store {
    pub fn in_state_directory(directory: &Path) -> Self {
        Self {
            directory: directory.join("incidents"),
            process: String::new(),
            file_bytes: FILE_BYTES,
        }
    }

    /// `hawser explain` looks in systemd's directory, so that comes first, and then the first one that a peer names.
    pub fn of_service(settings: &EndpointSettings) -> Option<Self> {
        let usual = settings.state_directory.as_ref();
        let mut named = settings.peers.iter().filter_map(|it| it.state_directory.as_ref());
        let has_systemds = std::env::var_os("STATE_DIRECTORY").is_some_and(|it| !it.is_empty());
        let file = settings.peers.iter().find_map(|it| it.file.as_ref());
        let hash = file.map(|it| blake3::hash(it.as_os_str().as_encoded_bytes()));
        named.find(|&it| !has_systemds && Some(it) != usual).or(usual).map(|it| Self {
            process: hash.map(|it| format!("-{}", &it.to_hex()[..16])).unwrap_or_default(),
            ..Self::in_state_directory(it)
        })
    }

    pub(super) fn add(&self, record: Record) -> io::Result<()> {
        let _lock = self.lock()?;
        self.append(record)
    }

    /// Adds a gap that is not over to `own`, which it creates if need be.
    pub(super) fn add_lasting(
        &self,
        own: &mut Option<Lasting>,
        id: GapId,
        grows: bool,
        record: Record,
    ) -> io::Result<()> {
        let _lock = self.lock()?;
        let lasting =
            own.take().map_or_else(|| Lasting::create(&self.directory.join(LASTING)), Ok)?;
        own.insert(lasting).add(id, grows, &line(record)?)
    }

    /// Stores the gaps in which processes have died.
    pub(super) fn recover(&self) -> io::Result<()> {
        for directory in lasting::entries(&self.directory.join(LASTING)) {
            let _lock = self.lock()?;
            if File::open(&directory).is_ok_and(|it| it.try_lock().is_ok()) {
                lasting::read(&directory).try_for_each(|record| self.append(record))?;
                fs::remove_dir_all(directory).ok();
            }
        }
        Ok(())
    }

    /// It fails if the disk has no room.
    fn lock(&self) -> io::Result<File> {
        fs::create_dir_all(&self.directory)?;
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        let disk = rustix::fs::fstatvfs(&lock)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < SPARE_BYTES {
            return Err(io::Error::other("its disk has under 64 MiB left"));
        }
        Ok(lock)
    }

    pub(super) fn add_entry(&self, entry: &Entry) -> io::Result<()> {
        let (_lock, line) = (self.lock()?, format!("\n{}\n", serde_json::to_string(entry)?));
        append(self.entry_files(entry.is_frequent()), self.file_bytes / ENTRIES_SHARE, &line)
    }

    pub(super) fn add_naming(&self, naming: &Naming) -> io::Result<()> {
        let (_lock, line) = (self.lock()?, format!("\n{}\n", serde_json::to_string(naming)?));
        append(NAMES.map(|it| self.directory.join(it)), self.file_bytes / ENTRIES_SHARE, &line)
    }

    pub(super) fn names(&self) -> io::Result<Names> {
        let mut names = Names::default();
        for file in NAMES {
            for_each_line(&self.directory.join(file), |line| {
                serde_json::from_slice(line).into_iter().for_each(|it| names.add(it))
            })?;
        }
        Ok(names)
    }

    fn append(&self, record: Record) -> io::Result<()> {
        let files = FILES[usize::from(record.is_long())].map(|name| self.directory.join(name));
        append(files, self.file_bytes, &line(record)?)
    }

    fn entry_files(&self, are_frequent: bool) -> [PathBuf; 2] {
        let kind = if are_frequent { "links" } else { "control" };
        [".old", ""].map(|age| self.directory.join(format!("{kind}{}{age}.jsonl", self.process)))
    }

    /// This process's, in no order.
    pub(super) fn entries(&self) -> io::Result<Vec<Entry>> {
        let (files, mut entries) = ([false, true].map(|it| self.entry_files(it)), Vec::new());
        for file in files.as_flattened() {
            for_each_line(file, |line| entries.extend(serde_json::from_slice::<Entry>(line)))?;
        }
        Ok(entries)
    }

    /// All that it has of the peer that has this name now, in no order.
    pub fn of_peer(&self, peer: &str) -> io::Result<Vec<Record>> {
        let (mut records, names) = (Vec::new(), self.names()?);
        let peer = names.now(peer);
        self.for_each_record(|it| names.has_meant(it, |it| it == peer), |it| records.push(it))?;
        records.retain(|it| names.then(&it.peer, &it.incident.began) == peer);
        Ok(records)
    }

    pub(super) fn for_each_record(
        &self,
        is_wanted: impl Fn(&str) -> bool,
        mut take: impl FnMut(Record),
    ) -> io::Result<()> {
        let peer = |line: &[u8]| {
            let rest = line.strip_prefix(br#"{"peer":"#)?;
            serde_json::Deserializer::from_slice(rest).into_iter::<String>().next()?.ok()
        };
        for name in FILES.as_flattened() {
            for_each_line(&self.directory.join(name), |line| {
                let wanted = peer(line).filter(|it| is_wanted(it));
                wanted.and_then(|_| Record::parse(line)).into_iter().for_each(&mut take);
            })?;
        }
        let lasting = lasting::entries(&self.directory.join(LASTING));
        lasting.flat_map(|it| lasting::read(&it)).filter(|it| is_wanted(&it.peer)).for_each(take);
        Ok(())
    }
}

fn append([full, current]: [PathBuf; 2], most_bytes: u64, line: &str) -> io::Result<()> {
    if fs::metadata(&current).is_ok_and(|it| it.len() + line.len() as u64 > most_bytes) {
        fs::rename(&current, full)?;
    }
    File::options().create(true).append(true).open(current)?.write_all(line.as_bytes())
}

/// A file that is missing has none.
fn for_each_line(file: &Path, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    match File::open(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        opened => BufReader::new(opened?).split(b'\n').try_for_each(|it| it.map(|it| take(&it))),
    }
}

fn line(mut record: Record) -> io::Result<String> {
    loop {
        // The first newline ends a torn line.
        let (line, steps) =
            (format!("\n{}\n", serde_json::to_string(&record)?), record.trace.steps.len());
        if line.len() <= LINE_BYTES || steps <= 1 {
            return Ok(line);
        }
        record.trace.shorten(steps * LINE_BYTES / line.len());
    }
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.directory.display().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use hawser::recorder::{Packets, Step, Trace};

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
    fn it_holds_the_last_2000_long_gaps_with_any_number_of_paths() {
        let (directory, mut record) = (tempfile::tempdir().unwrap(), record("a", 300));
        let step = Step { ms: 50, received: 100, lost: 100, sent: 100, ..Step::default() };
        let packets = Packets { arrived: 1_000, missing: 1_000, delay_ms: 1_000 };
        record.trace = Trace { steps: vec![step; 64], paths: vec![vec![[packets; 2]; 64]; 8] };
        let store = Store::in_state_directory(directory.path());
        while !store.directory.join("long.old.jsonl").exists() {
            store.add(record.clone()).unwrap();
        }
        let held = store.of_peer("a").unwrap();
        assert!(held.len() > 2_000, "{}", held.len());
        assert_eq!(held[0].trace.steps.iter().map(|it| it.lost).sum::<u16>(), 6_400);
    }

    #[test]
    fn a_lasting_gap_is_stored_once_and_only_when_its_process_has_gone() {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut own) = (Store::in_state_directory(directory.path()), None);
        let began = hawser::now() - hawser_proto::TimeDelta::from_secs(9);
        store.add_lasting(&mut own, ("a".into(), began, false), true, record("a", 300)).unwrap();
        own.as_ref().unwrap().note_alive().unwrap();
        for is_stored in [false, true, true] {
            store.recover().unwrap();
            let [held] = &store.of_peer("a").unwrap()[..] else { panic!("not one gap") };
            assert!(held.incident.gap_ms >= 9_000);
            assert_eq!(store.directory.join("long.jsonl").exists(), is_stored);
            drop(own.take());
        }
    }

    #[test]
    fn it_stays_bounded_and_keeps_a_long_gap_through_a_flood_of_short_ones_and_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            Store { directory: directory.path().into(), process: String::new(), file_bytes: 2_000 };
        fs::write(directory.path().join("long.jsonl"), b"{\"peer\":\"a\",\"inci\xff").unwrap();
        store.add(record("a", 500)).unwrap();
        (0..500).for_each(|index| store.add(record("ab", index % 100)).unwrap());
        assert_eq!(store.of_peer("a").unwrap(), [record("a", 500)]);
        assert_eq!(store.of_peer("ab").unwrap().pop(), Some(record("ab", 99)));
        let sizes =
            fs::read_dir(&directory).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() <= 4 * store.file_bytes);
    }
}
