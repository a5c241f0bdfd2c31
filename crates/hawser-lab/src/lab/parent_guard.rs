//! Makes a child process die with the lab, however the lab ends.
//!
//! Every child starts as `hawser lab guard`, sets `PR_SET_PDEATHSIG`, and then executes the real
//! command. A lab that is killed runs no clean-up code, so only the kernel can do this.

use std::convert::Infallible;
use std::fs;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;

/// Replaces this process by `program ARGUMENTS`, which dies with the process `parent`. With
/// `clock_ahead_s`, its monotonic clock is so many seconds ahead of the machine's.
pub fn exec_guarded(
    parent: u32,
    clock_ahead_s: Option<u64>,
    program: &Path,
    arguments: &[String],
) -> Result<Infallible> {
    if let Some(seconds) = clock_ahead_s {
        move_clock(seconds).context("cannot make a time namespace; run without --own-clocks")?;
    }
    // After the namespaces, because a change of credentials cancels the request.
    set_pdeathsig(Signal::SIGKILL)?;
    ensure!(parent_id() == parent, "the lab has already ended");
    Err(Command::new(program).args(arguments).exec().into())
}

/// Makes a time namespace, which this process enters at its next `exec`.
fn move_clock(seconds: u64) -> Result<()> {
    let time = CloneFlags::from_bits_retain(nix::libc::CLONE_NEWTIME);
    // Without privileges, it takes a user namespace to own it.
    unshare(time).or_else(|_| unshare(time | CloneFlags::CLONE_NEWUSER))?;
    let offsets = format!("monotonic {seconds} 0\nboottime {seconds} 0\n");
    Ok(fs::write("/proc/self/timens_offsets", offsets)?)
}
