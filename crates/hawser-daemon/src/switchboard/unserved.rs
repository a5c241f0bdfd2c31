//! The cranes of which a desk gets nothing. The host that has such a crane must not count it as good.
//!
//! After a crash or a drain that is not the host that has the desk, so the desk tells all its hosts.

use hawser::stats::Unserved;
use hawser_proto::{Time, TimeDelta};
use rustc_hash::FxHashMap;

use super::board::Board;

/// An assignment's streams have so long to open. A shorter gap shows in the desk's own figures.
const GRACE: TimeDelta = TimeDelta::from_millis(500);
/// Each note keeps an idle connection busy for a second, and a port has a thousand desks.
const REPEAT_EVERY: TimeDelta = TimeDelta::from_secs(3);
/// One note in a row may be lost.
const BELIEVED_FOR: TimeDelta = TimeDelta::from_secs(7);

/// At a desk: what it tells its hosts.
#[derive(Default)]
pub(super) struct Reporter {
    /// The crane of which it has had nothing for a while.
    pub crane: Option<String>,
    served_at: Time,
    told_at: Time,
}

/// At a host: what a desk has last said.
#[derive(Default)]
pub(super) struct Report(Option<(String, Time)>);

impl Reporter {
    /// Call it often, with the desk's crane if it gets nothing of that. Returns whether its hosts are due for a note.
    pub fn update(&mut self, now: Time, crane: Option<&str>) -> bool {
        if crane.is_none() {
            self.served_at = now;
        }
        let crane = crane.filter(|_| now - self.served_at >= GRACE);
        let is_due = crane != self.crane.as_deref()
            || (crane.is_some() && now - self.told_at >= REPEAT_EVERY);
        if is_due {
            (self.crane, self.told_at) = (crane.map(Into::into), now);
        }
        is_due
    }
}

impl Report {
    pub fn new(now: Time, crane: Option<String>) -> Self {
        Self(crane.map(|it| (it, now + BELIEVED_FOR)))
    }

    fn crane(&self, now: Time) -> Option<&String> {
        self.0.as_ref().filter(|it| now < it.1).map(|it| &it.0)
    }
}

impl Board {
    /// By the crane's name: those that a desk has reported, and those whose desk this host does not hear.
    pub fn unserved(&self, now: Time) -> FxHashMap<String, Unserved> {
        let mut cranes = FxHashMap::default();
        let driven = FxHashMap::from_iter(self.rules.drivers().map(|(crane, desk)| (desk, crane)));
        for (&number, desk) in &self.desks {
            let kind = if desk.may_control { Unserved::Desk } else { Unserved::Watcher };
            let own =
                self.rules.assignment(number).map(|it| it.crane).or(driven.get(&number).copied());
            let unheard =
                own.filter(|_| !self.rules.hears_desk(number)).map(|it| &self.cranes[&it].name);
            for crane in unheard.into_iter().chain(desk.report.crane(now)) {
                let worst = cranes.entry(crane.clone()).or_insert(kind);
                *worst = kind.max(*worst);
            }
        }
        cranes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_believes_a_desk_from_its_first_note_to_its_last_although_every_second_is_lost() {
        let at = |tenths: u64| Time::default() + TimeDelta::from_millis(100 * tenths);
        let (mut reporter, mut report, mut notes) = (Reporter::default(), Report::default(), 0);
        for now in 0..300 {
            // A short gap, and then a long one.
            let is_black = (3..6).contains(&now) || (11..200).contains(&now);
            if reporter.update(at(now), is_black.then_some("crane")) {
                notes += 1;
                if notes % 2 == 1 || !is_black {
                    report = Report::new(at(now), reporter.crane.clone());
                }
            }
            assert_eq!(report.crane(at(now)).is_some(), (15..200).contains(&now), "{now}");
        }
        assert_eq!(notes, 8);
        assert_eq!(Report::new(at(0), Some("crane".into())).crane(at(70)), None);
    }
}
