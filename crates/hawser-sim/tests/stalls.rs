//! A thread whose host stalls, or that is far beyond its capacity.
//!
//! The threads are those of `overload.rs`: a sender's carries 20 cranes, and 14 fill three quarters of a receiver's.

mod demands;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hawser_sim::Outcome;
use hawser_sim::scenario::End::{self, Receiver, Sender};
use hawser_testkit::seeds::{Run, on_seeds};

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
fn play(run: &Run, end: End, streams: &str, times: (f64, f64), thread: &str) -> Outcome {
    let (seed, (from_s, seconds)) = (run.seed, times);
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
    assert_eq!(outcome.report.breaches, 0, "{outcome}");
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
    on_seeds([1], |run| {
        // The fibre leaves 50 ms, so a stall of 30 makes no message late.
        let outcome = play(run, Receiver, &cranes(14), (0.8, 4.8), &stalls(30, 300));
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn reports_that_wait_at_a_busy_sender_make_no_message_be_named_as_late() {
    on_seeds([1], |run| {
        let cut = "[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 2";
        let report = play(run, Sender, &cranes(15), (0.0, 5.0), &(stalls(4, 17) + cut)).report;
        let not_named = 1.0 - report.needlessly_late as f64 / report.sent as f64;
        run.share("not named", not_named, 0.999_98)
            .known_bug("N20", 0.999_95)
            .at_worst(0.999_9)
            .on_at_most(4);
    });
}

#[test]
fn a_deferred_connection_reports_its_losses_in_time() {
    on_seeds([1], |run| {
        let report = play(run, Receiver, &cranes(14), (0.8, 4.8), &stalls(10, 40)).report;
        demands::state(run, &report, |_, _| {});
    });
}

/// Its reports are late, which must not be taken for a path that flaps.
#[test]
fn a_receivers_short_stalls_hardly_make_its_senders_send_more() {
    on_seeds([1], |run| {
        let [calm, stalled] = [String::new(), stalls(30, 300)].map(|thread| {
            play(run, Receiver, &cranes(14), (0.8, 4.8), &thread).report.sender_ratio
        });
        run.at_most("bytes against calm", stalled / calm, 1.12);
    });
}

/// During the silence itself, a sender cannot tell a stall from a cut.
#[test]
fn a_receivers_short_stalls_add_nothing_to_what_its_senders_send() {
    on_seeds([1], |run| {
        let [calm, stalled] = [String::new(), stalls(30, 300)].map(|thread| {
            play(run, Receiver, &cranes(14), (0.8, 4.8), &thread).report.sender_ratio
        });
        run.at_most("bytes against calm", stalled / calm, 1.01).known_bug("D1", 1.12);
    });
}

/// The thread is 70% busy, and the stalls take a quarter of its time.
#[test]
fn a_busy_receiver_misses_nothing_in_frequent_short_stalls() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &cranes(13), (0.8, 3.8), &stalls(10, 40));
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

/// The same with a thread that the stalls leave no room, unless it passes over what it has already.
#[test]
fn a_receiver_that_is_behind_spends_no_time_on_copies_that_it_does_not_need() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &cranes(14), (0.8, 2.8), &stalls(10, 40));
        run.share("on_time", outcome.report.on_time, 0.999);
        run.at_most("alarms", alarms(&outcome) as f64, 0.0);
    });
}

/// What the receiver sheds, and what its sockets drop, is no loss of the paths.
#[test]
fn long_stalls_hardly_make_the_senders_send_more_and_cost_only_their_own_time() {
    on_seeds([1], |run| {
        let [calm, stalled] = [String::new(), stalls(100, 1000)]
            .map(|thread| play(run, Receiver, &cranes(16), (0.8, 3.8), &thread));
        assert!(stalled.diagnostics.socket_overflows > 1_000, "{stalled}");
        let (calm, report) = (calm.report.wire_ratio, stalled.report);
        run.at_most("bytes against calm", report.wire_ratio / calm, 1.1);
        run.at_most("recoded", report.wire_ratio - report.sender_ratio, 0.04);
        run.share("on_time", report.on_time, 0.89);
    });
}

