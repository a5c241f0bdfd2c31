//! What goes on which path, and when.
//!
//! Each new symbol earns every path some bytes, in proportion to its rate. The source spends them
//! on the path that will get it there first, and whatever is left over goes on repairs. A repair
//! mixes only what its own path can still save.

use std::collections::VecDeque;
use std::ops::Range;

use super::plan::Duty;
use super::window::Window;
use crate::pacer::Pacer;
use crate::{Policy, Span, Time};

/// What a source costs on the wire beside its symbol.
const SOURCE_OVERHEAD: usize = 60;
/// The widest repair.
const MAX_WIDTH: u64 = 256;
/// Even with nothing new to send, a path repairs this many times in each of its horizons.
const TAIL_REPAIRS: u64 = 3;

/// The next thing for a path to send.
pub enum Job {
    Source(u64),
    Repair(Range<u64>),
}

pub struct Scheduler {
    policy: Policy,
    lanes: Vec<Lane>,
    /// The first symbol that has not been given a path.
    next: u64,
}

#[derive(Default)]
struct Lane {
    duty: Duty,
    sources: VecDeque<u64>,
    queued_bytes: usize,
    credit: f64,
    /// The longest symbol lately, which is what a repair will cost.
    repair_cost: f64,
    repaired_at: Time,
}

impl Scheduler {
    pub fn new(policy: Policy, paths: usize, window: &Window) -> Self {
        Self {
            policy,
            lanes: (0..paths).map(|_| Lane::default()).collect(),
            next: window.numbers().end,
        }
    }

    pub fn set_duties(&mut self, duties: &[Duty]) {
        self.lanes.iter_mut().zip(duties).for_each(|(lane, duty)| lane.duty = *duty);
    }

    pub fn duty(&self, path: usize) -> &Duty {
        &self.lanes[path].duty
    }

    /// Whether a message of this age could still arrive in time, behind what is queued.
    pub fn has_room(&self, age: Span, pacers: &[Pacer]) -> bool {
        self.lanes.iter().zip(pacers).any(|(lane, pacer)| {
            lane.duty.trusted && age + pacer.time_for(lane.queued_bytes) <= lane.duty.horizon
        })
    }

    /// Gives the window's new symbols their paths.
    pub fn assign(&mut self, window: &Window, pacers: &[Pacer]) {
        for number in self.next.max(window.numbers().start)..window.numbers().end {
            let bytes = window.encoder().symbol(number).len() + SOURCE_OVERHEAD;
            for lane in &mut self.lanes {
                lane.credit += lane.duty.load * bytes as f64;
                lane.repair_cost = (lane.repair_cost * 0.99).max(bytes as f64);
            }
            let trusted = self
                .lanes
                .iter()
                .zip(pacers)
                .enumerate()
                .filter(|(_, (lane, _))| lane.duty.trusted);
            let quickest = trusted.min_by_key(|(_, (lane, pacer))| {
                let wait = pacer.time_for(lane.queued_bytes);
                (wait > lane.duty.horizon, lane.credit < bytes as f64 / 2.0, lane.duty.delay + wait)
            });
            let quickest = quickest.map(|(path, _)| path);
            for (path, lane) in self.lanes.iter_mut().enumerate() {
                if self.policy == Policy::Copies || Some(path) == quickest {
                    lane.sources.push_back(number);
                    lane.queued_bytes += bytes;
                    lane.credit -= bytes as f64;
                }
            }
        }
        self.next = window.numbers().end;
    }

    /// The path has room for a datagram now.
    pub fn next_job(&mut self, now: Time, path: usize, window: &Window) -> Option<Job> {
        let lane = &mut self.lanes[path];
        while let Some(number) = lane.sources.pop_front() {
            let live = window.numbers().contains(&number);
            let bytes =
                if live { window.encoder().symbol(number).len() + SOURCE_OVERHEAD } else { 0 };
            lane.queued_bytes =
                if lane.sources.is_empty() { 0 } else { lane.queued_bytes.saturating_sub(bytes) };
            if live {
                return Some(Job::Source(number));
            }
        }
        let live = window.born_since(now - lane.duty.horizon);
        if self.policy == Policy::Copies || live.is_empty() || lane.duty.load == 0.0 {
            lane.credit = lane.credit.min(0.0);
            return None;
        }
        if lane.credit < lane.repair_cost && now < lane.tail_repair_at() {
            return None;
        }
        // Credit for symbols that have expired meanwhile would buy nothing.
        let most = (live.end - live.start) as f64 * lane.repair_cost * lane.duty.load;
        lane.credit = (lane.credit.min(most) - lane.repair_cost).max(0.0);
        lane.repaired_at = now;
        Some(Job::Repair(live.start.max(live.end - MAX_WIDTH)..live.end))
    }

    /// When the path will next have something to send.
    pub fn next_due(&self, path: usize, window: &Window) -> Option<Time> {
        let lane = &self.lanes[path];
        if !lane.sources.is_empty() {
            return Some(Time::default());
        }
        let expires = window.born(window.numbers().end - 1)? + lane.duty.horizon;
        let due =
            if lane.credit >= lane.repair_cost { Time::default() } else { lane.tail_repair_at() };
        (self.policy != Policy::Copies && lane.duty.load > 0.0 && due <= expires).then_some(due)
    }
}

impl Lane {
    fn tail_repair_at(&self) -> Time {
        // A queue shortens the horizon. If that brought more repairs, the queue would never drain.
        self.repaired_at + self.duty.horizon.max(self.duty.delay / 2) / TAIL_REPAIRS
    }
}
