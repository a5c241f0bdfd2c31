//! Where each of a peer's paths leaves this host.

use std::net::SocketAddr;

use hawser_io::HostNetwork;
use hawser_proto::Route;

use crate::config::PeerSettings;
use crate::stats::{HostFault, Uplink};

/// The uplink of each of the peer's paths. `next_hop` gives the address that a path uses now, if that
/// is known. The first address of its route is taken otherwise.
pub fn uplinks(
    network: &mut HostNetwork,
    peer: &PeerSettings,
    next_hop: impl Fn(usize) -> Option<SocketAddr>,
) -> Vec<Uplink> {
    let paths = peer.sockets.iter().zip(&peer.config.paths).enumerate();
    let found = Vec::from_iter(paths.map(|(index, (socket, path))| {
        let remote = next_hop(index).or(match &path.route {
            Route::Relays { pool, .. } => pool.first().map(|relay| relay.address),
            &Route::Connect(address) => Some(address),
            Route::Listen => None,
        });
        let (interface, remote) = (socket.interface.as_deref(), remote.map(|it| it.ip()));
        let mut uplink = network.uplink(interface, socket.bind.ip(), remote);
        if path.route == Route::Listen {
            // It answers from the address that was called, by whichever link leads back.
            uplink.source.take_if(|_| socket.bind.ip().is_unspecified());
            uplink.fault.take_if(|fault| *fault == HostFault::NoRoutingRule);
        }
        (uplink, socket.shared_interface)
    }));
    let uplink = |(index, (own, is_meant)): (usize, &(hawser_io::Uplink, bool))| {
        let mut others = found.iter().enumerate().filter(|&(other, _)| other != index);
        let is_shared = own.interface.is_some()
            && !own.is_loopback
            && others.any(|(_, (it, also))| it.interface == own.interface && !(*is_meant && *also));
        Uplink { interface: own.interface.clone(), source: own.source, fault: own.fault, is_shared }
    };
    found.iter().enumerate().map(uplink).collect()
}
