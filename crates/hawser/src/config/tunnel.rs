//! The `[tunnel]` table, and the streams that it gives to each peer that has `allowed` addresses.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use hawser_proto::{
    ConnectionConfig, ConnectionId, Delivery, MAX_STREAMS, Policy, Priority, PublicKey, Redundancy,
    Role, Route, TimeDelta, longest_unsplit_message,
};
use serde::{Deserialize, Serialize};

use super::error::{ConfigError, Table};
use super::file::{DEFAULT_DEADLINE, PeerEntry};
use super::prefix::{Prefix, PrefixMap};
use super::settings::{Direction, PeerSettings, StreamSettings};
use super::text;

const DEFAULT_DEVICE: &str = "hawser0";
/// IPv4's and IPv6's least MTU.
const LEAST_MTU: u16 = 576;
const LEAST_IPV6_MTU: u16 = 1280;
const GREATEST_MTU: u16 = 9000;
/// An Ethernet header with a VLAN tag.
const ETHERNET_OVERHEAD: u16 = 18;

/// The `[tunnel]` table: a network device whose packets go to the peers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TunnelEntry {
    /// The device's name; by default `hawser0`.
    pub device: Option<String>,
    /// It carries Ethernet frames, and not IP packets: a TAP device.
    // On, the tunnel can join a bridge and carry protocols that are not IP. That gain was not
    // measured. It is off by default, because each broadcast then goes to every peer, and IP
    // addresses are not checked. Turn it on only for a few peers whose devices need Ethernet. See
    // journal/decisions/tunnel.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ethernet: bool,
    /// The device's own addresses, each with the prefix length of its network.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<Prefix>,
    /// By default the largest with which no packet is split.
    pub mtu: Option<u16>,
    /// Whether the peers' `allowed` networks are routed through the device; by default they are.
    pub routes: Option<bool>,
    /// A TCP connection, or any other flow, may carry data to the crane across a change of control.
    // On, an ssh session or an upload outlives a hand-over, and a restart of a crane that lists its
    // consoles. It is off by default, because TCP then also delivers what was written without control,
    // however old. Turn it on at both ends, and only if nothing that moves the crane uses TCP. See
    // journal/decisions/writes-without-control.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_tcp: bool,
    /// The same for the UDP flows from or to these ports. It is for protocols that never send an old command again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keep_udp: Vec<u16>,
    /// A packet is in the first class that matches it. By default they go by DSCP.
    #[serde(default, rename = "class", skip_serializing_if = "Vec::is_empty")]
    pub classes: Vec<ClassEntry>,
}

/// One class of a tunnel's traffic. It has a stream in each direction to each peer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClassEntry {
    /// The same at both ends.
    pub name: String,
    /// It matches packets with one of these DSCPs.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "text::dscps")]
    pub dscp: Vec<u8>,
    /// It also matches TCP and UDP packets from or to one of these ports.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ports: Vec<u16>,
    /// It also matches Ethernet frames with one of these EtherTypes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ether_types: Vec<u16>,
    /// As for a send stream.
    #[serde(default, with = "text::optional")]
    pub priority: Option<Priority>,
    /// As for a send stream.
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    /// As for any stream.
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    /// As for a receive stream, but by default unordered, so that one loss does not hold up every flow.
    #[serde(default, with = "text::optional")]
    pub delivery: Option<Delivery>,
}

/// An endpoint's tunnel, checked and ready to run.
#[derive(Clone, Debug, PartialEq)]
pub struct TunnelSettings {
    /// The device's name.
    pub device: String,
    /// Whether it carries Ethernet frames.
    pub ethernet: bool,
    /// The device's own addresses.
    pub addresses: Vec<Prefix>,
    /// The device's MTU.
    pub mtu: u16,
    /// The networks to route through the device, beside those of its addresses.
    pub routes: Vec<Prefix>,
    /// Whether every flow may carry data to the crane across a change of control.
    pub keep_tcp: bool,
    /// The ports whose UDP flows may.
    pub keep_udp: Vec<u16>,
    /// The last matches every packet.
    pub classes: Vec<ClassEntry>,
    /// Which connection each range of addresses belongs to. An address belongs to the longest prefix.
    pub allowed: Vec<Allowed>,
}

/// A range of addresses, and the peer that has it.
pub type Allowed = (Prefix, TunnelPeer);

