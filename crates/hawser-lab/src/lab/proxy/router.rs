//! One thread's hops, between a port that faces the ends and the way to the relays.
//!
//! An alias names a hop and one address on it. Towards the ends that is a relay's place in the pool.
//! Towards the relays it is the mapping of one of the end's sockets.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use hawser_io::Inbox;

use super::hop::{EmulatedHop, MOST_ADDRESSES, Route};
use super::port::{Aliases, Port};
use super::stats::{Meter, ProxyStats};
use super::{Carrier, Hops, SLOT, Setup};
use crate::lab::cluster::tunnel::Tunnel;
use crate::lab::usage::Job;
use hawser_sim::histogram::slot;
use hawser_sim::scenario::Hop;
use hawser_sim::time::{MILLI, Nanos};

/// The longest interval between reads of the sockets.
const LONGEST_UNREAD: Nanos = 2 * MILLI;

/// See the module.
pub struct Router<'a> {
    setup: &'a Hops,
    home: Ipv4Addr,
    inside: Port,
    outside: Outside,
    hops: Vec<EmulatedHop>,
    /// When each of them next has work.
    wakeups: Vec<Nanos>,
    /// Each relay's place in its pool.
    relays: HashMap<SocketAddr, u16>,
    /// Short enough that no datagram is read after it is due.
    read_interval: Nanos,
}

/// How datagrams reach the relays.
enum Outside {
    /// The relays are on this machine.
    Port(Port),
    /// Each relay is behind a [`RelaySide`](super::relay_side::RelaySide).
    Tunnel(Tunnel),
}

/// The number of the alias for one address on a router's hop.
pub fn alias(hop: usize, address: u16) -> u32 {
    (hop * MOST_ADDRESSES) as u32 + u32::from(address)
}

fn split(alias: u32) -> (usize, u16) {
    (alias as usize / MOST_ADDRESSES, (alias as usize % MOST_ADDRESSES) as u16)
}

impl<'a> Router<'a> {
    /// Opens the sockets of the proxy's router with this `index`.
    pub fn open(
        common: &Setup,
        setup: &'a Hops,
        index: usize,
        hops: Vec<EmulatedHop>,
    ) -> Result<Self> {
        let most = Aliases::COUNT as usize / MOST_ADDRESSES;
        ensure!(hops.len() <= most, "a proxy's thread holds {most} hops; use more cores");
        let outside = match &common.tunnels {
            Some(tunnels) => Outside::Tunnel(tunnels.open(index)?),
            None => Outside::Port(Port::open(common.aliases, Job::Relay)?),
        };
        let ways = hops.iter().flat_map(|hop| [&hop.to_relay, &hop.to_end]);
        let least_delay = ways.map(|way| way.least_delay).min().unwrap_or(0);
        let pools = setup.pools.iter();
        Ok(Self {
            setup,
            home: common.home,
            inside: Port::open(common.aliases, Job::beside(setup.hop))?,
            outside,
            wakeups: vec![0; hops.len()],
            hops,
            relays: pools.flat_map(|pool| pool.iter().copied().zip(0..)).collect(),
            read_interval: (least_delay / 4).clamp(SLOT, LONGEST_UNREAD),
        })
    }

    /// The port at which the ends reach it.
    pub fn port(&self) -> u16 {
        self.inside.number()
    }

