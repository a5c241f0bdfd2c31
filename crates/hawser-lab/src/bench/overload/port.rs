//! One run of the bench: a small port whose fibre is cut, in which one role has one slow thread.

use std::sync::mpsc;
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use hawser_sim::overload::Node;
use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use hawser_sim::time::{millis, seconds};

use super::slow_core::{SlowCore, Spell};
use crate::lab::{self, Job, Plan, Settings, Started, Summary};

/// The core becomes slow at this time. By then the senders know their paths, and that the fibre is cut.
pub const SLOW_FROM_S: f64 = 1.5;
/// Messages count from so long after that, or after the end of an overload.
pub const SETTLES_S: f64 = 0.5;
/// The other end must not be the one that is overloaded. So it has a thread for every two groups.
const GROUP_SIZE: u32 = 6;
const PPS_PER_OTHER_THREAD: f64 = 26_000.0;
const FADES: &str = "loss = 0.05, burst_packets = 20, burst_shape = 'fixed'";

/// What is played.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// The cranes that send video to the end.
    pub cranes: usize,
    /// Those that stop it [`SETTLES_S`] before the messages count.
    pub leaving: usize,
    /// The messages count between these times.
    pub counted_s: [f64; 2],
    pub stalls: Stalls,
}

/// When the thread stands still.
#[derive(Clone, Copy, Default)]
pub enum Stalls {
    #[default]
    Never,
    /// For so many milliseconds, [`SETTLES_S`] after the messages begin to count.
    Once(f64),
    /// For 3 to 30 ms at a time, and a quarter of the time in all, as on a busy hypervisor.
    AtRandom,
}

/// The role under test, and the share of a core that it has.
#[derive(Clone, Copy)]
pub struct Port {
    pub node: Node,
    pub share: f64,
    pub seed: u64,
}

/// What came of a run on real processes.
pub struct Played {
    pub report: Report,
    /// How many connections have raised `overloaded`.
    pub alarms: u64,
    /// How much of its share the role has used.
    pub busy: f64,
    /// The most by which the lab itself has delayed a datagram. That spoils the run if it nears the slack.
    lab_late_ms: f64,
}

impl Played {
    /// The share of the commands that is on time, in the worse direction.
    pub fn commands(&self) -> f64 {
        self.report.also.values().map(|it| it.on_time).fold(1.0, f64::min)
    }
}

impl fmt::Display for Played {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { streams, whole_streams, on_time, .. } = self.report;
        let [forward, back] = ["forward", "back"].map(|it| self.report.also[it].on_time);
        let [video, forward, back, busy] = [on_time, forward, back, self.busy].map(|it| 100.0 * it);
        write!(f, "{streams} cranes, {whole_streams} whole; on time: video {video:.2}%, ")?;
        write!(
            f,
            "commands {forward:.2}%, back {back:.2}%; {busy:.0}% busy; {} alarms; ",
            self.alarms
        )?;
        write!(f, "the lab up to {:.0} ms late", self.lab_late_ms)
    }
}

impl Port {
    /// Plays it on real processes.
    pub fn play(self, load: Load, core: &SlowCore, settings: &Settings) -> Result<Played> {
        let (tell, hear) = mpsc::channel();
        let is_relay = self.node == Node::Relay;
        let pps_per_thread = Some(if is_relay { f64::INFINITY } else { PPS_PER_OTHER_THREAD });
        let settings = Settings { started: Some(tell), pps_per_thread, ..settings.clone() };
        let group_size = (!is_relay).then_some(GROUP_SIZE);
        let plan = Plan { group_size, ..Plan::new(self.scenario(load)) };
        thread::scope(|scope| {
            let slowing = scope.spawn(move || self.slow_down(load, core, &hear.recv()?));
            let record = lab::play(&plan, None, &{ settings }, &mut |_| {});
            let busy = slowing.join().expect("it does not panic");
            let Summary { report, alarms, emulator_late_max_ms: lab_late_ms, .. } =
                Summary::new(&[record?])?;
            ensure!(report.breaches == 0, "a promise of safety is broken:\n{report}");
            Ok(Played {
                report,
                alarms: alarms.get("overloaded").copied().unwrap_or(0),
                busy: busy?,
                lab_late_ms,
            })
        })
    }

