//! A desk's side: it holds one grant at most, and takes its crane's streams from whichever host has last offered them.

use std::collections::BTreeMap;

use hawser_wire::{Time, TimeDelta};

use crate::note::{Age, Holding, Service, Stay, Terms, Verb};
use crate::{Assignment, Cause, Claim, Date, Given, Grant, Mode, Offer};

/// A message is waited out for its deadline and one part in so many more, which covers the clocks' drift.
const SPARE_PARTS: u64 = 8;

/// `H` names a host.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Desk<H> {
    holding: Holding,
    route: Option<Route<H>>,
    /// Whether the host of that route has the crane.
    has_crane: bool,
    /// The direct drive in which it hears its crane.
    heard: Option<Grant>,
    /// Why the assignment or the route has last changed.
    cause: Cause,
    /// What its hosts are told, with the number of that.
    told: (Holding, Option<H>, u64),
    /// The last command that it has obeyed, and the host that has brought it.
    last: (Date, Option<H>),
    /// When that command came.
    obeyed_at: Time,
    hosts: BTreeMap<H, Link>,
    /// What its file calls each host. A reload can give a name another connection.
    names: BTreeMap<H, String>,
    /// The last host that has served it, and the crane's stay there.
    served_by: Option<(String, Option<Stay>)>,
    /// Each grant whose commands a crane may still deliver, and since when it has written none. The grant of an earlier
    /// process is not known.
    in_flight: BTreeMap<Option<Grant>, Option<Time>>,
}

/// The way to a desk's crane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route<H> {
    /// The host that passes its streams on.
    pub host: H,
    /// With each new value, the desk leaves all its epochs.
    pub began: u64,
    /// The crane's number.
    pub crane: u16,
    /// Whether the desk sends its commands.
    pub sends: bool,
}

/// A desk's own connection to its crane. It lasts as long as the grant lets the desk control, whatever becomes of the hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Drive {
    /// The connection proves it.
    pub grant: Grant,
    /// The crane's number.
    pub crane: u16,
    /// Its command has succeeded, so the desk sends its commands.
    pub sends: bool,
}

/// What it knows of one host's session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Link {
    ticket: u64,
    /// The last claim that the host has had.
    seen: u64,
    refused: u64,
    /// The ticket of the release that the host waits for.
    release: Option<u64>,
    is_down: bool,
}

impl<H> Default for Desk<H> {
    fn default() -> Self {
        let (holding, route, has_crane, heard, cause, last, hosts, in_flight) = Default::default();
        let (obeyed_at, names, served_by) = Default::default();
        let told = (Holding::default(), None, 1);
        Self {
            holding,
            route,
            has_crane,
            heard,
            cause,
            told,
            last,
            obeyed_at,
            hosts,
            names,
            served_by,
            in_flight,
        }
    }
}

impl<H: Copy + Ord> Desk<H> {
    /// One whose earlier process may have driven any crane until `now`.
    pub fn restarted(now: Time) -> Self {
        Self { in_flight: [(None, Some(now))].into(), ..Self::default() }
    }

    /// Call it before anything of that host.
    pub fn add_host(&mut self, host: H, name: &str) {
        self.names.insert(host, name.into());
    }

    /// Its connection has gone. A reload may be about to start another.
    pub fn remove_host(&mut self, host: H) {
        self.end_session(host);
        self.names.remove(&host);
    }

    /// Call it while no reload is under way. A desk does not wait for the crane of a host that has left its file.
    /// Returns whether it has lost its crane.
    pub fn check_hosts(&mut self) -> bool {
        let has_left = |it: &mut (String, _)| self.names.values().all(|name| *name != it.0);
        let loses_it = self.served_by.take_if(has_left).is_some() && !self.is_served();
        if loses_it {
            self.lose_crane();
            self.publish();
        }
        loses_it
    }

    fn was_served_by(&self, host: H) -> bool {
        self.served_by.as_ref().is_some_and(|it| self.names.get(&host) == Some(&it.0))
    }

    /// Call it after each event. No crane delivers a command after this `deadline`, so that ends a wait for its word.
    pub fn pass_time(&mut self, now: Time, deadline: TimeDelta) {
        let writing = self.writing();
        self.in_flight.retain(|&grant, since| {
            (writing.is_some() && grant == writing)
                || now - *since.get_or_insert(now) < deadline + deadline / SPARE_PARTS
        });
    }

    /// The grant under which it sends commands.
    fn writing(&self) -> Option<Grant> {
        let sends = self.drive().map(|it| it.sends).or(self.route.map(|it| it.sends))?;
        self.assignment().filter(|_| sends).map(|it| it.grant)
    }

