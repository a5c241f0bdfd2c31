//! What becomes of the packets that a tunnel does not carry.

use std::net::UdpSocket;

use hawser_daemon::log::Event;
use hawser_testkit::eventually;
use rustix::process::Signal;

use super::{Tunnel, endpoint, may_make_devices, on};
use crate::namespace::{run, within};

#[test]
fn each_packet_of_a_paused_end_is_numbered_or_counted_as_refused() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let ends = tunnel.start();
    eventually("every stream has an epoch", || {
        endpoint("centre").streams().all(|it| it.epoch.is_some())
    });
    let application = within("centre", || UdpSocket::bind("10.88.0.1:0").unwrap());
    // With the pings and whatever else the host sends, there may be a few more.
    let accounted_for = || {
        let messages = endpoint("centre").messages;
        messages.sent + messages.refused
    };
    let overflowed = || {
        on("centre", "cat /sys/class/net/hawser0/statistics/tx_dropped")
            .trim()
            .parse::<u64>()
            .unwrap()
    };
    for (count, overflows) in [(3_000, false), (10_000, true)] {
        let (before, overflowed_before) = (accounted_for(), overflowed());
        ends.centre.signal(Signal::STOP);
        eventually("every thread has stopped", || {
            let threads = run(&format!("cat /proc/{}/task/*/status", ends.centre.pid()));
            threads
                .lines()
                .filter(|line| line.starts_with("State:"))
                .all(|it| it.contains("stopped"))
        });
        (0..count).for_each(|_| _ = application.send_to(b"packet", "10.88.0.2:9").unwrap());
        ends.centre.signal(Signal::CONT);
        assert_eq!(overflowed() > overflowed_before, overflows);
        eventually("all are accounted for", || accounted_for() >= before + count);
        assert!(accounted_for() < before + count + 100);
    }
    ends.centre
        .wait_for(|it| matches!(it, Event::Refused { reason, .. } if reason.contains("device")));
}
