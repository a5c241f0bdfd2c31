//! An endpoint whose connections are those of a running `hawser endpoint`, reached through [rings](crate::ring).
//!
//! The application's own threads write and read the rings. Two more threads mostly sleep. The *watcher* wakes the
//! readers that cannot sleep on the bell themselves. The *keeper* alone talks to the service, so no call of the
//! application's waits for long on one that is stopped.

mod feed;
mod holds;
mod keeper;
mod link;
mod spells;

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hawser_io::{Uninherited, Waker};
use parking_lot::{Mutex, MutexGuard, RwLock};
use slab::Slab;

pub(super) use self::feed::{Doorbell, Feed, Outlet};
use self::holds::Holds;
use self::keeper::{Job, Keeper};
use self::spells::Spells;
use super::{Peer, Registry, Stream};
use crate::Error;
use crate::ring::socket::CHANGES_SLOT;
use crate::ring::{Bell, Sleeper};

/// A call that takes a stream waits until the service has not answered for so long. It then counts as away.
const CLAIM_PATIENCE: Duration = Duration::from_secs(2);
/// A call that closes one waits for so long in all. The service acts on it later, if it has to.
const CLOSE_PATIENCE: Duration = Duration::from_millis(400);

type Outcome = Result<(), Error>;

/// The service, as all of an attached endpoint's handles share it.
pub(super) struct Service {
    path: PathBuf,
    /// It is this side's own, so it outlasts the service's restarts.
    pub bell: Bell,
    bell_file: OwnedFd,
    pub spells: Spells,
    holds: Holds,
    /// The streams that the application wants, whether they have rings now or not. Only the keeper changes it.
    slots: RwLock<Slab<Option<Stream>>>,
    /// What the keeper must do, in order. It is locked while handles are replaced, before any other lock.
    jobs: Mutex<Jobs>,
    /// The keeper's socket, and how many answers it has had.
    socket: Mutex<Option<Arc<Uninherited>>>,
    answers: Arc<AtomicU64>,
    /// The reader that sleeps on the bell holds this.
    leader: Mutex<()>,
    keeper: Waker,
    /// The service's list has changed, or a stream's rings have ended or moved.
    needs_renewal: AtomicBool,
    is_stopping: AtomicBool,
}

type Jobs = VecDeque<(Job, mpsc::Sender<Outcome>)>;

/// The watcher and the keeper.
pub(super) struct Threads(Vec<JoinHandle<()>>);

impl Service {
    pub fn new(path: &Path) -> io::Result<Arc<Self>> {
        let ((bell, bell_file), mut slots) = (Bell::create()?, Slab::new());
        assert_eq!(slots.insert(None), CHANGES_SLOT as usize);
        let (holds, jobs, socket, answers, leader, needs_renewal, is_stopping) = Default::default();
        let (path, slots, keeper) = (std::path::absolute(path)?, slots.into(), Waker::new()?);
        Ok(Arc::new(Self {
            path,
            bell,
            bell_file,
            spells: Spells::new()?,
            holds,
            slots,
            jobs,
            socket,
            answers,
            leader,
            keeper,
            needs_renewal,
            is_stopping,
        }))
    }

    /// Connects, and fills `registry` with the peers and streams that this user may have.
    pub fn start(self: &Arc<Self>, registry: &Arc<Registry>) -> Result<Threads, Error> {
        let (watching, mut keeper) = (self.clone(), Keeper::new(self.clone(), registry.clone()));
        keeper.renew().map_err(|cause| self.failed(cause))?;
        let named = |name: &str| thread::Builder::new().name(name.into());
        let watcher = named("hawser-watcher").spawn(move || watching.watch());
        let keeper = named("hawser-keeper").spawn(move || keeper.run());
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
        let mut jobs = self.jobs.lock();
        jobs.clear();
        self.spells.end_all();
        for peer in registry.peers() {
            peer.streams().iter().for_each(Stream::unregister);
            peer.unregister();
        }
        self.spells.announce();
        self.holds.release_all();
        self.slots.write().retain(|slot, _| slot == CHANGES_SLOT as usize);
    }

