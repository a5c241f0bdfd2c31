//! Adds consoles to a running connection's list, removes some, or rotates keys, without ending its epochs.

use hawser_proto::{PeerKey, Role};

use super::control::EndpointControl;
use super::handover::Handovers;
use super::peer::key;
use crate::Error;
use crate::config::PeerSettings;

impl EndpointControl {
    /// Gives each running peer the consoles and keys of the peer of its name in `wanted`, unless that needs a new connection anyway.
    /// Returns how many changed.
    pub(super) fn relist_all(&self, wanted: &[PeerSettings]) -> Result<usize, Error> {
        let mut changed = 0;
        for new in wanted {
            let running = self.peers.lock().get(&new.name).and_then(|it| it.relisted_like(new));
            let Some(mut relisted) = running else { continue };
            relisted.validate()?;
            let handovers = Handovers::open(&relisted, &self.reload.memories)?;
            if let Some(running) = self.peers.lock().get_mut(&new.name) {
                relisted.streams.clone_from(&running.streams);
                // The log may have to name a new console at once.
                relisted.consoles.succeed(&running.consoles);
                let key = key(&relisted);
                *running = self.call(key, move |worker| {
                    worker.relist(&relisted, handovers).map(|()| relisted)
                })??;
                changed += 1;
            }
        }
        Ok(changed)
    }
}

impl PeerSettings {
    /// Whether a reload from these settings to `new` keeps the connection.
    #[doc(hidden)]
    pub fn goes_on_as(&self, new: &Self) -> bool {
        self.name == new.name && (self.can_become(new) || self.relisted_like(new).is_some())
    }

    /// These settings with the consoles and keys of `new`, if those differ, and each end that stays keeps its number
    /// and its name, and at most [rotates](Self::is_rotation) its keys.
    fn relisted_like(&self, new: &Self) -> Option<Self> {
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
