use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};

use etherparse::PacketBuilder;
use hawser::config::{DeskTunnelEntry, from_toml};

use super::super::flows::{LINGER, MOST};
use super::sockets::{Age, Sockets};
use super::*;

const TABLE: &str = "crane_address = '10.89.0.254/24'
    forward = [{ name = 'plc', port = 502, last_port = 503, to = '192.168.1.10:5020' }]";
const DESK: Ipv4Addr = Ipv4Addr::new(10, 89, 0, 1);
const CALLED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 89, 0, 254), 503);
const PLC: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 168, 1, 10), 5021);

fn gate(side: Side) -> Gate {
    let settings = from_toml::<DeskTunnelEntry>(TABLE).unwrap().resolve().unwrap();
    let mut gate = Gate::new(settings.into(), side);
    gate.set_desk(Some(DESK));
    gate
}

fn desk(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(DESK, port)
}

/// With no data it is a SYN. It has passed a router.
fn packet(is_tcp: bool, from: SocketAddrV4, to: SocketAddrV4, data: &[u8]) -> Vec<u8> {
    let (ip, mut packet) =
        (PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 63), Vec::new());
    match (is_tcp, data) {
        (false, _) => ip.udp(from.port(), to.port()).write(&mut packet, data),
        (true, []) => ip.tcp(from.port(), to.port(), 1, 1_000).syn().write(&mut packet, data),
        (true, _) => ip.tcp(from.port(), to.port(), 2, 1_000).ack(1).write(&mut packet, data),
    }
    .unwrap();
    packet
}

fn passed(gate: &mut Gate, from: Side, mut packet: Vec<u8>) -> Option<Vec<u8>> {
    gate.pass(from, &mut packet, now()).ok().map(|()| packet)
}

#[test]
fn a_translated_packet_is_the_one_that_its_sender_would_have_written() {
    let (mut gate, mut rng) = (gate(Side::Crane), fastrand::Rng::with_seed(1));
    for _ in 0..5_000 {
        let (is_tcp, desk) = (rng.bool(), desk(rng.u16(1..)));
        for data in [vec![], Vec::from_iter((0..rng.usize(1..9)).map(|_| rng.u8(..)))] {
            let [request, answer] = [(Side::Desk, desk, CALLED), (Side::Crane, PLC, desk)]
                .map(|(side, from, to)| passed(&mut gate, side, packet(is_tcp, from, to, &data)));
            assert_eq!(request, Some(packet(is_tcp, desk, PLC, &data)));
            assert_eq!(answer, Some(packet(is_tcp, CALLED, desk, &data)));
        }
    }
}

#[test]
fn a_crane_passes_no_late_answer_and_nothing_of_another_desk() {
    for is_tcp in [false, true] {
        let mut gate = gate(Side::Crane);
        let answer = packet(is_tcp, PLC, desk(1), b"late");
        assert!(passed(&mut gate, Side::Desk, packet(is_tcp, desk(1), CALLED, b"")).is_some());
        assert!(passed(&mut gate, Side::Crane, answer.clone()).is_some());
        assert_eq!(gate.end_flows().count(), usize::from(is_tcp));
        assert!(passed(&mut gate, Side::Crane, answer).is_none());
        let other = SocketAddrV4::new(Ipv4Addr::new(10, 89, 0, 2), 1);
        for (from, to) in [(other, CALLED), (desk(1), PLC)] {
            assert!(passed(&mut gate, Side::Desk, packet(is_tcp, from, to, b"")).is_none());
        }
    }
}

#[test]
fn a_later_fragment_passes_only_behind_its_first_and_in_the_same_epoch() {
    let fragment = |offset: u16| {
        let mut packet = packet(false, desk(1), CALLED, &[0; 8]);
        packet[6..8].copy_from_slice(&(0x2000 | offset).to_be_bytes());
        packet
    };
    let mut gate = gate(Side::Crane);
    let has_passed = [2, 0, 2].map(|it| passed(&mut gate, Side::Desk, fragment(it)).is_some());
    assert_eq!(has_passed, [false, true, true]);
    assert_eq!(gate.end_flows().count(), 0);
    assert!(passed(&mut gate, Side::Desk, fragment(2)).is_none());
}

