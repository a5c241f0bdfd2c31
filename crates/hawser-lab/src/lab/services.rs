//! The endpoint, relay and proxy processes that one host runs, and the faults injected into them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io::BufReader;
use std::process::ChildStdout;

use anyhow::Result;
use nix::sys::signal::Signal;

use super::Settings;
use super::cluster::placement::Role;
use super::config_files::{ConfigWriter, Site};
use super::crane::Crane;
use super::inside::Folder;
use super::layout::Layout;
use super::namespaces;
use super::plan::Plan;
use super::proxy::{Hops, Proxy, Setup, Task, Way};
use super::rings::SocketFile;
use super::usage::Job;
use crate::process::Process;
use hawser_sim::scenario::{self, Change, End, Hop, Incident, StreamRef};
use hawser_sim::time::SECOND;

/// The most messages a second in a process that has a shared hop. That hop is one link, so one of the
/// proxy's threads must carry it, and this takes up to two thirds of a slow core.
const MOST_SHARED: f64 = 256_000.0;
/// The most cranes that connect at once on one machine, and so the most in a process. One that is
/// connecting sends and receives 400 datagrams a second, and 2,000 of them fill 16 cores for good.
pub const MOST_CONNECTING: usize = 256;

/// One endpoint or relay.
pub struct Service {
    /// Its process, which is not started yet.
    pub process: Process,
    /// Its role.
    pub job: Job,
    /// The scenario's processes that it runs. A fault on any of them applies to it.
    pub targets: Vec<scenario::Process>,
    /// It takes its streams over from another.
    pub is_successor: bool,
    /// Where an endpoint's applications attach, if they use rings.
    pub socket: Option<SocketFile>,
}

/// One endpoint's share of the streams.
struct Endpoint {
    streams: Vec<usize>,
    /// It takes them over from another.
    is_successor: bool,
}

/// The service that `incident` applies to, unless that change has already been made. One fault may
/// name many streams of one process.
pub fn target_of<'a>(services: &'a mut [Service], incident: &Incident) -> Option<&'a mut Service> {
    services.iter_mut().find(|service| {
        service.targets.contains(&incident.process)
            && service.process.is_alive() != (incident.change == Change::Restart)
            && !(service.is_successor && incident.change == Change::Kill)
    })
}

impl Service {
    /// The main streams that have an end in it, in order.
    pub fn streams(&self) -> impl Iterator<Item = usize> {
        self.targets.iter().filter_map(|target| match *target {
            scenario::Process::End { stream, .. } => Some(stream),
            scenario::Process::Relay { .. } => None,
        })
    }

    /// Applies the change. After a restart, returns the new process's output.
    pub fn apply(&mut self, change: Change) -> Result<Option<BufReader<ChildStdout>>> {
        match change {
            Change::Restart => return self.process.start().map(Some),
            Change::Kill => self.process.kill(),
            Change::Pause => self.process.signal(Signal::SIGSTOP)?,
            Change::Wake => self.process.signal(Signal::SIGCONT)?,
        }
        Ok(None)
    }
}

/// Prepares the relays of `layout`.
pub fn relays(plan: &Plan, layout: &Layout, settings: &Settings) -> Result<Vec<Service>> {
    let all = work_of_all(plan);
    let relays = layout.relays.iter().map(|&(path, relay, listen)| {
        let pool = &plan.scenario.paths[path];
        // A relay does about half of what an end does for each message.
        let threads = settings.threads(&plan.scenario, all / pool.relays as f64 / 2.0);
        let config = ConfigWriter(plan).relay(path, listen, threads)?;
        let name = format!("relay {relay} of {}", pool.name);
        let process = Process::service(settings, name, &command(layout, "relay"), &config, None)?;
        let targets = vec![scenario::Process::Relay { path, relay }];
        Ok(Service { process, job: Job::Relay, targets, is_successor: false, socket: None })
    });
    relays.collect()
}

/// The arguments that run `service`, before its file.
fn command<'a>(layout: &'a Layout, service: &'a str) -> Vec<&'a OsStr> {
    let inside =
        |folder: &'a Folder| ["lab".as_ref(), "inside".as_ref(), folder.path().as_os_str()];
    layout.inside.iter().flat_map(inside).chain([service.as_ref()]).collect()
}

fn work_of_all(plan: &Plan) -> f64 {
    plan.work(&Vec::from_iter(0..plan.scenario.stream_count()))
}

/// Starts the proxy in front of the relays of `layout`, if they need one.
pub fn relay_proxy(plan: &Plan, layout: &Layout, settings: &Settings) -> Result<Option<Proxy>> {
    let tunnels = layout.tunnels(Role::Relay).filter(|_| !layout.relays.is_empty());
    let share = layout.relays.len() as f64 / plan.relays().len() as f64;
    let setup = Setup {
        scenario: plan.scenario.clone(),
        home: layout.home,
        aliases: namespaces::aliases(layout.home, Hop::Near),
        tunnels,
        spans_machines: true,
        threads: Settings::lab_threads(work_of_all(plan) * share, true),
        task: Task::Relays(layout.relays.iter().map(|&(.., address)| address).collect()),
    };
    tunnels.map(|_| Proxy::start(&settings.program, &setup)).transpose()
}

