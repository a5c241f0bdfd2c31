//! What the checker found, for one stream or for many.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::histogram::{Histogram, slot};
use crate::scenario::Scenario;
use crate::time::Nanos;

/// How many offences a verdict describes; the rest are only counted.
const EXAMPLES: usize = 8;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(thiserror::Error)]
pub enum Offence {
    /// Promise 1.
    #[error("a delivery was not what was sent under its number")]
    WrongBytes,
    /// Promise 2.
    #[error("a number was accounted for twice")]
    Duplicate,
    /// Promise 2.
    #[error("a message came after a later number, or after its own loss")]
    OutOfOrder,
    /// Promise 2.
    #[error("a message was neither delivered nor reported lost")]
    Missing,
    /// Promise 2.
    #[error("a number was reported that no message had")]
    Invented,
    /// Promise 3.
    #[error("a message was delivered late, and not reported")]
    SilentlyLate,
    /// Promise 3.
    #[error("a delivery's valid_until lay beyond its deadline")]
    FalseValidUntil,
    /// Promise 6.
    #[error("something came from an epoch that was over, or had not been announced")]
    MixedEpochs,
    /// Promise 6.
    #[error("an epoch's end went unreported, or was reported at the wrong number")]
    FalseEpochEnd,
    /// Promise 7.
    #[error("an end accepted a lower generation than it had already had")]
    LowerGeneration,
    /// Promise 7.
    #[error("a rival of no higher generation ended the epoch of a peer that could be heard")]
    NeedlessHandover,
    /// Promise 2.
    #[error("a loss was not reported within 100 ms of its deadline, though a path worked")]
    LossOverdue,
    /// Promise 2.
    #[error("a blackout was not reported as such")]
    BlackoutUnreported,
}

impl Offence {
    /// Those that are no breach of safety, with their names in a report.
    pub(crate) const LAPSES: [(Self, &str); 3] = [
        (Self::NeedlessHandover, "needless_handover"),
        (Self::LossOverdue, "loss_overdue"),
        (Self::BlackoutUnreported, "blackout_unreported"),
    ];

    /// Whether it breaches a safety promise, which holds however slow the machine. The others are
    /// lapses: they fail a run too, but a starved process cannot help them.
    pub fn is_breach(self) -> bool {
        Self::LAPSES.iter().all(|&(lapse, _)| lapse != self)
    }
}

/// One offence, with enough to find it again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Example {
    /// When the checker saw it.
    pub at: Nanos,
    /// In which stream.
    pub stream: usize,
    /// What it was.
    pub offence: Offence,
    /// The numbers and times involved.
    pub detail: String,
}

/// The findings on one stream, or the sum of those on many. Merging in any order gives the same sum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// When a command to take the crane was last given again, because a fault had made it fail.
    pub take_repeated_at: Option<Nanos>,
    /// Messages sent.
    pub sent: u64,
    /// Their bytes.
    pub bytes: u64,
    /// The bytes that streams with `adapts` sent from `from_s` on.
    pub adapted_bytes: u64,
    /// Those that are left out of the shares, for being sent before `from_s`, or around a kill or
    /// pause of an end.
    pub left_out: u64,
    /// Those, of the rest, that were not delivered within the deadline.
    pub missed: u64,
    /// Numbers reported lost.
    pub lost: u64,
    /// Sends that failed visibly.
    pub refused: u64,
    /// Messages handed over late and reported as such.
    pub late_reported: u64,
    /// Messages delivered in time, but reported as late. They count as missed.
    pub needlessly_late: u64,
    /// Epochs announced to the receiving application.
    pub epochs: u64,
    /// The greatest share missed by one stream, and which.
    pub worst_stream: (f64, usize),
    /// The streams that missed at most one message in a hundred.
    pub whole_streams: u64,
    /// From send to delivery.
    pub delays: Histogram<8>,
    /// The longest that an application waited for a delivery while a message was on its way.
    pub longest_gap: Nanos,
    /// The longest from an end's restart or wake-up to the next delivery.
    pub resume: Nanos,
    /// The streams that delivered nothing after the last kill or pause of an end.
    #[serde(default)]
    pub unresumed: u64,
    /// Those of them that had the time to, with both ends running and messages being sent.
    #[serde(default)]
    pub overdue: u64,
    /// The longest from the first send after the last fault to a delivery of it or a later one.
    pub heal: Nanos,
    /// The longest time in which nothing was delivered although both ends and some path worked.
    pub stall: Nanos,
    /// How often each promise was broken.
    pub offences: BTreeMap<Offence, u64>,
    /// The first few.
    pub examples: Vec<Example>,
    /// The messages by when they were sent.
    pub timeline: Vec<Slot>,
    /// The findings on the streams of each of [`Scenario::also_tables`]. The fields above count
    /// only main streams.
    pub also: Vec<Verdict>,
}

