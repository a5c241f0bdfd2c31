//! Nothing that was written while a console had no control reaches the crane after its next take.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use super::{may_make_devices, on, reaches};
use crate::accounts::status;
use crate::fixture::{Fixture, Service};
use crate::namespace::{run, wire, within};

/// A desk and a PLC are behind the two ends of the tunnel, so their connections outlast its devices.
const NETWORK: &str = "
    link north 1 north crane
    link south 2 south crane
    link office 11 desk north
    link cabinet 50 plc crane
    ip -n desk route add default via 10.11.0.2
    ip -n plc route add default via 10.50.0.2
    for host in north crane; do ip netns exec $host sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'; done";
const PLC: &str = "10.50.0.1:502";
/// What a server writes to learn whether its connection is reset.
const PROBE: u8 = b'?';

/// A crane with two consoles, of which only `north` has a tunnel.
struct Port {
    fixture: Fixture,
    north: Service,
    crane: Option<Service>,
    _south: Service,
}

impl Port {
    fn start(tunnel_keys: &str) -> Self {
        wire(&["north", "south", "crane", "desk", "plc"], NETWORK);
        let fixture = Fixture::in_memory();
        let [crane, north, south] = ["crane", "north", "south"]
            .map(|it| fixture.run(&format!("keygen {it}.key")).trim().to_owned());
        let consoles = format!(
            "consoles = [{{ name = 'north', public_key = '{north}' }}, {{ name = 'south', public_key = '{south}' }}]"
        );
        let console = |net| {
            format!(
                "role = 'initiator'\npublic_key = '{crane}'\npath = [{{ name = 'fibre', connect = '10.{net}.0.2:7310' }}]"
            )
        };
        let responder = "role = 'responder'\npath = [{ name = 'fibre', listen = '0.0.0.0:7310' }]";
        let tunnel = |own| {
            format!("[tunnel]\naddresses = ['10.88.0.{own}/24', 'fd88::{own}/64']\n{tunnel_keys}")
        };
        let allowed = |other, network| match tunnel_keys.contains("ethernet") {
            true => "allowed = ['00:00:00:00:00:00/0']".to_owned(),
            false => format!("allowed = ['10.88.0.{other}', 'fd88::{other}', '{network}']"),
        };
        for (host, tunnel, role, streams) in [
            ("crane", tunnel(2), responder.to_owned(), allowed(1, "10.11.0.0/24")),
            ("north", tunnel(1), console(1), allowed(2, "10.50.0.0/24")),
            (
                "south",
                String::new(),
                console(2),
                "send = [{ name = 'spare', gateway = '127.0.0.1:0' }]".to_owned(),
            ),
        ] {
            let peer = format!("[[peer]]\nname = 'peer'\nid = 7\n{role}\n{consoles}\n{streams}");
            fixture.write(
                &format!("{host}.toml"),
                &format!("key = {{ file = '{host}.key' }}\n{tunnel}\n{peer}"),
            );
        }
        let [crane, north, _south] = ["crane", "north", "south"].map(|host| start(&fixture, host));
        let port = Self { fixture, north, crane: Some(crane), _south };
        port.command("take", "north");
        port
    }

    fn with_no_list() -> Self {
        let mut port = Self::start("");
        let north = port.fixture.run("keygen --public north.key");
        port.fixture.edit("crane.toml", "consoles", &format!("public_key = '{}' #", north.trim()));
        port.fixture.edit("north.toml", "consoles", "#");
        port.restart();
        port.command("take", "north");
        reaches("desk", "10.50.0.1");
        port
    }

    /// The console stops, and the crane crashes.
    fn restart(&mut self) {
        self.north.stop(Signal::TERM);
        self.crane = None;
        self.crane = Some(start(&self.fixture, "crane"));
        self.north = start(&self.fixture, "north");
    }

    /// It shares no file in memory with the other services.
    fn start_on_another_machine(&self, host: &str) -> Service {
        let script = format!("mount -t tmpfs none /dev/shm && exec \"$0\" endpoint {host}.toml");
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_hawser")]);
        command.current_dir(self.fixture.path(""));
        within(host, || Service::start(&mut command))
    }

    fn command(&self, command: &str, console: &str) {
        let mut program = self.fixture.command(&format!("{command} peer"));
        eventually(command, || within(console, || program.output().unwrap().status.success()));
    }

