//! Requests and replies between UDP clients and a server, through two gateways and three relays.

mod gaps;
mod ports;

use std::collections::HashSet;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_testkit::{Author, TIMEOUT, eventually};

use crate::fixture::{Program, output};
use crate::quickstart::{Quickstart, RECEIVER};
use crate::watch::endpoint_status;

/// The offsets of the port that the clients send to, and of the server's.
const FRONT: u16 = 5;
const SERVER: u16 = 6;
/// Those of [`use_plain_streams`].
const SENT: u16 = 7;
const RECEIVED: u16 = 8;

/// The files of `hawser init`, with an entry that listens on all addresses at the sender.
fn prepare() -> Quickstart {
    hawser_testkit::outlast_boot();
    let quickstart = Quickstart::new();
    let listen = format!("listen = \"0.0.0.0:{}\"", quickstart.port + FRONT);
    let forward = format!("forward_to = \"{}\"", quickstart.address(SERVER));
    for (end, address) in [("sender.toml", listen), ("receiver.toml", forward)] {
        let entry = format!("\n[[peer.two_way]]\nname = \"plc\"\ndeadline = \"2s\"\n{address}\n");
        quickstart.fixture.write(end, &(quickstart.fixture.read(end) + &entry));
    }
    quickstart
}

fn socket(address: impl Into<SocketAddr>) -> UdpSocket {
    let socket = UdpSocket::bind(address.into()).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    socket
}

/// It is connected, so it takes only what comes from the very address that it sends to.
fn client(quickstart: &Quickstart, host: u8) -> UdpSocket {
    let client = socket(([127, 0, 0, 1], 0));
    client.connect(SocketAddr::from(([127, 0, 0, host], quickstart.port + FRONT))).unwrap();
    client
}

fn receive(socket: &UdpSocket) -> Option<(Vec<u8>, SocketAddr)> {
    let mut buffer = vec![0; 65_536];
    // Under a tracer, the end of another test's child interrupts a call that has a time limit.
    let outcome = std::iter::repeat_with(|| socket.recv_from(&mut buffer))
        .find(|it| !it.as_ref().is_err_and(|error| error.kind() == ErrorKind::Interrupted))?;
    outcome.ok().map(|(len, from)| (buffer[..len].to_vec(), from))
}

/// Sends `request` until the server has it, and returns the address that it saw it come from.
fn ask(client: &UdpSocket, server: &UdpSocket, request: &[u8]) -> SocketAddr {
    let mut from = None;
    eventually("the request arrives", || {
        client.send(request).ok();
        let mut waiting = std::iter::from_fn(|| receive(server));
        from = waiting.find(|(bytes, _)| bytes == request).map(|(_, from)| from);
        from.is_some()
    });
    from.unwrap()
}

fn next_reply(client: &UdpSocket) -> Vec<u8> {
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    receive(client).expect("a reply").0
}

#[test]
fn each_of_many_clients_gets_its_own_replies_and_a_relay_may_die_meanwhile() {
    let quickstart = prepare();
    let (server, author) = (socket(quickstart.address(SERVER)), Author::new());
    let mut services = quickstart.start();
    let clients = Vec::from_iter((1..=20).map(|host| client(&quickstart, host)));
    let length = |index: u64| Author::HEADER + index as usize * 997 % 9_000;
    let mut flows = HashSet::new();
    for round in 0..4 {
        if round == 2 {
            drop(services.relays.remove(0));
        }
        // All are asked first and answered in the other order, twice each.
        let asked = Vec::from_iter(clients.iter().zip(round * 100..).map(|(client, index)| {
            (client, index, ask(client, &server, &author.message(index, length(index))))
        }));
        for &(_, index, from) in asked.iter().rev() {
            flows.insert(from);
            for reply in [index + 1_000, index + 2_000] {
                server.send_to(&author.message(reply, length(reply)), from).unwrap();
            }
        }
        for (client, index, _) in asked {
            let replies = [(); 2].map(|()| author.verify(&next_reply(client), length));
            assert_eq!(replies, [Ok(index + 1_000), Ok(index + 2_000)]);
        }
    }
    assert_eq!(flows.len(), clients.len());
}

