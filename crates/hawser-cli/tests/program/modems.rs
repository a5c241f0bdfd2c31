//! The troubles of real modems, NATs and routing tables. Each host is a network namespace.
//!
//! The tests assert that a path comes back, and print how long that took.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use hawser::config::text::Text;
use hawser_daemon::diagnosis::{Diagnosis, Fault};
use hawser_daemon::log::Event;
use hawser_daemon::monitor::{EndpointStatus, PathState, PathStatus};
use hawser_proto::Role;
use hawser_testkit::eventually;

use crate::fixture::{Fixture, Service, output};
use crate::load::Load;
use crate::namespace::{rerun_in_namespaces, run, status_within, wire, within};
use crate::test_network::{CONSOLE, CRANE, key};

/// The crane's best route is the fibre. Its modem leads to a router, which has no NAT yet. The centre
/// is 10.9.0.1 from both, and has no route to the modem's own address.
const NETWORK: &str = "
    link fib0 1 crane centre
    link wan 2 router centre
    ip -n centre address add 10.9.0.1 dev lo
    ip -n crane route add default via 10.1.0.2 metric 1
    ip -n router route add default via 10.2.0.2
    ip netns exec router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
    ip netns exec router nft '
        add table ip t
        add chain ip t nat { type nat hook postrouting priority 100; }
        add chain ip t firewall { type filter hook forward priority 0; }
        add rule ip t firewall ct state new counter'";
const PLUG_IN_MODEM: &str = "link wwan0 8 crane router";
const MODEM_ROUTE: &str = "ip -n crane route replace default via 10.8.0.2 metric 2";
const NAT: &str = "ip netns exec router nft add rule ip t nat oifname wan masquerade";

