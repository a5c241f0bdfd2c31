//! A console, a crane and a pool of relays whose files a test rewrites while they run.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{SocketAddr, UdpSocket};
use std::sync::LazyLock;

use hawser::config::text::Text;
use hawser_daemon::log::{Changes, Event};
use hawser_proto::{ConnectionId, PoolSecret, PrivateKey, Rate, Role, TokenClaims};
use hawser_testkit::reserve_address;

use crate::fixture::{Fixture, Service};
use crate::load::Load;

pub const CONSOLE: Role = Role::Initiator;
pub const CRANE: Role = Role::Responder;
/// The name of the stream that each connection starts with. The console sends it.
pub const COMMANDS: &str = "commands";

/// What the files will say when they are next written. Every connection has one path, through the
/// pool, so that no other path can hide what happens to it.
pub struct TestNetwork {
    pub fixture: Fixture,
    /// Goes at the top of both ends' files.
    pub preamble: String,
    /// The address of each relay that the ends list, by its name.
    pub pool: BTreeMap<&'static str, String>,
    /// By id. Both ends call the peer `peer-ID`.
    pub connections: BTreeMap<u32, Connection>,
    /// The messages a second of each new stream.
    pub per_second: u32,
}

pub struct Connection {
    /// Which secret its tokens are under, and when they expire.
    pub secret: u8,
    pub expires: u64,
    /// The rate that they allow.
    pub rate: Rate,
    /// More text after its path's keys.
    pub more: String,
    pub streams: BTreeMap<&'static str, Stream>,
}

pub struct Stream {
    pub load: Load,
    /// More keys of its table, at both ends.
    pub keys: String,
    /// The gateways of its sender and its receiver.
    pub input: SocketAddr,
    pub output: SocketAddr,
    sender: Role,
}

/// Both ends, running.
pub struct Ends {
    pub console: Service,
    pub crane: Service,
}

impl Ends {
    pub fn of(&self, role: Role) -> &Service {
        if role == CONSOLE { &self.console } else { &self.crane }
    }
}

/// Each test has its own, since all ends of a host that have one key and id share their releases and generations.
pub fn key(role: Role) -> PrivateKey {
    static OF_RUN: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let mut random =
        fastrand::Rng::with_seed(OF_RUN.hash_one((std::thread::current().name(), role as u8)));
    PrivateKey::from_bytes(std::array::from_fn(|_| random.u8(..)))
}

pub fn changes(started: usize, stopped: usize, rerouted: usize) -> Changes {
    Changes { started, stopped, rerouted }
}

impl TestNetwork {
    pub fn new() -> Self {
        let (preamble, pool, connections) = Default::default();
        Self { fixture: Fixture::new(), preamble, pool, connections, per_second: 200 }
    }

    /// Adds a connection that has the one stream [`COMMANDS`].
    pub fn add_connection(&mut self, id: u32) -> &mut Connection {
        let (more, streams) = Default::default();
        let (expires, rate) = (u64::MAX, Rate(100_000_000));
        self.connections.insert(id, Connection { secret: 0, expires, rate, more, streams });
        self.add_stream(id, COMMANDS, CONSOLE);
        self.connection(id)
    }

    /// Adds a stream to a connection. Its application starts to send at once.
    pub fn add_stream(&mut self, id: u32, name: &'static str, sender: Role) -> &mut Stream {
        let [source, sink] = [(); 2].map(|()| UdpSocket::bind(reserve_address()).unwrap());
        let (input, output) = (reserve_address(), sink.local_addr().unwrap());
        let load = Load::start(source, input, sink, self.per_second);
        let stream = Stream { load, keys: String::new(), input, output, sender };
        self.connection(id).streams.entry(name).or_insert(stream)
    }

    pub fn connection(&mut self, id: u32) -> &mut Connection {
        self.connections.get_mut(&id).unwrap()
    }

    pub fn stream(&mut self, id: u32, name: &str) -> &mut Stream {
        self.connection(id).streams.get_mut(name).unwrap()
    }

    /// Takes a stream out of the files. Its applications go on.
    pub fn remove_stream(&mut self, id: u32, name: &str) -> Stream {
        self.connection(id).streams.remove(name).unwrap()
    }

