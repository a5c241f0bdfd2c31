//! The verdict on each of the five promises, in words that need no knowledge of the transport.

use std::fmt;

use super::text::Grouped;
use super::{Limit, Report};
use crate::checker::Offence::{self, *};
use crate::scenario::{Action, Expect, Fault, Hop, RESUME_MS, Scenario};
use crate::time::{self, MILLI, Nanos};

/// The share that must meet the deadline with one path cut.
const ON_TIME: f64 = 0.999;
/// That is promised only while the other paths lose no more than this.
const MOST_LOSS: f64 = 0.05;
/// How long after its end a fault may still cost messages: the time that a restart is allowed.
const AFTERMATH: Nanos = 500 * MILLI;

/// One promise, and how it fared.
#[derive(Clone, Debug)]
pub struct Promise {
    /// What was promised.
    pub words: String,
    /// Whether it was kept.
    pub status: PromiseStatus,
    /// The figures that say so.
    pub evidence: String,
}

/// Whether a promise was kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PromiseStatus {
    /// It was.
    Kept,
    /// It was not, and that fails the run.
    Broken,
    /// Nothing in the run put it to the test.
    Untested,
    /// It was not kept, but the scenario's `[expect]` asks for less.
    Waived,
}

impl PromiseStatus {
    fn of(kept: bool) -> Self {
        if kept { Self::Kept } else { Self::Broken }
    }
}

impl fmt::Display for PromiseStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["kept", "BROKEN", "untested", "waived"][*self as usize])
    }
}

impl Report {
    /// How each promise fared in this run of `scenario`.
    pub fn promises(&self, scenario: &Scenario) -> [Promise; 5] {
        let timely = format!(
            "A packet is delivered within {} ms, or its loss is reported by number.",
            scenario.deadline_ms
        );
        let (one_cut, evidence, _) = self.one_cut(scenario);
        [
            ("Packets arrive exactly as sent, in order, once.", self.intact()),
            (&timely, self.timely()),
            ("With one path cut, at least 99.9% meet the deadline.", (one_cut, evidence)),
            (
                "A relay's crash or pause costs redundancy, and never causes wrong data.",
                self.relay_down(scenario),
            ),
            (
                "After a restart the stream resumes, and old and new packets are never mixed.",
                self.restart(scenario),
            ),
        ]
        .map(|(words, (status, evidence))| Promise {
            words: words.into(),
            status,
            evidence,
        })
    }

    /// Fails the run for the two promises that can break with no offence.
    pub(super) fn check_cuts_and_restarts(&mut self, scenario: &Scenario) {
        let (status, evidence, (sent, missed)) = self.one_cut(scenario);
        // If every message that counts was sent in a cut, `on_time` is the same figure.
        let is_on_time = scenario.expect.on_time.is_some() && sent == self.sent - self.left_out;
        if status != PromiseStatus::Untested && owes_cuts(scenario) && !is_on_time {
            let on_time = 1.0 - missed as f64 / sent as f64;
            let reason = format!("with one path cut, under 99.9% met the deadline ({evidence})");
            self.demand(None, ("cut_on_time", on_time, Limit::Least(ON_TIME)), reason);
        }
        // A scenario's own limits cover the rest.
        let Expect { resume_ms, stall_ms, .. } = scenario.expect;
        if resume_ms.is_none() && (stall_ms.is_none() || self.overdue > 0) {
            let reason = format!("a stream did not resume within {RESUME_MS} ms");
            let figure = ("owed_resume_ms", self.owed_resume_ms(), Limit::Most(RESUME_MS));
            self.demand(None, figure, reason);
        }
    }

    /// The time to resume, apart from any in which no path worked or nothing was sent. Never to resume has no excuse.
    fn owed_resume_ms(&self) -> f64 {
        if self.overdue > 0 { self.resume_ms } else { self.resume_ms.min(self.stall_ms) }
    }

    fn intact(&self) -> (PromiseStatus, String) {
        let (wrong, muddled) = (self.count(&[WrongBytes]), self.count(&[Duplicate, OutOfOrder]));
        let evidence = format!(
            "{} sent; {wrong} wrong, {muddled} repeated or out of order.",
            Grouped(self.sent)
        );
        (PromiseStatus::of(wrong + muddled == 0), evidence)
    }

    fn timely(&self) -> (PromiseStatus, String) {
        let late = self.count(&[SilentlyLate, FalseValidUntil]);
        let silent = self.count(&[Missing, Invented]);
        let evidence = format!(
            "{} reported lost; {late} silently late, {silent} unaccounted for.",
            Grouped(self.lost)
        );
        (PromiseStatus::of(late + silent == 0), evidence)
    }

