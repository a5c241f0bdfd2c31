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
struct Cranes {
    /// Each crane's `name` in the console's file
    #[arg(value_name = "CRANE", required_unless_present = "all")]
    names: Vec<String>,
    /// Every crane of this machine's consoles. An endpoint is one if any of its peers has `consoles`
    #[arg(long, conflicts_with = "names")]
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
    /// Those that have not answered.
    silent: Vec<Target>,
}

pub fn take(Take { cranes }: Take) -> anyhow::Result<ExitCode> {
    cranes.command(true, "is in control of")
}

pub fn release(Release { cranes }: Release) -> anyhow::Result<ExitCode> {
    cranes.command(false, "has released")
}

impl Cranes {
    fn command(&self, in_control: bool, success: &str) -> anyhow::Result<ExitCode> {
        let consoles = self.find_consoles()?;
        let mut errors = Vec::new();
        for (name, error) in consoles.set_in_control(in_control) {
            match error {
                Some(error) => errors.push(error),
                None => outln!("this console {success} {name}")?,
            }
        }
        let skipped = consoles.silent.iter().filter(|_| self.all);
        errors
            .extend(skipped.map(|it| format!("{it} does not answer, so its cranes were left out")));
        if errors.is_empty() { Ok(ExitCode::SUCCESS) } else { Err(anyhow!(errors.join("\n"))) }
    }

    /// Nothing is commanded unless each crane has exactly one console here.
    fn find_consoles(&self) -> anyhow::Result<Consoles> {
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
        let mut until = all.then(|| Instant::now() + ALL_WAIT);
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
        if missing.is_some() || of_crane.is_empty() {
            let crane =
                missing.map_or("a crane with `consoles`".into(), |name| format!("`{name}`"));
            bail!(
                "no endpoint on this machine is a console of {crane}; `hawser status` lists their peers. \
                 Another user's endpoint must be named with --pid"
            );
        }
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
    /// Commands all the processes at once. Returns each crane with its error.
    fn set_in_control(&self, in_control: bool) -> Vec<(&str, Option<String>)> {
        let mut by_process = BTreeMap::<_, Vec<&str>>::new();
        self.of_crane.iter().for_each(|(name, &it)| by_process.entry(it).or_default().push(name));
        let command = |index: usize, names: &[&str]| {
            self.processes[index]
                .set_in_control(&self.listed[&index], names, in_control)
                .unwrap_or_else(|error| {
                    names.iter().map(|name| Some(format!("peer `{name}`: {error}"))).collect()
                })
        };
        thread::scope(|scope| {
            let start = |(&index, names): (&usize, _)| {
                let names: &Vec<_> = names;
                scope.spawn(move || command(index, names))
            };
            let threads = Vec::from_iter(by_process.iter().map(start));
            let errors =
                threads.into_iter().flat_map(|it| it.join().expect("asking does not panic"));
            by_process.values().flatten().copied().zip(errors).collect()
        })
    }
}