/// This end of a connection, and the other end's key. A reload may give a peer's id to another, while the
/// first is still closing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TunnelPeer {
    /// It chooses the worker.
    pub id: ConnectionId,
    role: Role,
    key: PublicKey,
}

impl TunnelPeer {
    /// With several consoles, the first one's key stands for all.
    pub fn of(config: &ConnectionConfig) -> Self {
        Self { id: config.id, role: config.role, key: config.peers[0].key }
    }
}

impl TunnelEntry {
    /// The streams of a peer of this role that is in the tunnel.
    pub(super) fn streams(&self, role: Role) -> Vec<StreamSettings> {
        let classes = self.classes();
        let both = |class: &ClassEntry| {
            [Direction::Send, Direction::Receive].map(|way| class.stream(way, role))
        };
        classes.iter().flat_map(both).collect()
    }

    /// `entries` and `peers` are the same peers, before and after resolving.
    pub(super) fn resolve(
        &self,
        entries: &[PeerEntry],
        peers: &[PeerSettings],
    ) -> Result<TunnelSettings, ConfigError> {
        let device = self.device.as_deref().unwrap_or(DEFAULT_DEVICE);
        check_device(device).map_err(|message| error("device", message))?;
        if let Some(mac) = self.addresses.iter().find(|it| it.ip().is_none()) {
            return Err(error("addresses", format!("{mac} is no IP address; remove it")));
        }
        let members =
            Vec::from_iter(entries.iter().zip(peers).filter(|(it, _)| !it.allowed.is_empty()));
        let allowed = self.allowed(&members)?;
        // A default route through the tunnel needs policy routing, which is left to the operator.
        let is_routed = |it: &Prefix| {
            it.prefix_len() > 0 && self.addresses.iter().all(|own| own.network() != it.network())
        };
        let routes = allowed.iter().map(|it| it.0).filter(is_routed);
        let routes = routes.filter(|_| !self.ethernet && self.routes != Some(false)).collect();
        let settings = TunnelSettings {
            device: device.to_owned(),
            ethernet: self.ethernet,
            addresses: self.addresses.clone(),
            mtu: self.mtu(&members)?,
            routes,
            keep_tcp: self.keep_tcp,
            keep_udp: self.keep_udp.clone(),
            classes: self.classes(),
            allowed,
        };
        let routed = settings.routes.iter().chain(&settings.addresses).copied();
        check_paths_stay_outside(routed, peers, "narrow the tunnel's `allowed` and `addresses`")?;
        Ok(settings)
    }

    /// Checks what can be checked before the peers are resolved.
    pub(super) fn check_classes(&self) -> Result<(), ConfigError> {
        if self.classes.len() > MAX_STREAMS {
            return Err(error("class", format!("too many; give at most {MAX_STREAMS}")));
        }
        for (index, class) in self.classes.iter().enumerate() {
            let table = Table::default().entry("tunnel.class", &class.name);
            table.check_name(&class.name)?;
            let is_last = index + 1 == self.classes.len();
            let (key, message) = match class.dscp.len()
                + class.ports.len()
                + class.ether_types.len()
            {
                0 if !is_last => {
                    ("dscp", "it matches nothing; give `dscp` or `ports`, or put it last")
                }
                1.. if is_last => {
                    ("name", "no class takes the other packets; add a last one that has no rule")
                }
                _ if class.dscp.iter().any(|&it| it >= 64) => ("dscp", "out of range; use 0 to 63"),
                _ if !self.ethernet && !class.ether_types.is_empty() => {
                    ("ether_types", "this needs `ethernet = true`; set that, or remove it")
                }
                _ => continue,
            };
            return Err(table.error(key, message));
        }
        Ok(())
    }

    /// The default follows RFC 4594: from CS5 up is urgent, and CS1 and LE (RFC 8622) can wait.
    fn classes(&self) -> Vec<ClassEntry> {
        if !self.classes.is_empty() {
            return self.classes.clone();
        }
        let class = |name: &str, dscp, priority, millis| ClassEntry {
            name: name.to_owned(),
            dscp,
            priority: Some(priority),
            deadline: Some(TimeDelta::from_millis(millis)),
            ..ClassEntry::default()
        };
        vec![
            class("urgent", (40..64).collect(), Priority::High, 60),
            class("bulk", vec![1, 8], Priority::Low, 500),
            class("other", Vec::new(), Priority::Normal, 200),
        ]
    }

