//! `hawser lab network`: a scenario's network, for the user's own traffic.

use std::env;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Context;
use hawser_daemon::errln;
use hawser_lab::lab::Settings;
use hawser_lab::lab::emulator::{self, EmulatorEvent, UserStream};
use hawser_sim::scenario::{Direction, Overrides, Scenario};
use hawser_sim::time::as_seconds;
use signal_hook::consts::{SIGINT, SIGTERM};

/// Play only a scenario's paths and faults, and carry your own UDP traffic over them
///
/// It starts two endpoints with one connection, the relays and the emulated paths. A datagram sent to
/// a stream's port IN of 127.0.0.1 comes out at its port OUT. The endpoints' JSON lines, losses among
/// them, go to standard output. Nothing is checked. It runs for the scenario's time, or until it is
/// interrupted.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// A stream from the near side to the far; give this once for each
    #[arg(long, value_name = "NAME=IN:OUT", default_value = "stream=7300:7301")]
    #[arg(value_parser = |text: &str| user_stream(text, Direction::Forward))]
    forward: Vec<UserStream>,
    /// A stream the other way, on the same connection
    #[arg(long, value_name = "NAME=IN:OUT")]
    #[arg(value_parser = |text: &str| user_stream(text, Direction::Back))]
    back: Vec<UserStream>,
    /// Start no endpoints, but write their files to DIR as near.toml and far.toml, for programs that link
    /// the library
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
    /// Run for this long in place of the scenario's time
    #[arg(long, value_name = "N")]
    seconds: Option<f64>,
}

pub fn run(Args { scenario, forward, back, files, seconds }: Args) -> anyhow::Result<()> {
    let scenario =
        Scenario::load(&scenario)?.with(Overrides { seconds, ..Overrides::default() })?;
    let (user_streams, settings) = ([forward, back].concat(), Settings::new(env::current_exe()?));
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, stop.clone()).context("cannot catch signals")?;
    }

    let mut tell = |event: EmulatorEvent<'_>| match event {
        EmulatorEvent::Up(pools) => {
            for (path, pool) in scenario.paths.iter().zip(pools) {
                pool.iter().for_each(|relay| errln!("{}: a relay at {relay}", path.name));
            }
            if let Some(directory) = &files {
                return errln!("near.toml and far.toml are ready in {}", directory.display());
            }
            for UserStream { name, entry, exit, .. } in &user_streams {
                errln!("{name}: send to {entry}, and receive at {exit}");
            }
        }
        EmulatorEvent::Fault(at, action) => errln!("{:6.1} s  {action}", as_seconds(at)),
        EmulatorEvent::Healed(at, action) => errln!("{:6.1} s  over: {action}", as_seconds(at)),
        EmulatorEvent::Line(line) => {
            if writeln!(io::stdout(), "{line}").is_err() {
                stop.store(true, Relaxed);
            }
        }
    };
    let stopped = || stop.load(Relaxed);
    for path in emulator::carry(
        scenario.clone(),
        &user_streams,
        files.as_deref(),
        &settings,
        &mut tell,
        &stopped,
    )? {
        errln!("{} dropped {:.1}% of its datagrams", path.name, path.dropped * 100.0);
    }
    Ok(())
}

fn user_stream(text: &str, direction: Direction) -> Result<UserStream, &'static str> {
    let address = |port: &str| {
        let port = port.parse().ok().filter(|&port| port != 0)?;
        Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
    };
    let user_stream = text.split_once('=').and_then(|(name, ports)| {
        let (entry, exit) = ports.split_once(':')?;
        Some(UserStream {
            name: name.into(),
            direction,
            entry: address(entry)?,
            exit: address(exit)?,
        })
    });
    user_stream.ok_or("give a name and two ports, as in video=7300:7301")
}
