//! The endpoint and relay processes that one host runs, and the faults injected into them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufReader;
use std::num::NonZeroUsize;
use std::process::ChildStdout;

use anyhow::Result;
use nix::sys::signal::Signal;

use super::Settings;
use super::config_files::ConfigWriter;
use super::crane::Crane;
use super::layout::Layout;
use super::plan::Plan;
use super::proxy::Proxy;
use super::usage::Job;
use crate::process::Process;
use hawser_sim::scenario::{self, Change, End, Incident, StreamRef};
use hawser_sim::time::SECOND;

/// One endpoint or relay.
pub struct Service {
    /// Its process, which is not started yet.
    pub process: Process,
    /// Its role.
    pub job: Job,
    /// The scenario's processes that it runs. A fault on any of them applies to it.
    pub targets: Vec<scenario::Process>,
}

/// The service that `incident` applies to, unless that change has already been made. One fault may
/// name many streams of one process.
pub fn target_of<'a>(services: &'a mut [Service], incident: &Incident) -> Option<&'a mut Service> {
    let service =
        services.iter_mut().find(|service| service.targets.contains(&incident.process))?;
    (service.process.is_alive() != (incident.change == Change::Restart)).then_some(service)
}

impl Service {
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
    let all = plan.work(0..plan.scenario.stream_count());
    let relays = layout.relays.iter().map(|&(path, relay, listen)| {
        let pool = &plan.scenario.paths[path];
        let config = ConfigWriter(&plan.scenario).relay(
            path,
            listen,
            // A relay does about half of what an end does for each message.
            settings
                .threads(all / pool.relays as f64)
                .div_ceil(NonZeroUsize::MIN.saturating_add(1)),
        )?;
        let name = format!("relay {relay} of {}", pool.name);
        let process = Process::service(&settings.program, name, "relay", &config, None)?;
        let targets = vec![scenario::Process::Relay { path, relay }];
        Ok(Service { process, job: Job::Relay, targets })
    });
    relays.collect()
}

/// Prepares the endpoints that hold this end of the streams of `layout`, behind `proxy`.
pub fn endpoints(
    plan: &Plan,
    layout: &Layout,
    settings: &Settings,
    end: End,
    proxy: &Proxy,
    cranes: &mut BTreeMap<StreamRef, Crane<'_, '_>>,
) -> Result<Vec<Service>> {
    let mut services = Vec::new();
    for streams in process_groups(plan, layout, end) {
        let clock_ahead_s = settings.own_clocks.then(|| 1_000 * (2 * streams[0] as u64 + 1));
        let clock_ahead_s = clock_ahead_s.map(|seconds| seconds + 1_000 * end as u64);
        let mut gateways = BTreeMap::new();
        for stream in streams.iter().flat_map(|&main| plan.scenario.streams_of(main)) {
            let gateway = if plan.scenario.stream(stream).source() == end {
                layout.sources[&stream]
            } else {
                let crane = cranes.get_mut(&stream).expect("each stream that ends here has one");
                crane.clock_ahead = clock_ahead_s.unwrap_or(0) * SECOND;
                crane.address()
            };
            gateways.insert(stream, gateway);
        }
        let threads = settings.threads(plan.work(streams.iter().copied()));
        let config =
            ConfigWriter(&plan.scenario).endpoint(end, &gateways, layout.home, proxy, threads)?;
        let (job, name) = match end {
            End::Sender => (Job::Sender, format!("the sender of stream {}", streams[0])),
            End::Receiver => (Job::Receiver, format!("the receiver of stream {}", streams[0])),
        };
        let process =
            Process::service(&settings.program, name, "endpoint", &config, clock_ahead_s)?;
        let targets =
            streams.iter().map(|&stream| scenario::Process::End { stream, end }).collect();
        services.push(Service { process, job, targets });
    }
    Ok(services)
}

/// Groups the main streams by process. A stream that a fault names has its own process at both ends, and
/// senders of different centres never share one.
fn process_groups(plan: &Plan, layout: &Layout, end: End) -> Vec<Vec<usize>> {
    let named = plan.scenario.incidents().into_iter().filter_map(|i| match i.process {
        scenario::Process::End { stream, .. } => Some(stream),
        scenario::Process::Relay { .. } => None,
    });
    let named: BTreeSet<_> = named.collect();
    let mut process_groups = BTreeMap::<_, Vec<_>>::new();
    for stream in layout.streams(end) {
        let centre = (0..plan.centres).find(|&c| plan.centre_streams(c).contains(&stream));
        let key = match named.get(&stream) {
            Some(_) => (Some(stream), None),
            None => (None, centre.filter(|_| end == End::Sender)),
        };
        process_groups.entry(key).or_default().push(stream);
    }
    process_groups.into_values().collect()
}
