//! A desk's assignments, which take turns. In each the desk reserves itself, the crane commits, and the desk switches.
//!
//! Until the crane is asked, an assignment can only be refused, and has changed nothing.

use hawser_wire::Time;
use hawser_wire::format::record::Grant;

use super::revisions::Condition;
use super::service::Step;
use super::{Assign, COMMAND_WITHIN, CommandId, Effect, Failure, Host, Refusal};
use crate::{Assignment, Cause, Given, Mode, NOTE_DEADLINE, note};

/// Equal assignments that have waited together, and share one outcome from when the crane is asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Turn {
    number: u64,
    /// There is one at least, and the first was given first.
    pub commands: Vec<(CommandId, Assign)>,
    pub stage: Stage,
    fails_at: Time,
    condition: Condition,
    /// How often the crane was asked for the age of its session.
    pub asks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    Reserving,
    /// It waits for the crane's next question.
    Reserved,
    /// With a cause, the desk will not get it. It still lasts for as long as the crane may commit it.
    Asked(Commit, Option<Cause>),
    Committed(Commit, Progress),
}

/// What the crane is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Commit {
    pub grant: Grant,
    pub is_repeat: bool,
    pub is_direct: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    /// The crane and the grant that the desk is to leave.
    pub former: Option<(u16, Grant)>,
    /// The desk has been told that it may keep the grant, and has said that it does.
    is_told: bool,
    is_taken: bool,
}

impl Turn {
    pub fn wish(&self) -> &Assign {
        &self.commands[0].1
    }

    pub fn given(&self) -> Given {
        self.commands.iter().fold(Given::default(), |given, it| given.later(it.1.given))
    }

    /// The crane commits it only before this. The rest of the time is for its word and the desk's.
    pub fn until(&self) -> Time {
        self.fails_at - NOTE_DEADLINE
    }

    /// What the crane has committed.
    pub fn committed(&self) -> Option<Commit> {
        if let Stage::Committed(commit, _) = self.stage { Some(commit) } else { None }
    }

    /// What the desk is told, if the host offers it this grant.
    pub fn note(&self, offered: Option<Grant>) -> note::Turn {
        note::Turn {
            number: self.number,
            revision: self.condition.revision.filter(|_| self.stage == Stage::Reserving),
            mode: self.wish().mode,
            dated_ns: self.given().earliest.as_nanos(),
            given_by_ns: self.given().latest.as_nanos(),
            fails_at_ns: self.fails_at.as_nanos(),
            is_committed: self.committed().is_some_and(|it| Some(it.grant) == offered),
            is_repeat: self.committed().is_some_and(|it| it.is_repeat),
        }
    }
}

impl Host {
    /// Takes an assignment, whose outcome is a [`Done`](Effect::Done). That comes within [`COMMAND_WITHIN`] of its start.
    pub fn assign(&mut self, now: Time, id: CommandId, command: Assign) {
        let number = command.desk;
        let verdict = match self.desks.contains_key(&number) {
            _ if now > command.start_by => Err(Refusal::TooOld),
            true => self.check_parties(&command),
            false => Err(Refusal::DeskUnheard),
        };
        if let Err(refusal) = verdict {
            return self.answer(id, Err(refusal.into()));
        }
        let waiting = &mut self.desk(number).waiting;
        let place = waiting.partition_point(|it| it.1.given.earliest <= command.given.earliest);
        waiting.insert(place, (id, command));
        self.follow(now, number);
    }

    fn check_parties(&self, command: &Assign) -> Result<(), Refusal> {
        let desk = &self.desks[&command.desk];
        let has_crane = self.cranes.get(&command.crane).is_some_and(|it| it.run.is_some());
        if command.mode == Mode::Control && !desk.may_control {
            Err(Refusal::OnlyWatches)
        } else if !desk.is_heard {
            Err(Refusal::DeskUnheard)
        } else if !has_crane || !command.hears_crane || self.is_stopping {
            Err(Refusal::CraneUnheard)
        } else {
            Ok(())
        }
    }

    /// Whether the host's own commands and its file allow it. One that changes nothing need only have the later date.
    pub(super) fn check(&self, command: &Assign) -> Result<(), Refusal> {
        self.check_parties(command)?;
        let (desk, crane) = (&self.desks[&command.desk], &self.cranes[&command.crane]);
        let changes_nothing = self
            .assignment(command.desk)
            .is_some_and(|it| self.is_wished(command, it) && it.operator == command.operator);
        let follows = |last: Given| {
            command.given.earliest >= if changes_nothing { last.earliest } else { last.latest }
        };
        if !command.may_end_drive && self.controls(command.desk) {
            return Err(Refusal::Controls);
        } else if !follows(desk.assigned) || command.given.earliest < desk.released_by {
            return Err(Refusal::TooOld);
        } else if command.mode == Mode::Watch {
            return Ok(());
        } else if desk.distance.is_some() && desk.direct.is_none() {
            return Err(Refusal::NotDirectHere);
        } else if desk.distance.is_some() && crane.key.is_none() {
            return Err(Refusal::NotDirect);
        }
        let drivers = [crane.driver, crane.offered].into_iter().flatten().map(|it| it.desk);
        for driver in drivers.filter(|&it| it != command.desk) {
            if command.if_free {
                return Err(Refusal::NotFree(driver));
            } else if command.may_displace.as_ref().is_some_and(|it| !it.contains(&driver)) {
                return Err(Refusal::MayNotDisplace(driver));
            }
        }
        if follows(crane.granted) { Ok(()) } else { Err(Refusal::TooOld) }
    }

