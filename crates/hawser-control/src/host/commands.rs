//! Assignments, and all commands from their start to their outcome.

use std::collections::BTreeSet;

use hawser_wire::format::record::{DriveTerms, Grant, Verb as Request};
use hawser_wire::{Group, PublicKey, Time, TimeDelta};

use super::cranes::Driver;
use super::desks::Desk;
use super::releases::Pending;
use super::service::{Service, Step};
use super::{Effect, Host};
use crate::note::Verb;
use crate::{Assignment, Cause, Date, Mode, NOTE_DEADLINE};

/// A command that is not confirmed after this long has failed. An assignment can then have no effect later.
pub const COMMAND_WITHIN: TimeDelta = TimeDelta::from_secs(2);

/// What the host's driver calls a command.
pub type CommandId = u64;

/// A command that gives a desk a crane.
#[derive(Clone, Debug)]
pub struct Assign {
    /// The desk's number.
    pub desk: u16,
    /// The crane's.
    pub crane: u16,
    /// What the desk is to do.
    pub mode: Mode,
    /// The desk's route, if it is to control. With none, that is through this host.
    pub direct: Option<Direct>,
    /// It fails if another desk drives the crane.
    pub if_free: bool,
    /// Otherwise it fails if the desk controls a crane.
    pub may_end_drive: bool,
    /// Its connection hears the crane just now.
    pub hears_crane: bool,
    /// The person at the desk.
    pub operator: Option<String>,
    /// When it was given.
    pub date: Date,
    /// It fails unless it is confirmed by then.
    pub fails_at: Time,
}

/// What a crane must know of a desk that is to drive it directly.
#[derive(Clone, Copy, Debug)]
pub struct Direct {
    /// It must be a new one, which only this desk is given.
    pub key: PublicKey,
    /// See [`DriveTerms::distance`].
    pub distance: TimeDelta,
}

/// Why a command has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// The host's file does not let the desk control.
    OnlyWatches,
    /// The host does not hear the desk. For a release, it also cannot tell from a crane that the desk has stopped.
    DeskUnheard,
    /// The host does not have the crane.
    CraneUnheard,
    /// The desk has yet to say in this session what it has, and by which route it drives.
    DeskPending,
    /// The crane has yet to say whether the desk still has this assignment, so that this is a repeat.
    CranePending,
    /// The desk drives directly, and the host's file does not allow that.
    NotDirectHere,
    /// The same, and the crane's does not.
    NotDirect,
    /// This desk drives the crane.
    NotFree(u16),
    /// The same, and the caller may not change that desk.
    MayNotDisplace(u16),
    /// The desk controls a crane, and the caller may change only a watcher.
    Controls,
    /// A later command has come first.
    TooOld,
    /// The command had begun, so the desk may have lost its former crane, and the crane its former driver.
    Ended(Cause),
}

/// A desk's command that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Command {
    /// Equal commands share their outcome.
    ids: Vec<CommandId>,
    pub verb: Verb,
    pub date: Date,
    pub fails_at: Time,
    /// The one that brings it to the desk. Only a release has that before the crane has answered.
    pub ticket: Option<u64>,
    /// That of a repeat.
    pub operator: Option<String>,
    pub may_end_drive: bool,
    /// Only an answer to a later question is a word on this command.
    pub last_question: u64,
    /// The cranes that a release has asked for that.
    pub awaited: BTreeSet<u16>,
    /// A release has ended a grant before the desk has judged it.
    pub has_acted: bool,
    /// The same assignment was given again meanwhile. Each of these goes on as a repeat, since this one's date is on its way.
    repeats: Vec<(CommandId, (Date, Time), Option<String>)>,
}

impl Desk {
    /// The crane has answered the request of this desk's repeat.
    pub(super) fn note_repeated(&mut self) {
        let repeat = self.command.iter_mut().filter(|it| it.verb == Verb::Repeat);
        repeat.for_each(|it| _ = it.ticket.get_or_insert(self.ticket + 1));
    }
}

