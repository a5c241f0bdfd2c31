//! What the status and the metrics say of cranes that have desks, in a port with two hosts.

mod drives;

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::monitor::{self, EndpointStatus, PeerStatus, Target};
use hawser_testkit::{Standstills, eventually};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};

use crate::background::Background;
use crate::fixture::{Fixture, Service};
use crate::namespace::in_own_network;
use crate::standstills;

const INVENTORY: &str = r#"
tokens_expire = "2099-01-01"
take_waiting = true
takeover_after = "2s"
metrics = "0.0.0.0:9740"
targets = { relays = "127.0.1.{n}", cranes = "127.0.2.{n}", desks = "127.0.3.{n}", north-1 = "127.0.4.1", north-2 = "127.0.4.2" }
pool = [{ name = "a", rate = "30Mbit/s", relays = [{ numbers = "1", address = "127.0.1.{n}:7100" }] }]
desks = [{ numbers = "1-2", may = "control", address = "127.0.0.1:7409", port_step = 10 }]

[[stream]]
name = "video"
from = "crane"
deadline = "5s"
silent_after = "3s"
crane_gateway = "127.0.0.1:7300"
desk_gateway = "127.0.0.1:7400"

[[stream]]
name = "commands"
from = "centre"
deadline = "5s"
crane_gateway = "127.0.0.1:7302"
desk_gateway = "127.0.0.1:7402"

[centre.north]
hosts = { north-1 = "1", north-2 = "2" }
standby = { north-2 = "1" }
"#;
const NORTH_1: &str = "127.0.4.1:9740";
const NORTH_2: &str = "127.0.4.2:9740";
const DESK_1: &str = "127.0.3.1:9740";
const CRANE: &str = "crane-0001";

struct Port {
    hosts: [Service; 2],
    desks: [Service; 2],
    /// The first desk's.
    player: Option<Background>,
    camera: Option<Background>,
    others: [Service; 3],
    fixture: Fixture,
    is_direct: bool,
    stalls: Standstills,
}

impl Port {
    /// The first desk controls the first host's crane, and has had a picture.
    fn start() -> Option<Self> {
        Self::of(INVENTORY)
    }

    fn of(inventory: &str) -> Option<Self> {
        in_own_network()?;
        let (fixture, stalls) = (Fixture::new(), Standstills::from_now());
        fixture.write("inventory.toml", inventory);
        fixture.run("fleet inventory.toml --out fleet");
        let start = |file: String| fixture.start(&format!("endpoint fleet/{file}.toml"));
        let (relay, crane) = (fixture.start("relay fleet/relays/a-1.toml"), |it| {
            start(format!("cranes/crane-000{it}"))
        });
        let second_centre = if inventory.contains("south") { "south" } else { "north" };
        let camera = UdpSocket::bind("127.0.0.1:0").unwrap();
        let port = Self {
            others: [relay, crane(1), crane(2)],
            hosts: [(1, "north"), (2, second_centre)]
                .map(|(it, centre)| start(format!("centres/{centre}/north-{it}"))),
            desks: [1, 2].map(|it| start(format!("desks/desk-000{it}"))),
            player: Some(application("127.0.0.1:7410")),
            camera: Some(Background::repeat(move || {
                camera.send_to(b"picture", "127.0.2.1:7300").unwrap();
                thread::sleep(Duration::from_millis(10));
            })),
            fixture,
            is_direct: inventory.contains("direct"),
            stalls,
        };
        port.confirm(&format!("take {CRANE}"), 0);
        port.confirm(&format!("desk control desk-0001 {CRANE}"), 0);
        eventually("it has a picture", || status(DESK_1).messages.received > 0);
        Some(port)
    }

    fn confirm(&self, command: &str, host: usize) {
        let command = format!("{command} --pid {}", self.hosts[host].pid());
        eventually(&command, || self.fixture.command(&command).output().unwrap().status.success());
    }

