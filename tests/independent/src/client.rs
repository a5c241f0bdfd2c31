//! The applications: those that send, and those that write down what they get.

use std::net::{SocketAddrV4, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use fastrand::Rng;

use crate::net::{self, Reader, now};
use crate::payload;
use crate::record::{Content, Got, Label, MS, Sent, What};

const SHORTEST: u32 = payload::SHORTEST as u32;

/// What the script tells the sending applications of one group.
#[derive(Default)]
pub struct Controls {
    /// Whether each console is given messages. The cranes always are.
    pub sending: [AtomicBool; 2],
    pub silenced: AtomicBool,
    /// So many full messages are to go to the first crane at once; zero again when they have.
    pub burst: AtomicU32,
}

/// One stream's clients, and as much of their progress as the script needs to know when to go on.
pub struct Client {
    pub id: u16,
    pub crane: u16,
    pub content: Content,
    pub framed: bool,
    pub busy: bool,
    /// Of each sending host.
    pub gateways: Vec<SocketAddrV4>,
    pub socket: UdpSocket,
    /// While set, the application does not read, and its socket holds next to nothing.
    pub not_reading: AtomicBool,
    pub last_message_at: AtomicU64,
    /// How many each sending host was given, and up to which of them the frames have accounted for.
    pub sent: [AtomicU64; 2],
    pub accounted: [AtomicU64; 2],
}

impl Client {
    /// The id in the frames of one receiving host.
    pub fn frame_id(&self, host: usize) -> u32 {
        (host as u32) << 16 | u32::from(self.id)
    }
}

/// Sends commands, status, video frames and now and then an odd size, until `over`.
pub fn send(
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
        let is_sending =
            |&host: &usize| client.content.goes_back() || controls.sending[host].load(Relaxed);
        for host in (0..client.gateways.len()).filter(is_sending) {
            let sent: &mut Vec<Sent> = &mut record[place][host];
            payload::write(
                client.id,
                Label { host: host as u8, index: sent.len() as u32, len },
                &mut bytes,
            );
            let before = now();
            socket.send_to(&bytes, client.gateways[host]).expect("loopback takes any datagram");
            sent.push(Sent { before, after: now(), len });
            client.sent[host].store(sent.len() as u64, Relaxed);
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
        // An application that was held up does not make up for it, which would be over its rate.
        due[place] = time.max(now() - 5 * MS) + if clients[place].busy { 5 * MS } else { 50 * MS };
        if !controls.silenced.load(Relaxed) {
            match clients[place].content {
                Content::Commands => send(place, 96),
                Content::Video => {
                    (0..rng.u32(4..=12)).for_each(|_| send(place, 1200));
                    let longest = if rng.u8(..100) == 0 { 9000 } else { 1200 };
                    send(place, rng.u32(SHORTEST..=longest));
                }
                Content::Status => {
                    (0..rng.u32(1..=3)).for_each(|_| send(place, rng.u32(SHORTEST..=1200)))
                }
            }
        }
    }
    record
}

/// Reads until `over`. Gives what each application got, and whether its socket overflowed other than on purpose.
pub fn receive(clients: &[Client], over: &AtomicBool) -> Vec<(Vec<Got>, bool)> {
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
                        got.push(Got { at, host: 0, epoch: 0, what: What::Unread });
                    } else {
                        *overflowed = true;
                    }
                }
                let (host, epoch, what) =
                    parse(client, datagram.bytes, &mut scratch).unwrap_or((0, 0, What::Garbled));
                got.push(Got { at: datagram.at, host, epoch, what });
                let (sender, accounted) = &mut latest[place];
                match what {
                    What::Message { label, .. } => {
                        (*sender, *accounted) = (label.host.into(), u64::from(label.index) + 1);
                        client.last_message_at.store(datagram.at, Relaxed);
                    }
                    What::Lost { count, .. } => *accounted += count,
                    _ => {}
                }
                client.accounted[*sender].store(*accounted, Relaxed);
            }
        }
        if was_over {
            return record;
        }
        net::sleep_until(now() + 2 * MS);
    }
}

/// Gives the receiving host, the epoch and what the datagram says.
fn parse(client: &Client, bytes: &[u8], scratch: &mut Vec<u8>) -> Option<(usize, u64, What)> {
    let mut label = |bytes| payload::read(client.id, bytes, scratch);
    if !client.framed {
        return Some((0, 0, What::Message { number: 0, valid_until: None, label: label(bytes)? }));
    }
    let (header, body) = bytes.split_first_chunk::<32>()?;
    let [start, epoch, number, value] =
        [0, 1, 2, 3].map(|word| u64::from_be_bytes(header.as_chunks().0[word]));
    let hosts = if client.content.goes_back() { 2 } else { 1 };
    let host = (0..hosts)
        .find(|&host| start & !(0xff << 48) == 1 << 56 | u64::from(client.frame_id(host)))?;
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
    Some((host, epoch, what))
}
