//! ICMP errors from the application's host. The test writes them itself, so it can choose their kind and their time.

use std::net::SocketAddr;

use etherparse::PacketBuilder;
use etherparse::checksum::Sum16BitWords;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::{Service, Target};
use hawser_testkit::eventually;
use socket2::{Domain, Protocol, Socket, Type};

use super::{Ends, Kind, ONE_WAY, TWO_WAY, network, socket_at_plc, switch_plc_on};
use crate::namespace::{run, within};

/// The type and code in ICMP and in ICMPv6, the alarm, and words of its message.
const ERRORS: [([[u8; 2]; 2], &str, &str); 7] = [
    ([[3, 3], [1, 4]], "no_listener", "nothing listens"),
    ([[3, 13], [1, 1]], "gateway_unreachable", "firewall rejects"),
    ([[3, 1], [1, 3]], "gateway_unreachable", "host unreachable"),
    ([[3, 0], [1, 0]], "gateway_unreachable", "no route"),
    ([[3, 4], [2, 0]], "gateway_unreachable", "too big"),
    ([[11, 0], [3, 0]], "gateway_unreachable", "time exceeded"),
    ([[12, 0], [4, 0]], "gateway_unreachable", "header"),
];

/// Says that a datagram from `gateway` has not reached `application`.
fn send_error([kind, code]: [u8; 2], gateway: SocketAddr, application: SocketAddr) {
    let (quote, protocol) = match (gateway, application) {
        (SocketAddr::V4(from), SocketAddr::V4(to)) => {
            (PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64), Protocol::ICMPV4)
        }
        (SocketAddr::V6(from), SocketAddr::V6(to)) => {
            (PacketBuilder::ipv6(from.ip().octets(), to.ip().octets(), 64), Protocol::ICMPV6)
        }
        _ => unreachable!(),
    };
    let mut error = [[kind, code, 0, 0], 1_400_u32.to_be_bytes()].concat();
    quote.udp(gateway.port(), application.port()).write(&mut error, b"earlier!").unwrap();
    let checksum = Sum16BitWords::new().add_slice(&error).ones_complement();
    error[2..4].copy_from_slice(&checksum.to_ne_bytes());
    let open = || Socket::new(Domain::for_address(gateway), Type::RAW, Some(protocol)).unwrap();
    within("plc", open).send_to(&error, &SocketAddr::new(gateway.ip(), 0).into()).unwrap();
}

/// Each error comes after a message has been delivered, as one about an earlier message would.
fn expect_alarms_and_no_false_loss(kind: Kind) {
    let Some(()) = network() else { return };
    switch_plc_on();
    for (family, back) in ["10.9.0.2:7301", "[fd09::2]:7301"].into_iter().enumerate() {
        let (plc, ends) = (socket_at_plc(back), Ends::towards(kind, back, "5s"));
        // No IPv4 datagram of a gateway is too big, as the last test shows.
        let errors = ERRORS.into_iter().filter(|it| it.0[family] != [3, 4]);
        for (number, (codes, name, words)) in (0..).zip(errors) {
            ends.send(number, 8);
            send_error(codes[family], plc.recv_from(&mut []).unwrap().1, back.parse().unwrap());
            let is_its_alarm = |it: &Event| matches!(it, Event::Alarm { alarm, message, .. } if alarm.name() == name && message.contains(words));
            eventually(words, || ends.events_at_crane().iter().any(is_its_alarm));
        }
        let is_crane = |it: &Target| it.pid() == Some(ends.crane.pid());
        let crane = Target::local().unwrap().into_iter().find(is_crane).unwrap();
        eventually("the status shows it", || {
            let Service::Endpoint(status) = crane.status(10).unwrap().service else {
                unreachable!()
            };
            status
                .streams()
                .flat_map(|it| &it.troubles)
                .any(|it| it.name() == "gateway_unreachable")
        });
        assert!(ends.late_and_lost()[1].is_empty(), "a delivered message is called lost");
    }
}

#[test]
fn each_icmp_error_at_a_gateway_names_its_cause_and_no_message() {
    expect_alarms_and_no_false_loss(ONE_WAY);
}

#[test]
fn each_icmp_error_of_a_two_way_server_names_its_cause_and_no_request() {
    expect_alarms_and_no_false_loss(TWO_WAY);
}

#[test]
fn a_narrow_ipv4_link_behind_a_router_costs_no_message() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip netns add beyond
         ip -n plc link add name inner mtu 1000 up type veth peer name last netns beyond
         ip -n plc address add 10.4.0.1/24 dev inner && ip -n beyond address add 10.4.0.2/24 dev last
         ip -n beyond link set last up && ip -n beyond route add default via 10.4.0.1
         ip netns exec plc sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
         ip route add 10.4.0.0/24 via 10.9.0.2");
    let application = within("beyond", || std::net::UdpSocket::bind("0.0.0.0:7301").unwrap());
    application.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
    let ends = Ends::towards(ONE_WAY, "10.4.0.2:7301", "5s");
    ends.send(0, 1_400);
    assert_eq!(application.recv(&mut [0; 2_000]).unwrap(), 1_400);
}

#[test]
fn a_send_that_its_own_host_refuses_raises_an_alarm() {
    let Some(()) = network() else { return };
    for route in ["prohibit", "blackhole", "unreachable"] {
        let ends = Ends::towards(ONE_WAY, "10.9.0.2:7301", "5s");
        run(&format!("ip route add {route} 10.9.0.2"));
        eventually(route, || {
            ends.send(0, 8);
            ends.fixture.read("log").contains("this host refuses")
        });
        run("ip route del 10.9.0.2");
    }
}
