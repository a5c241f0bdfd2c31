//! What a service does again and again must not make it grow.

use std::net::UdpSocket;
use std::time::Duration;
use std::{fs, thread};

use hawser_testkit::{TIMEOUT, await_closed};

use crate::fixture::Service;
use crate::quickstart::{FIBRE, Quickstart};

fn kibibytes(service: &Service) -> u64 {
    let sums = fs::read_to_string(format!("/proc/{}/smaps_rollup", service.pid())).unwrap();
    let (_, rest) = sums.split_once("Anonymous:").unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

/// Its monitor and its checks call its workers a few times each second. A stack may still grow now and then.
#[test]
fn an_idle_relay_does_not_keep_growing() {
    let quickstart = Quickstart::new();
    let relay = quickstart.fixture.start("relay relay-fibre.toml");
    let sizes = [(); 9].map(|()| {
        thread::sleep(Duration::from_secs(8));
        kibibytes(&relay)
    });
    let rises = sizes.windows(2).filter(|it| it[1] > it[0]).count();
    assert!(rises <= 5, "in KiB: {sizes:?}");
}

#[test]
fn a_relay_keeps_nothing_for_an_initial_that_is_repeated() {
    let quickstart = Quickstart::new();
    let (address, mut buffer) = (quickstart.address(FIBRE), [0; 2_000]);
    let initial = {
        let in_its_place = UdpSocket::bind(address).unwrap();
        in_its_place.set_read_timeout(Some(TIMEOUT)).unwrap();
        let _sender = quickstart.fixture.start("endpoint sender.toml");
        let len = in_its_place.recv(&mut buffer).unwrap();
        buffer[..len].to_vec()
    };
    await_closed(address.port());
    let (relay, socket) =
        (quickstart.start_relay("fibre"), UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    let [before, after] = [1_000, 10_000].map(|replies| {
        let asked = (0..2 * replies).map(|_| socket.send_to(&initial, address).unwrap());
        assert_eq!(
            asked.filter(|_| socket.recv(&mut buffer).is_ok()).take(replies).count(),
            replies
        );
        kibibytes(&relay)
    });
    assert!(after < before + 300, "it grew from {before} to {after} KiB");
}
