//! `hawser fleet`

use std::path::PathBuf;
use std::process::ExitCode;

use hawser::config;
use hawser::config::text::Text;

use crate::commands::service::warn;
use crate::errln;
use crate::fleet::{self, FleetKey, Inventory, Ledger, Lock, Numbers, Output};

/// Each thread holds a centre's whole file, and more would only wait for the disk.
const MOST_THREADS: usize = 4;

/// Make the configuration of every centre, relay and crane from one inventory
///
/// Run it again after any change to the inventory. It rewrites only the files that differ, and
/// lists them. See examples/kestrel.toml for an inventory.
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    arg_required_else_help = true
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    make: Option<Make>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the hosts that run an old file, those that were removed but still run, and those that do not answer
    ///
    /// It asks each host where Prometheus would. The exit status is 0 only if all run their files.
    Status {
        /// The directory that `hawser fleet` has written
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
struct Make {
    /// The file that names the pools, the streams, the centres and their cranes
    inventory: PathBuf,
    /// Where to write one file for each host, with that host's secrets and no others
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The key that every secret is derived from, made on the first run [default: DIR/fleet.key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Make the files as if the centres listed only these cranes, such as "1-20, 35"
    #[arg(long, value_name = "NUMBERS", value_parser = Numbers::parse)]
    only: Option<Numbers>,
    /// Make the files as if the centres did not list these cranes
    #[arg(long, value_name = "NUMBERS", value_parser = Numbers::parse)]
    except: Option<Numbers>,
    /// The output is lost or old, and this inventory is what the hosts run, with every revocation
    ///
    /// Every host gets a new file, and takes it in place of its own.
    // On, nothing is compared with the last run. It has no gain to measure. It is off by default, since an old
    // inventory brings revoked keys back. Turn it on once, after a loss. See journal/decisions/fleet-ledger.md.
    #[arg(long)]
    adopt: bool,
    /// Write nothing, and list what the new files would do to running cranes and operators
    #[arg(long)]
    dry_run: bool,
}

pub fn run(Args { command, make }: Args) -> anyhow::Result<ExitCode> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    if let Some(Command::Status { out }) = command {
        return Ok(if fleet::status(&out)? { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    write_files(make.expect("they are required without a subcommand"))
}

fn write_files(args: Make) -> anyhow::Result<ExitCode> {
    let _lock = Lock::take(&args.out)?;
    let in_inventory = |error: config::ConfigError| error.in_file(&args.inventory);
    let mut inventory = Inventory::parse(&config::read(&args.inventory)?).map_err(in_inventory)?;
    inventory.retain_cranes(|crane| {
        args.only.as_ref().is_none_or(|it| it.contains(crane))
            && args.except.as_ref().is_none_or(|it| !it.contains(crane))
    });
    let output = Output::survey(&args.out)?.with_copies_apart(&inventory);
    let key_file = args.key.clone().unwrap_or_else(|| args.out.join("fleet.key"));
    let key = FleetKey::open(&key_file, !args.adopt && !Ledger::is_in(&output))?;
    if !args.dry_run {
        warn(&output.protect(&key_file));
    }
    let mut ledger = Ledger::open(&output, &inventory, &key, args.adopt)?;

    let of_ports = ledger.compare_ports(&inventory, &output).map_err(in_inventory)?;
    let plan = fleet::plan(&inventory, &key, &ledger).map_err(in_inventory)?;
    let of_changes = ledger.enter(&inventory, &plan).map_err(in_inventory)?;
    let warnings = plan.warnings.iter().cloned().chain(of_ports).chain(of_changes);
    warn(&Vec::from_iter(warnings.map(in_inventory)));
    if args.dry_run {
        return ledger.show_effects(&inventory, &output, &plan).map(|()| ExitCode::SUCCESS);
    }
    if key.is_new() {
        Ledger::begin(&output, &key)?;
        key.save(&key_file)?;
        let advice = "Back it up, and copy it to no host.";
        errln!("Every secret of the fleet comes from {}. {advice}", key_file.display());
    }
    ledger.commit(&inventory, &output, plan)?;
    Ok(ExitCode::SUCCESS)
}
