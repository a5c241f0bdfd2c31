//! Measures the offset between two hosts' clocks, and the round trips that it rests on.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use hawser_io::{Inbox, Poller, Socket, now};
use serde::{Deserialize, Serialize};

use crate::lab::run_state::RunState;
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// The time between one host's probes, which go to its peers in turn.
const PERIOD: Nanos = 2 * MILLI;
/// A probe that is not answered within this time is lost.
const PROBE_TIMEOUT: Nanos = SECOND;
/// Two clocks are taken to drift apart by at most one part in this many.
pub const DRIFT: u64 = 10_000;

/// What is known of one peer so far. The prober writes it, and any thread may read it.
#[derive(Debug)]
pub struct Peer {
    address: SocketAddr,
    least_round_trip: AtomicU64,
    ahead: AtomicI64,
    clock_error: AtomicU64,
    last_answer: AtomicU64,
}

impl Peer {
    /// A peer that answers probes at `address`.
    pub fn new(address: SocketAddr) -> Self {
        let (ahead, clock_error, last_answer) = Default::default();
        Self { address, least_round_trip: u64::MAX.into(), ahead, clock_error, last_answer }
    }

    /// A peer whose clock is known exactly.
    #[cfg(test)]
    pub fn ahead_by(ahead: i64) -> Self {
        Self { ahead: ahead.into(), ..Self::new(crate::lab::sockets::anywhere(0)) }
    }

    /// How far the scenario's time on the peer is ahead of that on this host.
    pub fn ahead(&self) -> i64 {
        self.ahead.load(Relaxed)
    }

    /// When it was last known to run, on its own clock.
    pub fn last_answer(&self) -> Nanos {
        self.last_answer.load(Relaxed)
    }

    /// The most that [`ahead`](Self::ahead) is wrong by.
    pub fn clock_error(&self) -> Nanos {
        self.clock_error.load(Relaxed)
    }
}

/// What the probes met while the traffic ran.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Probes {
    /// How many were sent.
    pub sent: u64,
    /// How many were answered in time.
    pub answered: u64,
    /// The quickest round trip; zero if there was none.
    pub least_round_trip: Nanos,
    /// The slowest.
    pub most_round_trip: Nanos,
    /// What [`Peer::ahead`] was in the middle of the run.
    pub ahead: i64,
    /// The greatest that [`Peer::ahead`] was, either way.
    pub skew: Nanos,
    /// The most that it can have been wrong by.
    pub clock_error: Nanos,
}

/// A probe or its reply. Times are since the start of the traffic, on the writer's clock.
#[derive(Clone, Copy)]
struct Probe {
    /// The common start time, which tells this run's probes from any other's.
    run: i64,
    /// The asker's name for the peer; its complement in an answer.
    peer: i64,
    asked: i64,
    heard: i64,
    answered: i64,
}

impl Probe {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let words = <[[u8; 8]; 5]>::try_from(bytes.as_chunks().0).ok()?;
        let [run, peer, asked, heard, answered] = words.map(i64::from_be_bytes);
        Some(Self { run, peer, asked, heard, answered })
    }

    fn send(self, socket: &Socket, to: SocketAddr) {
        let words = [self.run, self.peer, self.asked, self.heard, self.answered];
        socket.send([(to, words.map(i64::to_be_bytes).as_flattened())]);
    }
}

/// The best comparison so far of a peer's clock with ours.
#[derive(Clone, Copy)]
struct Comparison {
    at: i64,
    error: Nanos,
}

impl Comparison {
    fn error_at(self, time: i64) -> u64 {
        self.error + time.abs_diff(self.at) / DRIFT
    }
}

/// Probes a host's peers, and answers theirs.
pub struct Prober<'a> {
    socket: Socket,
    run: i64,
    start: Nanos,
    /// Probes that are sent from the start until this long after it are counted.
    length: Nanos,
    peers: Vec<(&'a Peer, Option<Comparison>, Probes)>,
}

impl<'a> Prober<'a> {
    /// The traffic of the run named `run` starts at `start` on this host's clock.
    pub fn new(
        socket: Socket,
        peers: impl IntoIterator<Item = &'a Peer>,
        run: u64,
        start: Nanos,
        length: Nanos,
    ) -> Self {
        let peers = peers.into_iter().map(|peer| (peer, None, Probes::default())).collect();
        Self { socket, run: run.cast_signed(), start, length, peers }
    }

