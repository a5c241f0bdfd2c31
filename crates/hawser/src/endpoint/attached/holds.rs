//! Which program has a stream, also while no service can say.
//!
//! A program locks one byte for each of its streams, in a file that all the programs of its user get from the service.
//! The kernel keeps those locks through the service's restarts and reloads, and ends them with the program.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::Duration;

use hawser_io::{Uninherited, is_locked_by_another, lock_byte, unlock_byte};
use parking_lot::Mutex;

use crate::endpoint::Stream;
use crate::now;

/// The locks are shared, since no program may write the file. So two that come at once both step back, and try again.
const TRIES: usize = 4;
const LONGEST_STEP_BACK: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Holds(Mutex<State>);

#[derive(Default)]
struct State {
    file: Option<Uninherited<File>>,
    /// By their byte.
    streams: HashMap<i64, Stream>,
}

impl Holds {
    /// Takes the file that a new service has given. It is usually the same one.
    pub fn set_file(&self, file: OwnedFd) {
        let identity = |it: &File| it.metadata().ok().map(|it| (it.dev(), it.ino()));
        let (mut state, file) = (self.0.lock(), Uninherited::of(File::from(file)));
        if state.file.as_ref().is_none_or(|old| identity(old) != identity(&file)) {
            state.streams.keys().for_each(|&byte| _ = lock_byte(&file, byte));
            state.file = Some(file);
        }
    }

    /// Returns false if another program has the stream. With no file, or no locks, only the service decides that.
    pub fn take(&self, stream: &Stream) -> bool {
        let (mut state, byte) = (self.0.lock(), byte_of(stream));
        if !stream.is_open() {
            return true;
        }
        let is_own = state.streams.contains_key(&byte)
            || state.file.as_ref().is_none_or(|file| (0..TRIES).any(|_| try_lock(file, byte)));
        state.streams.extend(is_own.then(|| (byte, stream.clone())));
        is_own
    }

    /// It leaves the hold of a later handle of the same name.
    pub fn release(&self, stream: &Stream) {
        let (mut state, byte) = (self.0.lock(), byte_of(stream));
        if state.streams.get(&byte) == Some(stream) {
            state.streams.remove(&byte);
            state.file.as_ref().map(|file| unlock_byte(file, byte));
        }
    }

    /// To close the file is not enough, since a child that is being started has a copy until its `exec`.
    pub fn release_all(&self) {
        let State { file, streams } = std::mem::take(&mut *self.0.lock());
        file.iter().for_each(|file| streams.keys().for_each(|&byte| _ = unlock_byte(file, byte)));
    }
}

fn try_lock(file: &File, byte: i64) -> bool {
    let locked = lock_byte(file, byte).and_then(|()| is_locked_by_another(file, byte..byte + 1));
    let is_anothers = locked.unwrap_or(false);
    if is_anothers {
        unlock_byte(file, byte).ok();
        thread::sleep(LONGEST_STEP_BACK * (now().as_nanos() % 61) as u32 / 61);
    }
    !is_anothers
}

fn byte_of(stream: &Stream) -> i64 {
    let hash = blake3::hash(format!("{}\0{}", stream.peer().name(), stream.name()).as_bytes());
    (u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")) >> 2) as i64
}
