//! `hawser endpoint`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use hawser::Gateway;
use hawser::config::EndpointSettings;

use crate::service::{Stop, warn};

/// Carry the datagrams of programs that speak UDP, as one end of one stream or of thousands
///
/// Losses, epochs and alarms come out as JSON lines. SIGTERM or SIGINT ends each epoch cleanly.
#[derive(clap::Args)]
pub struct Args {
    /// The endpoint's file, as `hawser init` or `hawser fleet` writes it
    config: PathBuf,
}

pub fn run(Args { config }: Args) -> anyhow::Result<ExitCode> {
    let settings = EndpointSettings::load(&config)?;
    settings.require_gateways().map_err(|error| error.in_file(&config))?;
    warn(&settings.warnings);
    let mut stop = Stop::catch()?;
    let gateway = Gateway::start(settings, std::io::stdout())
        .with_context(|| config.display().to_string())?;
    stop.wait();
    gateway.shutdown();
    Ok(ExitCode::SUCCESS)
}