impl Host {
    /// Starts an assignment, whose outcome is a [`Done`](Effect::Done). After a refusal here, nothing has changed.
    pub fn assign(
        &mut self,
        now: Time,
        id: CommandId,
        command: Assign,
        may_displace: impl Fn(u16) -> bool,
    ) -> Result<(), Refusal> {
        let Assign {
            desk: number,
            crane: to,
            mode,
            direct,
            if_free,
            may_end_drive,
            hears_crane,
            operator,
            date,
            fails_at,
        } = command;
        let desk = self.desks.get(&number).ok_or(Refusal::DeskUnheard)?;
        let crane = self.cranes.get(&to).ok_or(Refusal::CraneUnheard)?;
        let controls = mode == Mode::Control;
        let is_overtaken = controls && !date.follows(crane.commanded);
        if controls && !desk.may_control {
            return Err(Refusal::OnlyWatches);
        } else if !may_end_drive && desk.controls() {
            return Err(Refusal::Controls);
        } else if !date.follows(desk.commanded) || (is_overtaken && !if_free) {
            return Err(Refusal::TooOld);
        } else if !desk.is_heard {
            return Err(Refusal::DeskUnheard);
        }
        let run =
            crane.run.filter(|_| hears_crane && !self.is_stopping).ok_or(Refusal::CraneUnheard)?;
        if desk.claim_since(0).is_none() {
            return Err(Refusal::DeskPending);
        }
        let direct = direct.filter(|_| controls);
        let version = desk.direct.unwrap_or_default();
        if direct.is_some() && desk.direct.is_none() {
            return Err(Refusal::NotDirectHere);
        } else if direct.is_some() && crane.key.is_none() {
            return Err(Refusal::NotDirect);
        }
        let is_displaced = |it: &Driver| controls && it.desk != number;
        let [displaced, outbid] = [crane.driver, crane.offered].map(|it| it.filter(is_displaced));
        match displaced.iter().chain(&outbid).find(|it| if_free || !may_displace(it.desk)) {
            Some(it) if if_free => return Err(Refusal::NotFree(it.desk)),
            Some(it) => return Err(Refusal::MayNotDisplace(it.desk)),
            None if is_overtaken => return Err(Refusal::TooOld),
            None => {}
        }
        let is_same = |it: &Assignment| {
            (it.crane, it.mode, it.drives_directly()) == (to, mode, direct.is_some())
        };
        if desk.unchecked().is_some_and(|it| is_same(it) && self.has_crane_of(it)) {
            return Err(Refusal::CranePending);
        }
        let is_repeat = desk
            .service
            .as_ref()
            .is_some_and(|it| it.is_confirmed && it.is_listed && is_same(&it.assignment));
        let is_under_way = desk.service.as_ref().is_some_and(|it| {
            !it.is_confirmed
                && (it.assignment.crane, it.assignment.mode, &it.assignment.operator)
                    == (to, mode, &operator)
        });
        let awaits_desk = desk.command.as_ref().is_some_and(|it| it.verb == Verb::Assign);
        let name = crane.name.clone();
        self.desk(number).commanded.advance(date);
        if controls {
            self.crane(to).commanded.advance(date);
        }
        outbid.into_iter().for_each(|it| self.end_drive(it, Cause::Displaced));
        if is_under_way || (is_repeat && awaits_desk) {
            let command = self.desk(number).command.as_mut().expect("it is under way");
            command.repeats.push((id, (date, fails_at), operator));
        } else if is_repeat {
            self.repeat(number, id, (date, fails_at), operator);
        } else {
            // A direct drive takes round trips to begin, so the last driver goes on meanwhile.
            if let Some(driver) = displaced.filter(|_| direct.is_none()) {
                self.end_drive(driver, Cause::Displaced);
            }
            let grant = self.new_grant(to);
            if let Some(former) = self.cut(number, Cause::Displaced) {
                self.revoke(number, &former.assignment, Cause::Displaced);
            }
            let is_direct = direct.is_some();
            let assignment = Assignment { grant, crane: to, name, run, mode, is_direct, operator };
            // The crane's word on the commit needs time too.
            let until = fails_at - NOTE_DEADLINE;
            let terms =
                direct.map(|Direct { key, distance }| DriveTerms { key, version, distance, until });
            self.grant(number, assignment, terms);
            self.start(number, id, Verb::Assign, (date, fails_at), may_end_drive);
        }
        self.follow(now, number);
        Ok(())
    }

