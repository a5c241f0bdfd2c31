//! The machines of a fleet, each of which gets one file.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use hawser::config::text::Text;
use hawser::config::{self, RelayEntry};

use super::desks::Desk;
use super::inventory::{CentreHost, Inventory, Pool, Relays, Side};
use super::revoked::Owner;

#[derive(Clone, Copy)]
pub enum Machine<'a> {
    Relay(Relay<'a>),
    Crane(u16),
    Centre(CentreHost<'a>),
    Desk(Desk<'a>),
}

impl Inventory {
    /// Takes the other cranes out of the centres, and with them each host that is left with none.
    pub fn retain_cranes(&mut self, keeps: impl Fn(u16) -> bool) {
        for table in self.centres.values_mut().flat_map(|it| [&mut it.hosts, &mut it.standby]) {
            self.left_out.extend(table.values().flat_map(|it| it.iter()).filter(|&it| !keeps(it)));
            table.retain(|_, cranes| cranes.retain(&keeps));
        }
    }

    pub(super) fn machines(&self) -> Vec<Machine<'_>> {
        let mut all = Vec::from_iter(self.pools.iter().flat_map(relays).map(Machine::Relay));
        for (centre, tables) in &self.centres {
            all.extend(tables.hosts.values().flat_map(|it| it.iter()).map(Machine::Crane));
            let hosts = BTreeSet::from_iter(tables.hosts.keys().chain(tables.standby.keys()));
            all.extend(hosts.into_iter().map(|host| Machine::Centre(CentreHost { centre, host })));
        }
        // With `--only`, a desk's centres may be left with no host.
        all.extend(self.desks().filter(|it| !it.hosts().is_empty()).map(Machine::Desk));
        all
    }
}

impl Machine<'_> {
    /// The output's folders.
    pub const KINDS: [&'static str; 4] = ["relays", "cranes", "centres", "desks"];

    pub fn kind(self) -> &'static str {
        let [relays, cranes, centres, desks] = Self::KINDS;
        match self {
            Self::Relay(_) => relays,
            Self::Crane(_) => cranes,
            Self::Centre(_) => centres,
            Self::Desk(_) => desks,
        }
    }

    pub fn name(self) -> String {
        match self {
            Self::Relay(relay) => relay.name(),
            Self::Crane(crane) => Owner::Crane(crane).name(),
            Self::Centre(it) => it.host.to_owned(),
            Self::Desk(desk) => desk.name(),
        }
    }

    /// What an inventory may call it, the most exact first. Two centres may have hosts of one name.
    pub fn names(self) -> impl Iterator<Item = String> {
        let full = if let Self::Centre(it) = self { Some(it.to_string()) } else { None };
        full.into_iter().chain([self.name()])
    }

    pub fn number(self) -> Option<u16> {
        match self {
            Self::Relay(Relay { number, .. })
            | Self::Crane(number)
            | Self::Desk(Desk { number, .. }) => Some(number),
            Self::Centre(_) => None,
        }
    }

    /// Its file's name within the output.
    pub fn file(self) -> String {
        match self {
            Self::Centre(CentreHost { centre, host }) => format!("centres/{centre}/{host}.toml"),
            _ => format!("{}/{}.toml", self.kind(), self.name()),
        }
    }
}

/// One relay of a pool.
#[derive(Clone, Copy)]
pub struct Relay<'a> {
    pub pool: &'a Pool,
    number: u16,
    like: &'a Relays,
}

pub fn relays(pool: &Pool) -> impl Iterator<Item = Relay<'_>> {
    pool.relays
        .iter()
        .flat_map(move |like| like.numbers.iter().map(move |number| Relay { pool, number, like }))
}

impl Relay<'_> {
    fn name(&self) -> String {
        format!("{}-{}", self.pool.name, self.number)
    }

    /// Where the centres reach it.
    pub fn address(&self) -> String {
        self.fill(&self.like.address)
    }

    fn fill(&self, pattern: &str) -> String {
        pattern.replace("{n}", &self.number.to_string())
    }

    /// It goes by its name, so its connections stay with it when its address changes.
    pub fn entry(&self, side: Side) -> RelayEntry {
        let other = self.like.crane_address.as_ref().filter(|_| side == Side::Crane);
        let address = self.fill(other.unwrap_or(&self.like.address));
        RelayEntry { name: Some(self.name()), address }
    }

    /// Unless the inventory says: its one address if that is known, otherwise all of its host's.
    pub fn listen(&self) -> Result<SocketAddr, String> {
        if let Some(listen) = &self.like.listen {
            return Text::parse(&self.fill(listen))
                .map_err(|problem| format!("in `listen`, {problem}"));
        }
        let address = self.address();
        let port = config::port_of(&address)?;
        Ok(match address.parse::<SocketAddr>() {
            Ok(address) if self.like.crane_address.is_none() => address,
            Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        })
    }
}
