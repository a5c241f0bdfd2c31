//! `hawser drain`

use std::net::SocketAddr;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};

use super::remote::Remote;
use super::{ask, local};
use crate::monitor::{RelayStatus, Service, Status, Target};
use crate::outln;

/// A process may serve the same status for a quarter of a second.
const ASK_EVERY: Duration = Duration::from_millis(300);

/// A process, with the address at which it listens if it is a relay.
type Drainable = (Target, Option<SocketAddr>);

/// Move a relay's connections to the rest of its pool, or a console's cranes to their standbys, so that it can be stopped
///
/// Run it on that machine, as root or as the service's user, or give --host. The service goes on working until
/// all have moved, and takes no new ones until --undo or a restart.
#[derive(clap::Args)]
pub struct Args {
    /// Where the relay listens; needed only if this machine runs several, or a console too
    #[arg(conflicts_with = "hosts")]
    relay: Option<SocketAddr>,
    /// The console's process; needed only if this machine runs a relay, or several endpoints
    #[arg(long, conflicts_with_all = ["hosts", "relay"])]
    pid: Option<u32>,
    /// Have it take connections again
    #[arg(long)]
    undo: bool,
    /// How long to wait for the last one to leave
    #[arg(long, default_value = "30s", value_parser = crate::commands::values::duration, conflicts_with = "undo")]
    wait: Duration,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(Args { relay, pid, undo, wait, remote }: Args) -> anyhow::Result<ExitCode> {
    let (target, listen) = match remote.target()? {
        Some(host) => {
            let status = host.status(0).with_context(|| host.to_string())?;
            (host, as_relay(status).map(|it| it.listen))
        }
        None => find(relay, pid)?,
    };
    match listen {
        Some(listen) => drain_relay(&target, listen, undo, wait),
        None => drain_console(&target, undo, wait).with_context(|| target.to_string()),
    }
}

fn drain_console(target: &Target, undo: bool, wait: Duration) -> anyhow::Result<ExitCode> {
    target.set_draining(!undo)?;
    if undo {
        outln!("{target} keeps its cranes, and takes others over again")?;
        return Ok(ExitCode::SUCCESS);
    }
    let started = Instant::now();
    while let [first, rest @ ..] = &target.cranes()?.controlled[..] {
        if started.elapsed() >= wait {
            bail!(
                "it is draining, but still controls {} of its cranes, such as `{first}`; see that each has a \
                 standby that is up and has room, or run this again with --undo",
                rest.len() + 1
            );
        }
        thread::sleep(ASK_EVERY);
    }
    outln!("{target} controls no crane, and can be stopped")?;
    Ok(ExitCode::SUCCESS)
}

fn drain_relay(
    target: &Target,
    listen: SocketAddr,
    undo: bool,
    wait: Duration,
) -> anyhow::Result<ExitCode> {
    let about = || format!("the relay on {listen}");
    target.set_draining(!undo).with_context(about)?;
    if undo {
        outln!("{} takes connections again", about())?;
        return Ok(ExitCode::SUCCESS);
    }
    let started = Instant::now();
    loop {
        thread::sleep(ASK_EVERY);
        match as_relay(target.status(0).with_context(about)?).with_context(about)? {
            RelayStatus { draining: false, .. } => bail!("somebody has undone the draining"),
            RelayStatus { active_connections: 0, .. } => break,
            RelayStatus { active_connections, .. } if started.elapsed() >= wait => bail!(
                "{} is draining, but still carries connections ({active_connections}); see that the rest \
                 of its pool is up and has room, or run this again with --undo",
                about()
            ),
            _ => {}
        }
    }
    outln!("{} carries no connection, and can be stopped", about())?;
    Ok(ExitCode::SUCCESS)
}

/// The one process that fits: a relay with its address, or a console. It never chooses among several, so it must know
/// what each trusted process is, unless the one that is named has answered.
fn find(relay: Option<SocketAddr>, pid: Option<u32>) -> anyhow::Result<Drainable> {
    let trusted = Target::local_to_trust(pid).context("cannot list this machine's sockets")?;
    let (mut all, mut silent) = (Vec::new(), None);
    for (target, status) in ask(if pid.is_some() { trusted.clone() } else { local()? }, 0) {
        let is_trusted = trusted.contains(&target);
        let kind = status.and_then(|status| match as_relay(status) {
            Some(it) => Ok(target.has_bound(it.listen)?.then_some(Some(it.listen))),
            None if relay.is_some() || !is_trusted || !target.is_trusted(pid)? => Ok(None),
            None => Ok((!target.cranes()?.names.is_empty()).then_some(None)),
        });
        match kind {
            Ok(kind) => all.extend(kind.map(|listen| (target, listen))),
            Err(error) if is_trusted => silent = Some(format!("{target} does not answer: {error}")),
            Err(_) => {}
        }
    }
    let fitting = Vec::from_iter(all.iter().filter(|it| relay.is_none() || relay == it.1));
    match (&fitting[..], silent) {
        (&[only], silent) if relay.is_some() || silent.is_none() => Ok(only.clone()),
        (_, Some(silent)) => {
            bail!("{silent}; nothing was drained, so try again, or give another's address or --pid")
        }
        _ if all.is_empty() && relay.is_some() => {
            bail!("no relay answers on this machine; run this on the relay's")
        }
        _ if all.is_empty() => {
            bail!("no relay answers on this machine, and no console; run this on the one to drain")
        }
        _ => {
            let name = |(target, listen): &Drainable| match listen {
                Some(listen) => listen.to_string(),
                None => format!("--pid {}", target.pid().unwrap_or_default()),
            };
            let names = Vec::from_iter(all.iter().map(name)).join(", ");
            bail!(
                "give the address of one of this machine's relays, or a console's process: {names}"
            )
        }
    }
}

fn as_relay(status: Status) -> Option<RelayStatus> {
    match status.service {
        Service::Relay(relay) => Some(relay),
        Service::Endpoint(_) => None,
    }
}
