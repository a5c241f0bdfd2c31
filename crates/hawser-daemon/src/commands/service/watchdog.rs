//! Has systemd restart a service that has a worker stuck.
//!
//! The process judges that itself. systemd's timer runs on while the whole machine stands still, as for a snapshot,
//! so it would end a sound service, and with it all that is only in memory.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use sd_notify::NotifyState;

use super::process::{notify, spawn};

/// A worker is stuck if it has not answered during so many waits in a row. A pause of the process, however long, is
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
    let (answer, answers) = mpsc::sync_channel(1);
    spawn("ping", move || {
        while ping().is_ok() {
            // A full queue already holds the same news.
            answer.try_send(()).ok();
            notify(&[NotifyState::Watchdog]);
            thread::sleep(WAIT.min(timeout / PINGS_IN_A_TIMEOUT));
        }
    })?;
    spawn("watchdog", move || {
        let mut waits = 0;
        // The first may have passed before the ping.
        while waits <= MOST_WAITS {
            match answers.recv_timeout(WAIT) {
                Ok(()) => waits = 0,
                Err(RecvTimeoutError::Timeout) => waits += 1,
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
        notify(&[NotifyState::WatchdogTrigger]);
    })
}
