//! Measures the network between a lab's hosts with no transport on it: every host sends bundles at a
//! steady rate, through the lab's own tunnels, and reports on those that it receives.

use std::collections::BTreeMap;
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use hawser_io::{Inbox, Poller, now};
use serde::Serialize;

use super::clocks;
use super::placement::Host;
use super::tunnel::{TunnelStats, Tunnels};
use crate::lab::run_state::{self, RunState};
use crate::lab::stalls::StallTotals;
use crate::lab::usage::{Machine, Ticks};
use crate::lab::watchdog::Watchdog;
use hawser_sim::time::{self, MILLI, Nanos, SECOND, as_millis};

/// The size of an emulated datagram.
const DATAGRAM: usize = 1_250;
/// The interval between a host's sends.
const TURN: Nanos = MILLI / 2;
/// Bundles flow for this long before and after the measurement, since the hosts' clocks differ.
const MARGIN: Nanos = SECOND;
/// The shares that stalls strike are those of messages with the port's deadline.
const DEADLINE: Nanos = 60 * MILLI;

/// What every host sends.
#[derive(Clone, Copy, Debug)]
pub struct BareLoad {
    /// When the measurement starts, in seconds since 1970.
    pub start: u64,
    /// How long it lasts.
    pub seconds: f64,
    /// The rate that each host sends, in all.
    pub mbit: f64,
    /// A host sends to so many of the hosts after it in the list, in equal shares.
    pub peers: usize,
    /// The size of a bundle. By default it is what the MTU allows.
    pub bundle_bytes: Option<usize>,
    /// The threshold for stalls, if they are recorded.
    pub stall_ms: Option<f64>,
}

/// The bundles that came to one host, or to all.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Bundles {
    /// The rate at which they came.
    pub mbit: f64,
    /// How many came each second.
    pub per_second: f64,
    /// The share that was lost, or overtaken by a later one.
    pub lost: f64,
    /// How much longer than their pair's quickest they took, one way: p50, p99, p99.9 and the most.
    pub delay_ms: [f64; 4],
}

/// One host's result.
#[derive(Clone, Debug, Serialize)]
pub struct BareReport {
    /// What it received.
    #[serde(flatten)]
    pub bundles: Bundles,
    /// The hosts that should have sent to it, and were not heard.
    pub silent: Vec<String>,
    /// Its own stalls, if they were recorded.
    pub stalls: Option<StallTotals>,
    /// Those of the links to it, by the sending host. Here no emulated delay hides a part of them.
    pub link_stalls: BTreeMap<String, StallTotals>,
    /// How busy it was.
    #[serde(flatten)]
    pub machine: Machine,
}

/// Plays the part of `own`, which is one of `hosts`.
pub fn measure(hosts: &[Host], own: &Host, load: BareLoad) -> Result<BareReport> {
    let host = hosts.iter().position(|host| host.address == own.address);
    let host = host.with_context(|| format!("{} is not in the list of hosts", own.name))?;
    ensure!(
        (1..hosts.len()).contains(&load.peers),
        "--peers must be less than the hosts, and not 0"
    );
    let nth = |step: usize| (host + step) % hosts.len();
    let targets = Vec::from_iter((1..=load.peers).map(|step| &hosts[nth(step)]));
    let BareLoad { start: run, bundle_bytes, .. } = load;
    let stall = load.stall_ms.map(time::millis);
    let tunnels = Tunnels { run, host, first_port: own.address.port(), bundle_bytes, stall };
    let watchdog = stall.map(Watchdog::new).transpose()?;

    let (run_state, length) = (&RunState::default(), time::seconds(load.seconds));
    let origin = clocks::origin(load.start)?;
    run_state.origin.get_or_init(|| origin);
    let ((stats, machine), stalls) = thread::scope(|scope| {
        let stop_guard = run_state.stop_guard();
        let watchdog = watchdog.map(|it| scope.spawn(move || it.watch(run_state, length)));
        let exchanged = exchange(tunnels, &targets, load.mbit, origin..origin + length)?;
        drop(stop_guard);
        anyhow::Ok((exchanged, run_state::join(watchdog)?.pop()))
    })?;

    let sources = (1..=load.peers).map(|step| nth(hosts.len() - step));
    let silent = sources.filter(|source| !stats.from.contains_key(source));
    let totals = |stalls| StallTotals::new(stalls, DEADLINE, length);
    let links = stats.from.iter().map(|(&from, stalls)| (hosts[from].name.clone(), totals(stalls)));
    Ok(BareReport {
        bundles: Bundles::new(&stats, load.seconds),
        silent: silent.map(|source| hosts[source].name.clone()).collect(),
        stalls: stalls.as_ref().map(totals),
        link_stalls: links.filter(|(_, totals)| totals.count > 0).collect(),
        machine,
    })
}

fn exchange(
    tunnels: Tunnels,
    targets: &[&Host],
    mbit: f64,
    period: std::ops::Range<Nanos>,
) -> Result<(TunnelStats, Machine)> {
    let (mut tunnel, mut timer, mut inbox) = (tunnels.open(0)?, Poller::new()?, Inbox::new()?);
    targets.iter().for_each(|target| tunnel.introduce(target.address, 0, 0));
    timer.wait(Some(period.start.saturating_sub(MARGIN)))?;
    let (began, ticks) = (now(), Ticks::now());
    let (mut targets, mut sent) = (targets.iter().cycle(), 0);
    while let time = now()
        && time < period.end + MARGIN
    {
        // Each target gets one full bundle in turn.
        while sent < (mbit * (time - began) as f64 / 8e3) as usize
            && let Some(target) = targets.next()
        {
            for _ in 0..tunnel.capacity(target.address, DATAGRAM) {
                tunnel.push(time, target.address, 0, time, &[0; DATAGRAM]);
                sent += DATAGRAM;
            }
            tunnel.flush(time);
        }
        tunnel.receive(&mut inbox, &period)?;
        tunnel.release(Nanos::MAX - 1, |_, _| ());
        timer.wait(Some(time + TURN))?;
    }
    Ok((tunnel.stats().clone(), ticks.since()))
}

impl Bundles {
    /// The figures of `stats`, which cover so many seconds.
    pub(crate) fn new(stats: &TunnelStats, seconds: f64) -> Self {
        Self {
            mbit: stats.bytes as f64 * 8e-6 / seconds,
            per_second: stats.bundles as f64 / seconds,
            lost: stats.lost as f64 / (stats.bundles + stats.lost).max(1) as f64,
            delay_ms: [0.5, 0.99, 0.999, 1.0].map(|share| as_millis(stats.delays.quantile(share))),
        }
    }
}

impl fmt::Display for Bundles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mbit, per_second, lost, delay_ms: [p50, p99, p999, most] } = self;
        write!(f, "{mbit:.0} Mbit/s, {per_second:.0}/s, {:.3}% lost; ", lost * 100.0)?;
        write!(f, "p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, most {most:.0} ms")
    }
}

impl fmt::Display for BareReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [busy, steal] = [self.machine.busy, self.machine.steal].map(|share| share * 100.0);
        write!(f, "{}; busy {busy:.0}%, stolen {steal:.0}%", self.bundles)?;
        self.stalls.iter().try_for_each(|stalls| write!(f, "; {stalls}"))?;
        if !self.silent.is_empty() {
            write!(f, "; not heard: {}", self.silent.join(","))?;
        }
        Ok(())
    }
}
