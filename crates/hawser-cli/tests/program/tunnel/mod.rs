//! The IP and Ethernet tunnel, between network namespaces, from the files of `hawser init --tunnel`.

mod control;
mod desks;
mod drops;
mod fleet;
mod groups;
mod many;
mod protocols;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::EndpointStatus;
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use crate::fixture::{Fixture, Program, Service};
use crate::namespace::{
    is_permitted, rerun_in_namespaces, run, shell, status_within, wire, within,
};
use crate::test_network::changes;

/// The crane has a fibre and a radio of limited rates, and a PLC behind it. A second crane has one link.
const NETWORK: &str = "
    link fibre 1 crane centre
    link radio 2 crane centre
    link yard 3 second centre
    link cabinet 50 plc crane
    ip -n plc route add default via 10.50.0.2
    for host in crane centre; do
        ip netns exec $host sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
        for name in fibre radio; do
            tc -n $host qdisc add dev $name root tbf rate 42mbit burst 32k latency 100ms
        done
    done";

struct Tunnel {
    fixture: Fixture,
}

struct Ends {
    centre: Service,
    _crane: Service,
}

impl Tunnel {
    fn new() -> Self {
        wire(&["centre", "crane", "second", "plc"], NETWORK);
        let fixture = Fixture::new();
        fixture.run(
            "init --tunnel --centre 10.1.0.2 --centre 10.2.0.2 --min-delay 0ms --min-delay 0ms",
        );
        Self { fixture }
    }

    fn start(&self) -> Ends {
        let ends = Ends { centre: self.start_end("centre"), _crane: self.start_end("crane") };
        reaches("centre", "10.88.0.2");
        ends
    }

    fn start_end(&self, host: &str) -> Service {
        within(host, || self.fixture.start(&format!("endpoint {host}.toml")))
    }

    /// Writes the second crane's file, and returns its table for the centre's. Its connection is on another
    /// of the centre's threads, and shares the first crane's port.
    fn second_crane(&self, allowed: &str) -> String {
        let first_path_only = |file| {
            let text = self.fixture.read(file).replace("id = 1", "id = 34");
            text[..text.rfind("[[peer.path]]").unwrap()].to_owned()
        };
        let own = first_path_only("crane.toml").replace("10.88.0.2/", "10.88.0.3/");
        self.fixture.write("second.toml", &own.replace("10.1.0.2", "10.3.0.2"));
        self.fixture.edit("centre.toml", "metrics", "threads = 4\nmetrics");
        let centre = first_path_only("centre.toml");
        let table = centre[centre.find("[[peer]]").unwrap()..].replace("\"crane\"", "\"second\"");
        let line = table.lines().find(|line| line.starts_with("allowed")).unwrap();
        table.replace(line, &format!("allowed = [{allowed}]"))
    }

    fn append(&self, file: &str, text: &str) {
        self.fixture.write(file, &(self.fixture.read(file) + text));
    }
}

#[must_use]
fn may_make_devices() -> Option<()> {
    rerun_in_namespaces().filter(|()| is_permitted(shell("ip tuntap add trial mode tun")))
}

#[track_caller]
fn on(host: &str, command: &str) -> String {
    run(&format!("ip netns exec {host} {command}"))
}

/// Whether a ping with these arguments is answered.
fn pings(host: &str, arguments: &str) -> bool {
    let ping = format!("ip netns exec {host} ping -c 1 -W 0.3 {arguments}");
    shell(&ping).output().unwrap().status.success()
}

#[track_caller]
fn reaches(host: &str, arguments: &str) {
    eventually(&format!("{host} reaches {arguments}"), || pings(host, arguments));
}

fn endpoint(host: &str) -> EndpointStatus {
    status_within(host, 7350)
}

/// How many ICMP messages the centre's host has had.
fn echoes_at_centre() -> String {
    on("centre", "awk '/^Icmp: [0-9]/ { print $2 }' /proc/net/snmp")
}

/// The messages that the first crane has sent in one class.
fn sent(class: &str) -> u64 {
    let (status, name) = (endpoint("crane"), format!("tunnel.{class}.back"));
    status.streams().find(|stream| stream.name == name).unwrap().messages.sent
}

