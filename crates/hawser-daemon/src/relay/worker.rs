//! One thread of a relay. It forwards each connection's packets, and recodes them if it has the time.

use std::io;
use std::sync::Arc;

use hawser_io::{Inbox, Poller, Socket};
use hawser_proto::{
    ConnectionId, DropReason, Envelope, FairQueue, Outbox, Relay, RelayConfig, SLICE, Time,
    TimeDelta, addressee,
};

use super::snapshot::RelaySnapshot;
use hawser::now;
use hawser::runtime::clock::{Interval, WallClock, entropy};
use hawser::runtime::packed::{BatchQueue, Packed};
use hawser::runtime::pool::{AT_ONCE, Work, owner};
use hawser::stats::Datagrams;

const SOCKET: u64 = 0;
const QUEUE: u64 = 1;

/// The most batches that a turn reads, so that the queue and the timers get their turn too.
const BATCHES: usize = 8;
/// The bytes that may wait to be passed to one thread: as much as waits in its socket.
const QUEUE_BYTES: usize = 4 << 20;
/// A thread is behind when even the newest datagram of a batch has waited this long. That is more
/// than usual scheduling jitter, and a small part of a deadline.
const BEHIND: TimeDelta = TimeDelta::from_millis(4);
const SWEEP_EVERY: TimeDelta = TimeDelta::from_millis(100);
/// The time that a connection is charged for each of its datagrams, and for each GSO run that is sent for
/// it. Sending happens later and for all connections together, so it cannot be measured.
const DATAGRAM_TIME: TimeDelta = TimeDelta::from_nanos(400);
const RUN_TIME: TimeDelta = TimeDelta::from_micros(3);

/// Where a datagram came from, and when.
type Origin = (Envelope, Time);

pub(super) struct Worker {
    pub relay: Relay,
    place: usize,
    poller: Poller,
    socket: Socket,
    inbox: Inbox,
    outbox: Outbox,
    /// Every worker's queue. The kernel steers a GRO run by its first datagram, so the rest of a
    /// run with several connections may reach the wrong worker.
    queues: Arc<[BatchQueue<Origin>]>,
    redirected: Packed<Origin>,
    fair_queue: FairQueue<ConnectionId, Origin>,
    wall: WallClock,
    sweeping: Interval,
    counts: RelaySnapshot,
}

impl Work for Worker {
    /// With the work of a turn on top, this keeps the delay under a millisecond.
    const LONGEST_TURN: TimeDelta = TimeDelta::from_micros(600);

    fn poller(&mut self) -> &mut Poller {
        &mut self.poller
    }

    fn turn(&mut self, ready: &[u64]) -> Time {
        let now = now();
        self.fair_queue.begin_turn();
        if let Some(offset) = self.wall.poll_offset(now) {
            self.relay.set_wall_offset(offset);
        }
        if self.sweeping.is_due(now) {
            self.relay.sweep(now);
        }
        // Handle redirected datagrams first, because they are older.
        if ready.contains(&QUEUE) {
            self.read_queue();
        }
        let drained = !ready.contains(&SOCKET) || (0..BATCHES).any(|_| self.read_socket());
        let caught_up = drained && !self.fair_queue.is_busy();
        if let Some(connection) = self.fair_queue.next_connection() {
            self.serve_deferred(connection);
        }
        if caught_up { self.sweeping.next() } else { AT_ONCE }
    }
}

impl Worker {
    /// A worker for each socket of a steered group.
    pub fn for_each(sockets: Vec<Socket>, config: &RelayConfig) -> io::Result<Vec<Self>> {
        let queues = sockets.iter().map(|_| BatchQueue::new(QUEUE_BYTES));
        let queues: Arc<[_]> = queues.collect::<io::Result<_>>()?;
        let worker = |(place, socket)| {
            let (poller, wall) = (Poller::new()?, WallClock::new());
            poller.add(&socket, SOCKET)?;
            poller.add(&queues[place], QUEUE)?;
            Ok(Self {
                relay: Relay::new(config.clone(), entropy()?, wall.offset()),
                place,
                poller,
                socket,
                inbox: Inbox::new()?,
                outbox: Outbox::default(),
                queues: queues.clone(),
                redirected: Packed::default(),
                fair_queue: FairQueue::default(),
                wall,
                sweeping: Interval::new(SWEEP_EVERY),
                counts: RelaySnapshot::default(),
            })
        };
        sockets.into_iter().enumerate().map(worker).collect()
    }