    /// The crane's row in the status of these hosts.
    fn row(&self, arguments: &str) -> String {
        let output = self.fixture.command(&format!("status {arguments}")).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.lines().find(|it| it.starts_with(CRANE)).unwrap_or_default().into()
    }

    /// Until the host says so in the crane's row, and has counted a second as unavailable.
    fn expect_desk_gets_nothing(&self, host: &str) {
        eventually("the row says so", || self.row(host).contains("desk gets nothing"));
        let before = peer(host, CRANE).seconds.unavailable;
        eventually("it is unavailable", || peer(host, CRANE).seconds.unavailable > before + 1.5);
    }

    /// Until the view of the whole port has this row for the crane, and this exit code.
    fn expect_view(&self, words: &str, code: i32) {
        let mut last = String::new();
        eventually(words, || {
            let output = self.fixture.command("status --fleet fleet --crane 1").output().unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            let text = Vec::from_iter(text.split_whitespace()).join(" ");
            if text != std::mem::replace(&mut last, text.clone()) {
                println!("{text}");
            }
            let (words, code) = self.with_stalls(words, code);
            text.contains(&format!("{CRANE} {words}")) && output.status.code() == Some(code)
        });
    }

    /// A stall is a true outage, which a machine remembers for a minute. The row must then have just what its machines say.
    fn with_stalls(&self, words: &str, code: i32) -> (String, i32) {
        let [desk, operator, mut picture, mut control, state] =
            Vec::from_iter(words.splitn(5, ' '))[..].try_into().unwrap();
        if state == "host does not answer" {
            return (words.into(), code);
        }
        let misses = |peers: &[PeerStatus]| {
            ["video", "commands"].map(|name| {
                let own = peers.iter().flat_map(|it| &it.streams).filter(|it| it.name == name);
                let of_stalls = own.filter(|it| standstills::explain(&self.stalls, it));
                of_stalls.flat_map(|it| it.alerts()).any(|it| it == Fault::DeadlineMissed)
            })
        };
        let at_host = misses(&[peer(NORTH_1, CRANE)]);
        let desk_answers = desk != "-" && picture != "unknown";
        let at_desk = if desk_answers { misses(&status(DESK_1).peers) } else { [false; 2] };
        if picture == "ok" && at_desk[0] {
            picture = "lossy";
        }
        if control != "unknown" && (at_desk[1] || (at_host[1] && !self.is_direct)) {
            control = "lossy";
        }
        let is_outranked = ["exposed", "desk does not answer"].contains(&state);
        let (state, code) = match is_outranked && [at_host, at_desk].concat().contains(&true) {
            true => ("deadline missed", 1),
            false => (state, code),
        };
        ([desk, operator, picture, control, state].join(" "), code)
    }

    /// Pauses or wakes the first desk, which does not count as a stall.
    fn signal_desk(&self, signal: Signal) {
        self.stalls.set_paused(Some(self.desks[0].pid()));
        self.desks[0].signal(signal);
        let pid = Pid::from_raw(self.desks[0].pid() as i32).unwrap();
        let change =
            if signal == Signal::STOP { WaitIdOptions::STOPPED } else { WaitIdOptions::CONTINUED };
        eventually("it has had the signal", || {
            waitid(WaitId::Pid(pid), change | WaitIdOptions::NOHANG).unwrap().is_some()
        });
        self.stalls.set_paused((signal == Signal::STOP).then(|| self.desks[0].pid()));
    }

    fn expect_good(&self, host: &str) {
        let before = peer(host, CRANE).seconds.good;
        eventually("it is good", || {
            peer(host, CRANE).seconds.good > before && !self.row(host).contains("desk")
        });
    }
}

/// It reads all that comes.
fn application(address: &str) -> Background {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    Background::repeat(move || _ = socket.recv(&mut [0; 16]))
}

fn status(address: &str) -> EndpointStatus {
    let target: Target = address.parse().unwrap();
    match super::eventually("it answers", || target.status(usize::MAX).ok()).service {
        monitor::Service::Endpoint(endpoint) => *endpoint,
        relay => panic!("{relay:?}"),
    }
}