    /// Runs until the run is over, and returns what the probes to each peer met.
    pub fn run(mut self, run_state: &RunState) -> Result<Vec<Probes>> {
        let (mut poller, mut inbox) = (Poller::new()?, Inbox::new()?);
        poller.add(&self.socket, 0)?;
        let (mut turns, mut next) = ((0..self.peers.len()).cycle(), now());
        while !run_state.is_over() {
            if now() >= next {
                next = now() + PERIOD;
                if let Some(peer) = turns.next() {
                    self.ask(peer);
                }
            }
            poller.wait(Some(next))?;
            self.socket.recv(&mut inbox)?;
            for datagram in inbox.iter() {
                let arrived = self.since_start(datagram.arrived_by);
                match Probe::parse(datagram.bytes).filter(|probe| probe.run == self.run) {
                    Some(probe) if probe.peer < 0 => self.take_answer(probe, arrived),
                    Some(probe) => {
                        let answered = self.since_start(now());
                        let answer = Probe { peer: !probe.peer, heard: arrived, answered, ..probe };
                        answer.send(&self.socket, datagram.from);
                    }
                    None => {}
                }
            }
        }
        Ok(self.peers.into_iter().map(|(_, _, probes)| probes).collect())
    }

    fn ask(&mut self, position: usize) {
        let asked = self.since_start(now());
        let counted = self.is_counted(asked);
        let (peer, best, probes) = &mut self.peers[position];
        Probe { run: self.run, peer: position as i64, asked, heard: 0, answered: 0 }
            .send(&self.socket, peer.address);
        let error = best.map_or(0, |best| best.error_at(asked));
        peer.clock_error.store(error, Relaxed);
        if counted {
            probes.sent += 1;
            probes.skew = probes.skew.max(peer.ahead().unsigned_abs());
            probes.clock_error = probes.clock_error.max(error);
        }
    }

    fn take_answer(&mut self, probe: Probe, arrived: i64) {
        let counted = self.is_counted(probe.asked);
        let Some((peer, best, probes)) = self.peers.get_mut(!probe.peer as usize) else { return };
        // Each of these is one way's delay, plus or minus the distance between the clocks.
        let there = probe.heard.wrapping_sub(probe.asked);
        let back = arrived.wrapping_sub(probe.answered);
        let round_trip = there.wrapping_add(back).cast_unsigned();
        if round_trip > PROBE_TIMEOUT {
            return;
        }
        peer.last_answer.fetch_max(probe.answered.try_into().unwrap_or(0), Relaxed);
        let least = peer.least_round_trip.fetch_min(round_trip, Relaxed).min(round_trip);
        if best.is_none_or(|best| round_trip / 2 < best.error_at(arrived)) {
            *best = Some(Comparison { at: arrived, error: round_trip / 2 });
            peer.clock_error.fetch_max(round_trip / 2, Relaxed);
            peer.ahead.store(there.wrapping_sub(back) / 2, Relaxed);
        }
        if counted {
            probes.answered += 1;
            if probes.answered == 1 || probe.asked.cast_unsigned() < self.length / 2 {
                probes.ahead = peer.ahead();
            }
            probes.least_round_trip = least;
            probes.most_round_trip = probes.most_round_trip.max(round_trip);
        }
    }

    fn is_counted(&self, asked: i64) -> bool {
        u64::try_from(asked).is_ok_and(|asked| asked < self.length)
    }

    fn since_start(&self, time: u64) -> i64 {
        time.wrapping_sub(self.start).cast_signed()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use hawser_io::Options;

    use super::*;

    #[test]
    fn the_distance_between_two_clocks_is_found_within_the_stated_error() {
        let bind = || Socket::bind(hawser_testkit::reserve_address(), &Options::default()).unwrap();
        let (ours, theirs) = (bind(), bind());
        let (peers, run_state) = ([Peer::new(theirs.local_addr())], RunState::default());
        let (start, ahead) = (now(), 700 * MILLI);
        let probes = thread::scope(|scope| {
            scope.spawn(|| Prober::new(theirs, &[], 1, start - ahead, 0).run(&run_state));
            let asker =
                scope.spawn(|| Prober::new(ours, &peers, 1, start, u64::MAX).run(&run_state));
            while peers[0].clock_error() == 0 && now() < start + 20 * SECOND {
                thread::yield_now();
            }
            thread::sleep(Duration::from_millis(300));
            drop(run_state.stop_guard());
            asker.join().unwrap().unwrap()[0]
        });
        assert!((1..=probes.sent).contains(&probes.answered), "{probes:?}");
        assert!(peers[0].ahead().abs_diff(ahead as i64) <= probes.clock_error, "{probes:?}");
    }
}
