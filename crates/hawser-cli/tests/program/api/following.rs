//! Desks follow their crane from host to host with no command, and nothing but a command gives one control. Each test
//! plays both routes.

mod deaf;
mod direct;
mod edits;
mod numbers;

use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::log::Event;
use hawser_daemon::switchboard::{Cause, Mode};
use hawser_testkit::eventually;
use rustix::process::Signal;

use crate::background::Background;
use crate::fixture::{Fixture, Service};
use crate::namespace::in_own_network;
use crate::spares::target;

pub(super) const INVENTORY: &str = r#"
tokens_expire = "2100-01-01"
take_waiting = true
takeover_after = "1s"
pool = [{ name = "fibre", rate = "20Mbit/s", relays = [{ numbers = "1", address = "127.0.0.1:7100" }] }]
centre.north.hosts.north-1 = "7"
centre.south.standby.south-1 = "7"
stream = [
  { name = "video", from = "crane", deadline = "1s", crane_gateway = "127.0.0.1:7300", desk_gateway = "127.0.0.1:7400" },
  { name = "commands", from = "centre", deadline = "1s", crane_gateway = "127.0.0.1:7302", desk_gateway = "127.0.0.1:7402" },
]
desks = [
  { numbers = "1-2", may = "control", route = "ROUTE", address = "127.0.0.1:7409", port_step = 10 },
  { numbers = "3", may = "watch", address = "127.0.0.1:7409", port_step = 10 },
]"#;
const HOSTS: [&str; 2] = ["fleet/centres/north/north-1.toml", "fleet/centres/south/south-1.toml"];
const CRANE: &str = "fleet/cranes/crane-0007.toml";
const NORTH: usize = 0;
const SOUTH: usize = 1;

/// Desk 1 drives through the north, and desk 3 watches. The camera and both joysticks never stop.
struct Site {
    is_direct: bool,
    _writers: Background,
    /// The crane's, and each desk's.
    readers: [UdpSocket; 4],
    hosts: [Service; 2],
    crane: Service,
    desks: [Service; 3],
    relay: Service,
    fixture: Fixture,
}

impl Site {
    fn each() -> impl Iterator<Item = Self> {
        in_own_network().into_iter().flat_map(|()| ["host", "direct"]).map(Self::start)
    }

    fn start(route: &str) -> Self {
        Self::start_from(INVENTORY, route)
    }

    fn start_from(inventory: &str, route: &str) -> Self {
        println!("the route is {route}");
        let fixture = Fixture::in_memory();
        fixture.write("inventory.toml", &inventory.replace("ROUTE", route));
        fixture.run("fleet inventory.toml --out fleet");
        let readers =
            [7302, 7410, 7420, 7430].map(|port| UdpSocket::bind(("127.0.0.1", port)).unwrap());
        readers.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        let writer = UdpSocket::bind("127.0.0.1:0").unwrap();
        let site = Self {
            is_direct: route == "direct",
            relay: fixture.start("relay fleet/relays/fibre-1.toml"),
            hosts: HOSTS.map(|it| fixture.start(&format!("endpoint {it}"))),
            crane: fixture.start(&format!("endpoint {CRANE}")),
            desks: [1, 2, 3]
                .map(|it| fixture.start(&format!("endpoint fleet/desks/desk-000{it}.toml"))),
            _writers: Background::repeat(move || {
                for (writer_number, port) in [(0, 7300), (1, 7412), (2, 7422)] {
                    writer.send_to(&[writer_number], ("127.0.0.1", port)).unwrap();
                }
                thread::sleep(Duration::from_millis(10));
            }),
            readers,
            fixture,
        };
        site.confirm(NORTH, "desk watch desk-0003 crane-0007");
        site.confirm(NORTH, "desk control desk-0001 crane-0007 --operator Ada");
        site.expect(Some(1), &[1, 3]);
        site
    }

    /// What it has printed, or its error.
    fn command(&self, host: usize, words: &str) -> Result<String, String> {
        let done = self
            .fixture
            .command(&format!("{words} --pid {}", self.hosts[host].pid()))
            .output()
            .unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if done.status.success() { Ok(text(done.stdout)) } else { Err(text(done.stderr)) }
    }

