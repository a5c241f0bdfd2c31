//! Applications that speak UDP.

use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::mpsc;

use hawser::Direction;
use hawser::config::{EndpointSettings, GatewaySettings, StreamSettings};
use hawser::stats::Failures;
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::gateway::Gateway;
use hawser_daemon::log::{Changes, Event, Line};
use hawser_io::{Inbox, Options, Socket};
use hawser_proto::Role::{self, Initiator, Responder};
use hawser_proto::Seq;

use crate::test_network::{Checker, Path, TIMEOUT, V4, V6};
use crate::test_network::{
    eventually, message, peer, reserve_address_on, settings, start_relay, stream,
};

/// One end of connection 1, and its lines.
struct End {
    gateway: Gateway,
    settings: EndpointSettings,
    lines: mpsc::Receiver<Event>,
    address: SocketAddr,
}

impl End {
    fn start(role: Role, paths: &[Path], address: SocketAddr, framed: bool) -> Self {
        let ((output, out), (events, lines)) = (std::io::pipe().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let parse =
                |line: std::io::Result<String>| line.unwrap().parse::<Line>().unwrap().event;
            BufReader::new(output).lines().map(parse).try_for_each(|event| events.send(event))
        });
        let mut settings = settings(2, [peer(1, role, paths)]);
        settings.peers[0].streams[0].gateway = Some(GatewaySettings {
            address,
            framed,
            frame_id: 1,
            two_way: None,
            max_clients: None,
        });
        let gateway = Gateway::start(settings.clone(), out).unwrap();
        let Ok(Event::Ready { address }) = lines.recv_timeout(TIMEOUT) else { panic!("not ready") };
        Self { gateway, settings, lines, address }
    }

    fn wait_for(&self, wanted: impl Fn(&Event) -> bool) {
        while !wanted(&self.lines.recv_timeout(TIMEOUT).unwrap()) {}
    }

    /// Reloads it with `extra` beside its first stream.
    fn reload_with(&mut self, extra: Option<StreamSettings>) -> Changes {
        let mut settings = self.settings.clone();
        settings.peers[0].streams.extend(extra);
        self.gateway.reload(&settings).unwrap()
    }

    fn failures(&self) -> Failures {
        self.gateway.control().snapshot().unwrap().peers[0].streams[0].failures
    }
}

/// Both gateways in an epoch, and both applications.
struct Pair {
    console: End,
    crane: End,
    socket: Socket,
    inbox: Inbox,
    sent: u64,
}

impl Pair {
    fn start(ip: IpAddr, paths: &[Path], framed: bool) -> Self {
        let socket = Socket::bind(reserve_address_on(ip), &Options::default()).unwrap();
        let crane = End::start(Responder, paths, socket.local_addr(), framed);
        let console = End::start(Initiator, paths, reserve_address_on(ip), false);
        console.wait_for(|event| matches!(event, Event::NewEpoch { .. }));
        Self { console, crane, socket, inbox: Inbox::new().unwrap(), sent: 0 }
    }

    fn send(&mut self, count: u64) {
        let messages =
            Vec::from_iter((self.sent..).take(count as usize).map(|n| message(1, Seq(n))));
        assert_eq!(
            self.socket.send(messages.iter().map(|bytes| (self.console.address, &bytes[..]))),
            0
        );
        self.sent += count;
    }

    fn read(&mut self, mut take: impl FnMut(&[u8])) {
        while {
            self.socket.recv(&mut self.inbox).unwrap();
            self.inbox.iter().for_each(|datagram| take(datagram.bytes));
            !self.inbox.is_drained()
        } {}
    }
}

#[test]
fn plain_datagrams_come_out_unchanged_and_the_lines_name_the_rest() {
    let mut pair = Pair::start(V6, &[Path::Direct(reserve_address_on(V6))], false);
    let (mut got, mut lost) = (Vec::new(), Vec::new());
    eventually("messages get through, and all are accounted for", || {
        if got.len() < 200 {
            pair.send(3);
        }
        pair.read(|bytes| got.push(bytes.to_vec()));
        for event in pair.crane.lines.try_iter() {
            if let Event::Lost(numbers) = event {
                lost.extend(numbers.first..numbers.first + numbers.count);
            }
        }
        got.len() >= 200 && (got.len() + lost.len()) as u64 >= pair.sent
    });
    let expected = (0..pair.sent).filter(|seq| !lost.contains(seq)).map(|seq| message(1, Seq(seq)));
    assert!(expected.eq(got));

    pair.console.gateway.shutdown();
    let ended = |event: &Event| matches!(*event, Event::EpochEnded { next, clean: true, .. } if next == pair.sent);
    pair.crane.wait_for(ended);
}

