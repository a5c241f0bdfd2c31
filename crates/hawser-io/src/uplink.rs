//! How this host reaches a remote address: by which interface, from which address, and what is in
//! the way.
//!
//! The kernel is asked to route a datagram, as `ip route get` does. So policy rules and `rp_filter`
//! count exactly as they do for real traffic.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};

use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

use crate::netlink::{Body, FIXED_PART, Netlink};
use crate::tun::is_own_device;

/// Attributes of a route request, from Linux 4.17 on.
const RTA_IP_PROTO: u16 = 27;
const RTA_SPORT: u16 = 28;
const RTA_DPORT: u16 = 29;

/// Where a socket's datagrams leave the host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Uplink {
    /// The outgoing interface, if that is known.
    pub interface: Option<String>,
    /// Whether that is the loopback interface, so that the remote address is on this host.
    pub is_loopback: bool,
    /// The source address, if that is known.
    pub source: Option<IpAddr>,
    /// The interface's index, if it must be named in each send to keep out of this process's tunnel.
    pub(crate) detour: Option<u32>,
    /// What is wrong with the host. Unusual networks can work in spite of some faults.
    pub fault: Option<HostFault>,
}

/// Why a host cannot use an uplink. The most basic fault comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostFault {
    /// The host has no interface of that name.
    NoInterface,
    /// The interface has been set down, or has no carrier.
    InterfaceDown,
    /// The host does not have the address that is to be bound, or the interface has no address.
    NoLocalAddress,
    /// There is no route to the remote address, or none through the interface.
    NoRoute,
    /// The route leaves by another interface than the one that has the bound address.
    NoRoutingRule,
    /// The reverse path filter (`rp_filter`) drops the answers.
    ReversePathFilter,
    /// The route leads into this process's own tunnel.
    TunnelLoop,
    /// Each send fails, with this error number.
    SendFails(i32),
}

impl HostFault {
    /// A fixed name for programs to match on.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoInterface => "no_interface",
            Self::InterfaceDown => "interface_down",
            Self::NoLocalAddress => "no_local_address",
            Self::NoRoute => "no_route",
            Self::NoRoutingRule => "no_routing_rule",
            Self::ReversePathFilter => "rp_filter",
            Self::TunnelLoop => "tunnel_loop",
            Self::SendFails(_) => "send_fails",
        }
    }
}

/// The host's interfaces and addresses at one moment. It remembers its answers, so read a new one for
/// each round of questions.
pub struct HostNetwork {
    interfaces: Vec<Interface>,
    netlink: Netlink,
    answers: HashMap<Flow, Uplink>,
}

/// The arguments of [`HostNetwork::uplink`].
type Flow = (Option<String>, SocketAddr, Option<u8>, Option<SocketAddr>);

struct Interface {
    name: String,
    index: u32,
    flags: InterfaceFlags,
    addresses: Vec<IpAddr>,
}

/// A datagram for the kernel to route.
#[derive(Clone, Copy)]
struct Query {
    to: IpAddr,
    from: Option<IpAddr>,
    /// `RTA_OIF` or `RTA_IIF`, and the interface that it must leave by or has come in on.
    through: Option<(u16, u32)>,
    /// The source port and the destination port.
    ports: [u16; 2],
    dscp: Option<u8>,
    flags: u32,
}

impl HostNetwork {
    /// Reads the interfaces of the calling thread's network namespace.
    pub fn read() -> io::Result<Self> {
        let mut interfaces = Vec::<Interface>::new();
        // Each interface has an entry of its own, before those of its addresses.
        for entry in getifaddrs()? {
            // An address may have a label, such as `eth0:1`.
            let name = entry.interface_name.split(':').next().unwrap_or_default();
            let v4 = entry.address.and_then(|it| Some(it.as_sockaddr_in()?.ip().into()));
            let address =
                v4.or(entry.address.and_then(|it| Some(it.as_sockaddr_in6()?.ip().into())));
            if let Some(interface) = interfaces.iter_mut().find(|it| it.name == name) {
                interface.addresses.extend(address);
            } else if let Ok(index) = nix::net::if_::if_nametoindex(name) {
                let (name, addresses) = (name.to_owned(), Vec::from_iter(address));
                interfaces.push(Interface { name, index, flags: entry.flags, addresses });
            }
        }
        Ok(Self { interfaces, netlink: Netlink::open()?, answers: HashMap::new() })
    }

