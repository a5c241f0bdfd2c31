//! The thread that answers one application. It does all that could wait for that application, or for its memory.
//!
//! A user's share of the service is bounded: in sessions, in requests a second, and to one unread answer in each session.
//! The kernel counts the descriptors in unread answers against the service's user, and past a limit passes no more to anybody.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread;
use std::time::Duration;

use hawser::Direction;
use hawser::config::RingSettings;
use hawser::ring::socket::{
    self, CHANGES_SLOT, ListedPeer, ListedStream, MOST_AT_ONCE, Reply, Request, VERSION,
};
use hawser::ring::{Bell, MOST_SLOTS, SpellTable, SpellWord, StreamMemory, Word};
use hawser_proto::Rate;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec};
use rustix::net::Shutdown;

use super::MAILBOX;
use super::ahead::Ahead;
use super::marks::Marks;
use super::places::{
    Answer, Attachment, Command, Mailbox, Name, Place, Question, WorkerBell, has_closed,
};
use super::server::Directory;

/// A stream may be between two workers, or its last application may have died with messages still to send. Then it is
/// asked for so often, at this interval.
const LOOKS_FOR_STREAM: (usize, Duration) = (2_000, Duration::from_millis(1));

/// The kernel does not tell when an answer has been read.
const LOOK_FOR_READ_EVERY: Duration = Duration::from_millis(100);

/// What the workers know of an application.
pub(super) struct Session {
    pub id: u64,
    pub socket: Arc<OwnedFd>,
    pub bell: Bell,
    /// See [`Request::Hello`].
    pub takes_any_size: bool,
}

struct Server<'a> {
    session: Arc<Session>,
    uid: u32,
    directory: &'a Directory,
    /// What it has attached to, by the names of peer and stream. The worker may have let go meanwhile.
    held: HashMap<Name, Held>,
    /// The rings of send streams in which it still waits for an epoch's end, though it has their successors.
    replaced: HashMap<Name, Held>,
    /// By the number of their worker, each with its descriptor.
    bells: HashMap<usize, (Arc<Mailbox>, Arc<WorkerBell>, OwnedFd)>,
    table: Option<SpellTable>,
    /// The words of its table of spells that are kept up to date, by their place. Then each peer's latest.
    words: HashMap<usize, Arc<SpellWord>>,
    spells: HashMap<String, Arc<SpellWord>>,
    ahead: Ahead,
}

struct Held {
    slot: u32,
    place: Arc<Place>,
    memory: StreamMemory,
}

impl Held {
    fn is(&self, word: Word) -> bool {
        self.memory.word(word).load(SeqCst) != 0
    }
}

impl Session {
    /// Answers until the application hangs up, or breaks the rules.
    pub fn serve(socket: Arc<OwnedFd>, uid: u32, directory: &Directory, marks: &Marks) {
        directory.wait_for_turn(uid);
        let session = match Self::greet(&socket, uid, marks) {
            Ok(session) => Arc::new(session),
            Err(error) => {
                return drop(socket::send(socket, &Reply::Refused(error.to_string()), &[]));
            }
        };
        directory.register(&session);
        let (held, replaced, bells, table, words, spells, ahead) = Default::default();
        let mut server =
            Server { session, uid, directory, held, replaced, bells, table, words, spells, ahead };
        while socket::recv(&socket)
            .and_then(|(request, files)| server.answer(request, files))
            .is_ok()
        {
            server.ahead.end_if_empty();
        }
        server.ahead = Ahead::default();
        // If it is this side that has failed, the application still reads its rings, so they must not be wiped yet.
        rustix::net::shutdown(&socket, Shutdown::Write).ok();
        while !server.session.has_hung_up(None) {}
        let Server { session, held, replaced, bells, .. } = server;
        let mut held = Vec::from_iter(held.into_values().chain(replaced.into_values()));
        // The workers have gone then, and the application may still be reading their last records.
        held.retain(|_| !directory.is_stopping.load(SeqCst));
        if !directory.is_stopping.load(SeqCst) {
            directory.places.note_session_end(session.id);
        }
        let_go(directory, &session, held);
        bells.values().for_each(|it| it.0.send(Command::Leave(session.id)));
        drop(bells);
        while session.has_unread() && !directory.is_stopping.load(SeqCst) {
            thread::sleep(LOOK_FOR_READ_EVERY);
        }
    }

