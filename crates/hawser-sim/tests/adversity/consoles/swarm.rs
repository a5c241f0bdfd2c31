//! Random commands, partitions, pauses and restarts of every party, which overlap freely and then heal. In the
//! second test the crane's disk is also slow or fails, and the crane boots with it, or with an old or empty one.
//!
//! `CONSOLE_SEEDS=1000..9000` plays other seeds.

use std::panic::catch_unwind;

use fastrand::Rng;
use hawser_proto::ControlRecord;
use rayon::prelude::*;

use super::port::{COMMAND_TIME, Port};
use super::{VIAS, WHOLE};
use crate::rig::*;

const STEPS: usize = 40;

#[derive(Clone, Copy, PartialEq)]
enum Disks {
    Good,
    Faulty,
}

#[test]
fn no_run_breaks_promise_7_and_each_ends_with_one_controller_that_all_agree_on() {
    play_all(Disks::Good);
}

#[test]
fn no_disk_gives_the_crane_to_a_console_that_has_lost_it_or_whose_take_has_failed() {
    play_all(Disks::Faulty);
}

/// The checker once took those numbers for another epoch's.
#[test]
fn a_console_that_wakes_may_lose_its_copies_of_messages_that_another_has_delivered() {
    play(5487, Disks::Faulty);
}

/// The checker once took that epoch for the crane's present one.
#[test]
fn a_console_that_wakes_may_lose_the_messages_of_an_epoch_that_the_crane_has_left() {
    play(73211, Disks::Faulty);
}

fn play_all(disks: Disks) {
    let seeds = std::env::var("CONSOLE_SEEDS").unwrap_or("0..60".into());
    let [first, end] =
        <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let runs: Vec<_> = (first..end)
        .into_par_iter()
        .map(|seed| catch_unwind(|| play(seed, disks)).map_err(|_| seed))
        .collect();
    let failed = Vec::from_iter(runs.iter().filter_map(|run| run.err()));
    assert_eq!(failed, [0; 0], "these seeds failed");
    let changes: usize = runs.iter().flatten().sum();
    println!("{changes} changes of controller in {} runs", runs.len());
    assert!(changes >= 3 * runs.len());
}

/// Returns how often the controller changed.
fn play(seed: u64, disks: Disks) -> usize {
    let rng = &mut Rng::with_seed(seed);
    let setup = (0..3).fold(Setup::kestrel(seed).losing(0.0), |it, path| {
        it.via(path, VIAS[rng.usize(..VIAS.len())])
    });
    let takeover_after = rng.bool().then(|| rng.u64(500 * MS..2 * SECOND));
    let mut port = Port::open(setup, rng.u8(2..=4), takeover_after);
    let mut backups = vec![None];
    for _ in 0..STEPS {
        if disks != Disks::Good {
            backups.push(port.disk().synced);
            strike_disk(&mut port, &backups, rng);
        }
        strike(&mut port, rng);
        let longest = [10 * MS, 200 * MS, 2 * SECOND][rng.usize(..3)];
        play_on(&mut port, rng.u64(..longest));
    }
    (port.disk().delay, port.disk().fails) = (0, false);
    heal(&mut port);
    play_on(&mut port, COMMAND_TIME + 2 * SECOND);
    let controller = port.controller_at(CRANE);
    assert!(port.has_decided(), "seed {seed}");
    port.expect_controller(controller);

    let (last, since) = (port.consoles[rng.usize(..port.consoles.len())], port.now());
    assert_eq!(port.take(last), Ok(()));
    port.expect_controller(Some(last));
    assert!(port.moved_after(since, last) <= 300 * MS);
    port.told(CRANE).len()
}

/// Notes each command's outcome soon after it is known.
fn play_on(port: &mut Port, span: Nanos) {
    let until = port.now() + span;
    while port.now() < until {
        let step = (until - port.now()).min(10 * MS);
        port.run(step);
        port.consoles.clone().into_iter().for_each(|end| _ = port.outcome(end));
    }
}

fn strike(port: &mut Port, rng: &mut Rng) {
    let (end, console) =
        (rng.usize(..port.ends.len()), port.consoles[rng.usize(..port.consoles.len())]);
    let is_running = |port: &mut Port, end: usize| port.ends[end].connection().is_some();
    match rng.u8(..16) {
        0..4 if is_running(port, console) => _ = port.start_take(console),
        4 | 5 if is_running(port, console) => _ = port.start_release(console),
        6 | 7 => port.partition(end, [[true, true], [true, false], [false, true]][rng.usize(..3)]),
        8 => port.set_cut(end, rng.usize(..3), [rng.bool(), rng.bool()]),
        9 if is_running(port, end) => port.change_end(end, Change::Pause),
        10 if is_running(port, end) => port.change_end(end, Change::Kill),
        11 if is_running(port, end) => port.start(end),
        12 if !port.relays.is_empty() => {
            let relay = rng.usize(..port.relays.len());
            port.start_relay(relay);
        }
        13 => heal(port),
        _ => heal_end(port, end),
    }
}

fn strike_disk(port: &mut Port, backups: &[Option<ControlRecord>], rng: &mut Rng) {
    let is_running = port.ends[CRANE].connection().is_some();
    match rng.u8(..24) {
        0 => port.disk().delay = rng.u64(..20 * MS),
        1 => port.disk().delay = rng.u64(..2 * SECOND),
        2 => port.disk().fails = true,
        3..6 => (port.disk().delay, port.disk().fails) = (0, false),
        6 | 7 if is_running => port.boot(),
        8 if is_running => port.boot_from(backups[rng.usize(..backups.len())]),
        9 if is_running => port.boot_from(None),
        _ => {}
    }
}

fn heal(port: &mut Port) {
    (0..port.ends.len()).for_each(|end| heal_end(port, end));
}

fn heal_end(port: &mut Port, end: usize) {
    port.partition(end, WHOLE);
    if port.ends[end].host.is_paused() {
        port.change_end(end, Change::Wake);
    } else if port.ends[end].connection().is_none() {
        port.start(end);
    }
}
