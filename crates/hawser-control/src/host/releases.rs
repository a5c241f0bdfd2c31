//! A desk's releases. Each succeeds only on a word that was given after its start: the desk's, or else that of its cranes.

use hawser_wire::Time;
use hawser_wire::format::record::Verb as Request;

use super::assignments::Stage;
use super::cranes::{Crane, Queued};
use super::desks::Desk;
use super::revisions::Condition;
use super::{COMMAND_WITHIN, CommandId, Failure, Host, Refusal, Release};
use crate::{Assignment, Cause, Mode, note};

/// A release that has no outcome yet, or that the desk has yet to judge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pending {
    number: u64,
    command: Release,
    /// Who waits for its outcome, and until when.
    caller: Option<(CommandId, Time)>,
    condition: Condition,
    /// An assignment at this host is later, so it is done only if the desk has no crane anyway.
    is_overtaken: bool,
    is_obeyed: bool,
    /// It may have ended a grant although the desk does not say so.
    has_acted: bool,
    /// Only an answer to a later question is a word on it.
    last_question: u64,
}

impl Desk {
    /// Those that the desk has yet to obey.
    fn open_releases(&self) -> impl Iterator<Item = &Pending> + Clone {
        self.releases.iter().filter(|it| !it.is_obeyed)
    }

    pub(super) fn has_open_release(&self) -> bool {
        self.open_releases().next().is_some()
    }

    pub(super) fn release_note(&self) -> Option<note::Release> {
        let open = self.open_releases();
        Some(note::Release {
            number: open.clone().last()?.number,
            revision: open.clone().filter_map(|it| it.condition.revision).max(),
            given_by_ns: open.map(|it| it.command.given.latest).max()?.as_nanos(),
            seen: self.claim.as_ref().map_or(0, |it| it.number),
        })
    }

    /// A revision is good only in its session, and the word on a release that has named one may have been lost.
    pub(super) fn forget_revisions(&mut self) {
        for release in &mut self.releases {
            release.has_acted |= std::mem::take(&mut release.condition).revision.is_some();
        }
    }
}

impl Host {
    /// Takes a release, whose outcome is a [`Done`](super::Effect::Done). That comes within [`COMMAND_WITHIN`].
    pub fn release(&mut self, now: Time, id: CommandId, command: Release) {
        let Release { desk: number, may_end_drive, given } = command;
        let Some(desk) = self.desks.get(&number) else {
            return self.answer(id, Err(Refusal::DeskUnheard.into()));
        };
        // A stop wins against each assignment with an earlier date, whenever that has arrived.
        let last = desk.turn.as_ref().map_or(desk.assigned, |it| it.given().later(desk.assigned));
        let is_overtaken = given.earliest < last.earliest;
        let has_crane = desk.turn.is_some() || desk.service.is_some() || desk.claimed().is_some();
        let gives_control = desk.turn.as_ref().is_some_and(|it| it.wish().mode == Mode::Control);
        if !may_end_drive && (gives_control || self.controls(number)) {
            return self.answer(id, Err(Refusal::Controls.into()));
        } else if is_overtaken && has_crane {
            return self.answer(id, Err(Refusal::TooOld.into()));
        }
        self.last_command += 1;
        let release = Pending {
            number: self.last_command,
            command,
            caller: Some((id, now + COMMAND_WITHIN)),
            condition: Condition::default(),
            is_overtaken,
            is_obeyed: false,
            has_acted: desk.turn.is_some(),
            last_question: self.last_question,
        };
        self.void_turn(number, Cause::Released);
        let desk = self.desk(number);
        desk.released_by = desk.released_by.max(given.latest);
        desk.releases.push(release);
        self.follow(now, number);
    }

    /// A desk may be dead or deaf. So a release also ends its grants at this host's cranes, if it follows all their commands.
    pub(super) fn end_released_grants(&mut self, number: u16) {
        let Some(desk) = self.desks.get(&number).filter(|it| it.has_open_release()) else { return };
        let driven = self.driven_by(number).into_iter().map(|it| self.drive_of(it.0, it.1));
        let claimed = desk.claim.iter().flat_map(|it| it.holding.assignment.clone());
        let all = self.assignment(number).cloned().into_iter().chain(driven).chain(claimed);
        for assignment in Vec::from_iter(all.filter(|it| self.has_crane_of(it))) {
            let Assignment { crane, grant, mode, .. } = assignment;
            let inherited_by = self.cranes[&crane].inherited_by;
            let ends_it = |it: &&mut Pending| {
                !(it.is_obeyed || it.is_overtaken)
                    && it.command.given.earliest >= inherited_by
                    && (it.command.may_end_drive || mode == Mode::Watch)
            };
            let desk = self.desk(number);
            let has_ended = desk.end_of(grant).is_some_and(|it| it.at_crane);
            let releases = desk.releases.iter_mut().filter(|_| !has_ended).filter(ends_it);
            if releases.map(|it| it.has_acted = true).count() == 0 {
                continue;
            } else if self.assignment(number).is_some_and(|it| it.grant == grant) {
                self.leave(number, Cause::Released);
            }
            self.revoke(number, (crane, grant), Cause::Released);
        }
    }

