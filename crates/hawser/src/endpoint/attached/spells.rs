//! An attached program's words for the spells of control, and whether they can be believed.
//!
//! A service counts each change in them once the program has asked it to. So they are right while that service lives,
//! and after its end until another starts. From then on no command is handed over, until the new one has been asked.

use std::collections::{HashMap, HashSet};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fs, io};

use hawser_io::Uninherited;
use hawser_proto::{Time, TimeDelta};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use slab::Slab;

use crate::endpoint::Stream;
use crate::now;
use crate::ring::socket::run_mark;
use crate::ring::{SpellTable, SpellWord};

/// A look takes a system call, and holds for this long. No service starts and completes a handshake so soon after the
/// last has died.
const LOOK_HOLDS: TimeDelta = TimeDelta::from_millis(1);

pub(in crate::endpoint) struct Spells {
    table: SpellTable,
    pub(super) file: OwnedFd,
    /// By their place in the table.
    words: Mutex<Slab<Entry>>,
    /// By the name of their peer.
    places: Mutex<HashMap<String, usize>>,
    /// No other lock is taken under this one.
    source: Mutex<Source>,
}

struct Entry {
    peer: String,
    word: Weak<SpellWord>,
    is_followed: bool,
}

/// The last service that has followed all the words.
#[derive(Default)]
struct Source {
    socket: Weak<Uninherited>,
    /// Its mark, and what that pointed at.
    run: Option<(PathBuf, PathBuf)>,
    known_until: Time,
    /// The streams whose next message waits.
    waiting: HashSet<Stream>,
}

impl Spells {
    pub(super) fn new() -> io::Result<Self> {
        let (table, file) = SpellTable::create()?;
        let (words, places, source) = Default::default();
        Ok(Self { table, file, words, places, source })
    }

    /// Whether the words can be believed. If not, `stream` is announced again later.
    pub fn are_known(&self, stream: &Stream) -> bool {
        let (mut source, now) = (self.source.lock(), now());
        if now >= source.known_until {
            if !source.is_connected() && !source.is_last_run() {
                source.waiting.insert(stream.clone());
                return false;
            }
            source.known_until = now + LOOK_HOLDS;
        }
        true
    }

    /// The word for a new handle of a peer. Those of one name share it.
    pub(super) fn add(&self, peer: &str) -> io::Result<Arc<SpellWord>> {
        let mut words = self.words.lock();
        let mut places = self.places.lock();
        if words.len() == words.capacity() {
            words.retain(|_, it| it.word.strong_count() > 0);
            places.retain(|_, it| words.contains(*it));
        }
        let new = || Entry { peer: peer.into(), word: Weak::new(), is_followed: false };
        let index = *places.entry(peer.into()).or_insert_with(|| words.insert(new()));
        let word = words[index].word.upgrade().map_or_else(|| self.table.word(index), Ok)?;
        words[index] = Entry { word: Arc::downgrade(&word), ..new() };
        Ok(word)
    }

    /// The peers and places that the service must now be asked to follow.
    pub(super) fn take_unfollowed(&self) -> Vec<(String, usize)> {
        let mut words = self.words.lock();
        let new = words.iter_mut().filter_map(|(index, it)| {
            (!std::mem::replace(&mut it.is_followed, true)).then(|| (it.peer.clone(), index))
        });
        new.collect()
    }

    /// The service at `path` follows them all.
    pub(super) fn set_source(&self, socket: &Arc<Uninherited>, path: &Path, run: &Path) {
        let mark = run_mark(&path.canonicalize().unwrap_or_else(|_| path.into()));
        let mut source = self.source.lock();
        (source.socket, source.run) = (Arc::downgrade(socket), Some((mark, run.into())));
    }

    /// The service follows them no more. Unless it `has_gone`, control may change there unseen.
    pub(super) fn disconnect(&self, has_gone: bool) {
        self.words.lock().iter_mut().for_each(|(_, it)| it.is_followed = false);
        let mut source = self.source.lock();
        source.socket = Weak::new();
        source.run.take_if(|_| !has_gone);
    }

    pub(super) fn has_missed_a_run(&self) -> bool {
        !self.source.lock().is_last_run()
    }

    /// Call it when no service can say what has been missed.
    pub(super) fn end_all(&self) {
        self.words.lock().iter().filter_map(|it| it.1.word.upgrade()).for_each(|it| it.end_all());
    }

    /// Lets the streams that wait try again.
    pub(super) fn announce(&self) {
        let waiting = Vec::from_iter(self.source.lock().waiting.drain());
        waiting.iter().for_each(Stream::announce);
    }
}

impl Source {
    fn is_connected(&self) -> bool {
        self.socket.upgrade().is_some_and(|socket| {
            let mut watched = [PollFd::new(&**socket, PollFlags::RDHUP)];
            rustix::event::poll(&mut watched, Some(&Timespec::default())) == Ok(0)
        })
    }

    fn is_last_run(&self) -> bool {
        self.run.as_ref().is_some_and(|(mark, run)| fs::read_link(mark).is_ok_and(|it| it == *run))
    }
}
