//! The applications: they send on a schedule, and record all that they send and get.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;

use crate::limits::STALL;
use crate::plan::{Case, GROUPS, Node, Shape, group_of};
use crate::record::{Frame, LOST, MESSAGE, Send, Sink, Source, Timing};
use crate::run::Shared;
use crate::sys::{self, MS, Reader, Rng, now};

/// Each message starts with this, its source and its place among that source's sends.
pub const MARK: &[u8] = b"PLAINTXT";
const HEAD: usize = 16;
const REPEATS_MS: u64 = 20_000;
const SECOND: u64 = 1000 * MS;

/// When each message of a stream is due, and its size.
pub fn schedule(case: &Case, stream: usize, crane: usize) -> Vec<(u64, u32)> {
    let mut rng = Rng::new(&[case.seed, 3, stream as u64, crane as u64]);
    let (traffic, mut all) = (&case.streams[stream].traffic, Vec::new());
    let ms = if case.phased { REPEATS_MS } else { case.ms };
    for (i, &(from, shape)) in traffic.iter().enumerate() {
        let until = traffic.get(i + 1).map_or(ms, |next| next.0).min(ms) * MS;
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
            Shape::Video(rate) => {
                for at in ticks(rate, &mut rng) {
                    all.extend((0..rng.between(4, 12)).map(|_| (at, 1200)));
                    let longest = if rng.between(0, 99) == 0 { 9000 } else { 1200 };
                    all.push((at, rng.between(HEAD as u64, longest) as u32));
                }
            }
            Shape::Status(rate) => {
                for at in ticks(rate, &mut rng) {
                    all.extend(
                        (0..rng.between(1, 3)).map(|_| (at, rng.between(HEAD as u64, 1200) as u32)),
                    );
                }
            }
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
    pub source: Source,
    pub gateway: SocketAddrV4,
    pub schedule: Vec<(u64, u32)>,
}

impl Sender {
    /// Sends one message, unless this console's application is not running.
    fn send(
        &mut self,
        len: usize,
        socket: &UdpSocket,
        bytes: &mut [u8],
        case: &Case,
        shared: &Shared,
    ) {
        if let (true, Node::Centre(host)) = (case.phased, self.source.node)
            && !shared.groups[host % GROUPS].sending[host / GROUPS].load(Relaxed)
        {
            return;
        }
        let index = self.source.sends.len();
        let mut rng = Rng::new(&[self.id as u64, index as u64]);
        for word in bytes[..len.next_multiple_of(8)].chunks_mut(8) {
            word.copy_from_slice(&rng.next().to_le_bytes());
        }
        bytes[..8].copy_from_slice(MARK);
        bytes[8..12].copy_from_slice(&(self.id as u32).to_be_bytes());
        bytes[12..HEAD].copy_from_slice(&(index as u32).to_be_bytes());
        let (hash, before) = (sys::hash(&bytes[..len]), now());
        socket.send_to(&bytes[..len], self.gateway).expect("a send on loopback works");
        self.source.sends.push(Send { before, after: now(), hash });
        shared.progress[self.id].sent.store(index as u64 + 1, Relaxed);
    }
}

/// In a phased case the senders are those of one group, and their schedules repeat until the script ends.
pub fn send(senders: &mut [Sender], case: &Case, shared: &Shared) -> Timing {
    let socket = sys::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
    socket.set_nonblocking(false).unwrap();
    let start = shared.start.load(Relaxed);
    let first =
        |(i, sender): (usize, &Sender)| Some(Reverse((start + sender.schedule.first()?.0, i, 0)));
    let mut due: BinaryHeap<_> = senders.iter().enumerate().filter_map(first).collect();
    let (mut bytes, mut timing) = (vec![0; 1 << 16], Timing::default());
    while let Some(Reverse((mut at, i, place))) = due.pop() {
        let controls = &shared.groups[group_of(senders[i].source.crane)];
        if let burst @ 1.. = controls.burst.load(Relaxed) {
            // The first two are the consoles of the group's first video.
            (0..2 * burst as usize)
                .for_each(|it| senders[it % 2].send(1200, &socket, &mut bytes, case, shared));
            controls.burst.store(0, Relaxed);
        }
        let time = now();
        if at > time {
            sys::sleep_until(at.max(time + MS / 10));
        }
        let sender = &mut senders[i];
        let (planned, len) = sender.schedule[place];
        if !controls.silenced.load(Relaxed) {
            sender.send(len as usize, &socket, &mut bytes, case, shared);
        }
        let mut next = sender.schedule.get(place + 1).map(|next| (next.0, place + 1));
        if case.phased {
            // An application that was held up does not make up for it, which would be over its rate.
            at = at.max(now() - 5 * MS);
            next = next
                .or(Some((REPEATS_MS * MS + sender.schedule[0].0, 0)))
                .filter(|_| !shared.script_over.load(Relaxed));
        } else {
            timing.note(at, now(), STALL);
        }
        due.extend(next.map(|(time, place)| Reverse((at + time - planned, i, place))));
    }
    timing
}

/// A frame with a wrong version, `id` or length counts as a message that nobody sent.
fn parse(at: u64, bytes: &[u8], framed: bool, id: Option<u64>) -> Frame {
    let field = |bytes: &[u8]| bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte));
    let mut frame = Frame { at, kind: MESSAGE, source: u32::MAX, ..Frame::default() };
    let mut body = bytes;
    if framed && bytes.len() >= 32 {
        let has_wrong_id = id.is_some_and(|id| id != field(&bytes[4..8]));
        if bytes[0] != 1 || has_wrong_id || (bytes[1] != MESSAGE && bytes.len() > 32) {
            return frame;
        }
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
pub fn receive(receivers: &mut [(UdpSocket, Sink)], case: &Case, shared: &Shared) {
    let mut reader = Reader::new(shared.wall_offset);
    receivers.iter().enumerate().for_each(|(key, (socket, _))| reader.watch(socket, key));
    // For each sink, the source of its last message.
    let mut latest = vec![None; receivers.len()];
    let (mut dropped_before, mut dropped_on_purpose) = (0, 0);
    loop {
        let (over, ready, mut more) = (shared.over.load(Relaxed), reader.ready(), false);
        for &key in &ready {
            let (socket, sink) = &mut receivers[key];
            let stops = !over
                && case.stops_reading(sink.stream, sink.crane)
                && shared.groups[group_of(sink.crane)].not_reading.load(Relaxed);
            if stops && sink.unread.1 != u64::MAX {
                (sink.unread, dropped_before) = ((now(), u64::MAX), sys::overflows(socket));
                sys::set_buffer(socket, 0);
            } else if !stops && sink.unread.1 == u64::MAX {
                sys::set_buffer(socket, sys::BUFFER);
                (sink.unread.1, dropped_on_purpose) =
                    (now(), sys::overflows(socket) - dropped_before);
            }
            let (count, full) = if stops { (0, false) } else { reader.read(socket) };
            more |= full;
            for (at, _, bytes) in (0..count).map(|i| reader.get(i)) {
                let id = case.phased.then(|| sink.crane as u64 - 1);
                let frame = parse(at, bytes, !case.is_bare(sink.stream, sink.crane), id);
                if frame.kind == MESSAGE {
                    shared.last_message_at[key].store(at, Relaxed);
                    latest[key] = shared.progress.get(frame.source as usize);
                }
                match (frame.kind, latest[key]) {
                    (MESSAGE, Some(it)) => it.accounted.store(u64::from(frame.index) + 1, Relaxed),
                    (LOST, Some(it)) => _ = it.accounted.fetch_add(frame.value, Relaxed),
                    _ => {}
                }
                sink.frames.push(frame);
            }
        }
        if over && ready.is_empty() {
            break;
        }
        if !more {
            sys::sleep_until(now() + 4 * MS);
        }
    }
    for (socket, sink) in receivers {
        sink.overflows =
            sys::overflows(socket) - if sink.unread.1 > 0 { dropped_on_purpose } else { 0 };
    }
}
