//! Plays one host's share of a plan, from the first process to the record.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufReader;
use std::process::ChildStdout;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, Scope};

use anyhow::{Result, ensure};
use hawser_daemon::log::{Event, Line};
use hawser_io::{Poller, now};
use nix::unistd::Pid;

use super::cluster::hearsay::Hearsay;
use super::cluster::network::Network;
use super::console::{self, Console};
use super::crane::{self, Crane, Score};
use super::crew::{self, Member};
use super::plan::{Plan, Seat};
use super::proxy::{Order, Proxy, Setup};
use super::record::Record;
use super::site::Site;
use super::stage::{self, Stage};
use super::usage::{Job, Reading, Ticks, Usage};
use super::witness::Witness;
use super::{Progress, Settings};
use hawser_sim::checker::Checker;
use hawser_sim::scenario::{End, Hop, Incident, PATIENCE, Process};
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// How often the host looks at its processes.
const TICK: Nanos = 50 * MILLI;
/// From when every stream is up until the start: time for the word to reach every thread.
const LEAD: Nanos = 250 * MILLI;
/// How long after the end the hosts of a cluster carry on, for the last losses to be numbered. They
/// cannot ask one another.
const LINGER: Nanos = 3 * SECOND;
/// The most readings of each process's memory.
const READINGS: u64 = 60;

/// What all of a host's threads share.
struct Host<'a> {
    plan: &'a Plan,
    site: &'a Site,
    settings: &'a Settings,
    network: Option<&'a Network>,
    /// Of the streams whose cranes are here.
    witnesses: Vec<Witness<'a>>,
    stage: &'a Stage,
    score: Score,
    notices: Mutex<Notices>,
}

/// What the endpoints have said on their standard output.
#[derive(Default)]
struct Notices {
    senders_up: BTreeSet<usize>,
    alarms: BTreeMap<String, u64>,
}

/// A host's processes, which only its first thread starts and stops.
struct Processes {
    members: Vec<Member>,
    proxies: Vec<Proxy>,
    timer: Poller,
}

/// Plays the share of the host at `seat`, or with none, everything.
pub fn play(
    plan: &Plan,
    seat: Option<&Seat>,
    settings: &Settings,
    progress: &mut dyn FnMut(Progress),
) -> Result<Record> {
    plan.check()?;
    seat.map_or(Ok(()), |seat| seat.check(plan))?;
    hawser_io::raise_file_limit()?;
    let site = &Site::new(plan, seat)?;
    let network = seat.map(|seat| Network::new(plan, seat)).transpose()?;
    let network = network.as_ref();
    let stage = &Stage::default();
    let witnesses = witnesses(plan, site, stage, network);
    let (score, notices) = Default::default();
    let host = Host { plan, site, settings, network, witnesses, stage, score, notices };

    let mut record = Record::new(plan.clone(), seat.cloned());
    thread::scope(|scope| host.run(scope, &mut record, progress))?;
    for (stream, witness) in site.streams(End::Receiver).zip(host.witnesses) {
        let verdict = witness.finish(now());
        record.stream_missed.insert(stream, verdict.missed_share());
        record.verdict.merge(&verdict);
    }
    record.alarms = host.notices.into_inner()?.alarms;
    Ok(record)
}

fn witnesses<'a>(
    plan: &Plan,
    site: &Site,
    stage: &'a Stage,
    network: Option<&'a Network>,
) -> Vec<Witness<'a>> {
    let (scenario, incidents) = (&plan.scenario, plan.incidents());
    let witness = |stream| {
        let afar = network.map(|network| {
            let sender = Process::End { stream, end: End::Sender };
            let own = incidents.iter().filter(|incident| incident.process == sender);
            let own = own.map(|incident| (incident.at, incident.change)).collect();
            (Hearsay::new(scenario, stream, own), network.centre_of(stream))
        });
        Witness::new(Checker::new(scenario, stream), stage, afar)
    };
    site.streams(End::Receiver).map(witness).collect()
}

