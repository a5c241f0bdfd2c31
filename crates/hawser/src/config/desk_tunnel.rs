//! The `[desk_tunnel]` table, by which the desk in control reaches the machines on its crane. See `docs/desks.md`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use hawser_proto::{Policy, Priority, Redundancy, Role, TimeDelta};
use serde::{Deserialize, Serialize};

use super::error::{ConfigError, Table};
use super::file::{DEFAULT_DEADLINE, PeerEntry};
use super::prefix::Prefix;
use super::settings::{Direction, EndpointSettings, PeerSettings, StreamSettings};
use super::switched::Switched;
use super::text::{self, Text};
use super::tunnel::{TunnelSettings, check_device, check_paths_stay_outside};

const DEFAULT_DEVICE: &str = "hawser-desk";
/// Its streams, to the crane and from it.
const STREAMS: [&str; 2] = ["desk_tunnel", "desk_tunnel.back"];

/// The `[desk_tunnel]` table. An inventory has the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeskTunnelEntry {
    /// Where every desk finds its crane, with the length of the tunnel's network. Desk `n` has that network's address `n`.
    pub crane_address: Prefix,
    /// The device's name; by default `hawser-desk`.
    pub device: Option<String>,
    /// For each direction.
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    /// As for a send stream.
    #[serde(default, with = "text::optional")]
    pub priority: Option<Priority>,
    /// As for a send stream.
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    /// At a desk: a UDP socket may go on sending to these ports after a change of control.
    // With a port here, a panel that keeps one socket needs no restart. None is by default, because a request that is
    // repeated then reaches the desk's next crane. See journal/decisions/desk-tunnel.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keep_udp: Vec<u16>,
    /// At a crane: the ports that a desk may reach.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forward: Vec<ForwardEntry>,
}

/// Some TCP and UDP ports of the crane's address, and where they lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwardEntry {
    /// For messages, and for a fleet's models.
    pub name: String,
    /// The first of the ports.
    pub port: u16,
    /// The last, if there are several.
    pub last_port: Option<u16>,
    /// An IPv4 address, with the port for `port` if that is another. By default the crane's own machine.
    pub to: Option<String>,
}

/// What a [`DeskTunnelEntry`] resolves to.
#[derive(Clone, Debug, PartialEq)]
pub struct DeskTunnelSettings {
    /// The device's name.
    pub device: String,
    /// The crane's address.
    pub crane: Ipv4Addr,
    /// The length of the tunnel's network.
    pub prefix_len: u8,
    /// See [`DeskTunnelEntry::keep_udp`].
    pub keep_udp: Vec<u16>,
    /// The first port and the last of each forward, and where the first leads.
    forward: Vec<([u16; 2], SocketAddrV4)>,
}

impl DeskTunnelEntry {
    /// Checks it, as a crane's file has it.
    pub fn resolve(&self) -> Result<DeskTunnelSettings, ConfigError> {
        let device = self.device.as_deref().unwrap_or(DEFAULT_DEVICE);
        check_device(device).map_err(|message| error("device", message))?;
        let prefix_len = self.crane_address.prefix_len();
        let crane = match self.crane_address.ip() {
            Some(IpAddr::V4(ip)) if is_of_host(ip) && !ip.is_loopback() => Some(ip),
            _ => None,
        };
        let is_inside = |ip: &Ipv4Addr| {
            let hosts = u32::MAX >> prefix_len;
            (1..hosts).contains(&(ip.to_bits() & hosts))
        };
        let Some(crane) = crane.filter(|it| (8..31).contains(&prefix_len) && is_inside(it)) else {
            let message =
                "give an IPv4 address with a network for the desks, such as \"10.89.255.254/16\"";
            return Err(error("crane_address", message));
        };
        let mut forward = Vec::<([u16; 2], _)>::new();
        for entry in &self.forward {
            let table = Table::named("desk_tunnel").entry("forward", &entry.name);
            table.check_name(&entry.name)?;
            let new @ ([first, last], to) = entry.resolve(&table, crane)?;
            if let Some(other) = forward.iter().position(|it| it.0[0] <= last && first <= it.0[1]) {
                let other = &self.forward[other].name;
                return Err(table.error("port", format!("`{other}` has it too; choose another")));
            }
            if *to.ip() != crane && self.crane_address.contains(IpAddr::from(*to.ip()).into()) {
                let message = "this is among the desks' addresses; move `crane_address` elsewhere";
                return Err(table.error("to", message));
            }
            forward.push(new);
        }
        let (device, keep_udp) = (device.to_owned(), self.keep_udp.clone());
        Ok(DeskTunnelSettings { device, crane, prefix_len, keep_udp, forward })
    }

