//! Relays whose own host or link delays and drops what they send.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;

use fastrand::Rng;

use super::network::Route;
use super::timers::NEVER;
use crate::time::Nanos;

/// Towards each address, a sick relay loses so many datagrams in a row.
const BURST: u32 = 20;

/// What is wrong with one relay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sickness {
    /// It is added in each direction.
    pub delay: Nanos,
    /// The share of its datagrams that are lost, below 1.
    pub loss: f64,
}

#[derive(Default)]
pub(super) struct SickRelays {
    relays: HashMap<usize, (Sickness, Rng)>,
    /// What is left of each burst.
    bursts: HashMap<(usize, SocketAddr), u32>,
    /// By when they leave, and then in the order that they came.
    held: BTreeMap<(Nanos, u64), (Route, Vec<u8>)>,
    count: u64,
}

impl SickRelays {
    pub fn set(&mut self, relay: usize, sickness: Sickness, seed: u64) {
        self.relays.insert(relay, (sickness, Rng::with_seed(seed)));
    }

    /// Returns false if the relay has never been sick, and the datagram is left to the caller.
    pub fn take(&mut self, now: Nanos, relay: usize, route: Route, datagram: &[u8]) -> bool {
        let Some((Sickness { delay, loss }, rng)) = self.relays.get_mut(&relay) else {
            return false;
        };
        let burst = self.bursts.entry((relay, route.to)).or_default();
        if *burst == 0 && rng.f64() < *loss / f64::from(BURST) / (1.0 - *loss) {
            *burst = BURST;
        }
        if *burst > 0 {
            *burst -= 1;
        } else {
            self.count += 1;
            self.held.insert((now + *delay, self.count), (route, datagram.into()));
        }
        true
    }

    pub fn next_due(&self) -> Nanos {
        self.held.first_key_value().map_or(NEVER, |(key, _)| key.0)
    }

    pub fn pop(&mut self) -> Option<(Route, Vec<u8>)> {
        self.held.pop_first().map(|it| it.1)
    }
}
