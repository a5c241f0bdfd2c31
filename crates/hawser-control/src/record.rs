//! A crane's record of its desks. Every epoch of commands passes one check against it.

use std::collections::BTreeMap;

use hawser_wire::format::record::{Answer, Grant, Question, Request, Verb};
use hawser_wire::{Console, Time};

/// The origin of an epoch that has no crane or no desk. It never has a message of either.
pub const NOBODY: u16 = u16::MAX;

/// It lasts as long as the crane's connection, through all its sessions and hosts. It is never saved.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    run: u64,
    /// The driver and the watchers. One that has gone unnoticed stays, and gets nothing, since it no longer claims its grant.
    desks: BTreeMap<u16, Grant>,
    driver: Option<Driver>,
    /// The last command that has given control was not given after this.
    commanded: Option<Time>,
    /// The session's last question.
    asked: Option<Question>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Driver {
    desk: u16,
    granted_by: Console,
    /// A take has begun the session, and its host has not yet said whether the driver stays.
    is_in_doubt: bool,
}

/// How a host has come to have the crane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SessionStart {
    /// It had it before, or has got it by a takeover or a drain.
    Continued,
    /// A command has taken it from another host.
    Taken,
    /// The crane obeyed nobody, as after a release.
    Afresh,
}

impl Record {
    /// `run` must differ from that of the crane's earlier records.
    pub fn new(run: u64) -> Self {
        Self { run, desks: BTreeMap::new(), driver: None, commanded: None, asked: None }
    }

    /// Call it before the first frame of each session.
    pub fn begin_session(&mut self, start: SessionStart) {
        self.asked = None;
        self.driver.take_if(|it| it.is_in_doubt || start == SessionStart::Afresh);
        self.driver.iter_mut().for_each(|it| it.is_in_doubt = start == SessionStart::Taken);
    }

    /// Ends a drive that was granted by a console which is no longer listed. Returns whether it has.
    pub fn keep_grants_of(&mut self, is_listed: impl Fn(Console) -> bool) -> bool {
        self.driver.take_if(|it| !is_listed(it.granted_by)).is_some()
    }

    /// Whether the crane may deliver the messages of an epoch with this origin.
    pub fn allows(&self, origin: u16) -> bool {
        origin == NOBODY || self.driver().is_some_and(|it| it.0 == origin)
    }

    /// The desk that it obeys.
    pub fn driver(&self) -> Option<(u16, Grant)> {
        self.driver.filter(|it| !it.is_in_doubt).map(|it| (it.desk, self.desks[&it.desk]))
    }

    /// That of a desk which drives or watches.
    pub fn grant_of(&self, desk: u16) -> Option<Grant> {
        self.desks.get(&desk).copied()
    }

    /// Carries out a question of the session's host, unless it has had that or a later one. Returns whether it does.
    pub fn handle_question(&mut self, now: Time, console: Console, question: &Question) -> bool {
        if self.asked.as_ref().is_some_and(|it| it.number >= question.number) {
            return false;
        }
        self.driver.take_if(|it| it.is_in_doubt && !question.keeps_driver);
        self.driver.iter_mut().for_each(|it| it.is_in_doubt = false);
        question.requests.iter().for_each(|it| self.carry_out(now, console, it));
        self.asked = Some(question.clone());
        true
    }

    /// There is none before the session's first question.
    pub fn answer(&self, now: Time) -> Option<Answer> {
        let Question { number, requests, .. } = self.asked.as_ref()?;
        Some(Answer {
            number: *number,
            run: self.run,
            listed: requests.iter().rfold(0, |bits, it| bits << 1 | u8::from(self.lists(it))),
            driver: self.driver(),
            age: self.commanded.map(|it| now - it),
        })
    }

    fn carry_out(&mut self, now: Time, console: Console, request: &Request) {
        let &Request { verb, desk, grant, age } = request;
        if matches!(verb, Verb::Watch | Verb::Control) {
            self.desks.insert(desk, grant);
        } else if verb == Verb::Restore {
            self.desks.entry(desk).or_insert(grant);
            return;
        } else if !self.lists(request) {
            return;
        }
        let drives = self.driver.is_some_and(|it| it.desk == desk);
        if verb == Verb::Control || (verb == Verb::Repeat && drives) {
            self.driver = Some(Driver { desk, granted_by: console, is_in_doubt: false });
            self.commanded = self.commanded.max(Some(now - age));
        } else if drives && verb != Verb::Check {
            self.driver = None;
        }
        if verb == Verb::End {
            self.desks.remove(&desk);
        }
    }

    fn lists(&self, request: &Request) -> bool {
        self.grant_of(request.desk) == Some(request.grant)
    }
}
