//! One run: starts everything, plays the script and gathers the record.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use fastrand::Rng;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;

use crate::Options;
use crate::client::{self, Client};
use crate::net::{self, now, sleep_until};
use crate::processes::{Group, Processes};
use crate::proxy::{self, PATHS};
use crate::record::{Content, DEADLINE, Kind, MS, Node, Phase, Record, StreamRecord};
use crate::script::{self, Fault, Step, Who};

/// How long to wait for what should take a moment, so that only a stuck stream outlasts it.
const TIMEOUT: u64 = 30_000 * MS;

/// Plays one run.
pub fn play(options: &Options) -> Result<Record> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let scratch = tempfile::tempdir()?;
    let directory = std::path::absolute(options.keep.as_deref().unwrap_or(scratch.path()))?;
    std::fs::create_dir_all(&directory)?;
    let (mut processes, groups) = Processes::lay_out(options, &directory)?;
    let mut rng = Rng::with_seed(options.seed);
    let over = &AtomicBool::new(false);
    let streams = vec![StreamRecord::default(); Content::ALL.len() * usize::from(options.cranes)];
    let mut record = Record { streams, ..Record::default() };
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for group in &groups {
            let (traffic, losses) = (rng.fork(), rng.fork());
            threads.push((
                scope.spawn(move || client::send(&group.clients, &group.controls, over, traffic)),
                scope.spawn(move || client::receive(&group.clients, over)),
                scope.spawn(move || proxy::run(&group.hops, &group.cuts, over, losses)),
            ));
        }
        let runner = Runner {
            processes: &mut processes,
            groups: &groups,
            holders: vec![(0, 0); groups.len()],
        };
        let phases = runner.play_faults(options.seconds, &mut rng);
        over.store(true, Relaxed);
        for (group, (senders, receivers, proxy)) in threads.into_iter().enumerate() {
            let seen = senders
                .join()
                .expect("no panic")
                .into_iter()
                .zip(receivers.join().expect("no panic"));
            for (&Client { id, crane, content, framed, busy, .. }, (sent, (got, overflowed))) in
                groups[group].clients.iter().zip(seen)
            {
                record.streams[usize::from(id)] =
                    StreamRecord { crane, content, group, framed, busy, sent, got, overflowed };
            }
            let wire = proxy.join().expect("no panic");
            record.wire.datagrams += wire.datagrams;
            record.wire.oversize += wire.oversize;
            record.wire.readable += wire.readable;
            record.wire.fullest_second = record.wire.fullest_second.max(wire.fullest_second);
            record.wire.held_up += wire.held_up;
            record.wire.longest_hold = record.wire.longest_hold.max(wire.longest_hold);
        }
        phases.map(|phases| record.phases = phases)
    })?;
    ensure!(
        !net::wall_clock_was_stepped(),
        "the wall clock was stepped, so the record's times are false"
    );
    record.instances = processes.instances()?;
    Ok(record)
}

struct Runner<'a> {
    processes: &'a mut Processes,
    groups: &'a [Group],
    /// Which console holds each group, and its generation.
    holders: Vec<(usize, u32)>,
}

