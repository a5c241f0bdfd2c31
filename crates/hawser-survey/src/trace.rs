//! From the steady probes of one direction of a path to a delay for each millisecond.

use std::fmt::Write;
use std::sync::Arc;

use crate::losses::Loss;
use crate::probes::{BURST_DISTURBS, BURST_LASTS, PAIR_EVERY, STEADY_FROM, later_bursts};
use crate::wire::{Arrival, STAND_IN};
use crate::{MILLI, Micros, quantile};

/// A sender that is this much too late has stalled.
const STALL: Micros = 5 * MILLI;
/// A link that is only full still delivers some probes in so many milliseconds.
const SILENT_MS: usize = 20;

/// When each probe was sent, and its lag.
#[derive(Clone, Default)]
pub struct Samples {
    /// By number.
    steady: Table,
    /// Those of bursts that stand in for steady ones, by the millisecond.
    stand_ins: Table,
}

/// A probe's time and lag in each place. A copy shares its pages, so that making one holds up no probe.
#[derive(Clone, Default)]
struct Table(Vec<Option<Arc<[Sample; PAGE]>>>);

type Sample = (Micros, i32);
const PAGE: usize = 1_024;
const MISSING: Sample = (Micros::MAX, 0);

/// The delay in each millisecond, in milliseconds. It is NaN for a loss.
pub struct Trace(Vec<f32>);

impl Table {
    fn set(&mut self, place: usize, sample: Sample) {
        self.0.resize(self.0.len().max(place / PAGE + 1), None);
        let page = self.0[place / PAGE].get_or_insert_with(|| Arc::new([MISSING; PAGE]));
        Arc::make_mut(page)[place % PAGE] = sample;
    }

    /// Each place that has a probe, with its time and lag.
    fn iter(&self) -> impl Iterator<Item = (usize, Micros, i32)> {
        let pages = self.0.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)));
        let all = pages.flat_map(|(at, page)| (at * PAGE..).zip(page.iter()));
        all.filter(|(_, it)| **it != MISSING).map(|(place, &(sent, lag))| (place, sent, lag))
    }
}

impl Samples {
    /// An arrival that cannot have been sent by `now` is ignored.
    pub fn note(&mut self, now: Micros, Arrival { number, sent, lag, .. }: Arrival) {
        let is_steady = number != STAND_IN;
        let place = if is_steady { number } else { sent / MILLI } as usize;
        if place > (now / MILLI + 10_000) as usize {
            return;
        }
        let table = if is_steady { &mut self.steady } else { &mut self.stand_ins };
        table.set(place, (sent, lag));
    }

    /// When each probe was sent that has arrived, stand-ins included, in order.
    pub fn times(&self) -> Vec<Micros> {
        let mut times =
            Vec::from_iter(self.steady.iter().chain(self.stand_ins.iter()).map(|it| it.1));
        times.sort();
        times
    }

    /// The number, time and lag of each probe that was sent before `until` and has arrived.
    pub fn arrived(&self, until: Micros) -> impl Iterator<Item = (usize, Micros, i32)> {
        self.steady.iter().filter(move |&(_, sent, _)| sent < until)
    }

    /// The lengths of the sender's stalls, also during the later bursts, in milliseconds.
    pub fn stalls_ms(&self, until: Micros) -> Vec<u32> {
        let steps = self.arrived(until).zip(self.arrived(until).skip(1));
        let lateness = steps.filter(|(_, to)| to.1 >= STEADY_FROM).map(|(from, to)| {
            let pairs = (to.0 / 2 - from.0 / 2) as Micros;
            to.1.saturating_sub(from.1).saturating_sub(pairs.saturating_mul(PAIR_EVERY))
        });
        lateness.filter(|&it| it > STALL).map(|it| it / MILLI).collect()
    }

    /// `delay` turns a time and a lag into microseconds. While the sender stalled, the link is taken to stay as it was.
    pub fn trace(&self, until: Micros, delay: impl Fn(Micros, i32) -> i64) -> Trace {
        let (mut delays, mut next) = (Vec::new(), 0);
        for (number, sent, lag) in self.arrived(until) {
            let slot = (sent / PAIR_EVERY) as usize * 2 + number % 2;
            let between = delays.last().copied().filter(|_| number == next).unwrap_or(f32::NAN);
            delays.resize(slot, between);
            delays.push(delay(sent, lag) as f32 / 1e3);
            next = number + 1;
        }
        let goes_on = self.steady.iter().any(|it| it.0 == next);
        let rest = delays.last().copied().filter(|_| goes_on).unwrap_or(f32::NAN);
        delays.resize((until / PAIR_EVERY) as usize * 2, rest);
        let len = delays.len();
        for (ms, sent, lag) in self.stand_ins.iter().take_while(|it| it.0 < len) {
            delays[ms] = delay(sent, lag) as f32 / 1e3;
        }
        delays.drain(..delays.len().min((STEADY_FROM / MILLI) as usize));
        Trace(delays)
    }
}