/// The keys of a path at the crane, and at the centre.
type Path<'a> = (&'a str, [&'a str; 2]);
const FIBRE: Path =
    ("fibre", ["connect = '10.9.0.1:7001'\ninterface = 'fib0'", "listen = '10.9.0.1:7001'"]);
const MODEM: Path =
    ("5g", ["connect = '10.9.0.1:7002'\ninterface = 'wwan0'", "listen = '10.9.0.1:7002'"]);

/// A crane and its centre. The crane sends one stream to each of its peers there.
struct Port {
    crane: Service,
    centre: Service,
    loads: Vec<Load>,
}

fn network(scripts: &[&str]) -> Fixture {
    wire(&["crane", "router", "centre"], &[&[NETWORK], scripts].concat().join("\n"));
    Fixture::new()
}

/// Writes both ends' files, with a connection for each list of paths.
fn write(fixture: &Fixture, preamble: &str, peers: &[&[Path]]) {
    for (side, (file, role)) in
        [("crane.toml", CRANE), ("centre.toml", CONSOLE)].into_iter().enumerate()
    {
        let mut text = format!("key = '{}'\n", key(role).reveal());
        text += if role == CRANE { preamble } else { "shared_interface = true\nthreads = 4" };
        for (number, paths) in (1..).zip(peers) {
            text += &peer(number, role);
            for (name, keys) in *paths {
                text +=
                    &format!("[[peer.path]]\nname = '{name}'\nrate = '9Mbit/s'\n{}\n", keys[side]);
            }
        }
        fixture.write(file, &text);
    }
}

fn peer(number: u16, role: Role) -> String {
    // So that neighbours are on different threads of the centre.
    let id = 33 * number;
    let (list, framed) = if role == CRANE { ("send", "") } else { ("receive", "framed = true") };
    let (public_key, role, port) = (key(role.peer()).public(), role.to_text(), 6000 + number);
    // The deadline is longer than any stall of a busy machine, so only a fault can cost a message.
    // With a direct path's default `keep_alive`, a shorter stall would count as a link that is down.
    format!(
        "\n[[peer]]\nname = 'p{number}'\nid = {id}\nrole = '{role}'\npublic_key = '{public_key}'\n\
         clock_error = '1ms'\nkeep_alive = '250ms'\n[[peer.{list}]]\nname = 'status'\n\
         deadline = '2s'\ngateway = '127.0.0.1:{port}'\n{framed}\n"
    )
}

impl Port {
    fn start(fixture: &Fixture, preamble: &str, peers: &[&[Path]]) -> Self {
        write(fixture, preamble, peers);
        let load = |number| {
            let address = SocketAddr::from(([127, 0, 0, 1], 6000 + number));
            let source = within("crane", || UdpSocket::bind("127.0.0.1:0").unwrap());
            Load::start(
                source,
                address,
                within("centre", || UdpSocket::bind(address).unwrap()),
                100,
            )
        };
        let loads = (1..=peers.len() as u16).map(load).collect();
        let centre = within("centre", || fixture.start("endpoint centre.toml"));
        Self { crane: within("crane", || fixture.start("endpoint crane.toml")), centre, loads }
    }

    /// Checks that every stream is in its first epoch, and has missed nothing.
    #[track_caller]
    fn assert_undisturbed(&self) {
        for load in &self.loads {
            load.flows_in(1);
            assert_eq!(load.received().missed, 0);
        }
    }
}

fn status(host: &str) -> EndpointStatus {
    status_within(host, 9740)
}

fn path(host: &str, peer: u32, name: &str) -> PathStatus {
    let peer = status(host).peers.into_iter().find(|it| it.name == format!("p{peer}")).unwrap();
    peer.paths.into_iter().find(|path| path.name == name).unwrap()
}

/// Waits until the first peer's modem path works in both directions, or until it does not.
#[track_caller]
fn wait_for_modem(works: bool) {
    let began = Instant::now();
    eventually(if works { "the modem works" } else { "the modem fails" }, || {
        let PathStatus { send, receive, .. } = path("crane", 1, "5g");
        works == (send.state.max(receive.state) == PathState::Active)
    });
    let test = std::thread::current().name().unwrap().to_owned();
    eprintln!("{test}: works = {works} after {:.2?}", began.elapsed());
}

/// Waits until this is the crane's only fault, and gives its message.
#[track_caller]
fn wait_for_fault(fault: Fault, path: &str) -> String {
    let mut found = String::new();
    eventually(fault.name(), || match &status("crane").diagnoses[..] {
        [Diagnosis { fault: only, paths, message }] if *only == fault && paths == &[path] => {
            found = message.clone();
            true
        }
        _ => false,
    });
    assert!(!found.contains("key"), "{found}");
    found
}

/// What `hawser check` warns of on the crane.
fn check(fixture: &Fixture, options: &str) -> String {
    let mut command = fixture.command(&format!("check {options} crane.toml"));
    let outcome = within("crane", || command.output().unwrap());
    assert!(outcome.status.success(), "{outcome:?}");
    String::from_utf8(outcome.stderr).unwrap()
}

/// The keys of a path through the centre's relay: at the crane, and at the centre.
fn relay_keys(fixture: &Fixture) -> [String; 2] {
    [CRANE, CONSOLE].map(|role| {
        let token =
            fixture.run(&format!("token secret --id 33 --role {} --rate 9Mbit/s", role.to_text()));
        format!("relays = ['10.9.0.1:7002']\ntoken = '{}'\n", token.trim())
    })
}

fn firewall(rule: &str) {
    run(&format!("ip netns exec router nft add rule ip t firewall {rule}"));
}

#[test]
fn a_path_leaves_a_nat_entry_that_was_made_before_the_nat_had_its_rule() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE]);
    let port = Port::start(&fixture, "", &[&[FIBRE, MODEM]]);
    port.assert_undisturbed();
    wait_for_fault(Fault::NoContact, "5g");
    run(NAT);
    wait_for_modem(true);
    port.assert_undisturbed();
}

