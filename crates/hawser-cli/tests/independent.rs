//! A small run of the independent checker, and proof that it can fail: its record, falsified in each way.
//!
//! This is a program of its own, so that on a small machine no other test runs beside it.

use std::sync::LazyLock;

use hawser_independent::record::{DEADLINE, Got, Kind, MS, Node, StreamRecord, What};
use hawser_independent::{Options, Promise, Record, check, play};

/// The video with a plain gateway, one with frames, and the streams that share the latter's connection.
const PLAIN: usize = 0;
const FRAMED: usize = 1;
const COMMANDS: usize = 5;
const STATUS: usize = 9;

static RECORD: LazyLock<Record> = LazyLock::new(|| {
    hawser_testkit::isolate();
    let hawser = env!("CARGO_BIN_EXE_hawser").into();
    play(&Options { hawser, cranes: 4, busy: Some(2), seconds: 0, seed: 1, keep: None }).unwrap()
});

#[test]
fn every_promise_is_kept_through_every_kind_of_fault() {
    let verdict = check(&RECORD);
    println!("{verdict}");
    assert_eq!(verdict.broken(), []);
}

#[track_caller]
fn expect_violation(promise: Promise, falsify: impl FnOnce(&mut Record)) {
    let mut record = RECORD.clone();
    // Otherwise, on a machine so slow that a crane's own socket overflowed, omissions are excused.
    record.streams.iter_mut().for_each(|stream| stream.overflowed = false);
    falsify(&mut record);
    let verdict = check(&record);
    assert!(verdict.broken().contains(&promise), "{verdict}");
}

fn is_message(got: &Got) -> bool {
    matches!(got.what, What::Message { .. })
}

/// Where a crane's last two messages are.
fn last_messages(stream: &StreamRecord) -> [usize; 2] {
    let mut places = (0..stream.got.len()).rev().filter(|&place| is_message(&stream.got[place]));
    [places.next().unwrap(), places.next().unwrap()]
}

/// Falsifies the record of each kind of stream in turn.
#[track_caller]
fn expect_violation_in_each(promise: Promise, falsify: impl Fn(&mut Vec<Got>, [usize; 2])) {
    for id in [PLAIN, FRAMED, COMMANDS, STATUS] {
        let places = last_messages(&RECORD.streams[id]);
        expect_violation(promise, |record| falsify(&mut record.streams[id].got, places));
    }
}

fn drop_frames(record: &mut Record, is_dropped: impl Fn(What) -> bool) {
    record.streams[FRAMED].got.retain(|got| !is_dropped(got.what));
}

fn drop_lines(record: &mut Record, event: &str) {
    record
        .instances
        .iter_mut()
        .for_each(|instance| instance.lines.retain(|line| line.event != event));
}

#[test]
fn a_wrong_or_shortened_message_is_caught() {
    expect_violation_in_each(Promise::Bytes, |got, [last, _]| got[last].what = What::Garbled);
    expect_violation_in_each(Promise::Bytes, |got, [last, _]| {
        if let What::Message { label, .. } = &mut got[last].what {
            label.len -= 1;
        }
    });
}

#[test]
fn a_repeated_reordered_or_missing_message_is_caught() {
    expect_violation_in_each(Promise::Numbers, |got, [_, other]| got.insert(other, got[other]));
    expect_violation_in_each(Promise::Numbers, |got, [last, other]| got.swap(last, other));
    expect_violation_in_each(Promise::Numbers, |got, [_, other]| _ = got.remove(other));
}

#[test]
fn an_unreported_loss_is_caught_even_at_the_very_end() {
    expect_violation(Promise::Numbers, |record| drop_lines(record, "lost"));
    expect_violation(Promise::Numbers, |record| {
        drop_frames(record, |what| matches!(what, What::Lost { .. }))
    });
    expect_violation(Promise::Numbers, |record| {
        let sent = record.streams[FRAMED].sent.iter_mut();
        sent.for_each(|sent| sent.extend(sent.last().copied()));
    });
}

#[test]
fn a_gap_is_excused_only_where_a_crane_stopped_reading() {
    let is_unread = |got: &Got| matches!(got.what, What::Unread);
    let not_reading =
        RECORD.streams.iter().position(|stream| stream.got.iter().any(is_unread)).unwrap();
    expect_violation(Promise::Numbers, |record| {
        record.streams[not_reading].got.retain(|got| !is_unread(got))
    });
    let [_, afterwards] = last_messages(&RECORD.streams[not_reading]);
    expect_violation(Promise::Numbers, |record| {
        _ = record.streams[not_reading].got.remove(afterwards)
    });
}

