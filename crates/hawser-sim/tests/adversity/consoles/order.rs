//! No command undoes one that was given after it, and none acts that has been refused.

use hawser_proto::{Handover, HandoverError};

use super::*;

fn take_given_at(port: &mut Port, end: usize, given_at: Nanos) -> Result<(), HandoverError> {
    let age = port.now() - given_at;
    port.start_old_take(end, age).and_then(|()| port.await_outcome(end))
}

/// One console's take is held up, while the others give commands, and it restarts or is cut off.
#[test]
fn a_take_that_was_held_up_succeeds_just_if_the_crane_has_obeyed_no_command_since() {
    for seed in 0..12 {
        let mut port = Port::open(lossless(seed), 3, None);
        let mut controller = Some(A);
        for round in 0..10 {
            let [first, second, command, fault, wait, ..] = port.entropy().map(usize::from);
            let [late, other] = [first, first + 1 + second % 2].map(|it| port.consoles[it % 3]);
            port.run(SECOND);
            let given_at = port.now();
            port.partition(late, if fault % 3 == 0 { CUT } else { WHOLE });
            port.run((60 + wait as Nanos) * MS);
            let is_overtaken = match (command % 3, controller) {
                (0, _) => port.take(other).map(|()| controller = Some(other)).is_ok(),
                (1, Some(end)) => {
                    port.release(end).map(|()| controller = None).is_ok() || end == late
                }
                _ => false,
            };
            port.partition(late, WHOLE);
            if command % 3 == 1 && controller.take().is_some() {
                // Its own release is still on its way.
                assert!(take_given_at(&mut port, late, given_at).is_err());
                port.run(SECOND);
            } else if fault % 3 == 1 {
                port.start(late);
            }
            port.run(wait as Nanos % 2 * 500 * MS);
            let wanted = if is_overtaken { Err(HandoverError::Overtaken) } else { Ok(()) };
            let outcome = take_given_at(&mut port, late, given_at);
            assert_eq!(outcome, wanted, "seed {seed}, round {round}");
            controller = if is_overtaken { controller } else { Some(late) };
            assert_eq!(port.controller_at(CRANE), controller, "seed {seed}, round {round}");
        }
    }
}

#[test]
fn a_restart_of_the_crane_does_not_let_an_older_take_undo_a_release() {
    let mut port = Port::open(lossless(1), 2, None);
    let given_at = port.now();
    port.run(100 * MS);
    port.release(A).unwrap();
    port.start(CRANE);
    port.run(SECOND);
    assert_eq!(take_given_at(&mut port, B, given_at), Err(HandoverError::Overtaken));
    assert_eq!(port.take(B), Ok(()));
}

#[test]
fn a_take_just_after_the_cranes_start_succeeds_although_its_console_stalls() {
    for after in (0..240).step_by(8) {
        let mut port = Port::open(lossless(1), 2, None);
        port.change_end(B, Change::Kill);
        port.boot();
        port.run(10 * MS);
        port.start(B);
        port.start_take(B).unwrap();
        port.run(after * MS);
        port.change_end(B, Change::Pause);
        port.run(200 * MS);
        port.change_end(B, Change::Wake);
        assert_eq!(port.await_outcome(B), Ok(()), "a stall after {after} ms");
    }
}

#[test]
fn a_boot_of_the_crane_does_not_let_an_older_take_follow_a_later_one() {
    let mut port = Port::open(lossless(1), 3, None);
    let given_at = port.now();
    port.run(100 * MS);
    port.take(C).unwrap();
    port.boot_from(None);
    assert_eq!(take_given_at(&mut port, B, given_at), Err(HandoverError::Overtaken));
    port.boot();
    assert_eq!(port.take(B), Ok(()));
}

#[test]
fn a_standbys_release_that_has_failed_does_not_keep_a_booted_crane_waiting() {
    for is_off in [true, false] {
        let mut port = Port::open(lossless(1), 2, None);
        port.run(SECOND);
        if is_off {
            port.change_end(CRANE, Change::Kill)
        } else {
            port.boot()
        }
        port.run(SECOND);
        assert!(port.release(B).is_err());
        if is_off {
            port.boot();
        }
        port.run(SECOND);
        port.ends[A].config.handover = Some(Handover { take_waiting: true, ..Handover::default() });
        let config = port.ends[A].config.clone();
        port.command(A, |it, now| it.set_consoles(now, config.peers, config.handover));
        port.expect_controller(Some(A));
    }
}

#[test]
fn a_crane_that_is_being_taken_may_be_this_consoles() {
    let mut port = Port::open(lossless(1), 2, None);
    port.run(SECOND);
    port.start_take(B).unwrap();
    assert!(port.connection(B).may_control());
}

