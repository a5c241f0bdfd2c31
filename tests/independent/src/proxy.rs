//! The hops between the ends and the relays. They delay, lose in bursts, replay, corrupt and can be cut.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};

use fastrand::Rng;

use crate::net::{self, Reader, now};
use crate::payload::MARK;
use crate::record::{MS, Wire};

pub struct Path {
    pub name: &'static str,
    pub mbit: u32,
    /// Of the console's hop and the crane's. Only the second has jitter and loss.
    pub delay_ms: [u64; 2],
    jitter_ms: u64,
    loss: f64,
    burst: u32,
}

/// The brief's paths, with both radios at the worst that the 99.9% promise allows.
pub const PATHS: [Path; 3] = [
    Path { name: "fibre", mbit: 45, delay_ms: [2, 6], jitter_ms: 0, loss: 0.0001, burst: 1 },
    Path { name: "5g", mbit: 40, delay_ms: [5, 20], jitter_ms: 2, loss: 0.05, burst: 20 },
    Path { name: "microwave", mbit: 30, delay_ms: [10, 30], jitter_ms: 1, loss: 0.05, burst: 20 },
];
pub const NEAR: usize = 0;
pub const FAR: usize = 1;
const MTU: usize = 1400;
/// The most that one socket is read in a turn, so that a busy one does not hold up the rest.
const BATCH: usize = 64;

/// The bit that cuts one direction of one hop.
pub fn cut(path: usize, side: usize, forward: bool) -> u16 {
    1 << (path * 4 + side * 2 + usize::from(forward))
}

/// One hop of one connection. The end dials `front`, taking it for the relay.
pub struct Hop {
    pub path: usize,
    pub side: usize,
    pub front: UdpSocket,
    pub relay: SocketAddrV4,
}

/// One direction of a hop.
#[derive(Clone, Copy, Default)]
struct Lane {
    still_to_lose: u32,
    last_due: u64,
}

/// What one process sends forward on one hop.
#[derive(Default)]
struct Meter {
    second: u64,
    bits: u64,
}

impl Meter {
    /// Counts a datagram, and tells how much has entered in its second.
    fn add(&mut self, at: u64, bytes: usize) -> u64 {
        if at / (1000 * MS) > self.second {
            (self.second, self.bits) = (at / (1000 * MS), 0);
        }
        self.bits += 8 * bytes as u64;
        self.bits
    }
}

impl Lane {
    /// When a datagram that enters at `at` comes out, if it does.
    fn carry(&mut self, hop: &Hop, at: u64, rng: &mut Rng) -> Option<u64> {
        let path = &PATHS[hop.path];
        let mut due = at + path.delay_ms[hop.side] * MS;
        if hop.side == FAR {
            if self.still_to_lose > 0 {
                self.still_to_lose -= 1;
                return None;
            }
            if rng.f64() < path.loss / (1.0 - path.loss) / f64::from(path.burst) {
                self.still_to_lose = path.burst;
            }
            due += rng.u64(..=path.jitter_ms * MS);
        }
        self.last_due = due.max(self.last_due + 1);
        Some(self.last_due)
    }
}

/// Runs one group's hops until `over`.
pub fn run(hops: &[Hop], cuts: &AtomicU16, over: &AtomicBool, mut rng: Rng) -> Wire {
    let mut reader = Reader::new();
    // The fronts come first. Then, as in a NAT, a socket towards the relay for each address that has dialled.
    let mut sockets: Vec<(UdpSocket, usize, Option<SocketAddr>)> = Vec::new();
    for (place, hop) in hops.iter().enumerate() {
        reader.watch(&hop.front, place);
        sockets.push((hop.front.try_clone().expect("a descriptor is free"), place, None));
    }
    let mut backs = HashMap::new();
    let mut lanes = vec![[Lane::default(); 2]; hops.len()];
    let mut meters = HashMap::<_, Meter>::new();
    let mut flying = BinaryHeap::new();
    let mut wire = Wire::default();
    while !over.load(Relaxed) {
        for key in reader.ready() {
            for _ in 0..BATCH {
                let Some(datagram) = reader.read(&sockets[key].0) else { break };
                let (at, from, bytes) = (datagram.at, datagram.from, datagram.bytes.to_vec());
                let (_, place, caller) = sockets[key];
                let hop = &hops[place];
                wire.datagrams += 1;
                wire.oversize += u64::from(bytes.len() + 28 > MTU);
                wire.readable += u64::from(
                    rng.u8(..64) == 0 && bytes.windows(MARK.len()).any(|part| part == MARK),
                );
                let (out, to) = caller.map(|caller| (place, caller)).unwrap_or_else(|| {
                    let back = backs.entry((place, from)).or_insert_with(|| {
                        let socket = net::bind(SocketAddrV4::new(*hop.relay.ip(), 0))
                            .expect("a port is free");
                        reader.watch(&socket, sockets.len());
                        sockets.push((socket, place, Some(from)));
                        sockets.len() - 1
                    });
                    (*back, hop.relay.into())
                });
                let forward = caller.is_none() == (hop.side == NEAR);
                if forward {
                    let bits = meters.entry((key, out)).or_default().add(at, bytes.len() + 28);
                    let share = bits / 1000 / u64::from(PATHS[hop.path].mbit);
                    wire.fullest_second = wire.fullest_second.max(share);
                }
                let bit = cut(hop.path, hop.side, forward);
                if cuts.load(Relaxed) & bit != 0 {
                    continue;
                }
                let Some(due) = lanes[place][usize::from(forward)].carry(hop, at, &mut rng) else {
                    continue;
                };
                if rng.u16(..500) == 0 && !bytes.is_empty() {
                    let mut copy = bytes.clone();
                    copy[rng.usize(..bytes.len())] ^= rng.u8(..2);
                    flying.push(Reverse((due + rng.u64(..3000 * MS), bit, out, to, copy)));
                }
                flying.push(Reverse((due, 0, out, to, bytes)));
            }
        }
        let time = now();
        while flying.peek().is_some_and(|Reverse((due, ..))| *due <= time) {
            let Reverse((due, stopped_by, out, to, bytes)) =
                flying.pop().expect("it was just seen");
            wire.held_up += u64::from(time - due > 2 * MS);
            wire.longest_hold = wire.longest_hold.max(time - due);
            // A replay must not cross a cut, and a send that fails is one more loss.
            if cuts.load(Relaxed) & stopped_by == 0 {
                let _ = sockets[out].0.send_to(&bytes, to);
            }
        }
        net::sleep_until(time + MS / 4);
    }
    wire
}
