//! Commands for desks that wait: at a paused host, or on their way to it.

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use hawser_testkit::{Standstills, eventually};
use rustix::process::Signal;

use super::desks::{HOST, Terminal, write_files};
use super::{SOON_ENOUGH, as_client, pause, socket_name};
use crate::fixture::{Program, Service, output};

const DESK: &str = "/v1/desks/desk-0001";
const TOO_LONG: Duration = Duration::from_millis(2_100);

/// A way to the host's API on which connections wait until it is opened.
struct Detour(TcpListener);

impl Detour {
    const PORT: u16 = 9747;

    /// Returns once so many of the command's `connections` wait.
    fn hold(terminal: &Terminal, command: &str, connections: usize) -> (Self, Program) {
        let listener = TcpListener::bind(("127.0.0.1", Self::PORT)).unwrap();
        let command = format!("{command} {}", as_client("tos", Self::PORT));
        let program = Program(terminal.port.0.command(&command).spawn().unwrap());
        eventually("it has connected", || queued_at(Self::PORT) >= connections);
        (Self(listener), program)
    }

    fn open(self) {
        let pass = |from: &TcpStream, to: &TcpStream| {
            let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Write)));
        };
        thread::spawn(move || {
            for client in self.0.incoming().flatten() {
                let host = TcpStream::connect(("127.0.0.1", HOST)).unwrap();
                pass(&client, &host);
                pass(&host, &client);
            }
        });
    }
}

fn sockets(table: &str) -> String {
    fs::read_to_string(format!("/proc/thread-self/net/{table}")).unwrap()
}

/// How many connections the listener at this port has yet to accept.
fn queued_at(port: u16) -> usize {
    let table = sockets("tcp");
    let listener = table.split_once(&format!(":{port:04X} 00000000:0000 0A 00000000:"));
    listener.map_or(0, |it| usize::from_str_radix(&it.1[..8], 16).unwrap())
}

fn send(mut curl: Command, method: &str, body: &str) -> Program {
    Program(curl.args(["-X", method, "-d", body]).stdout(Stdio::piped()).spawn().unwrap())
}

fn answer_to(mut curl: Program) -> String {
    let mut answer = String::new();
    curl.0.stdout.take().unwrap().read_to_string(&mut answer).unwrap();
    answer
}

pub(super) fn confirm(terminal: &Terminal, command: &str) {
    eventually(command, || terminal.port.0.command(command).output().unwrap().status.success());
}

/// A standby that has room for one crane, and is a host of the first desk.
fn start_spare(terminal: &Terminal) -> Service {
    let south = "centre.south = { capacity = 1, standby = { south-1 = '7' } }\ncentre.north";
    terminal.port.0.edit("inventory.toml", "centre.north", south);
    write_files(&terminal.port);
    for service in [&terminal.host, &terminal.crane, &terminal.desks[0]] {
        service.reload().unwrap();
    }
    terminal.port.0.start("endpoint fleet/centres/south/south-1.toml")
}

#[test]
fn a_reload_does_not_make_a_command_that_has_waited_fresh() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.port.0.edit("fleet/centres/north/north-1.toml", "['watch']", "['drain']");
    terminal.host.reload().unwrap();
    let body = terminal.port.dated(HOST, r#"{"crane": "crane-0007", "mode": "control"}"#);
    pause(&terminal.host);
    let ahead = Vec::from_iter((0..500).map(|_| TcpStream::connect(("127.0.0.1", HOST)).unwrap()));
    let requests = [("tos", DESK, &*body), ("stranger", "/v1/drain", "")]
        .map(|(client, path, body)| send(terminal.port.curl(client, HOST, path), "PUT", body));
    eventually("both wait", || queued_at(HOST) > ahead.len() + 1);
    terminal.host.signal(Signal::HUP);
    thread::sleep(TOO_LONG);
    terminal.host.signal(Signal::CONT);
    for answer in requests.map(answer_to) {
        assert!(answer.contains("too_old"), "{answer}");
    }
}

