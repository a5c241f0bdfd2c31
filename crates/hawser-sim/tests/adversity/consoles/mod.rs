//! Hand-over between consoles that have their own keys. Each [`Port`] is also judged by promise 7 when it is dropped.

mod aside;
mod disks;
mod invitations;
mod order;
mod port;
mod share_of_the_hop;
mod spares;
mod swarm;
mod takeovers;
mod unlisted;

use hawser_proto::testing::{HopPayload, TestHops};
use hawser_proto::{ConnectionEvent, DropReason, HandoverError, Outbox, TimeDelta};

use self::port::{Port, VIDEO};
use crate::rig::*;

const A: usize = CONSOLE;
const B: usize = 2;
const C: usize = 3;
const CUT: [bool; 2] = [true; 2];
const WHOLE: [bool; 2] = [false; 2];
const VIAS: [Via; 3] = [Via::Relays(1), Via::Relays(3), Via::Direct { listener: End::Receiver }];

fn lossless(seed: u64) -> Setup {
    Setup::kestrel(seed).losing(0.0)
}

/// B has taken the crane while A was cut off, so A does not know. A still is.
fn with_a_stale_console(setup: Setup) -> Port {
    let mut port = Port::open(setup, 3, None);
    port.partition(A, CUT);
    assert_eq!(port.take(B), Ok(()));
    port.run(2 * SECOND);
    port
}

#[test]
fn the_first_console_takes_control_and_the_standbys_disturb_nothing() {
    for via in VIAS {
        let mut port = Port::open(lossless(1).all_via(via), 8, Some(500 * MS));
        port.run(3 * SECOND);
        port.expect_controller(Some(A));
        port.expect_no_miss(0);
        assert_eq!(port.epochs(CRANE).len(), 2, "{via:?}");
        assert!(port.consoles.iter().all(|&end| port.alarms(end).is_empty()));
        let stats = port.connection(B).stats();
        assert!(
            stats.standing_by && stats.paths.iter().all(|path| path.obstacle.is_none()),
            "{stats:?}"
        );
    }
}

/// A standby calls through several relays of a pool, and a take repeats itself within one answer's interval.
#[test]
fn sound_consoles_are_never_over_the_cranes_rate() {
    for via in VIAS {
        let mut port = Port::open(lossless(1).all_via(via), 3, Some(500 * MS));
        port.run(2 * SECOND);
        assert_eq!(port.take(B), Ok(()));
        port.run(SECOND);
        let mut drops = port.ends[CRANE].drops().unwrap().refused();
        assert_eq!(drops.find(|it| it.0 == DropReason::OverRate).unwrap().1, 0, "{via:?}");
    }
}

#[test]
fn a_command_moves_both_streams_within_300_ms_and_everyone_is_told() {
    for (cuts_fibre, via) in [false, true].into_iter().flat_map(|cut| VIAS.map(|via| (cut, via))) {
        let mut times = Vec::new();
        for seed in 0..5 {
            let mut port = Port::open(Setup::kestrel(seed).losing(0.01).all_via(via), 3, None);
            port.cut_at_cranes(FIBRE, cuts_fibre);
            for console in [B, C, A, B] {
                port.run(SECOND);
                let (since, old) = (port.now(), port.controllers(CRANE).pop().flatten().unwrap());
                assert_eq!(port.take(console), Ok(()));
                port.run(500 * MS);
                times.push(port.moved_after(since, console) / MS);
                assert_eq!(port.controllers(old).pop(), Some(Some(console)));
            }
            assert_eq!(port.controllers(CRANE), [A, B, C, A, B].map(Some));
        }
        times.sort_unstable();
        println!("{via:?}, fibre cut: {cuts_fibre}: {times:?} ms");
        assert!(times.iter().all(|&time| time <= 300), "{via:?}: {times:?}");
    }
}

/// The times of takes in which nothing is lost but in one fade of 50 ms. It begins after 10 ms for each phase.
fn takes_on_the_microwave_alone(phases: std::ops::Range<u64>) -> Vec<Nanos> {
    Vec::from_iter(phases.map(|phase| {
        let mut port = Port::open(lossless(phase), 2, None);
        [FIBRE, FIVE_G].into_iter().for_each(|path| port.cut_at_cranes(path, true));
        port.run(SECOND);
        let since = port.now();
        assert_eq!(port.start_take(B), Ok(()));
        for (is_fading, span) in [(false, phase * 10 * MS), (true, 50 * MS), (false, SECOND)] {
            port.cut_at_cranes(MICROWAVE, is_fading);
            port.run(span);
        }
        port.moved_after(since, B) / MS
    }))
}

