//! The times when one of a stream's own ends was dead or paused, until delivery resumed.

use std::collections::VecDeque;
use std::ops::Range;

use crate::scenario::{Change, End};
use crate::time::Nanos;

/// One stream's outages, oldest first. Faults that strike before delivery has resumed make one.
#[derive(Debug)]
pub(super) struct Outages {
    recent: VecDeque<Outage>,
    is_down: [bool; 2],
    /// The times when an end was not running. The last ends at `Nanos::MAX` while one is not.
    downtimes: VecDeque<Range<Nanos>>,
    /// The time that delivery is given to resume after each of those.
    resume_limit: Nanos,
}

#[derive(Clone, Copy, Debug)]
struct Outage {
    began: Nanos,
    /// When the latest of its faults struck.
    struck: Nanos,
    kill: Option<Kill>,
    /// Since when both ends have been running.
    back: Option<Nanos>,
    resumed: Option<Nanos>,
}

#[derive(Clone, Copy, Debug)]
struct Kill {
    first: Nanos,
    /// The epoch that the latest kill doomed.
    epoch: Option<u64>,
}

/// What a delivery means for the outage that it comes in.
pub(super) enum Resumption {
    /// Delivery has resumed, this long after both ends were running again.
    After(Nanos),
    /// An epoch has outlived one of its ends.
    InDeadEpoch,
}

impl Outages {
    pub(super) fn new(resume_limit: Nanos) -> Self {
        let (recent, downtimes) = Default::default();
        Self { recent, is_down: [false; 2], downtimes, resume_limit }
    }

    pub(super) fn is_down(&self, end: End) -> bool {
        self.is_down[end as usize]
    }

    pub(super) fn note(&mut self, at: Nanos, end: End, change: Change, epoch: Option<u64>) {
        let down = matches!(change, Change::Kill | Change::Pause);
        self.is_down[end as usize] = down;
        if down && self.open().is_none() {
            let outage = Outage { began: at, struck: at, kill: None, back: None, resumed: None };
            self.recent.push_back(outage);
        }
        let back = (self.is_down == [false; 2]).then_some(at);
        match self.downtimes.back_mut().filter(|last| last.end == Nanos::MAX) {
            Some(last) => last.end = back.unwrap_or(Nanos::MAX),
            None if down => self.downtimes.push_back(at..Nanos::MAX),
            None => {}
        }
        let Some(outage) = self.open() else { return };
        outage.back = back;
        if down {
            outage.struck = at;
        }
        if change == Change::Kill {
            outage.kill = Some(Kill { first: outage.kill.map_or(at, |kill| kill.first), epoch });
        }
    }

    /// The epoch has ended with both its ends alive, so its last messages get no numbers.
    pub(super) fn abandon_epoch(&mut self, at: Nanos) {
        if let Some(outage) = self.open() {
            outage.kill.get_or_insert(Kill { first: at, epoch: None });
        } else {
            self.note(at, End::Sender, Change::Kill, None);
            self.note(at, End::Sender, Change::Restart, None);
        }
    }

    /// Which epoch the last kill has ended is not known.
    pub(super) fn doom_no_epoch(&mut self) {
        self.open().into_iter().flat_map(|it| &mut it.kill).for_each(|kill| kill.epoch = None);
    }

    /// An end was down for an instant. That excuses no message without a number.
    pub(super) fn interrupt(&mut self, at: Nanos) {
        if self.is_down == [false; 2] {
            self.downtimes.push_back(at..at);
            self.restart_wait(at);
        }
    }

    /// The time to resume counts from `at`, if both ends run and delivery has not resumed.
    pub(super) fn restart_wait(&mut self, at: Nanos) {
        self.open().into_iter().for_each(|outage| outage.back = outage.back.map(|_| at));
    }

    /// A message that was already on its way when the fault struck resumes nothing.
    pub(super) fn delivered(&mut self, at: Nanos, sent: Nanos, epoch: u64) -> Option<Resumption> {
        let outage = self.open().filter(|outage| sent >= outage.struck)?;
        let back = outage.back?;
        if outage.kill.is_some_and(|kill| kill.epoch == Some(epoch)) {
            return (sent >= back).then_some(Resumption::InDeadEpoch);
        }
        outage.resumed = Some(at);
        Some(Resumption::After(at.saturating_sub(back)))
    }

    /// Since when both ends have been running with no delivery, if there is such a time.
    pub(super) fn waiting_since(&self) -> Option<Nanos> {
        self.recent.back().filter(|outage| outage.resumed.is_none())?.back
    }

    /// Whether delivery has not resumed since the last fault.
    pub(super) fn is_open(&self) -> bool {
        self.recent.back().is_some_and(|outage| outage.resumed.is_none())
    }

    /// Whether it had not, although its time to do so was over by `at`.
    pub(super) fn is_overdue(&self, at: Nanos) -> bool {
        self.waiting_since().is_some_and(|back| back.saturating_add(self.resume_limit) < at)
    }

    /// Whether any outage touches `times`.
    pub(super) fn overlap(&self, times: Range<Nanos>) -> bool {
        self.unresumed_at(times.start).any(|outage| outage.began <= times.end)
    }

    /// Whether the shares leave out a message that lives for `times`. They do from when an end stops
    /// until delivery resumes, but for no longer than the limit after both ends run again.
    pub(super) fn leaves_out(&self, times: Range<Nanos>) -> bool {
        let until = self.restored_by(times.end).map(|at| at.saturating_add(self.resume_limit));
        until.is_some_and(|until| times.start <= until) && self.overlap(times)
    }

    /// The end of the last downtime that had begun by `time`.
    pub(super) fn restored_by(&self, time: Nanos) -> Option<Nanos> {
        self.downtimes.iter().rfind(|down| down.start <= time).map(|down| down.end)
    }

    /// The kill, if there has been one, that may have ended the epoch of a message sent at `sent`.
    pub(super) fn kill_after(&self, sent: Nanos) -> Option<Nanos> {
        self.unresumed_at(sent).find_map(|outage| Some(outage.kill?.first))
    }

    /// Forgets the outages that were over by `time`.
    pub(super) fn forget(&mut self, time: Nanos) {
        while self.recent.pop_front_if(|first| first.resumed.is_some_and(|at| at < time)).is_some()
        {
        }
        while self.downtimes.get(1).is_some_and(|second| second.start < time) {
            self.downtimes.pop_front();
        }
    }

    fn unresumed_at(&self, time: Nanos) -> impl Iterator<Item = &Outage> {
        self.recent.iter().filter(move |outage| outage.resumed.is_none_or(|at| time <= at))
    }

    fn open(&mut self) -> Option<&mut Outage> {
        self.recent.back_mut().filter(|outage| outage.resumed.is_none())
    }
}