    fn allowed(
        &self,
        members: &[(&PeerEntry, &PeerSettings)],
    ) -> Result<Vec<Allowed>, ConfigError> {
        let (mut allowed, mut owners) = (Vec::new(), HashMap::new());
        for (entry, PeerSettings { name, config, .. }) in members {
            for &prefix in &entry.allowed {
                let network = prefix.network();
                let problem = if prefix.ip().is_none() != self.ethernet {
                    "is of the wrong kind; an `ethernet` tunnel takes MAC addresses, and any other IP addresses".to_owned()
                } else if network != prefix {
                    format!(
                        "has bits set beyond its prefix; write {network}, or leave the length off for one address"
                    )
                } else if let Some(other) = owners.insert(prefix, name) {
                    format!("is also allowed to `{other}`; give it to one peer")
                } else {
                    allowed.push((prefix, TunnelPeer::of(config)));
                    continue;
                };
                return Err(Table::of_peer(name).error("allowed", format!("{prefix} {problem}")));
            }
        }
        Ok(allowed)
    }

    /// With IPv6 it is at least 1,280, although a full packet is then split on most paths.
    fn mtu(&self, members: &[(&PeerEntry, &PeerSettings)]) -> Result<u16, ConfigError> {
        let mut all = members.iter().flat_map(|(entry, _)| &entry.allowed).chain(&self.addresses);
        let has_ipv6 = all.any(|prefix| matches!(prefix.ip(), Some(IpAddr::V6(_))));
        let least = if has_ipv6 { LEAST_IPV6_MTU } else { LEAST_MTU };
        let paths = members.iter().flat_map(|(_, peer)| &peer.config.paths);
        let path_mtu = paths.map(|path| path.mtu).min().unwrap_or(super::DEFAULT_MTU);
        let header = if self.ethernet { ETHERNET_OVERHEAD } else { 0 };
        let mtu =
            self.mtu.unwrap_or((longest_unsplit_message(path_mtu) as u16 - header).max(least));
        if !(least..=GREATEST_MTU).contains(&mtu) {
            return Err(error("mtu", format!("out of range; use {least} to {GREATEST_MTU}")));
        }
        Ok(mtu)
    }
}

impl ClassEntry {
    /// A peer's streams need different names, so that from the responder has `.back` added.
    fn stream(&self, direction: Direction, role: Role) -> StreamSettings {
        let back = if direction.is_from_initiator(role) { "" } else { ".back" };
        let mut stream = StreamSettings::new(&format!("tunnel.{}{back}", self.name), direction);
        stream.deadline = self.deadline.unwrap_or(DEFAULT_DEADLINE);
        stream.tunnel_class = Some(self.name.clone());
        if direction == Direction::Send {
            stream.priority = self.priority.unwrap_or_default();
            stream.redundancy = Redundancy { policy: self.policy, ..stream.redundancy };
        } else {
            stream.delivery = self.delivery.unwrap_or(Delivery::Unordered);
        }
        stream
    }
}

/// A path that was routed into its own tunnel would carry nothing.
pub(super) fn check_paths_stay_outside(
    routed: impl Iterator<Item = Prefix>,
    peers: &[PeerSettings],
    remedy: &str,
) -> Result<(), ConfigError> {
    let routed = PrefixMap::from_iter(routed.map(|it| (it, ())));
    for peer in peers {
        for (socket, path) in peer.sockets.iter().zip(&peer.config.paths) {
            let remotes = match &path.route {
                Route::Relays { pool, .. } => pool.iter().map(|it| it.address).collect(),
                &Route::Connect(address) => vec![address],
                Route::Listen => Vec::new(),
            };
            let is_inside = |it: &SocketAddr| routed.get(it.ip().into()).is_some();
            if let Some(remote) =
                remotes.into_iter().find(is_inside).filter(|_| socket.interface.is_none())
            {
                let problem = format!("{} would be routed into the tunnel itself", remote.ip());
                let table = Table::of_peer(&peer.name).entry("path", &socket.name);
                return Err(table.error(
                    "interface",
                    format!("{problem}; give the path its interface, or {remedy}"),
                ));
            }
        }
    }
    Ok(())
}

pub(super) fn check_device(name: &str) -> Result<(), &'static str> {
    let is_name = name.len() <= 15 && text::check_name(name).is_ok();
    is_name.then_some(()).ok_or("no interface's name; use up to 15 letters and digits")
}

fn error(key: &str, message: impl AsRef<str>) -> ConfigError {
    ConfigError::new(format_args!("tunnel.{key}"), message)
}