    /// It ends no epoch. But it counts as a later command, so the crane and the desk must hear of it.
    fn repeat(
        &mut self,
        number: u16,
        id: CommandId,
        times: (Date, Time),
        operator: Option<String>,
    ) {
        let &Assignment { crane, grant, .. } = self.assignment(number).expect("it is repeated");
        self.desk(number).release = None;
        self.request(crane, Request::Repeat, number, grant);
        self.start(number, id, Verb::Repeat, times, true).operator = operator;
    }

    /// A direct drive's connection is named by the low bits of its grant, and runs beside the last one for a moment.
    fn new_grant(&mut self, crane: u16) -> Grant {
        let last = self.crane(crane).driver.map(|it| it.grant % Grant::from(Group::SIZE));
        self.last_grant = self.last_grant.wrapping_add(1);
        if last == Some(self.last_grant % Grant::from(Group::SIZE)) {
            return self.new_grant(crane);
        }
        self.last_grant
    }

    /// The request and the new epochs leave together, so that the record costs the change no round trip.
    fn grant(&mut self, desk: u16, assignment: Assignment, terms: Option<DriveTerms>) {
        let Assignment { crane, grant, mode, .. } = assignment;
        // It takes the place of the desk's last grant there, whatever a check that is under way will say of that.
        if let Some(former) = self.desks[&desk]
            .claimed()
            .filter(|it| it.crane == crane && self.has_crane_of(it))
            .cloned()
        {
            self.revoke(desk, &former, Cause::Displaced);
        }
        let driver = Some(Driver { desk, grant, ticket: 0, direct: terms.map(|it| it.version) });
        match (mode, terms) {
            (Mode::Watch, _) => self.request(crane, Request::Watch, desk, grant),
            (Mode::Control, None) => {
                self.request(crane, Request::Control, desk, grant);
                self.crane(crane).driver = driver;
            }
            (Mode::Control, Some(_)) => {
                self.request(crane, Request::Offer, desk, grant);
                (self.crane(crane).offered, self.crane(crane).terms) = (driver, terms);
            }
        }
        self.begin(desk, Service::new(assignment, Cause::Assigned));
    }

    /// Ends an assignment that is under way, for a reason that only the host's driver knows.
    pub fn abort(&mut self, number: u16) {
        if self.is_assigning(number) {
            match self.service(number).is_some_and(|it| it.is_confirmed) {
                true => self.finish(number, Err(Refusal::Ended(Cause::Unconfirmed))),
                false => self.end(number, Cause::Unconfirmed),
            }
            self.publish(number);
        }
    }

    /// Whether an assignment or a repeat is under way that can still fail.
    pub fn is_assigning(&self, number: u16) -> bool {
        self.desks.get(&number).and_then(|it| it.command.as_ref()).is_some_and(|it| match it.verb {
            Verb::Assign => self.service(number).is_some_and(|it| !it.is_confirmed),
            Verb::Repeat => true,
            Verb::Release | Verb::LateRelease(_) => false,
        })
    }

