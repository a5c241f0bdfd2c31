//! Starts, stops and inspects the streams of an endpoint, on a pool of workers.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, mpsc};

use hawser_proto::{Role, TimeDelta};
use parking_lot::Mutex;

use super::adapter::Adapter;
use super::clock::now;
use super::pool::{OnPanic, WorkerHandle, WorkerPool, owner};
use super::stream::{Key, key};
use super::worker::Worker;
use crate::Error;
use crate::config::{StreamSettings, check_threads};
use crate::stats::EndpointSnapshot;

/// By default there is one thread for this many streams. Fewer and busier threads
/// would cost less for each packet, but take longer turns.
const STREAMS_PER_THREAD: usize = 8;
/// Packets wait while a worker copies counters, so it copies those of only so many streams at once.
const SNAPSHOTS_AT_ONCE: usize = 64;
/// A worker with long turns copies one stream for each such part of a turn, if that is more. An
/// overloaded endpoint would otherwise answer too slowly. The copying takes a twentieth of this.
const TURN_FOR_EACH_SNAPSHOT: TimeDelta = TimeDelta::from_micros(40);

/// Running streams. Dropping it closes them.
pub struct Engine {
    /// Inspects and changes the streams.
    pub control: EndpointControl,
    _pool: WorkerPool<Worker>,
}

/// Watches and changes a running [`Endpoint`](crate::Endpoint), from
/// any thread. Each call waits for the workers, which answer between two batches of packets.
#[derive(Clone)]
pub struct EndpointControl {
    workers: Arc<[WorkerHandle<Worker>]>,
    /// What is running, by name.
    pub(super) streams: Arc<Mutex<HashMap<String, StreamSettings>>>,
}

impl Engine {
    /// Opens the sockets and starts the streams. Without `threads`, the number of streams decides it.
    pub fn start(
        threads: Option<NonZeroUsize>,
        streams: Vec<(StreamSettings, Adapter)>,
        on_panic: OnPanic,
    ) -> Result<Self, Error> {
        check_threads(threads)?;
        let cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let wanted = streams.len().div_ceil(STREAMS_PER_THREAD);
        let threads = threads.map_or_else(|| wanted.clamp(1, cores()), NonZeroUsize::get);
        let mut workers = (0..threads).map(|_| Worker::new()).collect::<Result<Vec<_>, _>>()?;
        let mut running = HashMap::new();
        for (settings, adapter) in streams {
            settings.validate()?;
            if running.insert(settings.name.clone(), settings.clone()).is_some() {
                return Err(Error::Duplicate(settings.name));
            }
            workers[owner(settings.config.id, threads)].add(settings, adapter)?;
        }
        let pool = WorkerPool::start("hawser", workers, on_panic)?;
        let control =
            EndpointControl { workers: pool.handles(), streams: Arc::new(running.into()) };
        Ok(Self { control, _pool: pool })
    }

    /// Starts one more stream, without disturbing the others.
    pub fn add(&self, settings: StreamSettings, adapter: Adapter) -> Result<(), Error> {
        settings.validate()?;
        let mut running = self.control.streams.lock();
        if running.contains_key(&settings.name) {
            return Err(Error::Duplicate(settings.name));
        }
        let copy = settings.clone();
        self.control.worker(key(&settings)).call(move |worker| worker.add(copy, adapter))??;
        running.insert(settings.name.clone(), settings);
        Ok(())
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.control.drain();
    }
}

impl EndpointControl {
    /// What the endpoint has done.
    pub fn snapshot(&self) -> Result<EndpointSnapshot, Error> {
        let mut whole = EndpointSnapshot::default();
        let (mut first, mut end, mut asked) = (0, 0, now());
        for (datagrams, slots) in WorkerHandle::call_all(&self.workers, |worker| worker.overview())?
        {
            whole.datagrams += datagrams;
            end = end.max(slots);
        }
        while first < end {
            let turn = now() - std::mem::replace(&mut asked, now());
            let affordable = (turn.as_nanos() / TURN_FOR_EACH_SNAPSHOT.as_nanos()) as usize;
            let slots = first..end.min(first + affordable.max(SNAPSHOTS_AT_ONCE));
            first = slots.end;
            let parts = WorkerHandle::call_all(&self.workers, |worker| worker.snapshots(slots))?;
            whole.streams.extend(parts.into_iter().flatten());
        }
        whole.streams.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        Ok(whole)
    }

    /// Closes a stream, and waits until it has gone. A sender first ends its epoch with its last
    /// number, which takes at most its deadline and half a second.
    pub fn remove(&self, stream: &str) -> Result<(), Error> {
        let removed = self.streams.lock().remove(stream);
        self.close(vec![key(&removed.ok_or_else(|| Error::NoStream(stream.to_owned()))?)]);
        Ok(())
    }

    /// Does as [`remove`](Self::remove) does, for every stream at once.
    pub fn drain(&self) {
        self.retain(|_| false);
    }

    /// Returns once every worker has finished a turn, so never while one is stuck.
    pub fn ping(&self) -> Result<(), Error> {
        self.workers.iter().try_for_each(WorkerHandle::ping)
    }

    /// Closes every stream for which `keep` is false, all at once, and returns their number.
    pub fn retain(&self, keep: impl Fn(&StreamSettings) -> bool) -> usize {
        let mut streams = self.streams.lock();
        let keys: Vec<_> = streams.extract_if(|_, it| !keep(it)).map(|(_, it)| key(&it)).collect();
        drop(streams);
        let count = keys.len();
        self.close(keys);
        count
    }

    /// The streams that are running, by name.
    pub fn running(&self) -> HashMap<String, StreamSettings> {
        self.streams.lock().clone()
    }

    fn close(&self, keys: Vec<Key>) {
        // Receivers go last, so that one whose sender is here too hears how its epoch ended.
        for role in [Role::Sender, Role::Receiver] {
            let (guard, all_gone) = mpsc::channel();
            for (index, worker) in self.workers.iter().enumerate() {
                let here = |key: &Key| key.1 == role && owner(key.0, self.workers.len()) == index;
                let keys: Vec<_> = keys.iter().copied().filter(here).collect();
                let guard = guard.clone();
                // A worker that has stopped has no streams left to close.
                worker.call(move |worker| worker.close(&keys, &guard)).ok();
            }
            drop(guard);
            let Err(mpsc::RecvError) = all_gone.recv();
        }
    }

    pub(super) fn worker(&self, (id, _): Key) -> &WorkerHandle<Worker> {
        &self.workers[owner(id, self.workers.len())]
    }
}
