//! One thread of a relay. It forwards each connection's packets, and recodes them if it has the time.

use std::io;
use std::sync::Arc;

use hawser_io::{Inbox, Poller, Socket};
use hawser_proto::{
    Backlog, Envelope, Outbox, Received, Relay, RelayConfig, Time, TimeDelta, addressee,
};

use super::snapshot::RelaySnapshot;
use hawser::now;
use hawser::runtime::clock::{Interval, WallClock, entropy};
use hawser::runtime::packed::{BatchQueue, Packed};
use hawser::runtime::packets::{outgoing, received};
use hawser::runtime::pool::{AT_ONCE, Work, owner};

const SOCKET: u64 = 0;
const QUEUE: u64 = 1;

/// A turn reads no further batch after this long. Each connection has one slice in a turn, so in a much longer
/// one an honest connection would be deferred.
const LONGEST_READING: TimeDelta = TimeDelta::from_millis(1);
/// The bytes that may wait to be passed to one thread: as much as waits in its socket.
const QUEUE_BYTES: usize = 4 << 20;
const SWEEP_EVERY: TimeDelta = TimeDelta::from_millis(100);

pub(super) struct Worker {
    pub relay: Relay,
    place: usize,
    poller: Poller,
    socket: Socket,
    /// Datagrams are sent as ECN-capable.
    ecn: bool,
    inbox: Inbox,
    outbox: Outbox,
    /// Every worker's queue. The kernel steers a GRO run by its first datagram, so the rest of a
    /// run with several trunks may reach the wrong worker.
    queues: Arc<[BatchQueue<Envelope>]>,
    redirected: Packed<Envelope>,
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
        // A relay that is behind needs to be told of each batch, also of an empty one.
        let reads = ready.contains(&SOCKET) || self.relay.is_behind();
        let mut drained = !reads || self.read_socket();
        while !drained && hawser::now() - now < LONGEST_READING {
            drained = self.read_socket();
        }
        self.relay.end_turn(hawser::now(), &mut self.outbox);
        self.flush();
        let done = hawser::now();
        self.relay.note_busy_time(done, done - now);
        let next = self.sweeping.next();
        let next = self.relay.next_wakeup().map_or(next, |wakeup| wakeup.min(next));
        if drained && !self.relay.is_behind() { next } else { AT_ONCE }
    }
}

impl Worker {
    /// A worker for each socket of a steered group.
    pub fn for_each(
        sockets: Vec<Socket>,
        config: &RelayConfig,
        ecn: bool,
    ) -> io::Result<Vec<Self>> {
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
                ecn,
                inbox: Inbox::new()?,
                outbox: Outbox::default(),
                queues: queues.clone(),
                redirected: Packed::default(),
                wall,
                sweeping: Interval::new(SWEEP_EVERY),
                counts: RelaySnapshot::default(),
            })
        };
        let mut workers =
            sockets.into_iter().enumerate().map(worker).collect::<io::Result<Vec<_>>>()?;
        if let [first, others @ ..] = &mut workers[..] {
            others.iter_mut().for_each(|other| other.relay.share_limits_with(&first.relay));
        }
        Ok(workers)
    }

    pub fn snapshot(&self) -> RelaySnapshot {
        let mut snapshot = RelaySnapshot { protocol: self.relay.stats(), ..self.counts.clone() };
        snapshot.datagrams.add_drops(self.relay.drops());
        snapshot
    }

    /// Handles one batch, and returns whether it has emptied the socket.
    fn read_socket(&mut self) -> bool {
        // After an error the inbox is empty, and the datagrams wait for the next turn.
        self.socket.recv(&mut self.inbox).ok();
        let (now, datagrams) = (Time::from_nanos(self.inbox.read_at()), &mut self.counts.datagrams);
        datagrams.overflowed += self.inbox.dropped();
        let wait = |arrived: Option<u64>| now - arrived.map_or(now, Time::from_nanos);
        let backlog = Backlog {
            longest_wait: wait(self.inbox.iter().next().map(|oldest| oldest.arrived_by)),
            waited: wait(self.inbox.last_arrived()),
            has_more: !self.inbox.is_drained(),
            overflowed: self.inbox.dropped(),
        };
        let is_late = self.relay.begin_batch(now, backlog);
        self.counts.shed_batches += u64::from(is_late);
        for received in self.inbox.iter().map(|datagram| received(0, datagram)) {
            datagrams.received += 1;
            let group = addressee(received.bytes);
            let owner = group.map_or(self.place, |group| owner(group, self.queues.len()));
            if owner == self.place {
                _ = self.relay.handle_datagram(now, received, &mut self.outbox);
            } else if self.queues[owner].push(received.envelope, received.bytes) {
                self.counts.redirected += 1;
            } else {
                datagrams.overflowed += 1;
            }
        }
        self.relay.poll_transmit(now, &mut self.outbox);
        self.flush();
        self.inbox.is_drained()
    }

    fn read_queue(&mut self) {
        self.queues[self.place].take(&mut self.redirected);
        let now = now();
        for (envelope, bytes) in self.redirected.iter() {
            _ = self.relay.handle_datagram(now, Received { envelope, bytes }, &mut self.outbox);
        }
        self.relay.poll_transmit(now, &mut self.outbox);
        self.flush();
    }

    fn flush(&mut self) {
        let transmits = self.outbox.transmits();
        if !transmits.is_empty() {
            let dropped = self
                .socket
                .send_each(transmits.iter().map(|it| outgoing(&self.outbox, it, self.ecn)));
            self.counts.datagrams.note_sent(transmits.len(), dropped);
        }
        self.outbox.clear();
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
        let mut worker = Worker::for_each(vec![socket], &config, true).unwrap().remove(0);

        // Two full batches, and a third that empties the socket.
        worker.socket.send([(worker.socket.local_addr(), &b"junk"[..]); 70]);
        std::thread::sleep(TimeDelta::from_millis(8).into());
        while worker.turn(&[SOCKET]) == AT_ONCE {}
        assert_eq!((worker.counts.datagrams.received, worker.counts.shed_batches), (70, 2));
    }
}
