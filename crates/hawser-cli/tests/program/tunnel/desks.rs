//! The desks' tunnel: a desk reaches the PLC of the crane that it controls, on either route.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Output;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_daemon::monitor::{self, Target};
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use super::protocols::Tools;
use super::{may_make_devices, on, pings, reaches};
use crate::fixture::{Fixture, Service};
use crate::namespace::{run, wire, within};

const CRANE: &str = "10.89.255.254";
const DESKS: [&str; 4] = ["desk-0001", "desk-0002", "desk-0003", "desk-0004"];
const CRANES: [&str; 2] = ["crane-0001", "crane-0002"];
const PLCS: [&str; 2] = ["plc-1", "plc-2"];

/// The host and the relay are at the centre.
const NETWORK: &str = "
    ip -n centre address add 10.9.0.1 dev lo
    for n in 1 2 3 4; do
        link room$n 1$n desk-000$n centre
        ip -n desk-000$n route add 10.9.0.1 via 10.1$n.0.2
    done
    for n in 1 2; do
        link fibre$n 2$n crane-000$n centre
        ip -n crane-000$n route add 10.9.0.1 via 10.2$n.0.2
        link cabinet 5$n plc-$n crane-000$n
        ip -n plc-$n route add default via 10.5$n.0.2
        ip netns exec crane-000$n sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
    done";

/// The first two desks drive directly.
const INVENTORY: &str = r#"
tokens_expire = "2100-01-01"
clock_error = "1ms"
pool = [{ name = "fibre", rate = "50Mbit/s", relays = [{ numbers = "1", address = "10.9.0.1:7301" }] }]
stream = [{ name = "video", from = "crane", crane_gateway = "127.0.0.1:7300", desk_gateway = "127.0.0.1:7400" }]
desks = [
  { numbers = "1-2", may = "control", route = "direct", address = "10.1{n}.0.1:7409" },
  { numbers = "3-4", may = "control", address = "10.1{n}.0.1:7409" },
]
centre.north.hosts.a = "1-2"

[desk_tunnel]
crane_address = "10.89.255.254/16"
deadline = "5s"
keep_udp = [161]
forward = [
  { name = "plc", port = 502, to = "10.5{n}.0.1:5020" },
  { name = "snmp", port = 161, to = "10.5{n}.0.1" },
  { name = "s7", port = 102, to = "10.60.0.1" },
  { name = "panel", port = 80, to = "127.0.0.1:8080" },
  { name = "camera", port = 8554, last_port = 8569, to = "10.5{n}.0.1" },
]
"#;

struct Terminal {
    fixture: Fixture,
    host: Service,
    desks: [Service; 4],
    cranes: [Service; 2],
    _relay: Service,
}

/// What a PLC serves.
struct Plc(TcpListener, UdpSocket);

/// Both ends of a connection from a desk, and a socket of that desk which has had an answer.
struct Flows {
    client: TcpStream,
    served: TcpStream,
    socket: UdpSocket,
}

impl Terminal {
    fn start() -> Self {
        wire(&[&["centre"][..], &DESKS, &CRANES, &PLCS].concat(), NETWORK);
        let fixture = Fixture::in_memory();
        fixture.write("inventory.toml", INVENTORY);
        fixture.run("fleet inventory.toml --out out");
        let start = |host, command: &str| within(host, || fixture.start(command));
        Self {
            _relay: start("centre", "relay out/relays/fibre-1.toml"),
            host: start("centre", "endpoint out/centres/north/a.toml"),
            desks: DESKS.map(|it| start(it, &format!("endpoint out/desks/{it}.toml"))),
            cranes: CRANES.map(|it| start(it, &format!("endpoint out/cranes/{it}.toml"))),
            fixture,
        }
    }

    /// On a busy machine a command may fail, and says so.
    fn order(&self, words: &str) {
        let mut command = self.fixture.command(&format!("desk {words}"));
        let is_direct = DESKS[..2].iter().any(|it| words.starts_with(&format!("control {it}")));
        eventually(words, || {
            let Output { status, stdout, .. } = within("centre", || command.output().unwrap());
            let answer = String::from_utf8(stdout).unwrap();
            assert!(!status.success() || answer.contains("directly") == is_direct, "{answer}");
            status.success()
        });
    }

