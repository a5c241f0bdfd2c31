//! Decides whether the other streams of a connection cost a stream a share that it keeps alone.
//!
//! Only the messages that no fault can have touched count. A second judgement adds those around a cut that
//! leaves a fit path. The scenario is played in pairs, with the other streams and without them,
//! and each pair has fresh losses. Misses come in bursts, so as in
//! [`recovery`](crate::recovery) the pairs are compared by a sign test. But this one must also find
//! harm that shows in only some pairs. So it is sequential, and a tie counts for neither side.

use std::cmp::Ordering;

use crate::checker::Verdict;
use crate::scenario::{Action, Fault, HopKeys, Priority, Reseed, Room, Scenario, TrafficKeys};
use crate::time::{self, Nanos, SECOND};

/// How long a stream may be worse than usual after a fault and its queue, besides two deadlines.
const AFTERMATH: Nanos = SECOND;
/// The most pairs that are played.
const MOST_PAIRS: u64 = 200;
/// The test is a likelihood ratio. If the other streams do harm, it expects this share of the
/// unequal pairs to be worse with them. If they do none, at most a half are.
const WORSE_SHARE: f64 = 0.9;
/// The ratio at which the run fails, which takes at least 24 pairs. By Ville's inequality, a false
/// alarm has a chance of at most its inverse.
const PROOF: f64 = 1e6;

/// If the streams of the `also` table at `table` miss their `as_if_alone` share only because of the
/// other streams, returns their shares on time with those and without.
/// `verdict` is that of `scenario`, and `play` gives that of any other.
pub(crate) fn harm_by_others(
    scenario: &Scenario,
    table: usize,
    verdict: &Verdict,
    play: impl Fn(&Scenario) -> Verdict,
) -> Option<[f64; 2]> {
    // A stream that misses its share at a cut even alone must still keep it at other times.
    let judge = |counts_cuts| harm_in(scenario, table, counts_cuts, verdict, &play);
    let has_cut = scenario.faults.iter().any(|it| matches!(it.action, Action::Cut { .. }));
    judge(false).or_else(|| (has_cut && has_a_spared_path(scenario, table)).then(|| judge(true))?)
}

/// The same for the messages outside faults. With `counts_cuts`, a cut is no fault.
fn harm_in(
    scenario: &Scenario,
    table: usize,
    counts_cuts: bool,
    verdict: &Verdict,
    play: impl Fn(&Scenario) -> Verdict,
) -> Option<[f64; 2]> {
    let also = scenario.also_tables().nth(table)?;
    let least = also.expect.as_if_alone?;
    let deadline = time::millis(also.deadline_ms.unwrap_or(scenario.deadline_ms));
    let count =
        |verdict: &Verdict| Count::outside_faults(scenario, deadline, verdict, table, counts_cuts);
    let (mut shared, mut alone) = (scenario.clone(), alone(scenario, table));
    let ([mut with_sum, mut without_sum], mut ratio) = ([Count::default(); 2], 1.0);
    for pair in 0..MOST_PAIRS {
        let reseed = (pair > 0).then_some(Reseed { at: 0, number: pair });
        (shared.reseed, alone.reseed) = (reseed, reseed);
        let with = if pair == 0 { count(verdict) } else { count(&play(&shared)) };
        with_sum.add(with);
        if with_sum.on_time() >= least {
            return None;
        }
        let without = count(&play(&alone));
        without_sum.add(without);
        if without_sum.on_time() < least {
            return None;
        }
        ratio *= match with.missed.cmp(&without.missed) {
            Ordering::Greater => 2.0 * WORSE_SHARE,
            Ordering::Equal => 1.0,
            Ordering::Less => 2.0 * (1.0 - WORSE_SHARE),
        };
        if ratio >= PROOF {
            return Some([with_sum.on_time(), without_sum.on_time()]);
        }
    }
    None
}

/// Some messages, and how many of them were missed.
#[derive(Clone, Copy, Default)]
struct Count {
    sent: u64,
    missed: u64,
}

