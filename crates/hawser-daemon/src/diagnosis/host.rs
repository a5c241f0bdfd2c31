//! What is wrong with this host: its interfaces, addresses and routes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};

use hawser::config::{ConfigError, EndpointSettings, PathSocket, PeerSettings, RelaySettings};
use hawser::runtime::uplinks;
use hawser::stats::{HostFault, Uplink};
use hawser_io::HostNetwork;

use super::{Cause, Fault};

pub(super) const SHARED_INTERFACE: Cause = (
    Fault::SharedInterface,
    "several paths leave by one interface, so one cut would take them all. Give each path its own \
     `interface`, or set `shared_interface = true` if this is meant",
);

/// Warnings about an endpoint's paths, and about the other addresses at which it listens.
pub fn host_warnings(settings: &EndpointSettings) -> Vec<ConfigError> {
    let gateways = settings.peers.iter().flat_map(|peer| {
        let streams = peer.streams.iter();
        streams.filter_map(|it| {
            Some((format!("peer[{}].send[{}]", peer.name, it.name), it.listens_at()?))
        })
    });
    let metrics = settings.metrics.map(|address| ("metrics".to_owned(), address));
    [
        path_warnings(&settings.peers),
        missing_addresses(gateways.chain(metrics)),
        missing_users(settings),
    ]
    .concat()
}

/// A warning for each `user` of a ring that could not attach, at the first stream that names it.
fn missing_users(settings: &EndpointSettings) -> Vec<ConfigError> {
    let (mut seen, mut warnings) = (std::collections::HashSet::new(), Vec::new());
    for (peer, stream) in
        settings.peers.iter().flat_map(|peer| peer.streams.iter().map(move |it| (peer, it)))
    {
        if let Some(user) =
            stream.ring.as_ref().map(|it| it.user.as_deref()).filter(|it| seen.insert(*it))
            && let Err(problem) = crate::adapters::ring::user_id(user)
        {
            let key = format!("peer[{}].{}[{}].user", peer.name, stream.direction, stream.name);
            warnings.push(ConfigError::new(key, problem));
        }
    }
    warnings
}

/// Warnings about the addresses at which a relay listens.
pub fn relay_host_warnings(settings: &RelaySettings) -> Vec<ConfigError> {
    let addresses = [("listen", Some(settings.listen)), ("metrics", settings.metrics)];
    missing_addresses(addresses.into_iter().filter_map(|(key, it)| Some((key.to_owned(), it?))))
}

/// One warning for each address that this host does not have now, under the first key that names it.
fn missing_addresses(keys: impl Iterator<Item = (String, SocketAddr)>) -> Vec<ConfigError> {
    let mut first_keys = BTreeMap::new();
    for (key, mut address) in keys.filter(|(_, address)| !address.ip().is_loopback()) {
        address.set_port(0);
        first_keys.entry(address).or_insert(key);
    }
    first_keys.retain(|address, _| {
        UdpSocket::bind(address).is_err_and(|it| it.kind() == ErrorKind::AddrNotAvailable)
    });
    let warning = |(address, key): (SocketAddr, String)| {
        let problem =
            format!("this host has no address {} now, and the service waits for it", address.ip());
        ConfigError::new(key, problem + "; `ip address` lists what there is")
    };
    first_keys.into_iter().map(warning).collect()
}

/// Warnings about the paths that this host cannot use as it is now, or that share an interface. There
/// is one for each fault of each path's name, so that a thousand peers give only a few.
fn path_warnings(peers: &[PeerSettings]) -> Vec<ConfigError> {
    const MOST: usize = 20;
    let Ok(mut network) = HostNetwork::read() else { return Vec::new() };
    let (mut seen, mut warnings) = (Vec::new(), Vec::new());
    for peer in peers {
        for (path, uplink) in peer.sockets.iter().zip(uplinks(&mut network, peer, None)) {
            let shared = uplink.is_shared.then_some(SHARED_INTERFACE);
            for (fault, text) in uplink.fault.map(explain).into_iter().chain(shared) {
                if seen.len() < MOST && !seen.contains(&(fault, &path.name)) {
                    seen.push((fault, &path.name));
                    let key =
                        format!("peer[{}].path[{}].{}", peer.name, path.name, key(fault, path));
                    warnings.push(ConfigError::new(key, warning(fault, text, &uplink)));
                }
            }
        }
    }
    warnings
}

