//! Adds consoles to a running connection's list, or removes some, without ending its epochs.

use hawser_proto::Role;

use super::control::EndpointControl;
use super::handover::Handovers;
use super::peer::key;
use crate::Error;
use crate::config::PeerSettings;

impl EndpointControl {
    /// Gives each running peer the consoles of the peer of its name in `wanted`, unless that needs a new connection anyway.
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
    /// These settings with the consoles of `new`, if those differ, and each that stays keeps its number, key and name.
    fn relisted_like(&self, new: &Self) -> Option<Self> {
        let (old, wanted) = (&self.config, &new.config);
        if (&old.peers, old.handover, &self.consoles)
            == (&wanted.peers, wanted.handover, &new.consoles)
        {
            return None;
        }
        let has_names = old.handover.is_some() && wanted.handover.is_some();
        let is_kept = |one: &_| {
            wanted.peers.iter().all(|other: &hawser_proto::PeerKey| {
                let hawser_proto::PeerKey { console, key } = *one;
                let [before, after] = [self, new].map(|it| it.consoles.of(console));
                *other == *one && (!has_names || before == after)
                    || (other.console != console && other.key != key)
            })
        };
        let mut relisted = self.clone();
        (relisted.config.peers, relisted.config.handover) = (wanted.peers.clone(), wanted.handover);
        relisted.consoles = new.consoles.clone();
        let is_possible = old.peers.iter().all(is_kept)
            && (old.role == Role::Responder || old.peers == wanted.peers)
            && relisted.can_become(new)
            && relisted.validate().is_ok();
        is_possible.then_some(relisted)
    }
}