/// The stall ends at 1 s. While it catches up, it sheds some of what is still in time.
#[test]
fn a_nearly_full_receiver_misses_nothing_that_is_sent_after_a_stall() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &cranes(18), (1.0, 1.5), &stalls(100, 1000));
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn a_stop_that_interrupts_the_poll_raises_no_alarm() {
    for (count, for_ms) in [(6, 500), (10, 200), (10, 1600)] {
        on_seeds([1], |run| {
            let every_ms = for_ms + 1000;
            let stop = format!(
                "preempted = {{ for_ms = {for_ms}, every_ms = {every_ms}, interrupts = true }}"
            );
            let wake_s = f64::from(every_ms) / 1e3;
            let streams = format!("[[streams]]\ncount = {count}\n{}", steady(2000, 64));
            let outcome = play(run, Receiver, &streams, (wake_s + 0.3, wake_s + 0.8), &stop);
            assert_eq!(alarms(&outcome), 0, "{outcome}");
            run.share("on_time", outcome.report.on_time, 0.999);
        });
    }
}

fn steady(pps: u32, bytes: u32) -> String {
    format!("traffic = 'steady'\npps = {pps}\nbytes = {bytes}\n")
}

/// Its application is so slow that it is always deferred, and its last stream is never paused.
#[test]
fn a_connection_that_cannot_keep_up_does_not_leave_its_marks_behind_its_data() {
    on_seeds([1], |run| {
        let streams = format!("[[streams]]\ncount = 1\n{}", steady(20_000, 64));
        let report = play(run, Receiver, &streams, (0.0, 1.0), "batch_us = 4000").report;
        demands::state(run, &report, |_, _| {});
    });
}

/// Each round of polling ends before the stream of high priority has been served.
#[test]
fn a_stream_that_takes_all_of_a_connections_time_does_not_delay_anothers_loss_reports() {
    on_seeds([1], |run| {
        let costly = "[[streams.also]]\nname = 'costly'\npriority = 'high'\ndeadline_ms = 500";
        let streams = format!(
            "[[streams]]\ncount = 1\n{}{costly}\n{}",
            steady(50, 1_200),
            steady(20_000, 32)
        );
        let report = play(run, Receiver, &streams, (0.0, 1.0), "batch_us = 6000").report;
        demands::state(run, &report, |key, figure| {
            if key == "loss_overdue" {
                figure.known_bug("D13", 2.0).on_at_most(5);
            }
        });
    });
}

#[test]
fn a_stall_in_each_second_pauses_nothing() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &cranes(14), (0.8, 4.8), &stalls(80, 1000));
        run.at_most("alarms", alarms(&outcome) as f64, 0.0);
    });
}

#[test]
fn a_stall_in_each_second_pauses_nothing_beside_commands() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(14), (0.8, 4.8), &stalls(80, 1000));
        run.at_most("alarms", alarms(&outcome) as f64, 0.0);
    });
}

/// Without the stalls, this thread misses nothing.
#[test]
fn a_stall_in_each_second_pauses_nothing_on_a_nearly_full_thread() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(16), (0.8, 3.8), &stalls(100, 1000));
        run.at_most("alarms", alarms(&outcome) as f64, 0.0);
    });
}

/// It has to shed to work off each stall. That is no sign of an overload.
#[test]
fn frequent_stalls_pause_nothing_on_a_thread_that_is_all_but_full() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(19), (2.0, 5.0), &stalls(30, 450));
        run.at_most("alarms", alarms(&outcome) as f64, 0.0).known_bug("D13", 25.0);
    });
}

/// It catches up before each stall, but only by shedding. Over a tenth is missed from the first second on.
#[test]
fn stalls_that_overload_a_receiver_raise_the_alarm() {
    on_seeds([1], |run| {
        for (count, every_ms) in [(16, 200), (17, 200), (18, 300)] {
            let outcome =
                play(run, Receiver, &with_commands(count), (0.0, 2.0), &stalls(45, every_ms));
            assert!(outcome.report.on_time < 0.95, "{count} cranes are no overload");
            run.at_most("no alarm", f64::from(alarms(&outcome) == 0), 0.0);
        }
    });
}

#[test]
fn stalls_that_overload_a_receiver_do_not_keep_it_from_pausing_for_its_commands() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(17), (2.0, 3.0), &stalls(45, 200));
        run.share("commands", commands(&outcome), 0.96)
            .known_bug("D13", 0.92)
            .at_worst(0.86)
            .on_at_most(7);
    });
}

