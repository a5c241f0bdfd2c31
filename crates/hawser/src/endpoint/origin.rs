//! The file that an endpoint was opened from.

use std::collections::HashSet;
use std::sync::Arc;
use std::thread;

use super::Endpoint;
use crate::config::{ConfigError, EndpointSource, PeerSettings};

#[derive(Default)]
pub(super) struct Origin {
    pub file: Option<EndpointSource>,
    pub warnings: Vec<ConfigError>,
}

impl Endpoint {
    /// Waits on another thread for the names that were left out as the file gave these `peers`. It then reroutes those
    /// that nothing else has changed.
    pub(super) fn follow_slow_names(&self, origin: &Origin, peers: Vec<PeerSettings>) {
        let has_outage = origin.warnings.iter().any(ConfigError::is_outage);
        let Some(source) = origin.file.as_ref().filter(|_| has_outage) else { return };
        let (look_up, origin, control) =
            (source.look_up(), Arc::downgrade(&self.origin), self.control());
        let follow = move || {
            let (answers, origin) = (look_up(), origin.upgrade()?);
            let mut origin = origin.lock();
            let mut settings = origin.file.as_mut()?.resolve_with(answers).ok()?;
            let mut running = control.running();
            let unchanged = peers
                .into_iter()
                .filter(|it| running.remove(&it.name).is_some_and(|now| now.config == it.config));
            let unchanged = HashSet::<_>::from_iter(unchanged.map(|it| it.name));
            settings.peers.retain(|it| unchanged.contains(&it.name));
            control.reroute_all(&settings.peers).ok()?;
            (!settings.peers.is_empty()).then(|| origin.warnings = settings.warnings)
        };
        // Without the thread, the warning stays true.
        thread::Builder::new().name("hawser-names".into()).spawn(follow).ok();
    }
}
