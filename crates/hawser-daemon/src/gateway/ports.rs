//! Whether an address will be free once this process has given up its own sockets.

use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};

use hawser::config::overlap;

/// The addresses at which the running streams and paths listen.
pub(super) struct OwnPorts(HashSet<SocketAddr>);

impl OwnPorts {
    pub fn new(addresses: impl Iterator<Item = SocketAddr>) -> Self {
        Self(addresses.map(canonical).collect())
    }

    /// The address to bind, to find out whether `wanted` will be free. If only sockets of this process are in
    /// the way, they will have gone by then, and only the host's address can be tried.
    pub fn trial_address(&self, wanted: SocketAddr) -> SocketAddr {
        let is_in_the_way = |it: &SocketAddr| it.port() == wanted.port() && overlap(wanted, *it);
        let is_only_ours = self.0.contains(&canonical(wanted))
            || (self.0.iter().any(is_in_the_way)
                && bound().into_iter().filter(is_in_the_way).all(|it| self.0.contains(&it)));
        if is_only_ours { SocketAddr::new(wanted.ip(), 0) } else { wanted }
    }
}

fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// The address of each UDP socket in this network, if the kernel tells. See `proc_net(5)`.
fn bound() -> Vec<SocketAddr> {
    let read = |table| std::fs::read_to_string(format!("/proc/thread-self/net/{table}"));
    let tables: String = ["udp", "udp6"].into_iter().flat_map(read).collect();
    tables
        .lines()
        .filter_map(|line| parse(line.split_whitespace().nth(1)?))
        .map(canonical)
        .collect()
}

/// The host's address is in words of 32 bits, each in this machine's byte order.
fn parse(text: &str) -> Option<SocketAddr> {
    let (host, port) = text.split_once(':')?;
    let mut bytes = Vec::new();
    for start in (0..host.len()).step_by(8) {
        bytes.extend(u32::from_str_radix(host.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    }
    let ip = match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(v4) => IpAddr::from(v4),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(&bytes[..]).ok()?),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}
