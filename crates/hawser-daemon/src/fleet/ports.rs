//! Which port each crane has at a centre.
//!
//! An application knows a crane only by its port. So no two cranes may have one port, counting the next port that an
//! RTP program takes for RTCP (RFC 3550, section 11), and no port may move unless the operator is told.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU16;

use hawser::config::{ConfigError, PeerEntry, overlap};
use serde::{Deserialize, Serialize};

use super::inventory::{Inventory, Side, Stream, TwoWay};

const STEPS: &str = "a crane's port at the centre is the base plus its number times this. Write \
    `port_step = 2` if the stream may carry RTP, since such programs also use the next port, for \
    RTCP. Write `port_step = 1` for neighbouring ports, if it never will";

/// The ports of one stream, or of one two-way entry, at the centres.
pub struct CentrePorts<'a> {
    name: &'a str,
    base: SocketAddr,
    step: Option<NonZeroU16>,
    /// None for a two-way entry.
    stream: Option<&'a Stream>,
    purpose: Purpose,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Purpose {
    #[default]
    Messages,
    /// The port after that of RTP, for the camera's RTCP.
    NextPort,
    RtcpGateway,
}

impl Stream {
    /// None if the centre has rings.
    pub fn centre_ports(&self) -> Option<CentrePorts<'_>> {
        let Self { name, centre_gateway_base, port_step, .. } = self;
        Some(CentrePorts {
            name,
            base: (*centre_gateway_base)?,
            step: port_step.or(NonZeroU16::new(2).filter(|_| self.rtp)),
            stream: Some(self),
            purpose: Purpose::Messages,
        })
    }

    /// Those of its `rtcp_gateway` at the centres.
    pub fn centre_rtcp_ports(&self) -> Option<CentrePorts<'_>> {
        Some(CentrePorts {
            base: self.centre_rtcp_gateway_base?,
            purpose: Purpose::RtcpGateway,
            ..self.centre_ports()?
        })
    }

    fn centre_next_ports(&self) -> Option<CentrePorts<'_>> {
        let rtp = self.centre_ports().filter(|_| self.rtp)?;
        Some(CentrePorts { base: next_port(rtp.base)?, purpose: Purpose::NextPort, ..rtp })
    }

    fn check_rtp_ports(&self, last_crane: u16) -> Result<(), ConfigError> {
        let rtcp = self.centre_rtcp_ports().and_then(|it| it.of(last_crane));
        let (key, message) = if self.rtp && self.port_step.is_some_and(|it| it.get() < 2) {
            ("port_step", "RTP needs two ports for each crane; remove this".to_owned())
        } else if self.centre_rtcp_gateway_base.is_some() && rtcp.is_none() {
            let needs = "this needs a `centre_gateway_base`, and room below 65536";
            ("centre_rtcp_gateway_base", format!("{needs} for crane {last_crane}'s port"))
        } else {
            return Ok(());
        };
        Err(ConfigError::new(format!("stream[{}].{key}", self.name), message))
    }
}

impl TwoWay {
    /// None if the centre has the server, which has one port for all the cranes.
    pub fn centre_ports(&self) -> Option<CentrePorts<'_>> {
        let Self { name, centre_address, port_step, .. } = self;
        let ports = CentrePorts {
            name,
            base: *centre_address,
            step: *port_step,
            stream: None,
            purpose: Purpose::Messages,
        };
        (self.clients == Side::Centre).then_some(ports)
    }
}

impl CentrePorts<'_> {
    /// None if its port would be over 65535.
    pub fn of(&self, crane: u16) -> Option<SocketAddr> {
        let offset = crane.checked_mul(self.step.map_or(1, NonZeroU16::get))?;
        let mut address = self.base;
        address.set_port(self.base.port().checked_add(offset)?);
        Some(address)
    }

    /// The number of the crane that would have this port.
    fn crane_at(&self, address: SocketAddr) -> Option<u16> {
        let crane = address.port().checked_sub(self.base.port())? / self.step.map_or(1, u16::from);
        (self.of(crane)?.port() == address.port() && overlap(self.base, address)).then_some(crane)
    }

    fn is_spaced(&self) -> bool {
        self.step.is_some_and(|step| step.get() > 1)
    }

    fn is_unframed_stream(&self) -> bool {
        self.stream.is_some_and(|stream| !stream.framed)
    }

    /// Frames name their stream, so several streams can deliver them to one port.
    fn delivers_frames(&self) -> bool {
        self.stream.is_some_and(|stream| stream.framed && stream.from == Side::Crane)
    }

    /// Whether it has the next port after `rtp`'s at both ends, and so carries that stream's RTCP.
    fn is_rtcp_of(&self, rtp: &Self) -> bool {
        let follows = |a: SocketAddr, b: SocketAddr| b.port().checked_add(1) == Some(a.port());
        let at_the_crane = |(own, rtp): (&Stream, &Stream)| {
            let gateways = own.crane_gateway.zip(rtp.crane_gateway);
            own.from == rtp.from && gateways.is_none_or(|(own, rtp)| follows(own, rtp))
        };
        self.step == rtp.step
            && follows(self.base, rtp.base)
            && self.stream.zip(rtp.stream).is_some_and(at_the_crane)
    }

    fn error(&self, key: &str, message: impl AsRef<str>) -> ConfigError {
        let table = self.stream.map_or("two_way", |_| "stream");
        ConfigError::new(format!("{table}[{}].{key}", self.name), message)
    }

    fn base_error(&self, message: String) -> ConfigError {
        let key = match (self.stream, self.purpose) {
            (None, _) => "centre_address",
            (_, Purpose::RtcpGateway) => "centre_rtcp_gateway_base",
            _ => "centre_gateway_base",
        };
        self.error(key, message)
    }
}