    /// Its crane, whether a host gives it that just now or not.
    pub fn assignment(&self) -> Option<&Assignment> {
        self.holding.assignment.as_ref()
    }

    /// There is none while it waits for a host that has its crane.
    pub fn route(&self) -> Option<Route<H>> {
        self.route
    }

    /// While it has one, its route only names the host that has the crane.
    pub fn drive(&self) -> Option<Drive> {
        let &Assignment { grant, crane, .. } =
            self.assignment().filter(|it| it.drives_directly())?;
        Some(Drive { grant, crane, sends: self.holding.is_confirmed })
    }

    /// Call it at each report of the link of its direct drive.
    pub fn set_crane_heard(&mut self, is_heard: bool) {
        self.heard = self.drive().filter(|_| is_heard).map(|it| it.grant);
        self.publish();
    }

    /// Whether it hears a host that gives it its crane, or in a direct drive the crane itself.
    pub fn is_served(&self) -> bool {
        self.holding.is_served
    }

    /// Why its assignment or its route has last changed.
    pub fn cause(&self) -> Cause {
        self.cause
    }

    /// Takes in an offer that was not written before `sent_at`, and is newer than the host's last. Returns whether to reply.
    pub fn handle_offer(&mut self, host: H, offer: &Offer, sent_at: Time) -> bool {
        let link = self.hosts.entry(host).or_default();
        let known = std::mem::replace(&mut link.ticket, offer.ticket);
        link.seen = offer.seen;
        let terms = &offer.terms;
        link.release = terms.command.filter(|it| it.0 == Verb::Release).map(|it| it.1);
        let date = offer.age.date(sent_at);
        if let Some((verb, ticket)) = terms.command.filter(|it| known < it.1) {
            match self.may_obey(host, verb, date, terms.may_end_drive) {
                true => self.obey(host, (verb, date, sent_at), terms.service.as_ref()),
                false if self.assignment().is_none() && verb == Verb::Release => {}
                false => self.hosts.entry(host).or_default().refused = ticket,
            }
        }
        // An end that has not reached the crane may be that of a host which has lost it, or of a command that is refused.
        let is_old = self.last.1 != Some(host) && self.last.0.is_after(date);
        let is_refused = terms.command.is_some_and(|it| it.1 == self.hosts[&host].refused);
        let is_believed = self.was_served_by(host) && !is_old && !is_refused;
        for ended in terms.ended.iter().filter(|it| it.at_crane || is_believed) {
            if self.assignment().is_some_and(|it| it.grant == ended.grant) {
                self.give_up(ended.cause);
            }
            if ended.at_crane {
                self.holding.leaving.take_if(|it| it.grant == ended.grant);
                self.in_flight.remove(&Some(ended.grant));
            }
        }
        let stay = self.stay_in(terms);
        if self.was_served_by(host)
            && self.served_by.iter().any(|it| stay.is_some() && stay != it.1)
        {
            self.lose_crane();
        }
        let own = self.assignment().map(|it| it.grant);
        match terms.service.as_ref().filter(|it| Some(it.assignment.grant) == own) {
            Some(service) => self.take_service(host, service, stay, known < service.began),
            None => self.lose_route(host),
        }
        self.publish();
        offer.wants_reply
    }

    fn stay_in(&self, terms: &Terms) -> Option<Stay> {
        let own = self.assignment().or(self.holding.leaving.as_ref())?;
        terms.stay.filter(|it| it.0 == own.grant).map(|it| it.1)
    }

    fn may_obey(&self, host: H, verb: Verb, date: Date, may_end_drive: bool) -> bool {
        let (own, (last, by)) = (self.assignment(), self.last);
        let is_in_order = match verb {
            // It may come hours late, so it must surely have been given after a grant that its host did not know of.
            Verb::LateRelease(grant) if own.is_some_and(|it| Some(it.grant) != grant) => {
                Date::from(Given::from(date.given.earliest))
                    .is_after(Given::from(self.obeyed_at).into())
            }
            // A host orders its own commands, and knows more of their dates.
            _ => by == Some(host) || date.follows(last),
        };
        is_in_order && (may_end_drive || own.is_none_or(|it| it.mode == Mode::Watch))
    }

    fn obey(&mut self, host: H, (verb, date, at): (Verb, Date, Time), service: Option<&Service>) {
        self.obeyed_at = at;
        self.last.0.advance(date);
        if self.last.0 == date {
            self.last.1 = Some(host);
        }
        match (verb, service.map(|it| &it.assignment), &mut self.holding.assignment) {
            (Verb::Assign, Some(new), _) => {
                self.holding = Holding { assignment: Some(new.clone()), ..Holding::default() };
                (self.route, self.served_by) = (None, None);
            }
            (Verb::Repeat, Some(new), Some(own)) if new.grant == own.grant => {
                own.operator.clone_from(&new.operator);
            }
            (Verb::Release | Verb::LateRelease(_), ..) => self.give_up(Cause::Released),
            _ => {}
        }
    }