/// A centre has two such devices while its cranes move to a new version.
#[test]
fn a_crane_is_reached_although_an_earlier_device_has_the_same_network() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    run("ip -n centre link add earlier up type veth peer name its-peer; ip -n centre link set its-peer up
        ip -n centre address add 10.88.0.1/24 dev earlier");
    let _ends = tunnel.start();
    assert!(run("ip -n centre route get 10.88.0.2").contains("hawser0"));
    assert!(run("ip -n centre route get 10.88.0.3").contains("earlier"));
}

/// The crane takes packets only from the centre's address in its own network.
#[test]
fn a_crane_in_the_second_of_two_networks_is_reached_and_so_is_its_plc() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    tunnel.fixture.edit("centre.toml", "addresses = [", "addresses = ['10.88.7.1/16', ");
    tunnel.fixture.edit("centre.toml", "allowed = [", "allowed = ['10.50.0.0/24', ");
    let _ends = ["centre", "crane"].map(|host| tunnel.start_end(host));
    for address in ["10.88.0.2", "10.50.0.1"] {
        let route = on("centre", &format!("ip route get {address}"));
        assert!(route.contains("src 10.88.0.1 "), "{route}");
        reaches("centre", address);
    }
}

#[test]
fn a_crane_that_comes_from_another_device_has_its_route_once_that_gives_it_up() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    tunnel.fixture.edit("centre.toml", "addresses = [", "addresses = ['fd77::1/64', ");
    tunnel.fixture.edit("centre.toml", "allowed = [", "allowed = ['fd77::2', ");
    run("ip -n centre link add earlier up type veth peer name its-peer; ip -n centre link set its-peer up
        for own in 10.88.0.1/24 fd77::1/64; do ip -n centre address add $own dev earlier; done
        for crane in 10.88.0.2 fd77::2; do ip -n centre route add $crane dev earlier; done");
    let _centre = tunnel.start_end("centre");
    for address in ["10.88.0.2", "fd77::2"] {
        let route = || on("centre", &format!("ip route get {address}"));
        assert!(route().contains("earlier"), "{}", route());
        on("centre", &format!("ip route delete {address} dev earlier"));
        assert!(route().contains("hawser0"), "{}", route());
    }
}

/// The tunnel's route to the crane's own network is more specific than the fibre's.
#[test]
fn a_listener_does_not_answer_into_its_own_tunnel() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    tunnel.fixture.edit("centre.toml", "allowed = [", "allowed = ['10.1.0.1', ");
    run("ip -n crane link set radio down");
    let _ends = tunnel.start();
    assert!(run("ip -n centre route get 10.1.0.1").contains("hawser0"));
}

#[test]
fn dscps_and_ports_choose_the_stream_and_a_full_packet_is_not_split() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    // With only one path and no redundancy, each source symbol is sent once.
    for file in ["crane.toml", "centre.toml"] {
        let text = tunnel.fixture.read(file).replace("0ms\" }", "0ms\", policy = 'copies' }");
        tunnel.fixture.write(file, &text[..text.rfind("[[peer.path]]").unwrap()]);
    }
    let _ends = tunnel.start();
    let mtu: u16 = on("crane", "cat /sys/class/net/hawser0/mtu").trim().parse().unwrap();

    let to_port =
        |port| format!("echo | ip netns exec crane socat -u - udp-sendto:10.88.0.1:{port}");
    let ping = |tos| format!("ip netns exec crane ping -c 1 -W 0.3 -Q {tos} 10.88.0.1 || true");
    for (class, send) in [
        ("urgent", ping(0xb8)),
        ("urgent", to_port(502)),
        ("bulk", ping(0x20)),
        ("other", to_port(503)),
    ] {
        let classes = ["urgent", "bulk", "other"];
        let before = classes.map(sent);
        run(&send);
        let expected = std::array::from_fn(|it| before[it] + u64::from(classes[it] == class));
        eventually(&send, || classes.map(sent) == expected);
    }

    let sources = || endpoint("crane").peers[0].paths[0].send.figures.counts.sources;
    let (before, messages) = (sources(), sent("bulk"));
    run(&format!(
        "ip netns exec crane ping -c 20 -i 0.01 -W 1 -M do -Q 0x20 -s {} 10.88.0.1",
        mtu - 28
    ));
    eventually("they are counted", || sent("bulk") == messages + 20);
    assert!((1..=20).contains(&(sources() - before)));
}