    fn control(&self, desk: usize, crane: usize) {
        self.order(&format!("control {} {}", DESKS[desk], CRANES[crane]));
    }
}

impl Plc {
    fn at(host: &str, address: &str) -> Self {
        let bind = || Self(TcpListener::bind(address).unwrap(), UdpSocket::bind(address).unwrap());
        let plc = within(host, bind);
        plc.1.set_read_timeout(Some(TIMEOUT)).unwrap();
        plc
    }

    fn of_each_crane() -> [Self; 2] {
        PLCS.map(|it| Self::at(it, "0.0.0.0:5020"))
    }

    /// The next connection and the next datagram that it gets must be these, so it has had nothing else.
    fn serve(&self, desk: usize, port: u16) -> Flows {
        let mut client = connect(desk, port).unwrap();
        let (mut served, from) = self.0.accept().unwrap();
        assert_eq!(from, client.local_addr().unwrap());
        assert_eq!(from.ip().to_string(), format!("10.89.0.{}", desk + 1));
        [&client, &served].iter().for_each(|it| it.set_read_timeout(Some(TIMEOUT)).unwrap());
        carries(&mut client, &mut served);
        let socket = udp_to(desk, port);
        self.echo(&socket, b"ask");
        Flows { client, served, socket }
    }

    fn echo(&self, socket: &UdpSocket, request: &[u8]) {
        let mut buffer = vec![0; 1 << 16];
        socket.send(request).unwrap();
        let (len, from) = self.1.recv_from(&mut buffer).unwrap();
        assert_eq!((&buffer[..len], from), (request, socket.local_addr().unwrap()));
        self.1.send_to(request, from).unwrap();
        let len = socket.recv(&mut buffer).unwrap();
        assert_eq!(&buffer[..len], request);
    }
}

impl Flows {
    /// Neither end has to write to learn of it.
    fn are_reset(&mut self) {
        is_reset(&mut self.served);
        is_reset(&mut self.client);
        is_refused(&self.socket);
    }
}

fn connect(desk: usize, port: u16) -> std::io::Result<TcpStream> {
    within(DESKS[desk], || TcpStream::connect((CRANE, port)))
}

/// The kernel might choose an old socket's port, at which the first datagram may be dropped.
fn udp_to(desk: usize, port: u16) -> UdpSocket {
    static OWN_PORT: AtomicU16 = AtomicU16::new(20_000);
    let own = ("0.0.0.0", OWN_PORT.fetch_add(1, Relaxed));
    let socket = within(DESKS[desk], || UdpSocket::bind(own).unwrap());
    socket.connect((CRANE, port)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

#[track_caller]
fn carries(client: &mut TcpStream, served: &mut TcpStream) {
    let mut word = [0; 4];
    client.write_all(b"read").unwrap();
    served.read_exact(&mut word).unwrap();
    served.write_all(&word).unwrap();
    client.read_exact(&mut word).unwrap();
    assert_eq!(&word, b"read");
}

#[track_caller]
fn is_reset(stream: &mut TcpStream) {
    assert_eq!(stream.read(&mut [0; 9]).map_err(|it| it.kind()), Err(ErrorKind::ConnectionReset));
}

#[track_caller]
fn is_refused(socket: &UdpSocket) {
    // A desk that has not yet heard of the change only loses the datagram.
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    eventually("the socket is refused", || {
        let outcome = socket.send(b"old").and_then(|_| socket.recv(&mut [0; 9]));
        outcome.expect_err("it is answered").kind() == ErrorKind::ConnectionRefused
    });
}

#[track_caller]
fn cannot_connect(desk: usize, port: u16) {
    assert_eq!(connect(desk, port).err().map(|it| it.kind()), Some(ErrorKind::ConnectionRefused));
    is_refused(&udp_to(desk, port));
}

#[test]
fn only_the_desk_in_control_passes_and_each_change_resets_its_flows() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    cannot_connect(0, 502);
    terminal.control(0, 0);
    let mut flows = plcs[0].serve(0, 502);
    // Between the routes in each way, and each desk to another crane and back.
    let mut last = 0;
    for (desk, crane) in [(1, 0), (2, 0), (3, 0), (3, 1), (3, 0), (0, 0), (0, 1), (0, 0)] {
        terminal.control(desk, crane);
        flows.are_reset();
        if desk != last {
            cannot_connect(last, 502);
        }
        (flows, last) = (plcs[crane].serve(desk, 502), desk);
    }
    for desk in [0, 2] {
        for end in ["release DESK", "watch DESK crane-0001"] {
            terminal.control(desk, 0);
            let mut flows = plcs[0].serve(desk, 502);
            terminal.control(desk, 0);
            carries(&mut flows.client, &mut flows.served);
            terminal.order(&end.replace("DESK", DESKS[desk]));
            flows.are_reset();
            cannot_connect(desk, 502);
            assert!(!pings(DESKS[desk], CRANE));
            terminal.control(desk, 0);
            is_refused(&flows.socket);
        }
    }
    plcs[0].serve(2, 502);
    assert!(!on("centre", "ip address").contains("10.89."), "the host has no way in");
}

#[test]
fn an_edit_of_the_tunnel_ends_no_drive() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    let drives = [(0, 0), (2, 1)];
    drives.into_iter().for_each(|(desk, crane)| terminal.control(desk, crane));
    let new = "forward = [{ name = 'hoist', port = 503, to = '10.5{n}.0.1:5020' },";
    terminal.fixture.edit("inventory.toml", "forward = [", new);
    terminal.fixture.edit("inventory.toml", "\"5s\"", "\"6s\"");
    terminal.fixture.run("fleet inventory.toml --out out");
    for service in [&terminal.host].into_iter().chain(&terminal.desks).chain(&terminal.cranes) {
        service.reload().unwrap();
    }
    for (desk, crane) in drives {
        eventually("the tunnel is back", || pings(DESKS[desk], CRANE));
        plcs[crane].serve(desk, 503);
    }
}

