//! A relay that crashes or is paused costs redundancy for a moment, and nothing else.

use crate::harbour::*;

const STREAMS: usize = 16;

/// From now, how long until the relay carries half of its streams again, and all of them.
fn time_to_return(harbour: &mut Harbour, station: usize) -> (u64, u64) {
    let (since, mut half) = (harbour.now, None);
    for waited in (5..3_000).step_by(5) {
        harbour.run(5 * MS);
        // Carrying a stream means sending its data on now, not once having emptied a socket.
        let streams = harbour.stations[station].streams_since(since + 1).len();
        half = half.or((streams >= STREAMS / 2).then_some(waited));
        if streams == STREAMS {
            return (half.unwrap(), waited);
        }
    }
    panic!("some streams never came back");
}

fn outages(name: &str, fail: fn(&mut Harbour, usize), mend: fn(&mut Harbour, usize)) {
    let mut slow = Vec::new();
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        let mut harbour = Plan::kestrel(path as u64).streams(STREAMS, 500).open();
        for outage_ms in [40, 300, 1_500, 6_000] {
            fail(&mut harbour, path);
            harbour.run(outage_ms * MS);
            mend(&mut harbour, path);
            let (half, all) = time_to_return(&mut harbour, path);
            println!(
                "{name} for {outage_ms} ms on path {path}: half in {half} ms, all in {all} ms"
            );
            slow.extend((half > 200 || all > 1_000).then_some((path, outage_ms, half, all)));
            harbour.run(2 * SECOND);
        }
        harbour.settle();
        harbour.expect_one_epoch();
        assert!(
            harbour.ends.iter().all(|end| end.alarms().is_empty()),
            "an honest relay was blamed"
        );
    }
    assert_eq!(slow, []);
}

#[test]
fn a_relay_that_returns_empty_has_half_its_streams_in_200_ms_and_all_in_a_second() {
    outages(
        "dead",
        |harbour, station| harbour.stations[station].relay = None,
        Harbour::start_relay,
    );
}

#[test]
fn a_relay_that_wakes_stale_has_half_its_streams_in_200_ms_and_all_in_a_second() {
    outages("paused", Harbour::pause_relay, Harbour::wake_relay);
}

#[test]
fn a_relay_that_wakes_to_a_full_socket_sends_no_flood() {
    for (path, pause_ms) in [(FIBRE, 30), (FIBRE, 3_000), (FIVE_G, 100), (MICROWAVE, 3_000)] {
        let mut harbour = Plan::kestrel(pause_ms).losing(0.05).streams(8, 2_000).open();
        let start = harbour.now;
        harbour.pause_relay(path);
        harbour.run(pause_ms * MS);
        let waiting = harbour.stations[path].socket.as_ref().unwrap().len();
        assert!(pause_ms < 3_000 || waiting == Station::SOCKET, "only {waiting} are waiting");
        harbour.overhear(0);
        harbour.wake_relay(path);
        let burst: usize = harbour.overhear(0).iter().map(Datagram::wire_len).sum();
        let rate = harbour.ends[CRANE].config.paths[path].rate.0 * 8;
        let burst_ms = burst as f64 * 8e3 / rate as f64;
        println!(
            "path {path}, woken after {pause_ms} ms to {waiting} datagrams: sent {burst_ms:.1} ms' worth"
        );
        assert!(burst_ms < 11.0);
        harbour.run(10 * SECOND);
        harbour.expect_the_promise(start);
    }
}

#[test]
fn a_relay_that_holds_an_old_epochs_window_never_mixes_it_into_the_new() {
    let mut harbour = Plan::kestrel(5).open();
    for end in [CONSOLE, CRANE, CONSOLE] {
        harbour.pause_relay(FIVE_G);
        harbour.start(end);
        harbour.run(400 * MS);
        harbour.wake_relay(FIVE_G);
        harbour.run(2 * SECOND);
    }
    harbour.expect_no_miss(harbour.now - SECOND);
    assert_eq!(harbour.ends[CRANE].epochs().len(), 4);
    assert_eq!(harbour.ends[CRANE].alarms(), []);
}

#[test]
fn an_end_whose_address_changes_keeps_its_epoch_and_gets_its_path_back() {
    for end in [CONSOLE, CRANE] {
        let mut harbour = Plan::one_clean_path(6).open();
        harbour.rebind(end, FIBRE);
        harbour.run(200 * MS);
        let since = harbour.now;
        harbour.run(SECOND);
        harbour.expect_no_miss(since);
        harbour.expect_one_epoch();
    }
}
