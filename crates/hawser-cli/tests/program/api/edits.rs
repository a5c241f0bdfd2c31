//! An edit of the inventory ends only the drives that the manual names, at whichever machine it is reloaded.

use std::net::UdpSocket;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use hawser_testkit::eventually;
use rustix::process::Signal;
use serde_json::Value;

use crate::background::Background;
use crate::fixture::{Fixture, Service};
use crate::namespace::in_own_network;

const INVENTORY: &str = r#"
tokens_expire = "2100-01-01"
take_waiting = true
metrics = "0.0.0.0:9740"
targets = { relays = "127.0.1.{n}", cranes = "127.0.2.{n}", desks = "127.0.3.{n}", HOST_TARGETS }
pool = [{ name = "a", rate = "20Mbit/s", relays = [{ numbers = "1", address = "127.0.1.{n}:7100" }] }]
centre.north.hosts = { HOSTS }
desks = [{ numbers = "1", may = "control", route = "ROUTE", address = "127.0.0.1:7409" }]

[[stream]]
name = "video"
from = "crane"
deadline = "2s"
crane_gateway = "127.0.0.1:7300"
crane_rtcp_gateway = "127.0.0.1:7305"
desk_gateway = "127.0.0.1:7400"
desk_rtcp_gateway = "127.0.0.1:7405"
rtp = true

[[stream]]
name = "commands"
from = "centre"
deadline = "3s"
crane_gateway = "127.0.0.1:7302"
desk_gateway = "127.0.0.1:7402"
# More
"#;
const BOOM: &str = "[[stream]]\nname = 'boom'\nfrom = 'crane'\nrtp = true\ndeadline = '4s'
crane_gateway = '127.0.0.1:7310'\ncrane_rtcp_gateway = '127.0.0.1:7315'\ndesk_gateway = '127.0.0.1:7410'
desk_rtcp_gateway = '127.0.0.1:7415'
[model.quay]\ncranes = '2'\nwith = ['boom']\n# More";
const HORN: &str = "[[stream]]\nname = 'horn'\nfrom = 'centre'
crane_gateway = '127.0.0.1:7320'\ndesk_gateway = '127.0.0.1:7420'
[model.yard]\ncranes = '3'\nwith = ['horn']";
const FILES: [&str; 4] =
    ["desks/desk-0001", "cranes/crane-0001", "centres/north/north-1", "centres/north/north-2"];
const DESK: usize = 0;
const HOST: usize = 2;
/// An empty receiver report, and a packet that no gateway would make up.
const RTCP: &[u8] = b"\x80\xc9\0\x01DESK\x80\xcc\0\x03DESKtest";

/// The desk drives crane 1, whose cameras never stop.
struct Site {
    _writers: Background,
    nodes: Vec<Service>,
    relay: Service,
    fixture: Fixture,
    applications: Rc<Applications>,
    round: u32,
}

struct Applications {
    plc: UdpSocket,
    /// Each player, and where its camera reads RTCP.
    videos: [[UdpSocket; 2]; 2],
}

impl Applications {
    fn open() -> Option<Rc<Self>> {
        in_own_network()?;
        hawser_testkit::isolate();
        let open = |address: (&str, u16)| {
            UdpSocket::bind(address).inspect(|it| it.set_nonblocking(true).unwrap()).unwrap()
        };
        let videos =
            [0, 10].map(|it| [("127.0.0.1", 7400 + it), ("127.0.2.1", 7305 + it)].map(open));
        Some(Rc::new(Self { plc: open(("127.0.2.1", 7302)), videos }))
    }
}

/// All that has come since the last call.
fn read(socket: &UdpSocket) -> Vec<Vec<u8>> {
    let mut bytes = [0; 2_000];
    std::iter::from_fn(|| socket.recv(&mut bytes).ok().map(|len| bytes[..len].to_vec())).collect()
}

