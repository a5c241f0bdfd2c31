//! `hawser take` and `hawser release`

use std::collections::BTreeMap;
use std::io::ErrorKind::{ConnectionRefused, NotFound};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use hawser::config::text::check_name;

use crate::monitor::{self, Target};
use crate::{errln, outln};

/// Once every crane has a console, the machine's other processes get this long to say that they
/// are one too. A process that is paused must not hold up a hand-over.
const OTHERS_WAIT: Duration = Duration::from_millis(50);
/// With `--all`, any process may have more cranes, so they all get this long.
const ALL_WAIT: Duration = Duration::from_secs(1);

/// Take control of cranes, with all their streams, from whichever consoles have them
///
/// Run it on the console's machine, as root or as the endpoint's user. It returns when each crane has
/// confirmed it, and fails if one has not. Each crane must list this console in its `consoles`.
#[derive(clap::Args)]
pub struct Take {
    #[command(flatten)]
    cranes: Cranes,
    /// Every crane that waits for a take, as after its boot, unless this console is its standby
    #[arg(long, group = "which")]
    waiting: bool,
}

/// Give up control of cranes, which then have no console until one takes them
///
/// Run it on the console's machine, as root or as the endpoint's user. The console stops sending at once. The
/// command returns when each crane has confirmed it, and fails if one has not.
#[derive(clap::Args)]
pub struct Release {
    #[command(flatten)]
    cranes: Cranes,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
struct Cranes {
    /// Each crane's `name` in the console's file
    #[arg(value_name = "CRANE", group = "which")]
    names: Vec<String>,
    /// Every crane of this machine's consoles. An endpoint is one if any of its peers has `consoles`
    #[arg(long, group = "which")]
    all: bool,
    /// The endpoint's process id; needed only if this machine runs several consoles of one crane, or if its user is
    /// not yours, root or `hawser`
    #[arg(long)]
    pid: Option<u32>,
}

/// The machine's processes, and the index of the one that is each crane's console.
struct Consoles {
    processes: Vec<Target>,
    of_crane: BTreeMap<String, usize>,
    /// What each process has answered, by its index.
    listed: BTreeMap<usize, monitor::Cranes>,
    /// Those that have not answered, and may have cranes that the command is for.
    silent: Vec<Target>,
}

/// A crane's name, and its error.
type Outcome = (String, Option<String>);

pub fn take(Take { cranes, waiting }: Take) -> anyhow::Result<ExitCode> {
    let consoles = cranes.find_consoles(waiting)?;
    let outcomes = if waiting { consoles.take_waiting() } else { consoles.set_in_control(true) };
    if outcomes.is_empty() {
        errln!("no crane in reach waits for this console");
    }
    consoles.report(outcomes, "is in control of")
}

pub fn release(Release { cranes }: Release) -> anyhow::Result<ExitCode> {
    let consoles = cranes.find_consoles(false)?;
    consoles.report(consoles.set_in_control(false), "has released")
}

impl Cranes {
    /// Nothing is commanded unless each crane has exactly one console here. For the cranes that are `waiting`, each
    /// console decides by itself.
    fn find_consoles(&self, waiting: bool) -> anyhow::Result<Consoles> {
        let Self { names, all, pid } = self;
        for name in names {
            check_name(name).map_err(|problem| anyhow!("`{name}`: {problem}"))?;
        }
        let processes =
            Target::local_to_trust(*pid).context("cannot list this machine's sockets")?;
        let (answer, answers) = mpsc::channel();
        for (index, process) in processes.iter().cloned().enumerate() {
            let (answer, pid) = (answer.clone(), *pid);
            thread::spawn(move || {
                cranes_of(&process, pid).map(|cranes| answer.send((index, cranes)))
            });
        }
        drop(answer);
        let (mut of_crane, mut listed, mut silent) =
            (BTreeMap::new(), BTreeMap::new(), processes.clone());
        let needs_all = *all || waiting;
        let mut until = needs_all.then(|| Instant::now() + ALL_WAIT);
        while let Some((index, cranes)) = match until {
            Some(until) => answers.recv_timeout(until - Instant::now()).ok(),
            None => answers.recv().ok(),
        } {
            silent.retain(|it| *it != processes[index]);
            // An initiator with no list at all may be anything, such as a crane that calls its centre.
            let is_console = cranes.names.iter().any(|(_, is_listed)| *is_listed);
            if *all && !is_console && !cranes.names.is_empty() {
                errln!("{} has no peer with `consoles`, and is left out", processes[index]);
            }
            let is_wanted = |(name, _): &&(_, bool)| (*all && is_console) || names.contains(name);
            for (name, _) in cranes.names.iter().filter(is_wanted) {
                if let Some(other) = of_crane.insert(name.clone(), index) {
                    let (one, other) = (&processes[index], &processes[other]);
                    bail!("both {one} and {other} are consoles of `{name}`; choose one with --pid");
                }
            }
            listed.insert(index, cranes);
            if names.iter().all(|name| of_crane.contains_key(name)) {
                until.get_or_insert(Instant::now() + OTHERS_WAIT);
            }
        }
        let missing = names.iter().find(|&name| !of_crane.contains_key(name));
        let may_wait = waiting && listed.values().any(|it| !it.names.is_empty());
        if missing.is_some() || (of_crane.is_empty() && !may_wait) {
            let crane =
                missing.map_or("a crane with `consoles`".into(), |name| format!("`{name}`"));
            bail!(
                "no endpoint on this machine is a console of {crane}; `hawser status` lists their peers. \
                 Another user's endpoint must be named with --pid"
            );
        }
        silent.retain(|_| needs_all);
        Ok(Consoles { processes, of_crane, listed, silent })
    }
}

/// A process that has ended, a relay and a stranger have none. After any other error its cranes are not known.
fn cranes_of(process: &Target, named: Option<u32>) -> Option<monitor::Cranes> {
    let ask = |is_trusted| if is_trusted { process.cranes() } else { Ok(Default::default()) };
    match process.is_trusted(named).and_then(ask) {
        Err(error) if matches!(error.kind(), ConnectionRefused | NotFound) => {
            Some(Default::default())
        }
        outcome => outcome.ok(),
    }
}

impl Consoles {
    fn set_in_control(&self, in_control: bool) -> Vec<Outcome> {
        let mut by_process = BTreeMap::<_, Vec<&str>>::new();
        self.of_crane.iter().for_each(|(name, &it)| by_process.entry(it).or_default().push(name));
        at_once(by_process, |(index, names)| {
            let errors = self.processes[index]
                .set_in_control(&self.listed[&index], &names, in_control)
                .unwrap_or_else(|error| {
                    names.iter().map(|name| Some(format!("peer `{name}`: {error}"))).collect()
                });
            names.into_iter().map(str::to_owned).zip(errors).collect()
        })
    }