/// The console's first message leaves after 160 ms.
#[test]
fn a_fade_during_the_handshake_of_a_take_costs_only_its_own_length() {
    let times = takes_on_the_microwave_alone(0..16);
    assert!(times.iter().all(|&time| time <= 300), "{times:?} ms");
}

#[test]
fn a_command_moves_both_streams_within_300_ms_on_the_microwave_alone() {
    let times = takes_on_the_microwave_alone(0..24);
    println!("on the microwave alone: {times:?} ms");
    assert!(times.iter().all(|&time| time <= 300), "too slow: {times:?} ms");
}

/// By its file it is a standby, and its new process has not yet heard that it is in control.
#[test]
fn a_console_that_has_restarted_and_is_cut_off_can_still_release() {
    for via in VIAS {
        let mut port = Port::open(lossless(3).all_via(via), 2, None);
        assert_eq!(port.take(B), Ok(()));
        port.partition(B, [true; 2]);
        port.start(B);
        port.run(SECOND);
        assert_eq!(port.release(B), Err(HandoverError::NoAnswer));
        port.partition(B, [false; 2]);
        port.run(3 * SECOND);
        assert_eq!([CRANE, B].map(|end| port.controller_at(end)), [None; 2], "{via:?}");
    }
}

/// Its messages are far more than a relay passes for a console that is not in control.
#[test]
fn a_console_that_sends_much_still_hears_soon_that_it_has_lost_the_crane() {
    for seed in 0..10 {
        let mut port = Port::open(Setup::one_clean_path(seed), 2, None);
        port.traffic[MAIN] = Traffic { per_second: 30_000, lengths: 100..=100 };
        port.run(200 * MS);
        assert_eq!(port.take(B), Ok(()));
        port.run(200 * MS);
        assert_eq!(port.controller_at(A), Some(B), "seed {seed}");
    }
}

/// It only prints the figures for the journal, since a burst of losses on every path has no bound.
#[test]
#[ignore = "a measurement"]
fn the_time_of_a_hand_over_at_the_worst_everyday_losses() {
    for cut in 0..3 {
        let mut times = Vec::new();
        for seed in 100..150 {
            let mut port = Port::open(Setup::kestrel(seed), 3, None);
            (0..cut).for_each(|path| port.cut_at_cranes(path, true));
            for console in [B, C, A, B] {
                port.run(SECOND);
                let since = port.now();
                let outcome = port.take(console);
                port.run(2 * SECOND);
                times.push(outcome.map_or(u64::MAX, |()| port.moved_after(since, console) / MS));
            }
        }
        times.sort_unstable();
        let over = times.iter().filter(|&&time| time > 300).count();
        println!(
            "{cut} paths cut: median {} ms, worst {} ms, {over} of 200 over 300 ms",
            times[100], times[199]
        );
    }
}

#[test]
fn an_idle_crane_stays_idle_beside_its_standbys_and_is_still_taken_at_once() {
    for via in VIAS {
        let mut port = Port::open(lossless(2).all_via(via), 3, Some(500 * MS));
        port.fall_silent();
        for _ in 0..50 {
            port.run(100 * MS);
            assert!(
                [A, B, C, CRANE].iter().all(|&end| port.connection(end).stats().idle),
                "{via:?}"
            );
        }
        let since = port.now();
        port.quiet = false;
        assert_eq!(port.take(B), Ok(()));
        port.expect_controller(Some(B));
        assert!(port.moved_after(since, B) <= 300 * MS);
    }
}

