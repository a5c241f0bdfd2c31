//! `hawser take` and `hawser release`

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::io::ErrorKind::{ConnectionRefused, Unsupported};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use hawser::config::text::check_name;
use hawser::runtime::TakeIf;
use hawser::runtime::batches::{self, BATCH};
use parking_lot::Mutex;

use super::drain::SOME_UNHEARD;
use super::remote::Remote;
use crate::monitor::{self, Code, Problem, Target};
use crate::{errln, outln};

/// Once every crane has a console, the machine's other processes get this long to say that they
/// are one too. A process that is paused must not hold up a hand-over.
const OTHERS_WAIT: Duration = Duration::from_millis(50);
/// With `--all`, any process may have more cranes, so they all get this long.
const ALL_WAIT: Duration = Duration::from_secs(1);
/// No process gets longer, so that a command fails within three seconds.
const LONGEST_WAIT: Duration = Duration::from_millis(2_500);
/// A console that has just started gets this long to hear its cranes.
const HEARD_WITHIN: Duration = Duration::from_secs(2);
/// How often a long command says how far it has got.
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

type Outcome = batches::Outcome<String>;
/// How a command gets a process's list.
type List = fn(&Target) -> io::Result<monitor::Cranes>;

/// Take control of cranes, with all their streams, from whichever consoles have them
///
/// Run it on the console's machine, as root or as the endpoint's user, or give --host. It returns when each crane has
/// confirmed it, and fails if one has not. Each crane must list this console in its `consoles`.
/// Many cranes are taken in batches, and each is then tried up to three times.
#[derive(clap::Args)]
pub struct Take {
    /// Every crane that waits for a take, as after its boot, unless this console is its standby. The exit code is 3 if
    /// some are not heard
    #[arg(long, group = "which", conflicts_with_all = ["taken", "all", "names"])]
    waiting: bool,
    /// Only cranes that another console controls, as after a drain. With no names and no --all, that leaves out those that
    /// this console stands by for. The exit code is 3 if some are not heard
    #[arg(long, group = "which")]
    taken: bool,
    /// Fail for a crane that another console controls, and leave it there
    #[arg(long, conflicts_with_all = ["waiting", "taken"])]
    if_free: bool,
    #[command(flatten)]
    cranes: Cranes,
}

/// Give up control of cranes, which then have no console until one takes them
///
/// Run it on the console's machine, as root or as the endpoint's user, or give --host. The console stops sending at once. The
/// command returns when each crane has confirmed it, and fails if one has not.
#[derive(clap::Args)]
pub struct Release {
    #[command(flatten)]
    cranes: Cranes,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).multiple(true))]
struct Cranes {
    /// Each crane's `name` in the console's file
    #[arg(value_name = "CRANE", group = "which")]
    names: Vec<String>,
    /// Every crane of this machine's consoles. An endpoint is one if any of its peers has `consoles`
    #[arg(long, group = "which", conflicts_with = "names")]
    all: bool,
    /// The endpoint's process id; needed only if this machine runs several consoles of one crane, or if its user is
    /// not yours, root or `hawser`
    #[arg(long, conflicts_with = "hosts")]
    pid: Option<u32>,
    #[command(flatten)]
    remote: Remote,
}

/// The machine's processes.
struct Consoles {
    processes: Vec<Target>,
    /// By each one's index, those of its cranes that the command is for.
    listed: BTreeMap<usize, monitor::Cranes>,
    /// What is wrong with those that have given no list, and may have cranes that the command is for.
    unlisted: Vec<String>,
}

pub fn take(Take { mut cranes, waiting, taken, if_free }: Take) -> anyhow::Result<ExitCode> {
    let condition = match (waiting, if_free) {
        (true, _) => TakeIf::Waiting,
        (_, true) => TakeIf::Free,
        _ if taken => TakeIf::WithDriver,
        _ => TakeIf::Always,
    };
    let is_for_own = taken && !cranes.all && cranes.names.is_empty();
    cranes.all |= is_for_own;
    let mut consoles = cranes.find_consoles(Target::cranes_to_take, waiting)?;
    let unheard =
        Mutex::new(if taken { consoles.keep_only_taken(is_for_own)? } else { Vec::new() });
    let count = consoles.command("is in control of", |process, listed, names, report| {
        let take = |batch: &[&str]| {
            let renewed = (names.len() > BATCH).then(|| process.renew(listed)).transpose()?;
            let (outcomes, others) =
                process.take(renewed.as_ref().unwrap_or(listed), batch, condition)?;
            unheard.lock().extend(others);
            Ok(outcomes)
        };
        batches::run(names, take, failure, |(name, it)| report((name, it.map(|it| it.message))));
    })?;
    let mut unheard = unheard.into_inner();
    if !unheard.is_empty() {
        unheard.sort();
        let state = if taken { "another console's" } else { "waiting" };
        errln!("these cranes are not heard, and may be {state}: {}", unheard.join(", "));
        return Ok(SOME_UNHEARD.into());
    }
    if count == 0 && !taken {
        errln!("no crane in reach waits for this console");
    }
    Ok(ExitCode::SUCCESS)
}

