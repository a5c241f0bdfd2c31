//! From the steady probes of one direction of a path to a delay for each millisecond.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;

use crate::probes::{BURST_DISTURBS, BURST_LASTS, PAIR_EVERY, STEADY_FROM, later_bursts};
use crate::recording::Runs;
use crate::wire::{Arrival, STAND_IN};
use crate::{MILLI, Micros, quantile};

/// A sender that is this much too late has stalled.
const STALL: Micros = 5 * MILLI;
/// Losses that go by datagrams begin or end within a pair half of the time, and fades hardly ever.
const SPLIT_SHARE: f64 = 0.25;
/// Fewer can be chance.
const LEAST_SPLITS: usize = 4;
/// A run of losses that is so many times longer than the median is a fade in any case.
const FADE_TIMES: f64 = 8.0;
/// A link that is only full still delivers some probes in so many milliseconds.
const SILENT_MS: usize = 20;

/// When each probe was sent, and its lag.
#[derive(Default)]
pub struct Samples {
    /// By number. A lost one is `MISSING`.
    steady: Vec<(Micros, i32)>,
    /// Those of bursts that stand in for steady ones, by the millisecond.
    stand_ins: BTreeMap<usize, (Micros, i32)>,
}

const MISSING: (Micros, i32) = (Micros::MAX, 0);

/// The delay in each millisecond, in milliseconds. It is NaN for a loss.
pub struct Trace(Vec<f32>);

impl Samples {
    /// An arrival that cannot have been sent by `now` is ignored.
    pub fn note(&mut self, now: Micros, Arrival { number, sent, lag, .. }: Arrival) {
        let is_steady = number != STAND_IN;
        let place = if is_steady { number } else { sent / MILLI } as usize;
        if place > (now / MILLI + 10_000) as usize {
            return;
        }
        if is_steady {
            self.steady.resize(self.steady.len().max(place + 1), MISSING);
            self.steady[place] = (sent, lag);
        } else {
            self.stand_ins.insert(place, (sent, lag));
        }
    }

    /// The number, time and lag of each probe that was sent before `until` and has arrived.
    pub fn arrived(&self, until: Micros) -> impl Iterator<Item = (usize, Micros, i32)> {
        let all = self.steady.iter().enumerate().map(|(number, &(sent, lag))| (number, sent, lag));
        all.filter(move |&(_, sent, _)| sent < until)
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
        let goes_on = self.steady.get(next).is_some_and(|&it| it != MISSING);
        let rest = delays.last().copied().filter(|_| goes_on).unwrap_or(f32::NAN);
        delays.resize((until / PAIR_EVERY) as usize * 2, rest);
        for (&ms, &(sent, lag)) in self.stand_ins.range(..delays.len()) {
            delays[ms] = delay(sent, lag) as f32 / 1e3;
        }
        delays.drain(..delays.len().min((STEADY_FROM / MILLI) as usize));
        let mut trace = Trace(delays);
        trace.take_out_bursts();
        trace
    }
}

impl Trace {
    /// Takes out the queue and the drops of each burst. A silence is the link's own, so what that has lost or held
    /// back stays.
    fn take_out_bursts(&mut self) {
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
            }
        }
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

    pub fn losses(&self) -> Vec<Range<usize>> {
        let mut end = 0;
        let runs = self.0.chunk_by(|a, b| a.is_nan() == b.is_nan()).filter_map(|run| {
            end += run.len();
            run[0].is_nan().then_some(end - run.len()..end)
        });
        runs.collect()
    }

    /// Takes out the losses that go by datagrams and not by time. To replay those by time would make each far longer
    /// for traffic that is faster than the probes.
    pub fn take_runs(&mut self) -> Option<Runs> {
        let mut runs = self.losses();
        let longest = FADE_TIMES * quantile(runs.iter().map(|it| it.len() as f64), 0.5);
        runs.retain(|it| it.len() as f64 <= longest && it.len() < 1_000);
        let splits: usize = runs.iter().map(|it| it.start % 2 + it.end % 2).sum();
        if splits < LEAST_SPLITS || splits as f64 <= SPLIT_SHARE * 2.0 * runs.len() as f64 {
            return None;
        }
        let usual = self.delay_ms(0.5) as f32;
        for run in &runs {
            let before = run.start.checked_sub(1).map_or(usual, |it| self.0[it]);
            self.0[run.clone()].fill(before);
        }
        let lengths = || runs.iter().map(|it| it.len() as f64);
        let (lost, median) = (lengths().sum::<f64>(), quantile(lengths(), 0.5));
        Some(Runs {
            loss: lost / self.len() as f64,
            datagrams: lost / runs.len() as f64,
            are_alike: quantile(lengths(), 0.75) - quantile(lengths(), 0.25) < 0.4 * median,
        })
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
