//! Starts an endpoint's connections and streams, on a pool of workers.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use super::adapter::Adapter;
use super::control::{EndpointControl, Removal};
use super::peer::key;
use super::pool::{OnPanic, WorkerPool, owner};
use super::worker::Worker;
use crate::Error;
use crate::config::{PeerSettings, StreamSettings, check_peers, check_threads};

/// By default there is one thread for this many streams. Fewer and busier threads
/// would cost less for each packet, but take longer turns.
const STREAMS_PER_THREAD: usize = 8;

/// Running connections. Dropping it closes them.
///
/// Each method that starts streams takes a function `open`. That is called on the caller's thread,
/// once for each stream, after the settings have been checked. It gives the stream's adapter.
pub struct Engine {
    /// Inspects, reroutes and removes what is running.
    pub control: EndpointControl,
    _pool: WorkerPool<Worker>,
}

/// What a reload did. A stream that has changed is both stopped and started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// Streams that were started.
    pub started: usize,
    /// Streams that were stopped.
    pub stopped: usize,
    /// Peers that got other routes, tokens or bindings, and kept their epochs.
    pub rerouted: usize,
}

impl Engine {
    /// Opens the sockets and starts the connections. Without `threads`, the number of streams
    /// decides it.
    pub fn start(
        threads: Option<NonZeroUsize>,
        peers: Vec<PeerSettings>,
        on_panic: OnPanic,
        mut open: impl FnMut(&PeerSettings, &StreamSettings) -> Result<Adapter, Error>,
    ) -> Result<Self, Error> {
        check_threads(threads)?;
        check_peers(&peers)?;
        let threads = threads.map_or_else(|| default_threads(&peers), NonZeroUsize::get);
        let mut workers = (0..threads).map(|_| Worker::new()).collect::<Result<Vec<_>, _>>()?;
        for peer in &peers {
            workers[owner(peer.config.id, threads)].add_peer(peer, adapters(peer, &mut open)?)?;
        }
        let running: HashMap<_, _> = peers.into_iter().map(|it| (it.name.clone(), it)).collect();
        let pool = WorkerPool::start("hawser", workers, on_panic)?;
        let control = EndpointControl { workers: pool.handles(), peers: Arc::new(running.into()) };
        Ok(Self { control, _pool: pool })
    }

    /// Starts a connection to one more peer, without disturbing the others.
    pub fn add_peer(
        &self,
        peer: PeerSettings,
        open: impl FnMut(&PeerSettings, &StreamSettings) -> Result<Adapter, Error>,
    ) -> Result<(), Error> {
        peer.validate()?;
        let mut running = self.control.peers.lock();
        if running.contains_key(&peer.name) {
            return Err(Error::DuplicatePeer(peer.name));
        }
        let (adapters, worker) = (adapters(&peer, open)?, self.control.worker(key(&peer)));
        let peer = worker.call(move |worker| worker.add_peer(&peer, adapters).map(|()| peer))??;
        running.insert(peer.name.clone(), peer);
        Ok(())
    }

    /// Starts one more stream on a running connection, without disturbing the others.
    pub fn add_stream(
        &self,
        peer: &str,
        stream: StreamSettings,
        mut open: impl FnMut(&PeerSettings, &StreamSettings) -> Result<Adapter, Error>,
    ) -> Result<(), Error> {
        let mut peers = self.control.peers.lock();
        let running = peers.get_mut(peer).ok_or_else(|| Error::NoPeer(peer.to_owned()))?;
        let mut new = running.clone();
        new.streams.push(stream.clone());
        new.validate()?;
        let (adapter, worker) = (open(&new, &stream)?, self.control.worker(key(&new)));
        *running = worker
            .call(move |worker| worker.add_stream(&new, &stream, adapter).map(|()| new))??;
        Ok(())
    }

    /// Reroutes, stops and starts peers and streams until they are those of `wanted`, and touches
    /// only what differs. It waits for the streams that stop. After an error, the changes that were
    /// already made stay.
    pub fn reload(
        &self,
        wanted: &[PeerSettings],
        mut open: impl FnMut(&PeerSettings, &StreamSettings) -> Result<Adapter, Error>,
    ) -> Result<Changes, Error> {
        check_peers(wanted)?;
        let rerouted = self.control.reroute_all(wanted)?;
        // Those that stop go first, as those that start may need their ports and ids.
        let stopped = self.stop_unwanted(wanted);
        let (running, mut started) = (self.control.running(), 0);
        for peer in wanted {
            let Some(old) = running.get(&peer.name) else {
                self.add_peer(peer.clone(), &mut open)?;
                started += peer.streams.len();
                continue;
            };
            for stream in peer.streams.iter().filter(|stream| !old.streams.contains(stream)) {
                self.add_stream(&peer.name, stream.clone(), &mut open)?;
                started += 1;
            }
        }
        Ok(Changes { started, stopped, rerouted })
    }

    /// Stops each peer and stream that is not in `wanted` as it is, and returns how many streams.
    fn stop_unwanted(&self, wanted: &[PeerSettings]) -> usize {
        let wanted: HashMap<_, _> = wanted.iter().map(|peer| (&peer.name, peer)).collect();
        let mut removal = Removal::default();
        self.control.peers.lock().retain(|name, running| {
            let new = wanted.get(name).filter(|new| new.has_same_connection(running));
            match new {
                Some(new) => removal.take_streams(running, |it| !new.streams.contains(it)),
                None => removal.take_peer(running),
            }
            new.is_some()
        });
        let count = removal.stream_count();
        self.control.carry_out(removal);
        count
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.control.drain();
    }
}

fn adapters(
    peer: &PeerSettings,
    mut open: impl FnMut(&PeerSettings, &StreamSettings) -> Result<Adapter, Error>,
) -> Result<Vec<Adapter>, Error> {
    peer.streams.iter().map(|stream| open(peer, stream)).collect()
}

/// A connection never spans threads, so there are no more threads than peers.
fn default_threads(peers: &[PeerSettings]) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let streams: usize = peers.iter().map(|peer| peer.streams.len()).sum();
    streams.div_ceil(STREAMS_PER_THREAD).min(peers.len()).clamp(1, cores)
}