#[test]
fn stalls_pause_hardly_more_streams_on_a_thread_that_has_paused_some() {
    on_seeds([1], |run| {
        let [calm, stalled] = [String::new(), stalls(45, 700)]
            .map(|thread| alarms(&play(run, Receiver, &with_commands(26), (2.0, 5.0), &thread)));
        assert!(calm > 0, "no alarm");
        run.at_most("alarms against calm", stalled as f64 / calm as f64, 1.5);
    });
}

#[test]
fn short_stalls_that_cost_no_message_pause_nothing() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &cranes(14), (0.8, 4.8), &stalls(10, 40));
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn a_sender_that_is_far_behind_pauses_its_video() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(90), (3.5, 4.5), "");
        assert!(alarms(&outcome) > 0, "no alarm");
        run.share("commands", commands(&outcome), 0.99);
    });
}

/// Its turns take a second, so it reads every packet far too late.
#[test]
fn a_sender_with_a_tenth_of_its_core_raises_the_alarm() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(60), (2.0, 2.5), &stalls(18, 20));
        assert!(alarms(&outcome) > 0, "no alarm");
    });
}

#[test]
fn a_sender_that_is_far_behind_keeps_some_streams_whole_after_a_second() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(70), (1.0, 2.0), "");
        run.at_least("whole", outcome.report.whole_streams as f64, 10.0);
    });
}

#[test]
fn a_sender_that_is_far_behind_reports_its_losses_in_time() {
    on_seeds([1], |run| {
        let report = play(run, Sender, &with_commands(90), (0.8, 1.0), "").report;
        demands::state(run, &report, |_, _| {});
    });
}

#[test]
fn a_sender_keeps_the_commands_from_the_start_of_an_overload() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(90), (0.0, 1.5), "");
        run.share("commands", commands(&outcome), 0.999);
    });
}

#[test]
fn a_sender_with_a_quarter_of_its_core_keeps_the_commands_from_the_start() {
    on_seeds(1..=4, |run| {
        let outcome = play(run, Sender, &with_commands(40), (0.0, 1.5), &stalls(9, 12));
        run.share_of_each_run("commands", commands(&outcome), 0.999)
            .known_bug("D3", 0.99)
            .on_at_most(8);
    });
}

/// The commands and the control packets alone fill its share, and its turns take over 30 ms.
#[test]
fn a_command_that_comes_during_a_late_turn_does_not_wait_for_the_next() {
    on_seeds(1..=4, |run| {
        let thread = stalls(12, 16) + "batch_us = 40";
        let outcome = play(run, Sender, &with_commands(48), (1.0, 2.0), &thread);
        run.share("commands", commands(&outcome), 0.999).known_bug("D3", 0.994);
    });
}

/// All streams starve together, and a turn has time to read only a few of their sockets.
#[test]
fn a_sender_that_has_no_time_to_read_its_sockets_still_numbers_nearly_all_in_time() {
    on_seeds(1..=3, |run| {
        let report = play(run, Sender, &with_commands(56), (0.0, 1.5), &stalls(9, 12)).report;
        let late: u64 = report.offences.values().sum();
        run.at_most("reported late", late as f64 / report.sent as f64, 0.01);
    });
}

/// The stalls themselves cost a tenth. A stream that each of them paused would hardly resume before the next.
#[test]
fn stalls_do_not_pause_more_and_more_at_a_sender_that_is_just_full() {
    on_seeds(1..=4, |run| {
        let outcome = play(run, Sender, &with_commands(21), (0.8, 4.0), &stalls(95, 700));
        run.share("on_time", outcome.report.on_time, 0.81).known_bug("D13", 0.78).on_at_most(7);
    });
}

#[test]
fn an_overloaded_sender_reports_the_losses_of_a_stall_in_time() {
    on_seeds([1], |run| {
        let streams = with_commands(32).replace("1200", "300");
        let report = play(run, Sender, &streams, (0.8, 3.0), &stalls(95, 700)).report;
        let late: u64 = report.offences.values().sum();
        run.at_most("reported late", late as f64 / report.sent as f64, 0.0005);
    });
}

