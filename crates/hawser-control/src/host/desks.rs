//! The offers to a desk, and what follows from its claims.
//!
//! A claim may be older than what the host has done or read since. So it counts against a grant only once it has seen the
//! ticket that was issued after that.

use std::collections::BTreeSet;

use hawser_wire::format::record::{Grant, Verb};
use hawser_wire::{Time, TimeDelta};

use super::assignments::Turn;
use super::cranes::Driver;
use super::releases::Pending;
use super::service::{Service, Step};
use super::{Assign, CommandId, Effect, Failure, Host, Refusal};
use crate::note::{self, Stay, Terms};
use crate::order::latest_of;
use crate::{Assignment, Cause, Claim, Given, Mode, Offer};

/// A desk holds one grant, but it may have missed a few since.
const MOST_ENDED: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Desk {
    pub may_control: bool,
    /// It may drive directly, with tokens of this version.
    pub direct: Option<u32>,
    /// Its own file has a direct drive, from this [distance](crate::DriveTerms::distance).
    pub distance: Option<TimeDelta>,
    pub is_heard: bool,
    /// If it is not heard, that may only be a stall.
    pub is_expected: bool,
    /// Its last. It may be of an earlier session, and has then seen no ticket.
    pub claim: Option<Claim>,
    pub service: Option<Service>,
    /// The ticket with which it was last offered one.
    pub offered_at: u64,
    pub turn: Option<Turn>,
    /// The assignments that wait for theirs, by their dates.
    pub waiting: Vec<(CommandId, Assign)>,
    pub releases: Vec<Pending>,
    /// The cranes whose word those wait for.
    pub awaited: BTreeSet<u16>,
    /// When this host's last assignment was given that may have acted, and by when its last release.
    pub assigned: Given,
    pub released_by: Time,
    /// No other command in the revision of its claim was given after this.
    pub others_by: Time,
    /// The date of the last assignment in that revision is not before this.
    pub dated_from: Time,
    /// If it has been released and then assigned, a release from after this time follows one of the two. For the assignment
    /// that is only likely: it takes the desk's word to have been under way for half the time that it can have been.
    pub reassigned_by: Time,
    /// Until then a crane that its claim does not name may deliver its commands.
    pub trail_until: Option<Time>,
    /// The last grant that its crane has listed to this host, with the run of that record.
    pub listed: Option<(Grant, u64)>,
    pub ended: Vec<Ended>,
    /// The last end that its crane's session has not outlasted. The crane may have obeyed that.
    pub unanswered: Option<Ended>,
    /// The last grant that it has left for another of this host's. Its claims say for how long that has a trail.
    pub left: Option<Grant>,
    /// The crane that has ended its drive since its last claim.
    pub freed: Option<u16>,
    /// What it is told, and the ticket of that.
    terms: Terms,
    pub ticket: u64,
}

/// A grant that the host has ended, or has found ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Ended {
    pub grant: Grant,
    pub crane: u16,
    pub cause: Cause,
    /// The crane has said that it does not have the grant.
    pub at_crane: bool,
}

/// What a host can say of a desk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// Its crane, if this host has that. Or one of this host's file that it drives directly, or waits for.
    pub assignment: Option<Assignment>,
    /// The desk has said so since the last change, and since it was last out of reach.
    pub is_confirmed: bool,
    /// This host joins it to the crane's present session, or it has last said that it hears its crane directly.
    pub is_served: bool,
}

impl Desk {
    /// The assignment that it claims, unless that must not be served.
    pub fn claimed(&self) -> Option<&Assignment> {
        let holding = &self.claim.as_ref().filter(|it| it.number > 0)?.holding;
        holding
            .assignment
            .as_ref()
            .filter(|it| holding.is_confirmed && self.end_of(it.grant).is_none())
    }

    /// The assignment that it gets as soon as its crane has listed that.
    pub fn unchecked(&self) -> Option<&Assignment> {
        match &self.service {
            Some(it) => Some(&it.assignment).filter(|_| it.is_confirmed && !it.is_listed),
            None => self.claimed(),
        }
    }

    /// A release that it has yet to judge comes first.
    pub fn may_begin_turn(&self) -> bool {
        !self.waiting.is_empty()
            && self.turn.is_none()
            && self.claim_since(0).is_some()
            && !self.has_open_release()
    }