    fn greet(socket: &Arc<OwnedFd>, uid: u32, marks: &Marks) -> io::Result<Self> {
        static IDS: AtomicU64 = AtomicU64::new(MAILBOX + 1);
        let (Request::Hello { version, takes_any_size }, files) = socket::recv(socket)? else {
            return Err(io::Error::other("the first request must be `hello`"));
        };
        if version != VERSION {
            let problem =
                format!("its rings have version {VERSION}, and this program's have {version}");
            return Err(io::Error::other(format!(
                "{problem}; use the library that came with the service"
            )));
        }
        let [bell] = socket::exactly(files)?;
        let (bell, locks) = (Bell::open(bell.as_fd())?, marks.open_locks(uid));
        let (clock_offset, run) = (hawser_io::time_namespace_offset(), marks.run.clone());
        let welcome = Reply::Welcome { now: hawser_io::now(), clock_offset, run };
        socket::send(socket, &welcome, locks.as_ref().map(AsFd::as_fd).as_slice())?;
        Ok(Self { id: IDS.fetch_add(1, Relaxed), socket: socket.clone(), bell, takes_any_size })
    }

    fn has_unread(&self) -> bool {
        hawser_io::peer_has_unread(self.socket.as_fd()).unwrap_or(false)
    }

    fn has_hung_up(&self, within: Option<&Timespec>) -> bool {
        let mut watched = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        rustix::event::poll(&mut watched, within).is_ok_and(|ready| ready > 0)
    }
}

