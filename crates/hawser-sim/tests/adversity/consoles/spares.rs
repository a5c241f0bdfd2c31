//! Standbys that have an order and a capacity, a drain, a controller that limps, and a list that changes.

use hawser_proto::{Desk, Handover, PeerKey};

use super::*;

fn with_spares(seed: u64, takeover_after: Option<Nanos>) -> (Port, [usize; 2]) {
    let port = Port::open(lossless(seed), 3, takeover_after);
    let spares = [port.consoles[1], port.consoles[2]];
    (port, spares)
}

fn set_capacity(port: &mut Port, end: usize, capacity: u32) {
    let config = port.ends[end].config.clone();
    let handover = config.handover.map(|it| Handover { capacity: Some(capacity), ..it });
    port.command(end, |it, now| it.set_consoles(now, config.peers, handover));
}

#[test]
fn the_first_spare_that_has_room_gets_the_crane() {
    for seed in 0..8 {
        let (mut port, [first, second]) = with_spares(seed, Some(500 * MS));
        let is_full = seed % 2 == 1;
        set_capacity(&mut port, first, u32::from(!is_full));
        port.run(SECOND + seed * 37 * MS);
        port.change_end(A, Change::Kill);
        port.run(1_300 * MS);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(if is_full { second } else { first })]);
    }
}

#[test]
fn a_first_spare_that_cannot_hear_the_crane_only_delays_the_second() {
    let (mut port, [first, second]) = with_spares(1, Some(500 * MS));
    port.partition(first, [false, true]);
    port.change_end(A, Change::Kill);
    port.run(2_500 * MS);
    assert_eq!(port.controllers(CRANE), [Some(A), Some(second)]);
}

#[test]
fn a_crane_finds_its_controller_at_any_relay_although_a_spare_is_at_the_first() {
    for (relays, within) in [(4, SECOND), (6, 6 * SECOND)] {
        for left in 0..relays {
            let setup = Setup::one_clean_path(4).via(FIBRE, Via::Relays(relays));
            let mut port = Port::open(setup, 2, None);
            crate::meeting::lose_routes(&mut port, A, |relay| relay != left);
            port.start(A);
            port.run(within);
            port.expect_controller(Some(A));
        }
    }
}

#[test]
fn a_released_crane_can_be_taken_at_any_relay_of_four_although_a_spare_is_at_the_first() {
    for left in 0..4 {
        let mut port = Port::open(Setup::one_clean_path(4).via(FIBRE, Via::Relays(4)), 2, None);
        port.release(A).unwrap();
        crate::meeting::lose_routes(&mut port, A, |relay| relay != left);
        port.start(A);
        port.run(3 * SECOND);
        port.take(A).unwrap();
    }
}

#[test]
fn a_drain_costs_each_stream_under_50_ms() {
    for seed in 0..4 {
        let (mut port, [first, _]) = with_spares(seed, None);
        let desk = Desk::default();
        port.connection(A).set_desk(desk.clone());
        port.run(SECOND + seed * 53 * MS);
        let since = port.now();
        desk.set_draining(true);
        port.allows_yielding = true;
        port.expect_controller(Some(first));
        for stream in [MAIN, VIDEO] {
            let messages =
                port.history().messages.iter().filter(|it| it.stream == stream && it.at >= since);
            let mut times = Vec::from_iter(messages.filter_map(|it| it.delivered_at));
            times.sort_unstable();
            let gap = times.windows(2).map(|it| it[1] - it[0]).max().unwrap();
            assert!(gap < 50 * MS, "{gap} ns on stream {stream}");
        }
    }
}

