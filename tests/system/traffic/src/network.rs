//! The proxies. They date each datagram by the kernel's timestamp, so they can be late but never early.

use std::collections::HashMap;
use std::net::{SocketAddrV4, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;

use crate::clients::MARK;
use crate::limits::{MTU, STALL};
use crate::plan::{Burst, Case, Cut, Path, Way};
use crate::record::{Lane, Wire};
use crate::run::Shared;
use crate::sys::{self, MS, Reader, Rng, now};

const HEADERS: usize = 28;
const QUEUE: u64 = 10 * MS;
const TICK: u64 = MS / 5;
const SLOT: u64 = MS / 10;
const SLOTS: u64 = 1 << 16;
const RUN: usize = 32;

/// One end's hop on one path. The end dials each front, taking it for that relay.
pub struct Hop {
    /// None for the centre's hop.
    pub crane: Option<usize>,
    /// In a phased case, the group whose cuts strike it.
    pub group: Option<usize>,
    pub path: usize,
    pub fronts: Vec<(UdpSocket, SocketAddrV4)>,
}

/// One direction of a hop.
struct Link {
    path: Path,
    near: bool,
    cuts: Vec<Cut>,
    /// In a phased case: its group, and its bit among that group's cuts. Such a link has no rate.
    switch: Option<(usize, u16)>,
    rng: Rng,
    jitter_rng: Rng,
    busy_until: u64,
    last_due: u64,
    still_to_lose: u64,
    fade: (u64, u64),
    burst: Option<(u64, u64)>,
    second: (u64, u64),
    seen: Lane,
}

impl Link {
    fn new(case: &Case, hop: &Hop, way: Way) -> Self {
        let (near, crane) = (hop.crane.is_none(), hop.crane.unwrap_or(0));
        let strikes = |cut: &&Cut| {
            cut.path == hop.path
                && cut.near == near
                && cut.ways.contains(&way)
                && (near || cut.cranes.contains(&crane))
        };
        let rng = |use_| Rng::new(&[case.seed, use_, crane as u64, hop.path as u64, way as u64]);
        let seen = Lane {
            crane,
            path: hop.path,
            way,
            datagrams: 0,
            bytes: 0,
            lost: 0,
            queue_drops: 0,
            fullest: 0,
            bursts: Vec::new(),
        };
        Self {
            path: case.paths[hop.path].clone(),
            near,
            cuts: case.cuts.iter().filter(strikes).cloned().collect(),
            switch: hop.group.map(|it| {
                (it, crate::phases::cut(hop.path, usize::from(!near), way == Way::ToCrane))
            }),
            rng: rng(1),
            jitter_rng: rng(2),
            busy_until: 0,
            last_due: 0,
            still_to_lose: 0,
            fade: (0, 0),
            burst: None,
            second: (0, 0),
            seen,
        }
    }

    fn is_switched_off(&self, shared: &Shared) -> bool {
        self.switch.is_some_and(|(group, bit)| shared.groups[group].cuts.load(Relaxed) & bit != 0)
    }

    fn cut_at(&self, ms: u64) -> Option<&Cut> {
        self.cuts.iter().find(|cut| (cut.from..cut.until).contains(&ms))
    }

    /// Whether the hop's own loss takes a datagram, `since` the start of the traffic.
    fn loses(&mut self, since: u64) -> bool {
        let odds = self.path.loss / (1.0 - self.path.loss);
        let mean = match self.path.burst {
            Burst::Fade(ms) => {
                let mean = f64::from(ms) * MS as f64;
                while since >= self.fade.1 {
                    let from = self.fade.1 + self.rng.exponential(mean / odds) as u64;
                    self.fade = (from, from + self.rng.exponential(mean) as u64);
                }
                return since >= self.fade.0;
            }
            Burst::Fixed(count) | Burst::Random(count) => f64::from(count),
        };
        if self.still_to_lose > 0 {
            self.still_to_lose -= 1;
            return true;
        }
        if self.rng.unit() < odds / mean {
            self.still_to_lose = match self.path.burst {
                Burst::Random(_) => 1 + self.rng.exponential(-1.0 / (1.0 - 1.0 / mean).ln()) as u64,
                _ => mean as u64,
            };
        }
        false
    }

    /// When a datagram that enters at `at` comes out, if it does. Nothing is lost before the traffic starts.
    fn carry(&mut self, at: u64, len: usize, shared: &Shared) -> Option<u64> {
        let size = (len + HEADERS) as u64;
        if self.second.0 < at / (1000 * MS) {
            self.second = (at / (1000 * MS), 0);
        }
        self.second.1 += size;
        self.seen.fullest = self.seen.fullest.max(self.second.1);
        self.seen.bytes += size;
        if self.is_switched_off(shared) {
            return None;
        }
        let since = at.checked_sub(shared.start.load(Relaxed));
        match since.and_then(|since| self.cut_at(since / MS)).map(|cut| cut.data_share) {
            Some(None) => return None,
            Some(Some(share)) if len > 300 && self.jitter_rng.unit() < share => return None,
            _ => {}
        }
        let mut due = at + self.path.near_ms * MS;
        if !self.near {
            self.seen.datagrams += 1;
            if self.busy_until > at + QUEUE {
                self.seen.queue_drops += 1;
                return None;
            }
            self.busy_until = self.busy_until.max(at)
                + if self.switch.is_some() { 0 } else { size * 8000 / self.path.mbit };
            if since.is_some_and(|since| self.loses(since)) {
                self.seen.lost += 1;
                self.burst = Some((self.burst.map_or(at, |burst| burst.0), at));
                return None;
            }
            self.seen
                .bursts
                .extend(self.burst.take().filter(|(from, until)| *until > from + 10 * MS));
            due = self.busy_until
                + self.path.far_ms * MS
                + self.jitter_rng.between(0, self.path.jitter_ms * MS);
        }
        self.last_due = self.last_due.max(due);
        Some(self.last_due)
    }
}

struct Port {
    socket: UdpSocket,
    /// The link that carries what arrives here.
    link: usize,
    /// For a socket towards a relay, the front and the end that it stands for. For a front, none and the relay.
    front: Option<usize>,
    to: SocketAddrV4,
}

struct Flying {
    due: u64,
    port: usize,
    to: SocketAddrV4,
    bytes: Vec<u8>,
    /// For a replay, its link, since it must not cross a cut.
    replay_on: Option<usize>,
}

pub fn run(case: &Case, hops: Vec<Hop>, shared: &Shared, mut rng: Rng) -> Wire {
    let mut reader = Reader::new(shared.wall_offset);
    let (mut links, mut ports, mut backs) = (Vec::new(), Vec::new(), HashMap::new());
    for hop in hops {
        let ways = if hop.crane.is_some() {
            [Way::ToCentre, Way::ToCrane]
        } else {
            [Way::ToCrane, Way::ToCentre]
        };
        let link = links.len();
        links.extend(ways.map(|way| Link::new(case, &hop, way)));
        for (socket, to) in hop.fronts {
            reader.watch(&socket, ports.len());
            ports.push(Port { socket, link, front: None, to });
        }
    }
    let mut wheel: Vec<Vec<Flying>> = (0..SLOTS).map(|_| Vec::new()).collect();
    let (mut slot, mut due, mut wire) = (now() / SLOT, Vec::<Flying>::new(), Wire::default());
    while !shared.over.load(Relaxed) {
        let (began, start) = (now(), shared.start.load(Relaxed));
        let mut ready = reader.ready();
        while let Some(key) = ready.pop() {
            let (count, more) = reader.read(&ports[key].socket);
            ready.extend(more.then_some(key));
            for i in 0..count {
                let (at, from, bytes) = reader.get(i);
                let Port { link, front, to, .. } = ports[key];
                // As in a NAT, each address that dials gets its own socket towards the relay.
                let port = front.unwrap_or_else(|| {
                    *backs.entry((key, from)).or_insert_with(|| {
                        let socket = sys::bind(SocketAddrV4::new(*to.ip(), 0));
                        reader.watch(&socket, ports.len());
                        ports.push(Port { socket, link: link + 1, front: Some(key), to: from });
                        ports.len() - 1
                    })
                });
                wire.datagrams += 1;
                wire.oversize += u64::from(bytes.len() + HEADERS > MTU);
                wire.readable += u64::from(
                    wire.datagrams % 256 == 0 && bytes.windows(MARK.len()).any(|part| part == MARK),
                );
                let Some(due) = links[link].carry(at, bytes.len(), shared) else { continue };
                let mut launch = |due: u64, bytes, replay_on| {
                    wheel[(due.div_ceil(SLOT).max(slot) % SLOTS) as usize].push(Flying {
                        due,
                        port,
                        to,
                        bytes,
                        replay_on,
                    });
                };
                launch(due, bytes.to_vec(), None);
                if case.replays && rng.next().is_multiple_of(500) && !bytes.is_empty() {
                    let mut copy = bytes.to_vec();
                    copy[rng.next() as usize % bytes.len()] ^=
                        ((rng.next() & 1) << rng.between(0, 7)) as u8;
                    launch(due + rng.between(0, 3000 * MS), copy, Some(link));
                }
            }
        }
        let reached = now() / SLOT;
        while slot <= reached {
            due.extend(std::mem::take(&mut wheel[(slot % SLOTS) as usize]));
            slot += 1;
        }
        due.retain(|flying| {
            flying.replay_on.is_none_or(|link| {
                links[link].cut_at(flying.due.saturating_sub(start) / MS).is_none()
                    && !links[link].is_switched_off(shared)
            })
        });
        // What leaves one socket together goes in runs, so a proxy that is behind becomes cheaper and catches up.
        due.sort_by_key(|flying| flying.port);
        let mut rest = &due[..];
        while let Some(first) = rest.first() {
            let follows = |pair: &[Flying]| {
                let (size, next) = (first.bytes.len(), &pair[1]);
                (next.port, next.to) == (first.port, first.to)
                    && pair[0].bytes.len() == size
                    && (1..=size).contains(&next.bytes.len())
            };
            let run;
            (run, rest) = rest.split_at(
                1 + rest.windows(2).take(RUN - 1).take_while(|pair| follows(pair)).count(),
            );
            sys::send_run(
                &ports[first.port].socket,
                first.to,
                &run.iter().map(|flying| &flying.bytes[..]).collect::<Vec<_>>(),
            );
            let sent = now();
            run.iter()
                .filter(|flying| flying.due > start)
                .for_each(|flying| wire.timing.note(flying.due, sent, STALL));
            wire.replayed += run.iter().filter(|flying| flying.replay_on.is_some()).count() as u64;
        }
        due.clear();
        sys::sleep_until(began + TICK);
    }
    wire.overflows = ports.iter().map(|port| sys::overflows(&port.socket)).sum();
    wire.lanes =
        links.into_iter().filter(|link| !link.near || case.phased).map(|link| link.seen).collect();
    wire
}
