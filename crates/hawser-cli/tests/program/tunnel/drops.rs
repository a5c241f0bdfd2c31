//! What becomes of the packets that a tunnel does not carry.

use std::io::{self, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::StreamStatus;
use hawser_testkit::eventually;
use rustix::process::Signal;

use super::{Ends, Tunnel, endpoint, may_make_devices, on};
use crate::fixture::Service;
use crate::namespace::{run, within};

fn pause(end: &Service) {
    end.signal(Signal::STOP);
    eventually("every thread has stopped", || {
        let threads = run(&format!("cat /proc/{}/task/*/status", end.pid()));
        threads.lines().filter(|line| line.starts_with("State:")).all(|it| it.contains("stopped"))
    });
}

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
        pause(&ends.centre);
        (0..count).for_each(|_| _ = application.send_to(b"packet", "10.88.0.2:9").unwrap());
        ends.centre.signal(Signal::CONT);
        assert_eq!(overflowed() > overflowed_before, overflows);
        eventually("all are accounted for", || accounted_for() >= before + count);
        assert!(accounted_for() < before + count + 100);
    }
    ends.centre
        .wait_for(|it| matches!(it, Event::Refused { reason, .. } if reason.contains("device")));
}

/// The queue is many turns' reading, and the last packet must be as old as the first.
#[test]
fn no_packet_that_has_waited_out_its_deadline_in_the_device_is_delivered() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    let ends = tunnel.start();
    let application = within("centre", || UdpSocket::bind("10.88.0.1:0").unwrap());
    let server = within("crane", || UdpSocket::bind("10.88.0.2:9").unwrap());
    server.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    pause(&ends.centre);
    (0..4_000).for_each(|_| _ = application.send_to(b"old", "10.88.0.2:9").unwrap());
    thread::sleep(Duration::from_millis(200));
    ends.centre.signal(Signal::CONT);
    let mut bytes = [0; 3];
    eventually("a new packet arrives", || {
        application.send_to(b"new", "10.88.0.2:9").unwrap();
        server.recv(&mut bytes).is_ok()
    });
    assert_eq!(&bytes, b"new");
    eventually("all are numbered losses", || {
        stream("crane", "tunnel.other").messages.lost >= 4_000
    });
}

#[test]
fn a_full_queue_of_the_device_gets_its_numbers_at_a_stop() {
    const COUNT: u64 = 4_000;
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    tunnel.fixture.edit("centre.toml", "metrics", "threads = 1\nmetrics");
    let Ends { mut centre, _crane } = tunnel.start();
    let application = within("centre", || UdpSocket::bind("10.88.0.1:0").unwrap());
    pause(&centre);
    (0..COUNT).for_each(|_| _ = application.send_to(b"packet", "10.88.0.2:9").unwrap());
    centre.signal(Signal::TERM);
    centre.stop(Signal::CONT);
    let last = |event| if let Event::EpochEnded { next, .. } = event { next } else { 0 };
    let numbered = centre.last_events().into_iter().map(last).max();
    assert!(numbered > Some(COUNT), "{numbered:?}");
}

fn stream(host: &str, name: &str) -> StreamStatus {
    endpoint(host).streams().find(|stream| stream.name == name).unwrap().clone()
}

/// Sends to the centre in so many TCP flows with this DSCP, as fast as it can, until the test ends.
fn upload(dscp: u32, flows: usize) {
    let server = within("centre", || TcpListener::bind("10.88.0.1:0").unwrap());
    let connect = |_| within("crane", || TcpStream::connect(server.local_addr().unwrap()).unwrap());
    // All connect first, since an urgent flow leaves no room for another's handshake.
    for mut client in Vec::from_iter((0..flows).map(connect)) {
        socket2::SockRef::from(&client).set_tos_v4(dscp << 2).unwrap();
        // Every kernel has this one, and a queue alone does not slow it down.
        socket2::SockRef::from(&client).set_tcp_congestion(b"reno").unwrap();
        let server = server.try_clone().unwrap();
        thread::spawn(move || io::copy(&mut server.accept().unwrap().0, &mut io::sink()));
        thread::spawn(move || while client.write_all(&[0; 1 << 16]).is_ok() {});
    }
}

#[test]
fn the_drops_that_slow_tcp_down_raise_an_alarm_only_in_a_class_of_high_priority() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    // The paths are slow, and the queue short, so that TCP soon fills it.
    for file in ["crane.toml", "centre.toml"] {
        let text = tunnel.fixture.read(file).replace("500ms", "60ms");
        let slow = |line: &str| {
            if line.starts_with("rate") { "rate = '2Mbit/s'\n".into() } else { format!("{line}\n") }
        };
        tunnel.fixture.write(file, &String::from_iter(text.lines().map(slow)));
    }
    let _ends = tunnel.start();
    for (dscp, name, is_raised) in
        [(8, "tunnel.bulk.back", false), (46, "tunnel.urgent.back", true)]
    {
        // TCP also slows down when the paths reorder its packets, so one flow may never fill the queue.
        upload(dscp, 4);
        for host in ["crane", "centre"] {
            eventually(&format!("{name} misses at the {host}, with the alarm {is_raised}"), || {
                let StreamStatus { miss_ratio, troubles, .. } = stream(host, name);
                miss_ratio > 0.001 && troubles.contains(&Fault::DeadlineMissed) == is_raised
            });
        }
    }
}

#[test]
fn a_path_that_loses_a_downloads_packets_raises_the_alarm() {
    let Some(()) = may_make_devices() else { return };
    let tunnel = Tunnel::new();
    // With only one path and no redundancy, nothing makes up for a loss.
    for file in ["crane.toml", "centre.toml"] {
        let text = tunnel.fixture.read(file).replace("0ms\" }", "0ms\", policy = 'copies' }");
        tunnel.fixture.write(file, &text[..text.rfind("[[peer.path]]").unwrap()]);
    }
    let text = tunnel.fixture.read("crane.toml");
    let line = text.lines().find(|it| it.starts_with("connect")).unwrap();
    let centre = line.split('"').nth(1).unwrap();
    let [near, far] =
        ["127.0.0.1:7000", "0.0.0.0:0"].map(|it| within("crane", || UdpSocket::bind(it).unwrap()));
    far.connect(centre).unwrap();
    tunnel.fixture.edit("crane.toml", centre, "127.0.0.1:7000");
    thread::spawn(move || drop_some_long_datagrams(&near, &far));
    let _ends = tunnel.start();
    upload(8, 1);
    eventually("the centre raises the alarm", || {
        let StreamStatus { messages, troubles, .. } = stream("centre", "tunnel.bulk.back");
        messages.received > 500 && troubles.contains(&Fault::DeadlineMissed)
    });
}

/// Forwards both ways until the test ends, but for every thirtieth long datagram from `near`.
fn drop_some_long_datagrams(near: &UdpSocket, far: &UdpSocket) {
    let (mut up, mut down) = ([0; 2_000], [0; 2_000]);
    let (_, client) = near.peek_from(&mut up).unwrap();
    let client = Mutex::new(client);
    thread::scope(|scope| {
        scope.spawn(|| {
            loop {
                far.recv(&mut down)
                    .and_then(|len| near.send_to(&down[..len], *client.lock().unwrap()))
                    .ok();
            }
        });
        let mut long = 0_u64;
        while let Ok((len, from)) = near.recv_from(&mut up) {
            *client.lock().unwrap() = from;
            long += u64::from(len > 1_000);
            if len <= 1_000 || !long.is_multiple_of(30) {
                far.send(&up[..len]).ok();
            }
        }
    });
}
