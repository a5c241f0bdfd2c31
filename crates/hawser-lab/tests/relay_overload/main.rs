//! A relay's thread that is offered more than it can carry, with real ends, in virtual time.
//!
//! Each connection has only this one path, so what the relay does not carry is missed.

mod few;
mod replays;
mod urgent;

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use hawser::config::{DEFAULT_DEADLINE, System};
use hawser_lab::bench::neighbours::{Site, Target, ends, resolve};
use hawser_proto::*;
use hawser_worker::testing::TestEnd;
use hawser_worker::{Batch, Io, RelayNode, Turn};

/// A very slow thread, so that few connections fill it.
const RECEIVE_TIME: TimeDelta = TimeDelta::from_micros(8);
const SEND_TIME: TimeDelta = TimeDelta::from_micros(22);
const SOCKET_DATAGRAMS: usize = 700;
const BATCH: usize = 32;
/// The ends run this often, and their hops have no delay besides.
const STEP: TimeDelta = TimeDelta::from_micros(500);
/// The time between a connection's messages.
const BUSY: TimeDelta = TimeDelta::from_millis(1);
const CALM: TimeDelta = TimeDelta::from_millis(10);
/// A connection that has commands sends one for so many messages of video.
const VIDEO_PER_COMMAND: u64 = 10;
const SECOND: TimeDelta = TimeDelta::from_secs(1);
/// The number of an address that no real end has.
const STRANGER: usize = 60_000;

struct World {
    now: Time,
    relay: RelayNode,
    relay_address: SocketAddr,
    socket: VecDeque<(Time, SocketAddr, Vec<u8>)>,
    overflowed: u64,
    /// The thread is working or stalled until then.
    free_at: Time,
    /// Datagrams with no token that come in each step.
    junk: usize,
    /// The most datagrams that the thread reads at once.
    batch: usize,
    /// The first datagram of each end, which is an Initial.
    initials: Vec<Vec<u8>>,
    /// What the relay has sent to [`STRANGER`].
    to_stranger: Vec<Vec<u8>>,
    connections: Vec<Pair>,
    /// One for each call of [`World::run`]. A message counts in the one in which it was sent.
    counts: Vec<Counts>,
}

struct Pair {
    /// The sender and the receiver. The port of each one's address is its number among all ends.
    ends: [TestEnd; 2],
    /// The video, and then the commands if there are any. Each has the time of its next message.
    streams: Vec<(StreamId, Time)>,
    video_per_command: u64,
}

/// The priority of a connection's video, and of its commands if it has any.
type Priorities = &'static [Priority];
const ONLY_VIDEO: Priorities = &[Priority::Normal];
const WITH_COMMANDS: Priorities = &[Priority::Normal, Priority::High];
const VIDEO: usize = 0;
const COMMAND: usize = 1;

#[derive(Clone, Default)]
struct Counts {
    busy: TimeDelta,
    bytes_in: usize,
    /// For each connection and stream: the messages that were offered, and those of them that were delivered.
    messages: Vec<[(u32, u32); 2]>,
}

impl World {
    fn new(connections: u16, priorities: impl Fn(u16) -> Priorities) -> Self {
        let (site, now) = (Site::new(Ipv4Addr::LOCALHOST), Time::from_nanos(1_000_000_000));
        let pair = |id| {
            let entries = ends(&site, Target::Relay, id, site.home, 1, 1_400);
            let start = |entry| {
                let (config, mut rng) =
                    (resolve(entry).unwrap().0, fastrand::Rng::with_seed(id.into()));
                let entropy = std::array::from_fn(|_| rng.u8(..) ^ config.role as u8);
                TestEnd::new(config, entropy, now)
            };
            let [mut sender, mut receiver] = entries.map(start);
            let add = |(index, &priority): (usize, &Priority)| {
                let (name, deadline) = (|| index.to_string(), DEFAULT_DEADLINE);
                let (redundancy, delivery) = Default::default();
                receiver
                    .add_receiver(now, RecvConfig { name: name(), deadline, delivery })
                    .unwrap();
                let config = SendConfig { name: name(), deadline, priority, redundancy };
                (sender.add_sender(now, config).unwrap(), now + STEP * id.into())
            };
            let streams = priorities(id).iter().enumerate().map(add).collect();
            Pair { ends: [sender, receiver], streams, video_per_command: VIDEO_PER_COMMAND }
        };
        let config = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
        let mut world = Self {
            now,
            relay: RelayNode::new(Relay::new(config, [3; 32], WallOffset(0))),
            relay_address: site.relay().listen,
            socket: VecDeque::new(),
            overflowed: 0,
            free_at: now,
            junk: 0,
            batch: BATCH,
            initials: Vec::new(),
            to_stranger: Vec::new(),
            connections: (0..connections).map(pair).collect(),
            counts: Vec::new(),
        };
        world.run(SECOND * 2, CALM);
        world
    }

