//! A datagram for a socket of the gateway's own host can still miss it: in a queue, at a firewall, or by a NAT rule.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use hawser_testkit::eventually;

use super::{Ends, FRAMED, ONE_WAY, TWO_WAY, network, socket_at_plc, switch_plc_on};
use crate::background::Background;
use crate::namespace::{is_permitted, run, shell};

const DROP_OTHERS: &str =
    "nft 'table inet t { chain c { type filter hook input priority 0; udp dport 9 drop; }; }'";

impl Ends {
    fn send_slowly(&self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            self.send(number, 8);
            sleep(Duration::from_millis(5));
        }
    }

    fn has_named(&self, numbers: &BTreeSet<u64>) -> bool {
        let [late, lost] = self.late_and_lost();
        numbers.is_subset(&(&late | &lost))
    }
}

/// The queue delays each datagram beyond the return of its send, as another core does with RPS.
#[test]
fn what_finds_a_socket_full_after_its_send_has_returned_is_named() {
    const COUNT: u64 = 150;
    const DELAY: &str = "tc qdisc add dev lo root tbf rate 1mbit burst 2k limit 1m";
    let Some(()) = network().filter(|()| is_permitted(shell(DELAY))) else { return };
    for kind in [ONE_WAY, FRAMED, TWO_WAY] {
        let reader = UdpSocket::bind("127.0.0.1:502").unwrap();
        socket2::SockRef::from(&reader).set_recv_buffer_size(20_000).unwrap();
        reader.set_nonblocking(true).unwrap();
        let ends = Ends::towards(kind, "127.0.0.1:502", "20s");
        (0..COUNT).for_each(|number| ends.send(number, 8));
        let [received, _, lost] = ends.outcomes_of(COUNT);
        let (mut missing, mut bytes) = (BTreeSet::from_iter(0..COUNT), [0; 100]);
        while let Ok(len) = reader.recv(&mut bytes) {
            if len != 32 {
                missing.remove(&u64::from_be_bytes(*bytes[..len].last_chunk().unwrap()));
            }
        }
        assert!(received == 0 && lost <= missing.len() as u64, "{lost}, {missing:?}, {kind:?}");
        eventually("the others are named", || ends.has_named(&missing));
    }
}

#[test]
fn what_a_firewall_drops_before_a_socket_of_this_host_is_only_passed_on() {
    const TABLE: &str = "nft 'table inet t { chain c { type filter hook input priority 0; }; }'";
    let Some(()) = network().filter(|()| is_permitted(shell(TABLE))) else { return };
    let cases = [(ONE_WAY, "127.0.0.1:502"), (FRAMED, "[::1]:502"), (TWO_WAY, "10.9.0.1:502")];
    for (kind, address) in cases {
        let _reader = UdpSocket::bind(address).unwrap();
        let ends = Ends::towards(kind, address, "5s");
        ends.send_slowly(0..20);
        assert_eq!(ends.outcomes_of(20), [0, 20, 0], "{address}");
        run("nft add rule inet t c udp dport 502 drop");
        ends.send_slowly(20..40);
        assert_eq!(ends.outcomes_of(40), [0, 40, 0], "{address}");
        run("nft flush chain inet t c");
    }
}

#[test]
fn a_firewall_that_drops_other_datagrams_costs_a_stream_nothing() {
    let Some(()) = network().filter(|()| is_permitted(shell(DROP_OTHERS))) else { return };
    let _noise = crate::direct::keep_sending("127.0.0.1:9".parse().unwrap());
    let reader = crate::direct::Reader::new();
    let ends = Ends::towards(FRAMED, &reader.address.to_string(), "5s");
    ends.send_slowly(0..100);
    assert_eq!(ends.outcomes_of(100), [0, 100, 0]);
    assert!(!ends.fixture.read("log").contains("firewall"));
}

