//! What can change in a running connection without ending its epochs: where its paths go, and from where.

use hawser_proto::Route;

use super::control::EndpointControl;
use super::peer::key;
use super::verdict::Verdict;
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
                && running.verdict(new) == Verdict::Adjust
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
