//! One thread of a relay. It forwards each stream's packets, and recodes them if it has the time.

use std::io;
use std::sync::Arc;

use hawser_io::{Inbox, Poller, Socket};
use hawser_proto::{
    DropReason, Envelope, Outbox, Relay, RelayConfig, StreamId, Time, TimeDelta, addressee,
};

use super::snapshot::RelaySnapshot;
use hawser::now;
use hawser::runtime::clock::{Interval, WallClock, entropy};
use hawser::runtime::packed::{BatchQueue, Packed};
use hawser::runtime::pool::{AT_ONCE, Work, owner};

const SOCKET: u64 = 0;
const QUEUE: u64 = 1;

/// The most batches that a turn reads, so that the queue and the timers get their turn too.
const BATCHES: usize = 8;
/// The bytes that may wait to be passed to one thread: as much as waits in its socket.
const QUEUE_BYTES: usize = 4 << 20;
/// A thread is behind when even the newest datagram of a batch has waited this long. It is more
/// than the scheduler's usual hiccup, and little of a deadline.
const BEHIND: TimeDelta = TimeDelta::from_millis(4);
const SWEEP_EVERY: TimeDelta = TimeDelta::from_millis(100);

/// Where a datagram came from, and when.
type Origin = (Envelope, Time);

pub(super) struct Worker {
    pub relay: Relay,
    place: usize,
    poller: Poller,
    socket: Socket,
    inbox: Inbox,
    outbox: Outbox,
    /// Every worker's. The kernel steers a coalesced run by its first datagram, so the rest of a
    /// run that mixes streams may come to the wrong one.
    queues: Arc<[BatchQueue<Origin>]>,
    redirected: Packed<Origin>,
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
        // What has been through another thread is the older.
        if ready.contains(&QUEUE) {
            self.read_queue();
        }
        if ready.contains(&SOCKET) {
            for _ in 0..BATCHES {
                self.read_socket();
                if self.inbox.is_drained() {
                    return self.sweeping.next();
                }
            }
            return AT_ONCE;
        }
        self.sweeping.next()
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

    fn read_socket(&mut self) {
        // After an error the inbox is empty, and the datagrams wait for the next turn.
        self.socket.recv(&mut self.inbox).ok();
        let (now, datagrams) = (Time::from_nanos(self.inbox.read_at()), &mut self.counts.datagrams);
        datagrams.overflowed += self.inbox.dropped();
        let newest = self.inbox.last_arrived().map_or(now, Time::from_nanos);
        // If that was the last of it, the thread has caught up, however late it is.
        let behind = !self.inbox.is_drained() && now - newest > BEHIND;
        let mut batch = Batch::new(&mut self.relay, &mut self.outbox, now, behind);
        for datagram in self.inbox.iter() {
            let envelope = Envelope { from: datagram.from, to: datagram.to };
            let (origin, bytes) = ((envelope, Time::from_nanos(datagram.arrived)), datagram.bytes);
            datagrams.received += 1;
            let outcome = addressee(bytes).and_then(|(stream, _)| {
                let owner = owner(stream, self.queues.len());
                if owner == self.place {
                    return batch.take(stream, origin, bytes);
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
    }

    fn read_queue(&mut self) {
        self.queues[self.place].take(&mut self.redirected);
        // The queue is always taken whole, so only its oldest datagram shows a backlog.
        let (now, oldest) = (now(), self.redirected.iter().next());
        let behind = oldest.is_some_and(|((_, arrived), _)| now - arrived > BEHIND);
        let mut batch = Batch::new(&mut self.relay, &mut self.outbox, now, behind);
        for (origin, bytes) in self.redirected.iter() {
            let outcome =
                addressee(bytes).and_then(|(stream, _)| batch.take(stream, origin, bytes));
            self.counts.datagrams.note_outcome(outcome);
        }
        batch.recode();
        self.flush(behind);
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
/// A stream's mixes are made as soon as another stream's datagram comes up. Its window is then
/// still in the cache, and they leave in the same run as what was forwarded, which saves a trip
/// through the network stack.
struct Batch<'a> {
    relay: &'a mut Relay,
    outbox: &'a mut Outbox,
    now: Time,
    behind: bool,
    stream: Option<StreamId>,
}

impl<'a> Batch<'a> {
    fn new(relay: &'a mut Relay, outbox: &'a mut Outbox, now: Time, behind: bool) -> Self {
        Self { relay, outbox, now, behind, stream: None }
    }

    fn take(&mut self, stream: StreamId, origin: Origin, bytes: &[u8]) -> Result<(), DropReason> {
        if self.stream.replace(stream) != Some(stream) {
            self.recode();
        }
        let (envelope, arrived) = origin;
        self.relay.handle_datagram(self.now, arrived, envelope, bytes, self.outbox)
    }

    fn recode(&mut self) {
        if self.behind {
            self.relay.shed_recoding();
        } else {
            self.relay.poll_recoded(self.now, self.outbox);
        }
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
            max_streams: 1,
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
