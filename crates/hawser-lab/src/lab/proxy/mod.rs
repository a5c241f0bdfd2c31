//! The process that emulates one hop of every path, for the streams that have an end on its host.
//!
//! The lab speaks to it in lines of JSON: a [`Setup`], answered by the ports, and then [`Order`]s.

mod lane;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::process::ChildStdout;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result};
use hawser_io::{Inbox, Poller, Tempo, now};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::lane::{Departures, Lane};
use super::Settings;
use super::cluster::probe::STALL;
use super::plan::Plan;
use super::process::Process;
use super::site::Site;
use super::stage::{self, Stage};
use hawser_sim::histogram::{Histogram, slot};
use hawser_sim::link::{Bottlenecks, Wire};
use hawser_sim::scenario::{End, Hop, Scenario};
use hawser_sim::time::Nanos;

/// A thread goes round its lanes at most this often, so that it works in batches. Datagrams leave
/// up to this much late, and never early.
const SLOT: Nanos = 250_000;
/// The same for a busy thread. Otherwise the proxies cost more than all that they are there to test.
const BUSY_SLOT: Nanos = 750_000;

/// What a proxy is to emulate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Setup {
    /// What the hops do.
    pub scenario: Scenario,
    /// Which of them.
    pub hop: Hop,
    /// For which streams.
    pub streams: Range<usize>,
    /// The address that their ends send from.
    pub home: Ipv4Addr,
    /// Where the relays are, by path.
    pub pools: Vec<Vec<SocketAddr>>,
    /// The first of its ports; with none, it takes any.
    pub first_port: Option<u16>,
    /// How many threads share the lanes.
    pub threads: usize,
}

impl Setup {
    /// For the streams whose end beside `hop` is at `site`.
    pub fn new(plan: &Plan, site: &Site, settings: &Settings, hop: Hop) -> Self {
        let streams = site.streams(if hop == Hop::Near { End::Sender } else { End::Receiver });
        Self {
            scenario: plan.scenario.clone(),
            hop,
            threads: settings.threads(plan.work(streams.clone())).get(),
            streams,
            home: site.home,
            pools: site.pools.clone(),
            first_port: site.proxy_port,
        }
    }
}

/// What the lab tells a running proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// The scenario's clock starts at this time on the host's.
    Start(Nanos),
    /// The real network takes this long to reach each relay, by path, so the hop takes that much less.
    Discount(Vec<Vec<Nanos>>),
    /// Stop, and answer with the [`Tally`].
    Finish,
}

/// What proxies carried, and how faithfully.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// What the hops were offered.
    pub wire: Wire,
    /// How long after their time datagrams left.
    pub lateness: Histogram<4>,
    /// The latest that any left, by the second, for the seconds in which that was a [`STALL`].
    pub stalls: BTreeMap<u64, Nanos>,
    /// Datagrams that the kernel dropped, at a full socket or on their way out.
    pub drops: u64,
    /// The datagrams that the near hops took to each relay, by path.
    pub relayed: Vec<Vec<u64>>,
}

impl Tally {
    /// Counts a datagram that left `late`, in this second of the scenario.
    fn left(&mut self, second: u64, late: Nanos) {
        self.lateness.record(late);
        self.stalled(second, late);
    }

    fn stalled(&mut self, second: u64, late: Nanos) {
        if late > STALL {
            let latest = self.stalls.entry(second).or_default();
            *latest = late.max(*latest);
        }
    }

    /// Adds another thread's or another proxy's.
    pub fn merge(&mut self, other: &Self) {
        self.wire.merge(&other.wire);
        self.lateness.merge(&other.lateness);
        other.stalls.iter().for_each(|(&second, &late)| self.stalled(second, late));
        self.drops += other.drops;
        for (path, pool) in other.relayed.iter().enumerate() {
            for (relay, count) in pool.iter().enumerate() {
                *slot(slot(&mut self.relayed, path), relay) += count;
            }
        }
    }
}

/// A proxy, as the lab holds it.
pub struct Proxy {
    /// Its process.
    pub process: Process,
    answers: BufReader<ChildStdout>,
    first_stream: usize,
    /// By stream and path.
    ports: Vec<Vec<u16>>,
}

impl Proxy {
    /// Starts one, and waits until its sockets are open.
    pub fn start(program: &Path, setup: &Setup) -> Result<Self> {
        let mut process = Process::proxy(program);
        let mut answers = process.start()?;
        process.tell(setup)?;
        let ports = read(&mut answers).context("the proxy did not start")?;
        Ok(Self { process, answers, first_stream: setup.streams.start, ports })
    }