    /// Each connection offers a message of video in every `interval`.
    fn run(&mut self, duration: TimeDelta, interval: TimeDelta) {
        let messages = vec![Default::default(); self.connections.len()];
        self.counts.push(Counts { messages, ..Counts::default() });
        self.run_on(duration, interval);
    }

    /// The same, but it adds to the counts of the last run.
    fn run_on(&mut self, duration: TimeDelta, interval: TimeDelta) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            (0..self.connections.len()).for_each(|index| self.run_ends(index, interval));
            (0..self.junk).for_each(|_| self.arrive(address(usize::MAX), &[0xe8; 100]));
            self.free_at = self.free_at.max(self.now);
            self.relay
                .note_busy_time(self.free_at, TimeDelta::ZERO, || self.free_at - Time::default());
            while self.free_at < self.now + STEP && !self.socket.is_empty() {
                self.run_relay();
            }
            if self.now.as_nanos().is_multiple_of(100_000_000) {
                self.relay.sweep(self.free_at);
            }
        }
    }

    /// The counts of the last `N` runs, once all their messages have arrived or missed their deadline.
    fn settle<const N: usize>(&mut self, interval: TimeDelta) -> [Counts; N] {
        self.run(DEFAULT_DEADLINE * 2, interval);
        self.counts[..self.counts.len() - 1].last_chunk().unwrap().clone()
    }

    fn present_counts(&mut self) -> &mut Counts {
        self.counts.last_mut().unwrap()
    }

    fn run_ends(&mut self, index: usize, interval: TimeDelta) {
        let Pair { ends: [sender, _], streams, video_per_command } = &mut self.connections[index];
        let (now, command_interval) = (self.now, interval * *video_per_command);
        let (run, mut has_message) = (self.counts.len() - 1, false);
        for (kind, (stream, next_at)) in streams.iter_mut().enumerate().filter(|it| now >= it.1.1) {
            let (interval, len) = [(interval, 1_000), (command_interval, 96)][kind];
            (*next_at, has_message) = (*next_at + interval, true);
            self.counts[run].messages[index][kind].0 += 1;
            let mut message = vec![0; len];
            message[..2].copy_from_slice(&[run as u8, kind as u8]);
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
            let Event::Delivered(messages) = event else { continue };
            for &[run, kind] in messages.iter().filter_map(|it| it.payload.first_chunk()) {
                self.counts[usize::from(run)].messages[index][usize::from(kind)].1 += 1;
            }
        }
    }

    fn arrive(&mut self, from: SocketAddr, datagram: &[u8]) {
        self.present_counts().bytes_in += datagram.len();
        if usize::from(from.port()) == self.initials.len() {
            self.initials.push(datagram.to_vec());
        }
        if self.socket.len() < SOCKET_DATAGRAMS {
            self.socket.push_back((self.now, from, datagram.to_vec()));
        } else {
            self.overflowed += 1;
        }
    }

    fn run_relay(&mut self) {
        let Self { socket, overflowed, batch, free_at, .. } = self;
        let mut host = RelayHost {
            now: *free_at,
            socket,
            overflowed,
            batch: *batch,
            outbox: Outbox::default(),
        };
        Turn::run(&mut self.relay, &mut host);
        let RelayHost { now, outbox, .. } = host;
        let busy = now - std::mem::replace(&mut self.free_at, now);
        self.present_counts().busy = self.present_counts().busy + busy;
        for (transmit, datagram) in outbox.iter() {
            if transmit.to == address(STRANGER) {
                self.to_stranger.push(datagram.to_vec());
                continue;
            }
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

    fn refused(&self) -> u64 {
        let drops = self.relay.drops().refused();
        drops.filter(|it| it.0 == DropReason::Overloaded).map(|(_, count)| count).sum()
    }
}

/// The relay's thread in one turn.
struct RelayHost<'a> {
    now: Time,
    socket: &'a mut VecDeque<(Time, SocketAddr, Vec<u8>)>,
    overflowed: &'a mut u64,
    batch: usize,
    outbox: Outbox,
}

impl Io for RelayHost<'_> {
    fn now(&mut self) -> Time {
        self.now
    }

    fn readable(&mut self, mut note: impl FnMut(usize)) {
        note(RelayNode::SOCKET);
    }

    fn read(&mut self, _: usize, take: impl FnOnce(&mut Self, Batch<'_, '_>)) {
        let read = Vec::from_iter(self.socket.drain(..self.socket.len().min(self.batch)));
        let batch = Batch {
            datagrams: &mut read.iter().map(|(at, from, bytes)| Received::new(*from, *at, bytes)),
            arrived: Some([read[0].0, read[read.len() - 1].0]),
            has_more: !self.socket.is_empty(),
            dropped: std::mem::take(self.overflowed),
        };
        take(self, batch);
        self.now += RECEIVE_TIME * read.len() as u64;
    }

    fn send(&mut self, sent: &Outbox) {
        self.now += SEND_TIME * sent.count() as u64;
        sent.iter().for_each(|(it, bytes)| self.outbox.push(it.socket, it.to, it.from, bytes));
    }
}

