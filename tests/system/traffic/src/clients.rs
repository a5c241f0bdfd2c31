//! The applications: they send on a schedule, and record all that they send and get.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;

use crate::limits::STALL;
use crate::plan::{Case, Shape};
use crate::record::{Frame, MESSAGE, Send, Timing};
use crate::run::Shared;
use crate::sys::{self, MS, Reader, Rng, now};

/// Each message starts with this, its source and its place among that source's sends.
pub const MARK: &[u8] = b"PLAINTXT";
const HEAD: usize = 16;
const SECOND: u64 = 1000 * MS;

/// When each message of a stream is due, and its size.
pub fn schedule(case: &Case, stream: usize, crane: usize) -> Vec<(u64, u32)> {
    let mut rng = Rng::new(&[case.seed, 3, stream as u64, crane as u64]);
    let (traffic, mut all) = (&case.streams[stream].traffic, Vec::new());
    for (i, &(from, shape)) in traffic.iter().enumerate() {
        let until = traffic.get(i + 1).map_or(case.ms, |next| next.0).min(case.ms) * MS;
        let ticks = |rate: u64, rng: &mut Rng| {
            (from * MS + rng.between(0, SECOND / rate)..until).step_by((SECOND / rate) as usize)
        };
        match shape {
            Shape::Steady(rate, bytes) => {
                all.extend(ticks(rate, &mut rng).map(|at| (at, bytes as u32)))
            }
            Shape::Mixed(rate, most) => all.extend(
                ticks(rate, &mut rng).map(|at| (at, rng.between(HEAD as u64, most) as u32)),
            ),
            Shape::Silent => {}
            Shape::Console(rate) => {
                all.extend(ticks(rate / 10, &mut rng).map(|at| (at, 96)));
                for at in ticks(240, &mut rng) {
                    let count =
                        (rate as f64 * 0.9 / 240.0 * (0.5 + rng.unit()) + rng.unit()) as usize;
                    all.extend((1..=count).map(|nth| {
                        (at, if nth < count { 1200 } else { rng.between(32, 1200) as u32 })
                    }));
                }
            }
        }
    }
    all.sort_by_key(|(at, _)| *at);
    all
}

pub struct Sender {
    pub id: usize,
    pub gateway: SocketAddrV4,
    pub schedule: Vec<(u64, u32)>,
    pub sends: Vec<Send>,
}

pub fn send(senders: &mut [Sender], start: u64) -> Timing {
    let socket = sys::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
    socket.set_nonblocking(false).unwrap();
    let first =
        |(i, sender): (usize, &Sender)| Some(Reverse((start + sender.schedule.first()?.0, i)));
    let mut due: BinaryHeap<_> = senders.iter().enumerate().filter_map(first).collect();
    let (mut bytes, mut timing) = (vec![0; 1 << 16], Timing::default());
    while let Some(Reverse((at, i))) = due.pop() {
        let time = now();
        if at > time {
            sys::sleep_until(at.max(time + MS / 10));
        }
        let sender = &mut senders[i];
        let index = sender.sends.len();
        let len = sender.schedule[index].1 as usize;
        let mut rng = Rng::new(&[sender.id as u64, index as u64]);
        bytes[..len.next_multiple_of(8)]
            .chunks_mut(8)
            .for_each(|word| word.copy_from_slice(&rng.next().to_le_bytes()));
        bytes[..8].copy_from_slice(MARK);
        bytes[8..12].copy_from_slice(&(sender.id as u32).to_be_bytes());
        bytes[12..HEAD].copy_from_slice(&(index as u32).to_be_bytes());
        let (hash, before) = (sys::hash(&bytes[..len]), now());
        socket.send_to(&bytes[..len], sender.gateway).expect("a send on loopback works");
        let after = now();
        sender.sends.push(Send { before, after, hash });
        timing.note(at, after, STALL);
        due.extend(sender.schedule.get(index + 1).map(|next| Reverse((start + next.0, i))));
    }
    timing
}

fn parse(at: u64, bytes: &[u8], framed: bool) -> Frame {
    let field = |bytes: &[u8]| bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte));
    let mut frame = Frame { at, kind: MESSAGE, source: u32::MAX, ..Frame::default() };
    let mut body = bytes;
    if framed && bytes.len() >= 32 {
        frame.kind = bytes[1];
        (frame.epoch, frame.number, frame.value) =
            (field(&bytes[8..16]), field(&bytes[16..24]), field(&bytes[24..32]));
        body = &bytes[32..];
    }
    if frame.kind == MESSAGE && body.len() >= HEAD {
        (frame.source, frame.index, frame.hash) =
            (field(&body[8..12]) as u32, field(&body[12..HEAD]) as u32, sys::hash(body));
    }
    frame
}

/// Reads until the run is over. The kernel dates each arrival, so this need not be prompt.
pub fn receive(receivers: &mut [(UdpSocket, Vec<Frame>)], framed: bool, shared: &Shared) {
    let mut reader = Reader::new(shared.wall_offset);
    receivers.iter().enumerate().for_each(|(key, (socket, _))| reader.watch(socket, key));
    loop {
        let (over, ready, mut more) = (shared.over.load(Relaxed), reader.ready(), false);
        for &key in &ready {
            let (socket, frames) = &mut receivers[key];
            let (count, full) = reader.read(socket);
            more |= full;
            frames.extend(
                (0..count).map(|i| reader.get(i)).map(|(at, _, bytes)| parse(at, bytes, framed)),
            );
        }
        if over && ready.is_empty() {
            return;
        }
        if !more {
            sys::sleep_until(now() + 4 * MS);
        }
    }
}