impl Trace {
    /// Takes out the queue and the drops of each burst. A silence is the link's own, so what that has lost or held
    /// back stays. Returns the milliseconds in which a briefer loss would have gone unseen.
    pub fn take_out_bursts(&mut self) -> usize {
        let mut unseen_ms = 0;
        let (len, losses, overall) = (self.len(), self.losses(), self.delay_ms(0.5) as f32);
        let starts = later_bursts().map(|it| ((it - STEADY_FROM) / MILLI) as usize);
        for start in starts.take_while(|&it| it < len) {
            let before = Self([&self.0[start - 1_000..start], &[overall]].concat());
            let [usual, high] = [0.5, 0.9].map(|share| before.delay_ms(share) as f32);
            let [over, latest] =
                [BURST_LASTS, BURST_DISTURBS].map(|it| len.min(start + (it / MILLI) as usize));
            let drained = (over..latest).find(|&ms| self.0[ms] <= high + 1.0).unwrap_or(latest);
            let mut last = self.0[start - 1].max(usual);
            let mut held = last - usual;
            for ms in start..drained {
                let loss = losses.get(losses.partition_point(|it| it.end <= ms));
                held = (held - 1.0).max(0.0);
                match loss.filter(|it| it.contains(&ms)) {
                    Some(fade) if fade.len() >= SILENT_MS => continue,
                    Some(_) => {}
                    None => {
                        let jump = self.0[ms] - std::mem::replace(&mut last, self.0[ms]);
                        held += if jump >= SILENT_MS as f32 { jump } else { 0.0 };
                    }
                }
                self.0[ms] = usual + held;
                unseen_ms += 1;
            }
        }
        unseen_ms
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn delay_ms(&self, share: f64) -> f64 {
        quantile(self.0.iter().filter(|it| !it.is_nan()).map(|&it| it.into()), share)
    }

    pub fn loss(&self) -> f64 {
        self.loss_with(self)
    }

    /// The same without the outages, which take a burst whole and so do not lower its rate.
    pub fn brief_loss(&self) -> f64 {
        let brief = self.losses().into_iter().map(|it| it.len()).filter(|&ms| ms < 200);
        brief.sum::<usize>() as f64 / self.len() as f64
    }

    /// The share of the time in which both lose.
    pub fn loss_with(&self, other: &Self) -> f64 {
        let both = self.0.iter().zip(&other.0).filter(|(a, b)| a.is_nan() && b.is_nan());
        both.count() as f64 / self.len() as f64
    }

    pub fn losses(&self) -> Vec<Loss> {
        let mut end = 0;
        let runs = self.0.chunk_by(|a, b| a.is_nan() == b.is_nan()).filter_map(|run| {
            end += run.len();
            run[0].is_nan().then_some(end - run.len()..end)
        });
        runs.collect()
    }

    /// Gives each of `losses` the delay that came before it.
    pub fn take_out(&mut self, losses: &[Loss]) {
        let usual = self.delay_ms(0.5) as f32;
        for loss in losses {
            let before = loss.start.checked_sub(1).map_or(usual, |it| self.0[it]);
            self.0[loss.clone()].fill(before);
        }
    }

    /// The text of a scenario's `delays` file, to the half millisecond. `least_ms` is the hop's own delay.
    pub fn to_file(&self, least_ms: f64) -> String {
        let (mut text, mut last) = (String::new(), None);
        for (ms, delay) in self.0.iter().enumerate() {
            let extra = ((f64::from(*delay) - least_ms).max(0.0) * 2.0).round() / 2.0;
            let value = if delay.is_nan() { -1.0 } else { extra };
            if last.replace(value) != Some(value) || ms + 1 == self.len() {
                writeln!(text, "{ms} {value}").expect("a string grows");
            }
        }
        text
    }
}