    /// The assignments in its last claim.
    pub fn named(&self) -> impl Iterator<Item = &Assignment> {
        self.claim.iter().flat_map(|it| it.holding.assignment.iter().chain(&it.holding.leaving))
    }

    /// The cranes that it may have to do with.
    pub fn cranes(&self) -> impl Iterator<Item = u16> {
        self.named().chain(self.service.as_ref().map(|it| &it.assignment)).map(|it| it.crane)
    }

    /// Its claim, if that was written after it had this ticket.
    pub fn claim_since(&self, ticket: u64) -> Option<&Claim> {
        self.claim.as_ref().filter(|it| it.number > 0 && it.seen >= ticket)
    }

    pub fn end_of(&self, grant: Grant) -> Option<Ended> {
        self.ended.iter().copied().find(|it| it.grant == grant)
    }

    /// A grant that has ended before keeps its cause, unless a release finds that the crane does not know yet.
    pub fn note_end(&mut self, (crane, grant): (u16, Grant), cause: Cause, at_crane: bool) {
        match self.ended.iter_mut().find(|it| it.grant == grant) {
            Some(known) if cause == Cause::Released && !(at_crane || known.at_crane) => {
                known.cause = cause
            }
            Some(known) => known.at_crane |= at_crane,
            None => self.ended.push(Ended { grant, crane, cause, at_crane }),
        }
        let is_named = |ended: &Ended| self.named().any(|it| it.grant == ended.grant);
        if let Some(oldest) = self.ended.iter().position(|it| !is_named(it))
            && self.ended.len() > MOST_ENDED
        {
            self.ended.remove(oldest);
        }
    }

    fn new_terms(&self, stay: Option<(Grant, Stay)>) -> Terms {
        let repeat = self.turn.as_ref().filter(|it| it.committed().is_some_and(|it| it.is_repeat));
        let service = self.service.as_ref().and_then(|it| {
            let operator = repeat.map_or(&it.assignment.operator, |it| &it.wish().operator).clone();
            Some(note::Service {
                assignment: Assignment { operator, ..it.assignment.clone() },
                began: it.began?,
                revision: it.revision,
                began_ns: it.began_at.as_nanos(),
                is_confirmed: it.is_confirmed,
                has_crane: it.is_listed,
                takes_commands: it.drives && it.step >= Step::Desk,
                cause: if repeat.is_some() { Cause::Assigned } else { it.cause },
            })
        });
        let turn =
            self.turn.as_ref().map(|it| it.note(service.as_ref().map(|it| it.assignment.grant)));
        let ended = self.ended.iter().filter(|it| it.at_crane);
        let ended = ended.map(|&Ended { grant, cause, .. }| note::Ended { grant, cause }).collect();
        Terms { turn, release: self.release_note(), service, ended, stay }
    }

    fn is_behind(&self) -> bool {
        let awaits_streams = self.service.as_ref().is_some_and(|it| it.step == Step::Streams);
        self.claim_since(self.ticket).is_none() || awaits_streams
    }
}

impl Host {
    /// Adds a desk, or changes what it may do.
    /// With `direct` it may drive directly, but not under an earlier [version](crate::DriveTerms::version).
    pub fn add_desk(&mut self, number: u16, may_control: bool, direct: Option<u32>) {
        let desk = self.desks.entry(number).or_default();
        (desk.may_control, desk.direct) = (may_control, direct);
        self.driven_by(number).into_iter().for_each(|it| self.check_driver(it.0));
    }

    /// Call it before each claim, with the distance in the desk's own file if it drives directly.
    pub fn set_distance(&mut self, number: u16, distance: Option<TimeDelta>) {
        self.desks.get_mut(&number).into_iter().for_each(|it| it.distance = distance);
    }

    /// Whether a desk that is given control gets that by a connection of its own.
    pub fn drives_directly(&self, number: u16) -> bool {
        self.desks.get(&number).is_some_and(|it| it.distance.is_some())
    }

    /// Whether a desk has control of a crane or is about to get that, at any host, as far as this one knows.
    pub(super) fn controls(&self, number: u16) -> bool {
        let desk = &self.desks[&number];
        let claim = desk.claim_since(0);
        let claimed = claim.and_then(|it| it.holding.assignment.as_ref());
        let claimed = claimed.filter(|it| desk.end_of(it.grant).is_none_or(|it| !it.at_crane));
        // The host that serves a grant is the first to know that it only watches.
        let served = self.assignment(number);
        let other = claimed.filter(|it| served.is_none_or(|own| own.grant != it.grant));
        let modes = served.into_iter().chain(other).map(|it| it.mode);
        modes.chain(claim.and_then(|it| it.rival)).any(|it| it == Mode::Control)
    }