#[test]
fn nothing_reaches_a_client_from_a_stranger_or_for_a_client_from_before_a_restart() {
    let quickstart = prepare();
    let server = socket(quickstart.address(SERVER));
    let _relays = quickstart.start_relays();
    let [front, _back] = quickstart.start_ends();
    let old_flow = ask(&client(&quickstart, 1), &server, b"old");

    drop(front);
    let _front = quickstart.start_end("sender");
    let client = client(&quickstart, 1);
    let flow = ask(&client, &server, b"new");
    eventually("replies can be sent", || {
        server.send_to(b"hello", flow).unwrap();
        receive(&client).is_some()
    });
    // Once the status has that reply, it also has all the refusals before it.
    let messages = || endpoint_status(&quickstart.target(RECEIVER)).messages;
    eventually("the status is recent", || messages().sent > 0);
    let before = messages().refused;
    server.send_to(b"for the old client", old_flow).unwrap();
    eventually("that is counted as refused", || messages().refused == before + 1);
    UdpSocket::bind(old_flow).expect_err("nobody else gets the old client's port");
    socket(([127, 0, 0, 1], 0)).send_to(b"from a stranger", flow).unwrap();
    server.send_to(b"", flow).unwrap();
    let mut replies = std::iter::repeat_with(|| next_reply(&client));
    assert_eq!(replies.find(|reply| reply != b"hello").unwrap(), b"");
}

/// Puts plain streams in the place of one end's entry, so that the test writes the clients' ids, as a program that
/// links the library does. It sends to the offset `SENT`, and gets what arrives at the offset `RECEIVED`.
fn use_plain_streams(quickstart: &Quickstart, file: &str, sends: &str, receives: &str) {
    let text = quickstart.fixture.read(file);
    let mut text = text[..text.find("[[peer.two_way]]\nname = \"plc\"").unwrap()].to_owned();
    for (list, name, offset) in [("send", sends, SENT), ("receive", receives, RECEIVED)] {
        let gateway = quickstart.address(offset);
        text += &format!(
            "[[peer.{list}]]\nname = 'plc.{name}'\ndeadline = '2s'\ngateway = '{gateway}'\n"
        );
    }
    quickstart.fixture.write(file, &text);
}

#[test]
fn a_reply_of_an_earlier_epoch_does_not_reach_a_new_client_with_the_same_id() {
    let quickstart = prepare();
    use_plain_streams(&quickstart, "sender.toml", "requests", "replies");
    let [server, program] = [SERVER, RECEIVED].map(|offset| socket(quickstart.address(offset)));
    let _running = (quickstart.start_relays(), quickstart.start_end("receiver"));
    let with_id = |datagram: &[u8]| [&1_u64.to_be_bytes(), datagram].concat();
    let [(old_flow, _), (new_flow, _front)] =
        [(b"old", false), (b"new", true)].map(|(request, stays)| {
            let (front, mut flow) = (quickstart.start_end("sender"), None);
            eventually("the request arrives", || {
                program.send_to(&with_id(request), quickstart.address(SENT)).unwrap();
                flow = receive(&server).filter(|(bytes, _)| bytes == request).map(|(_, from)| from);
                flow.is_some()
            });
            (flow.unwrap(), stays.then_some(front))
        });
    assert_ne!(old_flow.port(), new_flow.port());
    eventually("a reply arrives", || {
        server.send_to(b"for the old client", old_flow).unwrap();
        server.send_to(b"for the new client", new_flow).unwrap();
        let reply = receive(&program);
        reply.inspect(|(bytes, _)| assert_eq!(*bytes, with_id(b"for the new client"))).is_some()
    });
}

#[test]
fn the_clients_end_drops_a_reply_with_an_id_from_before_its_restart() {
    let quickstart = prepare();
    use_plain_streams(&quickstart, "receiver.toml", "replies", "requests");
    let program = socket(quickstart.address(RECEIVED));
    let _running = (quickstart.start_relays(), quickstart.start_end("receiver"));
    let id_of = |client: &UdpSocket, request: &[u8]| {
        let mut message = None;
        eventually("the request arrives", || {
            client.send(request).ok();
            message = receive(&program).filter(|(bytes, _)| bytes[8..] == *request);
            message.is_some()
        });
        message.unwrap().0[..8].to_vec()
    };
    let reply = |id: &[u8], datagram: &[u8]| {
        program.send_to(&[id, datagram].concat(), quickstart.address(SENT)).unwrap();
    };
    let front = quickstart.start_end("sender");
    let old_id = id_of(&client(&quickstart, 1), b"old");

    drop(front);
    let (front, client) = (quickstart.start_end("sender"), client(&quickstart, 1));
    let id = id_of(&client, b"new");
    eventually("replies can be sent", || {
        reply(&id, b"hello");
        receive(&client).is_some()
    });
    reply(&old_id, b"for the old client");
    front.wait_for(|event| matches!(event, Event::Lost(_)));
    reply(&id, b"");
    let mut replies = std::iter::repeat_with(|| next_reply(&client));
    assert_eq!(replies.find(|reply| reply != b"hello").unwrap(), b"");
}

