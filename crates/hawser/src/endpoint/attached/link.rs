//! One connection to the service's socket, and the requests on it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hawser_io::Uninherited;
use hawser_proto::{Time, TimeDelta};
use rustix::net::SocketAddrUnix;

use super::Service;
use super::feed::{Doorbell, Feed, Outlet, WorkerBell};
use super::spells::Spells;
use crate::config::{Direction, StreamSettings};
use crate::endpoint::Stream;
use crate::now;
use crate::ring::socket::{self, ListedPeer, ListedStream, MOST_AT_ONCE, Reply, Request, VERSION};
use crate::ring::{Bell, StreamMemory};

/// The longest wait for the service's welcome. Later answers are waited for as long as it lives.
const PATIENCE: Duration = Duration::from_secs(5);
/// Two processes estimate the host's time asleep separately, and agree far better than this.
const CLOCKS_AGREE_WITHIN: TimeDelta = TimeDelta::from_micros(10);

pub(super) struct Link {
    socket: Arc<Uninherited>,
    /// By how many nanoseconds the service's clock is ahead.
    ahead: i64,
    /// By the number of their worker.
    bells: HashMap<usize, Arc<WorkerBell>>,
    /// A request has failed in a way that leaves the next answer unknown.
    fault: Option<ErrorKind>,
    /// It counts them.
    answers: Arc<AtomicU64>,
    /// What the service calls its run.
    run: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "no stream there is for user {0}; name this user as a stream's `user` in the service's file, and reload it"
)]
pub(super) struct Stranger(u32);

impl Link {
    pub fn open(socket: Arc<Uninherited>, service: &Service) -> io::Result<Self> {
        let Service { path, bell_file: bell, answers, .. } = service;
        let set_patience = |it| socket.set_read_timeout(it).and(socket.set_write_timeout(it));
        set_patience(Some(PATIENCE))?;
        rustix::net::connect(&**socket, &SocketAddrUnix::new(path)?)?;
        let before = now();
        // A service that refuses this user says why and hangs up at once, so this may fail.
        socket::send(
            &**socket,
            &Request::Hello { version: VERSION, takes_any_size: true },
            &[bell.as_fd()],
        )
        .ok();
        let mut link = Self {
            socket: socket.clone(),
            ahead: 0,
            bells: HashMap::new(),
            fault: None,
            answers: answers.clone(),
            run: PathBuf::new(),
        };
        // If it has left the request unread, the kernel tells of that first.
        let reply = match link.answer() {
            Err(error) if error.kind() == ErrorKind::ConnectionReset => {
                socket::recv(&**socket).map_err(|_| error)
            }
            reply => reply,
        };
        let (theirs, clock_offset) = match reply? {
            (Reply::Welcome { now, clock_offset, run }, files) => {
                files.into_iter().for_each(|it| service.holds.set_file(it));
                link.run = run;
                (Time::from_nanos(now), clock_offset)
            }
            (other, _) => return Err(unexpected(other)),
        };
        link.ahead = hawser_io::time_namespace_offset()
            .zip(clock_offset)
            .map_or(0, |(own, theirs)| theirs.wrapping_sub(own));
        if !(before - CLOCKS_AGREE_WITHIN..=now() + CLOCKS_AGREE_WITHIN)
            .contains(&theirs.minus_nanos(link.ahead))
        {
            return Err(io::Error::other(
                "its clock is not this program's; mount /proc, or share its time namespace",
            ));
        }
        set_patience(None).map(|()| link)
    }

    pub fn is_broken(&self) -> bool {
        self.fault.is_some()
    }

    pub fn has_hung_up(&self) -> bool {
        use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        matches!(self.fault, Some(UnexpectedEof | BrokenPipe | ConnectionReset))
    }

    pub fn list(&mut self) -> io::Result<Vec<ListedPeer>> {
        let (mut peers, mut reply) = (Vec::new(), self.ask(&Request::List)?.0);
        while let Reply::Peer(peer) = reply {
            peers.push(peer);
            reply = self.answer()?.0;
        }
        if let Reply::Done = reply { Ok(peers) } else { Err(unexpected(reply)) }
    }

