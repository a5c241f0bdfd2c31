//! The terminal of `docs/desks.md`, changed by each kind of client and by the command. `tests/system` has its faults.

use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use hawser_daemon::log::{Action, Event};
use hawser_daemon::switchboard::{Cause, Mode};
use hawser_testkit::{Standstills, TIMEOUT, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{Port, as_client, pause};
use crate::applications::Applications;
use crate::background::Background;
use crate::docs::blocks;
use crate::fixture::{Fixture, Service};
use crate::support::manual::Page;

pub const GUIDE: Page = Page("docs/desks.md");
pub const HOST: u16 = 9746;
const API: &str = "
[api]
listen = '127.0.0.1:9746'
certificate = '../../../host.crt'
key = '../../../host.key'
client_ca = '../../../ca.crt'
clients = [
  { name = 'tos', may = ['assign'] },
  { name = 'quay-2', may = ['assign_if_free'], cranes = ['crane-000*'], desks = ['desk-0002'] },
  { name = 'stranger', may = ['watch'] },
  { name = 'prometheus' },
]";

pub(super) struct Terminal {
    pub host: Service,
    pub crane: Service,
    pub desks: [Service; 3],
    pub relay: Service,
    pub port: Port,
}

/// In the inventory, the `[api]` would be the relay's too.
pub(super) fn write_files(Port(fixture): &Port) {
    fixture.run("fleet inventory.toml --out fleet");
    let host = "fleet/centres/north/north-1.toml";
    fixture.write(host, &(fixture.read(host) + API));
}

impl Terminal {
    pub fn start() -> Option<Self> {
        Self::start_with("")
    }

    /// With these keys added to its video.
    pub fn start_with(keys: &str) -> Option<Self> {
        Self::start_with_first_stream(&format!("name = 'video'\n{keys}"))
    }

    /// With this text in the place of its first stream's name.
    pub fn start_with_first_stream(text: &str) -> Option<Self> {
        Self::start_by("host", text)
    }

    fn start_by(route: &str, text: &str) -> Option<Self> {
        let port = Port::new()?;
        port.0.write("inventory.toml", &blocks(GUIDE, "toml").concat());
        port.0.edit("inventory.toml", "name = \"video\"", text);
        port.0.edit("inventory.toml", "route = \"direct\"", &format!("route = '{route}'"));
        write_files(&port);
        let start = |file: &str| port.0.start(&format!("endpoint fleet/{file}.toml"));
        let terminal = Self {
            relay: port.0.start("relay fleet/relays/fibre-1.toml"),
            host: start("centres/north/north-1"),
            crane: start("cranes/crane-0007"),
            desks: [1, 2, 3].map(|it| start(&format!("desks/desk-000{it}"))),
            port,
        };
        (1..=3).for_each(|desk| terminal.assign(desk, "watch"));
        let port = &terminal.port;
        let release = |desk| {
            let request = format!("DELETE /v1/desks/desk-000{desk}");
            match &*port.outcome("tos", HOST, &request, r#"{"operator": "setting up"}"#) {
                "ok" => {}
                // A desk obeys, but cannot vouch for an earlier process until it has run for its longest deadline.
                "unconfirmed" if text.contains("deadline") => {}
                other => panic!("{other}"),
            }
        };
        std::thread::scope(|scope| (1..=3).for_each(|it| _ = scope.spawn(move || release(it))));
        eventually("no desk has a crane", || terminal.modes() == "- - -");
        Some(terminal)
    }

    pub fn put(&self, client: &str, desk: u8, mode: &str, if_free: bool) -> String {
        let body = json!({ "crane": "crane-0007", "mode": mode, "if_free": if_free, "operator": "badge-4411" });
        self.port.outcome(client, HOST, &format!("PUT /v1/desks/desk-000{desk}"), &body.to_string())
    }

    /// On a machine that stalls, the crane or the desk may be unheard for a moment.
    fn outcome(&self, client: &str, desk: u8, mode: &str, if_free: bool) -> String {
        let (mut outcome, standstills) = (String::new(), Standstills::from_now());
        eventually("the crane and the desk are heard", || {
            outcome = self.put(client, desk, mode, if_free);
            match &*outcome {
                "not_connected" | "not_in_control" | "unconfirmed" | "too_old" => false,
                "unavailable" => standstills.lengths().is_empty(),
                _ => true,
            }
        });
        outcome
    }

    pub fn assign(&self, desk: u8, mode: &str) {
        assert_eq!(self.outcome("tos", desk, mode, false), "ok");
    }

    /// Each desk's mode.
    pub fn modes(&self) -> String {
        let desks = self.port.ask("prometheus", HOST, "GET /v1/desks", "").1;
        let modes =
            desks["desks"].as_array().unwrap().iter().map(|it| it["mode"].as_str().unwrap_or("-"));
        Vec::from_iter(modes).join(" ")
    }
}

#[test]
fn a_client_takes_a_crane_only_from_a_desk_that_it_may_change() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    for (old, new, outcome, modes) in [
        ("['assign_if_free']", "['assign']", "forbidden", "control - -"),
        ("['desk-0002']", "['desk-0001', 'desk-0002']", "ok", "watch control -"),
    ] {
        terminal.port.0.edit("fleet/centres/north/north-1.toml", old, new);
        terminal.host.reload().unwrap();
        assert_eq!(terminal.outcome("quay-2", 2, "control", false), outcome);
        assert_eq!(terminal.modes(), modes);
    }
}

