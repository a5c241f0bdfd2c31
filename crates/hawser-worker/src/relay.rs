//! A relay's part in each step of a turn.

use std::ops::{Deref, DerefMut};

use hawser_proto::{Backlog, Relay};
use hawser_wire::{DropReason, Outbox, Received, Time, TimeDelta};

use crate::{Io, Next, Node};

/// A turn reads no further batch after this long. Each connection has one slice in a turn, so in a much longer
/// one an honest connection would be deferred.
const LONGEST_READING: TimeDelta = TimeDelta::from_millis(1);

/// One thread's share of a [`Relay`], which it stands for.
pub struct RelayNode {
    relay: Relay,
    outbox: Outbox,
    turn_began: Time,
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
        let (outbox, turn_began, has_queued, has_unread, has_read) = Default::default();
        Self { relay, outbox, turn_began, has_queued, has_unread, has_read, late_batches: 0 }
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
            batch.datagrams.for_each(|received| _ = self.inject(now, received));
            self.relay.poll_transmit(now, &mut self.outbox);
            self.flush(host);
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
        (self.turn_began, self.has_read) = (host.now(), false);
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
        match self.has_unread || self.relay.is_behind() {
            true => Next::AtOnce,
            false => Next::OnInput(self.relay.next_wakeup()),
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
