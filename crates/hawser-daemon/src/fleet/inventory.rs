//! What an inventory says, and that its parts agree.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::time::SystemTime;

use hawser::config::text::{self, Text};
use hawser::config::{self, ConfigError};
use hawser_proto::{Console, Delivery, Policy, Priority, Rate, TimeDelta};
use serde::Deserialize;

use super::desks::Desks;
use super::host_keys::ListedKeys;
use super::models::Model;
use super::numbers::Numbers;
use super::revoked::{HostTheft, Theft};
use super::tunnel::Tunnel;

/// The whole fleet.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// The cranes that it lists, but that this run leaves out.
    #[serde(skip)]
    pub(super) left_out: BTreeSet<u16>,
    /// A date rather than a length of time, so that tomorrow's run writes the same files.
    #[serde(with = "text")]
    #[serde(alias = "passes_expire")]
    pub tokens_expire: Date,
    // Off by default: `PeerEntry::clock_error` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    #[serde(default, with = "text::optional")]
    pub clock_error: Option<TimeDelta>,
    #[serde(default, with = "text::optional")]
    pub keep_alive: Option<TimeDelta>,
    /// An overloaded host keeps their streams longest, and those of the first entry longest of all.
    #[serde(default)]
    pub important_cranes: Vec<Numbers>,
    /// A crane's own host takes it by itself after its boot. Only a crane that has a standby needs that.
    // Off by default: `PeerEntry::take_waiting` says why, and when to turn it on.
    #[serde(default)]
    pub take_waiting: bool,
    /// For the cranes that have a standby.
    // Off by default: `PeerEntry::takeover_after` says why, and when to turn it on. See
    // journal/decisions/handover.md.
    #[serde(default, with = "text::optional")]
    pub takeover_after: Option<TimeDelta>,
    #[serde(default, with = "text::optional")]
    pub metrics: Option<SocketAddr>,
    /// For the centres' hosts and the relays.
    pub api: Option<hawser::config::ApiEntry>,
    #[serde(rename = "pool")]
    pub pools: Vec<Pool>,
    #[serde(default, rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(default)]
    pub two_way: Vec<TwoWay>,
    pub tunnel: Option<Tunnel>,
    pub desk_tunnel: Option<config::DeskTunnelEntry>,
    #[serde(rename = "centre")]
    pub centres: BTreeMap<String, Centre>,
    #[serde(default)]
    pub desks: Vec<Desks>,
    #[serde(default, rename = "exception")]
    pub exceptions: Vec<Exception>,
    #[serde(default, rename = "model")]
    pub models: BTreeMap<String, Model>,
    /// By the numbers of some cranes, a name in which `{n}` stands for the number.
    #[serde(default)]
    pub names: BTreeMap<String, String>,
    /// The same by each crane's number.
    #[serde(skip)]
    pub(super) own_names: BTreeMap<u16, String>,
    /// Of the machines that have made their own.
    #[serde(default)]
    pub keys: BTreeMap<String, ListedKeys>,
    #[serde(default)]
    pub revoked_cranes: Vec<Theft>,
    #[serde(default)]
    pub revoked_desks: Vec<Theft>,
    #[serde(default)]
    pub revoked_hosts: Vec<HostTheft>,
    /// Where the metrics of a machine, or of a kind of them, are reached.
    #[serde(default)]
    pub targets: BTreeMap<String, String>,
}

