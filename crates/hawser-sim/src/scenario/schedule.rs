//! When a scenario's faults are in force.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Action, Also, Change, Direction, End, Fault, Hop, Incident, Process, Scenario};
use crate::time::{self, Nanos};

/// The intervals for which one fault is in force.
#[derive(Clone, Copy, Debug)]
pub struct ActiveTimes {
    first: Nanos,
    length: Nanos,
    period: Nanos,
    count: u64,
    end: Nanos,
}

impl ActiveTimes {
    fn nth(&self, n: u64) -> Range<Nanos> {
        let start = self.first + n * self.period;
        start..self.end.min(start + self.length)
    }

    /// Every interval, in order.
    pub fn iter(self) -> impl DoubleEndedIterator<Item = Range<Nanos>> {
        (0..self.count).map(move |n| self.nth(n))
    }

    /// The first interval that is not over at `time`.
    pub(crate) fn current_or_next(&self, time: Nanos) -> Option<Range<Nanos>> {
        let over = time.checked_sub(self.first + self.length).map_or(0, |t| t / self.period + 1);
        (over < self.count && time < self.end).then(|| self.nth(over))
    }

    /// The last interval that began before `time`.
    pub(crate) fn last_before(&self, time: Nanos) -> Option<Range<Nanos>> {
        let begun = time.checked_sub(self.first + 1)? / self.period;
        Some(self.nth(begun.min(self.count.checked_sub(1)?)))
    }

    pub(crate) fn contains(&self, time: Nanos) -> bool {
        self.current_or_next(time).is_some_and(|active| active.start <= time)
    }

    pub(crate) fn overlaps(&self, times: Range<Nanos>) -> bool {
        self.current_or_next(times.start).is_some_and(|active| active.start < times.end)
    }
}

impl Scenario {
    /// Every kill, restart, pause and wake-up, in order. Where faults on one process overlap, it
    /// stays down until the last of them ends.
    pub fn incidents(&self) -> Vec<Incident> {
        let mut faults = BTreeMap::<_, Vec<_>>::new();
        for fault in &self.faults {
            if let Some((process, change)) = self.victim(&fault.action) {
                faults.entry(process).or_default().push((change, self.active_times(fault)));
            }
        }
        let mut incidents = Vec::new();
        for (process, faults) in faults {
            let active_times = faults.iter().flat_map(|(_, active_times)| active_times.iter());
            let edges: BTreeSet<_> =
                active_times.flat_map(|active| [active.start, active.end]).collect();
            let mut last = Change::Restart;
            for at in edges {
                let under = |change| faults.iter().any(|f| f.0 == change && f.1.contains(at));
                let change = match (last, under(Change::Kill), under(Change::Pause)) {
                    (Change::Kill, false, false) => Change::Restart,
                    (Change::Kill, ..) => continue,
                    (_, true, _) => Change::Kill,
                    (Change::Pause, _, false) => Change::Wake,
                    (Change::Restart | Change::Wake, _, true) => Change::Pause,
                    _ => continue,
                };
                incidents.push(Incident { at, process, change });
                last = change;
            }
        }
        incidents.sort_by_key(|incident| incident.at);
        incidents
    }

    fn victim(&self, action: &Action) -> Option<(Process, Change)> {
        let of_pool = |path, relay| Some(Process::Relay { path: self.path_index(path)?, relay });
        let of_stream = |stream, end| Process::End { stream, end };
        Some(match *action {
            Action::KillRelay { ref path, relay } => (of_pool(path, relay)?, Change::Kill),
            Action::PauseRelay { ref path, relay } => (of_pool(path, relay)?, Change::Pause),
            Action::KillSender { stream } => (of_stream(stream, End::Sender), Change::Kill),
            Action::PauseSender { stream } => (of_stream(stream, End::Sender), Change::Pause),
            Action::KillReceiver { stream } => (of_stream(stream, End::Receiver), Change::Kill),
            Action::PauseReceiver { stream } => (of_stream(stream, End::Receiver), Change::Pause),
            _ => return None,
        })
    }

    /// The place of the path with this name.
    pub fn path_index(&self, name: &str) -> Option<usize> {
        self.paths.iter().position(|path| path.name == name)
    }

    /// When the last fault ends; zero if none fires.
    pub fn healed_at(&self) -> Nanos {
        let last =
            self.faults.iter().filter_map(|fault| self.active_times(fault).iter().next_back());
        last.map(|active| active.end).max().unwrap_or(0)
    }

    /// When the stream must have recovered from the last fault: `heal_ms` after it.
    pub fn recovered_at(&self) -> Nanos {
        self.healed_at() + time::millis(self.expect.heal_ms.unwrap_or(0.0))
    }

    /// The same for an `also` stream, which may have a `heal_ms` of its own.
    pub(crate) fn also_recovered_at(&self, also: &Also) -> Nanos {
        also.expect.heal_ms.map_or(self.recovered_at(), |ms| self.healed_at() + time::millis(ms))
    }

    /// When `fault` is in force. A change that is never undone counts as one instant.
    pub fn active_times(&self, fault: &Fault) -> ActiveTimes {
        let (first, end) = (time::seconds(fault.at_s), self.end());
        let period = fault.every_s.map_or(end, time::seconds);
        let length = match fault.action {
            Action::ChangeAddress { .. } => 1,
            Action::Rival { .. } if fault.for_s.is_none() => 1,
            _ => fault.for_s.map_or(end, time::seconds),
        };
        let count = self.traffic_end().saturating_sub(first).div_ceil(period);
        ActiveTimes { first, length, period, count, end }
    }

    /// Whether a fault, or its queue, may have kept a command to take from its crane. The command lasted for `times`.
    pub(crate) fn hinders_take(&self, times: Range<Nanos>) -> bool {
        self.faults.iter().filter(|fault| !fault.action.is_take()).any(|fault| {
            let since = times.start.saturating_sub(self.drain_time(fault) + time::SECOND / 2);
            self.active_times(fault).overlaps(since..times.end)
        })
    }

    /// The least delay from end to end that a path ever has, degrades included.
    pub fn least_delay(&self, path: usize, direction: Direction) -> Nanos {
        Hop::BOTH.into_iter().map(|hop| self.least_hop_delay(path, hop, direction)).sum()
    }

    /// The same for one of its hops.
    pub fn least_hop_delay(&self, path: usize, hop: Hop, direction: Direction) -> Nanos {
        let usual = self.paths[path].hop(hop);
        let degraded = self.hop_faults(path, hop).filter_map(|fault| match &fault.action {
            Action::Degrade { set, .. } => Some(usual.degraded(set).delay(direction)),
            _ => None,
        });
        degraded.fold(usual.delay(direction), Nanos::min)
    }

    /// The faults that act on one hop, and fire.
    pub fn hop_faults(&self, path: usize, hop: Hop) -> impl Iterator<Item = &Fault> {
        let name = self.paths[path].name.as_str();
        self.faults.iter().filter(move |fault| {
            let Fault { action, at_s, .. } = fault;
            action.path() == Some(name) && action.hop() == Some(hop) && *at_s < self.seconds
        })
    }
}
