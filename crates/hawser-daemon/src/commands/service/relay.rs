//! `hawser relay`

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use hawser::config::RelaySettings;
use parking_lot::Mutex;

use super::process::{self, Signals, Stop, warn, warn_of_relays_host};
use super::{diagnose, last_run};
use crate::log::Changes;
use crate::log::{Event, Log, Logger, Output, trace};
use crate::monitor::{
    Hooks, Monitor, check_api_at_start, check_follows_file_in_force, set_file_in_force,
};
use crate::relay::Relay;

/// How often a draining relay counts its connections.
const COUNT_EVERY: Duration = Duration::from_millis(50);

/// Forward and recode the connections of one path, for whichever ends show a token
///
/// SIGHUP reads the secrets and limits again; a bad file changes nothing. SIGTERM asks the connections
/// to move to other relays, and stops once they have or the file's `drain` is over. SIGINT, or a
/// second SIGTERM, stops at once.
#[derive(clap::Args)]
pub struct Args {
    /// The relay's file, as `hawser init` or `hawser fleet` writes it
    config: PathBuf,
}

pub fn run(Args { config }: Args) -> anyhow::Result<ExitCode> {
    let Signals { stops, reloads, ask_to_reload } = Signals::catch()?;
    let trace = trace::Filter::from_env()?;
    let settings = RelaySettings::load(&config)?;
    check_api_at_start(&config, settings.api.as_ref())?;
    warn(&settings.warnings);
    warn_of_relays_host(&config, &settings);
    let lineage = settings.lineage.clone();
    last_run::check(&config, lineage.as_ref())?;
    set_file_in_force(settings.file_hash, lineage.clone());
    let relay = Relay::start(settings).with_context(|| config.display().to_string())?;
    let (log, writer) = Log::new();
    let hooks = Hooks {
        logger: Some(log.logger.clone()),
        reloads: Some(ask_to_reload),
        ..Hooks::default()
    };
    let monitor =
        Monitor::of_relay_with(&relay, hooks).with_context(|| config.display().to_string())?;
    last_run::save(&config, lineage.as_ref());
    writer.start(Output::stdout())?;
    log.logger.write(None, Event::Ready { address: relay.local_addr() });
    trace.write_to(log.logger.clone());
    let control = relay.control();
    process::ready(move || control.ping())?;
    diagnose::relay(relay.control(), log.logger.clone())?;

    let relay = Arc::new(Mutex::new(relay));
    let (shared, logger) = (relay.clone(), log.logger.clone());
    process::spawn("reloader", move || {
        for reply in reloads {
            logger.write(None, process::reload(reply, || reload(&shared, &monitor, &config)));
        }
    })?;
    if process::wait_for_stop(&stops) == Stop::Terminate {
        drain(&relay.lock(), &stops, &log.logger)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn reload(relay: &Mutex<Relay>, monitor: &Monitor, config: &Path) -> anyhow::Result<Changes> {
    let settings = RelaySettings::load(config)?;
    check_follows_file_in_force(settings.lineage.as_ref()).map_err(|it| it.in_file(config))?;
    warn(&settings.warnings);
    let about = || config.display().to_string();
    let change_api = monitor.prepare(settings.api.as_ref()).with_context(about)?;
    let (file_hash, lineage) = (settings.file_hash, settings.lineage.clone());
    relay.lock().reload(settings).with_context(about)?;
    change_api();
    last_run::save(config, lineage.as_ref());
    set_file_in_force(file_hash, lineage);
    Ok(Changes::default())
}

/// Goes on forwarding until the connections have moved, the time is up, or another stop comes.
fn drain(
    relay: &Relay,
    stops: &mpsc::Receiver<Stop>,
    logger: &Logger,
) -> Result<(), hawser::Error> {
    let (control, give_up) = (relay.control(), Instant::now() + relay.settings().drain.into());
    let count = || control.snapshot().map(|snapshot| snapshot.protocol.active_connections);
    control.set_draining(true)?;
    let mut connections = count()?;
    logger.write(None, Event::Draining { connections });
    while connections > 0 && Instant::now() < give_up && stops.recv_timeout(COUNT_EVERY).is_err() {
        connections = count()?;
    }
    logger.write(None, Event::Drained { connections });
    Ok(())
}