    /// Its reset may be a single message of the tunnel. Once the crane has reported a loss, it must write to learn of it.
    #[track_caller]
    fn expect_reset_at_server(&self, mut served: TcpStream) {
        let crane = self.crane.as_ref().unwrap().pid();
        served.set_nonblocking(true).unwrap();
        eventually("the server's socket is reset", || {
            let mut outcome = served.read(&mut [0; 8]).map_err(|it| it.kind());
            if outcome == Err(ErrorKind::WouldBlock) {
                if within("crane", || status(crane)).messages.lost == 0 {
                    return false;
                }
                let Err(error) = served.write(&[PROBE]) else { return false };
                outcome = Err(error.kind());
            }
            assert_eq!(outcome, Err(ErrorKind::ConnectionReset));
            true
        });
    }

    fn lose_control(&self, command: &str, console: &str) {
        let is_north = |it: &Option<String>| it.as_deref() == Some("north");
        self.north.wait_for(|it| matches!(it, Event::Controller { console } if is_north(console)));
        self.command(command, console);
        self.north.wait_for(|it| matches!(it, Event::Controller { console } if !is_north(console)));
    }
}

fn start(fixture: &Fixture, host: &str) -> Service {
    within(host, || fixture.start(&format!("endpoint {host}.toml")))
}

/// A connection that has carried a command: its client's socket, and its server's.
fn connect([from, to]: [&str; 2], address: &str) -> [TcpStream; 2] {
    let server = within(to, || TcpListener::bind(address).unwrap());
    let mut client = within(from, || TcpStream::connect(address).unwrap());
    let mut served = server.accept().unwrap().0;
    [&client, &served].iter().for_each(|it| it.set_read_timeout(Some(TIMEOUT)).unwrap());
    client.write_all(b"fresh").unwrap();
    served.read_exact(&mut [0; 5]).unwrap();
    // The answer also acknowledges the command.
    served.write_all(b"done").unwrap();
    client.read_exact(&mut [0; 4]).unwrap();
    [client, served]
}

#[track_caller]
fn expect_reset(mut stream: TcpStream) {
    let mut read = Vec::new();
    assert_eq!(
        stream.read_to_end(&mut read).map_err(|it| it.kind()),
        Err(ErrorKind::ConnectionReset)
    );
    assert!(read.iter().all(|&it| it == PROBE), "{read:?}");
}

#[test]
fn a_console_that_has_no_control_refuses_a_tcp_write_and_a_new_connection_at_once() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("");
    for (address, command, console) in
        [("10.88.0.2:502", "take", "south"), ("[fd88::2]:502", "release", "north")]
    {
        reaches("north", "10.88.0.2");
        let [mut client, mut served] = connect(["north", "crane"], address);
        port.lose_control(command, console);
        client.write_all(b"stale").unwrap();
        expect_reset(client);
        let refusal = within("north", || TcpStream::connect(address).unwrap_err());
        assert_eq!(refusal.kind(), ErrorKind::ConnectionRefused);

        port.command("take", "north");
        reaches("north", "10.88.0.2");
        connect(["north", "crane"], address);
        served.set_nonblocking(true).unwrap();
        assert!(served.read(&mut [0; 8]).is_err());
    }
}

#[test]
fn the_crane_stops_a_tcp_write_of_which_no_running_process_knows_the_time() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::start("");
    for restarts_crane in [false, true] {
        reaches("desk", "10.50.0.1");
        let [mut client, served] = connect(["desk", "plc"], PLC);
        run("ip -n north route add blackhole 10.50.0.1");
        port.lose_control("take", "south");
        client.write_all(b"stale").unwrap();
        port.command("take", "north");
        port.north.stop(Signal::TERM);
        port.north = start(&port.fixture, "north");
        if restarts_crane {
            port.crane = None;
            port.crane = Some(start(&port.fixture, "crane"));
        }
        reaches("north", "10.88.0.2");
        run("ip -n north route delete blackhole 10.50.0.1");
        port.expect_reset_at_server(served);
        expect_reset(client);
    }
}

/// The link heals during the take, so the crane never hears of the release.
#[test]
fn a_write_after_a_release_that_was_not_confirmed_does_not_follow_the_next_take() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("");
    reaches("desk", "10.50.0.1");
    let [mut client, served] = connect(["desk", "plc"], PLC);
    run("ip -n north route add blackhole 10.1.0.2");
    within("north", || port.fixture.refuses("release peer", &["has not confirmed"]));
    client.write_all(b"stale").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| run("sleep 0.5; ip -n north route delete blackhole 10.1.0.2"));
        port.command("take", "north");
    });
    port.expect_reset_at_server(served);
}

