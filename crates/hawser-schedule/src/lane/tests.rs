use hawser_wire::Rate;

use super::*;
use crate::allocate::Allocation;
use crate::congestion::Pacing;
use crate::interleaving::EncodingWindow;

fn at(millis: u64) -> Time {
    Time::default() + TimeDelta::from_millis(1_000 + millis)
}

/// The first path of a stream, with an encoding window of 40 ms.
fn first() -> Allocation {
    let zero = TimeDelta::ZERO;
    let window = EncodingWindow::new(TimeDelta::from_millis(40), zero, zero);
    Allocation { sources: Share::ALL, copies: Share::ALL, window, ..Allocation::default() }
}

/// Admits a source at each of these times.
fn admitted(allocation: Allocation, times: &[u64]) -> (Lane, Labels) {
    let (mut lane, mut labels) = (Lane::default(), Labels::new(0));
    lane.set_plan(Plan::new(&allocation, &Pacing::new(Rate(40_000_000), false)), &labels);
    for (number, &time) in (0..).zip(times) {
        labels.push(at(time), 1_000);
        lane.admit(&labels, number, true, false);
    }
    lane.settle(&labels);
    (lane, labels)
}

/// The symbols of each packet that is due at this time.
fn sent((lane, labels): &mut (Lane, Labels), now: u64) -> Vec<Vec<u64>> {
    let (mut sent, mut symbols) = (Vec::new(), Symbols::new());
    while lane.pop(at(now), labels, (Room::Repairs, TimeDelta::ZERO), &mut symbols) {
        sent.push(symbols.drain(..).flatten().collect());
    }
    sent
}

#[test]
fn sources_go_before_repairs_and_no_repair_goes_that_would_be_late() {
    let mut path = admitted(Allocation { dense: 0.5, ..first() }, &[0, 1]);
    assert_eq!(sent(&mut path, 1), [vec![0], vec![1], vec![0, 1]]);

    let mut held_up = admitted(Allocation { dense: 0.5, sparse: 1.0, ..first() }, &[0, 1]);
    assert_eq!(sent(&mut held_up, 42), [[0], [1]]);
}

#[test]
fn repairs_for_a_gap_add_to_few_dense_repairs_and_replace_many() {
    let packets = |dense| {
        let mut path = admitted(Allocation { dense, ..first() }, &[0; 16]);
        path.0.repair_gap(path.1.numbers(), dense, &path.1);
        sent(&mut path, 0).len()
    };
    assert_eq!([0.5, 2.0].map(packets), [16 + 8 + 1, 16 + 32]);
}

#[test]
fn a_gap_overdraws_the_dense_repairs_for_only_one_tick() {
    let (mut lane, labels) = admitted(first(), &[0]);
    lane.dense_credit = -100 * i64::from(ONE);
    lane.repair_gap(0..0, 0.0, &labels);
    assert_eq!(lane.dense_credit, 0);
}

#[test]
fn a_symbol_to_repeat_leaves_once_and_before_newer_sources() {
    let mut path = admitted(first(), &[0, 1, 2]);
    assert_eq!(sent(&mut path, 2).len(), 3);
    path.1.push(at(3), 1_000);
    path.0.admit(&path.1, 3, true, false);
    assert_eq!([2, 0, 2].map(|number| path.0.repeat(&path.1, number)), [true, true, false]);
    assert_eq!(sent(&mut path, 3), [[0], [2], [3]]);
    assert_eq!(path.0.source_bytes(), 0);
}

#[test]
fn symbols_that_leave_the_window_leave_every_branch() {
    let mut path = admitted(Allocation { sparse: 1.0, ..first() }, &[0, 1, 2]);
    path.0.retire_before(&path.1, 2);
    path.1.retire_before(2);
    assert_eq!(path.0.source_bytes(), 1_000);
    assert_eq!(sent(&mut path, 40), [[2], [2]]);
}

/// When a lane that may hold its copies for 10 ms sends, and how many. It gets a symbol at each of these `times`.
fn held_copies(times: &[u64], control_at: u64) -> Vec<(u64, usize)> {
    let window = first().window.with_hold(TimeDelta::from_millis(10));
    let mut path = admitted(Allocation { sources: Share::default(), window, ..first() }, &[]);
    Vec::from_iter((0..60).filter_map(|now| {
        let (lane, labels) = &mut path;
        if times.contains(&now) {
            labels.push(at(now), 1_000);
            lane.admit(labels, labels.numbers().end - 1, false, false);
        }
        lane.settle(labels);
        if now == control_at {
            lane.release(labels);
        }
        lane.is_due(at(now), TimeDelta::ZERO).then(|| (now, sent(&mut path, now).len()))
    }))
}

#[test]
fn copies_are_held_only_for_frames_that_are_expected_in_time() {
    assert_eq!(held_copies(&[0, 20, 40], 59), [(0, 1), (20, 1), (40, 1)]);
    let frames = Vec::from_iter((0..=40).step_by(4));
    assert_eq!(held_copies(&frames, 59)[3..], [(20, 3), (32, 3), (46, 2)]);
    assert_eq!(held_copies(&frames, 26)[3..], [(20, 3), (26, 1), (36, 3), (50, 1)]);
}
