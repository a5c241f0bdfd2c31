//! `hawser survey probe`

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use hawser::config::text::{Text, check_name};
use hawser_daemon::{outln, secrets};
use hawser_io::{HostNetwork, Inbox, Options, Poller, Socket};
use hawser_proto::{Rate, TimeDelta};
use indicatif::{ProgressBar, ProgressFinish};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::saver::Saver;
use super::{MILLISECOND, Secret, clocks, socket_options};
use crate::prober::Unanswered;
use crate::{Findings, MOST_PATHS, MOST_SECONDS, Plan, Prober, Recording};

const LEAST_SECONDS: u32 = 12;
const EXAMPLE: &str = "as in 5g=centre.example:7400%wwan0";

/// Probe all of a site's links together, and record them
///
/// It prints each link's figures, and the `path` lines for both ends' files. It fills every link for a fifth of a
/// second now and then, so do not run it beside traffic that matters. If it is interrupted or killed, it keeps what it has.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the recording to
    folder: PathBuf,
    /// A link: its name, the listener's address, and the interface to send through; give this once for each
    #[arg(long = "path", value_name = "NAME=HOST:PORT[%INTERFACE]", required = true, value_parser = link)]
    links: Vec<Link>,
    /// How long to probe, from 12s to 60min
    #[arg(long = "for", value_name = "TIME", default_value = "10min", value_parser = seconds)]
    seconds: u32,
    /// Send no faster than this on any link
    #[arg(long, value_name = "RATE", default_value = "100Mbit/s", value_parser = Rate::parse)]
    up_to: Rate,
    /// Claim that each host's wall clock is within this of true time, which gives a higher min_delay
    #[arg(long, value_name = "TIME", value_parser = TimeDelta::parse)]
    clock_error: Option<TimeDelta>,
    #[command(flatten)]
    secret: Secret,
}

#[derive(Clone)]
struct Link {
    name: String,
    address: SocketAddr,
    /// The addresses of its host's name that have not been tried.
    untried: std::vec::IntoIter<SocketAddr>,
    interface: Option<String>,
}

pub fn run(
    Args { folder, mut links, seconds, up_to, clock_error, secret }: Args,
) -> Result<ExitCode> {
    ensure!(links.len() <= MOST_PATHS, "a site has at most {MOST_PATHS} paths");
    ensure!((1_000_000..=1_000_000_000).contains(&up_to.0), "--up-to must be 1Mbit/s to 1Gbit/s");
    for (place, Link { name, .. }) in links.iter().enumerate() {
        ensure!(links[..place].iter().all(|it| it.name != *name), "two paths are named {name}");
    }
    let key = secret.key()?;
    Recording::prepare(&folder)?;
    let interfaces =
        BTreeMap::from_iter(links.iter().map(|it| (it.name.clone(), it.interface.clone())));
    let measure = |findings: Findings| {
        let mut recording = findings.measure()?;
        for path in &mut recording.paths {
            path.interface = interfaces[&path.name].clone();
        }
        anyhow::Ok(recording)
    };
    let (prober, outcome) = loop {
        let mut sockets = links.iter().map(Link::open).collect::<Result<Vec<_>>>()?;
        check_apart(&links, &sockets)?;
        let plan = Plan {
            paths: links.iter().map(|it| (it.name.clone(), it.address)).collect(),
            seconds,
            ceiling_mbit: up_to.0 as f64 / 1e6,
            clock_error_ms: clock_error.map(|it| it.as_nanos() as f64 / 1e6),
        };
        let [a, b, c, d, ..] = secrets::random()?;
        let mut prober = Prober::new(key.clone(), plan, [a, b, c, d], hawser_io::now());
        let outcome = std::thread::scope(|scope| {
            // The last save reports whatever is wrong.
            let saver = Saver::start(scope, |it| _ = measure(it).and_then(|it| it.save(&folder)));
            let outcome = drive(&mut prober, &links, &mut sockets, seconds, saver);
            (0..3).for_each(|_| send(&links, &sockets, prober.farewells()));
            outcome
        });
        let unanswered = outcome.as_ref().err().and_then(|it| it.downcast_ref());
        if !unanswered.is_some_and(|it| take_next_addresses(&mut links, it)) {
            break (prober, outcome);
        }
    };
    let recording = measure(match outcome {
        Ok(()) => prober.findings(),
        Err(error) => prober.salvage(&error.to_string()).ok_or(error)?,
    })?;
    let saved = recording.save(&folder);
    outln!("{recording}")?;
    saved?;
    match recording.failure {
        Some(it) => bail!(
            "{} has {:.0} s of a survey that failed: {it}",
            folder.display(),
            recording.seconds
        ),
        None => Ok(ExitCode::SUCCESS),
    }
}