/// The crane hears only the packet that confirms the take, since the console stands still before its next tick.
#[test]
fn a_console_that_was_drained_earlier_keeps_the_crane_that_it_takes() {
    for seed in 0..4 {
        let (mut port, [first, _]) = with_spares(seed, None);
        let desk = Desk::default();
        port.connection(A).set_desk(desk.clone());
        desk.set_draining(true);
        port.allows_yielding = true;
        port.run(2 * SECOND);
        desk.set_draining(false);
        port.run(SECOND + seed * 7 * MS);
        port.start_take(A).unwrap();
        for _ in 0..1_000 {
            if port.controllers(CRANE).len() < 3 {
                port.run(MS / 2);
            }
        }
        port.change_end(A, Change::Pause);
        port.run(SECOND);
        port.change_end(A, Change::Wake);
        port.run(SECOND);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(first), Some(A)]);
    }
}

#[test]
fn a_controller_that_limps_loses_the_crane_and_one_that_stalls_now_and_then_does_not() {
    for (stopped, running, moves) in
        [(300, 30, true), (100, 100, true), (400, 2_000, false), (70, 400, false)]
    {
        let (mut port, [first, _]) = with_spares(stopped, Some(500 * MS));
        port.allows_yielding = true;
        let until = port.now() + if moves { 2_500 * MS } else { 10 * SECOND };
        while port.now() < until {
            for (change, millis) in [(Change::Pause, stopped), (Change::Wake, running)] {
                port.change_end(A, change);
                port.run(millis * MS);
            }
        }
        assert_eq!(
            port.controllers(CRANE).pop(),
            Some(Some(if moves { first } else { A })),
            "{stopped} ms"
        );
    }
}

#[test]
fn a_spare_that_limps_too_follows_only_a_controller_that_has_died() {
    for (stopped, running) in [(300, 30), (110, 60)] {
        let limp = |port: &mut Port, ends: &[usize]| {
            port.allows_yielding = true;
            for _ in 0..5_000 / (stopped + running) {
                for (change, millis) in [(Change::Pause, stopped), (Change::Wake, running)] {
                    ends.iter().for_each(|&end| port.change_end(end, change));
                    port.run(millis * MS);
                }
            }
        };
        let mut port = Port::open(lossless(stopped), 2, Some(500 * MS));
        limp(&mut port, &[A, B]);
        assert_eq!(port.controllers(CRANE), [Some(A)], "{stopped} ms");
        port.change_end(A, Change::Kill);
        limp(&mut port, &[B]);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B)], "{stopped} ms");

        let (mut port, [first, second]) = with_spares(stopped, Some(500 * MS));
        limp(&mut port, &[A, first]);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(second)], "{stopped} ms");
    }
}

#[test]
fn a_radio_that_comes_and_goes_like_that_moves_nothing() {
    let (mut port, _) = with_spares(1, Some(500 * MS));
    for _ in 0..30 {
        for (cut, millis) in [(CUT, 300), (WHOLE, 30)] {
            port.partition(CRANE, cut);
            port.run(millis * MS);
        }
    }
    assert_eq!(port.controllers(CRANE), [Some(A)]);
}

#[test]
fn a_spare_that_is_removed_and_added_costs_no_message_and_takes_only_while_it_is_listed() {
    for via in VIAS {
        let mut port = Port::open(lossless(1).all_via(via), 2, None);
        let (config, since) = (port.ends[CRANE].config.clone(), port.now());
        let list = |port: &mut Port, peers: &[PeerKey]| {
            port.command(CRANE, |it, now| it.set_consoles(now, peers.into(), config.handover));
            port.run(2 * SECOND);
        };
        list(&mut port, &config.peers[..1]);
        assert!(port.take(B).is_err());
        list(&mut port, &config.peers);
        assert_eq!(
            (port.missed(since..port.now() - 100 * MS).0, port.epochs_of(MAIN, CRANE).len()),
            (0, 1)
        );
        assert_eq!(port.take(B), Ok(()));
    }
}

fn stall(port: &mut Port, ends: &[usize], [stopped, running]: [Nanos; 2], times: usize) {
    for _ in 0..times {
        for (change, millis) in [(Change::Pause, stopped), (Change::Wake, running)] {
            ends.iter().for_each(|&end| port.change_end(end, change));
            port.run(millis * MS);
        }
    }
}