impl Runner<'_> {
    fn play_faults(mut self, seconds: u64, rng: &mut Rng) -> Result<Vec<Phase>> {
        let hold = (seconds * 1000 / 50).clamp(200, 4000);
        // Relays are given a second to carry their streams again, and only then is the next fault a single one.
        let rest = hold.min(1200) * MS;
        let groups = 0..self.groups.len();
        let ends = groups.clone().flat_map(|group| [Who::Crane(group), Who::Console(group)]);
        let steps =
            (0..PATHS.len()).map(Who::Relay).chain(ends).map(|who| (0, Step::Start(who))).collect();
        let mut phases =
            vec![self.phase(
                Fault { name: "start".into(), kind: Kind::Centre, group: None, steps },
                rest,
            )?];
        let end = now() + seconds * 1000 * MS;
        let mut schedule = script::schedule(groups.len(), hold, rng);
        let first_schedule = schedule.len();
        while phases.len() <= first_schedule || now() < end {
            if schedule.is_empty() {
                schedule = script::schedule(groups.len(), hold, rng);
            }
            let phase = self.phase(schedule.pop().expect("it was just filled"), rest)?;
            let is_stuck = phase.until > phase.healed + TIMEOUT;
            phases.push(phase);
            if is_stuck {
                break;
            }
        }

        phases.push(self.phase(script::stop_reading(1, 1000 + hold), rest)?);

        // The run ends on an overflow, so that nothing comes after it to reveal the loss.
        let Fault { name, kind, group, steps } = script::overflow(1);
        let from = now();
        steps.into_iter().try_for_each(|(_, step)| self.take(step))?;
        let healed = now();
        groups.clone().try_for_each(|group| self.take(Step::Silence(group)))?;
        sleep_until(now() + 1000 * MS);
        self.wait(|client, console| {
            let host = if client.content.goes_back() { 0 } else { console };
            !client.framed
                || client.accounted[host].load(Relaxed) == client.sent[host].load(Relaxed)
        });
        phases.push(Phase { name, kind, group, from, healed, until: now() });
        for end in [Who::Console, Who::Crane] {
            let nodes: Vec<Node> = groups.clone().map(|group| self.node(end(group))).collect();
            self.processes.stop(&nodes, now() + TIMEOUT)?;
            sleep_until(now() + 1000 * MS);
        }
        (0..PATHS.len()).try_for_each(|path| self.processes.kill(Node::Relay(path)))?;
        Ok(phases)
    }

    fn phase(&mut self, Fault { name, kind, group, steps }: Fault, rest: u64) -> Result<Phase> {
        let from = now();
        let (mut last, mut healed) = (0, from);
        for (ms, step) in steps {
            // Timed from the step before, so that a busy machine cannot shorten a fault.
            sleep_until(now() + (ms - last) * MS);
            (last, healed) = (ms, now());
            self.take(step)?;
        }
        if let Some(group) =
            group.filter(|&group| self.groups[group].controls.silenced.load(Relaxed))
        {
            sleep_until(now() + 1500 * MS);
            self.groups[group].controls.silenced.store(false, Relaxed);
        }
        let fresh = now() + 2 * DEADLINE;
        self.wait(|client, _| client.last_message_at.load(Relaxed) > fresh);
        let until = now();
        sleep_until(until + rest);
        Ok(Phase { name, kind, group, from, healed, until })
    }

    /// Waits until `is_done` holds for each stream and the console that holds its crane.
    fn wait(&self, is_done: impl Fn(&Client, usize) -> bool) {
        let limit = now() + TIMEOUT;
        for (group, &(console, _)) in self.groups.iter().zip(&self.holders) {
            while now() < limit && !group.clients.iter().all(|client| is_done(client, console)) {
                sleep_until(now() + 5 * MS);
            }
        }
    }

    fn node(&self, who: Who) -> Node {
        match who {
            Who::Relay(path) => Node::Relay(path),
            Who::Console(group) => Node::Console(group, self.holders[group].0),
            Who::Rival(group) => Node::Console(group, 1 - self.holders[group].0),
            Who::Crane(group) => Node::Crane(group),
        }
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let groups = self.groups;
        let struck =
            |group: Option<usize>| group.map_or(groups, |group| &groups[group..=group]).iter();
        match step {
            Step::Start(who) => match self.node(who) {
                node @ Node::Console(group, console) => {
                    groups[group].controls.sending[console].store(true, Relaxed);
                    self.processes.start(node, self.holders[group].1)?;
                }
                node => self.processes.start(node, 0)?,
            },
            Step::Kill(who) => {
                self.processes.kill(self.node(who))?;
                if let Who::Rival(group) = who {
                    groups[group].controls.sending[1 - self.holders[group].0].store(false, Relaxed);
                }
            }
            Step::Pause(who) => self.processes.signal(self.node(who), Signal::SIGSTOP)?,
            Step::Wake(who) => self.processes.signal(self.node(who), Signal::SIGCONT)?,
            Step::Cut(group, hops) => {
                struck(group).for_each(|group| _ = group.cuts.fetch_or(hops, Relaxed))
            }
            Step::Mend(group, hops) => {
                struck(group).for_each(|group| _ = group.cuts.fetch_and(!hops, Relaxed))
            }
            Step::Promote(group) => {
                self.holders[group] = (1 - self.holders[group].0, self.holders[group].1 + 1)
            }
            Step::Silence(group) => groups[group].controls.silenced.store(true, Relaxed),
            Step::NotReading(group, stops) => {
                let video = groups[group].clients.iter().rfind(|it| it.content == Content::Video);
                video.expect("a group has cranes").not_reading.store(stops, Relaxed);
            }
            Step::Burst(group, count) => {
                groups[group].controls.burst.store(count, Relaxed);
                while groups[group].controls.burst.load(Relaxed) > 0 {
                    sleep_until(now() + MS / 10);
                }
            }
        }
        Ok(())
    }
}