#[test]
fn what_waits_in_the_device_at_a_stop_gets_its_number() {
    /// Fewer than one queue of the device holds.
    const COUNT: u64 = 400;
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    // The kernel spreads the flows over the workers' queues, and one worker has the connection.
    let text = tunnel.fixture.read("centre.toml");
    tunnel.fixture.write("centre.toml", &format!("threads = 4\n{text}"));
    let Ends { mut centre, _crane } = tunnel.start();
    reaches("centre", "10.88.0.2");
    centre.signal(Signal::STOP);
    within("centre", || {
        for _ in 0..COUNT {
            UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"up", "10.88.0.2:9").unwrap();
        }
    });
    centre.signal(Signal::TERM);
    centre.stop(Signal::CONT);
    let last = |event| if let Event::EpochEnded { next, .. } = event { next } else { 0 };
    let numbered = centre.last_events().into_iter().map(last).max();
    assert!(numbered > Some(COUNT), "{numbered:?}");
}

#[test]
fn one_device_serves_many_cranes_and_takes_from_each_only_its_own_addresses() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let second_table = tunnel.second_crane("'10.88.0.3', 'fd77::3'");
    for (file, own) in [("centre.toml", "fd77::1/64"), ("second.toml", "fd77::3/64")] {
        tunnel.fixture.edit(file, "addresses = [", &format!("addresses = ['{own}', "));
    }
    tunnel.fixture.edit("second.toml", "allowed = [", "allowed = ['fd77::1', '10.50.0.0/24', ");
    tunnel.fixture.edit("crane.toml", "[\"10.88.0.1\"]", "['10.88.0.0/24']");
    let (ends, _second) = (tunnel.start(), tunnel.start_end("second"));
    let epochs = || {
        let mut epochs = Vec::from_iter(endpoint("crane").streams().map(|it| it.epoch.clone()));
        epochs.sort();
        epochs
    };
    eventually("every stream has an epoch", || epochs().iter().all(Option::is_some));
    let before = epochs();

    // The PLC is not the first crane's yet.
    assert!(!pings("plc", "10.88.0.1"));
    let is_named = |address| {
        let diagnoses = endpoint("centre").diagnoses;
        diagnoses.iter().any(|it| it.fault == Fault::NotAllowed && it.message.contains(address))
    };
    eventually("the address is named", || is_named("10.50.0.1"));

    tunnel.fixture.edit("centre.toml", "allowed = [", "allowed = ['10.50.0.0/24', ");
    tunnel.append("centre.toml", &second_table);
    assert_eq!(ends.centre.reload(), Ok(changes(6, 0, 0)));
    // The kernel picks the queue by the flow, so most of these begin on another crane's thread.
    for arguments in ["10.88.0.3", "10.50.0.1", "-M do -s 1232 fd77::3", "-s 9000 10.88.0.2"] {
        reaches("centre", arguments);
    }
    reaches("second", "10.50.0.1");

    // The second crane poses as the first, and as the PLC. Nothing of that reaches the centre's host.
    let heard = echoes_at_centre();
    for address in ["10.88.0.2", "10.50.0.1"] {
        let dropped = endpoint("centre").messages.not_allowed;
        on("second", &format!("ip address add {address} dev lo"));
        let spoof = format!("-I {address} 10.88.0.1");
        eventually("it is dropped", || {
            assert!(!pings("second", &spoof));
            endpoint("centre").messages.not_allowed > dropped
        });
    }
    assert_eq!(echoes_at_centre(), heard);

    // That removes the device's routes and its IPv6 address.
    run("ip -n centre link set hawser0 down; ip -n centre link set hawser0 up");
    assert_eq!(ends.centre.reload(), Ok(changes(0, 0, 0)));
    ["10.50.0.1", "fd77::3"].into_iter().for_each(|address| reaches("centre", address));

    tunnel.fixture.edit("centre.toml", "'10.50.0.0/24', ", "");
    assert_eq!(ends.centre.reload(), Ok(changes(0, 0, 0)));
    assert_eq!(on("centre", "ip route show 10.50.0.0/24"), "");
    assert_eq!(epochs(), before);
}

