//! Adds consoles to a running connection's list, removes some, or rotates keys, without ending its epochs.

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
