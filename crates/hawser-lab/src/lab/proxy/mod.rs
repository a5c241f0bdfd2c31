//! The process that emulates one hop of every path, for the streams that have an end on its host.
//! When the lab spans machines, one more stands in front of each host's relays.
//!
//! The lab controls it with lines of JSON: a [`Setup`], which is answered with the place of every
//! hop, and then [`ProxyCommand`]s.

mod hop;
mod port;
mod relay_side;
mod router;
mod stats;
mod tempo;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::ChildStdout;
use std::thread;

use anyhow::{Context, Result};
use hawser_io::{Inbox, Poller, now};
use serde::{Deserialize, Serialize};

use self::hop::EmulatedHop;
pub use self::port::Aliases;
use self::relay_side::RelaySide;
use self::router::{MOST_HOPS, Router};
use self::stats::Meter;
pub use self::stats::ProxyStats;
use self::tempo::Tempo;
use super::cluster::tunnel::Tunnels;
use super::layout::Layout;
use super::namespaces;
use super::run_state::{self, RunState};
use crate::json_lines;
use crate::process::Process;
use hawser_sim::link::Bottlenecks;
use hawser_sim::scenario::{Hop, Scenario};
use hawser_sim::time::Nanos;

/// A thread takes a turn at most this often, so that it works in batches. Datagrams leave up to
/// this much late, and never early.
const SLOT: Nanos = 250_000;
/// The same when the lab spans machines. There a proxy shares few cores with every other role.
const CLUSTER_SLOT: Nanos = 1_000_000;
/// The same for a busy thread. Otherwise the proxies use more CPU than the processes under test.
const BUSY_SLOT: Nanos = 1_250_000;

/// What a proxy is to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Setup {
    /// What the hops do.
    pub scenario: Scenario,
    /// The address that the ends send from.
    pub home: Ipv4Addr,
    /// The addresses that it may give to emulated hosts.
    pub aliases: Aliases,
    /// How it reaches other hosts, if it has to.
    pub tunnels: Option<Tunnels>,
    /// Whether the lab has other hosts.
    pub spans_machines: bool,
    /// The most threads.
    pub threads: usize,
    /// Which part of the network it is.
    pub task: Task,
}

/// The two kinds of proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum Task {
    /// It emulates hops.
    Hops(Hops),
    /// It joins the relays at these addresses to one tunnel each.
    Relays(Vec<SocketAddr>),
}

/// The hops that a proxy emulates.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hops {
    /// Which hop of every path.
    pub hop: Hop,
    /// The main streams of each process at that hop's end.
    pub processes: Vec<Vec<usize>>,
    /// Where the relays or their tunnels are, by path.
    pub pools: Vec<Vec<SocketAddr>>,
}

/// What the lab tells a running proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum ProxyCommand {
    /// The scenario's clock starts at this time on the host's.
    Start(Nanos),
    /// Stop, and answer with the [`ProxyStats`].
    Finish,
}

/// One stream's use of a path, in one of [`Hops::processes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct User {
    process: usize,
    stream: usize,
    path: usize,
}

/// Where a hop is: its router's port, and its index in that router.
type Place = (u16, usize);

/// A proxy, as the lab holds it.
pub struct Proxy {
    /// Its process.
    pub process: Process,
    answers: BufReader<ChildStdout>,
    aliases: Aliases,
    places: BTreeMap<User, Place>,
}

impl Proxy {
    /// Starts one, and waits until its sockets are open.
    pub fn start(program: &Path, setup: &Setup) -> Result<Self> {
        let mut process = Process::proxy(program);
        let mut answers = process.start()?;
        process.tell(setup)?;
        let places: Vec<_> = json_lines::read(&mut answers).context("the proxy did not start")?;
        Ok(Self { process, answers, aliases: setup.aliases, places: places.into_iter().collect() })
    }

    /// Stops it.
    pub fn finish(&mut self) -> Result<ProxyStats> {
        self.process.tell(&ProxyCommand::Finish)?;
        json_lines::read(&mut self.answers).context("the proxy did not report")
    }
}

/// How an end reaches the relays.
#[derive(Clone, Copy)]
pub enum Way<'a> {
    /// A proxy emulates its hops.
    Through(&'a Proxy),
    /// It sends straight to the relays of this layout. Those that listen on all addresses are called at an alias, which
    /// is each stream's own unless this hop is shared.
    Direct(&'a Scenario, &'a Layout, Hop),
}

impl Way<'_> {
    /// Where `stream`, in that one of [`Hops::processes`], reaches one relay.
    pub fn address(self, process: usize, stream: usize, path: usize, relay: usize) -> SocketAddr {
        match self {
            Self::Direct(scenario, layout, hop) => {
                let mut address = layout.pools[path][relay];
                if address.ip().is_unspecified() {
                    let own = if scenario.paths[path].is_shared(hop) { 0 } else { stream as u32 };
                    address.set_ip(namespaces::aliases(layout.home, hop).address(1 + own).into());
                }
                address
            }
            Self::Through(proxy) => {
                let (port, hop) = proxy.places[&User { process, stream, path }];
                (proxy.aliases.address(router::alias(hop, relay as u16)), port).into()
            }
        }
    }
}