/// One path between the centres and the cranes, and the relays that serve it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    pub name: String,
    #[serde(default)]
    pub relays: Vec<Relays>,
    /// In place of relays, where each crane listens. `{n}` stands for its number.
    pub direct: Option<String>,
    /// False if it is only for desks.
    pub cranes: Option<bool>,
    /// What each end of a crane's connection may send, for all its streams together.
    #[serde(with = "text")]
    pub rate: Rate,
    pub mtu: Option<u16>,
    /// In either direction.
    // Off by default: `PathEntry::min_delay` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    #[serde(default, with = "text::optional")]
    pub min_delay: Option<TimeDelta>,
    // Off by default: `PathEntry::metered` says why, and when to turn it on. See
    // journal/decisions/metered-paths.md.
    pub metered: Option<bool>,
    // Off by default: `PathEntry::dscp` says why, and when to turn it on. No journal entry is about
    // it.
    #[serde(default, deserialize_with = "text::dscp")]
    pub dscp: Option<u8>,
    pub ecn: Option<bool>,
    pub centre_interface: Option<String>,
    pub crane_interface: Option<String>,
    /// These three are for each relay.
    pub threads: Option<NonZeroUsize>,
    pub max_connections: Option<NonZeroUsize>,
    // Off by default: `RelayFile::max_rate` says why, and when to turn it on. No journal entry is
    // about it.
    #[serde(default, with = "text::optional")]
    pub max_rate: Option<Rate>,
    /// Tokens are issued under this version of the pool's secret.
    #[serde(default)]
    pub secret_version: u32,
    /// Relays take tokens under this one too.
    pub also_accept_version: Option<u32>,
}

/// A group of similar relays. In each address, `{n}` stands for the relay's number.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relays {
    pub numbers: Numbers,
    pub address: String,
    /// Where the cranes reach it, if not where the centres do.
    pub crane_address: Option<String>,
    pub listen: Option<String>,
}

/// A stream that every crane has, unless the models say otherwise.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub from: Side,
    #[serde(default, with = "text::optional")]
    pub priority: Option<Priority>,
    /// A crane's gateway at its centre has this port plus the crane's number times `port_step`.
    #[serde(default, with = "text::optional")]
    pub centre_gateway_base: Option<SocketAddr>,
    /// By default 1, or 2 with `rtp`. Any other new stream that is not framed must state it.
    pub port_step: Option<NonZeroU16>,
    #[serde(default, with = "text::optional")]
    pub crane_gateway: Option<SocketAddr>,
    /// Its port at every desk. The hosts then pass it on, and have no gateway for it.
    #[serde(default, with = "text::optional")]
    pub desk_gateway: Option<SocketAddr>,
    // Each takes the place of that end's gateway. Off by default: `SendEntry::ring` says why, and
    // when to turn it on. See journal/decisions/rings.md.
    #[serde(default)]
    pub centre_ring: bool,
    #[serde(default)]
    pub crane_ring: bool,
    #[serde(default, deserialize_with = "text::name_or_number")]
    pub centre_user: Option<String>,
    #[serde(default, deserialize_with = "text::name_or_number")]
    pub crane_user: Option<String>,
    // Off by default: `ReceiveEntry::framed` says why, and when to turn it on. See
    // journal/reviews/independent-check.md.
    #[serde(default)]
    pub framed: bool,
    // Off by default: `ReceiveEntry::checked` says why, and when to turn it on. See
    // journal/decisions/checked-marks.md.
    #[serde(default)]
    pub checked: bool,
    pub splice: Option<bool>,
    pub frame_id: Option<u32>,
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    // Off by default: `SendEntry::target_miss` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    #[serde(default, deserialize_with = "text::share")]
    pub target_miss: Option<f64>,
    // Off by default: `SendEntry::budget` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub budget: Option<f64>,
    pub hop_receipts: Option<bool>,
    // Off by default: `SendEntry::feedback` says why, and when to turn it on. See
    // journal/decisions/target-rate.md.
    #[serde(default)]
    pub feedback: bool,
    // The other modes are off by default: `Delivery` says why, and when to choose each. See
    // journal/decisions/library.md.
    #[serde(default, with = "text::optional")]
    pub delivery: Option<Delivery>,
    // Off by default: `SendEntry::rtp` says why, and when to turn it on. See journal/decisions/rtp.md.
    #[serde(default)]
    pub rtp: bool,
    #[serde(default, with = "text::optional")]
    pub crane_rtcp_gateway: Option<SocketAddr>,
    /// For the end that listens at a multicast group.
    pub interface: Option<String>,
    #[serde(default, with = "text::optional")]
    pub desk_rtcp_gateway: Option<SocketAddr>,
    /// A base like `centre_gateway_base`, with the same step.
    #[serde(default, with = "text::optional")]
    pub centre_rtcp_gateway_base: Option<SocketAddr>,
    /// For each end that has a gateway, and for a host that passes it on to desks.
    // Off by default: `SendEntry::silent_after` says why, and when to turn it on. See journal/decisions/rtp.md.
    #[serde(default, with = "text::optional")]
    pub silent_after: Option<TimeDelta>,
}