#[test]
fn a_release_that_is_given_at_the_end_of_a_long_pause_acts() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    terminal.assign(2, "watch");
    let name = pause(&terminal.host);
    thread::sleep(TOO_LONG);
    let (given, mut local) = (Instant::now(), Command::new("curl"));
    local.args(["-s", "--noproxy", "*", "--abstract-unix-socket", &name]);
    local.arg("http://localhost/v1/desks/desk-0002");
    let requests = [local, terminal.port.curl("tos", HOST, DESK)].map(|it| send(it, "DELETE", ""));
    eventually("both wait", || queued_at(HOST) > 0 && sockets("unix").matches(&name).count() > 1);
    terminal.host.signal(Signal::CONT);
    let answers = requests.map(answer_to);
    assert!(given.elapsed() > SOON_ENOUGH || terminal.modes() == "- - -", "{answers:?}");
}

#[test]
fn a_release_that_is_delayed_leaves_a_later_assignment_alone() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "watch");
    let (detour, mut release) = Detour::hold(&terminal, "desk release desk-0001", 1);
    thread::sleep(TOO_LONG);
    terminal.assign(1, "control");
    detour.open();
    assert!(!release.0.wait().unwrap().success());
    assert_eq!(terminal.modes(), "control - -");
}

/// Each request takes three round trips, and they all count towards the assignment's age.
#[test]
fn the_command_asks_for_both_of_its_lists_before_it_has_either() {
    let Some(terminal) = Terminal::start() else { return };
    Detour::hold(&terminal, "desk control desk-0001 crane-0007", 2);
}

#[test]
fn an_assignment_just_after_a_take_goes_to_the_cranes_new_host() {
    let Some(terminal) = Terminal::start() else { return };
    let fixture = &terminal.port.0;
    let south = start_spare(&terminal);
    for pid in [south.pid(), terminal.host.pid()].repeat(6) {
        confirm(&terminal, "desk release desk-0001");
        confirm(&terminal, &format!("take crane-0007 --pid {pid}"));
        confirm(&terminal, "desk watch desk-0001 crane-0007");
        assert!(fixture.run(&format!("desk list desk-0001 --pid {pid}")).contains("crane-0007"));
    }
}

#[test]
fn a_spares_desk_leaves_it_room_for_a_crane() {
    let Some(terminal) = Terminal::start() else { return };
    let south = start_spare(&terminal);
    let list = format!("desk list desk-0001 --pid {}", south.pid());
    eventually("its desk is heard", || !terminal.port.0.run(&list).contains("not heard"));
    terminal.port.0.run(&format!("drain --pid {} --wait 20s", terminal.host.pid()));
}

/// The host's machine stands still, so the client connects only afterwards. Its date is still good.
#[test]
fn an_assignment_that_may_have_waited_for_a_frozen_host_undoes_none_of_another_host() {
    let Some(terminal) = Terminal::start() else { return };
    let fixture = &terminal.port.0;
    fixture.edit(
        "inventory.toml",
        "centre.north",
        "centre.south.hosts = { south-1 = '8' }\ncentre.north",
    );
    write_files(&terminal.port);
    terminal.desks[0].reload().unwrap();
    let other = "fleet/cranes/crane-0008.toml";
    fixture.write(other, &fixture.read(other).replace(":730", ":735"));
    let [south, _crane] = ["fleet/centres/south/south-1.toml", other]
        .map(|it| fixture.start(&format!("endpoint {it}")));
    confirm(&terminal, &format!("desk watch desk-0001 crane-0008 --pid {}", south.pid()));
    let bare = r#"{"crane": "crane-0007", "mode": "control"}"#;
    let dated = terminal.port.dated(HOST, bare);
    pause(&terminal.host);
    thread::sleep(Duration::from_millis(400));
    confirm(&terminal, &format!("desk control desk-0001 crane-0008 --pid {}", south.pid()));
    terminal.host.signal(Signal::CONT);
    for body in [&dated, bare] {
        assert_ne!(terminal.port.ask_as_is("tos", HOST, &format!("PUT {DESK}"), body).0, 200);
    }
    confirm(&terminal, "desk control desk-0001 crane-0007");
}

