//! Gateways whose streams an overloaded sender pauses and resumes.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser::Epoch;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log::{Event, Numbers};
use hawser_testkit::{poll_every, reserve_address};
use parking_lot::Mutex;
use rustix::process::Signal;

use crate::background::Background;
use crate::direct::*;
use crate::fixture::Fixture;
use crate::test_network::CRANE;

const STREAMS: usize = 8;

/// The applications at both ends of a stream. Each message says its place among the sends.
struct Stream {
    input: SocketAddr,
    output: SocketAddr,
    socket: UdpSocket,
    sent: u64,
    /// The place of each delivered message, by its epoch and number.
    delivered: Arc<Mutex<BTreeMap<(u64, u64), u64>>>,
    _reader: Background,
}

impl Stream {
    fn new() -> Self {
        let [input, output] = [(); 2].map(|()| reserve_address());
        let delivered = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let (socket, shared) = (UdpSocket::bind(output).unwrap(), delivered.clone());
        socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        let _reader = Background::repeat(move || {
            let mut buffer = [0; 2_048];
            let Ok(len) = socket.recv(&mut buffer) else { return };
            let Frame { epoch, body, .. } = Frame::parse(&buffer[..len]).unwrap();
            if let Body::Message { seq, payload, .. } = body {
                let place = u64::from_be_bytes(*payload.first_chunk().unwrap());
                shared.lock().insert((epoch.0, seq.0), place);
            }
        });
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        Self { input, output, socket, sent: 0, delivered, _reader }
    }

    fn send(&mut self) {
        let mut message = [0; 1_000];
        message[..8].copy_from_slice(&self.sent.to_be_bytes());
        self.socket.send_to(&message, self.input).unwrap();
        self.sent += 1;
    }

    fn last_place(&self) -> Option<u64> {
        self.delivered.lock().values().max().copied()
    }
}

/// How much is paused depends on the machine, so that is not asserted.
#[test]
fn each_message_keeps_the_number_of_its_place_through_pauses() {
    hawser_testkit::outlast_boot();
    let (fixture, port) = (Fixture::new(), reserve_address());
    let mut streams = [(); STREAMS].map(|()| Stream::new());
    let named = || streams.iter().enumerate().map(|(index, it)| (format!("video-{index}"), it));
    let keys = "deadline = '300ms'";
    let received = Vec::from_iter(named().map(|(name, it)| receives(&name, it.output, keys)));
    // A thread never pauses the only priority of its only peer.
    let priorities = ["normal", "low"].map(|it| format!("{keys}\npriority = '{it}'"));
    let sent = named().zip(priorities.iter().cycle());
    let sent = Vec::from_iter(sent.map(|((name, it), keys)| sends(&name, it.input, keys)));
    let _crane =
        start_end(&fixture, "crane.toml", CRANE, &peer(CRANE, "console", 1, port, &received));
    let mut sender = console(&fixture, 1, port, &sent);
    let epochs = [(); STREAMS].map(|()| sender.wait_for(|it| matches!(it, Event::NewEpoch { .. })));

    for (while_stopped, while_running) in [(800, 50), (100, 100)] {
        // The sender gets a small share of the time, and is stopped in the middle of its turns.
        let end = Instant::now() + Duration::from_millis(1_500);
        while Instant::now() < end {
            for (signal, count) in [(Signal::STOP, while_stopped), (Signal::CONT, while_running)] {
                sender.signal(signal);
                (0..count).for_each(|_| streams.iter_mut().for_each(Stream::send));
            }
        }
        let from = streams[0].sent;
        poll_every(Duration::from_millis(5), "all streams are delivered again", || {
            streams.iter_mut().for_each(Stream::send);
            streams.iter().all(|it| it.last_place() >= Some(from))
        });
    }
    sender.stop(Signal::TERM);

    let events = sender.last_events();
    // After a very long stall of the machine there can be another epoch, whose numbers start anew.
    let is_first = |epoch| epochs.contains(&Event::NewEpoch { epoch });
    for stream in &streams {
        let delivered = stream.delivered.lock();
        for (&(epoch, number), &place) in delivered.iter() {
            assert!(
                number == place || !is_first(Epoch(epoch)),
                "message {place} has number {number}"
            );
        }
    }
    for event in events {
        match event {
            Event::EpochEnded { epoch, next, clean: true, .. } if is_first(epoch) => {
                assert_eq!(next, streams[0].sent, "each message has a number");
            }
            // A line that sums others up may have delivered messages among its own.
            Event::Shed { among: Numbers { epoch, first, count }, shed } => {
                let among = (epoch.0, first)..(epoch.0, first + count);
                let delivered =
                    streams.iter().map(|it| it.delivered.lock().range(among.clone()).count());
                assert!(delivered.sum::<usize>() as u64 <= count - shed, "a shed message came");
            }
            _ => {}
        }
    }
}