impl Stream {
    /// Whether this end has a ring, and for which user.
    pub fn ring(&self, side: Side) -> (bool, Option<String>) {
        match side {
            Side::Centre => (self.centre_ring, self.centre_user.clone()),
            Side::Crane => (self.crane_ring, self.crane_user.clone()),
        }
    }

    /// Checks that each end has a gateway or a ring.
    fn check_ends(&self) -> Result<(), ConfigError> {
        let centre = (Side::Centre, "centre", "centre_gateway_base", self.centre_gateway_base);
        for (side, end, key, gateway) in
            [centre, (Side::Crane, "crane", "crane_gateway", self.crane_gateway)]
        {
            let is_switched = side == Side::Centre && self.desk_gateway.is_some();
            let (key, message) = match (gateway, self.ring(side)) {
                (None, (false, None)) if is_switched => continue,
                _ if is_switched => (
                    "desk_gateway".into(),
                    format!("it takes the place of `{key}` and of a ring; remove one"),
                ),
                (None, (false, _)) => {
                    (key.into(), format!("missing; give a UDP address, or `{end}_ring = true`"))
                }
                (Some(_), (true, _)) => {
                    (key.into(), format!("`{end}_ring` takes its place; remove one"))
                }
                (_, (false, Some(_))) => {
                    (format!("{end}_user"), format!("only a ring has one; add `{end}_ring = true`"))
                }
                _ => continue,
            };
            return Err(ConfigError::new(format!("stream[{}].{key}", self.name), message));
        }
        Ok(())
    }
}

/// Two-way UDP that every crane has.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TwoWay {
    pub name: String,
    /// Where the clients are. The server is at the other end.
    pub clients: Side,
    /// With clients at the centre, they send to this port plus the crane's number times `port_step`.
    /// Otherwise it is the one server.
    #[serde(with = "text")]
    pub centre_address: SocketAddr,
    /// By default 1.
    pub port_step: Option<NonZeroU16>,
    #[serde(with = "text")]
    pub crane_address: SocketAddr,
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    #[serde(default, with = "text::optional")]
    pub priority: Option<Priority>,
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    // The other modes are off by default: `Delivery` says why, and when to choose each. See
    // journal/decisions/library.md.
    #[serde(default, with = "text::optional")]
    pub delivery: Option<Delivery>,
    pub interface: Option<String>,
    pub max_clients: Option<std::num::NonZeroU16>,
}

/// Where an end of a connection is.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    #[serde(alias = "center")]
    Centre,
    Crane,
}

/// A control centre.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Centre {
    /// Its machines, and the cranes that each serves.
    #[serde(default)]
    pub hosts: BTreeMap<String, Numbers>,
    /// Its machines, and the cranes that each stands by for.
    #[serde(default)]
    pub standby: BTreeMap<String, Numbers>,
    /// A takeover or a drain gives none of its machines more cranes than this, with its own.
    pub capacity: Option<u32>,
    pub threads: Option<NonZeroUsize>,
}

/// One machine of a centre.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CentreHost<'a> {
    pub centre: &'a str,
    pub host: &'a str,
}

/// Its name in a list of consoles.
impl fmt::Display for CentreHost<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.centre, self.host)
    }
}

/// Settings that differ for some cranes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exception {
    pub cranes: Numbers,
    /// The generation of their consoles. Raise it when another host is to take them over.
    pub generation: Option<u32>,
    /// Raised to give them and their consoles new keys.
    pub key_version: Option<u32>,
    /// Their handshakes may use the keys of this version too.
    pub also_accept_key_version: Option<u32>,
    /// Their consoles as `CENTRE.HOST`, each at the place of its number. `hawser fleet` asks for it when an edit
    /// would change a number.
    pub consoles: Option<Vec<String>>,
    /// False keeps the inventory's `takeover_after` from them, as while their keys are replaced.
    pub takeover: Option<bool>,
}

