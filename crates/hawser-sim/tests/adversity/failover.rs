//! A relay's death or stall is noticed by its heartbeats, which cost the radios nothing and cause no needless change.

use std::collections::BTreeSet;

use hawser_sim::scenario::ThreadKeys;
use rayon::prelude::*;

use crate::rig::*;

/// The two relays of 5G.
const POOL: [usize; 2] = [FIVE_G, FIVE_G + 1];
/// A datagram's head and its tag.
const HEARTBEAT_LEN: usize = 16;

/// With the fibre cut, video goes this way, and commands the other. Also returns the active relay and the standby.
fn in_a_cut(seed: u64, video: Direction) -> (Rig, [usize; 2]) {
    let setup = Setup::kestrel(seed).losing(0.05).via(FIVE_G, Via::Relays(2));
    let mut rig = setup.also(Direction::Back, Priority::Normal).build();
    let commands = usize::from(video == Direction::Forward);
    rig.traffic[commands] = Traffic { per_second: 100, lengths: 100..=100 };
    let mut rig = rig.open();
    rig.cut_at_cranes(FIBRE, true);
    rig.run(SECOND + seed % 20 * MS);
    let pool = by_use(&rig);
    (rig, pool)
}

/// The active relay, and the standby.
fn by_use(rig: &Rig) -> [usize; 2] {
    let mut pool = POOL;
    pool.sort_by_key(|&it| rig.streams_since(it, rig.now() - 100 * MS).is_empty());
    pool
}

/// The milliseconds from `since` until this relay has passed on some video.
fn carries_video_after(rig: &Rig, relay: usize, since: Nanos) -> Option<u64> {
    let video = rig.tap().forwarded[relay].iter().find(|it| it.at > since && it.wire_len > 1_200);
    video.map(|it| (it.at - since) / MS)
}

/// Checks that the standby carries the video within `limit` ms, and returns the mean of the milliseconds of video that are lost.
fn lost_in_a_failover(video: Direction, change: Change, limit: u64) -> f64 {
    let play = |seed| {
        let (mut rig, [active, standby]) = in_a_cut(seed, video);
        let since = rig.now();
        rig.change_relay(active, change);
        rig.run(SECOND);
        assert_eq!(rig.epochs_of(MAIN, CRANE).len(), 1);
        (carries_video_after(&rig, standby, since), rig.missed(since - 60 * MS..since + 500 * MS).0)
    };
    let runs: Vec<_> = (0..40).into_par_iter().map(play).collect();
    let lost = runs.iter().map(|it| it.1).sum::<usize>() as f64 / 2.0 / runs.len() as f64;
    println!("{video:?}, {change:?}: {lost} ms in {runs:?}");
    let in_time = runs.iter().filter(|it| it.0.is_some_and(|ms| ms <= limit)).count();
    // A burst may take the first packets.
    assert!(in_time >= 36 && runs.iter().all(|it| it.0.is_some_and(|ms| ms <= limit + 30)));
    lost
}

#[test]
fn video_to_a_crane_leaves_a_relay_that_dies_or_stalls_at_once() {
    for change in [Change::Kill, Change::Pause] {
        assert!(lost_in_a_failover(Direction::Forward, change, 60) <= 5.0);
    }
}

/// It needs the radio twice, and the crane may get the news over the microwave.
#[test]
fn video_from_a_crane_leaves_a_relay_that_dies_or_stalls_at_once() {
    let lost = [Change::Kill, Change::Pause].map(|it| lost_in_a_failover(Direction::Back, it, 115));
    // Until the aim is met, it must get no worse.
    assert!(lost.iter().all(|&it| it <= 12.0));
    hawser_testkit::known_bug("Z36", "ms of video", || {
        assert!(lost.iter().all(|&it| it <= 5.0), "{lost:?} ms of video are lost");
    });
}

#[test]
fn a_relay_that_has_come_back_is_a_standby_as_quick_as_before() {
    let (mut rig, mut pool) = in_a_cut(1, Direction::Forward);
    for _ in 0..4 {
        let ([active, standby], since) = (pool, rig.now());
        rig.change_relay(active, Change::Kill);
        rig.run(SECOND);
        assert!(carries_video_after(&rig, standby, since).is_some_and(|ms| ms <= 60));
        rig.start_relay(active);
        rig.run(SECOND);
        pool.reverse();
    }
}

