//! A verdict for each message, for machines that stall.
//!
//! A message is *struck* if a machine or a link that it needed stalled around its time, and *clean* if not. That
//! follows from the stalls and the time for which the message was planned, and never from what became of it. The
//! clean messages are then held to the promise.

mod places;
#[cfg(test)]
mod tests;
mod text;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};

use serde::Serialize;

use self::places::{Place, Places, Strike};
use super::record::{Record, StreamRecord};
use super::stalls::StallTotals;
use hawser_sim::scenario::{Scenario, StreamRef};
use hawser_sim::time::{Nanos, as_millis, as_seconds};
use hawser_sim::traffic::Traffic;

/// At least one in so many of each phase's messages must be clean.
const CLEAN_ONE_IN: u64 = 3;
/// At most one in so many of the clean messages may miss the deadline.
const MISSED_ONE_IN: u64 = 1_000;
/// The same for each stream by itself.
const WORST_MISSED_ONE_IN: u64 = 100;

/// All messages of a run, sorted by the stalls.
#[derive(Clone, Debug, Serialize)]
pub struct StallVerdict {
    /// A longer delay of a machine or a link was a stall.
    pub stall_ms: f64,
    /// The main streams, as `main`, and the `also` streams by their names.
    pub streams: BTreeMap<String, Streams>,
    /// All of them together, between each beginning or end of a fault and the next.
    pub phases: Vec<Phase>,
    /// Each machine and link that stalled.
    pub stalled: BTreeMap<String, StallTotals>,
    /// The stalls whose struck messages had misses, the worst first.
    pub struck_misses: Vec<StruckMisses>,
}

/// The streams that have one name.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Streams {
    /// Their messages.
    #[serde(flatten)]
    pub sorted: Sorted,
    /// The main stream of the one that missed the greatest share of its clean messages.
    pub worst_stream: usize,
    /// Its clean messages.
    pub worst_clean: Tally,
}

/// A time in which no fault begins or ends.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Phase {
    /// When it begins.
    pub from_s: f64,
    /// The messages that were planned for it.
    #[serde(flatten)]
    pub sorted: Sorted,
}

/// Some messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Sorted {
    /// All of them. Each is also in one of the other three.
    pub all: Tally,
    /// One of their stream's own ends was lost, and its spare or its next process did not have the stream yet.
    pub left_out: Tally,
    /// A stall struck them.
    pub struck: Tally,
    /// None did.
    pub clean: Tally,
}

/// A count of messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    /// How many.
    pub sent: u64,
    /// Those that were not delivered within their deadline.
    pub missed: u64,
}

/// One stall's share of the misses. A message that several strike counts for the one that ends last.
#[derive(Clone, Debug, Serialize)]
pub struct StruckMisses {
    /// The machine or link.
    pub at: String,
    /// When the stall began.
    pub from_s: f64,
    /// How long it lasted.
    pub ms: f64,
    /// The messages that it struck, and that missed.
    pub missed: u64,
}

impl StallVerdict {
    /// Sorts the messages of a run's records, if it had a threshold for stalls.
    pub(super) fn new(records: &[Record]) -> Option<Self> {
        let first = records.first()?;
        let (scenario, stall_ms) = (first.scenario(), first.plan.stall_ms?);
        let (places, starts) = (Places::new(records), Vec::from_iter(phase_starts(first)));
        let mut streams = BTreeMap::<String, Streams>::new();
        let (mut phases, mut misses) = (vec![Sorted::default(); starts.len()], BTreeMap::new());
        for record in records.iter().flat_map(|it| &it.streams) {
            let (stream, mut whole) = (record.stream(), Sorted::default());
            let sorted = sort(scenario, record, &places.strikes(stream), &starts, &mut misses);
            for (phase, part) in phases.iter_mut().zip(sorted) {
                *phase += part;
                whole += part;
            }
            streams.entry(scenario.stream(stream).name.into()).or_default().add(stream, whole);
        }

        let totals = |stalls| StallTotals::new(stalls, scenario.deadline(), scenario.traffic_end());
        let stalled = places.all().map(|(place, stalls)| (places.name(place), totals(stalls)));
        let mut struck_misses =
            Vec::from_iter(misses.into_iter().map(|((place, from, until), missed)| {
                let (from_s, ms) = (as_seconds(from), as_millis(until - from));
                StruckMisses { at: places.name(place), from_s, ms, missed }
            }));
        struck_misses.sort_by_key(|it| Reverse(it.missed));
        let phase = |(&start, sorted)| Phase { from_s: as_seconds(start), sorted };
        Some(Self {
            stall_ms,
            streams,
            phases: starts.iter().zip(phases).map(phase).collect(),
            stalled: stalled.filter(|(_, totals)| totals.count > 0).collect(),
            struck_misses,
        })
    }

