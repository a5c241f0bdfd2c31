//! The shares on time that a case demands.

use std::fmt::Write;

use super::outages::{self, merge};
use super::{Fate, Finding, Judge, Verdict};
use crate::limits::*;
use crate::plan::{Demand, Node};
use crate::record::{EPOCH_ENDED, Send, Span};
use crate::sys::MS;

#[derive(Clone, Copy, Default)]
struct Count {
    sent: u64,
    missed: u64,
    /// Of the missed, those that were sent near a stall of the checker or the machine.
    near_stall: u64,
}

impl Count {
    fn add(self, other: Self) -> Self {
        Self {
            sent: self.sent + other.sent,
            missed: self.missed + other.missed,
            near_stall: self.near_stall + other.near_stall,
        }
    }

    fn share(self) -> f64 {
        self.missed as f64 / self.sent.max(1) as f64
    }
}

impl Judge<'_> {
    /// For each crane that has a stream, what it sent and missed in some windows.
    fn counts(&self, name: &str, windows: &[Span], settle: Option<u64>) -> Vec<(usize, Count)> {
        let mut counts: Vec<(usize, Count)> = Vec::new();
        for (source, fates) in self
            .record
            .sources
            .iter()
            .zip(&self.fates)
            .filter(|(source, _)| self.stream(source.stream).name == name)
        {
            let deadline = self.stream(source.stream).deadline_ms * MS;
            let planned = self.outages[source.crane].planned.iter();
            let left_out = merge(
                planned
                    .filter_map(|outage| Some((outage.from - deadline, outage.until + settle?)))
                    .collect(),
            );
            let stalls = merge(
                self.stalls
                    .iter()
                    .map(|stall| (stall.0 - deadline, stall.1 + AFTER_STALL))
                    .collect(),
            );
            let mut count = Count::default();
            for window in windows {
                let place = |time| source.sends.partition_point(|send| send.after < time);
                let within = place(window.0)..place(window.1);
                for (&Send { after: at, .. }, fate) in
                    source.sends[within.clone()].iter().zip(&fates[within])
                {
                    if !outages::holds(&left_out, at) && self.in_charge(source.node, at) {
                        let missed = !matches!(fate, Fate::OnTime(_));
                        let near_stall = missed && outages::holds(&stalls, at);
                        count = count.add(Count {
                            sent: 1,
                            missed: missed.into(),
                            near_stall: near_stall.into(),
                        });
                    }
                }
            }
            match counts.last_mut() {
                Some(last) if last.0 == source.crane => last.1 = last.1.add(count),
                _ => counts.push((source.crane, count)),
            }
        }
        counts
    }

    fn sum(&self, name: &str, window: Span) -> Count {
        self.counts(name, &[window], None)
            .iter()
            .fold(Count::default(), |sum, (_, count)| sum.add(*count))
    }

    fn verdict(&self, kept: bool, kept_away_from_stalls: bool) -> Verdict {
        match () {
            _ if kept => Verdict::Held,
            _ if kept_away_from_stalls || self.starved => Verdict::Spoiled,
            _ => Verdict::Broken,
        }
    }

    fn on_time(&mut self, promise: u32, name: &str, windows: &[Span], settle: u64) {
        let counts = self.counts(name, windows, Some(settle));
        let all = counts.iter().fold(Count::default(), |sum, (_, count)| sum.add(*count));
        let Some(&(crane, worst)) =
            counts.iter().max_by(|a, b| a.1.share().total_cmp(&b.1.share()))
        else {
            return;
        };
        let judged: Vec<Count> = counts
            .iter()
            .map(|(_, count)| *count)
            .filter(|count| count.sent >= ENOUGH)
            .chain([all])
            .collect();
        let kept = judged.iter().all(|count| count.missed * ONE_IN <= count.sent);
        let kept_away =
            judged.iter().all(|count| (count.missed - count.near_stall) * ONE_IN <= count.sent);
        let under = counts.iter().filter(|(_, count)| count.missed * ONE_IN > count.sent).count();
        let mut text =
            format!("{name}: {} of {} missed ({:.4}%)", all.missed, all.sent, 100.0 * all.share());
        if all.missed > 0 {
            write!(
                text,
                "; crane {crane} missed {} of {} ({:.3}%)",
                worst.missed,
                worst.sent,
                100.0 * worst.share()
            )
            .unwrap();
            write!(text, "; {under} of {} streams under 99.9%", counts.len()).unwrap();
        }
        if all.near_stall > 0 {
            write!(text, "; {} misses near stalls of the checker", all.near_stall).unwrap();
        }
        let verdict = if all.sent == 0 { Verdict::Untested } else { self.verdict(kept, kept_away) };
        self.findings.push(Finding {
            promise,
            is_timed: true,
            verdict,
            bad: if kept { 0 } else { all.missed },
            text,
        });
    }

    fn overload_alarms(&self) -> Vec<u64> {
        let lines = self
            .record
            .lives
            .iter()
            .filter(|life| life.node == Node::Centre(0))
            .flat_map(|life| &life.lines);
        lines
            .filter(|line| line.text("alarm") == "overloaded")
            .map(|line| line.number("time_ns"))
            .collect()
    }

    fn overload(&mut self, from: u64, until: u64) {
        let second = |ms: u64| (self.at(ms), self.at(ms + 1000));
        let Some(first) = (from..until)
            .step_by(1000)
            .find(|ms| self.sum("video", second(*ms)).share() > OVERLOADED)
        else {
            let text = "the centre carried the whole load".into();
            return self.findings.push(Finding {
                promise: 31,
                is_timed: true,
                verdict: Verdict::Untested,
                bad: 0,
                text,
            });
        };
        let whole = |ms| {
            self.counts("video", &[second(ms)], None)
                .iter()
                .filter(|(_, count)| count.share() <= WHOLE)
                .count()
        };
        let wholes: Vec<_> = (from + OVERLOAD_SETTLE_MS..until).step_by(1000).map(whole).collect();
        let bad = wholes.iter().filter(|whole| **whole == 0).count() as u64;
        let all = self.sum("video", (self.at(from + OVERLOAD_SETTLE_MS), self.at(until)));
        let text = format!(
            "video: {:.1}% missed; whole streams in each second: {wholes:?}",
            100.0 * all.share()
        );
        self.findings.push(Finding {
            promise: 32,
            is_timed: true,
            verdict: self.verdict(bad == 0, false),
            bad,
            text,
        });
        let alarm = self.overload_alarms().first().copied().unwrap_or(self.record.shutdown);
        let example = |judge: &Self| {
            format!("misses from {first} ms, and the alarm at {}", judge.seconds(alarm))
        };
        self.check_time(
            31,
            "overloads had no alarm within 1 s of their first second",
            (self.at(first), alarm),
            1000 * MS + ALARM,
            example,
        );
    }

    pub(super) fn demand(&mut self, demand: &Demand) {
        match *demand {
            Demand::OnTime { promise, ref streams, ref windows, settle_ms } => {
                let windows = merge(
                    windows.iter().map(|window| (self.at(window.0), self.at(window.1))).collect(),
                );
                streams
                    .iter()
                    .for_each(|name| self.on_time(promise, name, &windows, settle_ms * MS));
            }
            Demand::NoWorse { promise, stream, than, window } => {
                let slots =
                    (window.0..window.1).step_by(100).map(|ms| (self.at(ms), self.at(ms + 100)));
                let noise = slots
                    .map(|slot| {
                        (self.sum(stream, slot).missed as f64 - self.sum(than, slot).missed as f64)
                            .powi(2)
                    })
                    .sum::<f64>()
                    .sqrt();
                let [a, b] = [stream, than]
                    .map(|name| self.sum(name, (self.at(window.0), self.at(window.1))));
                let limit = NO_WORSE * b.missed as f64 + 3.0 * noise;
                let verdict = self
                    .verdict(a.missed as f64 <= limit, (a.missed - a.near_stall) as f64 <= limit);
                let [a_text, b_text] = [a, b].map(|count| {
                    format!("{} of {} ({:.3}%)", count.missed, count.sent, 100.0 * count.share())
                });
                let text = format!(
                    "{stream} missed {a_text}, and {than} {b_text}; the limit is {limit:.0}"
                );
                self.findings.push(Finding {
                    promise,
                    is_timed: true,
                    verdict,
                    bad: u64::from(verdict != Verdict::Held),
                    text,
                });
            }
            Demand::Overload { window } => self.overload(window.0, window.1),
            Demand::NoOverloadAlarm { promise } => {
                let alarms = self.overload_alarms();
                let first = alarms
                    .first()
                    .map_or(String::new(), |at| format!(", from {}", self.seconds(*at)));
                let text = format!("{} lines of the alarm `overloaded`{first}", alarms.len());
                self.findings.push(Finding {
                    promise,
                    is_timed: true,
                    verdict: self.verdict(alarms.is_empty(), false),
                    bad: alarms.len() as u64,
                    text,
                });
            }
            Demand::EpochsGoOn { promise } => {
                for sink in &self.record.sinks {
                    let end = sink
                        .frames
                        .iter()
                        .find(|frame| frame.kind == EPOCH_ENDED && frame.at < self.record.shutdown);
                    self.check(promise, "streams' epochs ended", end.is_none(), |judge| {
                        judge.place(sink.stream, sink.crane, end.unwrap().at)
                    });
                }
            }
        }
    }

    /// For whoever looks for a cause: the misses in each second, each run of misses, and what the hops did.
    pub fn details(&self) -> String {
        let mut text = String::from("Missed in each second:\n");
        for stream in &self.case.streams {
            let second = |ms| self.sum(stream.name, (self.at(ms), self.at(ms + 1000))).missed;
            writeln!(
                text,
                "  {}: {:?}",
                stream.name,
                (0..self.case.ms).step_by(1000).map(second).collect::<Vec<_>>()
            )
            .unwrap();
        }
        writeln!(
            text,
            "The centre's share of a core in each second: {:.2?}",
            self.record.centre_load
        )
        .unwrap();
        let stalls = self
            .stalls
            .iter()
            .map(|stall| format!("{} for {} ms", self.seconds(stall.0), (stall.1 - stall.0) / MS));
        writeln!(text, "Stalls of the checker: {:?}\nHops:", stalls.collect::<Vec<_>>()).unwrap();
        for lane in &self.record.wire.lanes {
            let (path, mbit) =
                (self.case.paths[lane.path].name, lane.bytes as f64 * 8e-3 / self.case.ms as f64);
            let (datagrams, lost, dropped) = (lane.datagrams, lane.lost, lane.queue_drops);
            writeln!(
                text,
                "  crane {} {path} {:?}: {mbit:.1} Mbit/s, {datagrams} datagrams, {lost} lost, {dropped} dropped by the queue",
                lane.crane, lane.way
            )
            .unwrap();
        }
        text += "Losses that were reported over 100 ms after their deadline, excused or not:\n";
        for (source, fates) in self.record.sources.iter().zip(&self.fates) {
            let deadline = self.stream(source.stream).deadline_ms * MS;
            let wait = |(send, fate): (&Send, &Fate)| {
                if let Fate::Lost(at) = fate {
                    Some((at.saturating_sub(send.after + deadline), send.after))
                } else {
                    None
                }
            };
            let late: Vec<_> = source
                .sends
                .iter()
                .zip(fates)
                .filter_map(wait)
                .filter(|(wait, _)| *wait > LOSS_REPORT)
                .collect();
            if let Some(&(wait, sent)) = late.iter().max() {
                writeln!(
                    text,
                    "  {}; the worst, by {} ms, was {}",
                    late.len(),
                    wait / MS,
                    self.place(source.stream, source.crane, sent)
                )
                .unwrap();
            }
        }
        text += "Runs of misses:\n";
        for (source, fates) in self.record.sources.iter().zip(&self.fates) {
            let mut index = 0;
            for run in fates.chunk_by(|a, b| std::mem::discriminant(a) == std::mem::discriminant(b))
            {
                let (first, last) =
                    (source.sends[index].after, source.sends[index + run.len() - 1].after);
                index += run.len();
                let what = match run[0] {
                    Fate::OnTime(_) => continue,
                    Fate::Unknown => "with no number".into(),
                    Fate::Late(at) => format!("late, from {}", self.seconds(at)),
                    Fate::Lost(at) => format!("lost, reported from {}", self.seconds(at)),
                };
                writeln!(
                    text,
                    "  {} to {}: {} {what}",
                    self.place(source.stream, source.crane, first),
                    self.seconds(last),
                    run.len()
                )
                .unwrap();
            }
        }
        text
    }
}
