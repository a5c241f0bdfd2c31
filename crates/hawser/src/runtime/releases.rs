//! The releases of a console's cranes that have no connection just now, as during a reload.

use hawser_proto::{Connection, ConnectionId, KeptRelease, PublicKey, Time};

use crate::config::PeerSettings;

/// It has one at most for each crane that was removed, and has not been added again.
#[derive(Default)]
pub(super) struct Releases(Vec<Release>);

struct Release {
    crane: Identity,
    /// There is none unless the crane has confirmed it.
    forget_at: Option<Time>,
}

/// What tells a crane from others. A reload may change any one part, and two cranes may share any one.
#[derive(Clone)]
pub(super) struct Identity {
    pub name: String,
    id: ConnectionId,
    keys: Vec<PublicKey>,
    /// This console's own.
    generation: u32,
}

impl Releases {
    /// Keeps the release of a connection that ends, if it has one.
    pub fn keep(&mut self, crane: &Identity, connection: &Connection, forget_at: Time) {
        if connection.kept_release().is_some() {
            let forget_at = (!connection.may_control()).then_some(forget_at);
            self.0.push(Release { crane: crane.clone(), forget_at });
        }
    }

    /// Gives a new connection its crane's release, if there is one. A higher generation is a later take.
    pub fn pass_on(&mut self, now: Time, crane: &Identity, connection: &mut Connection) {
        self.0.retain(|it| it.forget_at.is_none_or(|at| now < at));
        let releases = self.0.extract_if(.., |it| it.crane.is_same(crane));
        if releases.map(|it| it.crane.generation).max() >= Some(crane.generation) {
            connection.repeat_release(KeptRelease::default());
        }
    }
}

impl Identity {
    pub fn of(peer: &PeerSettings) -> Self {
        let keys = peer.peer_keys().map(|it| it.key).collect();
        Self {
            name: peer.name.clone(),
            id: peer.config.id,
            keys,
            generation: peer.config.generation,
        }
    }

    fn is_same(&self, other: &Self) -> bool {
        match (self.id == other.id, self.name == other.name) {
            (true, true) => true,
            (false, false) => false,
            _ => self.keys.iter().any(|it| other.keys.contains(it)),
        }
    }
}