#[test]
fn each_client_changes_only_what_its_rights_allow_and_the_log_says_who_did() {
    let Some(terminal) = Terminal::start() else { return };
    let port = &terminal.port;
    for (client, desk, mode, if_free, outcome, modes) in [
        ("prometheus", 3, "watch", false, "forbidden", "- - -"),
        ("stranger", 1, "watch", false, "forbidden", "- - -"),
        ("stranger", 3, "watch", false, "ok", "- - watch"),
        ("tos", 3, "control", false, "forbidden", "- - watch"),
        ("tos", 4, "control", false, "not_found", "- - watch"),
        ("tos", 1, "drive", false, "bad_request", "- - watch"),
        ("quay-2", 1, "control", true, "forbidden", "- - watch"),
        ("quay-2", 2, "control", false, "forbidden", "- - watch"),
        ("quay-2", 2, "control", true, "ok", "- control watch"),
        ("tos", 1, "control", true, "not_free", "- control watch"),
    ] {
        assert_eq!(
            terminal.outcome(client, desk, mode, if_free),
            outcome,
            "{client} {desk} {mode}"
        );
        assert_eq!(terminal.modes(), modes);
    }
    for body in ["{}", r#"{"crane": "crane-0007", "mode": "control", "iffree": true}"#] {
        assert_eq!(port.outcome("tos", HOST, "PUT /v1/desks/desk-0001", body), "bad_request");
    }
    assert_eq!(port.outcome("stranger", HOST, "DELETE /v1/desks/desk-0002", ""), "forbidden");
    let cranes = port.ask("prometheus", HOST, "GET /v1/cranes", "").1;
    let [crane] = &cranes["cranes"].as_array().unwrap()[..] else {
        panic!("a desk is no crane: {cranes}")
    };
    assert_eq!(crane["desk"], "desk-0002");
    assert_eq!(
        port.ask("prometheus", HOST, "GET /v1/desks/desk-0002", "").1["operator"],
        "badge-4411"
    );

    let mut events = port.events("prometheus", HOST, "?event=desk,command");
    terminal.assign(1, "control");
    assert_eq!(terminal.modes(), "control watch watch");
    let is_displaced = |it: &Event| matches!(it, Event::Desk { desk, mode: Some(Mode::Watch), cause: Cause::Displaced, .. } if desk == "desk-0002");
    assert!(events.any(|it| is_displaced(&it)));
    terminal.desks[1].wait_for(is_displaced);
    assert!(events.any(|it| matches!(it, Event::Command(it) if it.action == Action::Assign
        && [&it.client, &it.desk, &it.operator].map(|it| it.as_deref().unwrap()) == ["tos", "desk-0001", "badge-4411"])));
}

#[test]
fn no_command_of_the_old_desk_waits_in_a_cranes_ring_after_an_assignment() {
    change_the_desk_of_a_ring("host");
}

