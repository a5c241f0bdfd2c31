//! Whether the answers, and the commands that cranes get, fit one order of all commands. It sees nothing else.
//!
//! - A command that is *done* has acted once, before its answer. What it has ended delivers nothing after that answer.
//! - One that is *refused* never acts.
//! - One that is *unknown* acts once or never.
//! - None acts after a rival that was given later and is done.
//!
//! It keeps every [`Reading`] of the story so far that obeys these rules. The story is wrong once none is left.

use super::port::{Command, Drives, MOST_CRANES, MOST_DESKS, Port, drive, of_crane, of_desk};

/// So many commands can be under way, or unknown and still able to act.
const MOST_OPEN: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Done,
    Refused,
    Unknown,
}

/// What the manual lets a fault change.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// A takeover or a drain, which changes no desk.
    Moves { crane: u16, host: usize },
    /// Its driver becomes a watcher.
    EndsDrive(u16),
    /// The desk has no crane.
    Clears(u16),
    /// The desk may lose its crane, until it is next assigned.
    MayClear(u16),
    /// The same for all desks of this crane.
    MayLeave(u16),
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

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Open {
    command: Command,
    /// It rises with the time at which commands are given. A retry has that of the first try.
    rank: u32,
    is_answered: bool,
    /// A later rival is done.
    is_barred: bool,
}

/// One choice of the commands that have acted so far, and of their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Reading {
    port: Port,
    /// A bit for each open command: it has acted; an earlier rival has acted after that.
    acted: u8,
    undone: u8,
    /// The drives that each has ruled out.
    rules_out: [Drives; MOST_OPEN],
    /// Ended drives that may go on, since the news of that can be on its way. And those that may only deliver what they have written.
    lingers: Drives,
    trails: Drives,
    /// Those that have begun, and have not been seen yet.
    unseen: Drives,
    /// A bit for each desk.
    may_clear: u8,
}

impl Judge {
    /// No desk has a crane.
    pub fn new(hosts: [Option<u8>; MOST_CRANES]) -> Self {
        Self {
            breach: None,
            open: Default::default(),
            readings: vec![Reading::of(Port { hosts, ..Port::default() })],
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
    pub fn give(&mut self, command: Command, rank: u32) -> usize {
        let place = self.open.iter().position(Option::is_none).expect("it has room");
        self.open[place] = Some(Open { command, rank, is_answered: false, is_barred: false });
        self.widen();
        place
    }

    pub fn answer(&mut self, place: usize, outcome: Outcome) {
        let (own, bit) = (self.open[place].expect("it was given"), 1 << place);
        match outcome {
            Outcome::Refused => {
                self.keep("a refused command has acted", |it| it.acted & bit == 0);
                self.open[place] = None;
            }
            Outcome::Done => {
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
        for reading in &mut self.readings {
            reading.lingers &= !reading.rules_out[place];
            reading.trails &= !(reading.rules_out[place] & cut_off);
        }
        self.open[place] = None;
        for other in self.open.iter_mut().flatten() {
            other.is_barred |= other.rank < own.rank && other.command.rivals(own.command);
        }
    }

    pub fn note(&mut self, event: Event) {
        self.readings.iter_mut().for_each(|it| it.suffer(event));
        self.widen();
    }

    /// Call it after each action, and before the answers that this brings. Only a command may interrupt the `steady` drives.
    pub fn look(&mut self, sight: Sight, steady: Drives) {
        if sight != self.last {
            self.compare(sight, self.last.drives & !sight.drives & steady);
        }
    }

    fn compare(&mut self, sight: Sight, gaps: Drives) {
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
        let fits = self.readings.iter().fold(Reading::of(port), |all, it| Reading {
            trails: all.trails | it.trails,
            may_clear: all.may_clear | it.may_clear,
            ..all
        });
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
            let acts = (0..MOST_OPEN).filter_map(|place| reading.act(place, &self.open));
            for next in acts.chain((0..MOST_DESKS as u16).filter_map(|it| reading.clear(it))) {
                if let Err(at) = self.readings.binary_search(&next) {
                    self.readings.insert(at, next);
                    left.push(next);
                }
            }
        }
    }
}

impl Reading {
    fn of(port: Port) -> Self {
        Self { port, ..Self::default() }
    }

    fn act(mut self, place: usize, open: &[Option<Open>]) -> Option<Self> {
        let own = open[place].filter(|it| !it.is_barred && self.acted >> place & 1 == 0)?;
        let before = self.port.drives();
        self.rules_out[place] = self.port.obey(own.command)?;
        for (index, other) in open.iter().enumerate() {
            if other.is_some_and(|it| own.rank < it.rank && own.command.rivals(it.command)) {
                self.undone |= self.acted & 1 << index;
            }
        }
        self.acted |= 1 << place;
        self.may_clear &= !own.command.desk().map_or(0, |it| 1 << it);
        self.follow(before);
        Some(self)
    }

    fn clear(mut self, desk: u16) -> Option<Self> {
        let before = self.port.drives();
        (self.may_clear >> desk & 1 == 1).then(|| {
            (self.port.desks[usize::from(desk)], self.may_clear) =
                (None, self.may_clear & !(1 << desk));
            self.follow(before);
            self
        })
    }

    /// The port has changed from these drives.
    fn follow(&mut self, before: Drives) {
        let drives = self.port.drives();
        self.lingers = (self.lingers | before) & !drives;
        self.trails = (self.trails | before) & !drives;
        self.unseen = (self.unseen | !before) & drives;
        self.rules_out.iter_mut().for_each(|it| *it &= !drives);
    }

    fn suffer(&mut self, event: Event) {
        let before = self.port.drives();
        match event {
            Event::Moves { crane, host } => self.port.hosts[usize::from(crane)] = Some(host as u8),
            Event::EndsDrive(crane) => {
                self.port.end_drive(crane);
                self.follow(before);
                self.lingers &= !of_crane(crane);
                self.trails &= !of_crane(crane);
            }
            Event::Clears(desk) => {
                self.port.desks[usize::from(desk)] = None;
                self.follow(before);
                self.lingers &= !of_desk(desk);
            }
            Event::MayClear(desk) => self.may_clear |= 1 << desk,
            Event::MayLeave(crane) => {
                for (desk, own) in self.port.desks.iter().enumerate() {
                    self.may_clear |=
                        u8::from(own.is_some_and(|it| u16::from(it.0) == crane)) << desk;
                }
            }
        }
    }

    /// An ended drive never returns after a gap, or after the next of its desk or its crane.
    fn see(&mut self, drives: Drives, gaps: Drives) {
        let seen = drives & self.port.drives();
        (self.lingers, self.unseen) = (self.lingers & !gaps, self.unseen & !seen);
        for desk in 0..MOST_DESKS as u16 {
            for crane in (0..MOST_CRANES as u16).filter(|&it| seen & drive(desk, it) != 0) {
                self.lingers &= !(of_desk(desk) | of_crane(crane));
                self.trails &= !of_crane(crane);
            }
        }
    }

    fn forget(&mut self, place: usize) {
        self.acted &= !(1 << place);
        self.undone &= !(1 << place);
        self.rules_out[place] = 0;
    }
}
