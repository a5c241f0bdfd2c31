//! What an overloaded thread must still do, measured against its own capacity. `hawser bench overload` prints it.
//!
//! *Capacity* is the most cranes that one thread carries with 99.9% on time. The threads here are slower than a real
//! core, so that about twenty cranes fill one.

use std::convert::Infallible;
use std::fmt;

use rayon::prelude::*;
use serde::Serialize;

use crate::Outcome;
use crate::scenario::Scenario;

const FADES: &str = "loss = 0.05, burst_packets = 20, burst_shape = 'fixed'";
/// What work costs at an end, which is three times as much as on a real core, and at a relay.
const END_COSTS: &str =
    "connections = 1000\nread_us = 2.4\npacket_us = 1.8\nsend_us = 6\nmessage_us = 6\nwork_ns = 3";
const RELAY_COSTS: &str = "read_us = 5\nsend_us = 18\nwork_ns = 3";
/// A stall ends a second after the warm-up. The bytes are compared over the five tenths of a second that begin in this range.
const AROUND_STALL_S: std::ops::Range<f64> = 0.89..1.39;

/// Whose thread is short of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the type describes them")]
pub enum Node {
    Sender,
    Receiver,
    Relay,
}

/// One thread, and the cranes that fill it.
#[derive(Clone, Copy, Debug, Serialize)]
#[expect(missing_docs, reason = "the type describes them")]
pub struct Thread {
    pub node: Node,
    pub capacity: usize,
}

/// What happens to a thread.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Case {
    /// It gets 0.8 of its capacity.
    Busy,
    /// It gets so many times its capacity.
    Overload(u32),
    /// It gets twice its capacity, and then 0.8 again.
    Relief,
    /// It gets 0.6 of its capacity, and stands still once for so many milliseconds.
    Stall(u32),
    /// It gets 0.6 of its capacity, and another program has its core for 10 ms in every 30.
    StolenTime,
}

/// One figure of one case, and its limit.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the type describes them")]
pub struct Bar {
    pub case: String,
    pub figure: &'static str,
    pub value: f64,
    pub limit: f64,
    /// The value must reach the limit. Otherwise it must stay within it.
    pub is_least: bool,
    /// The limit is not promised.
    pub is_aim: bool,
}

/// Every case on every thread.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    threads: Vec<Table>,
}

#[derive(Clone, Debug, Serialize)]
struct Table {
    #[serde(flatten)]
    thread: Thread,
    bars: Vec<Bar>,
}

impl Report {
    /// Plays them all.
    pub fn measure(seed: u64) -> Self {
        let table = |node| {
            let thread = Thread::measure(node, seed);
            let bars = Case::ALL.into_par_iter().flat_map_iter(|case| thread.bars(case, seed));
            Table { thread, bars: bars.collect() }
        };
        Self { threads: Node::ALL.into_par_iter().map(table).collect() }
    }

    /// Whether every bar holds that is promised.
    pub fn passes(&self) -> bool {
        self.threads.iter().flat_map(|it| &it.bars).all(|bar| bar.holds() || bar.is_aim)
    }
}

impl Node {
    /// All three.
    pub const ALL: [Self; 3] = [Self::Sender, Self::Receiver, Self::Relay];

    /// On an only path, new senders add more repairs until they know that it is clean.
    fn warm_up_s(self) -> f64 {
        if self == Self::Relay { 2.0 } else { 0.0 }
    }