/// With ports chosen at random, about 14 of these flows would have the port of one that was open at a crash.
#[test]
fn a_forwarder_that_has_crashed_uses_none_of_its_old_ports_again() {
    let quickstart = prepare();
    let server = socket(quickstart.address(SERVER));
    let _running = (quickstart.start_relays(), quickstart.start_end("sender"));
    let mut flows = HashSet::new();
    for life in 0..5 {
        let _forwarder = quickstart.start_end("receiver");
        let clients = Vec::from_iter((0..200).map(|_| client(&quickstart, 1)));
        for (index, client) in clients.iter().enumerate() {
            let flow = ask(client, &server, format!("{life} {index}").as_bytes());
            assert!(flows.insert(flow.port()), "{flow} is used again");
        }
    }
}

#[test]
fn a_reload_changes_the_entry_and_a_wrong_one_is_named() {
    let quickstart = prepare();
    let (server, fixture) = (socket(quickstart.address(SERVER)), &quickstart.fixture);
    let _relays = quickstart.start_relays();
    let ends = quickstart.start_ends();
    let first_flow = ask(&client(&quickstart, 1), &server, b"before");
    for (end, file) in ends.iter().zip(["sender.toml", "receiver.toml"]) {
        fixture.edit(file, "name = \"plc\"", "name = \"plc\"\npriority = \"high\"");
        assert_eq!(end.reload().map(|it| (it.started, it.stopped)), Ok((1, 1)));
        let client = client(&quickstart, 1);
        let flow = ask(&client, &server, file.as_bytes());
        eventually("a reply arrives", || {
            server.send_to(b"reply", flow).unwrap();
            receive(&client).is_some()
        });
    }
    UdpSocket::bind(first_flow).expect_err("the port outlasts its epoch and its entry");

    fixture.edit("sender.toml", "listen = \"0.0.0.0", "forward_to = \"0.0.0.0");
    fixture.refuses("check sender.toml", &["two_way[plc].forward_to", "the server's own address"]);
    fixture.edit("receiver.toml", "forward_to =", "#");
    fixture.refuses("check receiver.toml", &["two_way[plc].listen", "`forward_to`"]);
}

#[test]
fn a_server_that_is_named_by_a_mapped_address_is_heard() {
    let quickstart = prepare();
    let [plain, mapped] = ["127.0.0.1", "[::ffff:127.0.0.1]"].map(|it| format!("_to = \"{it}"));
    quickstart.fixture.edit("receiver.toml", &plain, &mapped);
    let _services = quickstart.start();
    let (server, client) = (socket(quickstart.address(SERVER)), client(&quickstart, 1));
    server.send_to(b"reply", ask(&client, &server, b"request")).unwrap();
    assert_eq!(next_reply(&client), b"reply");
}

#[test]
fn a_request_to_a_broadcast_or_multicast_address_gets_its_reply() {
    let Some(()) = crate::namespace::rerun_in_namespaces() else { return };
    crate::namespace::run(
        "ip link add one up type veth peer name two
        ip link set two up
        ip address add 10.1.0.1/24 broadcast + dev one
        ip address add fd00::1/64 dev one nodad
        ip -6 route add multicast ff02::1 dev one table local
        ip route add default dev one",
    );
    let ipv4 = [["10.1.0.1", "10.1.0.255"], ["10.1.0.1", "224.0.0.1"]];
    // Linux gives an IPv6 socket no IPv4 multicast unless it has joined the group.
    let both = [ipv4[0], ["fd00::1", "ff02::1"]];
    for (listen, cases) in [("0.0.0.0", &ipv4[..]), ("[::]", &both[..])] {
        let quickstart = prepare();
        quickstart.fixture.edit("sender.toml", "\"0.0.0.0", &format!("\"{listen}"));
        let (_services, server) = (quickstart.start(), socket(quickstart.address(SERVER)));
        for &[own, all] in cases {
            let client = socket(SocketAddr::new(own.parse().unwrap(), 0));
            client.set_broadcast(true).unwrap();
            let to = SocketAddr::new(all.parse().unwrap(), quickstart.port + FRONT);
            eventually(&format!("a request to {all} is answered at {listen}"), || {
                client.send_to(b"who", to).ok();
                while let Some((_, from)) = receive(&server) {
                    server.send_to(b"me", from).unwrap();
                }
                receive(&client).is_some_and(|(reply, _)| reply == b"me")
            });
        }
    }
}

