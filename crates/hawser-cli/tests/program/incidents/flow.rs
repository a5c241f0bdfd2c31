//! The two applications of one direction, and their own record of which messages came.

use std::collections::HashSet;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use parking_lot::Mutex;

use crate::background::Background;

pub struct Flow {
    route: [SocketAddr; 2],
    record: Arc<Mutex<Record>>,
    pub source: Option<Background>,
    pub sink: Option<Background>,
}

#[derive(Default)]
struct Record {
    sent: Vec<Instant>,
    came: HashSet<usize>,
}

impl Flow {
    /// It listens, but sends nothing yet.
    pub fn new(route: [SocketAddr; 2]) -> Self {
        let mut flow = Self { route, record: Arc::default(), source: None, sink: None };
        flow.listen();
        flow
    }

    pub fn send(&mut self, per_second: u32) {
        let (socket, gateway) = (UdpSocket::bind("127.0.0.1:0").unwrap(), self.route[0]);
        let record = self.record.clone();
        self.source = Some(Background::repeat(move || {
            sleep(Duration::from_secs(1) / per_second);
            let sent = &mut record.lock().sent;
            socket.send_to(&sent.len().to_le_bytes(), gateway).ok();
            sent.push(Instant::now());
        }));
    }

    pub fn listen(&mut self) {
        let (socket, record) = (UdpSocket::bind(self.route[1]).unwrap(), self.record.clone());
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        let mut bytes = [0; 256];
        self.sink = Some(Background::repeat(move || {
            if let Ok(size) = socket.recv(&mut bytes)
                && let Body::Message { payload, .. } = Frame::parse(&bytes[..size]).unwrap().body
            {
                record.lock().came.insert(usize::from_le_bytes(payload.try_into().unwrap()));
            }
        }));
    }

    /// For each message that was sent from then on: when, and whether it has come.
    pub fn since(&self, start: Instant) -> Vec<(Instant, bool)> {
        let Record { sent, came } = &*self.record.lock();
        let all = sent.iter().enumerate().map(|(index, &at)| (at, came.contains(&index)));
        all.filter(|it| it.0 >= start).collect()
    }
}
