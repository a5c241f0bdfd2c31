//! Runs one host's part of a plan, from starting the processes to writing the record.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufReader;
use std::process::ChildStdout;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, Scope, ScopedJoinHandle};

use anyhow::{Result, ensure};
use hawser_daemon::log::{Event, Line};
use hawser_io::{Poller, now};
use nix::unistd::Pid;

use super::cluster::clocks::Clocks;
use super::cluster::inferred_sends::InferredSendLog;
use super::cluster::placement::Placement;
use super::config_files::stream_of;
use super::console::{self, Console, Entry};
use super::crane::{self, Crane, ProgressCounters};
use super::layout::Layout;
use super::plan::Plan;
use super::proxy::{Proxy, ProxyCommand, Way};
use super::record::{Record, StreamRecord};
use super::rings::{self, Senders};
use super::run_state::{self, RunState};
use super::services::{self, MOST_CONNECTING, Service};
use super::shared_checker::SharedChecker;
use super::usage::{Job, Ticks, Usage};
use super::watchdog::Watchdog;
use super::{Progress, Settings, Started};
use crate::process::Reading;
use crate::process::log_lines;
use hawser_sim::checker::Checker;
use hawser_sim::scenario::{DRIVER_TIMEOUT, End, Hop, Incident, Process, StreamRef};
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// Interval between checks that the processes are alive.
const TICK: Nanos = 50 * MILLI;
/// Delay between the last stream coming up and the start, so that every thread learns the start
/// time.
const LEAD: Nanos = 250 * MILLI;
/// How long the hosts of a cluster continue after the end, so that the last losses are reported.
/// They have no channel to agree on when to stop.
const LINGER: Nanos = 3 * SECOND;
/// The clocks' check keeps a doubt for less than this.
const CHECKED_WITHIN: Nanos = 3 * SECOND;
/// The most readings of each process's memory.
const READINGS: u64 = 60;

/// What all of a host's threads share.
struct Host<'a> {
    plan: &'a Plan,
    layout: &'a Layout,
    settings: &'a Settings,
    clocks: Option<&'a Clocks<'a>>,
    /// One for each stream that is received on this host.
    checkers: BTreeMap<StreamRef, SharedChecker<'a>>,
    run_state: &'a RunState,
    counters: ProgressCounters,
    /// It is empty unless the applications use rings.
    senders: Senders,
    log: Mutex<EndpointLog>,
}

/// What the endpoints have logged.
#[derive(Default)]
struct EndpointLog {
    senders_up: BTreeSet<StreamRef>,
    alarms: BTreeMap<String, u64>,
}

/// A host's processes, which only its first thread starts and stops.
struct Processes {
    services: Vec<Service>,
    proxies: Vec<Proxy>,
    timer: Poller,
}

/// Runs the part of the host at `placement`, or the whole plan if that is `None`.
pub fn play(
    plan: &Plan,
    placement: Option<&Placement>,
    settings: &Settings,
    progress: &mut dyn FnMut(Progress),
) -> Result<Record> {
    let with_losses = placement.map(|it| it.cluster.plan_losses(plan.clone())).transpose()?;
    let plan = with_losses.as_ref().unwrap_or(plan);
    plan.check()?;
    placement.map_or(Ok(()), |placement| placement.cluster.check(plan))?;
    hawser_io::raise_file_limit()?;
    let layout = &Layout::new(plan, placement, settings)?;
    let clocks =
        placement.map(|placement| Clocks::new(plan, placement, &layout.sinks)).transpose()?;
    let clocks = clocks.as_ref();
    let run_state = &RunState::default();
    let checkers = checkers(plan, layout, run_state, clocks);
    let (counters, log) = Default::default();
    let sent = [(&layout.sources, false), (&layout.successors, true)]
        .into_iter()
        .filter(|_| settings.rings);
    let senders =
        Senders::new(sent.flat_map(|(streams, later)| streams.keys().map(move |&it| (it, later))));
    let host = Host { plan, layout, settings, clocks, checkers, run_state, counters, senders, log };

    let mut record = Record::new(plan.clone(), placement.cloned());
    thread::scope(|scope| host.run(scope, &mut record, progress))?;
    for (stream, checker) in host.checkers {
        let (verdict, listing) = checker.finish(now());
        record.streams.push(StreamRecord::new(stream, &verdict, listing.unwrap_or_default()));
        record.verdict.merge(&verdict);
    }
    record.alarms = host.log.into_inner()?.alarms;
    Ok(record)
}

