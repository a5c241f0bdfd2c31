//! Plays one case, and returns its record.

use std::fs;
use std::path::Path;
use std::process::Child;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::{self, Scope};

use crate::clients::{self, Sender};
use crate::holdups;
use crate::limits::{STALL, STUCK};
use crate::network::{self, Hop};
use crate::phases;
use crate::plan::{Act, Case, GROUPS, Node, Way, group_of};
use crate::record::{Frame, Record, Send, Sink, Source, Timing};
use crate::site::Site;
use crate::sys::{self, MS, Rng, now};

/// How many messages a source has sent, and up to which of them the frames have accounted for.
#[derive(Default)]
pub struct Progress {
    pub sent: AtomicU64,
    pub accounted: AtomicU64,
}

#[derive(Default)]
pub struct Shared {
    /// When the traffic starts. Until that is known, the end of time.
    pub start: AtomicU64,
    pub over: AtomicBool,
    pub script_over: AtomicBool,
    pub wall_offset: u64,
    pub groups: [phases::Controls; GROUPS],
    /// By source.
    pub progress: Vec<Progress>,
    /// By sink.
    pub last_message_at: Vec<AtomicU64>,
}

/// Stops the threads also if the script panics.
struct Stopper<'a>(&'a AtomicBool);

impl Drop for Stopper<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// An empty vector whose pages have been touched already.
fn warm<T: Clone>(filler: T, len: usize) -> Vec<T> {
    let mut all = vec![filler; len];
    all.clear();
    all
}

fn hops(site: &Site, threads: usize) -> Vec<Vec<Hop>> {
    let case = site.case;
    let mut groups: Vec<Vec<Hop>> = (0..threads).map(|_| Vec::new()).collect();
    let far = (1..=case.cranes.min(case.proxied)).map(|crane| (crane, Some(crane)));
    let near = 1..=if case.phased { case.cranes } else { usize::from(!case.large) };
    for (number, crane) in near.map(|number| (number, None)).chain(far) {
        for path in 0..case.paths.len() {
            let front = |relay| match crane {
                Some(_) => site.front(crane, path, relay),
                None => site.near_front(number, path, relay),
            };
            let fronts =
                (0..case.relays).map(|it| (sys::bind(front(it)), site.relay(path, it))).collect();
            let group = case.phased.then_some(group_of(number));
            groups[(crane.unwrap_or(0) + path) % threads].push(Hop { crane, group, path, fronts });
        }
    }
    groups
}

fn canary(core: usize, real_time: bool, shared: &Shared) -> Timing {
    sys::pin(&[core]);
    if real_time {
        sys::real_time(5);
    }
    let mut timing = Timing::default();
    while !shared.over.load(Relaxed) {
        let due = now() + 2 * MS;
        sys::sleep_until(due);
        if due > shared.start.load(Relaxed) {
            timing.note(due, now(), 2 * STALL);
        }
    }
    timing
}

fn await_epochs(site: &mut Site) {
    let (give_up, wanted) =
        (now() + 20_000 * MS, site.case.streams.iter().map(|stream| 2 * stream.cranes.len()).sum());
    // Cranes that list their consoles obey nobody until a take, which fails while they are starting.
    let mut needs_take = site.case.standby;
    loop {
        if let Some(life) = site.running(Node::Centre(0)).filter(|_| needs_take) {
            needs_take = !site.take(life).wait().unwrap().success();
        }
        let lines = (0..site.lives.len()).flat_map(|life| site.lines(life));
        if !needs_take && lines.filter(|line| line.text("event") == "new_epoch").count() >= wanted {
            return;
        }
        for life in 0..site.lives.len() {
            assert!(
                !site.has_exited(life),
                "{:?} exited at its start: {}",
                site.lives[life].node,
                site.errors(life)
            );
        }
        assert!(now() < give_up, "not every stream had an epoch after 20 s");
        sys::sleep_until(now() + 100 * MS);
    }
}

