//! What a reload does with a running peer, given its new settings.

use hawser_proto::{DEFAULT_KEEP_ALIVE, DIRECT_KEEP_ALIVE, PeerKey, Role};

use super::peer::key;
use crate::config::PeerSettings;

/// What becomes of a peer's connection. Its streams are compared one by one, if it goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It goes on as it is.
    Keep,
    /// It goes on, with other routes, consoles or keys.
    Adjust,
    /// A new one takes its place, with the same other end.
    Reconnect {
        /// Some of the keys are no longer listed, and may have been stolen.
        drops_a_key: bool,
    },
    /// The new one is with somebody else.
    Replace,
}

impl PeerSettings {
    /// What a reload from these settings to `new` does.
    #[doc(hidden)]
    pub fn verdict(&self, new: &Self) -> Verdict {
        let stays = |old: PeerKey| new.peer_keys().any(|it| it.key == old.key);
        if self.has_same_connection(new) {
            Verdict::Keep
        } else if self.can_become(new) || self.relisted_like(new).is_some() {
            Verdict::Adjust
        } else if key(self) == key(new) && self.peer_keys().any(stays) {
            let keeps_own =
                (&self.config.key, &self.second_keys) == (&new.config.key, &new.second_keys);
            Verdict::Reconnect { drops_a_key: !(keeps_own && self.peer_keys().all(stays)) }
        } else {
            Verdict::Replace
        }
    }

    /// Whether the two differ in their streams at most.
    fn has_same_connection(&self, other: &Self) -> bool {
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
            drive: _,
            token_version,
        } = self;
        (name, config, consoles, same_host, sockets)
            == (&other.name, &other.config, &other.consoles, &other.same_host, &other.sockets)
            && *token_version == other.token_version
            && (second_keys, state_directory) == (&other.second_keys, &other.state_directory)
    }

    /// Whether a running connection can be changed into `new` with no new handshake.
    fn can_become(&self, new: &Self) -> bool {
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

    /// These settings with the consoles and keys of `new`, if those differ, and each end that stays keeps its number
    /// and its name, and at most [rotates](Self::is_rotation) its keys.
    pub(super) fn relisted_like(&self, new: &Self) -> Option<Self> {
        let (old, wanted) = (&self.config, &new.config);
        if (&old.key, &old.peers, &self.second_keys, old.handover, &self.consoles)
            == (&wanted.key, &wanted.peers, &new.second_keys, wanted.handover, &new.consoles)
        {
            return None;
        }
        let has_names = old.handover.is_some() && wanted.handover.is_some();
        let is_kept = |&PeerKey { console, .. }: &PeerKey| {
            let keys =
                |of: &Self| Vec::from_iter(of.peer_keys().filter(|it| it.console == console));
            if wanted.peers.iter().any(|it| it.console == console) {
                Self::is_rotation([self, new].map(keys))
                    && (!has_names || self.consoles.of(console) == new.consoles.of(console))
            } else {
                old.role == Role::Responder
            }
        };
        let has_moved = |old: PeerKey| new.peer_keys().any(|it| it.key == old.key && it != old);
        let own_keys =
            [self, new].map(|it| [&it.config.key].into_iter().chain(&it.second_keys.own).collect());
        let mut relisted = self.clone();
        (relisted.config.peers, relisted.config.handover) = (wanted.peers.clone(), wanted.handover);
        (relisted.config.key, relisted.second_keys) = (wanted.key.clone(), new.second_keys.clone());
        relisted.consoles = new.consoles.clone();
        let is_possible = old.peers.iter().all(is_kept)
            && !self.peer_keys().any(has_moved)
            && Self::is_rotation(own_keys)
            && relisted.can_become(new)
            && relisted.validate().is_ok();
        is_possible.then_some(relisted)
    }

    /// A step of a rotation adds a key, swaps two or drops one. A key that is dropped as another is added may have been
    /// stolen. Any listed key may have made the session, so that must then end.
    #[doc(hidden)]
    pub fn is_rotation<Key: PartialEq>([old, new]: [Vec<Key>; 2]) -> bool {
        old.iter().all(|it| new.contains(it)) || new.iter().all(|it| old.contains(it))
    }
}
