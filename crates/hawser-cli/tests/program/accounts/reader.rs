//! The application behind each adapter.

use std::collections::HashSet;
use std::net::UdpSocket;
use std::ops::Range;
use std::path::PathBuf;

use hawser::{Endpoint, Epoch, Event, Events, Message};
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use socket2::SockRef;

use super::crane::Crane;
use super::judge::Records;
use super::{Adapter, READER};
use crate::namespace::run;

pub struct Reader {
    adapter: Adapter,
    pub is_alive: bool,
    socket: UdpSocket,
    rings: PathBuf,
    events: Option<(Events, Option<Endpoint>)>,
    /// It keeps its last message until the next read, so a stall makes that late.
    kept: Option<Message>,
    /// The losses that this program heard of in a read that was cut short. A ring is released only once no report waits.
    last_told: Vec<(Epoch, u64)>,
    /// Those of a dead program's final read on a ring. Each may be told once more, before the next message.
    told_before: HashSet<(Epoch, u64)>,
    /// The last one that this program has seen begin.
    pub epoch: Option<Epoch>,
    /// The epoch and the number of each message, by the index that it carries.
    pub sent: Vec<(Epoch, u64)>,
    pub records: Records,
}

impl Reader {
    /// It has not started yet.
    pub fn new(adapter: Adapter, rings: PathBuf) -> Self {
        let socket = UdpSocket::bind(("0.0.0.0", READER.port())).unwrap();
        socket.set_nonblocking(true).unwrap();
        // A stall must fill it, but a tunnel answers only for the way to the host.
        let room = if adapter == Adapter::Tunnel { 4 << 20 } else { 16 << 10 };
        SockRef::from(&socket).set_recv_buffer_size(room).unwrap();
        let (events, kept, last_told, told_before, sent, records) = Default::default();
        let mut reader = Self {
            adapter,
            is_alive: true,
            socket,
            rings,
            events,
            kept,
            last_told,
            told_before,
            epoch: None,
            sent,
            records,
        };
        reader.die();
        reader
    }

    pub fn start(&mut self, crane: &Crane) {
        match (self.adapter, crane) {
            _ if self.is_alive => {}
            (_, Crane::Linked { endpoint, .. }) => {
                self.events = Some((endpoint.events().unwrap(), None))
            }
            (Adapter::Ring, _) => {
                let endpoint = Endpoint::attach(&self.rings).unwrap();
                self.events = Some((endpoint.events().unwrap(), Some(endpoint)));
                self.told_before.extend(self.last_told.drain(..));
                self.epoch = None;
            }
            (Adapter::Tunnel, _) => _ = run("ip link set crane up"),
            _ => rustix::net::connect_unspec(&self.socket).unwrap(),
        }
        self.is_alive = true;
    }

    /// What is in a socket has been handed over, and must get into the record. So the socket stays, but hears nobody.
    pub fn die(&mut self) {
        match self.adapter {
            Adapter::Ring | Adapter::Linked => (self.kept, self.events) = (None, None),
            Adapter::Tunnel => _ = run("ip link set crane down"),
            _ => self.socket.connect(READER).unwrap(),
        }
        self.is_alive = false;
    }

    /// Takes at most so many messages and events. The host behind a tunnel takes all.
    pub fn read(&mut self, most: usize) {
        self.kept = None;
        let mut buffer = [0; 2_048];
        for _ in 0..if self.adapter == Adapter::Tunnel { usize::MAX } else { most } {
            if let Some((_, event)) = self.events.as_mut().and_then(|it| it.0.try_recv().ok()) {
                self.note_event(event);
            } else if let Ok(len) = self.socket.recv(&mut buffer) {
                match self.adapter {
                    Adapter::Framed => self.note_frame(Frame::parse(&buffer[..len]).unwrap()),
                    _ => _ = self.take(&buffer[..len]),
                }
            } else {
                if self.is_alive {
                    self.last_told.clear();
                }
                return;
            }
        }
    }

    fn take(&mut self, payload: &[u8]) -> (Epoch, u64) {
        let (epoch, seq) = self.sent[usize::from_be_bytes(payload.try_into().unwrap())];
        self.records.of(epoch).taken.push(seq);
        (epoch, seq)
    }

    fn lose(&mut self, epoch: Epoch, these: Range<u64>) {
        self.last_told.extend(these.clone().map(|seq| (epoch, seq)));
        let lost = &mut self.records.of(epoch).told.lost;
        for seq in these.filter(|&it| !self.told_before.remove(&(epoch, it))) {
            match lost.last_mut().filter(|it| it.0.end == seq && it.0.start + it.1 == seq) {
                Some((run, count)) => (run.end, *count) = (seq + 1, *count + 1),
                None => lost.push((seq..seq + 1, 1)),
            }
        }
    }

    fn note_event(&mut self, event: Event) {
        match event {
            Event::NewEpoch(epoch) => {
                if let Some(old) = self.epoch.replace(epoch).filter(|&it| it != epoch) {
                    assert!(self.records.of(old).told.end.is_some(), "{old:?} had no end");
                }
            }
            Event::Message(it) => {
                assert_eq!(self.take(&it), (self.epoch.unwrap(), it.seq()));
                self.kept = Some(it);
                self.told_before.clear();
                self.last_told.clear();
            }
            Event::Lost(these) => self.lose(self.epoch.unwrap(), these),
            Event::LostAmong { among, count, .. } => {
                self.records.of(self.epoch.unwrap()).told.lost.push((among, count))
            }
            Event::Late { epoch, numbers, .. } => self.records.of(epoch).told.late.push(numbers),
            Event::EpochEnded { epoch, next, clean, .. } => {
                self.records.of(epoch).told.end = Some((next, clean))
            }
            _ => {}
        }
    }

    fn note_frame(&mut self, Frame { epoch, body, .. }: Frame<'_>) {
        match body {
            Body::Message { seq, payload, .. } => assert_eq!(self.take(payload), (epoch, seq.0)),
            Body::Lost(it) => self.lose(epoch, it.start.0..it.end.0),
            Body::Late(it) => self.records.of(epoch).told.late.push(it.start.0..it.end.0),
            Body::EpochEnded { next, clean } => {
                self.records.of(epoch).told.end = Some((next.0, clean))
            }
            _ => {}
        }
    }
}
