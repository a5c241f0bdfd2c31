//! A receiver whose clocks have a gap, while a message waits in its socket.

use std::fs::File;
use std::io::Write;
use std::net::UdpSocket;
use std::process::Command;
use std::thread;
use std::time::Duration;

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use crate::fixture::{Service, output};
use crate::quickstart::{Quickstart, RECEIVER, SENDER};

/// What the application learns of a message with a deadline of 2 s that waits through a gap of 2.5 s. And whether
/// the receiver had to learn of the gap from its samples.
fn fate_after_a_gap(kind: &[u8]) -> (&'static str, bool) {
    fate_of_one_that_waits(Waits::InTheReceiver, kind)
}

#[derive(Clone, Copy, PartialEq)]
enum Waits {
    InTheReceiver,
    /// Its deadline is of 10 s, so that it is still valid when the gap begins.
    InTheApplication,
}

fn fate_of_one_that_waits(waits: Waits, kind: &[u8]) -> (&'static str, bool) {
    let deadline = if waits == Waits::InTheReceiver { "\"2s\"" } else { "\"10s\"" };
    let quickstart = Quickstart::new();
    let fixture = &quickstart.fixture;
    ["sender.toml", "receiver.toml"].iter().for_each(|it| fixture.edit(it, "\"60ms\"", deadline));
    fixture.edit("receiver.toml", "#framed", "framed");
    fixture.write("gap.c", include_str!("gap.c"));
    fixture.write("gap", "-");
    let compile = "-shared -fPIC -o gap.so gap.c -ldl".split(' ');
    output(Command::new("cc").args(compile).current_dir(fixture.path("")));

    let application = UdpSocket::bind(quickstart.address(RECEIVER)).unwrap();
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    let _relays = quickstart.start_relays();
    let mut receiver = fixture.command("endpoint receiver.toml");
    let mut receiver = Service::start(receiver.env("LD_PRELOAD", fixture.path("gap.so")));
    let sender = quickstart.start_end("sender");
    sender.wait_for(|event| matches!(event, Event::NewEpoch { .. }));

    let send = || application.send_to(b"stop", quickstart.address(SENDER)).unwrap();
    if waits == Waits::InTheApplication {
        let mut bytes = [0; 100];
        send();
        eventually("it is handed over", || {
            let len = application.recv(&mut bytes).unwrap();
            matches!(Frame::parse(&bytes[..len]).unwrap().body, Body::Message { .. })
        });
    }
    receiver.signal(Signal::STOP);
    let states = format!("cat /proc/{}/task/*/status | grep ^State", receiver.pid());
    eventually("it has stopped", || {
        crate::namespace::run(&states).lines().all(|it| it.contains("stop"))
    });
    if waits == Waits::InTheReceiver {
        send();
    }
    thread::sleep(Duration::from_millis(2_500));
    File::options().write(true).open(fixture.path("gap")).unwrap().write_all(kind).unwrap();
    receiver.signal(Signal::CONT);

    let fate = fate(&application);
    receiver.stop(Signal::TERM);
    let is_drift =
        |it: &Event| matches!(it, Event::Alarm { alarm, .. } if alarm.name() == "drift_exceeded");
    (fate, receiver.last_events().iter().any(is_drift))
}

fn fate(application: &UdpSocket) -> &'static str {
    let (mut bytes, mut is_delivered) = ([0; 100], false);
    while let Ok(len) = application.recv(&mut bytes) {
        match Frame::parse(&bytes[..len]).unwrap().body {
            Body::Message { .. } => is_delivered = true,
            Body::Lost(_) => return "lost",
            Body::Late(_) => return "named as late",
            _ => {}
        }
    }
    if is_delivered { "silently late" } else { "unknown" }
}

#[test]
fn a_message_that_waited_in_a_suspended_receiver_is_lost() {
    assert_eq!(fate_after_a_gap(b"s"), ("lost", false));
}

#[test]
fn a_frame_whose_time_stood_still_in_a_suspension_is_named_as_late() {
    assert_eq!(fate_of_one_that_waits(Waits::InTheApplication, b"s").0, "named as late");
}

#[test]
fn a_message_that_waited_through_a_hidden_pause_is_lost_or_named_as_late() {
    let (fate, _) = fate_after_a_gap(b"h");
    assert!(["lost", "named as late"].contains(&fate), "{fate}");
}
