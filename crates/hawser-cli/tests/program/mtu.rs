//! MTU black holes: a hop silently drops datagrams that the configured MTU of 1,500 bytes allows.

use hawser_testkit::eventually;

use crate::proxy::Proxy;
use crate::quickstart::{PATHS, Quickstart, RECEIVER, SENDER};

/// The longest IP packet that the hop passes, in bytes.
const REAL_MTU: usize = 1_200;
/// The IPv4 and UDP headers.
const HEADERS: usize = 28;

/// Whether a line of `hawser status` names this path, and an MTU that passes and wastes under 5%.
fn names_mtu(status: &str, path: &str) -> bool {
    let passes = |size| (REAL_MTU * 95 / 100..=REAL_MTU).contains(&size);
    status.lines().filter(|line| line.contains("MTU") && line.contains(path)).any(|line| {
        let line = line.replace(',', "");
        line.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse).any(passes)
    })
}

/// Puts a black hole between `end` and the relay of each of `holed`. No message fits through it whole.
fn is_named_and_messages_arrive(end: &str, holed: &[&str], per_second: u32) {
    the_same_on_a_link(end, holed, per_second, <[u8]>::len);
}

/// `size` gives the bytes that a datagram takes on the link.
fn the_same_on_a_link(end: &str, holed: &[&str], per_second: u32, size: fn(&[u8]) -> usize) {
    let quickstart = Quickstart::new();
    let proxies = Vec::from_iter(holed.iter().map(|path| Proxy::insert(&quickstart, end, path)));
    for proxy in &proxies {
        proxy.filter(move |_, datagram| HEADERS + size(datagram) <= REAL_MTU);
    }
    let source = quickstart.source(per_second, |_| REAL_MTU);
    let sink = quickstart.sink("receiver", RECEIVER, &source);
    let _running = (quickstart.start_relays(), quickstart.start_ends());

    sink.flows();
    let mut shown = Vec::new();
    eventually("the sender's status names exactly the holed paths", || {
        let status = quickstart.status(SENDER);
        let lines =
            Vec::from_iter(status.lines().filter(|it| it.contains("MTU")).map(String::from));
        if lines != shown {
            println!("{status}");
            shown = lines;
        }
        PATHS.iter().all(|path| names_mtu(&status, path) == holed.contains(path))
    });
    sink.flows();
}

#[test]
fn a_slow_stream_passes_black_holes_on_every_path() {
    is_named_and_messages_arrive("sender", &PATHS, 20);
}

#[test]
fn a_fast_stream_passes_black_holes_on_every_path() {
    is_named_and_messages_arrive("sender", &PATHS, 500);
}

#[test]
fn a_stream_passes_black_holes_behind_every_relay() {
    is_named_and_messages_arrive("receiver", &PATHS, 500);
}

#[test]
fn a_black_hole_on_one_path_is_named_though_it_costs_no_message() {
    is_named_and_messages_arrive("sender", &["fibre"], 500);
}

/// A VPN that compresses passes any number of zeros, but no long datagram of encrypted bytes.
#[test]
fn a_link_that_compresses_does_not_seem_wider_than_it_is() {
    the_same_on_a_link("sender", &PATHS, 500, |datagram| {
        datagram.chunks(32).filter(|it| *it != [0; 32]).map(<[u8]>::len).sum()
    });
}
