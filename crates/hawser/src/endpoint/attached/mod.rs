//! An endpoint whose connections are those of a running `hawser endpoint`, reached through [rings](crate::ring).
//!
//! The application's own threads write and read the rings. Two more threads mostly sleep. The *watcher* wakes the
//! readers that cannot sleep on the bell themselves. The *keeper* attaches again after a restart or a reload.
//!
//! [`Link`]'s lock is taken before any other, and then that of the slots.

mod feed;
mod keeper;
mod link;

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};

use hawser_io::{Uninherited, Waker};
use hawser_proto::Epoch;
use parking_lot::{Mutex, MutexGuard, RwLock};
use slab::Slab;

pub(super) use self::feed::{Doorbell, Feed, Outlet};
use self::link::Link;
use super::{Registry, Stream};
use crate::Error;
use crate::ring::socket::CHANGES_SLOT;
use crate::ring::{Bell, MOST_SLOTS, Sleeper};

/// The service, as all of an attached endpoint's handles share it.
pub(super) struct Service {
    path: PathBuf,
    /// It is this side's own, so it outlasts the service's restarts.
    pub bell: Bell,
    bell_file: OwnedFd,
    /// The streams that the application wants, whether they have rings now or not.
    slots: RwLock<Slab<Option<Stream>>>,
    /// There is none while the service is away.
    link: Mutex<Option<Link>>,
    /// The link's socket. Whoever has the link's lock may be waiting for a service that is stopped.
    socket: Mutex<Option<Arc<Uninherited>>>,
    /// The reader that sleeps on the bell holds this.
    leader: Mutex<()>,
    keeper: Waker,
    is_stopping: AtomicBool,
}

/// The watcher and the keeper.
pub(super) struct Threads(Vec<JoinHandle<()>>);

impl Service {
    pub fn new(path: &Path) -> io::Result<Arc<Self>> {
        let ((bell, bell_file), mut slots) = (Bell::create()?, Slab::new());
        assert_eq!(slots.insert(None), CHANGES_SLOT as usize);
        let (link, socket, leader, is_stopping) = Default::default();
        let (path, slots, keeper) = (std::path::absolute(path)?, slots.into(), Waker::new()?);
        Ok(Arc::new(Self {
            path,
            bell,
            bell_file,
            slots,
            link,
            socket,
            leader,
            keeper,
            is_stopping,
        }))
    }

    /// Connects, and fills `registry` with the peers and streams that this user may have.
    pub fn start(self: &Arc<Self>, registry: &Arc<Registry>) -> Result<Threads, Error> {
        self.renew(registry).map_err(|cause| self.failed(cause))?;
        let (watching, keeping, kept) = (self.clone(), self.clone(), registry.clone());
        let named = |name: &str| thread::Builder::new().name(name.into());
        let watcher = named("hawser-watcher").spawn(move || watching.watch());
        let keeper = named("hawser-keeper").spawn(move || keeping.keep(&kept));
        let threads = [watcher, keeper].into_iter().collect::<io::Result<_>>();
        Ok(Threads(threads.inspect_err(|_| self.stop(registry, Threads(Vec::new())))?))
    }

    /// Closes every handle. The service still sends what is in the rings.
    pub fn stop(&self, registry: &Registry, threads: Threads) {
        self.is_stopping.store(true, SeqCst);
        // First, since the service wipes the rings of an application that has hung up.
        self.wanted().iter().for_each(|(_, stream)| stream.drop_rings());
        if let Some(socket) = &*self.socket.lock() {
            socket.shutdown(std::net::Shutdown::Both).ok();
        }
        self.keeper.wake();
        self.bell.wake(Sleeper::Watcher);
        threads.0.into_iter().for_each(|thread| _ = thread.join());
        *self.link.lock() = None;
        for peer in registry.peers() {
            peer.streams().iter().for_each(Stream::unregister);
            peer.unregister();
        }
        self.slots.write().retain(|slot, _| slot == CHANGES_SLOT as usize);
    }

