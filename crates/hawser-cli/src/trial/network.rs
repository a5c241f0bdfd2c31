//! `hawser lab network`: a scenario's network, for the user's own traffic.

use std::env;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Context;
use hawser_lab::lab::Settings;
use hawser_lab::lab::guest::{self, Guest, News};
use hawser_sim::scenario::{Direction, Overrides, Scenario};
use hawser_sim::time::as_seconds;
use signal_hook::consts::{SIGINT, SIGTERM};

/// Play only a scenario's paths and faults, and carry your own UDP traffic over them
///
/// It starts two endpoints, the relays and the emulated paths. A datagram sent to a stream's port IN
/// of 127.0.0.1 comes out at its port OUT. The endpoints' JSON lines, losses among them, go to
/// standard output. Nothing is judged. It runs for the scenario's time, or until it is interrupted.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// A stream from the near side to the far; give this once for each
    #[arg(long, value_name = "NAME=IN:OUT", default_value = "stream=7400:7401")]
    #[arg(value_parser = |text: &str| guest(text, Direction::Forward))]
    forward: Vec<Guest>,
    /// A stream the other way, on the same two endpoints
    #[arg(long, value_name = "NAME=IN:OUT")]
    #[arg(value_parser = |text: &str| guest(text, Direction::Back))]
    back: Vec<Guest>,
    /// Run for this long in place of the scenario's time
    #[arg(long, value_name = "N")]
    seconds: Option<f64>,
}

pub fn run(Args { scenario, forward, back, seconds }: Args) -> anyhow::Result<()> {
    let scenario =
        Scenario::load(&scenario)?.with(Overrides { seconds, ..Overrides::default() })?;
    let (guests, settings) = ([forward, back].concat(), Settings::new(env::current_exe()?));
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, stop.clone()).context("cannot catch signals")?;
    }

    let mut tell = |news: News<'_>| match news {
        News::Up(pools) => {
            for (path, pool) in scenario.paths.iter().zip(pools) {
                pool.iter().for_each(|relay| eprintln!("{}: a relay at {relay}", path.name));
            }
            for Guest { name, entry, exit, .. } in &guests {
                eprintln!("{name}: send to {entry}, and receive at {exit}");
            }
        }
        News::Fault(at, action) => eprintln!("{:6.1} s  {action}", as_seconds(at)),
        News::Healed(at, action) => eprintln!("{:6.1} s  over: {action}", as_seconds(at)),
        News::Line(line) => {
            if writeln!(io::stdout(), "{line}").is_err() {
                stop.store(true, Relaxed);
            }
        }
    };
    let stopped = || stop.load(Relaxed);
    for path in guest::carry(scenario.clone(), &guests, &settings, &mut tell, &stopped)? {
        eprintln!("{} dropped {:.1}% of its datagrams", path.name, path.dropped * 100.0);
    }
    Ok(())
}

fn guest(text: &str, direction: Direction) -> Result<Guest, &'static str> {
    let address = |port: &str| {
        let port = port.parse().ok().filter(|&port| port != 0)?;
        Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
    };
    let guest = text.split_once('=').and_then(|(name, ports)| {
        let (entry, exit) = ports.split_once(':')?;
        Some(Guest { name: name.into(), direction, entry: address(entry)?, exit: address(exit)? })
    });
    guest.ok_or("give a name and two ports, as in video=7400:7401")
}
