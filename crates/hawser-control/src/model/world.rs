//! Two hosts, their cranes and desks, and what is on its way between them.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use hawser_wire::format::record::{Answer, Question};
use hawser_wire::{Console, PublicKey, Time, TimeDelta};

use super::judge::Judge;
use crate::SessionStart::{self, Afresh, Continued, Taken};
use crate::{
    Assign, COMMAND_WITHIN, Cause, Claim, Desk, Direct, Drive, Effect, Given, Grant, Host, Mode,
    NOBODY, NOTE_DEADLINE, Offer, Record, Refusal, Release,
};

const HOSTS: usize = 2;
const KEY: PublicKey = PublicKey([0; 32]);
/// Each command comes this long after the last. One that was held up was given before that last.
const BETWEEN_COMMANDS: TimeDelta = TimeDelta::from_millis(150);
const HELD_UP_FOR: TimeDelta = TimeDelta::from_millis(400);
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
    /// Of confirmed commands and of desks that have followed, and the last outcome.
    pub counts: Counts,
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
    Command {
        host: usize,
        desk: u16,
        to: Option<(u16, Mode)>,
        if_free: bool,
        is_held_up: bool,
    },
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Session {
        crane: u16,
        host: usize,
        start: SessionStart,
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
            Self::Command { .. } | Self::Fault(_) => (7, 0, 0),
        };
        kind * 8 + host * 4 + usize::from(other)
    }
}

