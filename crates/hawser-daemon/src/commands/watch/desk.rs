//! `hawser desk`

use std::process::ExitCode;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, anyhow, bail, ensure};
use hawser::config::text::check_name;

use super::port::{self, Machine, Port};
use super::remote::Remote;
use crate::monitor::{Assign, Cranes, Target};
use crate::switchboard::{DeskState, Mode};
use crate::{errln, outln};

/// Once a host has said that it has the crane, the others get this long to say so too.
const OTHERS_WAIT: Duration = Duration::from_millis(150);
/// A host hears of another's take within a quarter of a second, unless it is cut off.
const SETTLES_WITHIN: Duration = Duration::from_millis(700);

/// List the desks, give one a crane, or release it
///
/// Run it on a host of the centre, as root or as the endpoint's user, or give --fleet, or --host for each. Of several
/// hosts it commands the one that has the crane. See docs/desks.md.
#[derive(clap::Args)]
pub struct Args {
    /// What to do
    action: Action,
    /// The desk's `name` in the host's file. With --fleet, its number will do
    #[arg(required_if_eq_any = [("action", "control"), ("action", "watch"), ("action", "release")])]
    desk: Option<String>,
    /// The crane's
    #[arg(required_if_eq_any = [("action", "control"), ("action", "watch")])]
    crane: Option<String>,
    /// Fail if another desk controls the crane, and leave it there
    #[arg(long)]
    if_free: bool,
    /// The person at the desk, for the log
    #[arg(long, value_name = "TEXT")]
    operator: Option<String>,
    /// The endpoint's process id; needed only if its user is not yours, root or `hawser`
    #[arg(long, conflicts_with_all = ["hosts", "fleet"])]
    pid: Option<u32>,
    #[command(flatten)]
    options: port::Options,
    #[arg(skip)]
    port: Option<Port>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Print each desk with its crane
    List,
    /// Give the desk control of the crane. A desk that had it goes on watching
    Control,
    /// Give the desk the crane's streams, and let it send nothing
    Watch,
    /// Leave the desk with no crane
    Release,
}

/// The crane that a command is about.
struct Wanted<'a> {
    /// Unless its number was given.
    name: Option<&'a str>,
    /// With `--fleet`.
    id: Option<u32>,
}

/// What one host has said.
struct Host {
    target: Target,
    desks: Vec<DeskState>,
    cranes: Cranes,
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    args.port = args.options.open(&args.remote)?;
    if let Some(port) = &args.port {
        args.desk = args.desk.map(|it| port.desk(&it)).transpose()?.map(|it| it.name.clone());
    }
    for name in args.desk.iter().chain(&args.crane) {
        check_name(name).map_err(|problem| anyhow!("`{name}`: {problem}"))?;
    }
    match (args.action, args.desk.as_deref(), args.crane.as_deref()) {
        (Action::Control, Some(desk), Some(crane)) => args.assign(desk, crane, Mode::Control),
        (Action::Watch, Some(desk), Some(crane)) => args.assign(desk, crane, Mode::Watch),
        (Action::Release, Some(desk), None) => args.release(desk),
        (Action::List, _, None) => args.list(),
        _ => bail!("only `control` and `watch` take a crane"),
    }?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn assign(&self, desk: &str, crane: &str, mode: Mode) -> anyhow::Result<()> {
        let listed = self.port.as_ref().map(|it| it.crane(crane)).transpose()?;
        let wanted = Wanted {
            name: Some(crane).filter(|_| listed.is_none_or(|it| it.is_named(crane))),
            id: listed.and_then(Machine::number),
        };
        let ask = |host: Host| {
            let (name, Host { target, cranes, .. }) = (wanted.name_at(&host)?, &host);
            if wanted.name.is_some_and(|it| it != name) {
                let remedy = "give its number, or bring the host and --fleet up to date";
                return Some(Err(anyhow!("{target} calls that crane `{name}`; {remedy}")));
            }
            let assign = Assign {
                crane: name.into(),
                crane_id: wanted.id,
                mode,
                if_free: self.if_free,
                listed_at: None,
                operator: self.operator.clone(),
            };
            target.assign(desk, cranes, assign).with_context(|| target.to_string()).transpose()
        };
        // A host lists only the cranes that it is a console of. One that calls the host may be at any other.
        let (mut errors, mut others, mut is_known) = (Vec::new(), Vec::new(), false);
        let state = self.hosts(Some(&wanted), &mut errors)?.find_map(|host| {
            if wanted.is_controlled_by(&host) {
                return ask(host);
            }
            let is_listed = host.cranes.names.iter().any(|it| wanted.name_at(&host) == Some(&it.0));
            is_known |= is_listed;
            others.extend((!is_listed).then_some(host));
            None
        });
        let state = state.or_else(|| others.into_iter().find_map(ask));
        errors.push(format!("no host that answers has both desk `{desk}` and crane `{crane}`"));
        let remedy =
            format!("if crane `{crane}` is released, or waits for a take, run `hawser take` first");
        errors.extend(is_known.then_some(remedy));
        print(&state.with_context(|| errors.join("\n"))??)
    }