    pub fn snapshot(&self) -> RelaySnapshot {
        RelaySnapshot { protocol: self.relay.stats(), ..self.counts.clone() }
    }

    /// Handles one batch, and returns whether it has emptied the socket.
    fn read_socket(&mut self) -> bool {
        // After an error the inbox is empty, and the datagrams wait for the next turn.
        self.socket.recv(&mut self.inbox).ok();
        let (now, datagrams) = (Time::from_nanos(self.inbox.read_at()), &mut self.counts.datagrams);
        datagrams.overflowed += self.inbox.dropped();
        let newest = self.inbox.last_arrived().map_or(now, Time::from_nanos);
        // If that was the last of it, the thread has caught up, however late it is.
        let behind = !self.inbox.is_drained() && now - newest > BEHIND;
        let mut batch =
            Batch::new(&mut self.relay, &mut self.outbox, &mut self.fair_queue, now, behind);
        for datagram in self.inbox.iter() {
            let envelope = Envelope { from: datagram.from, to: datagram.to };
            let (origin, bytes) = ((envelope, Time::from_nanos(datagram.arrived)), datagram.bytes);
            datagrams.received += 1;
            let outcome = addressee(bytes).and_then(|(connection, _)| {
                let owner = owner(connection, self.queues.len());
                if owner == self.place {
                    return batch.take(connection, origin, bytes, datagrams);
                }
                if self.queues[owner].push(origin, bytes) {
                    self.counts.redirected += 1;
                } else {
                    datagrams.overflowed += 1;
                }
                Ok(())
            });
            datagrams.note_outcome(outcome);
        }
        batch.recode();
        self.flush(behind);
        self.inbox.is_drained()
    }

    fn read_queue(&mut self) {
        self.queues[self.place].take(&mut self.redirected);
        // The queue is always taken whole, so only its oldest datagram shows a backlog.
        let (now, oldest) = (now(), self.redirected.iter().next());
        let behind = oldest.is_some_and(|((_, arrived), _)| now - arrived > BEHIND);
        let mut batch =
            Batch::new(&mut self.relay, &mut self.outbox, &mut self.fair_queue, now, behind);
        for (origin, bytes) in self.redirected.iter() {
            let datagrams = &mut self.counts.datagrams;
            let outcome = addressee(bytes)
                .and_then(|(connection, _)| batch.take(connection, origin, bytes, datagrams));
            datagrams.note_outcome(outcome);
        }
        batch.recode();
        self.flush(behind);
    }

    /// Gives a deferred connection one slice.
    fn serve_deferred(&mut self, connection: ConnectionId) {
        let mut batch =
            Batch::new(&mut self.relay, &mut self.outbox, &mut self.fair_queue, now(), false);
        let mut used = TimeDelta::ZERO;
        while used < SLICE
            && let Some((origin, bytes)) = batch.fair_queue.pop(connection)
        {
            let (outcome, time) = batch.handle(connection, origin, &bytes);
            self.counts.datagrams.note_outcome(outcome);
            used = used + time;
        }
        if used + batch.recode() < SLICE {
            self.fair_queue.remove_if_empty(connection);
        }
        self.flush(false);
    }

    fn flush(&mut self, behind: bool) {
        self.outbox.sort_by_destination();
        let datagrams = self.outbox.iter().map(|(it, bytes)| (it.from, it.to, bytes));
        let dropped = self.socket.send_each_from(datagrams);
        self.counts.datagrams.note_sent(self.outbox.transmits().len(), dropped);
        self.counts.shed_batches += u64::from(behind);
        self.outbox.clear();
    }
}

