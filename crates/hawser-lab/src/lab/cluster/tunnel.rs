//! Carries emulated datagrams between machines in large [bundles](super::bundle).
//!
//! A test network's cost is mostly for each datagram, so a tunnel waits a little to fill a bundle.
//! That wait, and the real network's delay, happen *inside* the emulated delay: each datagram
//! carries a time, and the receiving side holds it until then. It is late only if the real journey
//! took longer than the emulated hop, and never early.

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use hawser_io::{Datagram, Inbox, Options, Socket, now};
use serde::{Deserialize, Serialize};

use super::bundle::{Header, Item};
use super::probe::DRIFT;
use crate::lab::sockets::{BUFFER, MOST_READS, anywhere};
use crate::lab::stalls::Stalls;
use hawser_sim::histogram::Histogram;
use hawser_sim::time::{MILLI, Nanos};

/// A bundle waits for at most this part of the hop's delay, which leaves the rest to the network.
const WAIT_DIVISOR: u64 = 3;
/// And never for longer than this.
const LONGEST_WAIT: Nanos = 4 * MILLI;
/// The IPv4 and UDP headers.
const HEADERS: usize = 28;

/// What the tunnels of one process have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tunnels {
    /// The common start time, which tells this run's bundles from any other's.
    pub run: u64,
    /// This host's number.
    pub host: usize,
    /// The first tunnel's port. The others follow.
    pub first_port: u16,
    /// The size of a full bundle. By default it is what the route's MTU allows.
    pub bundle_bytes: Option<usize>,
    /// The threshold for the links' stalls, if they are recorded.
    pub stall: Option<Nanos>,
}

/// One socket, and the bundles to and from each of its peers.
pub struct Tunnel {
    socket: Socket,
    common: Tunnels,
    peers: BTreeMap<SocketAddr, Peer>,
    spare: Vec<Vec<u8>>,
    /// When the socket was last found to have overflowed.
    overflowed: Nanos,
    stats: TunnelStats,
}

#[derive(Default)]
struct Peer {
    /// The bundle that is being filled, with room for its header; or nothing.
    bundle: Vec<u8>,
    full: usize,
    send_by: Nanos,
    /// The least emulated delay of what goes to it.
    delay: Nanos,
    /// How long after its time a datagram from it is held. That is the least emulated delay, for a
    /// datagram that has yet to enter its link.
    hold: Nanos,
    sent: u32,
    expected: u32,
    /// When it had sent the bundle before the expected one, on its own clock.
    last_sent: Option<Nanos>,
    offset: Option<Offset>,
    /// The items of its bundles. Their times are in order to within one turn of the sending
    /// thread, so each waits for those before it.
    held: VecDeque<Vec<u8>>,
    /// How many bytes of the first have been released.
    released: usize,
}

/// The most that this host's clock can be ahead of a peer's. A bundle cannot arrive before it is
/// sent, so each gives such a bound, and the quickest gives the best. It errs by the real network's
/// least delay, which therefore stays in the emulated one.
#[derive(Clone, Copy)]
struct Offset {
    ahead: i64,
    measured: Nanos,
}

/// The bundles that some tunnels received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TunnelStats {
    /// How many came.
    pub bundles: u64,
    /// Their bytes.
    pub bytes: u64,
    /// How many were lost, or overtaken by a later one.
    pub lost: u64,
    /// How much longer each took than the quickest between its two sockets.
    pub delays: Histogram<4>,
    /// The stalls of the link from each host that was heard, by its number.
    pub from: BTreeMap<usize, Stalls>,
}

impl Tunnels {
    /// Opens the process's tunnel with this `index`.
    pub fn open(&self, index: usize) -> Result<Tunnel> {
        let address = anywhere(self.first_port + index as u16);
        let socket = Socket::bind(address, &Options { buffer: BUFFER, ..Options::default() })
            .with_context(|| format!("cannot open {address} for a tunnel"))?;
        let (peers, spare, overflowed, stats) = Default::default();
        Ok(Tunnel { socket, common: *self, peers, spare, overflowed, stats })
    }