/// A path sends only one burst for each time that the thread has its core, and that is too little for this video.
#[test]
fn a_sender_with_a_quarter_of_its_core_keeps_some_streams_whole() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(40), (0.5, 2.5), &stalls(9, 12));
        run.share("commands", commands(&outcome), 0.999);
        run.at_least("whole", outcome.report.whole_streams as f64, 1.0).known_bug("D3", 0.0);
        // That ceiling bounds nothing, so this holds what it does carry.
        run.share_of_each_run("video", outcome.report.on_time, 0.067);
    });
}

/// Merely to read the messages takes all of its time, until it has paused them.
#[test]
fn a_sender_with_a_quarter_of_its_core_reports_its_losses_in_time() {
    on_seeds([1], |run| {
        let report = play(run, Sender, &with_commands(56), (0.4, 0.6), &stalls(9, 12)).report;
        demands::state(run, &report, |key, figure| {
            if key == "loss_overdue" {
                figure.known_bug("D3", 2_100.0);
            }
        });
    });
}

#[test]
fn a_sender_that_is_far_behind_with_high_priority_reports_its_losses_in_time() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &claimants(70, 2_000, 1_200), (0.8, 1.0), "");
        assert!(alarms(&outcome) > 0 && outcome.report.pass, "{:?}", outcome.report.failures);
    });
}

#[test]
fn a_sender_keeps_video_of_high_priority_from_the_start_of_an_overload() {
    on_seeds([1], |run| {
        let outcome =
            play(run, Sender, &(cranes(60) + &claimants(6, 2_000, 1_200)), (0.0, 1.5), "");
        assert!(alarms(&outcome) > 0, "no alarm");
        run.share("claimed", outcome.report.also["claimed"].on_time, 0.999);
    });
}

/// The stall comes in the middle of a turn, and the next turns leave streams waiting.
#[test]
fn long_stalls_pause_nothing_at_a_busy_sender() {
    on_seeds([1], |run| {
        for (for_ms, every_ms) in [(60, 410), (100, 610)] {
            let outcome =
                play(run, Sender, &with_commands(19), (0.8, 2.2), &stalls(for_ms, every_ms));
            run.at_most("alarms", alarms(&outcome) as f64, 0.0);
        }
    });
}

#[test]
fn a_sender_that_is_always_busy_recovers_from_a_long_overload() {
    on_seeds([1], |run| {
        let streams = format!("{}{}until_s = 3", cranes(13), cranes(27));
        let outcome = play(run, Sender, &streams, (4.0, 5.0), "batch_us = 100");
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn a_sender_that_sheds_saves_its_commands_within_a_second() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(70), (1.0, 3.0), "");
        run.share("commands", commands(&outcome), 0.99);
    });
}