impl Site {
    fn start(applications: Rc<Applications>, (route, hosts): (&str, &str)) -> Self {
        println!("the route is {route}, and the hosts are {hosts}");
        let fixture = Fixture::in_memory();
        let count = hosts.matches("north").count();
        let targets = ["north-1 = '127.0.4.1'", "north-2 = '127.0.4.2'"][..count].join(", ");
        let inventory = INVENTORY
            .replace("ROUTE", route)
            .replace("HOSTS", hosts)
            .replace("HOST_TARGETS", &targets);
        fixture.write("inventory.toml", &inventory);
        fixture.run("fleet inventory.toml --out fleet");
        let files = FILES.iter().enumerate().take(HOST + count);
        let start = |(node, file)| {
            fixture.start_logging(&format!("endpoint fleet/{file}.toml"), &format!("{node}.log"))
        };
        let (writer, mut numbers) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), (0..=u16::MAX).cycle());
        let site = Self {
            relay: fixture.start("relay fleet/relays/a-1.toml"),
            nodes: files.map(start).collect(),
            _writers: Background::repeat(move || {
                let number = numbers.next().unwrap().to_be_bytes();
                let picture = [b"\x80\x60", &number[..], b"\0\0\0\0SSRCpicture"].concat();
                for port in [7300, 7310] {
                    writer.send_to(&picture, ("127.0.2.1", port)).unwrap();
                }
                thread::sleep(Duration::from_millis(5));
            }),
            fixture,
            applications,
            round: 0,
        };
        site.control();
        site
    }

    fn command(&self, words: &str) {
        let words = format!("{words} --pid {}", self.nodes[HOST].pid());
        eventually(&words, || self.fixture.command(&words).output().unwrap().status.success());
    }

    fn control(&self) {
        self.command("desk control desk-0001 crane-0001");
    }

    fn each() -> impl Iterator<Item = Self> {
        let hosts = ["north-1 = '1-3'", "north-1 = '1-2', north-2 = '3'"];
        let all = ["host", "direct"].into_iter().flat_map(move |it| hosts.map(|hosts| (it, hosts)));
        Applications::open()
            .into_iter()
            .flat_map(move |own| all.clone().map(move |it| Self::start(own.clone(), it)))
    }

    /// Returns what the dry run has said. It reloads nothing.
    fn edit(&self, from: &str, to: &str) -> String {
        println!("{from} becomes {to}");
        self.fixture.edit("inventory.toml", from, to);
        let effects = self.fixture.run("fleet inventory.toml --out fleet --dry-run");
        self.fixture.run("fleet inventory.toml --out fleet");
        effects
    }

    fn reload(&self, node: usize) {
        self.fixture.run(&format!("reload {}", self.nodes[node].pid()));
    }

    fn lines(&self, node: usize, event: &str) -> Vec<Value> {
        let log = self.fixture.read(&format!("{node}.log"));
        let lines = log.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
        lines.filter(|it| it["event"] == event).collect()
    }

    fn causes(&self, node: usize) -> Vec<Value> {
        self.lines(node, "desk").iter().map(|it| it["cause"].clone()).collect()
    }

    /// What is written from now on gets through: commands, pictures, and the player's RTCP to so many cameras.
    fn expect_drive(&mut self, cameras: usize) {
        self.round += 1;
        let (mark, Applications { plc, videos }) = (self.round.to_be_bytes(), &*self.applications);
        let has_mark = |socket| read(socket).iter().any(|it| it.ends_with(&mark));
        let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
        eventually("commands come", || {
            joystick.send_to(&mark, "127.0.0.1:7402").unwrap();
            has_mark(plc)
        });
        for ([player, camera], rtcp_port) in videos.iter().zip([7405, 7415]).take(cameras) {
            read(player);
            eventually("pictures come", || !read(player).is_empty());
            eventually("RTCP goes back", || {
                player.send_to(&[RTCP, &mark].concat(), ("127.0.0.1", rtcp_port)).unwrap();
                has_mark(camera)
            });
        }
    }

    /// Reloads each machine in turn, and the drive goes on all the while.
    fn expect_harmless(&mut self, (from, to): (&str, &str), cameras: usize) {
        let effects = self.edit(from, to);
        let is_warning = |it: &str| it.contains("lose") && !it.ends_with(": crane-0003");
        assert!(!effects.lines().any(is_warning), "{effects}");
        let mut order = Vec::from_iter(0..self.nodes.len());
        order.rotate_left(self.round as usize % self.nodes.len());
        for node in order {
            self.reload(node);
            self.expect_drive(1);
        }
        self.expect_drive(cameras);
        assert_eq!([DESK, HOST].map(|it| self.causes(it)), [["assigned"], ["assigned"]]);
    }
}

