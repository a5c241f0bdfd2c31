//! `hawser relay`

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::log::Changes;
use crate::log::{Event, Line};
use crate::relay::Relay;
use anyhow::Context;
use hawser::config::RelaySettings;
use parking_lot::Mutex;

use crate::commands::service::{self, Orders, Stop, adviser, warn};

/// How often a draining relay counts its streams.
const COUNT_EVERY: Duration = Duration::from_millis(50);

/// Forward and recode the streams of one path, for whichever ends show a pass
///
/// SIGHUP reads the secrets and limits again; a bad file changes nothing. SIGTERM asks the streams
/// to move to other relays, and stops once they have or the file's `drain` is over. SIGINT, or a
/// second SIGTERM, stops at once.
#[derive(clap::Args)]
pub struct Args {
    /// The relay's file, as `hawser init` or `hawser fleet` writes it
    config: PathBuf,
}

pub fn run(Args { config }: Args) -> anyhow::Result<ExitCode> {
    let Orders { stops, reloads } = Orders::catch()?;
    let settings = RelaySettings::load(&config)?;
    warn(&settings.warnings);
    let relay = Relay::start(settings).with_context(|| config.display().to_string())?;
    announce(Event::Ready { address: relay.local_addr() });
    let control = relay.control();
    service::ready(move || control.ping())?;
    adviser::of_relay(relay.control(), announce)?;

    let relay = Arc::new(Mutex::new(relay));
    let kept = relay.clone();
    service::spawn("keeper", move || {
        for () in reloads {
            announce(service::reload(|| reload(&kept, &config)));
        }
    })?;
    if service::wait_for_stop(&stops) == Stop::Terminate {
        drain(&relay.lock(), &stops)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn reload(relay: &Mutex<Relay>, config: &Path) -> anyhow::Result<Changes> {
    let settings = RelaySettings::load(config)?;
    warn(&settings.warnings);
    relay.lock().reload(settings).with_context(|| config.display().to_string())?;
    Ok(Changes::default())
}

/// Goes on forwarding until the streams have moved, the time is up, or another stop comes.
fn drain(relay: &Relay, stops: &mpsc::Receiver<Stop>) -> Result<(), hawser::Error> {
    let (control, give_up) = (relay.control(), Instant::now() + relay.settings().drain.into());
    let count = || control.snapshot().map(|snapshot| snapshot.protocol.active_streams);
    control.set_draining(true)?;
    let mut streams = count()?;
    announce(Event::Draining { streams });
    while streams > 0 && Instant::now() < give_up && !service::came(stops, COUNT_EVERY) {
        streams = count()?;
    }
    announce(Event::Drained { streams });
    Ok(())
}

/// An output that has been closed loses its lines, but is no reason to stop.
fn announce(event: Event) {
    writeln!(std::io::stdout(), "{}", Line::new(hawser::now(), None, event)).ok();
}
