//! The process that emulates one hop of every path, for the streams that have an end on its host.
//!
//! The lab controls it with lines of JSON: a [`Setup`], which is answered with the ports, and then
//! [`ProxyCommand`]s.

mod hop;

use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::process::ChildStdout;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result};
use hawser_io::{Inbox, Poller, Tempo, now};
use serde::{Deserialize, Serialize};

use self::hop::{Departures, EmulatedHop};
use super::Settings;
use super::cluster::probe::STALL;
use super::layout::Layout;
use super::plan::Plan;
use super::run_state::{self, RunState};
use crate::json_lines;
use crate::process::Process;
use hawser_sim::histogram::{Histogram, slot};
use hawser_sim::link::{Bottlenecks, Wire};
use hawser_sim::scenario::{End, Hop, Scenario};
use hawser_sim::time::Nanos;

/// A thread serves its hops at most this often, so that it works in batches. Datagrams leave up to
/// this much late, and never early.
const SLOT: Nanos = 250_000;
/// The same for a busy thread. Otherwise the proxies use more CPU than the processes under test.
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
    /// The number of threads.
    pub threads: usize,
}

impl Setup {
    /// For the streams whose end beside `hop` is at `layout`.
    pub fn new(plan: &Plan, layout: &Layout, settings: &Settings, hop: Hop) -> Self {
        let streams = layout.streams(if hop == Hop::Near { End::Sender } else { End::Receiver });
        Self {
            scenario: plan.scenario.clone(),
            hop,
            threads: settings.threads(plan.work(streams.clone())).get(),
            streams,
            home: layout.home,
            pools: layout.pools.clone(),
            first_port: layout.proxy_port,
        }
    }
}

/// What the lab tells a running proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum ProxyCommand {
    /// The scenario's clock starts at this time on the host's.
    Start(Nanos),
    /// The real network takes this long to reach each relay, by path, so the hop takes that much less.
    Discount(Vec<Vec<Nanos>>),
    /// Stop, and answer with the [`ProxyStats`].
    Finish,
}

/// What the proxies carried, and how accurately.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProxyStats {
    /// What the hops were offered.
    pub wire: Wire,
    /// How long after their time datagrams left.
    pub lateness: Histogram<4>,
    /// The greatest lateness in each second in which it was over [`STALL`].
    pub stalls: BTreeMap<u64, Nanos>,
    /// Datagrams that the kernel dropped, at a full socket or on their way out.
    pub drops: u64,
    /// The datagrams that the near hops took to each relay, by path.
    pub relayed: Vec<Vec<u64>>,
}

impl ProxyStats {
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
        let ports = json_lines::read(&mut answers).context("the proxy did not start")?;
        Ok(Self { process, answers, first_stream: setup.streams.start, ports })
    }

    /// Where the end of `stream` reaches one relay through this proxy.
    pub fn address(&self, stream: usize, path: usize, relay: usize) -> SocketAddr {
        (hop::alias(relay), self.ports[stream - self.first_stream][path]).into()
    }

    /// Stops it.
    pub fn finish(&mut self) -> Result<ProxyStats> {
        self.process.tell(&ProxyCommand::Finish)?;
        json_lines::read(&mut self.answers).context("the proxy did not report")
    }
}

/// Runs the proxy process, with commands on standard input and replies on standard output.
pub fn serve() -> Result<()> {
    hawser_io::raise_file_limit()?;
    let mut commands = io::stdin().lock();
    let setup: Setup = json_lines::read(&mut commands)?;
    setup.scenario.check()?;
    let zeros = |pool: &Vec<_>| pool.iter().map(|_| AtomicU64::new(0)).collect::<Vec<_>>();
    let discounts: Vec<_> = setup.pools.iter().map(zeros).collect();
    let (mut hops, mut port) = (Vec::new(), setup.first_port);
    let mut bottlenecks = Bottlenecks::default();
    for stream in setup.streams.clone() {
        let open = |(path, discounts)| {
            let (wanted, discounts) = (port.unwrap_or(0), Vec::as_slice(discounts));
            let hop = EmulatedHop::open(&setup, stream, path, wanted, discounts, &mut bottlenecks);
            port = port.map(|port| port + 1);
            hop
        };
        hops.push(discounts.iter().enumerate().map(open).collect::<Result<Vec<_>>>()?);
    }
    let ports =
        |hops: &Vec<EmulatedHop<'_>>| hops.iter().map(EmulatedHop::port).collect::<Vec<_>>();
    json_lines::write(io::stdout(), &hops.iter().map(ports).collect::<Vec<_>>())?;

    let (run_state, end) = (&RunState::default(), setup.scenario.end());
    let thread_stats = thread::scope(|scope| {
        let stop_guard = run_state.stop_guard();
        // A thread takes whole streams, so that a cut path leaves none of them idle.
        let groups = run_state::round_robin(hops, setup.threads).into_iter();
        let groups = groups.map(|streams| streams.into_iter().flatten().collect());
        let threads: Vec<_> =
            groups.map(|l| scope.spawn(move || carry(l, run_state, end))).collect();
        loop {
            match json_lines::read(&mut commands)? {
                ProxyCommand::Start(origin) => drop(run_state.origin.set(origin)),
                ProxyCommand::Discount(new) => {
                    let pairs = discounts.iter().flatten().zip(new.into_iter().flatten());
                    pairs.for_each(|(discount, new)| discount.store(new, Relaxed));
                }
                ProxyCommand::Finish => break,
            }
        }
        drop(stop_guard);
        run_state::join(threads)
    })?;
    let mut total = ProxyStats::default();
    thread_stats.iter().for_each(|proxy_stats| total.merge(proxy_stats));
    json_lines::write(io::stdout(), &total)
}

/// One thread's loop. It never waits on a socket. The kernel timestamps each datagram, so it only
/// has to be read before it is due, and a sender never pays the cost of waking the proxy.
fn carry(mut hops: Vec<EmulatedHop<'_>>, run_state: &RunState, end: Nanos) -> Result<ProxyStats> {
    let (mut timer, mut inbox) = (Poller::new()?, Inbox::new()?);
    let (mut departures, mut proxy_stats) = (Departures::default(), ProxyStats::default());
    let mut wakeups: Vec<_> = hops.iter().map(EmulatedHop::next_wakeup).collect();
    let (mut started, mut tempo) = (false, Tempo::new(SLOT..=BUSY_SLOT));
    while !run_state.is_over() {
        if let Some(&origin) = run_state.origin.get().filter(|_| !started) {
            hops.iter_mut().for_each(|hop| hop.start(origin..origin + end));
            started = true;
        }
        let began = now();
        let mut time = began;
        for (hop, wakeup) in hops.iter_mut().zip(&mut wakeups) {
            if *wakeup <= time {
                time = hop.work(time, &mut inbox, &mut departures, &mut proxy_stats)?;
                *wakeup = hop.next_wakeup();
            }
        }
        let earliest = wakeups.iter().copied().min().unwrap_or(0);
        tempo.worked(time - began);
        timer.wait(Some(earliest.max(began + tempo.turn())))?;
    }
    hops.iter().for_each(|hop| hop.add_to(&mut proxy_stats.wire));
    Ok(proxy_stats)
}