    /// Puts what has come on its links, unless it is from a stranger.
    fn receive(&mut self, now: Nanos, inbox: &mut Inbox, meter: &mut Meter) -> Result<()> {
        let Self { setup, home, hops, wakeups, relays, .. } = self;
        self.inside.receive(inbox, meter, |alias, datagram| {
            let (index, relay) = split(alias);
            let Some(hop) = hops.get_mut(index) else { return };
            if datagram.from.ip() == *home && usize::from(relay) < setup.pools[hop.path].len() {
                hop.offer_from_end(datagram.arrived_by, datagram.from, relay, datagram.bytes);
                wakeups[index] = 0;
            }
        })?;

        let mut last = None;
        let mut from_relay = |at, from, alias, datagram: &[u8]| {
            let known = last.filter(|&(address, _)| address == from);
            last = known.or_else(|| Some((from, *relays.get(&from)?)));
            let (index, mapping) = split(alias);
            let (Some(hop), Some((_, relay))) = (hops.get_mut(index), last) else { return };
            hop.offer_from_relay(at, Route { relay, mapping }, datagram);
            wakeups[index] = 0;
        };
        match &mut self.outside {
            Outside::Port(port) => port.receive(inbox, meter, |alias, datagram| {
                from_relay(datagram.arrived_by, datagram.from, alias, datagram.bytes);
            }),
            Outside::Tunnel(tunnel) => {
                tunnel.receive(inbox, &meter.period)?;
                tunnel.release(now, |from, it| from_relay(it.time, from, it.flow, it.bytes));
                Ok(())
            }
        }
    }

    /// Sends what is due on one hop, and returns when it next has work.
    fn serve(&mut self, index: usize, now: Nanos, meter: &mut Meter) -> Nanos {
        let Self { setup, inside, outside, .. } = self;
        let EmulatedHop { path, to_relay, to_end, nat, .. } = &mut self.hops[index];
        // A tunnel takes a datagram as soon as its time is known, and the other side holds it.
        let ahead = if matches!(outside, Outside::Tunnel(_)) { to_relay.least_delay } else { 0 };
        let counted = setup.hop == Hop::Near && meter.period.contains(&now);
        to_relay.link.poll(now + ahead, |due, Route { relay, mapping }, datagram| {
            if counted {
                *slot(slot(&mut meter.stats.relayed, *path), relay.into()) += 1;
            }
            let (to, alias) = (setup.pools[*path][usize::from(relay)], alias(index, mapping));
            match outside {
                Outside::Port(port) => port.push(due, alias, to, datagram),
                Outside::Tunnel(tunnel) => {
                    tunnel.introduce(to, to_relay.least_delay, to_end.least_delay);
                    tunnel.push(now, to, alias, due, datagram);
                }
            }
        });
        to_end.link.poll(now, |due, Route { relay, mapping }, datagram| {
            if let Some(end) = nat.address(mapping) {
                inside.push(due, alias(index, relay), end, datagram);
            }
        });
        inside.flush_if_full(meter);
        if let Outside::Port(port) = outside {
            port.flush_if_full(meter);
        }
        let outwards = to_relay.link.next_due().map(|due| due.saturating_sub(ahead));
        outwards.into_iter().chain(to_end.link.next_due()).min().unwrap_or(Nanos::MAX)
    }
}

impl Carrier for Router<'_> {
    fn start(&mut self, origin: Nanos) {
        for hop in &mut self.hops {
            hop.to_relay.link.start(origin);
            hop.to_end.link.start(origin);
        }
        self.wakeups.fill(0);
    }

    fn turn(&mut self, now: Nanos, inbox: &mut Inbox, meter: &mut Meter) -> Result<Nanos> {
        self.receive(now, inbox, meter)?;
        let (now, mut next) = (hawser_io::now(), now + self.read_interval);
        for index in 0..self.hops.len() {
            if self.wakeups[index] <= now {
                self.wakeups[index] = self.serve(index, now, meter);
            }
            next = next.min(self.wakeups[index]);
        }
        self.inside.flush(meter);
        match &mut self.outside {
            Outside::Port(port) => port.flush(meter),
            Outside::Tunnel(tunnel) => next = next.min(tunnel.flush(now)),
        }
        Ok(next)
    }

    fn add_to(&self, stats: &mut ProxyStats) {
        self.hops.iter().for_each(|hop| hop.add_to(stats));
        if let Outside::Tunnel(tunnel) = &self.outside {
            stats.tunnels.merge(tunnel.stats());
        }
    }
}
