//! Refuses a list in which a console has slid to another number since a [`Line`] was written.

use hawser_proto::{PeerKey, Role};

use super::line::{Line, hash};
use crate::config::{ConfigError, PeerSettings};

pub fn check(peer: &PeerSettings, line: &Line) -> Result<(), ConfigError> {
    peer.peer_keys().try_for_each(|PeerKey { console, key }| {
        let Some(place) = line.place_of(&key.to_string()) else { return Ok(()) };
        let is_controller = line.controller() == Some(key);
        let (is_unwritten, number) = (peer.consoles.2.contains(&console), console.number());
        let (had, name) = line.console_at(place);
        match had {
            // A console's line has the crane's key. Under another name, the file is now another console's.
            _ if peer.config.role == Role::Initiator && (!is_unwritten || name != hash(peer.consoles.of(console))) => Ok(()),
            Some(console) if is_controller || is_unwritten => {
                peer.check_number(PeerKey { console, key })
            }
            // The copy of version 0.3 has no numbers. Its file may have written one, so the place is only a hint.
            None if is_controller && is_unwritten && place != usize::from(number) => {
                Err(ConfigError::new(
                    format!("peer[{}].consoles[{}].number", peer.name, peer.consoles.of(console)),
                    format!(
                        "the controller has moved from place {place} to {number} in the list, which may cut it off; \
                         write the number that it had, by default `number = {place}`"
                    ),
                ))
            }
            _ => Ok(()),
        }
    })
}
