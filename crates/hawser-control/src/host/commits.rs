//! The step in which a crane commits an assignment.
//!
//! A crane has one host, and that has one question at a time. So the host judges an assignment as it writes the question,
//! and the crane's record cannot change in between: the session is the crane's revision.

use hawser_wire::format::record::{DriveTerms, Grant, MAX_REQUESTS, Question, Request, Verb};
use hawser_wire::{Group, Time};

use super::assignments::{Commit, Progress, Stage, Turn};
use super::cranes::{Crane, Driver, Queued};
use super::revisions::MOST_ASKS;
use super::service::Service;
use super::{Assign, Failure, Host, Refusal};
use crate::{Assignment, Cause, Mode, NOBODY, Order};

impl Host {
    pub(super) fn queue_commit(&mut self, crane: u16, desk: u16) {
        let reserved = &mut self.crane(crane).reserved;
        reserved.retain(|&it| it != desk);
        reserved.push(desk);
        self.offer_question(crane);
    }

    /// Adds the assignments whose desks are reserved. One that gives control is the last, since the next must see its effect.
    pub(super) fn add_commits(
        &mut self,
        now: Time,
        crane: u16,
        order: &mut Order,
        question: &mut Question,
    ) {
        let mut has_room = true;
        for desk in std::mem::take(&mut self.crane(crane).reserved) {
            let is_its = |it: &&Turn| it.stage == Stage::Reserved && it.wish().crane == crane;
            let turn = self.desks.get(&desk).and_then(|it| it.turn.as_ref()).filter(is_its);
            let Some(mode) = turn.filter(|it| now < it.until()).map(|it| it.wish().mode) else {
                continue;
            };
            if !has_room
                || question.requests.len() == MAX_REQUESTS
                || self.needs_answer(crane, desk)
            {
                self.crane(crane).reserved.push(desk);
                continue;
            }
            // What the crane has inherited may be a release of this desk, on the crane's word alone.
            let taken_by =
                if mode == Mode::Control { order.commanded_by() } else { Time::default() };
            let commanded_by = taken_by.max(self.cranes[&crane].inherited_by);
            self.sift(desk, |host, command| {
                let is_old = command.given.earliest < commanded_by;
                host.check(command).and(if is_old { Err(Refusal::TooOld) } else { Ok(()) })
            });
            if self.desks[&desk].turn.is_some() {
                self.add_commit(now, desk, question);
                has_room = mode == Mode::Watch;
                order.note_grant(self.cranes[&crane].granted.earliest);
            }
            self.follow(now, desk);
        }
    }

    /// Whether the crane's next answer may show that the assignment is a repeat, or that it follows the crane's earlier ones.
    fn needs_answer(&mut self, crane: u16, number: u16) -> bool {
        let desk = &self.desks[&number];
        let turn = desk.turn.as_ref().expect("it is reserved");
        let wish = turn.wish();
        if desk.unchecked().is_some_and(|it| self.is_wished(wish, it) && self.has_crane_of(it)) {
            return true;
        }
        let seems_old = wish.given.earliest < self.cranes[&crane].inherited_by;
        let asks = seems_old && turn.asks < MOST_ASKS;
        self.turn(number).asks += u8::from(asks);
        asks
    }

    fn add_commit(&mut self, now: Time, number: u16, question: &mut Question) {
        let desk = &self.desks[&number];
        let turn = desk.turn.as_ref().expect("it is reserved");
        let (&Assign { crane, mode, key, .. }, given, until) =
            (turn.wish(), turn.given(), turn.until());
        let is_same = |it: &&Service| {
            it.is_confirmed && it.is_listed && self.is_wished(turn.wish(), &it.assignment)
        };
        let repeated = desk.service.as_ref().filter(is_same).map(|it| it.assignment.grant);
        let direct = desk.distance.zip(desk.direct).filter(|_| mode == Mode::Control);
        let verb = match (repeated, mode, direct) {
            (Some(_), ..) => Verb::Repeat,
            (None, Mode::Watch, _) => Verb::Watch,
            (None, Mode::Control, None) => Verb::Control,
            (None, Mode::Control, Some((distance, version))) => {
                question.terms = Some(DriveTerms { key, version, distance });
                Verb::Offer
            }
        };
        let grant = repeated.unwrap_or_else(|| self.new_grant(crane));
        question.requests.push(Request { verb, desk: number, grant, age: now - given.latest });
        question.until = Some(question.until.map_or(until, |it| it.min(until)));
        let commit = Commit { grant, is_repeat: repeated.is_some(), is_direct: direct.is_some() };
        self.turn(number).stage = Stage::Asked(commit, None);
        let desk = self.desk(number);
        desk.assigned = desk.assigned.later(given);
        let own = self.crane(crane);
        if mode == Mode::Control {
            own.granted = own.granted.later(given);
        }
        own.terms = question.terms;
        own.asked.get_or_insert_default().push(Queued {
            verb,
            desk: number,
            grant,
            is_of_driver: false,
        });
        if verb == Verb::Control {
            self.open_epochs(crane, number);
        }
    }

