//! `hawser lab`: plays a scenario on real processes, on one machine or on many.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, ensure};
use hawser_daemon::{commands, outln};
use hawser_lab::lab::{
    self, BareLoad, CentreRestart, Cluster, Handover, Placement, Plan, Progress, Record, Resize,
    Settings, Summary,
};
use hawser_sim::time::SECOND;
use indicatif::ProgressBar;

use super::{network, page, play, print};

/// A host's first port, unless its address gives one.
const FIRST_PORT: u16 = 8000;

/// Play a scenario on real processes and sockets, and check the result
///
/// It starts senders, relays, receivers and the proxies that emulate the paths, and leaves none of
/// them behind. The exit code is zero only if the run passes.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    /// The scenario file
    #[arg(required = true)]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    page: page::Args,
}

#[derive(clap::Subcommand)]
enum Part {
    Network(network::Args),
    Host(Box<Host>),
    Bare(Bare),
    /// Merge the records of a lab's hosts into one verdict
    Merge {
        /// Folders that hold the records, at any depth
        #[arg(required = true, value_name = "DIR")]
        folders: Vec<PathBuf>,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        page: page::Args,
    },
    #[command(hide = true)]
    Proxy,
    #[command(hide = true)]
    Inside {
        folder: PathBuf,
        #[command(subcommand)]
        service: commands::Command,
    },
    #[command(hide = true)]
    Guard {
        #[arg(long)]
        parent: u32,
        #[arg(long)]
        clock_ahead_s: Option<u64>,
        program: PathBuf,
        arguments: Vec<String>,
    },
}

/// Play one host's part of a lab that spans machines, and write its record
///
/// Give every host the same command line but for --host. A HOST is a name or an IPv4 address, with
/// its first port after a colon if that is not 8000. Each list shares its work out in even blocks,
/// and a host may be in several lists, or several times in one.
#[derive(clap::Args)]
struct Host {
    /// The scenario file
    scenario: PathBuf,
    /// This host, which plays every role that the lists give it
    #[arg(long, value_parser = host)]
    host: lab::Host,
    /// The hosts of the consoles and senders: the first centre's, then the second's, and so on
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    centre_hosts: Vec<lab::Host>,
    /// The hosts of the relays
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    relay_hosts: Vec<lab::Host>,
    /// The hosts of the receivers and cranes
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    crane_hosts: Vec<lab::Host>,
    /// You will destroy this host at about this time of the run. It may have relays, and be the first
    /// centre host
    #[arg(long, value_name = "HOST@SECONDS", value_delimiter = ',', value_parser = loss)]
    lose: Vec<(lab::Host, f64)>,
    /// The host of the spares of a centre host that is lost
    #[arg(long, value_name = "HOST", value_parser = host)]
    spare_host: Option<lab::Host>,
    /// When the traffic starts, in seconds since 1970; leave time for every stream to come up
    #[arg(long, value_name = "TIME")]
    start: u64,
    /// The folder to write the record into
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    /// Put at most this many bytes in a bundle [default: what the route's MTU allows]
    #[arg(long, value_name = "N")]
    bundle_bytes: Option<u16>,
    #[command(flatten)]
    options: Options,
}