    /// The port's paths, with one thread here for all the `streams`. Its costs are multiplied by `slowness`. `rest`
    /// follows its table. The shares count from `from_s`. A relay has the only path, so that what it does not carry is missed.
    pub fn port(
        self,
        seed: u64,
        streams: &str,
        [from_s, seconds]: [f64; 2],
        (slowness, rest): (f64, &str),
    ) -> Scenario {
        let (radios, costs) = match self {
            Self::Relay => (String::new(), RELAY_COSTS),
            _ => (
                format!(
                    "[[paths]]\nname = '5g'\nrate_mbit = 40
                    near = {{ delay_ms = 5 }}\nfar = {{ delay_ms = 20, jitter_ms = 2, {FADES} }}
                    [[paths]]\nname = 'microwave'\nrate_mbit = 30
                    near = {{ delay_ms = 10 }}\nfar = {{ delay_ms = 30, jitter_ms = 1, {FADES} }}"
                ),
                END_COSTS,
            ),
        };
        let text = format!(
            "about = 'Overload.'\nseed = {seed}\nseconds = {seconds:.1}\ndeadline_ms = 60
            expect = {{ from_s = {from_s:.1} }}\n{streams}
            [[paths]]\nname = 'fibre'\nrate_mbit = 45
            near = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6, loss = 0.0001 }}\n{radios}
            [{self}_thread]\n{costs}\n{rest}"
        );
        let mut scenario: Scenario = text.parse().unwrap_or_else(|error| panic!("{error}"));
        let Scenario { sender_thread, receiver_thread, .. } = &mut scenario;
        for keys in sender_thread.iter_mut().chain(receiver_thread) {
            *keys = keys.slowed(slowness);
        }
        scenario
    }

    /// Plays `staying` cranes, and `leaving` ones that stop their video a second after the warm-up.
    fn play(
        self,
        seed: u64,
        [staying, leaving]: [usize; 2],
        times: [f64; 2],
        thread: &str,
    ) -> Outcome {
        let until = format!("until_s = {:.1}", self.warm_up_s() + 1.0);
        let groups = [(leaving, &until[..]), (staying, "")].into_iter().filter(|it| it.0 > 0);
        let streams = String::from_iter(groups.map(|(count, until)| {
            format!(
                "[[streams]]\ncount = {count}\ntraffic = 'console'\npps = 2000\nbytes = 1200\n{until}
                [[streams.also]]\nname = 'commands'\npriority = 'high'
                traffic = 'steady'\npps = 50\nbytes = 64\n"
            )
        }));
        let streams = format!("relay_sharers = 1000\n{streams}");
        let outcome = crate::run(&self.port(seed, &streams, times, (1.0, thread)));
        assert_eq!(outcome.report.breaches, 0, "{outcome}");
        outcome
    }
}

/// The most by which a core may be slowed, so that some load still `fits`. It is found in steps of 3% from 1, since the
/// seed alone moves it by 1%.
pub fn slowest_that_fits(fits: impl Fn(f64) -> bool) -> f64 {
    let slowness = |steps| 1.03_f64.powi(steps);
    slowness(largest_that_fits(0, |steps| fits(slowness(steps))))
}

fn largest_that_fits(guess: i32, fits: impl Fn(i32) -> bool) -> i32 {
    let Ok(largest) = try_largest_that_fits::<Infallible>(guess, |it| Ok(fits(it)));
    largest
}

/// The largest number that `fits`, where all below it do too. The search begins at `guess`, and is quick if that is near.
pub fn try_largest_that_fits<E>(
    guess: i32,
    fits: impl Fn(i32) -> Result<bool, E>,
) -> Result<i32, E> {
    let guess_fits = fits(guess)?;
    let (mut near, mut step) = (guess, if guess_fits { 1 } else { -1 });
    while fits(near + step)? == guess_fits {
        assert!(step.abs() < 256, "nothing fits, or everything");
        (near, step) = (near + step, 2 * step);
    }
    let (mut low, mut high) = (near.min(near + step), near.max(near + step));
    while high - low > 1 {
        let middle = low + (high - low + 1) / 2;
        *(if fits(middle)? { &mut low } else { &mut high }) = middle;
    }
    Ok(low)
}

impl Case {
    /// Those of `docs/runtime.md`.
    pub const ALL: [Self; 7] = [
        Self::Busy,
        Self::Overload(2),
        Self::Overload(4),
        Self::Relief,
        Self::Stall(40),
        Self::Stall(100),
        Self::StolenTime,
    ];
}

