//! One thread's hops, between a port that faces the ends and the way to the relays.
//!
//! An alias names a hop and one address on it. Towards the ends that is a relay's place in the pool.
//! Towards the relays it is the mapping of one of the end's sockets.

use std::collections::HashMap;
use std::mem::take;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use hawser_io::Inbox;

use super::hop::{EmulatedHop, Route};
use super::port::{Aliases, Departure, Port};
use super::stats::{Meter, ProxyStats};
use super::{Carrier, Hops, SLOT, Setup};
use crate::lab::cluster::tunnel::Tunnel;
use crate::lab::plan::MOST_ADDRESSES;
use crate::lab::usage::Job;
use hawser_sim::histogram::slot;
use hawser_sim::scenario::Hop;
use hawser_sim::time::{MILLI, Nanos};

/// The longest interval between reads of the sockets.
const LONGEST_UNREAD: Nanos = 2 * MILLI;
/// The most hops that the aliases can name.
pub const MOST_HOPS: usize = Aliases::COUNT as usize / MOST_ADDRESSES;

/// See the module.
pub struct Router<'a> {
    setup: &'a Hops,
    home: Ipv4Addr,
    inside: Port,
    outside: Outside,
    hops: Vec<EmulatedHop>,
    /// When each of them next has work towards the relays, and towards its end.
    outward_wakeups: Vec<Nanos>,
    inward_wakeups: Vec<Nanos>,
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
        assert!(hops.len() <= MOST_HOPS);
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
            outward_wakeups: vec![0; hops.len()],
            inward_wakeups: vec![0; hops.len()],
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
        let Self { setup, home, hops, outward_wakeups, inward_wakeups, relays, .. } = self;
        self.inside.receive(inbox, meter, |alias, datagram| {
            let (index, relay) = split(alias);
            let Some(hop) = hops.get_mut(index) else { return };
            if datagram.from.ip() == *home && usize::from(relay) < setup.pools[hop.path].len() {
                hop.offer_from_end(datagram.arrived_by, datagram.from, relay, datagram.bytes);
                outward_wakeups[index] = 0;
            }
        })?;

        let mut last = None;
        let mut from_relay = |at, from, alias, datagram: &[u8]| {
            let known = last.filter(|&(address, _)| address == from);
            last = known.or_else(|| Some((from, *relays.get(&from)?)));
            let (index, mapping) = split(alias);
            let (Some(hop), Some((_, relay))) = (hops.get_mut(index), last) else { return };
            hop.offer_from_relay(at, Route { relay, mapping }, datagram);
            inward_wakeups[index] = 0;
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

    /// Sends what is due towards the relays, and returns when there is more.
    fn send_outwards(&mut self, now: Nanos, meter: &mut Meter) -> Nanos {
        let Self { setup, outside, hops, outward_wakeups: wakeups, .. } = self;
        let (is_counted, mut relayed) =
            (setup.hop == Hop::Near && meter.period.contains(&now), take(&mut meter.stats.relayed));
        let mut route = |index, path, Route { relay, mapping }| {
            if is_counted {
                *slot(slot(&mut relayed, path), relay.into()) += 1;
            }
            (setup.pools[path][usize::from(relay)], alias(index, mapping))
        };
        // A tunnel takes a datagram as soon as its time is known, and the other side holds it.
        let has_tunnel = matches!(outside, Outside::Tunnel(_));
        let ahead = |hop: &EmulatedHop| if has_tunnel { hop.to_relay.least_delay } else { 0 };
        match outside {
            Outside::Port(port) => {
                let polled = due(hops, wakeups, now).flat_map(|(index, hop)| {
                    let path = hop.path;
                    hop.to_relay.link.poll_together(now).map(move |it| (index, path, it))
                });
                let departures = polled.map(|(index, path, (due, tag, bytes))| {
                    let (to, alias) = route(index, path, tag);
                    Departure { due, alias, to, bytes }
                });
                port.send(departures, meter);
            }
            Outside::Tunnel(tunnel) => {
                for (index, hop) in due(hops, wakeups, now) {
                    let delays = (hop.to_relay.least_delay, hop.to_end.least_delay);
                    hop.to_relay.link.poll(now + ahead(hop), |due, tag, datagram| {
                        let (to, alias) = route(index, hop.path, tag);
                        tunnel.introduce(to, delays.0, delays.1);
                        tunnel.push(now, to, alias, due, datagram);
                    });
                }
            }
        }
        meter.stats.relayed = relayed;
        reschedule(hops, wakeups, now, |hop| {
            hop.to_relay.link.free_buffers();
            Some(hop.to_relay.link.next_due()?.saturating_sub(ahead(hop)))
        })
    }

    /// The same towards the ends.
    fn send_inwards(&mut self, now: Nanos, meter: &mut Meter) -> Nanos {
        let Self { inside, hops, inward_wakeups: wakeups, .. } = self;
        let departures =
            due(hops, wakeups, now).flat_map(|(index, EmulatedHop { to_end, nat, .. })| {
                let nat = &*nat;
                to_end.link.poll_together(now).filter_map(move |(due, route, bytes)| {
                    let to = nat.address(route.mapping)?;
                    Some(Departure { due, alias: alias(index, route.relay), to, bytes })
                })
            });
        inside.send(departures, meter);
        reschedule(hops, wakeups, now, |hop| {
            hop.to_end.link.free_buffers();
            hop.to_end.link.next_due()
        })
    }
}

/// The hops whose wake-ups have come, with their indices.
fn due<'a>(
    hops: &'a mut [EmulatedHop],
    wakeups: &[Nanos],
    now: Nanos,
) -> impl Iterator<Item = (usize, &'a mut EmulatedHop)> {
    hops.iter_mut().enumerate().zip(wakeups).filter(move |it| *it.1 <= now).map(|(hop, _)| hop)
}

/// Gives those hops their `next` wake-ups, and returns the first of all.
fn reschedule(
    hops: &mut [EmulatedHop],
    wakeups: &mut [Nanos],
    now: Nanos,
    mut next: impl FnMut(&mut EmulatedHop) -> Option<Nanos>,
) -> Nanos {
    for (hop, wakeup) in hops.iter_mut().zip(&mut *wakeups).filter(|it| *it.1 <= now) {
        *wakeup = next(hop).unwrap_or(Nanos::MAX);
    }
    wakeups.iter().copied().min().unwrap_or(Nanos::MAX)
}

impl Carrier for Router<'_> {
    fn start(&mut self, origin: Nanos) {
        for hop in &mut self.hops {
            hop.to_relay.link.start(origin);
            hop.to_end.link.start(origin);
        }
        self.outward_wakeups.fill(0);
        self.inward_wakeups.fill(0);
    }

    fn turn(&mut self, now: Nanos, inbox: &mut Inbox, meter: &mut Meter) -> Result<Nanos> {
        self.receive(now, inbox, meter)?;
        let (now, next) = (hawser_io::now(), now + self.read_interval);
        let mut next = next.min(self.send_outwards(now, meter)).min(self.send_inwards(now, meter));
        if let Outside::Tunnel(tunnel) = &mut self.outside {
            next = next.min(tunnel.flush(now));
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
