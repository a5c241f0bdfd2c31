//! The thread that answers one application. It does all that could wait for that application, or for its memory.
//!
//! A user's share of the service is bounded: in sessions, in requests a second, and to one unread answer in each session.
//! The kernel counts the descriptors in unread answers against the service's user, and past a limit passes no more to anybody.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread;
use std::time::Duration;

use hawser::Direction;
use hawser::config::RingSettings;
use hawser::ring::socket::{self, CHANGES_SLOT, ListedPeer, ListedStream, Reply, Request, VERSION};
use hawser::ring::{Bell, MOST_SLOTS, StreamMemory};
use hawser_proto::TimeDelta;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec};
use rustix::net::Shutdown;

use super::MAILBOX;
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
}

struct Server<'a> {
    session: Arc<Session>,
    uid: u32,
    directory: &'a Directory,
    /// What it has attached to, by the names of peer and stream. The worker may have let go meanwhile.
    held: HashMap<Name, Held>,
    /// By the number of their worker, each with its descriptor.
    bells: HashMap<usize, (Arc<Mailbox>, Arc<WorkerBell>, OwnedFd)>,
}

struct Held {
    slot: u32,
    place: Arc<Place>,
    memory: StreamMemory,
}

impl Session {
    /// Answers until the application hangs up, or breaks the rules.
    pub fn serve(socket: Arc<OwnedFd>, uid: u32, directory: &Directory) {
        directory.wait_for_turn(uid);
        let session = match Self::greet(&socket) {
            Ok(session) => Arc::new(session),
            Err(error) => {
                return drop(socket::send(socket, &Reply::Refused(error.to_string()), &[]));
            }
        };
        directory.register(&session);
        let mut server =
            Server { session, uid, directory, held: HashMap::new(), bells: HashMap::new() };
        while socket::recv(&socket).and_then(|(request, _)| server.answer(request)).is_ok() {}
        // If it is this side that has failed, the application still reads its rings, so they must not be wiped yet.
        rustix::net::shutdown(&socket, Shutdown::Write).ok();
        while !server.session.has_hung_up(None) {}
        let Server { session, mut held, bells, .. } = server;
        // The workers have gone then, and the application may still be reading their last records.
        held.retain(|_, _| !directory.is_stopping.load(SeqCst));
        let_go(&session, held.into_values());
        bells.values().for_each(|it| it.0.send(Command::Leave(session.id)));
        drop(bells);
        while session.has_unread() && !directory.is_stopping.load(SeqCst) {
            thread::sleep(LOOK_FOR_READ_EVERY);
        }
    }

