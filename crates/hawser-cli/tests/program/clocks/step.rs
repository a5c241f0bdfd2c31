//! A step of the sender's wall clock, which makes the kernel's timestamps unusable for a moment.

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

/// Long, so that a busy machine does not cost a message.
const DEADLINE: Duration = Duration::from_secs(2);
const OVER_THE_DEADLINE: Duration = Duration::from_millis(2_500);

/// A stream that has delivered one message, and whose sender's wall clock can be stepped.
struct Stream {
    sender: Service,
    _others: ([Service; 3], Service),
    application: UdpSocket,
    quickstart: Quickstart,
}

impl Stream {
    fn start() -> Self {
        let quickstart = Quickstart::new();
        let fixture = &quickstart.fixture;
        for file in ["sender.toml", "receiver.toml"] {
            fixture.edit(file, "\"60ms\"", &format!("\"{}s\"", DEADLINE.as_secs()));
        }
        fixture.edit("receiver.toml", "#framed", "framed");
        fixture.write("step.c", include_str!("step.c"));
        let compile = "-shared -fPIC -o step.so step.c -ldl".split(' ');
        output(Command::new("cc").args(compile).current_dir(fixture.path("")));

        let application = UdpSocket::bind(quickstart.address(RECEIVER)).unwrap();
        application.set_read_timeout(Some(TIMEOUT)).unwrap();
        let others = (quickstart.start_relays(), quickstart.start_end("receiver"));
        let mut sender = fixture.command("endpoint sender.toml");
        let sender = Service::start(sender.env("LD_PRELOAD", fixture.path("step.so")));
        sender.wait_for(|event| matches!(event, Event::NewEpoch { .. }));
        let stream = Self { sender, _others: others, application, quickstart };
        eventually("a message is delivered", || {
            stream.send();
            stream.next_is_delivered()
        });
        stream
    }

    fn step(&self) {
        self.quickstart.fixture.write("stepped", "");
    }

    fn send(&self) {
        self.application.send_to(b"stop", self.quickstart.address(SENDER)).unwrap();
    }

    /// Whether the next message is delivered, as opposed to reported lost.
    fn next_is_delivered(&self) -> bool {
        let mut bytes = [0; 100];
        loop {
            let len = self.application.recv(&mut bytes).unwrap();
            match Frame::parse(&bytes[..len]).unwrap().body {
                Body::Message { .. } => return true,
                Body::Lost(_) => return false,
                _ => {}
            }
        }
    }
}

#[test]
fn a_quiet_streams_first_message_after_a_step_is_delivered() {
    let stream = Stream::start();
    thread::sleep(OVER_THE_DEADLINE);
    stream.step();
    stream.send();
    assert!(stream.next_is_delivered());
}

#[test]
fn a_message_that_waited_in_a_paused_sender_across_a_step_is_not_taken_for_new() {
    let stream = Stream::start();
    stream.sender.signal(Signal::STOP);
    let states = format!("cat /proc/{}/task/*/status | grep ^State", stream.sender.pid());
    eventually("it has stopped", || {
        crate::namespace::run(&states).lines().all(|it| it.contains("stop"))
    });
    stream.send();
    thread::sleep(OVER_THE_DEADLINE);
    stream.step();
    stream.sender.signal(Signal::CONT);
    assert!(!stream.next_is_delivered());
}
