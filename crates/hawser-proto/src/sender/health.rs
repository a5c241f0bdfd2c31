//! What the sender believes of one path, from the receiver's reports and from their absence.

use std::collections::VecDeque;

use crate::meter::{LossEstimate, Tally};
use crate::wire::FIRST_NUMBER;
use crate::wire::note::PathReport;
use crate::{PathState, Rate, Span, Time};

/// A path that has been failing for this long, while another works, gets only probes.
const GIVE_UP_AFTER: Span = Span::from_millis(500);
/// A path that comes back carries traffic for this long before anything depends on it. Each
/// relapse doubles the wait, so that a path that keeps failing does no more harm than a dead one.
const FIRST_TRIAL: Span = Span::from_millis(100);
const LONGEST_TRIAL: Span = Span::from_secs(2);
/// After working for this long, a path's relapses are forgotten.
const FORGIVE_AFTER: Span = Span::from_secs(10);
/// Losing more than this share of its last hundred or so datagrams, a path is as good as silent.
const FAILING_LOSS: f64 = 0.5;
const FAILING_MEMORY: f64 = 128.0;
/// The least that a report may be overdue by before a path counts as silent.
const MIN_PATIENCE: Span = Span::from_millis(4);
/// Batches awaiting a report. Beyond this the path is long silent, and later ones are not timed.
const MAX_UNCONFIRMED: usize = 4096;

pub struct Health {
    state: PathState,
    since: Time,
    /// Since when there has been nothing wrong.
    sound_since: Option<Time>,
    trial: Span,
    on_trial: bool,
    /// The counter after each batch that no report has covered yet, and when the batch went.
    unconfirmed: VecDeque<(u64, Time)>,
    /// From sending a datagram to reading the report that covers it.
    rounds: Recent,
    delays: Recent,
    /// What is assumed until a delay has been reported.
    min_delay: Span,
    tally: Tally,
    recent_loss: f64,
    pub losses: LossEstimate,
    pub congestion: Congestion,
    pub shut_out: bool,
}

impl Health {
    pub fn new(now: Time, rate: Rate, min_delay: Span) -> Self {
        Self {
            state: PathState::Silent,
            since: now,
            sound_since: None,
            trial: Span::ZERO,
            on_trial: false,
            unconfirmed: VecDeque::new(),
            rounds: Recent::default(),
            delays: Recent::default(),
            min_delay,
            tally: Tally { next: FIRST_NUMBER, ..Tally::default() },
            recent_loss: 0.0,
            losses: LossEstimate::default(),
            congestion: Congestion::new(now, rate),
            shut_out: false,
        }
    }

    pub fn state(&self) -> PathState {
        self.state
    }

    /// A one-way delay that most datagrams beat.
    pub fn delay(&self) -> Span {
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
        let (before, after) = (std::mem::replace(&mut self.tally, report.tally), report.tally);
        self.shut_out = report.shut_out;
        if report.delay > Span::ZERO && self.delays.last() != Some(report.delay) {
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
        self.losses.update(before, after);
        let count = (after.next - before.next) as f64;
        let loss = 1.0 - after.arrived.saturating_sub(before.arrived) as f64 / count;
        self.recent_loss += (loss - self.recent_loss) * count / (count + FAILING_MEMORY);
    }

    /// When the oldest datagram that no report has covered will be overdue.
    pub fn overdue_at(&self, report_every: Span) -> Option<Time> {
        let (_, sent) = self.unconfirmed.front()?;
        let round = self.rounds.least()?;
        Some(*sent + round + report_every + (round / 2).max(MIN_PATIENCE))
    }

    pub fn tick(&mut self, now: Time) {
        self.congestion.tick(now, self.tally.arrived, self.delays.least_of_last(2));
    }

    /// Brings the state up to date, and returns whether it changed. `budget` is the longest delay
    /// that is of any use.
    pub fn judge(
        &mut self,
        now: Time,
        budget: Span,
        report_every: Span,
        another_works: bool,
    ) -> bool {
        let sound = self.rounds.last().is_some()
            && self.overdue_at(report_every).is_none_or(|overdue| now < overdue)
            && self.delays.least_of_last(3).is_none_or(|delay| delay < budget)
            && self.recent_loss < FAILING_LOSS;
        self.sound_since = sound.then(|| self.sound_since.unwrap_or(now));
        let trial = if self.on_trial { self.trial } else { Span::ZERO };
        let state = match (self.state, self.sound_since) {
            (PathState::GivenUp, Some(_)) => PathState::Silent,
            (PathState::GivenUp, None) if another_works => PathState::GivenUp,
            (PathState::Silent, Some(since)) if now - since < trial && another_works => {
                PathState::Silent
            }
            (_, Some(_)) => PathState::Working,
            (PathState::Silent, None) if another_works && now - self.since >= GIVE_UP_AFTER => {
                PathState::GivenUp
            }
            (_, None) => PathState::Silent,
        };
        if state == self.state {
            return false;
        }
        if self.state == PathState::Working && now - self.since >= FORGIVE_AFTER {
            self.trial = Span::ZERO;
        }
        if state == PathState::GivenUp {
            self.trial = (self.trial * 2).clamp(FIRST_TRIAL, LONGEST_TRIAL);
        }
        self.on_trial =
            state != PathState::Working && (self.on_trial || state == PathState::GivenUp);
        (self.state, self.since) = (state, now);
        true
    }

    /// For how long it has been anything but working, unless it is mending.
    pub fn failing_for(&self, now: Time) -> Span {
        if self.sound_since.is_some() { Span::ZERO } else { now - self.since }
    }
}

/// The last few samples of a span.
#[derive(Debug, Default)]
struct Recent {
    /// Newest first.
    samples: [Span; 8],
    len: usize,
}

impl Recent {
    fn push(&mut self, sample: Span) {
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        self.len = (self.len + 1).min(self.samples.len());
    }

