//! The applications: consoles that send, and cranes that write down what they get.

use std::net::{SocketAddrV4, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use fastrand::Rng;

use crate::net::{self, Reader, now};
use crate::payload;
use crate::record::{Got, Label, MS, Sent, What};

/// What the script tells the consoles of one group.
#[derive(Default)]
pub struct Controls {
    pub sending: [AtomicBool; 2],
    pub silenced: AtomicBool,
    /// So many full messages are to go to the first crane at once; zero again when they have.
    pub burst: AtomicU32,
}

/// One stream's clients, and as much of their progress as the script needs to know when to go on.
pub struct Client {
    pub id: u16,
    pub framed: bool,
    pub busy: bool,
    pub gateways: [SocketAddrV4; 2],
    pub socket: UdpSocket,
    /// While set, the crane does not read, and its socket holds next to nothing.
    pub not_reading: AtomicBool,
    pub last_message_at: AtomicU64,
    /// How many each console has sent, and up to which of them the frames have accounted for.
    pub sent: [AtomicU64; 2],
    pub accounted: [AtomicU64; 2],
}

/// Sends commands, video frames and now and then an odd size, until `over`.
pub fn consoles(
    clients: &[Client],
    controls: &Controls,
    over: &AtomicBool,
    mut rng: Rng,
) -> Vec<[Vec<Sent>; 2]> {
    let socket = UdpSocket::bind("127.0.0.1:0").expect("loopback is up");
    let mut record = vec![[Vec::new(), Vec::new()]; clients.len()];
    let mut bytes = Vec::new();
    let mut send = |place: usize, len: u32| {
        let client = &clients[place];
        for console in (0..2).filter(|&console| controls.sending[console].load(Relaxed)) {
            let sent: &mut Vec<Sent> = &mut record[place][console];
            payload::write(
                client.id,
                Label { console: console as u8, index: sent.len() as u32, len },
                &mut bytes,
            );
            let before = now();
            socket.send_to(&bytes, client.gateways[console]).expect("loopback takes any datagram");
            sent.push(Sent { before, after: now(), len });
            client.sent[console].store(sent.len() as u64, Relaxed);
        }
    };
    let mut due: Vec<u64> = clients.iter().map(|_| now() + rng.u64(..5 * MS)).collect();
    while !over.load(Relaxed) {
        let burst = controls.burst.load(Relaxed);
        if burst > 0 {
            (0..burst).for_each(|_| send(0, 1200));
            controls.burst.store(0, Relaxed);
        }
        let (place, &time) =
            due.iter().enumerate().min_by_key(|(_, time)| **time).expect("a group has cranes");
        net::sleep_until(time);
        // A console that was held up does not make up for it, which would be over its rate.
        due[place] = time.max(now() - 5 * MS) + if clients[place].busy { 5 * MS } else { 50 * MS };
        if !controls.silenced.load(Relaxed) {
            send(place, 96);
            (0..rng.u32(4..=12)).for_each(|_| send(place, 1200));
            let longest = if rng.u8(..100) == 0 { 9000 } else { 1200 };
            send(place, rng.u32(payload::SHORTEST as u32..=longest));
        }
    }
    record
}

/// Reads until `over`. Gives what each crane got, and whether its socket overflowed other than on purpose.
pub fn cranes(clients: &[Client], over: &AtomicBool) -> Vec<(Vec<Got>, bool)> {
    let mut reader = Reader::new();
    clients.iter().enumerate().for_each(|(place, client)| reader.watch(&client.socket, place));
    let mut record = vec![(Vec::<Got>::new(), false); clients.len()];
    let mut latest = vec![(0, 0); clients.len()];
    // How many each socket has dropped, and when it was last made to.
    let mut drops = vec![(0, 0..0); clients.len()];
    let mut scratch = Vec::new();
    loop {
        let was_over = over.load(Relaxed);
        for place in reader.ready() {
            let (client, (got, overflowed)) = (&clients[place], &mut record[place]);
            let (dropped, stop_reading) = &mut drops[place];
            let stops = client.not_reading.load(Relaxed);
            if stops != (stop_reading.end == u64::MAX) {
                let buffer = if stops { 0 } else { net::BUFFER };
                net::set_buffer(&client.socket, buffer).expect("it is a socket");
                *stop_reading = if stops { now()..u64::MAX } else { stop_reading.start..now() };
            }
            while !stops && let Some(datagram) = reader.read(&client.socket) {
                if datagram.dropped > std::mem::replace(dropped, datagram.dropped) {
                    let at = got.last().map_or(0, |last| last.at);
                    if at < stop_reading.end && datagram.at > stop_reading.start {
                        got.push(Got { at, epoch: 0, what: What::Unread });
                    } else {
                        *overflowed = true;
                    }
                }
                let (epoch, what) =
                    parse(client, datagram.bytes, &mut scratch).unwrap_or((0, What::Garbled));
                got.push(Got { at: datagram.at, epoch, what });
                let (console, accounted) = &mut latest[place];
                match what {
                    What::Message { label, .. } => {
                        (*console, *accounted) = (label.console.into(), u64::from(label.index) + 1);
                        client.last_message_at.store(datagram.at, Relaxed);
                    }
                    What::Lost { count, .. } => *accounted += count,
                    _ => {}
                }
                client.accounted[*console].store(*accounted, Relaxed);
            }
        }
        if was_over {
            return record;
        }
        net::sleep_until(now() + 2 * MS);
    }
}

fn parse(client: &Client, bytes: &[u8], scratch: &mut Vec<u8>) -> Option<(u64, What)> {
    let mut label = |bytes| payload::read(client.id, bytes, scratch);
    if !client.framed {
        return Some((0, What::Message { number: 0, valid_until: None, label: label(bytes)? }));
    }
    let (header, body) = bytes.split_first_chunk::<32>()?;
    let [start, epoch, number, value] =
        [0, 1, 2, 3].map(|word| u64::from_be_bytes(header.as_chunks().0[word]));
    if start & !(0xff << 48) != 1 << 56 | u64::from(client.id) {
        return None;
    }
    let what = match (header[1], body) {
        (1, _) => What::Message { number, valid_until: Some(value), label: label(body)? },
        (2, []) => What::Lost { first: number, count: value },
        (3, []) => What::Late { first: number, count: value },
        (4, []) => What::NewEpoch,
        (5, []) => What::Ended { next: number, clean: value == 1 },
        (6, []) => What::LinkDown,
        (7, []) => What::LinkUp,
        _ => return None,
    };
    Some((epoch, what))
}
