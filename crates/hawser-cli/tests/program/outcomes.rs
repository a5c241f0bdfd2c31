//! Each message has one true outcome at its last reader, whoever crashes, boots or hands over.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::{env, fs, thread};

use hawser::{Endpoint, Epoch};
use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::{Event, Line, Numbers};
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use crate::accounts::status;
use crate::direct::keep_sending;
use crate::fixture::{Fixture, Program};
use crate::last_numbers::{Console, files};
use crate::namespace::in_own_network;

/// The file of the endpoint that a copy of this program is to link.
const LINKS: &str = "HAWSER_TEST_LINKS";

fn events(fixture: &Fixture, log: &str) -> Vec<Event> {
    fixture.read(log).lines().filter_map(|it| Some(it.parse::<Line>().ok()?.event)).collect()
}

/// The crane has confirmed three messages, and is killed. Seven more follow.
fn send_past_a_crash(fixture: &Fixture) -> Console {
    let crane = fixture.start("endpoint crane.toml");
    let console = Console::start(fixture);
    console.send(3, |it| it.messages.passed_on == 3);
    drop(crane);
    console.send(7, |it| it.messages.sent == 10);
    console
}

/// The numbers that an event accounts for. `epoch` follows the events.
fn numbers_of(event: hawser::Event, epoch: &mut Epoch) -> Vec<(u64, u64)> {
    if let hawser::Event::NewEpoch(new) = event {
        *epoch = new;
    }
    let (epoch, numbers) = match event {
        hawser::Event::Message(it) => (*epoch, it.seq()..it.seq() + 1),
        hawser::Event::Lost(numbers) => (*epoch, numbers),
        hawser::Event::LostAfterEnd { epoch, numbers, .. } => (epoch, numbers),
        _ => (*epoch, 0..0),
    };
    numbers.map(|it| (epoch.0, it)).collect()
}

#[test]
fn sends_that_wait_in_a_ring_when_their_service_dies_get_numbers_at_the_receiver() {
    let (fixture, reader) = files(None);
    let (_reader, crane) = (UdpSocket::bind(reader).unwrap(), fixture.start("endpoint crane.toml"));
    let console = Console::start(&fixture);
    console.send(3, |it| it.messages.passed_on == 3);
    console.service.signal(Signal::STOP);
    (0..7).for_each(|_| _ = console.sender.send(b"stop").unwrap());
    drop(console.service);
    let _service = fixture.start("endpoint console.toml");
    // A worker may have taken some before the signal has stopped it.
    let is_last =
        |it: &Numbers| (it.epoch, it.first + it.count) == (console.epoch, 10) && it.first >= 3;
    crane.wait_for(|it| matches!(it, Event::LostAfterEnd(it) if is_last(it)));
}

#[test]
fn a_program_whose_ring_was_full_when_its_service_died_gets_a_number_for_each_message() {
    let (fixture, _) = files(Some("ring = true"));
    fixture.edit("crane.toml", "'5s'", "'60ms'");
    let crane = fixture.start("endpoint crane.toml");
    let endpoint = Endpoint::attach(fixture.runtime_directory().join("crane.sock")).unwrap();
    let mut unread = endpoint.peers()[0].receiver("stop").unwrap();
    let (console, mut sent) = (Console::start(&fixture), BTreeSet::new());
    eventually("far more than a ring holds has arrived", || {
        sent.extend(
            (0..20).flat_map(|_| console.sender.send(&[0; 1_000])).map(|it| (it.epoch.0, it.seq)),
        );
        status(crane.pid()).messages.received > 2_000
    });
    drop(crane);
    let (_crane, mut epoch) = (fixture.start("endpoint crane.toml"), Epoch(0));
    while !sent.is_empty() {
        let event = unread
            .recv_timeout(TIMEOUT)
            .unwrap_or_else(|_| panic!("{} have no number", sent.len()));
        numbers_of(event, &mut epoch)
            .iter()
            .for_each(|it| assert!(sent.remove(it), "{it:?} twice"));
    }
}

