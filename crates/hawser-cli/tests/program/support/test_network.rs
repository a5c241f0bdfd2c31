//! A console, a crane and a pool of relays whose files a test rewrites while they run.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};

use hawser::config::text::Text;
use hawser_daemon::log::Changes;
use hawser_daemon::log::Event;
use hawser_proto::{PoolSecret, PrivateKey, Rate, Role, StreamId, TokenClaims};
use hawser_testkit::reserve_address;

use crate::fixture::{Fixture, Service};
use crate::load::Load;

/// What the files will say when they are next written. Every stream has one path, through the pool,
/// so that no other path can hide what happens to it.
pub struct TestNetwork {
    pub fixture: Fixture,
    /// Goes at the top of both ends' files.
    pub preamble: String,
    /// The address of each relay that the ends list, by its name.
    pub pool: BTreeMap<&'static str, String>,
    pub streams: BTreeMap<u32, Stream>,
    /// Of each new stream.
    pub per_second: u32,
}

pub struct Stream {
    pub load: Load,
    /// Which secret its tokens are under, and when they expire.
    pub secret: u8,
    pub expires: u64,
    /// More keys of its `[[stream]]`, and more text after its path's keys.
    pub keys: String,
    pub more: String,
    input: SocketAddr,
    output: SocketAddr,
}

/// Both ends, running.
pub struct Ends {
    pub console: Service,
    pub crane: Service,
}

pub fn key(role: Role) -> PrivateKey {
    PrivateKey::from_bytes([role as u8 + 1; 32])
}

pub fn changes(started: usize, stopped: usize, rerouted: usize) -> Changes {
    Changes { started, stopped, rerouted }
}

impl TestNetwork {
    pub fn new() -> Self {
        let (preamble, pool, streams) = Default::default();
        Self { fixture: Fixture::new(), preamble, pool, streams, per_second: 200 }
    }

    /// Adds a stream, whose application starts to send at once.
    pub fn add_stream(&mut self, id: u32) -> &mut Stream {
        let [source, sink] = [(); 2].map(|()| UdpSocket::bind(reserve_address()).unwrap());
        let (input, output) = (reserve_address(), sink.local_addr().unwrap());
        let load = Load::start(source, input, sink, self.per_second);
        let (keys, more) = Default::default();
        let stream = Stream { load, secret: 0, expires: u64::MAX, keys, more, input, output };
        self.streams.entry(id).or_insert(stream)
    }

    pub fn stream(&mut self, id: u32) -> &mut Stream {
        self.streams.get_mut(&id).unwrap()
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
        for (file, role) in [("console.toml", Role::Sender), ("crane.toml", Role::Receiver)] {
            let head = format!("{}\npool.fibre.relays = [{relays}]\n", self.preamble);
            let streams = self.streams.iter().map(|(&id, stream)| stream.text(id, role));
            self.fixture.write(file, &(head + &streams.collect::<String>()));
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
        for stream in self.streams.values() {
            stream.load.flows_in(1);
        }
    }
}

impl Stream {
    fn text(&self, id: u32, role: Role) -> String {
        let Self { expires, keys, more, .. } = self;
        let claims =
            TokenClaims { stream: StreamId(id), role, rate: Rate(100_000_000), expires: *expires };
        let token = secret(self.secret).issue(claims).reveal();
        let (own, peer) = (key(role).reveal(), key(role.peer()).public());
        let (gateway, framed) =
            if role == Role::Sender { (self.input, false) } else { (self.output, true) };
        let role = role.to_text();
        format!(
            "[[stream]]\nname = 'stream-{id}'\nid = {id}\nrole = '{role}'\nkey = '{own}'\n\
             peer = '{peer}'\ngateway = '{gateway}'\nframed = {framed}\n{keys}\n\
             [[stream.path]]\nname = 'fibre'\nrate = '100Mbit/s'\npool = 'fibre'\n\
             pass = '{token}'\n{more}\n"
        )
    }
}

/// Stops a relay as its supervisor would. All its streams must move away. Returns how many it had.
#[track_caller]
pub fn drain(mut relay: Service) -> usize {
    relay.stop(rustix::process::Signal::TERM);
    let Event::Draining { streams } = relay.wait_for(|it| matches!(it, Event::Draining { .. }))
    else {
        unreachable!()
    };
    assert_eq!(relay.wait_for(|_| true), Event::Drained { streams: 0 });
    streams
}

fn secret(version: u8) -> PoolSecret {
    PoolSecret::from_bytes([version; 32])
}
