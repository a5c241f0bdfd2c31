//! Whether the answers, and the commands that cranes get, fit one order of all commands. It sees nothing else.
//!
//! - A command that is *done* has acted once, before its answer. What it has ended delivers nothing after that answer.
//! - One that is *refused* never acts.
//! - One that is *unknown* acts once or never. No two machines can change together, so it may also do only a part.
//! - None acts after a rival that was given later and is done.
//!
//! It keeps every [`Reading`] of the story so far that obeys these rules. The story is wrong once none is left.

use super::port::{Command, Drives, MOST_CRANES, Port, of_crane};
use super::reading::{Event, MOST_OPEN, Open, Reading};
use crate::Given;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Done,
    /// A release with `"connected": false`. Its host has only its own cranes' word, and says nothing of another host's.
    DoneHere,
    Refused,
    Unknown,
    /// The same, but the assignment gives no control after this answer.
    Failed,
}

/// What can be seen at the cranes at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sight {
    /// The crane would deliver what the desk wrote now.
    pub drives: Drives,
    /// It would deliver what the desk has written, and is still on its way.
    pub trails: Drives,
    pub hosts: [Option<u8>; MOST_CRANES],
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Judge {
    pub breach: Option<&'static str>,
    open: [Option<Open>; MOST_OPEN],
    /// Sorted. With each, it has all that follow if open commands act.
    readings: Vec<Reading>,
    last: Sight,
}

impl Judge {
    /// No desk has a crane.
    pub fn new(hosts: [Option<u8>; MOST_CRANES]) -> Self {
        Self {
            breach: None,
            open: Default::default(),
            readings: vec![Reading::at_rest(Port { hosts, ..Port::default() }, &[])],
            last: Sight { hosts, ..Sight::default() },
        }
    }

    pub fn demand(&mut self, holds: bool, breach: &'static str) {
        self.breach = self.breach.or((!holds).then_some(breach));
    }

    pub fn has_room(&self) -> bool {
        self.open.contains(&None)
    }

    /// Returns the command's place, which names it until its answer.
    pub fn give(&mut self, command: Command, given: Given) -> usize {
        let place = self.open.iter().position(Option::is_none).expect("it has room");
        self.open[place] = Some(Open { command, given, is_answered: false, is_barred: false });
        self.widen();
        place
    }

    pub fn answer(&mut self, place: usize, host: usize, outcome: Outcome) {
        let (own, bit) = (self.open[place].expect("it was given"), 1 << place);
        let is_elsewhere =
            |it: &Reading| own.command.desk().is_some_and(|desk| it.port.is_elsewhere(desk, host));
        match outcome {
            Outcome::DoneHere if self.readings.iter().any(is_elsewhere) => {
                let cranes = (0..).zip(self.last.hosts).filter(|it| it.1 == Some(host as u8));
                let here: Drives = cranes.map(|it| of_crane(it.0)).sum();
                self.readings.retain(|it| it.acted & bit != 0 || is_elsewhere(it));
                self.readings.iter_mut().for_each(|it| it.confirm(place, here, here));
                self.open[place] = Some(Open { is_answered: true, ..own });
            }
            Outcome::Refused => {
                self.keep("a refused command has acted", |it| it.begun & bit == 0);
                self.open[place] = None;
            }
            Outcome::Done | Outcome::DoneHere => {
                let is_barred = own.is_barred;
                let (undoes, is_undone) = (
                    "a command has undone a later one",
                    "an earlier command has undone one that is done",
                );
                self.keep(
                    if is_barred { undoes } else { "a command is done, and cannot have acted" },
                    |it| it.acted & bit != 0,
                );
                self.keep(is_undone, |it| it.undone & bit == 0);
                self.confirm(place, own);
            }
            Outcome::Failed => {
                self.keep("an assignment has failed, and gives control", |it| it.drives & bit == 0);
                self.open[place] = None;
            }
            Outcome::Unknown => self.open[place] = Some(Open { is_answered: true, ..own }),
        }
        self.open.iter_mut().for_each(|it| _ = it.take_if(|it| it.is_answered && it.is_barred));
        for (place, _) in self.open.iter().enumerate().filter(|it| it.1.is_none()) {
            self.readings.iter_mut().for_each(|it| it.forget(place));
        }
        self.widen();
        self.compare(self.last, 0);
    }

    fn confirm(&mut self, place: usize, own: Open) {
        // A desk that is moved may have written for its former crane.
        let cut_off = match own.command {
            Command::Assign { crane, .. } => of_crane(crane),
            _ => Drives::MAX,
        };
        self.readings.iter_mut().for_each(|it| it.confirm(place, Drives::MAX, cut_off));
        self.open[place] = None;
        for other in self.open.iter_mut().flatten() {
            other.is_barred |= other.yields_to(own);
        }
    }

    pub fn note(&mut self, event: Event) {
        self.readings.iter_mut().for_each(|it| it.suffer(event, &self.open));
        self.widen();
    }

    /// Call it after each action, and before the answers that this brings. Only a command may interrupt the `steady` drives.
    pub fn look(&mut self, sight: Sight, steady: Drives) {
        if sight != self.last {
            self.compare(sight, self.last.drives & !sight.drives & steady);
        }
    }

    fn compare(&mut self, sight: Sight, gaps: Drives) {
        let has_two = |crane| ((sight.drives | sight.trails) & of_crane(crane)).count_ones() > 1;
        self.demand(!(0..MOST_CRANES as u16).any(has_two), "a crane obeys two desks");
        self.keep("a crane obeys a host that no command has given it", |it| {
            it.port.hosts == sight.hosts
        });
        self.keep("a crane obeys a desk that no order of the commands lets drive", |it| {
            sight.drives & !(it.port.drives() | it.lingers) == 0
        });
        self.keep("a crane can deliver a command after the confirmed end of its drive", |it| {
            sight.trails & !(it.port.drives() | it.lingers | it.trails) == 0
        });
        self.keep("a drive has stopped for no reason", |it| {
            gaps & it.port.drives() & !it.unseen == 0
        });
        self.readings.iter_mut().for_each(|it| it.see(sight.drives, gaps));
        self.last = sight;
        self.widen();
    }

    /// Call it once everything has been delivered and answered. No command may act later.
    pub fn rest(&mut self, port: Port) {
        self.demand(self.open.iter().flatten().all(|it| it.is_answered), "a command has no answer");
        self.keep("no order of the commands leaves the desks as they are", |it| it.port == port);
        let fits = Reading::at_rest(port, &self.readings);
        (self.open, self.readings) = (Default::default(), vec![fits]);
        self.widen();
    }

    fn keep(&mut self, breach: &'static str, fits: impl Fn(&Reading) -> bool) {
        self.readings.retain(fits);
        self.demand(!self.readings.is_empty(), breach);
    }

    /// Adds all that can happen next with nothing to be seen yet.
    fn widen(&mut self) {
        self.readings.sort_unstable();
        self.readings.dedup();
        let mut left = self.readings.clone();
        while let Some(reading) = left.pop() {
            for next in reading.next(&self.open) {
                if let Err(at) = self.readings.binary_search(&next) {
                    self.readings.insert(at, next);
                    left.push(next);
                }
            }
        }
    }
}