/// Refuses two paths that would measure one link. A router beyond an interface may part them by their addresses, which
/// the operator claims by naming that interface for both.
fn check_apart(links: &[Link], sockets: &[Socket]) -> Result<()> {
    let mut network = HostNetwork::read().context("cannot read this host's interfaces")?;
    let mut users = BTreeMap::<String, Vec<&Link>>::new();
    for (link, socket) in links.iter().zip(sockets) {
        let uplink = network.uplink(
            link.interface.as_deref(),
            socket.local_addr(),
            None,
            Some(link.address),
        );
        let Some(interface) = uplink.interface.filter(|_| !uplink.is_loopback) else { continue };
        let others = users.entry(interface.clone()).or_default();
        for other in &*others {
            ensure!(
                link.interface.is_some()
                    && other.interface.is_some()
                    && link.address != other.address,
                "{} and {} both leave by {interface}, so they would measure one link; give each its own \
                 interface, {EXAMPLE}. If a router parts them by their addresses, end both with %{interface}",
                other.name,
                link.name
            );
        }
        others.push(link);
    }
    Ok(())
}

/// Returns whether each link that had no answer has another address.
fn take_next_addresses(links: &mut [Link], Unanswered(silent): &Unanswered) -> bool {
    let mut links = links.iter_mut().filter(|link| silent.iter().any(|it| it.0 == link.name));
    links.all(|link| link.untried.next().map(|it| link.address = it).is_some())
}

fn drive(
    prober: &mut Prober,
    links: &[Link],
    sockets: &mut [Socket],
    seconds: u32,
    mut saver: Saver,
) -> Result<()> {
    let (mut poller, mut inbox) = (Poller::new()?, Inbox::new()?);
    (0..).zip(&*sockets).try_for_each(|(token, socket)| poller.add(socket, token))?;
    let (signalled, mut was_signalled) = (Arc::new(AtomicBool::new(false)), false);
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, signalled.clone()).context("cannot catch signals")?;
    }
    // A blackout may end the operator's own session. The survey goes on without it.
    signal_hook::flag::register(SIGHUP, Arc::default()).context("cannot catch signals")?;
    let progress = ProgressBar::new(seconds.into()).with_finish(ProgressFinish::AndClear);
    // Its own thread draws it, so that a slow terminal does not count as a stall.
    progress.enable_steady_tick(std::time::Duration::from_millis(250));
    while !prober.is_done() {
        let (now, wall) = clocks();
        send(links, sockets, prober.poll(now, wall)?);
        progress.set_position(prober.seconds(now).into());
        saver.poll(prober, prober.seconds(now));
        if signalled.swap(false, Relaxed) {
            ensure!(!was_signalled, "it was interrupted twice");
            ensure!(prober.cut_short(now), "interrupted; nothing was recorded");
            was_signalled = true;
        }
        for &token in poller.wait(Some(now + MILLISECOND / 2))? {
            sockets[token as usize].recv(&mut inbox).ok();
            inbox.iter().for_each(|it| prober.handle(it.arrived_by, it.bytes));
        }
    }
    Ok(())
}

/// One at a time, since a run might be queued or lost as a whole.
fn send(links: &[Link], sockets: &[Socket], datagrams: Vec<(usize, Vec<u8>)>) {
    for (path, bytes) in datagrams {
        sockets[path].send([(links[path].address, &bytes[..])]);
    }
}

impl Link {
    fn open(&self) -> Result<Socket> {
        let any: IpAddr = match self.address {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let options = Options { interface: self.interface.clone(), ..socket_options() };
        Socket::bind((any, 0).into(), &options).with_context(|| match &self.interface {
            Some(interface) => format!("{}: cannot send through {interface}", self.name),
            None => format!("{}: cannot open a socket", self.name),
        })
    }
}

fn link(text: &str) -> Result<Link, String> {
    let (name, rest) =
        text.split_once('=').ok_or(format!("give a name and an address, {EXAMPLE}"))?;
    let named = rest.rsplit_once('%').filter(|(_, interface)| !interface.contains(']'));
    let (host, interface) = named.map_or((rest, None), |(host, it)| (host, Some(it.trim().into())));
    check_name(name.trim())?;
    let found = host.trim().to_socket_addrs();
    let mut untried =
        found.map_err(|error| format!("{error}; give a host and a port, {EXAMPLE}"))?;
    let address = untried.next().ok_or("it has no address")?;
    Ok(Link { name: name.trim().into(), address, untried, interface })
}

fn seconds(text: &str) -> Result<u32, String> {
    let seconds = u32::try_from(hawser_daemon::commands::duration(text)?.as_secs()).ok();
    let within = seconds.filter(|it| (LEAST_SECONDS..=MOST_SECONDS).contains(it));
    within.ok_or("a survey takes from 12s to 60min; for more, make several".into())
}
