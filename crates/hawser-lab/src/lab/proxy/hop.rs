//! Emulates one hop of one path of one stream, in both directions, on one socket.
//!
//! To the relays it looks like a NAT in front of the end. To the end it looks like the whole pool:
//! each relay has its own loopback address, at this socket's port. So the port identifies the
//! stream, the address identifies the relay, and the payload is never read.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use hawser_io::{Datagram, Inbox, Options, Socket};

use super::{ProxyStats, SLOT, Setup};
use crate::lab::layout::anywhere;
use hawser_sim::histogram::slot;
use hawser_sim::link::{Bottlenecks, Link, LinkId, Wire};
use hawser_sim::scenario::{Direction, Hop};
use hawser_sim::time::{MILLI, Nanos, SECOND};

const FIRST_ALIAS: u32 = Ipv4Addr::new(127, 0, 1, 1).to_bits();
/// The longest interval between reads of a socket. The smallest usual buffer does not overflow in
/// this time.
const LONGEST_UNREAD: Nanos = 8 * MILLI;

/// The address at which an end reaches this relay of a pool.
pub fn alias(relay: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ALIAS + relay as u32)
}

/// A socket and the two links behind it.
pub struct EmulatedHop<'a> {
    setup: &'a Setup,
    path: usize,
    socket: Socket,
    /// Where the end last sent from.
    end: Option<SocketAddr>,
    to_relay: Way,
    to_end: Way,
    least_delay: Nanos,
    /// The real network's delay to each relay.
    discounts: &'a [AtomicU64],
    next_read: Nanos,
    /// The period that the statistics cover.
    counted: Range<Nanos>,
}

/// One direction. Each datagram is tagged with its relay's place in the pool.
struct Way {
    link: Link<usize>,
    last_entry: Nanos,
}

/// The datagrams that leave in one call. All of a thread's hops share one.
#[derive(Default)]
pub struct Departures {
    bytes: Vec<u8>,
    /// When each was due, its relay and its place in `bytes`.
    datagrams: Vec<(Nanos, usize, Range<usize>)>,
}

impl<'a> EmulatedHop<'a> {
    /// Opens the socket at `port`; zero means any port.
    pub fn open(
        setup: &'a Setup,
        stream: usize,
        path: usize,
        port: u16,
        discounts: &'a [AtomicU64],
        bottlenecks: &mut Bottlenecks<usize>,
    ) -> Result<Self> {
        let options = Options { destinations: true, ..Options::default() };
        let socket = Socket::bind(anywhere(port), &options)
            .with_context(|| format!("the proxy cannot open port {port} for stream {stream}"))?;
        let (Setup { scenario, hop, .. }, now) = (setup, hawser_io::now());
        let [forward, back] = Direction::BOTH.map(|direction| {
            let id = LinkId { stream, path, hop: *hop, direction };
            let link = Link::new(scenario, id, now, bottlenecks);
            Way { link, last_entry: now }
        });
        let (to_relay, to_end) = if *hop == Hop::Near { (forward, back) } else { (back, forward) };
        let [there, back] = Direction::BOTH.map(|way| scenario.least_hop_delay(path, *hop, way));
        Ok(Self {
            setup,
            path,
            socket,
            end: None,
            to_relay,
            to_end,
            least_delay: there.min(back),
            discounts,
            // Spread out, so that no one round has all the reading to do.
            next_read: now + fastrand::u64(..LONGEST_UNREAD),
            counted: 0..0,
        })
    }

    /// Its port.
    pub fn port(&self) -> u16 {
        self.socket.local_addr().port()
    }

    /// Says from when until when the scenario runs.
    pub fn start(&mut self, times: Range<Nanos>) {
        self.to_relay.link.start(times.start);
        self.to_end.link.start(times.start);
        self.counted = times;
    }

    /// When it next has work.
    pub fn next_wakeup(&self) -> Nanos {
        let dues = [&self.to_relay, &self.to_end].map(|way| way.link.next_due());
        dues.into_iter().flatten().fold(self.next_read, Nanos::min)
    }

