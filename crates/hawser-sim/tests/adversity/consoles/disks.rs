//! A crane that boots, and whose disk is slow, fails, or is old or empty.

use hawser_proto::{Alarm, Desk, HandoverError, Obstacle};

use super::port::Port;
use super::{A, B, C, CUT, VIAS, WHOLE, lossless, with_a_stale_console};
use crate::rig::*;

/// Restarts each console with `take_waiting`.
fn taking_waiting(mut port: Port) -> Port {
    for end in port.consoles.clone() {
        port.ends[end].config.handover.as_mut().unwrap().take_waiting = true;
        port.start(end);
    }
    port.expect_controller(Some(A));
    port
}

#[test]
fn after_a_boot_with_any_disk_nothing_is_delivered_until_a_take() {
    for case in 0..12 {
        let (releases, consoles_restart) = (case & 1 == 1, case & 2 == 2);
        let mut port = Port::open(lossless(15), 2, Some(500 * MS));
        let old = port.disk().synced;
        // Only the console that gives the command knows of it.
        port.partition(if releases { B } else { A }, CUT);
        assert_eq!(if releases { port.release(A) } else { port.take(B) }, Ok(()));
        let disk = [port.disk().synced, old, None][case / 4];
        port.boot_from(disk);
        for end in [A, B] {
            if consoles_restart {
                port.start(end);
            }
            port.partition(end, WHOLE);
        }
        port.run(2 * SECOND);
        port.expect_controller(None);
        assert_eq!(port.take(B), Ok(()), "case {case}");
        port.expect_controller(Some(B));
    }
}

#[test]
fn no_timer_ends_the_wait_for_a_take_and_everyone_is_told() {
    for via in VIAS {
        let mut port = Port::open(lossless(7).all_via(via), 3, Some(500 * MS));
        port.boot();
        port.run(70 * SECOND);
        for end in [CRANE, A, B, C] {
            assert_eq!(port.controllers(end), [Some(A), None]);
            assert_eq!(port.alarms(end), [Alarm::ControllerUnknown; 2], "{via:?}, end {end}");
            let stats = port.connection(end).stats();
            assert!(stats.paths.iter().any(|it| it.obstacle == Some(Obstacle::ControllerUnknown)));
            assert!(!stats.standing_by);
        }
        let since = port.now();
        assert_eq!(port.take(B), Ok(()));
        port.expect_controller(Some(B));
        assert!(port.moved_after(since, B) <= 300 * MS, "{via:?}");
    }
}

#[test]
fn a_disk_that_is_slow_or_fails_holds_up_no_command_and_a_restart_undoes_none() {
    for (via, is_slow) in VIAS.into_iter().flat_map(|via| [(via, false), (via, true)]) {
        let mut port = Port::open(lossless(2).all_via(via), 2, Some(SECOND));
        (port.disk().delay, port.disk().fails) = (u64::from(is_slow) * 3 * SECOND, !is_slow);
        let since = port.now();
        assert_eq!(port.take(B), Ok(()), "{via:?}");
        port.expect_controller(Some(B));
        assert!(port.moved_after(since, B) <= 300 * MS, "{via:?}");
        assert_eq!(port.alarms(CRANE), [Alarm::StateNotSaved]);
        port.start(CRANE);
        port.expect_controller(Some(B));

        port.partition(B, CUT);
        port.run(2 * SECOND);
        port.partition(B, WHOLE);
        port.expect_controller(Some(A));
        assert_eq!(port.release(A), Ok(()));
        [CRANE, A].into_iter().for_each(|end| port.start(end));
        port.expect_controller(None);
        port.boot();
        port.expect_controller(None);
    }
}

/// Terms only count up while the crane's clock is behind them, so the one after the lost disk is B's too.
#[test]
fn a_term_that_is_used_twice_lets_no_take_displace_a_controller_that_its_console_does_not_know() {
    let mut port = Port::open(lossless(14), 3, None);
    assert_eq!(port.take(C), Ok(()));
    port.run(SECOND);
    port.step_wall_clock(CRANE, -3_600 * SECOND as i64);
    [A, C].into_iter().for_each(|end| port.partition(end, CUT));
    assert_eq!(port.take(B), Ok(()));
    port.partition(B, CUT);
    port.boot_from(None);
    port.partition(A, WHOLE);
    assert_eq!(port.take(A), Ok(()));
    port.start_take(B).unwrap();
    port.partition(B, WHOLE);
    assert_eq!(port.await_outcome(B), Err(HandoverError::Overtaken));
    port.partition(C, WHOLE);
    port.expect_controller(Some(A));
    assert_eq!(port.take(B), Ok(()));
}

/// A and the first host have both missed B's take at the second.
#[test]
fn a_host_that_another_has_stood_in_for_stops_at_the_first_later_term_until_a_command() {
    for (via, restarts) in VIAS.into_iter().flat_map(|via| [(via, false), (via, true)]) {
        let mut port = taking_waiting(Port::open(lossless(16).all_via(via), 2, None));
        let first_host = port.disk().clone();
        port.partition(A, CUT);
        assert_eq!(port.take(B), Ok(()));
        (*port.disk(), port.allowed_stops) = (first_host, 1);
        port.start(CRANE);
        port.run(SECOND);
        port.partition(B, CUT);
        if restarts {
            port.start(CRANE);
        }
        port.partition(A, WHOLE);
        port.run(SECOND);
        port.partition(B, WHOLE);
        port.expect_controller(None);
        assert_eq!(port.alarms(CRANE), [Alarm::ControllerUnknown], "{via:?}");
        assert_eq!(port.take(B), Ok(()));
    }
}