    /// Has the desk judge its releases, and drops those that it must refuse. Doubt counts for a stop. But a client may release
    /// a desk at all hosts and assign it again at once, so one that is kept yields if that is what seems to have happened.
    pub(super) fn judge_releases(&mut self, number: u16) {
        for index in (0..self.desks[&number].releases.len()).rev() {
            let desk = &self.desks[&number];
            let (mut release, Some(claim)) = (desk.releases[index], desk.claim_since(0)) else {
                return;
            };
            let has_crane = claim.holding.assignment.is_some();
            let Release { given, may_end_drive, .. } = release.command;
            release.is_obeyed |= claim.released >= release.number;
            let wins_in_doubt = release.caller.is_some() || desk.reassigned_by < given.earliest;
            let verdict = match release {
                Pending { is_obeyed: true, .. } => Ok(()),
                Pending { is_overtaken: true, .. } => Err(Refusal::TooOld),
                _ => self.name_revision(
                    number,
                    &mut release.condition,
                    (given.earliest, may_end_drive),
                    wins_in_doubt,
                ),
            };
            self.desk(number).releases[index] = release;
            if let Some(refusal) = verdict.err().filter(|&it| has_crane || it == Refusal::Controls)
            {
                let failure = if release.has_acted {
                    Failure::Unknown(Cause::Displaced)
                } else {
                    refusal.into()
                };
                release.caller.into_iter().for_each(|it| self.answer(it.0, Err(failure)));
                self.desk(number).releases.remove(index);
            }
        }
    }

    /// Answers each release whose outcome is known, or whose time is over by `now`. Of those that the desk has yet to
    /// judge then, it keeps all that no other stands for.
    pub(super) fn settle_releases(&mut self, now: Option<Time>, number: u16) {
        for index in 0..self.desks[&number].releases.len() {
            let release = self.desks[&number].releases[index];
            let Some((id, fails_at)) = release.caller else { continue };
            let outcome = self.outcome_of(number, &release);
            let is_over = now.is_some_and(|it| it >= fails_at);
            if let Some(outcome) =
                outcome.or_else(|| is_over.then(|| self.last_outcome_of(number, &release)))
            {
                self.desk(number).releases[index].caller = None;
                self.answer(id, outcome);
            }
        }
        let desk = self.desk(number);
        let all = desk.releases.clone();
        let stands_for = |new: &Pending, old: &Pending| {
            new.number > old.number
                && new.command.given.earliest >= old.command.given.earliest
                && (new.command.may_end_drive || !old.command.may_end_drive)
        };
        desk.releases.retain(|old| {
            old.caller.is_some() || !(old.is_obeyed || all.iter().any(|new| stands_for(new, old)))
        });
        if desk.releases.iter().all(|it| it.caller.is_none()) {
            desk.awaited.clear();
        }
    }

    /// A desk that is heard says what it has stopped driving, until some host brings it the crane's word on that.
    fn outcome_of(&mut self, number: u16, release: &Pending) -> Option<Result<(), Failure>> {
        let desk = &self.desks[&number];
        match desk.claim_since(0).filter(|_| release.is_obeyed).map(|it| &it.holding) {
            _ if desk
                .turn
                .as_ref()
                .is_some_and(|it| matches!(it.stage, Stage::Asked(_, Some(_)))) =>
            {
                None
            }
            Some(it) if it.assignment.is_some() => Some(Err(Failure::Unknown(Cause::Displaced))),
            Some(it) if it.leaving.is_none() && !it.is_unsettled => Some(Ok(())),
            _ if self.ends(number).next().is_some() => None,
            // A desk that is heard may be deaf, so its crane is asked too.
            _ if desk.is_heard && !self.is_unaware(number) => None,
            _ => match (self.silent_witnesses(number, release), desk.is_heard) {
                (None, false) if !desk.is_expected => Some(Err(Failure::Unheard)),
                (Some(cranes), false) if cranes.is_empty() => {
                    desk.trail_until.is_none().then_some(Ok(()))
                }
                (cranes, _) => {
                    self.ask_witnesses(number, cranes.unwrap_or_default());
                    None
                }
            },
        }
    }

    /// That of a release whose time is over.
    fn last_outcome_of(&self, number: u16, release: &Pending) -> Result<(), Failure> {
        let desk = &self.desks[&number];
        let is_there = desk.is_heard || desk.is_expected;
        let has_witnessed =
            || self.silent_witnesses(number, release).is_some_and(|it| it.is_empty());
        if (is_there && release.is_obeyed) || self.ends(number).next().is_some() {
            Err(Failure::Unknown(Cause::Unconfirmed))
        } else if self.is_unaware(number) && has_witnessed() && desk.trail_until.is_none() {
            Ok(())
        } else {
            Err(Failure::Unheard)
        }
    }

