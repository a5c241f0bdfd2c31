//! From reports to duties. This is all that feedback ever does: it never names a symbol, and never
//! moves the window.

use arrayvec::ArrayVec;

use super::duty::Duty;
use super::health::Health;
use super::lane::Reach;
use super::plan::{CLEAN_LOSS, Outlook, plan};
use super::scheduler::Scheduler;
use super::spending::Spending;
use crate::wire::control::Report;
use crate::{
    GUARD, MAX_PATHS, Obstacle, PathState, Rate, Redundancy, SenderStats, Time, TimeDelta,
};

/// Paths this close in delay keep their order, or their duties would swap at every tick.
const SAME_DELAY: TimeDelta = TimeDelta::from_millis(3);
/// The share of a path's rate that is left for heartbeats and the hop's own traffic.
const HEADROOM: f64 = 0.02;

pub struct Steering {
    redundancy: Redundancy,
    /// The deadline less its guard.
    time_allowed: TimeDelta,
    pub paths: Vec<Health>,
    /// Their indices, quickest first.
    order: Vec<usize>,
    pub spending: Spending,
    /// The newest report's time, on the receiver's clock.
    reported: Time,
    /// Some path works, and is quick enough to be given data.
    pub has_a_way: bool,
}

impl Steering {
    pub fn new(redundancy: Redundancy, deadline: TimeDelta, paths: Vec<Health>) -> Self {
        Self {
            redundancy,
            time_allowed: deadline - GUARD,
            order: (0..paths.len()).collect(),
            paths,
            spending: Spending::default(),
            reported: Time::default(),
            has_a_way: false,
        }
    }

    /// Every report speaks of every path, so one that a quicker path has overtaken says nothing.
    pub fn take_report(&mut self, now: Time, report: &Report) {
        if report.at > self.reported {
            self.reported = report.at;
            self.paths
                .iter_mut()
                .zip(&report.paths)
                .for_each(|(path, entry)| path.take_report(now, entry));
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.paths.iter_mut().for_each(|path| path.tick(now));
        for place in 1..self.order.len() {
            let delay = |place: usize| self.paths[self.order[place]].delay();
            if delay(place) + SAME_DELAY < delay(place - 1) {
                self.order.swap(place, place - 1);
            }
        }
        self.spending.tick(now, self.redundancy.budget);
    }

    /// Whether the operator has said that bytes matter.
    pub fn is_thrifty(&self) -> bool {
        self.redundancy.budget.is_some()
    }

    /// Returns whether any path's state has changed.
    pub fn judge(&mut self, now: Time) -> bool {
        let working = self.working().count();
        let mut changed = false;
        for path in &mut self.paths {
            let another_works = working > usize::from(path.state() == PathState::Working);
            changed |= path.judge(now, self.time_allowed, another_works);
        }
        changed
    }

    pub fn plan(&mut self, now: Time, scheduler: &Scheduler) -> [Duty; MAX_PATHS] {
        let datagram = |path: &Health| {
            TimeDelta::from_secs(8 * scheduler.usual_bytes() as u64) / path.congestion.rate.0.max(1)
        };
        let too_slow = |path: &Health, beside: TimeDelta| {
            path.congestion.floor().is_some_and(|floor| floor + beside > self.time_allowed + GUARD)
        };
        // Even as the last one left, a path that is never in time would only crowd out its
        // heartbeats. But if full datagrams are too slow on every path, short ones still get a try.
        let any_fits = self.paths.iter().any(|path| !too_slow(path, datagram(path)));
        let hopeless =
            |path: &Health| too_slow(path, if any_fits { datagram(path) } else { TimeDelta::ZERO });
        let any_works = self.working().any(|path| !hopeless(path));
        let outlook = |&index: &usize| {
            let path = &self.paths[index];
            let working = path.state() == PathState::Working && !hopeless(path);
            let given_up = path.state() == PathState::GivenUp || hopeless(path);
            let Rate(rate) = path.congestion.rate;
            Outlook {
                index,
                working,
                given_up,
                trusted: working || !(any_works || given_up),
                room: rate as f64 * (1.0 - HEADROOM) / self.spending.stream_rate(),
                crowded: scheduler.is_crowded(index),
                delay: path.delay(),
                round: path.round().unwrap_or(self.time_allowed),
                reach: Reach::new(self.time_allowed, path.delay(), datagram(path)),
                loss: path.record.cautious_loss(),
                proven_loss: path.record.proven_loss(),
                burst_left: path.record.burst_left(),
                recoded: if path.shut_out { 0.0 } else { path.record.recoded() },
            }
        };
        let outlooks: ArrayVec<_, MAX_PATHS> = self.order.iter().map(outlook).collect();
        self.has_a_way = any_works;
        let duties =
            plan(self.redundancy, self.spending.allowance(self.redundancy.budget), &outlooks);
        self.paths.iter_mut().zip(&duties).for_each(|(path, duty)| path.watch(now, duty.watched));
        duties
    }

    fn working(&self) -> impl Iterator<Item = &Health> {
        self.paths.iter().filter(|path| path.state() == PathState::Working)
    }

    pub fn add_readings(&self, stats: &mut SenderStats) {
        for (stats, path) in stats.paths.iter_mut().zip(&self.paths) {
            stats.state = path.state();
            stats.loss = path.record.lately.loss();
            stats.burst = path.record.lately.burst();
            stats.delay = path.delay();
            stats.obstacle = (stats.delay >= self.time_allowed).then_some(Obstacle::TooSlow);
        }
        // The promise is made for two paths that lose up to 5%; one that hardly loses will do.
        let clean = self.working().filter(|path| path.record.lately.loss() < CLEAN_LOSS).count();
        stats.survives_a_cut = self.working().count() >= 3 || clean >= 2;
    }
}