    fn confirm(&self, host: usize, words: &str) {
        eventually(words, || self.command(host, words).is_ok());
    }

    fn await_crane_at(&self, host: usize) {
        let has_it =
            || target(&self.hosts[host]).cranes().is_ok_and(|it| !it.controlled.is_empty());
        eventually("the host has the crane", has_it);
    }

    fn restart(&mut self, host: usize) {
        self.hosts[host] = self.fixture.start(&format!("endpoint {}", HOSTS[host]));
    }

    /// The writers whose messages have come to this reader since it was last read.
    fn read(&self, reader: usize) -> Vec<u8> {
        let mut byte = [0];
        std::iter::from_fn(|| self.readers[reader].recv(&mut byte).ok().map(|_| byte[0])).collect()
    }

    /// From now on the crane gets no command but the `driver`'s. That and the pictures of `watchers` come through, and then
    /// no other desk gets any.
    fn expect(&self, driver: Option<u8>, watchers: &[usize]) {
        (0..4).for_each(|it| _ = self.read(it));
        let mut counts = [0; 4];
        eventually("their messages come through", || {
            let commands = self.read(0);
            assert!(commands.iter().all(|&it| Some(it) == driver), "{commands:?}");
            counts[0] += commands.len();
            (1..4).for_each(|it| counts[it] += self.read(it).len());
            watchers.iter().chain(driver.map(|_| &0)).all(|&it| counts[it] >= 50)
        });
        thread::sleep(Duration::from_millis(200));
        assert!(self.read(0).iter().all(|&it| Some(it) == driver));
        assert!((1..4).all(|it| watchers.contains(&it) || self.read(it).is_empty()));
    }

    fn await_list(&self, host: usize, line: &str) {
        let is_direct = self.is_direct && line.contains("control");
        let line = line.replace("0007", if is_direct { "0007 directly" } else { "0007" });
        eventually(&line, || {
            self.command(host, "desk list").is_ok_and(|it| it.lines().any(|it| it == line))
        });
    }
}

#[test]
fn desks_follow_their_crane_when_its_host_dies_or_restarts() {
    for mut site in Site::each() {
        site.hosts[NORTH].signal(Signal::KILL);
        site.await_crane_at(SOUTH);
        site.expect(Some(1), &[1, 3]);
        site.await_list(SOUTH, "desk-0001 controls crane-0007 for \"Ada\"");
        for service in [&site.desks[0], &site.hosts[SOUTH]] {
            service.wait_for(|it| {
                matches!(it, Event::Desk { mode: Some(Mode::Control), cause: Cause::Followed, .. })
            });
        }
        site.hosts[SOUTH].stop(Signal::TERM);
        site.restart(SOUTH);
        site.await_crane_at(SOUTH);
        site.expect(Some(1), &[1, 3]);
        assert!(site.command(SOUTH, "desk control desk-0002 crane-0007 --if-free").is_err());
    }
}

#[test]
fn a_rolling_upgrade_needs_no_command_for_a_desk() {
    for mut site in Site::each() {
        site.confirm(NORTH, "drain --console");
        site.expect(Some(1), &[1, 3]);
        site.await_list(NORTH, "desk-0003 has a crane at another host");
        // Any host that hears a direct driver knows what it does.
        let has = if site.is_direct {
            "controls crane-0007 for \"Ada\""
        } else {
            "has a crane at another host"
        };
        site.await_list(NORTH, &format!("desk-0001 {has}"));
        site.hosts[NORTH].stop(Signal::TERM);
        site.restart(NORTH);
        site.confirm(NORTH, "take --taken");
        site.await_crane_at(NORTH);
        site.expect(Some(1), &[1, 3]);
    }
}

#[test]
fn a_plain_take_or_a_release_of_the_crane_ends_its_drive_for_good_and_its_desks_watch() {
    for commands in [
        &[(SOUTH, "take crane-0007")][..],
        &[(NORTH, "release crane-0007"), (SOUTH, "take crane-0007")],
    ] {
        for site in Site::each() {
            commands.iter().for_each(|it| site.confirm(it.0, it.1));
            site.expect(None, &[1, 3]);
            site.confirm(NORTH, "take --taken");
            site.expect(None, &[1, 3]);
            site.await_list(NORTH, "desk-0001 watches crane-0007 for \"Ada\"");
        }
    }
}

