//! The socket at which applications attach, and who may have which stream.
//!
//! Anybody may connect. The kernel names the user, and one that no stream is for is turned away before anything is read.

use std::collections::HashMap;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use hawser::Error;
use hawser::config::{ConfigError, EndpointSettings, PeerSettings};
use hawser::ring::SpellReaders;
use hawser::ring::socket::{self, CHANGES_SLOT, ListedPeer, ListedStream, Reply};
use hawser::runtime::EndpointControl;
use nix::sys::socket::{getsockopt, sockopt};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::{Shutdown, SocketAddrUnix, SocketFlags};

use super::RingAdapter;
use super::ahead::Permits;
use super::marks::Marks;
use super::places::Places;
use super::session::Session;
use crate::log::{Event, Logger};

/// A user may have one connection for each of its streams, and so many more.
const SPARE_SESSIONS: usize = 64;
/// A user's requests are answered at this interval, so that they take only a little of any worker's time.
const REQUEST_EVERY: Duration = Duration::from_millis(1);
/// Before that, it may make so many at once for each connection that it may have: all that a sender needs to start.
const REQUESTS_AT_ONCE: u32 = 4;
/// The pause after the system has refused a connection its descriptor.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// It listens only while a stream has a ring. Dropping it ends every session.
#[derive(Default)]
pub(crate) struct RingServer {
    directory: Arc<Directory>,
    listener: Option<Listener>,
    workers: usize,
}

/// A listening socket. Its thread ends when this is dropped.
pub(crate) struct Listener {
    path: PathBuf,
    /// The device and the inode of its file.
    identity: (u64, u64),
    socket: Arc<OwnedFd>,
    marks: Marks,
    /// Its thread answers from when this is dropped.
    gate: Option<mpsc::Sender<()>>,
}

/// What the sessions share.
#[derive(Default)]
pub(super) struct Directory {
    pub places: Places,
    pub readers: SpellReaders,
    pub permits: Permits,
    pub is_stopping: AtomicBool,
    /// For the streams that their applications restart.
    pub control: OnceLock<EndpointControl>,
    listing: Mutex<Arc<Listing>>,
    connections: Mutex<Vec<Connection>>,
    /// For each user, when its last request would have been answered at the steady pace.
    turns: Mutex<HashMap<u32, Instant>>,
}

/// With its user. It has no session until it has said hello.
type Connection = (u32, Weak<OwnedFd>, Weak<Session>);

/// The streams of the running file. It changes only when a reload is complete.
#[derive(Default)]
pub(super) struct Listing {
    pub peers: Vec<(ListedPeer, Vec<OwnedStream>)>,
    /// Each `user` that exists, and how many streams it has.
    users: HashMap<Option<String>, (u32, usize)>,
}

/// With its `user`.
type OwnedStream = (ListedStream, Option<String>);

impl RingServer {
    /// The adapter of one more worker.
    pub fn adapter(&mut self, logger: &Logger) -> io::Result<RingAdapter> {
        self.workers += 1;
        RingAdapter::new(
            logger.clone(),
            self.directory.places.clone(),
            self.directory.readers.clone(),
            self.workers - 1,
        )
    }

    /// Lets applications restart their streams.
    pub fn set_control(&self, control: EndpointControl) {
        self.directory.control.get_or_init(|| control);
    }

    /// Opens the socket that `settings` need, unless it is open. Connections wait there until [`apply`](Self::apply).
    pub fn prepare(&self, settings: &EndpointSettings) -> Result<Option<Listener>, Error> {
        let is_open =
            |path| self.listener.as_ref().is_some_and(|it| it.path == path && it.is_in_place());
        match &settings.socket {
            _ if !has_rings(&settings.peers) => Ok(None),
            Some(path) if is_open(path.as_path()) => Ok(None),
            Some(path) => self.listen(path).map(Some).map_err(|cause| {
                ConfigError::new(
                    "socket",
                    format!("cannot open {}: {cause}{}", path.display(), remedy(&cause)),
                )
                .outage()
                .into()
            }),
            None => Err(ConfigError::new(
                "socket",
                "missing; give the path at which applications attach",
            )
            .into()),
        }
    }

