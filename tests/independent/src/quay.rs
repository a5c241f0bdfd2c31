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
use crate::proxy::{self, PATHS};
use crate::record::{Act, Crane, DEADLINE, Kind, MS, Node, Record};
use crate::script::{self, Scene, Step, Who};
use crate::site::{Berth, Site};

/// How long to wait for what should take a moment, so that only a stuck stream outlasts it.
const PATIENCE: u64 = 30_000 * MS;

/// Plays one run.
pub fn play(options: &Options) -> Result<Record> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let scratch = tempfile::tempdir()?;
    let directory = std::path::absolute(options.keep.as_deref().unwrap_or(scratch.path()))?;
    std::fs::create_dir_all(&directory)?;
    let (mut site, berths) = Site::lay_out(options, &directory)?;
    let mut rng = Rng::with_seed(options.seed);
    let over = &AtomicBool::new(false);
    let mut record =
        Record { cranes: vec![Crane::default(); options.cranes.into()], ..Record::default() };
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for berth in &berths {
            let (traffic, weather) = (rng.fork(), rng.fork());
            threads.push((
                scope.spawn(move || client::consoles(&berth.clients, &berth.orders, over, traffic)),
                scope.spawn(move || client::cranes(&berth.clients, over)),
                scope.spawn(move || proxy::run(&berth.hops, &berth.cuts, over, weather)),
            ));
        }
        let director =
            Director { site: &mut site, berths: &berths, holders: vec![(0, 0); berths.len()] };
        let acts = director.direct(options.seconds, &mut rng);
        over.store(true, Relaxed);
        for (berth, (consoles, cranes, proxy)) in threads.into_iter().enumerate() {
            let seen = consoles
                .join()
                .expect("no panic")
                .into_iter()
                .zip(cranes.join().expect("no panic"));
            for (&Client { id, framed, busy, .. }, (sent, (got, overflowed))) in
                berths[berth].clients.iter().zip(seen)
            {
                record.cranes[usize::from(id)] =
                    Crane { berth, framed, busy, sent, got, overflowed };
            }
            let wire = proxy.join().expect("no panic");
            record.wire.datagrams += wire.datagrams;
            record.wire.oversize += wire.oversize;
            record.wire.readable += wire.readable;
            record.wire.fullest_second = record.wire.fullest_second.max(wire.fullest_second);
            record.wire.held_up += wire.held_up;
            record.wire.longest_hold = record.wire.longest_hold.max(wire.longest_hold);
        }
        acts.map(|acts| record.acts = acts)
    })?;
    ensure!(
        !net::wall_clock_was_stepped(),
        "the wall clock was stepped, so the record's times are false"
    );
    record.lives = site.lives()?;
    Ok(record)
}

struct Director<'a> {
    site: &'a mut Site,
    berths: &'a [Berth],
    /// Which console holds each berth, and its generation.
    holders: Vec<(usize, u32)>,
}

