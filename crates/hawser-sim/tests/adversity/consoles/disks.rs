//! A crane whose disk is slow, fails, or is old or empty after a boot.

use hawser_proto::{Alarm, Console, HandoverError, Obstacle, Term};
use hawser_testkit::known_bug;

use super::port::Port;
use super::{A, B, C, CUT, VIAS, WHOLE, lossless, with_a_stale_console};
use crate::rig::*;

fn waits_for(numbers: &[u8]) -> Alarm {
    Alarm::ControllerUnknown { unheard: numbers.iter().copied().filter_map(Console::new).collect() }
}

#[test]
fn a_command_is_confirmed_only_when_a_loss_of_power_cannot_undo_it() {
    for releases in [false, true] {
        let mut port = Port::open(lossless(1), 2, Some(500 * MS)).with_saved_terms();
        // The consoles' disks keep the terms from before the command.
        [A, B].into_iter().for_each(|end| port.ends[end].disk.fails = true);
        port.disk().delay = 400 * MS;
        let (since, end) = (port.now(), if releases { A } else { B });
        assert_eq!(if releases { port.release(end) } else { port.take(end) }, Ok(()));
        assert!(port.now() - since >= 400 * MS);
        port.boot();
        // Only the disk is left to know.
        [A, B].into_iter().for_each(|end| port.start(end));
        port.run(2 * SECOND);
        port.expect_controller((!releases).then_some(B));
        assert!(port.has_decided());
    }
}

#[test]
fn a_take_is_not_confirmed_if_the_disk_fails_between_its_two_writes() {
    let mut port = Port::open(lossless(11), 2, None);
    port.disk().delay = 100 * MS;
    port.start_take(B).unwrap();
    while port.controller_at(CRANE) != Some(B) {
        port.run(MS);
    }
    port.disk().fails = true;
    assert_eq!(port.await_outcome(B), Err(HandoverError::NoAnswer));
    assert_eq!(port.alarms(CRANE), [Alarm::StateNotSaved]);
    port.start(CRANE);
    port.expect_controller(Some(B));
    assert_eq!(port.take(B), Err(HandoverError::NoAnswer));
    port.disk().fails = false;
    assert_eq!(port.take(B), Ok(()));
}

#[test]
fn a_take_succeeds_on_a_disk_that_is_only_just_quick_enough() {
    let mut port = Port::open(lossless(12), 2, None);
    port.disk().delay = 900 * MS;
    assert_eq!(port.take(B), Ok(()));
}

/// The crane loses power when B's term is reserved, and is off until the take has failed.
fn with_a_take_that_a_loss_of_power_has_ended(mut port: Port) -> Port {
    port.disk().delay = 3 * SECOND;
    assert_eq!(port.take(B), Err(HandoverError::NotSaved));
    while port.disk().synced.unwrap().reserved.is_none() {
        port.run(MS);
    }
    port.disk().delay = 0;
    port.boot();
    port
}

#[test]
fn a_take_that_has_failed_does_not_release_a_crane_that_loses_power() {
    let port = Port::open(lossless(13), 2, None);
    with_a_take_that_a_loss_of_power_has_ended(port).expect_controller(Some(A));
}

#[test]
fn a_take_that_has_failed_does_not_release_a_crane_if_a_console_restarts_too() {
    for end in [A, B] {
        let port = Port::open(lossless(13), 2, None).with_saved_terms();
        let mut port = with_a_take_that_a_loss_of_power_has_ended(port);
        port.start(end);
        port.expect_controller(Some(A));
    }
}

/// Nothing shows then whether B has had the crane.
#[test]
fn a_take_that_has_failed_does_not_release_a_crane_if_a_console_with_no_disk_restarts() {
    let mut port = with_a_take_that_a_loss_of_power_has_ended(Port::open(lossless(13), 2, None));
    port.start(B);
    port.run(2 * SECOND);
    assert_ne!(port.controller_at(CRANE), Some(B));
    known_bug("H1", "released", || assert_eq!(port.controller_at(CRANE), Some(A), "released"));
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

#[test]
fn an_old_disk_undoes_no_command_if_the_consoles_restart_too() {
    for (is_empty, releases) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut port = Port::open(lossless(15), 2, Some(500 * MS)).with_saved_terms();
        let old = port.disk().synced.filter(|_| !is_empty);
        // Only the console that gives the command knows of it.
        port.partition(if releases { B } else { A }, CUT);
        assert_eq!(if releases { port.release(A) } else { port.take(B) }, Ok(()));
        port.boot_from(old);
        for end in [A, B] {
            port.start(end);
            port.partition(end, WHOLE);
        }
        port.expect_controller((!releases).then_some(B));
    }
}