#[test]
fn a_path_through_a_relay_leaves_a_dead_port_too_whether_it_is_busy_or_idle() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    fixture.run("keygen --pool secret");
    fixture.write(
        "relay.toml",
        "listen = '10.9.0.1:7002'\nmetrics = '127.0.0.1:9741'\nsecrets = [{ file = 'secret' }]",
    );
    let [at_crane, at_centre] = relay_keys(&fixture);
    let _relay = within("centre", || fixture.start("relay relay.toml"));
    let modem = ("5g", [&(at_crane + "interface = 'wwan0'"), &*at_centre]);
    let mut port = Port::start(&fixture, "", &[&[FIBRE, modem]]);
    let kill_every_open_port = || {
        let sockets = run("ip netns exec crane ss -Huan");
        for address in sockets.split_whitespace().filter(|it| it.contains("%wwan0:")) {
            firewall(&format!("udp sport {} drop", address.rsplit(':').next().unwrap()));
        }
        wait_for_modem(false);
        wait_for_modem(true);
    };
    wait_for_modem(true);
    kill_every_open_port();
    port.assert_undisturbed();

    port.loads.clear();
    eventually("it is idle", || status("crane").peers[0].idle);
    kill_every_open_port();
}

#[test]
fn a_path_leaves_a_dead_port_although_a_stranger_sends_to_it() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    let port = Port::start(&fixture, "", &[&[FIBRE, MODEM]]);
    wait_for_modem(true);
    let sockets = run("ip netns exec crane ss -Huan");
    let open = sockets.split_whitespace().filter(|it| it.contains("%wwan0:"));
    let dead = Vec::from_iter(open.map(|it| it.rsplit(':').next().unwrap()));
    for port in &dead {
        firewall(&format!("udp sport {port} drop"));
        firewall(&format!("udp dport {port} drop"));
    }
    let stranger = within("router", || UdpSocket::bind("0.0.0.0:0").unwrap());
    for works in [false, true] {
        eventually("the modem fails, and then works", || {
            for port in &dead {
                stranger.send_to(b"x", format!("10.8.0.1:{port}")).unwrap();
            }
            let PathStatus { send, receive, .. } = path("crane", 1, "5g");
            works == (send.state.max(receive.state) == PathState::Active)
        });
    }
    port.assert_undisturbed();
}

#[test]
fn ecn_is_given_up_where_a_router_drops_it() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    fixture.run("keygen --pool secret");
    let relay_file = "listen = '10.9.0.1:7002'\nsecrets = [{ file = 'secret' }]";
    let [at_crane, at_centre] = relay_keys(&fixture);
    let start = |ecn: &str| {
        fixture.write("relay.toml", &format!("{ecn}\nmetrics = '127.0.0.1:9741'\n{relay_file}"));
        let relay = within("centre", || fixture.start("relay relay.toml"));
        let modem = ("5g", [&*format!("{at_crane}interface = 'wwan0'\n{ecn}"), &*at_centre]);
        (relay, Port::start(&fixture, "", &[&[FIBRE, modem]]))
    };

    let running = start("");
    wait_for_modem(true);
    running.1.assert_undisturbed();

    eventually("ECN is in use", || path("crane", 1, "5g").uses_ecn);

    firewall("ip ecn != not-ect drop");
    eventually("ECN is given up", || !path("crane", 1, "5g").uses_ecn);
    run("ip -n crane link set fib0 down");
    running.1.loads[0].flows_in(1);
    drop(running);
    start("").1.assert_undisturbed();

    run("ip netns exec router nft flush chain ip t firewall");
    firewall("ip ecn != not-ect counter drop");
    start("ecn = false").1.assert_undisturbed();
    assert!(run("ip netns exec router nft list ruleset").contains("packets 0 bytes 0 drop"));
}

#[test]
fn long_messages_pass_a_narrow_modem_and_a_narrow_router_with_no_ip_fragment() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    write(&fixture, "", &[&[MODEM]]);
    let source = within("crane", || UdpSocket::bind("127.0.0.1:0").unwrap());
    for (modem, router) in [(1_280, 1_500), (1_500, 1_280)] {
        run(&format!(
            "ip -n crane link set wwan0 mtu {modem} gso_max_segs 1
            ip -n router link set wan mtu {router}"
        ));
        let sink = within("centre", || UdpSocket::bind("127.0.0.1:6001").unwrap());
        sink.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
        let ends = ["centre", "crane"]
            .map(|host| within(host, || fixture.start(&format!("endpoint {host}.toml"))));
        ends[1].wait_for(|it| matches!(it, Event::NewEpoch { .. }));
        for number in 0..10 {
            let (message, mut frame) = ([number; 1_316], [0; 1_348]);
            source.send_to(&message, "127.0.0.1:6001").unwrap();
            while sink.recv(&mut frame).unwrap() < frame.len() {}
            assert!(frame.ends_with(&message));
        }
    }
    assert!(!run("ip netns exec centre nstat -as").contains("Reasm"));
}