/// Datagrams that were read together.
///
/// A connection's recoded packets are made as soon as another connection's datagram comes up. Its buffer is
/// then still in the cache, and they leave in the same GSO run as its forwarded packets.
struct Batch<'a> {
    relay: &'a mut Relay,
    outbox: &'a mut Outbox,
    fair_queue: &'a mut FairQueue<ConnectionId, Origin>,
    now: Time,
    behind: bool,
    /// The connection of the last datagram that was handled.
    connection: Option<ConnectionId>,
}

impl<'a> Batch<'a> {
    fn new(
        relay: &'a mut Relay,
        outbox: &'a mut Outbox,
        fair_queue: &'a mut FairQueue<ConnectionId, Origin>,
        now: Time,
        behind: bool,
    ) -> Self {
        Self { relay, outbox, fair_queue, now, behind, connection: None }
    }

    /// Handles a datagram, or queues it if its connection is deferred.
    fn take(
        &mut self,
        connection: ConnectionId,
        origin: Origin,
        bytes: &[u8],
        datagrams: &mut Datagrams,
    ) -> Result<(), DropReason> {
        if self.fair_queue.is_deferred(connection) {
            datagrams.overflowed += self.fair_queue.push(connection, 0, origin, bytes);
            return Ok(());
        }
        self.handle(connection, origin, bytes).0
    }

    /// Returns the outcome, and the time that the connection was charged.
    fn handle(
        &mut self,
        connection: ConnectionId,
        (envelope, arrived): Origin,
        bytes: &[u8],
    ) -> (Result<(), DropReason>, TimeDelta) {
        if self.connection != Some(connection) {
            self.recode();
        }
        let before = self.progress();
        let outcome = self.relay.handle_datagram(self.now, arrived, envelope, bytes, self.outbox);
        let time = DATAGRAM_TIME + self.time_since(before);
        // Anyone can invent connection ids, and they must not take up memory.
        if outcome != Err(DropReason::UnknownConnection) {
            self.fair_queue.charge(connection, time);
            self.connection = Some(connection);
        }
        (outcome, time)
    }

    /// Makes the recoded packets that are due, and returns the time that their connection was charged.
    fn recode(&mut self) -> TimeDelta {
        let Some(connection) = self.connection.take() else { return TimeDelta::ZERO };
        let before = self.progress();
        if self.behind {
            self.relay.shed_recoding();
        } else {
            self.relay.poll_recoded(self.now, self.outbox);
        }
        let time = self.time_since(before);
        self.fair_queue.charge(connection, time);
        time
    }

    /// The work of recoding so far, and the number of datagrams to send.
    fn progress(&self) -> (hawser_proto::Work, usize) {
        (self.relay.stats().work, self.outbox.transmits().len())
    }

    /// The time that the recoding since then took, and that the new runs will take to send.
    fn time_since(&self, (work, transmits): (hawser_proto::Work, usize)) -> TimeDelta {
        let pairs = self.outbox.transmits()[transmits.saturating_sub(1)..].windows(2);
        let breaks =
            pairs.filter(|it| (it[0].to, it[0].range.len()) != (it[1].to, it[1].range.len()));
        TimeDelta::from_nanos(self.relay.stats().work.0 - work.0) + RUN_TIME * breaks.count() as u64
    }
}

#[cfg(test)]
mod tests {
    use hawser_io::Options;
    use hawser_proto::Recode;

    use super::*;

    #[test]
    fn recoding_is_shed_while_a_backlog_lasts_and_no_longer() {
        let options = Options { coalesce: false, ..Options::default() };
        let socket = Socket::bind(hawser_testkit::reserve_address(), &options).unwrap();
        let config = RelayConfig {
            secrets: Vec::new(),
            max_connections: 1,
            max_rate: None,
            recode: Recode::Fitted,
        };
        let mut worker = Worker::for_each(vec![socket], &config).unwrap().remove(0);

        // Two full batches, and a third that empties the socket.
        worker.socket.send([(worker.socket.local_addr(), &b"junk"[..]); 70]);
        std::thread::sleep((BEHIND * 2).into());
        worker.turn(&[SOCKET]);
        assert_eq!((worker.counts.datagrams.received, worker.counts.shed_batches), (70, 2));
    }
}
