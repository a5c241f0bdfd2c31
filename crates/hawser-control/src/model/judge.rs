//! Whether the answers, and the commands that cranes get, fit one order of all commands. It sees nothing else.
//!
//! - A command that is *done* has acted once, before its answer. What it has ended delivers nothing after that answer.
//! - One that is *refused* never acts.
//! - One that is *unknown* acts once or never. No two machines can change together, so it may also do only a [`Part`].
//! - None acts after a rival that was given later and is done.
//!
//! It keeps every [`Reading`] of the story so far that obeys these rules. The story is wrong once none is left.

use super::port::{Command, Drives, MOST_CRANES, MOST_DESKS, Port, drive, of_crane, of_desk};
use crate::{Given, Mode};

/// So many commands can be under way, or unknown and still able to act.
const MOST_OPEN: usize = 4;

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

/// A command that is not done may end what it would have ended, and begin nothing. A repeat ends nothing.
#[derive(Clone, Copy, Debug)]
enum Part {
    /// Those drives have a gap, and go on.
    Pause,
    /// It becomes a watcher.
    Displace,
    /// The desk leaves what it had, and at most watches its new crane.
    Leave,
    Both,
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
    /// The same, but it may yet hear of an assignment that has only a watcher's place left for it.
    Drops(u16),
    /// The desk may lose what this host has given it, unless that is a direct drive.
    Reconnects { host: usize, desk: u16, is_direct: bool },
    /// Each desk of this crane may lose it, until that is next assigned.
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
    /// Its date, and the true time. A retry has those of the first try.
    given: Given,
    is_answered: bool,
    /// A later rival is done.
    is_barred: bool,
}

/// One choice of the commands that have acted so far, and of their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Reading {
    port: Port,
    /// A bit for each open command: it has had some effect; it has done more than a pause; it has acted in whole; an earlier
    /// rival has acted after that; the drive that it has begun goes on.
    begun: u8,
    spent: u8,
    acted: u8,
    undone: u8,
    drives: u8,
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
            let open = (0..MOST_OPEN).filter(|&it| self.open[it].is_some());
            let parts = [
                None,
                Some(Part::Pause),
                Some(Part::Displace),
                Some(Part::Leave),
                Some(Part::Both),
            ];
            let acts = open
                .flat_map(|place| parts.map(|part| reading.act(place, part, &self.open)))
                .flatten();
            for next in
                acts.chain((0..MOST_DESKS as u16).filter_map(|it| reading.clear(it, &self.open)))
            {
                if let Err(at) = self.readings.binary_search(&next) {
                    self.readings.insert(at, next);
                    left.push(next);
                }
            }
        }
    }
}

impl Open {
    /// A date that is too early counts against its command. But no assignment may undo a later command for a desk.
    fn yields_to(self, other: Self) -> bool {
        let is_exact =
            matches!(self.command, Command::Assign { .. }) && other.command.desk().is_some();
        let Given { earliest, latest } = other.given;
        self.command.rivals(other.command)
            && self.given.latest < if is_exact { latest } else { earliest }
    }
}

impl Reading {
    fn of(port: Port) -> Self {
        Self { port, ..Self::default() }
    }

    fn act(mut self, place: usize, part: Option<Part>, open: &[Option<Open>]) -> Option<Self> {
        let (own, bit, before) = (open[place]?, 1 << place, self);
        // A console stops its crane's driver before the crane hears of the release.
        let may_go_on = part.is_none() && matches!(own.command, Command::Free { .. });
        if self.acted & bit != 0 || (self.spent & bit != 0 && !may_go_on) {
            return None;
        }
        match part {
            Some(part) => self.act_in_part(own.command, part)?,
            None => {
                self.rules_out[place] = self.port.obey(own.command)?;
                self.may_clear &= !own.command.desk().map_or(0, |it| 1 << it);
                self.acted |= bit;
            }
        }
        let changes = (self.port, self.unseen) != (before.port, before.unseen)
            || self.may_clear & !before.may_clear != 0;
        if (changes && own.is_barred) || (!changes && part.is_some()) {
            return None;
        }
        for (index, other) in open.iter().enumerate() {
            if changes && other.is_some_and(|it| own.yields_to(it)) {
                self.undone |= self.acted & 1 << index;
            }
        }
        self.begun |= bit;
        self.spent |= if matches!(part, Some(Part::Pause)) { 0 } else { bit };
        self.drives |= if self.port.drives() & !before.port.drives() != 0 { bit } else { 0 };
        self.follow(before.port.drives(), open);
        Some(self)
    }

