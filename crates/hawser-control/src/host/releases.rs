//! A desk's release. It succeeds only on a word that was given after its start: the desk's, or else that of its cranes.

use hawser_wire::Time;
use hawser_wire::format::record::{Grant, Verb as Request};

use super::cranes::Queued;
use super::{CommandId, Host, Refusal};
use crate::note::Verb;
use crate::{Assignment, Cause, Date};

/// A command that leaves a desk with no crane.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    /// The desk's number.
    pub desk: u16,
    /// Otherwise it fails if the desk controls a crane.
    pub may_end_drive: bool,
    /// When it was given.
    pub date: Date,
    /// It fails unless it is confirmed by then.
    pub fails_at: Time,
}

/// A desk's last release, until the desk has judged it. It outlasts its command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pending {
    pub date: Date,
    pub ticket: u64,
    /// What the desk had, as far as the host knew.
    pub grant: Option<Grant>,
    pub may_end_drive: bool,
}

impl Host {
    /// Starts a release, after which nothing that the desk writes passes this host. It gives nobody control, so it may be
    /// of any age, unless it would undo a later assignment.
    pub fn release(&mut self, now: Time, id: CommandId, command: Release) -> Result<(), Refusal> {
        let Release { desk: number, may_end_drive, date, fails_at } = command;
        let desk = self.desks.get(&number).ok_or(Refusal::DeskUnheard)?;
        let claimed = desk.claim.as_ref().and_then(|it| it.holding.assignment.clone());
        let has_crane = desk.service.is_some()
            || claimed.as_ref().is_some_and(|it| desk.end_of(it.grant).is_none());
        let driven = self.driven_by(number);
        let is_later =
            |crane: u16| desk.service.is_none() && !date.follows(self.cranes[&crane].commanded);
        if !may_end_drive && desk.controls() {
            return Err(Refusal::Controls);
        } else if (has_crane && !date.follows(desk.commanded))
            || driven.iter().any(|it| is_later(it.0))
        {
            return Err(Refusal::TooOld);
        }
        let served = self.assignment(number).map(|it| it.grant);
        let grant = served.or(claimed.as_ref().map(|it| it.grant));
        let grant = grant.or(driven.first().map(|it| it.1.grant));
        // The grant of another host's crane stays until the desk has judged the command.
        let driven = driven.iter().map(|it| self.drive_of(it.0, it.1));
        let own = Vec::from_iter(driven.chain(claimed.filter(|it| self.has_crane_of(it))));
        self.desk(number).commanded.advance(date);
        self.end(number, Cause::Released);
        for assignment in &own {
            if self.desks[&number].end_of(assignment.grant).is_none_or(|it| !it.at_crane) {
                self.revoke(number, assignment, Cause::Released);
            }
        }
        let command = self.start(number, id, Verb::Release, (date, fails_at), may_end_drive);
        command.has_acted |= served.is_some() || !own.is_empty();
        let (mut date, may_end_drive) = (command.date, command.may_end_drive);
        let desk = self.desk(number);
        desk.release.iter().for_each(|it| date.advance(it.date));
        desk.release = Some(Pending { date, ticket: desk.ticket + 1, grant, may_end_drive });
        self.follow(now, number);
        Ok(())
    }

    /// A crane has named its driver in the first answer of a session. A release that is pending ends that drive, unless a
    /// later command has repeated it.
    pub(super) fn resume_release(&mut self, crane: u16, number: u16, grant: Grant) {
        let commanded = self.cranes[&crane].commanded;
        let Some(desk) = self.desks.get_mut(&number) else { return };
        let ends_it =
            |it: Pending| it.grant == Some(grant) && it.may_end_drive && it.date.follows(commanded);
        if desk.release.is_some_and(ends_it) {
            desk.note_end((crane, grant), Cause::Released, false);
        }
        desk.commanded.advance(commanded);
    }

    /// A desk that is heard says what it has stopped driving, until some host brings it the crane's word on that.
    pub(super) fn settle_release(&mut self, number: u16) {
        let desk = &self.desks[&number];
        let Some(command) = desk.command.as_ref().filter(|it| it.verb == Verb::Release) else {
            return;
        };
        let ends_a_drive = self.ends(number).any(|it| it.is_of_driver);
        let outcome = match command.ticket.and_then(|it| desk.claim_since(it)) {
            Some(claim) if Some(claim.refused) == command.ticket && !command.has_acted => {
                let lacks_right = !command.may_end_drive && desk.controls();
                Err(if lacks_right { Refusal::Controls } else { Refusal::TooOld })
            }
            Some(claim)
                if Some(claim.refused) == command.ticket || claim.holding.assignment.is_some() =>
            {
                Err(Refusal::Ended(Cause::Displaced))
            }
            Some(claim) if claim.holding.leaving.is_none() && !ends_a_drive => Ok(()),
            _ if self.ends(number).next().is_some() => return,
            // A desk that is heard may be deaf, so its crane is asked too.
            _ if desk.is_heard && !self.is_unaware(number) => return,
            _ => match (self.silent_witnesses(number), desk.is_heard) {
                (None, false) if desk.is_expected => return,
                (None, false) => Err(Refusal::DeskUnheard),
                (Some(cranes), false) if cranes.is_empty() => Ok(()),
                (cranes, _) => return self.ask_witnesses(number, cranes.unwrap_or_default()),
            },
        };
        self.finish(number, outcome);
    }

