//! The peers that an endpoint is a console of, and who controls them.

use std::sync::Arc;

use hawser_proto::{ConnectionId, CraneControl, Role};

use super::control::EndpointControl;
use super::peer::key;
use super::pool::WorkerHandle;
use crate::Error;
use crate::config::{ConsoleNames, PeerSettings, Switched};

/// One of them.
#[derive(Clone, Debug)]
pub struct Crane {
    /// What this endpoint calls it.
    pub name: String,
    /// What both ends call the connection.
    pub id: ConnectionId,
    /// Whether it has a list of consoles.
    pub lists_consoles: bool,
    /// Whether this console is [configured](hawser_proto::Handover::standby) as its standby.
    pub standby: bool,
    /// What this console knows.
    pub state: CraneControl,
    /// False only if the crane's last word was that it is not this console's.
    pub may_be_own: bool,
    /// The name of the console that has it, if it lists them and that is known.
    pub controller: Option<String>,
}

/// What a crane's settings say.
#[derive(Clone)]
pub(super) struct Listed {
    id: ConnectionId,
    consoles: Option<ConsoleNames>,
    standby: bool,
}

impl EndpointControl {
    /// Whether this peer is heard just now, in a session that carries its streams. It may have either role.
    pub fn hears(&self, peer: &str) -> bool {
        let Some(key) = self.peers.lock().get(peer).map(key) else { return false };
        matches!(
            self.call(key, move |it| it.crane_control(key)),
            Ok(Some((CraneControl::Own(_), _)))
        )
    }

    /// Sorted by name. That includes those that a reload is restarting. It takes one turn of each worker.
    /// It fails once the endpoint has begun to stop.
    pub fn cranes(&self) -> Result<Vec<Crane>, Error> {
        let all = self.cranes_by_name()?;
        let ids: Arc<[_]> = all.values().map(|it| it.id).collect();
        let states = WorkerHandle::call_all(&self.workers, move |worker| {
            Vec::from_iter(ids.iter().map(|&id| worker.crane_control((id, Role::Initiator))))
        })?;
        let crane = |(index, (name, Listed { id, consoles, standby })): (usize, _)| {
            let known = states.iter().find_map(|it| it[index]);
            let (state, may_be_own) = known.unwrap_or((CraneControl::Unknown, true));
            let controller = match (state, &consoles) {
                (CraneControl::Own(it) | CraneControl::Taken(it), Some(names)) => {
                    Some(names.of(it))
                }
                _ => None,
            };
            Crane {
                name,
                id,
                lists_consoles: consoles.is_some(),
                standby,
                state,
                may_be_own,
                controller,
            }
        };
        Ok(all.into_iter().enumerate().map(crane).collect())
    }
}

/// A host is the initiator for its desks too, but no console of theirs.
pub(super) fn is_desk(peer: &PeerSettings) -> bool {
    peer.switched().is_some_and(|it| it != Switched::Crane)
}

pub(super) fn cranes_of<'a>(
    peers: impl Iterator<Item = &'a PeerSettings>,
) -> impl Iterator<Item = (String, Listed)> {
    peers.filter(|it| it.config.role == Role::Initiator && !is_desk(it)).map(|it| {
        let consoles = it.config.handover.map(|_| it.consoles.clone());
        let standby = it.config.handover.is_some_and(|it| it.standby);
        (it.name.clone(), Listed { id: it.config.id, consoles, standby })
    })
}
