//! A desk's side: it holds one grant at most, and takes its crane's streams from whichever host has last offered them.
//!
//! It compares no dates. It tells each host a revision, and obeys that host's command only in the revision that it names.

use std::collections::BTreeMap;

use hawser_wire::{Time, TimeDelta};

use crate::note::{Holding, Release, Service, Stay, Terms, Turn};
use crate::order::earliest_of;
use crate::{Assignment, Cause, Claim, Grant, Mode, Offer};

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
    /// No command that it has obeyed was given after this. What an earlier process has had counts from this one's start.
    commanded_by: Time,
    /// The date of the last assignment that it has taken is not before this.
    dated_from: Time,
    /// The last release that it has obeyed was not given after this.
    released_by: Time,
    /// It rises with each command and each reservation.
    revision: u64,
    reservation: Option<Reservation<H>>,
    hosts: BTreeMap<H, Link>,
    /// What its file calls each host. A reload can give a name another connection.
    names: BTreeMap<H, String>,
    /// The last host that has served it, the crane's stay there, and when that service began.
    served_by: Option<(String, Option<Stay>, Time)>,
    /// Each grant whose commands a crane may still deliver, and since when it has written none. The grant of an earlier
    /// process is not known.
    in_flight: BTreeMap<Option<Grant>, Option<Time>>,
    /// That of its commands, with the spare.
    trail: TimeDelta,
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
    /// See [`Claim::revision`]. No command that has led to it was given after this time.
    revision: u64,
    others_by: Time,
    /// The host's last turn for which it has reserved itself, the last that it has taken, and its last release.
    reserved: u64,
    taken: u64,
    released: u64,
    is_down: bool,
}

/// While it lasts, a crane may commit this assignment, so the desk begins no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reservation<H> {
    /// There is none once that host's session has ended.
    host: Option<H>,
    turn: u64,
    mode: Mode,
    /// Its date is not before the first, and it was not given after the second.
    dated_from: Time,
    given_by: Time,
    until: Time,
    /// The desk has taken the grant. If it then drops that, it never gets it back.
    is_used: bool,
    /// The desk will not take the assignment.
    is_void: bool,
}

impl<H> Default for Desk<H> {
    fn default() -> Self {
        let (holding, route, has_crane, heard, cause, hosts, in_flight) = Default::default();
        let (commanded_by, dated_from, released_by, revision, reservation, trail, names, served_by) =
            Default::default();
        let told = (Holding::default(), None, 1);
        Self {
            holding,
            route,
            has_crane,
            heard,
            cause,
            told,
            commanded_by,
            dated_from,
            released_by,
            revision,
            reservation,
            hosts,
            names,
            served_by,
            in_flight,
            trail,
        }
    }
}