#[test]
fn a_released_crane_has_no_console_and_falls_idle_until_one_takes_it() {
    for via in VIAS {
        let mut port = Port::open(lossless(3).all_via(via), 2, Some(500 * MS));
        assert_eq!(port.release(B), Err(HandoverError::NotInControl));
        let since = port.now();
        assert_eq!(port.release(A), Ok(()));
        assert!(port.now() - since <= 300 * MS);
        port.expect_controller(None);
        let (missed, sent) = port.missed_of(MAIN, since + 1..port.now());
        assert_eq!(missed, sent, "no command follows a release");
        port.fall_silent();
        for _ in 0..30 {
            port.run(100 * MS);
            assert!([A, B, CRANE].iter().all(|&end| port.connection(end).stats().idle), "{via:?}");
        }
        port.quiet = false;
        assert_eq!(port.take(A), Ok(()));
        port.expect_controller(Some(A));
    }
}

#[test]
fn a_console_that_has_released_does_not_take_over_after_the_crane_restarts() {
    let mut port = Port::open(lossless(4), 2, Some(500 * MS));
    port.partition(B, CUT);
    assert_eq!(port.release(A), Ok(()));
    port.start(CRANE);
    port.run(3 * SECOND);
    assert_eq!(port.controllers(CRANE), [Some(A), None, None]);
}

#[test]
fn a_release_that_is_cut_off_stops_the_commands_and_arrives_later() {
    let mut port = Port::open(lossless(5), 2, None);
    port.partition(A, CUT);
    assert_eq!(port.release(A), Err(HandoverError::NoAnswer));
    port.partition(A, WHOLE);
    port.expect_controller(None);
}

#[test]
fn a_release_fails_if_a_standby_has_taken_over_before_it_arrives() {
    let mut port = Port::open(lossless(5), 2, Some(500 * MS));
    port.partition(A, CUT);
    port.start_release(A).unwrap();
    port.run(1_600 * MS);
    port.partition(A, WHOLE);
    // A hears the same as if its release had stopped the crane, and B had then taken it.
    assert_eq!(port.await_outcome(A), Err(HandoverError::NoAnswer));
    assert_eq!(port.controllers(CRANE), [Some(A), Some(B)]);
    port.expect_controller(Some(B));
}

#[test]
fn a_release_that_has_stopped_the_crane_is_unconfirmed_if_a_take_comes_before_its_answer() {
    let mut port = Port::open(lossless(5), 2, None);
    port.partition(A, [false, true]);
    port.start_release(A).unwrap();
    port.run(500 * MS);
    assert_eq!(port.take(B), Ok(()));
    // The answers from before the take are still on their way to the cut.
    port.run(300 * MS);
    port.partition(A, WHOLE);
    assert_eq!(port.controllers(CRANE), [Some(A), None, Some(B)]);
    assert_eq!(port.await_outcome(A), Err(HandoverError::NoAnswer));
    port.expect_controller(Some(B));
}

#[test]
fn a_release_is_refused_if_a_take_that_its_console_has_missed_came_first() {
    let mut port = Port::open(lossless(5), 2, None);
    port.partition(A, CUT);
    assert_eq!(port.take(B), Ok(()));
    port.run(200 * MS);
    port.start_release(A).unwrap();
    port.partition(A, WHOLE);
    assert_eq!(port.await_outcome(A), Err(HandoverError::NotInControl));
    port.expect_controller(Some(B));
}

#[test]
fn a_release_that_stops_the_crane_succeeds_at_any_moment_of_a_standbys_restart() {
    for after in 0..40 {
        let mut port = Port::open(Setup::one_clean_path(after).all_via(VIAS[2]), 2, None);
        assert_eq!(port.take(B), Ok(()));
        port.change_end(B, Change::Kill);
        port.run(SECOND);
        port.start(B);
        port.run(after * 3 * MS);
        assert_eq!(port.release(B), Ok(()), "after {} ms", after * 3);
        assert_eq!(port.controller_at(CRANE), None);
    }
}

#[test]
fn a_release_that_is_given_again_succeeds_when_it_arrives() {
    let mut port = Port::open(lossless(5), 2, None);
    port.partition(A, CUT);
    assert_eq!(port.release(A), Err(HandoverError::NoAnswer));
    port.start_release(A).unwrap();
    port.partition(A, WHOLE);
    assert_eq!(port.await_outcome(A), Ok(()));
    port.expect_controller(None);
}

#[test]
fn a_console_that_has_just_restarted_can_release_too() {
    let mut port = Port::open(lossless(17), 2, None);
    port.start(A);
    assert_eq!(port.release(A), Ok(()));
    port.expect_controller(None);
}

