//! Where each path last went. It goes on there while the DNS is slow to answer for its new names.

use std::collections::HashMap;
use std::net::SocketAddr;

use hawser_proto::{Role, Route};

use super::path::local;
use super::{EndpointFile, PeerSettings, System};

/// By the names of the peer and the path.
#[derive(Clone, Default)]
pub(super) struct LastRoutes(HashMap<(String, String), LastRoute>);

#[derive(Clone)]
struct LastRoute {
    /// A token is good only for this id and role.
    end: (u32, Role),
    route: Route,
    names: Vec<Vec<SocketAddr>>,
}

impl LastRoutes {
    /// Gives its last route to each path that has nowhere to go and awaits a name. `peers` are those of `file`.
    /// Returns the routes that they then have.
    pub fn fill_in(
        &self,
        file: &EndpointFile,
        system: &System,
        peers: &mut [PeerSettings],
    ) -> Self {
        let mut next = HashMap::new();
        for (entry, peer) in file.peers.iter().zip(peers) {
            let end = (entry.id, entry.role);
            let paths = peer.config.paths.iter_mut().zip(&mut peer.sockets);
            for (stated, (path, socket)) in entry.paths.iter().zip(paths) {
                let key = (entry.name.clone(), stated.name.clone());
                let pool = stated.pool.as_ref().and_then(|it| file.pools.get(it));
                let relays = pool.map(|it| &it.relays).or(stated.relays.as_ref());
                let mut names =
                    relays.into_iter().flatten().map(|it| &it.address).chain(&stated.connect);
                if first_address(&path.route).is_none()
                    && names.any(|it| system.awaits(it))
                    && let Some(last) = self.0.get(&key).filter(|it| it.end == end)
                    && let Some(address) = first_address(&last.route)
                    && stated.bind.is_none_or(|it| it.is_ipv4() == address.is_ipv4())
                {
                    (path.route, socket.names) = (last.route.clone(), last.names.clone());
                    socket.bind = local(stated.bind, Some(address));
                }
                let (route, names) = (path.route.clone(), socket.names.clone());
                next.insert(key, LastRoute { end, route, names });
            }
        }
        Self(next)
    }
}

fn first_address(route: &Route) -> Option<SocketAddr> {
    match route {
        Route::Relays { pool, .. } => pool.first().map(|it| it.address),
        Route::Connect(address) => Some(*address),
        Route::Listen => None,
    }
}