/// Only A is in reach, and it has missed B's take, just as the crane has.
fn with_a_crane_that_is_behind(via: Via) -> Port {
    let mut port = Port::open(lossless(16).all_via(via), 2, None);
    port.run(SECOND);
    let old = port.disk().clone();
    port.partition(A, CUT);
    assert_eq!(port.take(B), Ok(()));
    port.partition(B, CUT);
    port.go_back_to(old);
    port
}

#[test]
fn a_crane_that_hears_of_a_later_term_asks_its_consoles_also_after_a_restart() {
    for (via, restarts) in VIAS.into_iter().flat_map(|via| [(via, false), (via, true)]) {
        let mut port = with_a_crane_that_is_behind(via);
        port.partition(B, WHOLE);
        port.run(SECOND);
        port.partition(B, CUT);
        if restarts {
            port.start(CRANE);
        }
        port.partition(A, WHOLE);
        port.run(SECOND);
        port.partition(B, WHOLE);
        port.expect_controller(Some(B));
        assert_eq!(port.controllers(CRANE), [A, B, B].map(Some), "{via:?}");
    }
}

/// Until it hears B, nothing tells the crane from one that was only cut off.
#[test]
fn a_crane_that_is_behind_does_not_obey_a_console_that_is_behind_too() {
    let mut port = with_a_crane_that_is_behind(VIAS[0]);
    port.partition(A, WHOLE);
    port.run(SECOND);
    port.partition(B, WHOLE);
    port.expect_controller(Some(B));
    assert!(port.controllers(CRANE).ends_with(&[None, Some(B)]));
    known_bug("H2", "from Some(2) to Some(0)", move || drop(port));
}

/// It looks just like a term of this crane from before a change of its key. B's disk keeps it, as one does that is read-only.
#[test]
fn a_later_term_of_another_crane_does_not_stop_this_one() {
    let mut port = Port::open(lossless(18), 2, None);
    port.run(SECOND);
    let mut record = port.connection(B).console_record().unwrap();
    record.foreign = record.control.take().map(|it| Term(it.term.0 + 86_400));
    let disk = &mut port.ends[B].disk;
    (disk.saves_terms, disk.fails, disk.synced) = (true, true, Some(record));
    for _ in 0..4 {
        port.start(B);
        port.expect_controller(Some(A));
    }
    assert_eq!(port.controllers(CRANE), [Some(A)]);
}

/// The crane's key has changed since the release, and its disk is from before that.
#[test]
fn a_term_from_under_another_key_still_corrects_an_old_disk() {
    for count in [1, 2] {
        let mut port = Port::open(lossless(19), count, None).with_saved_terms();
        let old = port.disk().synced;
        assert_eq!(port.release(A), Ok(()));
        port.run(SECOND);
        port.change_end(CRANE, Change::Kill);
        for end in port.consoles.clone() {
            let record = port.ends[end].disk.synced.as_mut().unwrap();
            record.foreign = record.control.take().map(|it| it.term);
            port.start(end);
        }
        port.boot_from(old);
        port.expect_controller(None);
        assert!(port.has_decided());
    }
}

/// Nothing is left that shows the take, so the crane waits for another.
#[test]
fn an_old_disk_undoes_no_take_if_consoles_with_no_disks_restart() {
    let mut port = Port::open(lossless(15), 2, None);
    let old = port.disk().synced;
    assert_eq!(port.take(B), Ok(()));
    port.boot_from(old);
    [A, B].into_iter().for_each(|end| port.start(end));
    port.run(3 * SECOND);
    assert_eq!(port.controllers(CRANE), [Some(A), Some(B)]);
    assert!([CRANE, A, B].iter().all(|&end| port.alarms(end) == [waits_for(&[0, 1])]));
    assert_eq!(port.take(B), Ok(()));
    port.expect_controller(Some(B));
}

/// Every party has just what it had before the take.
#[test]
fn no_take_is_undone_if_every_disk_is_old() {
    let mut port = Port::open(lossless(15), 2, None).with_saved_terms();
    port.run(SECOND);
    let old = [CRANE, A, B].map(|end| port.ends[end].disk.synced);
    assert_eq!(port.take(B), Ok(()));
    for (end, record) in [(A, old[1]), (B, old[2])] {
        port.ends[end].disk.synced = record;
        port.start(end);
    }
    port.boot_from(old[0]);
    port.run(2 * SECOND);
    known_bug("H2", "from Some(2) to Some(0)", move || drop(port));
}