#[test]
fn a_standby_takes_over_after_the_configured_silence_and_never_after_a_shorter_one() {
    type Fault = fn(&mut Port, bool);
    let pause: Fault = |port, on| port.change_end(A, if on { Change::Pause } else { Change::Wake });
    let faults: [Fault; 3] =
        [pause, |port, on| port.partition(A, [on; 2]), |port, on| port.partition(A, [on, false])];
    for (fault, via) in faults.into_iter().flat_map(|fault| VIAS.map(|via| (fault, via))) {
        let mut port = Port::open(lossless(6).all_via(via), 2, Some(SECOND));
        for silence in [200, 500, 850, 850].map(|ms| ms * MS) {
            fault(&mut port, true);
            port.run(silence);
            fault(&mut port, false);
            port.run(300 * MS);
        }
        assert_eq!(port.controllers(CRANE), [Some(A)], "{via:?}");
        let since = port.now();
        fault(&mut port, true);
        port.run(2 * SECOND);
        let moved = port.moved_after(since, B);
        assert!((SECOND..1_700 * MS).contains(&moved), "{via:?}: {moved}");
        // The old console does not take it back.
        fault(&mut port, false);
        port.run(2 * SECOND);
        port.expect_controller(Some(B));
    }
}

#[test]
fn an_idle_controller_that_dies_is_replaced_too() {
    for via in VIAS {
        let mut port = Port::open(lossless(7).all_via(via), 2, Some(SECOND));
        port.fall_silent();
        port.change_end(A, Change::Kill);
        port.run(SECOND);
        assert_eq!(port.controllers(CRANE), [Some(A)]);
        port.run(1_500 * MS);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B)], "{via:?}");
    }
}

#[test]
fn without_a_configured_time_no_standby_takes_over() {
    let mut port = Port::open(lossless(8), 2, None);
    port.change_end(A, Change::Kill);
    port.run(20 * SECOND);
    assert_eq!(port.controllers(CRANE), [Some(A)]);
}

#[test]
fn the_cranes_own_outage_is_no_reason_for_a_takeover() {
    let mut port = Port::open(lossless(9), 2, Some(SECOND));
    port.partition(CRANE, CUT);
    port.run(5 * SECOND);
    // The standby's route recovers first.
    port.partition(A, CUT);
    port.partition(CRANE, WHOLE);
    port.run(800 * MS);
    port.partition(A, WHOLE);
    port.expect_controller(Some(A));
    assert_eq!(port.controllers(CRANE), [Some(A)]);
}

#[test]
fn an_idle_cranes_own_restart_or_outage_is_no_reason_for_a_takeover() {
    let outages = [0, 12_000, 13_300, 14_600, 15_900, 17_200].map(|ms| ms * MS);
    for (via, outage) in VIAS.into_iter().flat_map(|via| outages.map(|it| (via, it))) {
        let mut port = Port::open(lossless(19).all_via(via), 2, Some(500 * MS));
        for end in [CRANE, A, B] {
            port.ends[end].config.keep_alive = TimeDelta::from_secs(5);
            port.start(end);
            port.run(SECOND);
        }
        port.fall_silent();
        if outage == 0 {
            port.start(CRANE);
        }
        port.partition(CRANE, CUT);
        port.run(outage);
        port.partition(CRANE, WHOLE);
        port.run(12 * SECOND);
        assert!(port.controllers(CRANE).iter().all(|&it| it == Some(A)), "{via:?}, {outage}");
    }
}

#[test]
fn whoever_restarts_the_controller_keeps_the_crane_and_is_back_within_500_ms() {
    for via in VIAS {
        let mut port = Port::open(lossless(10).all_via(via), 3, Some(500 * MS));
        assert_eq!(port.take(B), Ok(()));
        for end in [CRANE, B, A, C, CRANE] {
            port.run(2 * SECOND);
            let since = port.now();
            port.start(end);
            port.expect_controller(Some(B));
            assert!(port.moved_after(since, B) <= 500 * MS, "{via:?}, end {end}");
        }
        assert!(port.controllers(CRANE)[1..].iter().all(|&it| it == Some(B)));
    }
}

