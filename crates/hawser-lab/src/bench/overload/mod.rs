//! What an overloaded thread must still do, on real processes with the fibre cut. `hawser bench overload --real` prints it.
//!
//! *Capacity* is the most cranes that the thread carries with 99.9% on time. A shared machine's speed changes, so it is
//! measured again before each case.

mod port;
mod slow_core;

use std::fmt;

use anyhow::{Result, ensure};
use hawser_sim::overload::{Bar, Node, try_largest_that_fits};
use hawser_sim::report::Report as RunReport;
use serde::Serialize;

use self::port::{Load, Played, Port, SETTLES_S, SLOW_FROM_S, Stalls};
use self::slow_core::SlowCore;
use crate::lab::Settings;

/// The share of the messages that must be on time.
const PROMISE: f64 = 0.999;
/// The search for the first capacity begins here.
const GUESS: usize = 12;

/// What happens to a thread.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Case {
    /// Nothing: only its capacity is measured.
    Capacity,
    /// It gets so many times its capacity.
    Overload(f64),
    /// It gets twice its capacity, and then 0.8 again.
    Relief,
    /// It gets 0.6 of its capacity, and stands still once.
    Stall {
        /// For so long.
        ms: f64,
        /// That may cost so many milliseconds of video.
        may_cost: f64,
    },
    /// It gets 0.4 of its capacity, and random stalls take a quarter of its time.
    Stolen,
}

/// Each case with its name.
pub const CASES: [(&str, Case); 7] = [
    ("capacity", Case::Capacity),
    ("1.2", Case::Overload(1.2)),
    ("2", Case::Overload(2.0)),
    ("relief", Case::Relief),
    ("stall-30", Case::Stall { ms: 30.0, may_cost: 5.0 }),
    ("stall-100", Case::Stall { ms: 100.0, may_cost: 75.0 }),
    ("stolen", Case::Stolen),
];

/// What to play.
pub struct Options {
    /// The lab's programs.
    pub settings: Settings,
    /// The roles, one after another.
    pub nodes: Vec<Node>,
    /// The cases for each.
    pub cases: Vec<(&'static str, Case)>,
    /// The share of a core that each has, if not the usual one.
    pub share: Option<f64>,
    /// It is taken for true, and not measured.
    pub capacity: Option<usize>,
    /// The overloads are also played in virtual time.
    pub simulate: bool,
    /// That of the traffic and the losses.
    pub seed: u64,
    /// It gets a line about each run.
    pub note: fn(&str),
}

/// Every case that was played.
#[derive(Serialize)]
pub struct Report {
    rows: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    node: Node,
    share: f64,
    case: &'static str,
    /// As measured just before it.
    capacity: usize,
    bars: Vec<Bar>,
}

/// One role on the slow core.
struct Rig<'a> {
    port: Port,
    core: &'a SlowCore,
    options: &'a Options,
}

/// Plays the cases.
pub fn run(options: &Options) -> Result<Report> {
    let (core, mut rows) = (&SlowCore::reserve()?, Vec::new());
    for &node in &options.nodes {
        // A relay carries about twice as many cranes.
        let usual = if node == Node::Relay { 0.2 } else { 0.35 };
        let (share, seed) = (options.share.unwrap_or(usual), options.seed);
        let (rig, mut capacity) = (Rig { port: Port { node, share, seed }, core, options }, GUESS);
        for &(name, case) in &options.cases {
            let measure = || capacity_of(capacity, |load| Ok(rig.play(load)?.report));
            capacity = options.capacity.map_or_else(measure, Ok)?;
            let bars = rig.bars(name, case, capacity)?;
            rows.push(Row { node, share, case: name, capacity, bars });
        }
    }
    Ok(Report { rows })
}

/// So many cranes, whose messages count for `seconds`.
fn steady(cranes: usize, seconds: f64) -> Load {
    let from_s = SLOW_FROM_S + SETTLES_S;
    Load { cranes, counted_s: [from_s, from_s + seconds], ..Load::default() }
}

fn times(capacity: usize, load: f64) -> usize {
    (capacity as f64 * load).round() as usize
}

