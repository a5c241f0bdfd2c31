//! `hawser reload`

use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::monitor::Target;

const ASK_EVERY: Duration = Duration::from_millis(20);
/// A reload waits for the DNS. By default systemd waits 90 s for this command.
const PATIENCE: Duration = Duration::from_secs(80);

/// Have an endpoint or a relay read its file again, and fail if it refuses the file
///
/// This sends SIGHUP, and waits for the outcome. Run it on the service's machine, as root or as the
/// service's user. `systemctl reload` runs it for you.
#[derive(clap::Args)]
pub struct Args {
    /// The service's process id
    pid: u32,
}

pub fn run(Args { pid }: Args) -> anyhow::Result<ExitCode> {
    let about = || format!("process {pid}");
    let (target, process) = find(pid)?;
    let before = target.reloads().with_context(about)?;
    kill_process(process, Signal::HUP).with_context(about)?;
    let started = Instant::now();
    while started.elapsed() < PATIENCE {
        thread::sleep(ASK_EVERY);
        let reloads = target.reloads().with_context(about)?;
        // One that had begun already may have read the old file.
        if reloads.ended > before.begun {
            let Some(error) = reloads.error else { return Ok(ExitCode::SUCCESS) };
            bail!("not reloaded, so the old configuration runs on: {error}");
        }
    }
    bail!("process {pid} has not finished its reload; see its log")
}

fn find(pid: u32) -> anyhow::Result<(Target, Pid)> {
    let targets =
        Target::local_to_trust(Some(pid)).context("cannot list this machine's sockets")?;
    let target = targets.into_iter().find(|it| it.is_trusted(Some(pid)).unwrap_or(false));
    let process = i32::try_from(pid).ok().and_then(Pid::from_raw);
    target.zip(process).with_context(|| format!("no endpoint or relay here is process {pid}"))
}
