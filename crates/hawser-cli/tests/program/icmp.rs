//! ICMP about a path's MTU. A forged message is ignored, and an honest router with a narrow link costs nothing.

use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use hawser_io::{Inbox, Options, Poller, Socket, SteeringKey, now, processor_time};
use hawser_testkit::{TIMEOUT, eventually, known_bug};

use crate::namespace::{rerun_in_namespaces, run, wire, within};

/// The payload of a datagram that fills the default MTU over IPv6.
const LONG: usize = 1_352;
/// A quote is believed for at least so many nanoseconds.
const FRESH_FOR: u64 = 2_000_000_000;
const CENTRE: [&str; 2] = ["10.1.0.1", "fd01::1"];
const RELAY: [&str; 2] = ["10.2.0.2", "fd02::2"];

/// A centre reaches a relay through a router. Its two links have these MTUs.
fn network(first: usize, second: usize) {
    let script = format!(
        "link near 1 centre router; link far 2 router relay
        ip -n centre address add fd01::1/64 dev near nodad; ip -n router address add fd01::2/64 dev near nodad
        ip -n router address add fd02::1/64 dev far nodad; ip -n relay address add fd02::2/64 dev far nodad
        ip -n centre link set near mtu {first}; ip -n router link set far mtu {second}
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
        let options = Options { verifies_icmp: true, many_peers: true, ..Options::default() };
        let (any, key) = ("[::]:0".parse().unwrap(), SteeringKey { offset: 0, divisor: 1 });
        let sockets = within("centre", || Socket::bind_group(any, &options, 4, key).unwrap());
        let relay = within("relay", || UdpSocket::bind((relay, 0)).unwrap());
        let mut route = Self { sockets, relay, inbox: Inbox::new().unwrap(), sent: 0 };
        eventually("a short datagram passes", || route.passes(1, 100, Duration::from_millis(100)));
        route
    }

    /// The same with one socket, which then gets every ICMP message.
    fn with_one_socket(relay: &str) -> Self {
        let options = Options { verifies_icmp: true, ..Options::default() };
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

    /// Opens an IPv6 route, and reads the ICMP message that `provoke` causes. That returns the time before the quoted
    /// datagram. If this process has stood still since, the quote is rightly too old, and it starts afresh.
    fn with_a_fresh_quote(provoke: impl Fn(&mut Self) -> u64) -> Self {
        loop {
            let mut route = Self::open(RELAY[1]);
            let began = provoke(&mut route);
            route.read();
            if now() - began < FRESH_FOR {
                return route;
            }
        }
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

/// Somebody on an IPv6 path has quoted a true datagram.
fn route_that_seems_narrow() -> Route {
    network(1_500, 1_500);
    Route::with_a_fresh_quote(|route| {
        let (ends, bytes) = (route.ends(), u32::MAX.to_be_bytes().repeat(LONG / 4));
        forge_too_big(ends, u32::MAX, 1);
        assert!(route.is_ready(TIMEOUT));
        // A quote is judged when it is read. So its datagram may come second, and Python may start slowly.
        let began = now();
        route.sockets[0].send([(ends.1, &bytes[..])]);
        began
    })
}

/// Fragments are sent without GSO, by a thread that serves the other paths too.
#[test]
fn somebody_on_an_ipv6_path_cannot_make_it_fragment() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut route = route_that_seems_narrow();
    route.passes(16, LONG, Duration::from_millis(1));
    known_bug("X2", "fragments", || {
        assert_eq!(counters("FragCreates", "Ip6FragCreates"), [0, 0], "fragments")
    });
}

/// A thread that shares its core does not count as busy, and a slow one fragments too few.
#[test]
fn a_busy_thread_stops_fragmenting() {
    let Some(()) = rerun_in_namespaces() else { return };
    let route = route_that_seems_narrow();
    let (began, run) = ((now(), processor_time()), [(route.ends().1, &[7; LONG][..]); 40]);
    (0..5_000).for_each(|_| _ = route.sockets[0].send(run));
    let (took, ran) = (now() - began.0, processor_time() - began.1);
    let [_, fragmented] = counters("FragOKs", "Ip6FragOKs");
    assert!(fragmented > 0);
    if ran >= took / 100 * 95 && took < 5_000_000_000 {
        assert!(fragmented <= 150_000, "{fragmented} of 200,000");
    }
}

#[test]
fn nothing_is_lost_behind_a_narrow_ipv4_router() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_280);
    Route::open(RELAY[0]).loses_nothing();
}

/// Such a router cannot fragment. The stream's repairs replace what it drops.
#[test]
fn a_narrow_ipv6_router_drops_only_what_is_sent_before_it_answers() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_280);
    let mut route = Route::with_a_fresh_quote(|route| {
        let began = now();
        assert!(!route.passes(1, LONG, Duration::from_millis(1)));
        assert!(route.is_ready(TIMEOUT));
        began
    });
    route.loses_nothing();
    assert!(!route.is_ready(Duration::ZERO), "the threads can sleep again");
}

/// Each message that waits makes one call on its socket fail.
#[test]
fn a_flood_of_messages_costs_no_datagram_and_a_router_is_heard_after_it() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_500, 1_280);
    let mut route = Route::with_one_socket(RELAY[1]);
    forge_too_big(route.ends(), u32::MAX, 5_000);
    assert_eq!(route.sockets[0].send([(route.ends().1, &b"kept"[..])]), 0);
    assert!(route.passes(1, 100, TIMEOUT));
    eventually("the router is believed", || route.passes(1, LONG, Duration::from_millis(100)));
}

#[test]
fn nothing_is_lost_on_a_narrow_link_of_the_host_itself() {
    let Some(()) = rerun_in_namespaces() else { return };
    network(1_280, 1_500);
    RELAY.into_iter().for_each(|relay| Route::open(relay).loses_nothing());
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