    /// The desk has left the host's file.
    pub fn remove_desk(&mut self, number: u16) {
        self.end_desk_session(number);
        if self.desks.contains_key(&number) {
            self.finish(number, Err(Failure::InDoubt));
            self.drop_releases(number);
            self.desks.remove(&number);
        }
        self.driven_by(number).into_iter().for_each(|it| self.check_driver(it.0));
    }

    /// The desk has stopped or restarted, or a reload has ended its connection.
    pub fn end_desk_session(&mut self, number: u16) {
        let Some(desk) = self.desks.get_mut(&number) else { return };
        (desk.is_heard, desk.is_expected) = (false, false);
        desk.claim.iter_mut().for_each(|it| (it.number, it.seen, it.is_here) = (0, 0, false));
        desk.forget_revisions();
        for (id, _) in std::mem::take(&mut desk.waiting) {
            self.answer(id, Err(Refusal::DeskUnheard.into()));
        }
        self.void_turn(number, Cause::DeskGone);
        // Unless the crane is here, the desk may be with another host by now. A direct drive needs no session with a host.
        let needs_it = |it: &Service| it.is_listed && !it.assignment.drives_directly();
        let ends = |it: &Service| !it.is_confirmed || (needs_it(it) && !self.is_stopping);
        match self.service(number).is_some_and(ends) {
            true => self.end(number, Cause::DeskGone),
            false => _ = self.leave(number, Cause::DeskGone),
        }
        self.settle_releases(None, number);
        self.publish(number);
    }

    /// Call it at each report of the desk's link. One that is not heard may take another crane meanwhile, so it must claim anew.
    pub fn set_desk_heard(&mut self, number: u16, is_heard: bool) {
        let Some(desk) = self.desks.get_mut(&number) else { return };
        if std::mem::replace(&mut desk.is_heard, is_heard) && !is_heard {
            self.probe(number);
        }
        self.settle_releases(None, number);
        self.publish(number);
    }

    /// While a desk is expected to be heard again soon, no release fails because it is silent.
    pub fn set_desk_expected(&mut self, number: u16, is_expected: bool) {
        let Some(desk) = self.desks.get_mut(&number) else { return };
        desk.is_expected = is_expected;
        if !is_expected {
            self.settle_releases(None, number);
            self.publish(number);
        }
    }

    /// Takes in a claim that was not written before `sent_at`, and is newer than the desk's last.
    pub fn handle_claim(&mut self, now: Time, number: u16, claim: Claim, sent_at: Time) {
        let Some(desk) = self.desks.get_mut(&number) else { return };
        let bound = latest_of(now, TimeDelta::from_nanos(claim.age_ns));
        let is_known = desk.claim_since(0).is_some_and(|it| it.revision == claim.revision);
        desk.others_by = if is_known { bound.min(desk.others_by) } else { bound };
        let date = sent_at - TimeDelta::from_nanos(claim.date_age_ns);
        desk.dated_from = if is_known { date.max(desk.dated_from) } else { date };
        let released_by = latest_of(now, TimeDelta::from_nanos(claim.release_age_ns));
        let (written_at, age) = (now - (now - sent_at) / 2, claim.date_age_ns);
        desk.reassigned_by = released_by.min(latest_of(written_at, TimeDelta::from_nanos(age)));
        desk.trail_until = Some(now + TimeDelta::from_nanos(claim.trail_ns));
        let wants_reply = claim.wants_reply;
        (desk.claim, desk.freed) = (Some(claim), None);
        self.follow(now, number);
        if wants_reply {
            self.tell(number);
        }
    }

    /// Draws all conclusions about a desk. Call it also regularly while a command waits.
    pub fn follow(&mut self, now: Time, number: u16) {
        if !self.desks.contains_key(&number) {
            return;
        }
        self.desk(number).trail_until.take_if(|it| *it <= now);
        self.judge_releases(number);
        self.end_released_grants(number);
        self.compare_service(number);
        self.compare_operator(number);
        self.compare_drivers(number);
        self.advance(now, number);
        self.follow_turns(now, number);
        self.settle_releases(Some(now), number);
        self.ask_about_claim(number);
        self.publish(number);
    }

