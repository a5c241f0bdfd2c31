//! Checks of the gateways that listen at multicast groups.

use std::net::SocketAddr;

use super::error::{ConfigError, Table};
use super::settings::{PeerSettings, StreamSettings};

/// Checks that `interface` is where it has an effect, and that a link's own group names that link.
pub(super) fn check_groups(peer: &PeerSettings) -> Result<(), ConfigError> {
    for stream in &peer.streams {
        let is_of_entry = |it: &&StreamSettings| {
            *it == stream || (it.rtp_entry().is_some() && it.rtp_entry() == stream.rtp_entry())
        };
        let (key, message) = match (&stream.interface, stream.unnamed_group()) {
            (Some(name), _) if !(1..16).contains(&name.len()) => {
                ("interface", "no interface's name; use one from `ip link`")
            }
            (Some(_), _) if peer.streams.iter().filter(is_of_entry).all(|it| !it.has_group()) => {
                ("interface", "this is only for a gateway at a multicast group; remove it")
            }
            (None, Some(SocketAddr::V6(group))) if group.ip().segments()[0] & 0xf <= 2 => (
                stream.address_key(),
                "this group exists on each link; name its interface, as in `interface = \"eth1\"`",
            ),
            _ => continue,
        };
        return Err(stream.table(&Table::of_peer(&peer.name)).error(key, message));
    }
    Ok(())
}

impl StreamSettings {
    pub(super) fn doubt_about_group(&self, table: &Table) -> Option<ConfigError> {
        let message = "missing, so this multicast group is heard nowhere unless an IPv4 route for it names an \
            interface; give the name of the application's link";
        self.unnamed_group().map(|_| table.error("interface", message))
    }

    fn has_group(&self) -> bool {
        self.gateway.is_some_and(|it| it.address.ip().is_multicast())
    }

    fn group(&self) -> Option<SocketAddr> {
        self.listens_at().filter(|it| it.ip().is_multicast())
    }

    fn unnamed_group(&self) -> Option<SocketAddr> {
        let has_scope = |it: &SocketAddr| matches!(it, SocketAddr::V6(it) if it.scope_id() != 0);
        self.group().filter(|it| self.interface.is_none() && !has_scope(it))
    }
}
