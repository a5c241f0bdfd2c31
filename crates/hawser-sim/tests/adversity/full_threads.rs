//! A full thread gives up no more than it must, whatever fills it, and takes it back when there is room.

use std::ops::Range;

use hawser_proto::{Alarm, ConnectionEvent, TimeDelta};
use hawser_sim::scenario::{Preempted, ThreadKeys};

use crate::rig::*;

/// With one thread at `end` for all `cranes`, which is so many `times` slower than a real one.
fn port(mut setup: Setup, (end, times): (End, f64), cranes: usize) -> Rig {
    let keys = Some(ThreadKeys { connections: cranes, ..ThreadKeys::default().slowed(times) });
    match end {
        End::Sender => setup.scenario.sender_thread = keys,
        End::Receiver => setup.scenario.receiver_thread = keys,
    }
    setup.build()
}

fn steady(per_second: u64, length: usize) -> Traffic {
    Traffic { per_second, lengths: length..=length }
}

/// Plays on for `span`, and returns what each stream has lost in it.
fn lost_in(rig: &mut Rig, span: Nanos) -> Vec<u64> {
    let before = rig.losses();
    rig.run(span);
    rig.losses().into_iter().zip(before).map(|(after, before)| after - before).collect()
}

#[test]
fn a_paused_stream_whose_messages_get_shorter_is_whole_within_500_ms() {
    for end in End::BOTH {
        let mut setup = Setup::one_clean_path(1).streams(4, 2_000);
        setup.scenario.paths[FIBRE].rate_mbit = 1_000.0;
        let mut rig = port(setup, (end, 14.0), 4);
        rig.traffic[3] = steady(1_000, 1_000);
        let mut rig = rig.open();
        assert_eq!(lost_in(&mut rig, SECOND), [0; 4], "at the {end}");
        rig.traffic[3] = steady(1_000, 60_000);
        rig.run(2 * SECOND);
        let lost = lost_in(&mut rig, SECOND);
        assert!(lost[3] > 800, "at the {end} it is not paused: {lost:?}");
        rig.traffic[3] = steady(1_000, 1_000);
        // A loss is reported up to 100 ms later.
        rig.run(600 * MS);
        assert_eq!(lost_in(&mut rig, SECOND), [0; 4], "at the {end}");
    }
}

/// Video overloads the thread all the time. The first crane has only 50 short messages a second, of low priority.
fn with_a_slow_stream(end: End) -> (Rig, usize) {
    const CRANES: usize = 8;
    let setup = Setup::one_clean_path(1).streams(CRANES, 2_000);
    let mut rig = port(setup.also(Direction::Forward, Priority::Low), (end, 20.0), CRANES);
    rig.traffic[CRANES..].fill(steady(0, 100));
    (rig.traffic[MAIN], rig.traffic[CRANES]) = (steady(0, 100), steady(50, 100));
    (rig.open(), CRANES)
}

fn expect_it_beside_paused_video(rig: &mut Rig, slow: usize) {
    let lost = lost_in(rig, 2 * SECOND);
    assert!(lost[slow - 1] > 3_000, "the thread is not overloaded: {lost:?}");
    assert_eq!(lost[slow], 0, "{lost:?}");
}

#[test]
fn a_slow_stream_is_not_paused_for_all_that_it_has_sent_in_a_cut() {
    let (mut rig, slow) = with_a_slow_stream(End::Receiver);
    rig.set_cut(CONSOLE, FIBRE, [true; 2]);
    rig.run(3 * SECOND);
    rig.set_cut(CONSOLE, FIBRE, [false; 2]);
    rig.run(600 * MS);
    expect_it_beside_paused_video(&mut rig, slow);
}

#[test]
fn a_paused_stream_that_becomes_slow_runs_again_wherever_it_stands() {
    for end in End::BOTH {
        let (mut rig, slow) = with_a_slow_stream(end);
        rig.traffic[slow].per_second = 500;
        rig.run(SECOND);
        assert!(lost_in(&mut rig, SECOND)[slow] > 400, "at the {end} it is not paused");
        rig.traffic[slow].per_second = 20;
        rig.run(2 * SECOND);
        expect_it_beside_paused_video(&mut rig, slow);
    }
}

/// It gets its core for 4 ms in each 48, as beside a busy program of higher priority. The promise is 300 ms, which is
/// still open, as YC4.
#[test]
fn a_receiver_that_has_lost_most_of_its_core_for_good_stops_waiting_for_it() {
    let mut setup = Setup::one_clean_path(1).streams(1, 4_000);
    setup = (1..6).fold(setup, |it, _| it.also(Direction::Forward, Priority::Normal));
    setup.scenario.paths[FIBRE].rate_mbit = 1_000.0;
    let mut rig = port(setup, (End::Receiver, 1.5), 1).open();
    rig.thread_keys(End::Receiver).preempted =
        Some(Preempted { for_ms: 44.0, every_ms: 48.0, interrupts: false });
    let paused = (1..=40).find(|_| {
        rig.run(100 * MS);
        rig.alarms(CONSOLE).contains(&Alarm::PeerOverloaded)
    });
    println!("it pauses after {paused:?} tenths of a second");
    assert!(paused.is_some_and(|tenths| tenths <= 14), "{paused:?}");
}

