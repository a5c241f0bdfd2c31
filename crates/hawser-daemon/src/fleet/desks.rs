//! What an inventory says of its desks, and their connections to the hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use hawser::config::{
    self, ConfigError, DriveEntry, DrivePathEntry, PathEntry, PeerEntry, ReceiveEntry, SendEntry,
    Switched, text,
};
use hawser_proto::{ConnectionId, Rate, Role, TimeDelta};
use serde::Deserialize;

use super::files::interface_for;
use super::host_keys::KeyVersions;
use super::inventory::{CentreHost, Inventory, Pool, Side, Stream};
use super::keys::FleetKey;
use super::machines::{Machine, relays};
use super::numbers::Numbers;
use super::revoked::Owner;
use crate::switchboard::Mode;

/// A group of similar desks.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Desks {
    numbers: Numbers,
    may: Mode,
    // Not direct by default: `EndpointFile::drive` says why, and when to choose that. See
    // journal/decisions/direct-drive.md.
    #[serde(default)]
    route: Route,
    /// For the direct route; by default the least `min_delay` of their `pools`.
    #[serde(default, with = "text::optional")]
    distance: Option<TimeDelta>,
    /// They are connected to every host of these; by default of all.
    centres: Option<Vec<String>>,
    /// Where each listens for its hosts, with no relay. `{n}` stands for its number.
    address: Option<String>,
    /// For that path.
    #[serde(default, with = "text::optional")]
    rate: Option<Rate>,
    #[serde(default)]
    pools: Vec<String>,
    /// For desks on one machine: each port of a desk is higher by its number times this.
    #[serde(default)]
    port_step: u16,
    /// Raised to give them new keys.
    #[serde(default)]
    key_version: u32,
    also_accept_key_version: Option<u32>,
}

/// The way of a driver's streams.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Route {
    #[default]
    Host,
    Direct,
}

/// One desk.
#[derive(Clone, Copy)]
pub struct Desk<'a> {
    pub number: u16,
    like: &'a Desks,
    inventory: &'a Inventory,
}

/// Which end of a desk's connection a file is for.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Host,
    /// Only one of its hosts' entries has its ports.
    Desk {
        has_ports: bool,
    },
}

impl Inventory {
    pub(super) fn desks(&self) -> impl Iterator<Item = Desk<'_>> {
        let of_group = move |like| move |number| Desk { number, like, inventory: self };
        self.desks.iter().flat_map(move |like| like.numbers.iter().map(of_group(like)))
    }

    pub(super) fn switched_streams(&self) -> impl Iterator<Item = &Stream> {
        self.streams.iter().filter(|it| it.desk_gateway.is_some())
    }

    pub(super) fn has_direct_drives(&self) -> bool {
        self.desks.iter().any(|it| it.route == Route::Direct)
    }

    /// Those through which a desk can reach a crane.
    fn pools_for_drives(&self) -> impl Iterator<Item = &Pool> {
        self.pools.iter().filter(|it| it.direct.is_none() && it.cranes != Some(false))
    }

    pub(super) fn check_desks(&self) -> Result<(), ConfigError> {
        if !self.desks.is_empty() && self.switched_streams().next().is_none() {
            return Err(ConfigError::new(
                "desks",
                "no stream goes to them; give one a `desk_gateway`",
            ));
        }
        let mut numbers = BTreeSet::new();
        for (index, group) in self.desks.iter().enumerate() {
            let mut pools = BTreeSet::from_iter(self.pools.iter().map(|it| &it.name));
            let is_unknown = |it: &&String| !self.centres.contains_key(*it);
            let (key, message) = if let Some(it) =
                group.numbers.iter().find(|&it| !numbers.insert(it))
            {
                ("numbers", format!("desk {it} is also in an earlier table; list it once"))
            } else if let Some(it) = group.centres.iter().flatten().find(is_unknown) {
                ("centres", format!("there is no centre `{it}`; correct the name"))
            } else if group.centres.as_ref().is_some_and(Vec::is_empty) {
                ("centres", "there is none; name one, or remove this".into())
            } else if let Some(it) = group.pools.iter().find(|it| !pools.remove(it)) {
                (
                    "pools",
                    format!("there is no pool `{it}`, or it is listed twice; correct the name"),
                )
            } else if group.pools.is_empty() == group.address.is_none() {
                (
                    "address",
                    "give either this, for desks that their hosts reach directly, or `pools`"
                        .into(),
                )
            } else if group.rate.is_some() && group.address.is_none() {
                ("rate", "each pool has its own; remove this".into())
            } else if group.route == Route::Direct && group.may == Mode::Watch {
                ("route", "a desk that may only watch gets all from its host; remove this".into())
            } else if group.route == Route::Direct && self.pools_for_drives().next().is_none() {
                (
                    "route",
                    "a desk comes through its crane's relays, and there are none; remove this"
                        .into(),
                )
            } else if group.distance.is_some() && group.route != Route::Direct {
                ("distance", "this needs `route = \"direct\"`; remove it".into())
            } else {
                continue;
            };
            return Err(ConfigError::new(format!("desks[{index}].{key}"), message));
        }
        let mut addresses = BTreeMap::new();
        for desk in self.desks() {
            if let Some(address) = desk.address()?
                && let Some(other) = addresses.insert(address.clone(), desk.number)
            {
                let message = format!("desk {other} has {address} too; use `{{n}}` or `port_step`");
                return Err(desk.error("address", message));
            }
        }
        self.check_desk_ports()
    }

    /// A desk with a `port_step` may be on any other's machine. At a shared port, one's video would be the other's commands.
    fn check_desk_ports(&self) -> Result<(), ConfigError> {
        let mut users = BTreeMap::<u16, Vec<(SocketAddr, Desk<'_>)>>::new();
        let (stepped, others): (Vec<_>, Vec<_>) =
            self.desks().partition(|it| it.like.port_step > 0);
        for desk in stepped.into_iter().chain(others) {
            for address in desk.local_addresses()? {
                let (port, users) = (address.port(), users.entry(address.port()).or_default());
                let clashes = |it: &&(_, Desk<'_>)| {
                    it.1.number != desk.number && config::overlap(it.0, address)
                };
                if let Some((_, Desk { number, .. })) = users.iter().find(clashes) {
                    let remedy = "make this larger than the range of a desk's ports";
                    return Err(desk.error(
                        "port_step",
                        format!("desk {number} has port {port} too; {remedy}"),
                    ));
                }
                users.extend((desk.like.port_step > 0).then_some((address, desk)));
            }
        }
        Ok(())
    }
}

