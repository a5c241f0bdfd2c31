//! Emulator mode: plays a scenario's paths and faults with real endpoints and relays, for traffic
//! that the user sends. Nothing is checked.

use std::fs::File;
use std::io::{BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::ChildStdout;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_daemon::log::{Event, Line};
use hawser_io::now;

use super::Settings;
pub use super::config_files::UserStream;
use super::config_files::{ConfigWriter, Site};
use super::layout::Layout;
use super::plan::Plan;
use super::proxy::{Proxy, ProxyCommand, ProxyStats, Way};
use super::services::{self, Service};
use super::usage::Job;
use crate::process::{Process, log_lines};
use hawser_sim::checker::Verdict;
use hawser_sim::report::{PathReport, Report};
use hawser_sim::scenario::{self, Action, DRIVER_TIMEOUT, End, Hop, Overrides, Scenario};
use hawser_sim::time::{MILLI, Nanos};

/// Interval between checks that the processes are alive.
const TICK: Nanos = 50 * MILLI;
/// Capacity of the queue of log lines. When it is full, lines wait in the endpoints.
const LINES: usize = 64;

/// An event in emulator mode.
#[derive(Debug)]
pub enum EmulatorEvent<'a> {
    /// Every stream is up, and the scenario's clock starts. It has the relays' addresses, by path.
    Up(&'a [Vec<SocketAddr>]),
    /// A fault begins, at this scenario time.
    Fault(Nanos, &'a Action),
    /// A fault ends, at this scenario time.
    Healed(Nanos, &'a Action),
    /// An endpoint logged this line.
    Line(&'a Line),
}

/// The running processes, and the endpoints' logs.
struct Lab<'a> {
    services: Vec<Service>,
    proxies: Vec<Proxy>,
    lines: mpsc::Receiver<Line>,
    epochs: usize,
    tell: &'a mut dyn FnMut(EmulatorEvent<'_>),
    stop: &'a dyn Fn() -> bool,
}

/// Carries `user_streams` in place of the scenario's own streams, until the scenario ends or `stop`
/// returns true. Returns each path's statistics for the forward direction.
///
/// They share one connection, between an endpoint at the near side and one at the far side. A fault
/// on any sender applies to the first, and a fault on any receiver to the second.
///
/// With `files`, the endpoints are not started. Their files are written to that directory, for the user's
/// own programs, and the scenario's clock starts at once.
pub fn carry(
    scenario: Scenario,
    user_streams: &[UserStream],
    files: Option<&Path>,
    settings: &Settings,
    tell: &mut dyn FnMut(EmulatorEvent<'_>),
    stop: &dyn Fn() -> bool,
) -> Result<Vec<PathReport>> {
    let plan = Plan::new(scenario.with(Overrides { streams: Some(1), ..Overrides::default() })?);
    plan.check()?;
    let (scenario, layout) = (&plan.scenario, Layout::new(&plan, None, settings)?);
    let (services, proxies) = prepare(&plan, &layout, user_streams, files, settings)?;
    let (line_sender, lines) = mpsc::sync_channel(LINES);
    let mut lab = Lab { services, proxies, lines, epochs: 0, tell, stop };
    for service in &mut lab.services {
        follow(service.job, service.process.start()?, &line_sender);
    }

    let give_up = now() + DRIVER_TIMEOUT;
    while files.is_none() && lab.epochs < 2 * user_streams.len() && lab.wait_until(now() + MILLI)? {
        ensure!(now() < give_up, "the streams did not come up");
    }
    let origin = now();
    lab.proxies
        .iter_mut()
        .try_for_each(|proxy| proxy.process.tell(&ProxyCommand::Start(origin)))?;
    (lab.tell)(EmulatorEvent::Up(&layout.pools));

    let mut incidents = plan.incidents().into_iter().peekable();
    for (at, event) in faults(scenario) {
        if !lab.wait_until(origin + at)? {
            break;
        }
        while let Some(incident) = incidents.next_if(|incident| incident.at <= at) {
            if let Some(service) = services::target_of(&mut lab.services, &incident)
                && let Some(output) = service.apply(incident.change)?
            {
                follow(service.job, output, &line_sender);
            }
        }
        (lab.tell)(event);
    }
    lab.wait_until(origin + scenario.end())?;

    let mut proxy_stats = ProxyStats::default();
    for proxy in &mut lab.proxies {
        proxy_stats.merge(&proxy.finish()?);
    }
    Ok(Report::new(scenario, &Verdict::default(), &proxy_stats.wire).paths)
}

/// Starts the proxies, and prepares the endpoints and relays.
fn prepare(
    plan: &Plan,
    layout: &Layout,
    user_streams: &[UserStream],
    files: Option<&Path>,
    settings: &Settings,
) -> Result<(Vec<Service>, Vec<Proxy>)> {
    let (mut services, mut proxies) = (services::relays(plan, layout, settings)?, Vec::new());
    for end in End::BOTH {
        let (hop, proxy) = (Hop::beside(end), services::hop_proxy(plan, layout, settings, end)?);
        let site = Site {
            end,
            home: layout.home,
            run: layout.run,
            way: Way::Through(&proxy),
            process: 0,
            is_successor: false,
        };
        let config = ConfigWriter(plan).emulator_endpoint(site, user_streams)?;
        proxies.push(proxy);
        if let Some(directory) = files {
            write_secret(&directory.join(format!("{hop}.toml")), &config)?;
            continue;
        }
        let job = Job::beside(hop);
        let name = format!("the {hop} endpoint");
        let process = Process::service(settings, name, &["endpoint".as_ref()], &config, None)?;
        let targets = vec![scenario::Process::End { stream: 0, end }];
        services.push(Service { process, job, targets, is_successor: false, socket: None });
    }
    Ok((services, proxies))
}

/// Writes a file that only its owner can read, as a file with keys should be.
fn write_secret(file: &Path, text: &str) -> Result<()> {
    let opened = File::options().write(true).create(true).truncate(true).mode(0o600).open(file);
    let written = opened.and_then(|mut file| file.write_all(text.as_bytes()));
    written.with_context(|| format!("cannot write {}", file.display()))
}

/// Every beginning and end of a fault, in order. Each incident falls at one of these times.
fn faults(scenario: &Scenario) -> Vec<(Nanos, EmulatorEvent<'_>)> {
    let mut edges = Vec::new();
    for fault in &scenario.faults {
        for active in scenario.active_times(fault).iter() {
            edges.push((active.start, EmulatorEvent::Fault(active.start, &fault.action)));
            edges.push((active.end, EmulatorEvent::Healed(active.end, &fault.action)));
        }
    }
    edges.sort_by_key(|&(at, _)| at);
    edges
}

/// Reads a service's log on a new thread, until the process exits.
fn follow(job: Job, output: BufReader<ChildStdout>, line_sender: &SyncSender<Line>) {
    let (mut lines, line_sender) =
        (log_lines(output).filter(move |_| job != Job::Relay), line_sender.clone());
    thread::spawn(move || lines.all(|line| line_sender.send(line).is_ok()));
}

impl Lab<'_> {
    /// Forwards the endpoints' log lines until `time`. Returns whether to continue.
    fn wait_until(&mut self, time: Nanos) -> Result<bool> {
        while now() < time && !(self.stop)() {
            self.services.iter_mut().try_for_each(|service| service.process.check())?;
            self.proxies.iter_mut().try_for_each(|proxy| proxy.process.check())?;
            let wait = Duration::from_nanos(time.saturating_sub(now()).min(TICK));
            if let Ok(line) = self.lines.recv_timeout(wait) {
                self.epochs += usize::from(matches!(line.event, Event::NewEpoch { .. }));
                (self.tell)(EmulatorEvent::Line(&line));
            }
        }
        Ok(!(self.stop)())
    }
}
