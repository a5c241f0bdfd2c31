//! What waits in a gateway's socket while its console gets control.

use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use super::{ONE_WAY, TWO_WAY};
use crate::direct::{LONG, SlowLink, peer, start_end, write_end};
use crate::fixture::{Fixture, Program};
use crate::test_network::{CONSOLE, CRANE};

/// The console stands still for most of the take, so it finds the crane's answer and a datagram at the same time.
#[test]
fn a_datagram_that_was_written_before_a_take_does_not_go_after_it() {
    hawser_testkit::outlast_boot();
    for [at_console, at_crane] in [ONE_WAY, TWO_WAY] {
        let (fixture, [port, front, back]) =
            (Fixture::in_memory(), [(); 3].map(|()| reserve_address()));
        let entry = |key, address| [format!("{key} = '{address}'\nname = 'plc'\n{LONG}\n")];
        let (plc, link) =
            (UdpSocket::bind(back).unwrap(), SlowLink::new(port, Duration::from_millis(12)));
        let _crane = start_end(
            &fixture,
            "crane.toml",
            CRANE,
            &peer(CRANE, "console", 1, port, &entry(at_crane, back)),
        );
        write_end(
            &fixture,
            "console.toml",
            CONSOLE,
            &peer(CONSOLE, "crane", 1, link.address, &entry(at_console, front)),
        );
        let console = fixture.start_logging("endpoint console.toml", "log");
        eventually("it has an epoch", || fixture.read("log").contains("new_epoch"));
        fixture.run(&format!("release crane --pid {}", console.pid()));

        let client = UdpSocket::bind("127.0.0.1:0").unwrap();
        let write = || client.send_to(&hawser_io::monotonic().to_be_bytes(), front).unwrap();
        let in_control_at = || {
            let (log, is_named) = (fixture.read("log"), |it: &&str| it.contains(r#""console":""#));
            let line: serde_json::Value = serde_json::from_str(log.lines().find(is_named)?).ok()?;
            line["time_ns"].as_u64()
        };
        let _take = Program(
            fixture.command(&format!("take crane --pid {}", console.pid())).spawn().unwrap(),
        );
        let start = std::time::Instant::now();
        while in_control_at().is_none() {
            assert!(start.elapsed() < TIMEOUT, "the take fails");
            console.signal(Signal::STOP);
            sleep(Duration::from_millis(2));
            write();
            sleep(Duration::from_millis(40));
            console.signal(Signal::CONT);
            sleep(Duration::from_millis(8));
        }
        let mut first = [0; 8];
        plc.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        eventually("a datagram arrives", || write() > 0 && plc.recv(&mut first).is_ok());
        // The line's time is read just after the change.
        let margin = 20_000_000;
        assert!(u64::from_be_bytes(first) + margin > in_control_at().unwrap());
    }
}
