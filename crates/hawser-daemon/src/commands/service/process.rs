//! What every service process needs: signals, notifications to systemd, and standard error.

use std::path::Path;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use hawser::config::{ConfigError, EndpointSettings, RelaySettings};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::manager::{self, notify};
use crate::diagnosis::{host_warnings, relay_host_warnings};
use crate::log::Changes;
use crate::log::Event;
use crate::monitor::{Reload, Reloads};
use crate::{errln, output};

/// How often the service looks for parts of its heap that fill a huge page.
const COLLAPSE_EVERY: Duration = Duration::from_secs(1);

/// The signals, caught.
pub struct Signals {
    /// SIGTERM and SIGINT.
    pub stops: mpsc::Receiver<Stop>,
    /// SIGHUP. Any number that come during one reload ask for one more.
    pub reloads: mpsc::Receiver<Reload>,
    /// For the API, whose requests join those.
    pub ask_to_reload: Reloads,
}

/// How a service was asked to stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    /// By SIGTERM, as a supervisor does.
    Terminate,
    /// By SIGINT, as someone at a terminal does.
    Interrupt,
}

impl Signals {
    /// Call this before the file is read, so that an early signal does not kill the process.
    pub fn catch() -> anyhow::Result<Self> {
        let mut signals = signal_hook::iterator::Signals::new([SIGHUP, SIGINT, SIGTERM])
            .context("cannot catch signals")?;
        let ((stop, stops), (reload, reloads)) = (mpsc::sync_channel(2), mpsc::sync_channel(1));
        let ask_to_reload = reload.clone();
        spawn("signals", move || {
            for signal in signals.forever() {
                // A full queue already holds the same request.
                match signal {
                    SIGHUP => _ = reload.try_send(None),
                    SIGINT => _ = stop.try_send(Stop::Interrupt),
                    _ => _ = stop.try_send(Stop::Terminate),
                }
            }
        })?;
        Ok(Self { stops, reloads, ask_to_reload })
    }
}

/// Runs a service, which never waits for the reader of its errors or for its manager. Its end waits a second for each.
pub fn run(service: impl FnOnce() -> anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
    output::spool_reports().and_then(|()| manager::connect()).context("cannot start a thread")?;
    let status = service().unwrap_or_else(failed);
    output::flush_reports();
    manager::flush();
    Ok(status)
}

/// Starts a thread that lasts as long as the process.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    let thread = thread::Builder::new().name(name.to_owned()).spawn(work);
    thread.map(drop).context("cannot start a thread")
}

/// Tells systemd that the service is up. If it keeps a watchdog, the service is restarted when `ping` does not return.
pub fn ready(ping: impl Fn() -> Result<(), hawser::Error> + Send + 'static) -> anyhow::Result<()> {
    super::watchdog::start(ping)?;
    if let Some(mut pages) = hawser_io::HugePages::new() {
        spawn("huge pages", move || {
            loop {
                thread::sleep(COLLAPSE_EVERY);
                pages.collapse();
            }
        })?;
    }
    notify(&[NotifyState::Ready, NotifyState::Status("running")]);
    Ok(())
}

/// Says why a service cannot run, and gives its exit status.
fn failed(error: anyhow::Error) -> ExitCode {
    /// As for a wrong command line. The units do not start a service again after this.
    const FILE_IS_WRONG: u8 = 2;
    /// The units restart a service at once, for the sake of a crash. What keeps it from starting lasts longer.
    const PAUSE: Duration = Duration::from_secs(2);
    errln!("error: {error:#}");
    notify(&[NotifyState::Status(&format!("{error:#}").replace('\n', " "))]);
    let mistake = match error.downcast_ref() {
        Some(hawser::Error::Invalid(it)) => Some(it),
        _ => error.downcast_ref::<ConfigError>(),
    };
    if mistake.is_some_and(|it| !it.is_outage()) {
        return FILE_IS_WRONG.into();
    }
    if std::env::var_os("NOTIFY_SOCKET").is_some() {
        thread::sleep(PAUSE);
    }
    ExitCode::FAILURE
}

/// Runs a reload, tells systemd, the operator and whoever has asked how it went, and returns the line for programs.
pub fn reload(reply: Reload, reload: impl FnOnce() -> anyhow::Result<Changes>) -> Event {
    let since = NotifyState::monotonic_usec_now();
    notify(&Vec::from_iter([NotifyState::Reloading].into_iter().chain(since)));
    let outcome = reload();
    let answer = outcome.as_ref().copied().map_err(|error| format!("{error:#}"));
    let (status, event) = match outcome {
        Ok(changes) => ("running".to_owned(), Event::Reloaded(changes)),
        Err(error) => {
            let status = format!("not reloaded, so the old configuration runs on: {error:#}");
            errln!("error: {status}");
            // A line break would end the status and begin another assignment.
            (status.replace('\n', " "), Event::ReloadFailed { message: format!("{error:#}") })
        }
    };
    notify(&[NotifyState::Ready, NotifyState::Status(&status)]);
    reply.map(|reply| reply.send(answer));
    event
}

/// Waits for the signal to stop, and tells systemd that it has come.
pub fn wait_for_stop(stops: &mpsc::Receiver<Stop>) -> Stop {
    let stop = stops.recv().unwrap_or(Stop::Terminate);
    notify(&[NotifyState::Stopping, NotifyState::Status("stopping")]);
    stop
}

/// Shows a configuration's warnings.
pub fn warn<'a>(warnings: impl IntoIterator<Item = &'a ConfigError>) {
    warnings.into_iter().for_each(|warning| errln!("warning: {warning}"));
}

/// Warns of the paths and addresses that this host cannot use as it is now, and of paths that share an interface.
pub fn warn_of_host(file: &Path, settings: &EndpointSettings) {
    warn(&Vec::from_iter(host_warnings(settings).into_iter().map(|it| it.in_file(file))));
}

/// Warns of a relay's addresses that this host does not have now.
pub fn warn_of_relays_host(file: &Path, settings: &RelaySettings) {
    warn(&Vec::from_iter(relay_host_warnings(settings).into_iter().map(|it| it.in_file(file))));
}
