//! The steps in which a host joins a desk's streams to a crane's, and the ways in which that ends.
//!
//! Each step waits for the one before, so two desks never overlap at a crane, and a desk writes nothing for a crane
//! before that obeys it. They are the same for a new assignment and for one that follows its crane.
//!
//! A direct driver's service joins nothing. It brings the desk its grant, and tells it which host has the crane.

use hawser_wire::Time;
use hawser_wire::format::record::{Grant, Verb};

use super::{Effect, Host};
use crate::{Assignment, Cause, Mode, NOBODY};

/// What a host does for one desk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Service {
    pub assignment: Assignment,
    pub step: Step,
    /// The crane has listed the grant in its present session.
    pub is_listed: bool,
    /// The crane's newest epochs are this desk's.
    pub drives: bool,
    /// The ticket with which the desk was last offered it.
    pub began: Option<u64>,
    /// The desk's revision then, and the time.
    pub revision: Option<u64>,
    pub began_at: Time,
    /// The desk may keep the grant: the crane has committed it, and the desk has been offered it here or at another host.
    pub is_confirmed: bool,
    /// That of its last change.
    pub cause: Cause,
}

/// What a service waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub(super) enum Step {
    /// The crane lists the grant, and accepts epochs with a driver's number.
    Crane,
    /// The desk takes the offer.
    Desk,
    /// The desk accepts its epochs.
    Shown,
    /// The desk's own streams get theirs.
    Streams,
    Done,
}

impl Host {
    pub(super) fn service(&self, desk: u16) -> Option<&Service> {
        self.desks.get(&desk)?.service.as_ref()
    }

    /// What it serves the desk with, or has until the crane's last session.
    pub fn assignment(&self, desk: u16) -> Option<&Assignment> {
        self.service(desk).map(|it| &it.assignment)
    }

    /// The crane whose streams the desk gets, so that a stream which a reload brings can join them.
    pub fn shown(&self, desk: u16) -> Option<&Assignment> {
        let shown = self.service(desk).filter(|it| it.step >= Step::Shown);
        shown.map(|it| &it.assignment).filter(|it| !it.drives_directly())
    }

    /// The desk that is about to drive a crane directly, or else does. The crane's streams may come from that desk.
    pub fn copier(&self, crane: u16) -> Option<u16> {
        let own = self.cranes.get(&crane)?;
        let is_served = |desk, grant| {
            self.assignment(desk).is_some_and(|it| it.grant == grant && it.drives_directly())
        };
        [own.offered, own.driver]
            .into_iter()
            .flatten()
            .find(|it| is_served(it.desk, it.grant))
            .map(|it| it.desk)
    }

    /// The crane whose newest epochs are this desk's.
    pub fn driven(&self, desk: u16) -> Option<u16> {
        self.service(desk).filter(|it| it.drives).map(|it| it.assignment.crane)
    }

    /// Whether the host waits for the desk to accept the epochs of a [`Show`](Effect::Show).
    pub fn awaits_desk_epochs(&self, desk: u16) -> bool {
        self.service(desk).is_some_and(|it| it.step == Step::Shown)
    }

    /// It has accepted them, or refuses their streams.
    pub fn note_desk_has_epochs(&mut self, now: Time, desk: u16) {
        let service = self.desk(desk).service.iter_mut().filter(|it| it.step == Step::Shown);
        service.for_each(|it| it.step = Step::Streams);
        self.follow(now, desk);
    }

    /// Starts at the first step. A driver's epochs must have been asked for.
    pub(super) fn begin(&mut self, desk: u16, mut service: Service) {
        let Assignment { crane, mode, is_direct, .. } = service.assignment;
        (service.step, service.drives) = (Step::Crane, mode == Mode::Control && !is_direct);
        let cause = service.assignment.drives_directly().then_some(Cause::Assigned);
        self.effects.push_back(Effect::Hide { desk, cause });
        self.effects.extend(cause.map(|_| Effect::Copy { crane }));
        self.desk(desk).service = Some(service);
    }