    /// Has the service count each change of control in the words that it does not know of yet.
    pub fn follow(&mut self, spells: &Spells, path: &Path) -> io::Result<()> {
        for peers in spells.take_unfollowed().chunks(MOST_AT_ONCE) {
            match self.ask_with(&Request::Follow { peers: peers.into() }, &[spells.file.as_fd()])?.0
            {
                Reply::Done => {}
                other => return Err(unexpected(other)),
            }
        }
        spells.set_source(&self.socket, path, &self.run);
        Ok(())
    }

    /// Says that it will now attach to these, so that it need not wait for a worker's turn for each.
    pub fn prepare(&mut self, streams: &[(u32, Stream)]) {
        let entry = |(slot, it): &(u32, Stream)| {
            (it.peer().name().into(), ListedStream::new(&it.settings()), *slot)
        };
        if streams.len() > 1 {
            self.ask(&Request::Prepare { streams: streams.iter().map(entry).collect() }).ok();
        }
    }

    /// The rings of `stream`, or none if another application has them.
    pub fn attach(
        &mut self,
        slot: u32,
        stream: &Stream,
    ) -> io::Result<Option<(Feed, Option<Outlet>)>> {
        let request = Request::Attach {
            peer: stream.peer().name().into(),
            stream: ListedStream::new(&stream.settings()),
            slot,
        };
        match self.ask(&request)? {
            (Reply::Attached, files) => self
                .map(slot, stream, files)
                .map(Some)
                .inspect_err(|_| _ = self.detach(slot, false)),
            (Reply::Taken, _) => Ok(None),
            (other, _) => Err(unexpected(other)),
        }
    }

    pub fn detach(&mut self, slot: u32, restart: bool) -> io::Result<()> {
        self.ask(&Request::Detach { slot, restart }).map(drop)
    }

    /// What to ring for the send stream in `slot`.
    pub fn bind(&mut self, slot: u32) -> io::Result<Doorbell> {
        let (worker, slot, files) = match self.ask(&Request::Bind { slot })? {
            (Reply::Bound { worker, slot }, files) => (worker, slot, files),
            (other, _) => return Err(unexpected(other)),
        };
        if let Entry::Vacant(place) = self.bells.entry(worker) {
            let [bell, waker] = socket::exactly(files)?;
            place.insert(WorkerBell { bell: Bell::open(bell.as_fd())?, waker }.into());
        }
        Ok(Doorbell { worker: self.bells[&worker].clone(), slot })
    }

    fn map(
        &mut self,
        slot: u32,
        stream: &Stream,
        files: Vec<OwnedFd>,
    ) -> io::Result<(Feed, Option<Outlet>)> {
        let [file] = socket::exactly(files)?;
        let memory = StreamMemory::open(file.as_fd(), stream.direction())?;
        let doorbell =
            (stream.direction() == Direction::Send).then(|| self.bind(slot)).transpose()?;
        let outlet = doorbell.map(|it| Outlet::new(memory.clone(), it, self.ahead));
        Ok((Feed::new(memory, self.ahead), outlet))
    }

    fn ask(&mut self, request: &Request) -> io::Result<(Reply, Vec<OwnedFd>)> {
        self.ask_with(request, &[])
    }

    fn ask_with(
        &mut self,
        request: &Request,
        files: &[BorrowedFd<'_>],
    ) -> io::Result<(Reply, Vec<OwnedFd>)> {
        if self.is_broken() {
            return Err(ErrorKind::BrokenPipe.into());
        }
        socket::send(&**self.socket, request, files)
            .inspect_err(|it| self.fault = Some(it.kind()))?;
        self.answer()
    }

    fn answer(&mut self) -> io::Result<(Reply, Vec<OwnedFd>)> {
        let answer = socket::recv(&**self.socket).inspect_err(|it| self.fault = Some(it.kind()))?;
        self.answers.fetch_add(1, SeqCst);
        Ok(answer)
    }
}

pub(super) fn settings_of(entry: &ListedStream) -> StreamSettings {
    let direction = if entry.sends { Direction::Send } else { Direction::Receive };
    let deadline = TimeDelta::from_nanos(entry.deadline_ns);
    StreamSettings { deadline, ..StreamSettings::new(&entry.name, direction) }
}

fn unexpected(reply: Reply) -> io::Error {
    match reply {
        Reply::Refused(reason) => io::Error::other(reason),
        Reply::Stranger { uid } => io::Error::other(Stranger(uid)),
        other => io::Error::new(ErrorKind::InvalidData, format!("it has answered {other:?}")),
    }
}