    /// Ends what the desk no longer has.
    fn compare_service(&mut self, number: u16) {
        let desk = &self.desks[&number];
        let Some(service) = &desk.service else { return };
        // A claim of any age shows that the desk has left a grant for good, if it says so.
        let leaving = desk.claim.as_ref().and_then(|it| it.holding.leaving.as_ref());
        let has_left = leaving.is_some_and(|it| it.grant == service.assignment.grant);
        let since =
            service.began.filter(|_| !has_left).or((has_left || service.is_confirmed).then_some(0));
        let Some(claim) = since.and_then(|it| desk.claim_since(it)) else { return };
        match claim.holding.assignment.as_ref().filter(|it| it.grant == service.assignment.grant) {
            None if claim.holding.was_released && service.is_confirmed => {
                self.end(number, Cause::Released)
            }
            None => self.end(number, Cause::DeskGone),
            Some(_) if !claim.is_here && service.began.is_some() => {
                _ = self.leave(number, Cause::CraneGone)
            }
            Some(theirs) if theirs.mode == Mode::Watch => {
                self.end_control(number, Cause::CraneGone)
            }
            Some(_) => {}
        }
    }

    /// The desk has the operator, since a repeat that has failed may or may not have reached it.
    fn compare_operator(&mut self, number: u16) {
        let Desk { service: Some(service), claim: Some(claim), .. } =
            self.desks.get_mut(&number).expect("it was found")
        else {
            return;
        };
        let own = &mut service.assignment;
        let is_news = |it: &&Assignment| it.grant == own.grant && it.operator != own.operator;
        if let Some(theirs) = claim.holding.assignment.as_ref().filter(is_news) {
            own.operator.clone_from(&theirs.operator);
            let (assignment, cause) = (Some(own.clone()), Cause::Assigned);
            self.effects.push_back(Effect::Changed {
                desk: number,
                assignment,
                cause,
                is_new: false,
            });
        }
    }

    /// Frees each crane whose driver has gone while no host could tell it.
    fn compare_drivers(&mut self, number: u16) {
        for (crane, driver) in self.driven_by(number) {
            let desk = &self.desks[&number];
            let is_served =
                desk.service.as_ref().is_some_and(|it| it.assignment.grant == driver.grant);
            let claim = desk.claim_since(driver.ticket).filter(|_| !is_served);
            // Only the host that has made a grant can confirm it, and only while the desk is reserved.
            let has_left = claim.is_some_and(|Claim { holding, rival, reserved, .. }| {
                let has_it = holding.assignment.iter().any(|it| it.grant == driver.grant);
                holding.leaving.iter().any(|it| it.grant == driver.grant)
                    || (!(has_it && holding.is_confirmed) && rival.is_none() && reserved.is_none())
            });
            if has_left || desk.end_of(driver.grant).is_some() {
                self.desk(number).note_end((crane, driver.grant), Cause::DeskGone, false);
                self.request(crane, Verb::End, number, driver.grant);
            }
        }
    }

    /// Asks the crane about what the desk claims and does not get here, or has left.
    pub(super) fn ask_about_claim(&mut self, number: u16) {
        let desk = &self.desks[&number];
        let leaving = desk.claim.as_ref().and_then(|it| it.holding.leaving.as_ref());
        let is_unsettled = |it: &&Assignment| {
            desk.end_of(it.grant).map_or(Some(*it) == leaving, |it| !it.at_crane)
        };
        let checks = desk.unchecked().map(|it| (Verb::Check, it)).into_iter();
        let all = checks.chain(desk.named().filter(is_unsettled).map(|it| (Verb::End, it)));
        let all = all.filter(|it| self.has_crane_of(it.1) && !self.is_stopping);
        for (verb, crane, grant) in Vec::from_iter(all.map(|(verb, it)| (verb, it.crane, it.grant)))
        {
            let is_entering =
                |it: &super::cranes::Queued| (it.verb, it.grant) == (Verb::Restore, grant);
            if verb == Verb::End || !self.cranes[&crane].requests().any(is_entering) {
                self.request(crane, verb, number, grant);
            }
        }
    }

    /// Issues a new ticket, so that the next claim is known to be fresh.
    pub(super) fn probe(&mut self, number: u16) -> u64 {
        self.publish(number);
        self.tell(number);
        self.desk(number).ticket += 1;
        self.desk(number).ticket
    }

