//! What can change in a running connection without ending its epochs: where its paths go, and from where.

use hawser_proto::{DEFAULT_KEEP_ALIVE, DIRECT_KEEP_ALIVE, Route};

use super::control::EndpointControl;
use super::peer::key;
use crate::Error;
use crate::config::PeerSettings;

impl EndpointControl {
    /// Gives a path other relays, another token or another address, and keeps every epoch. The path keeps
    /// its socket, so the addresses must be of the same family as before.
    pub fn reroute(&self, peer: &str, path: &str, route: Route) -> Result<(), Error> {
        let mut peers = self.peers.lock();
        let running = peers.get_mut(peer).ok_or_else(|| Error::NoPeer(peer.to_owned()))?;
        let index = running.sockets.iter().position(|socket| socket.name == path);
        let index = index.ok_or_else(|| Error::NoPath(path.to_owned()))?;
        let mut new = running.clone();
        new.config.paths[index].route = route;
        self.change_paths(running, &new)
    }

    /// Gives each running peer the routes, tokens and bindings of the peer of its name in `wanted`, if
    /// their connections differ in nothing else. Returns how many changed. Every epoch is kept.
    ///
    /// A program that links the library follows the DNS, or takes up new tokens, by calling this
    /// with what an [`EndpointSource`](crate::config::EndpointSource) gives.
    pub fn reroute_all(&self, wanted: &[PeerSettings]) -> Result<usize, Error> {
        let mut changed = 0;
        for new in wanted {
            if let Some(running) = self.peers.lock().get_mut(&new.name)
                && !running.has_same_connection(new)
                && running.can_become(new)
            {
                self.change_paths(running, new)?;
                changed += 1;
            }
        }
        Ok(changed)
    }

    /// One path at a time, so that a worker is never long away from its packets.
    fn change_paths(&self, running: &mut PeerSettings, new: &PeerSettings) -> Result<(), Error> {
        new.validate()?;
        if running.config.importance != new.config.importance {
            let (key, importance) = (key(new), new.config.importance);
            self.call(key, move |worker| worker.set_importance(key, importance))?;
            running.config.importance = importance;
        }
        for (index, (socket, path)) in new.sockets.iter().zip(&new.config.paths).enumerate() {
            if (socket, path) != (&running.sockets[index], &running.config.paths[index]) {
                let copy = new.clone();
                self.call(key(new), move |worker| worker.reroute(&copy, index))??;
                running.sockets[index] = socket.clone();
                running.config.paths[index] = path.clone();
                running.config.keep_alive = new.config.keep_alive;
            }
        }
        Ok(())
    }
}

impl PeerSettings {
    /// Whether the two differ in their streams at most.
    pub(super) fn has_same_connection(&self, other: &Self) -> bool {
        let Self {
            name,
            config,
            second_keys,
            consoles,
            state_directory,
            same_host,
            sockets,
            file: _,
            streams: _,
        } = self;
        (name, config, consoles, same_host, sockets)
            == (&other.name, &other.config, &other.consoles, &other.same_host, &other.sockets)
            && (second_keys, state_directory) == (&other.second_keys, &other.state_directory)
    }

    /// Whether a running connection can be changed into `new` with no new handshake.
    pub(super) fn can_become(&self, new: &Self) -> bool {
        let mut rerouted = self.clone();
        rerouted.config.importance = new.config.importance;
        for (path, new) in rerouted.config.paths.iter_mut().zip(&new.config.paths) {
            path.route = new.route.clone();
        }
        // A new route ends no epoch, so neither does the default keep-alive that comes with it.
        let is_default =
            |it: &Self| [DEFAULT_KEEP_ALIVE, DIRECT_KEEP_ALIVE].contains(&it.config.keep_alive);
        if rerouted.config.paths != self.config.paths && is_default(self) && is_default(new) {
            rerouted.config.keep_alive = new.config.keep_alive;
        }
        for (socket, new) in rerouted.sockets.iter_mut().zip(&new.sockets) {
            // The new socket is opened while the old is, so it cannot ask for a port of its own.
            if socket.name == new.name && new.bind.port() == 0 {
                *socket = new.clone();
            }
            (socket.shared_interface, socket.has_token_rate) =
                (new.shared_interface, new.has_token_rate);
        }
        // A new token ends no epoch, so neither does the rate that comes with it.
        for (index, path) in rerouted.config.paths.iter_mut().enumerate() {
            let has_token_rate =
                |it: &Self| it.sockets.get(index).is_some_and(|it| it.has_token_rate);
            if has_token_rate(self) && has_token_rate(new) {
                path.rate = new.config.paths[index].rate;
            }
        }
        rerouted.has_same_connection(new)
    }
}