    pub(super) fn start(
        &mut self,
        number: u16,
        id: CommandId,
        verb: Verb,
        (mut date, mut fails_at): (Date, Time),
        mut may_end_drive: bool,
    ) -> &mut Command {
        let (mut ids, mut has_acted) = (vec![id], false);
        if let Some(same) = self.desk(number).command.take_if(|it| it.verb == verb) {
            (may_end_drive, has_acted) = (may_end_drive || same.may_end_drive, same.has_acted);
            ids.extend(same.ids);
            fails_at = fails_at.min(same.fails_at);
            date.advance(same.date);
        }
        self.interrupt(number, Refusal::Ended(Cause::Displaced));
        self.finish(number, Err(Refusal::Ended(Cause::Displaced)));
        self.publish(number);
        let (last_question, desk) = (self.last_question, self.desk(number));
        let ticket = (verb == Verb::Release).then_some(desk.ticket + 1);
        desk.command.insert(Command {
            ids,
            verb,
            date,
            fails_at,
            ticket,
            operator: None,
            may_end_drive,
            last_question,
            awaited: BTreeSet::new(),
            has_acted,
            repeats: Vec::new(),
        })
    }

    /// The service that an assignment or a repeat is for is changing. An assignment that was in force has succeeded,
    /// unless the desk has dropped it.
    pub(super) fn interrupt(&mut self, number: u16, refusal: Refusal) {
        if self.desk(number).command.as_ref().is_some_and(|it| it.verb != Verb::Release) {
            let fails = self.is_assigning(number) || refusal == Refusal::Ended(Cause::DeskGone);
            self.finish(number, if fails { Err(refusal) } else { Ok(()) });
        }
    }

    pub(super) fn finish(&mut self, number: u16, outcome: Result<(), Refusal>) {
        let desk = self.desk(number);
        let Some(Command { ids, repeats, verb, .. }) = desk.command.take() else { return };
        // An assignment that has failed may not have reached the desk, so an earlier release goes on.
        if verb == Verb::Assign {
            let release = desk.release.filter(|_| outcome.is_err());
            desk.release = release.map(|it| Pending { ticket: desk.ticket + 1, ..it });
        }
        let unrepeated = outcome.and(Err(Refusal::Ended(Cause::Unconfirmed)));
        let all = ids.into_iter().map(|it| (it, outcome));
        let all = all.chain(repeats.into_iter().map(|it| (it.0, unrepeated)));
        self.effects.extend(all.map(|(command, outcome)| Effect::Done { command, outcome }));
    }

    /// The desk and the crane have the assignment.
    fn confirm(&mut self, number: u16) {
        let command = self.desk(number).command.as_mut();
        let repeats = command.map(|it| std::mem::take(&mut it.repeats)).unwrap_or_default();
        self.finish(number, Ok(()));
        repeats
            .into_iter()
            .for_each(|(id, times, operator)| self.repeat(number, id, times, operator));
    }

    pub(super) fn expire(&mut self, now: Time, number: u16) {
        let Some(command) = self.desks[&number].command.as_ref().filter(|it| now >= it.fails_at)
        else {
            return;
        };
        if command.verb == Verb::Release {
            return self.expire_release(number);
        }
        self.abort(number);
        self.finish(number, Ok(()));
    }

    /// Ends a command whose outcome is known.
    pub(super) fn settle(&mut self, number: u16) {
        let desk = self.desk(number);
        let (Some(command), Some(service)) = (&mut desk.command, &desk.service) else {
            return self.settle_release(number);
        };
        command.ticket = command.ticket.or(service.began.filter(|_| command.verb == Verb::Assign));
        let (command, is_in_force) = (command.clone(), service.step == Step::Done);
        let Some(claim) = command.ticket.and_then(|it| desk.claim_since(it)) else { return };
        match command.verb {
            // The outcome waits until the desk could follow its crane, in case this host dies right after it.
            Verb::Assign if claim.holding.is_confirmed && is_in_force => self.confirm(number),
            Verb::Repeat if Some(claim.refused) == command.ticket => {
                self.finish(number, Err(Refusal::TooOld))
            }
            Verb::Repeat if is_in_force => self.finish(number, Ok(())),
            _ => {}
        }
    }
}