impl Server<'_> {
    fn answer(&mut self, request: Request, files: Vec<OwnedFd>) -> io::Result<()> {
        self.directory.wait_for_turn(self.uid);
        match request {
            _ if self.session.has_unread() => return Err(ErrorKind::InvalidData.into()),
            Request::Hello { .. } => return Err(ErrorKind::InvalidData.into()),
            Request::List => {
                let over = self
                    .replaced
                    .extract_if(|_, it| it.is(Word::Closed) && it.memory.outbound().is_empty());
                let_go(self.directory, &self.session, over.map(|it| it.1));
                let listing = self.directory.listing();
                for (peer, streams) in &listing.peers {
                    let own = streams.iter().filter(|it| listing.allows(&it.1, self.uid));
                    let streams = Vec::from_iter(own.map(|it| it.0.clone()));
                    if !streams.is_empty() {
                        self.send(&Reply::Peer(ListedPeer { streams, ..peer.clone() }))?;
                    }
                }
            }
            Request::Attach { peer, stream, slot } => {
                let outcome = self.attach(peer, stream, slot);
                return self.send_outcome(outcome);
            }
            Request::Bind { slot } => {
                let outcome = self.bind(slot);
                return self.send_outcome(outcome);
            }
            Request::Follow { peers } => {
                let outcome = self.follow(peers, files).map(|()| (Reply::Done, Vec::new()));
                return self.send_outcome(outcome);
            }
            Request::Prepare { streams } => self.prepare(streams),
            Request::Detach { slot, restart } => {
                let replaced = self.replaced.extract_if(|_, it| it.slot == slot);
                let_go(self.directory, &self.session, replaced.map(|it| it.1));
                for (_, held) in Vec::from_iter(self.held.extract_if(|_, it| it.slot == slot)) {
                    let place = held.place.clone();
                    let_go(self.directory, &self.session, [held]);
                    if restart {
                        self.restart(&place);
                    }
                }
            }
        }
        self.send(&Reply::Done)
    }

    /// The application asks for new rings of these streams.
    fn make_way<'a>(&mut self, names: impl IntoIterator<Item = &'a Name>) {
        let held = names.into_iter().filter_map(|it| self.held.remove_entry(it));
        let done = held.filter_map(|(name, it)| match it.is(Word::Replaced) {
            true => self.replaced.insert(name, it),
            false => Some(it),
        });
        let_go(self.directory, &self.session, done);
    }

    fn place_in(&self, slot: u32) -> io::Result<Arc<Place>> {
        self.held
            .values()
            .find(|it| it.slot == slot)
            .map(|it| it.place.clone())
            .ok_or_else(has_closed)
    }

    /// A stream that a reload has ended or replaced meanwhile has had its end already.
    fn restart(&self, place: &Arc<Place>) {
        let (places, meant) = (self.directory.places.clone(), place.clone());
        let is_meant = move || places.find(&meant.name).is_some_and(|it| Arc::ptr_eq(&it, &meant));
        let (peer, stream) = &place.name;
        self.directory.control.get().map(|it| it.restart_stream(peer, stream, is_meant));
    }

    /// It learns nothing of another user's peers.
    fn follow(&mut self, peers: Vec<(String, usize)>, files: Vec<OwnedFd>) -> io::Result<()> {
        let ([table], listing) = (socket::exactly(files)?, self.directory.listing());
        let table = match &self.table {
            Some(table) => table,
            None => self.table.insert(SpellTable::open(table.as_fd())?),
        };
        let own =
            listing.peers.iter().filter(|it| it.1.iter().any(|it| listing.allows(&it.1, self.uid)));
        let own: HashSet<_> = own.map(|it| &it.0.name).collect();
        for (peer, index) in peers.into_iter().take(MOST_AT_ONCE) {
            let word = table.word(index)?;
            self.words.insert(index, word.clone());
            if own.contains(&peer) {
                self.directory.readers.follow(&peer, &word);
                self.spells.insert(peer, word);
            } else {
                word.end_all();
            }
        }
        Ok(())
    }

    /// What fails here is tried again, and answered, when the application asks for it.
    fn prepare(&mut self, mut streams: Vec<(String, ListedStream, u32)>) {
        let is_permitted = self.ahead.begin(&self.directory.permits, self.uid);
        streams.truncate(if is_permitted { MOST_AT_ONCE } else { 0 });
        let (mut asked, mut names) = (Vec::new(), HashSet::new());
        streams.retain(|(peer, stream, _)| names.insert((peer.clone(), stream.name.clone())));
        self.make_way(&names);
        for (peer, stream, slot) in streams {
            self.directory.wait_for_turn(self.uid);
            let Ok((place, attachment, file)) = self.make_rings(peer, &stream, slot) else {
                continue;
            };
            let attached = place.ask(|_| Ok(Question::Attach(attachment.clone())));
            let mut worker = 0;
            let bound =
                stream.sends.then(|| place.ask(|it| self.question_to_bind(it, &mut worker)));
            asked.push((
                Held { slot, place, memory: attachment.memory },
                file,
                attached,
                bound,
                worker,
            ));
        }
        for (held, file, attached, bound, worker) in asked {
            if let Ok(Ok(Answer::Attached)) = attached.map(|it| it.recv()) {
                if let Some(Answer::Bound(slot)) = bound.and_then(|it| it.ok()?.recv().ok()) {
                    self.ahead.bindings.insert(held.slot, (worker, slot));
                }
                self.ahead.memories.insert((held.place.name.clone(), held.slot), file);
                self.held.insert(held.place.name.clone(), held);
            }
        }
    }

    fn send_outcome(&self, outcome: io::Result<(Reply, Vec<OwnedFd>)>) -> io::Result<()> {
        let (reply, files) =
            outcome.unwrap_or_else(|it| (Reply::Refused(it.to_string()), Vec::new()));
        socket::send(&self.session.socket, &reply, &Vec::from_iter(files.iter().map(AsFd::as_fd)))
    }

    fn send(&self, reply: &Reply) -> io::Result<()> {
        socket::send(&self.session.socket, reply, &[])
    }

    fn attach(
        &mut self,
        peer: String,
        stream: ListedStream,
        slot: u32,
    ) -> io::Result<(Reply, Vec<OwnedFd>)> {
        let name = (peer, stream.name.clone());
        if let Some(file) = self.ahead.memories.remove(&(name.clone(), slot)) {
            return Ok((Reply::Attached, vec![file]));
        }
        self.ahead.bindings.remove(&slot);
        self.make_way([&name]);
        let (place, attachment, file) = self.make_rings(name.0.clone(), &stream, slot)?;
        let Answer::Attached = ask(&place, |_| Ok(Question::Attach(attachment.clone())))? else {
            return Ok((Reply::Taken, Vec::new()));
        };
        self.held.insert(name, Held { slot, place, memory: attachment.memory });
        Ok((Reply::Attached, vec![file]))
    }

    /// Finds a stream of this user's, and makes the memory for it.
    fn make_rings(
        &self,
        peer: String,
        stream: &ListedStream,
        slot: u32,
    ) -> io::Result<(Arc<Place>, Attachment, OwnedFd)> {
        let name = (peer, stream.name.clone());
        let is_its = |it: &RingSettings| self.directory.listing().allows(&it.user, self.uid);
        let is_allowed = |it: &Arc<Place>| {
            ListedStream::new(&it.stream) == *stream && it.stream.ring.as_ref().is_some_and(is_its)
        };
        let Some(place) = self.directory.places.find(&name).filter(is_allowed) else {
            let (peer, stream) = name;
            return Err(io::Error::other(format!(
                "peer `{peer}` {} `{stream}` for this user now",
                socket::NO_SUCH_STREAM
            )));
        };
        if slot == CHANGES_SLOT || slot >= MOST_SLOTS {
            return Err(ErrorKind::InvalidInput.into());
        }
        let direction = if stream.sends { Direction::Send } else { Direction::Receive };
        let rate = if self.session.takes_any_size { place.rate } else { Rate(0) };
        let (memory, file) = StreamMemory::create(direction, place.stream.deadline, rate)?;
        let spell = self.spells.get(&name.0).cloned().unwrap_or_default();
        Ok((place, Attachment { session: self.session.clone(), slot, memory, spell }, file))
    }

    /// It also says which `worker` is asked.
    fn question_to_bind(
        &mut self,
        mailbox: &Arc<Mailbox>,
        worker: &mut usize,
    ) -> io::Result<Question> {
        *worker = mailbox.number;
        if let Entry::Vacant(place) = self.bells.entry(*worker) {
            let (bell, file) = Bell::create()?;
            let waker = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            place.insert((mailbox.clone(), WorkerBell { bell, waker }.into(), file));
        }
        Ok(Question::Bind(self.session.id, self.bells[worker].1.clone()))
    }

    /// Gives a send stream a slot in this application's bell at its worker.
    fn bind(&mut self, slot: u32) -> io::Result<(Reply, Vec<OwnedFd>)> {
        let (place, mut worker) = (self.place_in(slot)?, 0);
        let (worker, slot) = match self.ahead.bindings.remove(&slot) {
            Some(binding) => binding,
            None => match ask(&place, |it| self.question_to_bind(it, &mut worker))? {
                Answer::Bound(slot) => (worker, slot),
                _ => return Err(has_closed()),
            },
        };
        let (_, bell, file) = &self.bells[&worker];
        Ok((Reply::Bound { worker, slot }, vec![file.try_clone()?, bell.waker.try_clone()?]))
    }
}

