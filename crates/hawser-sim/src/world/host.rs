//! A simulated process, which may be dead or paused, and its sockets.

use fastrand::Rng;

use super::clock::Clock;
use super::network::Route;
use crate::scenario::ClockKeys;
use crate::time::Nanos;

/// Receive buffer sizes: one stream's share of a busy socket, Linux's default, and a large one.
const SOCKET_BYTES: [usize; 3] = [32 << 10, 208 << 10, 4 << 20];
/// The buffer space that Linux counts for each datagram, besides its bytes.
pub(super) const DATAGRAM_OVERHEAD: usize = 768;
/// A real process reads so many datagrams in one call.
pub(super) const BATCH: usize = 64;

/// A host, with the one process that matters on it.
#[derive(Debug)]
pub struct Host<Process> {
    /// Its clocks.
    pub clock: Clock,
    /// `None` while it is dead.
    process: Option<Process>,
    paused: bool,
    /// What came while it was paused.
    socket: Socket<Waiting>,
    /// The capacity of each socket, in bytes.
    pub(super) socket_bytes: usize,
    /// A test may set an exact capacity for datagrams in place of that.
    pub socket_datagrams: Option<usize>,
    /// How many datagrams the process reads in one call when it wakes.
    pub batch: usize,
    entropy: Rng,
}

/// A datagram in a paused process's socket.
#[derive(Debug)]
pub(super) struct Waiting {
    pub(super) arrived: Nanos,
    pub(super) route: Route,
    pub(super) datagram: Vec<u8>,
}

impl<Process> Host<Process> {
    /// A host whose process has yet to start.
    pub(super) fn new(keys: ClockKeys, rng: &mut Rng) -> Self {
        let (clock, mut entropy) = (Clock::new(keys, rng.fork()), rng.fork());
        let socket_bytes = SOCKET_BYTES[entropy.usize(..SOCKET_BYTES.len())];
        Self {
            clock,
            process: None,
            paused: false,
            socket: Socket::default(),
            socket_bytes,
            socket_datagrams: None,
            batch: BATCH,
            entropy,
        }
    }

    /// Random bytes for a new life of the process.
    pub(super) fn entropy(&mut self) -> [u8; 32] {
        random_bytes(&mut self.entropy)
    }

    pub(super) fn start(&mut self, process: Process) {
        self.process = Some(process);
    }

    pub(super) fn pause(&mut self) {
        self.paused = true;
    }

    /// Whether its process is stopped.
    pub fn is_paused(&self) -> bool {
        self.paused
    }

    /// How many datagrams wait for the paused process.
    pub fn backlog(&self) -> usize {
        self.socket.waiting.len()
    }

    /// The process, unless it is dead or paused.
    pub fn running(&mut self) -> Option<&mut Process> {
        self.process.as_mut().filter(|_| !self.paused)
    }

    /// The process, if it can take this datagram now. A paused one finds it later.
    pub(super) fn takes(
        &mut self,
        arrived: Nanos,
        route: Route,
        bytes: &[u8],
    ) -> Option<&mut Process> {
        if self.paused {
            let (capacity, len) = match self.socket_datagrams {
                Some(count) => (count * DATAGRAM_OVERHEAD, 0),
                None => (self.socket_bytes, bytes.len()),
            };
            self.socket.push(capacity, len, || Waiting {
                arrived,
                route,
                datagram: bytes.to_vec(),
            });
        }
        self.running()
    }

    /// Ends the process, and returns what is left of it.
    pub(super) fn kill(&mut self) -> Option<Process> {
        self.paused = false;
        self.socket = Socket::default();
        self.process.take()
    }

    /// Lets the process run on, and returns what waits for it.
    pub(super) fn wake(&mut self) -> Vec<Waiting> {
        self.paused = false;
        std::mem::take(&mut self.socket).waiting
    }
}

/// A socket that nobody is reading. Once it is full it stays so, and drops all that comes.
#[derive(Debug)]
pub(super) struct Socket<Item> {
    pub(super) waiting: Vec<Item>,
    pub(super) overflow: u64,
    bytes: usize,
}

impl<Item> Default for Socket<Item> {
    fn default() -> Self {
        Self { waiting: Vec::new(), overflow: 0, bytes: 0 }
    }
}

impl<Item> Socket<Item> {
    pub(super) fn push(&mut self, capacity: usize, len: usize, item: impl FnOnce() -> Item) {
        if self.bytes < capacity {
            self.bytes += len + DATAGRAM_OVERHEAD;
            self.waiting.push(item());
        } else {
            self.overflow += 1;
        }
    }
}

pub(super) fn random_bytes(rng: &mut Rng) -> [u8; 32] {
    std::array::from_fn(|_| rng.u8(..))
}
