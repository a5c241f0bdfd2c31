//! What an end had no time or no way to report is told after its next start.

use std::io::Write;
use std::net::{SocketAddr, UdpSocket};
use std::process::Stdio;

use hawser::{Endpoint, Epoch, Sender};
use hawser_daemon::log::{Event, Numbers};
use hawser_daemon::monitor::EndpointStatus;
use hawser_proto::Role;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use crate::accounts::status;
use crate::direct::{LONG, peer, receives, write_end};
use crate::fixture::{Fixture, Program, Service};
use crate::test_network::CONSOLE;

/// A console that sends through a ring, and a crane with a bare gateway, or with this `output`.
pub fn files(output: Option<&str>) -> (Fixture, SocketAddr) {
    let fixture = Fixture::in_memory();
    let (path, reader) = (reserve_address(), reserve_address());
    let bare = receives("stop", reader, LONG).replace("framed = true", "");
    let stream =
        output.map_or(bare, |it| format!("[[peer.receive]]\nname = 'stop'\n{it}\n{LONG}\n"));
    write_end(
        &fixture,
        "crane.toml",
        Role::Responder,
        &peer(Role::Responder, "peer", 1, path, &[stream]),
    );
    let stream = format!("[[peer.send]]\nname = 'stop'\nring = true\n{LONG}\n");
    write_end(&fixture, "console.toml", CONSOLE, &peer(CONSOLE, "peer", 1, path, &[stream]));
    (fixture, reader)
}

pub struct Console {
    pub service: Service,
    pub sender: Sender,
    pub epoch: Epoch,
    _program: Endpoint,
}

impl Console {
    pub fn start(fixture: &Fixture) -> Self {
        let service = fixture.start("endpoint console.toml");
        let _program = Endpoint::attach(fixture.runtime_directory().join("console.sock")).unwrap();
        let sender = _program.peers()[0].sender("stop").unwrap();
        Self { service, epoch: sender.wait_for_epoch(TIMEOUT).unwrap(), sender, _program }
    }

    /// Sends so many, and waits until its counters show that.
    pub fn send(&self, count: u64, is_done: impl Fn(EndpointStatus) -> bool) {
        (0..count).for_each(|_| _ = self.sender.send(b"stop").unwrap());
        eventually("they are counted", || is_done(status(self.service.pid())));
    }
}

#[test]
fn what_was_sent_to_a_dead_receiver_gets_its_numbers_however_the_sender_goes_on() {
    for signal in [None, Some(Signal::TERM), Some(Signal::KILL)] {
        let (fixture, reader) = files(None);
        let (_reader, crane) =
            (UdpSocket::bind(reader).unwrap(), fixture.start("endpoint crane.toml"));
        let mut console = Console::start(&fixture);
        console.send(3, |it| it.messages.passed_on == 3);
        drop(crane);
        console.send(7, |it| it.messages.sent == 10);
        let expected = Numbers { epoch: console.epoch, first: 3, count: 7 };
        if signal == Some(Signal::TERM) {
            console.service.stop(Signal::TERM);
        }
        let _console = Some(console.service)
            .filter(|_| signal.is_none())
            .unwrap_or_else(|| fixture.start("endpoint console.toml"));
        let told = fixture
            .start("endpoint crane.toml")
            .wait_for(|it| matches!(it, Event::LostAfterEnd(_)));
        assert_eq!(told, Event::LostAfterEnd(expected));
    }
}

#[test]
fn what_was_sent_to_a_dead_receiver_gets_its_numbers_although_both_ends_rename_their_peer() {
    hawser_testkit::known_bug("QO13", "the event never came", rename_both_peers_in_a_cut);
}

fn rename_both_peers_in_a_cut() {
    let (fixture, reader) = files(None);
    let (_reader, crane) = (UdpSocket::bind(reader).unwrap(), fixture.start("endpoint crane.toml"));
    let console = Console::start(&fixture);
    console.send(3, |it| it.messages.passed_on == 3);
    drop(crane);
    console.send(7, |it| it.messages.sent == 10);
    ["console.toml", "crane.toml"].into_iter().for_each(|it| fixture.edit(it, "'peer'", "'QC-1'"));
    console.service.reload().unwrap();
    let told =
        fixture.start("endpoint crane.toml").wait_for(|it| matches!(it, Event::LostAfterEnd(_)));
    assert_eq!(told, Event::LostAfterEnd(Numbers { epoch: console.epoch, first: 3, count: 7 }));
}