    /// Each address, with the index of its interface.
    pub(crate) fn addresses(&self) -> Vec<(IpAddr, u32)> {
        let all = self.interfaces.iter();
        all.flat_map(|it| it.addresses.iter().map(|&address| (address, it.index))).collect()
    }

    /// The uplink of a socket that is bound to `interface` and to the address `bind`, which may be
    /// unspecified. Without a `remote` address, only those two are checked.
    pub fn uplink(
        &mut self,
        interface: Option<&str>,
        bind: SocketAddr,
        dscp: Option<u8>,
        remote: Option<SocketAddr>,
    ) -> Uplink {
        let question = (interface.map(str::to_owned), bind, dscp, remote);
        if let Some(known) = self.answers.get(&question) {
            return known.clone();
        }
        let source = Some(bind.ip()).filter(|bind| !bind.is_unspecified());
        let mut uplink = Uplink { interface: question.0.clone(), source, ..Uplink::default() };
        uplink.fault = self.examine(&mut uplink, &question).err();
        self.answers.insert(question, uplink.clone());
        uplink
    }

    /// Fills in what the socket leaves to the kernel, as far as the first fault.
    fn examine(
        &mut self,
        uplink: &mut Uplink,
        &(_, bind, dscp, remote): &Flow,
    ) -> Result<(), HostFault> {
        let Self { interfaces, netlink, .. } = self;
        let named = |name: &String| {
            // It may be an alternative name.
            let index = nix::net::if_::if_nametoindex(name.as_str()).ok()?;
            interfaces.iter().find(|it| it.index == index)
        };
        let bound = uplink.interface.as_ref().map(|it| named(it).ok_or(HostFault::NoInterface));
        let bound = bound.transpose()?;
        bound.map_or(Ok(()), Interface::require_up)?;
        let owner = uplink.source.map(|address| interfaces.iter().find(|it| it.has(address)));
        let owner = owner.map(|owner| owner.ok_or(HostFault::NoLocalAddress)).transpose()?;
        let Some(remote) = remote else { return Ok(()) };
        let (ports, remote) = ([bind.port(), remote.port()], remote.ip());
        if bound.is_some_and(|it| owner.is_none() && !it.has_source_for(remote)) {
            return Err(HostFault::NoLocalAddress);
        }
        bound.or(owner).map_or(Ok(()), Interface::require_up)?;

        let through = bound.map(|it| (libc::RTA_OIF, it.index));
        let mut outward = Query { to: remote, from: uplink.source, through, ports, dscp, flags: 0 };
        let (mut index, source) = route(netlink, outward).ok_or(HostFault::NoRoute)?;
        if interfaces.iter().any(|it| it.index == index && is_own_device(&it.name)) {
            let other = owner.filter(|it| bound.is_none() && it.index != index && it.has_a_link());
            index = other.ok_or(HostFault::TunnelLoop)?.index;
            (outward.through, uplink.detour) = (Some((libc::RTA_OIF, index)), Some(index));
        }
        let outgoing = interfaces.iter().find(|it| it.index == index).ok_or(HostFault::NoRoute)?;
        uplink.interface = Some(outgoing.name.clone());
        uplink.source = uplink.source.or(source);
        uplink.is_loopback = outgoing.is(InterfaceFlags::IFF_LOOPBACK);
        outgoing.require_up()?;
        if uplink.is_loopback {
            return Ok(());
        }
        // For a socket that is bound to an interface, the kernel takes an address with no route to be
        // on that link. That is right only if the link has no neighbours to choose from.
        let has_neighbours =
            !outgoing.is(InterfaceFlags::IFF_POINTOPOINT | InterfaceFlags::IFF_NOARP);
        let in_the_table = Query { flags: libc::RTM_F_FIB_MATCH, ..outward };
        if outward.through.is_some() && has_neighbours && route(netlink, in_the_table).is_none() {
            return Err(HostFault::NoRoute);
        }
        // An address on a loopback or dummy interface is meant for any link.
        let belongs_elsewhere = |it: &Interface| it.index != index && it.has_a_link();
        if bound.is_none() && owner.is_some_and(belongs_elsewhere) {
            return Err(HostFault::NoRoutingRule);
        }
        let (through, ports) = (Some((libc::RTA_IIF, index)), [ports[1], ports[0]]);
        let answer =
            uplink.source.map(|to| Query { to, from: Some(remote), through, ports, ..outward });
        if remote.is_ipv4() && answer.is_some_and(|answer| route(netlink, answer).is_none()) {
            return Err(HostFault::ReversePathFilter);
        }
        Ok(())
    }
}

