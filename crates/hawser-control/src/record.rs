//! A crane's record of its desks. Every epoch of commands passes one check against it.

use std::collections::BTreeMap;

use hawser_wire::format::record::{Answer, DriveTerms, Grant, Question, Request, Verb};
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
    offer: Option<Offer>,
    /// No command that it has obeyed was given after this. What an earlier record has had counts from this one's start.
    commanded_by: Time,
    /// The same as the session began, apart from the take that has begun it: its host knows that better.
    inherited_by: Time,
    /// See [`granted`](Self::granted).
    granted: (u64, Time),
    /// The session's last question, and whether it came after its time.
    asked: Option<(Question, bool)>,
    /// See [`Answer::changes`].
    changes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Driver {
    desk: u16,
    granted_by: Console,
    /// See [`Answer::direct`].
    direct: Option<u32>,
}

/// A desk that drives directly if it connects in time. Each later command for the crane, and each new session, voids it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Offer {
    driver: Driver,
    terms: DriveTerms,
    until: Time,
}

/// How a host has come to have the crane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SessionStart {
    /// It had it before, or has got it by a takeover, a drain or a take that keeps the driver.
    Continued,
    /// A command has taken it from another host.
    Taken,
    /// The crane obeyed nobody, as after a release.
    Afresh,
}

impl Record {
    /// `run` must differ from that of the crane's earlier records.
    pub fn new(run: u64, now: Time) -> Self {
        let (desks, driver, offer, granted, asked, changes) = Default::default();
        let (commanded_by, inherited_by) = (now, now);
        Self { run, desks, driver, offer, commanded_by, inherited_by, granted, asked, changes }
    }

    /// Call it before the first frame of each session, and as `Afresh` when the crane ceases to obey any host.
    pub fn begin_session(&mut self, now: Time, start: SessionStart) {
        (self.asked, self.offer, self.changes) = Default::default();
        self.inherited_by = self.commanded_by;
        if start != SessionStart::Continued {
            (self.driver, self.commanded_by) = (None, now);
        }
    }

    /// How many commands have given control or repeated that, and a time after which none of them was given. Each must
    /// give the crane a new challenge, so that no earlier take undoes it.
    pub fn granted(&self) -> (u64, Time) {
        self.granted
    }

    /// Ends a drive that was granted by a console which is no longer listed. Returns whether it has.
    pub fn keep_grants_of(&mut self, is_listed: impl Fn(Console) -> bool) -> bool {
        self.end_drive_if(|it| !is_listed(it.granted_by))
    }

    /// The crane cannot keep its connection to a desk.
    pub fn end_direct_drive(&mut self) {
        self.end_drive_if(|it| it.direct.is_some());
    }

    /// Makes it tell its host its answer again.
    pub fn note_change(&mut self) {
        self.changes = self.changes.saturating_add(1);
    }

    fn end_drive_if(&mut self, ends: impl Fn(&Driver) -> bool) -> bool {
        self.offer.take_if(|it| ends(&it.driver));
        let has_ended = self.driver.take_if(|it| ends(it)).is_some();
        self.changes = self.changes.saturating_add(has_ended.into());
        has_ended
    }

    /// Whether the crane may deliver the messages of an epoch with this origin that comes from its host.
    pub fn allows(&self, origin: u16) -> bool {
        origin == NOBODY || self.driver.is_some_and(|it| it.desk == origin && it.direct.is_none())
    }

    /// The desk that it obeys, by either route.
    pub fn driver(&self) -> Option<(u16, Grant)> {
        self.driver.map(|it| (it.desk, self.desks[&it.desk]))
    }

    /// The only desk whose own connection may bring commands.
    pub fn direct_driver(&self) -> Option<(u16, Grant)> {
        self.driver().filter(|_| self.driver.is_some_and(|it| it.direct.is_some()))
    }

    /// The desk that may connect.
    pub fn offered(&self, now: Time) -> Option<((u16, Grant), DriveTerms)> {
        let Offer { driver, terms, .. } = self.offer.filter(|it| now < it.until)?;
        Some(((driver.desk, self.desks[&driver.desk]), terms))
    }

