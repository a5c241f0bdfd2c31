//! `hawser reload`

use std::process::ExitCode;

use anyhow::{Context, anyhow};

use super::remote::Remote;
use crate::monitor::Target;

/// Have an endpoint or a relay read its file again, and fail if it refuses the file
///
/// This does what SIGHUP does, and waits for the outcome. Run it on the service's machine, as root or as the
/// service's user, or give --host. `systemctl reload` runs it for you.
#[derive(clap::Args)]
pub struct Args {
    /// The service's process id
    #[arg(required_unless_present = "hosts", conflicts_with = "hosts")]
    pid: Option<u32>,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(Args { pid, remote }: Args) -> anyhow::Result<ExitCode> {
    let target = match pid {
        Some(pid) => find(pid)?,
        None => remote.target()?.expect("one of the two is required"),
    };
    let outcome = target.reload().with_context(|| target.to_string())?;
    outcome.map_err(|why| anyhow!("not reloaded, so the old configuration runs on: {why}"))?;
    Ok(ExitCode::SUCCESS)
}

fn find(pid: u32) -> anyhow::Result<Target> {
    let targets =
        Target::local_to_trust(Some(pid)).context("cannot list this machine's sockets")?;
    let target = targets.into_iter().find(|it| it.is_trusted(Some(pid)).unwrap_or(false));
    target.with_context(|| format!("no endpoint or relay here is process {pid}"))
}