/// The host repeats the write only after both ends have forgotten the release.
#[test]
fn restarts_of_both_ends_let_no_write_through_to_a_crane_with_no_list() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::with_no_list();
    let [mut client, served] = connect(["desk", "plc"], PLC);
    run("ip -n north route add blackhole 10.50.0.1");
    port.command("release", "north");
    client.write_all(b"stale").unwrap();
    port.command("take", "north");
    port.restart();
    reaches("north", "10.88.0.2");
    run("ip -n north route delete blackhole 10.50.0.1");
    port.expect_reset_at_server(served);
    expect_reset(client);
}

/// The other host has the same key, so the crane's controller has the same number throughout.
#[test]
fn a_write_does_not_follow_a_hand_over_by_generation_and_back() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::with_no_list();
    let north = port.fixture.read("north.toml");
    let at = |generation| north.replace("id = 7", &format!("id = 7\ngeneration = {generation}"));
    // With `keep_tcp` at the console, the crane must stop the write by itself.
    for (generation, table) in [(1, "[tunnel]"), (3, "[tunnel]\nkeep_tcp = true")] {
        let [mut client, served] = connect(["desk", "plc"], PLC);
        run("ip -n north route add blackhole 10.50.0.1");
        port.fixture.write("south.toml", &at(generation).replace("10.1.0.2", "10.2.0.2"));
        port._south.stop(Signal::TERM);
        port._south = port.start_on_another_machine("south");
        reaches("south", "10.88.0.2");
        client.write_all(b"stale").unwrap();
        port.fixture.write("north.toml", &at(generation + 1).replace("[tunnel]", table));
        port.north.reload().unwrap();
        reaches("north", "10.88.0.2");
        run("ip -n north route delete blackhole 10.50.0.1");
        port.expect_reset_at_server(served);
        expect_reset(client);
    }
}

#[test]
fn a_console_reaches_a_crane_whose_whole_list_one_reload_has_replaced() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::start("");
    let text = port.fixture.read("crane.toml");
    let [north, south] = [("north", 0), ("south", 1)].map(|(name, number)| {
        let key = port.fixture.run(&format!("keygen --public {name}.key"));
        let entry = format!("name = '{name}', number = {number}, public_key = '{}'", key.trim());
        text.replace("consoles", &format!("consoles = [{{ {entry} }}] #"))
    });
    port.fixture.write("crane.toml", &south);
    port.restart();
    port.command("take", "south");
    port.fixture.write("crane.toml", &north);
    port.crane.as_ref().unwrap().reload().unwrap();
    port.command("take", "north");
    reaches("north", "10.88.0.2");
}

/// Otherwise north's next process would give it again, and the crane would reset the connections by itself.
fn lose_release(fixture: &Fixture) {
    fixture.remove_traces();
    run(&format!("rm -f {}/console-*", fixture.path("north.state").display()));
}

/// The crane never hears of the release, and the console's next process resumes with no take.
#[test]
fn a_crash_of_the_console_after_a_release_that_was_not_confirmed_lets_no_write_through() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::start("");
    reaches("desk", "10.50.0.1");
    let [mut client, served] = connect(["desk", "plc"], PLC);
    run("ip -n north route add blackhole 10.1.0.2; ip -n north route add blackhole 10.50.0.1");
    within("north", || port.fixture.refuses("release peer", &["has not confirmed"]));
    client.write_all(b"stale").unwrap();
    port.north.signal(Signal::KILL);
    eventually("the device goes", || !on("north", "ip link").contains("hawser0"));
    lose_release(&port.fixture);
    run("ip -n north route delete blackhole 10.1.0.2");
    port.north = start(&port.fixture, "north");
    reaches("north", "10.88.0.2");
    run("ip -n north route delete blackhole 10.50.0.1");
    port.expect_reset_at_server(served);
    expect_reset(client);
}