#[test]
fn a_release_that_fails_still_ends_the_earlier_takes_of_its_console_and_no_later_one() {
    let mut port = Port::open(lossless(1), 2, None);
    port.run(SECOND);
    let before = port.now();
    port.run(300 * MS);
    assert_eq!(port.release(B), Err(HandoverError::NotInControl));
    let after = port.now();
    port.run(300 * MS);
    assert_eq!(take_given_at(&mut port, B, before), Err(HandoverError::Overtaken));
    assert_eq!(port.controller_at(CRANE), Some(A));
    assert_eq!(take_given_at(&mut port, B, after), Ok(()));
}

#[test]
fn an_older_take_does_not_undo_the_release_of_a_crane_that_waits() {
    let mut port = Port::open(lossless(1), 2, None);
    port.partition(A, CUT);
    port.boot();
    port.run(SECOND);
    let given_at = port.now();
    port.run(100 * MS);
    port.start_release(A).unwrap();
    port.partition(A, WHOLE);
    assert_eq!(port.await_outcome(A), Ok(()));
    assert_eq!(take_given_at(&mut port, B, given_at), Err(HandoverError::Overtaken));
    assert_eq!(port.take(B), Ok(()));
}

/// The crane reads the release only after the take was given, because one of the two ends has stood still.
#[test]
fn a_take_follows_an_earlier_release_of_its_console_that_is_still_under_way() {
    for (paused, lead) in [A, CRANE].into_iter().flat_map(|it| [0, 5, 20, 300].map(|ms| (it, ms))) {
        let mut port = Port::open(lossless(lead), 2, None);
        port.change_end(paused, Change::Pause);
        port.run(SECOND);
        let held = if paused == A { 500 * MS } else { 0 };
        if paused == A {
            port.change_end(A, Change::Wake);
        }
        port.start_old_release(A, 2 * held).unwrap();
        port.run(lead * MS + 1);
        assert_eq!(port.start_old_take(A, held), Ok(()), "{paused}, {lead}");
        if paused == CRANE {
            port.run(200 * MS);
            port.change_end(CRANE, Change::Wake);
        }
        assert_eq!(port.await_outcome(A), Ok(()), "{paused}, {lead}");
        port.expect_controller(Some(A));
    }
}

#[test]
fn an_earlier_release_does_not_end_a_take_that_is_under_way() {
    let mut port = Port::open(lossless(1), 2, None);
    port.run(SECOND);
    port.start_take(B).unwrap();
    assert_eq!(port.start_old_release(B, 200 * MS), Err(HandoverError::Stale));
    assert_eq!(port.await_outcome(B), Ok(()));
}

#[test]
fn a_release_that_arrives_late_counts_from_when_it_was_given() {
    for boots in [false, true] {
        let mut port = Port::open(lossless(1), 2, None);
        port.partition(A, CUT);
        if boots {
            port.boot();
        }
        port.run(SECOND);
        let before = port.now();
        port.run(200 * MS);
        assert_eq!(port.release(A), Err(HandoverError::NoAnswer));
        let after = port.now();
        port.partition(A, WHOLE);
        port.expect_controller(None);
        assert_eq!(take_given_at(&mut port, B, before), Err(HandoverError::Overtaken));
        assert_eq!(take_given_at(&mut port, B, after), Ok(()), "{boots}");
    }
}

#[test]
fn a_release_that_another_consoles_take_has_ended_does_not_stop_the_crane_after_a_boot() {
    for (is_taken, loses_disk) in [(true, false), (false, true)] {
        let mut port = Port::open(lossless(1), 3, None);
        assert_eq!(port.take(B), Ok(()));
        port.run(SECOND);
        let backup = port.disk().synced;
        // B never hears the term of its release, and C tells it to the crane after each boot.
        port.partition(B, [false, true]);
        assert_eq!(port.release(B), Err(HandoverError::NoAnswer));
        port.partition(B, CUT);
        if is_taken {
            assert_eq!(port.take(C), Ok(()));
        }
        port.change_end(A, Change::Kill);
        port.run(SECOND);
        if loses_disk {
            port.boot_from(backup);
            port.run(2 * SECOND);
        }
        port.boot();
        port.run(SECOND);
        port.partition(B, WHOLE);
        port.run(2 * SECOND);
        port.ends[A].config.handover = Some(Handover { take_waiting: true, ..Handover::default() });
        port.start(A);
        port.expect_controller(is_taken.then_some(A));
    }
}

#[test]
fn a_console_that_has_missed_a_take_does_not_undo_its_later_release_after_a_boot() {
    let mut port = Port::open(lossless(1), 2, None);
    port.ends[A].config.handover = Some(Handover { take_waiting: true, ..Handover::default() });
    port.change_end(A, Change::Kill);
    port.start(A);
    port.run(2 * SECOND);
    port.expect_controller(Some(A));
    port.partition(A, CUT);
    assert_eq!(port.take(B), Ok(()));
    port.run(SECOND);
    assert_eq!(port.release(A), Err(HandoverError::NoAnswer));
    port.boot();
    port.run(SECOND);
    port.partition(A, WHOLE);
    port.run(4 * SECOND);
    port.expect_controller(None);
    assert_eq!(port.take(A), Ok(()));
    port.expect_controller(Some(A));
}

