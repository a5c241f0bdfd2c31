//! Three real links between two networks: each path keeps to its own, with its own marks.

use std::collections::BTreeSet;
use std::io::Read;
use std::net::{Ipv4Addr, UdpSocket};

use hawser::config::text::Text;
use hawser_proto::Role;
use hawser_testkit::TIMEOUT;
use rustix::process::Signal;
use socket2::{Domain, Protocol, Socket, Type};

use crate::fixture::Fixture;
use crate::load::Load;
use crate::namespace::{rerun_in_namespaces, run, wire, within};
use crate::test_network::{CONSOLE, CRANE, TestNetwork, changes, key};

const LINKS: [&str; 3] = ["fibre", "radio", "microwave"];

/// The crane is 10.9.0.1 over the fibre and the radio alike, and left to itself the console would use
/// only the fibre. The microwave link ends at a relay, where the console has two addresses.
const NETWORK: &str = "
    link fibre 1 console crane
    link radio 2 console crane
    link microwave 3 console relay
    link yard 4 relay crane
    ip -n crane address add 10.9.0.1 dev lo
    for n in 1 2; do ip -n console route add 10.9.0.1 via 10.$n.0.2 metric $n; done
    ip -n crane route add 10.3.0.2 via 10.4.0.1
    ip -n console address add 10.3.0.77/24 dev microwave";

fn end(fixture: &Fixture, role: Role, stream: &str, ways: [&str; 3]) -> String {
    let (own, peer, role) = (key(role).reveal(), key(role.peer()).public(), role.to_text());
    fixture.run(&format!("token secret --id 1 --role {role} --rate 9Mbit/s --out {role}.token"));
    let path = |(name, way)| format!("[[peer.path]]\nname = '{name}'\nrate = '9Mbit/s'\n{way}\n");
    let paths: String = LINKS.into_iter().zip(ways).map(path).collect();
    format!(
        "key = '{own}'\n[[peer]]\nname = 'a'\nid = 1\nrole = '{role}'\npublic_key = '{peer}'\n\
         {stream}\n{paths}token.file = '{role}.token'\n"
    )
}

/// The source and DSCP of the next `count` UDP datagrams that come to `host` over `link`.
fn overhear(host: &str, link: &str, count: usize) -> BTreeSet<(String, u8)> {
    let tap = within(host, || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::UDP)).unwrap());
    tap.bind_device(Some(link.as_bytes())).unwrap();
    // Until it was bound, it heard every link.
    let mut header = [0; 20];
    tap.set_nonblocking(true).unwrap();
    while (&tap).read(&mut header).is_ok() {}
    tap.set_nonblocking(false).unwrap();
    tap.set_read_timeout(Some(TIMEOUT)).unwrap();
    let next = |_| {
        (&tap).read_exact(&mut header).unwrap_or_else(|_| panic!("{link} brings {host} nothing"));
        let source = Ipv4Addr::new(header[12], header[13], header[14], header[15]);
        (source.to_string(), header[1] >> 2)
    };
    (0..count).map(next).collect()
}

#[track_caller]
fn assert_only(host: &str, link: &str, source: &str, dscp: u8) {
    assert_eq!(overhear(host, link, 20), [(source.to_owned(), dscp)].into(), "{link} at {host}");
}

#[test]
fn each_path_keeps_to_its_interface_or_address_and_carries_its_dscp() {
    let Some(()) = rerun_in_namespaces() else { return };
    wire(&["console", "relay", "crane"], NETWORK);
    let fixture = Fixture::new();
    fixture.run("keygen --pool secret");
    fixture.write(
        "relay.toml",
        "listen = '10.3.0.2:7400'\nsecrets = [{ file = 'secret' }]\ndscp = 12",
    );
    let from_console = [
        "connect = '10.9.0.1:7001'\ninterface = 'fibre'\ndscp = 46",
        "connect = '10.9.0.1:7002'\ninterface = 'radio'\ndscp = 34",
        "relays = ['10.3.0.2:7400']\nbind = '10.3.0.77'\ndscp = 10",
    ];
    let from_crane = [
        "listen = '10.9.0.1:7001'\ninterface = 'fibre'\ndscp = 40",
        "listen = '10.9.0.1:7002'\ninterface = 'radio'",
        "relays = ['10.3.0.2:7400']",
    ];
    let stream = "name = 'a', gateway = '127.0.0.1:7000'";
    let send = format!("send = [{{ {stream} }}]");
    fixture.write("console.toml", &end(&fixture, CONSOLE, &send, from_console));
    let receive = format!("receive = [{{ {stream}, framed = true }}]");
    fixture.write("crane.toml", &end(&fixture, CRANE, &receive, from_crane));

    let source = within("console", || UdpSocket::bind("127.0.0.1:0").unwrap());
    let sink = within("crane", || UdpSocket::bind("127.0.0.1:7000").unwrap());
    let load = Load::start(source, sink.local_addr().unwrap(), sink, 200);
    let _relay = within("relay", || fixture.start("relay relay.toml"));
    let _crane = within("crane", || fixture.start("endpoint crane.toml"));
    let console = within("console", || fixture.start("endpoint console.toml"));
    load.flows_in(1);

    assert_only("crane", "fibre", "10.1.0.1", 46);
    assert_only("crane", "radio", "10.2.0.1", 34);
    assert_only("relay", "microwave", "10.3.0.77", 10);
    assert_only("crane", "yard", "10.3.0.2", 12);
    assert_only("relay", "yard", "10.4.0.2", 0);
    assert_only("console", "fibre", "10.9.0.1", 40);
    assert_only("console", "radio", "10.9.0.1", 0);
    assert_only("console", "microwave", "10.3.0.2", 12);

    // The fibre's path must not fall back on the radio's link, as the routing table now would.
    run("ip -n console link set fibre down");
    load.flows_in(1);
    // A dead path sends little, and a few of the radio's datagrams could all fall between.
    assert_eq!(overhear("crane", "radio", 500), [("10.2.0.1".to_owned(), 34)].into());

    fixture.edit("console.toml", "dscp = 34", "dscp = 26");
    assert_eq!(console.reload(), Ok(changes(0, 0, 1)));
    run("ip -n console link set microwave down");
    load.flows_in(1);
    assert_only("crane", "radio", "10.2.0.1", 26);
}

#[test]
fn a_path_waits_for_its_interface_and_follows_it_when_it_is_made_again() {
    let Some(()) = rerun_in_namespaces() else { return };
    let plug_in = "ip netns add tower; link modem 2 here tower; ip -n tower link set lo up";
    run("ip netns attach here $PPID");
    let mut network =
        TestNetwork { preamble: "look_up_every = '100ms'".into(), ..TestNetwork::new() };
    network.pool.insert("a", "10.2.0.2:7400".into());
    network.write_relay("a", "10.2.0.2:7400", &[0]);
    network.add_connection(1).more = "interface = 'modem'".into();
    let ends = network.start_ends();
    ends.crane.wait_for_stderr(&["warning", "path[fibre].interface", "there is no `modem`"]);
    network.deploy(&ends, changes(0, 0, 0));

    wire(&[], plug_in);
    let relay = within("tower", || network.start_relay("a"));
    network.all_flow();

    // The ends are stopped meanwhile, so that they never see it missing.
    drop(relay);
    let signal_ends = |signal| [&ends.console, &ends.crane].map(|end| end.signal(signal));
    signal_ends(Signal::STOP);
    wire(&[], &format!("ip link delete modem; ip netns delete tower; {plug_in}"));
    let _relay = within("tower", || network.start_relay("a"));
    signal_ends(Signal::CONT);
    network.all_flow();
}
