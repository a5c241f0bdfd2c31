//! A thread whose host stalls, or that is far beyond its capacity. Each test shows an open bug.
//!
//! The threads are those of `overload.rs`: a sender's carries 20 cranes, and 14 fill three quarters of a receiver's.

use hawser_sim::Outcome;
use hawser_sim::scenario::End::{self, Receiver, Sender};
use hawser_testkit::known_bug;

const FADES: &str = "loss = 0.05, burst_packets = 20, burst_shape = 'fixed'";
const COMMANDS: &str =
    "[[streams.also]]\nname = 'commands'\ntraffic = 'steady'\npps = 50\nbytes = 64";

fn cranes(count: usize) -> String {
    format!("[[streams]]\ncount = {count}\ntraffic = 'console'\npps = 2000\nbytes = 1200\n")
}

fn with_commands(count: usize) -> String {
    format!("{}{COMMANDS}\npriority = 'high'", cranes(count))
}

fn stalls(for_ms: u32, every_ms: u32) -> String {
    format!("preempted = {{ for_ms = {for_ms}, every_ms = {every_ms} }}\n")
}

/// One thread at `end` has all the `streams`. The shares count from the first time to the second.
fn play(end: End, streams: &str, (from_s, seconds): (f64, f64), thread: &str) -> Outcome {
    let text = format!(
        "about = 'A test.'\nseed = 1\nseconds = {seconds:.1}\ndeadline_ms = 60\n{streams}
        [[paths]]\nname = 'fibre'\nrate_mbit = 45
        near = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6, loss = 0.0001 }}
        [[paths]]\nname = '5g'\nrate_mbit = 40
        near = {{ delay_ms = 5 }}\nfar = {{ delay_ms = 20, jitter_ms = 2, {FADES} }}
        [[paths]]\nname = 'microwave'\nrate_mbit = 30
        near = {{ delay_ms = 10 }}\nfar = {{ delay_ms = 30, jitter_ms = 1, {FADES} }}
        [expect]\nfrom_s = {from_s:.1}
        [{end}_thread]\nconnections = 1000
        read_us = 2.4\npacket_us = 1.8\nsend_us = 6\nmessage_us = 6\nwork_ns = 3\n{thread}"
    );
    let outcome = hawser_sim::run(&text.parse().unwrap_or_else(|error| panic!("{error}")));
    let report = &outcome.report;
    println!(
        "{:.2}% missed, {} whole, {} alarms, commands {:?}, {:?}",
        100.0 * (1.0 - report.on_time),
        report.whole_streams,
        alarms(&outcome),
        report.also.get("commands").map(|it| it.on_time),
        report.offences
    );
    assert_eq!(report.breaches, 0, "{outcome}");
    outcome
}

fn alarms(outcome: &Outcome) -> u64 {
    let alarms = outcome.diagnostics.alarms.iter();
    alarms.filter(|(alarm, _)| alarm.starts_with("this host")).map(|(_, count)| count).sum()
}

fn commands(outcome: &Outcome) -> f64 {
    outcome.report.also["commands"].on_time
}

#[test]
fn a_deferred_connection_catches_up_after_a_stall() {
    // The fibre leaves 50 ms, so a stall of 30 makes no message late.
    let outcome = play(Receiver, &cranes(14), (0.8, 4.8), &stalls(30, 300));
    known_bug("D1", "messages are missed", || {
        assert!(outcome.report.on_time >= 0.999, "messages are missed")
    });
}

#[test]
fn a_deferred_connection_reports_its_losses_in_time() {
    let report = play(Receiver, &cranes(14), (0.8, 4.8), &stalls(10, 40)).report;
    known_bug("D1", "was not reported", || assert!(report.pass, "{:?}", report.failures));
}

#[test]
fn a_stall_in_each_second_pauses_nothing() {
    let outcome = play(Receiver, &cranes(14), (0.8, 4.8), &stalls(80, 1000));
    known_bug("D2", "it pauses", || assert!(alarms(&outcome) == 0, "it pauses"));
}

#[test]
fn short_stalls_that_cost_no_message_pause_nothing() {
    let outcome = play(Sender, &cranes(14), (0.8, 4.8), &stalls(10, 40));
    known_bug("D2", "messages are missed", || {
        assert!(outcome.report.on_time >= 0.999, "messages are missed")
    });
}

#[test]
fn a_sender_that_is_far_behind_pauses_its_video() {
    let outcome = play(Sender, &with_commands(90), (3.5, 4.5), "");
    known_bug("D3", "it does not pause", || {
        assert!(alarms(&outcome) > 0 && commands(&outcome) >= 0.99, "it does not pause")
    });
}

#[test]
fn a_sender_that_sheds_saves_its_commands_within_a_second() {
    let outcome = play(Sender, &with_commands(70), (1.0, 3.0), "");
    known_bug("D4", "commands are missed", || {
        assert!(commands(&outcome) >= 0.99, "commands are missed")
    });
}

#[test]
fn one_stall_pauses_no_crane_for_good() {
    // The stall ends at 12 s. Without it, this thread misses nothing.
    let thread = stalls(100, 12000) + "batch_us = 100";
    let outcome = play(Receiver, &cranes(12), (22.0, 23.8), &thread);
    known_bug("D5", "messages are missed", || {
        assert!(outcome.report.on_time >= 0.999, "messages are missed")
    });
}

#[test]
fn a_large_stream_resumes_beside_many_quiet_ones() {
    let streams = format!(
        "[[streams]]\ncount = 2\ntraffic = 'steady'\npps = 9000\nbytes = 100
        [[streams]]\ncount = 125\ntraffic = 'steady'\npps = 50\nbytes = 64\n{}until_s = 1.5",
        cranes(12)
    );
    let outcome = play(Receiver, &streams, (6.0, 7.0), "");
    known_bug("D5", "messages are missed", || {
        assert!(outcome.report.on_time >= 0.999, "messages are missed")
    });
}

#[test]
fn a_receiver_with_half_of_its_core_keeps_some_streams_whole() {
    let outcome = play(Receiver, &cranes(14), (3.0, 7.0), &stalls(3, 6));
    known_bug("D6", "too few are whole", || {
        assert!(outcome.report.whole_streams >= 4, "too few are whole")
    });
}

#[test]
fn a_sender_that_loses_messages_for_want_of_time_raises_the_alarm() {
    let outcome = play(Sender, &with_commands(24), (2.0, 3.5), "");
    known_bug("D7", "no alarm", || {
        assert!(outcome.report.on_time >= 0.999 || alarms(&outcome) > 0, "no alarm")
    });
}

#[test]
fn a_stream_with_under_100_packets_a_second_is_never_paused() {
    let streams = format!("{}{COMMANDS}\ndirection = 'back'", cranes(32));
    let outcome = play(Receiver, &streams, (2.0, 3.0), "");
    known_bug("D8", "commands are missed", || {
        assert!(commands(&outcome) >= 0.99, "commands are missed")
    });
}

#[test]
fn an_overloaded_receiver_keeps_the_commands_of_high_priority() {
    let outcome = play(Receiver, &with_commands(24), (2.0, 3.5), &stalls(3, 6));
    known_bug("O9", "commands are missed", || {
        assert!(commands(&outcome) >= 0.999, "commands are missed")
    });
}