/// Measure the network between a lab's hosts, with no transport on it
///
/// Give every host the same command line but for --host. Each sends bundles as a lab does, and
/// prints one line on those that it received. The delays are one way, above each pair's quickest.
#[derive(clap::Args)]
struct Bare {
    /// This host
    #[arg(long, value_parser = host)]
    host: lab::Host,
    /// All of them
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    hosts: Vec<lab::Host>,
    /// When the measurement starts, in seconds since 1970
    #[arg(long, value_name = "TIME")]
    start: u64,
    /// How long it lasts
    #[arg(long, value_name = "N", default_value_t = 10.0)]
    seconds: f64,
    /// What each host sends in all; a crane's paths carry about 46
    #[arg(long, value_name = "N")]
    mbit: f64,
    /// Send to this many of the hosts that follow in the list [default: to all the others]
    #[arg(long, value_name = "N")]
    peers: Option<usize>,
    /// Put this many bytes in a bundle [default: what the route's MTU allows]
    #[arg(long, value_name = "N")]
    bundle_bytes: Option<u16>,
    /// Record the stalls of this machine and of the links to it that are longer than this; needs root
    #[arg(long, value_name = "MS", value_parser = stall_ms)]
    stall_ms: Option<f64>,
    /// Print the result as one JSON object, with each link's stalls
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[group(skip)]
struct Options {
    #[command(flatten)]
    play: play::Args,
    /// Give every main stream full messages of this size
    #[arg(long, value_name = "N")]
    bytes: Option<usize>,
    /// Give every main stream this many messages a second
    #[arg(long, value_name = "N")]
    pps: Option<f64>,
    /// Give every path a pool of this many relays
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// Give every shared hop this MTU, such as 9000 for jumbo frames
    // With jumbo frames, a run took 2% less processor time. It is off by default, because few
    // networks carry them from end to end. Turn it on to size hosts on one that does. See
    // journal/decisions/endpoint-speed.md.
    #[arg(long, value_name = "N")]
    shared_mtu: Option<u16>,
    /// Cut the streams and every pool into this many blocks, each with only its own relays
    #[arg(long, value_name = "N", default_value_t = 1)]
    cells: usize,
    /// Put this many consecutive connections in each group, which chooses its relays together
    /// [default: 32 with a shared hop; else 1]
    #[arg(long, value_name = "N")]
    group_size: Option<u32>,
    /// Share the streams among this many control centres
    #[arg(long, value_name = "N", default_value_t = 1)]
    centres: usize,
    /// Kill all the senders of this centre together, and start them afresh
    #[arg(long, value_name = "K", requires = "restart_at")]
    restart_centre: Option<usize>,
    /// When to kill them
    #[arg(long, value_name = "SECONDS", requires = "restart_centre")]
    restart_at: Option<f64>,
    /// How long they stay dead
    #[arg(long, value_name = "SECONDS", default_value_t = 1.0, requires = "restart_centre")]
    restart_after: f64,
    /// Hand this many cranes, from the first, to new senders with a higher generation
    #[arg(long, value_name = "N", requires = "hand_over_at")]
    hand_over: Option<usize>,
    /// When to hand them over
    #[arg(long, value_name = "SECONDS", requires = "hand_over")]
    hand_over_at: Option<f64>,
    /// Kill their centre's ends instead, and let spares take them over
    #[arg(long, requires = "hand_over")]
    to_spares: bool,
    /// Record the machines' and links' stalls that are longer than this, and judge only the messages
    /// that none struck; needs root
    // On, a run on machines that stall can tell their misses from the transport's. It is off by default,
    // because it needs real-time priority, takes a little of each processor, and replaces the scenario's own
    // limits. Turn it on for a whole port. See journal/decisions/a-verdict-for-each-message.md.
    #[arg(long, value_name = "MS", value_parser = stall_ms)]
    stall_ms: Option<f64>,
    /// How the applications reach their endpoints
    #[arg(long, value_enum, default_value_t)]
    interface: Interface,
    /// Cut every GSO run in software, on veth pairs in place of loopback; needs root and ethtool
    // On, the costs are nearer to those of a network card with no offload. The journal has no
    // figure for the difference. It is off by default, because it needs root. Turn it on to size a
    // host. See journal/runs/bars-of-0.2.md.
    #[arg(long)]
    veth: bool,
    /// Leave out the proxy of the shared near hops, and add their delay to the far hops
    // On, the proxies take about a third less processor time, so more cranes fit. It is off by default,
    // because the relays then stand beside the centre, and the trunks have no rate and no counters. Turn
    // it on to find how many cranes a machine carries. See journal/decisions/cheaper-lab.md.
    #[arg(long, conflicts_with = "veth")]
    no_trunk_proxy: bool,
    /// Leave out all proxies: each process plays the links of the datagrams that it reads
    // On, the links take about half of the proxies' time. It is off by default, because that time then counts
    // as the transport's, and a killed process takes its links with it. Turn it on to find how many cranes
    // a machine carries. See journal/decisions/cheaper-lab.md.
    #[arg(long, conflicts_with_all = ["veth", "own_clocks", "no_trunk_proxy"])]
    no_proxies: bool,
    /// Give each endpoint a monotonic clock of its own, in a time namespace
    // On, a run shows any code that compares the clocks of two hosts. It has no gain to measure. It
    // is off by default, because it needs Linux 6.2, and root or user namespaces. Turn it on after
    // a change to the clock bound. No journal entry is about it; see docs/testing.md.
    #[arg(long)]
    own_clocks: bool,
    /// Give an endpoint a thread for each so many messages a second of its streams, and a relay
    /// half as many [default: 64,000 with a shared hop; else 16,000 to 50,000, by the cores to spare]
    #[arg(long, value_name = "N")]
    pps_per_thread: Option<f64>,
    /// Run the endpoints and relays with this build of `hawser` or `hawser-service`, to compare it
    /// with another under the same load [default: this program]
    #[arg(long, value_name = "FILE", conflicts_with = "no_proxies")]
    program: Option<PathBuf>,
}

pub fn run(Args { part, scenario, options, page }: Args) -> anyhow::Result<ExitCode> {
    match part {
        None => {
            let record = options.play(&scenario.context("name a scenario file")?, None, None)?;
            return conclude(&[record], options.play.json, &page);
        }
        Some(Part::Merge { folders, json, page }) => {
            let mut records = Vec::new();
            for folder in &folders {
                records.extend(Record::load_all(folder)?);
            }
            return conclude(&records, json, &page);
        }
        Some(Part::Network(args)) => network::run(args)?,
        Some(Part::Host(host)) => host.run()?,
        Some(Part::Bare(bare)) => return bare.run(),
        Some(Part::Proxy) => lab::serve_proxy()?,
        Some(Part::Inside { folder, service }) => {
            lab::play_links_inside(folder, matches!(service, commands::Command::Relay(_)))?;
            return service.run(&clap::Command::new("hawser"));
        }
        Some(Part::Guard { parent, clock_ahead_s, program, arguments }) => {
            match lab::exec_guarded(parent, clock_ahead_s, &program, &arguments)? {}
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Merges a run's records, and reports on it.
fn conclude(records: &[Record], json: bool, page: &page::Args) -> anyhow::Result<ExitCode> {
    let summary = Summary::new(records)?;
    let code = print(json, &summary, summary.report.pass)?;
    page.write(records[0].scenario(), &summary.report, &summary.driver())?;
    Ok(code)
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum Interface {
    /// UDP gateways, with frames
    #[default]
    Udp,
    /// Rings in shared memory
    Ring,
}

impl Host {
    fn run(self) -> anyhow::Result<()> {
        let Self { host, start, out, bundle_bytes, .. } = self;
        let hosts = [self.centre_hosts, self.relay_hosts, self.crane_hosts];
        let cluster =
            Cluster::new(start, hosts).with_losses(&self.lose, self.spare_host.as_ref())?;
        let placement = cluster.place(&host)?;
        fs::create_dir_all(&out).with_context(|| format!("cannot make {}", out.display()))?;
        let record = self.options.play(&self.scenario, Some(&placement), bundle_bytes)?;
        outln!("{}", record.save(&out)?.display())?;
        Ok(())
    }
}

impl Bare {
    fn run(self) -> anyhow::Result<ExitCode> {
        let Self { host, hosts, start, seconds, mbit, peers, bundle_bytes, stall_ms, json } = self;
        let (peers, bundle_bytes) =
            (peers.unwrap_or(hosts.len() - 1), bundle_bytes.map(usize::from));
        let load = BareLoad { start, seconds, mbit, peers, bundle_bytes, stall_ms };
        let report = lab::measure_network(&hosts, &host, load)?;
        print(json, &report, report.silent.is_empty())
    }
}

impl Options {
    fn play(
        &self,
        file: &Path,
        placement: Option<&Placement>,
        bundle_bytes: Option<u16>,
    ) -> anyhow::Result<Record> {
        let Self { bytes, pps, relays, shared_mtu, centres, cells, group_size, .. } = *self;
        let Self { own_clocks, veth, pps_per_thread, stall_ms, .. } = *self;
        ensure!(pps_per_thread.is_none_or(|pps| pps >= 1.0), "--pps-per-thread must be at least 1");
        let scenario = Resize { bytes, pps, relays, shared_mtu }.apply(self.play.load(file)?)?;
        let restart = |(centre, at_s)| CentreRestart { centre, at_s, for_s: self.restart_after };
        let centre_restart = self.restart_centre.zip(self.restart_at).map(restart);
        let handover = self.hand_over.zip(self.hand_over_at);
        let handover =
            handover.map(|(cranes, at_s)| Handover { cranes, at_s, to_spares: self.to_spares });
        let (program, bundle_bytes) = (env::current_exe()?, bundle_bytes.map(usize::from));
        let settings = Settings {
            program,
            services: self.program.clone(),
            pps_per_thread,
            own_clocks,
            veth,
            rings: matches!(self.interface, Interface::Ring),
            links_inside: self.no_proxies,
            bundle_bytes,
            started: None,
        };

        let bar = ProgressBar::new(scenario.traffic_end().div_ceil(SECOND));
        let plan = Plan {
            centres,
            cells,
            group_size,
            centre_restart,
            handover,
            stall_ms,
            ..Plan::new(scenario)
        };
        let plan = if self.no_trunk_proxy { plan.without_trunk_proxy()? } else { plan };
        let record = lab::play(&plan, placement, &settings, &mut |_: Progress| bar.inc(1));
        bar.finish_and_clear();
        record
    }
}

/// The watchdog's period is 1 ms, and nearly every wake-up is a little late.
fn stall_ms(text: &str) -> Result<f64, &'static str> {
    let is_usable = |ms: &f64| (1.0..=60_000.0).contains(ms);
    text.parse().ok().filter(is_usable).ok_or("give from 1 to 60000 milliseconds")
}

fn loss(text: &str) -> io::Result<(lab::Host, f64)> {
    let parts = text.split_once('@').and_then(|(name, at_s)| Some((name, at_s.parse().ok()?)));
    let (name, at_s) =
        parts.filter(|it| it.1 >= 0.0).ok_or(io::Error::other("write it as HOST@SECONDS"))?;
    Ok((host(name)?, at_s))
}

fn host(text: &str) -> io::Result<lab::Host> {
    let addresses = match text.contains(':') {
        true => hawser::config::look_up(text),
        false => hawser::config::look_up(&format!("{text}:{FIRST_PORT}")),
    };
    // The least, so that hosts agree whatever the order of the answer.
    let address = addresses?.into_iter().filter(SocketAddr::is_ipv4).min();
    let address = address.ok_or(io::Error::other("it has no IPv4 address"))?;
    Ok(lab::Host { name: text.into(), address })
}