    fn new_peer(&self, address: SocketAddr) -> Peer {
        let fitting = || route_mtu(address).map(|mtu| mtu.min(u16::MAX.into()) - HEADERS);
        Peer { full: self.bundle_bytes.or_else(fitting).unwrap_or(0), ..Peer::default() }
    }
}

impl Tunnel {
    /// Makes a relay's tunnel known, with the hop's least delay towards the relay and back. The
    /// relay's side needs no such call: it learns of a router from its bundles.
    pub fn introduce(&mut self, peer: SocketAddr, there: Nanos, back: Nanos) {
        let new = || Peer { delay: there, hold: back, ..self.common.new_peer(peer) };
        self.peers.entry(peer).or_insert_with(new);
    }

    /// Adds a datagram to the bundle for `to`, which must be known.
    pub fn push(&mut self, now: Nanos, to: SocketAddr, flow: u32, time: Nanos, bytes: &[u8]) {
        let peer = self.peers.get_mut(&to).expect("it was introduced, or has sent a bundle");
        if peer.bundle.len() + Item::OVERHEAD + bytes.len() > peer.full {
            peer.send(&self.socket, &self.common, to);
        }
        if peer.bundle.is_empty() {
            peer.bundle.resize(Header::LEN, 0);
            peer.send_by = now + (peer.delay / WAIT_DIVISOR).min(LONGEST_WAIT);
        }
        Item { time, flow, bytes }.write(&mut peer.bundle);
    }

    /// How many datagrams of `len` bytes go into one bundle for `to`.
    pub fn capacity(&self, to: SocketAddr, len: usize) -> usize {
        (self.peers[&to].full.saturating_sub(Header::LEN) / (Item::OVERHEAD + len)).max(1)
    }

    /// Sends the bundles that have waited long enough. Returns when the tunnel next has one to
    /// send, or a datagram to release.
    pub fn flush(&mut self, now: Nanos) -> Nanos {
        let mut next = Nanos::MAX;
        for (&to, peer) in &mut self.peers {
            if peer.send_by <= now {
                peer.send(&self.socket, &self.common, to);
            }
            next = next.min(peer.next_release());
            if !peer.bundle.is_empty() {
                next = next.min(peer.send_by);
            }
        }
        next
    }

    /// Takes in the bundles that are waiting, and counts those that come within `period`.
    pub fn receive(&mut self, inbox: &mut Inbox, period: &Range<Nanos>) -> Result<()> {
        for _ in 0..MOST_READS {
            self.socket.recv(inbox)?;
            inbox.iter().for_each(|bundle| self.unpack(bundle, period));
            if inbox.is_drained() {
                break;
            }
        }
        Ok(())
    }

