//! What the tests share: relays, the settings of connections through them, and a checker.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use hawser::config::{EndpointSettings, PathSocket, PeerSettings, RelaySettings, StreamSettings};
use hawser::{Direction, Endpoint, Event, Receiver, Sender};
use hawser_daemon::relay::Relay;
use hawser_proto::{
    ConnectionConfig, ConnectionId, DEFAULT_KEEP_ALIVE, PathConfig, PoolSecret, PrivateKey, Rate,
    Recode, RelayAddress, RelayConfig, Role, Route, Seq, TimeDelta, TokenClaims,
};
use hawser_testkit::Author;
pub use hawser_testkit::{TIMEOUT, reserve_address_on};

/// Long, so that most messages make it on any machine.
pub const DEADLINE: TimeDelta = TimeDelta::from_millis(300);
/// The stream that every connection has, from its initiator to its responder.
pub const STREAM: &str = "video";
const RATE: Rate = Rate(100_000_000);

pub const V4: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);
pub const V6: IpAddr = IpAddr::V6(std::net::Ipv6Addr::LOCALHOST);

thread_local! {
    static AUTHOR: Author = Author::new();
}

fn pool_secret() -> PoolSecret {
    PoolSecret::from_bytes([9; 32])
}

pub fn relay_config() -> RelayConfig {
    let secrets = vec![pool_secret()];
    RelayConfig {
        secrets,
        revoked: Vec::new(),
        max_connections: 1_000,
        max_rate: None,
        recode: Recode::Fitted,
    }
}

pub fn start_relay(ip: IpAddr, threads: usize) -> Relay {
    start_relay_at(reserve_address_on(ip), threads)
}

pub fn start_relay_at(listen: SocketAddr, threads: usize) -> Relay {
    let threads = NonZeroUsize::new(threads);
    let (config, drain) = (relay_config(), hawser::config::DEFAULT_DRAIN);
    Relay::start(RelaySettings {
        file_hash: None,
        lineage: None,
        listen,
        threads,
        metrics: None,
        api: None,
        dscp: None,
        ecn: true,
        drain,
        config,
        warnings: vec![],
    })
    .unwrap()
}

/// How the two ends of a path meet.
#[derive(Clone)]
pub enum Path {
    Pool(Vec<SocketAddr>),
    /// The responder listens here.
    Direct(SocketAddr),
}

impl Path {
    pub fn through(relay: &Relay) -> Self {
        Self::Pool(vec![relay.local_addr()])
    }

    pub fn route(&self, id: u32, role: Role) -> Route {
        match (self, role) {
            (Self::Pool(relays), _) => {
                let named =
                    |&address: &SocketAddr| RelayAddress { name: address.to_string(), address };
                let claims = TokenClaims {
                    console: Default::default(),
                    connection: ConnectionId(id),
                    role,
                    rate: RATE,
                    expires: 1 << 33,
                    drive: None,
                };
                Route::Relays {
                    pool: relays.iter().map(named).collect(),
                    token: pool_secret().issue(claims),
                }
            }
            (&Self::Direct(address), Role::Initiator) => Route::Connect(address),
            (Self::Direct(_), Role::Responder) => Route::Listen,
        }
    }

    fn bind(&self, role: Role) -> SocketAddr {
        match (self, role) {
            (Self::Pool(relays), _) => (relays[0].ip(), 0).into(),
            (Self::Direct(address), Role::Initiator) => (address.ip(), 0).into(),
            (&Self::Direct(address), Role::Responder) => address,
        }
    }
}

pub fn name(id: u32) -> String {
    format!("crane-{id}")
}

pub fn stream(name: &str, direction: Direction) -> StreamSettings {
    StreamSettings { deadline: DEADLINE, ..StreamSettings::new(name, direction) }
}

/// One end of connection `id`, with [`STREAM`]. Its paths are named by their places.
///
/// It has `same_host`, since with no claim a busy host's queues can look like a hidden pause.
pub fn peer(id: u32, role: Role, paths: &[Path]) -> PeerSettings {
    let key = |role| PrivateKey::from_bytes([1 + role as u8; 32]);
    let config = |path: &Path| PathConfig {
        rate: RATE,
        is_rate_assumed: false,
        mtu: 1400,
        min_delay: TimeDelta::ZERO,
        min_delay_back: TimeDelta::ZERO,
        metered: false,
        route: path.route(id, role),
    };
    let socket = |(place, path): (usize, &Path)| PathSocket {
        names: Vec::new(),
        name: place.to_string(),
        bind: path.bind(role),
        interface: None,
        shared_interface: false,
        dscp: None,
        ecn: true,
        has_token_rate: false,
    };
    let direction = if role == Role::Initiator { Direction::Send } else { Direction::Receive };
    PeerSettings {
        file: None,
        name: name(id),
        consoles: Default::default(),
        second_keys: Default::default(),
        config: ConnectionConfig {
            id: ConnectionId(id),
            role,
            key: key(role),
            peers: vec![key(role.peer()).public().into()],
            handover: None,
            keep_alive: DEFAULT_KEEP_ALIVE,
            importance: 0,
            generation: 0,
            clock_error: Some(TimeDelta::ZERO),
            paths: paths.iter().map(config).collect(),
        },
        state_directory: None,
        same_host: true,
        sockets: paths.iter().enumerate().map(socket).collect(),
        streams: vec![stream(STREAM, direction)],
        drive: Vec::new(),
        token_version: 0,
    }
}