/// The reader takes each datagram before the gateway can see it, and the host drops something during most sends.
#[test]
fn a_flood_at_the_firewall_does_not_make_a_quick_readers_messages_late() {
    let Some(()) = network().filter(|()| is_permitted(shell(DROP_OTHERS))) else { return };
    let reader = UdpSocket::bind("127.0.0.1:502").unwrap();
    let ends = Ends::towards(ONE_WAY, "127.0.0.1:502", "5s");
    reader.set_nonblocking(true).unwrap();
    let _reader = Background::repeat(move || _ = reader.recv(&mut [0; 8]));
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let _flood = Background::repeat(move || _ = stranger.send_to(b"scan", "127.0.0.1:9"));
    ends.send_slowly(0..300);
    assert_eq!(ends.outcomes_of(300), [0, 300, 0]);
    assert_eq!(ends.late_and_lost(), [const { BTreeSet::new() }; 2]);
    assert!(!ends.fixture.read("log").contains("firewall"));
}

/// A container engine publishes a port with a NAT rule, and holds that port of the host with an idle socket.
#[test]
fn what_a_nat_rule_takes_past_the_socket_that_is_seen_is_not_counted_as_received() {
    const PUBLISH: &str = "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
        nft 'table ip n {
          chain o { type nat hook output priority -100; fib daddr type local udp dport 502 dnat to 10.9.0.2; }
          chain p { type nat hook postrouting priority 100; oifname near masquerade; }; }'";
    let Some(()) = network().filter(|()| is_permitted(shell(PUBLISH))) else { return };
    let _holder = UdpSocket::bind("0.0.0.0:502").unwrap();
    let cases = [(ONE_WAY, "127.0.0.1:502"), (ONE_WAY, "10.9.0.1:502"), (TWO_WAY, "127.0.0.1:502")];
    for (kind, address) in cases {
        let ends = Ends::towards(kind, address, "300ms");
        // The search that an earlier case has begun must not end while the kernel has this one's first message.
        run("ip neighbour flush dev near");
        ends.send_slowly(0..20);
        assert_eq!(ends.outcomes_of(20), [0, 0, 20], "{address}");
        eventually("they are named", || ends.has_named(&BTreeSet::from_iter(0..20)));
    }
    switch_plc_on();
    run("ip neighbour flush dev near");
    let container = socket_at_plc("10.9.0.2:502");
    for (kind, address) in cases {
        let ends = Ends::towards(kind, address, "5s");
        ends.send_slowly(0..20);
        (0..20).for_each(|_| _ = container.recv(&mut [0; 8]).unwrap());
        assert_eq!(ends.outcomes_of(20), [0, 20, 0], "{address}");
        assert_eq!(ends.late_and_lost(), [const { BTreeSet::new() }; 2]);
    }
}

#[test]
fn what_finds_no_room_in_a_socket_that_is_bound_to_an_interface_is_named() {
    const COUNT: u64 = 150;
    let Some(()) = network() else { return };
    for (any, address) in [("0.0.0.0:502", "10.9.0.1:502"), ("[::]:502", "[fd09::1]:502")] {
        let reader = UdpSocket::bind(any).unwrap();
        socket2::SockRef::from(&reader).bind_device(Some(b"near")).unwrap();
        socket2::SockRef::from(&reader).set_recv_buffer_size(20_000).unwrap();
        reader.set_nonblocking(true).unwrap();
        let ends = Ends::towards(ONE_WAY, address, "20s");
        // Another thread finds the interface, and may wait long for the kernel's lock.
        let mut first = 0;
        eventually("the gateway sees the socket", || {
            ends.send(first, 8);
            first += 1;
            !ends.late_and_lost()[1].is_empty()
        });
        let [_, _, before] = ends.outcomes_of(first);
        while reader.recv(&mut [0; 8]).is_ok() {}
        ends.send_slowly(first..first + COUNT);
        let lost = ends.outcomes_of(first + COUNT)[2] - before;
        let (mut missing, mut bytes) = (BTreeSet::from_iter(first..first + COUNT), [0; 8]);
        while reader.recv(&mut bytes).is_ok() {
            missing.remove(&u64::from_be_bytes(bytes));
        }
        assert!((1..COUNT).contains(&lost), "{lost} at {address}");
        eventually("the others are named", || ends.has_named(&missing));
    }
}