    /// Whether the command asks for this crane, in this mode and by this route.
    pub(super) fn is_wished(&self, command: &Assign, assignment: &Assignment) -> bool {
        let is_direct = command.mode == Mode::Control && self.drives_directly(command.desk);
        (assignment.crane, assignment.mode, assignment.drives_directly())
            == (command.crane, command.mode, is_direct)
    }

    /// Takes each step of the desk's assignments that has become possible.
    pub(super) fn follow_turns(&mut self, now: Time, number: u16) {
        self.follow_turn(now, number);
        let desk = self.desk(number);
        let refusal = if desk.turn.is_some() { Refusal::TooOld } else { Refusal::DeskUnheard };
        for (id, _) in Vec::from_iter(desk.waiting.extract_if(.., |it| now > it.1.start_by)) {
            self.answer(id, Err(refusal.into()));
        }
        while self.desks[&number].may_begin_turn() {
            self.last_command += 1;
            let (turn, desk) = (self.last_command, self.desk(number));
            let terms = |it: &Assign| (it.crane, it.mode, it.may_end_drive, it.operator.clone());
            let first = terms(&desk.waiting[0].1);
            let equal = desk.waiting.iter().take_while(|it| terms(&it.1) == first).count();
            desk.turn = Some(Turn {
                number: turn,
                commands: desk.waiting.drain(..equal).collect(),
                stage: Stage::Reserving,
                fails_at: now + COMMAND_WITHIN,
                condition: Condition::default(),
                asks: 0,
            });
            self.sift(number, Self::check);
            self.follow_turn(now, number);
        }
    }

    /// Refuses those of the turn's commands that fail this check. It ends with the last.
    pub(super) fn sift(
        &mut self,
        number: u16,
        check: impl Fn(&Self, &Assign) -> Result<(), Refusal>,
    ) {
        let Some(mut turn) = self.desk(number).turn.take() else { return };
        turn.commands.retain(|(id, command)| {
            check(self, command).inspect_err(|&it| self.answer(*id, Err(it.into()))).is_ok()
        });
        self.desk(number).turn = Some(turn).filter(|it| !it.commands.is_empty());
    }

    fn follow_turn(&mut self, now: Time, number: u16) {
        let desk = &self.desks[&number];
        let Some(turn) = &desk.turn else { return };
        let claim = desk.claim_since(0);
        let is_reserved = claim.is_some_and(|it| it.reserved == Some(turn.number));
        let has_crane = self.cranes.get(&turn.wish().crane).is_some_and(|it| it.run.is_some());
        let is_late = now >= turn.until();
        let failure = match turn.stage {
            Stage::Committed(commit, progress) => {
                return self.settle(now, number, commit, progress);
            }
            Stage::Asked(_, Some(cause)) if is_late => Failure::Unknown(cause),
            Stage::Asked(..) if now >= turn.fails_at => Failure::Unknown(Cause::Unconfirmed),
            Stage::Asked(..) if !has_crane => return self.void_turn(number, Cause::CraneGone),
            Stage::Asked(..) if !is_reserved => return self.void_turn(number, Cause::Released),
            Stage::Asked(..) => return,
            _ if !has_crane => Refusal::CraneUnheard.into(),
            Stage::Reserved if is_late => Refusal::CraneUnheard.into(),
            Stage::Reserved if !is_reserved => Refusal::TooOld.into(),
            Stage::Reserved => return,
            Stage::Reserving if is_late && claim.is_some_and(|it| it.rival.is_some()) => {
                Refusal::TooOld.into()
            }
            Stage::Reserving if is_late => Refusal::DeskUnheard.into(),
            Stage::Reserving if is_reserved => {
                let crane = turn.wish().crane;
                self.turn(number).stage = Stage::Reserved;
                return self.queue_commit(crane, number);
            }
            Stage::Reserving => return self.reserve(now, number),
        };
        self.finish(number, Err(failure));
    }

    /// The command that was given first has the hardest condition. If that fails, the next tries.
    fn reserve(&mut self, now: Time, number: u16) {
        let turn = self.turn(number);
        let (mut condition, Assign { given, may_end_drive, .. }) = (turn.condition, turn.wish());
        let terms = (given.earliest, *may_end_drive);
        let verdict = self.name_revision(number, &mut condition, terms, false);
        self.turn(number).condition = condition;
        if let Err(refusal) = verdict {
            self.sift(
                number,
                |_, it| if it.given.earliest > terms.0 { Ok(()) } else { Err(refusal) },
            );
            self.follow_turn(now, number);
        }
    }

