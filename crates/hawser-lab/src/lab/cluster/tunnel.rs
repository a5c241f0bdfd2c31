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
use crate::lab::stalls::{Stalls, seconds_struck};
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
}

/// One socket, and the bundles to and from each of its peers.
pub struct Tunnel {
    socket: Socket,
    common: Tunnels,
    peers: BTreeMap<SocketAddr, Peer>,
    spare: Vec<Vec<u8>>,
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
    /// By the number of the host that sent them.
    pub from: BTreeMap<usize, PairStalls>,
}

/// What happened to the bundles from one host to another, by the second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PairStalls {
    /// How much longer than usual the network took.
    pub delayed: Stalls,
    /// How long after their time datagrams came: what the emulated delay could not hide.
    pub late: Stalls,
    /// The bundles that were lost.
    pub lost: BTreeMap<u64, u64>,
}

impl Tunnels {
    /// Opens the process's tunnel with this `index`.
    pub fn open(&self, index: usize) -> Result<Tunnel> {
        let address = anywhere(self.first_port + index as u16);
        let socket = Socket::bind(address, &Options { buffer: BUFFER, ..Options::default() })
            .with_context(|| format!("cannot open {address} for a tunnel"))?;
        let (peers, spare, stats) = Default::default();
        Ok(Tunnel { socket, common: *self, peers, spare, stats })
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
        let parsed = Header::parse(bundle.bytes);
        let Some((header, items)) = parsed.filter(|it| it.0.run == self.common.run) else { return };
        let Some((first, _)) = Item::parse(items) else { return };
        let new = || Peer { delay: header.return_delay, ..self.common.new_peer(from) };
        let peer = self.peers.entry(from).or_insert_with(new);
        let delay = peer.compare_clocks(header.sent, arrived);
        let lost = header.number.wrapping_sub(peer.expected).cast_signed();
        if lost >= 0 {
            peer.expected = header.number.wrapping_add(1);
        }

        let mut copy = self.spare.pop().unwrap_or_default();
        items.clone_into(&mut copy);
        peer.held.push_back(copy);
        if period.contains(&arrived) {
            let late = arrived.saturating_sub(peer.release_time(first));
            let lost = lost.max(0) as u64;
            let seen = Seen { bytes: bundle.bytes.len(), delay, late, lost };
            self.stats.count(header.host as usize, arrived - period.start, seen);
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

/// What one bundle showed.
struct Seen {
    bytes: usize,
    delay: Nanos,
    late: Nanos,
    /// The bundles that are missing before it.
    lost: u64,
}

impl TunnelStats {
    /// Adds those of other tunnels on the same host. A sum over hosts has no meaningful `from`.
    pub fn merge(&mut self, other: &Self) {
        self.bundles += other.bundles;
        self.bytes += other.bytes;
        self.lost += other.lost;
        self.delays.merge(&other.delays);
        for (&host, theirs) in &other.from {
            let ours = self.from.entry(host).or_default();
            ours.delayed.merge(&theirs.delayed);
            ours.late.merge(&theirs.late);
            for (&second, count) in &theirs.lost {
                *ours.lost.entry(second).or_default() += count;
            }
        }
    }

    fn count(&mut self, host: usize, elapsed: Nanos, Seen { bytes, delay, late, lost }: Seen) {
        self.bundles += 1;
        self.bytes += bytes as u64;
        self.lost += lost;
        self.delays.record(delay);
        let pair = self.from.entry(host).or_default();
        pair.delayed.note(elapsed, delay);
        pair.late.note(elapsed, late);
        for second in seconds_struck(elapsed, delay).filter(|_| lost > 0) {
            *pair.lost.entry(second).or_default() += lost;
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
            Tunnels { run: 1, host: 7, first_port, bundle_bytes }.open(0).unwrap()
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