#[test]
fn a_linked_program_that_hangs_and_is_killed_hears_of_all_that_it_never_read() {
    if let Some(file) = env::var_os(LINKS) {
        let (endpoint, mut epoch) = (Endpoint::open(file).unwrap(), Epoch(0));
        let mut receiver = endpoint.peers()[0].receiver("stop").unwrap();
        while let Ok(event) = receiver.recv_timeout(TIMEOUT) {
            let numbers = numbers_of(event, &mut epoch);
            numbers.iter().for_each(|it| eprintln!("read {}", it.1));
            if numbers.iter().any(|it| it.1 == 2) {
                thread::sleep(4 * TIMEOUT);
            }
        }
        return;
    }
    let (fixture, _) = files(Some(""));
    fixture.edit("crane.toml", "'5s'", "'1s'");
    let read = |count| {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--nocapture", "--exact", thread::current().name().unwrap()]);
        command
            .env(LINKS, fixture.path("crane.toml"))
            .env("RUNTIME_DIRECTORY", fixture.runtime_directory());
        let mut program =
            Program(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
        let lines = BufReader::new(program.0.stderr.take().unwrap()).lines().map_while(Result::ok);
        let numbers =
            lines.filter_map(|it| it.strip_prefix("read ")?.parse::<u64>().ok()).take(count);
        (program, numbers)
    };
    let (program, numbers) = read(3);
    let console = Console::start(&fixture);
    console.send(3, |it| it.messages.sent == 3);
    assert!(numbers.eq(0..3));
    console.send(7, |it| it.messages.peer_received + it.messages.peer_lost == 10);
    drop(program);
    let (_program, numbers) = read(7);
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter(3..10));
}

#[test]
fn a_receiver_that_has_booted_says_which_numbers_are_in_doubt() {
    let (fixture, reader) = files(None);
    let (_reader, console) = (UdpSocket::bind(reader).unwrap(), send_past_a_crash(&fixture));
    fixture.boot();
    let crane = fixture.start("endpoint crane.toml");
    let told = crane.wait_for(|it| matches!(it, Event::Unreported(_) | Event::LostAfterEnd(_)));
    assert_eq!(told, Event::Unreported(Numbers { epoch: console.epoch, first: 3, count: 7 }));
}

/// A directory takes the place of the crane's notes.
fn block_notes(fixture: &Fixture) {
    let crane = fixture.start("endpoint crane.toml");
    let mut files =
        fs::read_dir(fixture.runtime_directory()).unwrap().flatten().map(|it| it.path());
    let notes = files.find(|it| it.to_string_lossy().contains("hawser-notes-")).unwrap();
    drop(crane);
    fs::remove_file(&notes).unwrap();
    fs::create_dir(notes).unwrap();
}

#[test]
fn notes_that_have_no_room_in_memory_outlast_a_crash_in_the_state_directory() {
    let (fixture, reader) = files(None);
    block_notes(&fixture);
    let (_reader, console) = (UdpSocket::bind(reader).unwrap(), send_past_a_crash(&fixture));
    let crane = fixture.start("endpoint crane.toml");
    let told = crane.wait_for(|it| matches!(it, Event::Unreported(_) | Event::LostAfterEnd(_)));
    assert_eq!(told, Event::LostAfterEnd(Numbers { epoch: console.epoch, first: 3, count: 7 }));
}

#[test]
fn notes_that_have_no_room_anywhere_raise_an_alarm() {
    let (fixture, _) = files(None);
    block_notes(&fixture);
    drop(fixture.start("endpoint crane.toml"));
    let mut files =
        fs::read_dir(fixture.path("crane.state")).unwrap().flatten().map(|it| it.path());
    let notes = files.find(|it| it.to_string_lossy().contains("hawser-notes-")).unwrap();
    fs::remove_file(&notes).unwrap();
    fs::create_dir(notes).unwrap();
    let crane = fixture.start("endpoint crane.toml");
    crane.wait_for(|it| matches!(it, Event::Alarm { alarm: Fault::StateNotSaved, .. }));
}

