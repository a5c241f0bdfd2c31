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