    fn take_service(&mut self, host: H, service: &Service, stay: Option<Stay>, is_new: bool) {
        let Some(own) = &mut self.holding.assignment else { return };
        if is_new {
            self.route = Some(Route { host, began: service.began, crane: own.crane, sends: false });
            self.served_by = self.names.get(&host).map(|it| (it.clone(), stay));
        }
        if let Some(route) = self.route.as_mut().filter(|it| it.host == host) {
            if service.assignment.mode == Mode::Watch {
                own.mode = Mode::Watch;
            }
            route.sends = service.takes_commands && own.mode == Mode::Control;
            (own.run, self.has_crane) = (service.assignment.run, service.has_crane);
            self.holding.is_confirmed |= service.is_confirmed;
            self.cause = service.cause;
        }
    }

    fn lose_route(&mut self, host: H) {
        if self.route.take_if(|it| it.host == host).is_some() {
            self.cause = Cause::HostGone;
            // Its command may have been reported as failed, so it must not act at another host.
            if !self.holding.is_confirmed {
                self.give_up(Cause::HostGone);
            }
        }
    }

    /// Leaves its crane for good.
    pub fn release(&mut self, cause: Cause) {
        self.give_up(cause);
        self.publish();
    }

    /// The crane has left its host's file, so nobody may be left to ask it.
    fn lose_crane(&mut self) {
        self.give_up(Cause::CraneGone);
        self.holding.leaving = None;
    }

    fn give_up(&mut self, cause: Cause) {
        let Some(own) = self.holding.assignment.take() else { return };
        let leaving = Some(own).filter(|it| it.mode == Mode::Control);
        let was_released = cause == Cause::Released;
        self.holding = Holding { leaving, was_released, ..Holding::default() };
        (self.route, self.cause) = (None, cause);
    }

    /// Call it at each report of a host's link, which begins each session too. A grant that is not confirmed yet waits for
    /// that host, since its command may have succeeded.
    pub fn set_link_down(&mut self, host: H, is_down: bool) {
        self.hosts.entry(host).or_default().is_down = is_down;
        self.publish();
    }

    /// A ticket is good only in the session that has brought it. The desk keeps its crane.
    pub fn end_session(&mut self, host: H) {
        self.lose_route(host);
        self.hosts.remove(&host);
        self.last.1.take_if(|it| *it == host);
        self.publish();
    }

    fn publish(&mut self) {
        self.in_flight.extend(self.writing().map(|it| (Some(it), None)));
        let host = self.route.map(|it| it.host);
        self.holding.is_served = match self.drive() {
            Some(drive) => self.heard == Some(drive.grant),
            None => self.has_crane && host.is_some_and(|it| !self.hosts[&it].is_down),
        };
        if (&self.told.0, self.told.1) != (&self.holding, host) {
            self.told = (self.holding.clone(), host, self.told.2 + 1);
        }
    }

    /// Something that goes with its claim has changed, so no host has the latest.
    pub fn tell_again(&mut self) {
        self.told.2 += 1;
    }

    /// The hosts that it hears, and that do not have its latest claim. With `all`, also those that have.
    pub fn hosts_to_tell(&self, all: bool) -> impl Iterator<Item = H> {
        self.hosts
            .iter()
            .filter(move |(_, it)| !it.is_down && (all || it.seen != self.told.2))
            .map(|it| *it.0)
    }

    /// What to tell a host now. The desk `has_epochs` if each of its send streams has one for the route, or for the direct drive.
    pub fn claim(&self, now: Time, host: H, has_epochs: bool) -> Claim {
        let Link { ticket, seen, refused, release, .. } =
            self.hosts.get(&host).copied().unwrap_or_default();
        // It obeys a release at once, but says so only when no crane can deliver anything more. The host goes on asking.
        let unsettled =
            release.filter(|_| self.assignment().is_none() && !self.in_flight.is_empty());
        let route = self.route.filter(|it| it.host == host);
        Claim {
            number: self.told.2,
            seen: unsettled.map_or(ticket, |it| it - 1),
            holds_back: unsettled,
            wants_reply: seen != self.told.2,
            holding: self.holding.clone(),
            is_here: route.is_some(),
            was_here: self.was_served_by(host),
            is_ready: route.is_some_and(|it| has_epochs || !(it.sends || self.drive().is_some())),
            refused,
            age: Age::of(now, self.last.0),
        }
    }
}