impl<'a> Host<'a> {
    /// However this returns, the processes die and the threads finish.
    fn run<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        record: &mut Record,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<()> {
        let Self { plan, site, settings, stage, score, .. } = self;
        let curtain = stage.curtain();
        let prober = self.network.map(|network| network.prober(plan)).transpose()?;
        let prober = prober.map(|prober| scope.spawn(|| prober.run(stage)));

        let cranes = site.streams(End::Receiver).zip(&self.witnesses);
        let cranes = cranes.map(|(stream, witness)| Crane::new(stream, site.home, witness));
        let mut cranes = cranes.collect::<Result<Vec<_>>>()?;
        let mut processes = self.prepare(&mut cranes)?;
        // An application does a third of the work of a transport's end, or less.
        let threads = |end| settings.threads(plan.work(site.streams(end))).get().div_ceil(3);
        let listen = |cranes| scope.spawn(|| crane::listen(cranes, stage, score));
        let listeners =
            Vec::from_iter(stage::deal(cranes, threads(End::Receiver)).into_iter().map(listen));
        for member in &mut processes.members {
            self.follow(scope, member.job, member.process.start()?);
        }

        let origin = self.await_start(&mut processes)?;
        let consoles = site.streams(End::Sender).map(|stream| {
            Console::new(&plan.scenario, stream, site.gateway(stream), self.witness(stream))
        });
        let play =
            |consoles| scope.spawn(move || console::play(consoles, site.home, origin, stage));
        let players = stage::deal(consoles.collect(), threads(End::Sender)).into_iter().map(play);
        let players = Vec::from_iter(players);

        self.wait_until(&mut processes, origin)?;
        record.ends_down_at_start = self.ends_down();
        let ticks = Ticks::now();
        record.usage = self.play_faults(scope, &mut processes, origin, progress)?;
        record.machine = ticks.since();
        stage::join(players)?.iter().for_each(|load| record.load.merge(load));
        self.await_settling(&mut processes, origin)?;

        for proxy in &mut processes.proxies {
            record.tally.merge(&proxy.finish()?);
        }
        drop((processes, curtain));
        record.tally.drops += stage::join(listeners)?.iter().sum::<u64>();
        if let (Some(network), Some(probes)) = (self.network, stage::join(prober)?.pop()) {
            record.probes = network.label(probes);
        }
        Ok(())
    }

    /// Starts the proxies, and prepares the endpoints and relays.
    fn prepare(&self, cranes: &mut [Crane<'_, 'a>]) -> Result<Processes> {
        let Self { plan, site, settings, .. } = self;
        let (mut members, mut proxies) = (crew::relays(plan, site, settings)?, Vec::new());
        for (end, hop) in [(End::Receiver, Hop::Far), (End::Sender, Hop::Near)] {
            if site.streams(end).is_empty() {
                continue;
            }
            let proxy = Proxy::start(&settings.program, &Setup::new(plan, site, settings, hop))?;
            members.extend(crew::endpoints(plan, site, settings, end, &proxy, cranes)?);
            proxies.push(proxy);
        }
        Ok(Processes { members, proxies, timer: Poller::new()? })
    }

    /// Settles when the scenario's clock starts, which is still ahead, and tells everyone.
    fn await_start(&self, processes: &mut Processes) -> Result<Nanos> {
        let origin = match self.network {
            Some(network) => network.origin,
            None => {
                let give_up = now() + PATIENCE;
                while let down @ 1.. = self.ends_down() {
                    ensure!(now() < give_up, "{down} ends of streams did not come up");
                    self.wait_until(processes, now() + TICK)?;
                }
                now() + LEAD
            }
        };
        self.stage.origin.get_or_init(|| origin);
        processes.tell_proxies(&Order::Start(origin))?;
        Ok(origin)
    }

    /// Strikes and meters the processes until the scenario's end.
    fn play_faults<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        processes: &mut Processes,
        origin: Nanos,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Vec<Usage>> {
        let scenario = &self.plan.scenario;
        let mut usage = Vec::from_iter(processes.read().map(|(job, first)| Usage::new(job, first)));
        let mut incidents = self.plan.incidents().into_iter().peekable();
        let (end, seconds) = (scenario.traffic_end(), scenario.traffic_end().div_ceil(SECOND));
        for second in 1..=seconds {
            let elapsed = end.min(second * SECOND);
            while let Some(incident) = incidents.next_if(|incident| incident.at <= elapsed) {
                self.strike(scope, processes, origin, incident)?;
            }
            self.wait_until(processes, origin + elapsed)?;
            if (seconds - second).is_multiple_of(seconds.div_ceil(READINGS)) {
                usage.iter_mut().zip(processes.read()).for_each(|(usage, (_, r))| usage.add(r));
            }
            let [delivered, lost] =
                [&self.score.delivered, &self.score.lost].map(|n| n.load(Relaxed));
            progress(Progress { elapsed, delivered, lost });
        }
        incidents.try_for_each(|incident| self.strike(scope, processes, origin, incident))?;
        Ok(usage)
    }

