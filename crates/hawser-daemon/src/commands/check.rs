//! `hawser check`

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread::available_parallelism;

use hawser::Direction;
use hawser::config::{ConfigError, DEFAULT_MTU, EndpointSettings, RelaySettings, Settings};

use crate::commands::service::{warn, warn_of_host, warn_of_relays_host};
use crate::cost::{self, Costs};
use crate::diagnosis::permission_warnings;
use crate::monitor::check_api;
use crate::{errln, outln};

/// Check an endpoint's or a relay's configuration without running it
///
/// This reads the secrets and looks up the names, as the service would, but takes none of its ports. It
/// is stricter than the service, which runs without a path whose name is not found or whose token has
/// expired. It warns if this host lacks a path's interface, address or route, or if two paths would
/// leave by one interface, if the mode of a secret's file is too open or too strict, and if the
/// peers' rates take over half of what the threads can carry.
///
/// For a single endpoint's file, it also prints the bytes that each peer will cost on each path,
/// and the one line that would make that cheaper.
#[derive(clap::Args)]
pub struct Args {
    /// The files to check
    #[arg(required = true)]
    config: Vec<PathBuf>,
    /// Like the service, only warn of a name that is not found or a token that has expired
    // On, `check` accepts what the service would start with. It has no gain to measure. It is off
    // by default, so that a dead path is found before it is deployed. Turn it on before a restart
    // or a reload during an outage. See journal/decisions/reloading.md.
    #[arg(long)]
    allow_outages: bool,
    /// The files are for other hosts, so do not look at this one's interfaces, routes and certificates
    // On, there are no false warnings about this host. It has no gain to measure. It is off by
    // default, because those warnings find a missing modem or route. Turn it on where you prepare
    // files for other hosts. See journal/decisions/modems.md.
    #[arg(long)]
    other_host: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut outcome = ExitCode::SUCCESS;
    for file in &args.config {
        let modes = permission_warnings(file).into_iter().map(|warning| warning.in_file(file));
        warn(&Vec::from_iter(modes));
        let with_api = |settings: Settings| {
            let (Settings::Endpoint(EndpointSettings { api, .. })
            | Settings::Relay(RelaySettings { api, .. })) = &settings;
            check_api(file, api.as_ref().filter(|_| !args.other_host)).map(|()| settings)
        };
        match Settings::load(file).and_then(with_api) {
            Ok(Settings::Relay(relay)) => {
                warn(&relay.warnings);
                if !args.other_host {
                    warn_of_relays_host(file, &relay);
                }
                outln!("{}: ok, a relay on {}", file.display(), relay.listen)?;
            }
            Ok(Settings::Endpoint(endpoint))
                if !args.allow_outages && endpoint.warnings.iter().any(ConfigError::is_outage) =>
            {
                for warning in &endpoint.warnings {
                    let severity = if warning.is_outage() { "error" } else { "warning" };
                    errln!("{severity}: {warning}");
                }
                outcome = ExitCode::FAILURE;
            }
            Ok(Settings::Endpoint(endpoint)) => {
                warn(&endpoint.warnings);
                if !args.other_host {
                    warn_of_host(file, &endpoint);
                }
                let cores = available_parallelism().ok().filter(|_| !args.other_host);
                let crowded = endpoint.capacity_warning(cores.map(NonZeroUsize::get));
                warn(crowded.map(|it| it.in_file(file)).as_slice());
                // A program that links the library needs no gateway, so this is no error yet.
                warn(endpoint.require_gateways().map_err(|e| e.in_file(file)).err().as_slice());
                outln!("{}: ok, an endpoint ({})", file.display(), contents(&endpoint))?;
                // That takes a moment, which is too long for a fleet's files or a service's start.
                if args.config.len() == 1 && !args.allow_outages {
                    print_costs(&endpoint)?;
                }
            }
            Err(error) => {
                errln!("error: {error}");
                outcome = ExitCode::FAILURE;
            }
        }
    }
    Ok(outcome)
}

fn print_costs(endpoint: &EndpointSettings) -> anyhow::Result<()> {
    for group in cost::alike(&endpoint.peers) {
        let (peer, name) = (group[0], &group[0].name);
        if !Costs::can_be_found(peer) {
            outln!("Peer {name} has paths that are too slow to try. Check each `rate`.")?;
            continue;
        }
        let others = match group.len() - 1 {
            0 => String::new(),
            more => format!(", and each of {more} more like it,"),
        };
        let mtu = peer.config.paths.iter().map(|path| path.mtu).min().unwrap_or(DEFAULT_MTU);
        let longest = hawser_proto::longest_unsplit_message(mtu);
        outln!("For peer {name}, a message of up to {longest} bytes fits one packet of {mtu}.")?;
        outln!(
            "Peer {name}{others} costs this on each path, both ways together. Loss adds repairs."
        )?;
        crate::output::print(Costs::of(peer))?;
    }
    Ok(())
}

fn contents(endpoint: &EndpointSettings) -> String {
    let [sending, receiving] = [Direction::Send, Direction::Receive].map(|direction| {
        let streams = endpoint.peers.iter().flat_map(|peer| &peer.streams);
        streams.filter(|stream| stream.direction == direction).count()
    });
    format!("peers: {}; streams: {sending} sending, {receiving} receiving", endpoint.peers.len())
}