#[test]
fn a_crane_that_restarts_at_its_standby_obeys_no_desk_and_keeps_its_watchers() {
    for mut site in Site::each() {
        site.confirm(NORTH, "drain --console");
        site.expect(Some(1), &[1, 3]);
        site.crane.stop(Signal::TERM);
        site.crane = site.fixture.start(&format!("endpoint {CRANE}"));
        site.expect(None, &[1, 3]);
    }
}

/// The desks still claim their grants, and the only host that knew better is dead.
#[test]
fn desks_that_were_released_while_they_stood_still_get_nothing_from_the_next_host() {
    for site in Site::each() {
        site.confirm(NORTH, "desk watch desk-0002 crane-0007");
        for desk in [1, 3] {
            site.desks[desk - 1].signal(Signal::STOP);
            site.confirm(NORTH, &format!("desk release desk-000{desk}"));
        }
        site.hosts[NORTH].signal(Signal::KILL);
        thread::sleep(Duration::from_millis(1_200));
        site.desks.iter().for_each(|it| it.signal(Signal::CONT));
        site.await_crane_at(SOUTH);
        site.desks[0].wait_for(|it| matches!(it, Event::Desk { crane: None, .. }));
        site.expect(None, &[2]);
    }
}

#[test]
fn a_host_that_wakes_after_a_takeover_brings_back_no_former_driver() {
    for site in Site::each() {
        site.hosts[NORTH].signal(Signal::STOP);
        site.await_crane_at(SOUTH);
        site.expect(Some(1), &[1, 3]);
        site.confirm(SOUTH, "desk control desk-0002 crane-0007");
        site.hosts[NORTH].signal(Signal::CONT);
        site.expect(Some(2), &[1, 2, 3]);
        eventually("the north has it back", || {
            site.command(NORTH, "take --taken").is_ok()
                && site.command(NORTH, "desk list").unwrap().contains("0002 controls")
        });
        site.expect(Some(2), &[1, 2, 3]);
    }
}

#[test]
fn any_host_releases_a_desk_and_only_the_cranes_word_confirms_that() {
    for host in [NORTH, SOUTH] {
        for site in Site::each() {
            site.crane.signal(Signal::STOP);
            for _ in 0..2 {
                assert!(
                    site.command(host, "desk release desk-0001")
                        .unwrap_err()
                        .contains("has not answered")
                );
            }
            site.crane.signal(Signal::CONT);
            site.confirm(host, "desk release desk-0001");
            site.expect(None, &[3]);
        }
    }
}

/// The south hears the desk, and knows nothing of the commands that wait for the crane.
#[test]
fn no_command_of_a_desks_earlier_process_follows_its_release() {
    for route in in_own_network().into_iter().flat_map(|()| ["host", "direct"]) {
        let slow = INVENTORY.replace("\"centre\", deadline = \"1s", "\"centre\", deadline = \"4s");
        let mut site = Site::start_from(&slow.replace("takeover_after = \"1s\"", ""), route);
        site.relay.signal(Signal::STOP);
        let stopped_at = Instant::now();
        site.desks[0].signal(Signal::KILL);
        site.desks[0].last_events();
        site.desks[0] = site.fixture.start("endpoint fleet/desks/desk-0001.toml");
        site.confirm(SOUTH, "desk release desk-0001");
        assert!(stopped_at.elapsed() > Duration::from_secs(4), "its commands may be waiting");
        site.relay.signal(Signal::CONT);
        site.expect(None, &[3]);
    }
}

