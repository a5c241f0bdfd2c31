//! Datagrams that wait in a gateway when their stream stops.

use std::net::UdpSocket;

use hawser_daemon::log::Event;
use hawser_testkit::reserve_address;
use rustix::process::Signal;

use crate::direct::*;
use crate::fixture::Fixture;
use crate::test_network::{CONSOLE, CRANE};

#[test]
fn what_waits_in_a_socket_at_a_stop_or_a_removal_gets_its_number() {
    const COUNT: u64 = 5_000;
    hawser_testkit::outlast_boot();
    for is_two_way in [false, true] {
        for signal in [Signal::TERM, Signal::HUP] {
            let fixture = Fixture::new();
            let [port, input, output, other] = [(); 4].map(|()| reserve_address());
            let entry = |key, at| format!("[[peer.two_way]]\nname = 'plc'\n{key} = '{at}'\n");
            let (sent, received) = match is_two_way {
                true => (entry("listen", input), entry("forward_to", output)),
                false => (sends("video", input, LONG), receives("video", output, LONG)),
            };
            let text = peer(CRANE, "console", 1, port, &[received]);
            let _crane = start_end(&fixture, "crane.toml", CRANE, &text);
            let streams = [sends("other", other, ""), sent];
            let sender = console(&fixture, 1, port, &streams);
            for _ in 0..1 + usize::from(is_two_way) {
                sender.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
            }
            let text = peer(CONSOLE, "crane", 1, port, &streams[..1]);
            write_end(&fixture, "console-1.toml", CONSOLE, &text);

            let application = UdpSocket::bind("127.0.0.1:0").unwrap();
            sender.signal(Signal::STOP);
            (0..COUNT).for_each(|_| _ = application.send_to(b"up", input).unwrap());
            [signal, Signal::CONT].into_iter().for_each(|it| sender.signal(it));
            let ended = sender.wait_for(|it| matches!(it, Event::EpochEnded { next: 1.., .. }));
            assert!(matches!(ended, Event::EpochEnded { next: COUNT, .. }), "{ended:?}");
        }
    }
}