/// The trial has other memory than the service, and the crane never hears of its release.
#[test]
fn a_service_keeps_no_connection_from_before_a_trial_by_hand() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::start("");
    reaches("desk", "10.50.0.1");
    let [mut client, served] = connect(["desk", "plc"], PLC);
    run("ip -n north route add blackhole 10.1.0.2; ip -n north route add blackhole 10.50.0.1");
    port.north.stop(Signal::TERM);
    let mut by_hand = port.fixture.command("endpoint north.toml");
    by_hand.env("RUNTIME_DIRECTORY", port.fixture.path(""));
    let mut trial = within("north", || Service::start(&mut by_hand));
    within("north", || port.fixture.refuses("release peer", &["has not confirmed"]));
    client.write_all(b"stale").unwrap();
    trial.stop(Signal::TERM);
    lose_release(&port.fixture);
    run("ip -n north route delete blackhole 10.1.0.2");
    port.north = start(&port.fixture, "north");
    reaches("north", "10.88.0.2");
    run("ip -n north route delete blackhole 10.50.0.1");
    port.expect_reset_at_server(served);
    expect_reset(client);
}

/// Both ends run with no tunnel, so no guard sees the release or the take.
#[test]
fn a_tunnel_keeps_no_connection_from_before_a_run_of_its_file_without_it() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::with_no_list();
    let [mut client, served] = connect(["desk", "plc"], PLC);
    run("ip -n north route add blackhole 10.50.0.1");
    let files = ["crane.toml", "north.toml"].map(|name| (name, port.fixture.read(name)));
    for (name, text) in &files {
        let text = text.replace("[tunnel]\naddresses", "#");
        let stream = "send = [{ name = 'spare', gateway = '127.0.0.1:0' }] #";
        port.fixture.write(name, &text.replace("allowed", stream));
    }
    port.restart();
    port.command("take", "north");
    port.command("release", "north");
    client.write_all(b"stale").unwrap();
    port.command("take", "north");
    files.iter().for_each(|(name, text)| port.fixture.write(name, text));
    port.restart();
    reaches("north", "10.88.0.2");
    run("ip -n north route delete blackhole 10.50.0.1");
    port.expect_reset_at_server(served);
    expect_reset(client);
}

/// The same, but the runs are of other files with the same keys.
#[test]
fn a_tunnel_keeps_no_connection_from_before_a_run_of_its_key_from_another_file() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::with_no_list();
    let [mut client, served] = connect(["desk", "plc"], PLC);
    run("ip -n north route add blackhole 10.50.0.1");
    port.north.stop(Signal::TERM);
    port.crane = None;
    let [crane, north] = ["crane", "north"].map(|host| {
        let text = port.fixture.read(&format!("{host}.toml")).replace("[tunnel]\naddresses", "#");
        let stream = "send = [{ name = 'spare', gateway = '127.0.0.1:0' }] #";
        port.fixture.write(&format!("other-{host}.toml"), &text.replace("allowed", stream));
        within(host, || port.fixture.start(&format!("endpoint other-{host}.toml")))
    });
    (port.crane, port.north) = (Some(crane), north);
    port.command("take", "north");
    port.command("release", "north");
    client.write_all(b"stale").unwrap();
    port.command("take", "north");
    port.restart();
    reaches("north", "10.88.0.2");
    run("ip -n north route delete blackhole 10.50.0.1");
    port.expect_reset_at_server(served);
    expect_reset(client);
}

#[test]
fn while_control_stays_a_connection_outlasts_restarts_but_not_a_boot() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::with_no_list();
    let [mut client, mut served] = connect(["desk", "plc"], PLC);
    // These make the guards write their memories anew.
    for _ in 0..100 {
        within("desk", || TcpStream::connect(PLC).unwrap_err());
        let [brief, _] = connect(["desk", "plc"], "10.50.0.1:503");
        socket2::SockRef::from(&brief).set_linger(Some(Duration::ZERO)).unwrap();
    }
    for _ in 0..2 {
        port.restart();
        reaches("desk", "10.50.0.1");
        client.write_all(b"kept").unwrap();
        served.read_exact(&mut [0; 4]).unwrap();
        // A write whose acknowledgement is lost in the boot would be repeated, and reset before the next.
        served.write_all(b"done").unwrap();
        client.read_exact(&mut [0; 4]).unwrap();
    }
    port.fixture.boot();
    port.restart();
    reaches("desk", "10.50.0.1");
    client.write_all(b"of unknown age").unwrap();
    port.expect_reset_at_server(served);
    expect_reset(client);
}

#[test]
fn with_keep_tcp_a_connection_carries_data_across_hand_overs() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("keep_tcp = true");
    reaches("desk", "10.50.0.1");
    let [mut client, mut served] = connect(["desk", "plc"], PLC);
    port.lose_control("take", "south");
    client.write_all(b"kept").unwrap();
    port.command("take", "north");
    served.read_exact(&mut [0; 4]).unwrap();
}

