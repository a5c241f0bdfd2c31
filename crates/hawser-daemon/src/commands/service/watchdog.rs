//! Has systemd restart a service that has a worker stuck, or that is stopped as a whole.
//!
//! A child process, the *watcher*, judges that. systemd's timer runs on while the whole machine stands still, as for a
//! snapshot, so it would end a sound service, and with it all that is only in memory.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Signal, getppid, kill_process};

use super::manager;
use super::process::spawn;

/// The name by which the program is the watcher.
const WATCHER: &str = "hawser-watchdog";
/// A service is stuck if it has not answered during so many waits in a row. A pause of the machine, however long, is
/// only one wait.
const MOST_WAITS: u32 = 8;
const WAIT: Duration = Duration::from_millis(250);
/// So that one or two slow answers do not cause a restart.
const PINGS_IN_A_TIMEOUT: u32 = 4;

/// Does nothing unless systemd keeps a watchdog. `ping` returns when every worker has answered.
pub(super) fn start(
    ping: impl Fn() -> Result<(), hawser::Error> + Send + 'static,
) -> anyhow::Result<()> {
    let Some(timeout) = sd_notify::watchdog_enabled() else { return Ok(()) };
    let mut watcher = Watcher::start().context("cannot start the watchdog's process")?;
    spawn("watchdog", move || {
        while ping().is_ok() {
            watcher.feed();
            manager::ping();
            thread::sleep(WAIT.min(timeout / PINGS_IN_A_TIMEOUT));
        }
    })
}

/// It ends when its socket is closed.
struct Watcher {
    process: Child,
    socket: UnixStream,
}

impl Watcher {
    fn start() -> io::Result<Self> {
        let (socket, input) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        // An upgrade may have replaced the program's file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(WATCHER).stdin(OwnedFd::from(input));
        Ok(Self { process: command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?, socket })
    }

    fn feed(&mut self) {
        // A signal to the whole unit ends it too.
        if matches!(self.process.try_wait(), Ok(Some(_)))
            && let Ok(next) = Self::start()
        {
            *self = next;
        }
        // A full socket already holds the same news.
        self.socket.write_all(&[0]).ok();
    }
}

pub fn is_watcher() -> bool {
    std::env::args_os().next().is_some_and(|name| name == WATCHER)
}

/// All that the watcher does.
pub fn watch() -> io::Result<()> {
    let mut answers = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    answers.set_read_timeout(Some(WAIT))?;
    let service = getppid().ok_or(ErrorKind::NotFound)?;
    let mut waits = 0;
    loop {
        match answers.read(&mut [0; 64]) {
            Ok(0) => return Ok(()),
            Ok(_) => waits = 0,
            Err(error) if error.kind() == ErrorKind::WouldBlock => waits += 1,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        // The first may have passed before the ping.
        if waits > MOST_WAITS {
            // As systemd would. To ask it, the unit would have to trust all its processes' notifications.
            kill_process(service, Signal::ABORT)?;
            return Ok(kill_process(service, Signal::CONT)?);
        }
    }
}