impl<'a> Desk<'a> {
    pub fn name(self) -> String {
        Owner::Desk(self.number).name()
    }

    pub fn may_control(self) -> bool {
        self.like.may == Mode::Control
    }

    /// Its hosts, each with the id of their connection. That ends in the desk's number, and begins with a hash of
    /// the host's name, so it is no crane's, and stays when hosts come and go.
    pub fn hosts(self) -> Vec<(CentreHost<'a>, u32)> {
        let is_own = |name| self.like.centres.as_ref().is_none_or(|it| it.contains(name));
        let (mut hosts, mut taken) = (Vec::new(), BTreeSet::from([0]));
        if self.inventory.has_direct_drives() {
            taken.extend((ConnectionId::FIRST_DRIVE.0 >> 16) as u16..=u16::MAX);
        }
        for (centre, tables) in self.inventory.centres.iter().filter(|it| is_own(it.0)) {
            for host in BTreeSet::from_iter(tables.hosts.keys().chain(tables.standby.keys())) {
                let host = CentreHost { centre, host };
                let [high, low, ..] = *blake3::hash(host.to_string().as_bytes()).as_bytes();
                let mut first = u16::from_be_bytes([high, low]);
                while !taken.insert(first) {
                    first = first.wrapping_add(1);
                }
                hosts.push((host, u32::from(first) << 16 | u32::from(self.number)));
            }
        }
        hosts
    }

