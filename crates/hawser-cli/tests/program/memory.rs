//! What a service does again and again must not make it grow.

use std::time::Duration;
use std::{fs, thread};

use crate::quickstart::Quickstart;

/// Its monitor and its checks call its workers a few times each second. A stack may still grow now and then.
#[test]
fn an_idle_relay_does_not_keep_growing() {
    let quickstart = Quickstart::new();
    let relay = quickstart.fixture.start("relay relay-fibre.toml");
    let sizes = [(); 9].map(|()| {
        thread::sleep(Duration::from_secs(8));
        let sums = fs::read_to_string(format!("/proc/{}/smaps_rollup", relay.pid())).unwrap();
        let (_, rest) = sums.split_once("Anonymous:").unwrap();
        rest.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    });
    let rises = sizes.windows(2).filter(|it| it[1] > it[0]).count();
    assert!(rises <= 5, "in KiB: {sizes:?}");
}