    /// The applications of every stream.
    pub fn loads(&self) -> impl Iterator<Item = &Load> {
        self.connections.values().flat_map(|it| it.streams.values()).map(|stream| &stream.load)
    }

    pub fn write_relay(&self, name: &str, listen: &str, secrets: &[u8]) {
        let secrets: Vec<_> = secrets.iter().map(|&version| secret(version).reveal()).collect();
        let text =
            format!("listen = '{listen}'\nsecrets = {secrets:?}\nthreads = 2\ndrain = '25s'\n");
        self.fixture.write(&format!("{name}.toml"), &text);
    }

    /// Starts a relay under the first secret, and lists it.
    pub fn add_relay(&mut self, name: &'static str) -> Service {
        self.pool.insert(name, reserve_address().to_string());
        self.write_relay(name, &self.pool[name], &[0]);
        self.start_relay(name)
    }

    pub fn start_relay(&self, name: &str) -> Service {
        self.fixture.start(&format!("relay {name}.toml"))
    }

    /// Writes `console.toml` and `crane.toml`.
    pub fn write_ends(&self) {
        let relay = |(name, address)| format!("{{ name = '{name}', address = '{address}' }}");
        let relays = self.pool.iter().map(relay).collect::<Vec<_>>().join(", ");
        for (file, role) in [("console.toml", CONSOLE), ("crane.toml", CRANE)] {
            let (preamble, key) = (&self.preamble, key(role).reveal());
            let head = format!("{preamble}\nkey = '{key}'\npool.fibre.relays = [{relays}]\n");
            let peers = self.connections.iter().map(|(&id, connection)| connection.text(id, role));
            self.fixture.write(file, &(head + &peers.collect::<String>()));
        }
    }

    pub fn start_ends(&self) -> Ends {
        self.write_ends();
        let [crane, console] = ["endpoint crane.toml", "endpoint console.toml"]
            .map(|command| self.fixture.start(command));
        Ends { console, crane }
    }

    /// Writes the ends' files and has them read, one after the other, each with this effect.
    #[track_caller]
    pub fn deploy(&self, ends: &Ends, effect: Changes) {
        self.write_ends();
        assert_eq!(ends.console.reload(), Ok(effect));
        assert_eq!(ends.crane.reload(), Ok(effect));
    }

    /// Waits for more messages of every stream, none of which may have had a second epoch.
    #[track_caller]
    pub fn all_flow(&self) {
        for load in self.loads() {
            load.flows_in(1);
        }
    }
}

impl Connection {
    fn text(&self, id: u32, role: Role) -> String {
        let Self { expires, more, .. } = self;
        let (connection, rate) = (ConnectionId(id), self.rate);
        let claims = TokenClaims::new(connection, role, rate, *expires);
        let token = secret(self.secret).issue(claims).reveal();
        let streams = String::from_iter(self.streams.iter().map(|(name, it)| it.text(name, role)));
        let (public_key, role) = (key(role.peer()).public(), role.to_text());
        format!(
            "[[peer]]\nname = 'peer-{id}'\nid = {id}\nrole = '{role}'\npublic_key = '{public_key}'\n\
             {streams}[[peer.path]]\nname = 'fibre'\nrate = '100Mbit/s'\npool = 'fibre'\n\
             token = '{token}'\n{more}\n"
        )
    }
}

impl Stream {
    fn text(&self, name: &str, role: Role) -> String {
        let Self { keys, input, output, .. } = self;
        if role == self.sender {
            format!("[[peer.send]]\nname = '{name}'\ngateway = '{input}'\n{keys}\n")
        } else {
            format!(
                "[[peer.receive]]\nname = '{name}'\ngateway = '{output}'\nframed = true\n{keys}\n"
            )
        }
    }
}

/// Stops a relay as its supervisor would. All its connections must move away. Returns how many it
/// had.
#[track_caller]
pub fn drain(mut relay: Service) -> usize {
    relay.stop(rustix::process::Signal::TERM);
    let Event::Draining { connections } = relay.wait_for(|it| matches!(it, Event::Draining { .. }))
    else {
        unreachable!()
    };
    assert_eq!(relay.wait_for(|_| true), Event::Drained { connections: 0 });
    connections
}

fn secret(version: u8) -> PoolSecret {
    PoolSecret::from_bytes([version; 32])
}
