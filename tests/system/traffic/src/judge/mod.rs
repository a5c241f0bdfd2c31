//! Holds a record against the promises, by their numbers in `promises.md`.

mod demands;
mod frames;
mod outages;
mod phases;
mod processes;
mod times;

use std::collections::BTreeMap;

use crate::limits::{AFTER_STALL, STALL, STARVED_ONE_IN};
use crate::plan::{Case, Node, Stream};
use crate::record::{Frame, Life, Line, Record, Span};
use crate::site::name;
use crate::sys::MS;
use outages::Outages;

#[derive(Clone, Copy, PartialEq, PartialOrd, Debug)]
pub enum Verdict {
    Untested,
    Held,
    /// A rate or a time was missed, but the checker or the machine was starved just then. Never said of safety.
    Spoiled,
    Broken,
}

pub struct Finding {
    pub promise: u32,
    pub verdict: Verdict,
    /// Whether a busy machine can break it.
    pub is_timed: bool,
    /// How many things were wrong.
    pub bad: u64,
    pub text: String,
}

/// What became of a send.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Unknown,
    OnTime(u64),
    /// Delivered after its deadline, or by way of a console that should not have had the crane.
    Late(u64),
    Lost(u64),
}

#[derive(Default)]
struct Tally {
    is_timed: bool,
    checked: u64,
    bad: u64,
    spoiled: u64,
    /// The greatest time that was measured.
    worst: Option<u64>,
    example: (u64, String),
}

pub struct Judge<'a> {
    case: &'a Case,
    record: &'a Record,
    /// By source and send.
    pub fates: Vec<Vec<Fate>>,
    /// By crane.
    outages: Vec<Outages>,
    seen: Vec<phases::Seen<'a>>,
    stalls: Vec<Span>,
    starved: bool,
    tallies: BTreeMap<(u32, &'static str), Tally>,
    pub findings: Vec<Finding>,
}

impl<'a> Judge<'a> {
    pub fn new(case: &'a Case, record: &'a Record) -> Self {
        let timings = [&record.wire.timing, &record.clients, &record.canaries];
        let mut stalls: Vec<Span> =
            timings.iter().flat_map(|timing| timing.stalls.clone()).collect();
        stalls.retain(|stall| stall.0 < record.shutdown);
        let mut judge = Self {
            case,
            record,
            fates: record
                .sources
                .iter()
                .map(|source| vec![Fate::Unknown; source.sends.len()])
                .collect(),
            outages: (0..=case.cranes)
                .map(|crane| Outages::new(case, record, crane.max(1)))
                .collect(),
            seen: Vec::new(),
            stalls: outages::merge(stalls),
            starved: timings[..2]
                .iter()
                .any(|timing| timing.over_1ms * STARVED_ONE_IN > timing.count)
                || record.wire.overflows > 0
                || record.clock_stepped
                || record.sinks.iter().any(|sink| sink.overflows > 0),
            tallies: BTreeMap::new(),
            findings: Vec::new(),
        };
        record.sinks.iter().for_each(|sink| judge.frames(sink));
        if case.phased {
            judge.phases()
        } else {
            judge.times()
        }
        judge.processes();
        case.demands.iter().for_each(|demand| judge.demand(demand));
        for ((promise, what), tally) in std::mem::take(&mut judge.tallies) {
            let mut text = format!("{} of {} {what}", tally.bad + tally.spoiled, tally.checked);
            if let Some(worst) = tally.worst {
                text += &format!("; the longest took {} ms", worst / MS);
            }
            let verdict = match (tally.bad, tally.spoiled) {
                (0, 0) => Verdict::Held,
                (0, _) => Verdict::Spoiled,
                _ => Verdict::Broken,
            };
            if verdict != Verdict::Held {
                text += &format!(". For example, {}", tally.example.1);
            }
            judge.findings.push(Finding {
                promise,
                verdict,
                is_timed: tally.is_timed,
                bad: tally.bad + tally.spoiled,
                text,
            });
        }
        judge.findings.sort_by_key(|finding| finding.promise);
        judge
    }

    /// Counts one thing that must be so, whatever the machine did.
    fn check(
        &mut self,
        promise: u32,
        what: &'static str,
        good: bool,
        example: impl FnOnce(&Self) -> String,
    ) {
        let example = (!good).then(|| example(self));
        let tally = self.tallies.entry((promise, what)).or_default();
        tally.checked += 1;
        if let Some(example) = example {
            tally.bad += 1;
            if tally.bad == 1 {
                tally.example.1 = example;
            }
        }
    }