fn next_port(address: SocketAddr) -> Option<SocketAddr> {
    Some(SocketAddr::new(address.ip(), address.port().checked_add(1)?))
}

/// One crane's port at a centre.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Port {
    /// That of its stream, or of its two-way entry.
    name: String,
    two_way: bool,
    #[serde(default)]
    purpose: Purpose,
    crane: u16,
    address: SocketAddr,
}

impl Port {
    /// Those in a centre's entry for one crane.
    pub fn all_of(peer: PeerEntry) -> impl Iterator<Item = Self> {
        let sent = peer.send.into_iter().map(|it| (it.name, it.gateway, it.rtp, it.rtcp_gateway));
        let received =
            peer.receive.into_iter().map(|it| (it.name, it.gateway, it.rtp, it.rtcp_gateway));
        let streams = sent.chain(received).flat_map(|(name, gateway, rtp, rtcp)| {
            let next = gateway.filter(|_| rtp).and_then(next_port);
            [(Purpose::Messages, gateway), (Purpose::NextPort, next), (Purpose::RtcpGateway, rtcp)]
                .map(|(purpose, address)| (name.clone(), false, purpose, address))
        });
        let two_way =
            peer.two_way.into_iter().map(|it| (it.name, true, Purpose::Messages, it.listen));
        streams.chain(two_way).filter_map(move |(name, two_way, purpose, address)| {
            Some(Self {
                name,
                two_way,
                purpose,
                crane: peer.id.try_into().ok()?,
                address: address?,
            })
        })
    }

    fn is_of(&self, ports: &CentrePorts<'_>) -> bool {
        self.name == ports.name
            && self.two_way == ports.stream.is_none()
            && self.purpose == ports.purpose
    }
}

/// What the ledger keeps of the ports.
#[derive(Default, Serialize, Deserialize)]
pub struct PortHistory {
    /// Those of earlier runs, which have had no use since. An application may keep one long after its stream has gone.
    pub retired: Vec<Port>,
    /// Of the ports that moved in a run that failed. The files that it wrote no longer show that.
    pub unlisted_warnings: BTreeSet<String>,
}