#[test]
fn a_controller_whose_stalls_are_long_loses_the_crane_too() {
    for times in [[1_500, 1_500], [1_900, 100], [800, 1_200]] {
        let (mut port, [first, _]) = with_spares(1, Some(2 * SECOND));
        port.allows_yielding = true;
        stall(&mut port, &[A], times, 8);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(first)], "{times:?}");
    }
}

/// A standby that is short of time is of some use, and a controller that hears nothing is of none.
#[test]
fn a_spare_that_stalls_follows_a_controller_that_does_not_hear_unless_it_is_as_deaf() {
    for via in VIAS {
        let mut port = Port::open(lossless(1).all_via(via), 2, Some(500 * MS));
        for times in 3..9 {
            port.partition(CRANE, [true, false]);
            stall(&mut port, &[B], [300, 30], times);
            port.partition(CRANE, WHOLE);
            stall(&mut port, &[B], [300, 30], 12);
        }
        assert_eq!(port.controllers(CRANE), [Some(A)], "{via:?}");
        stall(&mut port, &[B], [300, 300], 8);
        port.partition(A, [false, true]);
        stall(&mut port, &[B], [300, 300], 4);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B)], "{via:?}");
    }
}

#[test]
fn a_fault_that_makes_each_controller_deaf_moves_the_crane_about_every_five_seconds() {
    let mut port = Port::open(lossless(1), 2, Some(500 * MS));
    port.partition(A, [false, true]);
    port.run(1_500 * MS);
    port.partition(A, WHOLE);
    port.partition(B, [false, true]);
    port.run(4 * SECOND);
    assert_eq!(port.controllers(CRANE), [Some(A), Some(B)]);
    port.run(2 * SECOND);
    assert_eq!(port.controllers(CRANE), [Some(A), Some(B), Some(A)]);
}

#[test]
fn stalls_that_are_over_move_nothing() {
    for is_spare_off in [true, false] {
        let mut port = Port::open(lossless(1), 2, Some(SECOND));
        if is_spare_off {
            port.change_end(B, Change::Kill);
        }
        stall(&mut port, if is_spare_off { &[A] } else { &[A, B] }, [250, 50], 30);
        port.run(4 * SECOND);
        port.start(B);
        port.run(SECOND);
        stall(&mut port, &[A], [250, 2_000], 1);
        assert_eq!(port.controllers(CRANE), [Some(A)]);
    }
}

#[test]
fn a_stall_does_not_cost_the_first_spare_its_place_after_a_controller_that_has_died() {
    for seed in 0..8 {
        let (mut port, [first, _]) = with_spares(seed, Some(500 * MS));
        port.run(SECOND + seed * 37 * MS);
        stall(&mut port, &[first], [300 + seed * 29, 50], 1);
        port.change_end(A, Change::Kill);
        port.run(1_300 * MS);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(first)], "seed {seed}");
    }
}

#[test]
fn a_spare_that_is_idle_notices_its_own_stalls() {
    let mut port = Port::open(lossless(1), 2, Some(500 * MS));
    port.fall_silent();
    stall(&mut port, &[B], [600, 10], 1);
    port.quiet = false;
    stall(&mut port, &[A], [250, 50], 7);
    assert_eq!(port.controllers(CRANE), [Some(A)]);
}

#[test]
fn a_crane_that_no_console_hears_keeps_its_controller() {
    for via in VIAS {
        let mut port = Port::open(lossless(1).all_via(via), 2, Some(SECOND));
        for millis in [1_900, 3_000, 4_100, 5_200] {
            for (cut, millis) in [([true, false], millis), (WHOLE, 1_000)] {
                port.partition(CRANE, cut);
                port.run(millis * MS);
            }
        }
        assert_eq!(port.controllers(CRANE), [Some(A)], "{via:?}");
    }
}
