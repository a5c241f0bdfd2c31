//! ICMP about a path's MTU. A path's socket ignores it, and never fragments.

use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use hawser_io::{Inbox, Options, Poller, Socket, SteeringKey, now};
use hawser_testkit::{TIMEOUT, eventually};

use crate::namespace::{rerun_in_namespaces, run, wire, within};

/// The payload of a datagram that is too long for an MTU of 1,280.
const LONG: usize = 1_352;
const CENTRE: [&str; 2] = ["10.1.0.1", "fd01::1"];
const RELAY: [&str; 2] = ["10.2.0.2", "fd02::2"];

/// A centre reaches a relay through a router. Its two links have these MTUs.
fn network(first: usize, second: usize) {
    let script = format!(
        "link near 1 centre router; link far 2 router relay
        ip -n centre address add fd01::1/64 dev near nodad; ip -n router address add fd01::2/64 dev near nodad
        ip -n router address add fd02::1/64 dev far nodad; ip -n relay address add fd02::2/64 dev far nodad
        ip -n centre link set near mtu {first} gso_max_segs 1; ip -n router link set far mtu {second}
        ip netns exec router sh -c 'cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 1 >ipv6/conf/all/forwarding'
        for via in 10.1.0.2 fd01::2; do ip -n centre route add default via $via; done"
    );
    wire(&["centre", "router", "relay"], &script);
}

struct Route {
    /// The sockets of four threads. The kernel gives an ICMP message to any of them.
    sockets: Vec<Socket>,
    relay: UdpSocket,
    inbox: Inbox,
    sent: u32,
}

impl Route {
    /// Returns once the neighbours know each other.
    fn open(relay: &str) -> Self {
        let options = Options { probes_mtu: true, many_peers: true, ..Options::default() };
        let (any, key) = ("[::]:0".parse().unwrap(), SteeringKey { offset: 0, divisor: 1 });
        let sockets = within("centre", || Socket::bind_group(any, &options, 4, key).unwrap());
        let relay = within("relay", || UdpSocket::bind((relay, 0)).unwrap());
        let mut route = Self { sockets, relay, inbox: Inbox::new().unwrap(), sent: 0 };
        eventually("a short datagram passes", || route.passes(1, 100, Duration::from_millis(100)));
        route
    }

    /// The same with one socket, which then gets every ICMP message.
    fn with_one_socket(relay: &str) -> Self {
        let options = Options { probes_mtu: true, ..Options::default() };
        let bind = || Socket::bind("[::]:0".parse().unwrap(), &options).unwrap();
        Self { sockets: vec![within("centre", bind)], ..Self::open(relay) }
    }

    /// The centre's address and the relay's, over IPv6.
    fn ends(&self) -> (SocketAddr, SocketAddr) {
        let centre = (CENTRE[1].parse::<IpAddr>().unwrap(), self.sockets[0].local_addr().port());
        (centre.into(), self.relay.local_addr().unwrap())
    }

    fn read(&mut self) {
        self.sockets.iter_mut().for_each(|socket| socket.recv(&mut self.inbox).unwrap());
    }

    /// Sends a run of new datagrams. Returns whether all arrive, each within `wait`.
    fn passes(&mut self, count: u32, len: usize, wait: Duration) -> bool {
        self.read();
        let numbers = self.sent..self.sent + count;
        let mut run = Vec::from_iter(numbers.map(|number| number.to_be_bytes().repeat(len / 4)));
        self.sent += count;
        let to = self.relay.local_addr().unwrap();
        assert_eq!(self.sockets[0].send(run.iter().map(|bytes| (to, &bytes[..]))), 0);
        self.relay.set_read_timeout(Some(wait)).unwrap();
        let mut buffer = [0; LONG];
        while !run.is_empty() {
            let Ok(len) = self.relay.recv(&mut buffer) else { return false };
            run.retain(|bytes| *bytes != buffer[..len]);
        }
        true
    }

    /// Whether a socket is ready within `wait`.
    fn is_ready(&self, wait: Duration) -> bool {
        let mut poller = Poller::new().unwrap();
        self.sockets.iter().for_each(|socket| poller.add(socket, 0).unwrap());
        !poller.wait(Some(now() + wait.as_nanos() as u64)).unwrap().is_empty()
    }

    /// Frames of video, and single messages.
    fn loses_nothing(&mut self) {
        [16, 1, 16, 1].into_iter().for_each(|count| assert!(self.passes(count, LONG, TIMEOUT)));
    }
}

/// One of the centre's counters, from the tables for IPv4 and IPv6.
fn counters(v4: &str, v6: &str) -> [u64; 2] {
    let read = |name| {
        within("centre", || fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap())
    };
    let (snmp, snmp6) = (read("snmp"), read("snmp6"));
    let lines = Vec::from_iter(snmp.lines().map(str::split_whitespace));
    let mut values = lines.chunks(2).flat_map(|pair| pair[0].clone().zip(pair[1].clone()));
    let mut values6 = snmp6.lines().filter_map(|line| line.split_once(char::is_whitespace));
    [values.find(|it| it.0 == v4), values6.find(|it| it.0 == v6)]
        .map(|it| it.unwrap().1.trim().parse().unwrap())
}