/// The first address has no route, and nothing answers at the second and the third.
#[test]
fn a_path_works_if_any_address_of_its_name_does() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[
        "link wwan0 8 crane centre
        ip -n centre address add fd08::2/64 dev wwan0 nodad
        ip -n crane -4 address flush dev wwan0; ip -n crane address add fd08::9/64 dev wwan0 nodad",
    ]);
    let addresses = ["10.9.0.1", "10.9.0.2", "fd08::1", "fd08::2"];
    fixture.write("hosts", &addresses.map(|it| format!("{it} centre.test\n")).concat());
    run(&format!("mount --bind {} /etc/hosts", fixture.path("hosts").display()));
    let keys = ["connect = 'centre.test:7002'\ninterface = 'wwan0'", "listen = '[::]:7002'"];
    let port = Port::start(&fixture, "", &[&[("5g", keys)]]);
    port.assert_undisturbed();
    assert_eq!(check(&fixture, ""), "");
}

/// A port whose only path calls a name with these addresses.
fn calling_a_name(addresses: [&str; 2], listen: &str) -> (Fixture, Port) {
    let fixture =
        network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT, "ip -n centre address add 10.9.0.2 dev lo"]);
    fixture.write("hosts", &addresses.map(|it| format!("{it} centre.test\n")).concat());
    run(&format!("mount --bind {} /etc/hosts", fixture.path("hosts").display()));
    let keys = ["connect = 'centre.test:7002'\ninterface = 'wwan0'", listen];
    let port = Port::start(&fixture, "look_up_every = '100ms'", &[&[("5g", keys)]]);
    wait_for_modem(true);
    (fixture, port)
}

#[test]
fn a_path_returns_after_each_blackout_although_its_name_has_a_dead_address() {
    let Some(()) = rerun_in_namespaces() else { return };
    let _port = calling_a_name(["10.9.0.1", "10.9.0.2"], "listen = '10.9.0.1:7002'");
    for millis in [1_800, 2_500] {
        firewall("drop");
        std::thread::sleep(Duration::from_millis(millis));
        wait_for_modem(false);
        run("ip netns exec router nft flush chain ip t firewall");
        wait_for_modem(true);
    }
}

#[test]
fn an_address_that_has_left_its_name_is_no_longer_called() {
    let Some(()) = rerun_in_namespaces() else { return };
    let (fixture, _port) = calling_a_name(["10.9.0.1", "10.9.0.2"], "listen = '10.9.0.2:7002'");
    let successor = within("centre", || UdpSocket::bind("10.9.0.1:7002").unwrap());
    successor.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
    fixture.write("hosts", "10.9.0.1 centre.test\n");
    wait_for_modem(false);
    successor.recv(&mut [0; 2_000]).unwrap();
}

#[test]
fn an_address_that_is_cut_only_outwards_is_left() {
    let Some(()) = rerun_in_namespaces() else { return };
    let _port = calling_a_name(["10.9.0.1", "10.9.0.2"], "listen = '0.0.0.0:7002'");
    for (cut, sound) in [("10.9.0.1", "10.9.0.2"), ("10.9.0.2", "10.9.0.1")] {
        // Such a NAT gives each destination another port.
        run(&format!("{} fully-random", NAT.replace(" add ", " insert ")));
        run("ip netns exec router nft flush chain ip t firewall");
        firewall(&format!("ip daddr {cut} drop"));
        firewall(&format!("ip saddr {sound} counter"));
        let rules = || run("ip netns exec router nft list chain ip t firewall");
        eventually("the other address answers", || !rules().contains("packets 0 "));
        wait_for_modem(true);
    }
}

