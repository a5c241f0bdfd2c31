//! The programs that give commands, and their requests from the date to the answer.

use hawser_wire::TimeDelta;

use super::judge::Outcome;
use super::port::{Command, Right};
use super::world::{Action, Clock, HOSTS, KEY, World};
use crate::{Assign, Failure, Given, Mode, Release};

/// Each command is given this long after the last.
const BETWEEN_COMMANDS: TimeDelta = TimeDelta::from_millis(150);
/// So a date that is too early lies before the last two commands.
const SLOW_LIST: TimeDelta = TimeDelta::from_millis(400);
/// As the API demands of a take or an assignment.
const STARTS_WITHIN: TimeDelta = TimeDelta::from_secs(2);

/// How a request comes to its host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Prompt,
    HeldUp,
    /// And its date is too early. A release with no date that waits at a paused host comes so too.
    Misdated,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Clients {
    requests: Vec<Request>,
    pub last: Option<Request>,
    /// Until the judge has seen what has come with them.
    answers: Vec<(Request, Outcome)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Request {
    /// At the judge.
    pub place: usize,
    pub host: usize,
    pub command: Command,
    /// Its date, and when it was really given.
    given: Given,
    has_arrived: bool,
    /// The crane has obeyed the desk that it gives control, at some time since it was given.
    pub is_obeyed: bool,
}

impl Clients {
    pub fn held_up(&self) -> impl Iterator<Item = usize> {
        self.requests.iter().filter(|it| !it.has_arrived).map(|it| it.place)
    }

    pub fn wait(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn answer(&mut self, place: usize, outcome: Outcome) {
        let own = self.requests.iter().position(|it| it.place == place);
        let request = self.requests.remove(own.expect("a command has one answer"));
        // A release is kept until its desk has judged it.
        let outcome = if outcome == Outcome::Failed && request.command.is_stop() {
            Outcome::Unknown
        } else {
            outcome
        };
        self.answers.push((request, outcome));
    }

    pub fn lose_host(&mut self, host: usize) {
        let lost = self.requests.extract_if(.., |it| it.host == host && it.has_arrived);
        self.answers.extend(lost.map(|it| (it, Outcome::Unknown)));
    }

    /// Call it after each action.
    pub fn note_drivers(&mut self, driver_of: impl Fn(u16) -> Option<u16>) {
        for request in self.requests.iter_mut().chain(self.answers.iter_mut().map(|it| &mut it.0)) {
            request.is_obeyed |= match request.command {
                Command::Assign { desk, crane, mode: Mode::Control, .. } => {
                    driver_of(crane) == Some(desk)
                }
                _ => true,
            };
        }
    }

    pub fn take_answers(&mut self) -> Vec<(Request, Outcome)> {
        std::mem::take(&mut self.answers)
    }
}

impl From<Result<(), Failure>> for Outcome {
    fn from(outcome: Result<(), Failure>) -> Self {
        match outcome {
            Ok(()) => Self::Done,
            Err(Failure::Refused(_)) => Self::Refused,
            Err(Failure::Unknown(_)) => Self::Failed,
            Err(Failure::InDoubt | Failure::Unheard) => Self::Unknown,
        }
    }
}

impl World {
    /// Each that a client could give now. With `all`, also those of clients with fewer rights, and with false dates.
    pub fn commands(&self, all: bool, actions: &mut Vec<Action>) {
        if !self.judge.has_room() {
            return;
        }
        let ways = &[Way::Prompt, Way::HeldUp, Way::Misdated][..2 + usize::from(all)];
        let mut offer =
            |host, command| actions.extend(ways.iter().map(|&it| Action::Give(host, command, it)));
        let (control, watch) = (Mode::Control, Mode::Watch);
        let kinds = [
            (control, Right::Any),
            (watch, Right::Any),
            (control, Right::IfFree),
            (control, Right::OwnDesk),
            (watch, Right::Watchers),
        ];
        for (host, crane) in Self::links(self.cranes.len()) {
            let link = &self.hosts[host].cranes[usize::from(crane)];
            let may_have_it =
                link.session.is_some() || self.cranes[usize::from(crane)].host == Some(host);
            for desk in (0..self.desks.len() as u16).filter(|_| may_have_it) {
                for &(mode, right) in &kinds[..if all { 5 } else { 3 }] {
                    offer(host, Command::Assign { desk, crane, mode, right });
                }
            }
            offer(host, Command::Take { crane, host, keeps_driver: false });
            offer(host, Command::Take { crane, host, keeps_driver: true });
            may_have_it.then(|| offer(host, Command::Free { crane, host }));
        }
        for (host, desk) in Self::links(self.desks.len()) {
            offer(host, Command::Release { desk, right: Right::Any });
            all.then(|| offer(host, Command::Release { desk, right: Right::Watchers }));
        }
        if let Some(last) = self.clients.last {
            let hosts = (0..HOSTS).filter(|&it| it == last.host || last.command.desk().is_some());
            actions.extend(hosts.map(Action::Retry));
        }
    }

    pub fn give(&mut self, host: usize, command: Command, way: Way) {
        self.pass(BETWEEN_COMMANDS);
        let earliest = if way == Way::Misdated { self.now - SLOW_LIST } else { self.now };
        let place = self.send(host, command, Given { earliest, latest: self.now });
        if way == Way::Prompt {
            self.arrive(place);
        }
    }

    pub fn retry(&mut self, host: usize) {
        let last = self.clients.last.expect("it was listed");
        let place = self.send(host, last.command, last.given);
        self.arrive(place);
    }

    /// Returns its place.
    pub fn send(&mut self, host: usize, command: Command, given: Given) -> usize {
        let place = self.judge.give(command, given);
        let request = Request { place, host, command, given, has_arrived: false, is_obeyed: false };
        self.clients.requests.push(request);
        self.clients.last = Some(Request { place: 0, ..request });
        place
    }

    pub fn arrive(&mut self, place: usize) {
        let request = self.clients.requests.iter_mut().find(|it| it.place == place);
        let Request { host, command, given: Given { earliest, .. }, has_arrived, .. } =
            request.expect("it was listed");
        let (host, command) = (*host, *command);
        let [earliest, now] = [*earliest, self.now].map(|it| Clock::Host(host).at(it));
        let (given, start_by) = (Given { earliest, latest: now }, earliest + STARTS_WITHIN);
        (*has_arrived, self.counts.last) = (true, None);
        let (rules, id) = (&mut self.hosts[host].rules, place as u64);
        match command {
            Command::Assign { desk, crane, mode, right } => {
                let assign = Assign {
                    desk,
                    crane,
                    mode,
                    key: KEY,
                    if_free: right == Right::IfFree,
                    may_end_drive: right != Right::Watchers,
                    may_displace: (right == Right::OwnDesk).then(|| [desk].into()),
                    hears_crane: true,
                    operator: None,
                    given,
                    start_by,
                };
                rules.assign(now, id, assign);
            }
            Command::Release { desk, right } => rules.release(
                now,
                id,
                Release { desk, may_end_drive: right != Right::Watchers, given },
            ),
            Command::Take { .. } if now > start_by => self.clients.answer(place, Outcome::Refused),
            Command::Take { crane, keeps_driver, .. } => {
                self.take(place, (host, crane), keeps_driver, given)
            }
            Command::Free { crane, .. } => self.free(place, (host, crane), given),
        }
    }
}