#[test]
fn a_peer_that_a_reload_removes_never_gets_the_addresses_of_the_peer_that_takes_its_id() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let ends = tunnel.start();
    on("crane", "ip address add 10.88.0.77 dev lo");
    let flood = "exec ping -q -i 0.002 -I 10.88.0.77 10.88.0.1";
    let _flood = within("crane", || Program(shell(flood).spawn().unwrap()));
    eventually("it is dropped", || endpoint("centre").messages.not_allowed > 0);
    let heard = echoes_at_centre();

    let file = tunnel.fixture.read("centre.toml");
    let old_key = file.lines().find(|line| line.starts_with("public_key")).unwrap();
    let new_key = format!("public_key = '{}'", tunnel.fixture.run("keygen new.key").trim());
    let file = file.replace(old_key, &new_key).replace("10.88.0.2", "10.88.0.77");
    tunnel.fixture.write("centre.toml", &file);
    ends.centre.reload().unwrap();
    assert_eq!(echoes_at_centre(), heard);
}

#[test]
fn an_address_that_a_reload_takes_from_a_peer_is_not_that_peers_once_the_reload_is_done() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let ends = tunnel.start();
    on("crane", "ip address add 10.88.0.77 dev lo");
    let [from, to] = [("centre", "10.88.0.1:7390"), ("crane", "0.0.0.0:7390")]
        .map(|(host, address)| within(host, || UdpSocket::bind(address).unwrap()));
    to.set_read_timeout(Some(std::time::Duration::from_millis(20))).unwrap();
    let expect_only = |address: &str, wanted: [u8; 2]| {
        eventually("a datagram arrives", || {
            from.send_to(&wanted, address).unwrap();
            let mut bytes = [0; 2];
            while to.recv(&mut bytes).is_ok() && bytes != wanted {
                assert_ne!(&bytes, b"no", "the old owner has got it");
            }
            bytes == wanted
        });
    };
    for round in 0..5 {
        tunnel.fixture.edit("centre.toml", "allowed = [", "allowed = ['10.88.0.77', ");
        ends.centre.reload().unwrap();
        expect_only("10.88.0.77:7390", [0, round]);
        tunnel.fixture.edit("centre.toml", "'10.88.0.77', ", "");
        ends.centre.reload().unwrap();
        from.send_to(b"no", "10.88.0.77:7390").unwrap();
        expect_only("10.88.0.2:7390", [1, round]);
    }
}

#[test]
fn a_class_is_added_and_removed_and_the_others_keep_their_streams() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let (centre, crane) = (tunnel.start_end("centre"), tunnel.start_end("crane"));
    let (with, without) =
        ("{ name = 'plc', ports = [503] }, { name = \"urgent", "{ name = \"urgent");
    for (from, to, effect, class) in
        [(without, with, changes(2, 0, 0), "plc"), (with, without, changes(0, 2, 0), "other")]
    {
        for (file, end) in [("centre.toml", &centre), ("crane.toml", &crane)] {
            tunnel.fixture.edit(file, from, to);
            assert_eq!(end.reload(), Ok(effect));
        }
        for (class, port) in [(class, 503), ("urgent", 502)] {
            let before = sent(class);
            eventually(&format!("port {port} is in {class}"), || {
                run(&format!("echo | ip netns exec crane socat -u - udp-sendto:10.88.0.1:{port}"));
                sent(class) > before
            });
        }
    }
}