#[test]
fn routing_rules_by_port_and_by_dscp_count() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture =
        network(&[PLUG_IN_MODEM, NAT, "ip -n crane route add default via 10.8.0.2 table 8"]);
    let modem = ("5g", ["connect = '10.9.0.1:7002'\ndscp = 4", MODEM.1[1]]);
    for rule in ["ipproto udp dport 7002", "ipproto udp sport 1024-65534 dport 7002", "tos 0x10"] {
        run(&format!("ip -n crane rule add {rule} table 8"));
        let _port = Port::start(&fixture, "", &[&[FIBRE, modem]]);
        wait_for_modem(true);
        assert_eq!(path("crane", 1, "5g").interface.as_deref(), Some("wwan0"), "{rule}");
        run(&format!("ip -n crane rule delete {rule} table 8"));
    }
}

/// The router answers no ARP request, so only a confirmation keeps its entry fresh.
#[test]
fn a_working_path_confirms_its_neighbour() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    let port = Port::start(&fixture, "", &[&[MODEM]]);
    wait_for_modem(true);
    run("ip netns exec router sysctl -q net.ipv4.conf.wwan0.arp_ignore=8
        ip netns exec crane sysctl -q net.ipv4.neigh.wwan0.delay_first_probe_time=600
        ip -n crane neighbour change 10.8.0.2 dev wwan0 nud stale");
    let confirmed_ago = || -> u32 {
        let entry = run("ip -n crane -s neighbour show 10.8.0.2");
        entry.split('/').nth(1).unwrap().parse().unwrap()
    };
    std::thread::sleep(Duration::from_secs(3));
    eventually("it is confirmed", || confirmed_ago() < 2);
    port.assert_undisturbed();
}

#[test]
fn faults_of_the_host_are_named_for_ipv6_too() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&["link wwan0 8 crane centre
        ip -n centre address add fd09::1 dev lo
        ip -n centre address add fd08::2/64 dev wwan0 nodad"]);
    let modem = ("5g", ["connect = '[fd09::1]:7002'\ninterface = 'wwan0'", "listen = '[::]:7002'"]);
    let port = Port::start(&fixture, "", &[&[FIBRE, modem]]);
    wait_for_fault(Fault::NoLocalAddress, "5g");
    run("ip -n crane address add fd08::1/64 dev wwan0 nodad");
    wait_for_fault(Fault::NoRoute, "5g");
    run("ip -n crane route add default via fd08::2");
    wait_for_modem(true);
    assert_eq!(path("crane", 1, "5g").source, "fd08::1".parse().ok());
    port.assert_undisturbed();
}

#[test]
fn only_the_flow_whose_port_is_dropped_moves_to_another() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    // The second peer has only the modem, and shares the first one's socket there.
    let other =
        ("5g", ["connect = '10.9.0.1:7003'\ninterface = 'wwan0'", "listen = '10.9.0.1:7003'"]);
    let port = Port::start(&fixture, "threads = 1", &[&[MODEM, FIBRE], &[other]]);
    port.assert_undisturbed();
    wait_for_modem(true);
    let seen_as = |peer| path("centre", peer, "5g").next_hop.unwrap();
    let first = seen_as(1);
    assert_eq!(seen_as(2), first);

    // First in both directions. Then only towards the centre, so that the crane still hears it.
    firewall(&format!("udp sport 7002 udp dport {} drop", first.port()));
    for _ in 0..2 {
        firewall(&format!("udp sport {} udp dport 7002 drop", seen_as(1).port()));
        wait_for_modem(false);
        wait_for_modem(true);
    }
    assert_eq!(seen_as(2), first);
    port.assert_undisturbed();
}