    /// Judges the times when one path was cut and nothing else was amiss. Also returns what was sent and missed then.
    fn one_cut(&self, scenario: &Scenario) -> (PromiseStatus, String, (u64, u64)) {
        if scenario.paths.len() == 1 {
            return (PromiseStatus::Untested, "There is only one path.".into(), (0, 0));
        }
        let (mut sent, mut missed, mut within_terms) = (0, 0, true);
        for path in &scenario.paths {
            let elsewhere = |f: &Fault| f.action.path() != Some(&path.name);
            let cuts = |f: &Fault| matches!(f.action, Action::Cut { .. }) && !elsewhere(f);
            let during = self.during(scenario, cuts, elsewhere);
            let others = scenario.paths.iter().filter(|other| other.name != path.name);
            let mut losses = others.map(|other| {
                let [near, far] = Hop::BOTH.map(|hop| other.hop(hop).loss.unwrap_or(0.0));
                super::either(near, far)
            });
            within_terms &= during.0 == 0 || losses.all(|loss| loss <= MOST_LOSS);
            (sent, missed) = (sent + during.0, missed + during.1);
        }
        if sent == 0 {
            return (
                PromiseStatus::Untested,
                "At no time was a cut path the only fault.".into(),
                (0, 0),
            );
        }
        let on_time = 1.0 - missed as f64 / sent as f64;
        let evidence = format!(
            "{:.3}% of all streams' packets did: {} of {} missed it.",
            on_time * 100.0,
            Grouped(missed),
            Grouped(sent)
        );
        let (status, remark) = match on_time >= ON_TIME {
            true => (PromiseStatus::Kept, ""),
            _ if !within_terms => {
                (PromiseStatus::Untested, " Another path was set to lose over 5%.")
            }
            _ if !owes_cuts(scenario) => (PromiseStatus::Waived, " The scenario asks for less."),
            _ => (PromiseStatus::Broken, ""),
        };
        (status, evidence + remark, (sent, missed))
    }

    fn relay_down(&self, scenario: &Scenario) -> (PromiseStatus, String) {
        let strikes =
            |f: &Fault| matches!(f.action, Action::KillRelay { .. } | Action::PauseRelay { .. });
        match self.during(scenario, strikes, |_| false) {
            (0, _) => (PromiseStatus::Untested, "No relay was killed or paused.".into()),
            (sent, missed) => (
                PromiseStatus::of(self.count(&[WrongBytes]) == 0),
                format!(
                    "While one was down, {} of {} missed the deadline.",
                    Grouped(missed),
                    Grouped(sent)
                ),
            ),
        }
    }

    fn restart(&self, scenario: &Scenario) -> (PromiseStatus, String) {
        let (mixed, resume) = (self.count(&[MixedEpochs, FalseEpochEnd]), self.resume_ms);
        let kills =
            |f: &Fault| matches!(f.action, Action::KillSender { .. } | Action::KillReceiver { .. });
        let in_time = match scenario.expect.resume_ms {
            Some(most) => resume <= most,
            None if self.overdue > 0 => false,
            None => self.owed_resume_ms() <= scenario.expect.stall_ms.unwrap_or(RESUME_MS),
        };
        let is_kept = mixed == 0 && in_time;
        if self.unresumed > 0 {
            let status = if is_kept { PromiseStatus::Untested } else { PromiseStatus::Broken };
            let Self { unresumed, streams, .. } = self;
            return (status, format!("{unresumed} of {streams} streams never did; {mixed} mixed."));
        }
        if is_kept && self.during(scenario, kills, |_| false).0 == 0 {
            return (PromiseStatus::Untested, "Neither end was restarted.".into());
        }
        (PromiseStatus::of(is_kept), format!("It resumed in {resume:.0} ms; {mixed} mixed."))
    }

    fn count(&self, offences: &[Offence]) -> u64 {
        offences.iter().filter_map(|offence| self.offences.get(offence)).sum()
    }

    /// The messages sent, and those missed, in the slots that a `wanted` fault touches and that no
    /// `spoiling` one can have affected.
    fn during(
        &self,
        scenario: &Scenario,
        wanted: impl Fn(&Fault) -> bool,
        spoiling: impl Fn(&Fault) -> bool,
    ) -> (u64, u64) {
        let moments = self.timeline.iter().filter(|moment| {
            let start = time::seconds(moment.at_s);
            let end = start + scenario.slot();
            let wider = start.saturating_sub(AFTERMATH)..end + scenario.deadline();
            let faults =
                || scenario.faults.iter().map(|fault| (fault, scenario.active_times(fault)));
            start >= scenario.measured_from()
                && faults()
                    .any(|(fault, active_times)| wanted(fault) && active_times.overlaps(start..end))
                && !faults().any(|(fault, active_times)| {
                    spoiling(fault) && active_times.overlaps(wider.clone())
                })
        });
        moments.fold((0, 0), |(sent, missed), m| (sent + m.sent, missed + m.missed))
    }
}

/// Whether the scenario sets no lower share than the promise has.
fn owes_cuts(scenario: &Scenario) -> bool {
    scenario.expect.on_time.is_none_or(|least| least >= ON_TIME)
}