/// The router says that 1,280 bytes is the most, over IPv6 so many `times`. It quotes a datagram with this number.
fn forge_too_big((from, to): (SocketAddr, SocketAddr), number: u32, times: u32) {
    const FORGE: &str = r#"
import socket, struct, sys
source, source_port, target, target_port, number, times = sys.argv[1:]
udp = struct.pack("!HHHH", int(source_port), int(target_port), 1360, 0) + struct.pack("!I", int(number)) * 120
if ":" in source:
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, it) for it in (source, target))
    icmp = struct.pack("!BBHI", 2, 0, 0, 1280) + struct.pack("!IHBB", 6 << 28, 1360, 17, 64) + addresses + udp
    raw = socket.socket(socket.AF_INET6, socket.SOCK_RAW, 58)
    for _ in range(int(times)):
        raw.sendto(icmp, (source, 0))
else:
    addresses = socket.inet_aton(source) + socket.inet_aton(target)
    rest = struct.pack("!HH", 0, 1280) + struct.pack("!BBHHHBBH", 0x45, 0, 1380, 0, 0x4000, 64, 17, 0) + addresses + udp
    checksum = -(0x0304 + int.from_bytes(rest, "big")) % 0xffff
    socket.socket(socket.AF_INET, socket.SOCK_RAW, 1).sendto(struct.pack("!BBH", 3, 4, checksum) + rest, (source, 0))
"#;
    let ends = [from, to].map(|it| format!("{} {}", it.ip(), it.port())).join(" ");
    run(&format!("ip netns exec router python3 -c '{FORGE}' {ends} {number} {times}"));
}

#[test]
fn a_forged_message_makes_nothing_fragment() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_500);
    for (centre, relay) in CENTRE.into_iter().zip(RELAY) {
        let mut route = Route::open(relay);
        route.loses_nothing();
        let (centre, to) = (centre.parse::<IpAddr>().unwrap(), route.relay.local_addr().unwrap());
        // Another program's socket obeys it, and so tells the kernel.
        let other = within("centre", || UdpSocket::bind((centre, 0)).unwrap());
        for own in [other.local_addr().unwrap(), route.sockets[0].local_addr()] {
            forge_too_big(((centre, own.port()).into(), to), u32::MAX, 1);
        }
        eventually("the kernel believes it", || {
            run(&format!("ip -n centre route get {relay}")).contains("1280")
        });
        route.loses_nothing();
    }
    assert_eq!(counters("FragCreates", "Ip6FragCreates"), [0, 0]);
}

/// Somebody on the path can quote a true datagram.
#[test]
fn somebody_on_an_ipv6_path_cannot_make_it_fragment() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_500);
    let mut route = Route::open(RELAY[1]);
    route.loses_nothing();
    forge_too_big(route.ends(), route.sent - 1, 1);
    route.loses_nothing();
    assert_eq!(counters("FragCreates", "Ip6FragCreates"), [0, 0]);
}

/// If a probe arrived in fragments, every later datagram would be sent in fragments.
fn a_long_datagram_is_lost_and_takes_no_other_with_it() {
    for relay in RELAY {
        let route = Route::open(relay);
        let to = route.relay.local_addr().unwrap();
        route.relay.set_read_timeout(Some(TIMEOUT)).unwrap();
        for _ in 0..3 {
            assert_eq!(route.sockets[0].send([(to, &[7; LONG][..]), (to, &[7; 1_232])]), 0);
            let mut lens = std::iter::repeat_with(|| route.relay.recv(&mut [0; LONG]).unwrap());
            assert_eq!(lens.find(|&len| len > 100), Some(1_232));
        }
        assert!(!route.is_ready(Duration::ZERO), "no thread is woken");
    }
}

#[test]
fn a_narrow_router_fragments_nothing() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_280);
    a_long_datagram_is_lost_and_takes_no_other_with_it();
}

#[test]
fn nor_does_a_narrow_link_of_the_host_itself() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_280, 1_500);
    a_long_datagram_is_lost_and_takes_no_other_with_it();
}

#[test]
fn a_flood_of_messages_costs_no_datagram() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_500);
    let mut route = Route::with_one_socket(RELAY[1]);
    forge_too_big(route.ends(), u32::MAX, 5_000);
    assert_eq!(route.sockets[0].send([(route.ends().1, &b"kept"[..])]), 0);
    route.loses_nothing();
}

#[test]
fn an_error_about_one_peer_costs_another_nothing() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_500);
    let mut route = Route::with_one_socket(RELAY[1]);
    let (unroutable, to) = ("[fd03::1]:9".parse().unwrap(), route.relay.local_addr().unwrap());
    assert_eq!(route.sockets[0].send([(unroutable, &b"lost"[..])]), 0);
    eventually("the router answers", || counters("InMsgs", "Icmp6InDestUnreachs")[1] > 0);
    assert_eq!(route.sockets[0].send([(to, &b"kept"[..])]), 0);
    route.loses_nothing();
}
