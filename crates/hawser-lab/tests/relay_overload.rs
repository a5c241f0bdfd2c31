//! A relay's thread that is offered more than it can carry, with real ends, in virtual time.
//!
//! Each connection has only this one path, so what the relay does not carry is missed.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use hawser::config::{DEFAULT_DEADLINE, System};
use hawser_lab::bench::neighbours::{STREAM_NAME, Site, Target, ends, resolve};
use hawser_proto::testing::TestEnd;
use hawser_proto::*;

/// A very slow thread, so that few connections fill it.
const RECEIVE_TIME: TimeDelta = TimeDelta::from_micros(8);
const SEND_TIME: TimeDelta = TimeDelta::from_micros(22);
const SOCKET_DATAGRAMS: usize = 700;
const BATCH: usize = 32;
/// The ends run this often, and their hops have no delay besides.
const STEP: TimeDelta = TimeDelta::from_micros(500);
/// The time between a connection's messages.
const BUSY: TimeDelta = TimeDelta::from_millis(2);
const CALM: TimeDelta = TimeDelta::from_millis(10);
const SECOND: TimeDelta = TimeDelta::from_secs(1);

struct World {
    now: Time,
    relay: Relay,
    relay_address: SocketAddr,
    socket: VecDeque<(Time, SocketAddr, Vec<u8>)>,
    overflowed: u64,
    /// The thread is working or stalled until then.
    free_at: Time,
    /// Datagrams with no token that come in each step.
    junk: usize,
    connections: Vec<Pair>,
    counts: Counts,
}

struct Pair {
    /// The sender and the receiver. The port of each one's address is its number among all ends.
    ends: [TestEnd; 2],
    stream: StreamId,
    next_at: Time,
}

/// What happened in one call of [`World::run`].
#[derive(Default)]
struct Counts {
    busy: TimeDelta,
    bytes_in: usize,
    /// For each connection: the messages that were offered, and those of them that were delivered.
    messages: Vec<(u32, u32)>,
    began: Time,
}

impl World {
    fn new(connections: u16) -> Self {
        let (site, now) = (Site::new(Ipv4Addr::LOCALHOST), Time::from_nanos(1_000_000_000));
        let pair = |id| {
            let entries = ends(&site, Target::Relay, id, site.home, 1, 1_400);
            let start = |entry| {
                let (config, mut rng) =
                    (resolve(entry).unwrap().0, fastrand::Rng::with_seed(id.into()));
                let entropy = std::array::from_fn(|_| rng.u8(..) ^ config.role as u8);
                TestEnd::new(config, entropy, now)
            };
            let ([mut sender, mut receiver], name) = (entries.map(start), || STREAM_NAME.into());
            let (deadline, priority, redundancy) =
                (DEFAULT_DEADLINE, Default::default(), Default::default());
            let stream =
                sender.add_sender(now, SendConfig { name: name(), deadline, priority, redundancy });
            let delivery = Default::default();
            receiver.add_receiver(now, RecvConfig { name: name(), deadline, delivery }).unwrap();
            Pair {
                ends: [sender, receiver],
                stream: stream.unwrap(),
                next_at: now + STEP * id.into(),
            }
        };
        let config = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
        let mut world = Self {
            now,
            relay: Relay::new(config, [3; 32], WallOffset(0)),
            relay_address: site.relay().listen,
            socket: VecDeque::new(),
            overflowed: 0,
            free_at: now,
            junk: 0,
            connections: (0..connections).map(pair).collect(),
            counts: Counts::default(),
        };
        world.run(SECOND * 2, CALM);
        world
    }

    /// Each connection offers a message in every `interval`.
    fn run(&mut self, duration: TimeDelta, interval: TimeDelta) -> Counts {
        let messages = vec![(0, 0); self.connections.len()];
        self.counts = Counts { began: self.now, messages, ..Counts::default() };
        while self.now < self.counts.began + duration {
            self.now += STEP;
            (0..self.connections.len()).for_each(|index| self.run_ends(index, interval));
            (0..self.junk).for_each(|_| self.arrive(address(usize::MAX), &[0xe8; 100]));
            self.free_at = self.free_at.max(self.now);
            self.relay.note_busy_time(self.free_at, TimeDelta::ZERO);
            while self.free_at < self.now + STEP && !self.socket.is_empty() {
                self.run_relay();
            }
            if self.now.as_nanos().is_multiple_of(100_000_000) {
                self.relay.sweep(self.free_at);
            }
        }
        std::mem::take(&mut self.counts)
    }

    fn run_ends(&mut self, index: usize, interval: TimeDelta) {
        let (now, Pair { ends: [sender, _], stream, next_at }) =
            (self.now, &mut self.connections[index]);
        let has_message = now >= *next_at;
        if has_message {
            *next_at += interval;
            self.counts.messages[index].0 += 1;
            let mut message = [0; 1_000];
            message[..8].copy_from_slice(&now.as_nanos().to_be_bytes());
            _ = sender.send(now, *stream, now, &message);
        }
        for side in 0..2 {
            let (end, mut outbox) = (&mut self.connections[index].ends[side], Outbox::default());
            if has_message || end.next_wakeup() <= now {
                end.poll_transmit(now, &mut outbox);
                self.take_events(index, side);
            }
            outbox
                .iter()
                .for_each(|(_, datagram)| self.arrive(address(2 * index + side), datagram));
        }
    }

