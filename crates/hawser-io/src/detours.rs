//! Keeps a listener's answers out of this process's own tunnel.
//!
//! A listener learns its peer's address only when the peer calls. If the tunnel has a route to that address, the
//! answers would enter the tunnel that they carry. They leave instead by the interface whose address was called.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use crate::question::Question;
use crate::refusals::MOST_DESTINATIONS;
use crate::{HostNetwork, Options};

/// The routes are read again this often, in nanoseconds, and this soon for a new peer.
const REFRESH_EVERY: u64 = 10_000_000_000;
const LEAST_INTERVAL: u64 = 50_000_000;

/// A source address, and a destination.
type Flow = (IpAddr, SocketAddr);

/// It is empty, and costs nothing, in a process with no tunnel.
#[derive(Debug, Default)]
pub(crate) struct Detours {
    flows: HashMap<Flow, Way>,
    question: Question<Vec<(Flow, Option<u32>)>>,
    asked_at: u64,
    has_new_flow: bool,
}

#[derive(Debug, Default)]
struct Way {
    interface: Option<u32>,
    used_at: u64,
}

impl Detours {
    /// The index of the interface that a flow must leave by, if the kernel may not choose.
    pub fn interface(&mut self, now: u64, flow: Flow) -> Option<u32> {
        let way = self.flows.entry(flow).or_default();
        self.has_new_flow |= std::mem::replace(&mut way.used_at, now) == 0;
        way.interface
    }

    /// Takes the kernel's answer for a socket at this `port`, and asks again if that is due.
    pub fn refresh(&mut self, now: u64, port: u16, options: &Options) {
        for (flow, interface) in self.question.take_answer().into_iter().flatten() {
            let known = self.flows.entry(flow).and_modify(|way| way.interface = interface);
            if interface.is_some() {
                known.or_insert(Way { interface, used_at: now });
            }
        }
        let interval = if self.has_new_flow { LEAST_INTERVAL } else { REFRESH_EVERY };
        if self.question.is_open() || now < self.asked_at + interval || self.flows.is_empty() {
            return;
        }
        (self.asked_at, self.has_new_flow) = (now, false);
        self.flows.retain(|_, way| now < way.used_at + 6 * REFRESH_EVERY);
        let (flows, dscp) = (Vec::from_iter(self.flows.keys().copied()), options.dscp);
        // A flow with no detour is sent in the same way if it is forgotten, and the answer brings back each that needs one.
        if flows.len() > MOST_DESTINATIONS {
            self.flows.retain(|_, way| way.interface.is_some());
        }
        self.question.ask(move || {
            let Ok(mut network) = HostNetwork::read() else { return Vec::new() };
            let mut detour = |(from, to)| network.uplink(None, (from, port).into(), dscp, Some(to));
            flows.into_iter().map(|flow: Flow| (flow, detour(flow).detour)).collect()
        });
    }
}
