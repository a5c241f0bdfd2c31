//! One way to explain a story: which of its open commands have acted so far, and in which order.

use super::port::{Command, Drives, MOST_CRANES, MOST_DESKS, Port, drive, of_crane, of_desk};
use crate::{Given, Mode};

/// So many commands can be under way, or unknown and still able to act.
pub const MOST_OPEN: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Open {
    pub command: Command,
    /// Its date, and the true time. A retry has those of the first try.
    pub given: Given,
    pub is_answered: bool,
    /// A later rival is done.
    pub is_barred: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reading {
    pub port: Port,
    /// A bit for each open command: it has had some effect; it has done more than a pause; it has acted in whole; an earlier
    /// rival has acted after that; the drive that it has begun goes on.
    pub begun: u8,
    spent: u8,
    pub acted: u8,
    pub undone: u8,
    pub drives: u8,
    /// The drives that each has ruled out.
    rules_out: [Drives; MOST_OPEN],
    /// Ended drives that may go on, since the news of that can be on its way. And those that may only deliver what they have written.
    pub lingers: Drives,
    pub trails: Drives,
    /// Those that have begun, and have not been seen yet.
    pub unseen: Drives,
    /// A bit for each desk.
    may_clear: u8,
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

impl Open {
    /// A date that is too early counts against its command. But no assignment may undo a later command for a desk.
    pub fn yields_to(self, other: Self) -> bool {
        let is_exact =
            matches!(self.command, Command::Assign { .. }) && other.command.desk().is_some();
        let Given { earliest, latest } = other.given;
        self.command.rivals(other.command)
            && self.given.latest < if is_exact { latest } else { earliest }
    }
}

impl Reading {
    /// Each that can follow with nothing to be seen yet.
    pub fn next(self, open: &[Option<Open>]) -> impl Iterator<Item = Self> {
        use Part::{Both, Displace, Leave, Pause};
        let parts = [None, Some(Pause), Some(Displace), Some(Leave), Some(Both)];
        let acts =
            (0..MOST_OPEN).flat_map(move |place| parts.map(|part| self.act(place, part, open)));
        acts.chain((0..MOST_DESKS as u16).map(move |it| self.clear(it, open))).flatten()
    }

    /// With no other history, but for what may still be on its way, and what a fault may still cost.
    pub fn at_rest(port: Port, all: &[Self]) -> Self {
        let any = |bits: fn(&Self) -> u8| all.iter().fold(0, |sum, it| sum | bits(it));
        Self {
            port,
            trails: any(|it| it.trails),
            may_clear: any(|it| it.may_clear),
            ..Self::default()
        }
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

    pub fn suffer(&mut self, event: Event, open: &[Option<Open>]) {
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
    pub fn see(&mut self, drives: Drives, gaps: Drives) {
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
    pub fn confirm(&mut self, place: usize, drives: Drives, trails: Drives) {
        self.lingers &= !(self.rules_out[place] & drives);
        self.trails &= !(self.rules_out[place] & trails);
    }

    pub fn forget(&mut self, place: usize) {
        for bits in
            [&mut self.begun, &mut self.spent, &mut self.acted, &mut self.undone, &mut self.drives]
        {
            *bits &= !(1 << place);
        }
        self.rules_out[place] = 0;
    }
}
