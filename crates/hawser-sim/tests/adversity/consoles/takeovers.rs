//! A takeover that races the controller's restart, the end of an outage, or a queue.

use hawser_sim::scenario::Hop;
use hawser_testkit::seeds::on_seeds;

use super::*;

/// Its handshake ends after the time is up, but it has begun before.
#[test]
fn a_controller_that_restarts_just_within_the_time_keeps_the_crane() {
    let mut lost = Vec::new();
    for (via, early) in VIAS.into_iter().flat_map(|via| [5, 30, 60, 110].map(|ms| (via, ms * MS))) {
        for (seed, has_fibre) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
            let mut port = Port::open(lossless(30 + seed).all_via(via), 2, Some(SECOND));
            if !has_fibre {
                port.set_cut(A, FIBRE, CUT);
            }
            port.run(SECOND + seed * 23 * MS);
            port.change_end(A, Change::Kill);
            port.run(SECOND - early);
            port.start(A);
            port.run(2 * SECOND);
            if port.controllers(CRANE) != [Some(A)] {
                lost.push((via, early / MS, seed, has_fibre));
            }
        }
    }
    assert!(lost.is_empty(), "the standby has taken over: {lost:?}");
}

fn run_in_a_rush(port: &mut Port, span: Nanos) {
    for _ in 0..span / (10 * MS) {
        for end in [CRANE, A, B] {
            let now = port.ends[end].host.clock.read(port.now());
            port.connection(end).note_rush(now);
        }
        port.run(10 * MS);
    }
}

#[test]
fn in_a_rush_relays_that_fail_and_return_are_no_reason_for_a_takeover() {
    on_seeds([1], |run| {
        let mut port = Port::open(lossless(run.seed).all_via(Via::Relays(4)), 2, Some(500 * MS));
        port.fall_silent();
        for dead in [9, 9, 9, 9, 12, 12, 12, 12] {
            let mut relays = Vec::from_iter(0..port.relays.len());
            port.rng.shuffle(&mut relays);
            relays[..dead].iter().for_each(|&relay| port.change_relay(relay, Change::Kill));
            run_in_a_rush(&mut port, 2 * SECOND);
            for &relay in &relays[..dead] {
                port.start_relay(relay);
                run_in_a_rush(&mut port, 400 * MS);
            }
            assert_eq!(port.controllers(CRANE), [Some(A)]);
        }
    });
}

/// The crane has missed one keep-alive, and has backed off when its outage ends. The controller has noticed nothing.
#[test]
fn a_rush_does_not_make_the_cranes_own_outage_a_reason_for_a_takeover() {
    on_seeds([1], |run| {
        let mut port = Port::open(lossless(run.seed), 2, Some(500 * MS));
        for (end, millis) in [(CRANE, 5_000), (A, 3_000)] {
            port.ends[end].config.keep_alive = TimeDelta::from_millis(millis);
            port.start(end);
            port.run(SECOND);
        }
        port.fall_silent();
        for outage in [500, 700, 1_100, 1_700] {
            port.partition(CRANE, CUT);
            while !port.connection(CRANE).is_calling() {
                run_in_a_rush(&mut port, 10 * MS);
            }
            run_in_a_rush(&mut port, outage * MS);
            port.partition(CRANE, WHOLE);
            run_in_a_rush(&mut port, 2 * SECOND);
        }
        assert!(!port.controllers(CRANE).contains(&Some(B)));
    });
}

/// An end calls a distant relay seldom, so the standby may find the first that returns before the controller does.
#[test]
fn relays_that_return_one_by_one_are_no_reason_for_a_takeover() {
    on_seeds([8_810, 8_815, 8_818], |run| {
        let setup = lossless(run.seed).all_via(Via::Relays(8)).streams(1, 20);
        let mut port = Port::open(setup, 2, Some(500 * MS));
        for _ in 0..24 {
            (0..port.relays.len()).for_each(|relay| port.change_relay(relay, Change::Kill));
            let (outage, relays) = (port.rng.u64(2 * SECOND..3 * SECOND), port.relays.len());
            port.run(outage);
            let first = port.rng.usize(..relays);
            port.start_relay(first);
            port.run(2 * SECOND);
            assert_eq!(port.controllers(CRANE), [Some(A)]);
        }
    });
}