impl Interface {
    fn is(&self, any_of: InterfaceFlags) -> bool {
        self.flags.intersects(any_of)
    }

    /// Not `IFF_RUNNING`, which follows the carrier up to a second late.
    fn require_up(&self) -> Result<(), HostFault> {
        self.is(InterfaceFlags::IFF_LOWER_UP).then_some(()).ok_or(HostFault::InterfaceDown)
    }

    /// A dummy interface is the only kind that has broadcast and no ARP.
    fn has_a_link(&self) -> bool {
        let dummy = InterfaceFlags::IFF_BROADCAST | InterfaceFlags::IFF_NOARP;
        !self.is(InterfaceFlags::IFF_LOOPBACK) && !self.flags.contains(dummy)
    }

    fn has(&self, address: IpAddr) -> bool {
        // All of 127.0.0.0/8 is local, although only one address is listed.
        self.addresses.contains(&address)
            || (address.is_loopback() && self.is(InterfaceFlags::IFF_LOOPBACK))
    }

    fn has_source_for(&self, remote: IpAddr) -> bool {
        self.addresses.iter().any(|own| match (own, remote) {
            (IpAddr::V6(own), IpAddr::V6(remote)) => {
                own.is_unicast_link_local() == remote.is_unicast_link_local()
            }
            (own, remote) => own.is_ipv4() && remote.is_ipv4(),
        })
    }
}

/// The outgoing interface and the preferred source address, or none if the datagram would be refused.
fn route(netlink: &mut Netlink, query: Query) -> Option<(u32, Option<IpAddr>)> {
    let (family, bits) =
        if query.to.is_ipv4() { (libc::AF_INET, 32) } else { (libc::AF_INET6, 128) };
    // `rtmsg`: the family, the lengths of the two addresses, the traffic class, four bytes that stay zero, and the flags.
    let mut request = Body(vec![family as u8, bits, query.from.map_or(0, |_| bits)]);
    request.0.push(query.dscp.unwrap_or(0) << 2);
    request.0.resize(FIXED_PART - size_of::<u32>(), 0);
    request.0.extend(query.flags.to_ne_bytes());
    request.push_address(libc::RTA_DST, query.to);
    query.from.into_iter().for_each(|from| request.push_address(libc::RTA_SRC, from));
    query.through.into_iter().for_each(|(way, index)| request.push(way, &index.to_ne_bytes()));
    request.push(RTA_IP_PROTO, &[libc::IPPROTO_UDP as u8]);
    request.push(RTA_SPORT, &query.ports[0].to_be_bytes());
    request.push(RTA_DPORT, &query.ports[1].to_be_bytes());
    let mut found = None;
    let read = |it: Body<&[u8]>| {
        found = Some((it.number(libc::RTA_OIF).unwrap_or(0), it.address(libc::RTA_PREFSRC)));
    };
    netlink.ask(libc::RTM_GETROUTE, 0, &request, read).ok()?;
    found
}
