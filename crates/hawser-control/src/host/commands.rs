//! Assignments and releases, from their start to their outcome.

use hawser_wire::format::record::{DriveTerms, Grant, Verb as Request};
use hawser_wire::{Group, PublicKey, Time, TimeDelta};

use super::cranes::{Driver, Queued};
use super::desks::Desk;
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
    /// The desk drives directly, and the host's file does not allow that.
    NotDirectHere,
    /// The same, and the crane's does not.
    NotDirect,
    /// This desk drives the crane.
    NotFree(u16),
    /// The same, and the caller may not change that desk.
    MayNotDisplace(u16),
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
            hears_crane,
            operator,
            date,
            fails_at,
        } = command;
        let desk = self.desks.get(&number).ok_or(Refusal::DeskUnheard)?;
        let crane = self.cranes.get(&to).ok_or(Refusal::CraneUnheard)?;
        let controls = mode == Mode::Control;
        if controls && !desk.may_control {
            return Err(Refusal::OnlyWatches);
        } else if !date.follows(desk.commanded)
            || (controls && !if_free && !date.follows(crane.commanded))
        {
            return Err(Refusal::TooOld);
        } else if !desk.is_heard {
            return Err(Refusal::DeskUnheard);
        }
        let run =
            crane.run.filter(|_| hears_crane && !self.is_stopping).ok_or(Refusal::CraneUnheard)?;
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
            None => {}
        }
        let is_same = |Service { is_listed, assignment: it, .. }: &Service| {
            *is_listed && (it.crane, it.mode, it.drives_directly()) == (to, mode, direct.is_some())
        };
        let is_repeat = desk.service.as_ref().is_some_and(|it| it.is_confirmed && is_same(it));
        let is_under_way = desk.service.as_ref().is_some_and(|it| {
            !it.is_confirmed
                && (it.assignment.crane, it.assignment.mode, &it.assignment.operator)
                    == (to, mode, &operator)
        });
        let name = crane.name.clone();
        self.desk(number).commanded.advance(date);
        if controls {
            self.crane(to).commanded.advance(date);
        }
        outbid.into_iter().for_each(|it| self.end_drive(it, Cause::Displaced));
        if is_under_way {
            self.desk(number).command.iter_mut().for_each(|it| it.ids.push(id));
        } else if is_repeat {
            // It ends no epoch. But it counts as a later command, so the crane and the desk must hear of it.
            let grant = self.service(number).expect("it is repeated").assignment.grant;
            self.request(to, Request::Repeat, number, grant);
            self.start(number, id, Verb::Repeat, (date, fails_at)).operator = operator;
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
            self.start(number, id, Verb::Assign, (date, fails_at));
        }
        self.follow(now, number);
        Ok(())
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

    /// Starts a release, after which nothing that the desk writes passes this host. It gives nobody control, so it may be
    /// of any age, unless it would undo a later assignment.
    pub fn release(
        &mut self,
        now: Time,
        id: CommandId,
        number: u16,
        (date, fails_at): (Date, Time),
    ) -> Result<(), Refusal> {
        let desk = self.desks.get(&number).ok_or(Refusal::DeskUnheard)?;
        let claimed = desk.claim.as_ref().and_then(|it| it.holding.assignment.clone());
        let has_crane = desk.service.is_some()
            || claimed.as_ref().is_some_and(|it| desk.end_of(it.grant).is_none());
        let driven = self.driven_by(number);
        let is_later =
            |crane: u16| desk.service.is_none() && !date.follows(self.cranes[&crane].commanded);
        if (has_crane && !date.follows(desk.commanded)) || driven.iter().any(|it| is_later(it.0)) {
            return Err(Refusal::TooOld);
        }
        self.desk(number).commanded.advance(date);
        self.end(number, Cause::Released);
        let driven = Vec::from_iter(driven.iter().map(|it| self.drive_of(it.0, it.1)));
        for assignment in driven.iter().chain(&claimed) {
            if self.desks[&number].end_of(assignment.grant).is_none_or(|it| !it.at_crane) {
                self.revoke(number, assignment, Cause::Released);
            }
        }
        self.start(number, id, Verb::Release, (date, fails_at));
        self.follow(now, number);
        Ok(())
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
            Verb::Release => false,
        })
    }

    fn start(
        &mut self,
        number: u16,
        id: CommandId,
        verb: Verb,
        (mut date, mut fails_at): (Date, Time),
    ) -> &mut Command {
        let mut ids = vec![id];
        if let Some(same) = self.desk(number).command.take_if(|it| it.verb == verb) {
            ids.extend(same.ids);
            fails_at = fails_at.min(same.fails_at);
            date.advance(same.date);
        }
        self.interrupt(number, Refusal::Ended(Cause::Displaced));
        self.finish(number, Err(Refusal::Ended(Cause::Displaced)));
        self.publish(number);
        let desk = self.desk(number);
        let ticket = (verb == Verb::Release).then_some(desk.ticket + 1);
        desk.command.insert(Command { ids, verb, date, fails_at, ticket, operator: None })
    }

    /// The service that an assignment or a repeat is for is changing. An assignment that was in force has succeeded.
    pub(super) fn interrupt(&mut self, number: u16, refusal: Refusal) {
        if self.desk(number).command.as_ref().is_some_and(|it| it.verb != Verb::Release) {
            self.finish(number, if self.is_assigning(number) { Err(refusal) } else { Ok(()) });
        }
    }

    fn finish(&mut self, number: u16, outcome: Result<(), Refusal>) {
        let ids = self.desk(number).command.take().into_iter().flat_map(|it| it.ids);
        self.effects.extend(ids.map(|command| Effect::Done { command, outcome }));
    }

    pub(super) fn expire(&mut self, now: Time, number: u16) {
        let Some(command) = self.desks[&number].command.as_ref().filter(|it| now >= it.fails_at)
        else {
            return;
        };
        if command.verb == Verb::Release {
            self.finish(number, Err(Refusal::Ended(Cause::Unconfirmed)));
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
            Verb::Assign if claim.holding.is_confirmed && is_in_force => {
                self.finish(number, Ok(()))
            }
            Verb::Repeat if Some(claim.refused) == command.ticket => {
                self.finish(number, Err(Refusal::TooOld))
            }
            Verb::Repeat if is_in_force => self.finish(number, Ok(())),
            _ => {}
        }
    }

    /// A desk that is heard says what it has stopped driving, until some host brings it the crane's word on that.
    pub(super) fn settle_release(&mut self, number: u16) {
        let desk = &self.desks[&number];
        let Some(command) = desk.command.as_ref().filter(|it| it.verb == Verb::Release) else {
            return;
        };
        let ends_a_drive = self.ends(number).any(|it| it.is_of_driver);
        let outcome = match command.ticket.and_then(|it| desk.claim_since(it)) {
            Some(claim) if Some(claim.refused) == command.ticket => Err(Refusal::TooOld),
            Some(claim) if claim.holding.assignment.is_some() => {
                Err(Refusal::Ended(Cause::Displaced))
            }
            Some(claim) if claim.holding.leaving.is_none() && !ends_a_drive => Ok(()),
            _ if desk.is_heard || self.ends(number).next().is_some() => return,
            _ if self.is_released_at_cranes(number) => Ok(()),
            _ => Err(Refusal::DeskUnheard),
        };
        self.finish(number, outcome);
    }

    /// The requests to end or demote a grant of this desk's that wait for their answers.
    fn ends(&self, number: u16) -> impl Iterator<Item = &Queued> {
        let requests = self.cranes.values().flat_map(|it| it.requests());
        requests.filter(move |it| {
            it.desk == number && matches!(it.verb, Request::End | Request::Demote)
        })
    }

    /// With no word from the desk: whether each crane that it is known to have had has said that this is over.
    fn is_released_at_cranes(&self, number: u16) -> bool {
        let desk = &self.desks[&number];
        let is_over = |it: &Assignment| desk.end_of(it.grant).is_some_and(|it| it.at_crane);
        // A desk that had no crane may have got one since, which the host would know only from that crane.
        let has_all_records =
            desk.claim.is_some() && self.cranes.values().all(|it| it.run.is_some());
        let is_known = desk.named().next().is_some() || desk.is_freed || has_all_records;
        is_known && self.ends(number).next().is_none() && desk.named().all(is_over)
    }
}
