//! A reader of frames knows whose each command is, whichever other frames it has missed.

use std::net::UdpSocket;

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_proto::Console;
use hawser_testkit::{TIMEOUT, eventually};

use super::{Ends, FRAMED, network, socket_at_plc, switch_plc_on};

#[test]
fn a_command_names_its_console_and_follows_that_name_although_the_frames_of_the_take_were_missed() {
    let Some(()) = network() else { return };
    switch_plc_on();
    let local = UdpSocket::bind("127.0.0.1:502").unwrap();
    local.set_read_timeout(Some(TIMEOUT)).unwrap();
    for reader in [local, socket_at_plc("10.9.0.2:502")] {
        let ends = Ends::towards(FRAMED, &reader.local_addr().unwrap().to_string(), "1s");
        let next = || {
            let mut bytes = vec![0; 100];
            let len = reader.recv(&mut bytes).unwrap();
            bytes.truncate(len);
            bytes
        };
        let is = |bytes: &[u8], body| Frame::parse(bytes).unwrap().body == body;
        let named = || Body::Controller(Some(Console::FIRST));
        ends.fixture.run(&format!("release crane --pid {}", ends.console.pid()));
        while !is(&next(), Body::Controller(None)) {}
        ends.fixture.run(&format!("take crane --pid {}", ends.console.pid()));
        while !is(&next(), named()) {}

        reader.set_nonblocking(true).unwrap();
        let (mut bytes, mut follows_name, mut commands) = ([0; 100], false, 0);
        eventually("commands come", || {
            ends.send(0, 8);
            while let Ok(len) = reader.recv(&mut bytes) {
                if let Body::Message { console, .. } = Frame::parse(&bytes[..len]).unwrap().body {
                    assert_eq!((follows_name, console), (true, Some(Console::FIRST)));
                    commands += 1;
                    // The next may be of the same send.
                    continue;
                }
                follows_name = is(&bytes[..len], named());
            }
            commands > 3
        });
    }
}

/// The kernel charges a frame as much as a short command. The socket is read only at the end.
#[test]
fn repeats_of_the_controllers_name_leave_the_room_in_a_socket_to_the_commands() {
    const COUNT: u64 = 70;
    let Some(()) = network() else { return };
    for address in ["127.0.0.1:502", "10.9.0.1:502"] {
        let reader = UdpSocket::bind(address).unwrap();
        reader.set_read_timeout(Some(TIMEOUT)).unwrap();
        let ends = Ends::towards(FRAMED, address, "20s");
        let mut bytes = [0; 200];
        for (command, controller) in [("release", None), ("take", Some(Console::FIRST))] {
            ends.fixture.run(&format!("{command} crane --pid {}", ends.console.pid()));
            loop {
                let len = reader.recv(&mut bytes).unwrap();
                if Frame::parse(&bytes[..len]).unwrap().body == Body::Controller(controller) {
                    break;
                }
            }
        }
        // Those that are sent before the console knows of its take are refused.
        let (mut sent, mut repeats) = (0, 0);
        eventually("the commands are passed on", || {
            for _ in 0..5 {
                ends.send(sent, 8 + sent as usize % 50);
                sent += 1;
            }
            let counts = crate::accounts::status(ends.console.pid()).messages;
            counts.passed_on + counts.peer_lost >= COUNT
        });
        reader.set_nonblocking(true).unwrap();
        while let Ok(len) = reader.recv(&mut bytes) {
            let body = Frame::parse(&bytes[..len]).unwrap().body;
            repeats += usize::from(matches!(body, Body::Controller(_)));
        }
        assert!(repeats <= 4, "{repeats} at {address}");
    }
}