    fn listen(&self, path: &Path) -> io::Result<Listener> {
        let (mut listener, (gate, opened)) = (Listener::bind(path)?, mpsc::channel());
        listener.gate = Some(gate);
        let (socket, marks) = (listener.socket.clone(), listener.marks.clone());
        let directory = self.directory.clone();
        thread::Builder::new().name("rings".into()).spawn(move || {
            opened.recv().ok();
            directory.accept(&socket, &marks);
        })?;
        Ok(listener)
    }

    /// Tells every application that these peers run now, and begins to answer at a `new` socket.
    pub fn apply(&mut self, peers: &[PeerSettings], new: Option<Listener>, logger: &Logger) {
        *self.directory.listing.lock() = Listing::new(peers).into();
        let sessions = Vec::from_iter(
            self.directory.connections.lock().iter().filter_map(|it| it.2.upgrade()),
        );
        sessions.iter().for_each(|session| session.bell.ring(CHANGES_SLOT, true));
        if let Some(mut listener) = new {
            listener.gate = None;
            logger.write(None, Event::RingsReady { socket: listener.path.display().to_string() });
            self.listener = Some(listener);
        }
        self.listener.take_if(|_| !has_rings(peers));
    }
}

impl Drop for RingServer {
    fn drop(&mut self) {
        self.listener = None;
        self.directory.is_stopping.store(true, SeqCst);
        for socket in self.directory.connections.lock().iter().filter_map(|it| it.1.upgrade()) {
            rustix::net::shutdown(socket, Shutdown::Both).ok();
        }
    }
}

fn has_rings(peers: &[PeerSettings]) -> bool {
    peers.iter().flat_map(|peer| &peer.streams).any(|stream| stream.ring.is_some())
}

fn remedy(cause: &io::Error) -> &'static str {
    match cause.kind() {
        ErrorKind::AddrInUse => "; stop the service that has it, or choose another path",
        ErrorKind::InvalidFilename => "; a socket's path has at most 107 bytes",
        _ => "; choose a directory in which the service may write, such as /run/hawser",
    }
}

impl Listener {
    fn bind(path: &Path) -> io::Result<Self> {
        let (socket, address) = (socket::open()?, SocketAddrUnix::new(path)?);
        // A service that was killed leaves its file behind.
        if fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket()) {
            let probe = socket::open()?;
            rustix::io::ioctl_fionbio(&probe, true)?;
            if rustix::net::connect(probe, &address) == Err(Errno::CONNREFUSED) {
                fs::remove_file(path)?;
            }
        }
        rustix::net::bind(&socket, &address)?;
        rustix::net::listen(&socket, 4096)?;
        let (identity, marks) = (identity(path)?, Marks::new(path));
        let listener =
            Self { path: path.to_owned(), identity, socket: socket.into(), marks, gate: None };
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        Ok(listener)
    }

    fn is_in_place(&self) -> bool {
        identity(&self.path).is_ok_and(|it| it == self.identity)
    }
}

fn identity(path: &Path) -> io::Result<(u64, u64)> {
    fs::symlink_metadata(path).map(|it| (it.dev(), it.ino()))
}

impl Drop for Listener {
    fn drop(&mut self) {
        if self.is_in_place() {
            fs::remove_file(&self.path).ok();
        }
        rustix::net::shutdown(&self.socket, Shutdown::Both).ok();
    }
}

impl Directory {
    pub fn listing(&self) -> Arc<Listing> {
        self.listing.lock().clone()
    }

    pub fn wait_for_turn(&self, uid: u32) {
        let (now, sessions) = (Instant::now(), self.listing().streams_of(uid) + SPARE_SESSIONS);
        let next = |last: &mut Instant| *last = now.max(*last + REQUEST_EVERY);
        let turn = *self.turns.lock().entry(uid).and_modify(next).or_insert(now);
        thread::sleep(turn - (now + REQUEST_EVERY * REQUESTS_AT_ONCE * sessions as u32));
    }

    /// From now on the session's bell rings at each change.
    pub fn register(&self, session: &Arc<Session>) {
        let mut connections = self.connections.lock();
        let own = connections.iter_mut().find(|it| it.1.as_ptr() == Arc::as_ptr(&session.socket));
        own.into_iter().for_each(|it| it.2 = Arc::downgrade(session));
    }

