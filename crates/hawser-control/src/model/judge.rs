//! The invariants. They are judged from the commands' outcomes, the cranes' records, and what a crane would deliver.

use std::collections::{BTreeMap, BTreeSet};

use hawser_wire::{Time, TimeDelta};

use super::world::{Crane, DEADLINE, Fault};
use crate::{CommandId, Desk, Grant, Mode, NOTE_DEADLINE, Refusal, SessionStart};

/// Commands that are closer than this may count in either order.
const SAME_TIME: TimeDelta = TimeDelta::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Judge {
    pub breach: Option<&'static str>,
    waiting: BTreeMap<CommandId, Command>,
    /// Each crane's last driver, and all that any has had.
    drivers: BTreeMap<usize, Grant>,
    have_driven: BTreeSet<Grant>,
    /// Each crane's grants for control, in the order in which their commands began, and those before a confirmed one.
    granted: Vec<(u16, Grant)>,
    outdated: BTreeSet<Grant>,
    /// These must not drive, and why.
    ended: BTreeMap<Grant, &'static str>,
    /// The desk that has written under each grant, and the deadline of its last command.
    written: BTreeMap<Grant, (u16, Time)>,
    /// By desk, each confirmed assignment that nothing has had a right to end.
    owed: BTreeMap<u16, (u16, Mode)>,
    /// When the last confirmed assignment of each desk was given, and the last that gave control of each crane.
    dates: BTreeMap<(bool, u16), Time>,
    /// The offer of a command that has ended without its desk's word may arrive until then.
    in_doubt_until: Time,
    pub now: Time,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Command {
    host: usize,
    desk: u16,
    to: Option<(u16, Mode)>,
    given: Time,
    grant: Option<Grant>,
    /// The drive that the desk had at its start.
    had: Option<Grant>,
    /// Those that it had left before.
    former: Vec<Grant>,
    /// What the desk was owed at its start.
    owed: Option<(u16, Mode)>,
    /// It is for a grant that it has not made.
    is_repeat: bool,
    /// Something has happened since its start that may undo it.
    is_disturbed: bool,
    /// A command that was given later had been confirmed at its start.
    is_old: bool,
}

impl Judge {
    pub fn demand(&mut self, holds: bool, breach: &'static str) {
        self.breach = self.breach.or((!holds).then_some(breach));
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn begin(
        &mut self,
        id: CommandId,
        (host, desk, to, if_free): (usize, u16, Option<(u16, Mode)>, bool),
        given: Time,
        grant: Option<Grant>,
        own: &Desk<usize>,
    ) {
        let takes = to.filter(|it| it.1 == Mode::Control && !if_free).map(|it| it.0);
        let is_disturbed = self.is_waiting() || self.now < self.in_doubt_until;
        self.waiting.values_mut().for_each(|it| it.is_disturbed = true);
        let owed = self.owed.get(&desk).copied();
        self.owed
            .retain(|&other, &mut it| other != desk && Some(it) != takes.zip(Some(Mode::Control)));
        let control = to.filter(|it| it.1 == Mode::Control).map(|it| it.0);
        let keys = to.map(|_| (false, desk)).into_iter().chain(control.map(|it| (true, it)));
        let is_old = keys.filter_map(|it| self.dates.get(&it)).any(|&it| given + SAME_TIME < it);
        let had = own.assignment().filter(|it| it.mode == Mode::Control).map(|it| it.grant);
        let written = self.written.iter().filter(|it| it.1.0 == desk && Some(*it.0) != had);
        let former = written.map(|it| *it.0).collect();
        let is_repeat = self.waiting.values().any(|it| it.grant == grant)
            || own.assignment().map(|it| it.grant) == grant
            || grant.is_some_and(|it| self.have_driven.contains(&it));
        self.granted.extend(control.zip(grant));
        self.waiting.insert(
            id,
            Command {
                host,
                desk,
                to,
                given,
                grant,
                had,
                former,
                owed,
                is_repeat,
                is_disturbed,
                is_old,
            },
        );
    }

    pub fn finish(
        &mut self,
        id: CommandId,
        outcome: Result<(), Refusal>,
        cranes: &[Crane],
        is_heard: impl Fn(u16) -> bool,
    ) {
        let Some(command) = self.waiting.remove(&id) else { return };
        let Command { desk, given, grant, had, .. } = command;
        let is_ok = outcome.is_ok();
        if outcome == Err(Refusal::TooOld) && !command.is_disturbed {
            self.owed.extend(command.owed.map(|it| (desk, it)));
        }
        if !is_ok || !is_heard(desk) {
            self.in_doubt_until = self.now + NOTE_DEADLINE;
        }
        match (command.to, is_ok) {
            (Some((crane, mode)), true) => {
                self.demand(!command.is_old, "an assignment has undone a later one");
                let has_driven = grant.is_some_and(|it| self.have_driven.contains(&it));
                self.demand(
                    mode == Mode::Watch || has_driven,
                    "it was confirmed without the crane's word",
                );
                let own =
                    self.granted.iter().position(|it| Some(*it) == grant.map(|it| (crane, it)));
                let earlier = self.granted[..own.unwrap_or(0)].iter().filter(|it| it.0 == crane);
                self.outdated.extend(earlier.map(|it| it.1));
                let keys = [Some((false, desk)), (mode == Mode::Control).then_some((true, crane))];
                for key in keys.into_iter().flatten().filter(|_| !command.is_disturbed) {
                    self.dates.insert(key, given);
                }
                self.owed.extend(
                    (!command.is_disturbed && !command.is_repeat).then_some((desk, (crane, mode))),
                );
            }
            (Some(_), false) if !command.is_repeat => {
                self.ended.extend(grant.map(|it| (it, "a failed assignment has acted")));
            }
            // A host that does not hear the desk cannot know whether another host has given it another crane.
            (None, true) if is_heard(desk) || cranes.len() == 1 => {
                let drives = cranes
                    .iter()
                    .any(|it| had.is_some() && it.record.driver().map(|it| it.1) == had);
                self.demand(
                    !drives || command.is_disturbed,
                    "a release was confirmed without the crane's word",
                );
                let mut obeyed = cranes.iter().filter_map(|it| Some(it.record.driver()?.1));
                self.demand(
                    !obeyed
                        .any(|it| command.former.contains(&it) && self.now <= self.written[&it].1),
                    "a former crane can deliver a command after a confirmed release",
                );
                self.ended.extend(had.map(|it| (it, "a command has followed a confirmed release")));
            }
            _ => {}
        }
    }

    pub fn note_fault(&mut self, fault: Fault) {
        let ends_drive = match fault {
            Fault::Session { start: SessionStart::Continued, .. } => None,
            Fault::Session { crane, .. } | Fault::Unlisted(crane) => {
                self.owed.values_mut().filter(|it| it.0 == crane).for_each(|it| it.1 = Mode::Watch);
                Some(crane)
            }
            Fault::CraneRestarts(crane) => {
                self.owed.retain(|_, it| it.0 != crane);
                self.dates.remove(&(true, crane));
                Some(crane)
            }
            Fault::DeskRestarts(desk) => {
                self.owed.remove(&desk);
                self.dates.remove(&(false, desk));
                None
            }
            Fault::HostRestarts(host) => {
                if self.waiting.extract_if(.., |_, it| it.host == host).count() > 0 {
                    self.in_doubt_until = self.now + NOTE_DEADLINE;
                }
                None
            }
            Fault::LinkDown { .. } | Fault::TimePasses => None,
        };
        self.waiting.values_mut().for_each(|it| it.is_disturbed = true);
        let driver = ends_drive.and_then(|it| self.drivers.get(&usize::from(it)));
        self.ended
            .extend(driver.map(|&it| (it, "a drive has outlasted a take, a release or a restart")));
    }

    /// The crane has left a host's file.
    pub fn note_edit(&mut self, crane: u16) {
        self.owed.retain(|_, it| it.0 != crane);
    }

    /// The caller of a direct assignment that fails is held until its offer is void, so only a later command forbids this.
    pub fn note_commit(&mut self, grant: Grant) {
        self.demand(!self.have_driven.contains(&grant), "a grant has committed twice");
        self.demand(!self.outdated.contains(&grant), "a grant has committed over a later command");
    }

    /// Call it after each action, with the crane and the grant of each desk that drives, and a bit for each direct desk.
    pub fn look(&mut self, cranes: &[Crane], drives: &[(u16, (u16, Grant))], direct: u8) {
        let mut owed =
            self.owed.iter().filter(|it| it.1.1 == Mode::Control && direct >> it.0 & 1 == 1);
        let all_drive = owed.all(|(desk, _)| drives.iter().any(|it| it.0 == *desk));
        self.demand(all_drive, "a direct drive has had a gap");
        for (index, crane) in cranes.iter().enumerate() {
            if let Some((_, grant)) = crane.record.driver()
                && self.drivers.insert(index, grant) != Some(grant)
            {
                let is_new = self.have_driven.insert(grant);
                self.demand(is_new, "an ended grant has returned");
            }
        }
        for &(desk, (crane, grant)) in drives {
            let is_driver = cranes[usize::from(crane)].record.driver() == Some((desk, grant));
            self.demand(is_driver, "a crane obeys a desk that is not its driver");
            self.breach = self.breach.or(self.ended.get(&grant).copied());
            self.written.insert(grant, (desk, self.now + DEADLINE));
        }
    }

    /// Call it once everything has been delivered.
    pub fn look_at_rest(
        &self,
        cranes: &[Crane],
        desks: &[Desk<usize>],
        drives: &[Option<(u16, Grant)>],
    ) -> Option<&'static str> {
        let has_it = |(&desk, &(crane, mode)): (&u16, &(u16, Mode))| {
            let own = &desks[usize::from(desk)];
            own.assignment().is_some_and(|it| it.crane == crane)
                && (mode == Mode::Watch || drives[usize::from(desk)].is_some())
        };
        let is_true = |(desk, drive): (&Desk<usize>, &Option<_>)| {
            desk.assignment()
                .is_none_or(|it| desk.is_served() && (it.mode == Mode::Control) == drive.is_some())
        };
        let is_listed = |(number, desk): (u16, &Desk<usize>)| {
            desk.assignment().is_none_or(|it| {
                cranes[usize::from(it.crane)].record.grant_of(number) == Some(it.grant)
            })
        };
        let mut drivers = cranes.iter().filter_map(|it| it.record.driver());
        [
            (!self.is_waiting(), "a command has no outcome"),
            ((0..).zip(desks).all(is_listed), "a desk gets a crane that does not list it"),
            (self.owed.iter().all(has_it), "a desk has not followed its crane"),
            (desks.iter().zip(drives).all(is_true), "a desk has a crane, and does not get that"),
            (
                drivers.all(|it| drives[usize::from(it.0)].is_some_and(|own| own.1 == it.1)),
                "a crane is not free, and nobody drives it",
            ),
        ]
        .into_iter()
        .find_map(|(holds, breach)| (!holds).then_some(breach))
    }
}