#[test]
fn a_datagram_that_has_waited_for_a_mac_address_without_control_is_dropped() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("ethernet = true");
    let plc = within("crane", || UdpSocket::bind("[::]:502").unwrap());
    let desk = within("north", || UdpSocket::bind("[::]:0").unwrap());
    plc.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    for (table, address) in [("arp_cache", "10.88.0.2:502"), ("ndisc_cache", "[fd88::2]:502")] {
        on(
            "north",
            &format!("ip ntable change name {table} dev hawser0 retrans 100 mcast_probes 1000"),
        );
        reaches("north", "10.88.0.2");
        let [mut client, _served] = connect(["north", "crane"], address);
        port.lose_control("take", "south");
        client.write_all(b"stale").unwrap();
        expect_reset(client);

        on("north", "ip neighbour flush dev hawser0");
        while plc.recv(&mut []).is_ok() {}
        desk.send_to(b"stale", address).unwrap();
        sleep(Duration::from_millis(50));
        port.command("take", "north");
        let mut first = [0; 5];
        eventually("a datagram arrives", || {
            desk.send_to(b"fresh", address).unwrap();
            plc.recv(&mut first).is_ok()
        });
        assert_eq!(&first, b"fresh");
    }
}

#[test]
fn the_datagrams_that_several_hosts_have_kept_for_one_mac_address_are_dropped() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("ethernet = true");
    run("ip -n north link add lan up type bridge
         ip -n north address flush dev hawser0
         for port in hawser0 office; do ip -n north link set $port master lan; done
         ip -n north address add 10.88.0.1/24 dev lan
         ip -n desk address add 10.88.0.3/24 dev office
         ip -n north ntable change name arp_cache dev lan retrans 100 mcast_probes 1000
         ip -n desk ntable change name arp_cache dev office retrans 100 mcast_probes 1000");
    let plc = within("crane", || UdpSocket::bind("0.0.0.0:502").unwrap());
    plc.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    port.lose_control("release", "north");
    let panels = ["north", "desk"].map(|it| within(it, || UdpSocket::bind("0.0.0.0:0").unwrap()));
    panels.iter().for_each(|it| _ = it.send_to(b"stale", "10.88.0.2:502").unwrap());
    sleep(Duration::from_millis(50));
    // The second host is heard again only when the first has its answer.
    run("ip -n north link set office nomaster");
    port.command("take", "north");
    for (panel, fresh) in panels.iter().zip([b"north", b"other"]) {
        eventually("a datagram arrives", || {
            let mut next = [0; 5];
            while plc.recv(&mut next).is_ok() {
                assert_ne!(&next, b"stale");
            }
            panel.send_to(fresh, "10.88.0.2:502").unwrap();
            next == *fresh
        });
        run("ip -n north link set office master lan");
    }
}

#[test]
fn a_restart_with_one_more_crane_and_key_keeps_the_connections_of_the_first() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::with_no_list();
    let [mut client, mut served] = connect(["desk", "plc"], PLC);
    let [_, key] = ["own", "second"].map(|it| port.fixture.run(&format!("keygen {it}.key")));
    let second = format!(
        "\n[[peer]]\nname = 'second'\nid = 8\nrole = 'initiator'\nkey = {{ file = 'own.key' }}\npublic_key = '{}'
         allowed = ['10.88.0.3']\npath = [{{ name = 'fibre', connect = '10.1.0.2:7311' }}]",
        key.trim()
    );
    port.fixture.write("north.toml", &(port.fixture.read("north.toml") + &second));
    port.restart();
    reaches("desk", "10.50.0.1");
    client.write_all(b"kept").unwrap();
    served.read_exact(&mut [0; 4]).unwrap();
}

/// A UDP flow that has had two requests answered: its client's socket, and its server's.
fn converse([from, to]: [&str; 2], address: &str) -> [UdpSocket; 2] {
    let server = within(to, || UdpSocket::bind(address).unwrap());
    let client = within(from, || UdpSocket::bind("[::]:0").unwrap());
    client.connect(address).unwrap();
    [&client, &server].iter().for_each(|it| it.set_read_timeout(Some(TIMEOUT)).unwrap());
    for _ in 0..2 {
        client.send(b"fresh").unwrap();
        server.send_to(b"done", server.recv_from(&mut []).unwrap().1).unwrap();
        client.recv(&mut []).unwrap();
    }
    [client, server]
}

