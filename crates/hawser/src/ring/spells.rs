//! How a reader learns that a message's [spell of control](Spell) has ended.
//!
//! Each reader has one word for each peer, in which the worker counts the spells that end. A message carries what that
//! word was when it arrived, and each read compares the two. The word is the reader's own, so it outlasts streams,
//! connections and services.

use std::collections::{HashMap, HashSet};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use hawser_io::SharedMemory;
use parking_lot::Mutex;

use crate::runtime::{Bond, Spell, SpellCause};

/// A word's upper half counts the changes of console, and its lower half those of desk.
const CONSOLE: u64 = 1 << 32;
const DESK: u64 = 1;
const WORDS_IN_TABLE: usize = 1 << 16;

/// An attached program's words, which it shares with each service in turn.
#[derive(Debug)]
pub struct SpellTable(Arc<SharedMemory>);

/// One reader's word for one peer. By default it is in this process's own memory.
#[derive(Debug, Default)]
pub struct SpellWord {
    own: AtomicU64,
    shared: Option<(Arc<SharedMemory>, usize)>,
}

/// The spell of a message. The default is one that never ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub(super) word: u64,
    /// The bits of the word that must stay the same.
    pub(super) mask: u64,
}

/// The words of all of an endpoint's readers, by the name of their peer.
#[derive(Clone, Default)]
pub struct SpellReaders(Arc<Mutex<Readers>>);

#[derive(Default)]
struct Readers {
    peers: HashMap<String, OfPeer>,
    /// The names that no peer has now. Each keeps its readers, since it may come back.
    gone: HashSet<String>,
    /// Those of them whose last spell has not been ended yet.
    unended: HashSet<String>,
}

#[derive(Default)]
struct OfPeer {
    /// A peer may start while another of its name is closing.
    running: usize,
    /// The kinds of change that it has had, for a reader that comes from an earlier service.
    changes: u64,
    words: Vec<Weak<SpellWord>>,
}

/// What a worker holds for as long as one peer runs.
pub struct PeerReaders {
    all: SpellReaders,
    name: String,
}

impl SpellTable {
    /// A new table, and its descriptor for the service.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        SharedMemory::create(8 * WORDS_IN_TABLE).map(|(memory, file)| (Self(memory.into()), file))
    }

    /// Maps what a program has created.
    pub fn open(file: BorrowedFd<'_>) -> io::Result<Self> {
        SharedMemory::open(file, 8 * WORDS_IN_TABLE).map(|it| Self(it.into()))
    }

    /// The word at this place.
    pub fn word(&self, index: usize) -> io::Result<Arc<SpellWord>> {
        if index >= WORDS_IN_TABLE {
            return Err(io::Error::other(format!("a program can have {WORDS_IN_TABLE} peers")));
        }
        Ok(SpellWord { own: 0.into(), shared: Some((self.0.clone(), 8 * index)) }.into())
    }
}

impl SpellWord {
    /// For a message that arrives now.
    pub fn stamp(&self, Bond { to_console, to_desk }: Bond) -> Stamp {
        let half = |is_bound, unit| if is_bound { unit * (CONSOLE - 1) } else { 0 };
        let mask = half(to_console, CONSOLE) | half(to_desk, DESK);
        Stamp { word: self.read() & mask, mask }
    }

    /// What [`Stamp::lasts`] needs.
    pub fn read(&self) -> u64 {
        self.word().load(SeqCst)
    }

    /// Ends the spell of every message, since nobody can say whether control has changed.
    pub fn end_all(&self) {
        self.count(CONSOLE | DESK);
    }

    fn count(&self, changes: u64) {
        self.word().fetch_add(changes, SeqCst);
    }

    fn word(&self) -> &AtomicU64 {
        self.shared.as_ref().map_or(&self.own, |(memory, offset)| memory.word(*offset))
    }
}

impl Stamp {
    /// Whether its spell lasts, given what its peer's word is now.
    pub fn lasts(self, word: u64) -> bool {
        word & self.mask == self.word
    }

    /// Whether any change of control could end it.
    pub fn can_end(self) -> bool {
        self.mask != 0
    }
}

impl SpellReaders {
    /// Takes note of a peer that starts.
    pub fn add_peer(&self, name: &str) -> PeerReaders {
        let readers = &mut *self.0.lock();
        readers.gone.remove(name);
        readers.unended.remove(name);
        readers.peers.entry(name.into()).or_default().running += 1;
        PeerReaders { all: self.clone(), name: name.into() }
    }

    /// Keeps `word` up to date for the peers of this name, for as long as it exists. It first gets what it has missed.
    pub fn follow(&self, name: &str, word: &Arc<SpellWord>) {
        let readers = &mut *self.0.lock();
        if !readers.peers.contains_key(name) {
            readers.note_gone(name);
        }
        let peer = readers.peers.entry(name.into()).or_default();
        match peer.running > 0 || readers.unended.contains(name) {
            true => word.count(peer.changes),
            false => word.end_all(),
        }
        if peer.words.len() == peer.words.capacity() {
            peer.words.retain(|it| it.strong_count() > 0);
        }
        peer.words.push(Arc::downgrade(word));
    }
}

impl PeerReaders {
    /// Tells each reader that the spell before this one has ended.
    pub fn begin(&self, spell: Spell) {
        self.count(if spell.cause == SpellCause::Desk { DESK } else { CONSOLE });
    }

    fn count(&self, change: u64) {
        let Readers { peers, unended, .. } = &mut *self.all.0.lock();
        let peer = peers.get_mut(&self.name).expect("it is running");
        peer.changes |= change;
        peer.words.iter().filter_map(Weak::upgrade).for_each(|it| it.count(change));
        // This may be one of those under a new name.
        let former = unended.drain().flat_map(|name| &peers[&name].words);
        former.filter_map(Weak::upgrade).for_each(|it| it.end_all());
    }
}

impl Drop for PeerReaders {
    fn drop(&mut self) {
        let readers = &mut *self.all.0.lock();
        let peer = readers.peers.get_mut(&self.name).expect("it is running");
        peer.running -= 1;
        if peer.running == 0 {
            readers.note_gone(&self.name);
            readers.unended.insert(self.name.clone());
        }
    }
}

impl Readers {
    /// Before the set grows, it forgets the names that have no reader.
    fn note_gone(&mut self, name: &str) {
        let Self { peers, gone, unended } = self;
        if gone.len() == gone.capacity() {
            let has_no_reader =
                |name: &String| peers[name].words.iter().all(|it| it.strong_count() == 0);
            for name in Vec::from_iter(gone.extract_if(has_no_reader)) {
                peers.remove(&name);
                unended.remove(&name);
            }
        }
        gone.insert(name.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_follows_a_peer_that_was_absent_while_another_began_a_spell() {
        for follows_at in 0..4 {
            let (readers, word) = (SpellReaders::default(), Arc::<SpellWord>::default());
            let step = |at| (at == follows_at).then(|| readers.follow("crane", &word));
            let stamp = || word.stamp(Bond { to_console: true, to_desk: false });
            let other = readers.add_peer("other");
            step(0);
            let old = readers.add_peer("crane");
            step(1);
            drop(old);
            step(2);
            let first = stamp();
            other.count(CONSOLE);
            step(3);
            assert!(!first.lasts(word.read()), "it may have been renamed, {follows_at}");
            let (new, second) = (readers.add_peer("crane"), stamp());
            other.count(CONSOLE);
            assert!(second.lasts(word.read()), "{follows_at}");
            new.count(CONSOLE);
            assert!(!second.lasts(word.read()), "{follows_at}");
        }
    }
}