/// Asks until the answer is one that will last.
fn ask(
    place: &Arc<Place>,
    mut question: impl FnMut(&Arc<Mailbox>) -> io::Result<Question>,
) -> io::Result<Answer> {
    let (mut looks, interval) = LOOKS_FOR_STREAM;
    loop {
        match place.ask(&mut question)?.recv().map_err(|_| has_closed())? {
            Answer::Elsewhere => {}
            Answer::Taken(holder)
                if looks > 0 && holder.has_hung_up(Some(&Timespec::default())) =>
            {
                looks -= 1
            }
            Answer::Failed(error) => return Err(error),
            answer => return Ok(answer),
        }
        thread::sleep(interval);
    }
}

/// Waits until the workers have let go of these streams, and frees their pages. Those count against the service's
/// memory, and the application could keep them for ever.
fn let_go(directory: &Directory, session: &Session, held: impl IntoIterator<Item = Held>) {
    let detach = |_: &_| Ok(Question::Detach(session.id));
    let asked = Vec::from_iter(held.into_iter().map(|it| (it.place.ask(detach), it)));
    for (answered, Held { place, memory, .. }) in asked {
        if let Ok(Ok(Answer::Elsewhere)) = answered.map(|it| it.recv()) {
            ask(&place, detach).ok();
        }
        directory.places.discard(&place, session.id, memory);
    }
}