/// Only what a console saves of its release passes to its next process.
fn restart(port: &mut Port, end: usize) {
    let saved = port.connection(end).kept_release().unwrap();
    port.start(end);
    port.command(end, |it, _| it.repeat_release(saved));
}

/// After its `release`, the console is cut off at each moment of its take in turn.
fn lose_the_answer_to_a_take(release: impl Fn(&mut Port), afterwards: impl Fn(&mut Port)) {
    let mut cases = [0; 2];
    for (cut, after) in (0..40).flat_map(|it| [(CUT, it), ([false, true], it)]) {
        let mut port = Port::open(Setup::one_clean_path(1), 2, None);
        release(&mut port);
        let record = |port: &mut Port| port.connection(CRANE).control_record().unwrap();
        let before = record(&mut port);
        port.start_take(A).unwrap();
        port.partition(A, WHOLE);
        port.run(after * 3 * MS);
        port.partition(A, cut);
        let Err(error) = port.await_outcome(A) else { continue };
        assert_eq!(error, HandoverError::NoAnswer);
        let has_obeyed = record(&mut port).term != before.term;
        cases[usize::from(has_obeyed)] += 1;
        let id = port.connection(A).kept_release().unwrap().id;
        afterwards(&mut port);
        let is_last = port.connection(A).kept_release().unwrap().id == id;
        port.run(SECOND);
        port.partition(A, WHOLE);
        port.expect_controller((has_obeyed && is_last).then_some(A));
    }
    assert!(!cases.contains(&0), "{cases:?}");
}

fn release_that(has_arrived: bool) -> impl Fn(&mut Port) {
    move |port| {
        port.partition(A, if has_arrived { WHOLE } else { CUT });
        assert_eq!(port.release(A).is_ok(), has_arrived);
    }
}

#[test]
fn a_take_with_no_answer_ends_its_consoles_release_just_if_the_crane_has_obeyed_it() {
    for has_arrived in [true, false] {
        lose_the_answer_to_a_take(release_that(has_arrived), |_| ());
    }
}

#[test]
fn a_console_that_restarts_still_asks_whether_its_take_with_no_answer_has_ended_its_release() {
    for has_arrived in [true, false] {
        lose_the_answer_to_a_take(release_that(has_arrived), |port| restart(port, A));
    }
}

#[test]
fn a_take_with_no_answer_also_ends_a_release_from_before_the_crane_was_heard() {
    let release = |port: &mut Port| {
        port.partition(A, CUT);
        port.start(A);
        release_that(false)(port);
    };
    lose_the_answer_to_a_take(release, |_| ());
    lose_the_answer_to_a_take(release, |port| restart(port, A));
}

/// A crane whose clock is behind its term offers the same term again.
#[test]
fn a_take_with_no_answer_ends_a_release_that_has_the_term_of_an_expired_offer() {
    let release = |port: &mut Port| {
        release_that(true)(port);
        port.step_wall_clock(CRANE, -100 * SECOND as i64);
        port.start_take(A).unwrap();
        assert!((0..10_000).any(|_| {
            port.run(MS / 10);
            port.connection(A).kept_release().unwrap().term_before_take.is_some()
        }));
        port.change_end(CRANE, Change::Pause);
        assert_eq!(port.await_outcome(A), Err(HandoverError::NoAnswer));
        port.change_end(CRANE, Change::Wake);
        port.run(SECOND);
    };
    lose_the_answer_to_a_take(release, |_| ());
}

#[test]
fn a_take_with_no_answer_ends_no_release_that_follows_it() {
    lose_the_answer_to_a_take(release_that(true), |port| {
        release_that(false)(port);
        restart(port, A);
    });
}

#[test]
fn another_console_gets_a_booted_crane_only_if_a_take_is_known_to_have_followed_the_release() {
    for release_is_last in [true, false] {
        let mut port = Port::open(lossless(1), 3, None);
        assert_eq!(port.take(B), Ok(()));
        port.run(SECOND);
        if !release_is_last {
            assert_eq!(port.release(B), Ok(()));
        }
        port.partition(B, CUT);
        port.run(SECOND);
        // The crane then no longer knows the id of any release of B's.
        assert_eq!(port.take(C), Ok(()));
        assert_eq!(port.release(C), Ok(()));
        assert_eq!(port.take(C), Ok(()));
        port.run(SECOND);
        if release_is_last {
            assert_eq!(port.release(B), Err(HandoverError::NoAnswer));
        }
        port.change_end(A, Change::Kill);
        port.boot();
        port.run(SECOND);
        port.partition(B, WHOLE);
        port.run(2 * SECOND);
        port.ends[A].config.handover = Some(Handover { take_waiting: true, ..Handover::default() });
        port.start(A);
        port.run(2 * SECOND);
        port.expect_controller((!release_is_last).then_some(A));
    }
}
