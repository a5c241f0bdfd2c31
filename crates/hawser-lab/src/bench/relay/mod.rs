//! Sizing a relay: a real relay process, loaded over loopback by other processes.
//!
//! Each load process runs both ends of its share of the streams, with real tokens, trunks and
//! tags. The receivers drop some packets and report that loss, so the relay recodes as it would on
//! a radio hop. CPU time is the relay process's user and system time.

mod bare;
mod load;
mod plan;
mod report;
mod sample;
mod stream;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::NonZeroUsize;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser::config::{RecodeEntry, RelayFile, Secret, to_toml};
use hawser_daemon::log::Event;
use hawser_io::now;
use hawser_proto::PoolSecret;

pub use self::load::serve as serve_load;
pub use self::plan::Options;
use self::plan::{Share, Stage};
pub use self::report::{Flow, Report};
use self::report::{Outcome, Spent};
use crate::json_lines;
use crate::lab::Settings;
use crate::process::{Process, log_lines};
use hawser_sim::time::{MILLI, Nanos};

/// The most packets a second for one load process. Sent singly, they take most of a core.
const PPS_PER_LOAD: f64 = 62_500.0;

/// Runs the benchmark. `program` is `hawser`.
pub fn run(program: &Path, options: &Options) -> Result<Report> {
    let bare_ns = bare::forwarding_cost(options.streams)?;
    let secret = std::array::from_fn(|_| fastrand::u8(..));
    // A relay that restarts must get the same port again.
    let address = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
    let mut relay = prepare_relay(program, options, address, PoolSecret::from_bytes(secret))?;
    start_relay(&mut relay)?;

    let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let peak = options.pps.max(options.surge.unwrap_or(0.0));
    let shares = ((peak / PPS_PER_LOAD).ceil() as usize).min(cores / 2).clamp(1, options.streams);
    let (mut loads, mut outputs) = (Vec::new(), Vec::new());
    for place in 0..shares {
        let mut load = Process::assistant(program, "a load process", ["bench", "load"]);
        outputs.push(load.start()?);
        load.tell(&Share { options: options.clone(), relay: address, secret, place, shares })?;
        loads.push(load);
    }
    outputs
        .iter_mut()
        .try_for_each(json_lines::read::<()>)
        .context("the streams did not join the relay")?;

    let start = now() + 10 * MILLI;
    loads.iter_mut().try_for_each(|load| load.tell(&start))?;
    let mut spent = vec![look(start, &relay, &loads)];
    for (index, Stage { end, .. }) in options.stages(start).into_iter().enumerate() {
        spent.push(look(end, &relay, &loads));
        match index {
            Stage::STEADY if options.restart => relay.kill(),
            Stage::SURGE if options.restart => start_relay(&mut relay)?,
            _ => {}
        }
    }
    let mut outcome = Outcome::default();
    for output in &mut outputs {
        outcome.merge(json_lines::read(output)?);
    }
    relay.check()?;
    Ok(Report::new(options, &outcome, &spent, relay.reading().peak_kib, bare_ns))
}

fn start_relay(relay: &mut Process) -> Result<()> {
    let first_event = log_lines(relay.start()?).next().map(|line| line.event);
    ensure!(
        matches!(first_event, Some(Event::Ready { .. })),
        "the relay did not say that it was ready"
    );
    Ok(())
}

fn prepare_relay(
    program: &Path,
    options: &Options,
    address: SocketAddr,
    secret: PoolSecret,
) -> Result<Process> {
    let mut file = RelayFile::new(address, vec![Secret::Inline(secret)]);
    file.threads = options.threads;
    file.max_connections = NonZeroUsize::new(options.streams);
    file.recode = options.recode_all.then_some(RecodeEntry::All(options.window()));
    let mut relay = Process::service(
        &Settings::new(program.into()),
        "the relay".into(),
        &["relay".as_ref()],
        &to_toml(&file)?,
        None,
    )?;
    if options.recode_all {
        // It would warn that this is only for sizing a relay.
        relay.discard_stderr();
    }
    Ok(relay)
}

/// Waits until `when`, and reads the processes' clocks.
fn look(when: Nanos, relay: &Process, loads: &[Process]) -> Spent {
    thread::sleep(Duration::from_nanos(when.saturating_sub(now())));
    let (at, relay) = (now(), relay.reading().cpu);
    Spent { at, relay, load: loads.iter().map(|load| load.reading().cpu).sum() }
}