/// The host cannot tell these releases from ones whose first SYN came during the stall.
#[test]
fn a_release_that_may_have_waited_for_a_frozen_host_undoes_no_assignment_or_take_unless_it_has_a_date()
 {
    let Some(terminal) = Terminal::start() else { return };
    terminal.port.0.edit("fleet/centres/north/north-1.toml", "['watch']", "['release']");
    terminal.host.reload().unwrap();
    pause(&terminal.host);
    thread::sleep(TOO_LONG);
    let thawed = Instant::now();
    terminal.host.signal(Signal::CONT);
    confirm(&terminal, &format!("take crane-0007 --pid {}", terminal.host.pid()));
    confirm(&terminal, "desk control desk-0001 crane-0007");
    for (client, method, path) in
        [("tos", "DELETE", DESK), ("stranger", "POST", "/v1/cranes/crane-0007/release")]
    {
        let mut from_elsewhere = terminal.port.curl(client, HOST, path);
        from_elsewhere.args(["--interface", "127.0.0.2"]);
        let answer = answer_to(send(from_elsewhere, method, ""));
        assert!(answer.contains("too_old") || thawed.elapsed() > TOO_LONG, "{path}: {answer}");
    }
    terminal.port.0.run(&format!("desk release desk-0001 {}", as_client("tos", HOST)));
    assert_eq!(terminal.modes(), "- - -");
}

#[test]
fn an_assignment_that_is_delayed_undoes_no_later_one_of_its_desk_or_its_crane() {
    let Some(terminal) = Terminal::start() else { return };
    let listed_at = &terminal.port.ask("tos", HOST, "GET /v1/cranes", "").1["listed_at"];
    thread::sleep(Duration::from_millis(400));
    confirm(&terminal, "desk control desk-0001 crane-0007");
    for (desk, mode) in [(1, "watch"), (2, "control")] {
        let body =
            serde_json::json!({ "crane": "crane-0007", "mode": mode, "listed_at": listed_at });
        let request = format!("PUT /v1/desks/desk-000{desk}");
        assert_eq!(terminal.port.outcome("tos", HOST, &request, &body.to_string()), "too_old");
    }
    assert_eq!(terminal.modes(), "control - -");
}

#[test]
fn a_release_beats_an_earlier_assignment_whichever_comes_first() {
    let Some(terminal) = Terminal::start() else { return };
    let port = &terminal.port;
    for order in [[0, 1], [1, 0]] {
        let [first, second] = [(); 2].map(|()| {
            thread::sleep(Duration::from_millis(200));
            port.ask("tos", HOST, "GET /v1/cranes", "").1["listed_at"].take()
        });
        let commands = [
            (
                "PUT",
                serde_json::json!({ "crane": "crane-0007", "mode": "control", "listed_at": first }),
            ),
            ("DELETE", serde_json::json!({ "listed_at": second })),
        ];
        let answers = order.map(|it| &commands[it]).map(|(method, body)| {
            (*method, port.outcome("tos", HOST, &format!("{method} {DESK}"), &body.to_string()))
        });
        assert_eq!(terminal.modes(), "- - -", "{answers:?}");
    }
}

const CRANE: &str = "/v1/cranes/crane-0007";

/// Its client `stranger` may take and release, and the host has its crane.
pub(super) fn terminal_with_crane() -> Option<Terminal> {
    let terminal = Terminal::start()?;
    terminal.port.0.edit("fleet/centres/north/north-1.toml", "['watch']", "['take', 'release']");
    terminal.host.reload().unwrap();
    confirm(&terminal, &format!("take crane-0007 --pid {}", terminal.host.pid()));
    Some(terminal)
}

fn post(terminal: &Terminal, port: u16, action: &str, body: &str) -> Program {
    send(terminal.port.curl("stranger", port, &format!("{CRANE}/{action}")), "POST", body)
}

fn crane_state(terminal: &Terminal) -> serde_json::Value {
    terminal.port.ask("tos", HOST, &format!("GET {CRANE}"), "").1["state"].take()
}