#[test]
fn fades_and_stalls_that_are_not_the_relays_or_are_short_change_no_relay() {
    type Fault = fn(&mut Rig, usize, bool);
    fn pause(is_on: bool) -> Change {
        if is_on { Change::Pause } else { Change::Wake }
    }
    let faults: [(&str, Fault, u64); 7] = [
        ("the crane's radio", |rig, _, it| rig.set_cut(CRANE, FIVE_G, [it; 2]), 100),
        ("the wired hop", |rig, _, it| rig.set_cut(CONSOLE, FIVE_G, [it; 2]), 60),
        ("its way back", |rig, _, it| rig.set_cut(CONSOLE, FIVE_G, [false, it]), 60),
        ("the console", |rig, _, it| rig.change_end(CONSOLE, pause(it)), 100),
        ("the crane", |rig, _, it| rig.change_end(CRANE, pause(it)), 100),
        (
            "both relays",
            |rig, _, it| POOL.iter().for_each(|&relay| rig.change_relay(relay, pause(it))),
            100,
        ),
        ("the relay", |rig, active, it| rig.change_relay(active, pause(it)), 30),
    ];
    let cases = Vec::from_iter(faults.iter().flat_map(|it| (0..20).map(move |seed| (it, seed))));
    let changes = |&(&(name, fault, longest), seed): &(&(&'static str, Fault, u64), u64)| {
        let video = [Direction::Forward, Direction::Back][seed as usize % 2];
        let (mut rig, [active, standby]) = in_a_cut(seed, video);
        let since = rig.now();
        // The first differs by the seed, since a hop that has lost packets is no longer watched.
        for length in [longest * (seed + 1) / 20, longest, longest / 2] {
            fault(&mut rig, active, true);
            rig.run(length * MS);
            fault(&mut rig, active, false);
            rig.run(300 * MS);
        }
        carries_video_after(&rig, standby, since).map(|ms| (name, seed, ms))
    };
    assert_eq!(cases.par_iter().filter_map(changes).collect::<Vec<_>>(), []);
}

#[test]
fn heartbeats_fill_only_the_pauses_of_a_wired_hop_that_is_in_use() {
    let count = |rig: &mut Rig| {
        rig.overhear(0);
        let all = rig.overhear(SECOND);
        let to = |address| {
            all.iter().filter(|it| it.bytes.len() == HEARTBEAT_LEN && it.to == address).count()
        };
        let wired = to(rig.address(CONSOLE, FIVE_G));
        assert_eq!(all.iter().filter(|it| it.bytes.len() == HEARTBEAT_LEN).count(), wired);
        wired
    };
    assert!(count(&mut in_a_cut(1, Direction::Back).0) <= 10);
    let (mut rig, _) = in_a_cut(1, Direction::Forward);
    assert!((50..=250).contains(&count(&mut rig)));
    rig.fall_silent();
    assert_eq!(count(&mut rig), 0);

    for seed in 0..8 {
        let setup = Setup::kestrel(seed).via(FIVE_G, Via::Relays(2));
        let mut on_a_radio = setup.each_path(|it| std::mem::swap(&mut it.near, &mut it.far)).open();
        on_a_radio.run(SECOND);
        assert_eq!(count(&mut on_a_radio), 0, "seed {seed}");
    }
}

/// The cranes are the initiators here, so the centre must tell them to move.
#[test]
fn a_centre_that_only_responds_notices_it_too() {
    let setup = Setup::kestrel(1).losing(0.0).via(FIVE_G, Via::Relays(2)).streams(4, 500);
    let mut setup = setup.each_path(|it| {
        std::mem::swap(&mut it.near, &mut it.far);
        (it.far.shared, it.far.rate_mbit) = (Some(true), Some(10_000.0));
    });
    setup.scenario.receiver_thread = Some(ThreadKeys { connections: 4, ..ThreadKeys::default() });
    let mut rig = setup.open();
    rig.cut_at_cranes(FIBRE, true);
    rig.run(SECOND);
    let ([active, standby], since) = (by_use(&rig), rig.now());
    rig.change_relay(active, Change::Kill);
    rig.run(100 * MS);
    let carried = rig.tap().forwarded[standby].iter().filter(|it| it.at > since);
    assert_eq!(BTreeSet::from_iter(carried.map(|it| it.connection.0)).len(), 4);
}