#[test]
fn a_reply_to_the_idlest_of_257_clients_is_delivered() {
    let quickstart = prepare();
    let (_relays, [_clients_end, mut servers_end]) =
        (quickstart.start_relays(), quickstart.start_ends());
    let server = socket(quickstart.address(SERVER));
    server.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
    let clients = Vec::from_iter((0..257).map(|_| client(&quickstart, 1)));
    let ask = |(index, client): (usize, _)| ask(client, &server, &index.to_be_bytes());
    let ports = Vec::from_iter(clients.iter().enumerate().map(ask));
    for port in [ports[0], ports[256]] {
        server.send_to(b"reply", port).unwrap();
    }
    assert_eq!([0, 256].map(|index| next_reply(&clients[index])), [b"reply"; 2]);
    servers_end.stop(rustix::process::Signal::TERM);
    // The requests have more numbers, and the other stream has none.
    let has_both = |event: &Event| matches!(event, Event::EpochEnded { next: 2, .. });
    assert!(servers_end.last_events().iter().any(has_both), "one reply has no number");
}

#[test]
fn at_the_limit_of_either_end_a_new_clients_request_has_a_number_and_no_old_client_loses_a_reply() {
    for (limited, file) in ["sender.toml", "receiver.toml"].into_iter().enumerate() {
        let quickstart = prepare();
        quickstart.fixture.edit(file, "name = \"plc\"", "name = \"plc\"\nmax_clients = 3");
        let (_relays, ends) = (quickstart.start_relays(), quickstart.start_ends());
        let server = socket(quickstart.address(SERVER));
        let [old @ .., new] = [(); 4].map(|()| client(&quickstart, 1));
        let flows = [0, 1, 2].map(|index| ask(&old[index], &server, &[index as u8]));

        new.send(b"first").unwrap();
        ends[limited].wait_for(
            |it| matches!(it, Event::Alarm { alarm, .. } if alarm.name() == "too_many_clients"),
        );
        new.send(b"second").unwrap();
        eventually("both are numbered losses", || {
            let messages = endpoint_status(&quickstart.target(RECEIVER)).messages;
            messages.lost + messages.undelivered == 2
        });
        assert!(std::iter::from_fn(|| receive(&server)).all(|(request, _)| request.len() == 1));
        for (client, flow) in old.iter().zip(flows) {
            server.send_to(b"reply", flow).unwrap();
            assert_eq!(next_reply(client), b"reply");
        }
    }
}

#[test]
fn dig_asks_dnsmasq() {
    let quickstart = prepare();
    let mut dnsmasq = Command::new("dnsmasq");
    dnsmasq.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin:/sbin");
    dnsmasq.args(["--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts"]);
    dnsmasq.args(["--listen-address=127.0.0.1", "--bind-interfaces", "--log-facility=/dev/null"]);
    dnsmasq.args([
        "--host-record=plc.crane,192.0.2.17",
        "-p",
        &(quickstart.port + SERVER).to_string(),
    ]);
    let (_dnsmasq, _services) = (Program(dnsmasq.spawn().unwrap()), quickstart.start());

    let port = (quickstart.port + FRONT).to_string();
    let options = ["+short", "+notcp", "+timeout=2", "+tries=15", "@127.0.0.1", "-p", &port];
    let answer = output(Command::new("dig").args(options).arg("plc.crane"));
    assert_eq!(answer.lines().last(), Some("192.0.2.17"), "{answer}");
}

#[test]
fn init_writes_a_pair_that_carries_a_reply() {
    hawser_testkit::outlast_boot();
    let quickstart = Quickstart::with("--two-way");
    let (server, _services) = (socket(quickstart.address(1)), quickstart.start());
    let client = socket(([127, 0, 0, 1], 0));
    client.connect(quickstart.address(0)).unwrap();
    eventually("a reply arrives", || {
        server.send_to(b"reply", ask(&client, &server, b"request")).unwrap();
        receive(&client).is_some_and(|(bytes, _)| bytes == b"reply")
    });
}