    /// Does what is due by `now`, and returns a later reading of the clock.
    pub fn work(
        &mut self,
        mut now: Nanos,
        inbox: &mut Inbox,
        departures: &mut Departures,
        proxy_stats: &mut ProxyStats,
    ) -> Result<Nanos> {
        if self.next_read <= now {
            let next_read = now + self.unread_for();
            self.socket.recv(inbox)?;
            now = inbox.read_at();
            proxy_stats.drops += inbox.dropped();
            inbox.iter().for_each(|datagram| self.admit(datagram));
            self.next_read = if inbox.is_drained() { next_read } else { now };
        }

        let second = self.counted.contains(&now).then(|| (now - self.counted.start) / SECOND);
        let pool = &self.setup.pools[self.path];
        for (relay, datagrams) in departures.take(&mut self.to_relay, now) {
            if second.is_some() && self.setup.hop == Hop::Near {
                *slot(slot(&mut proxy_stats.relayed, self.path), relay) += datagrams.len() as u64;
            }
            proxy_stats.drops +=
                self.socket.send(datagrams.map(|bytes| (pool[relay], bytes))) as u64;
        }
        now = departures.gone(now, second, proxy_stats);

        for (relay, datagrams) in departures.take(&mut self.to_end, now) {
            let Some(end) = self.end else { break };
            let datagrams = datagrams.map(|bytes| (end, bytes));
            proxy_stats.drops += self.socket.send_from(alias(relay), datagrams) as u64;
        }
        Ok(departures.gone(now, second, proxy_stats))
    }

    /// Adds what its links were offered.
    pub fn add_to(&self, wire: &mut Wire) {
        wire.add(&self.to_relay.link);
        wire.add(&self.to_end.link);
    }

    /// Puts a datagram on its link, unless it is from a stranger.
    fn admit(&mut self, datagram: Datagram<'_>) {
        let pool = &self.setup.pools[self.path];
        let aliased = match datagram.to {
            Some(std::net::IpAddr::V4(to)) => Some(to.to_bits().wrapping_sub(FIRST_ALIAS) as usize),
            _ => None,
        };
        let (way, relay) = match aliased.filter(|&relay| relay < pool.len()) {
            Some(relay) if datagram.from.ip() == self.setup.home => {
                self.end = Some(datagram.from);
                (&mut self.to_relay, relay)
            }
            _ => match pool.iter().position(|&relay| relay == datagram.from) {
                Some(relay) => (&mut self.to_end, relay),
                None => return,
            },
        };
        let discount = self.discounts[relay].load(Relaxed).min(self.least_delay);
        way.last_entry = way.last_entry.max(datagram.arrived_by - discount);
        way.link.offer(way.last_entry, relay, datagram.bytes);
    }

    /// The least time that a datagram can have to wait here, so that none is read after it is due.
    fn unread_for(&self) -> Nanos {
        let discount = self.discounts.iter().map(|discount| discount.load(Relaxed)).max();
        self.least_delay.saturating_sub(discount.unwrap_or(0)).clamp(SLOT, LONGEST_UNREAD)
    }
}

impl Departures {
    /// Takes what is due off a link, and gives it out in runs that share a relay.
    fn take<'a>(
        &'a mut self,
        way: &mut Way,
        now: Nanos,
    ) -> impl Iterator<Item = (usize, impl ExactSizeIterator<Item = &'a [u8]> + use<'a>)> + use<'a>
    {
        way.link.poll(now, |due, relay, datagram| {
            let start = self.bytes.len();
            self.bytes.extend_from_slice(datagram);
            self.datagrams.push((due, relay, start..self.bytes.len()));
        });
        let Self { bytes, datagrams } = &*self;
        let runs = datagrams.chunk_by(|a, b| a.1 == b.1);
        runs.map(move |run| {
            (run[0].1, run.iter().map(move |(.., position)| &bytes[position.clone()]))
        })
    }

    /// Notes how late they were, if this is a `second` of the scenario. Returns the time, which is
    /// `now` if there were none.
    fn gone(&mut self, now: Nanos, second: Option<u64>, proxy_stats: &mut ProxyStats) -> Nanos {
        if self.datagrams.is_empty() {
            return now;
        }
        let now = hawser_io::now();
        if let Some(second) = second {
            self.datagrams.iter().for_each(|(due, ..)| proxy_stats.left(second, now - due));
        }
        self.bytes.clear();
        self.datagrams.clear();
        now
    }
}