#[test]
fn after_a_restart_the_last_controller_wins_although_an_old_one_is_nearer() {
    for via in VIAS {
        let mut port = with_a_stale_console(lossless(11).all_via(via));
        port.change_end(CRANE, Change::Kill);
        port.partition(A, WHOLE);
        port.set_cut(B, FIBRE, CUT);
        port.run(SECOND);
        port.start(CRANE);
        port.expect_controller(Some(B));
        assert_eq!(port.controllers(CRANE), [A, B, B].map(Some), "{via:?}");
    }
}

#[test]
fn an_old_console_never_has_a_restarted_crane() {
    let mut port = with_a_stale_console(lossless(12));
    port.partition(B, CUT);
    port.start(CRANE);
    port.partition(A, WHOLE);
    port.run(2 * SECOND);
    port.partition(B, WHOLE);
    port.expect_controller(Some(B));
    assert_eq!(port.controllers(CRANE), [A, B, B].map(Some));
}

#[test]
fn an_old_term_never_beats_a_later_command_even_if_the_cranes_clock_went_back() {
    let steps = [0, -3_600 * SECOND as i64];
    for (step, keeps_disk) in steps.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut port = with_a_stale_console(lossless(13));
        port.partition(B, CUT);
        port.step_wall_clock(CRANE, step);
        port.boot_from(None);
        assert_eq!(port.take(C), Ok(()));
        if keeps_disk {
            port.boot()
        } else {
            port.boot_from(None)
        }
        port.run(2 * SECOND);
        [A, B].into_iter().for_each(|end| port.partition(end, WHOLE));
        port.expect_controller(None);
        assert_eq!(port.take(C), Ok(()), "{step}, {keeps_disk}");
        port.expect_controller(Some(C));
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B), None, Some(C), None, Some(C)]);
    }
}

#[test]
fn of_two_commands_at_once_one_wins_and_the_other_is_told_that_it_failed() {
    for (seed, lead) in (0..).zip([0, 1, 5, 10].map(|ms| ms * MS)) {
        let mut port = Port::open(lossless(seed), 3, None);
        port.start_take(B).unwrap();
        port.run(lead);
        port.start_take(C).unwrap();
        assert_eq!(port.start_take(C), Err(HandoverError::InProgress));
        let outcomes = [B, C].map(|end| port.await_outcome(end));
        let winner = if outcomes[0].is_ok() { B } else { C };
        assert!(
            outcomes.contains(&Ok(())) && outcomes.contains(&Err(HandoverError::Overtaken)),
            "{outcomes:?}"
        );
        port.expect_controller(Some(winner));
        assert_eq!(port.controllers(CRANE), [Some(A), Some(winner)]);
        assert_eq!(port.controllers(B + C - winner), [Some(A), Some(winner)]);
    }
}

#[test]
fn a_command_that_has_failed_has_no_effect_when_its_packets_come_later() {
    let mut port = Port::open(Setup::one_clean_path(14).all_via(VIAS[2]), 2, None);
    port.overhear(0);
    port.start_take(B).unwrap();
    // The Initiation has passed. All that follows is held.
    port.run(5 * MS);
    port.partition(B, [true, false]);
    assert_eq!(port.await_outcome(B), Err(HandoverError::NoAnswer));
    let (from, recorded) = (port.address(B, FIBRE), port.overhear(0));
    port.change_end(B, Change::Kill);
    recorded.iter().filter(|it| it.from == from).for_each(|it| _ = port.inject(it));
    port.run(SECOND);
    assert_eq!(port.controllers(CRANE), [Some(A)]);
    port.expect_no_miss(0);
}

/// The crane's offer waits in the console's socket, and is read before the console's next tick.
#[test]
fn a_take_whose_time_is_over_does_nothing_when_its_paused_console_goes_on() {
    let mut port = Port::open(Setup::one_clean_path(20).all_via(VIAS[2]), 2, None);
    port.change_end(CRANE, Change::Pause);
    port.start_take(B).unwrap();
    port.run(100 * MS);
    port.change_end(B, Change::Pause);
    port.run(5 * SECOND);
    port.change_end(CRANE, Change::Wake);
    port.run(300 * MS);
    port.change_end(B, Change::Wake);
    assert_eq!(port.await_outcome(B), Err(HandoverError::NoAnswer));
    port.expect_controller(Some(A));
}

