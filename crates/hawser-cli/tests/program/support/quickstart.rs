//! What `hawser init` writes: one stream over three relays, here on ports of the test's own.

use std::net::{SocketAddr, UdpSocket};

use hawser_daemon::monitor::Target;
use hawser_testkit::{eventually, reserve_ports};

use crate::fixture::{Fixture, Service};
use crate::load::{MessageLen, Sink, Source};

pub const PATHS: [&str; 3] = ["fibre", "5g", "microwave"];

// Offsets from the first port. Each is a process's UDP port and also its TCP port for metrics. The
// other relays follow the fibre's, and offsets 5 to 9 are for the test.
pub const SENDER: u16 = 0;
pub const RECEIVER: u16 = 1;
pub const FIBRE: u16 = 2;

/// The files, which a test may edit before it starts any process.
pub struct Quickstart {
    pub fixture: Fixture,
    pub port: u16,
}

/// All five processes.
pub struct Services {
    pub relays: Vec<Service>,
    _ends: [Service; 2],
}

impl Quickstart {
    pub fn new() -> Self {
        Self::with("")
    }

    /// With more arguments for `hawser init`.
    pub fn with(arguments: &str) -> Self {
        let (fixture, port) = (Fixture::new(), reserve_ports());
        fixture.run(&format!("init --port {port} --metrics-port {port} {arguments}"));
        Self { fixture, port }
    }

    pub fn address(&self, offset: u16) -> SocketAddr {
        ([127, 0, 0, 1], self.port + offset).into()
    }

    pub fn target(&self, offset: u16) -> Target {
        self.address(offset).to_string().parse().unwrap()
    }

    /// What `hawser status` prints for one process.
    pub fn status(&self, offset: u16) -> String {
        self.fixture.run(&format!("status {}", self.address(offset)))
    }

    /// Starts the sending application.
    pub fn source(&self, per_second: u32, len: MessageLen) -> Source {
        Source::start(
            UdpSocket::bind("127.0.0.1:0").unwrap(),
            self.address(SENDER),
            per_second,
            len,
        )
    }

    /// Starts the application of the receiver at `offset`, and turns on frames in its `NAME.toml`.
    pub fn sink(&self, name: &str, offset: u16, source: &Source) -> Sink {
        self.fixture.edit(&format!("{name}.toml"), "#framed", "framed");
        Sink::start(UdpSocket::bind(self.address(offset)).unwrap(), source)
    }

    pub fn start_relay(&self, path: &str) -> Service {
        self.fixture.start(&format!("relay relay-{path}.toml"))
    }

    pub fn start_relays(&self) -> [Service; 3] {
        PATHS.map(|path| self.start_relay(path))
    }

    /// Starts the endpoint whose file is `NAME.toml`.
    pub fn start_end(&self, name: &str) -> Service {
        self.fixture.start(&format!("endpoint {name}.toml"))
    }

    pub fn start_ends(&self) -> [Service; 2] {
        ["sender", "receiver"].map(|name| self.start_end(name))
    }

    /// Starts every process, and waits until the stream is up.
    pub fn start(&self) -> Services {
        let relays = self.start_relays().into();
        let ends = ["receiver", "sender"].map(|name| self.start_end(name));
        eventually("the stream is up", || self.target(SENDER).get("/ready").is_ok());
        Services { relays, _ends: ends }
    }
}