#[test]
fn a_path_keeps_its_route_until_the_name_that_a_reload_brings_in_is_answered() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    let _silent = within("crane", || UdpSocket::bind("127.0.0.1:53").unwrap());
    fixture.write("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n");
    run(&format!("mount --bind {} /etc/resolv.conf", fixture.path("resolv.conf").display()));
    fixture.run("keygen --pool secret");
    fixture.write(
        "relay.toml",
        "listen = '10.9.0.1:7002'\nmetrics = '127.0.0.1:9741'\nsecrets = [{ file = 'secret' }]",
    );
    let [at_crane, at_centre] = relay_keys(&fixture);
    let _relay = within("centre", || fixture.start("relay relay.toml"));
    let modem = ("5g", [&(at_crane + "interface = 'wwan0'"), &*at_centre]);
    let port = Port::start(&fixture, "", &[&[modem], &[FIBRE]]);
    port.assert_undisturbed();
    fixture.write("crane.toml", &fixture.read("crane.toml").replace("10.9.0.1", "centre.test"));
    for _ in 0..2 {
        port.crane.reload().unwrap();
    }
    // Longer than the deadline.
    std::thread::sleep(Duration::from_secs(3));
    wait_for_modem(true);
    port.assert_undisturbed();
}

#[test]
fn a_modem_that_resets_is_used_again_although_the_name_server_is_silent() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    fixture.write("hosts", "10.9.0.1 centre.example\n");
    fixture.write("resolv.conf", "nameserver 10.2.0.99\noptions timeout:30 attempts:5\n");
    for file in ["hosts", "resolv.conf"] {
        run(&format!("mount --bind {} /etc/{file}", fixture.path(file).display()));
    }
    let modem = ("5g", ["connect = 'centre.example:7002'\ninterface = 'wwan0'", MODEM.1[1]]);
    let port = Port::start(&fixture, "look_up_every = '100ms'", &[&[FIBRE, modem]]);
    wait_for_modem(true);

    // The centre does not forward, so each look-up now takes longer than this test waits.
    fixture.write("hosts", "");
    for _ in 0..3 {
        run("ip -n crane link delete wwan0");
        wait_for_fault(Fault::NoInterface, "5g");
        wire(&[], &format!("{PLUG_IN_MODEM}\n{MODEM_ROUTE}"));
        wait_for_modem(true);
    }
    port.assert_undisturbed();
}

#[test]
fn a_start_does_not_wait_for_a_silent_name_server() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    // A look-up takes longer than this test waits.
    fixture.write("resolv.conf", "nameserver 10.2.0.99\noptions timeout:30 attempts:5\n");
    run(&format!("mount --bind {} /etc/resolv.conf", fixture.path("resolv.conf").display()));
    run("ip -n centre address add 10.2.0.99 dev lo");
    let _silent = within("centre", || UdpSocket::bind("10.2.0.99:53").unwrap());
    let modem = ("5g", ["connect = 'centre.example:7002'\ninterface = 'wwan0'", MODEM.1[1]]);
    let port = Port::start(&fixture, "", &[&[FIBRE, modem]]);
    port.assert_undisturbed();
    port.crane.wait_for_stderr(&["warning", "centre.example", "no answer yet"]);
    // Nor does a reload, although a look-up is under way.
    assert!(port.crane.reload().is_ok());
    port.assert_undisturbed();
}

#[test]
fn a_path_waits_for_its_address_or_its_interface_whether_it_connects_or_listens() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&["ip -n centre route add 10.8.0.0/24 via 10.2.0.1"]);
    let rule = "ip -n crane rule add from 10.8.0.1 table 8
        ip -n crane route add default via 10.8.0.2 table 8";
    for (keys, warning) in [
        (["connect = '10.9.0.1:7002'\nbind = '10.8.0.1'", MODEM.1[1]], "path[5g].bind"),
        (
            ["listen = '0.0.0.0:7002'\ninterface = 'wwan0'", "connect = '10.8.0.1:7002'"],
            "no `wwan0`",
        ),
        (["listen = '10.8.0.1:7002'", "connect = '10.8.0.1:7002'"], "path[5g].listen"),
        (
            ["listen = '10.8.0.1:7002'\ninterface = 'wwan0'", "connect = '10.8.0.1:7002'"],
            "no `wwan0`",
        ),
    ] {
        let port = Port::start(&fixture, "", &[&[FIBRE, ("5g", keys)]]);
        port.crane.wait_for_stderr(&["warning", warning]);
        port.assert_undisturbed();
        // A reload is no reason to refuse what the service has been waiting for.
        fixture.edit("crane.toml", "name = '5g'", "name = '5g'\nshared_interface = true");
        assert!(port.crane.reload().is_ok());
        wire(&[], &format!("{PLUG_IN_MODEM}\n{rule}"));
        wait_for_modem(true);
        port.assert_undisturbed();
        run("ip -n crane link delete wwan0; ip -n crane rule delete table 8");
    }
}

