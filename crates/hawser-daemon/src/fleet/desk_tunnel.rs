//! What each machine's file has of an inventory's `[desk_tunnel]`.

use hawser::config::{ConfigError, DeskTunnelEntry, ForwardEntry};

use super::inventory::Inventory;
use super::machines::Machine;

impl Inventory {
    pub(super) fn forwards(&self) -> impl Iterator<Item = &ForwardEntry> {
        self.desk_tunnel.iter().flat_map(|it| &it.forward)
    }

    /// Only a crane has forwards, and only a desk has `keep_udp`. So a change of either leaves the other machines alone.
    pub(super) fn desk_tunnel_of(&self, machine: Machine<'_>) -> Option<DeskTunnelEntry> {
        let whole = self.desk_tunnel.clone()?;
        let bare = DeskTunnelEntry { forward: Vec::new(), keep_udp: Vec::new(), ..whole };
        match machine {
            Machine::Crane(crane) => {
                let own = self.forwards().filter(|it| self.model_of(crane).has(&it.name));
                let numbered = own.map(|it| ForwardEntry {
                    to: it.to.as_ref().map(|to| to.replace("{n}", &crane.to_string())),
                    ..it.clone()
                });
                Some(DeskTunnelEntry { forward: numbered.collect(), ..bare })
            }
            Machine::Desk(desk) => {
                desk.may_control().then_some(DeskTunnelEntry { keep_udp: whole.keep_udp, ..bare })
            }
            Machine::Centre(_) | Machine::Relay(_) => Some(bare),
        }
    }

    pub(super) fn check_desk_tunnel(&self) -> Result<(), ConfigError> {
        let (key, message) = match &self.desk_tunnel {
            Some(_) if self.desks().all(|it| !it.may_control()) => (
                "desk_tunnel",
                "no desk may control a crane; add [[desks]] that may, or remove this",
            ),
            Some(it) if it.forward.is_empty() => (
                "desk_tunnel.forward",
                "there is none; add one, such as { name = \"plc\", port = 502, to = \"192.168.1.10\" }",
            ),
            _ => return Ok(()),
        };
        Err(ConfigError::new(key, message))
    }
}