    /// Plays it in virtual time, where the core is slow from the start.
    pub fn simulate(self, load: Load) -> Report {
        let mut scenario = self.scenario(load);
        let Scenario { sender_thread, receiver_thread, relay_thread, .. } = &mut scenario;
        for keys in sender_thread.iter_mut().chain(receiver_thread).chain(relay_thread) {
            *keys = keys.slowed(1.0 / self.share);
        }
        hawser_sim::run(&scenario).report
    }

    fn slow_down(self, load: Load, core: &SlowCore, started: &Started) -> Result<f64> {
        let job = match self.node {
            Node::Sender => Job::Sender,
            Node::Receiver => Job::Receiver,
            Node::Relay => Job::Relay,
        };
        let process = started.processes.iter().find(|it| it.0 == job).context("it is missing")?;
        let at = |time_s| started.origin + seconds(time_s);
        let [from_s, until_s] = load.counted_s;
        let (mut rng, mut free_from) = (fastrand::Rng::with_seed(self.seed), at(from_s));
        let draw = || {
            let begins = free_from + millis(-50.0 * (1.0 - rng.f64()).ln());
            free_from = begins + millis(3.0 + 27.0 * rng.f64());
            (begins < at(until_s)).then_some(begins..free_from)
        };
        let once = at(from_s + SETTLES_S);
        let stalls = match load.stalls {
            Stalls::Never => Vec::new(),
            Stalls::Once(ms) => Vec::from_iter(Some(once..once + millis(ms))),
            Stalls::AtRandom => std::iter::from_fn(draw).collect(),
        };
        let spell = Spell {
            during: at(SLOW_FROM_S)..at(until_s),
            share: self.share,
            stalls,
            counted_from: at(from_s),
        };
        core.slow_down(process.1, &spell)
    }

    /// The end under test is the centre, which has the trunks. A relay has the only path, so that what it does not carry
    /// is missed.
    fn scenario(self, load: Load) -> Scenario {
        let (Self { node, seed, .. }, [from_s, until_s]) = (self, load.counted_s);
        let leaves = format!("until_s = {}", from_s - SETTLES_S);
        let groups = [(load.leaving, &leaves[..]), (load.cranes, "")];
        let streams = groups.into_iter().filter(|it| it.0 > 0).map(|(count, until)| {
            let commands = ["forward", "back"].map(|direction| {
                format!(
                    "[[streams.also]]\nname = '{direction}'\ndirection = '{direction}'
                    priority = 'high'\ntraffic = 'steady'\npps = 50\nbytes = 64\n"
                )
            });
            let video = "traffic = 'console'\npps = 2000\nbytes = 1200";
            format!("[[streams]]\ncount = {count}\n{video}\n{until}\n{}", commands.concat())
        });
        let [trunk, radio] = if node == Node::Receiver { ["far", "near"] } else { ["near", "far"] };
        let path = |name, mbit, trunk_ms, link: &str| {
            format!(
                "[[paths]]\nname = '{name}'\nrate_mbit = {mbit}\n{radio} = {{ {link} }}
                {trunk} = {{ delay_ms = {trunk_ms}, rate_mbit = 25000, shared = true }}\n"
            )
        };
        let mut paths = path("fibre", 45, 2, "delay_ms = 6, loss = 0.0001");
        if node != Node::Relay {
            paths += &path("5g", 40, 5, &format!("delay_ms = 20, jitter_ms = 2, {FADES}"));
            paths += &path("microwave", 30, 10, &format!("delay_ms = 30, jitter_ms = 1, {FADES}"));
            paths +=
                &format!("[[faults]]\ndo = 'cut'\npath = 'fibre'\nhop = '{radio}'\nat_s = 0.2");
        }
        let (streams, all) = (String::from_iter(streams), "connections = 1000");
        let all = if node == Node::Relay { "" } else { all };
        let text = format!(
            "about = 'Overload.'\nseed = {seed}\nseconds = {until_s}\ndeadline_ms = 60
            relay_sharers = 1000\nexpect = {{ from_s = {from_s} }}
            {streams}\n{paths}\n[{node}_thread]\n{all}"
        );
        text.parse().unwrap_or_else(|error| panic!("{error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_simulated_core_that_is_slow_enough_overloads_each_role() {
        for node in Node::ALL {
            let load = Load { cranes: 2, leaving: 1, counted_s: [0.6, 0.8], stalls: Stalls::Never };
            let [fast, slow] =
                [0.9, 0.005].map(|share| Port { node, share, seed: 1 }.simulate(load));
            assert!(fast.on_time > 0.99 && slow.on_time < 0.9, "{node}: {fast}\n{slow}");
        }
    }
}
