//! From a rule to datagrams: the paced sender, the relay, and each hop's queue.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use fastrand::Rng;

use crate::field::{self, Term};
use crate::lane::Runner;
use crate::traffic::{self, Symbol};
use crate::world::airtime_ms;
use crate::{Path, PathRule, Recoding, Rule, World};

/// What a source costs on the wire beyond its message.
pub const SOURCE_OVERHEAD: usize = 89;
/// What a repair of one run costs beyond its longest message.
const REPAIR_OVERHEAD: usize = 95;
const RUN_OVERHEAD: usize = 2;
/// The depth of the sender's token bucket.
const BURST_MS: f64 = 2.0;
/// The drop-tail queue in front of the far hop.
const QUEUE_MS: f64 = 10.0;

/// All that is sent in one stretch of traffic, before any loss.
pub struct Transmission {
    pub symbols: Vec<Symbol>,
    /// Every datagram's terms, end to end.
    pub terms: Vec<Term>,
    /// For each path, when its datagrams meet the far hop's loss, on the sender's clock.
    pub departures: Vec<Vec<f64>>,
    /// All paths' datagrams, in the order in which they would arrive.
    pub arrivals: Vec<Arrival>,
    /// For each path, its bytes on the wire for each of the application's.
    pub wire_ratios: Vec<f64>,
    /// Symbols named by repairs and recoded datagrams.
    pub multiplications: usize,
}

pub struct Arrival {
    pub at: f64,
    pub path: usize,
    /// Its place among the path's departures.
    pub index: usize,
    pub terms: Range<usize>,
}

#[derive(Clone)]
struct Datagram {
    /// When it has crossed the near hop, less that hop's delay.
    at: f64,
    bytes: usize,
    terms: Range<usize>,
}

impl Transmission {
    pub fn new(world: &World, rule: &Rule, span_ms: f64, rng: &mut Rng) -> Self {
        let messages = world.traffic.messages(span_ms, &mut rng.fork());
        let offered: usize = messages.iter().map(|message| message.bytes).sum();
        let mut all = Self {
            symbols: traffic::pack(messages, rule.hold_ms),
            terms: Vec::new(),
            departures: Vec::new(),
            arrivals: Vec::new(),
            wire_ratios: Vec::new(),
            multiplications: 0,
        };
        for (path, plan) in world.paths.iter().zip(&rule.paths) {
            let (horizon, mut rng) = (world.horizon_ms(path), rng.fork());
            let mut datagrams = all.send(path, plan, horizon, &mut rng);
            if let Some(recoding) = plan.recoding {
                datagrams = all.recode(&datagrams, recoding, horizon, &mut rng);
            }
            let bytes: usize = datagrams.iter().map(|datagram| datagram.bytes).sum();
            all.wire_ratios.push(bytes as f64 / offered as f64);
            all.multiplications +=
                datagrams.iter().map(|d| d.terms.len()).filter(|&n| n > 1).sum::<usize>();
            all.cross_far_hop(path, datagrams, &mut rng);
        }
        all.arrivals.sort_by(|a, b| a.at.total_cmp(&b.at));
        all
    }

    /// Makes each datagram at the moment when the path has room for it.
    fn send(&mut self, path: &Path, plan: &PathRule, horizon: f64, rng: &mut Rng) -> Vec<Datagram> {
        let runner = |lane| Runner::new(lane, &self.symbols, horizon, self.departures.len());
        let mut runners: Vec<_> = plan.lanes.iter().map(runner).collect();
        let mut turns: Vec<_> = runners.iter().map(Runner::turn).collect();
        let (mut now, mut link_free) = (0f64, 0f64);
        let (mut datagrams, mut terms) = (Vec::new(), Vec::new());
        loop {
            let first_ready = turns.iter().map(|turn| turn.ready).fold(f64::INFINITY, f64::min);
            if first_ready.is_infinite() {
                return datagrams;
            }
            now = now.max(first_ready).max(link_free - BURST_MS);
            let (turn, runner) = (turns.iter_mut().zip(&mut runners))
                .filter(|(turn, _)| turn.ready <= now)
                .reduce(|a, b| if plan.by_urgency && b.0.due < a.0.due { b } else { a })
                .expect("the first lane to be ready is");
            let departs = link_free.max(now);
            runner.mix(now, departs, rng, &mut terms);
            *turn = runner.turn();
            if !terms.is_empty() {
                let runs = terms.chunk_by(|a, b| a.number + 1 == b.number).count();
                let overhead = match terms.len() {
                    1 => SOURCE_OVERHEAD,
                    _ => REPAIR_OVERHEAD + RUN_OVERHEAD * (runs - 1),
                };
                let datagram = self.keep(departs, overhead, &mut terms);
                link_free = departs + airtime_ms(datagram.bytes, path.mbit);
                datagrams.push(Datagram { at: link_free, ..datagram });
            }
        }
    }

    /// Forwards every datagram, and adds true combinations of those still held.
    fn recode(
        &mut self,
        near: &[Datagram],
        plan: Recoding,
        horizon: f64,
        rng: &mut Rng,
    ) -> Vec<Datagram> {
        let (mut far, mut held, mut owed) = (Vec::new(), VecDeque::new(), 0.0);
        for datagram in near {
            far.push(datagram.clone());
            held.push_back(datagram);
            while held[0].at < datagram.at - plan.hold * horizon {
                held.pop_front();
            }
            owed += plan.rate;
            while owed >= 1.0 {
                owed -= 1.0;
                let mut sums = BTreeMap::new();
                for part in &held {
                    let factor = rng.u16(1..field::ORDER);
                    for term in &self.terms[part.terms.clone()] {
                        let sum = sums.entry(term.number).or_insert(0);
                        *sum = field::mul_add(*sum, factor, term.coefficient);
                    }
                }
                // Coefficients that came from repairs cannot be derived from a seed.
                let listed = if held.iter().any(|d| d.terms.len() > 1) { sums.len() } else { 0 };
                let mut terms: Vec<_> = (sums.into_iter())
                    .filter(|&(_, sum)| sum != 0)
                    .map(|(number, coefficient)| Term { number, coefficient })
                    .collect();
                far.push(self.keep(datagram.at, REPAIR_OVERHEAD + listed, &mut terms));
            }
        }
        far
    }

    /// Moves `terms` into a datagram as long as the longest symbol that they name.
    fn keep(&mut self, at: f64, overhead: usize, terms: &mut Vec<Term>) -> Datagram {
        let longest = terms.iter().map(|term| self.symbols[term.number as usize].bytes).max();
        let start = self.terms.len();
        self.terms.append(terms);
        Datagram { at, bytes: overhead + longest.unwrap_or(0), terms: start..self.terms.len() }
    }

    fn cross_far_hop(&mut self, path: &Path, datagrams: Vec<Datagram>, rng: &mut Rng) {
        let (mut link_free, mut at, mut departures) = (0f64, 0f64, Vec::new());
        for datagram in datagrams {
            if link_free > datagram.at + QUEUE_MS {
                continue;
            }
            let airtime = airtime_ms(datagram.bytes, path.far_mbit.unwrap_or(path.mbit));
            link_free = link_free.max(datagram.at) + airtime;
            at = at.max(link_free + path.delay_ms + rng.f64() * path.jitter_ms);
            let (path, index) = (self.departures.len(), departures.len());
            self.arrivals.push(Arrival { at, path, index, terms: datagram.terms });
            departures.push(link_free);
        }
        self.departures.push(departures);
    }
}
