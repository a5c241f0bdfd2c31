//! A recorder gets one number for each message of its crane, whatever becomes of the machines between them.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;
use serde_json::Value;

use super::following::INVENTORY;
use crate::accounts::status;
use crate::background::Background;
use crate::fixture::{Fixture, Program, Service};
use crate::namespace::{in_own_network, run};
use crate::proxy::Proxy;
use crate::stalls::Stalls;

const FILES: [&str; 6] = [
    "centres/north/north-1",
    "centres/south/south-1",
    "cranes/crane-0007",
    "desks/desk-0001",
    "desks/desk-0002",
    "desks/desk-0003",
];
const RELAY: &str = "relay fleet/relays/fibre-1.toml";
const RTP_HEADER: &[u8] = b"\x80\x60\0\x01\0\0\0\0SSRC";
const NORTH: usize = 0;
const SOUTH: usize = 1;
const CRANE: usize = 2;
const FIRST_DESK: usize = 3;
const RECORDER: usize = 5;

struct Site {
    camera: Option<Background>,
    /// How many it has sent.
    pictures: Arc<AtomicU64>,
    recording: UdpSocket,
    nodes: [Service; 6],
    relay: Service,
    fixture: Fixture,
}

impl Site {
    /// The camera starts once the recorder has the crane.
    fn start(inventory: &str) -> Option<Self> {
        in_own_network()?;
        let fixture = Fixture::in_memory();
        fixture.write("inventory.toml", inventory);
        fixture.run("fleet inventory.toml --out fleet");
        let mut site = Self {
            camera: None,
            pictures: Arc::default(),
            recording: UdpSocket::bind("127.0.0.1:7430").unwrap(),
            relay: fixture.start(RELAY),
            nodes: std::array::from_fn(|node| start(&fixture, node)),
            fixture,
        };
        site.recording.set_nonblocking(true).unwrap();
        site.command(NORTH, "desk watch desk-0003 crane-0007");
        eventually("the camera has an epoch", || !site.lines(CRANE, "new_epoch").is_empty());
        let camera = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (mut sent, pictures) = (0u64.., site.pictures.clone());
        site.camera = Some(Background::repeat(move || {
            // Until desk 1 has control, it refuses its commands.
            for port in [7300, 7412] {
                let message = [RTP_HEADER, &sent.next().unwrap().to_be_bytes()].concat();
                camera.send_to(&message, ("127.0.0.1", port)).unwrap();
            }
            pictures.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_millis(2));
        }));
        site.await_pictures();
        Some(site)
    }

    fn command(&self, host: usize, words: &str) {
        let words = format!("{words} --pid {}", self.nodes[host].pid());
        eventually(&words, || self.fixture.command(&words).output().unwrap().status.success());
    }

    fn await_pictures(&self) {
        await_messages(&self.recording);
    }

    /// Changes the inventory and the files, and reloads nothing.
    fn edit(&self, from: &str, to: &str) {
        self.fixture.edit("inventory.toml", from, to);
        self.fixture.run("fleet inventory.toml --out fleet");
    }

    fn reload(&self, nodes: &[usize]) {
        nodes
            .iter()
            .for_each(|&it| _ = self.fixture.run(&format!("reload {}", self.nodes[it].pid())));
    }

    /// Those about the video or its connection.
    fn lines(&self, node: usize, event: &str) -> Vec<Value> {
        self.lines_of(node, "video", event)
    }

    fn lines_of(&self, node: usize, stream: &str, event: &str) -> Vec<Value> {
        let log = self.fixture.read(&format!("{node}.log"));
        let lines = log.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
        lines
            .filter(|it| {
                it["stream"].as_str().is_none_or(|it| it == stream) && it["event"] == event
            })
            .collect()
    }

    fn sum(&self, node: usize, event: &str, key: &str) -> u64 {
        self.lines(node, event).iter().flat_map(|it| it[key].as_u64()).sum()
    }

    /// Until desk 1 has numbered some more.
    fn await_more_commands(&self) {
        let sent = || -> u64 {
            let desk = status(self.nodes[FIRST_DESK].pid());
            desk.streams().filter(|it| it.name == "commands").map(|it| it.messages.sent).sum()
        };
        let before = sent();
        eventually("the desk has written more", || sent() > before + 20);
    }

    /// Call it once desk 1 has ended its last epoch.
    fn expect_a_number_for_each_command(&self) {
        let sum = |node, event, key| -> u64 {
            self.lines_of(node, "commands", event).iter().flat_map(|it| it[key].as_u64()).sum()
        };
        let sent = sum(FIRST_DESK, "epoch_ended", "next");
        let numbered = || sum(CRANE, "epoch_ended", "next") + sum(CRANE, "lost_after_end", "count");
        eventually("the crane has a number for each", || numbered() >= sent);
        assert_eq!(numbered(), sent);
    }

    fn expect_every_number_once(mut self) {
        self.await_pictures();
        self.camera = None;
        self.nodes[CRANE].stop(Signal::TERM);
        eventually("the recorder's last epoch has ended", || {
            self.lines(RECORDER, "epoch_ended").len() == self.lines(RECORDER, "new_epoch").len()
                || self.sum(RECORDER, "epoch_ended", "next")
                    + self.sum(RECORDER, "lost_after_end", "count")
                    >= self.sum(CRANE, "epoch_ended", "next")
        });
        let [sent, in_epochs] = [CRANE, RECORDER].map(|it| self.sum(it, "epoch_ended", "next"));
        assert_eq!(in_epochs + self.sum(RECORDER, "lost_after_end", "count"), sent);
    }
}