fn address(end: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, end as u16).into()
}

impl Counts {
    fn delivered(&self, kind: usize) -> u32 {
        self.messages.iter().map(|streams| streams[kind].1).sum()
    }

    /// The streams of this kind that missed nothing.
    fn whole(&self, kind: usize) -> usize {
        let streams = self.messages.iter().map(|streams| streams[kind]);
        streams.filter(|&(offered, delivered)| offered > 0 && delivered == offered).count()
    }
}

/// The busy connections that would fill the thread, and the bytes that each sends.
#[derive(Clone, Copy)]
struct Capacity {
    connections: f64,
    bytes_each: f64,
}

/// For each of ten busy seconds, since senders add fewer repairs as they learn that the path is clean.
fn capacities(priorities: Priorities) -> [Capacity; 10] {
    const FEW: u16 = 8;
    let mut world = World::new(FEW, |_| priorities);
    (0..10).for_each(|_| world.run(SECOND, BUSY));
    world.settle(BUSY).map(|counts| {
        assert_eq!(counts.whole(VIDEO), usize::from(FEW));
        let (busy, bytes) = (counts.busy.as_secs_f64(), counts.bytes_in as f64);
        Capacity { connections: f64::from(FEW) / busy, bytes_each: bytes / f64::from(FEW) }
    })
}

/// Ten busy seconds. It checks that every stream is whole before them, and again one second after them.
fn overload(world: &mut World) -> [Counts; 10] {
    world.run(SECOND, CALM);
    world.run(DEFAULT_DEADLINE, CALM);
    assert_eq!(world.refused(), 0);
    (0..10).for_each(|_| world.run(SECOND, BUSY));
    (0..2).for_each(|_| world.run(SECOND, CALM));
    let [before, _, seconds @ .., _, after] = world.settle::<14>(CALM);
    for Counts { messages, .. } in [before, after] {
        assert!(messages.as_flattened().iter().all(|(offered, delivered)| offered == delivered));
    }
    assert!(world.refused() > 0);
    seconds
}

fn assert_senders_add_no_bytes(seconds: &[Counts], capacities: &[Capacity]) {
    let bytes_each = capacities.iter().map(|it| it.bytes_each).fold(f64::MAX, f64::min);
    for counts in seconds {
        assert!((counts.bytes_in as f64) < bytes_each * counts.messages.len() as f64);
    }
}

#[test]
fn at_twice_its_capacity_a_relay_keeps_whole_connections_and_recovers_within_a_second() {
    let capacities = capacities(ONLY_VIDEO);
    let connections = (2.0 * capacities[9].connections) as u16;
    let seconds = overload(&mut World::new(connections, |_| ONLY_VIDEO));
    let messages_each = SECOND.as_secs_f64() / BUSY.as_secs_f64();
    let shares = seconds.iter().zip(capacities).map(|(counts, Capacity { connections, .. })| {
        let delivered = f64::from(counts.delivered(VIDEO)) / messages_each;
        [delivered, counts.whole(VIDEO) as f64].map(|carried| carried / connections)
    });
    let shares = Vec::from_iter(shares);
    println!("of the capacity, so much was delivered and whole in each second: {shares:.2?}");
    assert!(shares.iter().all(|&[delivered, _]| delivered >= 0.85));
    // In the first second every connection loses messages, until the relay has seen the overload. In the next,
    // it still takes connections back, as the new senders add fewer repairs.
    assert!(shares[2..].iter().all(|&[_, whole]| whole >= 0.85));
    assert_senders_add_no_bytes(&seconds, &capacities);
}

#[test]
fn an_overloaded_relay_keeps_every_connections_commands_and_the_video_of_some() {
    let capacities = capacities(WITH_COMMANDS);
    let connections = (2.0 * capacities[9].connections) as usize;
    let seconds = overload(&mut World::new(connections as u16, |_| WITH_COMMANDS));
    let whole = seconds.each_ref().map(|counts| [COMMAND, VIDEO].map(|kind| counts.whole(kind)));
    println!("of {connections} connections, these had whole commands and video: {whole:?}");
    assert!(whole[1..].iter().all(|&[commands, video]| commands == connections && video > 0));
    assert!(seconds.iter().all(|counts| counts.busy.as_secs_f64() >= 0.85), "the relay idles");
    assert_senders_add_no_bytes(&seconds, &capacities);
}

