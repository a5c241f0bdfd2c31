//! Two ends and three relays with traffic both ways, behind links that a test can spoil.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use hawser_daemon::log::Line;
use hawser_testkit::eventually;
use parking_lot::Mutex;

use crate::background::Background;
use crate::fixture::Service;
use crate::load::Load;
use crate::proxy::Direction::{self, ToEnd, ToRelay};
use crate::proxy::Proxy;
use crate::quickstart::{PATHS, Quickstart, RECEIVER, SENDER};

pub const ENDS: [&str; 2] = ["sender", "receiver"];
/// The offsets of the gateways of the stream `back`.
const BACK: [u16; 2] = [5, 6];

/// One direction of one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    pub delay_ms: u64,
    /// The share that it loses, in bursts of three on average. At 1 it is cut.
    pub loss: f64,
}

/// For each path: from the sender, and to it.
pub type Links = [[Link; 2]; 3];

pub struct Site {
    pub ends: [Option<Service>; 2],
    pub relays: Vec<Service>,
    pub loads: Vec<Load>,
    pub links: Arc<Mutex<Links>>,
    _hops: Vec<(Proxy, [Background; 2])>,
    pub quickstart: Quickstart,
}

impl Site {
    /// Each end sends so many messages a second. The sender knows its peer by the name `console`.
    pub fn start(links: Links, per_second: [u32; 2]) -> Self {
        let mut site = Self::without_ends(links);
        let bind = |address| UdpSocket::bind(address).unwrap();
        for ([to, from], rate) in site.routes().into_iter().zip(per_second) {
            site.loads.push(Load::start(bind(([127, 0, 0, 1], 0).into()), to, bind(from), rate));
        }
        [1, 0].into_iter().for_each(|end| site.start_end(end));
        let busy = site.loads.iter().zip(per_second).filter(|it| it.1 > 0);
        busy.for_each(|(it, _)| eventually("messages flow", || it.received().delivered > 3));
        site
    }

    /// Neither the ends nor their applications run yet.
    pub fn without_ends(links: Links) -> Self {
        let (quickstart, links) = (Quickstart::new(), Arc::new(Mutex::new(links)));
        let fixture = &quickstart.fixture;
        let [input, output] = BACK.map(|offset| quickstart.address(offset));
        let back =
            |table, keys| format!("\n[[peer.{table}]]\nname = 'back'\n{keys}\n[[peer.path]]");
        let framed = format!("gateway = '{output}'\nframed = true");
        fixture.edit("receiver.toml", "#framed", "framed");
        fixture.edit(
            "receiver.toml",
            "\n[[peer.path]]",
            &back("send", format!("gateway = '{input}'")),
        );
        fixture.edit("sender.toml", "\n[[peer.path]]", &back("receive", framed));
        for (end, rate) in ENDS.iter().flat_map(|end| ["45", "40", "30"].map(|rate| (end, rate))) {
            fixture.edit(&format!("{end}.toml"), &format!("\"{rate}Mbit/s"), "\"8Mbit/s");
        }
        let hops = (0..PATHS.len()).map(|path| hop(&quickstart, path, links.clone())).collect();
        let relays = quickstart.start_relays().into();
        Self { ends: [None, None], relays, loads: Vec::new(), links, _hops: hops, quickstart }
    }

    /// For each end: the gateway that it sends from, and where the other end delivers that.
    pub fn routes(&self) -> [[SocketAddr; 2]; 2] {
        [[SENDER, RECEIVER], BACK].map(|route| route.map(|it| self.quickstart.address(it)))
    }

    pub fn start_end(&mut self, end: usize) {
        let (name, fixture) = (ENDS[end], &self.quickstart.fixture);
        self.ends[end] =
            Some(fixture.start_logging(&format!("endpoint {name}.toml"), &format!("{name}.log")));
    }

    /// The line that an end has stored for the incident that began then.
    pub fn stored(&self, end: usize, began: &str) -> Option<String> {
        let store = self.quickstart.fixture.path(&format!("{}.state/incidents", ENDS[end]));
        let files = std::fs::read_dir(store).ok()?.flatten();
        let text = String::from_iter(files.flat_map(|it| std::fs::read_to_string(it.path())));
        text.lines().find(|it| it.contains(began)).map(Into::into)
    }

    /// The log of all of an end's lives.
    pub fn lines(&self, end: usize) -> Vec<Line> {
        let text = self.quickstart.fixture.read(&format!("{}.log", ENDS[end]));
        text.lines().filter_map(|line| line.parse().ok()).collect()
    }
}

fn hop(quickstart: &Quickstart, path: usize, links: Arc<Mutex<Links>>) -> (Proxy, [Background; 2]) {
    let proxy = Proxy::insert(quickstart, ENDS[0], PATHS[path]);
    let [(forwards, one), (backwards, other)] = [ToRelay, ToEnd].map(|direction| {
        let (queue, waiting) = mpsc::channel::<(Instant, Vec<u8>)>();
        let inject = proxy.injector(direction);
        let thread = Background::repeat(move || {
            if let Ok((due, datagram)) = waiting.recv_timeout(Duration::from_millis(50)) {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                inject(&datagram);
            }
        });
        (queue, thread)
    });
    let (queues, mut rng, mut in_burst) = ([forwards, backwards], Rng::new(), [false; 2]);
    proxy.filter(move |direction: Direction, datagram| {
        let (way, now) = (direction as usize, Instant::now());
        let Link { delay_ms, loss } = links.lock()[path][way];
        let chance = if in_burst[way] { loss.max(2.0 / 3.0) } else { loss / (1.0 - loss) / 3.0 };
        in_burst[way] = loss > 0.0 && rng.f64() < chance;
        if !in_burst[way] {
            queues[way].send((now + Duration::from_millis(delay_ms), datagram.into())).ok();
        }
        false
    });
    (proxy, [one, other])
}