    /// The assignment with this grant, if the desk should get that once the crane has listed it.
    pub(super) fn candidate(&self, crane: u16, desk: u16, grant: Grant) -> Option<Assignment> {
        let own = self.desks.get(&desk).filter(|_| !self.is_stopping)?;
        let assignment = match &own.service {
            Some(service) => Some(&service.assignment).filter(|_| service.is_confirmed),
            None => own.claimed(),
        };
        assignment.filter(|it| (it.crane, it.grant) == (crane, grant)).cloned()
    }

    /// The crane has just said that it lists a grant from an earlier session, or from another host.
    pub(super) fn serve(&mut self, crane: u16, desk: u16, grant: Grant) {
        let Some(mut assignment) = self.candidate(crane, desk, grant) else { return };
        if self.service(desk).is_some_and(|it| it.is_listed) {
            return;
        }
        let has_lost_drive = self.service(desk).filter(|it| it.step == Step::Crane);
        let mut cause = has_lost_drive.map_or(Cause::Followed, |it| it.cause);
        if assignment.mode == Mode::Watch {
            if self.cranes[&crane].is_driven_by(grant) {
                self.request(crane, Verb::Demote, desk, grant);
            }
        } else if self.mode_at(crane, grant) == Mode::Watch {
            cause = match self.cranes[&crane].driver {
                Some(_) => Cause::Displaced,
                None if self.desks[&desk].may_control => Cause::CraneGone,
                None => Cause::Reloaded,
            };
            self.end_control(desk, cause);
            assignment.mode = Mode::Watch;
        }
        assignment.name.clone_from(&self.cranes[&crane].name);
        // A watcher that has stayed here has kept its place in the crane's streams.
        if assignment.mode == Mode::Control
            || self.service(desk).is_none_or(|it| it.step < Step::Desk)
        {
            let began = self.service(desk).and_then(|it| it.began);
            self.begin(
                desk,
                Service { began, is_confirmed: true, ..Service::new(assignment, cause) },
            );
            self.driven(desk).into_iter().for_each(|crane| self.renew(crane, desk, false));
        }
        self.mark_listed(desk);
    }

    pub(super) fn mark_listed(&mut self, desk: u16) {
        let Some(crane) = self.service(desk).map(|it| it.assignment.crane) else { return };
        let (run, own) = (self.crane(crane).run.expect("it has answered"), self.desk(desk));
        let Some(service) = &mut own.service else { return };
        (service.is_listed, service.assignment.run) = (true, run);
        own.listed = Some((service.assignment.grant, run));
    }

    /// Takes each step that has become possible.
    pub(super) fn advance(&mut self, now: Time, desk: u16) {
        let Some(own) = self.desks.get_mut(&desk) else { return };
        let revision = own.claim_since(0).map(|it| it.revision);
        let Some(service) = &mut own.service else { return };
        let crane = service.assignment.crane;
        let is_direct = service.assignment.drives_directly();
        if service.step == Step::Crane
            && service.is_listed
            && !(service.drives && self.cranes[&crane].is_renewing)
        {
            self.effects.extend(service.drives.then_some(Effect::Obey { crane, desk }));
            (service.step, service.began) = (Step::Desk, Some(own.ticket + 1));
            (service.revision, service.began_at) = (revision, now);
            (service.is_confirmed, own.offered_at) =
                (service.is_confirmed || !is_direct, own.ticket + 1);
        }
        let claim = own.claim.as_ref().filter(|it| it.is_here && Some(it.seen) >= service.began);
        if service.step == Step::Desk && claim.is_some() {
            self.effects.extend((!is_direct).then_some(Effect::Show { desk, crane }));
            service.step = if is_direct { Step::Streams } else { Step::Shown };
        }
        if service.step == Step::Streams
            && service.is_confirmed
            && claim.is_some_and(|it| it.is_ready)
        {
            service.step = Step::Done;
            let (assignment, cause) = (Some(service.assignment.clone()), service.cause);
            self.effects.push_back(Effect::Changed { desk, assignment, cause, is_new: true });
        }
    }