#[test]
fn one_stall_pauses_no_crane_for_good() {
    on_seeds([1], |run| {
        // The stall ends at 12 s. Without it, this thread misses nothing.
        let thread = stalls(100, 12000) + "batch_us = 100";
        let outcome = play(run, Receiver, &cranes(12), (22.0, 23.8), &thread);
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn one_long_stall_pauses_none_of_many_slow_streams() {
    on_seeds([1], |run| {
        let streams = "[[streams]]\ncount = 130\ntraffic = 'steady'\npps = 200\nbytes = 300";
        let calm = play(run, Receiver, streams, (0.0, 2.0), "");
        run.at_most("alarms", alarms(&calm) as f64, 0.0);
        run.share("on_time", calm.report.on_time, 0.999);
        // The stall ends at 4 s.
        let outcome = play(run, Receiver, streams, (4.5, 6.0), &stalls(1000, 4000));
        run.at_most("alarms", alarms(&outcome) as f64, 0.0);
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

/// Its input waits for far longer than 50 ms, but no stream on the thread minds that.
#[test]
fn a_starved_thread_sheds_nothing_of_light_streams_with_long_deadlines() {
    on_seeds([1], |run| {
        for end in End::BOTH {
            let text = format!(
                "about = 'A test.'\nseed = {}\nseconds = 0.6\ndeadline_ms = 2000
                [[streams]]\ncount = 6\n{}
                [[paths]]\nname = 'only'\nrate_mbit = 45\nnear = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6 }}
                [{end}_thread]\nconnections = 6\nmessage_us = 60\npacket_us = 20\n{}",
                run.seed,
                steady(400, 400),
                stalls(9, 10)
            );
            let outcome = hawser_sim::run(&text.parse().unwrap_or_else(|error| panic!("{error}")));
            run.share("on_time", outcome.report.on_time, 1.0);
        }
    });
}

#[test]
fn a_large_stream_resumes_beside_many_quiet_ones() {
    on_seeds([1], |run| {
        let streams = format!(
            "[[streams]]\ncount = 2\ntraffic = 'steady'\npps = 9000\nbytes = 100
        [[streams]]\ncount = 125\ntraffic = 'steady'\npps = 50\nbytes = 64\n{}until_s = 1.5",
            cranes(12)
        );
        let outcome = play(run, Receiver, &streams, (6.0, 7.0), "");
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn a_receiver_with_half_of_its_core_keeps_some_streams_whole() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &cranes(14), (3.0, 7.0), &stalls(3, 6));
        run.at_least("whole", outcome.report.whole_streams as f64, 4.0);
    });
}

#[test]
fn a_receiver_with_half_of_its_core_keeps_streams_whole_beside_commands() {
    on_seeds(1..=4, |run| {
        let outcome = play(run, Receiver, &with_commands(14), (3.0, 7.0), &stalls(3, 6));
        run.at_least("whole", outcome.report.whole_streams as f64, 4.0);
    });
}

#[test]
fn a_sender_that_loses_messages_for_want_of_time_raises_the_alarm() {
    on_seeds([1], |run| {
        let outcome = play(run, Sender, &with_commands(24), (2.0, 3.5), "");
        assert!(outcome.report.on_time >= 0.999 || alarms(&outcome) > 0, "no alarm");
    });
}

#[test]
fn a_stream_with_under_100_packets_a_second_is_never_paused() {
    on_seeds([1], |run| {
        let streams = format!("{}{COMMANDS}\ndirection = 'back'", cranes(32));
        let outcome = play(run, Receiver, &streams, (2.0, 3.0), "");
        run.share("commands", commands(&outcome), 0.99);
    });
}

#[test]
fn an_overloaded_receiver_keeps_the_commands_of_high_priority() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(24), (2.0, 3.5), &stalls(3, 6));
        run.share("commands", commands(&outcome), 0.999);
    });
}

#[test]
fn slow_streams_are_not_paused_with_the_video_of_their_own_direction() {
    on_seeds([1], |run| {
        for (end, count) in [(Sender, 40), (Receiver, 32)] {
            let outcome = play(run, end, &(cranes(count) + COMMANDS), (1.5, 2.5), "");
            assert!(alarms(&outcome) > 0, "no alarm");
            run.share("commands", commands(&outcome), 0.999);
        }
    });
}

#[test]
fn a_receiver_keeps_the_commands_from_the_start_of_an_overload() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(36), (0.0, 2.0), "");
        run.share("commands", commands(&outcome), 0.999);
    });
}

/// Merely to read all the datagrams takes more than its core.
#[test]
fn a_receiver_keeps_the_commands_from_the_start_of_a_fourfold_overload() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(72), (0.0, 0.8), "");
        run.share("commands", commands(&outcome), 0.999).known_bug("O9", 0.924).at_worst(0.92);
    });
}

#[test]
fn a_receiver_saves_its_commands_within_300_ms_of_an_overload() {
    on_seeds([1], |run| {
        let outcome = play(run, Receiver, &with_commands(36), (0.3, 2.0), "");
        run.share("commands", commands(&outcome), 0.999);
    });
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
    on_seeds([1], |run| {
        for hostile in [claimants(12, 3_000, 1_200), claimants(4, 25_000, 64)] {
            let outcome = play(run, Receiver, &(cranes(5) + &hostile), (1.5, 3.0), "");
            assert!(alarms(&outcome) > 0, "no alarm");
            run.share("on_time", outcome.report.on_time, 0.999);
        }
    });
}