    /// Where the end of `stream` reaches one relay through this proxy.
    pub fn address(&self, stream: usize, path: usize, relay: usize) -> SocketAddr {
        (lane::alias(relay), self.ports[stream - self.first_stream][path]).into()
    }

    /// Stops it.
    pub fn finish(&mut self) -> Result<Tally> {
        self.process.tell(&Order::Finish)?;
        read(&mut self.answers).context("the proxy did not report")
    }
}

/// Is the proxy process, on standard input and output.
pub fn serve() -> Result<()> {
    hawser_io::raise_file_limit()?;
    let mut orders = io::stdin().lock();
    let setup: Setup = read(&mut orders)?;
    setup.scenario.check()?;
    let zeros = |pool: &Vec<_>| pool.iter().map(|_| AtomicU64::new(0)).collect::<Vec<_>>();
    let discounts: Vec<_> = setup.pools.iter().map(zeros).collect();
    let (mut lanes, mut port) = (Vec::new(), setup.first_port);
    let mut bottlenecks = Bottlenecks::default();
    for stream in setup.streams.clone() {
        let open = |(path, discounts)| {
            let (wanted, discounts) = (port.unwrap_or(0), Vec::as_slice(discounts));
            let lane = Lane::open(&setup, stream, path, wanted, discounts, &mut bottlenecks);
            port = port.map(|port| port + 1);
            lane
        };
        lanes.push(discounts.iter().enumerate().map(open).collect::<Result<Vec<_>>>()?);
    }
    let ports = |lanes: &Vec<Lane<'_>>| lanes.iter().map(Lane::port).collect::<Vec<_>>();
    answer(&lanes.iter().map(ports).collect::<Vec<_>>())?;

    let (stage, end) = (&Stage::default(), setup.scenario.end());
    let tallies = thread::scope(|scope| {
        let curtain = stage.curtain();
        // A thread takes whole streams, so that a cut path leaves none of them idle.
        let hands = stage::deal(lanes, setup.threads).into_iter();
        let hands = hands.map(|streams| streams.into_iter().flatten().collect());
        let threads: Vec<_> = hands.map(|l| scope.spawn(move || carry(l, stage, end))).collect();
        loop {
            match read(&mut orders)? {
                Order::Start(origin) => drop(stage.origin.set(origin)),
                Order::Discount(new) => {
                    let pairs = discounts.iter().flatten().zip(new.into_iter().flatten());
                    pairs.for_each(|(discount, new)| discount.store(new, Relaxed));
                }
                Order::Finish => break,
            }
        }
        drop(curtain);
        stage::join(threads)
    })?;
    let mut total = Tally::default();
    tallies.iter().for_each(|tally| total.merge(tally));
    answer(&total)
}

/// One thread's work. It never waits on a socket: the kernel dates each datagram, so it is soon
/// enough to read one before it is due, and nobody who sends to a proxy pays for waking it.
fn carry(mut lanes: Vec<Lane<'_>>, stage: &Stage, end: Nanos) -> Result<Tally> {
    let (mut timer, mut inbox) = (Poller::new()?, Inbox::new()?);
    let (mut departures, mut tally) = (Departures::default(), Tally::default());
    let mut wakeups: Vec<_> = lanes.iter().map(Lane::next_wakeup).collect();
    let (mut started, mut tempo) = (false, Tempo::new(SLOT..=BUSY_SLOT));
    while !stage.is_over() {
        if let Some(&origin) = stage.origin.get().filter(|_| !started) {
            lanes.iter_mut().for_each(|lane| lane.start(origin..origin + end));
            started = true;
        }
        let began = now();
        let mut time = began;
        for (lane, wakeup) in lanes.iter_mut().zip(&mut wakeups) {
            if *wakeup <= time {
                time = lane.work(time, &mut inbox, &mut departures, &mut tally)?;
                *wakeup = lane.next_wakeup();
            }
        }
        let earliest = wakeups.iter().copied().min().unwrap_or(0);
        tempo.worked(time - began);
        timer.wait(Some(earliest.max(began + tempo.turn())))?;
    }
    lanes.iter().for_each(|lane| lane.add_to(&mut tally.wire));
    Ok(tally)
}

fn read<T: DeserializeOwned>(input: &mut impl BufRead) -> Result<T> {
    let line = input.lines().next().context("the pipe was closed")??;
    Ok(serde_json::from_str(&line)?)
}

fn answer(what: &impl Serialize) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(what)?)?)
}
