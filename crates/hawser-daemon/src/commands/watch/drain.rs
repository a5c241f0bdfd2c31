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

/// Move a relay's connections to the rest of its pool, so that it can be stopped unnoticed
///
/// Run it on the relay's machine, as root or as the relay's user, or give --host. The relay goes on forwarding until
/// each connection has moved, and takes no new ones until --undo or a restart.
#[derive(clap::Args)]
pub struct Args {
    /// Where the relay listens; needed only if this machine runs several
    #[arg(conflicts_with = "hosts")]
    relay: Option<SocketAddr>,
    /// Have it take connections again
    #[arg(long)]
    undo: bool,
    /// How long to wait for the last connection to leave
    #[arg(long, default_value = "30s", value_parser = crate::commands::values::duration, conflicts_with = "undo")]
    wait: Duration,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(Args { relay, undo, wait, remote }: Args) -> anyhow::Result<ExitCode> {
    let (target, listen) = match remote.target()? {
        Some(host) => {
            let status = host.status(0).with_context(|| host.to_string())?;
            let listen = as_relay(status).with_context(|| format!("{host} is no relay"))?.listen;
            (host, listen)
        }
        None => find(relay)?,
    };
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

fn find(wanted: Option<SocketAddr>) -> anyhow::Result<(Target, SocketAddr)> {
    let relay = |(target, status): super::Answer| Some((target, as_relay(status.ok()?)?.listen));
    let mut relays: Vec<_> = ask(local()?, 0).into_iter().filter_map(relay).collect();
    relays.retain(|(target, listen)| target.has_bound(*listen).unwrap_or(false));
    let mut fitting = relays.iter().filter(|(_, listen)| wanted.is_none_or(|it| it == *listen));
    match (fitting.next(), fitting.next()) {
        (Some(only), None) => Ok(only.clone()),
        _ if relays.is_empty() => {
            bail!("no relay answers on this machine; run this on the relay's")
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