fn checkers<'a>(
    plan: &Plan,
    layout: &Layout,
    run_state: &'a RunState,
    clocks: Option<&'a Clocks<'a>>,
) -> BTreeMap<StreamRef, SharedChecker<'a>> {
    let (scenario, incidents) = (&plan.scenario, plan.incidents());
    let checker = |stream: StreamRef| {
        let senders = clocks.map(|clocks| clocks.senders_of(stream));
        let remote = senders.map(|(peer, spare)| {
            let sender =
                Process::End { stream: stream.main, end: scenario.stream(stream).source() };
            let own =
                incidents.iter().filter(|incident| incident.process == sender && spare.is_none());
            let own = own.flat_map(|it| {
                plan.as_checked(sender, it.change).into_iter().map(|change| (it.at, change))
            });
            (InferredSendLog::new(scenario, stream, own.collect()), peer)
        });
        let mut checker = Checker::new(scenario, stream);
        if plan.has_spare(stream.main) {
            checker = checker.with_spare(plan.centre_end());
        }
        let checker = if plan.stall_ms.is_some() { checker.listed() } else { checker };
        SharedChecker::new(checker, run_state, remote).with_spare(senders.and_then(|it| it.1))
    };
    layout.sinks.iter().map(|&stream| (stream, checker(stream))).collect()
}

impl<'a> Host<'a> {
    /// However this returns, the processes die and the threads finish.
    fn run<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        record: &mut Record,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<()> {
        let Self { plan, layout, run_state, counters, .. } = self;
        let stop_guard = run_state.stop_guard();
        let prober = self.clocks.map(|clocks| clocks.prober(plan)).transpose()?;
        let prober = prober.map(|prober| scope.spawn(|| prober.run(run_state)));
        let watchdog = plan.stall().map(Watchdog::new).transpose()?;
        let watchdog =
            watchdog.map(|it| scope.spawn(move || it.watch(run_state, plan.scenario.end())));

        let crane = |(&stream, checker)| Ok((stream, Crane::new(stream, layout.home, checker)?));
        let mut cranes = self.checkers.iter().map(crane).collect::<Result<_>>()?;
        let mut processes = self.prepare(&mut cranes)?;
        // An application does half of the work of a proxy, or less.
        let [near, far] = End::BOTH.map(|end| plan.work(&layout.streams(end)));
        let threads = Settings::lab_threads(near.max(far) / 2.0, false);
        let listen = |cranes| scope.spawn(|| crane::listen(cranes, run_state, counters));
        let listeners = run_state::round_robin(cranes.into_values().collect(), threads);
        let listeners = match self.settings.rings {
            true => {
                processes.services.iter().flat_map(|it| self.attach(scope, it, threads)).collect()
            }
            false => Vec::from_iter(listeners.into_iter().map(listen)),
        };
        self.start_services(scope, &mut processes)?;

        let origin = self.await_start(&mut processes)?;
        // A spare on another host than the first sender has a console of its own, which plays from the start.
        let first = layout.sources.iter().map(|it| (it, false));
        let apart =
            layout.successors.iter().filter(|(stream, _)| !layout.sources.contains_key(stream));
        let consoles =
            first.chain(apart.map(|it| (it, true))).map(|((&stream, &gateway), is_spare)| {
                let entry = |gateway, later| {
                    self.senders.of(stream, later).map_or(Entry::Gateway(gateway), Entry::Ring)
                };
                let successor = layout
                    .successors
                    .get(&stream)
                    .map(|&new| (plan.handover_time(), entry(new, true)));
                let (entry, checker) = (entry(gateway, is_spare), self.first_hand(stream));
                Console::new(&plan.scenario, stream, entry, successor, checker)
            });
        let play =
            |consoles| scope.spawn(move || console::play(consoles, layout.home, origin, run_state));
        let players = run_state::round_robin(consoles.collect(), threads).into_iter().map(play);
        let players = Vec::from_iter(players);

        self.wait_until(&mut processes, origin)?;
        record.ends_down_at_start = self.ends_down();
        let ticks = Ticks::now();
        self.play_faults(scope, &mut processes, origin, record, progress)?;
        record.machine = ticks.since();
        run_state::join(players)?.iter().for_each(|load| record.load.merge(load));
        self.await_settling(&mut processes, origin)?;
        // A ring names all that is unchecked as late when its endpoint is killed.
        run_state.is_settled.store(true, Relaxed);
        let give_up = now() + CHECKED_WITHIN;
        while self.settings.rings && now() < give_up && !listeners.iter().all(|it| it.is_finished())
        {
            self.wait_until(&mut processes, now() + TICK)?;
        }

        for proxy in &mut processes.proxies {
            record.proxy_stats.merge(&proxy.finish()?);
        }
        if let Some(folder) = &layout.inside {
            record.proxy_stats.wire = folder.wire()?;
        }
        drop((processes, stop_guard));
        record.proxy_stats.drops += run_state::join(listeners)?.iter().sum::<u64>();
        record.proxy_stats.drops += layout.namespaces.as_ref().map_or(0, |it| it.drops());
        record.runs_are_sends = layout.namespaces.is_none();
        record.stalls = run_state::join(watchdog)?.pop().unwrap_or_default();
        if let (Some(clocks), Some(probes)) = (self.clocks, run_state::join(prober)?.pop()) {
            record.probes = clocks.label(probes);
        }
        Ok(())
    }