/// The client repeats its write as QUIC does, when its console has control again.
#[test]
fn a_udp_flow_that_has_had_answers_ends_with_its_control_unless_its_port_is_listed() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::start("keep_udp = [503]");
    for (hosts, host, restarts) in
        [(["north", "crane"], "[fd88::2]", false), (["desk", "plc"], "10.50.0.1", true)]
    {
        reaches("desk", "10.50.0.1");
        let [[client, server], [poller, polled]] =
            [502, 503].map(|it| converse(hosts, &format!("{host}:{it}")));
        port.command("release", "north");
        if restarts {
            port.restart();
        }
        port.command("take", "north");
        reaches("desk", "10.50.0.1");
        client.send(b"stale").unwrap();
        poller.send(b"read").unwrap();
        polled.recv(&mut []).unwrap();
        server.set_nonblocking(true).unwrap();
        assert!(server.recv(&mut []).is_err(), "the old write has arrived");
        assert_eq!(client.recv(&mut []).unwrap_err().kind(), ErrorKind::ConnectionRefused);
        drop(server);
        converse(hosts, &format!("{host}:502"));
    }
}

#[test]
fn a_client_on_the_crane_is_told_when_its_answers_are_refused() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("");
    reaches("desk", "10.50.0.1");
    let [centre, _] = converse(["desk", "plc"], "10.50.0.1:502");
    let address = format!("{}:4433", centre.local_addr().unwrap().ip().to_canonical());
    let [client, server] = converse(["plc", "desk"], &address);
    port.command("release", "north");
    port.command("take", "north");
    reaches("desk", "10.50.0.1");
    for _ in 0..2 {
        client.send(b"ask").unwrap();
        server.send_to(b"old", server.recv_from(&mut []).unwrap().1).unwrap();
        reaches("desk", "10.50.0.1");
    }
    assert_eq!(client.recv(&mut []).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    drop(server);
    converse(["plc", "desk"], &address);
}

/// The port is fixed, as BACnet's is. The second socket that shares it gets the answers, but the first could still write.
#[test]
fn a_new_socket_of_the_console_may_have_the_port_of_an_ended_flow_once_the_old_one_is_closed() {
    let Some(()) = may_make_devices() else { return };
    let mut port = Port::start("");
    for (own, plc, restarts) in
        [("10.88.0.1:600", "10.88.0.2:502", false), ("[fd88::1]:600", "[fd88::2]:502", true)]
    {
        reaches("north", "10.88.0.2");
        let own: std::net::SocketAddr = own.parse().unwrap();
        let open = || {
            let domain = socket2::Domain::for_address(own);
            let it = within("north", || socket2::Socket::new(domain, socket2::Type::DGRAM, None));
            let it = it.unwrap();
            it.set_reuse_address(true).and_then(|()| it.bind(&own.into())).unwrap();
            let it = UdpSocket::from(it);
            it.connect(plc).and_then(|()| it.set_read_timeout(Some(TIMEOUT))).unwrap();
            it
        };
        let server = within("crane", || UdpSocket::bind("[::]:502").unwrap());
        server.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        let ask = |client: &UdpSocket| {
            let mut request = [0; 20];
            eventually("a request arrives", || {
                client.send(b"fresh").unwrap();
                let Ok((len, from)) = server.recv_from(&mut request) else { return false };
                assert_eq!(&request[..len], b"fresh");
                server.send_to(b"done", from).is_ok()
            });
            client.recv(&mut []).unwrap();
        };
        let old = open();
        ask(&old);
        port.command("release", "north");
        if restarts {
            port.restart();
        }
        port.command("take", "north");
        reaches("north", "10.88.0.2");
        let new = open();
        old.send(b"stale").unwrap();
        reaches("north", "10.88.0.2");
        assert!([&old, &new].map(|it| it.take_error().unwrap().is_some()).contains(&true));
        drop(old);
        ask(&new);
    }
}