/// The messages sent in one slot of the timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// How many.
    pub sent: u64,
    /// Those not delivered within the deadline, whether left out of the shares or not.
    pub missed: u64,
    /// Those that are left out of the shares.
    pub left_out: u64,
    /// Those that are both.
    pub missed_left_out: u64,
    /// From send to delivery.
    pub delays: Histogram<4>,
}

impl Verdict {
    /// Adds the findings on other streams.
    pub fn merge(&mut self, other: &Self) {
        self.sent += other.sent;
        self.bytes += other.bytes;
        self.adapted_bytes += other.adapted_bytes;
        self.left_out += other.left_out;
        self.missed += other.missed;
        self.lost += other.lost;
        self.refused += other.refused;
        self.late_reported += other.late_reported;
        self.needlessly_late += other.needlessly_late;
        self.epochs += other.epochs;
        self.whole_streams += other.whole_streams;
        if other.worst_stream > self.worst_stream {
            self.worst_stream = other.worst_stream;
        }
        self.delays.merge(&other.delays);
        self.longest_gap = self.longest_gap.max(other.longest_gap);
        self.resume = self.resume.max(other.resume);
        self.unresumed += other.unresumed;
        self.overdue += other.overdue;
        self.heal = self.heal.max(other.heal);
        self.stall = self.stall.max(other.stall);
        self.take_repeated_at = self.take_repeated_at.max(other.take_repeated_at);
        for (&offence, count) in &other.offences {
            *self.offences.entry(offence).or_default() += count;
        }
        self.examples.extend_from_slice(&other.examples);
        self.examples.sort();
        self.examples.truncate(EXAMPLES);
        for (index, theirs) in other.timeline.iter().enumerate() {
            let ours = slot(&mut self.timeline, index);
            ours.sent += theirs.sent;
            ours.missed += theirs.missed;
            ours.left_out += theirs.left_out;
            ours.missed_left_out += theirs.missed_left_out;
            ours.delays.merge(&theirs.delays);
        }
        for (index, theirs) in other.also.iter().enumerate() {
            slot(&mut self.also, index).merge(theirs);
        }
    }

    /// The findings on the main streams, and then those on the `also` streams.
    pub fn parts(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.also)
    }

    /// The share of the messages that count that was not delivered within the deadline.
    pub fn missed_share(&self) -> f64 {
        self.missed as f64 / (self.sent - self.left_out).max(1) as f64
    }

    /// How many messages were sent and missed in the slots that begin at or after `from`. None is
    /// left out.
    pub fn since(&self, scenario: &Scenario, from: Nanos) -> (u64, u64) {
        let slots = self.timeline.iter().skip(from.div_ceil(scenario.slot()) as usize);
        slots.fold((0, 0), |(sent, missed), slot| (sent + slot.sent, missed + slot.missed))
    }

    /// The share of those that was delivered within the deadline.
    pub fn on_time_since(&self, scenario: &Scenario, from: Nanos) -> f64 {
        let (sent, missed) = self.since(scenario, from);
        1.0 - missed as f64 / sent.max(1) as f64
    }

    /// How often a safety promise was broken, on `also` streams too.
    pub fn breaches(&self) -> u64 {
        let offences = self.parts().flat_map(|part| &part.offences);
        offences.filter(|(offence, _)| offence.is_breach()).map(|(_, n)| n).sum()
    }

    /// Counts `times` offences, and keeps the description of the first of each kind.
    pub(super) fn add_offence(&mut self, example: Example, times: u64) {
        let count = self.offences.entry(example.offence).or_default();
        if *count == 0 && self.examples.len() < EXAMPLES {
            self.examples.push(example);
        }
        *count = count.saturating_add(times);
    }
}
