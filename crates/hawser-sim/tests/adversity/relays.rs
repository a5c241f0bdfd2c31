//! A relay that crashes or is paused costs redundancy for a moment, and nothing else.

use crate::rig::*;

const STREAMS: usize = 16;

/// From now, how long until the relay carries half of its streams again, and all of them.
fn time_to_return(rig: &mut Rig, relay: usize) -> (u64, u64) {
    let (since, mut half) = (rig.now(), None);
    for waited in (5..3_000).step_by(5) {
        rig.run(5 * MS);
        // Carrying a stream means sending its data on now, not once having emptied a socket.
        let streams = rig.streams_since(relay, since + 1).len();
        half = half.or((streams >= STREAMS / 2).then_some(waited));
        if streams == STREAMS {
            return (half.unwrap(), waited);
        }
    }
    panic!("some streams never came back");
}

fn outages(name: &str, fail: fn(&mut Rig, usize), mend: fn(&mut Rig, usize)) {
    let mut slow = Vec::new();
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        let mut rig = Setup::kestrel(path as u64).streams(STREAMS, 500).open();
        for outage_ms in [40, 300, 1_500, 6_000] {
            fail(&mut rig, path);
            rig.run(outage_ms * MS);
            mend(&mut rig, path);
            let (half, all) = time_to_return(&mut rig, path);
            println!(
                "{name} for {outage_ms} ms on path {path}: half in {half} ms, all in {all} ms"
            );
            slow.extend((half > 200 || all > 1_000).then_some((path, outage_ms, half, all)));
            rig.run(2 * SECOND);
        }
        rig.settle();
        rig.expect_one_epoch();
        assert!(
            (0..rig.ends.len()).all(|end| rig.alarms(end).is_empty()),
            "an honest relay was blamed"
        );
    }
    assert_eq!(slow, []);
}

#[test]
fn a_relay_that_returns_empty_has_half_its_streams_in_200_ms_and_all_in_a_second() {
    outages("dead", |rig, relay| rig.change_relay(relay, Change::Kill), Rig::start_relay);
}

#[test]
fn a_relay_that_wakes_stale_has_half_its_streams_in_200_ms_and_all_in_a_second() {
    outages(
        "paused",
        |rig, relay| rig.change_relay(relay, Change::Pause),
        |rig, relay| rig.change_relay(relay, Change::Wake),
    );
}

#[test]
fn a_relay_that_wakes_to_a_full_socket_sends_no_flood() {
    for (path, pause_ms) in [(FIBRE, 30), (FIBRE, 3_000), (FIVE_G, 100), (MICROWAVE, 3_000)] {
        let mut rig = Setup::kestrel(pause_ms).losing(0.05).streams(8, 2_000).open();
        let start = rig.now();
        rig.change_relay(path, Change::Pause);
        rig.run(pause_ms * MS);
        let waiting = rig.relays[path].host.backlog();
        assert!(pause_ms < 3_000 || waiting == RELAY_SOCKET, "only {waiting} are waiting");
        rig.overhear(0);
        rig.change_relay(path, Change::Wake);
        let burst: usize = rig.overhear(0).iter().map(Datagram::wire_len).sum();
        let rate = rig.ends[CRANE].config.paths[path].rate.0 * 8;
        let burst_ms = burst as f64 * 8e3 / rate as f64;
        println!(
            "path {path}, woken after {pause_ms} ms to {waiting} datagrams: sent {burst_ms:.1} ms' worth"
        );
        assert!(burst_ms < 11.0);
        rig.run(10 * SECOND);
        rig.expect_the_promise(start);
    }
}

#[test]
fn a_relay_that_holds_an_old_epochs_window_never_mixes_it_into_the_new() {
    let mut rig = Setup::kestrel(5).open();
    for end in [CONSOLE, CRANE, CONSOLE] {
        rig.change_relay(FIVE_G, Change::Pause);
        rig.start(end);
        rig.run(400 * MS);
        rig.change_relay(FIVE_G, Change::Wake);
        rig.run(2 * SECOND);
    }
    rig.expect_no_miss(rig.now() - SECOND);
    assert_eq!(rig.epochs(CRANE).len(), 4);
    assert_eq!(rig.alarms(CRANE), []);
}

#[test]
fn an_end_whose_address_changes_keeps_its_epoch_and_gets_its_path_back() {
    for end in [CONSOLE, CRANE] {
        let mut rig = Setup::one_clean_path(6).open();
        rig.change_address(end, FIBRE);
        rig.run(200 * MS);
        let since = rig.now();
        rig.run(SECOND);
        rig.expect_no_miss(since);
        rig.expect_one_epoch();
    }
}