    /// It is done on the desk's word. It has failed for good if the desk was never told, or the crane has ended the grant.
    fn settle(&mut self, now: Time, number: u16, commit: Commit, mut progress: Progress) {
        let desk = &self.desks[&number];
        let (turn, claim) = (desk.turn.as_ref().expect("it is committed"), desk.claim_since(0));
        let service = desk.service.as_ref().filter(|it| it.assignment.grant == commit.grant);
        progress.is_told |= service.is_some_and(|it| it.is_confirmed) && !commit.is_repeat;
        progress.is_taken |= claim.is_some_and(|it| it.taken == turn.number);
        let (is_over, ended) = (now >= turn.fails_at, desk.end_of(commit.grant));
        let is_reserved = claim.is_some_and(|it| it.reserved == Some(turn.number));
        let cause = ended.map_or(Cause::Unconfirmed, |it| it.cause);
        let outcome = if progress.is_taken && ended.is_none_or(|it| it.cause.is_command()) {
            let awaits_streams = service.is_some_and(|it| it.is_listed && it.step != Step::Done);
            (is_over || !awaits_streams).then_some(Ok(()))
        } else if ended.is_some_and(|it| it.at_crane) {
            Some(Err(Failure::Unknown(cause)))
        } else if progress.is_told {
            is_over.then_some(Err(Failure::InDoubt))
        } else {
            // A desk that has connected gets the crane's streams until its reservation ends.
            let may_connect = commit.is_direct && !commit.is_repeat;
            let is_lost = service.is_none() || (commit.is_repeat && !is_reserved);
            (is_over || (is_lost && !may_connect)).then_some(Err(Failure::Unknown(cause)))
        };
        let is_unconfirmed = service.is_some_and(|it| !it.is_confirmed);
        if let Some(former) = progress.former.take_if(|_| progress.is_taken) {
            self.desk(number).left = Some(former.1);
            self.revoke(number, former, Cause::Displaced);
        }
        self.turn(number).stage = Stage::Committed(commit, progress);
        if let Some(outcome) = outcome {
            self.finish(number, outcome);
            if is_unconfirmed {
                self.end(number, Cause::Unconfirmed);
            }
        }
    }

    /// The desk is not to get the assignment of its turn, unless the crane has committed that already.
    pub(super) fn void_turn(&mut self, number: u16, cause: Cause) {
        match self.desk(number).turn.as_mut().map(|it| &mut it.stage) {
            Some(Stage::Reserving | Stage::Reserved) => {
                let refusal =
                    if cause.is_command() { Refusal::TooOld } else { Refusal::DeskUnheard };
                self.finish(number, Err(refusal.into()));
            }
            Some(Stage::Asked(_, void)) => _ = void.get_or_insert(cause),
            Some(Stage::Committed(..)) | None => {}
        }
    }

    /// Ends an assignment that the crane has committed, for a reason that only the host's driver knows.
    pub fn abort(&mut self, number: u16) {
        let Some(commit) = self.desks[&number].turn.as_ref().and_then(Turn::committed) else {
            return;
        };
        self.finish(number, Err(Failure::Unknown(Cause::Unconfirmed)));
        if !commit.is_repeat {
            self.end(number, Cause::Unconfirmed);
        }
        self.publish(number);
    }

    /// The commands that wait for the streams of the desk's assignment.
    pub fn assigning(&self, number: u16) -> impl Iterator<Item = CommandId> {
        let grant = self.assignment(number).map(|it| it.grant);
        let turn = self.desks.get(&number).and_then(|it| it.turn.as_ref());
        let turn = turn.filter(|it| it.committed().is_some_and(|it| Some(it.grant) == grant));
        turn.into_iter().flat_map(|it| &it.commands).map(|it| it.0)
    }

    /// The one among them whose [key](Assign::key) the crane waits for.
    pub fn connecting(&self, number: u16) -> Option<CommandId> {
        self.assigning(number)
            .next()
            .filter(|_| self.service(number).is_some_and(|it| !it.is_confirmed))
    }

    pub(super) fn turn(&mut self, number: u16) -> &mut Turn {
        self.desk(number).turn.as_mut().expect("the caller has found it")
    }

    pub(super) fn finish(&mut self, number: u16, outcome: Result<(), Failure>) {
        let commands = self.desk(number).turn.take().into_iter().flat_map(|it| it.commands);
        commands.for_each(|it| self.answer(it.0, outcome));
    }

    pub(super) fn answer(&mut self, command: CommandId, outcome: Result<(), Failure>) {
        self.effects.push_back(Effect::Done { command, outcome });
    }
}
