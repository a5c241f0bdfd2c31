//! What commands mean if they come one at a time. It shares no code with the parties.

use crate::Mode;

pub const MOST_DESKS: usize = 3;
pub const MOST_CRANES: usize = 2;

/// A bit for each pair of a desk and a crane.
pub type Drives = u8;

pub fn drive(desk: u16, crane: u16) -> Drives {
    1 << (desk * 2 + crane)
}

pub fn of_desk(desk: u16) -> Drives {
    0b11 << (desk * 2)
}

pub fn of_crane(crane: u16) -> Drives {
    0b01_01_01 << crane
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Assign {
        desk: u16,
        crane: u16,
        mode: Mode,
        right: Right,
    },
    Release {
        desk: u16,
        right: Right,
    },
    Take {
        crane: u16,
        host: usize,
        keeps_driver: bool,
    },
    /// A crane's release.
    Free {
        crane: u16,
        host: usize,
    },
}

/// What a client may end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Right {
    Any,
    /// No other desk's drive, by its own wish or by its list of desks.
    IfFree,
    OwnDesk,
    /// No drive at all.
    Watchers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Port {
    /// Each desk's crane, and whether it drives that.
    pub desks: [Option<(u8, bool)>; MOST_DESKS],
    /// The host that each crane obeys.
    pub hosts: [Option<u8>; MOST_CRANES],
}

impl Command {
    pub fn control(desk: u16, crane: u16) -> Self {
        Self::Assign { desk, crane, mode: Mode::Control, right: Right::Any }
    }

    pub fn is_stop(self) -> bool {
        matches!(self, Self::Release { .. } | Self::Free { .. })
    }

    pub fn desk(self) -> Option<u16> {
        match self {
            Self::Assign { desk, .. } | Self::Release { desk, .. } => Some(desk),
            Self::Take { .. } | Self::Free { .. } => None,
        }
    }

    /// The crane of which it decides who drives.
    fn decides_driver(self) -> Option<u16> {
        match self {
            Self::Assign { crane, mode: Mode::Control, .. }
            | Self::Take { crane, keeps_driver: false, .. }
            | Self::Free { crane, .. } => Some(crane),
            _ => None,
        }
    }

    fn decides_host(self) -> Option<u16> {
        match self {
            Self::Take { crane, .. } | Self::Free { crane, .. } => Some(crane),
            _ => None,
        }
    }

    /// Whether one can undo the other.
    pub fn rivals(self, other: Self) -> bool {
        [Self::desk, Self::decides_driver, Self::decides_host]
            .iter()
            .any(|of| of(self).is_some() && of(self) == of(other))
    }
}

impl Port {
    pub fn drives(&self) -> Drives {
        let drives = (0..).zip(self.desks).filter_map(|(desk, it)| match it {
            Some((crane, true)) => Some(drive(desk, crane.into())),
            _ => None,
        });
        drives.sum()
    }

    /// Whether this host has a crane, and the desk has another host's.
    pub fn is_elsewhere(&self, desk: u16, host: usize) -> bool {
        let (own, host) = (self.desks[usize::from(desk)], Some(host as u8));
        self.hosts.contains(&host) && own.is_some_and(|it| self.hosts[usize::from(it.0)] != host)
    }

    /// Its driver becomes a watcher.
    pub fn end_drive(&mut self, crane: u16) {
        let desks = self.desks.iter_mut().flatten();
        desks.filter(|it| u16::from(it.0) == crane).for_each(|it| it.1 = false);
    }

    /// Returns the drives that the command rules out, unless it must be refused.
    pub fn obey(&mut self, command: Command) -> Option<Drives> {
        let drives = self.drives();
        match command {
            Command::Assign { desk, right: Right::Watchers, .. }
            | Command::Release { desk, right: Right::Watchers }
                if drives & of_desk(desk) != 0 =>
            {
                None
            }
            Command::Assign { desk, crane, mode: Mode::Watch, .. } => {
                self.desks[usize::from(desk)] = Some((crane as u8, false));
                Some(of_desk(desk))
            }
            Command::Assign { desk, crane, right, .. } => {
                if right != Right::Any && drives & of_crane(crane) & !of_desk(desk) != 0 {
                    return None;
                }
                self.end_drive(crane);
                self.desks[usize::from(desk)] = Some((crane as u8, true));
                Some((of_desk(desk) | of_crane(crane)) & !drive(desk, crane))
            }
            Command::Release { desk, .. } => {
                self.desks[usize::from(desk)] = None;
                Some(of_desk(desk))
            }
            Command::Take { crane, host, keeps_driver } => {
                let host = Some(host as u8);
                if std::mem::replace(&mut self.hosts[usize::from(crane)], host) == host
                    || keeps_driver
                {
                    return Some(0);
                }
                self.end_drive(crane);
                Some(of_crane(crane))
            }
            Command::Free { crane, .. } if self.hosts[usize::from(crane)].is_none() => Some(0),
            Command::Free { crane, host } => {
                self.hosts[usize::from(crane)].take_if(|it| usize::from(*it) == host)?;
                self.end_drive(crane);
                Some(of_crane(crane))
            }
        }
    }
}