    /// Call it after each change of a desk.
    pub(super) fn publish(&mut self, number: u16) {
        let desk = &self.desks[&number];
        let last_served = desk.named().next().filter(|_| desk.claim.iter().any(|it| it.was_here));
        let held = self.assignment(number).or(last_served);
        let terms = desk.new_terms(held.and_then(|it| Some((it.grant, self.stay_of(it)?))));
        let desk = self.desk(number);
        if desk.terms != terms {
            (desk.terms, desk.ticket) = (terms, desk.ticket + 1);
            self.tell(number);
        }
    }

    fn tell(&mut self, desk: u16) {
        if !self.effects.contains(&Effect::Tell { desk }) {
            self.effects.push_back(Effect::Tell { desk });
        }
    }

    /// What it was last [told](Self::set_desk_heard).
    pub fn hears_desk(&self, number: u16) -> bool {
        self.desks.get(&number).is_some_and(|it| it.is_heard)
    }

    /// Whether to repeat the desk's offer.
    pub fn is_behind(&self, number: u16) -> bool {
        self.desks.get(&number).is_some_and(|it| it.is_heard && it.is_behind())
    }

    /// What to tell a desk now.
    pub fn offer(&self, now: Time, number: u16) -> Option<Offer> {
        let desk = self.desks.get(&number)?;
        // Until the crane has accepted its epochs, the desk would only hear that its last crane has gone.
        if desk.service.as_ref().is_some_and(|it| !it.is_confirmed && it.began.is_none()) {
            return None;
        }
        Some(Offer {
            ticket: desk.ticket,
            seen: desk.claim.as_ref().map_or(0, |it| it.number),
            wants_reply: desk.is_behind(),
            terms: desk.terms.clone(),
            at_ns: now.as_nanos(),
        })
    }

    /// There is none for a desk that it does not have.
    pub fn listing(&self, number: u16) -> Option<Listing> {
        let desk = self.desks.get(&number)?;
        let is_heard = desk.is_heard;
        let is_current = is_heard && desk.claim_since(desk.ticket).is_some();
        let is_waiting = |it: &&Assignment| {
            let is_unserved = desk.claim.as_ref().is_some_and(|it| !it.holding.is_served);
            is_heard
                && (is_unserved || it.drives_directly())
                && self.cranes.get(&it.crane).map_or(is_unserved, |crane| crane.name == it.name)
        };
        let (assignment, is_confirmed) = match (&desk.service, desk.claimed().filter(is_waiting)) {
            (Some(it), _) => (Some(it.assignment.clone()), is_current && it.step == Step::Done),
            (None, Some(claimed)) => (Some(claimed.clone()), is_current),
            (None, None) => {
                (self.driven_by(number).first().map(|it| self.drive_of(it.0, it.1)), false)
            }
        };
        let is_served = match assignment.as_ref().is_some_and(Assignment::drives_directly) {
            true => desk.claim.as_ref().is_none_or(|it| it.holding.is_served),
            false => desk.service.as_ref().is_some_and(|it| it.is_listed),
        };
        Some(Listing { assignment, is_confirmed, is_served })
    }

    /// Whether the desk says that it gets a crane, and this host gives it none.
    pub fn is_served_elsewhere(&self, number: u16) -> bool {
        let desk = self.desks.get(&number).filter(|it| it.is_heard && it.service.is_none());
        let claim = desk.filter(|it| it.claimed().is_some()).and_then(|it| it.claim.as_ref());
        claim.is_some_and(|it| it.holding.is_served)
    }

    /// The desk that a crane's record has in control.
    pub fn driver(&self, crane: u16) -> Option<u16> {
        Some(self.cranes.get(&crane)?.driver?.desk)
    }

    /// A drive that the host knows only from the crane's record.
    pub(super) fn drive_of(&self, crane: u16, Driver { grant, direct, .. }: Driver) -> Assignment {
        let (name, run) =
            (self.cranes[&crane].name.clone(), self.cranes[&crane].run.unwrap_or_default());
        Assignment {
            grant,
            crane,
            name,
            run,
            mode: Mode::Control,
            is_direct: direct.is_some(),
            operator: None,
        }
    }
}

/// What the model's wires and judge must know.
#[cfg(test)]
impl Host {
    pub(crate) fn began(&self, desk: u16) -> Option<u64> {
        self.service(desk).filter(|it| it.step >= Step::Desk)?.began
    }
}
