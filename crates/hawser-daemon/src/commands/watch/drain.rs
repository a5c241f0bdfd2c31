//! `hawser drain`

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

use super::remote::Remote;
use super::{ask, local};
use crate::monitor::{Cranes, RelayStatus, Service, Status, Target};
use crate::{errln, outln};

/// A process may serve the same status for a quarter of a second.
const ASK_EVERY: Duration = Duration::from_millis(300);
const STUCK_AFTER: Duration = Duration::from_secs(30);
/// The exit code if only cranes that are not heard are left. Some may be switched off, so a script may accept it.
pub(super) const SOME_UNHEARD: u8 = 3;
const UNDONE: &str = "somebody has undone the draining";

/// Move a relay's connections to the rest of its pool, or a console's cranes to their standbys, so that it can be stopped
///
/// Run it on that machine, as root or as the service's user, or give --host. The service goes on working until
/// all have moved, and takes no new ones until --undo or a restart. The exit code is 3 if a console is left only with
/// cranes that it does not hear, and that may be its own.
#[derive(clap::Args)]
pub struct Args {
    /// Where the relay listens; needed only if this machine runs several
    #[arg(conflicts_with = "hosts")]
    relay: Option<SocketAddr>,
    /// Drain this machine's console, and not its relay
    #[arg(long, conflicts_with_all = ["hosts", "relay"])]
    console: bool,
    /// The same, for the console that is this process
    #[arg(long, conflicts_with_all = ["hosts", "relay"])]
    pid: Option<u32>,
    /// Have it take connections again
    #[arg(long)]
    undo: bool,
    /// How long to wait for the last one to leave; by default, until none has left for 30 s
    #[arg(long, value_parser = crate::commands::values::duration, conflicts_with = "undo")]
    wait: Option<Duration>,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(Args { relay, console, pid, undo, wait, remote }: Args) -> anyhow::Result<ExitCode> {
    let (target, listen) = match remote.target()? {
        Some(host) => {
            let status = host.status(0).with_context(|| host.to_string())?;
            (host, as_relay(status).map(|it| it.listen))
        }
        None if console || pid.is_some() => (find_console(pid)?, None),
        None => find_relay(relay).map(|(target, listen)| (target, Some(listen)))?,
    };
    match listen {
        Some(listen) => drain_relay(&target, listen, undo, wait),
        None => drain_console(&target, undo, wait).with_context(|| target.to_string()),
    }
}

fn drain_console(target: &Target, undo: bool, wait: Option<Duration>) -> anyhow::Result<ExitCode> {
    if undo {
        target.set_draining(false)?;
        outln!("{target} keeps its cranes, and takes others over again")?;
        return Ok(ExitCode::SUCCESS);
    }
    let Cranes { controlled, unheard, .. } = target.cranes()?;
    let mut left = BTreeSet::from_iter(controlled.into_iter().chain(unheard));
    target.set_draining(true)?;
    let mut patience = Patience::new(Instant::now(), wait);
    loop {
        let Cranes { names, controlled, unheard, draining, .. } = target.cranes()?;
        ensure!(draining != Some(false), UNDONE);
        names.iter().for_each(|(name, _)| _ = left.remove(name));
        if let Some(name) = left.first() {
            bail!("it has stopped or dropped `{name}`, which no standby has taken");
        }
        left.extend(controlled.iter().chain(&unheard).cloned());
        match &controlled[..] {
            [] if unheard.is_empty() => break,
            _ if patience.lasts(Instant::now(), controlled.len()) => thread::sleep(ASK_EVERY),
            [] => {
                errln!(
                    "{target} is draining, but does not hear these cranes, which may still be its own; run this \
                     again when they are in reach, or stop it and take them at a standby: {}",
                    unheard.join(", ")
                );
                return Ok(ExitCode::from(SOME_UNHEARD));
            }
            [first, ..] => bail!(
                "it is draining, but still controls {} of its cranes, such as `{first}`; see that each has a \
                 standby that is up and has room, or run this again with --undo",
                controlled.len()
            ),
        }
    }
    outln!("{target} controls no crane, and can be stopped")?;
    Ok(ExitCode::SUCCESS)
}

/// How long a drain is waited for. Cranes leave at a steady pace, so no one time suits every host.
struct Patience {
    until: Instant,
    /// The fewest that were left so far, unless the time is fixed.
    fewest: Option<usize>,
}

impl Patience {
    fn new(now: Instant, wait: Option<Duration>) -> Self {
        Self {
            until: now + wait.unwrap_or(STUCK_AFTER),
            fewest: wait.is_none().then_some(usize::MAX),
        }
    }