/// Midnight UTC at the start of a day.
#[derive(Clone, Copy)]
pub struct Date(SystemTime);

impl Date {
    pub fn unix_seconds(self) -> u64 {
        self.0.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}

impl Text for Date {
    const EXPECTED: &str = "a date as year, month and day, such as \"2030-01-31\"";

    fn from_text(text: &str) -> Option<Self> {
        humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok().map(Self)
    }

    fn to_text(&self) -> String {
        humantime::format_rfc3339_seconds(self.0).to_string().replace("T00:00:00Z", "")
    }
}

impl Inventory {
    /// Reads an inventory, and checks all that no single host's file could show to be wrong.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let mut inventory = config::from_toml::<Self>(text)?;
        check_names("pool", inventory.pools.iter().map(|pool| &pool.name))?;
        check_names("stream", inventory.streams.iter().map(|stream| &stream.name))?;
        check_names("two_way", inventory.two_way.iter().map(|entry| &entry.name))?;
        inventory.streams.iter().try_for_each(Stream::check_ends)?;
        if inventory.streams.is_empty()
            && inventory.two_way.is_empty()
            && inventory.tunnel.is_none()
        {
            let message = "there is none; add a [[stream]], a [[two_way]] or a [tunnel]";
            return Err(ConfigError::new("stream", message));
        }
        check_names("centre", inventory.centres.keys())?;
        let cranes = inventory.check_cranes()?;
        inventory.check_standbys(&cranes)?;
        inventory.check_ports(&cranes)?;
        inventory.check_desks()?;
        check_names("desk_tunnel.forward", inventory.forwards().map(|it| &it.name))?;
        inventory.check_desk_tunnel()?;
        inventory.pools.iter().try_for_each(|pool| inventory.check_route(pool))?;
        check_names("model", inventory.models.keys())?;
        inventory.check_models(&cranes)?;
        inventory.check_keys()?;
        inventory.check_revoked()?;
        inventory.check_targets()?;
        inventory.tunnel.iter().try_for_each(|tunnel| tunnel.check(&cranes))?;
        inventory.own_names = inventory.read_names(&cranes)?;
        Ok(inventory)
    }

    fn check_route(&self, pool: &Pool) -> Result<(), ConfigError> {
        let has_desks = || self.desks().any(|desk| desk.pools().any(|it| it.name == pool.name));
        let (key, message) = match &pool.direct {
            None if pool.relays.is_empty() => {
                ("relays", "there is none; list some, or give `direct`")
            }
            Some(_) if !pool.relays.is_empty() => {
                ("direct", "this takes the place of `relays`; remove one")
            }
            Some(it) if !it.contains("{n}") => {
                ("direct", "each crane needs its own; put `{n}` for its number")
            }
            Some(_) if has_desks() => {
                ("direct", "this is only for cranes; give the desks an `address`")
            }
            _ => return Ok(()),
        };
        Err(ConfigError::new(format!("pool[{}].{key}", pool.name), message))
    }

    /// The value from the last exception that sets this key for `crane`.
    pub fn exception<'a, T>(
        &'a self,
        crane: u16,
        key: impl Fn(&'a Exception) -> Option<T>,
    ) -> Option<T> {
        self.exceptions.iter().rev().filter(|e| e.cranes.contains(crane)).find_map(key)
    }