    /// Any host that hears the desk can release it. If none does, only the host of its crane can, so all are commanded.
    fn release(&self, desk: &str) -> anyhow::Result<()> {
        let (mut errors, mut unheard, mut released) = (Vec::new(), Vec::new(), None);
        let hosts = self.hosts(None, &mut errors)?;
        let outcomes = thread::scope(|scope| {
            let commands = Vec::from_iter(hosts.map(|host| {
                scope.spawn(move || {
                    (host.target.unassign(desk, &host.cranes, self.operator.as_deref()), host)
                })
            }));
            Vec::from_iter(
                commands.into_iter().map(|it| it.join().expect("a panic has been printed already")),
            )
        });
        // In a large port some host is always away, and in an upgrade a machine runs two releases. A host that hears
        // the desk has the last word.
        let is_heard = outcomes.iter().any(|it| it.0.as_ref().is_ok_and(|it| it.connected));
        if is_heard && self.port.is_some() {
            errors.drain(..).for_each(|it| errln!("warning: {it}"));
        }
        // Every host that hears a direct driver lists its crane, but only one can ask that.
        let confirmers = outcomes.iter().filter(|it| it.0.is_ok());
        let asked = Vec::from_iter(confirmers.flat_map(|it| it.1.cranes.controlled.clone()));
        for (outcome, Host { target, desks, .. }) in outcomes {
            let is_free = desks[0].crane.as_ref().is_none_or(|it| asked.contains(it));
            match outcome {
                Ok(state) => released = Some(state),
                Err(error) if error.kind() == io::ErrorKind::NotConnected && is_free => {
                    unheard.push(format!("{target}: {error}"));
                }
                Err(error) if error.kind() == io::ErrorKind::Unsupported && is_heard => {
                    errln!("warning: {target}: {error}");
                }
                Err(error) => errors.push(format!("{target}: {error}")),
            }
        }
        errors.extend(unheard.into_iter().filter(|_| released.is_none()));
        ensure!(errors.is_empty(), errors.join("\n"));
        print(&released.with_context(|| format!("no host has desk `{desk}`"))?)
    }

    fn list(&self) -> anyhow::Result<()> {
        let mut errors = Vec::new();
        let mut desks = Vec::from_iter(self.hosts(None, &mut errors)?.flat_map(|it| it.desks));
        desks.sort_by_key(|it| {
            (
                it.name.clone(),
                it.crane.is_none(),
                it.elsewhere,
                it.unconfirmed,
                it.waiting,
                !it.connected,
            )
        });
        desks.dedup_by(|later, first| {
            later.name == first.name
                && (later.crane.is_none()
                    || later.crane == first.crane
                    || later.unconfirmed && !first.unconfirmed)
        });
        desks.iter().try_for_each(print)?;
        errors.extend(desks.is_empty().then(|| "no host that answers has such a desk".to_owned()));
        ensure!(errors.is_empty(), errors.join("\n"));
        Ok(())
    }

    /// Those that have the desk, in the order of their answers, so that a host that is paused holds up no other.
    fn hosts(
        &self,
        crane: Option<&Wanted>,
        errors: &mut Vec<String>,
    ) -> anyhow::Result<impl Iterator<Item = Host>> {
        let mut targets =
            self.port.as_ref().map_or_else(|| self.remote.targets(), Port::hosts_to_command)?;
        if targets.is_empty() {
            targets =
                Target::local_to_trust(self.pid).context("cannot list this machine's sockets")?;
        }
        let (answer, answers) = mpsc::channel();
        for target in targets {
            let (answer, pid, desk) = (answer.clone(), self.pid, self.desk.clone());
            let wait = self.port.as_ref().map_or(Duration::MAX, |it| it.wait);
            thread::spawn(move || {
                answer.send((ask_within(wait, target.clone(), pid, desk), target)).ok()
            });
        }
        drop(answer);
        let first = crane.map(|crane| first_answers(&answers, crane)).unwrap_or_default();
        Ok(first.into_iter().chain(answers).filter_map(|(host, target)| match host {
            // That process has ended.
            Err(error)
                if target.pid().is_some() && error.kind() == io::ErrorKind::ConnectionRefused =>
            {
                None
            }
            host => host.map_err(|error| errors.push(format!("{target}: {error}"))).ok()?,
        }))
    }
}

