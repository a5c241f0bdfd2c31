//! Two hosts, their cranes and desks, and what is on its way between them.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use hawser_wire::format::record::{Answer, Question};
use hawser_wire::{PublicKey, Time, TimeDelta};

use super::clients::{Clients, Way};
use super::faults::Fault;
use super::grants::Grants;
use super::judge::{Judge, Outcome};
use super::port::Command;
use super::sight::Written;
use super::takes::Console;
use crate::{
    Cause, Claim, Desk, Drive, Effect, Failure, Host, NOBODY, NOTE_DEADLINE, Offer, Record,
    SessionStart,
};

pub const HOSTS: usize = 2;
pub const KEY: PublicKey = PublicKey([0; 32]);
/// That of the desks' commands.
pub const DEADLINE: TimeDelta = TimeDelta::from_millis(400);

#[derive(Clone, Copy)]
pub enum Clock {
    Host(usize),
    Crane,
    Desk,
}

impl Clock {
    pub fn at(self, time: Time) -> Time {
        time + TimeDelta::from_secs(match self {
            Self::Host(host) => [1_000, 3_000][host],
            Self::Crane => 2_000,
            Self::Desk => 2_500,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    /// The true time. Each party's [`Clock`] is far from it.
    pub now: Time,
    pub cranes: Vec<Crane>,
    pub hosts: [HostEnd; HOSTS],
    pub desks: Vec<Desk<usize>>,
    /// Bit `n` says whether desk `n` drives directly.
    pub direct: u8,
    /// It names each new run, session and challenge.
    pub names: u64,
    last_wire: usize,
    pub clients: Clients,
    pub written: Vec<Written>,
    /// No fault, and no command for a crane, has come since it was last at rest.
    pub is_calm: bool,
    pub judge: Judge,
    pub grants: Grants,
    pub counts: Counts,
}

/// It is no part of the state.
#[derive(Clone, Debug, Default)]
pub struct Counts {
    pub answers: Vec<(Command, Outcome)>,
    pub follows: u64,
    /// That of the last command for a desk, once it has one.
    pub last: Option<Result<(), Failure>>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Crane {
    pub record: Record,
    pub host: Option<usize>,
    pub session: u64,
    /// The name of its state, and the time of the take or the release that has led to that.
    pub obeyed: (u64, Time),
    /// The origin of its epochs, and the host's count of that renewal.
    pub epochs: (u16, u64),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct HostEnd {
    pub rules: Host,
    pub cranes: Vec<ToCrane>,
    pub desks: Vec<ToDesk>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct ToCrane {
    /// It is not in the host's file.
    pub is_removed: bool,
    pub console: Console,
    /// The one that the host believes in.
    pub session: Option<u64>,
    question: Option<Question>,
    pub epochs: (u16, u64),
    pub obeys: Option<u16>,
    /// With the crane's epochs.
    reply: Option<(Option<Answer>, (u16, u64))>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct ToDesk {
    /// One end has restarted, and the other does not know yet.
    pub is_broken: bool,
    /// Whether the host, and the desk, have been told that the link is down.
    pub is_down: [bool; 2],
    pub offers: VecDeque<(Offer, Time)>,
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
    Give(usize, Command, Way),
    /// The last command is sent again, with its date, to this host.
    Retry(usize),
    Fault(Fault),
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
            Self::Give(..) | Self::Retry(_) | Self::Fault(_) => (7, 0, 7),
        };
        kind * 8 + host * 4 + usize::from(other)
    }
}

impl World {
    /// The first host has all cranes. If it `is_driven`, the first desk drives the first crane.
    pub fn new(cranes: u16, (desks, direct): (u16, u8), is_driven: bool) -> Self {
        let started = Time::default();
        let crane = |it| Crane {
            record: Record::new(it, Clock::Crane.at(started)),
            host: Some(0),
            session: 0,
            obeyed: (it + 1, started),
            epochs: (NOBODY, 0),
        };
        let mut world = Self {
            now: started + TimeDelta::from_secs(10),
            cranes: (0..cranes.into()).map(crane).collect(),
            hosts: [0, 1].map(|it| {
                HostEnd::new(
                    (it as u64 + 1) << 32,
                    Clock::Host(it).at(started),
                    &vec![true; cranes.into()],
                    desks,
                )
            }),
            desks: vec![with_hosts(Desk::default()); desks.into()],
            direct,
            names: 10,
            last_wire: 0,
            clients: Clients::default(),
            written: Vec::new(),
            is_calm: true,
            judge: Judge::new([0, 1].map(|it| (it < cranes).then_some(0))),
            grants: Grants::default(),
            counts: Counts::default(),
        };
        assert_eq!(world.heal(), None);
        if is_driven {
            world.act(Action::Give(0, Command::control(0, 0), Way::Prompt));
            assert_eq!((world.heal(), world.drive_of(0).is_some()), (None, true));
        }
        world.counts = Counts::default();
        world
    }

    pub fn links(count: usize) -> impl Iterator<Item = (usize, u16)> {
        (0..HOSTS).flat_map(move |host| (0..count as u16).map(move |it| (host, it)))
    }

    pub fn name(&mut self) -> u64 {
        self.names += 1;
        self.names
    }

    pub fn is_in_session(&self, host: usize, crane: u16) -> bool {
        let own = &self.cranes[usize::from(crane)];
        own.host == Some(host)
            && self.hosts[host].cranes[usize::from(crane)].session == Some(own.session)
    }

    fn may_have_session(&self, host: usize, crane: u16) -> bool {
        let link = &self.hosts[host].cranes[usize::from(crane)];
        self.cranes[usize::from(crane)].host == Some(host)
            && !link.is_removed
            && link.console.allows_session()
    }

    pub fn deliveries(&self, actions: &mut Vec<Action>) {
        for (host, crane) in Self::links(self.cranes.len()) {
            let (link, own) =
                (&self.hosts[host].cranes[usize::from(crane)], &self.cranes[usize::from(crane)]);
            let has_work = link.question.is_some()
                || self.hosts[host].rules.awaits_crane_epochs(crane)
                || own.record.has_news()
                || link.epochs != own.epochs;
            let is_in_session = self.is_in_session(host, crane);
            let sends = (is_in_session && has_work && link.reply.is_none()) || link.console.calls();
            let notices =
                !is_in_session && (link.session.is_some() || self.may_have_session(host, crane));
            actions.extend((sends && !link.is_removed).then_some(Action::ToCrane(host, crane)));
            actions.extend(notices.then_some(Action::Notice(host, crane)));
            let hears = link.reply.is_some() || link.console.has_reply();
            actions.extend(hears.then_some(Action::FromCrane(host, crane)));
        }
        for (host, desk) in Self::links(self.desks.len()) {
            let link = &self.hosts[host].desks[usize::from(desk)];
            actions.extend((!link.offers.is_empty()).then_some(Action::ToDesk(host, desk)));
            actions.extend((!link.claims.is_empty()).then_some(Action::FromDesk(host, desk)));
            let is_down = link.is_broken || link.is_down != [false; 2];
            actions.extend(is_down.then_some(Action::Reconnect(host, desk)));
            actions.extend((host == 0 && self.is_offered(desk)).then_some(Action::Connect(desk)));
        }
        actions.extend(self.clients.held_up().map(Action::Arrive));
    }

    fn is_offered(&self, desk: u16) -> bool {
        self.desks[usize::from(desk)].drive().is_some_and(|it| {
            let offered =
                self.cranes[usize::from(it.crane)].record.offered(Clock::Crane.at(self.now));
            offered.is_some_and(|offer| offer.0.1 == it.grant)
        })
    }

    /// The first that is not on one of these wires.
    pub fn next_delivery(&self, stalled: u64) -> Option<Action> {
        let mut actions = Vec::with_capacity(16);
        self.deliveries(&mut actions);
        actions.retain(|it| stalled >> it.wire() & 1 == 0);
        // A note is repeated until it is answered, so each wire must get its turn.
        actions.into_iter().min_by_key(|it| (it.wire() <= self.last_wire, it.wire()))
    }

    pub fn act(&mut self, action: Action) {
        self.last_wire = action.wire();
        match action {
            Action::ToCrane(host, crane) => {
                self.reach_crane(host, crane);
                self.call_crane(host, crane);
            }
            Action::FromCrane(host, crane) => {
                self.hear_crane(host, crane);
                self.hear_reply(host, crane);
            }
            Action::Notice(host, crane) => self.notice(host, crane),
            Action::ToDesk(host, desk) => {
                let (offer, at) = self.link(host, desk).offers.pop_front().expect("it was listed");
                let [now, sent_at] = [self.now, at].map(|it| Clock::Desk.at(it));
                if self.desks[usize::from(desk)].handle_offer(now, host, &offer, sent_at) {
                    self.send_claim(host, desk);
                }
            }
            Action::FromDesk(host, desk) => {
                let (claim, at) = self.link(host, desk).claims.pop_front().expect("it was listed");
                let rules = &mut self.hosts[host].rules;
                rules.set_distance(desk, (self.direct >> desk & 1 == 1).then_some(TimeDelta::ZERO));
                let [now, sent_at] = [self.now, at].map(|it| Clock::Host(host).at(it));
                rules.handle_claim(now, desk, claim, sent_at);
            }
            Action::Reconnect(host, desk) => self.reconnect(host, desk),
            Action::Connect(desk) => {
                let Drive { crane, grant, .. } =
                    self.desks[usize::from(desk)].drive().expect("it was listed");
                self.check_commit(grant);
                let own = &mut self.cranes[usize::from(crane)];
                assert!(own.record.commit(Clock::Crane.at(self.now), grant));
                own.close_foreign_epochs();
            }
            Action::Arrive(place) => self.arrive(place),
            Action::Give(host, command, way) => self.give(host, command, way),
            Action::Retry(host) => self.retry(host),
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
            self.desks[usize::from(desk)].pass_time(Clock::Desk.at(self.now), DEADLINE);
        }
        for (host, desk) in Self::links(self.desks.len()) {
            if self.desks[usize::from(desk)].hosts_to_tell(false).any(|it| it == host) {
                self.send_claim(host, desk);
            }
            if self.hosts[host].rules.is_behind(desk) {
                self.send_offer(host, desk);
            }
        }
        self.check_grants();
        self.look();
    }

    pub fn pass(&mut self, time: TimeDelta) {
        self.now += time;
        let now = self.now;
        for (host, desk) in Self::links(self.desks.len()) {
            self.link(host, desk).offers.retain(|it| now < it.1 + NOTE_DEADLINE);
            self.link(host, desk).claims.retain(|it| now < it.1 + NOTE_DEADLINE);
            self.hosts[host].rules.follow(Clock::Host(host).at(now), desk);
        }
        Self::links(self.cranes.len()).for_each(|(host, crane)| self.expire_take(host, crane));
        self.conclude();
    }

    pub fn link(&mut self, host: usize, desk: u16) -> &mut ToDesk {
        &mut self.hosts[host].desks[usize::from(desk)]
    }

    pub fn ends(&mut self, host: usize, crane: u16) -> (&mut ToCrane, &mut Crane) {
        (&mut self.hosts[host].cranes[usize::from(crane)], &mut self.cranes[usize::from(crane)])
    }

    fn reach_crane(&mut self, host: usize, crane: u16) {
        let [now, at_host] = [Clock::Crane, Clock::Host(host)].map(|it| it.at(self.now));
        let is_in_session = self.is_in_session(host, crane);
        let (link, own) = self.ends(host, crane);
        if !is_in_session || link.reply.is_some() {
            return;
        }
        if let Some(question) = &link.question {
            let until = question.until.map(|it| now + (it - at_host));
            own.record.handle_question(
                now,
                hawser_wire::Console::FIRST,
                &Question { until, ..question.clone() },
            );
        }
        if own.record.allows(link.epochs.0) {
            own.epochs = link.epochs;
        }
        own.close_foreign_epochs();
        let answer = own.record.answer(now).map(|it| Answer { key: Some(KEY), ..it });
        link.reply = Some((answer, own.epochs));
    }

    fn hear_crane(&mut self, host: usize, crane: u16) {
        let now = Clock::Host(host).at(self.now);
        let HostEnd { rules, cranes, .. } = &mut self.hosts[host];
        let link = &mut cranes[usize::from(crane)];
        let Some((answer, epochs)) = link.reply.take() else { return };
        if epochs == link.epochs && rules.awaits_crane_epochs(crane) {
            rules.note_crane_has_epochs(now, crane);
        }
        if let Some(answer) = answer {
            link.question.take_if(|it| it.number == answer.number);
            link.console.order.note_answer(now, &answer);
            rules.handle_answer(now, crane, answer);
        }
    }

    /// The host's session ends, and it gets a new one if the crane is its own.
    pub fn notice(&mut self, host: usize, crane: u16) {
        let (link, _) = self.ends(host, crane);
        (link.session, link.question, link.reply) = Default::default();
        if self.may_have_session(host, crane) {
            self.begin_session(host, crane, SessionStart::Continued);
            let now = Clock::Host(host).at(self.now);
            let (link, own) = self.ends(host, crane);
            link.session = Some(own.session);
            link.console.begin_session(now);
        }
        self.hosts[host].rules.end_crane_session(crane);
    }

    /// Only at the crane.
    pub fn begin_session(&mut self, host: usize, crane: u16, start: SessionStart) {
        let session = self.name();
        let own = &mut self.cranes[usize::from(crane)];
        (own.host, own.session, own.epochs) = (Some(host), session, (NOBODY, u64::MAX));
        own.record.begin_session(Clock::Crane.at(self.now), start);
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

    pub fn carry_out(&mut self, host: usize) {
        let now = Clock::Host(host).at(self.now);
        while let Some(effect) = self.hosts[host].rules.poll_effect() {
            let HostEnd { rules, cranes, .. } = &mut self.hosts[host];
            match effect {
                Effect::Renew { crane, origin, .. } => {
                    let link = &mut cranes[usize::from(crane)];
                    (link.epochs, link.obeys) = ((origin, link.epochs.1 + 1), None);
                }
                Effect::Obey { crane, desk } => cranes[usize::from(crane)].obeys = Some(desk),
                Effect::Show { desk, .. } => rules.note_desk_has_epochs(now, desk),
                Effect::Ask { crane } => {
                    let ToCrane { console: Console { order, .. }, question, .. } =
                        &mut cranes[usize::from(crane)];
                    *question = rules.question(now, crane, order).or(question.take());
                }
                Effect::Tell { desk } => self.send_offer(host, desk),
                Effect::Done { command, outcome } => {
                    self.counts.last = Some(outcome);
                    self.clients.answer(command as usize, outcome.into());
                }
                Effect::Changed { cause: Cause::Followed, is_new: true, .. } => {
                    self.counts.follows += 1
                }
                Effect::Changed { .. } | Effect::Hide { .. } | Effect::Copy { .. } => {}
            }
        }
    }

    fn send_offer(&mut self, host: usize, desk: u16) {
        let (offer, now) =
            (self.hosts[host].rules.offer(Clock::Host(host).at(self.now), desk), self.now);
        let link = self.link(host, desk);
        offer
            .filter(|_| !link.is_broken)
            .into_iter()
            .for_each(|it| post(&mut link.offers, (it, now)));
    }

    fn send_claim(&mut self, host: usize, desk: u16) {
        let own = &self.desks[usize::from(desk)];
        let claim = (
            own.claim(Clock::Desk.at(self.now), host, own.drive().is_none() || own.is_served()),
            self.now,
        );
        if !self.link(host, desk).is_broken {
            post(&mut self.link(host, desk).claims, claim);
        }
    }
}

pub fn with_hosts(mut desk: Desk<usize>) -> Desk<usize> {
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
    pub fn close_foreign_epochs(&mut self) {
        if !self.record.allows(self.epochs.0) {
            self.epochs = (NOBODY, u64::MAX);
        }
    }
}

impl HostEnd {
    /// With each crane that `is_listed`.
    pub fn new(seed: u64, now: Time, is_listed: &[bool], desks: u16) -> Self {
        let mut rules = Host::new(seed);
        (0..).zip(is_listed).filter(|it| *it.1).for_each(|it| rules.add_crane(it.0, ""));
        (0..desks).for_each(|it| rules.add_desk(it, true, Some(0)));
        rules.set_loading(now, false);
        let cranes = is_listed.iter().map(|&it| ToCrane::new(now, it)).collect();
        Self { rules, cranes, desks: vec![ToDesk::broken(); desks.into()] }
    }
}

impl ToCrane {
    pub fn new(now: Time, is_listed: bool) -> Self {
        Self {
            is_removed: !is_listed,
            console: Console::new(now),
            epochs: (NOBODY, 0),
            ..Self::default()
        }
    }
}

impl ToDesk {
    pub fn broken() -> Self {
        Self { is_broken: true, ..Self::default() }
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