/// The key of the path's table that has the most to do with the fault.
fn key(fault: Fault, path: &PathSocket) -> &'static str {
    let is_bound = !path.bind.ip().is_unspecified();
    match fault {
        Fault::NoLocalAddress | Fault::NoRoutingRule if is_bound && path.bind.port() != 0 => {
            "listen"
        }
        Fault::NoLocalAddress | Fault::NoRoutingRule if is_bound => "bind",
        _ => "interface",
    }
}

fn warning(fault: Fault, text: &str, uplink: &Uplink) -> String {
    match (fault, &uplink.interface, place(uplink)) {
        (Fault::NoInterface, Some(name), _) => {
            format!("there is no `{name}` now; the path waits for it. `ip link` lists the names")
        }
        (_, _, Some(place)) => format!("{place}: {text}"),
        _ => text.to_owned(),
    }
}

/// The interface and the source address, as far as they are known.
pub(super) fn place(Uplink { interface, source, .. }: &Uplink) -> Option<String> {
    let parts =
        Vec::from_iter(interface.clone().into_iter().chain(source.map(|it| it.to_string())));
    (!parts.is_empty()).then(|| parts.join(", "))
}

/// The error with this number, and its likely cause.
pub(super) fn send_error(number: i32) -> String {
    const ENOBUFS: i32 = 105;
    let error = io::Error::from_raw_os_error(number);
    let cause = match error.kind() {
        ErrorKind::PermissionDenied => {
            "This host's firewall or a `prohibit` route refuses it, or the conntrack table is full; \
             see `nft list ruleset` and `dmesg`"
        }
        ErrorKind::NetworkUnreachable | ErrorKind::HostUnreachable => "See `ip route`",
        ErrorKind::WouldBlock => "The interface sends too slowly, or not at all; see `tc -s qdisc`",
        kind if kind == ErrorKind::InvalidInput || number == ENOBUFS => {
            "The route may be a `blackhole`, or the kernel's table of neighbours full; see `ip route` \
             and `dmesg`"
        }
        _ => "See `dmesg`",
    };
    format!("each send fails on this host: {error}. {cause}")
}

pub(super) fn explain(fault: HostFault) -> Cause {
    match fault {
        HostFault::NoInterface => (
            Fault::NoInterface,
            "this host has no such interface now, and the path waits for it. `ip link` lists the names",
        ),
        HostFault::InterfaceDown => (
            Fault::InterfaceDown,
            "the interface is down or has no carrier. Check the cable or the modem, and `ip link`",
        ),
        HostFault::NoLocalAddress => (
            Fault::NoLocalAddress,
            "this host has no such address now, or the interface has none. The path waits for it; \
             `ip address` lists what there is",
        ),
        HostFault::NoRoute => (
            Fault::NoRoute,
            "this host has no route for the path. Each `interface` needs a route of its own, at any \
             metric; see `ip route`",
        ),
        HostFault::NoRoutingRule => (
            Fault::NoRoutingRule,
            "the route leaves by another interface than the one that has the `bind` address. Give \
             the path an `interface`, or add a rule with `ip rule add from ADDRESS`",
        ),
        HostFault::ReversePathFilter => (
            Fault::ReversePathFilter,
            "the kernel's reverse path filter drops the answers. Set the sysctl \
             `net.ipv4.conf.INTERFACE.rp_filter` to 2",
        ),
        HostFault::TunnelLoop => (
            Fault::TunnelLoop,
            "the path's route leads into the tunnel itself, which is a loop. Give the path an \
             `interface`, or take the other end's own address out of `allowed`",
        ),
        HostFault::SendFails(_) => (Fault::SendFails, "{send_error}"),
    }
}