    /// Gets the rings of a stream, unless the application has asked for them before. While the service is away it
    /// only takes note of the wish.
    pub fn claim(&self, stream: &Stream) -> Result<(), Error> {
        if stream.slot().is_some() {
            return Ok(());
        }
        let mut link = self.link.lock();
        let Some(slot) = self.want(stream)? else { return Ok(()) };
        let outcome = link.as_mut().map_or(Ok(()), |link| self.attach(link, slot, stream));
        outcome.inspect_err(|_| self.forget(stream))
    }

    /// Gives the stream back to the service, and closes its handles. Its name gets a fresh one.
    pub fn release(&self, stream: &Stream, restart: bool) {
        let mut link = self.link.lock();
        if !stream.is_open() || self.is_stopping.load(SeqCst) {
            return;
        }
        self.remove(link.as_mut(), stream, restart);
        Stream::register_attached(stream.peer(), stream.settings());
    }

    /// See [`Stream::give_back`].
    pub fn give_back(&self, stream: &Stream, unused: &[(Epoch, Range<u64>)]) -> bool {
        let mut link = self.link.lock();
        link.as_mut().zip(stream.slot()).is_some_and(|(link, slot)| link.give_back(slot, unused))
    }

    /// Lets each stream that the bell names take in its news.
    pub fn poll(&self) {
        if self.bell.is_marked() {
            let slots = self.slots.read();
            self.bell.take(slots.capacity(), |slot| match slots.get(slot as usize) {
                Some(Some(stream)) if stream.hear() => {}
                // The list has changed, or a stream's rings have ended or moved.
                Some(_) => self.keeper.wake(),
                None => {}
            });
        }
    }

    /// The right to sleep on the bell, which one reader has at a time. It must [`poll`](Self::poll) afterwards.
    pub fn lead(&self) -> Option<MutexGuard<'_, ()>> {
        self.leader.try_lock()
    }

    /// Makes the keeper look for streams that have no rings.
    pub fn wake_keeper(&self) {
        self.keeper.wake();
    }

    fn watch(&self) {
        loop {
            self.bell.arm(Sleeper::Watcher);
            if self.is_stopping.load(SeqCst) {
                return;
            }
            self.poll();
            self.bell.sleep(Sleeper::Watcher, None);
        }
    }

    /// Gives an open stream a slot, unless it has one. The caller has the link's lock.
    fn want(&self, stream: &Stream) -> Result<Option<u32>, Error> {
        if stream.slot().is_some() || !stream.is_open() || self.is_stopping.load(SeqCst) {
            return Ok(None);
        }
        let mut slots = self.slots.write();
        if slots.len() >= MOST_SLOTS as usize {
            let cause = format!("one endpoint can have {} streams; attach another", MOST_SLOTS - 1);
            return Err(self.failed(io::Error::other(cause)));
        }
        let slot = Some(slots.insert(Some(stream.clone())) as u32);
        stream.set_slot(slot);
        Ok(slot)
    }

    fn forget(&self, stream: &Stream) {
        if let Some(slot) = stream.slot() {
            stream.set_slot(None);
            self.slots.write().remove(slot as usize);
        }
    }

    fn wanted(&self) -> Vec<(u32, Stream)> {
        self.slots.read().iter().filter_map(|(slot, it)| Some((slot as u32, it.clone()?))).collect()
    }

    fn remove(&self, link: Option<&mut Link>, stream: &Stream, restart: bool) {
        stream.drop_rings();
        if let Some((link, slot)) = link.zip(stream.slot())
            && link.detach(slot, restart).is_err()
        {
            self.keeper.wake();
        }
        self.forget(stream);
        stream.unregister();
    }

    /// If it is the service that has gone, the keeper will ask its successor.
    fn attach(&self, link: &mut Link, slot: u32, stream: &Stream) -> Result<(), Error> {
        match link.attach(slot, stream) {
            Ok(Some((feed, outlet))) => stream.set_rings(feed, outlet, &self.is_stopping),
            Ok(None) => return Err(Error::InUse(stream.to_string())),
            Err(cause) if link.is_broken() && link::is_hang_up(&cause) => self.keeper.wake(),
            Err(cause) => {
                self.keeper.wake();
                return Err(self.failed(cause));
            }
        }
        Ok(())
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::Attach { socket: self.path.clone(), cause }
    }
}