#[test]
fn an_application_that_asks_is_told_its_target_rate_again_and_again() {
    let paths = [Path::Direct(reserve_address_on(V4))];
    let _crane = End::start(Responder, &paths, reserve_address_on(V4), false);
    let console = End::start(Initiator, &paths, reserve_address_on(V4), true);
    console.wait_for(|event| matches!(event, Event::TargetRate { survives_a_cut: false, .. }));

    let application = UdpSocket::bind(reserve_address_on(V4)).unwrap();
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    application.send_to(&message(1, Seq(0)), console.address).unwrap();
    for _ in 0..3 {
        let mut datagram = [0; 100];
        let (len, from) = application.recv_from(&mut datagram).unwrap();
        let Body::TargetRate(target) = Frame::parse(&datagram[..len]).unwrap().body else {
            panic!()
        };
        assert!(from == console.address && target.rate.0 > 0 && !target.survives_a_cut);
    }
}

#[test]
fn what_overflows_the_ingress_is_lost_by_number_and_in_its_place() {
    let relay = start_relay(V4, 1);
    let mut pair = Pair::start(V4, &[Path::through(&relay)], true);
    let (mut checker, filler) = (Checker::default(), vec![7; 60_000]);
    let mut settle = |pair: &mut Pair| {
        eventually("every number is accounted for", || {
            pair.read(|bytes| match Frame::parse(bytes).unwrap().body {
                Body::Message { seq, payload, .. } if payload == filler => {
                    checker.lost(seq..Seq(seq.0 + 1));
                }
                Body::Message { seq, payload, .. } => checker.message(1, seq, payload),
                Body::Lost(range) => checker.lost(range),
                _ => {}
            });
            checker.next >= pair.sent
        });
        checker.delivered
    };

    // Several threads together send faster than the gateway's one can read. They all send the same,
    // so it does not matter which of them wins the room.
    let to = pair.console.address;
    eventually("the ingress overflows", || {
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(pair.socket.send([(to, &filler[..]); 500]), 0));
            }
        });
        pair.sent += 2_000;
        pair.console.failures().lost > 0
    });
    let before = settle(&mut pair);
    // These are checked against their numbers, so they show that none was skipped or added.
    eventually("messages get through again", || {
        pair.send(10);
        settle(&mut pair) >= before + 50
    });
}

#[test]
fn datagrams_that_come_with_no_epoch_are_reported_refused() {
    let console = End::start(
        Initiator,
        &[Path::Direct(reserve_address_on(V4))],
        reserve_address_on(V4),
        false,
    );
    UdpSocket::bind(reserve_address_on(V4)).unwrap().send_to(b"anyone?", console.address).unwrap();
    console.wait_for(|event| matches!(event, Event::Refused { count: 1, .. }));
    assert_eq!(console.failures().refused, 1);
}

#[test]
fn a_reload_adds_and_removes_a_stream_without_disturbing_its_peers_other_streams() {
    let relay = start_relay(V4, 1);
    let mut pair = Pair::start(V4, &[Path::through(&relay)], true);
    let (mut checker, mut epochs) = (Checker::default(), 0);
    let mut first_stream_flows = |pair: &mut Pair| {
        let goal = checker.delivered + 50;
        eventually("messages get through", || {
            pair.send(3);
            pair.read(|bytes| match Frame::parse(bytes).unwrap().body {
                Body::Message { seq, payload, .. } => checker.message(1, seq, payload),
                Body::Lost(range) => checker.lost(range),
                Body::NewEpoch => epochs += 1,
                Body::EpochEnded { .. } => panic!("the first stream's epoch has ended"),
                _ => {}
            });
            checker.delivered >= goal
        });
    };
    first_stream_flows(&mut pair);

    let (entry, application) =
        (reserve_address_on(V4), UdpSocket::bind(reserve_address_on(V4)).unwrap());
    let back = |direction, address| {
        let gateway = Some(GatewaySettings {
            address,
            framed: false,
            frame_id: 1,
            two_way: None,
            max_clients: None,
        });
        Some(StreamSettings { gateway, ..stream("status", direction) })
    };
    let added = [
        pair.crane.reload_with(back(Direction::Send, entry)),
        pair.console.reload_with(back(Direction::Receive, application.local_addr().unwrap())),
    ];
    assert_eq!(added, [Changes { started: 1, ..Changes::default() }; 2]);
    application.set_nonblocking(true).unwrap();
    eventually("the new stream delivers", || {
        application.send_to(b"up", entry).unwrap();
        application.recv(&mut [0; 9]).is_ok_and(|len| len == 2)
    });
    first_stream_flows(&mut pair);

    let removed = [&mut pair.crane, &mut pair.console].map(|end| end.reload_with(None));
    assert_eq!(removed, [Changes { stopped: 1, ..Changes::default() }; 2]);
    first_stream_flows(&mut pair);
    assert_eq!(epochs, 1);
}