    fn lasts(&mut self, now: Instant, left: usize) -> bool {
        if self.fewest.is_some_and(|it| left < it) {
            (self.until, self.fewest) = (now + STUCK_AFTER, Some(left));
        }
        now < self.until
    }
}

/// A process that does not answer may be the one that is meant.
fn find_console(pid: Option<u32>) -> anyhow::Result<Target> {
    let mut targets = Vec::new();
    for target in Target::local_to_trust(pid).context("cannot list this machine's sockets")? {
        let is_console = || -> io::Result<_> {
            Ok(target.is_trusted(pid)?
                && as_relay(target.status(0)?).is_none()
                && !target.cranes()?.names.is_empty())
        };
        match is_console() {
            Ok(is_console) => targets.extend(is_console.then_some(target)),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => bail!("{target}: {error}"),
            Err(error) => {
                bail!("{target} does not answer; try again, or choose another with --pid: {error}")
            }
        }
    }
    match <[_; 1]>::try_from(targets) {
        Ok([only]) => Ok(only),
        Err(all) if all.is_empty() => {
            bail!("this machine runs no console; run this on the one to drain")
        }
        Err(_) => bail!("this machine runs several consoles; choose one with --pid"),
    }
}

fn drain_relay(
    target: &Target,
    listen: SocketAddr,
    undo: bool,
    wait: Option<Duration>,
) -> anyhow::Result<ExitCode> {
    let about = || format!("the relay on {listen}");
    target.set_draining(!undo).with_context(about)?;
    if undo {
        outln!("{} takes connections again", about())?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut patience = Patience::new(Instant::now(), wait);
    loop {
        thread::sleep(ASK_EVERY);
        match as_relay(target.status(0).with_context(about)?).with_context(about)? {
            RelayStatus { draining: false, .. } => bail!(UNDONE),
            RelayStatus { active_connections: 0, .. } => break,
            RelayStatus { active_connections: left, .. }
                if patience.lasts(Instant::now(), left) => {}
            RelayStatus { active_connections, .. } => bail!(
                "{} is draining, but still carries connections ({active_connections}); see that the rest \
                 of its pool is up and has room, or run this again with --undo",
                about()
            ),
        }
    }
    outln!("{} carries no connection, and can be stopped", about())?;
    Ok(ExitCode::SUCCESS)
}

fn find_relay(wanted: Option<SocketAddr>) -> anyhow::Result<(Target, SocketAddr)> {
    let answers = ask(local()?, 0, &[]);
    let other_release = answers.iter().find_map(|(target, status)| {
        let error = status.as_ref().err().filter(|it| it.kind() == io::ErrorKind::Unsupported)?;
        Some(format!("{target}: {error}"))
    });
    let relay = |(target, status): super::Answer| Some((target, as_relay(status.ok()?)?.listen));
    let mut relays: Vec<_> = answers.into_iter().filter_map(relay).collect();
    relays.retain(|(target, listen)| target.has_bound(*listen).unwrap_or(false));
    let mut fitting = relays.iter().filter(|(_, listen)| wanted.is_none_or(|it| it == *listen));
    match (fitting.next(), fitting.next()) {
        (Some((target, listen)), None) => Ok((target.clone(), *listen)),
        (None, _) if let Some(error) = other_release => bail!(error),
        _ if relays.is_empty() => {
            bail!(
                "no relay answers on this machine; run this on the relay's, or give --console to move a centre's cranes"
            )
        }
        _ => {
            let addresses: Vec<_> = relays.iter().map(|(_, listen)| listen.to_string()).collect();
            bail!("give the address of one of this machine's relays: {}", addresses.join(", "))
        }
    }
}

fn as_relay(status: Status) -> Option<RelayStatus> {
    match status.service {
        Service::Relay(relay) => Some(relay),
        Service::Endpoint(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_it_waits_for_as_long_as_cranes_leave() {
        let gives_up_at = |wait, left: fn(u64) -> u64| {
            let began = Instant::now();
            let mut patience = Patience::new(began, wait);
            (0..).find(|&it| !patience.lasts(began + Duration::from_secs(it), left(it) as usize))
        };
        let all_but_one = |seconds: u64| 4_000_u64.saturating_sub(100 * seconds).max(1);
        assert_eq!(gives_up_at(None, all_but_one), Some(70));
        assert_eq!(gives_up_at(Some(Duration::from_secs(5)), all_but_one), Some(5));
        assert_eq!(gives_up_at(None, |seconds| 7 + seconds % 2), Some(30));
    }
}
