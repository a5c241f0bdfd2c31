//! Steady traffic through one stream's gateways, and a strict check of what comes out.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hawser::Epoch;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_testkit::{Author, eventually};
use parking_lot::Mutex;

/// The applications at both ends. The receiver's gateway must be framed.
pub struct Load {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    input: Mutex<UdpSocket>,
    received: Mutex<Received>,
    over: AtomicBool,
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
    next: u64,
    /// The index of the last message, which unlike its number runs on across epochs.
    last_index: Option<u64>,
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
        let (author, received) = (Author::new(), Mutex::default());
        let shared = Arc::new(Shared { input: input.into(), received, over: false.into() });
        let (sending, reading) = (shared.clone(), shared.clone());
        let send = move || {
            let mut due = Instant::now();
            for index in (0..).take_while(|_| !sending.over.load(Ordering::Relaxed)) {
                let message = author.message(index, message_len(index));
                sending.input.lock().send_to(&message, gateway).ok();
                // A thread that was held up does not make up for it, or the reader would overflow.
                due = Instant::now().max(due + Duration::from_secs(1) / per_second);
                thread::sleep(due.saturating_duration_since(Instant::now()));
            }
        };
        output.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        socket2::SockRef::from(&output).set_recv_buffer_size(4 << 20).unwrap();
        let read = move || {
            let mut bytes = [0; 2_048];
            while !reading.over.load(Ordering::Relaxed) {
                if let Ok(len) = output.recv(&mut bytes) {
                    reading.received.lock().check(author, Frame::parse(&bytes[..len]).unwrap());
                }
            }
        };
        Self { shared, threads: vec![thread::spawn(send), thread::spawn(read)] }
    }

    /// Moves the sending application, as to another network.
    pub fn send_from(&self, input: UdpSocket) {
        *self.shared.input.lock() = input;
    }

    /// What has been received so far. It panics if any of that broke a promise.
    #[track_caller]
    pub fn received(&self) -> Received {
        let received = self.shared.received.lock().clone();
        assert_eq!(received.violations, [""; 0]);
        received
    }

    /// Waits for more messages to be delivered, within the stream's `epochs`th epoch.
    #[track_caller]
    pub fn flows_in(&self, epochs: usize) {
        eventually("the epoch begins", || self.received().epochs.len() >= epochs);
        let before = self.received().delivered;
        eventually("messages are delivered", || self.received().delivered >= before + 50);
        assert_eq!(self.received().epochs.len(), epochs);
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.over.store(true, Ordering::Relaxed);
        let panics = self.threads.drain(..).filter_map(|thread| thread.join().err()).count();
        assert!(panics == 0 || thread::panicking());
    }
}

impl Received {
    fn check(&mut self, author: Author, Frame { epoch, body, .. }: Frame<'_>) {
        let numbers = match body {
            Body::NewEpoch => {
                self.require(!self.epochs.contains(&epoch), "an epoch came twice");
                self.epochs.push(epoch);
                self.next = 0;
                return;
            }
            Body::Message { seq, payload, .. } => {
                match author.verify(payload, message_len) {
                    Ok(index) => {
                        self.require(Some(index) > self.last_index, "out of order");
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

fn message_len(index: u64) -> usize {
    Author::HEADER + fastrand::Rng::with_seed(index).usize(..1_200)
}