    fn accept(self: Arc<Self>, listener: &OwnedFd, marks: &Marks) {
        loop {
            match rustix::net::accept_with(listener, SocketFlags::CLOEXEC) {
                Ok(socket) => {
                    let socket = Arc::new(socket);
                    if let Some(reply) = self
                        .admit(&socket, marks.clone())
                        .unwrap_or_else(|it| Some(Reply::Refused(it.to_string())))
                    {
                        socket::send(socket, &reply, &[]).ok();
                    }
                }
                Err(Errno::INVAL) => return,
                Err(_) => thread::sleep(ACCEPT_AGAIN_AFTER),
            }
        }
    }

    /// Starts a session, or returns the only answer.
    fn admit(self: &Arc<Self>, socket: &Arc<OwnedFd>, marks: Marks) -> io::Result<Option<Reply>> {
        // Not rustix, which cannot hold the process id of zero that a program in another namespace has.
        let uid = getsockopt(socket, sockopt::PeerCredentials)?.uid();
        let streams = self.listing().streams_of(uid);
        if streams == 0 {
            return Ok(Some(Reply::Stranger { uid }));
        }
        let mut connections = self.connections.lock();
        connections.retain(|it| it.1.strong_count() > 0);
        if connections.iter().filter(|it| it.0 == uid).count() >= streams + SPARE_SESSIONS {
            return Err(io::Error::other(format!(
                "user {uid} has too many connections to it; close some"
            )));
        }
        connections.push((uid, Arc::downgrade(socket), Weak::new()));
        let (socket, directory) = (socket.clone(), self.clone());
        thread::Builder::new()
            .name("session".into())
            .spawn(move || Session::serve(socket, uid, &directory, &marks))?;
        Ok(None)
    }
}

impl Listing {
    fn new(peers: &[PeerSettings]) -> Self {
        let mut counts = HashMap::<_, usize>::new();
        let mut list = |peer: &PeerSettings| {
            let streams = peer
                .streams
                .iter()
                .filter_map(|it| Some((ListedStream::new(it), it.ring.clone()?.user)));
            let streams =
                Vec::from_iter(streams.inspect(|it| *counts.entry(it.1.clone()).or_default() += 1));
            (!streams.is_empty()).then(|| (ListedPeer::new(peer), streams))
        };
        let peers = peers.iter().filter_map(&mut list).collect();
        let known = |(user, count): (Option<String>, _)| {
            user_id(user.as_deref()).ok().map(|uid| (user, (uid, count)))
        };
        Self { peers, users: counts.into_iter().filter_map(known).collect() }
    }

    fn streams_of(&self, uid: u32) -> usize {
        self.users.values().filter(|it| it.0 == uid).map(|it| it.1).sum()
    }

    pub fn allows(&self, user: &Option<String>, uid: u32) -> bool {
        self.users.get(user).is_some_and(|it| it.0 == uid)
    }
}

/// The id of a stream's `user`, or why that user could never attach.
pub(crate) fn user_id(user: Option<&str>) -> Result<u32, String> {
    let uid = match user.map(|name| (name, name.parse())) {
        None => nix::unistd::geteuid().as_raw(),
        Some((_, Ok(number))) => number,
        Some((name, Err(_))) => match nix::unistd::User::from_name(name) {
            Ok(Some(user)) => user.uid.as_raw(),
            _ => {
                return Err(format!(
                    "this host has no user `{name}`; add it, and then reload the service"
                ));
            }
        },
    };
    // The kernel gives this id to every user that this process's user namespace does not map.
    let number =
        |file| fs::read_to_string(file).ok()?.split_whitespace().last()?.parse::<u32>().ok();
    let maps_all = number("/proc/self/uid_map").is_none_or(|count| count == u32::MAX);
    if !maps_all && uid == number("/proc/sys/kernel/overflowuid").unwrap_or(65_534) {
        return Err(format!(
            "in this user namespace, {uid} stands for every unknown user; choose another"
        ));
    }
    Ok(uid)
}