impl<H: Copy + Ord> Desk<H> {
    /// One whose earlier process may have driven any crane until `now`.
    pub fn restarted(now: Time) -> Self {
        let mut desk = Self { commanded_by: now, ..Self::default() };
        desk.in_flight.insert(None, Some(now));
        desk.publish();
        desk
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
        let has_left = |it: &mut (String, _, _)| self.names.values().all(|name| *name != it.0);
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

    /// Call it after each event, and regularly. No crane delivers a command after this `deadline`, so that ends a wait for its word.
    pub fn pass_time(&mut self, now: Time, deadline: TimeDelta) {
        let writing = self.writing();
        self.trail = deadline + deadline / SPARE_PARTS;
        self.in_flight.retain(|&grant, since| {
            (writing.is_some() && grant == writing) || now - *since.get_or_insert(now) < self.trail
        });
        self.end_reservation_if(|it| now >= it.until);
        self.publish();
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
    pub fn handle_offer(&mut self, now: Time, host: H, offer: &Offer, sent_at: Time) -> bool {
        let link = self.link(host);
        let known = std::mem::replace(&mut link.ticket, offer.ticket);
        link.seen = offer.seen;
        let terms = &offer.terms;
        let age_of = |ns: u64| TimeDelta::from_nanos(offer.at_ns.saturating_sub(ns));
        self.end_reservation_if(|it| now >= it.until);
        if let Some((turn, service)) =
            terms.turn.filter(|it| it.is_committed).zip(terms.service.as_ref())
        {
            self.switch(host, turn, service);
        }
        for ended in &terms.ended {
            if self.assignment().is_some_and(|it| it.grant == ended.grant) {
                self.give_up(ended.cause);
            }
            self.holding.leaving.take_if(|it| it.grant == ended.grant);
            self.in_flight.remove(&Some(ended.grant));
        }
        let turn = terms.turn.map(|it| it.number);
        self.end_reservation_if(|it| it.host == Some(host) && Some(it.turn) != turn);
        if let Some(release) = terms.release {
            self.obey_release(host, release, now - age_of(release.given_by_ns));
        }
        if let Some(turn) = terms.turn {
            let left = TimeDelta::from_nanos(turn.fails_at_ns.saturating_sub(offer.at_ns));
            let dated_from = sent_at - age_of(turn.dated_ns);
            self.reserve(host, turn, [dated_from, now - age_of(turn.given_by_ns), sent_at + left]);
        }
        let stay = self.stay_in(terms);
        let (_, served, since) = self.served_by.clone().unwrap_or_default();
        let is_since_service = |ns| ns <= offer.at_ns && earliest_of(sent_at, age_of(ns)) > since;
        if self.was_served_by(host) && stay.is_some_and(|it| it.has_ended(served, is_since_service))
        {
            self.lose_crane();
        }
        let own = self.assignment().map(|it| it.grant);
        match terms.service.as_ref().filter(|it| Some(it.assignment.grant) == own) {
            Some(service) => {
                let age = [known < service.began, is_since_service(service.began_ns)];
                self.take_service(host, service, (stay, now), age)
            }
            None => self.lose_route(host),
        }
        self.publish();
        offer.wants_reply
    }

    fn stay_in(&self, terms: &Terms) -> Option<Stay> {
        let own = self.assignment().or(self.holding.leaving.as_ref())?;
        terms.stay.filter(|it| it.0 == own.grant).map(|it| it.1)
    }

    fn link(&mut self, host: H) -> &mut Link {
        let new = self.new_link();
        self.hosts.entry(host).or_insert(new)
    }

    fn new_link(&self) -> Link {
        Link { revision: self.revision, others_by: self.commanded_by, ..Link::default() }
    }

    fn reserve(&mut self, host: H, turn: Turn, [dated_from, given_by, until]: [Time; 3]) {
        let (is_free, link) = (self.reservation.is_none(), self.link(host));
        if is_free && link.reserved < turn.number && turn.revision == Some(link.revision) {
            link.reserved = turn.number;
            let Turn { number: turn, mode, .. } = turn;
            self.reservation = Some(Reservation {
                host: Some(host),
                turn,
                mode,
                dated_from,
                given_by,
                until,
                is_used: false,
                is_void: false,
            });
            self.revise(Some(host), Time::default());
        }
    }

    fn end_reservation_if(&mut self, ends: impl FnOnce(&Reservation<H>) -> bool) {
        if let Some(Reservation { host, .. }) = self.reservation.take_if(|it| ends(it)) {
            self.revise(host, Time::default());
            self.give_up_unconfirmed(Cause::Unconfirmed);
        }
    }

    /// The crane has committed the assignment that it is reserved for. In a direct drive that is only an offer at first.
    fn switch(&mut self, host: H, turn: Turn, service: &Service) {
        let is_its = |it: &&mut Reservation<H>| (it.host, it.turn) == (Some(host), turn.number);
        let Some(reserved) = self.reservation.as_mut().filter(is_its).filter(|it| !it.is_void)
        else {
            return;
        };
        let (new, given_by) = (&service.assignment, reserved.given_by);
        match self.holding.assignment.as_mut().filter(|it| it.grant == new.grant) {
            Some(own) => own.operator.clone_from(&new.operator),
            None if turn.is_repeat || reserved.is_used => {
                reserved.is_void = true;
                return self.tell_again();
            }
            None => {
                self.holding = Holding { assignment: Some(new.clone()), ..Holding::default() };
                (self.route, self.served_by) = (None, None);
            }
        }
        if !std::mem::replace(&mut reserved.is_used, true) {
            self.dated_from = self.dated_from.max(reserved.dated_from);
            self.revise(Some(host), given_by);
        }
        if service.is_confirmed {
            (self.link(host).taken, self.reservation) = (turn.number, None);
            self.holding.is_confirmed = true;
            self.revise(Some(host), given_by);
        }
    }

    fn obey_release(&mut self, host: H, release: Release, given_by: Time) {
        let has_nothing =
            self.assignment().is_none() && self.reservation.is_none_or(|it| it.is_void);
        let link = self.link(host);
        if link.released < release.number
            && (has_nothing || release.revision == Some(link.revision))
        {
            link.released = release.number;
            self.released_by = self.released_by.max(given_by);
            self.give_up(Cause::Released);
            self.reservation.iter_mut().for_each(|it| it.is_void = true);
            self.revise(Some(host), given_by);
        }
    }

    /// All other hosts' commands must be judged anew. A reservation leaves no time behind, since it may come to nothing.
    fn revise(&mut self, by: Option<H>, given_by: Time) {
        (self.revision, self.commanded_by) = (self.revision + 1, self.commanded_by.max(given_by));
        for (_, link) in self.hosts.iter_mut().filter(|it| Some(*it.0) != by) {
            (link.revision, link.others_by) = (self.revision, link.others_by.max(given_by));
        }
        self.tell_again();
    }

    fn take_service(
        &mut self,
        host: H,
        service: &Service,
        (stay, now): (Option<Stay>, Time),
        [is_new, is_latest]: [bool; 2],
    ) {
        let Some(own) = &mut self.holding.assignment else { return };
        // An offer may have waited in a cut. Its host must then ask the crane again, which a former host cannot.
        let is_here = self.route.is_some_and(|it| it.host == host);
        let demotes = (own.mode, service.assignment.mode) == (Mode::Control, Mode::Watch);
        let is_outdated = demotes && service.revision != Some(self.hosts[&host].revision);
        let is_news = is_new && (is_here || !is_outdated);
        // The last host to have had the crane may have released that, and can then ask it nothing.
        if is_news && demotes && is_latest {
            (own.mode, self.cause) = (Mode::Watch, service.cause);
            self.route.iter_mut().for_each(|it| it.sends = false);
        }
        if is_news && (is_here || self.route.is_none() || service.has_crane) {
            self.route = Some(Route { host, began: service.began, crane: own.crane, sends: false });
            self.served_by = self.names.get(&host).map(|it| (it.clone(), stay, now));
        }
        if let Some(route) = self.route.as_mut().filter(|it| it.host == host) {
            if service.assignment.mode == Mode::Watch {
                own.mode = Mode::Watch;
            }
            route.sends = service.takes_commands && own.mode == Mode::Control;
            (own.run, self.has_crane) = (service.assignment.run, service.has_crane);
            self.cause = service.cause;
        }
    }

    fn lose_route(&mut self, host: H) {
        if self.route.take_if(|it| it.host == host).is_some() {
            self.cause = Cause::HostGone;
            self.give_up_unconfirmed(Cause::HostGone);
        }
    }

    /// Its command may be reported as failed, so it must not act later, or at another host.
    fn give_up_unconfirmed(&mut self, cause: Cause) {
        if !self.holding.is_confirmed {
            self.give_up(cause);
        }
    }

    /// Whether a host is asking a crane to take it.
    pub fn is_reserved(&self) -> bool {
        self.reservation.is_some()
    }

    /// Whether a host has released it in its present session, with a crane or with none.
    pub fn has_been_released(&self) -> bool {
        self.hosts.values().any(|it| it.released > 0)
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
    /// that host, since its crane may have committed it.
    pub fn set_link_down(&mut self, host: H, is_down: bool) {
        self.link(host).is_down = is_down;
        self.publish();
    }

    /// A ticket is good only in the session that has brought it. The desk keeps its crane.
    pub fn end_session(&mut self, host: H) {
        self.lose_route(host);
        self.hosts.remove(&host);
        if let Some(own) = self.reservation.as_mut().filter(|it| it.host == Some(host)) {
            (own.host, own.is_void) = (None, true);
        }
        self.publish();
    }

    fn publish(&mut self) {
        self.in_flight.extend(self.writing().map(|it| (Some(it), None)));
        let host = self.route.map(|it| it.host);
        self.holding.is_served = match self.drive() {
            Some(drive) => self.heard == Some(drive.grant),
            None => self.has_crane && host.is_some_and(|it| !self.hosts[&it].is_down),
        };
        self.holding.is_unsettled = self.assignment().is_none()
            && (!self.in_flight.is_empty() || self.reservation.is_some_and(|it| it.is_void));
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
        let Link { ticket, seen, revision, others_by, taken, released, .. } =
            self.hosts.get(&host).copied().unwrap_or(self.new_link());
        let named = self.assignment().into_iter().chain(&self.holding.leaving);
        let is_named = |grant| named.clone().any(|it| Some(it.grant) == grant);
        let left = self.in_flight.iter().filter(|it| !is_named(*it.0));
        let trail_until = left.map(|it| it.1.unwrap_or(now) + self.trail).max();
        let own = self.reservation.filter(|it| it.host == Some(host) && !it.is_void);
        let rival = self.reservation.filter(|it| it.host != Some(host));
        let route = self.route.filter(|it| it.host == host);
        let dated_from = rival.map_or(self.dated_from, |it| it.dated_from.max(self.dated_from));
        Claim {
            number: self.told.2,
            seen: ticket,
            wants_reply: seen != self.told.2,
            holding: self.holding.clone(),
            is_here: route.is_some(),
            was_here: self.was_served_by(host),
            is_ready: route.is_some_and(|it| has_epochs || !(it.sends || self.drive().is_some())),
            revision,
            age_ns: (now - rival.map_or(others_by, |it| it.given_by.max(others_by))).as_nanos(),
            date_age_ns: (now - dated_from).as_nanos(),
            release_age_ns: (now - self.released_by).as_nanos(),
            rival: rival.map(|it| it.mode),
            reserved: own.map(|it| it.turn),
            taken,
            released,
            trail_ns: (trail_until.unwrap_or_default() - now).as_nanos(),
        }
    }
}