#[test]
fn a_few_cranes_keep_high_priority_for_video_as_large_as_their_neighbours() {
    on_seeds([1], |run| {
        let outcome =
            play(run, Receiver, &(cranes(30) + &claimants(3, 2_000, 1_200)), (1.5, 3.0), "");
        assert!(alarms(&outcome) > 0, "no alarm");
        run.share("claimed", outcome.report.also["claimed"].on_time, 0.999);
    });
}

#[test]
fn a_small_part_of_the_load_keeps_high_priority_whatever_the_size_of_its_neighbours() {
    on_seeds([1], |run| {
        let small = |count: usize, pps: u32, bytes: u32| {
            format!(
                "[[streams]]\ncount = {count}\ntraffic = 'steady'\npps = {pps}\nbytes = {bytes}\n"
            )
        };
        // In the last, the median falls as the largest neighbours are paused.
        let ports = [
            cranes(30) + &claimants(1, 3_000, 1_200),
            small(80, 500, 1_200) + &claimants(2, 2_000, 1_200),
            small(80, 500, 1_200) + &claimants(3, 2_000, 1_200),
            cranes(24) + &small(20, 150, 100) + &claimants(2, 333, 64),
        ];
        for streams in &ports {
            let outcome = play(run, Receiver, streams, (1.5, 3.0), "");
            assert!(alarms(&outcome) > 0, "no alarm");
            run.share("claimed", outcome.report.also["claimed"].on_time, 0.999);
        }
        // This one only just fills the thread. It must pause, or else carry everything.
        let streams = small(60, 500, 1_200) + &claimants(2, 2_000, 1_200);
        let outcome = play(run, Receiver, &streams, (1.5, 3.0), "");
        assert!(alarms(&outcome) > 0 || outcome.report.on_time >= 0.999, "{outcome}");
        run.share("claimed", outcome.report.also["claimed"].on_time, 0.999);
    });
}

#[test]
fn video_keeps_its_high_priority_beside_a_smaller_stream_of_the_same_crane() {
    let has_paused = AtomicBool::new(false);
    on_seeds([1], |run| {
        let status =
            "[[streams.also]]\nname = 'status'\ntraffic = 'steady'\npps = 1000\nbytes = 1200";
        let outcome = play(run, Receiver, &(claimants(14, 2_000, 1_200) + status), (1.5, 2.5), "");
        // The thread is only just full. It must pause, or else carry everything.
        let is_whole = outcome.report.also["status"].on_time >= 0.999;
        assert!(alarms(&outcome) > 0 || is_whole, "no alarm");
        has_paused.fetch_or(alarms(&outcome) > 0, Relaxed);
        run.share("claimed", outcome.report.also["claimed"].on_time, 0.999);
    });
    assert!(has_paused.into_inner(), "no seed overloads the thread");
}

#[test]
fn cranes_that_fill_a_thread_delay_a_neighbour_by_at_most_1_ms() {
    on_seeds([1], |run| {
        let [alone, beside] = [String::new(), claimants(12, 3_000, 1_200)].map(|hostile| {
            play(run, Receiver, &(cranes(5) + &hostile), (1.5, 2.5), "").report.p99_ms
        });
        run.at_most("added ms", beside - alone, 1.0).known_bug("O5", 5.6).at_worst(10.0);
    });
}

#[test]
fn cranes_that_fill_a_thread_do_not_stop_a_neighbour_of_low_priority() {
    on_seeds([1], |run| {
        let upload = "[[streams]]\ncount = 1\ntraffic = 'steady'\npps = 0.01\nbytes = 64
        [[streams.also]]\nname = 'upload'\npriority = 'low'
        traffic = 'steady'\npps = 500\nbytes = 300\n";
        let streams = upload.to_owned() + &claimants(20, 3_000, 1_200);
        let report = play(run, Receiver, &streams, (1.0, 1.5), "").report;
        run.share("upload", report.also["upload"].on_time, 0.999).known_bug("O5", 0.0);
        // That ceiling bounds nothing. So this holds what the thread carries in the upload's place.
        run.share_of_each_run("the others", report.also["claimed"].on_time, 0.6);
    });
}

/// It sends what the stall has left stream by stream, and numbers the last streams' oldest messages too late.
#[test]
fn a_nearly_full_sender_reports_the_losses_of_a_long_stall_in_time() {
    on_seeds([1], |run| {
        let report = play(run, Sender, &with_commands(19), (0.8, 2.5), &stalls(100, 1000)).report;
        demands::state(run, &report, |key, figure| {
            if key == "loss_overdue" {
                figure.known_bug("D3", 10.0);
            }
        });
    });
}

