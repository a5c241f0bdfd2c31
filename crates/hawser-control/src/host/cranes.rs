//! The questions to a crane, and what follows from its answers.
//!
//! A host may still believe in a session that its crane has long left. So it concludes nothing about a grant from an
//! answer that it has already: it asks, and only a crane that is still its own answers.

use std::collections::BTreeSet;

use hawser_wire::format::record::{
    Answer, DriveTerms, Grant, MAX_REQUESTS, Question, Request, Verb,
};
use hawser_wire::{PublicKey, Time, TimeDelta};

use super::assignments::Stage;
use super::service::Service;
use super::{Effect, Host, Refusal, Stays};
use crate::note::Stay;
use crate::order::latest_of;
use crate::{Assignment, Cause, Given, Mode, NOBODY, Order};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Crane {
    pub name: String,
    /// See [`Stay::Since`]. A crane that is not known to have been added has none.
    added_by: Option<u64>,
    /// It was in this run's first file.
    is_recalled: bool,
    /// That of its record, once it has answered in the present session.
    pub run: Option<u64>,
    /// Since its last answer it has said that it is not this host's.
    pub is_elsewhere: bool,
    /// Its driver by its last answer, unless a request to end that drive is under way.
    pub driver: Option<Driver>,
    /// The desk that takes that one's place if it connects in time.
    pub offered: Option<Driver>,
    /// Those of the last question.
    pub terms: Option<DriveTerms>,
    /// See [`Answer::key`].
    pub key: Option<PublicKey>,
    /// It repeats its answer until it gets another question.
    has_news: bool,
    /// When this host's last command was given that may have given control of it.
    pub granted: Given,
    /// No command from before its session was given after this.
    pub inherited_by: Time,
    /// The desks that are reserved for it.
    pub reserved: Vec<u16>,
    /// It has yet to accept its newest epochs, so it may still deliver an earlier desk's commands.
    pub is_renewing: bool,
    queued: Vec<Queued>,
    /// The requests of the question that waits for its answer.
    pub asked: Option<Vec<Queued>>,
    /// That of the last question, and of the last that it has answered.
    number: u64,
    pub answered: u64,
    /// The desks whose releases wait for its next answer.
    awaited: BTreeSet<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Driver {
    pub desk: u16,
    pub grant: Grant,
    /// Only a claim that has seen this ticket can show that the desk does not have the grant.
    pub ticket: u64,
    /// See [`Answer::direct`].
    pub direct: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Queued {
    pub verb: Verb,
    pub desk: u16,
    pub grant: Grant,
    /// The grant was the driver's when this was queued.
    pub is_of_driver: bool,
}

impl Crane {
    pub fn requests(&self) -> impl Iterator<Item = &Queued> {
        self.asked.iter().flatten().chain(&self.queued)
    }

    pub fn is_driven_by(&self, grant: Grant) -> bool {
        self.driver.is_some_and(|it| it.grant == grant)
    }

    /// The crane's word on the end of a drive must also mean that it delivers nothing more of that.
    fn may_ask(&self, request: &Queued) -> bool {
        !(self.is_renewing && matches!(request.verb, Verb::Demote | Verb::End))
    }

    fn has_question(&self) -> bool {
        self.asked.is_none()
            && (self.run.is_none()
                || self.has_news
                || !self.awaited.is_empty()
                || !self.reserved.is_empty()
                || self.queued.iter().any(|it| self.may_ask(it)))
    }
}

impl Host {
    /// Adds a crane, unless it has that already.
    pub fn add_crane(&mut self, number: u16, name: &str) {
        if !self.cranes.contains_key(&number) {
            let known =
                self.first_stays.as_ref().map_or(Some(None), |it| it.cranes.get(&number).copied());
            let added_by = known.filter(|_| !self.has_started).unwrap_or(Some(self.loaded_ns));
            self.cranes.insert(
                number,
                Crane { added_by, is_recalled: !self.has_started, ..Crane::default() },
            );
        }
        name.clone_into(&mut self.cranes.entry(number).or_default().name);
        self.offer_question(number);
    }

    /// What its next run should [recall](Self::recall).
    pub fn stays(&self) -> Stays {
        let cranes = self.cranes.iter().map(|(&number, it)| (number, it.added_by)).collect();
        Stays { line: self.line, loaded_ns: self.loaded_ns, cranes }
    }

    /// Call it before any crane is added. One that its last run lacked then counts as added, as by a reload.
    pub fn recall(&mut self, stays: Stays) {
        (self.line, self.loaded_ns, self.first_stays) = (stays.line, stays.loaded_ns, Some(stays));
    }

    /// The crane has left the host's file.
    pub fn remove_crane(&mut self, number: u16) {
        let desks = self.desks_naming(number);
        self.desks_of(number).into_iter().for_each(|desk| _ = self.leave(desk, Cause::CraneGone));
        self.cranes.remove(&number);
        desks.into_iter().for_each(|it| self.publish(it));
    }

    /// What the host's file says of this crane. It says nothing while it is being read.
    pub(super) fn stay_of(&self, assignment: &Assignment) -> Option<Stay> {
        let is_it = |it: &&Crane| it.run.is_none() || self.has_crane_of(assignment);
        match self.cranes.get(&assignment.crane).filter(is_it) {
            Some(&Crane { added_by: edit, is_recalled, .. }) => {
                Some(Stay::Since { edit, line: self.line, is_recalled })
            }
            None => (!self.is_loading && !self.is_stopping).then_some(Stay::Over),
        }
    }

    /// Call it before anything of the crane's next session.
    pub fn end_crane_session(&mut self, number: u16) {
        if self.cranes.contains_key(&number) {
            self.desks_of(number).into_iter().for_each(|desk| self.suspend(desk));
            self.forget_ends(number);
            for Queued { verb, desk, .. } in self.crane(number).asked.take().into_iter().flatten() {
                if verb == Verb::Control {
                    self.renew(number, NOBODY, false);
                }
                let turn = self.desks.get(&desk).and_then(|it| it.turn.as_ref());
                if verb.is_command() && turn.is_some_and(|it| it.wish().crane == number) {
                    self.void_turn(desk, Cause::CraneGone);
                }
            }
            let crane = self.crane(number);
            (crane.run, crane.driver, crane.queued) = Default::default();
            (crane.offered, crane.terms, crane.has_news) = Default::default();
            for desk in std::mem::take(&mut crane.reserved) {
                let turn = self.desks.get(&desk).and_then(|it| it.turn.as_ref());
                if turn.is_some_and(|it| it.stage == Stage::Reserved && it.wish().crane == number) {
                    self.finish(desk, Err(Refusal::CraneUnheard.into()));
                    self.publish(desk);
                }
            }
            self.settle_awaited(number);
            self.offer_question(number);
        }
    }

    /// Between two sessions, another host may have served what this one has failed to end.
    fn forget_ends(&mut self, number: u16) {
        for desk in self.desks.values_mut() {
            let open = desk.ended.extract_if(.., |it| it.crane == number && !it.at_crane);
            desk.unanswered = open.last().or(desk.unanswered);
        }
    }

    /// Has the crane answer once more, for a desk's release.
    pub(super) fn ask_again(&mut self, number: u16, desk: u16) {
        self.crane(number).awaited.insert(desk);
        self.offer_question(number);
    }

    fn settle_awaited(&mut self, number: u16) {
        let desks = std::mem::take(&mut self.crane(number).awaited);
        desks.into_iter().for_each(|desk| self.note_witness(number, desk));
    }

    /// The crane obeys no host, or this host has been commanded to release it. Its record has no driver after that.
    pub fn note_crane_released(&mut self, number: u16) {
        self.desks_of(number).into_iter().for_each(|desk| self.end_control(desk, Cause::CraneGone));
    }

    /// The crane has said that it obeys another host, or none.
    pub fn note_crane_elsewhere(&mut self, number: u16) {
        self.cranes.get_mut(&number).into_iter().for_each(|it| it.is_elsewhere = true);
    }

    /// Whether the host waits for the crane to accept the epochs of a [`Renew`](Effect::Renew).
    pub fn awaits_crane_epochs(&self, number: u16) -> bool {
        self.cranes.get(&number).is_some_and(|it| it.is_renewing)
    }

    /// It has accepted them, or refuses their streams.
    pub fn note_crane_has_epochs(&mut self, now: Time, number: u16) {
        self.crane(number).is_renewing = false;
        self.offer_question(number);
        self.desks_of(number).into_iter().for_each(|desk| self.follow(now, desk));
    }

    /// The next question, once. Repeat it until its answer comes, or the session ends. The `order` is that of the crane's
    /// takes and releases at this host.
    pub fn question(&mut self, now: Time, number: u16, order: &mut Order) -> Option<Question> {
        let crane = self.cranes.get_mut(&number).filter(|it| it.has_question())?;
        let mut asked = Vec::new();
        for request in std::mem::take(&mut crane.queued) {
            let fits = asked.len() < MAX_REQUESTS && crane.may_ask(&request);
            if fits { &mut asked } else { &mut crane.queued }.push(request);
        }
        let request =
            |&Queued { verb, desk, grant, .. }| Request { verb, desk, grant, age: TimeDelta::ZERO };
        self.last_question += 1;
        let requests = asked.iter().map(request).collect();
        let mut question = Question { number: self.last_question, requests, ..Question::default() };
        (crane.number, crane.asked, crane.has_news) = (self.last_question, Some(asked), false);
        self.add_commits(now, number, order, &mut question);
        Some(question)
    }

    /// Takes in an answer of the present session. It may be repeated, and then shows that the crane's driver has changed.
    pub fn handle_answer(&mut self, now: Time, number: u16, answer: Answer) {
        let Some(crane) = self.cranes.get_mut(&number).filter(|it| it.number == answer.number)
        else {
            return;
        };
        let asked = crane.asked.take().unwrap_or_default();
        crane.is_elsewhere = false;
        (crane.key, crane.has_news, crane.answered) =
            (answer.key, answer.changes > 0, answer.number);
        let (is_first, bound) =
            (crane.run.replace(answer.run).is_none(), latest_of(now, answer.age));
        crane.inherited_by = if is_first { bound } else { bound.min(crane.inherited_by) };
        if is_first {
            return self.read_record(now, number, answer);
        }
        if let Some(new) = crane.offered.take_if(|it| answer.driver == Some((it.desk, it.grant))) {
            self.note_connected(now, number, new);
        }
        let results = (0..).zip(asked).map(|(place, it)| (it, answer.listed >> place & 1 == 1));
        let is_grant = |it: &(Queued, bool)| it.0.verb.is_command() && it.0.verb != Verb::Repeat;
        let (grants, others): (Vec<_>, Vec<_>) = results.partition(is_grant);
        grants.iter().for_each(|&(it, is_listed)| self.handle_commit(number, it, is_listed));
        let is_gone = |it: &mut Driver| answer.driver != Some((it.desk, it.grant));
        if let Some(driver) = self.crane(number).driver.take_if(is_gone) {
            self.end_drive(driver, Cause::CraneGone);
        }
        for &(request, is_listed) in &others {
            if self.desks.contains_key(&request.desk) {
                self.handle_result(number, request, is_listed);
                if request.verb == Verb::Repeat {
                    self.handle_repeat(number, request, is_listed && !answer.was_late);
                }
            }
        }
        grants.iter().chain(&others).for_each(|it| self.follow(now, it.0.desk));
        self.settle_awaited(number);
        self.offer_question(number);
    }

    /// The crane obeys the desk that it was offered to.
    fn note_connected(&mut self, now: Time, number: u16, new: Driver) {
        if let Some(last) = self.crane(number).driver.replace(new) {
            self.end_drive(last, Cause::Displaced);
        }
        self.check_driver(number);
        if self.assignment(new.desk).is_some_and(|it| it.grant == new.grant) {
            self.desk(new.desk).service.iter_mut().for_each(|it| it.is_confirmed = true);
            self.mark_listed(new.desk);
        }
        self.follow(now, new.desk);
    }

    /// See [`end_control`](Self::end_control). It does nothing unless the host serves this drive.
    pub(super) fn end_drive(&mut self, Driver { desk, grant, .. }: Driver, cause: Cause) {
        if self.assignment(desk).is_some_and(|it| it.grant == grant) {
            self.end_control(desk, cause);
        }
    }

    /// Takes in the first answer of a session.
    fn read_record(&mut self, now: Time, number: u16, answer: Answer) {
        self.forget_ends(number);
        if let Some((desk, grant)) = answer.driver {
            let ticket = if self.desks.contains_key(&desk) { self.probe(desk) } else { 0 };
            self.crane(number).driver = Some(Driver { desk, grant, ticket, direct: answer.direct });
            self.check_driver(number);
            self.end_released_grants(desk);
            // This answer is as new as one to a check could be, and the driver should not wait for that.
            self.serve(number, desk, grant);
        }
        let desks = self.desks_naming(number).into_iter().chain(answer.driver.map(|it| it.0));
        desks.for_each(|desk| self.follow(now, desk));
        self.offer_question(number);
    }

    /// A desk drives only while this host's file allows that.
    pub(super) fn check_driver(&mut self, number: u16) {
        let Some(driver @ Driver { desk, grant, direct, .. }) = self.crane(number).driver else {
            return;
        };
        let forbids = |it: &super::Desk| {
            !it.may_control || direct.is_some_and(|own| it.direct.is_none_or(|least| own < least))
        };
        if self.desks.get(&desk).map_or(!self.is_loading, forbids) && !self.is_stopping {
            self.end_drive(driver, Cause::Reloaded);
            self.request(number, Verb::Demote, desk, grant);
        }
    }

    fn handle_result(&mut self, number: u16, request: Queued, is_listed: bool) {
        let Queued { verb, desk, grant, .. } = request;
        match (verb, is_listed) {
            (Verb::Restore, false) => {
                self.desk(desk).listed.take_if(|it| it.0 == grant);
                self.handle_absence(number, desk, grant);
            }
            (Verb::Check | Verb::Restore, true) => self.serve(number, desk, grant),
            (Verb::Check | Verb::Repeat, false) => self.handle_absence(number, desk, grant),
            (Verb::End, _) => {
                // The end has its cause already, unless a reload has made the host forget the desk.
                self.desk(desk).note_end((number, grant), Cause::Reloaded, true);
                let freed = &mut self.desk(desk).freed;
                *freed = request.is_of_driver.then_some(number).or(*freed);
            }
            _ => {}
        }
    }

    /// A crane that restarts forgets its watchers, so a host that has seen one in its record enters it again. No host takes
    /// a desk's word for that.
    fn handle_absence(&mut self, number: u16, desk: u16, grant: Grant) {
        let Some(Assignment { run: claimed, .. }) = self.candidate(number, desk, grant) else {
            return;
        };
        let run = self.crane(number).run;
        if self.desk(desk).listed.is_some_and(|it| it.0 == grant && Some(it.1) != run) {
            self.request(number, Verb::Restore, desk, grant);
        } else {
            let own = self.desk(desk).unanswered.filter(|it| it.grant == grant);
            let cause = own.map_or(Cause::Released, |it| it.cause);
            let cause = if Some(claimed) == run { cause } else { Cause::CraneGone };
            self.leave(desk, cause);
            self.desk(desk).note_end((number, grant), cause, true);
        }
    }

    /// Queues a request, unless the same is under way or the crane has no session that could take it.
    pub(super) fn request(&mut self, number: u16, verb: Verb, desk: u16, grant: Grant) {
        let Some(crane) = self.cranes.get_mut(&number).filter(|it| it.run.is_some()) else {
            return;
        };
        let is_of_driver = crane.is_driven_by(grant);
        let is_same = |it: &Queued| (it.verb, it.desk, it.grant) == (verb, desk, grant);
        if !crane.requests().any(is_same) {
            crane.queued.push(Queued { verb, desk, grant, is_of_driver });
        }
        if matches!(verb, Verb::Demote | Verb::End) {
            crane.driver.take_if(|it| it.grant == grant);
            crane.offered.take_if(|it| it.grant == grant);
        }
        self.offer_question(number);
    }

    pub(super) fn offer_question(&mut self, number: u16) {
        let effect = Effect::Ask { crane: number };
        if self.crane(number).has_question() && !self.effects.contains(&effect) {
            self.effects.push_back(effect);
        }
    }

    /// Whether the host has read this crane's record. Two cranes of different hosts may have the same number.
    pub(super) fn has_crane_of(&self, assignment: &Assignment) -> bool {
        let is_it = |it: &Crane| {
            it.run.is_some_and(|run| run == assignment.run || it.name == assignment.name)
        };
        self.cranes.get(&assignment.crane).is_some_and(is_it)
    }

    /// The desks that it serves with this crane, or has until the crane's last session.
    pub fn desks_of(&self, crane: u16) -> Vec<u16> {
        let has_it = |it: &Service| it.assignment.crane == crane;
        self.desks
            .iter()
            .filter(|it| it.1.service.as_ref().is_some_and(has_it))
            .map(|it| *it.0)
            .collect()
    }

    /// Those, and the desks that have last said that they have it or have left it.
    fn desks_naming(&self, crane: u16) -> Vec<u16> {
        let desks = self.desks.iter().filter(|it| it.1.cranes().any(|it| it == crane));
        desks.map(|it| *it.0).collect()
    }

    /// The crane's key in direct drives, as it has last said.
    pub fn key_of(&self, crane: u16) -> Option<PublicKey> {
        self.cranes.get(&crane)?.key
    }

    /// Whether it knows of a desk that drives this crane.
    pub fn has_driver(&self, crane: u16) -> bool {
        self.cranes.get(&crane).is_some_and(|it| it.driver.is_some())
    }

    /// Each crane that has a driver, and that desk.
    pub fn drivers(&self) -> impl Iterator<Item = (u16, u16)> {
        self.cranes.iter().filter_map(|(&number, it)| Some((number, it.driver?.desk)))
    }

    /// The cranes whose record has this desk as its driver. All but one are out of date.
    pub(super) fn driven_by(&self, desk: u16) -> Vec<(u16, Driver)> {
        let drivers = self.cranes.iter().filter_map(|(&number, it)| Some((number, it.driver?)));
        drivers.filter(|it| it.1.desk == desk).collect()
    }

    /// What a grant allows, if the crane lists it.
    pub(super) fn mode_at(&self, crane: u16, grant: Grant) -> Mode {
        if self.cranes[&crane].is_driven_by(grant) { Mode::Control } else { Mode::Watch }
    }
}