    /// Hands `take` the datagrams that have been held for long enough, each with the tunnel that
    /// sent it. Their times are on this host's clock.
    pub fn release(&mut self, now: Nanos, mut take: impl FnMut(SocketAddr, Item<'_>)) {
        for (&from, peer) in &mut self.peers {
            while let Some((item, rest)) = peer.next_item()
                && peer.release_time(item) <= now
            {
                take(from, Item { time: peer.local(item.time), ..item });
                if Item::parse(rest).is_some() {
                    peer.released = peer.held[0].len() - rest.len();
                } else {
                    self.spare.extend(peer.held.pop_front());
                    peer.released = 0;
                }
            }
        }
    }

    /// What it has received.
    pub fn stats(&self) -> &TunnelStats {
        &self.stats
    }

    fn unpack(&mut self, bundle: Datagram<'_>, period: &Range<Nanos>) {
        let Datagram { from, arrived_by: arrived, .. } = bundle;
        if bundle.dropped_before > 0 {
            self.overflowed = arrived;
        }
        let parsed = Header::parse(bundle.bytes);
        let Some((header, items)) = parsed.filter(|it| it.0.run == self.common.run) else { return };
        let Some((first, _)) = Item::parse(items) else { return };
        let new = || Peer { delay: header.return_delay, ..self.common.new_peer(from) };
        let peer = self.peers.entry(from).or_insert_with(new);
        let delay = peer.compare_clocks(header.sent, arrived);
        let lost = header.number.wrapping_sub(peer.expected).cast_signed();
        let since_last = peer.last_sent.map_or(0, |last| header.sent.saturating_sub(last));
        if lost >= 0 {
            peer.last_sent = Some(header.sent);
            peer.expected = header.number.wrapping_add(1);
        }

        let mut copy = self.spare.pop().unwrap_or_default();
        items.clone_into(&mut copy);
        peer.held.push_back(copy);
        if period.contains(&arrived) {
            // Only the network's own delay counts, and only what the emulated one could not hide. A proxy that
            // sends late, or lets its socket overflow, is overloaded, and that is no stall.
            let late = arrived.saturating_sub(peer.release_time(first)).min(delay);
            let is_gap = lost > 0 && self.overflowed < arrived.saturating_sub(since_last + delay);
            let held_up = if is_gap { since_last + late } else { late };
            let stalls = self.stats.from.entry(header.host as usize).or_default();
            // A bundle that stays on its host meets no network, and only load delays it.
            if let Some(stall) =
                self.common.stall.filter(|_| header.host as usize != self.common.host)
            {
                stalls.note(arrived - period.start, held_up, stall);
            }
            self.stats.bundles += 1;
            self.stats.bytes += bundle.bytes.len() as u64;
            self.stats.lost += lost.max(0) as u64;
            self.stats.delays.record(delay);
        }
    }
}

impl Peer {
    /// Sends the bundle, if there is one. If the kernel refuses it, the peer counts it as lost.
    fn send(&mut self, socket: &Socket, common: &Tunnels, to: SocketAddr) {
        if self.bundle.is_empty() {
            return;
        }
        let (run, host, number) = (common.run, common.host as u32, self.sent);
        Header { run, host, number, return_delay: self.hold, sent: now() }.write(&mut self.bundle);
        socket.send([(to, &self.bundle[..])]);
        self.sent = self.sent.wrapping_add(1);
        self.bundle.clear();
    }

    /// Learns from a bundle, and returns how much longer it took than the quickest.
    fn compare_clocks(&mut self, sent: Nanos, arrived: Nanos) -> Nanos {
        let measured = arrived.wrapping_sub(sent).cast_signed();
        let drifted = |old: Offset| old.ahead + (arrived.abs_diff(old.measured) / DRIFT) as i64;
        let ahead = self.offset.map_or(measured, |old| drifted(old).min(measured));
        self.offset = Some(Offset { ahead, measured: arrived });
        measured.abs_diff(ahead)
    }

    /// A time on this host's clock that is not before `time` on the peer's.
    fn local(&self, time: Nanos) -> Nanos {
        time.saturating_add_signed(self.offset.map_or(0, |offset| offset.ahead))
    }

    fn next_release(&self) -> Nanos {
        self.next_item().map_or(Nanos::MAX, |(item, _)| self.release_time(item))
    }

    fn release_time(&self, item: Item<'_>) -> Nanos {
        self.local(item.time).saturating_add(self.hold)
    }