#[test]
fn no_command_of_the_old_direct_driver_waits_in_a_cranes_ring_after_an_assignment() {
    change_the_desk_of_a_ring("direct");
}

fn change_the_desk_of_a_ring(route: &str) {
    let slew = "name = 'slew'
        from = 'centre'
        deadline = '20s'
        crane_ring = true
        desk_gateway = '127.0.0.1:7404'
        [[stream]]
        name = 'video'";
    let Some(terminal) = Terminal::start_by(route, slew) else { return };
    let socket = terminal.port.0.runtime_directory().join("crane-0007.sock");
    let crane = hawser::Endpoint::attach(socket).unwrap();
    let mut slew = crane.peers()[0].receiver("slew").unwrap();
    let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
    let write = || joystick.send_to(b"left", "127.0.0.1:7414").unwrap();
    let mut has_command = || {
        std::iter::from_fn(|| slew.try_recv().ok())
            .any(|it| matches!(it, hawser::Event::Message(_)))
    };
    terminal.assign(1, "control");
    eventually("the first desk is obeyed", || write() > 0 && has_command());
    write();
    // This is enough for the command to reach the ring, if the machine lets it.
    thread::sleep(Duration::from_millis(300));
    terminal.assign(2, "control");
    assert!(!has_command());
}

#[test]
fn no_command_of_the_old_desk_waits_in_a_linked_crane_after_an_assignment() {
    change_the_desk_of_a_linked_crane("host");
}

#[test]
fn no_command_of_the_old_direct_driver_waits_in_a_linked_crane_after_an_assignment() {
    change_the_desk_of_a_linked_crane("direct");
}

fn change_the_desk_of_a_linked_crane(route: &str) {
    let slew = "name = 'slew'\nfrom = 'centre'\ndeadline = '20s'\ncrane_gateway = '127.0.0.1:7304'
        desk_gateway = '127.0.0.1:7404'\n[[stream]]\nname = 'video'";
    let Some(mut terminal) = Terminal::start_by(route, slew) else { return };
    terminal.crane.stop(Signal::TERM);
    let crane =
        hawser::Endpoint::open(terminal.port.0.path("fleet/cranes/crane-0007.toml")).unwrap();
    let mut slew = crane.peers()[0].receiver("slew").unwrap();
    let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
    let write = || joystick.send_to(b"left", "127.0.0.1:7414").unwrap();
    let mut has = |wanted: fn(&hawser::Event) -> bool| {
        std::iter::from_fn(|| slew.try_recv().ok()).any(|it| wanted(&it))
    };
    let is_command = |it: &hawser::Event| matches!(it, hawser::Event::Message(_));
    eventually("it has a session", || has(|it| matches!(it, hawser::Event::NewEpoch(_))));
    terminal.assign(1, "control");
    eventually("the first desk is obeyed", || write() > 0 && has(is_command));
    write();
    // This is enough for the command to reach the crane, if the machine lets it.
    thread::sleep(Duration::from_millis(300));
    terminal.assign(2, "control");
    assert!(!has(is_command));
}

#[test]
fn the_commands_for_cranes_do_not_reach_a_desk() {
    let Some(terminal) = Terminal::start() else { return };
    let host = "fleet/centres/north/north-1.toml";
    terminal.port.0.edit(host, "may = ['watch']", "may = ['take', 'release'], desks = []");
    terminal.host.reload().unwrap();
    for (desk, mode) in [(1, "control"), (3, "watch")] {
        for verb in ["take", "release"] {
            let request = format!("POST /v1/cranes/desk-000{desk}/{verb}");
            assert_eq!(terminal.port.outcome("stranger", HOST, &request, ""), "not_found");
        }
        terminal.assign(desk, mode);
    }
}