#[test]
fn a_silently_late_message_or_a_false_validity_is_caught() {
    expect_violation(Promise::Deadline, |record| {
        drop_lines(record, "late");
        record.streams[PLAIN].got.iter_mut().for_each(|got| got.at += DEADLINE);
    });
    let revalidate = |change: fn(u64, u64) -> u64| {
        move |record: &mut Record| {
            drop_frames(record, |what| matches!(what, What::Late { .. }));
            for got in &mut record.streams[FRAMED].got {
                if let What::Message { valid_until: Some(until), .. } = &mut got.what {
                    *until = change(*until, got.at);
                }
            }
        }
    };
    expect_violation(Promise::Deadline, revalidate(|_, arrival| arrival - MS));
    expect_violation(Promise::Deadline, revalidate(|until, _| until + 10 * MS));
}

#[test]
fn mixed_unannounced_or_needless_epochs_are_caught() {
    expect_violation(Promise::Epochs, |record| {
        let got = &mut record.streams[FRAMED].got;
        got.insert(got.len() - 1, *got.iter().find(|got| is_message(got)).unwrap());
    });
    expect_violation(Promise::Epochs, |record| {
        drop_frames(record, |what| matches!(what, What::NewEpoch))
    });
    expect_violation(Promise::Epochs, |record| {
        drop_frames(record, |what| matches!(what, What::Ended { clean: false, .. }))
    });
    expect_violation(Promise::Epochs, |record| {
        let senders = record
            .instances
            .iter_mut()
            .filter(|instance| matches!(instance.node, Node::Console(..)));
        senders.for_each(|instance| instance.lines.clear());
    });
    expect_violation(Promise::Epochs, |record| {
        record.phases.iter_mut().for_each(|phase| phase.kind = Kind::Stall)
    });
}

#[test]
fn a_silent_blackout_or_refusal_is_caught() {
    expect_violation(Promise::Blackout, |record| {
        drop_frames(record, |what| matches!(what, What::LinkDown))
    });
    expect_violation(Promise::Blackout, |record| {
        drop_frames(record, |what| matches!(what, What::LinkUp))
    });
    expect_violation(Promise::Refusals, |record| drop_lines(record, "refused"));
}

#[test]
fn a_takeover_by_a_lower_generation_is_caught() {
    for id in [FRAMED, STATUS] {
        expect_violation(Promise::Generations, |record| {
            let content = record.streams[id].content;
            record.streams.retain(|stream| stream.content == content);
            record
                .instances
                .iter_mut()
                .for_each(|instance| instance.generation = u32::MAX - instance.generation);
        });
    }
}

#[test]
fn a_stuck_stream_a_crash_or_a_bad_datagram_is_caught() {
    expect_violation(Promise::Progress, |record| {
        let from = record.phases[record.phases.len() - 2].from;
        record.streams[FRAMED].got.retain(|got| got.at < from);
    });
    expect_violation(Promise::Progress, |record| {
        record.instances[0].crash = Some("aborted".into())
    });
    expect_violation(Promise::Wire, |record| record.wire.oversize = 1);
    expect_violation(Promise::Wire, |record| record.wire.readable = 1);
}

#[test]
fn an_alarm_of_overload_is_caught_unless_the_machine_was_starved() {
    for (alarm, share_held_up) in [("overloaded", 0.09), ("peer_overloaded", 0.0), ("other", 1.0)] {
        expect_violation(Promise::Wire, |record| {
            let mut lines = record.instances.iter_mut().flat_map(|instance| &mut instance.lines);
            let line = lines.next().unwrap();
            (line.event, line.alarm) = ("alarm".into(), alarm.into());
            record.wire.held_up = (record.wire.datagrams as f64 * share_held_up) as u64;
        });
    }
}

#[test]
fn a_missed_rate_is_caught_when_limits_count() {
    let mut record = RECORD.clone();
    record
        .streams
        .iter_mut()
        .flat_map(|stream| &mut stream.got)
        .step_by(400)
        .for_each(|got| got.at += DEADLINE);
    record.wire.fullest_second = 1100;
    let verdict = check(&record).to_string();
    assert!(verdict.contains("MISSED 99.9% on time with a path cut"), "{verdict}");
    assert!(verdict.contains("MISSED 102% of a hop's rate"), "{verdict}");
}
