//! Watching real processes, with the tools that an operator would use.

mod commands;
mod metrics;
mod prometheus;

use std::net::UdpSocket;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use hawser_daemon::monitor::{self, EndpointStatus, Target};

use crate::site::{self, Service, Site, free_ports, output};

const GUIDE: &str = include_str!("../../../../../docs/monitoring.md");
const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

/// The places of the ends among the ports of `hawser init`. The relays follow.
const SENDER: u16 = 0;
const RECEIVER: u16 = 1;
const FIBRE: u16 = 2;

/// What `hawser init` writes, running.
struct Harbour {
    relays: Vec<Service>,
    _ends: [Service; 2],
    port: u16,
    site: Site,
}

impl Harbour {
    fn start() -> Self {
        Self::start_after(|_, _| {})
    }

    fn start_after(edit: impl FnOnce(&Site, u16)) -> Self {
        let (site, port) = (Site::new(), free_ports());
        site.run(&format!("init --port {port}"));
        edit(&site, port);
        let relays =
            ["fibre", "5g", "microwave"].map(|it| site.start(&format!("relay relay-{it}.toml")));
        let ends = ["receiver", "sender"].map(|end| site.start(&format!("endpoint {end}.toml")));
        let harbour = Self { relays: relays.into(), _ends: ends, port, site };
        eventually("the stream is up", || harbour.target(SENDER).get("/ready").ok());
        harbour
    }

    fn address(&self, place: u16) -> String {
        format!("127.0.0.1:{}", self.port + place)
    }

    fn target(&self, place: u16) -> Target {
        self.address(place).parse().unwrap()
    }

    fn endpoint(&self, place: u16) -> EndpointStatus {
        match self.target(place).status(1).unwrap().service {
            monitor::Service::Endpoint(endpoint) => *endpoint,
            relay => panic!("{relay:?}"),
        }
    }

    /// Sends a message every few milliseconds, until the result is dropped.
    fn traffic(&self) -> mpsc::Sender<()> {
        let (socket, gateway) = (UdpSocket::bind("127.0.0.1:0").unwrap(), self.address(SENDER));
        let (running, stopped) = mpsc::channel();
        thread::spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(3)) == Err(RecvTimeoutError::Timeout) {
                socket.send_to(&[7; 900], &gateway).unwrap();
            }
        });
        running
    }
}

/// Waits for something to be there, and gives it.
#[track_caller]
fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let mut seen = None;
    site::eventually(what, || {
        seen = look();
        seen.is_some()
    });
    seen.unwrap()
}

/// Every word of `text` that is the name of a metric of Hawser's.
fn metric_names(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_')
        .filter(|it| it.starts_with("hawser_"))
}