    pub fn pools(self) -> impl Iterator<Item = &'a Pool> {
        self.inventory.pools.iter().filter(|it| self.like.pools.contains(&it.name))
    }

    /// Its `[drive]` table. It reaches the cranes' relays as a centre does.
    pub fn drive(self) -> Option<DriveEntry> {
        let path = |pool: &Pool| DrivePathEntry {
            name: pool.name.clone(),
            relays: Some(relays(pool).map(|it| it.entry(Side::Centre)).collect()),
            dscp: pool.dscp,
            ecn: pool.ecn,
            ..DrivePathEntry::default()
        };
        (self.like.route == Route::Direct).then(|| DriveEntry {
            distance: self.like.distance.or_else(|| self.pools().map(|it| it.min_delay).min()?),
            paths: self.inventory.pools_for_drives().map(path).collect(),
        })
    }

    pub fn key_versions(self) -> KeyVersions {
        KeyVersions {
            first: self.like.key_version,
            second: self.like.also_accept_key_version,
            revocations: self.inventory.revocations(Owner::Desk(self.number)),
        }
    }

    /// One end of its connection to a host, without the paths through pools.
    pub fn peer(
        self,
        end: End,
        (host, id): (CentreHost<'_>, u32),
        key: &FleetKey,
    ) -> Result<PeerEntry, ConfigError> {
        let (name, role, switched) = match (end, self.like.may) {
            (End::Host, Mode::Control) => (self.name(), Role::Initiator, Switched::Desk),
            (End::Host, Mode::Watch) => (self.name(), Role::Initiator, Switched::Watcher),
            (End::Desk { .. }, _) => (host.to_string(), Role::Responder, Switched::Host),
        };
        let versions = self.key_versions();
        let keys_of = |role| {
            let machine =
                if role == Role::Initiator { Machine::Centre(host) } else { Machine::Desk(self) };
            self.inventory.keys_of(machine, versions, |it| key.desk(self.number, host, role, it))
        };
        let direct = end == End::Host && self.like.route == Route::Direct;
        let mut peer = PeerEntry {
            switched: Some(switched),
            direct,
            token_version: Some(versions.revocations).filter(|&it| direct && it > 0),
            keep_alive: self.inventory.keep_alive,
            clock_error: self.inventory.clock_error,
            paths: self.direct_path(end)?.into_iter().collect(),
            ..keys_of(role).peer(&name, role, id, Some(keys_of(role.peer())))
        };
        for stream in self.inventory.switched_streams() {
            let gateway = self.gateway(end, stream.desk_gateway)?;
            let rtcp_gateway = self.gateway(end, stream.desk_rtcp_gateway)?;
            let silent_after = gateway.and(stream.silent_after);
            match (stream.from, end) {
                (Side::Centre, _) if self.like.may == Mode::Watch => {}
                (Side::Centre, End::Desk { .. }) | (Side::Crane, End::Host) => {
                    let entry = stream.send_entry(Side::Centre, 0);
                    let interface = interface_for(gateway, &stream.interface);
                    peer.send.push(SendEntry {
                        gateway,
                        interface,
                        rtcp_gateway,
                        silent_after,
                        ..entry
                    });
                }
                _ => {
                    let delivery = stream.delivery.filter(|_| end != End::Host);
                    let frame_id = gateway.map(|_| stream.frame_id.unwrap_or(self.number.into()));
                    let entry = stream.receive_entry(Side::Centre, 0);
                    peer.receive.push(ReceiveEntry {
                        gateway,
                        rtcp_gateway,
                        interface: interface_for(rtcp_gateway, &stream.interface),
                        silent_after,
                        delivery,
                        frame_id,
                        ..entry
                    });
                }
            }
        }
        Ok(peer)
    }

    /// All that it or its applications use. A watcher's may send to the ports for commands too.
    fn local_addresses(self) -> Result<Vec<SocketAddr>, ConfigError> {
        let end = End::Desk { has_ports: true };
        let mut all = Vec::from_iter(self.direct_path(end)?.and_then(|it| it.listen));
        for stream in self.inventory.switched_streams() {
            let gateway = self.gateway(end, stream.desk_gateway)?;
            let next = |it: SocketAddr| SocketAddr::new(it.ip(), it.port().saturating_add(1));
            let rtcp = self.gateway(end, stream.desk_rtcp_gateway)?;
            all.extend(
                [gateway, gateway.filter(|_| stream.rtp).map(next), rtcp].into_iter().flatten(),
            );
        }
        Ok(all)
    }

    fn gateway(
        self,
        end: End,
        base: Option<SocketAddr>,
    ) -> Result<Option<SocketAddr>, ConfigError> {
        let (Some(mut address), End::Desk { has_ports: true }) = (base, end) else {
            return Ok(None);
        };
        address.set_port(self.port(address.port())?);
        Ok(Some(address))
    }

    fn direct_path(self, end: End) -> Result<Option<PathEntry>, ConfigError> {
        let Some(address) = self.address()? else { return Ok(None) };
        let mut path = PathEntry { rate: self.like.rate, ..PathEntry::new("direct", Rate(0)) };
        if end == End::Host {
            path.connect = Some(address);
        } else {
            let port = config::port_of(&address).map_err(|it| self.error("address", it))?;
            path.listen =
                Some(address.parse().unwrap_or(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port))));
        }
        Ok(Some(path))
    }

    fn address(self) -> Result<Option<String>, ConfigError> {
        let Some(pattern) = &self.like.address else { return Ok(None) };
        let address = pattern.replace("{n}", &self.number.to_string());
        let port = self.port(config::port_of(&address).map_err(|it| self.error("address", it))?)?;
        Ok(address.rsplit_once(':').map(|(host, _)| format!("{host}:{port}")))
    }

    fn port(self, base: u16) -> Result<u16, ConfigError> {
        let port = self.number.checked_mul(self.like.port_step).and_then(|it| it.checked_add(base));
        port.ok_or_else(|| self.error("port_step", "a port would be over 65535; lower this".into()))
    }

    fn error(self, key: &str, message: String) -> ConfigError {
        ConfigError::new(format!("desks.{key}"), format!("for desk {}, {message}", self.number))
    }
}
