//! Counting misses, which are rare, without spending the time on stretches that have none.
//!
//! Outages that lie within a budget of each other form a *spell*. Only spells are decoded, and mild
//! ones only now and then, counting for correspondingly more.

use std::ops::Range;

use fastrand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use crate::decode::Decoder;
use crate::loss::Outage;
use crate::transmit::Transmission;
use crate::{Rule, World};

/// The length of one stretch of traffic.
const SPAN_MS: f64 = 6000.0;
/// Symbols this near to a stretch's ends are not judged.
const MARGIN_MS: f64 = 300.0;
/// The most loss patterns that one stretch of traffic meets.
const PATTERNS: usize = 400;
/// A spell is always decoded if it has this many usual outages' worth within one budget.
const SEVERE_OUTAGES: f64 = 5.0;

/// How hard to look.
#[derive(Clone, Copy, Debug)]
pub struct Effort {
    /// How much of the stream to judge.
    pub seconds: f64,
    /// Decode everything. This is some thirty times slower, and needed when sources do not all
    /// travel on live paths, since the harm of a spell can then outlast it.
    pub exhaustive: bool,
}

impl Effort {
    /// This much of the stream, decoding only spells.
    pub fn seconds(seconds: f64) -> Self {
        Self { seconds, exhaustive: false }
    }
}

/// What a rule achieved, and what it cost.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// The share of messages that missed the deadline.
    pub missed: f64,
    /// The standard error of `missed`.
    pub error: f64,
    /// Bytes on the wire for each of the application's.
    pub wire_ratio: f64,
    /// Each path's part of `wire_ratio`.
    pub path_ratios: Vec<f64>,
    /// Symbols multiplied into repairs, for each symbol.
    pub multiplications: f64,
}

/// Plays `rule` in `world`. One seed gives every rule the same traffic and the same fades.
pub fn measure(world: &World, rule: &Rule, effort: Effort, seed: u64) -> Outcome {
    let patterns = (effort.seconds * 1000.0 / (SPAN_MS - 2.0 * MARGIN_MS)).ceil().max(1.0) as usize;
    let stretches = patterns.div_ceil(if effort.exhaustive { PATTERNS / 20 } else { PATTERNS });
    let mut rng = Rng::with_seed(seed);
    let seeds: Vec<_> = (0..stretches).map(|_| (rng.fork(), rng.fork())).collect();
    let play = |(mut traffic_rng, mut loss_rng): (Rng, Rng)| {
        let sent = Transmission::new(world, rule, SPAN_MS, &mut traffic_rng);
        let mut judge = Judge::new(world, &sent);
        let shares: Vec<_> = (0..patterns.div_ceil(stretches))
            .map(|_| judge.share_missed(effort.exhaustive, &mut loss_rng.fork()))
            .collect();
        (shares, sent.multiplications as f64 / sent.symbols.len() as f64, sent.wire_ratios)
    };
    let played: Vec<_> = seeds.into_par_iter().map(play).collect();

    let shares = || played.iter().flat_map(|(shares, ..)| shares.iter().copied());
    let missed = mean(shares());
    let path_ratios: Vec<_> = (0..played[0].2.len())
        .map(|path| mean(played.iter().map(|(.., ratios)| ratios[path])))
        .collect();
    Outcome {
        missed,
        error: (mean(shares().map(|share| (share - missed).powi(2))) / patterns as f64).sqrt(),
        wire_ratio: path_ratios.iter().sum(),
        path_ratios,
        multiplications: mean(played.iter().map(|&(_, multiplications, _)| multiplications)),
    }
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0f64), |(sum, count), value| (sum + value, count + 1.0));
    sum / count.max(1.0)
}

/// Sets one transmission against one loss pattern after another.
struct Judge<'a> {
    world: &'a World,
    sent: &'a Transmission,
    decoder: Decoder,
    /// For each path, which of its departures are lost.
    lost: Vec<Vec<bool>>,
    /// The symbols that count.
    judged: Range<usize>,
    /// How many messages come before each symbol.
    messages_before: Vec<usize>,
    /// How many of them miss even without loss, for want of room.
    shed_before: Vec<usize>,
}