#[test]
fn with_take_waiting_the_first_console_has_a_crane_within_500_ms_of_its_boot() {
    for via in VIAS {
        let mut port = taking_waiting(Port::open(lossless(5).all_via(via), 3, Some(500 * MS)));
        assert_eq!(port.take(B), Ok(()));
        port.start(CRANE);
        port.expect_controller(Some(B));
        port.change_end(CRANE, Change::Kill);
        port.run(3 * SECOND);
        let since = port.now();
        port.boot();
        port.expect_controller(Some(A));
        assert!(port.moved_after(since, A) <= 500 * MS, "{via:?}");
        assert!([CRANE, A, B, C].iter().all(|&end| port.alarms(end).is_empty()));

        // No standby does that.
        port.partition(A, CUT);
        port.boot();
        port.run(3 * SECOND);
        assert_eq!(port.controller_at(CRANE), None);
    }
}

#[test]
fn a_console_that_drains_takes_no_waiting_crane_by_itself() {
    let mut port = taking_waiting(Port::open(lossless(5), 2, None));
    let desk = Desk::default();
    port.connection(A).set_desk(desk.clone());
    port.boot();
    desk.set_draining(true);
    port.expect_controller(None);
    desk.set_draining(false);
    port.expect_controller(Some(A));
}

#[test]
fn take_waiting_undoes_no_release() {
    let mut port = taking_waiting(Port::open(lossless(6), 2, None));
    assert_eq!(port.release(A), Ok(()));
    for _ in 0..2 {
        port.boot();
        port.start(A);
        port.expect_controller(None);
    }
    assert_eq!(port.take(B), Ok(()));
    port.boot();
    port.expect_controller(Some(A));
}

#[test]
fn no_console_that_comes_back_gets_a_crane_that_was_taken_with_its_clock_behind() {
    for keeps_disk in [true, false] {
        let mut port = with_a_stale_console(lossless(8));
        port.partition(B, CUT);
        port.step_wall_clock(CRANE, -3_600 * SECOND as i64);
        let disk = port.disk().synced.filter(|_| keeps_disk);
        port.boot_from(disk);
        port.start(C);
        assert_eq!(port.take(C), Ok(()));
        [A, B].into_iter().for_each(|end| port.partition(end, WHOLE));
        // With no disk, nothing shows whether B's term is from before that take or after it.
        port.allowed_stops = usize::from(!keeps_disk);
        port.expect_controller(keeps_disk.then_some(C));
        assert_eq!(port.take(C), Ok(()));
        port.expect_controller(Some(C));
    }
}

#[test]
fn of_two_takes_that_end_the_wait_at_once_one_fails() {
    let mut port = with_a_stale_console(lossless(9));
    port.boot();
    [B, C].into_iter().for_each(|end| port.start(end));
    [B, C].into_iter().for_each(|end| port.start_take(end).unwrap());
    let outcomes = [B, C].map(|end| port.await_outcome(end));
    assert!(outcomes.contains(&Ok(())) && outcomes.contains(&Err(HandoverError::Overtaken)));
}

/// A has last heard that the crane waits, and is cut off. B has since taken and released it.
fn with_a_missed_release() -> Port {
    let mut port = Port::open(lossless(9), 2, None);
    port.boot();
    port.run(SECOND);
    port.partition(A, CUT);
    assert_eq!([port.take(B), port.release(B)], [Ok(()); 2]);
    port.run(100 * MS);
    port
}

#[test]
fn a_take_succeeds_after_a_release_that_its_console_has_missed() {
    let mut port = with_a_missed_release();
    port.start_take(A).unwrap();
    port.partition(A, WHOLE);
    assert_eq!(port.await_outcome(A), Ok(()));
}

/// Otherwise `hawser take --waiting` would undo that release.
#[test]
fn a_take_of_a_waiting_crane_fails_if_another_console_has_taken_and_released_it() {
    let mut port = with_a_missed_release();
    port.command(A, |it, now| it.take_if_waiting(now, now)).unwrap();
    port.partition(A, WHOLE);
    assert_eq!(port.await_outcome(A), Err(HandoverError::Overtaken));
    port.expect_controller(None);
    assert_eq!(port.take(A), Ok(()));
}

#[test]
fn a_replaced_process_does_not_get_a_crane_that_restarts_or_boots() {
    let mut port = Port::open(lossless(10), 2, None);
    port.ends[A].config.generation = 1;
    port.start(A);
    port.run(SECOND);
    port.ends[A].config.generation = 0;
    port.start(A);
    for restart in [|port: &mut Port| port.start(CRANE), Port::boot] {
        restart(&mut port);
        port.run(3 * SECOND);
        assert_eq!(port.take(A), Err(HandoverError::NoAnswer));
        assert_eq!(port.controllers(CRANE).iter().flatten().count(), 1);
    }
}
