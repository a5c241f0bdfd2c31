//! `hawser fleet`

use std::path::PathBuf;
use std::process::ExitCode;

use hawser::config;

use crate::commands::service::warn;
use crate::errln;
use crate::fleet::{self, FleetKey, Inventory, Output};

/// Make the configuration of every centre, relay and crane from one inventory
///
/// Run it again after any change to the inventory. It rewrites only the files that differ, and
/// lists them. See examples/kestrel.toml for an inventory.
#[derive(clap::Args)]
pub struct Args {
    /// The file that names the pools, the streams, the centres and their cranes
    inventory: PathBuf,
    /// Where to write one file for each host, with that host's secrets and no others
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The key that every secret is derived from, made on the first run [default: DIR/fleet.key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let in_inventory = |error: config::ConfigError| error.in_file(&args.inventory);
    let inventory = Inventory::parse(&config::read(&args.inventory)?).map_err(in_inventory)?;
    let output = Output::survey(&args.out)?;
    let key_file = args.key.clone().unwrap_or_else(|| args.out.join("fleet.key"));
    let key = FleetKey::open(&key_file, output.is_empty())?;

    let ports = inventory.compare_ports(output.ports(key.is_new())?).map_err(in_inventory)?;
    let plan = fleet::plan(&inventory, &key).map_err(in_inventory)?;
    let needs_take = output.check(&plan.files).map_err(in_inventory)?;
    let warnings = plan.warnings.into_iter().chain(needs_take).chain(ports.warnings);
    warn(&Vec::from_iter(warnings.map(in_inventory)));
    if key.keep(&key_file)? {
        let advice = "Back it up, and copy it to no host.";
        errln!("Every secret of the fleet comes from {}. {advice}", key_file.display());
    }
    output.retire(ports.retired)?;
    output.update(&plan.files)?;
    Ok(ExitCode::SUCCESS)
}