    /// The streams that it gives a peer of a file with `all` these peers.
    pub(super) fn streams(
        &self,
        peer: &PeerEntry,
        all: &[PeerEntry],
    ) -> Result<Vec<StreamSettings>, ConfigError> {
        let to_crane = match peer.switched {
            Some(Switched::Crane | Switched::Host) => Direction::Send,
            Some(Switched::Desk) => Direction::Receive,
            None if all.len() == 1 && peer.role == Role::Responder => Direction::Receive,
            _ if all.iter().any(|it| it.switched.is_some()) => return Ok(Vec::new()),
            _ => {
                let message = "this is for a desk, a host with `switched` peers, or a crane whose \
                    one peer is its centre; remove it";
                return Err(ConfigError::new("desk_tunnel", message));
            }
        };
        let settings = Arc::new(self.resolve()?);
        let stream = |(name, direction)| {
            let mut stream = StreamSettings::new(name, direction);
            stream.deadline = self.deadline.unwrap_or(DEFAULT_DEADLINE);
            (stream.switched, stream.desk_tunnel) = (peer.switched, Some(settings.clone()));
            if direction == Direction::Send {
                stream.priority = self.priority.unwrap_or_default();
                stream.redundancy = Redundancy { policy: self.policy, ..stream.redundancy };
            }
            stream
        };
        if matches!(peer.switched, Some(Switched::Desk | Switched::Host)) {
            settings.desk_address(peer.id as u16)?;
        }
        Ok(STREAMS.into_iter().zip([to_crane, to_crane.reverse()]).map(stream).collect())
    }
}

impl ForwardEntry {
    fn resolve(
        &self,
        table: &Table,
        crane: Ipv4Addr,
    ) -> Result<([u16; 2], SocketAddrV4), ConfigError> {
        let (first, last) = (self.port, self.last_port.unwrap_or(self.port));
        let to = self.to.as_deref().map_or(Ok((crane, first).into()), |text| {
            IpAddr::parse(text).map(|ip| (ip, first).into()).or_else(|_| SocketAddr::parse(text))
        });
        let (key, message) = match to {
            _ if first == 0 => ("port", "out of range; use 1 to 65535"),
            _ if last < first => ("last_port", "it is below `port`; raise it, or remove it"),
            Ok(SocketAddr::V4(to)) if to.port().checked_add(last - first).is_none() => {
                ("to", "the last port would be over 65535; lower this")
            }
            Ok(SocketAddr::V4(to)) if is_of_host(*to.ip()) && to.port() > 0 => {
                return Ok(([first, last], to));
            }
            _ => (
                "to",
                "give one machine's IPv4 address, such as \"192.168.1.10\" or \"192.168.1.10:502\"",
            ),
        };
        Err(table.error(key, message))
    }
}

impl DeskTunnelSettings {
    /// The address of the desk with this number.
    pub fn desk_address(&self, desk: u16) -> Result<Ipv4Addr, ConfigError> {
        let hosts = u32::MAX >> self.prefix_len;
        let address = Ipv4Addr::from_bits(self.crane.to_bits() & !hosts | u32::from(desk));
        let message = if !(1..hosts).contains(&desk.into()) {
            format!(
                "its network has no address for desk {desk}; enlarge it, and number them from 1"
            )
        } else if address == self.crane {
            format!("this is desk {desk}'s address; give one at the end of the network")
        } else {
            return Ok(address);
        };
        Err(error("crane_address", message))
    }

    /// Where a port of the crane's address leads.
    pub fn server(&self, port: u16) -> Option<SocketAddrV4> {
        let ([first, _], to) =
            self.forward.iter().find(|it| (it.0[0]..=it.0[1]).contains(&port))?;
        Some(SocketAddrV4::new(*to.ip(), to.port() + (port - first)))
    }

    /// The machine of each forward.
    pub fn machines(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.forward.iter().map(|it| *it.1.ip())
    }

    /// Checks that its device takes nothing from the paths, or from a crane's other tunnel.
    pub(super) fn check_beside(
        &self,
        peers: &[PeerSettings],
        tunnel: Option<&TunnelSettings>,
    ) -> Result<(), ConfigError> {
        let own = Prefix::from(IpAddr::from(self.crane)).truncated(self.prefix_len);
        check_paths_stay_outside([own].into_iter(), peers, "move `desk_tunnel.crane_address`")?;
        let Some(tunnel) = tunnel else { return Ok(()) };
        let overlaps = |it: &Prefix| own.contains(*it) || it.contains(own);
        if tunnel.device == self.device {
            return Err(error("device", "the [tunnel] has it too; choose another"));
        }
        match tunnel.addresses.iter().chain(&tunnel.routes).find(|it| overlaps(it)) {
            Some(it) => {
                Err(error("crane_address", format!("the [tunnel] has {it}; choose another")))
            }
            None => Ok(()),
        }
    }
}

impl EndpointSettings {
    /// At a desk or a crane: its end of the desks' tunnel, and its own address in that.
    pub fn desk_tunnel(&self) -> Option<(&DeskTunnelSettings, Ipv4Addr)> {
        self.peers.iter().find_map(PeerSettings::desk_tunnel)
    }
}

impl PeerSettings {
    pub(super) fn desk_tunnel(&self) -> Option<(&DeskTunnelSettings, Ipv4Addr)> {
        let settings = self.streams.iter().find_map(|it| it.desk_tunnel.as_deref())?;
        match self.switched() {
            None => Some((settings, settings.crane)),
            Some(Switched::Host) => Some((settings, settings.desk_address(self.number()).ok()?)),
            Some(_) => None,
        }
    }
}

fn is_of_host(ip: Ipv4Addr) -> bool {
    !(ip.is_unspecified() || ip.is_multicast() || ip.is_broadcast())
}

fn error(key: &str, message: impl AsRef<str>) -> ConfigError {
    Table::named("desk_tunnel").error(key, message)
}