impl Thread {
    /// Finds its capacity.
    pub fn measure(node: Node, seed: u64) -> Self {
        let times = [0.0, 1.5].map(|it| it + node.warm_up_s());
        let on_time = |count| node.play(seed, [count, 0], times, "").report.on_time;
        let fits = |count: i32| count <= 0 || on_time(count as usize) >= 0.999;
        Self { node, capacity: largest_that_fits(19, fits) as usize }
    }

    /// Plays one case.
    pub fn bars(self, case: Case, seed: u64) -> Vec<Bar> {
        let Self { node, capacity } = self;
        let play = |loads: [f64; 2], times, thread: &str| {
            node.play(seed, loads.map(|it| (it * capacity as f64).round() as usize), times, thread)
        };
        let most = |figure, value, limit| Bar::at_most(case, figure, value, limit);
        let least = |figure, value, limit| Bar::at_least(case, figure, value, limit);
        let warm = |seconds: f64| node.warm_up_s() + seconds;
        let no_pause = |load: f64, outcome: &Outcome, thread: &str| {
            let earlier = (warm(0.0) > 0.0).then(|| play([load, 0.0], [0.0, warm(0.0)], thread));
            most("pauses and alarms", pauses(outcome) - earlier.as_ref().map_or(0.0, pauses), 0.0)
        };
        match case {
            Case::Busy => vec![no_pause(0.8, &play([0.8, 0.0], [0.0, 1.5].map(warm), ""), "")],
            Case::Overload(times) => {
                let seconds = if times == 2 { warm(2.0) } else { 1.0 };
                let report = play([times.into(), 0.0], [0.3, seconds], "").report;
                let video = |figure, within: std::ops::Range<f64>| {
                    let counted = report.timeline.iter().filter(|it| within.contains(&it.at_s));
                    let [missed, sent] =
                        counted.fold([0; 2], |sum, it| [sum[0] + it.missed, sum[1] + it.sent]);
                    let share = (1.0 - missed as f64 / sent as f64) * f64::from(times);
                    least(figure, 100.0 * share, if node == Node::Receiver { 60.0 } else { 80.0 })
                };
                let is_relay = node == Node::Relay;
                let first = Bar { is_aim: is_relay, ..video("video, % of capacity", 0.3..2.0) };
                let later = is_relay.then(|| video("the same after 2.3 s", warm(0.3)..seconds));
                let video = [first].into_iter().chain(later).filter(|_| times == 2);
                let commands = report.also["commands"].on_time;
                let late = report.offences.values().sum::<u64>() as f64;
                let is_aim = times > 2 && node != Node::Sender;
                let bars = [
                    least("commands on time, %", 100.0 * commands, 99.9),
                    most("losses reported late", late, 0.0),
                ];
                let bars = bars.into_iter().map(|bar| Bar { is_aim, ..bar });
                video.chain(bars).collect()
            }
            Case::Relief => {
                let worst = play([0.8, 1.2], [1.5, 2.2].map(warm), "").report.worst_stream_on_time;
                vec![least("worst video after 500 ms, %", 100.0 * worst, 99.9)]
            }
            Case::Stall(ms) => {
                let stall = preempted(ms.into(), warm(1.0) * 1e3);
                let [calm, stalled] =
                    ["", &stall].map(|it| play([0.6, 0.0], [0.5, 1.5].map(warm), it));
                let bytes = [&calm, &stalled].map(|it| bytes_around_stall(it, warm(0.0)));
                let [near, far] = [0, 1].map(|hop| bytes[1][hop] / bytes[0][hop]);
                let more = 100.0 * (near.max(far) - 1.0);
                let lost_ms = (1.0 - stalled.report.on_time) * 1e3;
                // The last of what the stall held up is still in time. But a full socket drops just that, and here a
                // relay has the only path.
                let is_aim = node == Node::Relay && stalled.diagnostics.socket_overflows > 0;
                let bars = [
                    no_pause(0.6, &stalled, ""),
                    most("more bytes sent, %", more, 10.0),
                    Bar { is_aim, ..most("video lost, ms", lost_ms, f64::from(ms) - 15.0) },
                ];
                let promise = is_aim.then(|| most("the same, as promised", lost_ms, ms.into()));
                bars.into_iter().chain(promise).collect()
            }
            Case::StolenTime => {
                let stolen = preempted(10.0, 30.0);
                let outcome = play([0.6, 0.0], [0.0, 1.5].map(warm), &stolen);
                let missed = 100.0 * (1.0 - outcome.report.on_time);
                vec![no_pause(0.6, &outcome, &stolen), most("video missed, %", missed, 1.0)]
            }
        }
    }
}