impl Count {
    /// The messages of one `also` table, in the slots of the timeline that no fault touched.
    fn outside_faults(
        scenario: &Scenario,
        deadline: Nanos,
        all: &Verdict,
        table: usize,
        counts_cuts: bool,
    ) -> Self {
        let timeline = all.also.get(table).map_or(&[][..], |verdict| &verdict.timeline);
        let excuses = |it: &&Fault| !(counts_cuts && matches!(it.action, Action::Cut { .. }));
        let mut sum = Self::default();
        for (start, slot) in (0..).map(|n| n * scenario.slot()).zip(timeline) {
            let touched = scenario.faults.iter().filter(excuses).any(|fault| {
                let repeated = all.take_repeated_at.filter(|_| fault.action.is_take());
                let lasts = repeated.map_or(0, |at| at - time::seconds(fault.at_s));
                let aftermath = lasts + scenario.drain_time(fault) + AFTERMATH + 2 * deadline;
                let times = start.saturating_sub(aftermath)..start + scenario.slot() + deadline;
                scenario
                    .active_times(fault)
                    .last_before(times.end)
                    .is_some_and(|active| active.end > times.start)
            });
            if !touched {
                sum.add(Self { sent: slot.sent, missed: slot.missed });
            }
        }
        sum
    }

    fn add(&mut self, other: Self) {
        self.sent += other.sent;
        self.missed += other.missed;
    }

    fn on_time(self) -> f64 {
        1.0 - self.missed as f64 / self.sent.max(1) as f64
    }
}

/// Whether the streams of `table` have a path with no fault that can carry them, and loses no more than the port's.
fn has_a_spared_path(scenario: &Scenario, table: usize) -> bool {
    let streams = (0..scenario.stream_count()).flat_map(|main| scenario.streams_of(main));
    let streams = Vec::from_iter(streams.filter(|&it| scenario.also_table_of(it) == Some(table)));
    scenario.paths.iter().enumerate().any(|(index, path)| {
        scenario.is_spared(path)
            && [path.near, path.far].iter().all(HopKeys::loses_like_the_port)
            && streams.iter().all(|&stream| scenario.is_fast_enough(stream, index, Room::ENOUGH))
    })
}

/// The scenario in which the streams of `table` are alone on their connections.
///
/// Every connection has a main stream, and a stream's traffic is drawn from its place in the list.
/// So the streams before it stay, but they are silent, have its deadline, and do not outrank it.
fn alone(scenario: &Scenario, table: usize) -> Scenario {
    let mut alone = scenario.clone();
    let mut place = table;
    for group in &mut alone.streams {
        if place >= group.also.len() {
            place -= group.also.len();
            continue;
        }
        group.also.truncate(place + 1);
        alone.deadline_ms = group.also[place].deadline_ms.unwrap_or(scenario.deadline_ms);
        group.traffic = TrafficKeys::SILENT;
        for also in &mut group.also[..place] {
            (also.traffic, also.deadline_ms, also.priority) =
                (TrafficKeys::SILENT, None, Priority::Low);
        }
        break;
    }
    alone
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checker::Slot;

    /// One of two paths is cut for the second half. Each pair is the misses before the cut and in it.
    fn is_harmed(rate_mbit: u32, shared: [u64; 2], alone: [u64; 2]) -> bool {
        let hops = "near = { delay_ms = 1 }, far = { delay_ms = 5 }";
        let traffic = "traffic = 'steady', pps = 2000, bytes = 1200";
        let text = format!(
            "about = 'A test.'\nseed = 1\nseconds = 10\ndeadline_ms = 60
            streams = [{{ count = 1, {traffic}, also = [{{ name = 'x', {traffic} }}] }}]
            paths = [{{ name = 'a', rate_mbit = 99, {hops} }}, {{ name = 'b', rate_mbit = {rate_mbit}, {hops} }}]
            faults = [{{ do = 'cut', path = 'a', at_s = 5 }}]"
        );
        let mut scenario: Scenario = text.parse().unwrap();
        scenario.streams[0].also[0].expect.as_if_alone = Some(0.999);
        let play = |played: &Scenario| {
            let misses = if played.streams == scenario.streams { shared } else { alone };
            let [before, during] = misses.map(|missed| Slot { sent: 9, missed, ..Slot::default() });
            let mut timeline = vec![before];
            timeline.resize_with((7 * SECOND / scenario.slot()) as usize, Slot::default);
            timeline.push(during);
            Verdict { also: vec![Verdict { timeline, ..Verdict::default() }], ..Verdict::default() }
        };
        harm_by_others(&scenario, 0, &play(&scenario), play).is_some()
    }

    #[test]
    fn misses_at_a_cut_count_if_a_fit_path_is_left() {
        assert_eq!([99, 10].map(|mbit| is_harmed(mbit, [0, 1], [0, 0])), [true, false]);
    }

    #[test]
    fn misses_at_a_cut_hide_no_harm_at_other_times() {
        assert!(is_harmed(99, [1, 1], [0, 1]));
    }
}