#[test]
fn no_edit_of_a_camera_ends_a_drive() {
    for mut site in Site::each() {
        for edit in [
            ("\"2s\"", "\"2500ms\""),
            ("rtp = true", "rtp = true\nsilent_after = '20s'"),
            ("rtp = true", "rtp = true\npriority = 'high'\npolicy = 'copies'"),
            ("rtp = true", "rtp = true\ndelivery = 'unordered'"),
            ("rtp = true", "rtp = true\nsplice = false"),
        ] {
            site.expect_harmless(edit, 1);
        }
    }
}

#[test]
fn nor_does_a_new_camera_or_another_cranes_new_stream_of_commands() {
    for mut site in Site::each() {
        site.expect_harmless(("# More", BOOM), 1);
        site.expect_harmless(("cranes = '2'", "cranes = '1-2'"), 2);
        site.expect_harmless(("# More", HORN), 2);
    }
}

#[test]
fn a_desk_keeps_its_crane_through_any_reload_that_leaves_its_ports_and_connections() {
    for mut site in Site::each() {
        site.expect_drive(1);
        for (from, to) in [
            ("\"3s\"", "\"3500ms\""),
            ("from = \"centre\"", "from = 'centre'\npriority = 'high'"),
            ("from = 'centre'", "from = 'centre'\nsilent_after = '20s'\nfeedback = true"),
        ] {
            site.edit(from, to);
            site.reload(DESK);
            site.expect_drive(1);
        }
        assert_eq!(site.causes(DESK), ["assigned"]);
        // Each reload has put its settings in force, and each earlier epoch has its end.
        let count =
            |event| site.lines(DESK, event).iter().filter(|it| it["stream"] == "commands").count();
        eventually("the log has the epochs", || {
            count("new_epoch") >= 4 && count("epoch_ended") + 1 == count("new_epoch")
        });

        site.edit("7402", "7403");
        site.reload(DESK);
        eventually("it has lost its crane", || site.causes(DESK) == ["assigned", "reloaded"]);
    }
}

/// The second host stands still, so its old stream is still closing when the first host's new one joins the port.
#[test]
fn a_direct_drive_takes_the_deadline_of_its_desks_new_file() {
    let Some(applications) = Applications::open() else { return };
    let mut site = Site::start(applications, ("direct", "north-1 = '1-2', north-2 = '3'"));
    site.expect_drive(1);
    let epochs = |site: &Site| {
        site.lines(DESK, "new_epoch").iter().filter(|it| it["stream"] == "video").count()
    };
    eventually("the log has the first epoch", || epochs(&site) > 0);
    let before = epochs(&site);
    site.nodes[HOST + 1].signal(Signal::STOP);
    site.edit("\"2s\"", "\"1500ms\"");
    site.reload(DESK);
    eventually("the drive's video has begun anew", || epochs(&site) > before);
    site.expect_drive(1);
    assert_eq!(site.causes(DESK), ["assigned"]);
}

/// The crane counts on the distance with which the drive began.
#[test]
fn a_direct_drive_outlasts_a_longer_distance_and_ends_with_a_shorter_one() {
    let Some(applications) = Applications::open() else { return };
    let mut site = Site::start(applications, ("direct", "north-1 = '1-3'"));
    site.expect_harmless(("\"direct\"", "\"direct\", distance = '2us'"), 1);
    let effects = site.edit("'2us'", "'1us'");
    assert!(effects.lines().any(|it| it.contains("lose") && it.contains("desk-0001")), "{effects}");
    site.command("desk release desk-0001");
    site.control();
    site.reload(DESK);
    eventually("it has lost its crane", || site.causes(DESK).last().unwrap() == "reloaded");
    site.control();
    site.expect_drive(1);
}