/// Something that moves datagrams, on a proxy's thread.
trait Carrier: Send {
    /// Says when the scenario's clock starts.
    fn start(&mut self, _origin: Nanos) {}

    /// Does what is due by `now`, and returns when it next has work.
    fn turn(&mut self, now: Nanos, inbox: &mut Inbox, meter: &mut Meter) -> Result<Nanos>;

    /// Adds what it has counted by itself.
    fn add_to(&self, stats: &mut ProxyStats);
}

/// Runs the proxy process, with commands on standard input and replies on standard output.
pub fn serve() -> Result<()> {
    let mut commands = io::stdin().lock();
    let setup: Setup = json_lines::read(&mut commands)?;
    setup.scenario.check()?;
    let mut places = Vec::new();
    match &setup.task {
        Task::Hops(hops) => {
            let routers = routers(&setup, hops, &mut places)?;
            run(&setup, routers, &places, commands)
        }
        Task::Relays(relays) => {
            let tunnels = setup.tunnels.as_ref().context("relays on one machine need no proxy")?;
            let open =
                |(index, &relay)| RelaySide::open(relay, setup.aliases, tunnels.open(index)?);
            let sides = relays.iter().enumerate().map(open).collect::<Result<_>>()?;
            run(&setup, sides, &places, commands)
        }
    }
}

/// Makes the hops, shares them among at least one router for each thread, and notes their `places`.
fn routers<'a>(
    common: &Setup,
    setup: &'a Hops,
    places: &mut Vec<(User, Place)>,
) -> Result<Vec<Router<'a>>> {
    let (scenario, paths) = (&common.scenario, 0..common.scenario.paths.len());
    let (shared, own): (Vec<_>, Vec<_>) =
        paths.partition(|&path| scenario.paths[path].is_shared(setup.hop));
    // A thread takes whole streams, so that a cut path leaves none of them idle.
    let mut shares = Vec::new();
    for (process, streams) in setup.processes.iter().enumerate() {
        shares.extend(shared.chunks(1).map(|path| (process, &streams[..], path)));
        let alone = streams.chunks(1).filter(|_| !own.is_empty());
        shares.extend(alone.map(|stream| (process, stream, &own[..])));
    }

    let (mut routers, mut bottlenecks) = (Vec::new(), Bottlenecks::default());
    let count = common.threads.max(shares.len().div_ceil(MOST_HOPS / scenario.paths.len()));
    for shares in run_state::round_robin(shares, count) {
        let (mut hops, mut users) = (Vec::new(), Vec::new());
        for (process, streams, paths) in shares {
            for &path in paths {
                let user = |&stream| (User { process, stream, path }, hops.len());
                users.extend(streams.iter().map(user));
                hops.push(EmulatedHop::new(scenario, streams, path, setup.hop, &mut bottlenecks));
            }
        }
        let router = Router::open(common, setup, routers.len(), hops)?;
        places.extend(users.into_iter().map(|(user, hop)| (user, (router.port(), hop))));
        routers.push(router);
    }
    Ok(routers)
}

/// Answers the lab with `places`, and runs the carriers until it says to finish.
fn run(
    setup: &Setup,
    carriers: Vec<impl Carrier>,
    places: &[(User, Place)],
    mut commands: impl BufRead,
) -> Result<()> {
    json_lines::write(io::stdout(), &places)?;
    let run_state = &RunState::default();
    let thread_stats = thread::scope(|scope| {
        let stop_guard = run_state.stop_guard();
        let groups = run_state::round_robin(carriers, setup.threads).into_iter();
        let threads: Vec<_> =
            groups.map(|group| scope.spawn(move || carry(group, setup, run_state))).collect();
        while let ProxyCommand::Start(origin) = json_lines::read(&mut commands)? {
            run_state.origin.get_or_init(|| origin);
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
fn carry(
    mut carriers: Vec<impl Carrier>,
    setup: &Setup,
    run_state: &RunState,
) -> Result<ProxyStats> {
    let slot = if setup.spans_machines { CLUSTER_SLOT } else { SLOT };
    let (mut timer, mut inbox) = (Poller::new()?, Inbox::new()?);
    let (mut meter, mut tempo) = (Meter::default(), Tempo::new(slot..=BUSY_SLOT));
    while !run_state.is_over() {
        if let Some(&origin) = run_state.origin.get().filter(|_| meter.period.is_empty()) {
            carriers.iter_mut().for_each(|carrier| carrier.start(origin));
            meter.period = origin..origin + setup.scenario.end();
        }
        let (began, mut next) = (now(), Nanos::MAX);
        for carrier in &mut carriers {
            next = next.min(carrier.turn(began, &mut inbox, &mut meter)?);
        }
        tempo.worked(now() - began);
        timer.wait(Some(next.max(began + tempo.turn())))?;
    }
    carriers.iter().for_each(|carrier| carrier.add_to(&mut meter.stats));
    Ok(meter.stats)
}