#[test]
fn a_socket_for_each_command_goes_on_at_a_fixed_port_if_it_is_bound_to_the_device() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("");
    let server = within("crane", || UdpSocket::bind("[::]:502").unwrap());
    server.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    for (own, plc) in [("10.88.0.1:601", "10.88.0.2:502"), ("[fd88::1]:602", "[fd88::2]:502")] {
        let own: std::net::SocketAddr = own.parse().unwrap();
        let open = || {
            within("north", || {
                let it = UdpSocket::bind(own).unwrap();
                socket2::SockRef::from(&it).bind_device(Some(b"hawser0")).unwrap();
                it.set_read_timeout(Some(TIMEOUT)).unwrap();
                it
            })
        };
        let serve = || {
            let mut request = [0; 20];
            let Ok((len, from)) = server.recv_from(&mut request) else { return false };
            assert_eq!(&request[..len], b"fresh");
            from.port() == own.port() && server.send_to(b"done", from).is_ok()
        };
        reaches("north", "10.88.0.2");
        let old = open();
        eventually("a request arrives", || old.send_to(b"fresh", plc).is_ok() && serve());
        old.recv(&mut []).unwrap();
        port.command("release", "north");
        port.command("take", "north");
        reaches("north", "10.88.0.2");
        for _ in 0..3 {
            old.send_to(b"stale", plc).unwrap();
            reaches("north", "10.88.0.2");
        }
        // Its last repeats are read when it has been closed.
        (0..20).for_each(|_| _ = old.send_to(b"stale", plc));
        drop(old);
        eventually("a new socket's request arrives", || {
            let new = open();
            new.send_to(b"fresh", plc).unwrap();
            serve()
        });
    }
}

#[test]
fn sockets_that_close_before_their_datagrams_are_read_go_on_at_a_fixed_port() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("");
    let server = within("crane", || UdpSocket::bind("[::]:502").unwrap());
    server.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    for (own, plc) in [("10.88.0.1:601", "10.88.0.2:502"), ("[fd88::1]:602", "[fd88::2]:502")] {
        let is_served = |request: &[u8]| {
            let mut heard = [0; 20];
            let Ok((len, from)) = server.recv_from(&mut heard) else { return false };
            server.send_to(b"done", from).is_ok() && &heard[..len] == request
        };
        let open = || within("north", || UdpSocket::bind(own).unwrap());
        let command = |request: &[u8]| {
            eventually("a command arrives", || {
                port.north.signal(Signal::STOP);
                open().send_to(request, plc).unwrap();
                port.north.signal(Signal::CONT);
                is_served(request)
            });
            // The answer and its error have then passed.
            (0..2).for_each(|_| reaches("north", "10.88.0.2"));
        };
        let change_control = || {
            port.command("release", "north");
            port.command("take", "north");
            reaches("north", "10.88.0.2");
        };
        reaches("north", "10.88.0.2");
        command(b"before");
        change_control();
        command(b"after");
        change_control();

        // One that stays open has a session again.
        let kept = open();
        eventually("it is served", || kept.send_to(b"kept", plc).is_ok() && is_served(b"kept"));
        reaches("north", "10.88.0.2");
        change_control();
        kept.send_to(b"stale", plc).unwrap();
        reaches("north", "10.88.0.2");
        assert!(!(0..3).any(|_| is_served(b"stale")));
    }
}

/// With one, a write would be taken before its connection has been seen, whoever has control.
#[test]
fn no_client_gets_a_cookie_for_tcp_fast_open() {
    let Some(()) = may_make_devices() else { return };
    // No stall may cost the one answer that gets through.
    let _port = Port::start("class = [{ name = 'all', deadline = '30s' }]");
    on("crane", "sysctl -qw net.ipv4.tcp_fastopen=1027");
    // Only the first answer is so long, so the connection must open with that.
    on(
        "crane",
        "nft 'table ip t { chain c { type filter hook output priority 0; tcp flags & syn == syn ip length <= 60 drop; }; }'",
    );
    let server = within("crane", || TcpListener::bind("10.88.0.2:502").unwrap());
    reaches("north", "10.88.0.2");
    let write = "import socket as s; s.socket().sendto(b'go', s.MSG_FASTOPEN, ('10.88.0.2', 502))";
    within("north", || crate::fixture::output(Command::new("python3").args(["-c", write])));
    assert_eq!(std::io::read_to_string(server.accept().unwrap().0).unwrap(), "go");
    let known = within("north", || crate::fixture::output(Command::new("ip").arg("tcp_metrics")));
    assert!(!known.contains("fo_cookie"), "{known}");
    on("north", "nstat -asz TcpInCsumErrors | grep -q 'Errors  *0 '");
}

#[test]
fn an_answer_that_has_bounced_frees_no_flow_of_a_translated_socket_of_the_console() {
    let Some(()) = may_make_devices() else { return };
    expect_refusal_after_a_bounce("masquerade", "10.11.0.2:601", "10.88.0.2:502");
}