/// The desk's kernel repeats the write, and its application the request, but only later.
#[test]
fn what_a_desk_wrote_while_it_stood_still_reaches_no_crane() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    for (desk, next_crane) in [(0, 0), (0, 1), (2, 0), (2, 1)] {
        terminal.control(desk, 0);
        let mut flows = plcs[0].serve(desk, 502);
        terminal.desks[desk].signal(Signal::STOP);
        flows.client.write_all(b"hoist").unwrap();
        let unanswered = udp_to(desk, 502);
        unanswered.send(b"hoist").unwrap();
        udp_to(desk, 502).send(b"from a socket that is closed").unwrap();
        terminal.order(&format!("release {}", DESKS[desk]));
        is_reset(&mut flows.served);
        terminal.desks[desk].signal(Signal::CONT);
        terminal.control(desk, next_crane);
        is_reset(&mut flows.client);
        is_refused(&flows.socket);
        is_refused(&unanswered);
        plcs[next_crane].serve(desk, 502);
    }
    terminal.control(1, 0);
    plcs[0].serve(1, 502);
}

#[test]
fn what_the_cranes_kernel_holds_for_a_plc_that_answers_no_arp_is_dropped_at_a_release() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    run("ip -n plc-1 address add 10.60.0.1 dev lo; ip -n plc-1 address add 10.51.0.9 dev cabinet
        ip -n crane-0001 route add 10.60.0.1 via 10.51.0.9");
    let behind_router = Plc::at(PLCS[0], "10.60.0.1:102");
    for (plc, port) in [(&plcs[0], 502), (&behind_router, 102)] {
        terminal.control(0, 0);
        run("ip -n plc-1 link set cabinet arp off; ip -n crane-0001 neighbour flush dev cabinet");
        udp_to(0, port).send(b"hoist").unwrap();
        eventually("the crane asks", || on(CRANES[0], "ip neighbour").contains("10.51.0."));
        terminal.order("release desk-0001");
        run("ip -n plc-1 link set cabinet arp on");
        terminal.control(1, 0);
        plc.serve(1, port);
    }
}

/// A release waits only one deadline for a crane that is cut off.
#[test]
fn what_the_cranes_kernel_holds_is_dropped_at_its_deadline_with_no_word_from_the_desk() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    terminal.control(0, 0);
    on(CRANES[0], "sysctl -w net.ipv4.neigh.cabinet.mcast_solicit=1000");
    run("ip -n plc-1 link set cabinet arp off; ip -n crane-0001 neighbour flush dev cabinet");
    udp_to(0, 502).send(b"hoist").unwrap();
    eventually("it is dropped", || {
        on(CRANES[0], "ip neighbour show dev cabinet").contains("FAILED")
    });
    run("ip -n plc-1 link set cabinet arp on");
    plcs[0].serve(0, 502);
}