    fn take_events(&mut self, index: usize, side: usize) {
        while let Some((_, event)) = self.connections[index].ends[side].poll_event(self.now) {
            if let Event::Delivered { payload, .. } = event {
                let sent_at = Time::from_nanos(u64::from_be_bytes(*payload.first_chunk().unwrap()));
                self.counts.messages[index].1 += u32::from(sent_at > self.counts.began);
            }
        }
    }

    fn arrive(&mut self, from: SocketAddr, datagram: &[u8]) {
        self.counts.bytes_in += datagram.len();
        if self.socket.len() < SOCKET_DATAGRAMS {
            self.socket.push_back((self.now, from, datagram.to_vec()));
        } else {
            self.overflowed += 1;
        }
    }

    /// One turn, with one batch.
    fn run_relay(&mut self) {
        let (now, mut outbox) = (self.free_at, Outbox::default());
        let batch = Vec::from_iter(self.socket.drain(..self.socket.len().min(BATCH)));
        let (waited, overflowed) =
            (now - batch[batch.len() - 1].0, std::mem::take(&mut self.overflowed));
        self.relay
            .begin_batch(now, (!self.socket.is_empty()).then_some(Backlog { waited, overflowed }));
        for (arrived, from, datagram) in &batch {
            _ = self.relay.handle_datagram(
                now,
                Received::new(*from, *arrived, datagram),
                &mut outbox,
            );
        }
        self.relay.end_turn(now, &mut outbox);
        let busy = RECEIVE_TIME * batch.len() as u64 + SEND_TIME * outbox.transmits().len() as u64;
        (self.free_at, self.counts.busy) = (now + busy, self.counts.busy + busy);
        self.relay.note_busy_time(self.free_at, busy);
        for (transmit, datagram) in outbox.iter() {
            let (index, side) =
                (usize::from(transmit.to.port() / 2), usize::from(transmit.to.port() % 2));
            _ = self.connections[index].ends[side].handle_datagram(
                self.now,
                self.relay_address,
                datagram,
            );
            self.take_events(index, side);
        }
    }

    fn has_refused_any(&self) -> bool {
        self.relay
            .drops()
            .refused()
            .any(|(reason, count)| reason == DropReason::Overloaded && count > 0)
    }
}

fn address(end: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, end as u16).into()
}

impl Counts {
    fn delivered(&self) -> u32 {
        self.messages.iter().map(|(_, delivered)| delivered).sum()
    }

    /// The last few messages are still on their way.
    fn whole_connections(&self) -> usize {
        let is_whole = |&&(offered, delivered): &&(u32, u32)| {
            f64::from(delivered) >= 0.985 * f64::from(offered)
        };
        self.messages.iter().filter(is_whole).count()
    }
}

/// The busy connections that would fill the thread, and the bytes a second that each sends.
fn capacity() -> (f64, f64) {
    const FEW: u16 = 16;
    let mut world = World::new(FEW);
    world.run(SECOND, BUSY);
    let counts = world.run(SECOND, BUSY);
    assert_eq!(counts.whole_connections(), usize::from(FEW));
    (f64::from(FEW) / counts.busy.as_secs_f64(), counts.bytes_in as f64 / f64::from(FEW))
}

#[test]
fn at_twice_its_capacity_a_relay_keeps_whole_connections_and_recovers_within_a_second() {
    let (capacity, bytes_each) = capacity();
    let connections = (2.0 * capacity) as u16;
    let mut world = World::new(connections);
    assert!(!world.has_refused_any());
    let seconds = [(); 10].map(|()| world.run(SECOND, BUSY));
    let full = capacity * SECOND.as_secs_f64() / BUSY.as_secs_f64();
    let shares = seconds.each_ref().map(|counts| f64::from(counts.delivered()) / full);
    let whole = seconds.each_ref().map(Counts::whole_connections);
    println!("of {capacity:.1} connections, {shares:.2?} was delivered, and {whole:?} were whole");
    assert!(shares.iter().sum::<f64>() >= 0.85 * shares.len() as f64);
    // Before then, the senders that it carries still add repairs for the losses of the first 100 ms.
    assert!(whole[5..].iter().all(|&whole| whole as f64 >= 0.85 * capacity));
    let offered = bytes_each * f64::from(connections);
    assert!(seconds.iter().all(|counts| (counts.bytes_in as f64) < offered), "senders send more");
    assert!(world.has_refused_any());
    world.run(SECOND, CALM);
    assert_eq!(world.run(SECOND, CALM).whole_connections(), usize::from(connections));
}

#[test]
fn a_stall_makes_a_relay_refuse_nobody() {
    let mut world = World::new((0.7 * capacity().0) as u16);
    for stall_ms in [5, 20, 40, 300] {
        world.run(SECOND, BUSY);
        world.free_at += TimeDelta::from_millis(stall_ms);
    }
    world.run(SECOND, BUSY);
    assert!(!world.has_refused_any());
}

#[test]
fn a_flood_makes_a_relay_refuse_nobody() {
    let mut world = World::new(16);
    world.junk = 2 * (STEP.as_nanos() / RECEIVE_TIME.as_nanos()) as usize;
    let counts = world.run(SECOND, BUSY);
    assert!(counts.busy >= SECOND - STEP && !world.has_refused_any());
}
