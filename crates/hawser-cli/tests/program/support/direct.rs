//! Ends with one direct path to each peer, a slow link, and applications that keep all that they are told.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use hawser::Epoch;
use hawser::config::text::Text;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_proto::Role;
use hawser_testkit::{eventually, reserve_address};
use parking_lot::Mutex;

use crate::background::Background;
use crate::fixture::{Fixture, Service};
use crate::test_network::{CONSOLE, key};

/// Longer than any stall of a busy machine.
pub const LONG: &str = "deadline = '5s'";

/// The table of a peer. A console connects to `address`, and a crane listens there.
pub fn peer(role: Role, name: &str, id: u32, address: SocketAddr, streams: &[String]) -> String {
    let way = if role == CONSOLE { "connect" } else { "listen" };
    let (public_key, role, streams) = (key(role.peer()).public(), role.to_text(), streams.concat());
    format!(
        "[[peer]]\nname = '{name}'\nid = {id}\nrole = '{role}'\npublic_key = '{public_key}'\n\
         same_host = true\n{streams}[[peer.path]]\nname = 'direct'\n{way} = '{address}'\n"
    )
}

pub fn sends(name: &str, gateway: SocketAddr, keys: &str) -> String {
    format!("[[peer.send]]\nname = '{name}'\ngateway = '{gateway}'\n{keys}\n")
}

pub fn receives(name: &str, gateway: SocketAddr, keys: &str) -> String {
    format!("[[peer.receive]]\nname = '{name}'\ngateway = '{gateway}'\nframed = true\n{keys}\n")
}

pub fn write_end(fixture: &Fixture, file: &str, role: Role, text: &str) {
    fixture.write(file, &format!("key = '{}'\n{text}", key(role).reveal()));
}

pub fn start_end(fixture: &Fixture, file: &str, role: Role, text: &str) -> Service {
    write_end(fixture, file, role, text);
    fixture.start(&format!("endpoint {file}"))
}

/// A console with these streams, which connects to `crane`.
pub fn console(fixture: &Fixture, id: u32, crane: SocketAddr, streams: &[String]) -> Service {
    let file = format!("console-{id}.toml");
    start_end(fixture, &file, CONSOLE, &peer(CONSOLE, "crane", id, crane, streams))
}

/// An application that sends about 500 datagrams a second, until it is dropped.
pub fn keep_sending(gateway: SocketAddr) -> Background {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    Background::repeat(move || {
        socket.send_to(b"up", gateway).unwrap();
        thread::sleep(Duration::from_millis(2));
    })
}

/// Delays each datagram between one console and a crane.
pub struct SlowLink {
    /// Where the console connects.
    pub address: SocketAddr,
    _thread: Background,
}

impl SlowLink {
    pub fn new(crane: SocketAddr, delay: Duration) -> Self {
        let address = reserve_address();
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
        let (mut console, mut queue) = (None, VecDeque::new());
        let thread = Background::repeat(move || {
            let mut buffer = [0; 2_048];
            if let Ok((len, from)) = socket.recv_from(&mut buffer) {
                console = if from == crane { console } else { Some(from) };
                let to = if from == crane { console } else { Some(crane) };
                queue.extend(to.map(|to| (Instant::now() + delay, to, buffer[..len].to_vec())));
            }
            while let Some((_, to, bytes)) = queue.pop_front_if(|it| it.0 <= Instant::now()) {
                socket.send_to(&bytes, to).unwrap();
            }
        });
        Self { address, _thread: thread }
    }
}

/// An application that reads frames.
pub struct Reader {
    pub address: SocketAddr,
    runs: Arc<Mutex<Vec<Run>>>,
    _thread: Background,
}

/// Frames of one epoch, with none of another epoch between them.
#[derive(Clone, Debug)]
pub struct Run {
    pub epoch: Epoch,
    pub delivered: u64,
    pub lost: u64,
    /// `next` and `clean`.
    pub end: Option<(u64, bool)>,
}

impl Reader {
    pub fn new() -> Self {
        Self::at(reserve_address())
    }

    pub fn at(address: SocketAddr) -> Self {
        let runs = Arc::<Mutex<Vec<Run>>>::default();
        let (socket, shared) = (UdpSocket::bind(address).unwrap(), runs.clone());
        socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        let thread = Background::repeat(move || {
            let mut buffer = [0; 2_048];
            if let Ok(len) = socket.recv(&mut buffer) {
                note(&mut shared.lock(), Frame::parse(&buffer[..len]).unwrap());
            }
        });
        Self { address, runs, _thread: thread }
    }

    pub fn runs(&self) -> Vec<Run> {
        self.runs.lock().clone()
    }

    /// Waits until there are this many runs or more, and the last has had some messages.
    #[track_caller]
    pub fn flows_in(&self, runs: usize) -> Vec<Run> {
        let flows = |it: &[Run]| it.len() >= runs && it[it.len() - 1].delivered >= 50;
        eventually("messages get through", || flows(&self.runs.lock()));
        self.runs.lock().clone()
    }
}

fn note(runs: &mut Vec<Run>, Frame { epoch, body, .. }: Frame<'_>) {
    if runs.last().is_none_or(|run| run.epoch != epoch) {
        runs.push(Run { epoch, delivered: 0, lost: 0, end: None });
    }
    let run = runs.last_mut().unwrap();
    match body {
        Body::Message { .. } => run.delivered += 1,
        Body::Lost(range) => run.lost += range.end.0 - range.start.0,
        Body::EpochEnded { next, clean } => run.end = Some((next.0, clean)),
        _ => {}
    }
}