#[test]
fn a_queue_that_delays_all_consoles_alike_is_no_reason_for_a_takeover() {
    for (limit, queue) in [(500, 900), (500, 1_900), (1_000, 1_500), (1_000, 4_000)] {
        for via in [VIAS[0], VIAS[2]] {
            // It grows by 20 ms in every 40, and then stands.
            let setup = (1..=queue / 20).fold(Setup::one_clean_path(1).all_via(via), |it, step| {
                it.slowing(Hop::Far, 4 * SECOND + step * 40 * MS, step as f64 * 20.0)
            });
            let mut port = Port::open(setup, 2, Some(limit * MS));
            port.run(15 * SECOND);
            assert_eq!(port.controllers(CRANE), [Some(A)], "{via:?}, {queue} ms");
        }
    }
}

#[test]
fn a_queue_that_delays_only_the_controller_is_a_reason_for_a_takeover() {
    let mut port = Port::open(Setup::one_clean_path(1).all_via(VIAS[2]), 2, Some(SECOND));
    let (from, mut queue) = (port.address(A, FIBRE), std::collections::VecDeque::new());
    port.partition(A, [true, false]);
    // It passes 10 ms of datagrams in every 20.
    for step in 0..350 {
        queue.push_back(port.overhear(10 * MS));
        let passed = queue.drain(..step % 2).flatten();
        passed.filter(|it| it.from == from).for_each(|it| _ = port.inject(&it));
    }
    assert_eq!(port.controllers(CRANE), [Some(A), Some(B)]);
}

#[test]
fn a_spare_can_take_a_crane_at_any_relay_of_the_pool() {
    for relays in [3, 4, 6] {
        for left in 0..relays {
            let setup = Setup::one_clean_path(4).via(FIBRE, Via::Relays(relays));
            let mut port = Port::open(setup, 2, None);
            let spare = port.consoles[1];
            crate::meeting::lose_routes(&mut port, spare, |relay| relay != left);
            port.start(spare);
            port.run(15 * SECOND);
            port.take(spare).unwrap();
        }
    }
}

#[test]
fn a_controller_that_sends_but_does_not_hear_is_replaced_unless_the_standby_is_as_deaf() {
    for (via, limit) in VIAS.into_iter().flat_map(|via| [(via, 500 * MS), (via, 2 * SECOND)]) {
        let mut port = Port::open(lossless(1).all_via(via), 2, Some(limit));
        let outages = (0..12).map(|it| (CRANE, [true, false], limit + it * it * 30 * MS));
        for (end, cut, length) in outages.chain([(A, [false, true], limit - 100 * MS)]) {
            port.partition(end, cut);
            port.run(length);
            port.partition(end, WHOLE);
            port.run(4 * SECOND);
        }
        assert_eq!(port.controllers(CRANE), [Some(A)], "{via:?}");
        port.partition(A, [false, true]);
        port.run(limit + SECOND);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B)], "{via:?}");
    }
}

#[test]
fn a_controller_that_does_not_hear_is_replaced_although_it_has_nothing_to_send() {
    for (via, limit) in VIAS.into_iter().flat_map(|via| [(via, 500 * MS), (via, 2 * SECOND)]) {
        let mut port = Port::open(lossless(1).all_via(via), 2, Some(limit));
        port.fall_silent();
        port.partition(A, [false, true]);
        port.run(limit + SECOND);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B)], "{via:?}, {limit}");
    }
}

#[test]
fn a_cranes_own_outage_does_not_give_it_to_a_standby_that_knows_nothing_of_it() {
    for via in VIAS {
        let mut port = Port::open(lossless(1).all_via(via), 2, Some(SECOND));
        port.partition(CRANE, [true, true]);
        port.run(2 * SECOND);
        port.start(B);
        // The crane hears its controller a moment before that hears the crane.
        port.partition(A, [false, true]);
        port.partition(CRANE, WHOLE);
        port.run(500 * MS);
        port.partition(A, WHOLE);
        port.run(4 * SECOND);
        assert_eq!(port.controllers(CRANE), [Some(A)], "{via:?}");
    }
}

