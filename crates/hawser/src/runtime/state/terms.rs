//! The file in which a console remembers the last term of each crane, which a crane with an old disk will need.
//!
//! A centre has thousands of cranes, so they share one file and one thread, and one write saves all changes so far.
//! Each crane has a line:
//!
//! ```text
//! ID  CONSOLE  CRANE  TERM  control|standby  CHECKSUM
//! ```
//!
//! The console is a hash of its name, and the crane a hash of its public key. Several processes may share the file,
//! since each changes only its own lines.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Instant;

use hawser_proto::Term;
use parking_lot::{Condvar, Mutex};

use super::file::{RETRY_EVERY, open_lock, sync_names};
use super::line::hash;

const CONTROL: &str = "control";
const STANDBY: &str = "standby";

static OPEN: Mutex<BTreeMap<PathBuf, Weak<TermFile>>> = Mutex::new(BTreeMap::new());

/// The connection's id, and the hashes of the console's name and of the crane's key.
pub type Key = (u32, u64, u64);
type Entries = BTreeMap<Key, Entry>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub term: Term,
    pub has_control: bool,
}

pub struct TermFile {
    path: PathBuf,
    state: Mutex<State>,
    written: Condvar,
}

#[derive(Default)]
struct State {
    /// What the file holds, or is about to.
    entries: Entries,
    /// The changes that no write has taken yet.
    waiting: Entries,
    /// How many changes there have been, and how many of them are safely on the disk.
    changes: u64,
    saved: u64,
    has_thread: bool,
}

/// Stands for all changes until it was made.
pub struct Receipt {
    file: Arc<TermFile>,
    changes: u64,
}

impl TermFile {
    /// Reads the file in this directory, unless it is open. This waits for the disk.
    pub fn open(directory: &Path) -> Arc<Self> {
        let (path, mut open) = (directory.join("terms"), OPEN.lock());
        if let Some(file) = open.get(&path).and_then(Weak::upgrade) {
            return file;
        }
        let state = State { entries: read(&path).unwrap_or_default(), ..State::default() }.into();
        let file = Arc::new(Self { path: path.clone(), state, written: Condvar::new() });
        open.retain(|_, it| it.strong_count() > 0);
        open.insert(path, Arc::downgrade(&file));
        file
    }

    pub fn get(&self, key: Key) -> Option<Entry> {
        self.state.lock().entries.get(&key).copied()
    }

    /// The term of a line with another key. That may be of this crane before a change of key, or of another crane with
    /// this id. So it may keep a console from the crane, but must give it to none.
    pub fn foreign_term(&self, key @ (id, console, _): Key) -> Option<Term> {
        let state = self.state.lock();
        let lines = state.entries.range((id, console, 0)..=(id, console, u64::MAX));
        lines.filter(|it| *it.0 != key).map(|(_, it)| it.term).max_by_key(|it| it.0)
    }

    /// Starts to save an entry.
    pub fn save(self: &Arc<Self>, key: Key, entry: Entry) {
        let mut state = self.state.lock();
        state.entries.insert(key, entry);
        state.waiting.insert(key, entry);
        state.changes += 1;
        self.start_thread(&mut state);
    }

    pub fn receipt(self: &Arc<Self>) -> Receipt {
        let mut state = self.state.lock();
        self.start_thread(&mut state);
        Receipt { file: self.clone(), changes: state.changes }
    }

    fn start_thread(self: &Arc<Self>, state: &mut State) {
        if state.saved < state.changes && !state.has_thread {
            let (file, thread) = (self.clone(), thread::Builder::new().name("term-file".into()));
            state.has_thread = thread.spawn(move || file.write_until_saved()).is_ok();
        }
    }