#[test]
fn what_was_sent_to_a_silent_receiver_gets_its_numbers_although_reloads_change_the_id() {
    let (fixture, reader) = files(None);
    let (_reader, crane) = (UdpSocket::bind(reader).unwrap(), fixture.start("endpoint crane.toml"));
    let console = Console::start(&fixture);
    console.send(3, |it| it.messages.passed_on == 3);
    drop(crane);
    console.send(7, |it| it.messages.sent == 10);
    fixture.edit("console.toml", "id = 1", "id = 2");
    console.service.reload().unwrap();
    let crane = fixture.start("endpoint crane.toml");
    fixture.edit("crane.toml", "id = 1", "id = 2");
    crane.signal(Signal::HUP);
    let told = crane.wait_for(|it| matches!(it, Event::LostAfterEnd(_)));
    assert_eq!(told, Event::LostAfterEnd(Numbers { epoch: console.epoch, first: 3, count: 7 }));
}

#[test]
fn a_sender_that_stops_for_a_boot_tells_its_last_number_afterwards() {
    let (fixture, reader) = files(None);
    // The crane is another machine, so the boot leaves its notes.
    let cranes_memory = Fixture::in_memory();
    let start_crane = || {
        let mut command = fixture.command("endpoint crane.toml");
        Service::start(command.env("RUNTIME_DIRECTORY", cranes_memory.runtime_directory()))
    };
    let (_reader, crane) = (UdpSocket::bind(reader).unwrap(), start_crane());
    let mut console = Console::start(&fixture);
    console.send(3, |it| it.messages.passed_on == 3);
    drop(crane);
    console.send(7, |it| it.messages.sent == 10);
    let expected = Numbers { epoch: console.epoch, first: 3, count: 7 };
    console.service.stop(Signal::TERM);
    drop(console);
    fixture.boot();
    let _console = fixture.start("endpoint console.toml");
    let told = start_crane().wait_for(|it| matches!(it, Event::LostAfterEnd(_)));
    assert_eq!(told, Event::LostAfterEnd(expected));
}

#[test]
fn a_program_hears_of_the_last_numbers_that_its_predecessor_never_had() {
    let (fixture, _) = files(Some("ring = true"));
    let crane = fixture.start("endpoint crane.toml");
    let console = Console::start(&fixture);
    console.send(3, |it| it.messages.peer_lost == 3);
    drop(crane);
    console.send(7, |it| it.messages.sent == 10);
    let _crane = fixture.start("endpoint crane.toml");
    let endpoint = Endpoint::attach(fixture.runtime_directory().join("crane.sock")).unwrap();
    let mut events = endpoint.events().unwrap();
    loop {
        if let hawser::Event::LostAfterEnd { epoch, numbers, .. } =
            events.recv_timeout(TIMEOUT).unwrap().1
        {
            break assert_eq!((epoch, numbers), (console.epoch, 3..10));
        }
    }
}

#[test]
fn losses_that_waited_for_a_blocked_log_are_told_by_the_next_run() {
    for signal in [Signal::KILL, Signal::TERM] {
        let ((fixture, _), (_unread, mut log)) = (files(None), std::io::pipe().unwrap());
        rustix::io::ioctl_fionbio(&log, true).unwrap();
        while log.write(b"\n").is_ok() {}
        let mut command = fixture.command("endpoint crane.toml");
        let mut crane = Program(command.stdout(log).stderr(Stdio::null()).spawn().unwrap());
        let console = Console::start(&fixture);
        console.send(5, |it| it.messages.peer_lost == 5);
        crane.signal(signal);
        eventually("it ends", || crane.has_ended());
        let _crane = fixture.start_logging("endpoint crane.toml", "log");
        let expected = Event::Unreported(Numbers { epoch: console.epoch, first: 0, count: 5 });
        eventually("the log has them", || {
            fixture
                .read("log")
                .lines()
                .any(|it| it.parse().is_ok_and(|it: hawser_daemon::log::Line| it.event == expected))
        });
    }
}