fn capacity_of(guess: usize, play: impl Fn(Load) -> Result<RunReport>) -> Result<usize> {
    let fits = |count: i32| Ok(count <= 0 || play(steady(count as usize, 1.5))?.on_time >= PROMISE);
    let capacity = try_largest_that_fits::<anyhow::Error>(guess as i32, fits)?;
    ensure!(capacity >= 2, "the thread does not carry two cranes; give a larger --share");
    Ok(capacity as usize)
}

impl Rig<'_> {
    fn play(&self, load: Load) -> Result<Played> {
        let played = self.port.play(load, self.core, &self.options.settings)?;
        (self.options.note)(&format!("{}: {played}", self.port.node));
        Ok(played)
    }

    fn bars(&self, name: &str, case: Case, capacity: usize) -> Result<Vec<Bar>> {
        Ok(match case {
            Case::Capacity => Vec::new(),
            Case::Overload(load) => self.overload(name, load, capacity)?,
            Case::Relief => {
                let [cranes, leaving] = [0.8, 1.2].map(|it| times(capacity, it));
                let counted_s = [2.0, 3.5].map(|it| SLOW_FROM_S + SETTLES_S + it);
                let report =
                    self.play(Load { cranes, leaving, counted_s, stalls: Stalls::Never })?.report;
                let worst = 100.0 * report.worst_stream_on_time;
                vec![Bar::at_least(name, "worst video after 500 ms, %", worst, 99.0)]
            }
            Case::Stall { ms, may_cost } => {
                let load = Load { stalls: Stalls::Once(ms), ..steady(times(capacity, 0.6), 2.0) };
                let lost_ms = (1.0 - self.play(load)?.report.on_time) * 2e3;
                vec![Bar::at_most(name, "video lost, ms", lost_ms, may_cost)]
            }
            Case::Stolen => {
                let load = Load { stalls: Stalls::AtRandom, ..steady(times(capacity, 0.4), 6.0) };
                vec![Bar::at_most(name, "alarms", self.play(load)?.alarms as f64, 0.0)]
            }
        })
    }

    fn overload(&self, name: &str, load: f64, capacity: usize) -> Result<Vec<Bar>> {
        let overload = |capacity| steady(times(capacity, load), 4.0);
        let played = self.play(overload(capacity))?;
        let (commands, Played { report, busy, .. }) = (played.commands(), played);
        let whole = report.whole_streams as f64 / capacity as f64;
        let late = report.offences.values().sum::<u64>() as f64;
        let mut bars = vec![
            Bar::at_least(name, "commands on time, %", 100.0 * commands, 100.0 * PROMISE),
            Bar::at_least(name, "whole video, of capacity", whole, 0.7),
            Bar::at_most(name, "losses reported late", late, 0.0),
        ];
        // With few cranes paused, their cost is lost in the noise.
        if load >= 2.0 {
            let running = report.on_time * report.streams as f64;
            let cost = (busy * capacity as f64 - running) / (report.streams as f64 - running);
            // The core has become faster since the capacity was measured, so this run cannot tell.
            let cost = if cost > 0.0 { cost } else { f64::NAN };
            bars.push(Bar::at_most(name, "a paused crane's cost", cost, 0.1));
        }
        if self.options.simulate {
            let capacity = capacity_of(capacity, |load| Ok(self.port.simulate(load)))?;
            let simulated = self.port.simulate(overload(capacity)).whole_streams as f64;
            let off = (simulated / capacity as f64 / whole - 1.0).abs();
            bars.push(Bar::at_most(name, "the simulator is off by", off, 0.2));
        }
        Ok(bars)
    }
}

impl Report {
    /// Whether every bar holds.
    pub fn passes(&self) -> bool {
        self.rows.iter().flat_map(|it| &it.bars).all(Bar::holds)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Row { node, share, capacity, bars, .. } in &self.rows {
            let (share, full) = (100.0 * share, *capacity as f64 / share);
            write!(f, "a {node}'s thread carries {capacity} cranes on {share:.0}% of a core")?;
            writeln!(f, ", or about {full:.0} on a whole one")?;
            bars.iter().try_for_each(|bar| writeln!(f, "  {bar}"))?;
        }
        f.write_str(if self.passes() { "PASS" } else { "FAIL" })
    }
}