fn peer(address: &str, name: &str) -> PeerStatus {
    status(address).peers.into_iter().find(|it| it.name.ends_with(name)).unwrap()
}

/// Its player is dead too, so the desk gets nothing whether or not it follows its crane.
#[test]
fn a_crane_is_not_good_at_its_standby_while_the_dead_hosts_desk_gets_nothing() {
    let Some(mut port) = Port::start() else { return };
    port.player = None;
    port.hosts[0].signal(Signal::KILL);
    eventually("the standby has it", || peer(NORTH_2, CRANE).is_connected());
    port.expect_desk_gets_nothing(NORTH_2);
    port.confirm("desk watch desk-0001 crane-0002", 1);
    port.expect_good(NORTH_2);
}

#[test]
fn a_crane_is_not_good_while_its_desk_or_its_player_is_dead() {
    let Some(mut port) = Port::start() else { return };
    port.desks[0].signal(Signal::STOP);
    port.expect_desk_gets_nothing(NORTH_1);
    port.desks[0].signal(Signal::CONT);
    port.expect_good(NORTH_1);
    port.player = None;
    port.expect_desk_gets_nothing(NORTH_1);
}

/// With one path, a crane is always exposed.
#[test]
fn the_ports_view_has_a_dead_player_a_silent_desk_and_a_camera_that_dies_with_no_desk() {
    let Some(mut port) = Port::start() else { return };
    port.expect_view("desk-0001 - ok ok exposed", 4);
    port.player = None;
    port.expect_view("desk-0001 - black ok video: no listener", 1);
    port.signal_desk(Signal::STOP);
    port.expect_view("desk-0001 - unknown unknown desk does not answer", 1);
    port.signal_desk(Signal::CONT);
    port.confirm("desk release desk-0001", 0);
    port.camera = None;
    port.expect_view("- - down - video silent", 1);
    port.hosts.iter().for_each(|it| it.signal(Signal::KILL));
    port.expect_view("- - unknown - host does not answer", 3);
    port.desks.iter().for_each(|it| it.signal(Signal::KILL));
    port.fixture.refuses("explain --fleet fleet", &["no machine answers"]);
    let told =
        || port.fixture.command("explain 1 --fleet fleet --lines 0").output().unwrap().stderr;
    eventually("it counts what it leaves out", || {
        String::from_utf8_lossy(&told()).contains("left out")
    });
    port.fixture.write("none.json", "[]");
    port.fixture.refuses("status --fleet none.json", &["lists no machine"]);
    port.fixture.refuses("status --fleet fleet --crane 3", &["no crane `3`"]);
    port.fixture.refuses("desk control 1 1 --fleet fleet", &["--cert"]);
}

#[test]
fn a_direct_driver_has_no_trouble_with_the_streams_that_its_cranes_model_lacks() {
    let of_the_second_crane = r#"
        [[stream]]
        name = "boom"
        from = "crane"
        crane_gateway = "127.0.0.1:7304"
        desk_gateway = "127.0.0.1:7404"

        [[stream]]
        name = "horn"
        from = "centre"
        crane_gateway = "127.0.0.1:7306"
        desk_gateway = "127.0.0.1:7406"

        [model.quay]
        cranes = "2"
        with = ["boom", "horn"]
    "#;
    let inventory =
        INVENTORY.replace("port_step", "route = \"direct\", port_step") + of_the_second_crane;
    let Some(port) = Port::of(&inventory) else { return };
    // A stream that does not open has 3 s for that.
    eventually("the drive has lasted", || peer(DESK_1, ".drive").seconds.good > 3.0);
    port.expect_view("desk-0001 - ok ok exposed", 4);
    assert!(status(DESK_1).diagnoses.iter().all(|it| it.fault != Fault::Unmatched));
    let again = format!("desk control desk-0001 {CRANE} --pid {}", port.hosts[0].pid());
    eventually("the answer names the route", || {
        port.fixture.command(&again).output().unwrap().stdout.ends_with(b" directly\n")
    });
}