/// Desk 1 drives directly. Also returns the crane's reader of commands.
fn driven() -> Option<(Site, UdpSocket)> {
    driven_with(INVENTORY)
}

fn driven_with(inventory: &str) -> Option<(Site, UdpSocket)> {
    let site = Site::start(&inventory.replace("ROUTE", "direct"))?;
    let commands = UdpSocket::bind("127.0.0.1:7302").unwrap();
    commands.set_nonblocking(true).unwrap();
    site.command(NORTH, "desk control desk-0001 crane-0007");
    await_messages(&commands);
    Some((site, commands))
}

/// All that has come since the last call.
fn read(socket: &UdpSocket) -> Vec<u64> {
    let mut bytes = [0; 20];
    std::iter::from_fn(|| {
        socket.recv(&mut bytes).ok().map(|_| u64::from_be_bytes(*bytes.last_chunk().unwrap()))
    })
    .collect()
}

fn await_messages(socket: &UdpSocket) {
    let mut all = (read(socket), Vec::new()).1;
    eventually("messages come", || {
        all.extend(read(socket));
        all.len() >= 200
    });
    assert!(all.is_sorted_by(|one, next| one < next), "{all:?}");
}

fn start(fixture: &Fixture, node: usize) -> Service {
    fixture.start_logging(&format!("endpoint fleet/{}.toml", FILES[node]), &format!("{node}.log"))
}