fn change_state(state: &Path, act: Act) {
    let saved = state.with_extension("saved");
    let files = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().collect::<Vec<_>>();
    let copy = |from: &Path, to: &Path| {
        let _ = fs::remove_dir_all(to);
        fs::create_dir_all(to).unwrap();
        assert!(!files(from).is_empty(), "{} is empty", from.display());
        files(from).iter().for_each(|file| drop(fs::copy(file.path(), to.join(file.file_name()))));
    };
    match act {
        Act::SaveState => copy(state, &saved),
        Act::RestoreState => copy(&saved, state),
        Act::EmptyState => files(state).iter().for_each(|file| drop(fs::remove_file(file.path()))),
        _ => {
            files(state).iter().for_each(|file| drop(fs::write(file.path(), b"\xff\x00half a fi")))
        }
    }
}

/// What is left to do for a fault that has begun.
enum Later {
    Start { at: u64, after: usize },
    StartAfterExit { wait: u64, after: usize },
    Continue { at: u64, life: usize },
    Take { host: usize, from: u64, command: Child },
}

/// Plays the faults until `until`. A fault on a node that is down or stopped is left out.
fn script<'scope>(
    site: &mut Site,
    record: &mut Record,
    until: u64,
    scope: &'scope Scope<'scope, '_>,
) {
    let mut faults = site.case.faults.clone();
    faults.sort_by_key(|fault| fault.at);
    let (mut faults, mut later, mut used) = (faults.into_iter().peekable(), Vec::new(), None);
    while now() < until {
        while let Some(fault) = faults.next_if(|fault| record.start + fault.at * MS <= now()) {
            let stopped = |life: &usize| {
                later.iter().any(
                    |todo| matches!(todo, Later::Continue { life: other, .. } if other == life),
                )
            };
            match (fault.act, site.running(fault.node).filter(|life| !stopped(life))) {
                (Act::SaveState | Act::RestoreState | Act::EmptyState | Act::DamageState, _) => {
                    change_state(&site.state(fault.node), fault.act)
                }
                (_, None) => {}
                (Act::Kill(ms), Some(life)) => {
                    site.end(life, sys::SIGKILL);
                    later.push(Later::Start { at: now() + ms * MS, after: life });
                }
                (Act::Term(ms), Some(life)) => {
                    site.end(life, sys::SIGTERM);
                    later.push(Later::StartAfterExit { wait: ms * MS, after: life });
                }
                (Act::Stop(ms), Some(life)) => {
                    site.lives[life].pauses.push((now(), u64::MAX));
                    sys::signal(site.children[life].id(), sys::SIGSTOP);
                    later.push(Later::Continue { at: now() + ms * MS, life });
                }
                (Act::Reload, Some(life)) => sys::signal(site.children[life].id(), sys::SIGHUP),
                (Act::Take, Some(life)) => {
                    let Node::Centre(host) = fault.node else { unreachable!() };
                    later.push(Later::Take { host, from: now(), command: site.take(life) });
                }
                (Act::Crowd(ms), Some(_)) => {
                    for _ in 0..3 {
                        let (cores, until) = (site.centre_cores.clone(), now() + ms * MS);
                        scope.spawn(move || {
                            sys::pin(&cores);
                            while now() < until {}
                        });
                    }
                }
            }
        }
        later.retain_mut(|todo| match *todo {
            Later::Start { at, after } if now() >= at && site.has_exited(after) => {
                site.start(site.lives[after].node);
                false
            }
            Later::StartAfterExit { wait, after } if site.has_exited(after) => {
                *todo = Later::Start { at: now() + wait, after };
                true
            }
            Later::Continue { at, life } if now() >= at => {
                sys::signal(site.children[life].id(), sys::SIGCONT);
                site.lives[life].pauses.last_mut().unwrap().1 = now();
                false
            }
            Later::Take { host, from, ref mut command } => {
                let Some(status) = command.try_wait().unwrap() else { return true };
                assert!(status.success(), "hawser take failed");
                record.takes.push((host, (from, now())));
                false
            }
            _ => true,
        });
        if now()
            >= record.start
                + (record.centre_load.len() as u64 + u64::from(used.is_some())) * 1000 * MS
        {
            let time = site.running(Node::Centre(0)).map_or(0, |life| site.processor_time(life));
            record
                .centre_load
                .extend(used.replace(time).map(|before| time.saturating_sub(before) as f64 / 1e9));
        }
        sys::sleep_until(now() + MS / 2);
    }
}