    /// Starts the threads that attach to an endpoint's rings. It has its share of the host's `threads` for reading.
    fn attach<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        service: &Service,
        threads: usize,
    ) -> Vec<ScopedJoinHandle<'scope, Result<u64>>> {
        let Some(socket) = &service.socket else { return Vec::new() };
        let Self { plan: Plan { scenario, .. }, run_state, counters, .. } = self;
        let end = if service.job == Job::Sender { End::Sender } else { End::Receiver };
        let (mains, later) = (Vec::from_iter(service.streams()), service.is_successor);
        let streams = |mains: &[usize], are_sent: bool| {
            let all = mains.iter().flat_map(|&main| scenario.streams_of(main));
            Vec::from_iter(all.filter(|&it| (scenario.stream(it).source() == end) == are_sent))
        };
        let (path, sent) = (socket.path().to_owned(), streams(&mains, true));
        let sending =
            scope.spawn(move || self.senders.attach(&path, &sent, later, run_state).map(|()| 0));
        // Neighbours share a thread of the endpoint, so they are read together too.
        let groups = mains
            .chunks(self.layout.streams(end).len().div_ceil(threads))
            .map(|it| streams(it, false));
        let listening = groups.filter(|it| !it.is_empty()).map(|group| {
            let (path, checkers) =
                (socket.path().to_owned(), group.into_iter().map(|it| (it, &self.checkers[&it])));
            scope
                .spawn(move || rings::listen(&path, checkers.collect(), later, run_state, counters))
        });
        listening.chain([sending]).collect()
    }

    /// Starts the proxies, and prepares the endpoints and relays.
    fn prepare(&self, cranes: &mut BTreeMap<StreamRef, Crane<'_, 'a>>) -> Result<Processes> {
        let Self { plan, layout, settings, .. } = self;
        let mut services = services::relays(plan, layout, settings)?;
        let mut proxies = Vec::from_iter(services::relay_proxy(plan, layout, settings)?);
        for end in [End::Receiver, End::Sender] {
            if layout.streams(end).is_empty() {
                continue;
            }
            let is_bare = settings.links_inside || (plan.has_bare_trunks && end == End::Sender);
            let proxy =
                (!is_bare).then(|| services::hop_proxy(plan, layout, settings, end)).transpose()?;
            let way = proxy
                .as_ref()
                .map_or(Way::Direct(&plan.scenario, layout, Hop::beside(end)), Way::Through);
            services.extend(services::endpoints(plan, layout, settings, end, way, cranes)?);
            proxies.extend(proxy);
        }
        Ok(Processes { services, proxies, timer: Poller::new()? })
    }

    /// Starts the relays, and then the ends in the order of their streams, as quickly as they connect.
    fn start_services<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        processes: &mut Processes,
    ) -> Result<()> {
        let order = |service: &Service| (service.streams().next(), service.job == Job::Receiver);
        processes.services.sort_by_key(order);
        let mut connecting = Vec::new();
        for index in 0..processes.services.len() {
            let service = &processes.services[index];
            let (job, streams) = (service.job, Vec::from_iter(service.streams()));
            if service.is_successor && !self.plan.has_spare(streams[0]) {
                continue;
            }
            // In a cluster the other hosts may not have started yet.
            if job == Job::Receiver && self.clocks.is_none() {
                self.await_ends(processes, || {
                    let log = self.log();
                    connecting.retain(|&main| !log.senders_up.contains(&StreamRef::from(main)));
                    (connecting.len() + streams.len()).saturating_sub(MOST_CONNECTING)
                })?;
                connecting.extend(streams);
            }
            self.follow(scope, job, processes.services[index].process.start()?);
        }
        Ok(())
    }

    /// Waits until no ends are `down`.
    fn await_ends(&self, processes: &mut Processes, mut down: impl FnMut() -> usize) -> Result<()> {
        let (give_up, ticks) = (now() + DRIVER_TIMEOUT, Ticks::now());
        while let down @ 1.. = down() {
            ensure!(
                now() < give_up,
                "{down} ends of streams did not come up; the machine was {:.0}% busy meanwhile",
                ticks.since().busy * 100.0
            );
            self.wait_until(processes, now() + TICK)?;
        }
        Ok(())
    }

    /// Chooses the start time of the scenario's clock, and tells the threads and proxies.
    fn await_start(&self, processes: &mut Processes) -> Result<Nanos> {
        let origin = match self.clocks {
            Some(clocks) => clocks.origin,
            None => {
                self.await_ends(processes, || self.ends_down())?;
                now() + LEAD
            }
        };
        self.run_state.origin.get_or_init(|| origin);
        if let Some(listener) = &self.settings.started {
            let all = processes.services.iter().filter_map(|it| Some((it.job, it.process.pid()?)));
            listener.send(Started { origin, processes: all.collect() }).ok();
        }
        self.layout.inside.iter().try_for_each(|folder| folder.start(origin))?;
        for proxy in &mut processes.proxies {
            proxy.process.tell(&ProxyCommand::Start(origin))?;
        }
        Ok(origin)
    }

    /// Injects the faults and measures the processes, until the scenario's end.
    fn play_faults<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        processes: &mut Processes,
        origin: Nanos,
        record: &mut Record,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<()> {
        let scenario = &self.plan.scenario;
        // A host that is to be destroyed must run until it is.
        let is_lost = record.cluster().is_some_and(|it| it.losses.contains_key(&record.host()));
        let is_its_loss = |it: &Incident| is_lost && matches!(it.process, Process::End { .. });
        let mut incidents =
            self.plan.incidents().into_iter().filter(|it| !is_its_loss(it)).peekable();
        let Record { usage, machine_by_second, .. } = record;
        usage.extend(processes.read().map(|(job, first)| Usage::new(job, first)));
        let (end, seconds) = (scenario.traffic_end(), scenario.traffic_end().div_ceil(SECOND));
        for second in 1..=seconds {
            let (elapsed, ticks) = (end.min(second * SECOND), Ticks::now());
            while let Some(incident) = incidents.next_if(|incident| incident.at <= elapsed) {
                self.inject(scope, processes, origin, incident)?;
            }
            self.wait_until(processes, origin + elapsed)?;
            machine_by_second.push(ticks.since());
            if (seconds - second).is_multiple_of(seconds.div_ceil(READINGS)) {
                usage.iter_mut().zip(processes.read()).for_each(|(usage, (_, r))| usage.add(r));
            }
            let [delivered, lost] =
                [&self.counters.delivered, &self.counters.lost].map(|n| n.load(Relaxed));
            progress(Progress { elapsed, delivered, lost });
        }
        incidents.try_for_each(|incident| self.inject(scope, processes, origin, incident))
    }

    /// Waits for an incident's time and applies it, if its process is on this host.
    fn inject<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        processes: &mut Processes,
        origin: Nanos,
        incident: Incident,
    ) -> Result<()> {
        self.wait_until(processes, origin + incident.at)?;
        let Some(service) = services::target_of(&mut processes.services, &incident) else {
            return Ok(());
        };
        for &held in &service.targets {
            let Process::End { stream: main, end } = held else { continue };
            let streams = self.plan.scenario.streams_of(main);
            for checker in streams.filter_map(|stream| self.checkers.get(&stream)) {
                let (mut locked, at) = (checker.lock(), now());
                for change in self.plan.as_checked(held, incident.change) {
                    locked.incident(at, end, change);
                }
            }
        }
        if let Some(output) = service.apply(incident.change)? {
            self.follow(scope, service.job, output);
        }
        Ok(())
    }

    /// Waits until the last losses have been numbered, or should have been.
    fn await_settling(&self, processes: &mut Processes, origin: Nanos) -> Result<()> {
        let end = origin + self.plan.scenario.end();
        // A full ring holds its console up, so the last send may be long after its time.
        let give_up = end.max(now()) + if self.clocks.is_some() { LINGER } else { DRIVER_TIMEOUT };
        let settled = |checker: &SharedChecker<'_>| checker.lock().is_settled(now());
        // Only the host that checks a stream knows when its sender and relays may stop.
        let serves_others = self.clocks.is_some();
        // A message that was handed over late has this long to be reported as such.
        self.wait_until(processes, end + LEAD)?;
        while now() < give_up && (serves_others || !self.checkers.values().all(settled)) {
            self.wait_until(processes, now() + TICK)?;
        }
        Ok(())
    }

    /// Sleeps until `time`. Meanwhile it checks that no process has died.
    fn wait_until(&self, processes: &mut Processes, time: Nanos) -> Result<()> {
        while now() < time {
            processes.services.iter_mut().try_for_each(|service| service.process.check())?;
            processes.proxies.iter_mut().try_for_each(|proxy| proxy.process.check())?;
            processes.timer.wait(Some(time.min(now() + TICK)))?;
        }
        Ok(())
    }

    /// Reads a service's log on a new thread, until the process exits.
    fn follow<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        job: Job,
        output: BufReader<ChildStdout>,
    ) {
        scope.spawn(move || log_lines(output).for_each(|line| self.hear(job, line)));
    }

    fn hear(&self, job: Job, line: Line) {
        let end = if job == Job::Sender { End::Sender } else { End::Receiver };
        let sent_here =
            stream_of(&line).filter(|&it| self.plan.scenario.stream(it).source() == end);
        match (line.event, sent_here) {
            (Event::NewEpoch { .. }, Some(stream)) if self.layout.sources.contains_key(&stream) => {
                self.log().senders_up.insert(stream);
            }
            (Event::Alarm { alarm, .. }, _) => {
                *self.log().alarms.entry(alarm.to_string()).or_default() += 1
            }
            (Event::Refused { count, .. }, Some(stream)) => {
                if let Some(checker) = self.first_hand(stream) {
                    checker.lock().refused(now(), count);
                }
            }
            _ => {}
        }
    }

    /// The checker that hears of the sends of `stream` directly. On several machines none does, even
    /// if both ends are on one host.
    fn first_hand(&self, stream: StreamRef) -> Option<&SharedChecker<'a>> {
        self.checkers.get(&stream).filter(|_| self.clocks.is_none())
    }

    /// How many of the ends here have yet to have an epoch.
    fn ends_down(&self) -> usize {
        let ends = self.layout.sources.len() + self.checkers.len() + self.senders.missing();
        ends - self.log().senders_up.len() - self.counters.up.load(Relaxed) as usize
    }

    fn log(&self) -> MutexGuard<'_, EndpointLog> {
        self.log.lock().expect("no thread panics while it holds the log")
    }
}

impl Processes {
    /// A reading of every process, the lab's own included, always in the same order.
    fn read(&self) -> impl Iterator<Item = (Job, Reading)> {
        let services = self.services.iter().map(|service| (service.job, service.process.reading()));
        let proxies = self.proxies.iter().map(|proxy| (Job::Proxy, proxy.process.reading()));
        services.chain(proxies).chain([(Job::Load, Reading::of(Pid::this()))])
    }
}
