//! Steady traffic through one stream's gateways, and a strict check of what comes out.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use hawser::Epoch;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_testkit::{Author, eventually};
use parking_lot::Mutex;

use crate::background::Background;

/// The applications at both ends, with messages of many lengths.
pub struct Load {
    source: Source,
    sink: Sink,
}

/// The sending application. It sends until it is dropped.
pub struct Source {
    /// Its socket, and the gateway that it sends to.
    route: Arc<Mutex<(UdpSocket, SocketAddr)>>,
    per_second: Arc<AtomicU32>,
    author: Author,
    len: MessageLen,
    _thread: Background,
}

/// The length of the message with this index.
pub type MessageLen = fn(u64) -> usize;

/// A receiving application. Its gateway must be framed.
pub struct Sink {
    received: Arc<Mutex<Received>>,
    _thread: Background,
}

/// What the receiving application has been told.
#[derive(Clone, Debug, Default)]
pub struct Received {
    pub epochs: Vec<Epoch>,
    /// The last number of each epoch that its sender ended cleanly.
    pub clean_ends: Vec<u64>,
    pub delivered: u64,
    /// Reported lost or late.
    pub missed: u64,
    /// The indices of the first and the last message. Unlike numbers, they run on across epochs.
    pub first_index: Option<u64>,
    pub last_index: Option<u64>,
    next: u64,
    violations: Vec<String>,
}

impl Load {
    /// Sends from `input` to `gateway`, and reads `output`.
    pub fn start(
        input: UdpSocket,
        gateway: SocketAddr,
        output: UdpSocket,
        per_second: u32,
    ) -> Self {
        let len = |index| Author::HEADER + fastrand::Rng::with_seed(index).usize(..1_200);
        let source = Source::start(input, gateway, per_second, len);
        Self { sink: Sink::start(output, &source), source }
    }

    /// Moves the sending application, as to another network.
    pub fn send_from(&self, input: UdpSocket) {
        self.source.route.lock().0 = input;
    }

    /// Makes the sending application use another gateway.
    pub fn send_to(&self, gateway: SocketAddr) {
        self.source.route.lock().1 = gateway;
    }

    pub fn set_rate(&self, per_second: u32) {
        self.source.per_second.store(per_second, Relaxed);
    }

    /// Starts a second receiving application, as on another host.
    pub fn second_sink(&self, output: UdpSocket) -> Sink {
        Sink::start(output, &self.source)
    }

    #[track_caller]
    pub fn received(&self) -> Received {
        self.sink.received()
    }

    #[track_caller]
    pub fn flows_in(&self, epochs: usize) {
        self.sink.flows_in(epochs);
    }
}

impl Source {
    pub fn start(socket: UdpSocket, gateway: SocketAddr, per_second: u32, len: MessageLen) -> Self {
        let (route, author) = (Arc::new(Mutex::new((socket, gateway))), Author::new());
        let (sending, mut index, mut due) = (route.clone(), 0, Instant::now());
        let per_second = Arc::new(AtomicU32::new(per_second));
        let rate = per_second.clone();
        let send = move || {
            let Some(interval) = Duration::from_secs(1).checked_div(rate.load(Relaxed)) else {
                return thread::sleep(Duration::from_millis(10));
            };
            let route = sending.lock();
            route.0.send_to(&author.message(index, len(index)), route.1).ok();
            drop(route);
            index += 1;
            // A thread that was held up does not make up for it, or the reader would overflow.
            due = Instant::now().max(due + interval);
            thread::sleep(due.saturating_duration_since(Instant::now()));
        };
        Self { route, per_second, author, len, _thread: Background::repeat(send) }
    }
}

impl Sink {
    /// Reads `socket`, and expects the messages of `source` there.
    pub fn start(socket: UdpSocket, source: &Source) -> Self {
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        let (received, &Source { author, len, .. }) = (Arc::<Mutex<Received>>::default(), source);
        let (reading, mut buffer) = (received.clone(), [0; 2_048]);
        let read = move || {
            if let Ok(size) = socket.recv(&mut buffer) {
                let frame = Frame::parse(&buffer[..size]).unwrap();
                reading.lock().check(frame, |payload| author.verify(payload, len));
            }
        };
        Self { received, _thread: Background::repeat(read) }
    }

    /// What has been received so far. It panics if any of that broke a promise.
    #[track_caller]
    pub fn received(&self) -> Received {
        let received = self.received.lock().clone();
        assert_eq!(received.violations, [""; 0]);
        received
    }

    /// Waits for more messages to be delivered.
    #[track_caller]
    pub fn flows(&self) {
        let before = self.received().delivered;
        eventually("messages are delivered", || self.received().delivered >= before + 50);
    }

    /// Waits for more messages to be delivered, within the stream's `epochs`th epoch.
    #[track_caller]
    pub fn flows_in(&self, epochs: usize) {
        eventually("the epoch begins", || self.received().epochs.len() >= epochs);
        self.flows();
        assert_eq!(self.received().epochs.len(), epochs);
    }
}

impl Received {
    fn check(
        &mut self,
        Frame { epoch, body, .. }: Frame<'_>,
        verify: impl Fn(&[u8]) -> Result<u64, String>,
    ) {
        let numbers = match body {
            Body::NewEpoch => {
                self.require(!self.epochs.contains(&epoch), "an epoch came twice");
                self.epochs.push(epoch);
                self.next = 0;
                return;
            }
            Body::Message { seq, payload, .. } => {
                match verify(payload) {
                    Ok(index) => {
                        self.require(Some(index) > self.last_index, "out of order");
                        self.first_index.get_or_insert(index);
                        self.last_index = Some(index);
                    }
                    Err(found) => self.require(false, &format!("wrong bytes: {found}")),
                }
                self.delivered += 1;
                seq.0..seq.0 + 1
            }
            Body::Lost(range) => {
                self.missed += range.end.0 - range.start.0;
                range.start.0..range.end.0
            }
            Body::EpochEnded { next, clean } => {
                self.clean_ends.extend(clean.then_some(next.0));
                next.0..next.0
            }
            Body::Late(range) => return self.missed += range.end.0 - range.start.0,
            Body::LinkDown | Body::LinkUp => return,
            other => panic!("unexpected: {other:?}"),
        };
        self.require(self.epochs.last() == Some(&epoch), "not of the live epoch");
        self.require(numbers.start == self.next, "a number was skipped or repeated");
        self.next = numbers.end;
    }

    fn require(&mut self, holds: bool, violation: &str) {
        if !holds {
            self.violations.push(format!("at {}: {violation}", self.next));
        }
    }
}