    /// The machines that may control `crane`: its own host, and then its standbys.
    fn consoles(&self, crane: u16) -> Vec<CentreHost<'_>> {
        let with_crane = |table: fn(&Centre) -> &BTreeMap<String, Numbers>| {
            self.centres.iter().flat_map(move |(centre, tables)| {
                let hosts = table(tables).iter().filter(move |(_, cranes)| cranes.contains(crane));
                hosts.map(move |(host, _)| CentreHost { centre, host })
            })
        };
        with_crane(|it| &it.hosts).chain(with_crane(|it| &it.standby)).collect()
    }

    /// The same with their numbers. One that no exception names gets the lowest that is free. Number 0 has the key that
    /// goes with the crane from host to host, so no standby gets it in that way. One that finds no number is left out.
    pub fn numbered_consoles(&self, crane: u16) -> Vec<(Console, CentreHost<'_>)> {
        let hosts = self.consoles(crane);
        let named = self.exception(crane, |it| it.consoles.as_deref()).unwrap_or_default();
        let stated = |host: &CentreHost<'_>| named.iter().position(|it| *it == host.to_string());
        let mut taken = Vec::from_iter(hosts.iter().filter_map(stated));
        let number = |(place, host): (usize, &CentreHost<'_>)| {
            let lowest = usize::from(place > 0);
            let number = stated(host).or_else(|| (lowest..).find(|it| !taken.contains(it)))?;
            taken.push(number);
            Console::new(number.try_into().ok()?)
        };
        let numbers = hosts.iter().enumerate().map(number);
        numbers.zip(&hosts).filter_map(|(number, &host)| Some((number?, host))).collect()
    }

    /// `cranes` is sorted.
    fn check_standbys(&self, cranes: &[u16]) -> Result<(), ConfigError> {
        for (centre, Centre { standby, .. }) in &self.centres {
            check_names(&format!("centre.{centre}.standby"), standby.keys())?;
            for (host, crane) in
                standby.iter().flat_map(|(host, it)| it.iter().map(move |crane| (host, crane)))
            {
                let consoles = self.consoles(crane);
                let problem = if cranes.binary_search(&crane).is_err() {
                    "is in no centre's `hosts`; correct the number"
                } else if consoles[0] == (CentreHost { centre, host }) {
                    "is this host's own; choose another host as its standby"
                } else if consoles.len() > self.numbered_consoles(crane).len() {
                    "has over seven standbys, or none of the eight numbers left for one; remove some"
                } else {
                    continue;
                };
                return Err(ConfigError::new(
                    format!("centre.{centre}.standby.{host}"),
                    format!("crane {crane} {problem}"),
                ));
            }
        }
        Ok(())
    }

    /// Every crane, once it is known that each has one host.
    fn check_cranes(&self) -> Result<Vec<u16>, ConfigError> {
        let mut hosts = BTreeMap::new();
        for (centre, Centre { hosts: served, .. }) in &self.centres {
            check_names(&format!("centre.{centre}.hosts"), served.keys())?;
            for (host, cranes) in served {
                let key = format!("centre.{centre}.hosts.{host}");
                for crane in cranes.iter() {
                    if let Some(other) = hosts.insert(crane, key.clone()) {
                        let message = format!("crane {crane} is also in {other}; give it one host");
                        return Err(ConfigError::new(key, message));
                    }
                }
            }
        }
        for (index, exception) in self.exceptions.iter().enumerate() {
            if let Some(crane) = exception.cranes.iter().find(|crane| !hosts.contains_key(crane)) {
                let message = format!("no centre has crane {crane}; correct the number");
                return Err(ConfigError::new(format!("exception[{index}].cranes"), message));
            }
            if exception.consoles.as_ref().is_some_and(|it| it.len() > Console::COUNT.into()) {
                let message = "a crane has at most eight; remove some";
                return Err(ConfigError::new(format!("exception[{index}].consoles"), message));
            }
        }
        Ok(hosts.into_keys().collect())
    }
}

fn check_names<'a>(key: &str, names: impl Iterator<Item = &'a String>) -> Result<(), ConfigError> {
    let mut seen = HashSet::new();
    for name in names {
        let refuse = |message| ConfigError::new(format!("{key}[{name}]"), message);
        text::check_name(name).map_err(refuse)?;
        if !seen.insert(name) {
            return Err(refuse("two have this name; rename one"));
        }
    }
    Ok(())
}