#[test]
fn a_release_with_no_date_that_has_waited_leaves_a_later_take_alone() {
    // The host counts only the second of these as a wait.
    for gap in [100, 700].map(Duration::from_millis) {
        let Some(terminal) = terminal_with_crane() else { return };
        thread::sleep(Duration::from_millis(400));
        let listed_at = terminal.port.ask("tos", HOST, "GET /v1/cranes", "").1["listed_at"].take();
        let listed = Instant::now();
        pause(&terminal.host);
        let release = post(&terminal, HOST, "release", "");
        eventually("the release waits", || queued_at(HOST) == 1);
        thread::sleep(gap);
        let date = listed_at.as_u64().unwrap() + listed.elapsed().as_nanos() as u64;
        let take = post(&terminal, HOST, "take", &format!(r#"{{"listed_at": {date}}}"#));
        eventually("the take waits", || queued_at(HOST) == 2);
        terminal.host.signal(Signal::CONT);
        let answers = [release, take].map(answer_to);
        let is_own = crane_state(&terminal) == "own";
        assert!(is_own || listed.elapsed() > SOON_ENOUGH, "{gap:?}: {answers:?}");
    }
}

/// The take is held up as if its first SYN had been lost, so it lies behind the release in the host's queue.
#[test]
fn a_take_that_has_waited_undoes_no_later_release() {
    let Some(terminal) = terminal_with_crane() else { return };
    let detour = Detour(TcpListener::bind(("127.0.0.1", Detour::PORT)).unwrap());
    thread::sleep(Duration::from_millis(400));
    let body = terminal.port.dated(HOST, "");
    pause(&terminal.host);
    let take = post(&terminal, Detour::PORT, "take", &body);
    eventually("the take is held up", || queued_at(Detour::PORT) == 1);
    thread::sleep(Duration::from_millis(200));
    let release = post(&terminal, HOST, "release", "");
    eventually("the release waits", || queued_at(HOST) == 1);
    thread::sleep(Duration::from_millis(400));
    detour.open();
    eventually("the take waits", || queued_at(HOST) == 2);
    terminal.host.signal(Signal::CONT);
    let answers = [take, release].map(answer_to);
    assert_eq!(crane_state(&terminal), "released", "{answers:?}");
}

#[test]
fn a_take_or_a_cranes_release_that_is_delayed_ends_no_later_drive() {
    let Some(terminal) = terminal_with_crane() else { return };
    let south = start_spare(&terminal);
    let list = format!("desk list desk-0001 --pid {}", south.pid());
    eventually("it has started", || {
        terminal.port.0.command(&list).output().unwrap().status.success()
    });
    for (service, action, state, refusal) in
        [(&south, "take", "taken", "overtaken"), (&terminal.host, "release", "own", "too_old")]
    {
        let ask = |path: &str, more: &[&str]| {
            let mut curl = Command::new("curl");
            curl.args(["-s", "--noproxy", "*", "--abstract-unix-socket", &socket_name(service)]);
            let answer = output(curl.arg(format!("http://localhost{path}")).args(more));
            serde_json::from_str::<serde_json::Value>(&answer).unwrap()
        };
        eventually("it is refused while its date is good", || {
            eventually("it hears the crane", || ask(CRANE, &[])["state"] == state);
            let (standstills, listed) = (Standstills::from_now(), Instant::now());
            let body =
                serde_json::json!({ "listed_at": ask("/v1/cranes?limit=0", &[])["listed_at"] });
            thread::sleep(Duration::from_millis(200));
            terminal.assign(1, "control");
            let answer = ask(&format!("{CRANE}/{action}"), &["-d", &body.to_string()]);
            let is_good = listed.elapsed() < SOON_ENOUGH;
            assert_eq!(terminal.modes(), "control - -", "{action}: {answer}");
            if is_good && answer["error"] == refusal {
                return true;
            }
            let is_excused = !is_good || !standstills.lengths().is_empty();
            assert!(is_excused && answer["error"].is_string(), "{action}: {answer}");
            confirm(&terminal, "desk release desk-0001");
            false
        });
    }
}
