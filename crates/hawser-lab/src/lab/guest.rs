//! A lab for traffic that is not its own. It plays a scenario's paths and faults, with real
//! gateways and relays, and leaves the sending and the judging to its guests.

use std::io::BufReader;
use std::net::SocketAddr;
use std::process::ChildStdout;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_daemon::log::{Event, Line};
use hawser_io::now;

use super::Settings;
use super::crew::{self, Member};
use super::operator::Operator;
use super::plan::Plan;
use super::process::Process;
use super::proxy::{Order, Proxy, Setup, Tally};
use super::site::Site;
use super::usage::Job;
use hawser_sim::checker::Verdict;
use hawser_sim::report::{PathReport, Report};
use hawser_sim::scenario::{self, Action, Direction, End, Hop, Overrides, PATIENCE, Scenario};
use hawser_sim::time::{MILLI, Nanos};

/// The longest that the lab goes without looking at its processes.
const TICK: Nanos = 50 * MILLI;
/// The lines that may wait to be told. Beyond that, the endpoints' own backlogs take over.
const LINES: usize = 64;

/// One stream of someone else's traffic.
#[derive(Clone, Debug)]
pub struct Guest {
    /// What the endpoints' lines call it.
    pub name: String,
    /// Forward is from the near hops to the far ones.
    pub direction: Direction,
    /// Where its sender takes datagrams in.
    pub entry: SocketAddr,
    /// Where its receiver sends them.
    pub exit: SocketAddr,
}

/// What happens while guests are carried.
#[derive(Debug)]
pub enum News<'a> {
    /// Every stream is up, and the scenario's clock starts. The relays are here, by path.
    Up(&'a [Vec<SocketAddr>]),
    /// At this time of the scenario's, a fault begins.
    Fault(Nanos, &'a Action),
    /// Or ends.
    Healed(Nanos, &'a Action),
    /// An endpoint wrote this.
    Line(&'a Line),
}

/// The processes, and what the endpoints among them say.
struct Lab<'a> {
    members: Vec<Member>,
    proxies: Vec<Proxy>,
    lines: mpsc::Receiver<Line>,
    epochs: usize,
    tell: &'a mut dyn FnMut(News<'_>),
    stop: &'a dyn Fn() -> bool,
}

/// Carries `guests` in place of the scenario's own streams, until it ends or `stop` says so. Returns
/// what each path was offered in the forward direction.
///
/// There is one endpoint at the near side and one at the far, which a fault on any sender or
/// receiver respectively strikes.
pub fn carry(
    scenario: Scenario,
    guests: &[Guest],
    settings: &Settings,
    tell: &mut dyn FnMut(News<'_>),
    stop: &dyn Fn() -> bool,
) -> Result<Vec<PathReport>> {
    let streams = Some(guests.len());
    let plan = Plan::new(scenario.with(Overrides { streams, ..Overrides::default() })?);
    plan.check()?;
    let (scenario, site) = (&plan.scenario, Site::new(&plan, None)?);
    let (members, proxies) = prepare(&plan, &site, guests, settings)?;
    let (speaker, lines) = mpsc::sync_channel(LINES);
    let mut lab = Lab { members, proxies, lines, epochs: 0, tell, stop };
    for member in &mut lab.members {
        follow(member.job, member.process.start()?, &speaker);
    }

    let give_up = now() + PATIENCE;
    while lab.epochs < 2 * guests.len() && lab.wait_until(now() + MILLI)? {
        ensure!(now() < give_up, "the streams did not come up");
    }
    let origin = now();
    lab.proxies.iter_mut().try_for_each(|proxy| proxy.process.tell(&Order::Start(origin)))?;
    (lab.tell)(News::Up(&site.pools));

    let mut incidents = plan.incidents().into_iter().peekable();
    for (at, news) in faults(scenario) {
        if !lab.wait_until(origin + at)? {
            break;
        }
        while let Some(incident) = incidents.next_if(|incident| incident.at <= at) {
            if let Some(member) = crew::victim(&mut lab.members, &incident)
                && let Some(output) = member.undergo(incident.change)?
            {
                follow(member.job, output, &speaker);
            }
        }
        (lab.tell)(news);
    }
    lab.wait_until(origin + scenario.end())?;

    let mut tally = Tally::default();
    for proxy in &mut lab.proxies {
        tally.merge(&proxy.finish()?);
    }
    Ok(Report::new(scenario, &Verdict::default(), &tally.wire).paths)
}

/// Starts the proxies, and prepares the endpoints and relays.
fn prepare(
    plan: &Plan,
    site: &Site,
    guests: &[Guest],
    settings: &Settings,
) -> Result<(Vec<Member>, Vec<Proxy>)> {
    let (mut members, mut proxies) = (crew::relays(plan, site, settings)?, Vec::new());
    for (end, hop, job) in
        [(End::Sender, Hop::Near, Job::Sender), (End::Receiver, Hop::Far, Job::Receiver)]
    {
        let proxy = Proxy::start(&settings.program, &Setup::new(plan, site, settings, hop))?;
        let config = Operator(&plan.scenario).guesthouse(end, guests, site.home, &proxy)?;
        let name = format!("the {hop} endpoint");
        let process = Process::service(&settings.program, name, "endpoint", &config, None)?;
        let holds =
            site.streams(end).map(|stream| scenario::Process::End { stream, end }).collect();
        members.push(Member { process, job, holds });
        proxies.push(proxy);
    }
    Ok((members, proxies))
}

/// Every beginning and end of a fault, in order. Each incident falls at one of these times.
fn faults(scenario: &Scenario) -> Vec<(Nanos, News<'_>)> {
    let mut edges = Vec::new();
    for fault in &scenario.faults {
        for spell in scenario.spells(fault).iter() {
            edges.push((spell.start, News::Fault(spell.start, &fault.action)));
            edges.push((spell.end, News::Healed(spell.end, &fault.action)));
        }
    }
    edges.sort_by_key(|&(at, _)| at);
    edges
}

/// Reads one life of a member's output, on a thread that ends with it.
fn follow(job: Job, output: BufReader<ChildStdout>, speaker: &SyncSender<Line>) {
    let (mut lines, speaker) =
        (crew::lines(output).filter(move |_| job != Job::Relay), speaker.clone());
    thread::spawn(move || lines.try_for_each(|line| speaker.send(line)).is_ok());
}

impl Lab<'_> {
    /// Passes the endpoints' lines on meanwhile, and returns whether to go on.
    fn wait_until(&mut self, time: Nanos) -> Result<bool> {
        while now() < time && !(self.stop)() {
            self.members.iter_mut().try_for_each(|member| member.process.check())?;
            self.proxies.iter_mut().try_for_each(|proxy| proxy.process.check())?;
            let wait = Duration::from_nanos(time.saturating_sub(now()).min(TICK));
            if let Ok(line) = self.lines.recv_timeout(wait) {
                self.epochs += usize::from(matches!(line.event, Event::NewEpoch { .. }));
                (self.tell)(News::Line(&line));
            }
        }
        Ok(!(self.stop)())
    }
}
