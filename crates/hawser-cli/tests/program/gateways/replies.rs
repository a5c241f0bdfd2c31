//! Each reply of a two-way server arrives, or is in a line.

use std::collections::HashSet;
use std::net::UdpSocket;

use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually};

use super::{Ends, TWO_WAY, network};
use crate::namespace::run;

/// The server has had one request, and its socket is connected to that client.
fn asked() -> (Ends, UdpSocket) {
    let server = UdpSocket::bind("127.0.0.1:7301").unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    let ends = Ends::towards(TWO_WAY, "127.0.0.1:7301", "5s");
    ends.send(0, 8);
    server.connect(server.recv_from(&mut []).unwrap().1).unwrap();
    (ends, server)
}

#[test]
fn the_replies_to_an_entry_that_a_reload_has_changed_or_removed_are_counted() {
    let Some(()) = network() else { return };
    for (old, new) in [("'5s'", "'6s'"), ("'plc'", "'other'")] {
        let (ends, server) = asked();
        ends.fixture.edit("crane.toml", old, new);
        ends.fixture.run(&format!("reload {}", ends.crane.pid()));
        (0..50).for_each(|_| _ = server.send(b"late").unwrap());
        let refused = |it| if let Event::Refused { count, .. } = it { count } else { 0 };
        eventually("all are refused", || {
            ends.events_at_crane().into_iter().map(refused).sum::<u64>() == 50
        });
    }
}

#[test]
fn the_replies_that_a_busy_client_has_no_room_for_are_numbered_losses() {
    let Some(()) = network() else { return };
    let (ends, server) = asked();
    socket2::SockRef::from(&ends.client).set_recv_buffer_size(20_000).unwrap();
    (0..100).for_each(|_| _ = server.send(&[0; 1_000]).unwrap());
    let (mut lost, mut next) = (0, 0);
    while next < 100 {
        if let Event::Lost(it) = ends.console.wait_for(|it| matches!(it, Event::Lost(_))) {
            (lost, next) = (lost + it.count, it.first + it.count);
        }
    }
    ends.client.set_nonblocking(true).unwrap();
    let read = std::iter::from_fn(|| ends.client.recv(&mut []).ok()).count();
    assert_eq!(read as u64 + lost, 100);
}

/// The second has a table of the host that the first does not write, as in another container.
#[test]
fn an_endpoint_that_shares_no_file_takes_no_port_of_a_neighbour_that_has_stopped() {
    let Some(()) = network() else { return };
    run("mount -t tmpfs none /dev/shm && echo 40000 40599 >/proc/sys/net/ipv4/ip_local_port_range");
    let server = UdpSocket::bind("127.0.0.1:7301").unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    let ask = |ends: &Ends, clients: std::ops::Range<u16>| {
        Vec::from_iter(clients.map(|port| {
            UdpSocket::bind(("127.0.0.1", port)).unwrap().send_to(b"read", ends.front).unwrap();
            server.recv_from(&mut []).unwrap().1.port()
        }))
    };
    let first = Ends::towards(TWO_WAY, "127.0.0.1:7301", "5s");
    let mut used = ask(&first, 20_000..20_050);
    run("rm /dev/shm/hawser-ports");
    let second = Ends::towards(TWO_WAY, "127.0.0.1:7301", "5s");
    used.extend(ask(&first, 20_050..20_100));
    hawser_testkit::eventually("the second has heard of them", || {
        let table = std::fs::read("/dev/shm/hawser-ports").unwrap();
        used.iter().all(|&it| table.as_chunks::<8>().0.get(usize::from(it)) > Some(&[0; 8]))
    });
    drop(first);
    assert!(ask(&second, 20_000..20_100).iter().all(|it| !used.contains(it)));
}

/// Each pair of ends has its own directories. So it is for two users, and for a service that has lost its files.
#[test]
fn an_endpoint_with_other_files_takes_no_port_of_one_that_has_stopped() {
    let Some(()) = network() else { return };
    run("mount -t tmpfs none /dev/shm && echo 40000 40599 >/proc/sys/net/ipv4/ip_local_port_range");
    let (server, mut used) = (UdpSocket::bind("127.0.0.1:7301").unwrap(), HashSet::new());
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    for _ in 0..2 {
        let ends = Ends::towards(TWO_WAY, "127.0.0.1:7301", "5s");
        // Above the ports that the ends may have reserved.
        for port in 20_000..20_100 {
            UdpSocket::bind(("127.0.0.1", port)).unwrap().send_to(b"read", ends.front).unwrap();
            assert!(
                used.insert(server.recv_from(&mut []).unwrap().1.port()),
                "a late reply could go astray"
            );
        }
    }
}