    /// Ends a release whose time is over.
    pub(super) fn expire_release(&mut self, number: u16) {
        let desk = &self.desks[&number];
        let ticket = desk.command.as_ref().and_then(|it| it.ticket);
        let has_it = ticket.and_then(|it| desk.claim_since(it)).is_some()
            || desk.claim.iter().any(|it| it.holds_back == ticket);
        let is_there = desk.is_heard || desk.is_expected;
        let outcome = if (is_there && has_it) || self.ends(number).next().is_some() {
            Err(Refusal::Ended(Cause::Unconfirmed))
        } else if self.is_unaware(number) && self.has_witnessed(number) {
            Ok(())
        } else {
            Err(Refusal::DeskUnheard)
        };
        self.finish(number, outcome);
    }

    /// Whether the desk has answered its last release.
    pub fn knows_of_release(&self, number: u16) -> bool {
        self.desks.get(&number).is_some_and(|it| it.release.is_none())
    }

    /// Whether it still claims a crane. One that has obeyed holds back its word only while a crane may deliver its commands.
    fn is_unaware(&self, number: u16) -> bool {
        self.desks[&number].claim.iter().any(|it| it.holding.assignment.is_some())
    }

    fn has_witnessed(&self, number: u16) -> bool {
        self.silent_witnesses(number).is_some_and(|it| it.is_empty())
    }

    fn ask_witnesses(&mut self, number: u16, cranes: Vec<u16>) {
        cranes.iter().for_each(|&it| self.ask_again(it, number));
        self.desk(number).command.iter_mut().for_each(|it| it.awaited.extend(&cranes));
    }

    /// A crane that a desk's release waits for has answered, or has lost its session.
    pub(super) fn note_witness(&mut self, crane: u16, number: u16) {
        let Some(command) = self.desks.get_mut(&number).and_then(|it| it.command.as_mut()) else {
            return;
        };
        command.awaited.remove(&crane);
        if command.awaited.is_empty() || self.cranes[&crane].run.is_none() {
            self.settle_release(number);
            self.publish(number);
        }
    }

    /// The requests to end or demote a grant of this desk's that wait for their answers.
    fn ends(&self, number: u16) -> impl Iterator<Item = &Queued> {
        let requests = self.cranes.values().flat_map(|it| it.requests());
        requests.filter(move |it| {
            it.desk == number && matches!(it.verb, Request::End | Request::Demote)
        })
    }

    /// The word of the cranes that a desk has last had, or else of all, can stand in for its own. These have not answered
    /// since its release began. There are none if one has no session, or was not free of the desk when it last answered.
    fn silent_witnesses(&self, number: u16) -> Option<Vec<u16>> {
        let desk = &self.desks[&number];
        let is_over = |it: &Assignment| {
            self.has_crane_of(it) && desk.end_of(it.grant).is_some_and(|it| it.at_crane)
        };
        let mut cranes = Vec::from_iter(desk.named().map(|it| it.crane).chain(desk.freed));
        if cranes.is_empty() && desk.claim.is_some() {
            cranes.extend(self.cranes.keys());
        }
        let has_session = |it: &u16| self.cranes.get(it).is_some_and(|it| it.run.is_some());
        let can_tell = !cranes.is_empty() && cranes.iter().all(has_session);
        let since = desk.command.as_ref()?.last_question;
        cranes.retain(|it| self.cranes.get(it).is_some_and(|it| it.answered <= since));
        (can_tell && desk.named().all(is_over) && self.driven_by(number).is_empty())
            .then_some(cranes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{COMMAND_WITHIN, Effect, Given};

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
            let (date, fails_at) = (Given::from(now).into(), now + COMMAND_WITHIN);
            host.release(now, 1, Release { desk: 1, may_end_drive: true, date, fails_at }).unwrap();
            // It has just started, so it holds its word back.
            let mut desk = crate::Desk::restarted(now);
            desk.add_host(0, "host");
            desk.handle_offer(0, &host.offer(now, 1).unwrap(), now);
            host.handle_claim(now, 1, desk.claim(now, 0, true), now);
            host.set_desk_heard(1, false);
            assert_eq!(outcome(&mut host), None);
            host.set_desk_expected(1, !stays_silent);
            host.follow(fails_at, 1);
            let refusal = if stays_silent {
                Refusal::DeskUnheard
            } else {
                Refusal::Ended(Cause::Unconfirmed)
            };
            assert_eq!(outcome(&mut host), Some(Err(refusal)));
        }
    }
}