#[test]
fn an_end_that_listens_on_all_addresses_answers_from_the_one_that_was_called() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture =
        network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT, "ip -n centre address add 10.9.0.2 dev lo"]);
    // The NAT passes no answer from the centre's own link, nor from the address that the other peer called.
    for listen in ["listen = '0.0.0.0:7002'", "listen = '[::]:7002'"] {
        let other = "connect = '10.9.0.2:7002'\ninterface = 'wwan0'";
        let [first, second] = [MODEM.1[0], other].map(|connect| [("5g", [connect, listen])]);
        Port::start(&fixture, "", &[&first, &second]).assert_undisturbed();
    }
}

#[test]
fn a_fault_of_the_host_is_named_and_not_blamed_on_the_keys() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    let port = Port::start(&fixture, "", &[&[FIBRE, MODEM]]);
    let rp_filter = |to| {
        format!("ip netns exec crane sh -c 'echo {to} >/proc/sys/net/ipv4/conf/wwan0/rp_filter'")
    };
    let [link, far_end] = ["crane", "router"].map(|host| format!("ip -n {host} link set wwan0"));
    let address = |verb| format!("ip -n crane address {verb} 10.8.0.1/24 dev wwan0");
    for (fault, words, damage, repair) in [
        (Fault::InterfaceDown, "is down", format!("{link} down"), format!("{link} up")),
        (Fault::InterfaceDown, "carrier", format!("{far_end} down"), format!("{far_end} up")),
        (Fault::NoLocalAddress, "`ip address`", address("delete"), address("add")),
        (Fault::NoRoute, "no route", "ip -n crane route delete default metric 2".into(), "".into()),
        (Fault::ReversePathFilter, "rp_filter", rp_filter(1), rp_filter(2)),
    ] {
        wait_for_modem(true);
        assert_eq!(check(&fixture, ""), "");
        run(&damage);
        let message = wait_for_fault(fault, "5g");
        assert!(message.contains("5g (wwan0") && message.contains(words), "{message}");
        assert!(check(&fixture, "").contains(words));
        assert_eq!(check(&fixture, "--other-host"), "");
        run(&format!("{repair}\n{MODEM_ROUTE}"));
    }
    wait_for_modem(true);
    run("ip netns exec crane nft 'add table ip t
        add chain ip t out { type filter hook output priority 0; }
        add rule ip t out oifname wwan0 drop'");
    assert!(wait_for_fault(Fault::SendFails, "5g").contains("not permitted"));
    run("ip netns exec crane nft flush ruleset");
    wait_for_modem(true);
    firewall("oifname wwan0 drop");
    assert!(wait_for_fault(Fault::OneWay, "5g").contains("hears this end, but is not heard"));
    run("ip netns exec router nft flush chain ip t firewall");
    wait_for_modem(true);
    firewall("iifname wwan0 drop");
    assert!(wait_for_fault(Fault::OneWay, "5g").contains("is heard, but does not hear"));
    firewall("drop");
    assert!(wait_for_fault(Fault::NoContact, "5g").contains("s ago, while the peer is heard"));

    fixture.edit("crane.toml", "interface = 'wwan0'", "bind = '10.8.0.1'\nshared_interface = true");
    fixture.edit("crane.toml", "interface = 'fib0'", "interface = 'fib0'\nshared_interface = true");
    port.crane.reload().unwrap();
    assert!(wait_for_fault(Fault::NoRoutingRule, "5g").contains("5g (fib0, 10.8.0.1)"));
    port.assert_undisturbed();
}

