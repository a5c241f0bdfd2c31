//! What the judge is shown: the commands that each crane would deliver, and at rest what each desk gets.

use hawser_wire::{Time, TimeDelta};

use super::clients::Request;
use super::faults::Fault;
use super::judge::{Outcome, Sight};
use super::port::{self, Command, MOST_CRANES, Port};
use super::world::{Action, DEADLINE, World};
use crate::{Drive, Grant, Mode};

/// While clients wait, the world heals in steps of this length.
const STEP: TimeDelta = TimeDelta::from_millis(500);
/// So many deliveries end all that does not wait for time to pass.
const MOST_DELIVERIES: usize = 300;

/// A desk's commands on their way to a crane.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Written {
    desk: u16,
    crane: u16,
    grant: Grant,
    /// The deadline of the last.
    until: Time,
}

impl World {
    /// The grant under which the crane has a connection to this desk, and obeys that.
    pub fn direct_drive_of(&self, desk: u16) -> Option<Drive> {
        self.desks[usize::from(desk)].drive().filter(|it| {
            let driver = self.cranes[usize::from(it.crane)].record.direct_driver();
            driver.is_some_and(|driver| driver.1 == it.grant)
        })
    }

    /// The crane that would deliver a command which the desk wrote now, and the desk's grant.
    pub fn drive_of(&self, desk: u16) -> Option<(u16, Grant)> {
        if let Some(Drive { crane, grant, sends: true }) = self.direct_drive_of(desk) {
            return Some((crane, grant));
        }
        let own = &self.desks[usize::from(desk)];
        let route = own.route().filter(|it| it.sends)?;
        let (host, crane) = (&self.hosts[route.host], usize::from(route.crane));
        let link = &host.cranes[crane];
        let passes = !host.desks[usize::from(desk)].is_broken
            && link.obeys == Some(desk)
            && self.is_in_session(route.host, route.crane);
        let is_delivered = link.epochs == self.cranes[crane].epochs;
        // A host passes on only epochs that the desk has begun for its latest offer.
        let is_latest = host.rules.began(desk) == Some(route.began);
        (passes && is_delivered && is_latest)
            .then(|| (route.crane, own.assignment().expect("it has a route").grant))
    }

    fn hosts_obeyed(&self) -> [Option<u8>; MOST_CRANES] {
        std::array::from_fn(|it| self.cranes.get(it)?.host.map(|it| it as u8))
    }

    pub fn look(&mut self) {
        let (mut sight, mut steady) = (Sight { hosts: self.hosts_obeyed(), ..Sight::default() }, 0);
        for desk in 0..self.desks.len() as u16 {
            if let Some((crane, grant)) = self.drive_of(desk) {
                sight.drives |= port::drive(desk, crane);
                self.written.retain(|it| it.grant != grant);
                self.written.push(Written { desk, crane, grant, until: self.now + DEADLINE });
            }
            if self.is_calm || self.direct >> desk & 1 == 1 {
                steady |= port::of_desk(desk);
            }
        }
        self.written.retain(|&Written { desk, crane, grant, until }| {
            self.now <= until
                && self.cranes[usize::from(crane)].record.driver() == Some((desk, grant))
        });
        self.written.iter().for_each(|it| sight.trails |= port::drive(it.desk, it.crane));
        self.judge.look(sight, steady);
        self.clients.note_drivers(|it| Some(self.cranes[usize::from(it)].record.driver()?.0));
        for (Request { place, host, command, is_obeyed, .. }, mut outcome) in
            self.clients.take_answers()
        {
            self.judge.demand(
                is_obeyed || outcome != Outcome::Done,
                "it is done, and no crane has committed it",
            );
            let rules = &self.hosts[host].rules;
            if let (Command::Release { desk, .. }, Outcome::Done) = (command, outcome)
                && !(rules.hears_desk(desk) && rules.knows_of_release(desk))
            {
                outcome = Outcome::DoneHere;
            }
            self.counts.answers.push((command, outcome));
            self.judge.answer(place, host, outcome);
        }
    }

    /// Makes so many deliveries on the other wires. Returns whether it has come to rest before.
    pub fn step(&mut self, steps: usize, stalled: u64) -> bool {
        (0..steps).any(|_| self.next_delivery(stalled).map(|it| self.act(it)).is_none())
    }

    pub fn deliver(&mut self, stalled: u64) -> bool {
        self.step(MOST_DELIVERIES, stalled)
    }

    /// Gives each crane a host, delivers everything, and lets the commands time out. Returns the first breach of all time.
    pub fn heal(&mut self) -> Option<&'static str> {
        for (host, crane) in Self::links(self.cranes.len()) {
            if self.ends(host, crane).0.is_removed {
                self.act(Action::Fault(Fault::PutsBack { host, crane }));
            }
        }
        for _ in 0..10 {
            self.deliver(0);
            if !self.clients.wait() {
                break;
            }
            self.pass(STEP);
        }
        for crane in 0..self.cranes.len() as u16 {
            if self.cranes[usize::from(crane)].host.is_none() {
                self.act(Action::Fault(Fault::Session { crane, host: 0 }));
                self.deliver(0);
            }
        }
        self.act(Action::Fault(Fault::TimePasses));
        let is_at_rest = self.deliver(0);
        self.judge.demand(is_at_rest, "it never comes to rest");
        self.look_at_rest();
        (self.is_calm, self.clients.last) = (true, None);
        self.judge.breach
    }

    /// What each desk has, and whom each crane obeys.
    pub fn port(&self) -> Port {
        let has = |desk: usize| {
            Some((
                self.desks.get(desk)?.assignment()?.crane as u8,
                self.drive_of(desk as u16).is_some(),
            ))
        };
        Port { desks: std::array::from_fn(has), hosts: self.hosts_obeyed() }
    }

    fn look_at_rest(&mut self) {
        for (number, desk) in (0..).zip(&self.desks) {
            let Some(own) = desk.assignment() else { continue };
            let (drives, record) =
                (self.drive_of(number).is_some(), &self.cranes[usize::from(own.crane)].record);
            let gets_it = desk.is_served() && drives == (own.mode == Mode::Control);
            self.judge.demand(gets_it, "a desk has a crane, and does not get that");
            self.judge.demand(
                record.grant_of(number) == Some(own.grant),
                "a desk gets a crane that does not list it",
            );
        }
        let is_driven = |(desk, grant)| self.drive_of(desk).is_some_and(|it| it.1 == grant);
        let all_are_driven = self.cranes.iter().filter_map(|it| it.record.driver()).all(is_driven);
        self.judge.demand(all_are_driven, "a crane is not free, and nobody drives it");
        self.judge.rest(self.port());
    }
}