    /// The rule for passing: each reason why a run with so many `breaches` does not.
    pub(super) fn failures(&self, breaches: u64) -> Vec<String> {
        let mut failures = Vec::from_iter((breaches > 0).then(|| format!("{breaches} breaches")));
        for Phase { from_s, sorted } in &self.phases {
            if sorted.clean.sent * CLEAN_ONE_IN < sorted.counted() {
                let clean = sorted.clean_share() * 100.0;
                failures.push(format!("only {clean:.1}% are clean in the phase from {from_s} s"));
            }
        }
        for (name, Streams { sorted, worst_stream, worst_clean }) in &self.streams {
            if sorted.clean.missed * MISSED_ONE_IN > sorted.clean.sent {
                failures.push(format!("{name}: of the clean messages, {}", sorted.clean));
            }
            if worst_clean.missed * WORST_MISSED_ONE_IN > worst_clean.sent {
                failures.push(format!(
                    "{name}: of stream {worst_stream}'s clean messages, {worst_clean}"
                ));
            }
        }
        failures
    }
}

/// The start of the traffic, and each time within it at which a fault begins or ends.
fn phase_starts(record: &Record) -> BTreeSet<Nanos> {
    let scenario = record.scenario();
    let faults = scenario.faults.iter().flat_map(|fault| scenario.active_times(fault).iter());
    let incidents = record.plan.incidents().into_iter().map(|incident| incident.at);
    let losses = record.cluster().into_iter().flat_map(|it| it.losses.values().copied());
    let edges = faults.flat_map(|active| [active.start, active.end]).chain(incidents).chain(losses);
    edges.filter(|&at| at < scenario.traffic_end()).chain([0]).collect()
}

/// Sorts one stream's messages, for each phase. It plays the stream's traffic again, so the records need not list
/// them. The struck ones that missed are added to `misses`, by their stall's place and times.
fn sort(
    scenario: &Scenario,
    record: &StreamRecord,
    strikes: &[Strike],
    phase_starts: &[Nanos],
    misses: &mut BTreeMap<(Place, Nanos, Nanos), u64>,
) -> Vec<Sorted> {
    let mut phases = vec![Sorted::default(); phase_starts.len()];
    let (mut has_missed, mut is_left_out) =
        (members(record.listing.missed.ranges()), members(record.listing.left_out.ranges()));
    let (mut strikes, mut longest, mut phase) = (strikes.iter().peekable(), None::<&Strike>, 0);
    for (index, message) in (0..).zip(Traffic::new(scenario, record.stream())) {
        while let Some(begun) = strikes.next_if(|it| it.times.start <= message.at) {
            longest = longest.filter(|it| it.times.end >= begun.times.end).or(Some(begun));
        }
        while phase_starts.get(phase + 1).is_some_and(|&next| next <= message.at) {
            phase += 1;
        }
        // One that its application never got round to has missed too.
        let one = Tally { sent: 1, missed: (has_missed(index) || index >= record.sent).into() };
        let sorted = &mut phases[phase];
        sorted.all += one;
        match longest.filter(|it| message.at < it.times.end) {
            _ if is_left_out(index) => sorted.left_out += one,
            None => sorted.clean += one,
            Some(Strike { place, stall, .. }) => {
                sorted.struck += one;
                if one.missed > 0 {
                    *misses.entry((*place, stall.from, stall.until)).or_default() += 1;
                }
            }
        }
    }
    phases
}

/// Tells whether an index is in one of `ranges`. Both ascend.
fn members(ranges: impl Iterator<Item = Range<u64>>) -> impl FnMut(u64) -> bool {
    let mut ranges = ranges.peekable();
    move |index| {
        while ranges.next_if(|range| range.end <= index).is_some() {}
        ranges.peek().is_some_and(|range| range.start <= index)
    }
}

impl Streams {
    fn add(&mut self, stream: StreamRef, sorted: Sorted) {
        self.sorted += sorted;
        if self.worst_clean.sent == 0
            || sorted.clean.missed_share() > self.worst_clean.missed_share()
        {
            (self.worst_stream, self.worst_clean) = (stream.main, sorted.clean);
        }
    }
}

impl Sorted {
    fn counted(&self) -> u64 {
        self.struck.sent + self.clean.sent
    }

    fn clean_share(&self) -> f64 {
        self.clean.sent as f64 / self.counted().max(1) as f64
    }
}

impl AddAssign for Sorted {
    fn add_assign(&mut self, other: Self) {
        self.all += other.all;
        self.left_out += other.left_out;
        self.struck += other.struck;
        self.clean += other.clean;
    }
}

impl Tally {
    fn missed_share(self) -> f64 {
        self.missed as f64 / self.sent.max(1) as f64
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.sent += other.sent;
        self.missed += other.missed;
    }
}