/// The kernel drops their first tries, since the device's queue is full.
#[test]
fn a_request_and_a_call_that_the_desk_has_never_seen_are_not_repeated_to_its_next_crane() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    terminal.control(0, 0);
    terminal.desks[0].signal(Signal::STOP);
    let (flood, socket) = (udp_to(0, 161), udp_to(0, 502));
    (0..5_000).for_each(|_| _ = flood.send(b"get"));
    socket.send(b"hoist").unwrap();
    // Until the change, its repeats are lost in the same way.
    on(DESKS[0], "tc qdisc add dev hawser-desk root pfifo limit 0");
    let call = std::thread::spawn(|| connect(0, 502).err().map(|it| it.kind()));
    eventually("it calls", || on(DESKS[0], "ss -Htn state syn-sent").contains(CRANE));
    terminal.desks[0].signal(Signal::CONT);
    terminal.control(0, 1);
    on(DESKS[0], "tc qdisc delete dev hawser-desk root");
    is_refused(&socket);
    assert_eq!(call.join().unwrap(), Some(ErrorKind::ConnectionRefused));
    plcs[1].serve(0, 502);
}

#[test]
fn a_socket_is_shut_out_across_a_desks_crash_unless_its_port_is_kept() {
    let Some(()) = may_make_devices() else { return };
    let (mut terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    let agents = PLCS.map(|it| Plc::at(it, "0.0.0.0:161"));
    let kept = udp_to(0, 161);
    terminal.control(0, 0);
    agents[0].echo(&kept, b"get");
    let mut flows = plcs[0].serve(0, 502);

    terminal.desks[0].signal(Signal::KILL);
    eventually("the device has gone", || !on(DESKS[0], "ip link").contains("hawser-desk"));
    let fixture = &terminal.fixture;
    terminal.desks[0] = within(DESKS[0], || fixture.start("endpoint out/desks/desk-0001.toml"));
    terminal.control(0, 1);
    flows.client.write_all(b"hoist").unwrap();
    flows.are_reset();
    agents[1].echo(&kept, b"get");
    plcs[1].serve(0, 502);

    // A panel with a fixed port opens it again. Its first request may be dropped.
    let address = flows.socket.local_addr().unwrap();
    drop(flows);
    let socket = within(DESKS[0], || UdpSocket::bind(address).unwrap());
    plcs[1].1.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    eventually("its request arrives", || {
        socket.send_to(b"new", (CRANE, 502)).unwrap();
        plcs[1].1.recv(&mut [0; 9]).is_ok()
    });
}

#[test]
fn a_desk_reaches_only_the_listed_ports_and_a_watcher_gets_no_answer() {
    let Some(()) = may_make_devices() else { return };
    let (terminal, plcs) = (Terminal::start(), Plc::of_each_crane());
    let (panel, _unlisted) =
        (Plc::at(CRANES[0], "127.0.0.1:8080"), Plc::at(CRANES[0], "0.0.0.0:22"));
    let received_at = |desk: usize| {
        let status =
            within(DESKS[desk], || Target::local().unwrap()[0].status(10).unwrap().service);
        let monitor::Service::Endpoint(status) = status else { panic!("it is a relay") };
        ["video", "desk_tunnel.back"].map(|name| {
            status
                .streams()
                .filter(|it| it.name == name)
                .map(|it| it.messages.received)
                .sum::<u64>()
        })
    };
    terminal.control(3, 0);
    for desk in [2, 0, 2] {
        terminal.control(desk, 0);
        reaches(DESKS[desk], CRANE);
        panel.serve(desk, 80);
        let flows = plcs[0].serve(desk, 502);
        plcs[0].echo(&flows.socket, &Vec::from_iter((0..9_000).map(|it| it as u8)));
        // The last is listed, and the PLC itself refuses it.
        [22, 5020, 8570, 8569].into_iter().for_each(|port| cannot_connect(desk, port));
        eventually("the driver's answers are counted", || received_at(desk)[1] > 0);
        let address = format!("10.89.0.{}:9", desk + 1);
        let _listener = within(DESKS[desk], || TcpListener::bind(&address).unwrap());
        let call = within(PLCS[0], || TcpStream::connect(&address));
        assert_eq!(call.err().map(|it| it.kind()), Some(ErrorKind::ConnectionRefused));
    }
    let camera = within(CRANES[0], || UdpSocket::bind("127.0.0.1:0").unwrap());
    eventually("the former driver watches", || {
        camera.send_to(b"picture", "127.0.0.1:7300").unwrap();
        received_at(3)[0] > 0
    });
    assert_eq!(received_at(3)[1], 0);

    let mut flows = plcs[0].serve(2, 502);
    terminal.fixture.edit("inventory.toml", "port = 502,", "port = 503,");
    terminal.fixture.run("fleet inventory.toml --out out");
    terminal.cranes[0].reload().unwrap();
    is_reset(&mut flows.served);
    is_reset(&mut flows.client);
    eventually("the new port is reached", || connect(2, 503).is_ok());
    assert!(connect(2, 502).is_err());
}

/// What each client prints for each success, and its command.
const CLIENTS: [(&str, &str); 4] = [
    ("4711", "stdbuf -oL mbpoll -l 50 -o 10 10.89.255.254"),
    ("hoist", "python3 machines.py modbus-udp-client 10.89.255.254"),
    (
        "0x",
        "ffmpeg -v error -rtsp_transport udp -analyzeduration 0.2M -i rtsp://10.89.255.254:8554/hook \
         -flush_packets 1 -f framecrc -",
    ),
    (
        "0x",
        "ffmpeg -v error -rtsp_transport tcp -analyzeduration 0.2M -i rtsp://10.89.255.254:8554/hook \
         -flush_packets 1 -f framecrc -",
    ),
];

#[test]
fn modbus_and_a_camera_work_on_both_routes_and_a_direct_desks_outlive_the_host() {
    let Some(()) = may_make_devices() else { return };
    let terminal = Terminal::start();
    let tools = Tools::new(&terminal.fixture);
    let _servers = [(5020, "plc 0.0.0.0 5020"), (8554, "camera")]
        .map(|(port, it)| tools.serve(PLCS[0], port, &format!("python3 machines.py {it}")));
    terminal.control(2, 0);
    tools.clients(DESKS[2], &CLIENTS).all_go_on();
    terminal.control(0, 0);
    let mut clients = tools.clients(DESKS[0], &CLIENTS);
    clients.all_go_on();
    let connections =
        || run("ip netns exec plc-1 ss -Htn state established | awk '{ print $4 }' | sort");
    let before = connections();
    assert_eq!(before.matches("10.89.0.1:").count(), 3, "{before}");
    terminal.host.signal(Signal::KILL);
    clients.all_go_on();
    assert_eq!(connections(), before);
}

#[test]
fn a_mistake_in_the_desks_tunnel_is_named() {
    let tunnel = "[tunnel]\ncentre_address = '10.89.0.254/24'\n[desk_tunnel]";
    for (from, to, words) in [
        ("255.254/16", "0.3/16", "this is desk 3's address"),
        ("255.254/16", "0.1/30", "desk_tunnel.crane_address"),
        ("255.254/16", "255.254", "with a network for the desks"),
        ("10.89.255.254/16", "fd00::1/64", "give an IPv4 address"),
        ("10.89.255.254", "10.9.255.254", "10.9.0.1 would be routed into the tunnel"),
        ("port = 161", "port = 8560", "`snmp` has it too"),
        ("port = 161", "port = 0", "desk_tunnel.forward[snmp].port"),
        ("last_port = 8569", "last_port = 8000", "desk_tunnel.forward[camera].last_port"),
        ("127.0.0.1:8080", "plc.local", "desk_tunnel.forward[panel].to"),
        ("127.0.0.1:8080", "10.89.0.7", "among the desks' addresses"),
        ("\"snmp\"", "\"plc\"", "desk_tunnel.forward"),
        ("\"5s\"", "\"0s\"", "desk_tunnel.deadline"),
        ("[desk_tunnel]", tunnel, "the [tunnel] has 10.89."),
    ] {
        let fixture = Fixture::new();
        fixture.write("inventory.toml", &INVENTORY.replace(from, to));
        fixture.refuses("fleet inventory.toml --out out", &[words]);
    }
}