/// It has no batches, since the console must stop sending to all at once.
pub fn release(Release { cranes }: Release) -> anyhow::Result<ExitCode> {
    cranes.find_consoles(Target::cranes, false)?.command(
        "has released",
        |process, listed, names, report| match process.set_in_control(listed, names, false) {
            Ok(errors) => names.iter().map(|&it| it.to_owned()).zip(errors).for_each(report),
            Err(error) => names
                .iter()
                .for_each(|name| report((name.to_string(), Some(failure(name, &error).message)))),
        },
    )?;
    Ok(ExitCode::SUCCESS)
}

/// The outcome for a crane whose endpoint has given none.
fn failure(name: &str, error: &io::Error) -> Problem {
    Problem::new(Code::Unconfirmed, format!("peer `{name}`: {error}"))
}

impl Cranes {
    /// Nothing is commanded unless each crane has exactly one console here. For the cranes that are `waiting`, each
    /// console decides by itself.
    fn find_consoles(&self, list: List, waiting: bool) -> anyhow::Result<Consoles> {
        let Self { names, all, pid, remote } = self;
        for name in names {
            check_name(name).map_err(|problem| anyhow!("`{name}`: {problem}"))?;
        }
        let hosts = remote.targets()?;
        let is_local = hosts.is_empty();
        let processes = match is_local {
            true => Target::local_to_trust(*pid).context("cannot list this machine's sockets")?,
            false => hosts,
        };
        let (answer, answers) = mpsc::channel();
        for (index, process) in processes.iter().cloned().enumerate() {
            let (answer, pid) = (answer.clone(), *pid);
            thread::spawn(move || {
                cranes_of(&process, list, pid).map(|cranes| answer.send((index, cranes)).ok())
            });
        }
        drop(answer);
        let (mut of_crane, mut listed, mut silent) =
            (BTreeMap::new(), BTreeMap::new(), processes.clone());
        let (needs_all, mut unlisted) = (*all || waiting, Vec::new());
        // A single host that is far away holds up no other.
        let is_bounded = needs_all && (is_local || processes.len() > 1);
        let mut until = Instant::now() + if is_bounded { ALL_WAIT } else { LONGEST_WAIT };
        while let Ok((index, cranes)) = answers.recv_timeout(until - Instant::now()) {
            silent.retain(|it| *it != processes[index]);
            let refused =
                |error: &io::Error| unlisted.push(format!("{}: {error}", processes[index]));
            let Ok(cranes) = cranes.inspect_err(refused) else { continue };
            // An initiator with no list at all may be anything, such as a crane that calls its centre.
            let is_console = cranes.names.iter().any(|(_, is_listed)| *is_listed);
            if *all && !is_console && !cranes.names.is_empty() {
                errln!("{} has no peer with `consoles`, and is left out", processes[index]);
            }
            let is_wanted = |(name, _): &&(_, bool)| (*all && is_console) || names.contains(name);
            for (name, _) in cranes.names.iter().filter(is_wanted) {
                if let Some(other) = of_crane.insert(name.clone(), index) {
                    let (one, other) = (&processes[index], &processes[other]);
                    let option = if is_local { "--pid" } else { "--host" };
                    bail!(
                        "both {one} and {other} are consoles of `{name}`; choose one with {option}"
                    );
                }
            }
            listed.insert(index, cranes);
            if !needs_all && names.iter().all(|name| of_crane.contains_key(name)) {
                until = until.min(Instant::now() + if is_local { OTHERS_WAIT } else { ALL_WAIT });
            }
        }
        let missing = names.iter().find(|&name| !of_crane.contains_key(name));
        let may_wait = waiting && listed.values().any(|it| !it.names.is_empty());
        if missing.is_some() || (of_crane.is_empty() && !may_wait) {
            let crane =
                missing.map_or("a crane with `consoles`".into(), |name| format!("`{name}`"));
            ensure!(
                unlisted.is_empty(),
                "{}\nno other is a console of {crane}",
                unlisted.join("\n")
            );
            ensure!(is_local, "no host that answers is a console of {crane}");
            if let Some(process) = silent.first() {
                bail!(
                    "{process} does not answer, and may be paused; no other is a console of {crane}"
                );
            }
            bail!(
                "no endpoint on this machine is a console of {crane}; `hawser status` lists their peers. \
                 Another user's endpoint must be named with --pid"
            );
        }
        unlisted.extend(silent.iter().map(|it| format!("{it} does not answer")));
        unlisted.retain(|_| needs_all);
        for (index, cranes) in &mut listed {
            cranes.names.retain(|(name, _)| waiting || of_crane.get(name) == Some(index));
        }
        listed.retain(|_, cranes| !cranes.names.is_empty());
        Ok(Consoles { processes, listed, unlisted })
    }
}

