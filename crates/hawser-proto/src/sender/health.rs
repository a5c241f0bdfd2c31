//! What the sender believes of one path, from the receiver's reports and from their absence.

use std::collections::VecDeque;

use super::congestion::Congestion;
use super::plan::WATCH_EVERY;
use super::record::Record;
use crate::replay::LossCounters;
use crate::wire::FIRST_NUMBER;
use crate::wire::control::PathReport;
use crate::{PathState, Rate, TICK, Time, TimeDelta};

/// A path that has been failing for this long, while another works, gets only probes.
const GIVE_UP_AFTER: TimeDelta = TimeDelta::from_millis(500);
/// A path that comes back carries traffic for this long before anything depends on it. Each
/// relapse doubles the wait, so that a path that keeps failing does no more harm than a dead one.
const FIRST_TRIAL: TimeDelta = TimeDelta::from_millis(100);
const LONGEST_TRIAL: TimeDelta = TimeDelta::from_secs(2);
/// After working for this long, a path's relapses are forgotten.
const FORGIVE_AFTER: TimeDelta = TimeDelta::from_secs(10);
/// Losing more than this share of its last hundred or so datagrams, a path is as good as silent.
const FAILING_LOSS: f64 = 0.5;
const FAILING_MEMORY: f64 = 128.0;
/// More losses at once than a watched path's few repairs are sure to mend.
const STUMBLE: u64 = 2;
/// The least that a report may be overdue by before a path counts as silent.
const MIN_PATIENCE: TimeDelta = TimeDelta::from_millis(4);
/// Batches awaiting a report. Beyond this the path is long silent, and later ones are not timed.
const MAX_UNCONFIRMED: usize = 4096;

pub struct Health {
    state: PathState,
    since: Time,
    /// Since when there has been nothing wrong.
    sound_since: Option<Time>,
    trial: TimeDelta,
    on_trial: bool,
    /// It has shown no sign of life since it was given up.
    abandoned: bool,
    watched_since: Option<Time>,
    /// The counter after each batch that no report has covered yet, and when the batch went.
    unconfirmed: VecDeque<(u64, Time)>,
    /// From sending a datagram to reading the report that covers it.
    rounds: Recent,
    delays: Recent,
    /// What is assumed until a delay has been reported.
    min_delay: TimeDelta,
    report: PathReport,
    recent_loss: f64,
    /// It is watched, and the last report showed a burst.
    stumbled: bool,
    pub record: Record,
    pub congestion: Congestion,
    pub shut_out: bool,
}

impl Health {
    pub fn new(now: Time, rate: Rate, min_delay: TimeDelta) -> Self {
        Self {
            state: PathState::Silent,
            since: now,
            sound_since: None,
            trial: TimeDelta::ZERO,
            on_trial: false,
            abandoned: false,
            watched_since: None,
            unconfirmed: VecDeque::new(),
            rounds: Recent::default(),
            delays: Recent::default(),
            min_delay,
            report: PathReport {
                counters: LossCounters { next: FIRST_NUMBER, ..LossCounters::default() },
                ..PathReport::default()
            },
            recent_loss: 0.0,
            stumbled: false,
            record: Record::new(now),
            congestion: Congestion::new(now, rate),
            shut_out: false,
        }
    }

    pub fn state(&self) -> PathState {
        self.state
    }

    /// A one-way delay that most datagrams beat.
    pub fn delay(&self) -> TimeDelta {
        self.delays.typical_high().unwrap_or(self.min_delay)
    }

    /// The path's counter has reached `counter`, with `bytes` more on the wire.
    pub fn sent(&mut self, now: Time, counter: u64, bytes: usize) {
        if self.unconfirmed.len() < MAX_UNCONFIRMED {
            self.unconfirmed.push_back((counter, now));
        }
        self.congestion.sent(counter, bytes);
    }

    pub fn take_report(&mut self, now: Time, report: &PathReport) {
        let (before, after) =
            (std::mem::replace(&mut self.report, *report).counters, report.counters);
        self.stumbled = self.watched_since.is_some() && after.missing > before.missing + STUMBLE;
        self.shut_out = report.shut_out;
        if report.delay > TimeDelta::ZERO && self.delays.last() != Some(report.delay) {
            self.delays.push(report.delay);
        }
        if after.next <= before.next {
            return;
        }
        let mut newest = None;
        while let Some((_, sent)) = self.unconfirmed.pop_front_if(|(end, _)| *end <= after.next) {
            newest = Some(sent);
        }
        if let Some(sent) = newest {
            self.rounds.push(now - sent);
        }
        if self.state == PathState::GivenUp {
            // Probes are too few to say how traffic would fare. The trial will.
            self.recent_loss = 0.0;
            return;
        }
        let count = (after.next - before.next) as f64;
        let loss = 1.0 - after.arrived.saturating_sub(before.arrived) as f64 / count;
        self.recent_loss += (loss - self.recent_loss) * count / (count + FAILING_MEMORY);
    }

