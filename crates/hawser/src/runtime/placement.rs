//! Which worker has each connection, and the thread that moves connections away from a busy one.
//!
//! A connection starts on its group's worker, where it shares trunks with its neighbours.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hawser_proto::TimeDelta;
use parking_lot::{Mutex, RwLock};

use super::balance::{self, ThreadLoad};
use super::control::EndpointControl;
use super::peer::{Key, key};
use super::pool::{WorkerHandle, owner};
use super::worker::Worker;
use crate::Error;

/// The threads' loads are measured over this time.
const INTERVAL: Duration = Duration::from_millis(400);
/// How often a move looks whether its connections have settled on their sockets, and the longest that it waits.
/// A path leaves its former socket after a second, so the move must be given up sooner if the new one does not work.
const SETTLING: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(800)];

/// Where the connections are.
#[derive(Default)]
pub(super) struct Places {
    /// A move has it for writing while its connection is on no worker.
    pub still: RwLock<()>,
    /// The workers of those that have moved.
    moved: Mutex<HashMap<Key, usize>>,
}

/// What a worker has done since its start.
pub(super) struct Usage {
    pub processor_time: TimeDelta,
    /// For each connection: about the records that it has handled, and whether it can move.
    pub connections: HashMap<Key, (u64, bool)>,
}

impl EndpointControl {
    /// The index of a connection's worker. It holds for as long as [`Places::still`] is held.
    pub(super) fn place_of(&self, key: Key) -> usize {
        let moved = self.places.moved.lock().get(&key).copied();
        moved.unwrap_or_else(|| owner(key.0.group(), self.workers.len()))
    }

    /// Runs `call` on a connection's worker, and waits for its result.
    pub(super) fn call<R: Send + 'static>(
        &self,
        key: Key,
        call: impl FnOnce(&mut Worker) -> R + Send + 'static,
    ) -> Result<R, Error> {
        let _still = self.places.still.read_recursive();
        self.workers[self.place_of(key)].call(call)
    }

    /// Lets a new connection start at home, where its listening ports would bring its datagrams. If its key is still in use,
    /// it goes to that worker, which refuses it.
    pub(super) fn forget_place(&self, key: Key) -> Result<(), Error> {
        let has_moved = self.places.moved.lock().contains_key(&key);
        if has_moved && !self.call(key, move |worker| worker.find(key).is_some())? {
            self.places.moved.lock().remove(&key);
        }
        Ok(())
    }

    /// Moves a peer to the worker with this index, as a full one would. Returns whether it could.
    #[doc(hidden)]
    pub fn move_peer(&self, name: &str, to: usize) -> Result<bool, Error> {
        let key = self.peers.lock().get(name).map(key);
        let key = key.ok_or_else(|| Error::NoPeer(name.to_owned()))?;
        Ok(self.move_all(vec![(key, to % self.workers.len())])? == 1)
    }

    /// Returns how many have moved. One that is removed or rerouted meanwhile stays where it is.
    fn move_all(&self, moves: Vec<(Key, usize)>) -> Result<usize, Error> {
        let (mut leaving, mut count, began) = (Vec::new(), 0, Instant::now());
        for (key, to) in moves {
            if self.call(key, move |worker| worker.prepare_move(key))? {
                leaving.push((key, to));
            }
        }
        while !leaving.is_empty() && began.elapsed() < SETTLING[1] {
            thread::sleep(SETTLING[0]);
            for (key, to) in std::mem::take(&mut leaving) {
                match self.carry(key, to)? {
                    true => count += 1,
                    false => leaving.push((key, to)),
                }
            }
        }
        let stay = |(key, _)| self.call(key, move |worker| worker.share_sockets(key));
        leaving.into_iter().try_for_each(stay).map(|()| count)
    }

    /// Takes a connection to another worker, if it is ready.
    fn carry(&self, key: Key, to: usize) -> Result<bool, Error> {
        let _moving = self.places.still.write();
        let from = self.place_of(key);
        let Some(traveller) = self.workers[from].call(move |worker| worker.take_peer(key))? else {
            return Ok(false);
        };
        self.places.moved.lock().insert(key, to);
        self.workers[to].call(move |worker| worker.put_peer(traveller))?;
        tracing::debug!(id = key.0.0, from, to, "moved to another thread");
        Ok(true)
    }

    fn usages(&self) -> Result<(Instant, Vec<Usage>), Error> {
        Ok((Instant::now(), WorkerHandle::call_all(&self.workers, |worker| worker.usage())?))
    }

    /// Runs until `stop` closes, or a worker has stopped.
    fn balance(&self, stop: &mpsc::Receiver<()>) -> Result<(), Error> {
        let mut last = self.usages()?;
        while stop.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let (began, before) = std::mem::replace(&mut last, self.usages()?);
            let loads =
                last.1.iter().zip(&before).map(|(it, before)| it.since(before, last.0 - began));
            let moves = balance::plan(loads.collect());
            if !moves.is_empty() {
                self.move_all(moves)?;
                last = self.usages()?;
            }
        }
        Ok(())
    }
}

impl Usage {
    /// A connection's part of the time is taken to be its part of the records.
    fn since(&self, before: &Self, elapsed: Duration) -> ThreadLoad {
        let busy =
            (self.processor_time - before.processor_time).as_secs_f64() / elapsed.as_secs_f64();
        let records =
            Vec::from_iter(self.connections.iter().filter_map(|(&key, &(count, can_move))| {
                Some((key, count.saturating_sub(before.connections.get(&key)?.0) as f64, can_move))
            }));
        let all = records.iter().map(|it| it.1).sum::<f64>().max(1.0);
        let movable =
            records.into_iter().filter(|it| it.2).map(|(key, count, _)| (key, busy * count / all));
        ThreadLoad { busy, movable: movable.collect() }
    }
}

/// The thread that spreads the load.
pub(super) struct Balancer {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl Balancer {
    /// Whether the environment has `HAWSER_SPREAD_LOAD=1`.
    // Off by default. It lets one group's busy connections use several cores. But a move adds work to the busy thread
    // before it takes any away, and so can lose messages that the thread would have carried. Turn it on if a group
    // overloads its thread for good, and its ids cannot be spread. See journal/bugs/open/A2-move-drops-queued-packets.md.
    pub fn is_wanted() -> bool {
        std::env::var_os("HAWSER_SPREAD_LOAD").is_some_and(|it| it == "1")
    }

    pub fn start(control: EndpointControl) -> io::Result<Self> {
        let ((stop, stopped), thread) = (mpsc::channel(), thread::Builder::new());
        // A worker that has stopped has said why.
        let thread =
            thread.name("hawser-balance".into()).spawn(move || drop(control.balance(&stopped)))?;
        Ok(Self { stop, thread })
    }

    /// Waits for the end of any move.
    pub fn stop(self) {
        drop(self.stop);
        self.thread.join().ok();
    }
}