#[test]
fn a_take_that_cannot_be_saved_fails_never_acts_and_costs_the_controller_nothing() {
    for (via, is_slow) in VIAS.into_iter().flat_map(|via| [(via, false), (via, true)]) {
        let mut port = Port::open(lossless(2).all_via(via), 2, None);
        (port.disk().delay, port.disk().fails) = (u64::from(is_slow) * 3 * SECOND, !is_slow);
        assert_eq!(port.take(B), Err(HandoverError::NotSaved), "{via:?}");
        assert_eq!(port.alarms(CRANE), [Alarm::StateNotSaved]);
        port.run(2 * SECOND);
        port.expect_no_miss(0);
        port.quiet = false;
        port.start(CRANE);
        port.expect_controller(Some(A));
        (port.disk().delay, port.disk().fails) = (0, false);
        port.run(SECOND);
        port.boot();
        port.expect_controller(Some(A));
        assert_eq!(port.controllers(CRANE), [Some(A); 3]);
        assert_eq!(port.take(B), Ok(()));
    }
}

#[test]
fn a_release_that_cannot_be_saved_stops_the_crane_and_is_not_confirmed() {
    let mut port = Port::open(lossless(3), 2, Some(500 * MS));
    port.disk().fails = true;
    assert_eq!(port.release(A), Err(HandoverError::NotSaved));
    assert_eq!(port.controllers(CRANE), [Some(A), None]);
    port.disk().fails = false;
    port.expect_controller(None);
}

#[test]
fn a_takeover_that_cannot_be_saved_leaves_the_crane_to_its_controller() {
    let mut port = Port::open(lossless(4), 2, Some(SECOND));
    port.disk().fails = true;
    port.partition(A, CUT);
    port.run(4 * SECOND);
    port.partition(A, WHOLE);
    port.run(2 * SECOND);
    port.disk().fails = false;
    port.expect_controller(Some(A));
    assert_eq!(
        (port.controllers(CRANE), port.alarms(CRANE)),
        (vec![Some(A)], vec![Alarm::StateNotSaved])
    );
}

#[test]
fn after_a_boot_the_controller_is_back_within_500_ms_if_all_consoles_are_in_reach() {
    for via in VIAS {
        let mut port = Port::open(lossless(5).all_via(via), 3, Some(500 * MS));
        assert_eq!(port.take(B), Ok(()));
        port.run(SECOND);
        port.change_end(CRANE, Change::Kill);
        port.run(3 * SECOND);
        let since = port.now();
        port.boot();
        port.expect_controller(Some(B));
        assert!(port.moved_after(since, B) <= 500 * MS, "{via:?}");
        assert!([CRANE, A, B, C].iter().all(|&end| port.alarms(end).is_empty()));
    }
}

#[test]
fn a_crane_with_an_old_or_empty_disk_learns_of_each_take_and_release() {
    for (is_empty, releases) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut port = Port::open(lossless(6), 2, Some(500 * MS));
        // In one case the old disk says that the crane is released.
        if !releases {
            assert_eq!(port.release(A), Ok(()));
        }
        let old = port.disk().synced.filter(|_| !is_empty);
        assert_eq!(port.take(B), Ok(()));
        if releases {
            assert_eq!(port.release(B), Ok(()));
        }
        port.boot_from(old);
        port.run(2 * SECOND);
        port.expect_controller((!releases).then_some(B));
    }
}

#[test]
fn no_timer_ends_the_wait_for_a_console_and_everyone_is_told_which_is_missing() {
    for via in VIAS {
        let mut port = Port::open(lossless(7).all_via(via), 3, Some(500 * MS)).with_saved_terms();
        let old = port.disk().synced;
        port.partition(A, CUT);
        assert_eq!(port.take(B), Ok(()));
        [B, C].into_iter().for_each(|end| port.partition(end, CUT));
        port.boot_from(old);
        port.start(C);
        [A, C].into_iter().for_each(|end| port.partition(end, WHOLE));
        port.run(70 * SECOND);
        assert_eq!(port.controllers(CRANE), [Some(A), Some(B)]);
        for end in [CRANE, A, C] {
            assert_eq!(port.alarms(end), [waits_for(&[1]); 2], "{via:?}, end {end}");
            let paths = port.connection(end).stats().paths;
            assert!(paths.iter().any(|it| it.obstacle == Some(Obstacle::ControllerUnknown)));
        }
        port.partition(B, WHOLE);
        port.expect_controller(Some(B));
    }
}

#[test]
fn a_take_ends_the_wait_and_no_console_that_comes_back_undoes_it() {
    for boots_again in [false, true] {
        let mut port = with_a_stale_console(lossless(8));
        port.partition(B, CUT);
        port.step_wall_clock(CRANE, -3_600 * SECOND as i64);
        port.boot_from(None);
        port.start(C);
        assert_eq!(port.take(C), Ok(()));
        if boots_again {
            port.boot();
        }
        [A, B].into_iter().for_each(|end| port.partition(end, WHOLE));
        // After the second boot nothing shows whether B's term is from before that take or after it.
        port.expect_controller((!boots_again).then_some(C));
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
        assert_eq!(port.controllers(CRANE), [Some(A)]);
    }
}