#[test]
fn a_download_keeps_every_byte_while_each_end_crashes_and_starts_again() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    // The device goes with its service, so the connection is between addresses that are not on it.
    tunnel.fixture.edit("centre.toml", "allowed = [", "allowed = ['10.50.0.0/24', ");
    tunnel.fixture.edit("crane.toml", "allowed = [", "allowed = ['10.3.0.0/24', ");
    run("ip -n second route add default via 10.3.0.2");
    let mut ends = ["centre", "crane"].map(|host| Some(tunnel.start_end(host)));
    reaches("second", "10.50.0.1");
    let server = within("plc", || TcpListener::bind("10.50.0.1:80").unwrap());
    let mut client = within("second", || TcpStream::connect("10.50.0.1:80").unwrap());
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    let block = |index| {
        let mut rng = fastrand::Rng::with_seed(index);
        Vec::from_iter((0..1 << 20).map(|_| rng.u8(..)))
    };
    let mut served = server.accept().unwrap().0;
    std::thread::spawn(move || (0..).try_for_each(|index| served.write_all(&block(index))));

    let mut received = vec![0; 1 << 20];
    for index in 0..9 {
        client.read_exact(&mut received).unwrap();
        assert!(received == block(index), "block {index}");
        if index % 2 == 1 {
            let end = index as usize / 2 % 2;
            ends[end] = None;
            ends[end] = Some(tunnel.start_end(["centre", "crane"][end]));
        }
    }
}

#[test]
fn an_ethernet_tunnel_carries_broadcasts_and_takes_only_the_allowed_mac_addresses() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    for (file, old, allowed) in [
        ("crane.toml", "[\"10.88.0.1\"]", "['00:00:00:00:00:00/0']"),
        ("centre.toml", "[\"10.88.0.2\"]", "['02:00:00:00:01:00/40']"),
    ] {
        tunnel.fixture.edit(file, old, allowed);
        tunnel.fixture.edit(file, "[tunnel]", "[tunnel]\nethernet = true");
    }
    tunnel.append("centre.toml", &tunnel.second_crane("'02:00:00:00:02:00/40'"));
    let _ends = ["centre", "crane", "second"].map(|host| tunnel.start_end(host));
    on("crane", "ip link set hawser0 address 02:00:00:00:01:07");
    on("second", "ip link set hawser0 address 02:00:00:00:01:08");
    reaches("centre", "-s 3000 10.88.0.2");
    eventually("the second crane's answers are dropped", || {
        assert!(!pings("centre", "10.88.0.3"));
        let diagnoses = endpoint("centre").diagnoses;
        diagnoses.iter().any(|it| it.message.contains("02:00:00:00:01:08"))
    });
    on("second", "ip link set hawser0 address 02:00:00:00:02:08");
    reaches("centre", "10.88.0.3");
}

#[test]
fn an_ethernet_tunnel_keeps_its_mac_address_across_a_restart() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    for (file, old) in [("crane.toml", "[\"10.88.0.1\"]"), ("centre.toml", "[\"10.88.0.2\"]")] {
        tunnel.fixture.edit(file, old, "['00:00:00:00:00:00/0']");
        tunnel.fixture.edit(file, "[tunnel]", "[tunnel]\nethernet = true");
    }
    let mac_of_a_run = |host| {
        let _end = tunnel.start_end(host);
        on(host, "cat /sys/class/net/hawser0/address").trim().to_owned()
    };
    let expect_lasting_and_distinct = || {
        let first = ["centre", "crane"].map(mac_of_a_run);
        assert_eq!(["centre", "crane"].map(mac_of_a_run), first);
        assert_ne!(first[0], first[1]);
        first
    };
    let [_, crane] = expect_lasting_and_distinct();
    tunnel.fixture.run("keygen new.key");
    tunnel.fixture.edit("crane.toml", "keys/crane.key", "new.key");
    assert_eq!(mac_of_a_run("crane"), crane);
    tunnel.fixture.edit("crane.toml", "new.key", "keys/crane.key");
    drop(tunnel.start());

    for file in ["centre.toml", "crane.toml"] {
        tunnel.fixture.edit(file, "addresses = [", "addresses = ['192.168.0.1/24', ");
    }
    expect_lasting_and_distinct();

    // A port of a bridge has no address of its own.
    ["centre.toml", "crane.toml"]
        .iter()
        .for_each(|file| tunnel.fixture.edit(file, "addresses =", "#"));
    expect_lasting_and_distinct();

    on("crane", "ip tuntap add hawser0 mode tap multi_queue");
    on("crane", "ip link set hawser0 address 02:00:00:00:01:07");
    assert_eq!(mac_of_a_run("crane"), "02:00:00:00:01:07");
}

