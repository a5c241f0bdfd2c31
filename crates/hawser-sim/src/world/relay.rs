//! The host of a relay.

use std::net::SocketAddr;

use fastrand::Rng;
use hawser_proto::{DropReason, Outbox, Relay, RelayConfig};

use super::diagnostics::Diagnostics;
use super::host::Host;
use super::network::Route;
use super::timers::NEVER;
use crate::adversary::{Liar, kind};
use crate::scenario::ClockKeys;
use crate::time::Nanos;

/// One relay of a path's pool.
pub struct RelayHost {
    /// Its clock and its process.
    pub host: Host<Relay>,
    /// The path that it serves.
    pub path: usize,
    /// Where the ends reach it.
    pub address: SocketAddr,
    /// What the process is given when it starts.
    pub config: RelayConfig,
    liar: Option<Liar>,
}

impl RelayHost {
    pub(super) fn new(
        path: usize,
        address: SocketAddr,
        config: RelayConfig,
        rng: &mut Rng,
    ) -> Self {
        let host = Host::new(ClockKeys::default(), rng);
        Self { host, path, address, config, liar: None }
    }

    /// Gives an attacker control of the relay. This must come before its first start.
    pub fn compromise(&mut self) {
        self.liar = Some(Liar::new(&self.config.secrets[0]));
    }

    /// That attacker. Panics if there is none.
    pub fn liar(&mut self) -> &mut Liar {
        self.liar.as_mut().expect("the relay is compromised")
    }

    pub(super) fn start(&mut self) {
        let (entropy, wall) = (self.host.entropy(), self.host.clock.wall_offset());
        self.host.start(Relay::new(self.config.clone(), entropy, wall));
    }

    /// Ends the process, and adds its counters to `diagnostics`.
    pub(super) fn kill(&mut self, diagnostics: &mut Diagnostics) {
        if let Some(relay) = self.host.kill() {
            diagnostics.add_relay(self.path, &relay.stats());
            diagnostics.add_drops("relay", relay.drops());
        }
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
        let outcome = relay.handle_datagram(now, route.received(0, stamp, datagram), outbox);
        self.liar.iter_mut().for_each(|liar| liar.overhear(route.from, datagram));
        outcome
    }

    /// Lets the relay add recoded packets to `outbox`, and passes what leaves the host to `send`.
    /// Returns when it or an attacker has more to send.
    pub(super) fn poll(
        &mut self,
        now: Nanos,
        outbox: &mut Outbox,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) -> Nanos {
        let local = self.host.clock.read(now);
        let mut wakeup = None;
        if let Some(relay) = self.host.running() {
            relay.end_turn(local, outbox);
            while relay.is_behind() {
                relay.end_turn(local, outbox);
            }
            wakeup = relay.next_wakeup();
        }
        let wakeup = wakeup.map_or(NEVER, |at| self.host.clock.when(at).max(now + 1));
        for (transmit, datagram) in outbox.iter() {
            match self.liar.as_mut().filter(|_| datagram[0] >> 4 == kind::TRUNK) {
                Some(liar) => liar.intercept(now, transmit.to, datagram),
                None => send(transmit.to, datagram),
            }
        }
        outbox.clear();
        let Some(liar) = &mut self.liar else { return wakeup };
        while let Some((to, datagram)) = liar.poll(now) {
            send(to, &datagram);
        }
        liar.next_due().unwrap_or(NEVER).min(wakeup)
    }

    /// Returns whether that has given it something to send.
    pub(super) fn sweep(&mut self, now: Nanos) -> bool {
        let now = self.host.clock.read(now);
        self.host.running().is_some_and(|relay| {
            let before = relay.next_wakeup();
            relay.sweep(now);
            relay.next_wakeup() != before
        })
    }
}
