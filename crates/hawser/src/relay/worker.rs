//! One thread of a relay. For each batch it forwards first, and then recodes if it has the time.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use hawser_io::{Inbox, Poller, Socket};
use hawser_proto::{Outbox, Relay, RelayConfig, Span, Time, addressee};

use crate::clock::{Every, WallClock, entropy};
use crate::crew::{Work, owner};
use crate::now;
use crate::packed::{Chute, Packed};
use crate::stats::RelaySnapshot;

const SOCKET: u64 = 0;
const CHUTE: u64 = 1;

/// The most batches that a turn reads, so that the chute and the timers get their turn too.
const BATCHES: usize = 8;
/// The bytes that may wait to be passed to one thread: as much as waits in its socket.
const CHUTE_BYTES: usize = 4 << 20;
/// A thread is behind when even the newest datagram of a batch has waited this long. It is more
/// than the scheduler's usual hiccup, and little of a deadline.
const BEHIND: Span = Span::from_millis(4);
const SWEEP_EVERY: Span = Span::from_millis(100);

/// Where a datagram came from, and when.
type Origin = (SocketAddr, Time);

pub(super) struct Worker {
    pub relay: Relay,
    place: usize,
    poller: Poller,
    socket: Socket,
    inbox: Inbox,
    outbox: Outbox,
    /// Every worker's. The kernel steers a coalesced run by its first datagram, so the rest of a
    /// run that mixes streams may come to the wrong one.
    chutes: Arc<[Chute<Origin>]>,
    redirected: Packed<Origin>,
    wall: WallClock,
    sweeping: Every,
    counts: RelaySnapshot,
}

impl Work for Worker {
    fn poller(&mut self) -> &mut Poller {
        &mut self.poller
    }

    fn turn(&mut self, ready: &[u64]) -> Time {
        let now = now();
        if let Some(offset) = self.wall.news(now) {
            self.relay.set_wall_offset(offset);
        }
        if self.sweeping.is_due(now) {
            self.relay.sweep(now);
        }
        // What has been through another thread is the older.
        if ready.contains(&CHUTE) {
            self.read_chute();
        }
        if ready.contains(&SOCKET) {
            for _ in 0..BATCHES {
                self.read_socket();
                if self.inbox.is_drained() {
                    break;
                }
            }
        }
        self.sweeping.next()
    }
}

impl Worker {
    /// A worker for each socket of a steered group.
    pub fn for_each(sockets: Vec<Socket>, config: &RelayConfig) -> io::Result<Vec<Self>> {
        let chutes = sockets.iter().map(|_| Chute::new(CHUTE_BYTES));
        let chutes: Arc<[_]> = chutes.collect::<io::Result<_>>()?;
        let worker = |(place, socket)| {
            let (poller, wall) = (Poller::new()?, WallClock::new());
            poller.add(&socket, SOCKET)?;
            poller.add(&chutes[place], CHUTE)?;
            Ok(Self {
                relay: Relay::new(config.clone(), entropy()?, wall.offset()),
                place,
                poller,
                socket,
                inbox: Inbox::new()?,
                outbox: Outbox::default(),
                chutes: chutes.clone(),
                redirected: Packed::default(),
                wall,
                sweeping: Every::new(SWEEP_EVERY),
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
        let mut newest = now;
        for datagram in self.inbox.iter() {
            let (from, bytes) = (datagram.from, datagram.bytes);
            newest = Time::from_nanos(datagram.arrived);
            datagrams.received += 1;
            let outcome = addressee(bytes).and_then(|(stream, _)| {
                let owner = owner(stream, self.chutes.len());
                if owner == self.place {
                    return self.relay.handle_datagram(now, newest, from, bytes, &mut self.outbox);
                }
                if self.chutes[owner].push((from, newest), bytes) {
                    self.counts.redirected += 1;
                } else {
                    datagrams.overflowed += 1;
                }
                Ok(())
            });
            datagrams.note_outcome(outcome);
        }
        // If that was the last of it, the thread has caught up, however late it is.
        self.finish_batch(!self.inbox.is_drained() && now - newest > BEHIND);
    }

    fn read_chute(&mut self) {
        self.chutes[self.place].take(&mut self.redirected);
        let (now, mut oldest) = (now(), None);
        for ((from, arrived), bytes) in self.redirected.iter() {
            oldest.get_or_insert(arrived);
            let outcome = self.relay.handle_datagram(now, arrived, from, bytes, &mut self.outbox);
            self.counts.datagrams.note_outcome(outcome);
        }
        // The chute is always taken whole, so only its oldest datagram shows a backlog.
        self.finish_batch(oldest.is_some_and(|oldest| now - oldest > BEHIND));
    }

    fn finish_batch(&mut self, behind: bool) {
        self.flush();
        if behind {
            self.relay.shed_recoding();
            self.counts.shed_batches += 1;
        } else {
            self.relay.poll_recoded(now(), &mut self.outbox);
            self.flush();
        }
    }

    fn flush(&mut self) {
        let dropped =
            self.socket.send(self.outbox.iter().map(|(transmit, bytes)| (transmit.to, bytes)));
        self.counts.datagrams.note_sent(self.outbox.transmits().len(), dropped);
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
        let socket = Socket::bind("127.0.0.1:0".parse().unwrap(), &options).unwrap();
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