fn preempted(for_ms: f64, every_ms: f64) -> String {
    format!("preempted = {{ for_ms = {for_ms:.1}, every_ms = {every_ms:.1} }}")
}

/// The messages that senders have paused, the packets that a relay has refused, and the alarms of overload.
fn pauses(Outcome { diagnostics, .. }: &Outcome) -> f64 {
    let counts = diagnostics.alarms.iter().chain(&diagnostics.refusals);
    let counts = counts.filter(|(name, _)| name.contains("overloaded")).map(|(_, count)| count);
    (diagnostics.paused + counts.sum::<u64>()) as f64
}

/// On the near hops, and on the far ones. The busier hop of each moment would count twice what a relay has held up.
fn bytes_around_stall(outcome: &Outcome, warm_up_s: f64) -> [f64; 2] {
    let moments =
        outcome.report.timeline.iter().filter(|it| AROUND_STALL_S.contains(&(it.at_s - warm_up_s)));
    [0, 1].map(|hop| moments.clone().map(|it| it.hop_bytes[hop]).sum::<u64>() as f64)
}

impl Bar {
    /// A promise that the value stays within the limit.
    pub fn at_most(case: impl ToString, figure: &'static str, value: f64, limit: f64) -> Self {
        Self { case: case.to_string(), figure, value, limit, is_least: false, is_aim: false }
    }

    /// A promise that it reaches the limit.
    pub fn at_least(case: impl ToString, figure: &'static str, value: f64, limit: f64) -> Self {
        Self { is_least: true, ..Self::at_most(case, figure, value, limit) }
    }

    /// Whether the value keeps its limit.
    pub fn holds(&self) -> bool {
        if self.is_least { self.value >= self.limit } else { self.value <= self.limit }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Table { thread: Thread { node, capacity }, bars } in &self.threads {
            writeln!(f, "a {node}'s thread that carries {capacity} cranes")?;
            bars.iter().try_for_each(|bar| writeln!(f, "  {bar}"))?;
        }
        f.write_str(if self.passes() { "PASS" } else { "FAIL" })
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Sender => "sender",
            Self::Receiver => "receiver",
            Self::Relay => "relay",
        })
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Busy => write!(f, "0.8 of capacity"),
            Self::Overload(times) => write!(f, "{times} times"),
            Self::Relief => write!(f, "back to 0.8"),
            Self::Stall(ms) => write!(f, "0.6, a stall of {ms} ms"),
            Self::StolenTime => write!(f, "0.6, 10 ms stolen in 30"),
        }
    }
}

impl fmt::Display for Bar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { case, figure, value, limit, .. } = self;
        let side = if self.is_least { "at least" } else { "at most" };
        let verdict = match (self.holds(), self.is_aim) {
            (true, _) => "holds",
            (false, true) => "an aim, missed",
            (false, false) => "MISSED",
        };
        write!(f, "{case:<24} {figure:<28} {value:>9.2}  {side:>8} {limit:<5} {verdict}")
    }
}

#[test]
fn the_search_finds_the_largest_from_either_side() {
    for largest in -70..70 {
        assert_eq!(largest_that_fits(3, |it| it <= largest), largest);
    }
}