impl<'a> Judge<'a> {
    fn new(world: &'a World, sent: &'a Transmission) -> Self {
        let born_by = |at| sent.symbols.partition_point(|symbol| symbol.born < at);
        let mut judge = Self {
            world,
            sent,
            decoder: Decoder::default(),
            lost: sent.departures.iter().map(|path| vec![false; path.len()]).collect(),
            judged: born_by(MARGIN_MS)..born_by(SPAN_MS - MARGIN_MS),
            messages_before: vec![0],
            shed_before: vec![0],
        };
        judge.decode(0.0..SPAN_MS, &[]);
        for (number, symbol) in sent.symbols.iter().enumerate() {
            judge.messages_before.push(judge.messages_before[number] + symbol.messages);
            judge.shed_before.push(judge.shed_before[number] + judge.missed(number));
        }
        judge
    }

    fn share_missed(&mut self, exhaustive: bool, rng: &mut Rng) -> f64 {
        let mut outages = Vec::new();
        for (path, departures) in self.sent.departures.iter().enumerate() {
            let times = self.world.paths[path].loss.outages(departures, SPAN_MS, &mut rng.fork());
            outages.extend(times.into_iter().map(|time| Outage { path, time }));
        }
        outages.sort_by(|a, b| a.time.start.total_cmp(&b.time.start));
        let harm = if exhaustive {
            self.harm(0.0..SPAN_MS, &outages)
        } else {
            self.sample_spells(&outages, rng)
        };
        let within =
            |before: &[usize]| (before[self.judged.end] - before[self.judged.start]) as f64;
        (within(&self.shed_before) + harm) / within(&self.messages_before)
    }

    fn sample_spells(&mut self, mut outages: &[Outage], rng: &mut Rng) -> f64 {
        let budget = self.world.budget_ms;
        let usual = mean(outages.iter().map(|outage| outage.time.end - outage.time.start));
        let severe = (SEVERE_OUTAGES * usual).min(budget);
        let mut harm = 0.0;
        while let Some(first) = outages.first() {
            let (mut end, mut count) = (first.time.end, 1);
            while let Some(next) = outages.get(count).filter(|next| next.time.start < end + budget)
            {
                end = end.max(next.time.end);
                count += 1;
            }
            let (spell, rest) = outages.split_at(count);
            let chance = (severity(spell, budget) / severe).powi(3).clamp(0.01, 1.0);
            if rng.f64() < chance {
                harm += self.harm(first.time.start - budget..end, spell) / chance;
            }
            outages = rest;
        }
        harm
    }

    /// How many more of the messages born in `time` miss because of `outages`.
    fn harm(&mut self, time: Range<f64>, outages: &[Outage]) -> f64 {
        let born = self.decode(time, outages);
        let start = born.start.max(self.judged.start);
        let end = born.end.min(self.judged.end).max(start);
        let missed: usize = (start..end).map(|number| self.missed(number)).sum();
        missed as f64 - (self.shed_before[end] - self.shed_before[start]) as f64
    }

    /// Decodes until the deadline of the last symbol born in `time`, and returns those symbols.
    fn decode(&mut self, time: Range<f64>, outages: &[Outage]) -> Range<usize> {
        let Transmission { symbols, arrivals, terms, .. } = self.sent;
        let born_by = |at| symbols.partition_point(|symbol| symbol.born < at);
        let arrived_by = |at| arrivals.partition_point(|arrival| arrival.at < at);
        self.decoder.restart(born_by(time.start));
        self.mark(outages, true);
        let until = arrived_by(time.end + self.world.budget_ms);
        for arrival in &arrivals[arrived_by(time.start)..until] {
            if !self.lost[arrival.path][arrival.index] {
                self.decoder.add(arrival.at, &terms[arrival.terms.clone()]);
            }
        }
        self.mark(outages, false);
        born_by(time.start)..born_by(time.end)
    }

    fn mark(&mut self, outages: &[Outage], lost: bool) {
        for Outage { path, time } in outages {
            let departed_by = |at| self.sent.departures[*path].partition_point(|&t| t < at);
            self.lost[*path][departed_by(time.start)..departed_by(time.end)].fill(lost);
        }
    }

    /// How many messages missed with this symbol.
    fn missed(&self, number: usize) -> usize {
        let symbol = self.sent.symbols[number];
        let late = self.decoder.known_at(number) > symbol.born + self.world.budget_ms;
        if late { symbol.messages } else { 0 }
    }
}

/// The most time that the paths, added together, are down within any `window`.
fn severity(spell: &[Outage], window: f64) -> f64 {
    let down_from = |from: usize| {
        let end = spell[from].time.start + window;
        let within = spell[from..].iter().take_while(|outage| outage.time.start < end);
        within.map(|outage| outage.time.end.min(end) - outage.time.start).sum()
    };
    (0..spell.len()).map(down_from).fold(0.0, f64::max)
}