impl World {
    /// If it `is_driven`, the first desk drives the first crane.
    pub fn new(cranes: u16, (desks, direct): (u16, u8), is_driven: bool) -> Self {
        let crane = |it| Crane { record: Record::new(it), session: (0, 0), epochs: (NOBODY, 0) };
        let mut world = Self {
            now: Time::default() + TimeDelta::from_secs(10),
            cranes: (0..cranes.into()).map(crane).collect(),
            hosts: [1, 2].map(|it| HostEnd::new(it << 32, cranes, desks)),
            desks: vec![with_hosts(Desk::default()); desks.into()],
            direct,
            names: 10,
            last_wire: 0,
            judge: Judge::default(),
            counts: Counts::default(),
        };
        world.heal();
        if is_driven {
            let to = Some((0, Mode::Control));
            world.act(Action::Command { host: 0, desk: 0, to, if_free: false, is_held_up: false });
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
        own == host && self.hosts[host].cranes[usize::from(crane)].session == Some(name)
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
                    (link.session.is_some() || own.session.0 == host)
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
        for (host, desk) in self.links(self.desks.len()) {
            let cranes = (0..self.cranes.len() as u16)
                .filter(|&it| self.hosts[host].cranes[usize::from(it)].session.is_some());
            let kinds = [(Mode::Control, false), (Mode::Control, true), (Mode::Watch, false)];
            let all = cranes
                .flat_map(|crane| kinds.map(|(mode, if_free)| (Some((crane, mode)), if_free)));
            for (to, if_free) in all.chain([(None, false)]) {
                actions.extend([false, true].map(|is_held_up| Action::Command {
                    host,
                    desk,
                    to,
                    if_free,
                    is_held_up,
                }));
            }
        }
    }

    pub fn faults(&self, actions: &mut Vec<Action>) {
        let mut faults =
            Vec::from_iter((0..HOSTS).map(Fault::HostRestarts).chain([Fault::TimePasses]));
        for (host, crane) in self.links(self.cranes.len()) {
            let is_other = self.cranes[usize::from(crane)].session.0 != host;
            let starts =
                [Continued, Taken, Afresh].into_iter().filter(|it| is_other || *it != Taken);
            faults.extend(starts.map(|start| Fault::Session { crane, host, start }));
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
                self.judge.note_commit(grant);
            }
            Action::Command { host, desk, to, if_free, is_held_up } => {
                self.pass(BETWEEN_COMMANDS);
                let given = self.now - if is_held_up { HELD_UP_FOR } else { TimeDelta::ZERO };
                self.command((host, desk, to, if_free), given.into(), true)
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
        let drives = Vec::from_iter(
            (0..self.desks.len() as u16).filter_map(|it| Some((it, self.drive_of(it)?))),
        );
        self.judge.look(&self.cranes, &drives, self.direct);
        for (host, desk) in self.links(self.desks.len()) {
            let rules = &self.hosts[host].rules;
            let is_driver = |crane| rules.drivers().any(|it| it == (crane, desk));
            self.judge.demand(
                rules.driven(desk).is_none_or(is_driver),
                "a host joins a desk that is not the driver",
            );
        }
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
            if has_waited && !self.judge.is_waiting() {
                break;
            } else if has_waited {
                self.act(Action::Fault(Fault::TimePasses));
            }
            for round in 0.. {
                match self.next_delivery(0) {
                    // A host answers no claim in the last half second of a command.
                    Some(_) if round > 1_000 && self.judge.is_waiting() && !has_waited => break,
                    Some(_) if round > 1_000 => return Some("it never comes to rest"),
                    Some(action) => self.act(action),
                    None => break,
                }
            }
        }
        let drives = Vec::from_iter((0..self.desks.len() as u16).map(|it| self.drive_of(it)));
        self.judge.breach.or_else(|| self.judge.look_at_rest(&self.cranes, &self.desks, &drives))
    }

    /// What a host's rules are told when it releases a crane.
    pub fn release_crane(&mut self, host: usize, crane: u16) {
        self.judge.note_fault(Fault::Session { crane, host, start: Afresh });
        self.cranes[usize::from(crane)].record.begin_session(Afresh);
        self.cranes[usize::from(crane)].close_foreign_epochs();
        self.hosts[host].rules.note_crane_released(crane);
        self.hosts[host].rules.end_crane_session(crane);
    }

    /// A host gets a file with or without the first crane, by a reload or a restart. Cut their wires while it has none.
    pub fn edit_file(&mut self, host: usize, has_crane: bool, restarts: bool) {
        if restarts {
            self.fail(Fault::HostRestarts(host));
        }
        let HostEnd { rules, cranes, .. } = &mut self.hosts[host];
        if has_crane {
            rules.set_loading(true);
            rules.add_crane(0, "");
            rules.set_loading(false);
        } else {
            self.judge.note_edit(0);
            (cranes[0].session, cranes[0].question, cranes[0].reply) = Default::default();
            rules.remove_crane(0);
        }
        self.conclude();
    }

    /// A host's reload starts its connection to a desk anew.
    pub fn reconnect_by_reload(&mut self, host: usize, desk: u16) {
        let rules = &mut self.hosts[host].rules;
        rules.set_loading(true);
        rules.remove_desk(desk);
        rules.add_desk(desk, true, Some(0));
        rules.set_loading(false);
        *self.link(host, desk) = ToDesk { is_broken: true, ..ToDesk::default() };
        self.conclude();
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
        if own.session.0 == host {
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

    pub fn command(
        &mut self,
        (host, desk, to, if_free): (usize, u16, Option<(u16, Mode)>, bool),
        given: Given,
        may_end_drive: bool,
    ) {
        self.names += 1;
        let (rules, date, id) = (&mut self.hosts[host].rules, given.into(), self.names);
        let fails_at = self.now + COMMAND_WITHIN;
        let started = match to {
            Some((crane, mode)) => {
                let command = Assign {
                    desk,
                    crane,
                    mode,
                    direct: (self.direct >> desk & 1 == 1)
                        .then_some(Direct { key: KEY, distance: TimeDelta::ZERO }),
                    if_free,
                    may_end_drive,
                    hears_crane: true,
                    operator: None,
                    date,
                    fails_at,
                };
                rules.assign(self.now, id, command, |_| true)
            }
            None => rules.release(self.now, id, Release { desk, may_end_drive, date, fails_at }),
        };
        self.counts.1 = started.err().map(Err);
        if started.is_ok() {
            let grant = to.and_then(|_| rules.assignment(desk).map(|it| it.grant));
            self.judge.begin(
                id,
                (host, desk, to, if_free),
                given.latest,
                grant,
                &self.desks[usize::from(desk)],
            );
        }
    }

    pub fn pass(&mut self, time: TimeDelta) {
        self.now += time;
        self.judge.now = self.now;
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
        self.judge.note_fault(fault);
        match fault {
            Fault::Session { crane, host, start } => {
                self.cranes[usize::from(crane)].session.0 = host;
                self.notice(host, crane);
                self.cranes[usize::from(crane)].record.begin_session(start);
            }
            Fault::CraneRestarts(crane) => {
                let own = &mut self.cranes[usize::from(crane)];
                (own.record, own.session.1) = (Record::new(self.names), self.names);
            }
            Fault::HostRestarts(host) => {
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
                let own = &mut self.cranes[usize::from(crane)];
                own.record.keep_grants_of(|_| false);
                own.close_foreign_epochs();
            }
            Fault::TimePasses => self.pass(COMMAND_WITHIN),
        }
    }

    fn carry_out(&mut self, host: usize) {
        while let Some(effect) = self.hosts[host].rules.poll_effect() {
            let HostEnd { rules, cranes, desks } = &mut self.hosts[host];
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
                    self.counts.0.0 += u64::from(outcome.is_ok());
                    self.counts.1 = Some(outcome);
                    let is_heard = |desk: u16| {
                        desks[usize::from(desk)].is_answering() && rules.has_word_of(desk)
                    };
                    self.judge.finish(command, outcome, &self.cranes, is_heard);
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

impl ToDesk {
    fn is_answering(&self) -> bool {
        !self.is_broken && !self.is_down[0]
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