    fn greet(socket: &Arc<OwnedFd>) -> io::Result<Self> {
        static IDS: AtomicU64 = AtomicU64::new(MAILBOX + 1);
        let (Request::Hello { version }, files) = socket::recv(socket)? else {
            return Err(io::Error::other("the first request must be `hello`"));
        };
        if version != VERSION {
            let problem =
                format!("its rings have version {VERSION}, and this program's have {version}");
            return Err(io::Error::other(format!(
                "{problem}; use the library that came with the service"
            )));
        }
        let bell = Bell::open(files.first().ok_or(ErrorKind::InvalidData)?.as_fd())?;
        let (now, boot_offset) = (hawser_io::now(), hawser_io::boot_offset());
        socket::send(socket, &Reply::Welcome { now, boot_offset }, &[])?;
        Ok(Self { id: IDS.fetch_add(1, Relaxed), socket: socket.clone(), bell })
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
    fn answer(&mut self, request: Request) -> io::Result<()> {
        self.directory.wait_for_turn(self.uid);
        match request {
            _ if self.session.has_unread() => return Err(ErrorKind::InvalidData.into()),
            Request::Hello { .. } => return Err(ErrorKind::InvalidData.into()),
            Request::List => {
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
                let outcome = self.place_in(slot).and_then(|it| self.bind(&it));
                return self.send_outcome(outcome);
            }
            Request::GiveBack { slot, unused } => {
                let question = |_: &_| Ok(Question::GiveBack(self.session.id, unused.clone()));
                let answer = self.place_in(slot).and_then(|it| ask(&it, question));
                return self.send_outcome(answer.map(|_| (Reply::Done, Vec::new())));
            }
            Request::Detach { slot, restart } => {
                for (_, held) in Vec::from_iter(self.held.extract_if(|_, it| it.slot == slot)) {
                    let place = held.place.clone();
                    let_go(&self.session, [held]);
                    if restart {
                        self.restart(&place);
                    }
                }
            }
        }
        self.send(&Reply::Done)
    }

    fn place_in(&self, slot: u32) -> io::Result<Arc<Place>> {
        self.held
            .values()
            .find(|it| it.slot == slot)
            .map(|it| it.place.clone())
            .ok_or_else(has_closed)
    }

    /// A stream that a reload has replaced meanwhile has had a new epoch already. It may still be closing, but its name
    /// is its successor's. No reload runs while the control is held.
    fn restart(&self, place: &Arc<Place>) {
        let (peer, stream) = &place.name;
        if let Some(control) = &*self.directory.control.read()
            && self.directory.places.find(&place.name).is_some_and(|it| Arc::ptr_eq(&it, place))
            && control.remove_stream(peer, stream).is_ok()
        {
            control.add_stream(peer, place.stream.clone()).ok();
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
        let_go(&self.session, self.held.remove(&name));
        let is_its = |it: &RingSettings| self.directory.listing().allows(&it.user, self.uid);
        let is_allowed = |it: &Arc<Place>| {
            ListedStream::new(&it.stream) == stream && it.stream.ring.as_ref().is_some_and(is_its)
        };
        let Some(place) = self.directory.places.find(&name).filter(is_allowed) else {
            let (peer, stream) = name;
            return Err(io::Error::other(format!(
                "peer `{peer}` has no such stream `{stream}` for this user now"
            )));
        };
        if slot == CHANGES_SLOT || slot >= MOST_SLOTS {
            return Err(ErrorKind::InvalidInput.into());
        }
        let direction = if stream.sends { Direction::Send } else { Direction::Receive };
        let (memory, file) =
            StreamMemory::create(direction, TimeDelta::from_nanos(stream.deadline_ns))?;
        let attachment = Attachment { session: self.session.clone(), slot, memory: memory.clone() };
        let Answer::Attached = ask(&place, |_| Ok(Question::Attach(attachment.clone())))? else {
            return Ok((Reply::Taken, Vec::new()));
        };
        self.held.insert(name, Held { slot, place, memory });
        Ok((Reply::Attached, vec![file]))
    }

    /// Gives a send stream a slot in this application's bell at its worker.
    fn bind(&mut self, place: &Arc<Place>) -> io::Result<(Reply, Vec<OwnedFd>)> {
        let mut worker = 0;
        let answer = ask(place, |mailbox| {
            worker = mailbox.number;
            if let Entry::Vacant(place) = self.bells.entry(worker) {
                let (bell, file) = Bell::create()?;
                let waker =
                    rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
                place.insert((mailbox.clone(), WorkerBell { bell, waker }.into(), file));
            }
            Ok(Question::Bind(self.session.id, self.bells[&worker].1.clone()))
        });
        let Answer::Bound(slot) = answer? else { return Err(has_closed()) };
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
fn let_go(session: &Session, held: impl IntoIterator<Item = Held>) {
    let detach = |_: &_| Ok(Question::Detach(session.id));
    let asked = Vec::from_iter(held.into_iter().map(|it| (it.place.ask(detach), it)));
    for (answered, Held { place, memory, .. }) in asked {
        if let Ok(Ok(Answer::Elsewhere)) = answered.map(|it| it.recv()) {
            ask(&place, detach).ok();
        }
        memory.discard();
    }
}
