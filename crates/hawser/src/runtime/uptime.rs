//! For how long a stream could carry messages. What a dead peer does not send gets no number, so only the time shows it.

use hawser_proto::{ConnectionEvent, Time};

use crate::stats::Uptime;

/// Measures a stream's [`Uptime`] from its events.
#[derive(Clone, Copy)]
pub(super) struct UptimeMeter {
    /// The times up to `since`.
    total: Uptime,
    /// `None` until the first epoch.
    is_up: Option<bool>,
    since: Time,
}

impl UptimeMeter {
    pub fn new(opened: Time) -> Self {
        Self { total: Uptime::default(), is_up: None, since: opened }
    }

    pub fn after(self, now: Time, event: ConnectionEvent) -> Self {
        let is_up = match event {
            ConnectionEvent::NewEpoch(_) | ConnectionEvent::LinkUp => true,
            ConnectionEvent::EpochEnded { .. } | ConnectionEvent::LinkDown => false,
            _ => return self,
        };
        Self { total: self.read(now), is_up: Some(is_up), since: now }
    }

    pub fn read(self, now: Time) -> Uptime {
        let mut total = self.total;
        let part = match self.is_up {
            None => &mut total.starting,
            Some(true) => &mut total.up,
            Some(false) => &mut total.down,
        };
        *part = *part + (now - self.since);
        total
    }
}
