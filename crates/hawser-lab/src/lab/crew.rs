//! The endpoints and relays that one host runs, and the faults that strike them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::num::NonZeroUsize;
use std::process::ChildStdout;

use anyhow::Result;
use hawser_daemon::log::Line;
use nix::sys::signal::Signal;

use super::Settings;
use super::crane::Crane;
use super::operator::Operator;
use super::plan::Plan;
use super::process::Process;
use super::proxy::Proxy;
use super::site::Site;
use super::usage::Job;
use hawser_sim::scenario::{self, Change, End, Incident};
use hawser_sim::time::SECOND;

/// One endpoint or relay.
pub struct Member {
    /// Its process, which is not started yet.
    pub process: Process,
    /// What it is for.
    pub job: Job,
    /// All that a fault may call it.
    pub holds: Vec<scenario::Process>,
}

/// The member that `incident` strikes, if it is one of these and has not been struck already. A
/// fault may name many streams of one process.
pub fn victim<'a>(members: &'a mut [Member], incident: &Incident) -> Option<&'a mut Member> {
    let member = members.iter_mut().find(|member| member.holds.contains(&incident.process))?;
    (member.process.is_alive() != (incident.change == Change::Restart)).then_some(member)
}

/// What a member says in one life. A kill may cut the last line short.
pub fn lines(output: BufReader<ChildStdout>) -> impl Iterator<Item = Line> {
    output.lines().map_while(Result::ok).filter_map(|line| line.parse().ok())
}

impl Member {
    /// Makes the change, and returns the output of a new life.
    pub fn undergo(&mut self, change: Change) -> Result<Option<BufReader<ChildStdout>>> {
        match change {
            Change::Restart => return self.process.start().map(Some),
            Change::Kill => self.process.kill(),
            Change::Pause => self.process.signal(Signal::SIGSTOP)?,
            Change::Wake => self.process.signal(Signal::SIGCONT)?,
        }
        Ok(None)
    }
}

/// Prepares the relays of `site`.
pub fn relays(plan: &Plan, site: &Site, settings: &Settings) -> Result<Vec<Member>> {
    let all = plan.work(0..plan.scenario.stream_count());
    let relays = site.relays.iter().map(|&(path, relay, listen)| {
        let pool = &plan.scenario.paths[path];
        let config = Operator(&plan.scenario).relay(
            path,
            listen,
            // A relay does about half of what an end does for each message.
            settings
                .threads(all / pool.relays as f64)
                .div_ceil(NonZeroUsize::MIN.saturating_add(1)),
        )?;
        let name = format!("relay {relay} of {}", pool.name);
        let process = Process::service(&settings.program, name, "relay", &config, None)?;
        let holds = vec![scenario::Process::Relay { path, relay }];
        Ok(Member { process, job: Job::Relay, holds })
    });
    relays.collect()
}

/// Prepares the endpoints that hold this end of the streams of `site`, behind `proxy`.
pub fn endpoints(
    plan: &Plan,
    site: &Site,
    settings: &Settings,
    end: End,
    proxy: &Proxy,
    cranes: &mut [Crane<'_, '_>],
) -> Result<Vec<Member>> {
    let first = site.streams(end).start;
    let mut members = Vec::new();
    for streams in companies(plan, site, end) {
        let clock_ahead_s = settings.own_clocks.then(|| 1_000 * (2 * streams[0] as u64 + 1));
        let clock_ahead_s = clock_ahead_s.map(|seconds| seconds + 1_000 * end as u64);
        let mut ends = Vec::new();
        for &stream in &streams {
            let gateway = match end {
                End::Sender => site.gateway(stream),
                End::Receiver => {
                    let crane = &mut cranes[stream - first];
                    crane.clock_ahead = clock_ahead_s.unwrap_or(0) * SECOND;
                    crane.address()
                }
            };
            ends.push((stream, gateway));
        }
        let threads = settings.threads(plan.work(streams.iter().copied()));
        let config = Operator(&plan.scenario).endpoint(end, &ends, site.home, proxy, threads)?;
        let (job, name) = match end {
            End::Sender => (Job::Sender, format!("the sender of stream {}", streams[0])),
            End::Receiver => (Job::Receiver, format!("the receiver of stream {}", streams[0])),
        };
        let process =
            Process::service(&settings.program, name, "endpoint", &config, clock_ahead_s)?;
        let holds = streams.iter().map(|&stream| scenario::Process::End { stream, end }).collect();
        members.push(Member { process, job, holds });
    }
    Ok(members)
}

/// The streams that share each process. One that a fault names is alone at both ends, and a
/// centre's senders are apart from any other's.
fn companies(plan: &Plan, site: &Site, end: End) -> Vec<Vec<usize>> {
    let named = plan.scenario.incidents().into_iter().filter_map(|i| match i.process {
        scenario::Process::End { stream, .. } => Some(stream),
        scenario::Process::Relay { .. } => None,
    });
    let named: BTreeSet<_> = named.collect();
    let mut companies = BTreeMap::<_, Vec<_>>::new();
    for stream in site.streams(end) {
        let centre = (0..plan.centres).find(|&c| plan.centre_streams(c).contains(&stream));
        let key = match named.get(&stream) {
            Some(_) => (Some(stream), None),
            None => (None, centre.filter(|_| end == End::Sender)),
        };
        companies.entry(key).or_default().push(stream);
    }
    companies.into_values().collect()
}
