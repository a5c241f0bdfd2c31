//! `hawser relay`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use hawser::Relay;
use hawser::config::RelaySettings;
use hawser::notice::{Event, Line};

use crate::service::{Stop, warn};

/// Forward and recode the streams of one path, for whichever ends show a pass
///
/// It prints one JSON line when it is ready, and runs until SIGTERM or SIGINT.
#[derive(clap::Args)]
pub struct Args {
    /// The relay's file, as `hawser init` or `hawser fleet` writes it
    config: PathBuf,
}

pub fn run(Args { config }: Args) -> anyhow::Result<ExitCode> {
    let settings = RelaySettings::load(&config)?;
    warn(&settings.warnings);
    let mut stop = Stop::catch()?;
    let relay = Relay::start(settings).with_context(|| config.display().to_string())?;
    println!("{}", Line::new(hawser::now(), None, Event::Ready { address: relay.local_addr() }));
    stop.wait();
    relay.shutdown();
    Ok(ExitCode::SUCCESS)
}