impl Director<'_> {
    fn direct(mut self, seconds: u64, rng: &mut Rng) -> Result<Vec<Act>> {
        let hold = (seconds * 1000 / 50).clamp(200, 4000);
        // Relays are given a second to carry their streams again, and only then is the next fault a single one.
        let rest = hold.min(1200) * MS;
        let berths = 0..self.berths.len();
        let ends = berths.clone().flat_map(|berth| [Who::Receiver(berth), Who::Sender(berth)]);
        let steps =
            (0..PATHS.len()).map(Who::Relay).chain(ends).map(|who| (0, Step::Start(who))).collect();
        let mut acts =
            vec![self.act(
                Scene { name: "start".into(), kind: Kind::Centre, berth: None, steps },
                rest,
            )?];
        let end = now() + seconds * 1000 * MS;
        let mut deck = script::deck(berths.len(), hold, rng);
        let first_deck = deck.len();
        while acts.len() <= first_deck || now() < end {
            if deck.is_empty() {
                deck = script::deck(berths.len(), hold, rng);
            }
            let act = self.act(deck.pop().expect("it was just filled"), rest)?;
            let is_stuck = act.until > act.healed + PATIENCE;
            acts.push(act);
            if is_stuck {
                break;
            }
        }

        acts.push(self.act(script::deafness(1, 1000 + hold), rest)?);

        // The run ends on an overflow, so that nothing comes after it to reveal the loss.
        let Scene { name, kind, berth, steps } = script::overflow(1);
        let from = now();
        steps.into_iter().try_for_each(|(_, step)| self.take(step))?;
        let healed = now();
        berths.clone().try_for_each(|berth| self.take(Step::Hush(berth)))?;
        sleep_until(now() + 1000 * MS);
        self.wait(|client, console| {
            !client.framed
                || client.accounted[console].load(Relaxed) == client.sent[console].load(Relaxed)
        });
        acts.push(Act { name, kind, berth, from, healed, until: now() });
        for end in [Who::Sender, Who::Receiver] {
            let nodes: Vec<Node> = berths.clone().map(|berth| self.node(end(berth))).collect();
            self.site.stop(&nodes, now() + PATIENCE)?;
            sleep_until(now() + 1000 * MS);
        }
        (0..PATHS.len()).try_for_each(|path| self.site.kill(Node::Relay(path)))?;
        Ok(acts)
    }

    fn act(&mut self, Scene { name, kind, berth, steps }: Scene, rest: u64) -> Result<Act> {
        let from = now();
        let (mut last, mut healed) = (0, from);
        for (ms, step) in steps {
            // Timed from the step before, so that a busy machine cannot shorten a fault.
            sleep_until(now() + (ms - last) * MS);
            (last, healed) = (ms, now());
            self.take(step)?;
        }
        if let Some(berth) = berth.filter(|&berth| self.berths[berth].orders.hushed.load(Relaxed)) {
            sleep_until(now() + 1500 * MS);
            self.berths[berth].orders.hushed.store(false, Relaxed);
        }
        let fresh = now() + 2 * DEADLINE;
        self.wait(|client, _| client.last_message_at.load(Relaxed) > fresh);
        let until = now();
        sleep_until(until + rest);
        Ok(Act { name, kind, berth, from, healed, until })
    }

    /// Waits until `is_done` holds for each crane and the console that holds it.
    fn wait(&self, is_done: impl Fn(&Client, usize) -> bool) {
        let limit = now() + PATIENCE;
        for (berth, &(console, _)) in self.berths.iter().zip(&self.holders) {
            while now() < limit && !berth.clients.iter().all(|client| is_done(client, console)) {
                sleep_until(now() + 5 * MS);
            }
        }
    }

    fn node(&self, who: Who) -> Node {
        match who {
            Who::Relay(path) => Node::Relay(path),
            Who::Sender(berth) => Node::Sender(berth, self.holders[berth].0),
            Who::Rival(berth) => Node::Sender(berth, 1 - self.holders[berth].0),
            Who::Receiver(berth) => Node::Receiver(berth),
        }
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let berths = self.berths;
        let struck =
            |berth: Option<usize>| berth.map_or(berths, |berth| &berths[berth..=berth]).iter();
        match step {
            Step::Start(who) => match self.node(who) {
                node @ Node::Sender(berth, console) => {
                    berths[berth].orders.sending[console].store(true, Relaxed);
                    self.site.start(node, self.holders[berth].1)?;
                }
                node => self.site.start(node, 0)?,
            },
            Step::Kill(who) => {
                self.site.kill(self.node(who))?;
                if let Who::Rival(berth) = who {
                    berths[berth].orders.sending[1 - self.holders[berth].0].store(false, Relaxed);
                }
            }
            Step::Pause(who) => self.site.signal(self.node(who), Signal::SIGSTOP)?,
            Step::Wake(who) => self.site.signal(self.node(who), Signal::SIGCONT)?,
            Step::Cut(berth, hops) => {
                struck(berth).for_each(|berth| _ = berth.cuts.fetch_or(hops, Relaxed))
            }
            Step::Mend(berth, hops) => {
                struck(berth).for_each(|berth| _ = berth.cuts.fetch_and(!hops, Relaxed))
            }
            Step::Promote(berth) => {
                self.holders[berth] = (1 - self.holders[berth].0, self.holders[berth].1 + 1)
            }
            Step::Hush(berth) => berths[berth].orders.hushed.store(true, Relaxed),
            Step::Deaf(berth, is_deaf) => {
                let crane = berths[berth].clients.last().expect("a berth has cranes");
                crane.deaf.store(is_deaf, Relaxed);
            }
            Step::Burst(berth, count) => {
                berths[berth].orders.burst.store(count, Relaxed);
                while berths[berth].orders.burst.load(Relaxed) > 0 {
                    sleep_until(now() + MS / 10);
                }
            }
        }
        Ok(())
    }
}