    fn take_waiting(&self) -> Vec<Outcome> {
        at_once(self.listed.iter().filter(|(_, it)| !it.names.is_empty()), |(&index, listed)| {
            let process = &self.processes[index];
            let failure = |error| vec![(String::new(), Some(format!("{process}: {error}")))];
            process.take_waiting(listed).unwrap_or_else(failure)
        })
    }

    fn report(&self, outcomes: Vec<Outcome>, success: &str) -> anyhow::Result<ExitCode> {
        let mut errors = Vec::new();
        for (name, error) in outcomes {
            match error {
                Some(error) => errors.push(error),
                None => outln!("this console {success} {name}")?,
            }
        }
        let skipped = self.silent.iter();
        errors
            .extend(skipped.map(|it| format!("{it} does not answer, so its cranes were left out")));
        if errors.is_empty() { Ok(ExitCode::SUCCESS) } else { Err(anyhow!(errors.join("\n"))) }
    }
}

/// Commands each process on a thread of its own.
fn at_once<T: Send>(
    processes: impl IntoIterator<Item = T>,
    command: impl Fn(T) -> Vec<Outcome> + Sync,
) -> Vec<Outcome> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(processes.into_iter().map(|it| scope.spawn(|| command(it))));
        threads.into_iter().flat_map(|it| it.join().expect("asking does not panic")).collect()
    })
}
