//! Gateways on a real kernel, most of them with applications on another host.

mod control;
mod controllers;
mod errors;
mod groups;
mod late_errors;
mod outcomes;
mod own_host;
mod receipts;
mod replies;
mod restarts;

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};

use hawser_daemon::log::{Event, Line};
use hawser_testkit::{TIMEOUT, reserve_address};

use crate::direct::{peer, start_end, write_end};
use crate::fixture::{Fixture, Service};
use crate::namespace::{rerun_in_namespaces, run, within};
use crate::test_network::{CONSOLE, CRANE};

/// The start of a table at the console and of its match at the crane, up to the key of the address.
type Kind = [&'static str; 2];
const ONE_WAY: Kind = ["[[peer.send]]\ngateway", "[[peer.receive]]\ngateway"];
const FRAMED: Kind = ["[[peer.send]]\ngateway", "[[peer.receive]]\nframed = true\ngateway"];
const CHECKED: Kind = [ONE_WAY[0], "[[peer.receive]]\nframed = true\nchecked = true\ngateway"];
const TWO_WAY: Kind = ["[[peer.two_way]]\nlisten", "[[peer.two_way]]\nforward_to"];

/// Joins this host to the host `plc`, which has no address yet.
#[must_use]
fn network() -> Option<()> {
    rerun_in_namespaces()?;
    hawser_testkit::outlast_boot();
    run("ip netns add plc
         for on in env 'ip netns exec plc'; do
             $on sh -c 'echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad'
         done");
    lay_cable();
    Some(())
}

fn lay_cable() {
    run("ip link add name near type veth peer name far netns plc
         ip address add 10.9.0.1/24 dev near && ip address add fd09::1/64 dev near
         ip link set near up && ip -n plc link set far up");
}

fn switch_plc_on() {
    run(
        "ip -n plc address add 10.9.0.2/24 dev far && ip -n plc address add fd09::2/64 dev far nodad",
    );
}

fn socket_at_plc(address: &str) -> UdpSocket {
    let socket = within("plc", || UdpSocket::bind(address).unwrap());
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// A console and a crane on this host, with one stream or two-way entry from the one to the other.
struct Ends {
    console: Service,
    crane: Service,
    fixture: Fixture,
    front: SocketAddr,
    client: UdpSocket,
}

impl Ends {
    fn towards(kind: Kind, back: &str, deadline: &str) -> Self {
        Self::start(kind, &reserve_address().to_string(), back, deadline)
    }

    fn start([at_console, at_crane]: Kind, front: &str, back: &str, deadline: &str) -> Self {
        let (fixture, port) = (Fixture::new(), reserve_address());
        let entry = |key, address| {
            [format!("{key} = '{address}'\nname = 'plc'\ndeadline = '{deadline}'\n")]
        };
        let text = peer(CRANE, "console", 1, port, &entry(at_crane, back));
        write_end(&fixture, "crane.toml", CRANE, &text);
        let crane = fixture.start_logging("endpoint crane.toml", "log");
        let text = peer(CONSOLE, "crane", 1, port, &entry(at_console, front));
        let console = start_end(&fixture, "console.toml", CONSOLE, &text);
        let streams = if at_console == TWO_WAY[0] { 2 } else { 1 };
        (0..streams).for_each(|_| _ = console.wait_for(|it| matches!(it, Event::NewEpoch { .. })));
        hawser_testkit::eventually("the crane has its epochs", || {
            fixture.read("log").matches("new_epoch").count() >= streams
        });
        let client = UdpSocket::bind("127.0.0.1:0").unwrap();
        client.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self { console, crane, fixture, front: front.parse().unwrap(), client }
    }

    /// Sends a message that starts with its number.
    fn send(&self, number: u64, len: usize) {
        let mut message = number.to_be_bytes().to_vec();
        message.resize(len, 0);
        self.client.send_to(&message, self.front).unwrap();
    }

    /// Waits until so many have an outcome, and gives how many count as received, as passed on and as lost.
    fn outcomes_of(&self, sent: u64) -> [u64; 3] {
        let mut outcomes = [0; 3];
        hawser_testkit::eventually("each has an outcome", || {
            let counts = crate::accounts::status(self.console.pid()).messages;
            outcomes = [counts.peer_received, counts.passed_on, counts.peer_lost];
            outcomes.iter().sum::<u64>() == sent
        });
        outcomes
    }

    fn events_at_crane(&self) -> Vec<Event> {
        let log = self.fixture.read("log");
        log.lines().filter_map(|it| Some(it.parse::<Line>().ok()?.event)).collect()
    }

    /// The numbers that the crane has named as late, and as lost.
    fn late_and_lost(&self) -> [BTreeSet<u64>; 2] {
        let [mut late, mut lost] = [const { BTreeSet::new() }; 2];
        for event in self.events_at_crane() {
            match event {
                Event::Late(it) => late.extend(it.first..it.first + it.count),
                Event::Lost(it) => lost.extend(it.first..it.first + it.count),
                _ => {}
            }
        }
        [late, lost]
    }
}