#[test]
fn a_direct_drive_gets_a_new_connection_only_for_a_min_delay_below_that_of_its_start() {
    let Some(applications) = Applications::open() else { return };
    let mut site = Site::start(applications, ("direct", "north-1 = '1-3'"));
    let epochs = |site: &Site| {
        site.lines(DESK, "new_epoch").iter().filter(|it| it["stream"] == "commands").count()
    };
    let roll_out = |site: &mut Site, from, to| {
        let lines = site.causes(DESK).len();
        site.edit(from, to);
        site.reload(HOST);
        eventually("the desk has followed", || site.causes(DESK).len() > lines);
        site.expect_drive(1);
    };
    roll_out(&mut site, "name = \"a\"", "name = 'a', min_delay = '2us'");
    site.command("desk release desk-0001");
    site.control();
    site.expect_drive(1);
    eventually("the log has that drive", || {
        site.causes(DESK).ends_with(&["released".into(), "assigned".into()])
            && epochs(&site)
                > site
                    .lines(DESK, "epoch_ended")
                    .iter()
                    .filter(|it| it["stream"] == "commands")
                    .count()
    });
    let before = epochs(&site);
    roll_out(&mut site, "'2us'", "'3us'");
    roll_out(&mut site, "'3us'", "'2us'");
    assert_eq!(epochs(&site), before);
    roll_out(&mut site, "'2us'", "'1us'");
    eventually("its commands have begun anew", || epochs(&site) > before);
    site.expect_drive(1);
}

/// The relay stands still, so the crane cannot end the old epoch.
#[test]
fn a_direct_driver_gets_nothing_by_the_old_deadline_once_its_reload_has_returned() {
    let Some(applications) = Applications::open() else { return };
    let mut site = Site::start(applications, ("direct", "north-1 = '1-3'"));
    site.expect_drive(1);
    site.relay.signal(Signal::STOP);
    site.edit("\"2s\"", "\"100ms\"");
    site.reload(DESK);
    let [player, _] = &site.applications.videos[0];
    let mark = b"\x80\x60\0\0\0\0\0\0SSRCstale";
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(mark, "127.0.2.1:7300").unwrap();
    thread::sleep(Duration::from_millis(150));
    read(player);
    site.relay.signal(Signal::CONT);
    let mut pictures = Vec::new();
    eventually("the picture is back", || {
        pictures.extend(read(player));
        pictures.len() > 200
    });
    assert!(!pictures.iter().any(|it| it.ends_with(b"stale")));
}

#[test]
fn a_desk_that_renews_its_connection_to_its_cranes_host_names_its_reload_as_the_cause() {
    let Some(applications) = Applications::open() else { return };
    let site = Site::start(applications, ("host", "north-1 = '1-2', north-2 = '3'"));
    site.fixture.edit("fleet/desks/desk-0001.toml", "[[peer]]", "[[peer]]\nkeep_alive = '300ms'");
    site.reload(DESK);
    eventually("it has lost its crane", || site.causes(DESK).len() > 1);
    assert_eq!(site.causes(DESK), ["assigned", "reloaded"]);
}

#[test]
fn a_host_that_renews_its_connection_to_a_desk_makes_that_log_no_command() {
    let Some(applications) = Applications::open() else { return };
    let site = Site::start(applications, ("host", "north-1 = '1-2', north-2 = '3'"));
    site.edit("may = ", "rate = '50Mbit/s', may = ");
    site.reload(HOST);
    eventually("it has lost its crane", || {
        site.lines(DESK, "desk").last().is_some_and(|it| it["crane"].is_null())
    });
    let causes = site.causes(DESK);
    assert!(causes[1..].iter().all(|it| it != "assigned" && it != "released"), "{causes:?}");
}