    fn write_until_saved(self: Arc<Self>) {
        let (mut unsaved, mut has_failed) = (Entries::new(), false);
        let mut state = self.state.lock();
        // With no connection left, nobody waits for a disk that fails.
        while state.saved < state.changes && !(has_failed && Arc::strong_count(&self) == 1) {
            let (mut waiting, changes) = (std::mem::take(&mut state.waiting), state.changes);
            drop(state);
            unsaved.append(&mut waiting);
            let outcome = write(&self.path, &unsaved);
            if let Err(error) = &outcome {
                if !has_failed {
                    tracing::warn!(%error, file = %self.path.display(), "cannot save the terms");
                }
                thread::sleep(RETRY_EVERY);
            } else {
                unsaved.clear();
                self.state.lock().saved = changes;
                self.written.notify_all();
            }
            has_failed = outcome.is_err();
            state = self.state.lock();
        }
        state.has_thread = false;
    }
}

impl Receipt {
    /// Waits until they are safely on the disk, and returns whether that was in time.
    pub fn is_saved_by(&self, time: Instant) -> bool {
        let mut state = self.file.state.lock();
        self.file.written.wait_while_until(&mut state, |it| it.saved < self.changes, time);
        state.saved >= self.changes
    }
}

fn read(path: &Path) -> io::Result<Entries> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        other => other?,
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(parse).collect())
}

fn line(((id, console, crane), Entry { term, has_control }): (Key, Entry)) -> String {
    let role = if has_control { CONTROL } else { STANDBY };
    let text = format!("{id} {console:x} {crane:x} {} {role}", term.0);
    format!("{text} {:x}\n", hash(&text))
}

/// There is none if the line is damaged.
fn parse(line: &str) -> Option<(Key, Entry)> {
    let hex = |word| u64::from_str_radix(word, 16).ok();
    let (text, _) = line.rsplit_once(' ').filter(|&(text, sum)| hex(sum) == Some(hash(text)))?;
    let mut words = text.split(' ');
    let key = (words.next()?.parse().ok()?, hex(words.next()?)?, hex(words.next()?)?);
    let term = Term(words.next()?.parse().ok()?);
    Some((key, Entry { term, has_control: words.next()? == CONTROL }))
}

/// A loss of power leaves the old file or the new one.
fn write(path: &Path, changes: &Entries) -> io::Result<()> {
    let lock = open_lock(path)?;
    lock.lock()?;
    let mut entries = read(path)?;
    entries.extend(changes);
    let new = path.with_extension("new");
    let mut file = File::create(&new)?;
    file.write_all(String::from_iter(entries.into_iter().map(line)).as_bytes())?;
    file.sync_data()?;
    fs::rename(new, path)?;
    sync_names(path)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hawser_testkit::{TIMEOUT, in_memory};
    use tempfile::TempDir;

    use super::*;

    fn entry(id: u32) -> Entry {
        Entry { term: Term(id + 1), has_control: id.is_multiple_of(2) }
    }

    #[test]
    fn thousands_of_changes_wait_for_no_disk_and_keep_the_lines_of_another_process() {
        let directory = TempDir::new_in(in_memory()).unwrap();
        let (file, path) = (TermFile::open(directory.path()), directory.path().join("terms"));
        // Another process is writing.
        let lock = open_lock(&path).unwrap();
        lock.lock().unwrap();
        (0..4_000).for_each(|id| file.save((id, 1, 3), entry(id)));
        assert!(!file.receipt().is_saved_by(Instant::now() + Duration::from_millis(20)));
        fs::write(&path, line(((7, 2, 3), entry(7))) + "9 2 3 10 cont").unwrap();
        drop(lock);
        assert!(file.receipt().is_saved_by(Instant::now() + TIMEOUT));
        let keys = (0..4_000).map(|id| (id, 1, 3)).chain([(7, 2, 3)]);
        assert_eq!(read(&path).unwrap(), keys.map(|key| (key, entry(key.0))).collect());
    }

    /// A wrong digit could make a term that looks later, and that would take the crane from its controller.
    #[test]
    fn no_damaged_line_is_believed() {
        let directory = TempDir::new_in(in_memory()).unwrap();
        let path = directory.path().join("terms");
        write(&path, &[((17, 1, 3), entry(1_800_000_000))].into()).unwrap();
        let text = fs::read(&path).unwrap();
        for index in 0..text.len() - 1 {
            let mut bytes = text.clone();
            bytes[index] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert_eq!(read(&path).unwrap(), Entries::new(), "byte {index}");
        }
    }
}
