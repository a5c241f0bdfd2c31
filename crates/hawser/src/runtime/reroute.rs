//! What can change in a running stream without ending its epoch: where its paths go, and from where.

use hawser_proto::Route;

use super::engine::EndpointControl;
use super::stream::key;
use crate::Error;
use crate::config::StreamSettings;

impl EndpointControl {
    /// Gives a path other relays, another token or another peer, and keeps the epoch. The path keeps
    /// its socket, so the addresses must be of the same family as before.
    pub fn reroute(&self, stream: &str, path: &str, route: Route) -> Result<(), Error> {
        let mut streams = self.streams.lock();
        let running = streams.get_mut(stream).ok_or_else(|| Error::NoStream(stream.to_owned()))?;
        let index = running.sockets.iter().position(|socket| socket.name == path);
        let index = index.ok_or_else(|| Error::NoPath(path.to_owned()))?;
        let mut new = running.clone();
        new.config.paths[index].route = route;
        self.change_paths(running, &new)
    }

    /// Gives each running stream the routes, tokens and bindings of the stream of its name in `wanted`, if
    /// they differ in nothing else, and says how many changed. Every epoch is kept.
    ///
    /// A program that links the library follows the DNS, or takes up new tokens, by calling this
    /// with what an [`EndpointSource`](crate::config::EndpointSource) gives.
    pub fn reroute_all(&self, wanted: &[StreamSettings]) -> Result<usize, Error> {
        let mut changed = 0;
        for new in wanted {
            if let Some(running) = self.streams.lock().get_mut(&new.name)
                && running != new
                && running.can_become(new)
            {
                self.change_paths(running, new)?;
                changed += 1;
            }
        }
        Ok(changed)
    }

    /// One path at a time, so that a worker is never long away from its packets.
    fn change_paths(
        &self,
        running: &mut StreamSettings,
        new: &StreamSettings,
    ) -> Result<(), Error> {
        new.validate()?;
        for (index, (socket, path)) in new.sockets.iter().zip(&new.config.paths).enumerate() {
            if (socket, path) != (&running.sockets[index], &running.config.paths[index]) {
                let copy = new.clone();
                self.worker(key(new)).call(move |worker| worker.reroute(&copy, index))??;
                running.sockets[index] = socket.clone();
                running.config.paths[index] = path.clone();
            }
        }
        Ok(())
    }
}

impl StreamSettings {
    /// Whether a running stream can be changed into `new` within its epoch.
    fn can_become(&self, new: &Self) -> bool {
        let mut rerouted = self.clone();
        for (path, new) in rerouted.config.paths.iter_mut().zip(&new.config.paths) {
            path.route = new.route.clone();
        }
        for (socket, new) in rerouted.sockets.iter_mut().zip(&new.sockets) {
            // The new socket is opened while the old is, so it cannot ask for a port of its own.
            if socket.name == new.name && new.bind.port() == 0 {
                *socket = new.clone();
            }
        }
        rerouted == *new
    }
}
