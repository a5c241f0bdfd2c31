//! A relay's part in each step of a turn.

use std::ops::{Deref, DerefMut};

use hawser_proto::{Backlog, Relay};
use hawser_wire::{DropReason, Outbox, Received, Time, TimeDelta};

use crate::gathering::{Gathering, LONGEST_AT_A_RELAY, turn_for};
use crate::urgent::Held;
use crate::{Batch, Io, Next, Node, URGENT};

/// A turn reads no further batch after this long. Each connection has one slice in a turn, so in a much longer
/// one an honest connection would be deferred.
const LONGEST_READING: TimeDelta = TimeDelta::from_millis(1);
/// A turn sends at its end, so that each trunk's datagrams leave together. But once this many bytes are waiting they
/// are sent, while they are still in the cache.
const FLUSH_BYTES: usize = 256 << 10;
/// So many times it passes on urgent datagrams between two turns. That bounds what a false claim of urgency costs.
const URGENT_PASSES: u8 = 4;
/// Between shorter turns it passes nothing on. That would save a command little, and take a twelfth of a busy thread's time:
/// see `journal/decisions/a-relays-wake-ups.md`.
const LEAST_PASSING_TURN: TimeDelta = TimeDelta::from_millis(1);
/// It reads so much from the urgent socket for each batch from the other, which has about as much.
const URGENT_ROOM: usize = 256 << 10;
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
    /// The socket is not known to be empty, and the same for the urgent one.
    has_unread: bool,
    has_urgent: bool,
    held: Held,
    /// How often it has passed on urgent datagrams since the last turn.
    passes: u8,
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
            has_urgent: false,
            held: Held::default(),
            passes: 0,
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

    /// Whether an urgent datagram should wake the thread before [`Next::earliest`], for [`pass_urgent`](Self::pass_urgent).
    /// An overloaded relay has no time for that, and would keep fewer connections whole.
    pub fn may_pass_urgent(&self) -> bool {
        self.passes < URGENT_PASSES
            && turn_for(self.relay.slack(), LONGEST_AT_A_RELAY) >= LEAST_PASSING_TURN
            && !self.relay.is_overloaded()
    }

    /// Forwards a batch from the urgent socket, while all other input goes on gathering. So commands wait at only one of
    /// their hops, and their sender can take long turns. It serves no timer, since a hop receipt would call the unread lost.
    /// Takes and returns when the next turn is due.
    pub fn pass_urgent(&mut self, host: &mut impl Io, next: Next) -> Next {
        let began = host.now();
        self.passes += 1;
        host.read(Self::SOCKET | URGENT, |host, batch| {
            self.has_urgent = batch.has_more;
            self.take(host, batch.datagrams);
        });
        self.relay.poll_transmit(host.now(), &mut self.outbox);
        self.flush(host);
        let ended = host.now();
        self.relay.note_busy_time(ended, ended - began, || host.run_time());
        let is_behind = self.has_urgent || self.relay.is_behind();
        let due = if is_behind { Some(ended) } else { self.relay.next_wakeup() };
        due.into_iter().fold(next, Next::or_at)
    }

    /// Reads from the urgent socket and then a batch from the other, as far as they have any. A false claim of urgency
    /// gains about half of the reading.
    fn read_sockets(&mut self, host: &mut impl Io) {
        let (mut held, mut backlog) = (std::mem::take(&mut self.held), Backlog::default());
        while held.runs().map(room).sum::<usize>() < URGENT_ROOM
            && std::mem::take(&mut self.has_urgent)
        {
            host.read(Self::SOCKET | URGENT, |host, batch| {
                add_to(&mut backlog, host.now(), &batch);
                self.has_urgent = batch.has_more;
                held.hold(Self::SOCKET, batch);
            });
        }
        if std::mem::take(&mut self.has_unread) {
            host.read(Self::SOCKET, |host, batch| {
                add_to(&mut backlog, host.now(), &batch);
                self.has_unread = batch.has_more;
                self.begin_batch(host.now(), backlog);
                held.merge(Self::SOCKET, batch, |all| self.take(host, all));
            });
        } else {
            self.begin_batch(host.now(), backlog);
        }
        self.held = held;
        if !self.has_unread {
            self.overtake(host);
        }
    }

    /// Takes the urgent datagrams that it still holds.
    fn overtake(&mut self, host: &mut impl Io) {
        let mut held = std::mem::take(&mut self.held);
        self.take(host, &mut held.overtaking());
        held.forget(Self::SOCKET);
        self.held = held;
    }

    fn begin_batch(&mut self, now: Time, backlog: Backlog) {
        self.late_batches += u64::from(self.relay.begin_batch(now, backlog));
    }

    /// A long batch is taken in parts, so that it does not pass for a stall.
    fn take(&mut self, host: &mut impl Io, datagrams: &mut dyn Iterator<Item = Received<'_>>) {
        loop {
            let (now, end) = (host.now(), self.bytes + FLUSH_BYTES / 2);
            let part = std::iter::from_fn(|| {
                let run = (self.bytes < end).then(|| datagrams.next())??;
                self.bytes += room(run);
                Some(run)
            });
            _ = self.relay.handle_datagrams(now, part, &mut self.outbox);
            if self.outbox.bytes().len() >= FLUSH_BYTES {
                self.relay.poll_transmit(now, &mut self.outbox);
                self.flush(host);
            }
            if self.bytes < end {
                return;
            }
        }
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
        (self.bytes, self.has_read, self.passes) = (0, false, 0);
        // A relay that is behind needs to be told of each batch, also of an empty one.
        self.has_unread |= self.relay.is_behind();
        host.readable(|socket| match socket {
            Self::QUEUE => self.has_queued = true,
            Self::SOCKET => self.has_unread = true,
            _ => self.has_urgent = true,
        });
    }

    fn read_next(&mut self, host: &mut Host) -> bool {
        // The queue's datagrams are older.
        if std::mem::take(&mut self.has_queued) {
            host.read(Self::QUEUE, |host, batch| self.take(host, batch.datagrams));
            return true;
        }
        let reads = (self.has_unread || self.has_urgent)
            && (!self.has_read || host.now() - self.turn_began < LONGEST_READING);
        if reads {
            self.has_read = true;
            self.read_sockets(host);
        } else {
            self.overtake(host);
        }
        reads
    }

    fn end(&mut self, host: &mut Host) -> Next {
        self.relay.end_turn(host.now(), &mut self.outbox);
        self.flush(host);
        let ended = host.now();
        self.relay.note_busy_time(ended, ended - self.turn_began, || host.run_time());
        let byte_rate = self.bytes as f64 / self.interval.as_secs_f64();
        // Its own queue makes senders report less slack, and shorter turns would then fill it further.
        let limits =
            (self.relay.slack().filter(|_| !self.relay.is_overloaded()), LONGEST_AT_A_RELAY);
        self.gathering.end_turn([self.turn_began, ended], limits, byte_rate);
        match self.has_unread || self.has_urgent || self.relay.is_behind() {
            true => Next::AT_ONCE,
            false => self.gathering.next(self.relay.next_wakeup()),
        }
    }
}

/// What a run takes of a socket's room.
fn room(run: Received<'_>) -> usize {
    run.datagrams().map(|it| it.len().max(LEAST_ROOM)).sum()
}

/// The relay is as far behind as it is on its fuller socket.
fn add_to(backlog: &mut Backlog, now: Time, batch: &Batch<'_, '_>) {
    let [longest_wait, waited] = batch.arrived.unwrap_or([now; 2]).map(|at| now - at);
    backlog.longest_wait = backlog.longest_wait.max(longest_wait);
    backlog.waited = backlog.waited.max(waited);
    backlog.has_more |= batch.has_more;
    backlog.overflowed += batch.dropped;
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