/// Stops the centres, then the cranes, then the relays.
fn shut_down(site: &mut Site) {
    let rank = |node| match node {
        Node::Centre(_) => 0,
        Node::Crane(_) => 1,
        Node::Relay(..) => 2,
    };
    for turn in 0..3 {
        let lives: Vec<usize> =
            (0..site.lives.len()).filter(|life| rank(site.lives[*life].node) == turn).collect();
        for &life in &lives {
            if !site.has_exited(life) && site.lives[life].signalled.is_none() {
                site.end(life, if turn == 2 { sys::SIGINT } else { sys::SIGTERM });
            }
        }
        let give_up = now() + STUCK;
        while lives.iter().filter(|life| !site.has_exited(**life)).count() > 0 && now() < give_up {
            sys::sleep_until(now() + MS);
        }
        sys::sleep_until(
            now()
                + if site.case.phased {
                    1000 * MS
                } else if turn == 0 {
                    200 * MS
                } else {
                    0
                },
        );
    }
}

pub fn play(case: &Case, hawser: &Path, dir: &Path, cores: &[usize]) -> Record {
    // The checker keeps two cores in five for itself.
    let (own, theirs) = match sys::owns_the_cores() {
        true => cores.split_at((cores.len() * 2 / 5).max(1)),
        false => (
            &cores[..cores.len().min(if case.large { 4 } else { (case.cranes / 4).max(2) })],
            cores,
        ),
    };
    let (centre_cores, others) =
        if case.large && theirs.len() > 1 { theirs.split_at(1) } else { (theirs, theirs) };
    sys::reserve(own);
    let (hawser, dir, cores, centre_cores) =
        (hawser.into(), dir.into(), others.into(), centre_cores.into());
    let (started, new_processes) = mpsc::channel();
    let mut site = Site {
        case,
        hawser,
        dir,
        cores,
        centre_cores,
        lives: Vec::new(),
        children: Vec::new(),
        started,
    };
    site.write_files();
    // To grow the table of descriptors later would stall every thread.
    drop((0..900).map(|_| fs::File::open("/dev/null")).collect::<Vec<_>>());

    let mut record = Record::default();
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for (stream, about) in case.streams.iter().enumerate() {
        for &crane in &about.cranes {
            let schedule = clients::schedule(case, stream, crane);
            for node in case.ends(crane) {
                let gateway = site.gateway(node, stream, crane);
                if matches!(node, Node::Crane(_)) == (about.way == Way::ToCentre) {
                    let (id, mut source) =
                        (senders.len(), Source { stream, crane, node, sends: Vec::new() });
                    record.sources.push(source.clone());
                    source.sends = warm(Send { before: 1, after: 1, hash: 1 }, schedule.len());
                    senders.push(Sender { id, source, gateway, schedule: schedule.clone() });
                } else {
                    let mut sink = Sink {
                        stream,
                        crane,
                        node,
                        frames: Vec::new(),
                        unread: (0, 0),
                        overflows: 0,
                    };
                    record.sinks.push(sink.clone());
                    sink.frames = warm(Frame { at: 1, ..Frame::default() }, schedule.len() + 100);
                    receivers.push((sys::bind(gateway), sink));
                }
            }
        }
    }

    let shared = &Shared {
        start: AtomicU64::new(u64::MAX),
        wall_offset: sys::wall_offset(),
        progress: senders.iter().map(|_| Progress::default()).collect(),
        last_message_at: receivers.iter().map(|_| 0.into()).collect(),
        ..Shared::default()
    };
    let thread_of =
        |it: &Sender| if case.phased { group_of(it.source.crane) } else { it.id % own.len() };
    senders.sort_by_key(thread_of);
    thread::scope(|scope| {
        let stopper = Stopper(&shared.over);
        let proxy = |(i, hops): (usize, _)| {
            scope.spawn(move || {
                sys::reserve(&own[i..=i]);
                sys::warm_heap();
                sys::real_time(10);
                network::run(case, hops, shared, Rng::new(&[case.seed, 4, i as u64]))
            })
        };
        let proxies: Vec<_> = hops(&site, own.len()).into_iter().enumerate().map(proxy).collect();
        let watch = |&core: &usize| {
            let real_time = !others.contains(&core);
            scope.spawn(move || canary(core, real_time, shared))
        };
        let canaries: Vec<_> = theirs.iter().filter(|_| sys::owns_the_cores()).map(watch).collect();
        let is_watched = case.phased || !(case.large || case.faults.is_empty());
        let holdups =
            is_watched.then(|| scope.spawn(|| holdups::watch(new_processes, &shared.over)));
        scope.spawn(|| clients::receive(&mut receivers, case, shared));
        site.nodes().into_iter().for_each(|node| site.start(node));
        await_epochs(&mut site);

        let start = now() + 300 * MS;
        record.start = start;
        shared.start.store(start, Relaxed);
        let clients: Vec<_> = senders
            .chunk_by_mut(|a, b| thread_of(a) == thread_of(b))
            .zip(own.iter().cycle())
            .map(|(senders, &core)| {
                scope.spawn(move || {
                    sys::reserve(&[core]);
                    sys::real_time(11);
                    clients::send(senders, case, shared)
                })
            })
            .collect();
        sys::real_time(12);
        let longest_deadline = case.streams.iter().map(|stream| stream.deadline_ms).max().unwrap();
        if case.phased {
            phases::play(&mut site, &mut record, shared);
        } else {
            script(&mut site, &mut record, start + (case.ms + longest_deadline + 600) * MS, scope);
        }
        shared.script_over.store(true, Relaxed);
        clients.into_iter().for_each(|client| record.clients.add(client.join().unwrap()));
        // On a busy machine the clients end late, and the last reports take longer.
        if !sys::owns_the_cores() {
            sys::sleep_until(now() + 1000 * MS + record.clients.worst.min(5000 * MS));
        }
        record.shutdown = now();
        shut_down(&mut site);
        drop(stopper);
        sys::ordinary_time();

        record.holdups = holdups.map(|it| it.join().unwrap()).unwrap_or_default();
        canaries.into_iter().for_each(|canary| record.canaries.add(canary.join().unwrap()));
        for wire in proxies.into_iter().map(|proxy| proxy.join().unwrap()) {
            let all = &mut record.wire;
            all.lanes.extend(wire.lanes);
            all.timing.add(wire.timing);
            all.datagrams += wire.datagrams;
            all.oversize += wire.oversize;
            all.readable += wire.readable;
            all.replayed += wire.replayed;
            all.overflows += wire.overflows;
        }
    });

    record.clock_stepped =
        sys::wall_offset().abs_diff(shared.wall_offset) > crate::limits::CLOCK_SLACK;
    senders.into_iter().for_each(|sender| record.sources[sender.id] = sender.source);
    record.sinks = receivers.into_iter().map(|(_, sink)| sink).collect();
    record.lives = site.lives.clone();
    record.lives.iter_mut().enumerate().for_each(|(i, life)| life.lines = site.lines(i));
    record
}
