//! A relay's part in each step of a turn.

use std::ops::{Deref, DerefMut};

use hawser_proto::{Backlog, Relay};
use hawser_wire::{DropReason, Outbox, Received, Time, TimeDelta};

use crate::gathering::{Gathering, LONGEST_AT_A_RELAY};
use crate::{Io, Next, Node};

/// A turn reads no further batch after this long. Each connection has one slice in a turn, so in a much longer
/// one an honest connection would be deferred.
const LONGEST_READING: TimeDelta = TimeDelta::from_millis(1);
/// A turn sends at its end, so that each trunk's datagrams leave together. But once this many bytes are waiting they
/// are sent, while they are still in the cache.
const FLUSH_BYTES: usize = 256 << 10;
/// A shorter datagram takes as much of a socket's room as one of this length.
const LEAST_ROOM: usize = 400;

/// One thread's share of a [`Relay`], which it stands for.
pub struct RelayNode {
    relay: Relay,
    outbox: Outbox,
    gathering: Gathering,
    turn_began: Time,
    /// What this turn has read, and how long after the last one it began.
    bytes: usize,
    interval: TimeDelta,
    has_queued: bool,
    /// The socket is not known to be empty.
    has_unread: bool,
    /// This turn has read from the socket.
    has_read: bool,
    /// The batches that it has forwarded without recoding, because it was late.
    pub late_batches: u64,
}

impl RelayNode {
    /// The number of its socket.
    pub const SOCKET: usize = 0;
    /// The number of the queue in which other threads pass it datagrams. Its backlog does not show an overload.
    pub const QUEUE: usize = 1;

    /// A thread that runs `relay`.
    pub fn new(relay: Relay) -> Self {
        Self {
            relay,
            outbox: Outbox::default(),
            gathering: Gathering::default(),
            turn_began: Time::default(),
            bytes: 0,
            interval: TimeDelta::ZERO,
            has_queued: false,
            has_unread: false,
            has_read: false,
            late_batches: 0,
        }
    }

    /// Says how many bytes its socket holds, so that input never gathers until that overflows.
    pub fn set_socket_size(&mut self, bytes: usize) {
        self.gathering.socket_size = Some(bytes);
    }

    /// Takes in a datagram between turns, for a host that has no socket. The next turn sends the result.
    pub fn inject(&mut self, now: Time, received: Received<'_>) -> Result<(), DropReason> {
        self.relay.handle_datagram(now, received, &mut self.outbox)
    }

    fn read(&mut self, host: &mut impl Io, socket: usize) {
        host.read(socket, |host, batch| {
            let now = host.now();
            if socket == Self::SOCKET {
                let [longest_wait, waited] = batch.arrived.unwrap_or([now; 2]).map(|at| now - at);
                let (has_more, overflowed) = (batch.has_more, batch.dropped);
                let backlog = Backlog { longest_wait, waited, has_more, overflowed };
                self.late_batches += u64::from(self.relay.begin_batch(now, backlog));
                self.has_unread = has_more;
            }
            let count = |it: &Received<'_>| self.bytes += it.bytes.len().max(LEAST_ROOM);
            _ = self.relay.handle_datagrams(now, batch.datagrams.inspect(count), &mut self.outbox);
            if self.outbox.bytes().len() >= FLUSH_BYTES {
                self.relay.poll_transmit(now, &mut self.outbox);
                self.flush(host);
            }
        });
    }

    fn flush(&mut self, host: &mut impl Io) {
        if !self.outbox.transmits().is_empty() {
            host.send(&self.outbox);
        }
        self.outbox.clear();
    }
}

impl<Host: Io> Node<Host> for RelayNode {
    fn begin(&mut self, host: &mut Host) {
        let now = host.now();
        self.interval = now - std::mem::replace(&mut self.turn_began, now);
        (self.bytes, self.has_read) = (0, false);
        // A relay that is behind needs to be told of each batch, also of an empty one.
        self.has_unread |= self.relay.is_behind();
        host.readable(|socket| match socket {
            Self::QUEUE => self.has_queued = true,
            _ => self.has_unread = true,
        });
    }

    fn read_next(&mut self, host: &mut Host) -> bool {
        // The queue's datagrams are older.
        if std::mem::take(&mut self.has_queued) {
            self.read(host, Self::QUEUE);
            return true;
        }
        let reads =
            self.has_unread && (!self.has_read || host.now() - self.turn_began < LONGEST_READING);
        if reads {
            (self.has_unread, self.has_read) = (false, true);
            self.read(host, Self::SOCKET);
        }
        reads
    }

    fn end(&mut self, host: &mut Host) -> Next {
        self.relay.end_turn(host.now(), &mut self.outbox);
        self.flush(host);
        let ended = host.now();
        self.relay.note_busy_time(ended, ended - self.turn_began);
        let byte_rate = self.bytes as f64 / self.interval.as_secs_f64();
        self.gathering.end_turn(
            [self.turn_began, ended],
            (self.relay.slack(), LONGEST_AT_A_RELAY),
            byte_rate,
        );
        match self.has_unread || self.relay.is_behind() {
            true => Next::AT_ONCE,
            false => self.gathering.next(self.relay.next_wakeup()),
        }
    }
}

impl Deref for RelayNode {
    type Target = Relay;

    fn deref(&self) -> &Relay {
        &self.relay
    }
}

impl DerefMut for RelayNode {
    fn deref_mut(&mut self) -> &mut Relay {
        &mut self.relay
    }
}