#[test]
fn a_console_that_gets_its_crane_back_from_a_spare_gets_the_numbers_of_its_last_epoch() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::in_memory();
    let inventory = r#"
        tokens_expire = "2100-01-01"
        pool = [{ name = "fibre", rate = "20Mbit/s", relays = [{ numbers = "1", address = "127.0.0.1:7301" }] }]
        stream = [{ name = "video", from = "crane", port_step = 1, centre_gateway_base = "127.0.0.1:8100", crane_gateway = "127.0.0.1:7311" }]
        centre.north.hosts.a = "1"
        centre.south.standby.b = "1""#;
    fixture.write("inventory.toml", inventory);
    fixture.run("fleet inventory.toml --out out");
    let start = |file: &str, log| fixture.start_logging(&format!("endpoint out/{file}.toml"), log);
    let take = |console: &crate::fixture::Service| {
        let take = format!("take crane-0001 --pid {}", console.pid());
        eventually(&take, || fixture.command(&take).output().unwrap().status.success());
        eventually("it has video", || status(console.pid()).messages.received > 50);
    };
    let (_relay, crane) =
        (fixture.start("relay out/relays/fibre-1.toml"), start("cranes/crane-0001", "crane"));
    let (north, spare) = (start("centres/north/a", "north"), start("centres/south/b", "spare"));
    let _camera = keep_sending("127.0.0.1:7311".parse().unwrap());
    take(&north);
    drop(north);
    let sent = status(crane.pid()).messages.sent;
    eventually("the crane has sent more", || status(crane.pid()).messages.sent > sent + 20);
    take(&spare);
    let north = start("centres/north/a", "north");
    take(&north);
    let last = events(&fixture, "crane").into_iter().find_map(|it| match it {
        Event::EpochEnded { epoch, next, .. } if next > 50 => Some((epoch, next)),
        _ => None,
    });
    let is_last = |it: &Event| matches!(it, Event::LostAfterEnd(it) if Some((it.epoch, it.first + it.count)) == last);
    eventually("the console has them", || events(&fixture, "north").iter().any(is_last));
    let is_told = |it: &Event| matches!(it, Event::LostAfterEnd(it) | Event::Unreported(it) if it.epoch == last.unwrap().0);
    assert!(!events(&fixture, "spare").iter().any(is_told));
}

#[test]
fn the_last_sends_of_a_linked_program_that_crashes_get_numbers_after_its_next_start() {
    if let Some(file) = env::var_os(LINKS) {
        let endpoint = Endpoint::open(file).unwrap();
        let sender = endpoint.peers()[0].sender("stop").unwrap();
        sender.wait_for_epoch(TIMEOUT).unwrap();
        std::io::stdin().lines().next().into_iter().for_each(|_| {
            let last = (0..50).flat_map(|_| sender.send(b"stop")).last();
            last.into_iter().for_each(|it| eprintln!("sent {} {}", it.epoch, it.seq));
            rustix::process::kill_process(rustix::process::getpid(), Signal::KILL).unwrap();
        });
        return;
    }
    let (fixture, reader) = files(None);
    fixture.edit("console.toml", "ring = true", "");
    let (_reader, _crane) =
        (UdpSocket::bind(reader).unwrap(), fixture.start_logging("endpoint crane.toml", "log"));
    let start = || {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--nocapture", "--exact", thread::current().name().unwrap()]);
        command
            .env(LINKS, fixture.path("console.toml"))
            .env("RUNTIME_DIRECTORY", fixture.runtime_directory());
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        Program(command.spawn().unwrap())
    };
    let mut program = start();
    for _ in 0..3 {
        writeln!(program.0.stdin.as_ref().unwrap()).unwrap();
        let lines = BufReader::new(program.0.stderr.take().unwrap()).lines().map_while(Result::ok);
        let sent = lines.filter_map(|it| Some(it.strip_prefix("sent ")?.to_owned())).last();
        drop(program);
        program = start();
        let last = |event| match event {
            Event::EpochEnded { epoch, next, .. } => Some((epoch, next)),
            Event::LostAfterEnd(it) => Some((it.epoch, it.first + it.count)),
            _ => None,
        };
        let is_sent =
            |(epoch, next): (Epoch, u64)| Some(format!("{epoch} {}", next.wrapping_sub(1))) == sent;
        eventually("the crane has the last number", || {
            sent.is_none() || events(&fixture, "log").into_iter().filter_map(last).any(is_sent)
        });
    }
}
