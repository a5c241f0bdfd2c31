//! Holds a record against the promises.
//!
//! A *violation* is of safety or progress, and no machine is slow enough to excuse one. A *figure* is a rate or a
//! time, which means something only on a quiet machine.

mod bare;
mod epochs;
mod figures;
mod stream;

use std::collections::BTreeMap;
use std::fmt;

use crate::record::{MS, Phase, Record};
use figures::Figures;

/// What can be violated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A message has the bytes and length that were sent.
    Bytes,
    /// Messages and losses cover every number once, ascending.
    Numbers,
    /// No message is silently late, and `valid_until` is true.
    Deadline,
    /// A blackout is reported as such.
    Blackout,
    /// Epochs are announced to both ends, end only for a reason, and never mix.
    Epochs,
    /// A send without an epoch fails visibly.
    Refusals,
    /// A second console is refused unless its generation is higher.
    Generations,
    /// Every stream resumes after every fault, and no process fails.
    Progress,
    /// No datagram is readable or over the MTU, and no alarm is false.
    Wire,
}

/// The outcome of [`check`]. It prints as a line for each promise.
#[derive(Default)]
pub struct Verdict {
    /// How often each promise was violated, and the first few times.
    violations: BTreeMap<Promise, (u64, Vec<String>)>,
    /// How often each promise was put to the test.
    trials: BTreeMap<Promise, u64>,
    figures: Figures,
}

/// Checks every promise.
pub fn check(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    for seen in &record.streams {
        stream::check(record, seen, &mut verdict);
    }
    for instance in &record.instances {
        verdict.demand(Promise::Progress, instance.crash.is_none(), || {
            format!("{:?}: {:?}", instance.node, instance.crash)
        });
        // The claims of least delay are true, the clock is shared and the relays are honest.
        let is_false = |alarm: &str| match alarm {
            "peer_taken" => false,
            "overloaded" | "peer_overloaded" => !record.wire.was_starved(),
            _ => true,
        };
        let alarm =
            instance.lines.iter().find(|line| line.event == "alarm" && is_false(&line.alarm));
        verdict.demand(Promise::Wire, alarm.is_none(), || {
            alarm.map_or(String::new(), |line| {
                format!("{:?}: {} {}", instance.node, line.alarm, when(record, line.time_ns))
            })
        });
    }
    let wire = record.wire;
    verdict.demand(Promise::Wire, wire.oversize == 0, || {
        format!("{} datagrams over the MTU", wire.oversize)
    });
    verdict.demand(Promise::Wire, wire.readable == 0, || {
        format!("{} readable datagrams", wire.readable)
    });
    verdict.figures.wire = wire;
    verdict
}

/// The last phase to have begun by `time`.
fn act_at(record: &Record, time: u64) -> &Phase {
    &record.phases[record.phases.partition_point(|phase| phase.from <= time).saturating_sub(1)]
}

fn when(record: &Record, time: u64) -> String {
    let phase = act_at(record, time);
    format!("at {time}, {} ms into \"{}\"", time.saturating_sub(phase.from) / MS, phase.name)
}

impl Verdict {
    fn demand(&mut self, promise: Promise, is_kept: bool, evidence: impl FnOnce() -> String) {
        *self.trials.entry(promise).or_default() += 1;
        if !is_kept {
            let (count, examples) = self.violations.entry(promise).or_default();
            *count += 1;
            if examples.len() < 5 {
                examples.push(evidence());
            }
        }
    }

    /// The promises that were violated.
    pub fn broken(&self) -> Vec<Promise> {
        self.violations.keys().copied().collect()
    }

    /// Whether every rate and time limit was met, and the record is whole.
    pub fn is_within_limits(&self) -> bool {
        self.figures.lines().iter().all(|(is_met, _)| *is_met)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.figures.write_acts(f)?;
        for (promise, (_, examples)) in &self.violations {
            examples.iter().try_for_each(|example| writeln!(f, "{promise:?}: {example}"))?;
        }
        for (promise, trials) in &self.trials {
            let count = self.violations.get(promise).map_or(0, |(count, _)| *count);
            let outcome = if count == 0 { "kept  " } else { "BROKEN" };
            writeln!(f, "{outcome} {promise:?}: {count} violations in {trials} checks")?;
        }
        let lines = self.figures.lines();
        lines.iter().try_for_each(|(is_met, line)| {
            writeln!(f, "{} {line}", if *is_met { "met   " } else { "MISSED" })
        })
    }
}
