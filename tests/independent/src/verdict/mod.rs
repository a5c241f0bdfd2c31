//! Holds a record against the promises.
//!
//! A *breach* is of safety or progress, and no machine is slow enough to excuse one. A *figure* is a rate or a
//! time, which means something only on a quiet machine.

mod bare;
mod epochs;
mod figures;
mod stream;

use std::collections::BTreeMap;
use std::fmt;

use crate::record::{Act, MS, Record};
use figures::Figures;

/// What can be breached.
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
    /// A second sender is refused unless its generation is higher.
    Generations,
    /// Every stream resumes after every fault, and no process fails.
    Progress,
    /// No datagram is readable or over the MTU, and no alarm is false.
    Wire,
}

/// The outcome of [`check`]. It prints as a line for each promise.
#[derive(Default)]
pub struct Verdict {
    /// How often each promise was breached, and the first few times.
    breaches: BTreeMap<Promise, (u64, Vec<String>)>,
    /// How often each promise was put to the test.
    trials: BTreeMap<Promise, u64>,
    figures: Figures,
}

/// Checks every promise.
pub fn check(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    for id in 0..record.cranes.len() {
        stream::check(record, id, &mut verdict);
    }
    for life in &record.lives {
        verdict.demand(Promise::Progress, life.crash.is_none(), || {
            format!("{:?}: {:?}", life.node, life.crash)
        });
        // The claims of least delay are true, the clock is shared and the relays are honest.
        let alarm =
            life.lines.iter().find(|line| line.event == "alarm" && line.alarm != "receiver_taken");
        verdict.demand(Promise::Wire, alarm.is_none(), || {
            alarm.map_or(String::new(), |line| {
                format!("{:?}: {} {}", life.node, line.alarm, when(record, line.time_ns))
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

/// The last act to have begun by `time`.
fn act_at(record: &Record, time: u64) -> &Act {
    &record.acts[record.acts.partition_point(|act| act.from <= time).saturating_sub(1)]
}

fn when(record: &Record, time: u64) -> String {
    let act = act_at(record, time);
    format!("at {time}, {} ms into \"{}\"", time.saturating_sub(act.from) / MS, act.name)
}

impl Verdict {
    fn demand(&mut self, promise: Promise, is_kept: bool, evidence: impl FnOnce() -> String) {
        *self.trials.entry(promise).or_default() += 1;
        if !is_kept {
            let (count, examples) = self.breaches.entry(promise).or_default();
            *count += 1;
            if examples.len() < 5 {
                examples.push(evidence());
            }
        }
    }

    /// The promises that were breached.
    pub fn broken(&self) -> Vec<Promise> {
        self.breaches.keys().copied().collect()
    }

    /// Whether every rate and time limit was met, and the record is whole.
    pub fn is_within_limits(&self) -> bool {
        self.figures.lines().iter().all(|(is_met, _)| *is_met)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.figures.write_acts(f)?;
        for (promise, (_, examples)) in &self.breaches {
            examples.iter().try_for_each(|example| writeln!(f, "{promise:?}: {example}"))?;
        }
        for (promise, trials) in &self.trials {
            let count = self.breaches.get(promise).map_or(0, |(count, _)| *count);
            let outcome = if count == 0 { "kept  " } else { "BROKEN" };
            writeln!(f, "{outcome} {promise:?}: {count} breaches in {trials} checks")?;
        }
        let lines = self.figures.lines();
        lines.iter().try_for_each(|(is_met, line)| {
            writeln!(f, "{} {line}", if *is_met { "met   " } else { "MISSED" })
        })
    }
}
