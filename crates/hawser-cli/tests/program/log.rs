//! What the program prints: the log's times and levels, the events that `HAWSER_LOG` adds, and closed pipes.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use hawser_daemon::log::{Event, Level, Line};
use hawser_testkit::eventually;
use rustix::process::Signal;

use crate::fixture::{Fixture, Program};
use crate::quickstart::Quickstart;

/// Starts and stops a sender, and returns its output. `{file}` in `value` identifies that output.
fn log_with(variable: &str, value: &str) -> String {
    let Quickstart { fixture, .. } = Quickstart::new();
    let log = File::create(fixture.path("log")).unwrap();
    let file = log.metadata().map(|it| format!("{}:{}", it.dev(), it.ino())).unwrap();
    let mut command = fixture.command("endpoint sender.toml");
    command.env_remove("HAWSER_LOG").env(variable, value.replace("{file}", &file)).stdout(log);
    let mut sender = Program(command.spawn().unwrap());
    eventually("it is ready", || fixture.read("log").contains("ready"));
    sender.signal(Signal::TERM);
    sender.finish();
    fixture.read("log")
}

fn parse(log: &str) -> Vec<Line> {
    log.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn a_line_has_a_level_and_the_time_of_day() {
    let before = SystemTime::now() - std::time::Duration::from_secs(1);
    let lines = parse(&log_with("JOURNAL_STREAM", "0:0"));
    assert!(lines.iter().all(|line| line.level >= Level::Info));
    let time = humantime::parse_rfc3339(&lines[0].time).unwrap();
    assert!((before..SystemTime::now()).contains(&time), "{}", lines[0]);
}

#[test]
fn the_journal_is_given_each_lines_priority() {
    assert!(log_with("JOURNAL_STREAM", "{file}").starts_with("<6>{"));
}

#[test]
fn a_service_logs_the_selected_trace_events_with_their_peer() {
    let is_closing = |line: &Line| {
        matches!(&line.event, Event::Trace { message } if line.level == Level::Debug
            && message.contains("peer{name=\"console\"}")
            && message.contains("closing"))
    };
    assert!(parse(&log_with("HAWSER_LOG", "debug")).iter().any(is_closing));
    assert!(!parse(&log_with("HAWSER_LOG", "hawser_proto=debug")).iter().any(is_closing));
}

#[test]
fn the_simulator_prints_trace_events_only_when_asked() {
    let fixture = Fixture::new();
    fixture.write("crash.toml", include_str!("../../../../scenarios/faults/relay-crash.toml"));
    let stderr = |filter| {
        let mut sim = fixture.command("sim crash.toml --streams 1");
        String::from_utf8(sim.env("HAWSER_LOG", filter).output().unwrap().stderr).unwrap()
    };
    assert_eq!(stderr(""), "");
    assert!(stderr("debug").contains("fault ms="));
    assert!(stderr("hawser=loud").contains("error: HAWSER_LOG"));
}

#[test]
fn a_command_whose_reader_has_gone_does_its_work_and_ends_as_usual() {
    let quickstart = Quickstart::new();
    let (fixture, _relay) = (&quickstart.fixture, quickstart.start_relay("fibre"));
    fixture.write("crash.toml", include_str!("../../../../scenarios/faults/relay-crash.toml"));
    let token = "token keys/5g.secret --id 1 --role initiator --rate 1Mbit/s";
    for (arguments, status) in [
        ("init other", 0),
        ("check other/sender.toml", 0),
        ("check relay-5g.toml absent.toml", 1),
        ("keygen new.key", 0),
        ("keygen new.key", 1),
        (token, 0),
        (&format!("status {}", quickstart.address(2)), 0),
        (&format!("drain {}", quickstart.address(2)), 0),
        ("sim crash.toml --streams 1", 0),
        ("--help", 0),
        ("nonsense", 2),
    ] {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut command = fixture.command(arguments);
        command.stderr(pipe.try_clone().unwrap()).stdout(pipe);
        assert_eq!(command.status().unwrap().code(), Some(status), "{arguments}");
    }
    let full = File::create("/dev/full").unwrap();
    assert_eq!(fixture.command(token).stdout(full).output().unwrap().status.code(), Some(1));
}
