//! The application behind each adapter.

use std::collections::HashSet;
use std::net::UdpSocket;
use std::ops::Range;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use hawser::{Endpoint, Epoch, Event, Events, Message};
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use socket2::SockRef;

use super::crane::Crane;
use super::judge::Records;
use super::program::{Built, Program};
use super::{Adapter, DEADLINE_MS, READER};
use crate::namespace::run;

/// What a program hears from any of the libraries.
pub enum Told {
    Epoch(Epoch),
    /// Its number, and the index that it carries.
    Message(Epoch, u64, usize),
    /// So many among these.
    Lost(Range<u64>, u64),
    Late(Epoch, Range<u64>),
    /// `next` and `clean`.
    End(Epoch, u64, bool),
}

pub struct Reader<'a> {
    adapter: Adapter,
    pub is_alive: bool,
    socket: UdpSocket,
    rings: PathBuf,
    events: Option<(Events, Option<Endpoint>)>,
    /// What reads the ring, if the test does not.
    built: Option<&'a Built>,
    program: Option<Program>,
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
    /// The epoch, the number and the index of each message that has come in a frame.
    pub framed: Vec<(Epoch, u64, usize)>,
    /// A switchboard gives the numbers, so `sent` is empty.
    is_switched: bool,
    pub records: Records,
}

impl<'a> Reader<'a> {
    /// It has not started yet.
    pub fn new(adapter: Adapter, rings: PathBuf, built: Option<&'a Built>) -> Self {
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
            built,
            program: None,
            framed: Vec::new(),
            is_switched: false,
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

    /// One that knows the numbers only from its frames.
    pub fn of_frames() -> Self {
        Self { is_switched: true, ..Self::new(Adapter::Framed, PathBuf::new(), None) }
    }

    pub fn start(&mut self, crane: &Crane) {
        match (self.adapter, crane) {
            _ if self.is_alive => {}
            (_, Crane::Linked { endpoint, .. }) => {
                self.events = Some((endpoint.events().unwrap(), None))
            }
            (Adapter::Ring, _) => {
                self.told_before.extend(self.last_told.drain(..));
                self.epoch = None;
                if let Some(built) = self.built {
                    self.program = Some(built.start(&self.rings, self.sent.len() % 2 == 1));
                    self.read(0);
                } else {
                    let endpoint = Endpoint::attach(&self.rings).unwrap();
                    self.events = Some((endpoint.events().unwrap(), Some(endpoint)));
                }
            }
            (Adapter::Tunnel, _) => _ = run("ip link set crane up"),
            _ => rustix::net::connect_unspec(&self.socket).unwrap(),
        }
        self.is_alive = true;
    }

    /// What is in a socket has been handed over, and must get into the record. So the socket stays, but hears nobody.
    pub fn die(&mut self) {
        self.program.take().into_iter().flat_map(Program::end).for_each(|it| self.note(it));
        match self.adapter {
            Adapter::Ring | Adapter::Linked => (self.kept, self.events) = (None, None),
            Adapter::Tunnel => _ = run("ip link set crane down"),
            _ => self.socket.connect(READER).unwrap(),
        }
        self.is_alive = false;
    }

    pub fn stall_and_read(&mut self, rng: &mut Rng) {
        let longest = if rng.u8(..6) == 0 { 2 * DEADLINE_MS } else { 20 };
        thread::sleep(Duration::from_millis(rng.u64(..longest)));
        self.read(rng.usize(..30));
    }

    /// Takes at most so many messages and events. The host behind a tunnel takes all.
    pub fn read(&mut self, most: usize) {
        if let Some((told, is_empty)) = self.program.as_mut().map(|it| it.read(most)) {
            told.into_iter().for_each(|it| self.note(it));
            if is_empty {
                self.last_told.clear();
            }
            return;
        }
        self.kept = None;
        let mut buffer = [0; 2_048];
        for _ in 0..if self.adapter == Adapter::Tunnel { usize::MAX } else { most } {
            if let Some((_, event)) = self.events.as_mut().and_then(|it| it.0.try_recv().ok()) {
                self.note_event(event);
            } else if let Ok(len) = self.socket.recv(&mut buffer) {
                match self.adapter {
                    Adapter::Framed => self.note_frame(Frame::parse(&buffer[..len]).unwrap()),
                    _ => _ = self.take(index(&buffer[..len])),
                }
            } else {
                if self.is_alive {
                    self.last_told.clear();
                }
                return;
            }
        }
    }

    fn take(&mut self, index: usize) -> (Epoch, u64) {
        let (epoch, seq) = self.sent[index];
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
        let told = match event {
            Event::NewEpoch(epoch) => Told::Epoch(epoch),
            Event::Message(it) => {
                let it = self.kept.insert(it);
                Told::Message(it.epoch(), it.seq(), index(it))
            }
            Event::Lost(these) => Told::Lost(these.clone(), these.end - these.start),
            Event::LostAmong { among, count, .. } => Told::Lost(among, count),
            Event::Late { epoch, numbers, .. } => Told::Late(epoch, numbers),
            Event::EpochEnded { epoch, next, clean, .. } => Told::End(epoch, next, clean),
            _ => return,
        };
        self.note(told);
    }

    fn note(&mut self, told: Told) {
        match told {
            Told::Epoch(epoch) => {
                if let Some(old) = self.epoch.replace(epoch).filter(|&it| it != epoch) {
                    assert!(self.records.of(old).told.end.is_some(), "{old:?} had no end");
                }
            }
            Told::Message(epoch, seq, index) => {
                assert_eq!((self.take(index), self.epoch), ((epoch, seq), Some(epoch)));
                self.told_before.clear();
                self.last_told.clear();
            }
            Told::Lost(these, count) if these.end - these.start == count => {
                self.lose(self.epoch.unwrap(), these)
            }
            Told::Lost(among, count) => {
                self.records.of(self.epoch.unwrap()).told.lost.push((among, count))
            }
            Told::Late(epoch, numbers) => self.records.of(epoch).told.late.push(numbers),
            Told::End(epoch, next, clean) => self.records.of(epoch).told.end = Some((next, clean)),
        }
    }

    fn note_frame(&mut self, Frame { epoch, body, .. }: Frame<'_>) {
        match body {
            Body::Message { seq, payload, .. } => {
                self.framed.push((epoch, seq.0, index(payload)));
                match self.is_switched {
                    true => self.records.of(epoch).taken.push(seq.0),
                    false => assert_eq!(self.take(index(payload)), (epoch, seq.0)),
                }
            }
            Body::Lost(it) => self.lose(epoch, it.start.0..it.end.0),
            Body::Late(it) => self.records.of(epoch).told.late.push(it.start.0..it.end.0),
            Body::EpochEnded { next, clean } => {
                self.records.of(epoch).told.end = Some((next.0, clean))
            }
            _ => {}
        }
    }
}

fn index(payload: &[u8]) -> usize {
    usize::from_be_bytes(payload.try_into().unwrap())
}