impl Wanted<'_> {
    /// Only a host knows what it calls a number: the targets may be older than its file, or newer.
    fn name_at<'a>(&'a self, host: &'a Host) -> Option<&'a str> {
        self.id.map_or(self.name, |id| host.cranes.by_id.get(&id).map(String::as_str))
    }

    fn is_controlled_by(&self, host: &Host) -> bool {
        self.name_at(host).is_some_and(|name| host.cranes.controlled.iter().any(|it| it == name))
    }
}

type Answer = (io::Result<Option<Host>>, Target);

/// The answers until just after a host has said that it has the crane. If several say so, it waits until one is left.
fn first_answers(answers: &mpsc::Receiver<Answer>, crane: &Wanted) -> Vec<Answer> {
    let has_it = |host: &Host| crane.is_controlled_by(host);
    let (mut first, mut claimed_at) = (Vec::new(), None::<Instant>);
    while let Ok(answer) = answers
        .recv_timeout(claimed_at.map_or(Duration::MAX, |at| at + OTHERS_WAIT - Instant::now()))
    {
        claimed_at = claimed_at.or(answer.0.iter().flatten().any(has_it).then(Instant::now));
        first.push(answer);
    }
    let mut hosts = Vec::from_iter(first.iter_mut().flat_map(|it| it.0.iter_mut().flatten()));
    loop {
        hosts.retain(|it| has_it(it));
        if hosts.len() < 2 || claimed_at.is_none_or(|at| at.elapsed() > SETTLES_WITHIN) {
            return first;
        }
        thread::sleep(SETTLES_WITHIN / 20);
        for Host { target, cranes, .. } in &mut hosts {
            let fresh = target.cranes().unwrap_or_default();
            (cranes.controlled, cranes.by_id) = (fresh.controlled, fresh.by_id);
        }
    }
}

fn ask_within(
    wait: Duration,
    target: Target,
    pid: Option<u32>,
    desk: Option<String>,
) -> io::Result<Option<Host>> {
    let (answer, outcome) = mpsc::channel();
    thread::spawn(move || answer.send(ask(target, pid, desk)).ok());
    outcome
        .recv_timeout(wait)
        .unwrap_or(Err(io::Error::new(io::ErrorKind::TimedOut, "it does not answer")))
}

fn ask(target: Target, pid: Option<u32>, desk: Option<String>) -> io::Result<Option<Host>> {
    if !target.is_trusted(pid)? {
        return Ok(None);
    }
    // Both at once, since a command's age counts from the request for the cranes.
    let (cranes, desks) = thread::scope(|scope| {
        let desks = scope.spawn(|| target.desks());
        (target.cranes(), desks.join().expect("a panic has been printed already"))
    });
    let (cranes, mut desks) = (cranes?, desks?);
    desks.retain(|it| desk.as_ref().is_none_or(|name| it.name == *name));
    Ok((!desks.is_empty()).then_some(Host { target, desks, cranes }))
}

fn print(
    DeskState {
        name,
        connected,
        unconfirmed,
        crane,
        elsewhere,
        waiting,
        mode,
        direct,
        operator,
        ..
    }: &DeskState,
) -> anyhow::Result<()> {
    let verb = match (mode, unconfirmed) {
        (Some(Mode::Control), _) if *waiting => "waits to control",
        _ if *waiting => "waits for",
        (Some(Mode::Control), false) => "controls",
        (Some(Mode::Control), true) => "may be controlling",
        (_, false) => "watches",
        (_, true) => "may be watching",
    };
    let none = if *elsewhere { "has a crane at another host" } else { "has no crane" };
    let has = crane.as_ref().map_or(none.into(), |crane| format!("{verb} {crane}"));
    let has = if *direct { has + " directly" } else { has };
    let operator = operator.as_ref().map(|it| format!(" for {it:?}")).unwrap_or_default();
    Ok(outln!("{name} {has}{operator}{}", if *connected { "" } else { ", and is not heard" })?)
}