#[test]
fn a_socket_behind_a_nat_stays_shut_out_until_it_has_been_silent() {
    let (mut gate, mut at) = (gate(Side::Desk), now());
    let mut passes = |gate: &mut Gate, port, after| {
        at += after;
        gate.pass(Side::Desk, &mut packet(false, desk(port), CALLED, b"hoist"), at).is_ok()
    };
    gate.sockets.as_mut().unwrap().begin(Some(Vec::new()));
    assert!(passes(&mut gate, 1, LINGER / 2));
    gate.sockets.as_mut().unwrap().begin(Some(Vec::new()));
    let tries = [(2, 0), (1, 1), (1, 1), (1, 1), (1, 2)];
    let has_passed = tries.map(|(port, halves)| passes(&mut gate, port, LINGER * halves / 2));
    assert_eq!(has_passed, [true, false, false, false, true]);
}

#[test]
fn a_flood_of_datagrams_pushes_out_no_open_connection() {
    let mut gate = gate(Side::Crane);
    passed(&mut gate, Side::Desk, packet(true, desk(1), CALLED, b"")).unwrap();
    for port in 1..=3 * MOST as u16 {
        passed(&mut gate, Side::Desk, packet(false, desk(port), CALLED, b"")).unwrap();
    }
    assert!(passed(&mut gate, Side::Crane, packet(false, PLC, desk(1), b"")).is_none());
    assert!(passed(&mut gate, Side::Desk, packet(true, desk(1), CALLED, b"hoist")).is_some());
}

#[test]
fn no_bytes_cause_a_panic_and_a_refused_packet_is_unchanged() {
    let mut rng = fastrand::Rng::with_seed(1);
    let request = packet(false, desk(1), CALLED, b"");
    let translated = packet(false, desk(1), PLC, b"");
    let error = Segment::parse_plain(&translated).unwrap().reset_for_source();
    let sound =
        [request, error, packet(true, desk(1), CALLED, b""), packet(true, PLC, desk(1), b"x")];
    for mut gate in [Side::Desk, Side::Crane].map(gate) {
        for _ in 0..100_000 {
            let mut packet = sound[rng.usize(..sound.len())].clone();
            for _ in 0..rng.usize(..3) {
                let at = rng.usize(..packet.len());
                packet[at] = [0, 1, 3, 6, 17, rng.u8(..)][rng.usize(..6)];
            }
            packet.truncate(rng.usize(..100));
            let (before, from) = (packet.clone(), [Side::Desk, Side::Crane][rng.usize(..2)]);
            if gate.pass(from, &mut packet, now()).is_err() {
                assert_eq!(packet, before);
                Segment::parse_plain(&packet)
                    .filter(Segment::may_be_reset)
                    .map(|it| it.reset_for_source());
            }
        }
    }
}

/// Its packets have another hop limit than Linux's usual one, like those that have passed a NAT.
#[test]
fn a_new_socket_of_this_host_passes_at_an_old_port_whatever_its_hop_limit() {
    hawser_testkit::isolate();
    let mut sockets = Sockets::default();
    sockets.begin(Sockets::open_now());
    let SocketAddr::V4(address) = hawser_testkit::reserve_address() else { unreachable!() };
    let packet = packet(false, address, CALLED, b"hoist");
    let follow = |it: &mut Sockets| it.follow(&Segment::parse_plain(&packet).unwrap(), now());
    let old = UdpSocket::bind(address).unwrap();
    assert!(follow(&mut sockets) == Age::New);
    sockets.begin(Sockets::open_now());
    assert!(follow(&mut sockets) == Age::Old);
    drop(old);
    hawser_testkit::await_closed(address.port());
    let _new = UdpSocket::bind(address).unwrap();
    hawser_testkit::eventually("it passes", || follow(&mut sockets) == Age::New);
}