    fn next_item(&self) -> Option<(Item<'_>, &[u8])> {
        Item::parse(&self.held.front()?[self.released..])
    }
}

impl TunnelStats {
    /// Adds those of other tunnels on the same host. A sum over hosts has no meaningful `from`.
    pub fn merge(&mut self, other: &Self) {
        self.bundles += other.bundles;
        self.bytes += other.bytes;
        self.lost += other.lost;
        self.delays.merge(&other.delays);
        for (&host, theirs) in &other.from {
            self.from.entry(host).or_default().merge(theirs);
        }
    }
}

fn route_mtu(to: SocketAddr) -> Option<usize> {
    let socket = UdpSocket::bind(anywhere(0)).ok()?;
    socket.connect(to).ok()?;
    rustix::net::sockopt::ip_mtu(&socket).ok()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use hawser_testkit::{eventually, reserve_address};

    use super::*;

    #[test]
    fn datagrams_share_bundles_and_come_out_in_order_and_never_early() {
        let addresses = [reserve_address(), reserve_address()];
        let [mut near, mut far] = addresses.map(|address| {
            let (first_port, bundle_bytes) = (address.port(), Some(9_000));
            Tunnels { run: 1, host: 7, first_port, bundle_bytes, stall: None }.open(0).unwrap()
        });
        let (start, mut inbox, mut got) = (now(), Inbox::new().unwrap(), Vec::new());
        let due = |n: u8| start + 50 * MILLI + u64::from(n / 2) * MILLI;
        near.introduce(addresses[1], 50 * MILLI, 0);
        (0..70).for_each(|n| near.push(start, addresses[1], 3, due(n), &[n; 1_250]));
        eventually("all have come", || {
            near.flush(now());
            far.receive(&mut inbox, &(0..Nanos::MAX)).unwrap();
            let now = now();
            far.release(now, |_, it| got.push((now, it.flow, it.bytes.to_vec())));
            got.len() == 70
        });
        for (n, (at, flow, bytes)) in (0..).zip(got) {
            assert!(at >= due(n) && flow == 3 && bytes == [n; 1_250], "datagram {n}");
        }
        assert_eq!((far.stats().bundles, far.stats().lost), (10, 0));
    }

    /// One bundle's way, in milliseconds. Each is made at ten times its number, and is due 8 ms later.
    #[derive(Clone, Copy, Default)]
    struct Journey {
        waits_in_proxy: u64,
        takes: u64,
        is_lost: bool,
        follows_overflow: bool,
    }

    /// The link's stalls, if bundles 10 and 11 have these journeys and all others are quick.
    fn stalls_ms(journeys: [Journey; 2]) -> Vec<(u64, u64)> {
        let (from, stall) = (reserve_address(), Some(5 * MILLI));
        let tunnels = Tunnels { run: 1, host: 0, first_port: 0, bundle_bytes: Some(0), stall };
        let mut tunnel = tunnels.open(0).unwrap();
        for number in 0..12_u32 {
            let journey =
                number.checked_sub(10).map_or(Journey::default(), |n| journeys[n as usize]);
            let (made, mut bytes) = (u64::from(number) * 10 * MILLI, vec![0; Header::LEN]);
            let sent = made + journey.waits_in_proxy * MILLI;
            Header { run: 1, host: 7, number, return_delay: 0, sent }.write(&mut bytes);
            Item { time: made + 8 * MILLI, flow: 0, bytes: &[0] }.write(&mut bytes);
            let arrived = sent + journey.takes * MILLI;
            let bundle = Datagram {
                bytes: &bytes,
                from,
                to: None,
                ecn: Default::default(),
                arrived,
                arrived_by: arrived,
                dropped_before: journey.follows_overflow.into(),
                starts_run: true,
            };
            if !journey.is_lost {
                tunnel.unpack(bundle, &(0..Nanos::MAX));
            }
        }
        tunnel.stats().from[&7].iter().map(|it| (it.from / MILLI, it.until / MILLI)).collect()
    }

    #[test]
    fn a_link_stalls_when_the_network_is_late_or_loses_and_not_when_a_proxy_does() {
        let quick = Journey::default();
        let lost = Journey { is_lost: true, ..quick };
        assert_eq!(stalls_ms([quick, Journey { takes: 12, ..quick }]), []);
        assert_eq!(stalls_ms([quick, Journey { takes: 40, ..quick }]), [(118, 150)]);
        assert_eq!(stalls_ms([quick, Journey { waits_in_proxy: 40, ..quick }]), []);
        assert_eq!(stalls_ms([lost, quick]), [(90, 110)]);
        assert_eq!(stalls_ms([lost, Journey { follows_overflow: true, ..quick }]), []);
    }

    #[test]
    fn a_slow_bundle_does_not_move_the_clock_and_drift_does() {
        let (mut peer, ahead) = (Peer::default(), 5_000 * MILLI);
        assert_eq!(peer.compare_clocks(0, ahead + 9 * MILLI), 0);
        assert_eq!(peer.compare_clocks(10 * MILLI, ahead + 11 * MILLI), 0);
        let delay = peer.compare_clocks(20 * MILLI, ahead + 51 * MILLI);
        assert!((29 * MILLI..=30 * MILLI).contains(&delay));
        assert!(peer.local(0) < ahead + 2 * MILLI);
        // A minute later, this host's clock has gained 3 ms.
        assert_eq!(peer.compare_clocks(60_000 * MILLI, ahead + 60_004 * MILLI), 0);
        assert_eq!(peer.local(0), ahead + 4 * MILLI);
    }
}