/// Each of these consoles is dead and then runs for so many milliseconds, again and again for 12 s.
fn crash_in_a_loop(port: &mut Port, ends: &[usize], (dead, alive): (u64, u64)) {
    for _ in 0..12_000 / (dead + alive) {
        ends.iter().for_each(|&end| port.change_end(end, Change::Kill));
        port.run(dead * MS);
        ends.iter().for_each(|&end| port.start(end));
        port.run(alive * MS);
    }
}

fn quick_loops() -> impl Iterator<Item = (Via, (u64, u64))> {
    let loops = [(20, 230), (100, 400), (300, 200), (800, 150), (700, 700)];
    VIAS.into_iter().flat_map(move |via| loops.map(|it| (via, it)))
}

#[test]
fn a_controller_in_a_loop_of_crashes_loses_the_crane_to_the_first_standby_that_is_not() {
    for (via, times) in quick_loops() {
        for (crashing, sound) in [(&[A][..], B), (&[A, B], C)] {
            let mut port = Port::open(lossless(1).all_via(via), 3, Some(SECOND));
            port.allows_yielding = true;
            crash_in_a_loop(&mut port, crashing, times);
            assert_eq!(port.controllers(CRANE), [Some(A), Some(sound)], "{via:?}, {times:?}");
        }
    }
}

#[test]
fn a_loop_of_crashes_at_all_consoles_or_at_the_crane_moves_nothing() {
    for (via, times) in quick_loops() {
        for crashing in [&[A, B][..], &[CRANE]] {
            let mut port = Port::open(lossless(1).all_via(via), 2, Some(SECOND));
            crash_in_a_loop(&mut port, crashing, times);
            port.expect_controller(Some(A));
        }
    }
}

#[test]
fn crashes_that_cost_under_a_fifth_of_the_time_move_nothing() {
    let mut port = Port::open(lossless(1), 2, Some(500 * MS));
    (0..3).for_each(|_| crash_in_a_loop(&mut port, &[A], (150, 1_300)));
    port.expect_controller(Some(A));
}

/// The controller is further away than the standby, so the standby is the first to answer after the fade.
#[test]
fn a_fade_of_only_the_cranes_own_sending_is_no_reason_for_a_takeover() {
    #[derive(Clone, Copy, Debug)]
    enum Meanwhile {
        CameraStarts,
        ControllerRestarts,
        CraneRestarts,
    }
    let mut lost = Vec::new();
    for case in [Meanwhile::CameraStarts, Meanwhile::ControllerRestarts, Meanwhile::CraneRestarts] {
        for (via, limit) in VIAS.into_iter().flat_map(|via| [(via, 500 * MS), (via, SECOND)]) {
            for fade in [760, 900, 1_300, 1_800, 3_000, 7_000] {
                let mut port = Port::open(lossless(fade).all_via(via), 2, Some(limit));
                for end in [CRANE, A, B] {
                    port.ends[end].config.keep_alive = TimeDelta::from_secs(5);
                    port.start(end);
                    port.run(SECOND);
                }
                port.fall_silent();
                port.run(2 * SECOND);
                if let Meanwhile::CraneRestarts = case {
                    port.start(CRANE);
                    port.run(100 * MS);
                }
                port.partition(CRANE, [true, false]);
                if let Meanwhile::ControllerRestarts = case {
                    port.start(A);
                }
                port.quiet = false;
                port.traffic[MAIN].per_second = 0;
                port.run(fade * MS);
                port.partition(A, [false, true]);
                port.partition(CRANE, WHOLE);
                port.run(150 * MS);
                port.partition(A, WHOLE);
                port.run(3 * SECOND);
                if port.controllers(CRANE).contains(&Some(B)) {
                    lost.push((case, via, limit / MS, fade));
                }
            }
        }
    }
    assert!(lost.is_empty(), "the standby has taken over: {lost:?}");
}
