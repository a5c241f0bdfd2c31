//! Decides whether a run that has healed misses more messages than it would have without its faults.
//!
//! One pair of runs cannot say: misses come in bursts, of no known distribution. So this is a sign
//! test, which assumes none. Each further pair is the same up to the end of the last fault, which
//! keeps any bad state that the faults left, and has fresh losses from then on. The run fails only
//! if it is clearly worse in every pair. If the faults left no harm, that has a chance of at most
//! one half in each pair, so most runs are cleared by the first or second.

use crate::checker::Verdict;
use crate::scenario::{Action, CutDirection, Fault, Hop, Reseed, Scenario};

/// The number of pairs. A false alarm has a chance of at most 2^-24, which is 6 in 100 million.
const PAIRS: u64 = 24;

/// Returns the mean misses after healing with the faults and without, if the first are too many.
/// `verdict` is that of `scenario`, and `play` gives that of any other.
pub(crate) fn excess_misses(
    scenario: &Scenario,
    verdict: &Verdict,
    play: impl Fn(&Scenario) -> Verdict,
) -> Option<[f64; 2]> {
    let healed = scenario.healed_at();
    // A hand-over whose command had to be given again may come after the last fault.
    let later = verdict.take_repeated_at.map_or(0, |at| at.saturating_sub(healed));
    let missed = |verdict: &Verdict| {
        // A bulk stream misses so much that it would hide the others.
        let also =
            scenario.also_tables().zip(&verdict.also).filter(|(it, _)| it.expect.heal_ms.is_some());
        let also = also
            .map(|(also, part)| part.since(scenario, scenario.also_recovered_at(also) + later).1);
        verdict.since(scenario, scenario.recovered_at() + later).1 + also.sum::<u64>()
    };
    let (mut faulty, mut control) = (scenario.clone(), without_faults(scenario));
    let mut sums = [0; 2];
    for pair in 0..PAIRS {
        let reseed = (pair > 0).then_some(Reseed { at: healed, number: pair });
        (faulty.reseed, control.reseed) = (reseed, reseed);
        let with = if pair == 0 { missed(verdict) } else { missed(&play(&faulty)) };
        if !is_clearly_more(with, 0) {
            return None;
        }
        let without = missed(&play(&control));
        if !is_clearly_more(with, without) {
            return None;
        }
        sums = [sums[0] + with, sums[1] + without];
    }
    Some(sums.map(|sum| sum as f64 / PAIRS as f64))
}

/// A restart shifts the phases of timers. On links without loss that changes a few misses, and in
/// the same way in every pair, so the sign test alone would not clear it.
fn is_clearly_more(with: u64, without: u64) -> bool {
    with > without + without / 4 + 2
}

/// The scenario without its faults, but with what they change for good.
fn without_faults(scenario: &Scenario) -> Scenario {
    let mut control = Scenario { faults: Vec::new(), ..scenario.clone() };
    let from_the_start = |action, for_s| Fault { action, at_s: 0.0, for_s, every_s: None };
    for fault in &scenario.faults {
        match &fault.action {
            // The transport is told the least delay that a path ever has, so that must stay.
            Action::Degrade { .. } => {
                control.faults.push(from_the_start(fault.action.clone(), Some(INSTANT_S)));
            }
            // A step disproves a claim of synchronised clocks, which is then never used again.
            Action::StepClock { .. } => control.sender_clock.claimed_error_ms = None,
            // The recoded packets of a relay that has lied are ignored for a long time.
            Action::Lie { .. } => control.transport.recode = Some(false),
            // A rival that keeps the stream has only its own paths.
            Action::Rival { end, generation: 1.., cut, .. } if fault.for_s.is_none() => {
                let closed = scenario.paths.iter().filter(|path| !path.is_open_to_rival(*end, cut));
                control.faults.extend(closed.map(|path| {
                    let (path, direction) = (path.name.clone(), CutDirection::Both);
                    from_the_start(Action::Cut { path, hop: Hop::Far, direction }, None)
                }));
            }
            _ => {}
        }
    }
    control
}

/// One nanosecond, in which no datagram is sent.
const INSTANT_S: f64 = 1e-9;