/// A process that has ended, a relay and a stranger have none. After any other error its cranes are not known, and only
/// another release counts as an answer.
fn cranes_of(
    process: &Target,
    list: List,
    named: Option<u32>,
) -> Option<io::Result<monitor::Cranes>> {
    let ask = |is_trusted| if is_trusted { list(process) } else { Ok(Default::default()) };
    match process.is_trusted(named).and_then(ask) {
        Err(error) if error.kind() == Unsupported => Some(Err(error)),
        Err(error) if process.pid().is_none() => {
            errln!("{process}: {}", error.to_string().replace(char::is_control, " "));
            None
        }
        Err(error) if error.kind() == ConnectionRefused => Some(Ok(Default::default())),
        outcome => outcome.ok().map(Ok),
    }
}

impl Consoles {
    /// Leaves out each crane that no other console controls, and if it `is_for_own` each that this one stands by for.
    /// Returns those of which it is not known who controls them.
    fn keep_only_taken(&mut self, is_for_own: bool) -> anyhow::Result<Vec<String>> {
        let (until, mut unheard) = (Instant::now() + HEARD_WITHIN, Vec::new());
        for (&index, listed) in &mut self.listed {
            let mut wanted = BTreeSet::from_iter(listed.names.iter().map(|it| it.0.clone()));
            listed.stood_by.iter().filter(|_| is_for_own).for_each(|it| _ = wanted.remove(it));
            while Instant::now() < until && listed.unheard.iter().any(|it| wanted.contains(it)) {
                thread::sleep(HEARD_WITHIN / 20);
                *listed = self.processes[index].cranes()?.dated_like(listed);
            }
            listed.names.retain(|(name, _)| wanted.contains(name) && listed.taken.contains(name));
            unheard.extend(listed.unheard.iter().filter(|&it| wanted.contains(it)).cloned());
        }
        // A list from before another process's wait would be too old for a take.
        for (&index, listed) in &mut self.listed {
            listed.listed_at = self.processes[index].renew(listed)?.listed_at;
        }
        Ok(unheard)
    }

    /// Commands each process on a thread of its own, and prints the outcomes as they come. Returns their number.
    fn command(
        &self,
        success: &str,
        command: impl Fn(&Target, &monitor::Cranes, &[&str], &dyn Fn(Outcome)) + Sync,
    ) -> anyhow::Result<usize> {
        thread::scope(|scope| {
            let (report, outcomes) = mpsc::channel();
            for (&index, listed) in &self.listed {
                let (report, command) = (report.clone(), &command);
                let names = Vec::from_iter(listed.names.iter().map(|(name, _)| name.as_str()));
                scope.spawn(move || {
                    command(&self.processes[index], listed, &names, &|it| _ = report.send(it));
                });
            }
            drop(report);
            self.report(outcomes, success)
        })
    }

    fn report(&self, outcomes: mpsc::Receiver<Outcome>, success: &str) -> anyhow::Result<usize> {
        let total: usize = self.listed.values().map(|it| it.names.len()).sum();
        let (mut done, mut errors, mut shown_at) = (0, Vec::new(), Instant::now());
        let show = |done| errln!("done for {done} of {total} cranes");
        for (name, error) in outcomes {
            done += usize::from(error.is_none());
            match error {
                Some(error) => errors.push(error),
                None => outln!("this console {success} {name}")?,
            }
            if total > BATCH && shown_at.elapsed() >= PROGRESS_EVERY {
                show(done);
                shown_at = Instant::now();
            }
        }
        if total > BATCH && done > 0 {
            show(done);
        }
        errors.extend(self.unlisted.iter().map(|it| format!("{it}, so its cranes were left out")));
        if errors.is_empty() { Ok(done) } else { Err(anyhow!(errors.join("\n"))) }
    }
}
