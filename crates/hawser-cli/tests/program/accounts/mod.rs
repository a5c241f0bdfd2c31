//! The reader's own record, the log and the counters of both ends must say the same of each message, in every epoch.
//!
//! Readers stall, die and start late at random, while both ends reload. No rule
//! depends on how many messages get through.

mod crane;
mod desks;
mod judge;
mod program;
mod reader;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use hawser::{Endpoint, Epoch, Event, Sender};
use hawser_daemon::monitor::{self, EndpointStatus, Messages, Target};
use hawser_testkit::{TIMEOUT, eventually};

use self::crane::Crane;
use self::program::{Binding, Built};
use self::reader::Reader;
use crate::direct::{peer, write_end};
use crate::fixture::{Fixture, Service};
use crate::namespace::{is_permitted, on_own_host, shell};
use crate::test_network::CONSOLE;

const PATH: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7300);
const READER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7310);
const DEADLINE_MS: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Adapter {
    Bare,
    Framed,
    TwoWay,
    Tunnel,
    Ring,
    Linked,
}

/// A console that sends through a ring, and so knows each message's number, and a crane.
struct Run<'a> {
    adapter: Adapter,
    rng: Rng,
    delivery: &'static str,
    readers_die: bool,
    reader: Reader<'a>,
    sender: Sender,
    _program: Endpoint,
    console: Service,
    crane: Crane,
    fixture: Fixture,
}

impl Adapter {
    fn write_console(self, fixture: &Fixture, deadline_ms: u64) {
        let name = match self {
            Self::TwoWay => "plc.requests",
            Self::Tunnel => "tunnel.all",
            _ => "video",
        };
        let stream =
            format!("[[peer.send]]\nname = '{name}'\nring = true\ndeadline = '{deadline_ms}ms'\n");
        let peer = peer(CONSOLE, "peer", 1, PATH, &[stream]).replace("connect =", "listen =");
        write_end(fixture, "console.toml", CONSOLE, &peer);
    }

    fn write_crane(self, fixture: &Fixture, deadline_ms: u64, delivery: &str) {
        let keys = format!("deadline = '{deadline_ms}ms'\ndelivery = '{delivery}'");
        crane::write_file(fixture, self, &keys);
    }

    /// What a sender counts as handed over. Only a reader that says what it has read may make that `received`.
    fn handed_over(self, counts: &Messages) -> u64 {
        let [own, other] = match self {
            Self::Ring | Self::Linked => [counts.peer_received, counts.passed_on],
            _ => [counts.passed_on, counts.peer_received],
        };
        assert_eq!(other, 0, "{self:?}: {counts:?}");
        own
    }

    /// What to send, so that the reader gets `index`.
    fn message(self, index: usize) -> Vec<u8> {
        let [high, low] = READER.port().to_be_bytes();
        let ipv4 = [0x45, 0, 0, 36, 0, 0, 0, 0, 64, 17, 0x66, 0x17, 10, 88, 0, 1, 10, 88, 0, 2];
        let header = match self {
            Self::TwoWay => (index as u64 % 3).to_be_bytes().into(),
            Self::Tunnel => [&ipv4[..], &[high, low, high, low, 0, 16, 0, 0]].concat(),
            _ => Vec::new(),
        };
        [&header[..], &index.to_be_bytes()].concat()
    }
}

pub fn status(pid: u32) -> EndpointStatus {
    let own = Target::local().unwrap().into_iter().find(|it| it.pid() == Some(pid));
    match own.unwrap().status(usize::MAX).unwrap().service {
        monitor::Service::Endpoint(endpoint) => *endpoint,
        relay => panic!("{relay:?}"),
    }
}

impl<'a> Run<'a> {
    fn new(adapter: Adapter, seed: u64, built: Option<&'a Built>) -> Self {
        let (fixture, mut rng) = (Fixture::in_memory(), Rng::with_seed(seed));
        let (delivery, readers_die) =
            (if rng.bool() { "ordered" } else { "unordered" }, !seed.is_multiple_of(3));
        adapter.write_console(&fixture, DEADLINE_MS);
        adapter.write_crane(&fixture, DEADLINE_MS, delivery);
        let crane = Crane::start(&fixture, adapter);
        let console = fixture.start("endpoint console.toml");
        let _program = Endpoint::attach(fixture.runtime_directory().join("console.sock")).unwrap();
        let sender = _program.peers()[0].streams()[0].sender().unwrap();
        let mut reader = Reader::new(adapter, fixture.path("crane.sock"), built);
        reader.records.hears_of_all = match adapter {
            Adapter::Linked => [true; 2],
            Adapter::Ring => [true, !readers_die],
            Adapter::Framed => [!readers_die; 2],
            _ => [false; 2],
        };
        if !readers_die {
            reader.start(&crane);
        }
        Self {
            adapter,
            rng,
            delivery,
            readers_die,
            reader,
            sender,
            _program,
            console,
            crane,
            fixture,
        }
    }

