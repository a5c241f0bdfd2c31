//! What the commands that run until they are stopped have in common: signals, and systemd.

mod adviser;
pub mod endpoint;
pub mod relay;

use std::fmt::Display;
use std::io::Write;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crate::log::Changes;
use crate::log::Event;
use anyhow::Context;
use hawser::config::ConfigError;
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The signals, caught.
pub struct Orders {
    /// SIGTERM and SIGINT.
    pub stops: mpsc::Receiver<Stop>,
    /// SIGHUP. Any number that come during one reload ask for one more.
    pub reloads: mpsc::Receiver<()>,
}

/// How a service was asked to stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    /// By SIGTERM, as a supervisor does.
    Terminate,
    /// By SIGINT, as someone at a terminal does.
    Interrupt,
}

impl Orders {
    /// Call this before the file is read, so that no signal finds the service unprepared.
    pub fn catch() -> anyhow::Result<Self> {
        let mut signals =
            Signals::new([SIGHUP, SIGINT, SIGTERM]).context("cannot catch signals")?;
        let ((stop, stops), (reload, reloads)) = (mpsc::sync_channel(2), mpsc::sync_channel(1));
        spawn("signals", move || {
            for signal in signals.forever() {
                // A full queue already holds the same order.
                match signal {
                    SIGHUP => _ = reload.try_send(()),
                    SIGINT => _ = stop.try_send(Stop::Interrupt),
                    _ => _ = stop.try_send(Stop::Terminate),
                }
            }
        })?;
        Ok(Self { stops, reloads })
    }
}

/// Starts a thread that lasts as long as the process.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    let thread = thread::Builder::new().name(name.to_owned()).spawn(work);
    thread.map(drop).context("cannot start a thread")
}

/// Tells systemd that the service is up. If it keeps a watchdog, that is fed each time that `ping`
/// returns, so one stuck worker gets the service restarted, however lively the rest of it is.
pub fn ready(ping: impl Fn() -> Result<(), hawser::Error> + Send + 'static) -> anyhow::Result<()> {
    /// So that a slow answer or two are forgiven.
    const PINGS_IN_A_TIMEOUT: u32 = 4;
    if let Some(timeout) = sd_notify::watchdog_enabled() {
        spawn("watchdog", move || {
            while ping().is_ok() {
                notify(&[NotifyState::Watchdog]);
                thread::sleep(timeout / PINGS_IN_A_TIMEOUT);
            }
        })?;
    }
    notify(&[NotifyState::Ready, NotifyState::Status("running")]);
    Ok(())
}

/// Runs a reload, tells systemd and the operator how it went, and returns the line for programs.
pub fn reload(reload: impl FnOnce() -> anyhow::Result<Changes>) -> Event {
    let since = NotifyState::monotonic_usec_now();
    notify(&Vec::from_iter([NotifyState::Reloading].into_iter().chain(since)));
    let (status, event) = match reload() {
        Ok(changes) => ("running".to_owned(), Event::Reloaded(changes)),
        Err(error) => {
            let status = format!("not reloaded, so the old configuration runs on: {error:#}");
            complain("error", &status);
            // A line break would end the status and begin another assignment.
            (status.replace('\n', " "), Event::ReloadFailed { message: format!("{error:#}") })
        }
    };
    notify(&[NotifyState::Ready, NotifyState::Status(&status)]);
    event
}

/// Waits for the order to stop, and tells systemd that it has come.
pub fn wait_for_stop(stops: &mpsc::Receiver<Stop>) -> Stop {
    let stop = stops.recv().unwrap_or(Stop::Terminate);
    notify(&[NotifyState::Stopping, NotifyState::Status("stopping")]);
    stop
}

/// Waits for `span`, and says whether an order came first.
pub fn came<T>(orders: &mpsc::Receiver<T>, span: Duration) -> bool {
    orders.recv_timeout(span).is_ok()
}

/// Shows a configuration's warnings.
pub fn warn<'a>(warnings: impl IntoIterator<Item = &'a ConfigError>) {
    warnings.into_iter().for_each(|warning| complain("warning", warning));
}

/// Unlike `eprintln!`, it does not end the service if nobody is reading.
pub fn complain(gravity: &str, what: impl Display) {
    std::io::stderr().write_all(format!("{gravity}: {what}\n").as_bytes()).ok();
}

/// Does nothing unless systemd is listening. If it misses something, its own time-outs see to it.
fn notify(states: &[NotifyState<'_>]) {
    sd_notify::notify(states).ok();
}
