//! Multicast and broadcast in an IP tunnel.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually};

use super::{Tunnel, may_make_devices, on, pings, reaches};
use crate::namespace::{run, within};

#[test]
fn a_packet_for_a_group_reaches_every_peer_and_one_for_nobody_has_a_line() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    tunnel.append("centre.toml", &tunnel.second_crane("'10.88.0.3'"));
    tunnel.fixture.edit("centre.toml", "addresses = [", "addresses = ['fd88::1/64', ");
    for file in ["crane.toml", "second.toml"] {
        tunnel.fixture.edit(file, "allowed = [", "allowed = ['fd88::1', ");
    }
    let [centre, _crane, _second] =
        ["centre", "crane", "second"].map(|host| tunnel.start_end(host));
    for host in ["centre", "crane", "second"] {
        on(host, "ip route add default dev hawser0");
        on(host, "ip -6 route add multicast ff15::/16 dev hawser0 table local");
    }
    for (own, group) in [
        ("0.0.0.0", "239.1.1.1"),
        ("0.0.0.0", "255.255.255.255"),
        ("0.0.0.0", "10.88.0.255"),
        ("[::]", "[ff15::1]"),
    ] {
        let source = within("centre", || UdpSocket::bind(format!("{own}:0")).unwrap());
        source.set_broadcast(true).unwrap();
        for host in ["crane", "second"] {
            let member = within(host, || UdpSocket::bind(format!("{own}:7400")).unwrap());
            member.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
            match own {
                "[::]" => member.join_multicast_v6(&"ff15::1".parse().unwrap(), 0).unwrap(),
                _ => member.join_multicast_v4(&[239, 1, 1, 1].into(), &[0; 4].into()).unwrap(),
            }
            eventually(&format!("{host} hears {group}"), || {
                source.send_to(b"who", format!("{group}:7400")).unwrap();
                member.recv(&mut []).is_ok()
            });
        }
    }
    assert!(!pings("centre", "10.88.0.9"));
    centre.wait_for(|it| matches!(it, Event::Refused { reason, .. } if reason.contains("no peer")));
}

#[test]
fn a_burst_for_a_group_is_not_kept_once_for_each_peer() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let table = tunnel.second_crane("'10.88.0.3'");
    tunnel.fixture.edit("centre.toml", "threads = 4", "threads = 1");
    let numbered = |number| {
        let table = table.replace("id = 34", &format!("id = {number}"));
        let table = table.replace("10.88.0.3", &format!("10.88.0.{number}"));
        table.replace("\"second\"", &format!("'crane-{number}'"))
    };
    tunnel.append("centre.toml", &String::from_iter((3..250).map(numbered)));
    let centre = within("centre", || tunnel.fixture.start_logging("endpoint centre.toml", "log"));
    let _crane = tunnel.start_end("crane");
    reaches("centre", "10.88.0.2");
    let peak = format!("awk '/^VmHWM/ {{ print $2 }}' /proc/{}/status", centre.pid());
    let peak_megabytes = || run(&peak).trim().parse::<u64>().unwrap() >> 10;
    let before = peak_megabytes();

    let source = within("centre", || UdpSocket::bind("0.0.0.0:0").unwrap());
    source.set_broadcast(true).unwrap();
    (0..4_000).for_each(|_| _ = source.send_to(&[0; 1_000], "10.88.0.255:7400").unwrap());
    // The device has one queue, so this follows the burst.
    // To copy the burst takes seconds of a core, and the time that the worker waits for one does not count.
    let waits =
        format!("cut -d' ' -f2 /proc/{}/task/*/schedstat | sort -n | tail -1", centre.pid());
    let waited = || Duration::from_nanos(run(&waits).trim().parse().unwrap());
    let give_up = Instant::now() + TIMEOUT - waited();
    while !pings("centre", "10.88.0.2") {
        assert!(Instant::now() < give_up + waited(), "the burst still holds up the tunnel");
    }
    let grown = peak_megabytes() - before;
    assert!(grown < 100, "{grown} MB");
}