/// A crane's thread has one connection, and all its video has one priority.
fn overloaded_crane(run: &Run) -> Outcome {
    let camera = |n| {
        format!("[[streams.also]]\nname = 'c{n}'\ntraffic = 'steady'\npps = 4000\nbytes = 64\n")
    };
    let first = "[[streams]]\ncount = 1\ntraffic = 'steady'\npps = 4000\nbytes = 64\n".to_owned();
    play(
        run,
        Sender,
        &(first + &String::from_iter((1..16).map(camera))),
        (0.5, 1.5),
        &stalls(10, 12),
    )
}

#[test]
fn an_overloaded_sender_with_one_peer_raises_the_alarm() {
    on_seeds([1], |run| {
        let outcome = overloaded_crane(run);
        let others = outcome.report.also.values().map(|it| it.on_time);
        let mean = (outcome.report.on_time + others.sum::<f64>()) / 16.0;
        assert!(mean < 0.9 && alarms(&outcome) > 0, "{outcome}");
    });
}

#[test]
fn an_overloaded_sender_with_one_peer_keeps_a_stream_whole() {
    on_seeds([1], |run| {
        let report = overloaded_crane(run).report;
        let best = report.also.values().map(|it| it.on_time).fold(report.on_time, f64::max);
        run.share("the best stream", best, 0.999);
    });
}

/// One crane with commands, and with so many cameras of this rate and size that they fill a thread several times. The
/// shares of the main streams leave it out.
fn runaway(cameras: u32, pps: u32, bytes: u32) -> String {
    let camera = |n| format!("[[streams.also]]\nname = 'c{n}'\n{}", steady(pps, bytes));
    format!(
        "[[streams]]\ncount = 1\ntraffic = 'steady'\npps = 0.01\nbytes = 64\nrate_times = {}
        {}{COMMANDS}\npriority = 'high'\n",
        (cameras * pps * (bytes + 80)).div_ceil(2_000_000),
        String::from_iter((0..cameras).map(camera))
    )
}

/// Beside parked cranes, the five neighbours have many times the median rate too.
#[test]
fn a_runaway_crane_gets_its_losses_reported_in_time_and_costs_its_neighbours_nothing() {
    on_seeds([1], |run| {
        for parked in [String::new(), format!("[[streams]]\ncount = 7\n{}", steady(150, 100))] {
            let streams = runaway(16, 6_000, 100) + &cranes(5) + &parked;
            let outcome = play(run, Receiver, &streams, (0.3, 2.0), "");
            assert!(alarms(&outcome) > 0, "no alarm");
            demands::state(run, &outcome.report, |_, _| {});
            run.share_of_each_run(
                "the worst neighbour",
                outcome.report.worst_stream_on_time,
                0.999,
            );
            run.share("its commands", commands(&outcome), 0.999);
        }
    });
}

/// Each try fills the thread for a quarter of a second.
#[test]
fn a_stream_that_never_fits_is_tried_ever_more_seldom() {
    on_seeds([1], |run| {
        let streams = runaway(1, 60_000, 1_200) + &cranes(5);
        let outcome = play(run, Receiver, &streams, (0.3, 5.0), "");
        let tried = 1.0 - outcome.diagnostics.shed as f64 / 300_000.0;
        run.at_most("the share of the time in tries", tried, 0.28);
        run.at_least("the same, to show that it is tried", tried, 0.12);
        run.share("the worst neighbour", outcome.report.worst_stream_on_time, 0.999);
    });
}

/// Its application is so slow that the queue stands in the streams, and not in the sockets.
#[test]
fn a_receiver_that_cannot_deliver_fast_enough_keeps_a_stream_whole() {
    on_seeds([1], |run| {
        let streams = format!("[[streams]]\ncount = 6\n{}", steady(8_000, 32));
        let outcome = play(run, Receiver, &streams, (1.5, 2.5), "batch_us = 2500");
        run.at_least("whole", outcome.report.whole_streams as f64, 1.0);
    });
}
