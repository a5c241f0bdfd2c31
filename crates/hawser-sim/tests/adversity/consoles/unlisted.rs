//! The take of a released crane that lists no consoles. It waits for the crane's disk.

use hawser_proto::Connection;

use super::port::COMMAND_TIME;
use super::*;

type Command = fn(&mut Connection, hawser_proto::Time) -> Result<(), HandoverError>;

fn released(seed: u64) -> Rig {
    let mut rig = lossless(seed).streams(1, 250).also(Direction::Back, Priority::Normal).build();
    rig.expect_handovers();
    rig.ends[CRANE].disk.needs_no_list = true;
    let mut rig = rig.open();
    assert_eq!(give(&mut rig, Connection::release), Ok(()));
    rig
}

fn give(rig: &mut Rig, command: Command) -> Result<(), HandoverError> {
    rig.command(A, command)?;
    outcome(rig)
}

fn outcome(rig: &mut Rig) -> Result<(), HandoverError> {
    rig.run(COMMAND_TIME);
    rig.connection(A).poll_outcome().expect("the command ends in time")
}

/// How often either end has named a controller or begun an epoch.
fn beginnings(rig: &Rig) -> usize {
    let events = rig.events(CRANE).chain(rig.events(A));
    let begins =
        |it: &_| matches!(it, ConnectionEvent::Controller(Some(_)) | ConnectionEvent::NewEpoch(_));
    events.filter(begins).count()
}

#[track_caller]
fn expect_obedience(rig: &mut Rig) {
    rig.run(SECOND);
    let since = rig.now();
    rig.run(SECOND);
    assert_eq!(rig.missed(since..rig.now() - 100 * MS).0, 0);
}

#[test]
fn a_take_that_the_disk_makes_fail_has_no_effect_then_or_later() {
    for (delay, fails) in [(0, true), (2_700, false), (5_000, false)] {
        let mut rig = released(delay);
        let (before, disk) = (beginnings(&rig), &mut rig.ends[CRANE].disk);
        (disk.delay, disk.fails) = (delay * MS, fails);
        let outcome = give(&mut rig, Connection::take);
        let disk = &mut rig.ends[CRANE].disk;
        (disk.delay, disk.fails) = (0, false);
        rig.run(2 * SECOND);
        rig.ends[CRANE].disk.lose_power();
        [CRANE, A].into_iter().for_each(|end| rig.start(end));
        rig.run(2 * SECOND);
        assert_eq!((outcome, beginnings(&rig)), (Err(HandoverError::NotSaved), before));
        assert_eq!(give(&mut rig, Connection::take), Ok(()));
        expect_obedience(&mut rig);
    }
}

#[test]
fn with_a_disk_of_any_speed_a_take_either_outlasts_a_boot_or_has_no_effect() {
    for delay in (0..2_000).step_by(110) {
        let mut rig = released(delay);
        let before = beginnings(&rig);
        rig.ends[CRANE].disk.delay = delay * MS;
        match give(&mut rig, Connection::take) {
            Ok(()) => {
                expect_obedience(&mut rig);
                rig.ends[CRANE].disk.lose_power();
                rig.start(CRANE);
                expect_obedience(&mut rig);
            }
            Err(error) => {
                rig.run(3 * SECOND);
                assert_eq!((error, beginnings(&rig)), (HandoverError::NotSaved, before));
                assert!(delay > 900);
            }
        }
    }
}

#[test]
fn a_crane_that_restarts_while_it_saves_a_take_does_not_obey_after_that_has_failed() {
    let mut rig = released(1);
    let before = beginnings(&rig);
    rig.ends[CRANE].disk.delay = 800 * MS;
    rig.command(A, Connection::take).unwrap();
    rig.run(400 * MS);
    rig.change_end(CRANE, Change::Kill);
    assert_eq!(outcome(&mut rig), Err(HandoverError::NoAnswer));
    rig.start(CRANE);
    rig.run(3 * SECOND);
    assert_eq!(beginnings(&rig), before);
}

#[test]
fn a_take_that_the_crane_saves_after_its_console_was_cut_off_ends_the_release() {
    let mut rig = released(1);
    rig.ends[CRANE].disk.delay = 600 * MS;
    rig.command(A, Connection::take).unwrap();
    rig.run(400 * MS);
    rig.change_end(A, Change::Pause);
    rig.run(COMMAND_TIME);
    assert!(rig.connection(CRANE).control_record().unwrap().standing.controller().is_some());
    rig.change_end(A, Change::Wake);
    expect_obedience(&mut rig);
}

#[test]
fn a_crane_that_stands_still_while_it_saves_a_take_leaves_the_console_its_release() {
    let mut rig = released(1);
    let before = beginnings(&rig);
    rig.ends[CRANE].disk.delay = 800 * MS;
    rig.command(A, Connection::take).unwrap();
    rig.run(400 * MS);
    rig.change_end(CRANE, Change::Pause);
    assert_eq!(outcome(&mut rig), Err(HandoverError::NoAnswer));
    rig.change_end(CRANE, Change::Wake);
    rig.run(3 * SECOND);
    assert_eq!(beginnings(&rig), before);
    assert!(rig.connection(A).kept_release().is_some());
}
