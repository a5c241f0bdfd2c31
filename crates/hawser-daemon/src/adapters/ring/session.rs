//! The thread that answers one application. It does all that could wait for that application, or for its memory.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use hawser::Direction;
use hawser::ring::socket::{self, CHANGES_SLOT, ListedPeer, ListedStream, Reply, Request, VERSION};
use hawser::ring::{Bell, MOST_SLOTS, StreamMemory};
use hawser_proto::TimeDelta;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec};

use super::server::{Directory, Place};
use super::{Answer, Attachment, Command, MAILBOX, Mailbox, WorkerBell};

/// An application that has died keeps a stream until its last messages are sent. Its successor looks so often, at this
/// interval.
const LOOKS_FOR_STREAM: (usize, Duration) = (2_000, Duration::from_millis(1));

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
    held: HashMap<(String, String), Held>,
    /// By the number of their worker, each with its descriptor.
    bells: HashMap<usize, (Arc<Mailbox>, Arc<WorkerBell>, OwnedFd)>,
}

struct Held {
    slot: u32,
    place: Place,
    memory: StreamMemory,
}

impl Session {
    /// Answers until the application hangs up, or breaks the rules.
    pub fn serve(socket: Arc<OwnedFd>, uid: u32, directory: &Directory) {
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
        let Server { session, mut held, bells, .. } = server;
        // The workers have gone then, and the application may still be reading their last records.
        held.retain(|_, _| !directory.is_stopping.load(SeqCst));
        let_go(&session, held.into_values());
        bells.values().for_each(|it| it.0.send(Command::Leave(session.id)));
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

    fn has_hung_up(&self) -> bool {
        let mut watched = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        rustix::event::poll(&mut watched, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }
}

impl Server<'_> {
    fn answer(&mut self, request: Request) -> io::Result<()> {
        match request {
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
                let refuse = |error: io::Error| Reply::Refused(error.to_string());
                let (reply, files) =
                    self.attach(peer, stream, slot).unwrap_or_else(|it| (refuse(it), Vec::new()));
                return socket::send(
                    &self.session.socket,
                    &reply,
                    &Vec::from_iter(files.iter().map(AsFd::as_fd)),
                );
            }
            Request::Detach { slot } => {
                let_go(&self.session, self.held.extract_if(|_, it| it.slot == slot).map(|it| it.1));
            }
        }
        self.send(&Reply::Done)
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
        let_go(&self.session, self.held.remove(&name).into_iter());
        let is_allowed =
            |it: &Place| it.stream == stream && self.directory.listing().allows(&it.user, self.uid);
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
        let mut files = vec![file];
        let bell = stream.sends.then(|| self.bell_of(&place.mailbox, &mut files)).transpose()?;
        let (looks, interval) = LOOKS_FOR_STREAM;
        for _ in 0..looks {
            let attachment =
                Attachment { session: self.session.clone(), slot, memory: memory.clone() };
            let (answer, answered) = mpsc::sync_channel(1);
            place.mailbox.send(Command::Attach(place.clone(), attachment, bell.clone(), answer));
            match answered.recv().map_err(|_| io::Error::other("the service is stopping"))? {
                Answer::Attached(theirs) => {
                    let reply = Reply::Attached { worker: place.mailbox.number, slot: theirs };
                    self.held.insert(name, Held { slot, place, memory });
                    return Ok((reply, files));
                }
                Answer::Taken(holder) if holder.has_hung_up() => thread::sleep(interval),
                Answer::Taken(_) => break,
                Answer::Failed(error) => return Err(error),
            }
        }
        Ok((Reply::Taken, Vec::new()))
    }

    /// This application's bell at a worker. It adds the bell's two descriptors to `files`.
    fn bell_of(
        &mut self,
        worker: &Arc<Mailbox>,
        files: &mut Vec<OwnedFd>,
    ) -> io::Result<Arc<WorkerBell>> {
        if let Entry::Vacant(place) = self.bells.entry(worker.number) {
            let (bell, file) = Bell::create()?;
            let waker = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            place.insert((worker.clone(), WorkerBell { bell, waker }.into(), file));
        }
        let (_, bell, file) = &self.bells[&worker.number];
        files.extend([file.try_clone()?, bell.waker.try_clone()?]);
        Ok(bell.clone())
    }
}

/// Waits until the workers have let go of these streams, and frees their pages. Those count against the service's
/// memory, and the application could keep them for ever.
fn let_go(session: &Session, held: impl Iterator<Item = Held>) {
    let (done, all_done) = mpsc::sync_channel(0);
    let detach = |Held { place, memory, .. }| {
        place.mailbox.send(Command::Detach(place.clone(), session.id, done.clone()));
        memory
    };
    let memories = Vec::from_iter(held.map(detach));
    drop(done);
    all_done.recv().ok();
    memories.iter().for_each(StreamMemory::discard);
}