#[test]
fn the_command_changes_desks_and_a_cranes_restart_ends_control_but_not_watching() {
    let Some(mut terminal) = Terminal::start() else { return };
    let fixture = &terminal.port.0;
    let confirm = |arguments: &str| {
        eventually(arguments, || fixture.command(arguments).output().unwrap().status.success())
    };
    confirm("desk control desk-0001 crane-0007 --if-free --operator Åsa");
    confirm(&format!("desk watch desk-0003 crane-0007 {}", as_client("tos", HOST)));
    assert_eq!(
        fixture.run("desk list").replace(", and is not heard", ""),
        "desk-0001 controls crane-0007 for \"Åsa\"\ndesk-0002 has no crane\ndesk-0003 watches crane-0007\n"
    );
    fixture.refuses("desk watch desk-0001 crane-0008", &["no host", "crane-0008"]);
    let mut video = Applications::new(7300, 7430);
    let _controllers_video = UdpSocket::bind("127.0.0.1:7410").unwrap();
    video.assert_messages_come_through();

    terminal.crane.stop(Signal::TERM);
    terminal.crane = fixture.start("endpoint fleet/cranes/crane-0007.toml");
    video.restarted().assert_messages_come_through();
    assert_eq!(terminal.modes(), "watch - watch");
    confirm("desk release desk-0003");
    assert_eq!(terminal.modes(), "watch - -");
}

#[test]
fn a_reload_that_removes_one_desk_leaves_the_others_as_they_are() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    terminal.assign(2, "watch");
    terminal.port.0.edit("inventory.toml", "1-2", "1");
    write_files(&terminal.port);
    assert!(!terminal.port.0.path("fleet/desks/desk-0002.toml").exists());
    terminal.host.reload().unwrap();
    assert_eq!(terminal.modes(), "control -");
    Applications::new(7300, 7410).assert_messages_come_through();
}

#[test]
fn a_new_watcher_gets_a_keyframe_but_only_the_controllers_rtcp_reaches_the_camera() {
    const FIR: &[u8] = b"\x84\xce\0\x04";
    let keys = "rtp = true\ndeadline = '5s'\ncrane_rtcp_gateway = '127.0.0.1:7305'\ndesk_rtcp_gateway = '127.0.0.1:7405'";
    let Some(terminal) = Terminal::start_with(keys) else { return };
    let [camera, _screen, _other_screen, out] =
        [7305, 7410, 7430, 0].map(|port| UdpSocket::bind(("127.0.0.1", port)).unwrap());
    let _programs = Background::repeat(move || {
        let picture = &b"\x80\x60\0\x01\0\0\0\0SSRCpicture"[..];
        for (packet, port) in
            [(picture, 7300), (b"\x80\xc9\0\x01DSK3", 7435), (b"\x80\xc9\0\x01DSK1", 7415)]
        {
            out.send_to(packet, ("127.0.0.1", port)).unwrap();
        }
        thread::sleep(Duration::from_millis(10));
    });
    let next = |patience| {
        let mut bytes = [0; 200];
        camera.set_read_timeout(Some(patience)).unwrap();
        // A stop of this process interrupts the wait, which is not its end.
        let len = super::receive(&camera, &mut bytes).ok()?;
        Some(bytes[..len].to_vec())
    };
    // Those of the set-up.
    while let Some(packet) = next(Duration::from_secs(1)) {
        assert_eq!(packet.get(28..32), Some(FIR));
    }
    terminal.assign(3, "watch");
    assert_eq!(next(TIMEOUT).unwrap().get(28..32), Some(FIR));
    terminal.assign(1, "control");
    let reports =
        std::iter::repeat_with(|| next(TIMEOUT).unwrap()).filter(|it| it.get(28..32) != Some(FIR));
    reports.take(20).for_each(|report| assert_eq!(report, b"\x80\xc9\0\x01DSK1"));
}

#[test]
fn a_cranes_incident_names_its_desk_and_operator() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    let mut video = Applications::new(7300, 7410);
    video.assert_messages_come_through();
    let _pictures = Background::repeat(move || {
        video.input.send(b"picture").unwrap();
        thread::sleep(Duration::from_millis(5));
    });
    // On a machine that stalls, the first pause may only prolong an incident from before the assignment.
    let crane = Pid::from_raw(terminal.crane.pid() as i32).unwrap();
    let _pauses = Background::repeat(move || {
        for (signal, millis) in [(Signal::STOP, 400), (Signal::CONT, 3_000)] {
            kill_process(crane, signal).unwrap();
            thread::sleep(Duration::from_millis(millis));
        }
    });
    terminal.host.wait_for(|it| {
        matches!(it, Event::Incident(it) if it.desk.as_deref().zip(it.operator.as_deref()) == Some(("desk-0001", "badge-4411")))
    });
}