#[test]
fn the_only_path_does_not_flap_while_it_works_one_way() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    let port = Port::start(&fixture, "", &[&[MODEM]]);
    port.assert_undisturbed();
    firewall("iifname wwan0 drop");
    // By then the centre has stopped searching for the crane, and sends only keep-alives.
    std::thread::sleep(Duration::from_secs(14));
    wait_for_fault(Fault::OneWay, "5g");
    port.crane.signal(rustix::process::Signal::HUP);
    let is_news = |it: &Event| matches!(it, Event::LinkDown | Event::Reloaded(_));
    let downs = (0..).take_while(|_| port.crane.wait_for(is_news) == Event::LinkDown).count();
    // A busy machine may stall the centre a few times. Flapping gives four a second.
    assert!(downs < 8, "the link went down {downs} times");
}

#[test]
fn paths_on_one_cable_do_not_look_healthy_unless_that_is_meant() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    let unbound = ("5g", ["connect = '10.9.0.1:7002'", MODEM.1[1]]);
    let port = Port::start(&fixture, "", &[&[FIBRE, unbound]]);
    let table = || within("crane", || output(&mut fixture.command("status 127.0.0.1:9740")));
    let has_row = |words: [&str; 3]| {
        table().lines().any(|row| words.iter().all(|it| row.split(' ').any(|word| word == *it)))
    };
    wait_for_modem(true);
    assert!(check(&fixture, "").contains("path[5g].interface: fib0, 10.1.0.1: several paths"));
    assert!(has_row(["5g", "fib0", "10.1.0.1"]), "{}", table());
    assert_eq!(status("crane").troubled(Fault::SharedInterface), 1);
    port.crane
        .wait_for(|it| matches!(it, Event::Obstacle(it) if it.fault == Fault::SharedInterface));

    let is_healthy = || {
        let status = status("crane");
        status.troubled(Fault::SharedInterface) == 0 && status.diagnoses.is_empty()
    };
    for (preamble, modem) in [("shared_interface = true", unbound), ("", MODEM)] {
        write(&fixture, preamble, &[&[FIBRE, modem]]);
        port.crane.reload().unwrap();
        assert_eq!(check(&fixture, ""), "");
        eventually("nothing is wrong", is_healthy);
    }
    eventually("the modem is shown", || has_row(["5g", "wwan0", "10.8.0.1"]));
    port.assert_undisturbed();
}

#[test]
fn peers_on_different_threads_share_a_port_and_come_and_go_without_disturbing_each_other() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&[PLUG_IN_MODEM, MODEM_ROUTE, NAT]);
    // One socket sends for all of them, so its runs of datagrams are for several of the centre's threads.
    let mut port = Port::start(&fixture, "threads = 1", &[&[MODEM][..]; 6]);
    port.assert_undisturbed();

    // The centre is left with one peer, whose datagrams still come in runs that others begin.
    let all = fixture.read("centre.toml");
    let (head, last) = (all.find("[[peer]]").unwrap(), all.rfind("[[peer]]").unwrap());
    fixture.write("centre.toml", &[&all[..head], &all[last..]].concat());
    assert_eq!(port.centre.reload().unwrap().stopped, 5);
    let others = Vec::from_iter(port.loads.drain(..5));
    port.assert_undisturbed();

    fixture.write("centre.toml", &all);
    assert_eq!(port.centre.reload().unwrap().started, 5);
    others.iter().for_each(|load| load.flows_in(2));
    port.assert_undisturbed();

    fixture.write("centre.toml", &all.replace(":7002", ":7003"));
    port.centre.reload().unwrap();
    within("centre", || UdpSocket::bind("10.9.0.1:7002").expect("the port has been given up"));
}

#[test]
fn a_path_may_name_its_interface_by_an_alternative_name() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = network(&["ip -n crane link property add dev fib0 altname enp0s31f6"]);
    let keys = FIBRE.1[0].replace("fib0", "enp0s31f6");
    let port = Port::start(&fixture, "", &[&[("fibre", [&keys, FIBRE.1[1]])]]);
    port.assert_undisturbed();
    let sockets = || run("ip netns exec crane ss -Huan | grep -o 'fib0:[0-9]*' | sort");
    let before = sockets();
    std::thread::sleep(Duration::from_millis(500));
    let after = sockets();
    assert!(before.lines().any(|it| after.contains(it)), "its socket is opened again and again");
    assert!(status("crane").diagnoses.iter().all(|it| it.fault != Fault::NoInterface));
}
