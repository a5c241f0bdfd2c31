//! The host's routes through the tunnel's device.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::IpAddr;

use hawser::Error;
use hawser::config::{Prefix, TunnelSettings};
use hawser_io::Link;

use super::cannot;

/// The routes that the host has from us, each with its source address.
#[derive(Default)]
pub(super) struct Routes(BTreeMap<Prefix, Option<IpAddr>>);

impl Routes {
    /// Adds what is missing, and deletes what is no longer wanted. The device must have its addresses.
    pub fn update(&mut self, link: &mut Link, new: &TunnelSettings) -> Result<(), Error> {
        let sources = sources(new);
        let wanted =
            BTreeMap::from_iter(new.routes.iter().map(|it| (*it, sources.get(it).copied())));
        for (&route, &source) in &wanted {
            let Some(ip) = route.ip() else { continue };
            let is_new = self.0.get(&route) != Some(&source);
            if is_new {
                // A device that was made to persist still has the routes of the last run.
                link.delete_route(ip, route.prefix_len()).ok();
            }
            // Within its own network, a route only decides between this device and another in that network.
            let may_share = own_address(new, route).is_some();
            match link.add_route(ip, route.prefix_len(), source, may_share) {
                Err(error) if !is_new && error.kind() == ErrorKind::AlreadyExists => {}
                added => added.map_err(cannot(format!("route {route} through {}", new.device)))?,
            }
            self.0.insert(route, source);
        }
        for (route, _) in self.0.extract_if(.., |route, _| !wanted.contains_key(route)) {
            // The operator may have deleted it.
            route.ip().map(|ip| link.delete_route(ip, route.prefix_len()));
        }
        Ok(())
    }
}

/// A peer knows this end by its address in their common network, so that is the source for the peer and for the
/// networks behind it. With IPv4 the kernel would take the device's first address. With IPv6 it takes the nearest.
fn sources(settings: &TunnelSettings) -> BTreeMap<Prefix, IpAddr> {
    let own = |range| own_address(settings, range);
    let mut sources = BTreeMap::new();
    for ranges in settings.allowed.chunk_by(|a, b| a.1 == b.1) {
        let ranges =
            ranges.iter().map(|it| it.0).filter(|it| it.ip().is_some_and(|ip| ip.is_ipv4()));
        let common = ranges.clone().find_map(own);
        sources.extend(ranges.filter_map(|it| Some((it, own(it).or(common)?))));
    }
    sources
}

/// The device's address in the smallest of its networks that contains `range`.
fn own_address(settings: &TunnelSettings, range: Prefix) -> Option<IpAddr> {
    let around = settings.addresses.iter().filter(|own| own.contains(range));
    around.min_by_key(|own| Reverse(own.prefix_len()))?.ip()
}