    /// Waits for an incident's time and brings it about, if its process is on this host.
    fn strike<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        processes: &mut Processes,
        origin: Nanos,
        incident: Incident,
    ) -> Result<()> {
        self.wait_until(processes, origin + incident.at)?;
        let Some(member) = crew::victim(&mut processes.members, &incident) else { return Ok(()) };
        for &held in &member.holds {
            if let Process::End { stream, end } = held
                && let Some(witness) = self.witness(stream)
            {
                witness.lock().incident(now(), end, incident.change);
            }
        }
        if let Some(output) = member.undergo(incident.change)? {
            self.follow(scope, member.job, output);
        }
        Ok(())
    }

    /// Waits until the last losses have been numbered, or should have been.
    fn await_settling(&self, processes: &mut Processes, origin: Nanos) -> Result<()> {
        let end = origin + self.plan.scenario.end();
        let give_up = end + if self.network.is_some() { LINGER } else { PATIENCE };
        let settled = |witness: &Witness<'_>| witness.lock().is_settled(now());
        // A message that was handed over late has this long to be reported as such.
        self.wait_until(processes, end + LEAD)?;
        while now() < give_up && (self.witnesses.is_empty() || !self.witnesses.iter().all(settled))
        {
            self.wait_until(processes, now() + TICK)?;
        }
        Ok(())
    }

    /// Sleeps, but sees meanwhile that no process has died and that the proxies' discounts are right.
    fn wait_until(&self, processes: &mut Processes, time: Nanos) -> Result<()> {
        while now() < time {
            processes.members.iter_mut().try_for_each(|member| member.process.check())?;
            processes.proxies.iter_mut().try_for_each(|proxy| proxy.process.check())?;
            if let Some(network) = self.network {
                processes.tell_proxies(&Order::Discount(network.discounts()))?;
            }
            processes.timer.wait(Some(time.min(now() + TICK)))?;
        }
        Ok(())
    }

    /// Reads one life of a member's output, on a thread that ends with it.
    fn follow<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        job: Job,
        output: BufReader<ChildStdout>,
    ) {
        scope.spawn(move || crew::lines(output).for_each(|line| self.hear(job, line)));
    }

    fn hear(&self, job: Job, line: Line) {
        let Some(stream) = line.stream.and_then(|name| name.parse().ok()) else { return };
        match (line.event, self.witness(stream)) {
            (Event::NewEpoch { .. }, _) if job == Job::Sender => {
                self.notices().senders_up.insert(stream);
            }
            (Event::Alarm { alarm, .. }, _) => {
                *self.notices().alarms.entry(alarm).or_default() += 1
            }
            (Event::Refused { count, .. }, Some(witness)) => {
                witness.lock().refused(now(), count);
            }
            _ => {}
        }
    }

    /// How many of the ends here have yet to have an epoch.
    fn ends_down(&self) -> usize {
        let ends = self.site.streams(End::Sender).len() + self.witnesses.len();
        ends - self.notices().senders_up.len() - self.score.up.load(Relaxed) as usize
    }

    fn notices(&self) -> MutexGuard<'_, Notices> {
        self.notices.lock().expect("no thread panics while it takes a note")
    }

    fn witness(&self, stream: usize) -> Option<&Witness<'a>> {
        self.witnesses.get(stream.checked_sub(self.site.streams(End::Receiver).start)?)
    }
}

impl Processes {
    /// A reading of every process, the lab's own included, always in the same order.
    fn read(&self) -> impl Iterator<Item = (Job, Reading)> {
        let members = self.members.iter().map(|member| (member.job, member.process.reading()));
        let proxies = self.proxies.iter().map(|proxy| (Job::Proxy, proxy.process.reading()));
        members.chain(proxies).chain([(Job::Load, Reading::of(Pid::this()))])
    }

    fn tell_proxies(&mut self, order: &Order) -> Result<()> {
        self.proxies.iter_mut().try_for_each(|proxy| proxy.process.tell(order))
    }
}
