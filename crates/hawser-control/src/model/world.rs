//! Two hosts, their cranes and desks, and what is on its way between them.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use hawser_wire::format::record::{Answer, Question};
use hawser_wire::{Console, PublicKey, Time, TimeDelta};

use super::judge::{Event, Judge, Outcome, Sight};
use super::port::{self, Command, Drives, Port};
use crate::SessionStart::{self, Afresh, Continued, Taken};
use crate::{
    Assign, COMMAND_WITHIN, Cause, Claim, Desk, Direct, Drive, Effect, Given, Grant, Host, Mode,
    NOBODY, NOTE_DEADLINE, Offer, Record, Refusal, Release,
};

const HOSTS: usize = 2;
const KEY: PublicKey = PublicKey([0; 32]);
/// Each command is given this long after the last.
const BETWEEN_COMMANDS: TimeDelta = TimeDelta::from_millis(150);
/// That of the desks' commands.
pub const DEADLINE: TimeDelta = TimeDelta::from_millis(400);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub now: Time,
    pub cranes: Vec<Crane>,
    hosts: [HostEnd; HOSTS],
    pub desks: Vec<Desk<usize>>,
    /// Bit `n` says whether desk `n` drives directly.
    direct: u8,
    /// It names each new run and session.
    names: u64,
    last_wire: usize,
    pub judge: Judge,
    requests: Vec<Request>,
    /// Their answers, until the judge has looked.
    answers: Vec<(usize, Outcome)>,
    /// Each desk's commands on their way: the crane, the grant, and their last deadline.
    written: Vec<(u16, u16, Grant, Time)>,
    /// No fault and no take has come since it was last at rest.
    is_calm: bool,
    /// Of confirmed commands and of desks that have followed, and the last outcome.
    pub counts: Counts,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Request {
    place: usize,
    host: usize,
    command: Command,
    given_at: Time,
    has_arrived: bool,
}