#[test]
fn an_urgent_stream_is_not_barred_for_its_own_repeats() {
    let connections = (2.0 * capacities(WITH_COMMANDS)[9].connections) as u16;
    let mut world = World::new(connections, |_| WITH_COMMANDS);
    // Every eighth has 333 commands a second, a third of the relay's allowance.
    world.connections.iter_mut().step_by(8).for_each(|pair| pair.video_per_command = 3);
    let seconds = overload(&mut world);
    let share = |index: usize| {
        let counts = seconds[1..].iter().map(|counts| counts.messages[index][COMMAND]);
        let (offered, delivered) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        f64::from(delivered) / f64::from(offered)
    };
    let shares = Vec::from_iter((0..usize::from(connections)).step_by(8).map(share));
    assert!(shares.iter().all(|&share| share >= 0.999), "commands delivered: {shares:.3?}");
}

#[test]
fn cranes_gain_nothing_by_calling_their_video_urgent() {
    let connections = (2.0 * capacities(WITH_COMMANDS)[9].connections) as u16;
    let half = |id| usize::from(id >= connections / 2);
    // Returns the video that each connection got. The second half of them has these priorities.
    let video = |priorities: Priorities| {
        let mut world = World::new(connections, |id| [WITH_COMMANDS, priorities][half(id)]);
        let mut video = Vec::from_iter((0..connections).map(|id| (id, 0)));
        for counts in &overload(&mut world)[1..] {
            for ((id, video), streams) in video.iter_mut().zip(&counts.messages) {
                let (offered, delivered) = streams[COMMAND];
                assert!(half(*id) == 1 || delivered == offered, "an honest crane lost a command");
                *video += streams[VIDEO].1;
            }
        }
        video
    };
    let halves = |video: &[(u16, u32)]| {
        [0, 1].map(|it| {
            video.iter().filter(|(id, _)| half(*id) == it).map(|it| f64::from(it.1)).sum()
        })
    };
    let mut shares = video(&[Priority::High; 2]);
    let [honest, lying]: [[f64; 2]; 2] = [halves(&video(WITH_COMMANDS)), halves(&shares)];
    // The same amounts, if they went by the relay's order alone. One connection more or less is over a tenth of a half's,
    // so the honest run, which has room for fewer, cannot show that.
    let mut amounts = Vec::from_iter(shares.iter().map(|it| it.1));
    amounts.sort_unstable();
    shares.sort_by_key(|it| u32::from(it.0).wrapping_mul(0x9E37_79B9));
    shares.iter_mut().for_each(|it| it.1 = amounts.pop().unwrap());
    let by_order = halves(&shares);
    println!(
        "video: {honest:?} if both halves are honest, {lying:?} if the second lies, and {by_order:?} by the order"
    );
    // The lying half loses its commands, and so leaves more room for the video of both halves.
    assert!(lying[0] >= honest[0], "the honest half loses by it");
    assert!(lying[1] / lying[0] <= 1.05 * by_order[1] / by_order[0], "it gains on the honest half");
}

#[test]
fn a_stall_makes_a_relay_refuse_nobody() {
    let mut world =
        World::new((0.7 * capacities(ONLY_VIDEO)[1].connections) as u16, |_| ONLY_VIDEO);
    // New senders add more repairs, so they start at half of the rate.
    world.run(SECOND * 2, BUSY * 2);
    for stall_ms in [5, 20, 40, 300] {
        world.run(SECOND, BUSY);
        world.free_at += TimeDelta::from_millis(stall_ms);
    }
    world.run(SECOND, BUSY);
    assert_eq!(world.refused(), 0);
}

#[test]
fn no_stall_of_any_length_adds_a_refusal_after_a_cold_start() {
    let connections = (0.7 * capacities(ONLY_VIDEO)[1].connections) as u16;
    // The socket is full after about 30 ms.
    for stall_ms in [5, 20, 28, 29, 30, 31, 32, 40, 300] {
        let mut world = World::new(connections, |_| ONLY_VIDEO);
        // New senders add more repairs, which fill the thread in their first second.
        world.run(SECOND, BUSY);
        let (refused, stall) = (world.refused(), TimeDelta::from_millis(stall_ms));
        world.run(SECOND, BUSY);
        world.free_at += stall;
        world.run(stall + DEFAULT_DEADLINE, BUSY);
        world.run(SECOND, BUSY);
        let [after] = world.settle(BUSY);
        let outcome = (world.refused() - refused, after.whole(VIDEO));
        assert_eq!(outcome, (0, connections.into()), "refused and whole after {stall_ms} ms");
    }
}

#[test]
fn a_flood_makes_a_relay_refuse_nobody() {
    let mut world = World::new(16, |_| ONLY_VIDEO);
    world.junk = 2 * (STEP.as_nanos() / RECEIVE_TIME.as_nanos()) as usize;
    world.run(SECOND, BUSY);
    assert!(world.present_counts().busy >= SECOND - STEP && world.refused() == 0);
}