#[test]
fn desks_on_one_machine_may_share_no_port() {
    let fixture = Fixture::new();
    for (from, to, words) in [
        ("port_step = 10", "port_step = 2", "desk 1 has port 7404"),
        ("127.0.0.1:7402", "127.0.0.1:7420", "desk 1 has port 7430"),
        ("127.0.0.1:7409", "127.0.0.1:7410", "desk 1 has port 7420"),
        ("127.0.0.1:7400\"", "127.0.0.1:7391\"\nrtp = true", "desk 1 has port 7412"),
    ] {
        fixture.write("inventory.toml", &blocks(GUIDE, "toml").concat().replace(from, to));
        fixture.refuses("fleet inventory.toml --out fleet", &["port_step", words]);
    }
}

#[test]
fn a_new_command_stream_ends_control_at_a_host_and_joins_it_at_a_desk() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    let stream = "[[stream]]\nname = 'stop'\nfrom = 'centre'\ndeadline = '5s'\n\
        crane_gateway = '127.0.0.1:7304'\ndesk_gateway = '127.0.0.1:7404'";
    terminal.port.0.write("inventory.toml", &(terminal.port.0.read("inventory.toml") + stream));
    write_files(&terminal.port);
    terminal.crane.reload().unwrap();
    terminal.host.reload().unwrap();
    assert_eq!(terminal.modes(), "watch - -");
    terminal.assign(1, "control");
    terminal.desks[0].reload().unwrap();
    Applications::new(7414, 7304).assert_messages_come_through();
}