/// It is no part of the state.
#[derive(Clone, Debug, Default)]
pub struct Counts(pub (u64, u64), pub Option<Result<(), Refusal>>);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Crane {
    pub record: Record,
    /// Its host, and the name of their session.
    session: (usize, u64),
    /// The origin of its epochs, and the host's count of that renewal.
    epochs: (u16, u64),
    is_released: bool,
    /// When its last take or release was given.
    obeyed: Time,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct HostEnd {
    rules: Host,
    cranes: Vec<ToCrane>,
    desks: Vec<ToDesk>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct ToCrane {
    /// The one that the host believes in.
    session: Option<u64>,
    question: Option<Question>,
    epochs: (u16, u64),
    obeys: Option<u16>,
    /// With the crane's epochs.
    reply: Option<(Option<Answer>, (u16, u64))>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct ToDesk {
    /// One end has restarted, and the other does not know yet.
    is_broken: bool,
    /// Whether the host, and the desk, have been told that the link is down.
    is_down: [bool; 2],
    offers: VecDeque<(Offer, Time)>,
    claims: VecDeque<(Claim, Time)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Each has a host, and a crane or a desk.
    ToCrane(usize, u16),
    FromCrane(usize, u16),
    /// The host learns that the crane has left their session.
    Notice(usize, u16),
    ToDesk(usize, u16),
    FromDesk(usize, u16),
    /// A link comes back, with a new session if one end has restarted.
    Reconnect(usize, u16),
    /// A desk's own connection to its crane is confirmed.
    Connect(u16),
    /// A request that was held up reaches its host.
    Arrive(usize),
    Give {
        host: usize,
        command: Command,
        is_held_up: bool,
    },
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Session {
        crane: u16,
        host: usize,
    },
    CraneRestarts(u16),
    HostRestarts(usize),
    DeskRestarts(u16),
    /// The host, or else the desk, finds their link down.
    LinkDown {
        host: usize,
        desk: u16,
        at_host: bool,
    },
    /// The crane's file no longer lists the console that has granted its drive.
    Unlisted(u16),
    /// All commands time out, and all notes on their way are lost.
    TimePasses,
}

impl Action {
    /// A different small number for each direction of each link.
    pub fn wire(&self) -> usize {
        let (kind, host, other) = match *self {
            Self::ToCrane(host, it) => (0, host, it),
            Self::FromCrane(host, it) => (1, host, it),
            Self::Notice(host, it) => (2, host, it),
            Self::ToDesk(host, it) => (3, host, it),
            Self::FromDesk(host, it) => (4, host, it),
            Self::Reconnect(host, it) => (5, host, it),
            Self::Connect(it) => (6, 0, it),
            Self::Arrive(it) => (7, 0, it as u16),
            Self::Give { .. } | Self::Fault(_) => (7, 0, 7),
        };
        kind * 8 + host * 4 + usize::from(other)
    }
}

impl World {
    /// If it `is_driven`, the first desk drives the first crane.
    pub fn new(cranes: u16, (desks, direct): (u16, u8), is_driven: bool) -> Self {
        let crane = |it| Crane {
            record: Record::new(it),
            session: (0, 0),
            epochs: (NOBODY, 0),
            is_released: false,
            obeyed: Time::default(),
        };
        let mut world = Self {
            now: Time::default() + TimeDelta::from_secs(10),
            cranes: (0..cranes.into()).map(crane).collect(),
            hosts: [1, 2].map(|it| HostEnd::new(it << 32, cranes, desks)),
            desks: vec![with_hosts(Desk::default()); desks.into()],
            direct,
            names: 10,
            last_wire: 0,
            judge: Judge::new([0, 1].map(|it| (it < cranes).then_some(0))),
            requests: vec![],
            answers: vec![],
            written: vec![],
            is_calm: true,
            counts: Counts::default(),
        };
        world.heal();
        if is_driven {
            let command = Command::Assign {
                desk: 0,
                crane: 0,
                mode: Mode::Control,
                if_free: false,
                may_end_drive: true,
            };
            world.act(Action::Give { host: 0, command, is_held_up: false });
            world.heal();
            assert!(world.drive_of(0).is_some());
        }
        world
    }

    fn links(&self, count: usize) -> impl Iterator<Item = (usize, u16)> + use<> {
        (0..HOSTS).flat_map(move |host| (0..count as u16).map(move |it| (host, it)))
    }

    fn is_in_session(&self, host: usize, crane: u16) -> bool {
        let (own, name) = self.cranes[usize::from(crane)].session;
        own == host
            && !self.cranes[usize::from(crane)].is_released
            && self.hosts[host].cranes[usize::from(crane)].session == Some(name)
    }

    pub fn deliveries(&self, actions: &mut Vec<Action>) {
        for (host, crane) in self.links(self.cranes.len()) {
            let (link, own) =
                (&self.hosts[host].cranes[usize::from(crane)], &self.cranes[usize::from(crane)]);
            let has_work = link.question.is_some()
                || self.hosts[host].rules.awaits_crane_epochs(crane)
                || own.record.has_news()
                || link.epochs != own.epochs;
            let has_work = has_work && link.reply.is_none();
            match self.is_in_session(host, crane) {
                true => actions.extend(has_work.then_some(Action::ToCrane(host, crane))),
                false => actions.extend(
                    (link.session.is_some() || (own.session.0 == host && !own.is_released))
                        .then_some(Action::Notice(host, crane)),
                ),
            }
            actions.extend(link.reply.is_some().then_some(Action::FromCrane(host, crane)));
        }
        for (host, desk) in self.links(self.desks.len()) {
            let link = &self.hosts[host].desks[usize::from(desk)];
            actions.extend((!link.offers.is_empty()).then_some(Action::ToDesk(host, desk)));
            actions.extend((!link.claims.is_empty()).then_some(Action::FromDesk(host, desk)));
            actions.extend(
                (link.is_broken || link.is_down != [false; 2])
                    .then_some(Action::Reconnect(host, desk)),
            );
            actions.extend((host == 0 && self.is_offered(desk)).then_some(Action::Connect(desk)));
        }
        actions.extend(
            self.requests.iter().filter(|it| !it.has_arrived).map(|it| Action::Arrive(it.place)),
        );
    }

    fn is_offered(&self, desk: u16) -> bool {
        let drive = self.desks[usize::from(desk)].drive();
        drive.is_some_and(|it| {
            let offered = self.cranes[usize::from(it.crane)].record.offered(self.now);
            offered.is_some_and(|offer| offer.0.1 == it.grant)
        })
    }

    /// The grant under which the crane has a connection to this desk, and obeys that.
    fn direct_drive_of(&self, desk: u16) -> Option<Drive> {
        self.desks[usize::from(desk)].drive().filter(|it| {
            let driver = self.cranes[usize::from(it.crane)].record.direct_driver();
            driver.is_some_and(|driver| driver.1 == it.grant)
        })
    }

    /// The first that is not on one of these wires.
    pub fn next_delivery(&self, stalled: u64) -> Option<Action> {
        let mut actions = Vec::new();
        self.deliveries(&mut actions);
        actions.retain(|it| stalled >> it.wire() & 1 == 0);
        // A note is repeated until it is answered, so each wire must get its turn.
        let next =
            actions.iter().filter(|it| it.wire() > self.last_wire).min_by_key(|it| it.wire());
        next.or(actions.iter().min_by_key(|it| it.wire())).copied()
    }

    pub fn commands(&self, actions: &mut Vec<Action>) {
        let mut all = Vec::new();
        for (host, desk) in self.links(self.desks.len()) {
            for crane in (0..self.cranes.len() as u16)
                .filter(|&it| self.hosts[host].cranes[usize::from(it)].session.is_some())
            {
                for (mode, if_free, may_end_drive) in [
                    (Mode::Control, false, true),
                    (Mode::Control, true, true),
                    (Mode::Watch, false, true),
                    (Mode::Watch, false, false),
                ] {
                    all.push((host, Command::Assign { desk, crane, mode, if_free, may_end_drive }));
                }
            }
            all.extend(
                [true, false].map(|may_end_drive| (host, Command::Release { desk, may_end_drive })),
            );
        }
        for (host, crane) in self.links(self.cranes.len()) {
            all.extend(
                [true, false]
                    .map(|keeps_driver| (host, Command::Take { crane, host, keeps_driver })),
            );
            all.push((host, Command::Free { crane, host }));
        }
        for (host, command) in all.into_iter().filter(|_| self.judge.has_room()) {
            actions.extend([false, true].map(|is_held_up| Action::Give {
                host,
                command,
                is_held_up,
            }));
        }
    }

    pub fn faults(&self, actions: &mut Vec<Action>) {
        let mut faults =
            Vec::from_iter((0..HOSTS).map(Fault::HostRestarts).chain([Fault::TimePasses]));
        for (host, crane) in self.links(self.cranes.len()) {
            faults.extend(
                (!self.cranes[usize::from(crane)].is_released)
                    .then_some(Fault::Session { crane, host }),
            );
            faults.extend(
                [Fault::CraneRestarts(crane), Fault::Unlisted(crane)]
                    .into_iter()
                    .filter(|_| host == 0),
            );
        }
        for (host, desk) in self.links(self.desks.len()) {
            faults.extend([true, false].map(|at_host| Fault::LinkDown { host, desk, at_host }));
            faults.extend((host == 0).then_some(Fault::DeskRestarts(desk)));
        }
        actions.extend(faults.into_iter().map(Action::Fault));
    }

    pub fn act(&mut self, action: Action) {
        self.last_wire = action.wire();
        match action {
            Action::ToCrane(host, crane) => self.reach_crane(host, crane),
            Action::FromCrane(host, crane) => self.hear_crane(host, crane),
            Action::Notice(host, crane) => self.notice(host, crane),
            Action::ToDesk(host, desk) => {
                let (offer, at) = self.link(host, desk).offers.pop_front().expect("it was listed");
                if self.desks[usize::from(desk)].handle_offer(host, &offer, at) {
                    self.send_claim(host, desk);
                }
            }
            Action::FromDesk(host, desk) => {
                let (claim, at) = self.link(host, desk).claims.pop_front().expect("it was listed");
                self.hosts[host].rules.handle_claim(self.now, desk, claim, at);
            }
            Action::Reconnect(host, desk) => self.reconnect(host, desk),
            Action::Connect(desk) => {
                let Drive { crane, grant, .. } =
                    self.desks[usize::from(desk)].drive().expect("it was listed");
                let own = &mut self.cranes[usize::from(crane)];
                assert!(own.record.commit(self.now, grant));
                own.close_foreign_epochs();
            }
            Action::Arrive(place) => self.arrive(place),
            Action::Give { host, command, is_held_up } => {
                self.pass(BETWEEN_COMMANDS);
                self.conclude();
                let place = self.judge.give(command, (self.now.as_nanos() / 1_000_000) as u32);
                self.requests.push(Request {
                    place,
                    host,
                    command,
                    given_at: self.now,
                    has_arrived: false,
                });
                if !is_held_up {
                    self.arrive(place);
                }
            }
            Action::Fault(fault) => self.fail(fault),
        }
        self.conclude();
    }

    /// Does all that follows from an action, and judges it.
    pub fn conclude(&mut self) {
        (0..HOSTS).for_each(|host| self.carry_out(host));
        for desk in 0..self.desks.len() as u16 {
            let is_heard = self.direct_drive_of(desk).is_some();
            self.desks[usize::from(desk)].set_crane_heard(is_heard);
            self.desks[usize::from(desk)].pass_time(self.now, DEADLINE);
        }
        for (host, desk) in self.links(self.desks.len()) {
            if self.desks[usize::from(desk)].hosts_to_tell(false).any(|it| it == host) {
                self.send_claim(host, desk);
            }
            if self.hosts[host].rules.is_behind(desk) {
                self.send_offer(host, desk);
            }
        }
        let (mut sight, mut steady) = (Sight::default(), 0);
        for desk in 0..self.desks.len() as u16 {
            if let Some((crane, grant)) = self.drive_of(desk) {
                sight.drives |= port::drive(desk, crane);
                self.written.retain(|it| it.2 != grant);
                self.written.push((desk, crane, grant, self.now + DEADLINE));
            }
            if self.is_calm || self.direct >> desk & 1 == 1 {
                steady |= port::of_desk(desk);
            }
        }
        let (cranes, now) = (&self.cranes, self.now);
        self.written.retain(|&(desk, crane, grant, until)| {
            now <= until && cranes[usize::from(crane)].record.driver() == Some((desk, grant))
        });
        sight.trails = self.written.iter().fold(0, |all: Drives, it| all | port::drive(it.0, it.1));
        sight.hosts = self.hosts_obeyed();
        self.judge.look(sight, steady);
        for (place, outcome) in std::mem::take(&mut self.answers) {
            self.requests.retain(|it| it.place != place);
            self.counts.0.0 += u64::from(outcome == Outcome::Done);
            self.judge.answer(place, outcome);
        }
    }

    fn hosts_obeyed(&self) -> [Option<u8>; 2] {
        [0, 1]
            .map(|it| self.cranes.get(it).filter(|it| !it.is_released).map(|it| it.session.0 as u8))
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

    /// Delivers everything, and lets the commands time out. Returns the first breach of all time.
    pub fn heal(&mut self) -> Option<&'static str> {
        for has_waited in [false, true] {
            if has_waited {
                for crane in 0..self.cranes.len() as u16 {
                    if self.cranes[usize::from(crane)].is_released {
                        self.act(Action::Fault(Fault::Session { crane, host: 0 }));
                    }
                }
                if !self.requests.is_empty() {
                    self.act(Action::Fault(Fault::TimePasses));
                }
            }
            for round in 0.. {
                match self.next_delivery(0) {
                    // A host answers no claim in the last half second of a command.
                    Some(_) if round > 1_000 && !self.requests.is_empty() && !has_waited => break,
                    Some(_) if round > 1_000 => return Some("it never comes to rest"),
                    Some(action) => self.act(action),
                    None => break,
                }
            }
        }
        let mut port = Port { hosts: self.hosts_obeyed(), ..Port::default() };
        for (number, desk) in (0..).zip(&self.desks) {
            let drives = self.drive_of(number).is_some();
            let Some(own) = desk.assignment() else { continue };
            port.desks[usize::from(number)] = Some((own.crane as u8, drives));
            self.judge.demand(
                desk.is_served() && drives == (own.mode == Mode::Control),
                "a desk has a crane, and does not get that",
            );
        }
        let is_driven = |(desk, grant)| self.drive_of(desk).is_some_and(|it| it.1 == grant);
        let all_are_driven = self.cranes.iter().filter_map(|it| it.record.driver()).all(is_driven);
        self.judge.demand(all_are_driven, "a crane is not free, and nobody drives it");
        self.judge.rest(port);
        self.is_calm = true;
        self.judge.breach
    }

    fn link(&mut self, host: usize, desk: u16) -> &mut ToDesk {
        &mut self.hosts[host].desks[usize::from(desk)]
    }

    fn reach_crane(&mut self, host: usize, crane: u16) {
        let (link, own) = (
            &mut self.hosts[host].cranes[usize::from(crane)],
            &mut self.cranes[usize::from(crane)],
        );
        if let Some(question) = &link.question {
            own.record.handle_question(self.now, Console::FIRST, question);
        }
        if own.record.allows(link.epochs.0) {
            own.epochs = link.epochs;
        }
        own.close_foreign_epochs();
        let answer = own.record.answer(self.now).map(|it| Answer { key: Some(KEY), ..it });
        link.reply = Some((answer, own.epochs));
    }

    fn hear_crane(&mut self, host: usize, crane: u16) {
        let HostEnd { rules, cranes, .. } = &mut self.hosts[host];
        let link = &mut cranes[usize::from(crane)];
        let (answer, epochs) = link.reply.take().expect("it was listed");
        if epochs == link.epochs && rules.awaits_crane_epochs(crane) {
            rules.note_crane_has_epochs(self.now, crane);
        }
        if let Some(answer) = answer {
            link.question.take_if(|it| it.number == answer.number);
            rules.handle_answer(self.now, crane, answer);
        }
    }

    /// The host's session ends, and it gets a new one if the crane is its own.
    fn notice(&mut self, host: usize, crane: u16) {
        let (own, end) = (&mut self.cranes[usize::from(crane)], &mut self.hosts[host]);
        let link = &mut end.cranes[usize::from(crane)];
        (link.session, link.question, link.reply) = Default::default();
        end.rules.end_crane_session(crane);
        if own.session.0 == host && !own.is_released {
            self.names += 1;
            (own.session.1, own.epochs, link.session) =
                (self.names, (NOBODY, u64::MAX), Some(self.names));
            own.record.begin_session(Continued);
        }
    }

    fn reconnect(&mut self, host: usize, desk: u16) {
        if self.link(host, desk).is_broken {
            *self.link(host, desk) = ToDesk::default();
            self.hosts[host].rules.end_desk_session(desk);
            self.desks[usize::from(desk)].end_session(host);
        }
        self.link(host, desk).is_down = [false; 2];
        self.hosts[host].rules.set_desk_heard(desk, true);
        self.desks[usize::from(desk)].set_link_down(host, false);
    }

    fn arrive(&mut self, place: usize) {
        let request = self.requests.iter_mut().find(|it| it.place == place).expect("it was listed");
        request.has_arrived = true;
        let Request { host, command, given_at, .. } = *request;
        let (rules, date, id) =
            (&mut self.hosts[host].rules, Given::from(given_at).into(), place as u64);
        let (fails_at, is_late) =
            (self.now + COMMAND_WITHIN, self.now > given_at + crate::STARTS_WITHIN);
        let started = match command {
            Command::Assign { .. } | Command::Take { .. } if is_late => Err(Refusal::TooOld),
            Command::Assign { desk, crane, mode, if_free, may_end_drive } => {
                let direct = (self.direct >> desk & 1 == 1)
                    .then_some(Direct { key: KEY, distance: TimeDelta::ZERO });
                let command = Assign {
                    desk,
                    crane,
                    mode,
                    direct,
                    if_free,
                    may_end_drive,
                    hears_crane: true,
                    operator: None,
                    date,
                    fails_at,
                };
                rules.assign(self.now, id, command, |_| true)
            }
            Command::Release { desk, may_end_drive } => {
                rules.release(self.now, id, Release { desk, may_end_drive, date, fails_at })
            }
            Command::Take { crane, .. } | Command::Free { crane, .. }
                if given_at < self.cranes[usize::from(crane)].obeyed =>
            {
                Err(Refusal::TooOld)
            }
            Command::Take { crane, keeps_driver, .. } => {
                let own = &mut self.cranes[usize::from(crane)];
                own.obeyed = given_at;
                if own.is_released || own.session.0 != host {
                    self.begin_session(crane, host, if keeps_driver { Continued } else { Taken });
                }
                self.answers.push((place, Outcome::Done));
                Ok(())
            }
            Command::Free { crane, .. } if self.is_in_session(host, crane) => {
                let own = &mut self.cranes[usize::from(crane)];
                (own.obeyed, own.is_released, self.is_calm) = (given_at, true, false);
                own.record.begin_session(Afresh);
                own.close_foreign_epochs();
                self.hosts[host].rules.note_crane_released(crane);
                self.notice(host, crane);
                self.answers.push((place, Outcome::Done));
                Ok(())
            }
            Command::Free { .. } => Err(Refusal::CraneUnheard),
        };
        self.answers.extend(started.err().map(|_| (place, Outcome::Refused)));
    }

    fn begin_session(&mut self, crane: u16, host: usize, start: SessionStart) {
        let own = &mut self.cranes[usize::from(crane)];
        (own.session.0, own.is_released, self.is_calm) = (host, false, false);
        self.notice(host, crane);
        self.cranes[usize::from(crane)].record.begin_session(start);
    }

    pub fn pass(&mut self, time: TimeDelta) {
        self.now += time;
        for (host, desk) in self.links(self.desks.len()) {
            let now = self.now;
            self.link(host, desk).offers.retain(|it| now < it.1 + NOTE_DEADLINE);
            self.link(host, desk).claims.retain(|it| now < it.1 + NOTE_DEADLINE);
            self.hosts[host].rules.follow(now, desk);
            self.carry_out(host);
        }
    }

    fn fail(&mut self, fault: Fault) {
        self.names += 1;
        self.is_calm = false;
        match fault {
            Fault::Session { crane, host } => {
                self.judge.note(Event::Moves { crane, host });
                self.begin_session(crane, host, Continued);
            }
            Fault::CraneRestarts(crane) => {
                self.judge.note(Event::EndsDrive(crane));
                self.judge.note(Event::MayLeave(crane));
                let own = &mut self.cranes[usize::from(crane)];
                (own.record, own.session.1) = (Record::new(self.names), self.names);
            }
            Fault::HostRestarts(host) => {
                self.answers.extend(
                    self.requests
                        .iter()
                        .filter(|it| it.host == host && it.has_arrived)
                        .map(|it| (it.place, Outcome::Unknown)),
                );
                let (old, new) =
                    (&self.hosts[host], (self.cranes.len() as u16, self.desks.len() as u16));
                let mut end = HostEnd::new(self.names << 32, new.0, new.1);
                end.desks
                    .iter_mut()
                    .zip(&old.desks)
                    .for_each(|(new, old)| new.offers = old.offers.clone());
                self.hosts[host] = end;
            }
            Fault::DeskRestarts(desk) => {
                self.judge.note(Event::Clears(desk));
                self.desks[usize::from(desk)] = with_hosts(Desk::restarted(self.now));
                for host in 0..HOSTS {
                    self.link(host, desk).is_broken = true;
                    self.link(host, desk).offers.clear();
                }
            }
            Fault::LinkDown { host, desk, at_host } => {
                self.link(host, desk).is_down[usize::from(!at_host)] = true;
                match at_host {
                    true => self.hosts[host].rules.set_desk_heard(desk, false),
                    false => self.desks[usize::from(desk)].set_link_down(host, true),
                }
            }
            Fault::Unlisted(crane) => {
                self.judge.note(Event::EndsDrive(crane));
                let own = &mut self.cranes[usize::from(crane)];
                own.record.keep_grants_of(|_| false);
                own.close_foreign_epochs();
            }
            Fault::TimePasses => self.pass(COMMAND_WITHIN),
        }
    }

    fn carry_out(&mut self, host: usize) {
        while let Some(effect) = self.hosts[host].rules.poll_effect() {
            let HostEnd { rules, cranes, .. } = &mut self.hosts[host];
            match effect {
                Effect::Renew { crane, origin, .. } => {
                    let link = &mut cranes[usize::from(crane)];
                    (link.epochs, link.obeys) = ((origin, link.epochs.1 + 1), None);
                }
                Effect::Obey { crane, desk } => cranes[usize::from(crane)].obeys = Some(desk),
                Effect::Show { desk, .. } => rules.note_desk_has_epochs(self.now, desk),
                Effect::Ask { crane } => {
                    let link = &mut cranes[usize::from(crane)];
                    link.question = rules.question(self.now, crane).or(link.question.take());
                }
                Effect::Tell { desk } => self.send_offer(host, desk),
                Effect::Done { command, outcome } => {
                    let outcome = match outcome {
                        Ok(()) => Outcome::Done,
                        Err(Refusal::Ended(_) | Refusal::DeskUnheard) => Outcome::Unknown,
                        Err(_) => Outcome::Refused,
                    };
                    self.answers.push((command as usize, outcome));
                }
                Effect::Changed { cause: Cause::Followed, is_new: true, .. } => {
                    self.counts.0.1 += 1
                }
                Effect::Changed { .. } | Effect::Hide { .. } | Effect::Copy { .. } => {}
            }
        }
    }

    fn send_offer(&mut self, host: usize, desk: u16) {
        let (offer, now) = (self.hosts[host].rules.offer(self.now, desk), self.now);
        let link = self.link(host, desk);
        offer
            .filter(|_| !link.is_broken)
            .into_iter()
            .for_each(|it| post(&mut link.offers, (it, now)));
    }

    fn send_claim(&mut self, host: usize, desk: u16) {
        let own = &self.desks[usize::from(desk)];
        let claim = (own.claim(self.now, host, own.drive().is_none() || own.is_served()), self.now);
        if !self.link(host, desk).is_broken {
            post(&mut self.link(host, desk).claims, claim);
        }
    }
}

fn with_hosts(mut desk: Desk<usize>) -> Desk<usize> {
    (0..HOSTS).for_each(|it| desk.add_host(it, &it.to_string()));
    desk
}

/// Of the notes that wait, only the oldest and the newest arrive.
fn post<T: PartialEq>(wire: &mut VecDeque<T>, note: T) {
    if wire.back() != Some(&note) {
        wire.truncate(1);
        wire.push_back(note);
    }
}

impl Crane {
    fn close_foreign_epochs(&mut self) {
        if !self.record.allows(self.epochs.0) {
            self.epochs = (NOBODY, u64::MAX);
        }
    }
}

impl HostEnd {
    fn new(seed: u64, cranes: u16, desks: u16) -> Self {
        let mut rules = Host::new(seed);
        (0..cranes).for_each(|it| rules.add_crane(it, ""));
        (0..desks).for_each(|it| rules.add_desk(it, true, Some(0)));
        rules.set_loading(false);
        let cranes = vec![ToCrane { epochs: (NOBODY, 0), ..ToCrane::default() }; cranes.into()];
        Self {
            rules,
            cranes,
            desks: vec![ToDesk { is_broken: true, ..ToDesk::default() }; desks.into()],
        }
    }
}

impl PartialEq for Counts {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hash for Counts {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