/// The first control packets of a session that has ended long ago come after the second command.
#[test]
fn a_take_is_not_confirmed_by_the_answer_to_an_earlier_one() {
    let mut port = Port::open(Setup::one_clean_path(21).all_via(VIAS[2]), 2, None);
    port.start_take(B).unwrap();
    while port.controller_at(CRANE) != Some(B) {
        port.overhear(MS / 10);
    }
    let to = port.address(B, FIBRE);
    port.partition(B, [false, true]);
    let held = port.overhear(100 * MS);
    assert_eq!(port.await_outcome(B), Err(HandoverError::NoAnswer));
    assert_eq!(port.take(A), Ok(()));
    port.start_take(B).unwrap();
    held.iter().filter(|it| it.to == to).for_each(|it| _ = port.inject(it));
    assert_eq!(port.await_outcome(B), Err(HandoverError::NoAnswer));
    assert_eq!(port.controller_at(CRANE), Some(A));
}

#[test]
fn taking_a_crane_that_is_already_this_consoles_changes_nothing() {
    let mut port = Port::open(lossless(15), 2, None);
    assert_eq!(port.take(A), Ok(()));
    assert_eq!(
        port.command(CRANE, hawser_proto::Connection::take),
        Err(HandoverError::NotAConsole)
    );
    port.expect_no_miss(0);
    assert_eq!(port.epochs_of(VIDEO, CRANE).len(), 1);
}

/// The crane's last packets of the old session are still on their way when the command is given.
#[test]
fn a_console_that_has_just_lost_the_crane_is_not_told_that_it_has_it() {
    for seed in 0..8 {
        let mut port = Port::open(lossless(seed), 2, None);
        port.start_take(B).unwrap();
        while port.controller_at(CRANE) != Some(B) {
            port.run(MS);
        }
        let outcome = port.take(A);
        port.run(SECOND);
        port.expect_controller(Some(if outcome.is_ok() { A } else { B }));
    }
}

#[test]
fn a_console_that_the_crane_no_longer_lists_cannot_take_it() {
    for via in VIAS {
        let mut port = Port::open(lossless(16).all_via(via), 2, Some(500 * MS));
        port.ends[CRANE].config.peers.pop();
        port.start(CRANE);
        port.run(SECOND);
        let since = port.now();
        assert_eq!(port.take(B), Err(HandoverError::NoAnswer));
        port.expect_no_miss(since);
        assert!(!port.events(B).any(|it| matches!(it, ConnectionEvent::NewEpoch(_))));
    }
}

#[test]
fn a_standby_that_floods_its_relay_costs_the_controller_nothing() {
    let mut port = Port::open(Setup::one_clean_path(18), 2, None);
    port.change_end(B, Change::Kill);
    let (from, since) = (port.address(B, FIBRE), port.now());
    let (mut hops, mut outbox) = (TestHops::new(&port.ends[B].config, [7; 32]), Outbox::default());
    let junk = HopPayload { kind: kind::SOURCE, path: FIBRE, body: vec![0xab; 1_200] };
    let mut passed = 0;
    for millis in 0..2_000 {
        let (now, crane) = (port.ends[B].host.clock.read(port.now()), port.address(CRANE, FIBRE));
        for datagram in port.overhear(MS) {
            passed += usize::from(
                datagram.to == crane && datagram.bytes.windows(64).any(|it| it == [0xab; 64]),
            );
            if datagram.to == from {
                hops.receive(now, datagram.from, &datagram.bytes);
            }
        }
        if millis % 20 == 0 {
            hops.poll(now, &mut outbox);
        }
        // This is about its token's rate. With the commands, it is more than the crane's hop takes.
        (0..4 + millis % 2).for_each(|_| hops.send(&junk, &mut outbox));
        for (transmit, bytes) in outbox.iter() {
            _ = port.inject(&Datagram { from, to: transmit.to, bytes: bytes.into() });
        }
        outbox.clear();
    }
    // A sixteenth of 45 Mbit/s is 280 of them a second.
    assert!((400..600).contains(&passed), "{passed}");
    port.expect_no_miss(since);
    assert_eq!(port.alarms(CRANE), []);
}
