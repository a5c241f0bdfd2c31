//! A thread whose work takes time, and the sockets in which its input waits. Ends and relays both run on one.
//!
//! Each step of a [`Turn`] runs at one instant of the world, on a clock that moves ahead of the world by the step's
//! cost. The next step begins when the world has caught up. So a step finds all that has arrived meanwhile, and a
//! datagram leaves only once its cost has been paid.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_proto::{Outbox, Time};
use hawser_worker::{Batch, Next, Turn, URGENT, is_urgent};

use super::Now;
use super::clock::Clock;
use super::diagnostics::Diagnostics;
use super::host::{BATCH, DATAGRAM_OVERHEAD, Waiting};
use super::timers::NEVER;
use crate::scenario::ThreadKeys;
use crate::time::Nanos;

/// The cost of a turn with nothing to do.
pub const TURN_US: f64 = 2.0;

pub(super) struct Processor {
    pub keys: ThreadKeys,
    pub clock: Clock,
    /// The true time up to which it is busy.
    pub time: Now,
    /// The time that it has spent on work.
    pub ran: Nanos,
    pub turn: Turn,
    /// Something has come since this turn began.
    pub has_input: bool,
    /// Each with its urgent one.
    sockets: Vec<[PathSocket; 2]>,
    /// Oldest first.
    unsent: VecDeque<Outgoing>,
}

/// A datagram that leaves at `at`.
pub(super) struct Outgoing {
    at: Nanos,
    pub socket: usize,
    pub to: SocketAddr,
    pub datagram: Vec<u8>,
}

#[derive(Default)]
struct PathSocket {
    /// Each with the number by which the protocol knows its socket.
    waiting: VecDeque<(usize, Waiting)>,
    bytes: usize,
    /// The datagrams that it has dropped since it was last read.
    dropped: u64,
}

/// A batch that has been read, and paid for.
pub(super) struct Read {
    pub datagrams: Vec<(usize, Waiting)>,
    dropped: u64,
    clock: Clock,
}

impl Processor {
    pub fn new(keys: ThreadKeys, clock: Clock, sockets: usize) -> Self {
        Self {
            keys,
            clock,
            time: Now { at: 0, origin: NEVER },
            ran: 0,
            turn: Turn::Begin,
            has_input: false,
            sockets: (0..sockets).map(|_| Default::default()).collect(),
            unsent: VecDeque::new(),
        }
    }

    pub fn now(&self) -> Time {
        self.clock.read(self.time.at)
    }

    pub fn spend(&mut self, micros: f64) {
        let nanos = (micros * 1e3) as Nanos;
        self.time.at += nanos;
        self.ran += nanos;
        let preempted = self.keys.preempted.filter(|it| !it.interrupts);
        self.time.at += preempted.map_or(0, |it| it.wait(self.time.elapsed()));
    }

    /// For how long a poll that would end `at` that time is interrupted.
    fn interruption(&self, at: Nanos) -> Nanos {
        let preempted = self.keys.preempted.filter(|it| it.interrupts);
        preempted.zip(at.checked_sub(self.time.origin)).map_or(0, |(it, elapsed)| it.wait(elapsed))
    }

    /// Puts a datagram into a socket, unless that is full. The protocol will see it as from socket `number`.
    pub fn receive(
        &mut self,
        (socket, number): (usize, usize),
        waiting: Waiting,
        diagnostics: &mut Diagnostics,
    ) {
        let socket = &mut self.sockets[socket][usize::from(is_urgent(&waiting.datagram))];
        if socket.bytes >= self.keys.socket_kib << 10 {
            diagnostics.socket_overflows += 1;
            socket.dropped += 1;
            return;
        }
        socket.bytes += waiting.datagram.len() + DATAGRAM_OVERHEAD;
        socket.waiting.push_back((number, waiting));
        self.has_input = true;
    }

    /// Pays for the start of a turn, and names the sockets that have datagrams.
    pub fn begin_turn(&mut self, note: impl FnMut(usize)) {
        let was_interrupted = self.interruption(self.time.at.saturating_sub(1)) > 0;
        self.has_input = was_interrupted;
        self.spend(TURN_US);
        if !was_interrupted {
            let keys = (0..self.sockets.len()).flat_map(|it| [it, it | URGENT]);
            keys.filter(|&it| self.socket(it).bytes > 0).for_each(note);
        }
    }

    /// Whether it is between two turns, and an urgent socket has datagrams.
    pub fn has_urgent_input(&self) -> bool {
        self.turn == Turn::Begin && self.sockets.iter().any(|[_, urgent]| urgent.bytes > 0)
    }

    fn socket(&mut self, key: usize) -> &mut PathSocket {
        &mut self.sockets[key & !URGENT][usize::from(key & URGENT != 0)]
    }

    pub fn read(&mut self, socket: usize) -> Read {
        let PathSocket { waiting, bytes, dropped } = self.socket(socket);
        let datagrams = Vec::from_iter(waiting.drain(..waiting.len().min(BATCH)));
        *bytes -= datagrams.iter().map(|it| it.1.datagram.len() + DATAGRAM_OVERHEAD).sum::<usize>();
        let read = Read { datagrams, dropped: std::mem::take(dropped), clock: self.clock };
        self.spend(self.keys.read_us * read.datagrams.len() as f64);
        read
    }

    pub fn send(&mut self, outbox: &Outbox) {
        for (transmit, datagram) in outbox.iter() {
            self.spend(self.keys.send_us);
            let (at, socket, to) = (self.time.at, transmit.socket, transmit.to);
            self.unsent.push_back(Outgoing { at, socket, to, datagram: datagram.to_vec() });
        }
    }

    /// The next datagram whose cost has been paid by `now`.
    pub fn poll_sent(&mut self, now: Nanos) -> Option<Outgoing> {
        self.unsent.pop_front_if(|first| first.at <= now)
    }

    /// When [`poll_sent`](Self::poll_sent) has more.
    pub fn next_sent_at(&self) -> Nanos {
        self.unsent.front().map_or(NEVER, |first| first.at)
    }

    /// When its next step begins.
    pub fn next_step_at(&self, Next { earliest, latest }: Next) -> Nanos {
        let timer = latest.map_or(NEVER, |at| self.clock.when(at));
        let wanted = self.clock.when(earliest).max(if self.has_input { 0 } else { timer });
        let begins = wanted.max(self.time.at);
        match self.turn {
            Turn::Begin => begins.saturating_add(self.interruption(begins)),
            _ => self.time.at,
        }
    }
}

impl Read {
    pub fn give(&self, take: impl FnOnce(Batch<'_, '_>)) {
        let arrived = |it: &(usize, Waiting)| self.clock.read(it.1.arrived);
        let mut datagrams =
            self.datagrams.iter().map(|it| it.1.route.received(it.0, arrived(it), &it.1.datagram));
        let ends = self.datagrams.first().zip(self.datagrams.last());
        take(Batch {
            datagrams: &mut datagrams,
            arrived: ends.map(|(first, last)| [first, last].map(arrived)),
            has_more: self.datagrams.len() == BATCH,
            dropped: self.dropped,
        });
    }
}