#[test]
fn an_answer_that_has_bounced_frees_no_flow_of_a_socket_whose_port_is_translated() {
    let Some(()) = may_make_devices() else { return };
    expect_refusal_after_a_bounce(
        "udp dport 502 snat to 10.88.0.1:601",
        "10.88.0.1:602",
        "10.88.0.2:502",
    );
}

#[test]
fn an_answer_that_has_bounced_frees_no_flow_of_a_translated_socket_on_loopback() {
    let Some(()) = may_make_devices() else { return };
    expect_refusal_after_a_bounce("masquerade", "127.0.0.1:601", "127.0.0.1:502");
}

/// The panel has the address `own` and sends to `target`. The crane sees it at 10.88.0.1:601, by that `rule`.
fn expect_refusal_after_a_bounce(rule: &str, own: &str, target: &str) {
    let port = Port::start("");
    on("north", "ip link set lo up");
    on("north", "sysctl -qw net.ipv4.conf.all.route_localnet=1");
    for (hook, rule) in [
        ("postrouting", &*format!("oifname hawser0 {rule}")),
        ("output", "ip daddr 127.0.0.1 udp dport 502 dnat to 10.88.0.2"),
    ] {
        let chain = format!("chain at_{hook} {{ type nat hook {hook} priority 100; {rule}; }}");
        on("north", &format!("nft 'table ip t {{ {chain}; }}'"));
    }
    let keep_for = |seconds| {
        let key = "net.netfilter.nf_conntrack_udp_timeout";
        on("north", &format!("sysctl -qw {key}={seconds} {key}_stream={seconds}"));
    };
    let outlast_entry = || sleep(Duration::from_millis(1_200));
    reaches("north", "10.88.0.2");
    keep_for(1);
    let ends = [("north", own, target), ("crane", "10.88.0.2:502", "10.88.0.1:601")];
    let [panel, server] = ends.map(|(host, own, other)| {
        let it = within(host, || UdpSocket::bind(own).unwrap());
        it.connect(other).and_then(|()| it.set_nonblocking(true)).unwrap();
        it
    });
    eventually("a request is answered", || {
        panel.send(b"fresh").unwrap();
        server.recv(&mut []).and_then(|_| server.send(b"done")).ok();
        panel.recv(&mut []).is_ok()
    });
    eventually("a report bounces", || {
        outlast_entry();
        server.send(b"report").is_err()
    });
    port.command("release", "north");
    // The report's own entry would give the panel another port.
    outlast_entry();
    keep_for(600);
    port.command("take", "north");
    reaches("north", "10.88.0.2");
    eventually("the old write is refused", || {
        let mut write = [0; 5];
        while server.recv(&mut write).is_ok() {
            assert_ne!(&write, b"stale");
        }
        panel.send(b"stale").is_err()
    });
}

#[test]
fn what_the_cranes_kernel_holds_for_a_silent_neighbour_is_dropped_at_a_change_of_control() {
    let Some(()) = may_make_devices() else { return };
    let port = Port::start("");
    reaches("desk", "10.50.0.1");
    let plc = within("plc", || UdpSocket::bind(PLC).unwrap());
    let send = |host, to: &str, bytes: &[u8]| {
        let any = if to == PLC { "0.0.0.0:0" } else { "[::]:0" };
        within(host, || UdpSocket::bind(any).unwrap()).send_to(bytes, to).unwrap();
    };
    let neighbour = |address| on("crane", &format!("ip neighbour show {address} dev cabinet"));
    for version in [4, 6] {
        on("crane", &format!("sysctl -w net.ipv{version}.neigh.cabinet.mcast_solicit=1000"));
    }
    run("ip -n crane address add fd50::2/64 dev cabinet nodad
        ip -n plc link set cabinet arp off; ip -n crane neighbour flush dev cabinet");
    send("crane", "[fd50::9]:502", b"hoist");
    eventually("the crane asks", || {
        send("desk", PLC, b"hoist");
        neighbour("10.50.0.1").contains("INCOMPLETE")
    });
    assert!(neighbour("fd50::9").contains("INCOMPLETE"));
    port.lose_control("release", "north");
    eventually("it has given up", || !neighbour("fd50::9").contains("INCOMPLETE"));
    run("ip -n plc link set cabinet arp on");
    port.command("take", "north");
    plc.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut first = [0; 5];
    eventually("the PLC gets a datagram", || {
        send("desk", PLC, b"lower");
        plc.recv(&mut first).is_ok()
    });
    assert_eq!(&first, b"lower");
}