/// Starts the proxy that emulates the hops beside this end of the streams of `layout`.
pub fn hop_proxy(plan: &Plan, layout: &Layout, settings: &Settings, end: End) -> Result<Proxy> {
    let (hop, (tunnels, pools)) = (Hop::beside(end), layout.way_to_relays(plan, end));
    let processes = process_groups(plan, layout, end).into_iter().map(|group| group.streams);
    let setup = Setup {
        scenario: plan.scenario.clone(),
        home: layout.home,
        aliases: namespaces::aliases(layout.home, hop),
        tunnels,
        spans_machines: layout.spans_machines(),
        threads: Settings::lab_threads(
            plan.work(&layout.streams(end)),
            tunnels.is_some() || settings.veth,
        ),
        task: Task::Hops(Hops { hop, processes: processes.collect(), pools }),
    };
    let start = || Proxy::start(&settings.program, &setup);
    layout.namespaces.as_ref().map_or_else(start, |namespaces| namespaces.inside(hop, start))
}

/// Prepares the endpoints that hold this end of the streams of `layout`.
pub fn endpoints(
    plan: &Plan,
    layout: &Layout,
    settings: &Settings,
    end: End,
    way: Way<'_>,
    cranes: &mut BTreeMap<StreamRef, Crane<'_, '_>>,
) -> Result<Vec<Service>> {
    let mut services = Vec::new();
    for (index, group) in process_groups(plan, layout, end).into_iter().enumerate() {
        let Endpoint { streams, is_successor } = group;
        let sources = if is_successor { &layout.successors } else { &layout.sources };
        let clock_ahead_s = settings.own_clocks.then(|| 1_000 * (2 * streams[0] as u64 + 1));
        let clock_ahead_s = clock_ahead_s.map(|seconds| seconds + 1_000 * end as u64);
        let mut gateways = BTreeMap::new();
        for stream in streams.iter().flat_map(|&main| plan.scenario.streams_of(main)) {
            let gateway = if plan.scenario.stream(stream).source() == end {
                sources[&stream]
            } else {
                let crane = cranes.get_mut(&stream).expect("each stream that ends here has one");
                crane.clock_ahead = clock_ahead_s.unwrap_or(0) * SECOND;
                crane.address()
            };
            gateways.insert(stream, gateway);
        }
        let threads = match plan.scenario.thread(end) {
            Some(thread) => super::threads_for(streams.len() as f64 / thread.connections as f64),
            None => settings.threads(&plan.scenario, plan.work(&streams)),
        };
        let site =
            Site { end, home: layout.home, run: layout.run, way, process: index, is_successor };
        let socket = settings.rings.then(SocketFile::new).transpose()?;
        let config = ConfigWriter(plan).endpoint(
            site,
            &gateways,
            socket.as_ref().map(SocketFile::path),
            threads,
        )?;
        let (job, name) = match end {
            End::Sender => (Job::Sender, format!("the sender of stream {}", streams[0])),
            End::Receiver => (Job::Receiver, format!("the receiver of stream {}", streams[0])),
        };
        let mut process =
            Process::service(settings, name, &command(layout, "endpoint"), &config, clock_ahead_s)?;
        if end != plan.centre_end() && plan.has_spare(streams[0]) {
            process.isolate_controllers()?;
        }
        let targets =
            streams.iter().map(|&stream| scenario::Process::End { stream, end }).collect();
        services.push(Service { process, job, targets, is_successor, socket });
    }
    Ok(services)
}

/// Groups the main streams by process. A stream that a fault names has its own process at both ends, and
/// senders of different centres never share one, nor do ends that are lost to spares with others. The successors come last.
fn process_groups(plan: &Plan, layout: &Layout, end: End) -> Vec<Endpoint> {
    let group = |streams: &[usize], is_successor| {
        let groups = share_processes(plan, streams, end).into_iter();
        groups.map(move |streams| Endpoint { streams, is_successor })
    };
    group(layout.first_ends(end), false).chain(group(layout.successor_ends(end), true)).collect()
}

fn share_processes(plan: &Plan, streams: &[usize], end: End) -> Vec<Vec<usize>> {
    let named = plan.scenario.incidents().into_iter().filter_map(|i| match i.process {
        scenario::Process::End { stream, .. } => Some(stream),
        scenario::Process::Relay { .. } => None,
    });
    let named: BTreeSet<_> = named.collect();
    let (mut process_groups, mut work) = (BTreeMap::<_, Vec<_>>::new(), 0.0);
    for (place, &stream) in streams.iter().enumerate() {
        let centre = (0..plan.centres).find(|&c| plan.centre_streams(c).contains(&stream));
        let site = if end == End::Sender { centre } else { Some(place / MOST_CONNECTING) };
        let is_lost = end == plan.centre_end() && plan.has_spare(stream);
        let key = match named.get(&stream) {
            Some(_) => (Some(stream), None, 0, false),
            None => (None, site, (work / MOST_SHARED) as usize, is_lost),
        };
        if plan.scenario.shares(Hop::beside(end)) {
            work += plan.work(&[stream]);
        }
        process_groups.entry(key).or_default().push(stream);
    }
    process_groups.into_values().collect()
}