/// The cranes of [`slow_streams`], and how many of them its thread carries whole.
const CRANES: usize = 120;
const CAPACITY: usize = 40;

/// Each crane sends and gets 20 short messages a second, once it is told to.
fn slow_streams(end: End) -> Rig {
    let setup = Setup::kestrel(1).losing(0.0).streams(CRANES, 0);
    let mut rig = port(setup.also(Direction::Back, Priority::High), (end, 22.0), CRANES);
    rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_millis(500));
    let mut rig = rig.open();
    rig.run(2 * SECOND);
    rig
}

/// Returns the cranes that get all their messages through in that time, both ways.
fn send_slowly(rig: &mut Rig, cranes: Range<usize>, span: Nanos) -> Vec<usize> {
    let delivered =
        |rig: &Rig| Vec::from_iter(rig.checkers().map(|it| it.verdict().delays.clone()));
    let (lost, delays) = (rig.losses(), delivered(rig));
    for crane in cranes.clone().cycle().take(cranes.len() * (span / (50 * MS)) as usize) {
        [crane, CRANES + crane].into_iter().for_each(|stream| rig.send(stream, 64));
        rig.run(50 * MS / cranes.len() as u64);
    }
    let (now_lost, now_delays) = (rig.losses(), delivered(rig));
    let is_whole = |it: usize| now_lost[it] == lost[it] && now_delays[it] != delays[it];
    cranes.filter(|&it| is_whole(it) && is_whole(CRANES + it)).collect()
}

#[test]
fn at_three_times_its_capacity_in_slow_streams_a_thread_keeps_most_of_that_whole() {
    for end in End::BOTH {
        let mut rig = slow_streams(end);
        (1..=4).for_each(|it| _ = send_slowly(&mut rig, 0..CAPACITY * it / 4, 500 * MS));
        let fits = send_slowly(&mut rig, 0..CAPACITY, SECOND).len();
        let seconds = [(); 5].map(|()| send_slowly(&mut rig, 0..CRANES, SECOND));
        println!("at the {end}: {fits} fit, then {:?}", seconds.each_ref().map(Vec::len));
        assert_eq!(fits, CAPACITY, "at the {end}");
        // The backlog of the first moments costs all of them up to two seconds. That is still open, as XS3.
        assert!(seconds[2].len() >= CAPACITY / 4, "at the {end}: {:?}", seconds[2]);
        for whole in &seconds[3..] {
            assert!(whole.len() >= CAPACITY * 7 / 10, "at the {end}: {whole:?}");
            assert_eq!(whole.last(), Some(&(whole.len() - 1)), "at the {end}: {whole:?}");
        }
        let last = 2 * (CRANES - 1);
        assert!(rig.alarms(last + end as usize).contains(&Alarm::Overloaded), "at the {end}");
        for host in [last + CONSOLE, last + CRANE] {
            let is_link =
                |it: &_| matches!(it, ConnectionEvent::LinkDown | ConnectionEvent::LinkUp);
            assert_eq!(rig.events(host).filter(is_link).last(), Some(ConnectionEvent::LinkDown));
        }
        // These are the last in the order, so all of them were aside.
        let others = CRANES - CAPACITY * 8 / 10..CRANES;
        let back = [(); 6].map(|()| send_slowly(&mut rig, others.clone(), 500 * MS).len());
        println!("back: {back:?}");
        assert_eq!(back[5], others.len(), "at the {end}");
    }
}

#[test]
fn cranes_that_return_together_cost_those_that_run_no_message() {
    const CRANES: usize = 500;
    const RUNNING: usize = 4;
    let mut setup = Setup::one_clean_path(1).streams(CRANES, 0);
    let keys = ThreadKeys { connections: CRANES, packet_us: 100.0, ..ThreadKeys::default() };
    setup.scenario.sender_thread = Some(keys);
    let mut rig = setup.also(Direction::Back, Priority::Normal).build();
    rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_millis(500));
    (0..RUNNING).for_each(|it| rig.traffic[it] = steady(100, 64));
    (0..RUNNING).for_each(|it| rig.traffic[CRANES + it] = steady(100, 64));
    let mut rig = rig.open();
    rig.run(5 * SECOND);
    assert_eq!(lost_in(&mut rig, SECOND).into_iter().sum::<u64>(), 0, "before");
    let others = (RUNNING..CRANES).map(|it| 2 * it + CRANE);
    others.clone().for_each(|end| rig.change_end(end, Change::Kill));
    rig.run(3 * SECOND);
    others.clone().for_each(|end| rig.start(end));
    assert_eq!(lost_in(&mut rig, 6 * SECOND).into_iter().sum::<u64>(), 0);
    let is_back = |&end: &usize| rig.epochs_of(end / 2, end).len() > 1;
    assert_eq!(others.filter(is_back).count(), CRANES - RUNNING);
}