#[test]
fn a_host_that_was_cut_off_and_has_dropped_the_crane_from_its_file_ends_no_drive_at_the_next() {
    for site in Site::each() {
        let north = site.hosts[NORTH].pid();
        // A host that gets no answer tries new ports, so only those of the others pass.
        crate::namespace::run(&format!(
        "ports=$(ss -Huanp | awk '!/pid={north},/ {{ sub(/.*:/, \"\", $4); print $4 }}' | paste -sd,)
        nft \"table inet cut {{ chain c {{ type filter hook input priority 0; udp sport != {{ $ports }} drop; }}; }}\""
    ));
        site.await_crane_at(SOUTH);
        site.expect(Some(1), &[1, 3]);
        let file = site.fixture.read(HOSTS[NORTH]);
        let others = file.split("[[peer]]").filter(|it| !it.contains("name = \"crane-0007\""));
        site.fixture.write(HOSTS[NORTH], &Vec::from_iter(others).join("[[peer]]"));
        assert!(site.hosts[NORTH].reload().unwrap().stopped > 0);
        crate::namespace::run("nft delete table inet cut");
        site.await_list(NORTH, "desk-0001 has a crane at another host");
        site.expect(Some(1), &[1, 3]);
    }
}

#[test]
fn a_repeat_that_the_crane_has_not_answered_changes_no_operator() {
    for site in Site::each() {
        site.crane.signal(Signal::STOP);
        assert!(site.command(NORTH, "desk control desk-0001 crane-0007 --operator Bob").is_err());
        site.crane.signal(Signal::CONT);
        site.await_list(NORTH, "desk-0001 controls crane-0007 for \"Ada\"");
    }
}

#[test]
fn a_desk_whose_crane_is_dead_is_listed_once_although_both_hosts_know_that_it_waits() {
    for mut site in Site::each() {
        [&site.crane, &site.hosts[NORTH]].iter().for_each(|it| it.signal(Signal::KILL));
        site.restart(NORTH);
        let line = "desk-0003 waits for crane-0007";
        [NORTH, SOUTH].into_iter().for_each(|host| site.await_list(host, line));
        assert_eq!(site.fixture.run("desk list").matches("desk-0003").count(), 1);
    }
}

#[test]
fn a_crane_whose_driver_has_died_with_its_host_is_free_once_that_desk_is_back() {
    for mut site in Site::each() {
        [&site.hosts[NORTH], &site.desks[0]].iter().for_each(|it| it.signal(Signal::KILL));
        site.await_list(
            SOUTH,
            "desk-0001 may be controlling crane-0007 for \"Ada\", and is not heard",
        );
        let if_free = "desk control desk-0002 crane-0007 --if-free";
        eventually("it is not free", || {
            site.command(SOUTH, if_free).unwrap_err().contains("desk-0001")
        });
        site.desks[0] = site.fixture.start("endpoint fleet/desks/desk-0001.toml");
        site.await_list(SOUTH, "desk-0001 has no crane");
        site.expect(None, &[3]);
        site.confirm(SOUTH, if_free);
        site.expect(Some(2), &[2, 3]);
    }
}

#[test]
fn a_drive_ends_at_a_host_whose_file_lets_the_desk_only_watch() {
    for site in Site::each() {
        site.fixture.write(
            HOSTS[SOUTH],
            &site
                .fixture
                .read(HOSTS[SOUTH])
                .replace("switched = \"desk\"", "switched = 'watcher'")
                .replace("direct = true", ""),
        );
        site.hosts[SOUTH].reload().unwrap();
        site.confirm(NORTH, "drain --console");
        site.expect(None, &[1, 3]);
        site.confirm(NORTH, "take --taken");
        site.expect(None, &[1, 3]);
    }
}

#[test]
fn a_drive_ends_when_the_crane_no_longer_lists_the_host_that_has_granted_it() {
    for site in Site::each() {
        site.confirm(NORTH, "drain --console");
        site.expect(Some(1), &[1, 3]);
        let file = site.fixture.read(CRANE);
        let others = Vec::from_iter(file.lines().filter(|it| !it.contains("north-1"))).join("\n");
        site.fixture.write(
            CRANE,
            &others.replace(
                "south-1\",",
                if file.contains("number") { "south-1\"," } else { "south-1\", number = 1," },
            ),
        );
        assert_eq!(site.crane.reload().unwrap().stopped, 0);
        site.expect(None, &[1, 3]);
        site.await_list(SOUTH, "desk-0001 watches crane-0007 for \"Ada\"");
    }
}
