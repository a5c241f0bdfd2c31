//! A console's takes and releases of a crane. Their [`Order`] is the real one, and their handshake is only its outline.

use hawser_wire::format::handshake::History;
use hawser_wire::format::packet::SessionId;
use hawser_wire::{Time, TimeDelta};

use super::judge::Outcome;
use super::world::{Clock, World};
use crate::SessionStart::{Afresh, Continued, Taken};
use crate::{COMMAND_WITHIN, Given, Order};

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Console {
    pub order: Order,
    command: Option<Command>,
    /// When its last release came, until the crane has heard of it or a take has followed. It outlasts a restart.
    pub releases: Option<Time>,
    /// The last that it has heard.
    challenge: Option<SessionId>,
    reply: Option<Reply>,
    /// A plain take is about to bring a session.
    has_ended_drive: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Command {
    place: usize,
    /// A take says whether it keeps the driver.
    take: Option<bool>,
    fails_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Reply {
    Busy { challenge: SessionId, asked_at: Time, age: TimeDelta, grant_age: TimeDelta },
    Final(Outcome),
}

impl Console {
    pub fn new(now: Time) -> Self {
        Self { order: Order::unknown_until(now), ..Self::default() }
    }

    pub fn calls(&self) -> bool {
        (self.command.is_some() || self.releases.is_some()) && self.reply.is_none()
    }

    pub fn has_reply(&self) -> bool {
        self.reply.is_some()
    }

    /// The answer to a take is the first packet of its session.
    pub fn allows_session(&self) -> bool {
        self.releases.is_none() && self.reply != Some(Reply::Final(Outcome::Done))
    }

    pub fn begin_session(&mut self, now: Time) {
        if !std::mem::take(&mut self.has_ended_drive) {
            self.order.doubt_driver(now);
        }
    }

    fn is_taking(&self) -> bool {
        self.command.is_some_and(|it| it.take.is_some())
    }
}

impl World {
    pub fn take(
        &mut self,
        place: usize,
        (host, crane): (usize, u16),
        keeps_driver: bool,
        given: Given,
    ) {
        let (link, _) = self.ends(host, crane);
        let console = &mut link.console;
        if link.is_removed
            || console.is_taking()
            || console.order.admit_take(given.earliest).is_err()
        {
            return self.clients.answer(place, Outcome::Refused);
        }
        console.order.begin_take(given.latest, given.earliest);
        if keeps_driver {
            console.order.keep_driver();
        }
        self.begin(place, (host, crane), Some(keeps_driver));
    }

    pub fn free(&mut self, place: usize, (host, crane): (usize, u16), given: Given) {
        let now = self.now;
        let (link, own) = self.ends(host, crane);
        let (console, may_have_it) =
            (&mut link.console, link.session.is_some() || own.host == Some(host));
        let is_taking = console.is_taking();
        if link.is_removed
            || (console.command.is_some() && !is_taking)
            || console.order.admit_release(given, is_taking).is_err()
        {
            return self.clients.answer(place, Outcome::Refused);
        }
        console.releases = may_have_it.then_some(now);
        self.begin(place, (host, crane), None);
        if may_have_it {
            self.hosts[host].rules.note_crane_released(crane);
            self.notice(host, crane);
        } else {
            self.finish(host, crane, Outcome::Refused);
        }
    }

    fn begin(&mut self, place: usize, (host, crane): (usize, u16), take: Option<bool>) {
        self.finish(host, crane, Outcome::Unknown);
        let command = Command { place, take, fails_at: self.now + COMMAND_WITHIN };
        (self.ends(host, crane).0.console.command, self.is_calm) = (Some(command), false);
    }

    pub fn finish(&mut self, host: usize, crane: u16, outcome: Outcome) {
        let console = &mut self.ends(host, crane).0.console;
        console.reply = None;
        if let Some(command) = console.command.take() {
            self.clients.answer(command.place, outcome);
        }
    }

    pub fn expire_take(&mut self, host: usize, crane: u16) {
        let now = self.now;
        if self.ends(host, crane).0.console.command.is_some_and(|it| now >= it.fails_at) {
            self.finish(host, crane, Outcome::Unknown);
        }
    }

    pub fn call_crane(&mut self, host: usize, crane: u16) {
        let console = &self.hosts[host].cranes[usize::from(crane)].console;
        let reply = match (console.command.and_then(|it| it.take), console.releases) {
            _ if !console.calls() => return,
            (Some(keeps_driver), _) => self.judge_take(host, crane, keeps_driver),
            (None, release) => {
                Reply::Final(self.judge_release(host, crane, release.expect("it calls")))
            }
        };
        self.ends(host, crane).0.console.reply = Some(reply);
    }

    fn judge_take(&mut self, host: usize, crane: u16, keeps_driver: bool) -> Reply {
        let (now, name) = (self.now, self.name());
        let (link, own) = self.ends(host, crane);
        let (grants, granted_by) = own.record.granted();
        let (challenge, console) =
            (SessionId((own.obeyed.0 << 12 | grants) as _), &mut link.console);
        let is_own = own.host == Some(host);
        let is_allowed = console.challenge == Some(challenge) && console.order.allows(challenge);
        if !(is_own || is_allowed) {
            let (age, grant_age) = (now - own.obeyed.1, Clock::Crane.at(now) - granted_by);
            return Reply::Busy { challenge, asked_at: Clock::Host(host).at(now), age, grant_age };
        }
        (own.obeyed, console.releases) = ((name, now), None);
        if !is_own {
            self.begin_session(host, crane, if keeps_driver { Continued } else { Taken });
        }
        Reply::Final(Outcome::Done)
    }

    fn judge_release(&mut self, host: usize, crane: u16, release: Time) -> Outcome {
        let (now, name) = (self.now, self.name());
        let (link, own) = self.ends(host, crane);
        link.console.releases = None;
        match own.host {
            Some(other)
                if other != host
                    && own.obeyed.1 < release
                    && !link.console.order.release_stops_driver() =>
            {
                Outcome::Refused
            }
            Some(other) if other != host => Outcome::Unknown,
            Some(_) => {
                (own.host, own.obeyed) = (None, (name, own.obeyed.1.max(release)));
                own.record.begin_session(Clock::Crane.at(now), Afresh);
                own.close_foreign_epochs();
                Outcome::Done
            }
            None => Outcome::Done,
        }
    }

    pub fn hear_reply(&mut self, host: usize, crane: u16) {
        let now = Clock::Host(host).at(self.now);
        let link_is_new = !self.is_in_session(host, crane);
        let console = &mut self.ends(host, crane).0.console;
        match console.reply.take() {
            Some(Reply::Busy { challenge, asked_at, age, grant_age }) => {
                let history = History { age, grant_age, has_ended_release: false };
                console.challenge = Some(challenge);
                console.order.hear(now, challenge);
                console.order.hear_age(now, asked_at, history);
                if console.order.forbids(challenge) {
                    self.finish(host, crane, Outcome::Refused);
                }
            }
            Some(Reply::Final(outcome)) => {
                if console.is_taking() {
                    console.order.confirm_take();
                    console.has_ended_drive = link_is_new && !console.order.keeps_driver();
                }
                self.finish(host, crane, outcome);
            }
            None => {}
        }
    }
}