#[test]
fn a_device_that_cannot_be_made_or_changed_is_named_and_disturbs_nothing() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let refuses =
        |words| within("centre", || tunnel.fixture.refuses("endpoint centre.toml", words));
    tunnel.fixture.edit("centre.toml", "hawser0", "fibre");
    refuses(&["cannot make fibre", "choose a `device`"]);
    tunnel.fixture.edit("centre.toml", "\"fibre\"", "\"hawser0\"");
    let program = env!("CARGO_BIN_EXE_hawser");
    let file = tunnel.fixture.path("centre.toml");
    let unprivileged =
        format!("setpriv --bounding-set=-all {program} endpoint {} 2>&1 || true", file.display());
    assert!(on("centre", &unprivileged).contains("CAP_NET_ADMIN"));

    let ends = tunnel.start();
    let good = tunnel.fixture.read("centre.toml");
    for (from, to, words) in [
        ("allowed = [", "allowed = ['10.60.0.0/24', '10.3.0.0/24', ", "cannot route 10.3.0.0/24"),
        ("10.88.0.1/24", "10.78.0.1/24", "restart the service"),
    ] {
        // Were any of the file to take effect, the streams of this class would start again.
        tunnel.fixture.write("centre.toml", &good.replace(from, to).replace("200ms", "300ms"));
        let why = ends.centre.reload().unwrap_err();
        assert!(why.contains(words), "{why}");
        assert_eq!(on("centre", "ip route show 10.60.0.0/24"), "");
    }
    tunnel.fixture.write("centre.toml", &good);
    assert_eq!(ends.centre.reload(), Ok(changes(0, 0, 0)));
    reaches("centre", "10.88.0.2");

    on("centre", "ip link delete hawser0");
    ends.centre.wait_for(|it| matches!(it, Event::Alarm { alarm: Fault::NoInterface, .. }));
}

#[test]
fn a_mistake_in_a_tunnels_file_is_named_with_its_remedy() {
    for (from, to, words) in [
        ("[\"10.88.0.1\"]", "['10.88.0.1/24']", ["peer[centre].allowed", "write 10.88.0.0/24"]),
        ("[\"10.88.0.1\"]", "['10.88.0.1', '10.88.0.1']", ["allowed", "also allowed to"]),
        ("[\"10.88.0.1\"]", "['02:00:00:00:00:01']", ["allowed", "the wrong kind"]),
        ("[\"10.88.0.1\"]", "['10.88.0']", ["allowed", "such as \"10.0.7.0/24\""]),
        ("[\"10.88.0.1\"]", "['10.0.0.0/8']", ["path[path-1].interface", "into the tunnel itself"]),
        ("dscp = [46]", "dscp = [184]", ["tunnel.class[urgent].dscp", "0 to 63"]),
        ("dscp = [1, 8], ", "", ["tunnel.class[bulk]", "matches nothing"]),
        ("\"other\",", "'other', ports = [22],", ["tunnel.class[other]", "add a last one"]),
        ("\"bulk\"", "'urgent'", ["tunnel.urgent", "rename one"]),
        ("addresses = [", "mtu = 1200\naddresses = ['fd77::2/64', ", ["tunnel.mtu", "1280"]),
        ("\"hawser0\"", "'a name'", ["tunnel.device", "up to 15"]),
    ] {
        let fixture = Fixture::new();
        fixture.run("init --tunnel --centre 10.1.0.2");
        fixture.edit("crane.toml", from, to);
        fixture.refuses("check crane.toml", &words);
    }
    Fixture::new().refuses("init --tunnel --centre 10.1.0.2:7300", &["--centre", "no port"]);
}

#[test]
fn a_second_endpoint_does_not_join_the_device_of_the_first() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let _ends = tunnel.start();
    let other = tunnel.fixture.read("crane.toml").replace("metrics", "# metrics");
    tunnel
        .fixture
        .write("other.toml", &other.replace("id = 1", "id = 2").replace("10.88.", "10.99."));
    within("centre", || {
        tunnel.fixture.refuses("endpoint other.toml", &["hawser0", "its own `device`"])
    });
    assert!(!on("centre", "ip address").contains("10.99."));
    reaches("centre", "10.88.0.2");
}
