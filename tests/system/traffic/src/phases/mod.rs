//! Plays one fault after another, each when every stream has resumed from the last.
//!
//! The cranes form two groups. Each group shares one process, and has two consoles with one key.

mod script;

use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, Ordering::Relaxed};

use crate::limits::{DEADLINE, STUCK};
use crate::plan::{GROUPS, Node};
use crate::record::{Kind, Phase, Record};
use crate::run::Shared;
use crate::site::Site;
use crate::sys::{self, MS, now, sleep_until};
pub use script::cut;
use script::{Fault, Step, Who};

/// What the script tells the proxies and the applications of one group.
#[derive(Default)]
pub struct Controls {
    pub cuts: AtomicU16,
    /// Whether each console is given messages. The cranes always are.
    pub sending: [AtomicBool; 2],
    pub silenced: AtomicBool,
    /// So many full messages are to go to the first crane at once; zero again when they have.
    pub burst: AtomicU32,
    /// Whether the last crane's video is not read, and its socket holds next to nothing.
    pub not_reading: AtomicBool,
}

struct Player<'a, 'case> {
    site: &'a mut Site<'case>,
    record: &'a mut Record,
    shared: &'a Shared,
    /// Which console holds each group, and its generation.
    holders: [(usize, u32); GROUPS],
}

pub fn play(site: &mut Site, record: &mut Record, shared: &Shared) {
    let (ms, mut rng) = (site.case.ms, fastrand::Rng::with_seed(site.case.seed));
    // These draws are part of what a seed means: without them it would give other faults.
    (0..2 * GROUPS).for_each(|_| _ = rng.fork());
    let hold = (ms / 50).clamp(200, 4000);
    // Relays get a second to carry their streams again. Only then is the next fault a single one.
    let rest = hold.min(1200) * MS;
    let mut player = Player { site, record, shared, holders: [(0, 0); GROUPS] };
    let steps = (0..GROUPS).map(|group| (0, Step::Start(Who::Console(group)))).collect();
    player.phase(Fault { name: "start".into(), kind: Kind::Centre, group: None, steps }, rest);
    let end = now() + ms * MS;
    let mut flows = true;
    for round in 0.. {
        let faults = script::schedule(GROUPS, hold, &mut rng).into_iter().rev();
        flows &= faults.take_while(|_| round == 0 || now() < end).all(|it| player.phase(it, rest));
        if !flows || now() >= end {
            break;
        }
    }
    player.phase(script::stop_reading(1, 1000 + hold), rest);
    player.finish();
}

impl Player<'_, '_> {
    /// Returns whether every stream resumed.
    fn phase(&mut self, Fault { name, kind, group, steps }: Fault, rest: u64) -> bool {
        let from = now();
        let (mut last, mut healed) = (0, from);
        for (ms, step) in steps {
            // Timed from the step before, so that a busy machine cannot shorten a fault.
            sleep_until(now() + (ms - last) * MS);
            (last, healed) = (ms, now());
            self.take(step);
        }
        for controls in self.shared.groups.iter().filter(|it| it.silenced.load(Relaxed)) {
            sleep_until(now() + 1500 * MS);
            controls.silenced.store(false, Relaxed);
        }
        let (fresh, streams) = (now() + 2 * DEADLINE, &self.site.case.streams);
        let wanted: usize = streams.iter().map(|stream| stream.cranes.len()).sum();
        let flows = wait(|| {
            let sinks = self.record.sinks.iter().zip(&self.shared.last_message_at);
            let heard = sinks.filter(|(_, at)| at.load(Relaxed) > fresh);
            let mut heard: Vec<_> = heard.map(|(sink, _)| (sink.stream, sink.crane)).collect();
            heard.dedup();
            heard.len() == wanted
        });
        self.record.phases.push(Phase { name, kind, group, from, healed, until: now() });
        sleep_until(now() + rest);
        flows
    }

    /// The run ends on an overflow, so that nothing comes after it to reveal the loss.
    fn finish(mut self) {
        let (from, Fault { name, kind, group, steps }) = (now(), script::overflow(1));
        steps.into_iter().for_each(|(_, step)| self.take(step));
        let healed = now();
        (0..GROUPS).for_each(|group| self.take(Step::Silence(group)));
        sleep_until(now() + 1000 * MS);
        let rivals = [0, 1].map(|group| self.node(Who::Rival(group)));
        wait(|| {
            self.record.sources.iter().zip(&self.shared.progress).all(|(source, progress)| {
                rivals.contains(&source.node)
                    || self.site.case.is_bare(source.stream, source.crane)
                    || progress.accounted.load(Relaxed) == progress.sent.load(Relaxed)
            })
        });
        self.record.phases.push(Phase { name, kind, group, from, healed, until: now() });
    }

    fn node(&self, who: Who) -> Node {
        match who {
            Who::Relay(path) => Node::Relay(path, 0),
            Who::Console(group) => Node::Centre(group + GROUPS * self.holders[group].0),
            Who::Rival(group) => Node::Centre(group + GROUPS * (1 - self.holders[group].0)),
            Who::Crane(group) => Node::Crane(group + 1),
        }
    }

    fn signal(&self, who: Who, signal: i32) {
        if let Some(life) = self.site.running(self.node(who)) {
            sys::signal(self.site.children[life].id(), signal);
        }
    }

    fn take(&mut self, step: Step) {
        let groups = &self.shared.groups[..];
        let struck = |group: Option<usize>| group.map_or(groups, |it| &groups[it..=it]).iter();
        match step {
            Step::Start(who) => {
                let (node, mut generation) = (self.node(who), 0);
                if let Node::Centre(host) = node {
                    groups[host % GROUPS].sending[host / GROUPS].store(true, Relaxed);
                    generation = self.holders[host % GROUPS].1;
                }
                if self.site.running(node).is_none() {
                    self.site.start_as(node, generation);
                }
            }
            Step::Kill(who) => {
                let life = self.site.running(self.node(who));
                if let Some(life) = life.filter(|life| !self.site.has_exited(*life)) {
                    self.site.end(life, sys::SIGKILL);
                    self.site.children[life].wait().unwrap();
                    self.site.has_exited(life);
                }
                if let Who::Rival(group) = who {
                    groups[group].sending[1 - self.holders[group].0].store(false, Relaxed);
                }
            }
            Step::Pause(who) => self.signal(who, sys::SIGSTOP),
            Step::Wake(who) => {
                self.record.wakes.push((self.node(who), now()));
                self.signal(who, sys::SIGCONT)
            }
            Step::Cut(group, hops) => {
                struck(group).for_each(|it| _ = it.cuts.fetch_or(hops, Relaxed))
            }
            Step::Mend(group, hops) => {
                struck(group).for_each(|it| _ = it.cuts.fetch_and(!hops, Relaxed))
            }
            Step::Promote(group) => {
                self.holders[group] = (1 - self.holders[group].0, self.holders[group].1 + 1);
                self.record.takes.push((group + GROUPS * self.holders[group].0, (now(), now())));
            }
            Step::Silence(group) => groups[group].silenced.store(true, Relaxed),
            Step::NotReading(group, stops) => groups[group].not_reading.store(stops, Relaxed),
            Step::Burst(group, count) => {
                groups[group].burst.store(count, Relaxed);
                while groups[group].burst.load(Relaxed) > 0 {
                    sleep_until(now() + MS / 10);
                }
            }
        }
    }
}

fn wait(is_done: impl Fn() -> bool) -> bool {
    let limit = now() + STUCK;
    while now() < limit && !is_done() {
        sleep_until(now() + 5 * MS);
    }
    is_done()
}
