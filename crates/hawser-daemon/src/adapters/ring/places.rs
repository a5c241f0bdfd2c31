//! How a session finds the worker that has a stream, and what it may ask of it.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};

use hawser::config::StreamSettings;
use hawser::ring::{Bell, SpellWord, StreamMemory};
use hawser::runtime::StreamKey;
use hawser::stats::Failures;
use hawser_io::Waker;
use hawser_proto::{Epoch, Rate, Seq};
use parking_lot::Mutex;

use super::ended::EndedRings;
use super::outflow::Unread;
use super::session::Session;

/// So many ended streams keep their unread events. The log has their misses in any case.
const MOST_UNREAD: usize = 1 << 14;

/// A peer's name, and that of one of its streams.
pub(super) type Name = (String, String);

/// The streams that run, and those that have just ended.
#[derive(Clone, Default)]
pub(super) struct Places {
    running: Arc<Mutex<HashMap<Name, Arc<Place>>>>,
    pub ended: Arc<EndedRings>,
    /// It waits for the next application of that name.
    unread: Arc<Mutex<HashMap<Name, Unread>>>,
    /// So do the numbers that applications have left unread in rings that had ended.
    pub left: Arc<Mutex<HashMap<Name, Runs>>>,
}

pub(super) type Runs = Vec<(Epoch, Range<Seq>)>;

/// One stream, from its start to its end.
pub(super) struct Place {
    pub name: Name,
    pub stream: StreamSettings,
    /// That of its fastest path, when it started.
    pub rate: Rate,
    /// Its worker, which may change, and its key there. There is none once it has ended.
    pub location: Mutex<Option<(Arc<Mailbox>, StreamKey)>>,
    /// How many messages of its predecessors were lost, and late, after their end.
    pub inherited: Mutex<[u64; 2]>,
}

/// How the sessions reach one worker.
pub(super) struct Mailbox {
    pub number: usize,
    pub commands: mpsc::Sender<Command>,
    pub waker: Waker,
}

pub(super) enum Command {
    Ask {
        place: Arc<Place>,
        key: StreamKey,
        question: Question,
        answer: mpsc::SyncSender<Answer>,
    },
    /// The session with this id has ended.
    Leave(u64),
}

pub(super) enum Question {
    Attach(Attachment),
    /// The session with this id will ring this bell for its send stream.
    Bind(u64, Arc<WorkerBell>),
    /// From the session with this id. The channel closes once the worker has let go of the memory.
    Detach(u64),
}

pub(super) enum Answer {
    Attached,
    /// With the stream's slot in the bell.
    Bound(u32),
    Taken(Arc<Session>),
    /// The stream is on its way to another worker, or has ended.
    Elsewhere,
    Failed(io::Error),
}

/// One application's hold on one stream.
#[derive(Clone)]
pub(super) struct Attachment {
    pub session: Arc<Session>,
    /// In the session's bell.
    pub slot: u32,
    pub memory: StreamMemory,
    /// Its word for the stream's peer.
    pub spell: Arc<SpellWord>,
}

/// What one application rings when it has sent on any of one worker's streams.
pub(super) struct WorkerBell {
    pub bell: Bell,
    /// The application could make it block, so the worker neither reads nor writes it, but only hears of each write.
    pub waker: OwnedFd,
}

impl Places {
    pub fn add(&self, place: Arc<Place>) {
        self.running.lock().insert(place.name.clone(), place);
    }

    pub fn find(&self, name: &Name) -> Option<Arc<Place>> {
        self.running.lock().get(name).cloned()
    }

    /// Adds to what the stream of this name has inherited. Returns false if none runs.
    pub fn charge(&self, name: &Name, misses: [u64; 2]) -> bool {
        let running = self.running.lock();
        let Some(place) = running.get(name) else { return false };
        place.inherited.lock().iter_mut().zip(misses).for_each(|(sum, more)| *sum += more);
        true
    }

    pub fn keep_unread(&self, name: &Name, unread: Unread) {
        let mut all = self.unread.lock();
        if all.len() >= MOST_UNREAD {
            all.extract_if(|_, _| true).next();
        }
        all.insert(name.clone(), unread);
    }

    pub fn take_unread(&self, name: &Name) -> Option<Unread> {
        self.unread.lock().remove(name)
    }

    /// It leaves a successor of the same name.
    pub fn remove(&self, place: &Arc<Place>) {
        let mut places = self.running.lock();
        if places.get(&place.name).is_some_and(|it| Arc::ptr_eq(it, place)) {
            places.remove(&place.name);
        }
    }
}

impl Place {
    pub fn with_inherited(&self, own: Failures) -> Failures {
        let [lost, late] = *self.inherited.lock();
        Failures { lost: own.lost + lost, late: own.late + late, ..own }
    }

    /// Asks the worker that had it last. `question` is given that worker.
    pub fn ask(
        self: &Arc<Self>,
        question: impl FnOnce(&Arc<Mailbox>) -> io::Result<Question>,
    ) -> io::Result<mpsc::Receiver<Answer>> {
        let (mailbox, key) = self.location.lock().clone().ok_or_else(has_closed)?;
        let (question, (answer, answered)) = (question(&mailbox)?, mpsc::sync_channel(1));
        mailbox.send(Command::Ask { place: self.clone(), key, question, answer });
        Ok(answered)
    }
}

impl Mailbox {
    pub fn send(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.waker.wake();
        }
    }
}

pub(super) fn has_closed() -> io::Error {
    io::Error::other("the stream has just closed")
}