#[test]
fn what_a_takeover_cuts_off_gets_numbers_at_a_desk() {
    let Some(site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    site.nodes[NORTH].signal(Signal::KILL);
    site.expect_every_number_once();
}

#[test]
fn so_does_what_a_drain_a_take_and_a_restart_cut_off() {
    let Some(mut site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    site.command(NORTH, "drain --console");
    site.await_pictures();
    site.nodes[NORTH].stop(Signal::TERM);
    site.nodes[NORTH] = start(&site.fixture, NORTH);
    site.command(NORTH, "take --taken");
    site.await_pictures();
    [SOUTH, NORTH].into_iter().for_each(|it| site.nodes[it].signal(Signal::KILL));
    site.nodes[NORTH] = start(&site.fixture, NORTH);
    site.expect_every_number_once();
}

#[test]
fn commands_that_a_takeover_a_take_or_a_drain_cuts_off_get_numbers_at_their_crane() {
    let Some(mut site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    let commands = UdpSocket::bind("127.0.0.1:7302").unwrap();
    commands.set_nonblocking(true).unwrap();
    site.command(NORTH, "desk control desk-0001 crane-0007");
    await_messages(&commands);
    site.nodes[NORTH].signal(Signal::KILL);
    await_messages(&commands);
    site.nodes[NORTH] = start(&site.fixture, NORTH);
    for words in ["take --taken", "drain --console"] {
        site.command(NORTH, words);
        await_messages(&commands);
    }
    site.camera = None;
    site.nodes[FIRST_DESK].stop(Signal::TERM);
    site.expect_a_number_for_each_command();
}

#[test]
fn what_goes_through_a_host_counts_as_passed_on_and_never_as_received() {
    let Some(site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    site.command(NORTH, "desk control desk-0001 crane-0007");
    for (node, name) in [(FIRST_DESK, "commands"), (CRANE, "video")] {
        let counts = || {
            let all = status(site.nodes[node].pid());
            let own = all.streams().filter(|it| it.name == name).map(|it| &it.messages);
            own.fold([0; 2], |sum, it| [sum[0] + it.peer_received, sum[1] + it.passed_on])
        };
        eventually("some are confirmed", || counts() != [0; 2]);
        assert_eq!(counts()[0], 0, "{name}");
    }
}

#[test]
fn a_desk_whose_reloads_open_its_port_anew_gets_a_number_for_each_message() {
    let Some(site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    let mut last = "name = \"video\"".to_owned();
    for seconds in 20..24 {
        let keys = format!("name = 'video', silent_after = '{seconds}s'");
        site.edit(&std::mem::replace(&mut last, keys.clone()), &keys);
        site.reload(&[RECORDER]);
        site.await_pictures();
    }
    site.expect_every_number_once();
}

/// The crane never hears of the epoch that the desk's reload begins.
#[test]
fn so_do_commands_that_a_desk_writes_between_its_reload_and_a_takeover() {
    let Some(mut site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    let commands = UdpSocket::bind("127.0.0.1:7302").unwrap();
    commands.set_nonblocking(true).unwrap();
    site.command(NORTH, "desk control desk-0001 crane-0007");
    await_messages(&commands);
    site.relay.signal(Signal::STOP);
    site.edit("name = \"commands\"", "name = 'commands', silent_after = '20s'");
    site.reload(&[FIRST_DESK]);
    site.await_more_commands();
    site.nodes[NORTH].signal(Signal::KILL);
    site.relay.signal(Signal::CONT);
    eventually("the desk has followed", || {
        site.lines(FIRST_DESK, "desk").iter().any(|it| it["cause"] == "followed")
    });
    await_messages(&commands);
    site.camera = None;
    site.nodes[FIRST_DESK].stop(Signal::TERM);
    site.expect_a_number_for_each_command();
}

/// The host that has carried them is gone, and the drive has no further epoch whose count could show them.
#[test]
fn so_do_those_of_a_drive_that_ends_in_a_cut_and_whose_host_then_dies() {
    let Some(mut site) = Site::start(&INVENTORY.replace("ROUTE", "host")) else { return };
    let commands = UdpSocket::bind("127.0.0.1:7302").unwrap();
    commands.set_nonblocking(true).unwrap();
    site.command(NORTH, "desk control desk-0001 crane-0007");
    await_messages(&commands);
    site.relay.signal(Signal::KILL);
    site.relay.last_events();
    site.await_more_commands();
    site.camera = None;
    let release = format!("desk release desk-0001 --pid {}", site.nodes[NORTH].pid());
    eventually("the desk has stopped", || {
        site.fixture.command(&release).output().unwrap();
        site.lines(FIRST_DESK, "desk").last().is_some_and(|it| it["crane"].is_null())
    });
    site.nodes[NORTH].signal(Signal::KILL);
    site.relay = site.fixture.start(RELAY);
    site.command(SOUTH, "take crane-0007");
    site.command(SOUTH, "desk release desk-0001");
    site.expect_a_number_for_each_command();
}

/// The relay stands still, so the crane has had none of the desk's last commands when it closes their stream.
#[test]
fn a_direct_drivers_commands_get_numbers_through_its_cranes_reload() {
    let Some((mut site, commands)) = driven() else { return };
    site.relay.signal(Signal::STOP);
    site.await_more_commands();
    site.edit("name = \"commands\"", "name = 'commands', frame_id = 5");
    site.reload(&[CRANE]);
    site.relay.signal(Signal::CONT);
    await_messages(&commands);
    site.camera = None;
    site.nodes[FIRST_DESK].stop(Signal::TERM);
    site.expect_a_number_for_each_command();
}

#[test]
fn so_do_those_of_a_direct_drive_that_ends_while_its_crane_is_cut_off() {
    let inventory = INVENTORY.replace("takeover_after = \"1s\"", "");
    let Some((mut site, _)) = driven_with(&inventory) else { return };
    site.relay.signal(Signal::STOP);
    site.await_more_commands();
    site.camera = None;
    let release = format!("desk release desk-0001 --pid {}", site.nodes[NORTH].pid());
    eventually("the desk has stopped", || {
        site.fixture.command(&release).output().unwrap();
        !site.lines_of(FIRST_DESK, "commands", "epoch_ended").is_empty()
    });
    // A relay that starts anew has none of the packets of that time.
    site.relay.signal(Signal::KILL);
    site.relay.last_events();
    site.relay = site.fixture.start(RELAY);
    site.command(NORTH, "desk release desk-0001");
    site.expect_a_number_for_each_command();
}

#[test]
fn a_crane_that_is_driven_directly_logs_a_takeover() {
    let Some((site, _)) = driven() else { return };
    site.nodes[NORTH].signal(Signal::KILL);
    eventually("its log names the standby", || {
        site.lines(CRANE, "controller").last().is_some_and(|it| it["console"] == "south.south-1")
    });
}

#[test]
fn a_recorder_keeps_its_epoch_through_every_switch_between_a_crane_and_the_copies_of_its_drivers() {
    let Some((site, _)) = driven() else { return };
    site.await_pictures();
    site.command(NORTH, "desk control desk-0002 crane-0007");
    site.await_pictures();
    for signal in [Signal::STOP, Signal::CONT, Signal::KILL] {
        site.nodes[FIRST_DESK + 1].signal(signal);
        site.await_pictures();
    }
    for words in ["desk control desk-0001 crane-0007", "desk release desk-0001"] {
        site.command(NORTH, words);
        site.await_pictures();
    }
    assert_eq!(site.lines(RECORDER, "new_epoch").len(), 1);
    site.expect_every_number_once();
}

#[test]
fn a_desk_gets_numbers_for_the_pictures_between_its_watch_its_drive_and_its_next_watch() {
    let inventory = INVENTORY.replace("takeover_after = \"1s\"", "").replace("ROUTE", "direct");
    let Some(mut site) = Site::start(&inventory) else { return };
    let screen = UdpSocket::bind("127.0.0.1:7410").unwrap();
    screen.set_nonblocking(true).unwrap();
    let mut pictures = Vec::new();
    for words in ["watch desk-0001", "control desk-0001", "control desk-0002"] {
        site.command(NORTH, &format!("desk {words} crane-0007"));
        let before = pictures.len();
        eventually("pictures come", || {
            pictures.extend(read(&screen).into_iter().map(|it| it / 2));
            pictures.len() >= before + 500
        });
    }
    assert!(pictures.is_sorted_by(|one, next| one < next), "{pictures:?}");
    site.nodes[FIRST_DESK].stop(Signal::TERM);
    let numbers = site.sum(FIRST_DESK, "epoch_ended", "next")
        + site.sum(FIRST_DESK, "lost_after_end", "count");
    let last = read(&screen).last().map_or(pictures[pictures.len() - 1], |it| it / 2);
    assert!(numbers > last - pictures[0], "{numbers} numbers from {} to {last}", pictures[0]);
}

/// The host's stop ends the crane's epoch, and the crane refuses pictures until the desk reaches it. The recorder's epoch
/// goes on with that desk's copy.
#[test]
fn a_recorder_gets_numbers_for_the_pictures_between_a_hosts_stop_and_the_start_of_a_drive() {
    let inventory = INVENTORY.replace("takeover_after = \"1s\"", "").replace("ROUTE", "direct");
    let Some(mut site) = Site::start(&inventory) else { return };
    let [front, relay] = [7101, 7100].map(|port| ([127, 0, 0, 1], port).into());
    let (gate, (calls, has_called), (opens, is_open)) =
        (Proxy::start(front, relay), mpsc::channel(), mpsc::channel::<()>());
    gate.filter(move |_, _| calls.send(()).is_err() | is_open.recv().is_err());
    site.fixture.edit("fleet/desks/desk-0001.toml", ":7100", ":7101");
    site.reload(&[FIRST_DESK]);
    let words = format!("desk control desk-0001 crane-0007 --pid {}", site.nodes[NORTH].pid());
    let mut commands = Vec::new();
    eventually("the desk calls its crane", || {
        commands.push(Program(site.fixture.command(&words).spawn().unwrap()));
        has_called.recv_timeout(Duration::from_secs(3)).is_ok()
    });
    let has_one_epoch = site.lines(CRANE, "epoch_ended").is_empty()
        && site.lines(RECORDER, "epoch_ended").is_empty();
    read(&site.recording);
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(20));
        drop(opens);
    });
    site.nodes[NORTH].stop(Signal::TERM);
    site.nodes[RECORDER].stop(Signal::TERM);
    let last = read(&site.recording).last().map_or(0, |it| it / 2);
    let numbers =
        site.sum(RECORDER, "epoch_ended", "next") + site.sum(RECORDER, "lost_after_end", "count");
    assert!(last < numbers || !has_one_epoch, "picture {last} came among {numbers} numbers");
}

/// The crane stands still, so it reads that the desk has closed the stream, and finds the pictures in one turn.
#[test]
fn a_recorder_gets_numbers_for_the_pictures_that_wait_at_a_crane_when_its_driver_reloads() {
    let inventory = INVENTORY.replace("takeover_after = \"1s\"", "");
    let Some((mut site, _)) = driven_with(&inventory) else { return };
    site.await_pictures();
    let mut last = "\"crane\", deadline = \"1s\"".to_owned();
    for millis in [900, 800] {
        let keys = format!("'crane', deadline = '{millis}ms'");
        site.edit(&std::mem::replace(&mut last, keys.clone()), &keys);
        site.nodes[CRANE].signal(Signal::STOP);
        site.nodes[FIRST_DESK].signal(Signal::HUP);
        // After a longer stall, it would read the pictures before it is through its paths' packets.
        thread::sleep(Duration::from_millis(50));
        site.nodes[CRANE].signal(Signal::CONT);
        (0..2).for_each(|_| site.await_pictures());
    }
    site.command(NORTH, "desk release desk-0001");
    site.await_pictures();
    site.camera = None;
    // Only a long stall can have ended its epoch, and the crane then rightly refuses some.
    let has_one_epoch = site.lines(RECORDER, "epoch_ended").is_empty();
    site.nodes[CRANE].stop(Signal::TERM);
    eventually("it has ended", || !site.lines(RECORDER, "epoch_ended").is_empty());
    let end = site.lines(RECORDER, "epoch_ended").remove(0);
    if has_one_epoch && end["clean"] == true {
        assert_eq!(end["next"], site.pictures.load(Relaxed));
    }
}

#[test]
fn the_copy_follows_a_takeover_and_a_crane_that_stops_while_it_is_driven_tells_its_last_number() {
    let Some((site, _)) = driven() else { return };
    site.nodes[NORTH].signal(Signal::KILL);
    site.expect_every_number_once();
}

#[test]
fn a_driver_and_a_recorder_get_numbers_for_what_a_cranes_reload_cuts_off() {
    let inventory = INVENTORY.replace("takeover_after = \"1s\"", "");
    let Some((mut site, _)) = driven_with(&inventory) else { return };
    site.await_pictures();
    site.relay.signal(Signal::KILL);
    site.relay.last_events();
    let before = site.pictures.load(Relaxed);
    eventually("the camera has sent more", || site.pictures.load(Relaxed) > before + 50);
    site.camera = None;
    // What still waited in its socket at the reload would be refused, and have a number only at the desks.
    eventually("the crane has read them all", || {
        run("ss -Hun --all sport = :7300").split_whitespace().nth(1).is_none_or(|it| it == "0")
    });
    site.edit("\"crane\", deadline = \"1s\"", "'crane', deadline = '900ms'");
    site.reload(&[CRANE]);
    eventually("its epoch has ended", || {
        site.lines(CRANE, "epoch_ended").len() == site.lines(CRANE, "new_epoch").len()
    });
    site.relay = site.fixture.start(RELAY);
    let sent = site.sum(CRANE, "epoch_ended", "next");
    let numbered =
        |it| site.sum(it, "epoch_ended", "next") + site.sum(it, "lost_after_end", "count");
    eventually("the recorder has a number for each", || numbered(RECORDER) >= sent);
    assert_eq!(numbered(RECORDER), sent);
    let (first, ends) =
        (&site.lines(FIRST_DESK, "new_epoch")[0]["epoch"], site.lines(CRANE, "epoch_ended"));
    let since_drive = ends.iter().skip_while(|it| it["epoch"] != *first);
    let sent = since_drive.flat_map(|it| it["next"].as_u64()).sum();
    eventually("so has the driver", || numbered(FIRST_DESK) >= sent);
    assert!(sent > 50 && numbered(FIRST_DESK) == sent, "{sent}");
}

#[test]
fn a_driver_and_a_recorder_get_numbers_for_what_their_crane_sends_into_a_cut_before_it_restarts() {
    let inventory = INVENTORY.replace("takeover_after = \"1s\"", "");
    let Some((mut site, _)) = driven_with(&inventory) else { return };
    site.await_pictures();
    site.relay.signal(Signal::KILL);
    site.relay.last_events();
    let before = site.pictures.load(Relaxed);
    eventually("the camera has sent more", || site.pictures.load(Relaxed) > before + 50);
    site.camera = None;
    site.nodes[CRANE].stop(Signal::TERM);
    (site.relay, site.nodes[CRANE]) = (site.fixture.start(RELAY), start(&site.fixture, CRANE));
    let sent = site.sum(CRANE, "epoch_ended", "next");
    let numbered =
        |it| site.sum(it, "epoch_ended", "next") + site.sum(it, "lost_after_end", "count");
    eventually("the recorder has a number for each", || numbered(RECORDER) >= sent);
    eventually("the driver has those of the cut", || {
        site.sum(FIRST_DESK, "lost_after_end", "count") >= 50
    });
}

#[test]
fn a_copy_that_does_not_come_gives_numbered_losses_and_an_alarm() {
    let Some((site, commands)) = driven() else { return };
    site.await_pictures();
    run(
        "nft 'table inet cut { chain c { type filter hook input priority 0; udp sport 7419 drop; }; }'",
    );
    eventually("the host raises it", || {
        site.lines(NORTH, "alarm").iter().any(|it| it["alarm"] == "copy_missing")
    });
    for event in ["lost", "link_down"] {
        eventually(event, || !site.lines(RECORDER, event).is_empty());
    }
    await_messages(&commands);
    run("nft delete table inet cut");
    site.expect_every_number_once();
}

#[test]
fn a_drive_outlasts_the_rotation_of_its_pools_secret() {
    let Some((mut site, commands)) = driven() else { return };
    let stalls = Stalls::from_now();
    site.edit("rate = ", "also_accept_version = 1, rate = ");
    site.relay.reload().unwrap();
    site.edit("also_accept_version = 1", "secret_version = 1, also_accept_version = 0");
    site.reload(&[NORTH, SOUTH, CRANE]);
    await_messages(&commands);
    site.edit("also_accept_version = 0, ", "");
    // A relay that runs on would keep the old tokens' attachments for some minutes.
    site.relay.stop(Signal::TERM);
    site.relay = site.fixture.start(RELAY);
    await_messages(&commands);
    let epochs = |stream| site.lines_of(FIRST_DESK, stream, "new_epoch").len();
    assert_eq!((epochs("commands"), site.lines(FIRST_DESK, "desk").len()), (1, 1));
    // If the relay takes 200 ms to come back, the crane rightly sends its video to the host meanwhile.
    assert!(epochs("video") == 1 || stalls.may_have_come());
}

#[test]
fn the_relays_end_the_drive_of_a_revoked_desk_with_no_host_and_take_that_desks_new_file() {
    let Some((mut site, commands)) = driven() else { return };
    [NORTH, SOUTH].into_iter().for_each(|it| site.nodes[it].signal(Signal::KILL));
    await_messages(&commands);
    site.edit("take_waiting", "revoked_desks = ['1']\ntake_waiting");
    site.relay.reload().unwrap();
    eventually("no more commands come", || {
        read(&commands);
        thread::sleep(Duration::from_secs(2));
        read(&commands).is_empty()
    });
    site.nodes[FIRST_DESK].stop(Signal::TERM);
    [NORTH, FIRST_DESK].into_iter().for_each(|it| site.nodes[it] = start(&site.fixture, it));
    site.command(NORTH, "desk control desk-0001 crane-0007");
    await_messages(&commands);
}

#[test]
fn a_watcher_that_comes_during_a_direct_drive_gets_a_keyframe_and_no_losses() {
    let keys = "rtp = true, crane_rtcp_gateway = '127.0.0.1:7305', from = \"crane\"";
    let Some((site, _)) = driven_with(&INVENTORY.replace("from = \"crane\"", keys)) else { return };
    let camera = UdpSocket::bind("127.0.0.1:7305").unwrap();
    site.command(NORTH, "desk release desk-0003");
    camera.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    while super::receive(&camera, &mut [0]).is_ok() {}
    let lost = site.sum(RECORDER, "lost", "count");
    // What a full socket drops is a loss too, so it is read all the while.
    let (recording, pictures) =
        (site.recording.try_clone().unwrap(), Arc::new(Mutex::new(Vec::new())));
    read(&recording);
    let recorded = pictures.clone();
    let _recorder = Background::repeat(move || {
        recorded.lock().unwrap().extend(read(&recording));
        thread::sleep(Duration::from_millis(2));
    });
    site.command(NORTH, "desk watch desk-0003 crane-0007");
    let mut request = [0; 32];
    camera.set_read_timeout(Some(TIMEOUT)).unwrap();
    super::receive(&camera, &mut request).unwrap();
    assert_eq!(&request[28..], b"\x84\xce\0\x04");
    eventually("pictures come", || pictures.lock().unwrap().len() >= 200);
    assert!(pictures.lock().unwrap().is_sorted_by(|one, next| one < next), "{pictures:?}");
    assert_eq!(site.sum(RECORDER, "lost", "count"), lost);
}

/// The desk has named its last copies as late when it left the crane.
#[test]
fn what_a_desk_has_corrected_in_one_session_makes_nothing_late_in_the_next() {
    let Some((mut site, _)) = driven() else { return };
    site.await_pictures();
    site.command(NORTH, "desk release desk-0001");
    site.command(NORTH, "desk control desk-0001 crane-0007");
    [SOUTH, NORTH].into_iter().for_each(|it| site.nodes[it].signal(Signal::KILL));
    site.nodes[NORTH] = start(&site.fixture, NORTH);
    (0..8).for_each(|_| site.await_pictures());
    let epoch = &site.lines(RECORDER, "new_epoch").pop().unwrap()["epoch"];
    let late = site.lines(RECORDER, "late");
    assert!(late.iter().all(|it| it["epoch"] != *epoch), "{late:?}");
}

#[test]
fn the_short_life_of_a_drives_tokens_is_no_reason_for_the_alert_about_expiry() {
    let Some((site, _)) = driven() else { return };
    let [of_crane, of_desk] =
        [CRANE, FIRST_DESK].map(|it| status(site.nodes[it].pid()).tokens_expire);
    assert_eq!(of_desk, Some(of_crane.unwrap()));
}

#[test]
fn a_desk_that_comes_from_another_crane_makes_nothing_late_for_this_ones_watchers() {
    let inventory = INVENTORY.replace("ROUTE", "direct").replace("\"7\"", "\"7-8\"");
    let standstills = hawser_testkit::Standstills::from_now();
    let Some(site) = Site::start(&inventory) else { return };
    let file = "fleet/cranes/crane-0008.toml";
    site.fixture.edit(file, ":7300", ":7310");
    let _other = site.fixture.start(&format!("endpoint {file}"));
    let [camera, screen] = [0, 7420].map(|it| UdpSocket::bind(("127.0.0.1", it)).unwrap());
    screen.set_nonblocking(true).unwrap();
    let mut sent = 0u64..;
    let _camera = Background::repeat(move || {
        let message = [RTP_HEADER, &sent.next().unwrap().to_be_bytes()].concat();
        camera.send_to(&message, "127.0.0.1:7310").unwrap();
        thread::sleep(Duration::from_millis(2));
    });
    site.command(NORTH, "desk watch desk-0002 crane-0008");
    site.command(NORTH, "desk control desk-0001 crane-0008");
    await_messages(&screen);
    site.command(NORTH, "desk control desk-0001 crane-0007");
    (0..8).for_each(|_| site.await_pictures());
    // A standstill may make the pictures of its own time late, and those of the 500 ms to resume. They are 2 ms apart.
    let lines = site.lines(RECORDER, "late");
    let late: u64 = lines.iter().map(|it| it["count"].as_u64().unwrap()).sum();
    let excused = standstills.total(Duration::from_millis(500)).as_millis() as u64 / 2;
    assert!(late <= excused, "{excused} are excused: {lines:?}");
}
