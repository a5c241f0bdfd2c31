//! Where each of a peer's paths leaves this host.

use hawser_io::HostNetwork;
use hawser_proto::Route;

use crate::config::PeerSettings;
use crate::stats::{HostFault, PeerSnapshot, Uplink};

/// The uplink of each of the peer's paths. A peer that is `running` says which addresses and ports it uses.
/// The first address of each route is taken otherwise.
pub fn uplinks(
    network: &mut HostNetwork,
    peer: &PeerSettings,
    running: Option<&PeerSnapshot>,
) -> Vec<Uplink> {
    let paths = peer.sockets.iter().zip(&peer.config.paths).enumerate();
    let found = Vec::from_iter(paths.map(|(index, (socket, path))| {
        let remote =
            running.and_then(|it| it.connection.paths[index].next_hop).or(match &path.route {
                Route::Relays { pool, .. } => pool.first().map(|relay| relay.address),
                &Route::Connect(address) => Some(address),
                Route::Listen => None,
            });
        let known = running.map(|it| &it.uplinks[index]);
        let bind = (socket.bind.ip(), known.map_or(0, |it| it.port).max(socket.bind.port())).into();
        let mut ask = |to| network.uplink(socket.interface.as_deref(), bind, socket.dscp, to);
        let mut uplink = ask(remote);
        // A path works if any address of its name does.
        if uplink.fault.is_some() {
            let names = socket.names.iter().filter(|all| all.first() == remote.as_ref());
            let other = names.flatten().map(|&it| ask(Some(it))).find(|it| it.fault.is_none());
            uplink = other.unwrap_or(uplink);
        }
        if path.route == Route::Listen {
            // It answers from the address that was called, by whichever link leads back.
            uplink.source.take_if(|_| socket.bind.ip().is_unspecified());
            uplink.fault.take_if(|fault| *fault == HostFault::NoRoutingRule);
        }
        uplink.fault = uplink.fault.or(known.and_then(|it| it.fault));
        (uplink, socket.shared_interface)
    }));
    let uplink = |(index, (own, is_meant)): (usize, &(hawser_io::Uplink, bool))| {
        let mut others = found.iter().enumerate().filter(|&(other, _)| other != index);
        let is_shared = own.interface.is_some()
            && !own.is_loopback
            && others.any(|(_, (it, also))| it.interface == own.interface && !(*is_meant && *also));
        let port = running.map_or(0, |it| it.uplinks[index].port);
        Uplink {
            interface: own.interface.clone(),
            source: own.source,
            port,
            fault: own.fault,
            is_shared,
        }
    };
    found.iter().enumerate().map(uplink).collect()
}