    /// Takes all these streams, or none but those that the application has already. While the service is away or
    /// stopped, they get their rings later.
    pub fn claim(&self, streams: &[Stream]) -> Outcome {
        let new = streams.iter().filter(|it| it.slot().is_none() && it.is_open());
        let new = Vec::from_iter(new.cloned());
        if new.is_empty() {
            return Ok(());
        }
        if let Some(taken) = new.iter().find(|it| !self.holds.take(it)) {
            new.iter().for_each(|it| self.holds.release(it));
            return Err(Error::InUse(taken.to_string()));
        }
        let outcome = self.order(&mut self.jobs.lock(), Job::Claim(new));
        loop {
            let answers = self.answers.load(SeqCst);
            match outcome.recv_timeout(CLAIM_PATIENCE) {
                Err(RecvTimeoutError::Timeout) if self.answers.load(SeqCst) != answers => {}
                outcome => return outcome.unwrap_or(Ok(())),
            }
        }
    }

    /// Gives the stream back to the service, and closes its handles. Its name gets a fresh one.
    pub fn close(&self, stream: &Stream) {
        self.change(|jobs| self.replace(jobs, stream, false));
    }

    /// The same, but the service ends the epoch, and the fresh handle is the application's already.
    pub fn restart(&self, stream: &Stream) {
        self.change(|jobs| self.replace(jobs, stream, true));
    }

    /// Closes all its streams, and then its handle. Its name gets a fresh one.
    pub fn close_peer(&self, peer: &Peer) {
        self.change(|jobs| {
            let streams = (!peer.is_closed()).then(|| peer.streams())?;
            let last = Vec::from_iter(streams.iter().map(|it| self.remove(jobs, it, false))).pop();
            let successor = peer.replace();
            streams.iter().for_each(|it| _ = Stream::register_attached(&successor, it.settings()));
            last
        });
    }

    /// Lets each stream that the bell names take in its news.
    pub fn poll(&self) {
        if self.bell.is_marked() {
            let slots = self.slots.read();
            self.bell.take(slots.capacity(), |slot| match slots.get(slot as usize) {
                Some(Some(stream)) if stream.hear() => {}
                Some(_) => self.wake_keeper(),
                None => {}
            });
        }
    }

    /// The right to sleep on the bell, which one reader has at a time. It must [`poll`](Self::poll) afterwards.
    pub fn lead(&self) -> Option<MutexGuard<'_, ()>> {
        self.leader.try_lock()
    }

    /// Makes the keeper read the service's list, and look for streams that have no rings.
    pub fn wake_keeper(&self) {
        self.needs_renewal.store(true, SeqCst);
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

    /// Changes handles, and then waits a little for the last job that this has caused.
    fn change(&self, change: impl FnOnce(&mut Jobs) -> Option<mpsc::Receiver<Outcome>>) {
        let last = change(&mut self.jobs.lock());
        last.map(|it| it.recv_timeout(CLOSE_PATIENCE));
    }

    fn replace(
        &self,
        jobs: &mut Jobs,
        stream: &Stream,
        restart: bool,
    ) -> Option<mpsc::Receiver<Outcome>> {
        let fresh = stream
            .is_open()
            .then(|| Stream::register_attached(stream.peer(), stream.settings()))?;
        let stays_own = restart && self.holds.take(&fresh);
        let removed = self.remove(jobs, stream, restart);
        Some(if stays_own { self.order(jobs, Job::Want(fresh)) } else { removed })
    }

    fn remove(&self, jobs: &mut Jobs, stream: &Stream, restart: bool) -> mpsc::Receiver<Outcome> {
        stream.begin_closing();
        stream.drop_rings();
        stream.unregister();
        self.holds.release(stream);
        self.order(jobs, Job::Detach { stream: stream.clone(), restart })
    }

    fn order(&self, jobs: &mut Jobs, job: Job) -> mpsc::Receiver<Outcome> {
        let (done, outcome) = mpsc::channel();
        jobs.extend((!self.is_stopping.load(SeqCst)).then_some((job, done)));
        self.keeper.wake();
        outcome
    }

    fn wanted(&self) -> Vec<(u32, Stream)> {
        self.slots.read().iter().filter_map(|(slot, it)| Some((slot as u32, it.clone()?))).collect()
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::Attach { socket: self.path.clone(), cause }
    }
}