    fn send(&mut self, count: usize) {
        for _ in 0..count {
            let sent = self.sender.send(&self.adapter.message(self.reader.sent.len())).unwrap();
            self.reader.sent.push((sent.epoch, sent.seq));
        }
    }

    fn step(&mut self) {
        let count = self.rng.usize(1..40);
        self.send(count);
        match self.rng.u8(..12) {
            0 | 1 if self.readers_die => self.reader.die(),
            2 => self.crane.reload(&self.fixture),
            3..8 => self.reader.start(&self.crane),
            _ => {}
        }
        self.reader.stall_and_read(&mut self.rng);
    }

    /// So that every epoch shows something.
    fn get_one_through(&mut self, epoch: Epoch) {
        self.reader.start(&self.crane);
        eventually("a message is read", || {
            self.reader.read(usize::MAX);
            let has_none = self.reader.records.of(epoch).taken.is_empty();
            self.send(has_none.into());
            !has_none
        });
    }

    /// What the console counts in all epochs, once it has settled each message.
    fn outcomes_at_sender(&self) -> [u64; 3] {
        let mut outcomes = [0; 3];
        eventually("the sender settles each message", || {
            let counts = status(self.console.pid()).messages;
            outcomes = [self.adapter.handed_over(&counts), counts.peer_lost, counts.unconfirmed];
            outcomes.iter().sum::<u64>() == counts.sent
                && counts.sent + counts.refused == self.reader.sent.len() as u64
        });
        outcomes
    }

    /// A reload at one end ends it, either with messages on their way or once all are settled.
    fn play_epoch(
        &mut self,
        deadline_ms: u64,
        (ends_at_crane, is_calm): (bool, bool),
        ends_with_reader: bool,
    ) -> Epoch {
        let epoch = self.sender.wait_for_epoch(TIMEOUT).unwrap();
        let before = self.outcomes_at_sender();
        (0..self.rng.u8(4..12)).for_each(|_| self.step());
        self.get_one_through(epoch);
        (0..self.rng.u8(4..12)).for_each(|_| self.step());
        self.send(20);
        if ends_with_reader {
            self.reader.start(&self.crane);
            eventually("the reader has the epoch", || {
                self.reader.read(30);
                self.reader.epoch == Some(epoch)
            });
        }
        if is_calm {
            assert_eq!(self.outcomes_at_sender()[2], before[2]);
        }
        if ends_at_crane {
            self.adapter.write_crane(&self.fixture, deadline_ms, self.delivery);
            self.crane.reload(&self.fixture);
        } else {
            self.adapter.write_console(&self.fixture, deadline_ms);
            self.console.reload().unwrap();
        }
        self.reader.stall_and_read(&mut self.rng);
        eventually("the next begins", || self.sender.wait_for_epoch(TIMEOUT).unwrap() != epoch);
        let after = self.outcomes_at_sender();
        self.reader.records.of(epoch).at_sender = std::array::from_fn(|it| after[it] - before[it]);
        epoch
    }
}

/// Lines and counts may be on their way.
#[track_caller]
fn until_agreed<T>(mut verdict: impl FnMut() -> Result<T, String>) -> T {
    let give_up = Instant::now() + TIMEOUT;
    loop {
        match verdict() {
            Ok(it) => return it,
            Err(words) => assert!(Instant::now() < give_up, "{words}"),
        }
        thread::sleep(Duration::from_millis(50));
    }
}