impl Inventory {
    fn centre_ports(&self) -> Vec<CentrePorts<'_>> {
        let two_way = self.two_way.iter().filter_map(TwoWay::centre_ports);
        self.streams.iter().filter_map(Stream::centre_ports).chain(two_way).collect()
    }

    /// Checks that every port exists, and that spaced ports are their crane's alone. `cranes` is sorted.
    pub(super) fn check_ports(&self, cranes: &[u16]) -> Result<(), ConfigError> {
        let has_one_port = |it: &&TwoWay| it.port_step.is_some() && it.centre_ports().is_none();
        if let Some(TwoWay { name, .. }) = self.two_way.iter().find(has_one_port) {
            let message = "the centre's server has one port for all the cranes; remove this";
            return Err(ConfigError::new(format!("two_way[{name}].port_step"), message));
        }
        let last_crane = cranes.last().copied().unwrap_or_default();
        self.streams.iter().try_for_each(|it| it.check_rtp_ports(last_crane))?;
        let all = self.centre_ports();
        let mut users = BTreeMap::<u32, Vec<(usize, u16)>>::new();
        for (index, ports) in all.iter().enumerate() {
            for &crane in cranes.iter().rev() {
                let message = || format!("crane {crane}'s port would be over 65535; lower this");
                let address = ports.of(crane).ok_or_else(|| ports.base_error(message()))?;
                users.entry(address.port().into()).or_default().push((index, crane));
            }
        }
        // This ignores which host serves a crane, so that any crane can later move to any host.
        let owners = users.iter().flat_map(|(&port, all)| all.iter().map(move |it| (port, it)));
        for (port, &(index, crane)) in owners.filter(|(_, it)| all[it.0].is_spaced()) {
            let own = &all[index];
            for taken in port..=port + u32::from(own.is_unframed_stream()) {
                let clashes = |&&(other_index, _): &&(usize, u16)| {
                    let other = &all[other_index];
                    let is_meant = (own.delivers_frames() && other.delivers_frames())
                        || other.is_rtcp_of(own)
                        || own.is_rtcp_of(other);
                    other_index != index && overlap(own.base, other.base) && !is_meant
                };
                if let Some(&(other, its_crane)) =
                    users.get(&taken).into_iter().flatten().find(clashes)
                {
                    let purpose = if taken == port { "" } else { " for RTCP" };
                    return Err(own.base_error(format!(
                        "its ports overlap those of `{}`: crane {crane} has port {taken}{purpose} \
                         here, and crane {its_crane} has it there; move the bases further apart",
                        all[other].name
                    )));
                }
            }
        }
        Ok(())
    }

    /// Refuses a new unframed stream that has no step. Warns of each older one, of all ports that move, and of
    /// those that pass to another crane. Without the centres' files, any stream may be an older one.
    pub fn compare_ports(
        &self,
        deployed: Option<Vec<Port>>,
        had_centres: bool,
        history: &mut PortHistory,
    ) -> Result<Vec<ConfigError>, ConfigError> {
        let PortHistory { retired, unlisted_warnings } = history;
        let (mut all, mut warnings) = (self.centre_ports(), Vec::new());
        all.extend(
            self.streams
                .iter()
                .flat_map(|it| [it.centre_next_ports(), it.centre_rtcp_ports()])
                .flatten(),
        );
        let hosts = || self.centres.values().flat_map(|centre| centre.hosts.values());
        let owner = |ports: &CentrePorts<'_>, old: &Port| {
            ports.crane_at(old.address).filter(|&it| hosts().any(|cranes| cranes.contains(it)))
        };
        retired.extend(deployed.iter().flatten().cloned());
        retired
            .retain(|old| !all.iter().any(|it| old.is_of(it) && owner(it, old) == Some(old.crane)));
        retired.sort();
        retired.dedup();
        if deployed.is_none() && had_centres && !all.is_empty() {
            let message = "the centres' files of the last run are missing or damaged, so their \
                ports cannot be compared with these; if a base or a step is new, stop the \
                centres' applications before you deploy this";
            warnings.push(ConfigError::new("", message));
        }
        for ports in &all {
            let before = || deployed.iter().flatten().filter(|it| it.is_of(ports));
            let moved = before().find_map(|&Port { crane, address, .. }| {
                let (old, new) = (address.port(), ports.of(crane)?.port());
                (new != old).then(|| format!(
                    "the ports move, crane {crane}'s from {old} to {new}, and an old port may now be another crane's"
                ))
            });
            if ports.step.is_none()
                && ports.is_unframed_stream()
                && ports.purpose == Purpose::Messages
            {
                if moved.is_some() || (deployed.is_some() && before().next().is_none()) {
                    return Err(ports.error("port_step", format!("missing; {STEPS}")));
                }
                let message = "missing, so the cranes keep their neighbouring ports, and an RTP \
                    program would mix two cranes; to space them, write `port_step = 2`, give a \
                    base whose ports are not in use, and move the applications there. If the \
                    stream carries no RTP, write `port_step = 1`, which moves nothing";
                warnings.push(ports.error("port_step", message));
            }
            let passed_on = |old @ Port { name, crane, address, .. }: &Port| {
                let (new, port) = (owner(ports, old).filter(|it| it != crane)?, address.port());
                Some(format!(
                    "port {port} was crane {crane}'s for `{name}`, and is now crane {new}'s"
                ))
            };
            unlisted_warnings.extend(moved.or_else(|| retired.iter().find_map(passed_on)).map(|change| {
                ports.base_error(format!(
                    "{change}; stop the centres' applications before you deploy this, and start them with the new ports"
                )).to_string()
            }));
            warnings.extend(
                self.rtcp_at_the_crane(ports).filter(|_| ports.purpose == Purpose::Messages),
            );
        }
        retired.retain(|old| all.iter().all(|ports| owner(ports, old).is_none()));
        warnings.extend(unlisted_warnings.iter().map(|it| ConfigError::new("", it)));
        Ok(warnings)
    }

    /// Only a warning, since an older fleet must be able to space its centres' ports without a change on each crane.
    fn rtcp_at_the_crane(&self, rtp: &CentrePorts<'_>) -> Option<ConfigError> {
        let all = self.centre_ports();
        let may_be_rtp =
            rtp.is_spaced() && rtp.is_unframed_stream() && !all.iter().any(|it| rtp.is_rtcp_of(it));
        let own = rtp.stream.filter(|_| may_be_rtp)?.crane_gateway?;
        let port = own.port().checked_add(1)?;
        let streams = self
            .streams
            .iter()
            .filter(|it| !it.centre_ports().is_some_and(|it| it.is_rtcp_of(rtp)));
        let (name, _) = (streams.filter_map(|it| Some((&it.name, it.crane_gateway?))))
            .chain(self.two_way.iter().map(|it| (&it.name, it.crane_address)))
            .find(|&(_, address)| address.port() == port && overlap(own, address))?;
        let message = format!(
            "an RTP program here also uses port {port}, for RTCP, and `{name}` has that port; move one of them"
        );
        Some(rtp.error("crane_gateway", message))
    }
}
