//! The end of the tunnels in front of one relay, when the lab spans machines.
//!
//! It gives the relay each datagram at the time that the link model chose for it, from an alias that
//! stands for the end. What the relay sends goes back with the kernel's timestamp.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::Result;
use hawser_io::Inbox;

use super::Carrier;
use super::port::{Aliases, Departure, Port};
use super::stats::{Meter, ProxyStats};
use crate::lab::cluster::tunnel::Tunnel;
use crate::lab::usage::Job;
use hawser_sim::time::{MILLI, Nanos};

/// The longest interval between reads of the sockets.
const READ_INTERVAL: Nanos = MILLI;
/// Once this many bytes are waiting they are sent, while they are still in the cache.
const FLUSH_BYTES: usize = 256 << 10;

/// A router's address, and its alias for an end.
type Flow = (SocketAddr, u32);

/// See the module.
pub struct RelaySide {
    relay: SocketAddr,
    port: Port,
    tunnel: Tunnel,
    /// By the number of their alias here.
    flows: Vec<Flow>,
    aliases: HashMap<Flow, u32>,
    released: Released,
}

/// Copies of the datagrams that the tunnel has released, each with its time and its alias.
#[derive(Default)]
struct Released {
    bytes: Vec<u8>,
    datagrams: Vec<(Nanos, u32, Range<usize>)>,
}

impl RelaySide {
    /// Joins `tunnel` to the relay that listens at `relay`.
    pub fn open(relay: SocketAddr, aliases: Aliases, tunnel: Tunnel) -> Result<Self> {
        let port = Port::open(aliases, Job::Relay)?;
        let (flows, aliases, released) = Default::default();
        Ok(Self { relay, port, tunnel, flows, aliases, released })
    }
}

impl Released {
    fn push(&mut self, due: Nanos, alias: u32, datagram: &[u8]) {
        self.datagrams.push((due, alias, self.bytes.len()..self.bytes.len() + datagram.len()));
        self.bytes.extend_from_slice(datagram);
    }

    fn flush(&mut self, port: &mut Port, to: SocketAddr, meter: &mut Meter) {
        let departure = |(due, alias, at)| Departure { due, alias, to, bytes: &self.bytes[at] };
        port.send(self.datagrams.drain(..).map(departure), meter);
        self.bytes.clear();
    }
}

impl Carrier for RelaySide {
    fn turn(&mut self, now: Nanos, inbox: &mut Inbox, meter: &mut Meter) -> Result<Nanos> {
        let Self { relay, port, tunnel, flows, aliases, released } = self;
        port.receive(inbox, meter, |alias, datagram| {
            if let Some(&(router, flow)) = flows.get(alias as usize) {
                tunnel.push(now, router, flow, datagram.arrived_by, datagram.bytes);
            }
        })?;
        tunnel.receive(inbox, &meter.period)?;
        let mut last = None;
        tunnel.release(hawser_io::now(), |router, item| {
            let flow = (router, item.flow);
            let alias = last.filter(|&alias| flows[alias as usize] == flow).unwrap_or_else(|| {
                *aliases.entry(flow).or_insert_with(|| {
                    flows.push(flow);
                    flows.len() as u32 - 1
                })
            });
            last = Some(alias);
            released.push(item.time, alias, item.bytes);
            if released.bytes.len() >= FLUSH_BYTES {
                released.flush(port, *relay, meter);
            }
        });
        released.flush(port, *relay, meter);
        Ok(tunnel.flush(now).min(now + READ_INTERVAL))
    }

    fn add_to(&self, stats: &mut ProxyStats) {
        stats.tunnels.merge(self.tunnel.stats());
    }
}