    /// Whether a desk drives directly, or may begin to with no further word of a host.
    pub fn allows_drive(&self, now: Time) -> bool {
        self.direct_driver().is_some() || self.offered(now).is_some()
    }

    /// A desk has proved this grant. Returns whether that makes it the driver, which it does once at most.
    pub fn commit(&mut self, now: Time, grant: Grant) -> bool {
        let is_offered = self.offered(now).is_some_and(|it| it.0.1 == grant);
        if let Some(Offer { driver, .. }) = self.offer.take_if(|_| is_offered) {
            self.driver = Some(driver);
            self.note_change();
        }
        is_offered
    }

    /// Whether its driver has changed since the last question, so that its host may not know.
    pub fn has_news(&self) -> bool {
        self.changes > 0 && self.asked.is_some()
    }

    /// That of a desk which drives or watches.
    pub fn grant_of(&self, desk: u16) -> Option<Grant> {
        self.desks.get(&desk).copied()
    }

    /// Carries out a question of the session's host, unless it has had that or a later one. Returns whether it does.
    /// Its time must be by the crane's clock, and no later than the host has meant.
    pub fn handle_question(&mut self, now: Time, console: Console, question: &Question) -> bool {
        if self.asked.as_ref().is_some_and(|it| it.0.number >= question.number) {
            return false;
        }
        let is_late = question.until.is_some_and(|it| now >= it);
        let requests = question.requests.iter().filter(|it| !(is_late && it.verb.is_command()));
        requests.for_each(|it| self.carry_out(now, console, it, question));
        (self.asked, self.changes) = (Some((question.clone(), is_late)), 0);
        true
    }

    /// There is none before the session's first question. The caller adds the crane's key.
    pub fn answer(&self, now: Time) -> Option<Answer> {
        let (Question { number, requests, .. }, was_late) = self.asked.as_ref()?;
        Some(Answer {
            number: *number,
            run: self.run,
            listed: requests.iter().rfold(0, |bits, it| bits << 1 | u8::from(self.lists(it))),
            driver: self.driver(),
            direct: self.driver.and_then(|it| it.direct),
            age: now - self.inherited_by,
            was_late: *was_late,
            changes: self.changes,
            key: None,
        })
    }

    fn carry_out(&mut self, now: Time, console: Console, request: &Request, question: &Question) {
        let &Request { verb, desk, grant, age } = request;
        if matches!(verb, Verb::Watch | Verb::Control | Verb::Offer) {
            self.desks.insert(desk, grant);
        } else if verb == Verb::Restore {
            self.desks.entry(desk).or_insert(grant);
            return;
        } else if !self.lists(request) {
            return;
        }
        let own = self.driver.filter(|it| it.desk == desk);
        let commands = matches!(verb, Verb::Control | Verb::Offer);
        let repeats = verb == Verb::Repeat && own.is_some();
        let ends_own = !matches!(verb, Verb::Check | Verb::Repeat);
        self.offer.take_if(|it| commands || repeats || (ends_own && it.driver.desk == desk));
        self.driver.take_if(|it| ends_own && it.desk == desk);
        let direct = own.filter(|_| repeats).and_then(|it| it.direct);
        let driver = Driver { desk, granted_by: console, direct };
        if verb.is_command() {
            self.commanded_by = self.commanded_by.max(now - age);
        }
        if commands || repeats {
            self.granted = (self.granted.0 + 1, self.granted.1.max(now - age));
        }
        if verb == Verb::Offer {
            let driver = |it: DriveTerms| Driver { direct: Some(it.version), ..driver };
            let terms = question.terms.zip(question.until);
            self.offer = terms.map(|(terms, until)| Offer { driver: driver(terms), terms, until });
        } else if commands || repeats {
            self.driver = Some(driver);
        }
        if verb == Verb::End {
            // It may be a release of which the desk has not heard. A watcher's end must outdate no stop of the driver.
            if self.driver.is_none() {
                self.commanded_by = now;
            }
            self.desks.remove(&desk);
        }
    }

    fn lists(&self, request: &Request) -> bool {
        self.grant_of(request.desk) == Some(request.grant)
    }
}