    pub fn round(&self) -> Option<TimeDelta> {
        self.rounds.least()
    }

    pub fn watch(&mut self, now: Time, watched: bool) {
        self.watched_since = watched.then(|| self.watched_since.unwrap_or(now));
    }

    /// How often the receiver is asked to report on this path.
    pub fn report_every(&self) -> TimeDelta {
        if self.watched_since.is_some() { WATCH_EVERY } else { TICK }
    }

    /// When the oldest datagram that no report has covered will be overdue.
    pub fn overdue_at(&self) -> Option<Time> {
        let (&(_, sent), round) = (self.unconfirmed.front()?, self.round()?);
        // The receiver learns that a path is watched from a heartbeat, and hurries from its next tick.
        let hurried = self.watched_since.is_some_and(|since| sent > since + TICK * 2);
        Some(
            sent + round
                + if hurried { WATCH_EVERY * 2 } else { TICK + (round / 2).max(MIN_PATIENCE) },
        )
    }

    pub fn tick(&mut self, now: Time) {
        self.record.update(now, self.report, self.state != PathState::GivenUp);
        self.congestion.tick(now, self.report.counters.arrived, self.delays.least_of_last(2));
    }

    /// Brings the state up to date, and returns whether it changed. `time_allowed` is the longest delay
    /// that is of any use.
    pub fn judge(&mut self, now: Time, time_allowed: TimeDelta, another_works: bool) -> bool {
        let sound = self.rounds.last().is_some()
            && self.overdue_at().is_none_or(|overdue| now < overdue)
            && self.delays.least_of_last(3).is_none_or(|delay| delay < time_allowed)
            && self.recent_loss < FAILING_LOSS
            && !self.stumbled;
        self.sound_since = sound.then(|| self.sound_since.unwrap_or(now));
        let trial = if self.on_trial { self.trial } else { TimeDelta::ZERO };
        let state = match (self.state, self.sound_since) {
            (PathState::GivenUp, Some(_)) => PathState::Silent,
            (_, None) if self.abandoned && another_works => PathState::GivenUp,
            (PathState::Silent, Some(since)) if now - since < trial && another_works => {
                PathState::Silent
            }
            (_, Some(_)) => PathState::Working,
            (PathState::Silent, None) if another_works && now - self.since >= GIVE_UP_AFTER => {
                PathState::GivenUp
            }
            (_, None) => PathState::Silent,
        };
        let relapsed = state == PathState::GivenUp && !self.abandoned;
        self.abandoned = !sound && (self.abandoned || state == PathState::GivenUp);
        if state == self.state {
            return false;
        }
        if self.state == PathState::Working && now - self.since >= FORGIVE_AFTER {
            self.trial = TimeDelta::ZERO;
        }
        if relapsed {
            self.trial = (self.trial * 2).clamp(FIRST_TRIAL, LONGEST_TRIAL);
        }
        self.on_trial =
            state != PathState::Working && (self.on_trial || state == PathState::GivenUp);
        (self.state, self.since) = (state, now);
        true
    }

    /// For how long it has been anything but working, unless it is mending.
    pub fn failing_for(&self, now: Time) -> TimeDelta {
        if self.sound_since.is_some() { TimeDelta::ZERO } else { now - self.since }
    }
}

/// The last few samples of a span.
#[derive(Debug, Default)]
struct Recent {
    /// Newest first.
    samples: [TimeDelta; 8],
    len: usize,
}

impl Recent {
    fn push(&mut self, sample: TimeDelta) {
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        self.len = (self.len + 1).min(self.samples.len());
    }

    fn last(&self) -> Option<TimeDelta> {
        self.least_of_last(1)
    }

    fn least(&self) -> Option<TimeDelta> {
        self.least_of_last(self.len)
    }

    fn least_of_last(&self, count: usize) -> Option<TimeDelta> {
        self.samples[..count.min(self.len)].iter().copied().min()
    }

    /// The upper quartile, which a stray sample or two cannot move.
    fn typical_high(&self) -> Option<TimeDelta> {
        let mut sorted = self.samples;
        sorted[..self.len].sort_unstable();
        Some(sorted[self.len.checked_sub(1)? * 3 / 4])
    }
}