/// Otherwise the last run would seem to have lived on, and its crash would read as a stall.
#[test]
fn a_hosts_history_has_its_start_before_the_gaps_that_begin_with_that() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::new();
    fixture.write("inventory.toml", INVENTORY);
    fixture.run("fleet inventory.toml --out fleet");
    let _host = fixture.start("endpoint fleet/centres/north/north-2.toml");
    let mut page = String::new();
    eventually("it has a gap", || {
        page = NORTH_2.parse::<Target>().unwrap().get("/history").unwrap_or_default();
        page.contains("incident")
    });
    assert!(page.find("started").unwrap() < page.find("incident").unwrap(), "{page}");
}

#[test]
fn a_desk_and_a_host_that_share_no_crane_raise_no_alert_at_each_others_outage() {
    let Some(port) = Port::start() else { return };
    for (paused, observer, name) in
        [(&port.hosts[1], "127.0.3.2:9740", "north-2"), (&port.desks[1], NORTH_1, "desk-0002")]
    {
        let alerts =
            || Vec::from_iter(peer(observer, name).streams.iter().flat_map(|it| it.alerts()));
        let is_heard = || peer(observer, name).link_up;
        eventually("it is heard", is_heard);
        paused.signal(Signal::STOP);
        eventually("it is not heard", || !is_heard());
        thread::sleep(Duration::from_secs(2));
        assert_eq!(alerts(), []);
        let page = observer.parse::<Target>().unwrap().get("/metrics").unwrap();
        assert!(!page.contains("hawser_unheard_unused_peers 0"));
        paused.signal(Signal::CONT);
        eventually("it is heard again", is_heard);
        assert!(alerts().iter().all(|&it| it == Fault::Degraded), "{:?}", alerts());
    }
}

#[test]
fn a_cranes_row_is_its_controllers_with_the_misses_that_its_former_host_remembers() {
    let Some(port) = Port::start() else { return };
    port.confirm("desk release desk-0001", 0);
    port.others[1].signal(Signal::STOP);
    eventually("it is down", || !peer(NORTH_1, CRANE).link_up);
    thread::sleep(Duration::from_millis(500));
    port.others[1].signal(Signal::CONT);
    eventually("it is up", || peer(NORTH_1, CRANE).is_connected());
    port.confirm(&format!("take {CRANE}"), 1);
    // So the controller's worst peer is its other crane.
    port.others[2].signal(Signal::KILL);
    eventually("the other is down", || !peer(NORTH_2, "crane-0002").link_up);
    let controller = format!(" {} ", port.hosts[1].pid());
    eventually("it is the controller's", || {
        let row = port.row(&format!("{NORTH_1} {NORTH_2} --peers 1"));
        row.contains(&controller) && row.contains("deadline missed")
    });
}

#[test]
fn a_change_of_desks_is_no_miss_at_the_crane_or_at_the_desk() {
    let Some(port) = Port::start() else { return };
    let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
    let plc = UdpSocket::bind("127.0.2.1:7302").unwrap();
    plc.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    // Only the last 150 ms are named, so a change that starts slowly names nothing.
    eventually("the last messages are named", || {
        port.confirm(&format!("desk control desk-0001 {CRANE}"), 0);
        // No command is on its way at the change, since that would be cut off.
        for _ in 0..50 {
            thread::sleep(Duration::from_millis(10));
            joystick.send_to(b"left", "127.0.0.1:7412").unwrap();
            plc.recv(&mut [0; 16]).unwrap();
        }
        port.confirm("desk watch desk-0001 crane-0002", 1);
        thread::sleep(Duration::from_millis(500));
        let ends = ["127.0.2.1:9740", DESK_1].map(status);
        for end in &ends {
            let missed: u64 = end.peers.iter().map(|it| it.lost).sum();
            assert_eq!((missed, end.messages.lost), (0, 0), "{:?}", end.peers);
        }
        ends.iter().all(|it| it.messages.late > 0)
    });
}
