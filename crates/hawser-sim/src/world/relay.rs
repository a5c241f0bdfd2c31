//! The host of a relay.

use fastrand::Rng;
use hawser_proto::{DropReason, Outbox, Relay, RelayConfig};

use super::diagnostics::{Diagnostics, Drops};
use super::host::Host;
use super::network::Route;
use crate::scenario::ClockKeys;
use crate::time::Nanos;

/// One relay of a path's pool.
pub(super) struct RelayHost {
    pub(super) host: Host<Relay>,
    path: usize,
    config: RelayConfig,
    drops: Drops,
}

impl RelayHost {
    pub(super) fn new(path: usize, config: RelayConfig, rng: &mut Rng) -> Self {
        Self { host: Host::new(ClockKeys::default(), rng), path, config, drops: Drops::default() }
    }

    pub(super) fn start(&mut self) {
        let (entropy, wall) = (self.host.entropy(), self.host.clock.wall_offset());
        self.host.start(Relay::new(self.config.clone(), entropy, wall));
    }

    /// Ends the process, and adds its counters to `diagnostics`.
    pub(super) fn kill(&mut self, diagnostics: &mut Diagnostics) {
        if let Some(relay) = self.host.kill() {
            diagnostics.add_relay(self.path, &relay.stats());
        }
        diagnostics.add_drops("relay", std::mem::take(&mut self.drops));
    }

    pub(super) fn receive(
        &mut self,
        now: Nanos,
        arrived: Nanos,
        route: Route,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let [now, stamp] = [now, arrived].map(|at| self.host.clock.read(at));
        let Some(relay) = self.host.takes(arrived, route, datagram) else { return Ok(()) };
        self.drops.count(relay.handle_datagram(now, stamp, route.from, datagram, outbox))
    }

    /// Lets the relay add recoded datagrams.
    pub(super) fn poll(&mut self, now: Nanos, outbox: &mut Outbox) {
        let now = self.host.clock.read(now);
        self.host.running().into_iter().for_each(|relay| relay.poll_recoded(now, outbox));
    }

    pub(super) fn sweep(&mut self, now: Nanos) {
        let now = self.host.clock.read(now);
        self.host.running().into_iter().for_each(|relay| relay.sweep(now));
    }
}