fn play(adapter: Adapter, seed: u64, built: Option<&Built>) {
    println!("{adapter:?}, seed {seed}");
    let mut run = Run::new(adapter, seed, built);
    let mut endings = [(true, true), (true, false), (false, true), (false, false)];
    run.rng.shuffle(&mut endings);
    for (deadline_ms, ending) in (DEADLINE_MS + 1..).zip(endings) {
        run.play_epoch(deadline_ms, ending, false);
    }
    // A program on a ring hears nothing of an epoch that ended before it attached. Here one stays to the end, so it
    // and its predecessors must have heard of every number.
    let whole = (adapter == Adapter::Ring && run.readers_die)
        .then(|| run.play_epoch(DEADLINE_MS + 5, endings[0], true));

    // No line or count that comes after they agree may spoil that.
    let Run { mut reader, crane, fixture, .. } = run;
    reader.start(&crane);
    reader.read(usize::MAX);
    until_agreed(|| {
        reader.read(usize::MAX);
        let counts = status(crane.pid()).messages;
        reader.records.counted =
            [counts.lost + counts.undelivered + counts.unreachable, counts.late];
        crane::read_log(&fixture, &mut reader.records);
        let lacks_end = |it: &judge::OfEpoch| {
            it.told.end.is_none() && (reader.records.hears_of_all[1] || whole == Some(it.epoch))
        };
        reader.records.judge().and_then(|()| {
            let is_told = !reader.records.epochs.iter().any(lacks_end);
            is_told.then_some(()).ok_or("the reader lacks an epoch's end".into())
        })
    });
    crane.stop();
    reader.read(usize::MAX);
    crane::read_log(&fixture, &mut reader.records);
    assert_eq!(reader.records.judge(), Ok(()), "{adapter:?}, seed {seed}");
}

/// `HAWSER_FIRST_SEED` chooses others, to look for more faults.
fn seeds() -> std::ops::Range<u64> {
    let first = std::env::var("HAWSER_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    first..first + 4
}

fn all_agree_through(binding: Binding) {
    // This comes before the test has a network of its own, since cargo may have to fetch.
    let built = Built::new(binding);
    let Some(()) = on_own_host() else { return };
    hawser_testkit::outlast_boot();
    seeds().for_each(|seed| play(Adapter::Ring, seed, Some(&built)));
}

fn all_agree(adapter: Adapter) {
    let Some(()) = on_own_host() else { return };
    if adapter == Adapter::Tunnel && !is_permitted(shell("ip tuntap add trial mode tun")) {
        return;
    }
    hawser_testkit::outlast_boot();
    seeds().for_each(|seed| play(adapter, seed, None));
}

#[test]
fn every_record_agrees_at_a_bare_gateway() {
    all_agree(Adapter::Bare);
}

#[test]
fn every_record_agrees_at_a_framed_gateway() {
    all_agree(Adapter::Framed);
}

#[test]
fn every_record_agrees_at_a_two_way_server() {
    all_agree(Adapter::TwoWay);
}

#[test]
fn every_record_agrees_in_a_tunnel() {
    all_agree(Adapter::Tunnel);
}

#[test]
fn every_record_agrees_on_a_ring() {
    all_agree(Adapter::Ring);
}

#[test]
fn every_record_agrees_in_the_linked_library() {
    all_agree(Adapter::Linked);
}

#[test]
fn every_record_agrees_in_a_c_program() {
    all_agree_through(Binding::C);
}

#[test]
fn every_record_agrees_in_a_python_program() {
    all_agree_through(Binding::Python);
}

#[test]
fn every_record_agrees_in_a_pipeline() {
    all_agree_through(Binding::GStreamer { sync: false });
}

#[test]
fn every_record_agrees_in_a_pipeline_that_reads_ahead() {
    all_agree_through(Binding::GStreamer { sync: true });
}

#[test]
fn the_next_queue_gets_what_a_reloaded_stream_has_left() {
    let Some(()) = on_own_host() else { return };
    hawser_testkit::outlast_boot();
    let mut run = Run::new(Adapter::Linked, 0, None);
    let epoch = run.sender.wait_for_epoch(TIMEOUT).unwrap();
    run.get_one_through(epoch);
    run.reader.die();
    run.send(20);
    run.adapter.write_crane(&run.fixture, DEADLINE_MS + 1, run.delivery);
    run.crane.reload(&run.fixture);

    let Crane::Linked { endpoint, .. } = &run.crane else { unreachable!() };
    let (mut events, mut has_ended) = (endpoint.events().unwrap(), false);
    loop {
        match events.recv_timeout(TIMEOUT).unwrap().1 {
            Event::EpochEnded { epoch: ended, .. } => has_ended |= ended == epoch,
            Event::NewEpoch(_) => break,
            _ => {}
        }
    }
    assert!(has_ended, "the epoch had no end");
}