    /// A direct drive's connection is named by the low bits of its grant, and runs beside the last one for a moment.
    fn new_grant(&mut self, crane: u16) -> Grant {
        let Crane { driver, offered, .. } = *self.crane(crane);
        self.last_grant = self.last_grant.wrapping_add(1);
        let low = |grant: Grant| grant % Grant::from(Group::SIZE);
        if [driver, offered].into_iter().flatten().any(|it| low(it.grant) == low(self.last_grant)) {
            return self.new_grant(crane);
        }
        self.last_grant
    }

    /// The new desk's epochs leave with the request, or the crane would get no command for one more round trip. The last
    /// driver only pauses: it keeps its grant, and goes on if the crane does not commit.
    fn open_epochs(&mut self, crane: u16, desk: u16) {
        let driver = self.desks_of(crane).into_iter().find(|&it| self.driven(it).is_some());
        self.renew(crane, desk, false);
        if let Some(driver) = driver {
            self.desk(driver).service.iter_mut().for_each(|it| it.drives = false);
            self.publish(driver);
        }
    }

    /// The crane has answered a request for a new grant.
    pub(super) fn handle_commit(&mut self, number: u16, request: Queued, is_listed: bool) {
        let Queued { verb, desk, grant, .. } = request;
        let void = match self.desks.get(&desk).and_then(|it| it.turn.as_ref()).map(|it| it.stage) {
            Some(Stage::Asked(commit, void)) if commit.grant == grant => Some((commit, void)),
            _ => None,
        };
        if is_listed {
            self.note_grant(number, request);
        }
        let cause = match void {
            Some((commit, None)) if is_listed => return self.switch(desk, commit),
            Some((_, cause)) => cause.unwrap_or(Cause::Unconfirmed),
            None => Cause::Unconfirmed,
        };
        if void.is_some() {
            self.finish(desk, Err(Failure::Unknown(cause)));
        }
        if verb == Verb::Control {
            self.renew(number, NOBODY, false);
        }
        if is_listed {
            self.request(number, Verb::End, desk, grant);
        }
        // Whoever has paused, or has had the grant that this one replaces, goes on only if the crane still lists it.
        for other in self.desks_of(number) {
            let service = self.desk(other).service.as_mut().expect("it has the crane");
            let has_paused = verb == Verb::Control
                && service.assignment.mode == Mode::Control
                && !service.assignment.is_direct;
            if has_paused || (is_listed && other == desk) {
                service.is_listed = false;
                self.stop_commands(other, false);
                self.ask_about_claim(other);
            }
        }
    }

    /// What the crane has done for a new grant.
    fn note_grant(&mut self, number: u16, Queued { verb, desk, grant, .. }: Queued) {
        let crane = self.crane(number);
        let direct = crane.terms.filter(|_| verb == Verb::Offer).map(|it| it.version);
        let new = Driver { desk, grant, ticket: 0, direct };
        crane.driver.take_if(|it| it.desk == desk);
        let displaced = match verb {
            Verb::Control => [crane.driver.replace(new), crane.offered.take()],
            Verb::Offer => [None, crane.offered.replace(new)],
            _ => [None; 2],
        };
        displaced.into_iter().flatten().for_each(|it| self.end_drive(it, Cause::Displaced));
    }

    /// The desk's former grant lasts until it has taken the new one, unless that has replaced it at the same crane.
    fn switch(&mut self, number: u16, commit @ Commit { grant, is_direct, .. }: Commit) {
        let Assign { crane, mode, operator, .. } = self.turn(number).wish().clone();
        let served = self.cut(number, Cause::Displaced).map(|it| it.assignment);
        let former = served.or(self.desks[&number].claimed().cloned());
        let former = former.filter(|it| self.has_crane_of(it)).map(|it| (it.crane, it.grant));
        let mut progress = Progress::default();
        match former {
            Some(former) if former.0 == crane => {
                self.desk(number).note_end(former, Cause::Displaced, true)
            }
            former => progress.former = former,
        }
        self.turn(number).stage = Stage::Committed(commit, progress);
        let (name, run) = (self.cranes[&crane].name.clone(), 0);
        let assignment = Assignment { grant, crane, name, run, mode, is_direct, operator };
        self.begin(number, Service::new(assignment, Cause::Assigned));
        self.mark_listed(number);
    }

    /// The crane has answered a repeat. It has counted that as a new command if it `is_done`.
    pub(super) fn handle_repeat(
        &mut self,
        number: u16,
        Queued { desk, grant, .. }: Queued,
        is_done: bool,
    ) {
        let crane = self.crane(number);
        if is_done
            && crane.is_driven_by(grant)
            && let Some(outbid) = crane.offered.take()
        {
            self.end_drive(outbid, Cause::Displaced);
        }
        let Some(turn) = &self.desks[&desk].turn else { return };
        let holds = self
            .assignment(desk)
            .is_some_and(|it| it.grant == grant && self.is_wished(turn.wish(), it));
        match turn.stage {
            Stage::Asked(commit, void) if commit.grant == grant => match void {
                None if is_done && holds => {
                    self.turn(desk).stage = Stage::Committed(commit, Progress::default())
                }
                _ => self.finish(desk, Err(Failure::Unknown(void.unwrap_or(Cause::Unconfirmed)))),
            },
            _ => {}
        }
    }
}
