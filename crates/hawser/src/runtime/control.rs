//! Inspects a running endpoint and removes its peers and streams, from any thread.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};

use hawser_proto::TimeDelta;
use parking_lot::Mutex;

use super::clock::now;
use super::peer::{Key, key};
use super::pool::{WorkerHandle, owner};
use super::worker::Worker;
use crate::Error;
use crate::config::{Direction, PeerSettings, StreamSettings};
use crate::stats::EndpointSnapshot;

/// Packets wait while a worker copies counters, so it copies those of only so many streams at once.
const SNAPSHOTS_AT_ONCE: usize = 64;
/// A worker with long turns copies one stream for each such part of a turn, if that is more. An
/// overloaded endpoint would otherwise answer too slowly. The copying takes a twentieth of this.
const TURN_FOR_EACH_SNAPSHOT: TimeDelta = TimeDelta::from_micros(40);

/// Watches and changes a running [`Endpoint`](crate::Endpoint), from any thread. Each call waits
/// for the workers, which answer between two batches of packets.
#[derive(Clone)]
pub struct EndpointControl {
    pub(super) workers: Arc<[WorkerHandle<Worker>]>,
    /// What is running, by name.
    pub(super) peers: Arc<Mutex<HashMap<String, PeerSettings>>>,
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
        let streams_per_peer = self.streams_per_peer();
        while first < end {
            let turn = now() - std::mem::replace(&mut asked, now());
            let affordable = (turn.as_nanos() / TURN_FOR_EACH_SNAPSHOT.as_nanos()) as usize;
            let count = affordable.max(SNAPSHOTS_AT_ONCE).div_ceil(streams_per_peer);
            let slots = first..end.min(first + count);
            first = slots.end;
            let parts = WorkerHandle::call_all(&self.workers, |worker| worker.snapshots(slots))?;
            whole.peers.extend(parts.into_iter().flatten());
        }
        whole.peers.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        Ok(whole)
    }

    /// The peers that are running, by name.
    pub fn running(&self) -> HashMap<String, PeerSettings> {
        self.peers.lock().clone()
    }

    /// Returns once every worker has finished a turn, so never while one is stuck.
    pub fn ping(&self) -> Result<(), Error> {
        self.workers.iter().try_for_each(WorkerHandle::ping)
    }

    /// Closes one stream, and waits until it has gone. A send stream first ends its epoch with its
    /// last number, which takes at most its deadline and half a second.
    pub fn remove_stream(&self, peer: &str, stream: &str) -> Result<(), Error> {
        let (mut peers, mut removal) = (self.peers.lock(), Removal::default());
        let running = peers.get_mut(peer).ok_or_else(|| Error::NoPeer(peer.to_owned()))?;
        removal.take_streams(running, |it| it.name == stream);
        drop(peers);
        if removal.stream_count() == 0 {
            return Err(Error::NoStream { peer: peer.to_owned(), stream: stream.to_owned() });
        }
        self.carry_out(removal);
        Ok(())
    }

    /// Closes a peer's streams as [`remove_stream`](Self::remove_stream) does, and then its
    /// connection.
    pub fn remove_peer(&self, peer: &str) -> Result<(), Error> {
        let (removed, mut removal) = (self.peers.lock().remove(peer), Removal::default());
        removal.take_peer(&mut removed.ok_or_else(|| Error::NoPeer(peer.to_owned()))?);
        self.carry_out(removal);
        Ok(())
    }

    /// Does as [`remove_peer`](Self::remove_peer) does, for every peer at once.
    pub fn drain(&self) {
        let mut removal = Removal::default();
        self.peers.lock().drain().for_each(|(_, mut peer)| removal.take_peer(&mut peer));
        self.carry_out(removal);
    }

    /// Closes what `removal` lists, and waits until it has gone.
    pub(super) fn carry_out(&self, removal: Removal) {
        let Removal { send, receive, peers } = removal;
        // Receive streams go last, so that one whose sender is here too hears how its epoch ended.
        for streams in [send, receive] {
            let (guard, all_gone) = mpsc::channel();
            self.for_each(streams, move |worker, key, name| {
                worker.close_stream(key, &name, guard.clone());
            });
            let Err(mpsc::RecvError) = all_gone.recv();
        }
        self.for_each(peers, |worker, key, ()| worker.remove_peer(key));
    }

    pub(super) fn worker(&self, (id, _): Key) -> &WorkerHandle<Worker> {
        &self.workers[owner(id, self.workers.len())]
    }

    /// Calls `act` for each item on the worker that owns its key, with one call to each worker.
    fn for_each<T: Send + 'static>(
        &self,
        mut items: Vec<(Key, T)>,
        act: impl Fn(&mut Worker, Key, T) + Clone + Send + 'static,
    ) {
        for (index, worker) in self.workers.iter().enumerate() {
            let is_here = |((id, _), _): &mut (Key, T)| owner(*id, self.workers.len()) == index;
            let (here, act) = (Vec::from_iter(items.extract_if(.., is_here)), act.clone());
            // A worker that has stopped has nothing left to act on.
            worker.call(move |it| here.into_iter().for_each(|(key, item)| act(it, key, item))).ok();
        }
    }

    /// The mean, rounded up, and at least one.
    fn streams_per_peer(&self) -> usize {
        let peers = self.peers.lock();
        let streams: usize = peers.values().map(|peer| peer.streams.len()).sum();
        streams.div_ceil(peers.len().max(1)).max(1)
    }
}

/// Streams and peers that have been taken out of the running settings, and are still to be closed.
/// Closing takes long, so it is done without the lock on the settings.
#[derive(Default)]
pub(super) struct Removal {
    send: Vec<(Key, String)>,
    receive: Vec<(Key, String)>,
    peers: Vec<(Key, ())>,
}

impl Removal {
    /// Moves here each stream of `peer` that `goes`.
    pub fn take_streams(
        &mut self,
        peer: &mut PeerSettings,
        goes: impl Fn(&StreamSettings) -> bool,
    ) {
        let key = key(peer);
        for stream in peer.streams.extract_if(.., |stream| goes(stream)) {
            match stream.direction {
                Direction::Send => self.send.push((key, stream.name)),
                Direction::Receive => self.receive.push((key, stream.name)),
            }
        }
    }

    pub fn take_peer(&mut self, peer: &mut PeerSettings) {
        self.take_streams(peer, |_| true);
        self.peers.push((key(peer), ()));
    }

    pub fn stream_count(&self) -> usize {
        self.send.len() + self.receive.len()
    }
}