    /// The desk has left the host's file.
    pub(super) fn drop_releases(&mut self, number: u16) {
        for release in std::mem::take(&mut self.desk(number).releases) {
            release.caller.into_iter().for_each(|it| self.answer(it.0, Err(Failure::Unheard)));
        }
    }

    /// Whether the desk has obeyed its last release.
    pub fn knows_of_release(&self, number: u16) -> bool {
        self.desks.get(&number).is_some_and(|it| !it.has_open_release())
    }

    /// Whether it still claims a crane.
    fn is_unaware(&self, number: u16) -> bool {
        self.desks[&number].claim.iter().any(|it| it.holding.assignment.is_some())
    }

    fn ask_witnesses(&mut self, number: u16, cranes: Vec<u16>) {
        if self.desks[&number].awaited.is_empty() {
            cranes.iter().for_each(|&it| self.ask_again(it, number));
            self.desk(number).awaited.extend(&cranes);
        }
    }

    /// A crane that a desk's release waits for has answered, or has lost its session.
    pub(super) fn note_witness(&mut self, crane: u16, number: u16) {
        let Some(desk) = self.desks.get_mut(&number) else { return };
        desk.awaited.remove(&crane);
        if desk.awaited.is_empty() || self.cranes[&crane].run.is_none() {
            self.settle_releases(None, number);
            self.publish(number);
        }
    }

    /// The requests to end or demote a grant of this desk's that wait for their answers.
    fn ends(&self, number: u16) -> impl Iterator<Item = &Queued> {
        let requests = self.cranes.values().flat_map(|it| it.requests());
        let left = self.desks[&number].left;
        requests.filter(move |it| {
            it.desk == number
                && Some(it.grant) != left
                && matches!(it.verb, Request::End | Request::Demote)
        })
    }

    /// The word of the cranes that a desk has last had, or else of all, can stand in for its own. These have not answered
    /// since the release began. There are none if one has no session, or was not free of the desk when it last answered.
    fn silent_witnesses(&self, number: u16, release: &Pending) -> Option<Vec<u16>> {
        let desk = &self.desks[&number];
        let is_over = |it: &Assignment| {
            self.has_crane_of(it) && desk.end_of(it.grant).is_some_and(|it| it.at_crane)
        };
        let mut cranes = Vec::from_iter(desk.named().map(|it| it.crane).chain(desk.freed));
        if cranes.is_empty() && desk.claim.is_some() {
            cranes.extend(self.cranes.keys());
        }
        let has_session = |it: &u16| self.cranes.get(it).is_some_and(|it| it.run.is_some());
        // Only the desk can say that the crane which has named it was its last.
        let is_known = |it: &Crane| desk.claim.is_some() || it.run.is_some() || it.is_elsewhere;
        let can_tell = !cranes.is_empty()
            && self.cranes.values().all(is_known)
            && cranes.iter().all(has_session)
            && desk.claim.iter().all(|it| it.rival.is_none());
        cranes.retain(|it| {
            self.cranes.get(it).is_some_and(|it| it.answered <= release.last_question)
        });
        (can_tell && desk.named().all(is_over) && self.driven_by(number).is_empty())
            .then_some(cranes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effect;

    #[test]
    fn a_desk_that_may_only_have_stalled_fails_no_release_as_unheard() {
        for stays_silent in [false, true] {
            let (mut host, now) = (Host::new(0), Time::default() + COMMAND_WITHIN);
            let outcome = |host: &mut Host| {
                std::iter::from_fn(|| host.poll_effect()).find_map(|it| match it {
                    Effect::Done { outcome, .. } => Some(outcome),
                    _ => None,
                })
            };
            host.add_desk(1, true, None);
            host.set_desk_expected(1, true);
            host.set_desk_heard(1, true);
            host.release(now, 1, Release { desk: 1, may_end_drive: true, given: now.into() });
            // It has just started, so a crane may still deliver its commands.
            let mut desk = crate::Desk::restarted(now);
            desk.add_host(0, "host");
            desk.handle_offer(now, 0, &host.offer(now, 1).unwrap(), now);
            host.handle_claim(now, 1, desk.claim(now, 0, true), now);
            host.set_desk_heard(1, false);
            assert_eq!(outcome(&mut host), None);
            host.set_desk_expected(1, !stays_silent);
            host.follow(now + COMMAND_WITHIN, 1);
            let failure =
                if stays_silent { Failure::Unheard } else { Failure::Unknown(Cause::Unconfirmed) };
            assert_eq!(outcome(&mut host), Some(Err(failure)));
        }
    }
}
