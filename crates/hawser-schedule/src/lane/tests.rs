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
