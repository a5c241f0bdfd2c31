//! A thread whose host stalls, or that is far beyond its capacity.
//!
//! The threads are those of `overload.rs`: a sender's carries 20 cranes, and 14 fill three quarters of a receiver's.

use hawser_sim::Outcome;
use hawser_sim::scenario::End::{self, Receiver, Sender};
use hawser_testkit::known_bug;
use rayon::prelude::*;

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
fn play(end: End, streams: &str, times: (f64, f64), thread: &str) -> Outcome {
    play_seed(1, end, streams, times, thread)
}

fn play_seed(seed: u64, end: End, streams: &str, times: (f64, f64), thread: &str) -> Outcome {
    let (from_s, seconds) = times;
    let text = format!(
        "about = 'A test.'\nseed = {seed}\nseconds = {seconds:.1}\ndeadline_ms = 60\n{streams}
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
    assert!(outcome.report.on_time >= 0.999, "messages are missed");
}

#[test]
fn a_deferred_connection_reports_its_losses_in_time() {
    let report = play(Receiver, &cranes(14), (0.8, 4.8), &stalls(10, 40)).report;
    assert!(report.pass, "{:?}", report.failures);
}

/// Its reports are late, which must not be taken for a path that flaps.
#[test]
fn a_receivers_short_stalls_hardly_make_its_senders_send_more() {
    let [calm, stalled] = [String::new(), stalls(30, 300)]
        .map(|thread| play(Receiver, &cranes(14), (0.8, 4.8), &thread).report.sender_ratio);
    assert!(stalled <= 1.12 * calm, "{stalled} against {calm}");
}

/// During the silence itself, a sender cannot tell a stall from a cut.
#[test]
fn a_receivers_short_stalls_add_nothing_to_what_its_senders_send() {
    let [calm, stalled] = [String::new(), stalls(30, 300)]
        .map(|thread| play(Receiver, &cranes(14), (0.8, 4.8), &thread).report.sender_ratio);
    println!("{stalled} against {calm}");
    known_bug("D1", "they send more", || assert!(stalled <= 1.01 * calm, "they send more"));
}

/// The thread is 70% busy, and the stalls take a quarter of its time.
#[test]
fn a_busy_receiver_misses_nothing_in_frequent_short_stalls() {
    let outcome = play(Receiver, &cranes(13), (0.8, 3.8), &stalls(10, 40));
    assert!(outcome.report.on_time >= 0.999, "messages are missed");
}

/// The same with a thread that the stalls leave no room, unless it passes over what it has already.
#[test]
fn a_receiver_that_is_behind_spends_no_time_on_copies_that_it_does_not_need() {
    let outcome = play(Receiver, &cranes(14), (0.8, 2.8), &stalls(10, 40));
    assert!(outcome.report.on_time >= 0.999 && alarms(&outcome) == 0, "{outcome}");
}

/// What the receiver sheds, and what its sockets drop, is no loss of the paths.
#[test]
fn long_stalls_hardly_make_the_senders_send_more_and_cost_only_their_own_time() {
    let [calm, stalled] = [String::new(), stalls(100, 1000)]
        .map(|thread| play(Receiver, &cranes(16), (0.8, 3.8), &thread));
    assert!(stalled.diagnostics.socket_overflows > 1_000, "{stalled}");
    let (calm, report) = (calm.report.wire_ratio, stalled.report);
    assert!(report.wire_ratio <= 1.1 * calm, "{} against {calm}", report.wire_ratio);
    assert!(report.wire_ratio <= report.sender_ratio + 0.04, "the relays recode for it");
    assert!(report.on_time >= 0.89, "{}", report.on_time);
}

/// The stall ends at 1 s. While it catches up, it sheds some of what is still in time.
#[test]
fn a_nearly_full_receiver_misses_nothing_that_is_sent_after_a_stall() {
    let outcome = play(Receiver, &cranes(18), (1.0, 1.5), &stalls(100, 1000));
    known_bug("D1", "are missed", || assert!(outcome.report.on_time >= 0.999, "some are missed"));
}

fn steady(pps: u32, bytes: u32) -> String {
    format!("traffic = 'steady'\npps = {pps}\nbytes = {bytes}\n")
}

/// Its application is so slow that it is always deferred, and its last stream is never paused.
#[test]
fn a_connection_that_cannot_keep_up_does_not_leave_its_marks_behind_its_data() {
    let streams = format!("[[streams]]\ncount = 1\n{}", steady(20_000, 64));
    let report = play(Receiver, &streams, (0.0, 1.0), "batch_us = 4000").report;
    assert!(report.pass, "{:?}", report.failures);
}

/// Each round of polling ends before the stream of high priority has been served.
#[test]
fn a_stream_that_takes_all_of_a_connections_time_does_not_delay_anothers_loss_reports() {
    let costly = "[[streams.also]]\nname = 'costly'\npriority = 'high'\ndeadline_ms = 500";
    let streams =
        format!("[[streams]]\ncount = 1\n{}{costly}\n{}", steady(50, 1_200), steady(20_000, 32));
    let report = play(Receiver, &streams, (0.0, 1.0), "batch_us = 6000").report;
    assert!(report.pass, "{:?}", report.failures);
}

#[test]
fn a_stall_in_each_second_pauses_nothing() {
    let outcome = play(Receiver, &cranes(14), (0.8, 4.8), &stalls(80, 1000));
    assert!(alarms(&outcome) == 0, "it pauses");
}

#[test]
fn a_stall_in_each_second_pauses_nothing_beside_commands() {
    let outcome = play(Receiver, &with_commands(14), (0.8, 4.8), &stalls(80, 1000));
    assert!(alarms(&outcome) == 0, "it pauses");
}

/// Without the stalls, this thread misses nothing.
#[test]
fn a_stall_in_each_second_pauses_nothing_on_a_nearly_full_thread() {
    let outcome = play(Receiver, &with_commands(16), (0.8, 3.8), &stalls(100, 1000));
    assert!(alarms(&outcome) == 0, "it pauses");
}

/// It has to shed to work off each stall. That is no sign of an overload.
#[test]
fn frequent_stalls_pause_nothing_on_a_thread_that_is_all_but_full() {
    let outcome = play(Receiver, &with_commands(19), (2.0, 5.0), &stalls(30, 450));
    assert!(alarms(&outcome) == 0, "it pauses");
}

/// It catches up before each stall, but only by shedding. Over a tenth is missed from the first second on.
#[test]
fn stalls_that_overload_a_receiver_raise_the_alarm() {
    [(16, 200), (17, 200), (18, 300)].par_iter().for_each(|&(count, every_ms)| {
        let outcome = play(Receiver, &with_commands(count), (0.0, 2.0), &stalls(45, every_ms));
        assert!(outcome.report.on_time < 0.95 && alarms(&outcome) > 0, "with {count} cranes");
    });
}

#[test]
fn stalls_that_overload_a_receiver_do_not_keep_it_from_pausing_for_its_commands() {
    let outcome = play(Receiver, &with_commands(17), (2.0, 3.0), &stalls(45, 200));
    assert!(commands(&outcome) >= 0.96, "commands are missed");
}

#[test]
fn stalls_pause_hardly_more_streams_on_a_thread_that_has_paused_some() {
    let [calm, stalled] = [String::new(), stalls(45, 700)]
        .map(|thread| alarms(&play(Receiver, &with_commands(26), (2.0, 5.0), &thread)));
    assert!(calm > 0 && stalled <= calm * 3 / 2, "{stalled} alarms against {calm}");
}

#[test]
fn short_stalls_that_cost_no_message_pause_nothing() {
    let outcome = play(Sender, &cranes(14), (0.8, 4.8), &stalls(10, 40));
    assert!(outcome.report.on_time >= 0.999, "messages are missed");
}

#[test]
fn a_sender_that_is_far_behind_pauses_its_video() {
    let outcome = play(Sender, &with_commands(90), (3.5, 4.5), "");
    assert!(alarms(&outcome) > 0 && commands(&outcome) >= 0.99, "it does not pause");
}

/// Its turns take a second, so it reads every packet far too late.
#[test]
fn a_sender_with_a_tenth_of_its_core_raises_the_alarm() {
    let outcome = play(Sender, &with_commands(60), (2.0, 2.5), &stalls(18, 20));
    assert!(alarms(&outcome) > 0, "no alarm");
}

#[test]
fn a_sender_that_is_far_behind_keeps_some_streams_whole_after_a_second() {
    let outcome = play(Sender, &with_commands(70), (1.0, 2.0), "");
    assert!(outcome.report.whole_streams >= 10, "too few are whole");
}

#[test]
fn a_sender_that_is_far_behind_reports_its_losses_in_time() {
    let report = play(Sender, &with_commands(90), (0.8, 1.0), "").report;
    assert!(report.pass, "{:?}", report.failures);
}

#[test]
fn a_sender_keeps_the_commands_from_the_start_of_an_overload() {
    let outcome = play(Sender, &with_commands(90), (0.0, 1.5), "");
    assert!(commands(&outcome) >= 0.999, "commands are missed");
}

#[test]
fn a_sender_with_a_quarter_of_its_core_keeps_the_commands_from_the_start() {
    let play = |seed| play_seed(seed, Sender, &with_commands(40), (0.0, 1.5), &stalls(9, 12));
    let worst = (1..=4).map(|seed| commands(&play(seed))).fold(1.0, f64::min);
    assert!(worst >= 0.95, "the commands do not recover");
    known_bug("D3", "are missed", || assert!(worst >= 0.999, "commands are missed"));
}

/// The commands and the control packets alone fill its share, and its turns take over 30 ms.
#[test]
fn a_command_that_comes_during_a_late_turn_does_not_wait_for_the_next() {
    let thread = stalls(12, 16) + "batch_us = 40";
    let play = |seed| play_seed(seed, Sender, &with_commands(48), (1.0, 2.0), &thread);
    let on_time = (1..=4).into_par_iter().map(|seed| commands(&play(seed))).sum::<f64>() / 4.0;
    assert!(on_time >= 0.985, "only {on_time} are on time");
    known_bug("D3", "are missed", || assert!(on_time >= 0.999, "commands are missed"));
}

/// All streams starve together, and a turn has time to read only a few of their sockets.
#[test]
fn a_sender_that_has_no_time_to_read_its_sockets_still_numbers_nearly_all_in_time() {
    (1..=3).into_par_iter().for_each(|seed| {
        let report = play_seed(seed, Sender, &with_commands(56), (0.0, 1.5), &stalls(9, 12)).report;
        let late: u64 = report.offences.values().sum();
        assert!(late <= report.sent / 100, "{late} of {} are reported late", report.sent);
    });
}

/// The stalls themselves cost a tenth. A stream that each of them paused would hardly resume before the next.
#[test]
fn stalls_do_not_pause_more_and_more_at_a_sender_that_is_just_full() {
    let play = |seed| play_seed(seed, Sender, &with_commands(21), (0.8, 4.0), &stalls(95, 700));
    let on_time: f64 = (1..=4).into_par_iter().map(|seed| play(seed).report.on_time).sum();
    assert!(on_time / 4.0 >= 0.81, "messages are missed");
}

#[test]
fn an_overloaded_sender_reports_the_losses_of_a_stall_in_time() {
    let streams = with_commands(32).replace("1200", "300");
    let report = play(Sender, &streams, (0.8, 3.0), &stalls(95, 700)).report;
    assert!(report.offences.values().sum::<u64>() <= report.sent / 2_000, "{:?}", report.offences);
}

/// A path sends only one burst for each time that the thread has its core, and that is too little for this video.
#[test]
fn a_sender_with_a_quarter_of_its_core_keeps_some_streams_whole() {
    let outcome = play(Sender, &with_commands(40), (0.5, 2.5), &stalls(9, 12));
    assert!(commands(&outcome) >= 0.999, "commands are missed");
    known_bug("D3", "none is", || assert!(outcome.report.whole_streams >= 1, "none is whole"));
}

/// Merely to read the messages takes all of its time, until it has paused them.
#[test]
fn a_sender_with_a_quarter_of_its_core_reports_its_losses_in_time() {
    let report = play(Sender, &with_commands(56), (0.4, 0.6), &stalls(9, 12)).report;
    known_bug("D3", "was not reported", || assert!(report.pass, "{:?}", report.failures));
}

#[test]
fn a_sender_that_is_far_behind_with_high_priority_reports_its_losses_in_time() {
    let outcome = play(Sender, &claimants(70, 2_000, 1_200), (0.8, 1.0), "");
    assert!(alarms(&outcome) > 0 && outcome.report.pass, "{:?}", outcome.report.failures);
}

#[test]
fn a_sender_keeps_video_of_high_priority_from_the_start_of_an_overload() {
    let outcome = play(Sender, &(cranes(60) + &claimants(6, 2_000, 1_200)), (0.0, 1.5), "");
    assert!(alarms(&outcome) > 0 && outcome.report.also["claimed"].on_time >= 0.999, "{outcome}");
}

/// The stall comes in the middle of a turn, and the next turns leave streams waiting.
#[test]
fn long_stalls_pause_nothing_at_a_busy_sender() {
    [(60, 410), (100, 610)].par_iter().for_each(|&(for_ms, every_ms)| {
        let outcome = play(Sender, &with_commands(19), (0.8, 2.2), &stalls(for_ms, every_ms));
        assert!(alarms(&outcome) == 0, "stalls of {for_ms} ms pause streams");
    });
}

#[test]
fn a_sender_that_is_always_busy_recovers_from_a_long_overload() {
    let streams = format!("{}{}until_s = 3", cranes(13), cranes(27));
    let outcome = play(Sender, &streams, (4.0, 5.0), "batch_us = 100");
    assert!(outcome.report.on_time >= 0.999, "messages are missed");
}

#[test]
fn a_sender_that_sheds_saves_its_commands_within_a_second() {
    let outcome = play(Sender, &with_commands(70), (1.0, 3.0), "");
    assert!(commands(&outcome) >= 0.99, "commands are missed");
}

#[test]
fn one_stall_pauses_no_crane_for_good() {
    // The stall ends at 12 s. Without it, this thread misses nothing.
    let thread = stalls(100, 12000) + "batch_us = 100";
    let outcome = play(Receiver, &cranes(12), (22.0, 23.8), &thread);
    assert!(outcome.report.on_time >= 0.999, "messages are missed");
}

#[test]
fn one_long_stall_pauses_none_of_many_slow_streams() {
    let streams = "[[streams]]\ncount = 130\ntraffic = 'steady'\npps = 200\nbytes = 300";
    let calm = play(Receiver, streams, (0.0, 2.0), "");
    assert!(alarms(&calm) == 0 && calm.report.on_time >= 0.999, "it is full with no stall");
    // The stall ends at 4 s.
    let outcome = play(Receiver, streams, (4.5, 6.0), &stalls(1000, 4000));
    assert!(alarms(&outcome) == 0 && outcome.report.on_time >= 0.999, "it pauses or misses");
}

#[test]
fn a_large_stream_resumes_beside_many_quiet_ones() {
    let streams = format!(
        "[[streams]]\ncount = 2\ntraffic = 'steady'\npps = 9000\nbytes = 100
        [[streams]]\ncount = 125\ntraffic = 'steady'\npps = 50\nbytes = 64\n{}until_s = 1.5",
        cranes(12)
    );
    let outcome = play(Receiver, &streams, (6.0, 7.0), "");
    assert!(outcome.report.on_time >= 0.999, "messages are missed");
}

#[test]
fn a_receiver_with_half_of_its_core_keeps_some_streams_whole() {
    let outcome = play(Receiver, &cranes(14), (3.0, 7.0), &stalls(3, 6));
    assert!(outcome.report.whole_streams >= 4, "too few are whole");
}

#[test]
fn a_receiver_with_half_of_its_core_keeps_streams_whole_beside_commands() {
    (1..=4).into_par_iter().for_each(|seed| {
        let outcome = play_seed(seed, Receiver, &with_commands(14), (3.0, 7.0), &stalls(3, 6));
        assert!(outcome.report.whole_streams >= 4, "too few are whole on seed {seed}");
    });
}

#[test]
fn a_sender_that_loses_messages_for_want_of_time_raises_the_alarm() {
    let outcome = play(Sender, &with_commands(24), (2.0, 3.5), "");
    assert!(outcome.report.on_time >= 0.999 || alarms(&outcome) > 0, "no alarm");
}

#[test]
fn a_stream_with_under_100_packets_a_second_is_never_paused() {
    let streams = format!("{}{COMMANDS}\ndirection = 'back'", cranes(32));
    let outcome = play(Receiver, &streams, (2.0, 3.0), "");
    assert!(commands(&outcome) >= 0.99, "commands are missed");
}

#[test]
fn an_overloaded_receiver_keeps_the_commands_of_high_priority() {
    let outcome = play(Receiver, &with_commands(24), (2.0, 3.5), &stalls(3, 6));
    assert!(commands(&outcome) >= 0.999, "commands are missed");
}

#[test]
fn slow_streams_are_not_paused_with_the_video_of_their_own_direction() {
    for (end, count) in [(Sender, 40), (Receiver, 32)] {
        let outcome = play(end, &(cranes(count) + COMMANDS), (1.5, 2.5), "");
        assert!(alarms(&outcome) > 0 && commands(&outcome) >= 0.999, "at the {end}");
    }
}

#[test]
fn a_receiver_keeps_the_commands_from_the_start_of_an_overload() {
    let outcome = play(Receiver, &with_commands(36), (0.0, 2.0), "");
    assert!(commands(&outcome) >= 0.999, "commands are missed");
}

/// Merely to read all the datagrams takes more than its core.
#[test]
fn a_receiver_keeps_the_commands_from_the_start_of_a_fourfold_overload() {
    let outcome = play(Receiver, &with_commands(72), (0.0, 0.8), "");
    known_bug("O9", "commands are missed", || {
        assert!(commands(&outcome) >= 0.999, "commands are missed")
    });
}

#[test]
fn a_receiver_saves_its_commands_within_300_ms_of_an_overload() {
    let outcome = play(Receiver, &with_commands(36), (0.3, 2.0), "");
    assert!(commands(&outcome) >= 0.999, "commands are missed");
}

/// Cranes whose only traffic is one stream of high priority, which the shares of the main streams leave out.
fn claimants(count: usize, pps: u32, bytes: u32) -> String {
    format!(
        "[[streams]]\ncount = {count}\ntraffic = 'steady'\npps = 0.01\nbytes = 64
        [[streams.also]]\nname = 'claimed'\npriority = 'high'
        traffic = 'steady'\npps = {pps}\nbytes = {bytes}\n"
    )
}

#[test]
fn cranes_that_fill_a_thread_and_claim_high_priority_get_no_neighbour_paused() {
    for hostile in [claimants(12, 3_000, 1_200), claimants(4, 25_000, 64)] {
        let outcome = play(Receiver, &(cranes(5) + &hostile), (1.5, 3.0), "");
        assert!(alarms(&outcome) > 0 && outcome.report.on_time >= 0.999, "{outcome}");
    }
}

#[test]
fn a_few_cranes_keep_high_priority_for_video_as_large_as_their_neighbours() {
    let outcome = play(Receiver, &(cranes(30) + &claimants(3, 2_000, 1_200)), (1.5, 3.0), "");
    assert!(alarms(&outcome) > 0 && outcome.report.also["claimed"].on_time >= 0.999, "{outcome}");
}

#[test]
fn a_small_part_of_the_load_keeps_high_priority_whatever_the_size_of_its_neighbours() {
    let small = |count: usize, pps: u32, bytes: u32| {
        format!("[[streams]]\ncount = {count}\ntraffic = 'steady'\npps = {pps}\nbytes = {bytes}\n")
    };
    // In the last, the median falls as the largest neighbours are paused.
    let ports = [
        cranes(30) + &claimants(1, 3_000, 1_200),
        small(80, 500, 1_200) + &claimants(2, 2_000, 1_200),
        small(80, 500, 1_200) + &claimants(3, 2_000, 1_200),
        cranes(24) + &small(20, 150, 100) + &claimants(2, 333, 64),
    ];
    ports.par_iter().for_each(|streams| {
        let outcome = play(Receiver, streams, (1.5, 3.0), "");
        let on_time = outcome.report.also["claimed"].on_time;
        assert!(alarms(&outcome) > 0 && on_time >= 0.999, "{on_time} of {streams}");
    });
    // This one only just fills the thread. It must pause, or else carry everything.
    let streams = small(60, 500, 1_200) + &claimants(2, 2_000, 1_200);
    let outcome = play(Receiver, &streams, (1.5, 3.0), "");
    assert!(alarms(&outcome) > 0 || outcome.report.on_time >= 0.999, "{outcome}");
    assert!(outcome.report.also["claimed"].on_time >= 0.999, "{outcome}");
}

#[test]
fn video_keeps_its_high_priority_beside_a_smaller_stream_of_the_same_crane() {
    let status = "[[streams.also]]\nname = 'status'\ntraffic = 'steady'\npps = 1000\nbytes = 1200";
    let outcome = play(Receiver, &(claimants(14, 2_000, 1_200) + status), (1.5, 2.5), "");
    assert!(alarms(&outcome) > 0 && outcome.report.also["claimed"].on_time >= 0.999, "{outcome}");
}

#[test]
fn cranes_that_fill_a_thread_delay_a_neighbour_by_at_most_1_ms() {
    let [alone, beside] = [String::new(), claimants(12, 3_000, 1_200)]
        .map(|hostile| play(Receiver, &(cranes(5) + &hostile), (1.5, 2.5), "").report.p99_ms);
    known_bug("O5", "delayed", || assert!(beside <= alone + 1.0, "delayed: {beside}, {alone}"));
}

#[test]
fn cranes_that_fill_a_thread_do_not_stop_a_neighbour_of_low_priority() {
    let upload = "[[streams]]\ncount = 1\ntraffic = 'steady'\npps = 0.01\nbytes = 64
        [[streams.also]]\nname = 'upload'\npriority = 'low'
        traffic = 'steady'\npps = 500\nbytes = 300\n";
    let streams = upload.to_owned() + &claimants(20, 3_000, 1_200);
    let on_time = play(Receiver, &streams, (1.0, 1.5), "").report.also["upload"].on_time;
    known_bug("O5", "is paused", || assert!(on_time >= 0.999, "it is paused"));
}

/// It sends what the stall has left stream by stream, and numbers the last streams' oldest messages too late.
#[test]
fn a_nearly_full_sender_reports_the_losses_of_a_long_stall_in_time() {
    let report = play(Sender, &with_commands(19), (0.8, 2.5), &stalls(100, 1000)).report;
    known_bug("D3", "was not reported", || assert!(report.pass, "{:?}", report.failures));
}

/// A crane's thread has one connection, and all its video has one priority.
fn overloaded_crane() -> Outcome {
    let camera = |n| {
        format!("[[streams.also]]\nname = 'c{n}'\ntraffic = 'steady'\npps = 4000\nbytes = 64\n")
    };
    let first = "[[streams]]\ncount = 1\ntraffic = 'steady'\npps = 4000\nbytes = 64\n".to_owned();
    play(Sender, &(first + &String::from_iter((1..16).map(camera))), (0.5, 1.5), &stalls(10, 12))
}

#[test]
fn an_overloaded_sender_with_one_peer_raises_the_alarm() {
    let outcome = overloaded_crane();
    assert!(outcome.report.on_time < 0.9 && alarms(&outcome) > 0, "{outcome}");
}

#[test]
fn an_overloaded_sender_with_one_peer_keeps_a_stream_whole() {
    let report = overloaded_crane().report;
    let best = report.also.values().map(|it| it.on_time).fold(report.on_time, f64::max);
    known_bug("T29", "none is", || assert!(best >= 0.999, "none is whole"));
}
