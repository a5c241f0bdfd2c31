//! A fleet's tunnel and two-way UDP: through relays, and through a hand-over.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use hawser_testkit::{TIMEOUT, eventually};

use super::{may_make_devices, pings, reaches};
use crate::fixture::Fixture;
use crate::namespace::{run, wire, within};

/// Every host reaches the relays' host, which forwards nothing. An office is behind both centres.
const NETWORK: &str = "
    link north 1 north relays
    link south 2 south relays
    link crane 3 crane relays
    link to-north 11 office north
    link to-south 12 office south
    link cabinet 50 plc crane
    ip -n relays address add 10.9.0.1 dev lo
    ip -n plc address add 10.64.17.5 dev lo
    ip -n plc route add default via 10.50.0.2
    ip -n crane route add 10.64.17.0/24 via 10.50.0.1
    ip -n office route add default via 10.11.0.2
    ip -n south route add 10.11.0.0/24 via 10.12.0.1
    number=1
    for host in north south crane; do
        ip -n $host route add 10.9.0.1 via 10.$number.0.2
        ip netns exec $host sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
        number=$((number + 1))
    done";

const INVENTORY: &str = r#"
tokens_expire = "2100-01-01"
clock_error = "1ms"
take_waiting = true
pool = [
  { name = "fibre", rate = "20Mbit/s", relays = [{ numbers = "1", address = "10.9.0.1:7301" }] },
  { name = "5g", rate = "20Mbit/s", relays = [{ numbers = "1", address = "10.9.0.1:7302" }] },
]
two_way = [
  { name = "plc", clients = "centre", centre_address = "127.0.0.1:5000", crane_address = "127.0.0.1:502", deadline = "1s" },
  { name = "dns", clients = "crane", centre_address = "127.0.0.1:53", crane_address = "127.0.0.1:5353", deadline = "1s" },
]
centre.north.hosts.a = "17"
centre.south.standby.b = "17"

[tunnel]
centre_address = "10.88.255.254/16"
centre_networks = ["10.11.0.0/24"]
crane_network_base = "10.64.0.0/24"
"#;

/// Waits until a request from one host has had its reply from a server on another.
fn exchanges((from, front): (&str, u16), (to, back): (&str, u16)) {
    let client = within(from, || UdpSocket::bind("127.0.0.1:0").unwrap());
    let server = within(to, || UdpSocket::bind(("127.0.0.1", back)).unwrap());
    for socket in [&client, &server] {
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    }
    let mut buffer = [0; 16];
    eventually("the reply comes", || {
        client.send_to(b"ask", ("127.0.0.1", front)).unwrap();
        if let Ok((_, flow)) = server.recv_from(&mut buffer) {
            server.send_to(b"reply", flow).unwrap();
        }
        client.recv(&mut buffer).is_ok_and(|len| &buffer[..len] == b"reply")
    });
}

#[test]
fn a_tcp_connection_outlives_a_relay_and_a_hand_over_and_the_old_console_is_shut_out() {
    let Some(()) = may_make_devices() else { return };
    hawser_testkit::outlast_boot();
    wire(&["north", "south", "crane", "relays", "office", "plc"], NETWORK);
    let fixture = Fixture::in_memory();
    fixture.write("inventory.toml", INVENTORY);
    fixture.run("fleet inventory.toml --out out");
    let start =
        |host, kind, file| within(host, || fixture.start(&format!("{kind} out/{file}.toml")));
    let fibre = start("relays", "relay", "relays/fibre-1");
    let _others = [
        start("relays", "relay", "relays/5g-1"),
        start("north", "endpoint", "centres/north/a"),
        start("south", "endpoint", "centres/south/b"),
        start("crane", "endpoint", "cranes/crane-0017"),
    ];
    let has_the_crane = |console, other| {
        reaches(console, "10.88.0.17");
        reaches("crane", "10.88.255.254");
        assert!(!pings(other, "10.88.0.17"));
        exchanges((console, 5017), ("crane", 502));
        exchanges(("crane", 5353), (console, 53));
    };
    has_the_crane("north", "south");

    let server = within("plc", || TcpListener::bind("10.64.17.5:80").unwrap());
    let mut client = within("office", || TcpStream::connect("10.64.17.5:80").unwrap());
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut served = server.accept().unwrap().0;
    let block = |index| {
        let mut rng = fastrand::Rng::with_seed(index);
        Vec::from_iter((0..1 << 20).map(|_| rng.u8(..)))
    };
    std::thread::spawn(move || (0..).try_for_each(|index| served.write_all(&block(index))));
    // More than the sockets can hold, so each step needs the tunnel.
    let (mut received, mut indexes) = (vec![0; 1 << 20], 0..);
    let mut download = || {
        for index in indexes.by_ref().take(8) {
            client.read_exact(&mut received).unwrap();
            assert!(received == block(index), "block {index}");
        }
    };
    download();
    drop(fibre);
    download();
    within("south", || fixture.run("take crane-0017"));
    run("ip -n office route replace default via 10.12.0.2 src 10.11.0.1");
    download();
    has_the_crane("south", "north");
}

#[test]
fn the_tunnel_works_through_a_rotation_of_keys() {
    let Some(()) = may_make_devices() else { return };
    hawser_testkit::outlast_boot();
    wire(&["north", "south", "crane", "relays", "office", "plc"], NETWORK);
    let fixture = Fixture::in_memory();
    fixture.write("inventory.toml", INVENTORY);
    fixture.run("fleet inventory.toml --out out");
    let start = |host, command| within(host, || fixture.start(command));
    let _relay = start("relays", "relay out/relays/fibre-1.toml");
    let ends = [
        start("north", "endpoint out/centres/north/a.toml"),
        start("crane", "endpoint out/cranes/crane-0017.toml"),
    ];
    reaches("north", "10.88.0.17");
    for (first, second) in [(0, 1), (1, 0), (1, 1)] {
        let keys = format!("key_version = {first}\nalso_accept_key_version = {second}");
        fixture
            .write("inventory.toml", &format!("{INVENTORY}[[exception]]\ncranes = '17'\n{keys}"));
        fixture.run("fleet inventory.toml --out out");
        for end in &ends {
            assert_eq!(end.reload().unwrap().stopped, 0);
            reaches("north", "10.88.0.17");
        }
    }
}

#[test]
fn a_mistake_in_a_fleets_tunnel_is_named() {
    for (from, to, words) in [
        ("255.254/16", "0.17/16", "this is crane 17's address"),
        ("255.254/16", "0.1/28", "no address for crane 17"),
        ("10.64.0.0/24", "255.255.250.0/24", "tunnel.crane_network_base"),
        (":5000", ":65530", "two_way[plc].centre_address"),
    ] {
        let fixture = Fixture::new();
        fixture.write("inventory.toml", &INVENTORY.replace(from, to));
        fixture.refuses("fleet inventory.toml --out out", &[words]);
    }
}