    fn act_in_part(&mut self, command: Command, part: Part) -> Option<()> {
        let mut whole = self.port;
        match command {
            // Its host cannot know whether it has just lost the crane, and must not wait for that word.
            Command::Free { crane, .. } => whole.end_drive(crane),
            _ => _ = whole.obey(command).filter(|_| whole != self.port)?,
        }
        match (command, part) {
            (_, Part::Pause) => self.unseen |= self.port.drives() & !whole.drives(),
            (
                Command::Assign { crane, mode: Mode::Control, .. } | Command::Free { crane, .. },
                Part::Displace,
            ) => self.port.end_drive(crane),
            (Command::Assign { desk, crane, .. }, Part::Leave | Part::Both) => {
                self.port = if matches!(part, Part::Both) { whole } else { self.port };
                self.port.desks[usize::from(desk)] = Some((crane as u8, false));
                self.may_clear |= 1 << desk;
            }
            _ => return None,
        }
        Some(())
    }

    fn clear(mut self, desk: u16, open: &[Option<Open>]) -> Option<Self> {
        let before = self.port.drives();
        (self.may_clear >> desk & 1 == 1).then(|| {
            (self.port.desks[usize::from(desk)], self.may_clear) =
                (None, self.may_clear & !(1 << desk));
            self.follow(before, open);
            self
        })
    }

    /// The port has changed from these drives.
    fn follow(&mut self, before: Drives, open: &[Option<Open>]) {
        let drives = self.port.drives();
        for (place, own) in open.iter().enumerate() {
            if let Some(Open { command: Command::Assign { desk, crane, .. }, .. }) = *own {
                self.drives &= !(u8::from(drives & drive(desk, crane) == 0) << place);
            }
        }
        self.lingers = (self.lingers | before) & !drives;
        self.trails = (self.trails | before) & !drives;
        self.unseen = (self.unseen | !before) & drives;
        self.rules_out.iter_mut().for_each(|it| *it &= !drives);
    }

    fn suffer(&mut self, event: Event, open: &[Option<Open>]) {
        let before = self.port.drives();
        match event {
            Event::Moves { crane, host } => self.port.hosts[usize::from(crane)] = Some(host as u8),
            Event::EndsDrive(crane) => {
                self.port.end_drive(crane);
                self.follow(before, open);
                self.lingers &= !of_crane(crane);
                self.trails &= !of_crane(crane);
            }
            Event::Drops(desk) if before & of_desk(desk) == 0 && self.is_assigning(desk, open) => {
                (self.may_clear, self.lingers) =
                    (self.may_clear | 1 << desk, self.lingers & !of_desk(desk));
            }
            Event::Clears(desk) | Event::Drops(desk) => {
                self.port.desks[usize::from(desk)] = None;
                self.follow(before, open);
                self.lingers &= !of_desk(desk);
            }
            Event::Reconnects { host, desk, is_direct } => {
                let needs_it = |(crane, drives): (u8, bool)| {
                    !(drives && is_direct)
                        && self.port.hosts[usize::from(crane)]
                            .is_none_or(|it| usize::from(it) == host)
                };
                self.may_clear |=
                    u8::from(self.port.desks[usize::from(desk)].is_some_and(needs_it)) << desk;
            }
            Event::MayLeave(crane) => {
                for (desk, own) in self.port.desks.iter().enumerate() {
                    self.may_clear |=
                        u8::from(own.is_some_and(|it| u16::from(it.0) == crane)) << desk;
                }
            }
        }
    }

    fn is_assigning(&self, desk: u16, open: &[Option<Open>]) -> bool {
        let is_its =
            |it: Open| matches!(it.command, Command::Assign { desk: own, .. } if own == desk);
        open.iter()
            .enumerate()
            .any(|(place, it)| self.acted >> place & 1 == 1 && it.is_some_and(is_its))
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

    /// What the command has ruled out is over, among these drives, and these trails.
    fn confirm(&mut self, place: usize, drives: Drives, trails: Drives) {
        self.lingers &= !(self.rules_out[place] & drives);
        self.trails &= !(self.rules_out[place] & trails);
    }

    fn forget(&mut self, place: usize) {
        for bits in
            [&mut self.begun, &mut self.spent, &mut self.acted, &mut self.undone, &mut self.drives]
        {
            *bits &= !(1 << place);
        }
        self.rules_out[place] = 0;
    }
}