    /// Counts one thing that must be so, but whose excuses have a fixed length if `is_timed`.
    fn check_unless_slow(
        &mut self,
        is_timed: bool,
        promise: u32,
        what: &'static str,
        good: bool,
        example: impl FnOnce(&Self) -> String,
    ) {
        self.check(promise, what, good, example);
        self.tallies.entry((promise, what)).or_default().is_timed |= is_timed;
    }

    pub fn delivered(&self) -> usize {
        self.fates
            .iter()
            .flatten()
            .filter(|fate| matches!(fate, Fate::OnTime(_) | Fate::Late(_)))
            .count()
    }

    /// Counts one thing that must take at most `limit`.
    fn check_time(
        &mut self,
        promise: u32,
        what: &'static str,
        span: Span,
        limit: u64,
        example: impl FnOnce(&Self) -> String,
    ) {
        let took = span.1.saturating_sub(span.0);
        let stalled = |judge: &Self| {
            outages::overlap(&judge.stalls, (span.0.saturating_sub(AFTER_STALL), span.1))
        };
        let failure =
            (took > limit).then(|| (self.starved || took - limit <= stalled(self), example(self)));
        let tally = self.tallies.entry((promise, what)).or_default();
        tally.checked += 1;
        tally.is_timed = true;
        tally.worst = tally.worst.max(Some(took));
        if let Some((spoiled, example)) = failure {
            *(if spoiled { &mut tally.spoiled } else { &mut tally.bad }) += 1;
            if took > tally.example.0 {
                tally.example = (took, example);
            }
        }
    }

    /// Whether the checker and the machine kept time, and the figures.
    pub fn timing(&self) -> (bool, String) {
        let Record { wire, clients, canaries, .. } = self.record;
        let spoiled = self.starved || self.stalls.iter().any(|stall| stall.1 - stall.0 > 2 * STALL);
        let overflows =
            wire.overflows + self.record.sinks.iter().map(|sink| sink.overflows).sum::<u64>();
        let share = |timing: &crate::record::Timing| {
            100.0 * timing.over_1ms as f64 / timing.count.max(1) as f64
        };
        let text = format!(
            "over 1 ms late: {:.3}% of {} datagrams (worst {:.1} ms), {:.3}% of {} sends (worst {:.1} ms); \
             worst canary {:.1} ms; {} stalls; {overflows} overflows{}",
            share(&wire.timing),
            wire.timing.count,
            wire.timing.worst as f64 / 1e6,
            share(clients),
            clients.count,
            clients.worst as f64 / 1e6,
            canaries.worst as f64 / 1e6,
            self.stalls.len(),
            if self.record.clock_stepped { "; the wall clock was stepped" } else { "" },
        );
        (spoiled, text)
    }

    fn at(&self, ms: u64) -> u64 {
        self.record.start + ms * MS
    }

    fn seconds(&self, time: u64) -> String {
        format!("{:.3} s", (time as f64 - self.record.start as f64) / 1e9)
    }

    fn place(&self, stream: usize, crane: usize, time: u64) -> String {
        let phase = self.phase_at(time).map_or(String::new(), |it| format!(", in \"{}\"", it.name));
        format!(
            "{} of crane {crane} at {}{phase}",
            self.case.streams[stream].name,
            self.seconds(time)
        )
    }

    fn stream(&self, stream: usize) -> &'a Stream {
        &self.case.streams[stream]
    }

    /// Whether a node is a crane, or the console that should have the cranes.
    fn in_charge(&self, node: Node, time: u64) -> bool {
        let (Node::Centre(host), false) = (node, self.case.phased) else { return true };
        host == self.record.takes.iter().rfind(|(_, span)| span.0 <= time).map_or(0, |take| take.0)
    }

    fn lives(&self, node: Node) -> impl Iterator<Item = &'a Life> + use<'a> {
        self.record.lives.iter().filter(move |life| life.node == node)
    }

    /// A life's lines about one stream of one crane.
    fn lines(
        &self,
        life: &'a Life,
        stream: usize,
        crane: usize,
    ) -> impl Iterator<Item = &'a Line> + use<'a> {
        let (stream, peer) = (self.stream(stream).name, name(Node::Crane(crane)));
        let one_peer = self.case.from_init || !self.case.phased && life.node == Node::Crane(crane);
        life.lines.iter().filter(move |line| {
            let is_of_the_peer = line.text("event").starts_with("link_");
            (is_of_the_peer || line.text("stream") == stream)
                && (one_peer || line.text("peer") == peer)
        })
    }
}

/// The frames of one epoch at one sink.
struct Epoch {
    id: u64,
    began: u64,
    frames: Vec<Frame>,
    end: Option<Frame>,
}