    /// The crane's session has ended. The desk keeps its streams, which say that the crane is not heard.
    pub(super) fn suspend(&mut self, desk: u16) {
        match self.service(desk) {
            Some(it) if !it.is_confirmed => self.end(desk, Cause::CraneGone),
            // A direct driver that has just lost control must still hear of that.
            Some(it)
                if it.step == Step::Crane && !(it.assignment.is_direct && it.began.is_some()) =>
            {
                _ = self.leave(desk, Cause::CraneGone)
            }
            _ => {
                self.stop_commands(desk, false);
                self.desk(desk).service.iter_mut().for_each(|it| it.is_listed = false);
            }
        }
        self.publish(desk);
    }

    /// Makes a driver a watcher for good. An assignment that is not confirmed yet fails.
    pub fn end_control(&mut self, desk: u16, cause: Cause) {
        let Some(service) = self.service(desk).filter(|it| it.assignment.mode == Mode::Control)
        else {
            return;
        };
        let Assignment { crane, grant, .. } = service.assignment;
        if self.is_stopping {
            return self.suspend(desk);
        } else if !service.is_confirmed {
            self.end(desk, cause);
        } else {
            self.stop_commands(desk, false);
            self.request(crane, Verb::Demote, desk, grant);
            let service = self.desk(desk).service.as_mut().expect("it was found above");
            (service.assignment.mode, service.cause) = (Mode::Watch, cause);
            // A direct driver has had no streams from this host. It gets them as any watcher does, on the crane's word.
            let is_direct = service.assignment.is_direct;
            if is_direct {
                (service.step, service.is_listed) = (Step::Crane, false);
            }
            let assignment = Some(service.assignment.clone());
            self.effects.push_back(Effect::Changed { desk, assignment, cause, is_new: false });
            if is_direct {
                self.request(crane, Verb::Check, desk, grant);
            }
        }
        self.publish(desk);
    }

    /// Ends the grant of a desk's service for good.
    pub(super) fn end(&mut self, desk: u16, cause: Cause) {
        if let Some(service) = self.leave(desk, cause) {
            let Assignment { crane, grant, .. } = service.assignment;
            self.revoke(desk, (crane, grant), cause);
        }
    }

    /// Has the crane end a grant, and serves that no more in their session. The desk hears of it on the crane's word.
    pub(super) fn revoke(&mut self, desk: u16, (crane, grant): (u16, Grant), cause: Cause) {
        self.desk(desk).note_end((crane, grant), cause, false);
        self.request(crane, Verb::End, desk, grant);
    }

    /// Stops serving a desk, which may go on at another host.
    pub(super) fn leave(&mut self, desk: u16, cause: Cause) -> Option<Service> {
        let service = self.cut(desk, cause)?;
        self.effects.push_back(Effect::Hide { desk, cause: Some(cause) });
        self.effects.push_back(Effect::Changed { desk, assignment: None, cause, is_new: false });
        Some(service)
    }

    /// Stops the commands of a service, and drops it.
    pub(super) fn cut(&mut self, desk: u16, cause: Cause) -> Option<Service> {
        self.service(desk)?;
        self.stop_commands(desk, cause == Cause::DeskGone);
        self.desk(desk).service.take()
    }

    pub(super) fn stop_commands(&mut self, desk: u16, runs_out: bool) {
        let direct = self.assignment(desk).filter(|it| it.drives_directly());
        self.effects.extend(direct.map(|it| Effect::Copy { crane: it.crane }));
        if let Some(service) = self.desk(desk).service.as_mut().filter(|it| it.drives) {
            service.drives = false;
            let crane = service.assignment.crane;
            self.renew(crane, NOBODY, runs_out);
        }
    }

    pub(super) fn renew(&mut self, crane: u16, origin: u16, runs_out: bool) {
        self.crane(crane).is_renewing = true;
        self.effects.push_back(Effect::Renew { crane, origin, runs_out });
    }
}

impl Service {
    pub fn new(assignment: Assignment, cause: Cause) -> Self {
        let (is_listed, drives, began, revision, began_at, is_confirmed) = Default::default();
        Self {
            assignment,
            step: Step::Crane,
            is_listed,
            drives,
            began,
            revision,
            began_at,
            is_confirmed,
            cause,
        }
    }
}