/// It would take the desk from whatever another host has given it meanwhile.
#[test]
fn an_assignment_that_has_waited_at_a_paused_host_does_nothing_whichever_way_it_came() {
    let Some(terminal) = Terminal::start() else { return };
    let body = &terminal.port.dated(HOST, r#"{"crane": "crane-0007", "mode": "control"}"#);
    let (name, path) = (pause(&terminal.host), "/v1/desks/desk-0001");
    let mut local = Command::new("curl");
    local.args(["-s", "--noproxy", "*", "--abstract-unix-socket", &name]);
    local.arg(format!("http://localhost{path}"));
    let requests = [local, terminal.port.curl("tos", HOST, path)]
        .map(|mut it| it.args(["-X", "PUT", "-d", body]).stdout(Stdio::piped()).spawn().unwrap());
    let mut command = terminal.port.0.command("desk watch desk-0003 crane-0007").spawn().unwrap();
    let count = |table, text: &str| {
        fs::read_to_string(format!("/proc/thread-self/net/{table}")).unwrap().matches(text).count()
    };
    // The listener, `curl`, and the command's check and request.
    eventually("all wait", || {
        count("unix", &name) >= 4 && count("tcp", &format!(":{HOST:04X} 01 ")) >= 1
    });
    thread::sleep(Duration::from_millis(2_100));
    terminal.host.signal(Signal::CONT);
    let answers =
        requests.map(|it| String::from_utf8(it.wait_with_output().unwrap().stdout).unwrap());
    let refused = answers.each_ref().map(|it| it.contains("too_old"));
    assert_eq!((refused, command.wait().unwrap().success()), ([true; 2], false), "{answers:?}");
    assert_eq!(terminal.modes(), "- - -");
    terminal.assign(1, "control");
}

/// A player ignores a source that is new or has gone backwards, and keeps the picture of the crane before.
#[test]
fn a_player_sees_one_source_that_goes_forwards_across_the_restarts_of_its_desk() {
    let Some(mut terminal) = Terminal::start_with("rtp = true\ndeadline = '5s'") else { return };
    let [screen, camera] = [7410, 0].map(|port| UdpSocket::bind(("127.0.0.1", port)).unwrap());
    screen.set_nonblocking(true).unwrap();
    // Each is of another camera, whose numbers and timestamps are lower than the last one's.
    let picture = |terminal: &Terminal, own: u8| {
        terminal.assign(1, "control");
        let (mut got, mut port) = ([0; 13], 0);
        eventually("its picture comes", || {
            let packet = [&b"\x80\x60"[..], &[own; 11]].concat();
            camera.send_to(&packet, "127.0.0.1:7300").unwrap();
            while let Ok((_, from)) = screen.recv_from(&mut got) {
                port = from.port();
            }
            got[12] == own
        });
        let [first, time, source] = [0, 1, 2].map(|it| i32::from_be_bytes(got.as_chunks().0[it]));
        (source, first as i16, time, port)
    };
    let state = terminal.port.0.path("fleet/desks/desk-0001.state");
    let mut last = picture(&terminal, 0x70);
    for (own, has_disk) in [(0x50, true), (0x30, false)] {
        let file = state.join("rtp/127.0.0.1:7410");
        eventually("it is saved", || file.exists());
        terminal.desks[0].signal(Signal::KILL);
        eventually("it is dead", || UdpSocket::bind("127.0.0.1:7419").is_ok());
        if !has_disk {
            fs::remove_dir_all(&state).unwrap();
        }
        terminal.desks[0] = terminal.port.0.start("endpoint fleet/desks/desk-0001.toml");
        let next = picture(&terminal, own);
        assert!(next.0 == last.0 && next.2.wrapping_sub(last.2) > 0, "{last:?} {next:?}");
        let goes_on = next.1.wrapping_sub(last.1) > 0 && next.3 == last.3;
        assert!(goes_on || !has_disk, "{last:?} {next:?}");
        last = next;
    }
}

#[test]
fn a_restart_ends_control_although_the_crane_had_refused_the_commands() {
    let Some(mut terminal) = Terminal::start() else { return };
    terminal.port.0.edit("inventory.toml", "\"commands\"", "\"drive\"");
    write_files(&terminal.port);
    terminal.host.reload().unwrap();
    terminal.desks[0].reload().unwrap();
    eventually("it has control", || {
        let outcome = terminal.put("tos", 1, "control", false);
        // The old stream may still be closing.
        thread::sleep(Duration::from_millis(500));
        outcome == "ok" && terminal.modes() == "control - -"
    });
    terminal.crane.stop(Signal::TERM);
    terminal.crane = terminal.port.0.start("endpoint fleet/cranes/crane-0007.toml");
    Applications::new(7300, 7410).assert_messages_come_through();
    assert_eq!(terminal.modes(), "watch - -");
}

#[test]
fn messages_pass_a_host_whose_deadline_is_longer_than_its_cranes_and_its_desks() {
    let Some(terminal) = Terminal::start_with("deadline = '1s'") else { return };
    terminal.port.0.edit("inventory.toml", "'1s'", "'3s'");
    write_files(&terminal.port);
    terminal.host.reload().unwrap();
    terminal.assign(1, "watch");
    Applications::new(7300, 7410).assert_messages_come_through();
}

/// The desk stands still, so that the last messages are still on their way when the crane's epoch ends.
#[test]
fn a_desk_gets_the_last_messages_and_the_last_number_of_a_crane_that_stops() {
    let Some(mut terminal) = Terminal::start_with("deadline = '5s'") else { return };
    terminal.assign(1, "control");
    let mut video = Applications::new(7300, 7410);
    video.assert_messages_come_through();
    terminal.desks[0].signal(Signal::STOP);
    (0..30).for_each(|_| _ = video.input.send(&[0; 1_200]).unwrap());
    terminal.crane.stop(Signal::TERM);
    terminal.desks[0].signal(Signal::CONT);
    // A host that has stalled may have missed the end, and then learns of it from the next session.
    terminal.crane = terminal.port.0.start("endpoint fleet/cranes/crane-0007.toml");
    let [at_host, at_desk] = [&terminal.host, &terminal.desks[0]].map(|service| {
        match service.wait_for(|it| matches!(it, Event::EpochEnded { next: 100.., .. })) {
            Event::EpochEnded { next, clean, .. } => (next, clean),
            _ => unreachable!(),
        }
    });
    assert_eq!(at_desk, at_host);
}