    fn last(&self) -> Option<Span> {
        self.least_of_last(1)
    }

    fn least(&self) -> Option<Span> {
        self.least_of_last(self.len)
    }

    fn least_of_last(&self, count: usize) -> Option<Span> {
        self.samples[..count.min(self.len)].iter().copied().min()
    }

    /// The upper quartile, which a stray sample or two cannot move.
    fn typical_high(&self) -> Option<Span> {
        let mut sorted = self.samples;
        sorted[..self.len].sort_unstable();
        Some(sorted[self.len.checked_sub(1)? * 3 / 4])
    }
}

/// Backs off from a path that carries less than its configured rate. Loss alone is no sign of
/// that, since these paths lose anyway; a standing queue as well is.
pub struct Congestion {
    configured: Rate,
    pub rate: Rate,
    /// The least delay in this stretch of time and in the one before.
    floors: [Option<Span>; 2],
    floor_since: Time,
    period: Period,
    counter: u64,
    /// Congested periods in a row.
    streak: u32,
    /// The share by which the rate next grows. It doubles while there is no queue, so that a path
    /// that has mended is whole again within a second.
    growth: f64,
}

struct Period {
    since: Time,
    counter: u64,
    arrived: u64,
    bytes: usize,
}

impl Congestion {
    const PERIOD: Span = Span::from_millis(100);
    const FLOOR_MEMORY: Span = Span::from_secs(10);
    /// More than the sender's and the relay's own bursts can build.
    const STANDING_QUEUE: Span = Span::from_millis(5);
    const GROWTH: std::ops::RangeInclusive<f64> = 0.1..=1.0;

    fn new(now: Time, rate: Rate) -> Self {
        let period = Period { since: now, counter: FIRST_NUMBER, arrived: 0, bytes: 0 };
        let (floors, counter) = ([None; 2], FIRST_NUMBER);
        let growth = *Self::GROWTH.start();
        Self {
            configured: rate,
            rate,
            floors,
            floor_since: now,
            period,
            counter,
            streak: 0,
            growth,
        }
    }

    fn sent(&mut self, counter: u64, bytes: usize) {
        self.counter = counter;
        self.period.bytes += bytes;
    }

    fn tick(&mut self, now: Time, arrived: u64, delay: Option<Span>) {
        if now - self.period.since < Self::PERIOD {
            return;
        }
        let fresh = Period { since: now, counter: self.counter, arrived, bytes: 0 };
        let period = std::mem::replace(&mut self.period, fresh);
        if now - self.floor_since >= Self::FLOOR_MEMORY {
            (self.floors, self.floor_since) = ([None, self.floors[0]], now);
        }
        self.floors[0] = self.floors[0].into_iter().chain(delay).min();
        let floor = self.floors.into_iter().flatten().min();
        let queued =
            delay.zip(floor).is_some_and(|(delay, floor)| delay > floor + Self::STANDING_QUEUE);
        let sent = self.counter - period.counter;
        let delivered = arrived.saturating_sub(period.arrived) as f64 / sent.max(1) as f64;
        // With nothing delivered it is a cut, and with little sent it is chance.
        self.streak = if queued && sent >= 20 && delivered > 0.0 && delivered < 0.8 {
            self.streak + 1
        } else {
            0
        };
        let growth = if queued { *Self::GROWTH.start() } else { self.growth };
        self.growth = if queued { growth } else { (growth * 2.0).min(*Self::GROWTH.end()) };
        let rate = match self.streak {
            0 => self.rate.0 as f64 * (1.0 + growth),
            1 | 2 => return,
            _ => period.bytes as f64 * 8.0 / (now - period.since).as_secs_f64() * delivered * 0.9,
        };
        // At the full rate, a queue that loses nothing would stand for ever.
        let most = if queued { self.configured.0 / 8 * 7 } else { self.configured.0 };
        self.rate = Rate((rate as u64).clamp(self.configured.0 / 64, most));
    }
}