pub fn settings(threads: usize, peers: impl IntoIterator<Item = PeerSettings>) -> EndpointSettings {
    let peers = peers.into_iter().collect();
    EndpointSettings { threads: NonZeroUsize::new(threads), peers, ..EndpointSettings::default() }
}

/// An endpoint with one end of connection 1.
pub fn open(role: Role, paths: &[Path]) -> Endpoint {
    Endpoint::with_settings(settings(1, [peer(1, role, paths)])).unwrap()
}

/// The message of this stream and number. Most are small; a few are empty or span datagrams.
pub fn message(id: u32, seq: Seq) -> Vec<u8> {
    let index = u64::from(id) << 32 | seq.0;
    let mut rng = fastrand::Rng::with_seed(index);
    let len = [0, 96, 96, 1200, 1200, 1200, rng.usize(..4000)][rng.usize(..7)];
    AUTHOR.with(|author| author.message(index, len))
}

#[track_caller]
pub fn eventually(what: &str, holds: impl FnMut() -> bool) {
    hawser_testkit::poll_every(Duration::from_millis(2), what, holds);
}

/// Checks that an epoch's messages are right, and with its losses cover each number once.
#[derive(Default)]
pub struct Checker {
    pub next: u64,
    pub delivered: u64,
}

impl Checker {
    pub fn message(&mut self, id: u32, seq: Seq, bytes: &[u8]) {
        assert_eq!(seq.0, self.next);
        assert!(
            bytes == message(id, seq),
            "stream {id}: {seq:?} is {}",
            AUTHOR.with(|author| author.describe(bytes))
        );
        self.next += 1;
        self.delivered += 1;
    }

    pub fn lost(&mut self, range: Range<Seq>) {
        assert!(range.start.0 == self.next && !range.is_empty(), "{range:?} at {}", self.next);
        self.next = range.end.0;
    }
}

/// Both handles of a stream, in an epoch.
pub struct Line {
    pub id: u32,
    pub sender: Sender,
    pub receiver: Receiver,
    pub sent: u64,
    pub checker: Checker,
    pub events: Vec<Event>,
    /// The ends have `same_host`, so no queue can look like a hidden pause.
    pub has_exact_clock: bool,
}

impl Line {
    pub fn new(id: u32, console: &Endpoint, crane: &Endpoint) -> Self {
        Self::named(id, STREAM, console, crane)
    }

    pub fn named(id: u32, stream: &str, from: &Endpoint, to: &Endpoint) -> Self {
        let sender = from.peer(&name(id)).unwrap().sender(stream).unwrap();
        let receiver = to.peer(&name(id)).unwrap().receiver(stream).unwrap();
        sender.wait_for_epoch(TIMEOUT).unwrap();
        let (checker, events) = Default::default();
        Self { id, sender, receiver, sent: 0, checker, events, has_exact_clock: true }
    }

    pub fn send(&mut self, count: usize) {
        for _ in 0..count {
            let sent = self.sender.send(&message(self.id, Seq(self.sent))).unwrap();
            assert_eq!(sent.seq, self.sent);
            self.sent += 1;
        }
    }

    /// Reads what is waiting, and returns whether all that was sent is accounted for.
    pub fn read(&mut self) -> bool {
        while let Ok(event) = self.receiver.try_recv() {
            match event {
                Event::Message(message) => {
                    self.checker.message(self.id, Seq(message.seq()), &message)
                }
                Event::Lost(range) => self.checker.lost(Seq(range.start)..Seq(range.end)),
                Event::Late { numbers, .. } if self.has_exact_clock => {
                    assert_eq!(numbers, self.checker.next - 1..self.checker.next)
                }
                Event::Late { numbers, .. } => {
                    let next = self.checker.next;
                    assert!(numbers.end <= next && !numbers.is_empty(), "{numbers:?} at {next}");
                }
                Event::NewEpoch(_)
                | Event::EpochEnded { .. }
                | Event::LinkDown
                | Event::LinkUp
                | Event::Alarm(_) => self.events.push(event),
                other => panic!("unexpected: {other:?}"),
            }
        }
        self.checker.next == self.sent
    }
}

/// Sends on every line until each has delivered 100 more, and checks that all is accounted for. Many lines could overload a
/// thread, so each of their rounds waits until the one before is accounted for.
pub fn exercise(lines: &mut [Line]) {
    let goals: Vec<_> = lines.iter().map(|line| line.checker.delivered + 100).collect();
    eventually("messages get through", || {
        if lines.len() < 20 || lines.iter().all(|line| line.checker.next == line.sent) {
            lines.iter_mut().for_each(|line| line.send(3));
        }
        let arrived = |(line, &goal): (&mut Line, _)| {
            line.read();
            line.checker.delivered >= goal
        };
        lines.iter_mut().zip(&goals).map(arrived).filter(|&arrived| !arrived).count() == 0
    });
    eventually("every number is accounted for", || lines.iter_mut().all(Line::read));
}
