//! Steady traffic through one stream's gateways, and a strict account of what comes out.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hawser::Epoch;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use parking_lot::Mutex;

use crate::site::eventually;

/// The applications at both ends. The receiver's gateway must be framed.
pub struct Load {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    input: Mutex<UdpSocket>,
    account: Mutex<Account>,
    over: AtomicBool,
}

/// What the receiving application has been told.
#[derive(Clone, Debug, Default)]
pub struct Account {
    pub epochs: Vec<Epoch>,
    /// The last number of each epoch that its sender ended cleanly.
    pub clean_ends: Vec<u64>,
    pub delivered: u64,
    /// Reported lost or late.
    pub missed: u64,
    /// Tells this load's messages from those of another test that strays onto the same gateway.
    mark: u64,
    next: u64,
    /// The index of the last message, which unlike its number runs on across epochs.
    last_index: Option<u64>,
    breaches: Vec<String>,
}

impl Load {
    /// Sends from `input` to `gateway`, and reads `output`.
    pub fn start(
        input: UdpSocket,
        gateway: SocketAddr,
        output: UdpSocket,
        per_second: u32,
    ) -> Self {
        let mark = fastrand::u64(..);
        let account = Account { mark, ..Account::default() }.into();
        let shared = Arc::new(Shared { input: input.into(), account, over: false.into() });
        let (sending, reading) = (shared.clone(), shared.clone());
        let send = move || {
            let mut due = Instant::now();
            for index in (0..).take_while(|_| !sending.over.load(Ordering::Relaxed)) {
                sending.input.lock().send_to(&message(index, mark), gateway).ok();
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
                    reading.account.lock().enter(Frame::parse(&bytes[..len]).unwrap());
                }
            }
        };
        Self { shared, threads: vec![thread::spawn(send), thread::spawn(read)] }
    }

    /// Moves the sending application, as to another network.
    pub fn send_from(&self, input: UdpSocket) {
        *self.shared.input.lock() = input;
    }

    /// The account so far, in which there must be no breach.
    #[track_caller]
    pub fn account(&self) -> Account {
        let account = self.shared.account.lock().clone();
        assert_eq!(account.breaches, [""; 0]);
        account
    }

    /// Waits for more messages to be delivered, within the stream's `epochs`th epoch.
    #[track_caller]
    pub fn flows_in(&self, epochs: usize) {
        eventually("the epoch begins", || self.account().epochs.len() >= epochs);
        let before = self.account().delivered;
        eventually("messages are delivered", || self.account().delivered >= before + 50);
        assert_eq!(self.account().epochs.len(), epochs);
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.over.store(true, Ordering::Relaxed);
        let panics = self.threads.drain(..).filter_map(|thread| thread.join().err()).count();
        assert!(panics == 0 || thread::panicking());
    }
}

impl Account {
    fn enter(&mut self, Frame { epoch, body, .. }: Frame<'_>) {
        let numbers = match body {
            Body::NewEpoch => {
                self.require(!self.epochs.contains(&epoch), "an epoch came twice");
                self.epochs.push(epoch);
                self.next = 0;
                return;
            }
            Body::Message { seq, payload, .. } => {
                let index = payload.first_chunk().map(|&bytes| u64::from_be_bytes(bytes));
                let intact = index.is_some_and(|index| payload == message(index, self.mark));
                self.require(intact, "wrong bytes, or another test's");
                self.require(index > self.last_index, "out of order");
                (self.last_index, self.delivered) = (index, self.delivered + 1);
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

    fn require(&mut self, holds: bool, breach: &str) {
        if !holds {
            self.breaches.push(format!("at {}: {breach}", self.next));
        }
    }
}

/// Each message says which and whose it is, and the rest of it follows from that.
fn message(index: u64, mark: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(index);
    let filling = (0..random.usize(..1_200)).map(|_| random.u8(..));
    [index, mark].into_iter().flat_map(u64::to_be_bytes).chain(filling).collect()
}
