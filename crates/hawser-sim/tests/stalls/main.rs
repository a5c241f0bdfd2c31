//! A thread whose host stalls, or that is far beyond its capacity.
//!
//! A row has a load, as a share of the thread's [measured capacity](capacity), and its troubles. Then come the seconds in
//! which the shares count, and what must come of it. `unless` names an open bug that spoils an outcome.

#[path = "../capacity/mod.rs"]
mod capacity;
mod case;
#[path = "../demands/mod.rs"]
mod demands;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hawser_sim::scenario::End;
use hawser_testkit::seeds::on_seeds;

use self::case::{COMMANDS, Case, alarms, receiver, receiver_of_slow_streams, sender, table};

const CUT: &str = "[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 0.1";

/// The one test of how much a thread carries. The others would pass on a slower protocol too.
#[test]
fn no_thread_needs_a_faster_core_than_the_models() {
    use capacity::{RECEIVER, RECEIVER_OF_SLOW_STREAMS, SENDER};
    let found = [&SENDER, &RECEIVER, &RECEIVER_OF_SLOW_STREAMS].map(|it| it.measured().slowness());
    assert!(found.iter().all(|&slowness| slowness > 0.95), "{found:?}");
}

// A receiver stalls.
table! {
    /// The fibre leaves 50 ms, so a stall of 30 makes no message late. Its reports are late, which must not be taken for
    /// a path that flaps. But during the silence itself, a sender cannot tell a stall from a cut.
    a_receivers_short_stalls_cost_no_message_and_add_nothing_to_what_its_senders_send:
        receiver(0.75).stalls(30, 300), 0.8..4.8
        => on_time(0.999), bytes_against_calm(1.12), bytes_against_calm(1.01) unless "D1";
    /// The stalls take a quarter of its time.
    a_busy_receiver_misses_nothing_in_frequent_short_stalls:
        receiver(0.7).stalls(10, 40), 0.8..3.8 => on_time(0.999);
    a_receiver_that_short_stalls_leave_no_room_misses_nothing:
        receiver(0.75).stalls(10, 40), 0.8..2.8 => on_time(0.999), no_alarm();
    a_receiver_that_short_stalls_leave_no_room_reports_its_losses_in_time:
        receiver(0.75).stalls(10, 40), 0.8..4.8 => reports_in_time();
    /// What the receiver and its sockets drop is no loss of the paths.
    long_stalls_hardly_make_the_senders_send_more_and_cost_only_their_own_time:
        receiver(0.85).stalls(100, 1000), 0.8..3.8
        => overflows_its_sockets(), all_bytes_against_calm(1.1), recoded(0.04), on_time(0.89);
    /// The stall ends at 1 s.
    a_nearly_full_receiver_misses_nothing_that_is_sent_after_a_stall:
        receiver(0.95).stalls(100, 1000), 1.0..1.5 => on_time(0.999);
    a_stop_of_200_ms_that_interrupts_the_poll_raises_no_alarm:
        receiver(0.0).and(streams(10, 2_000, 64)).stopped(200), 1.5..2.0 => no_alarm(), on_time(0.999);
    a_stop_of_500_ms_that_interrupts_the_poll_raises_no_alarm:
        receiver(0.0).and(streams(6, 2_000, 64)).stopped(500), 1.8..2.3 => no_alarm(), on_time(0.999);
    a_stop_of_1600_ms_that_interrupts_the_poll_raises_no_alarm:
        receiver(0.0).and(streams(10, 2_000, 64)).stopped(1600), 2.9..3.4 => no_alarm(), on_time(0.999);
    /// As on a busy hypervisor, with the little slack that a cut leaves.
    a_receiver_with_room_pauses_nothing_in_a_cut_if_stalls_take_a_third_of_its_time:
        receiver(0.3).commands().stalls(35, 100).trouble(CUT), 0.5..2.0 => no_pause();
    a_stall_in_each_second_raises_no_alarm:
        receiver(0.75).stalls(80, 1000), 0.8..4.8 => no_alarm();
    a_stall_in_each_second_raises_no_alarm_beside_commands:
        receiver(0.75).commands().stalls(80, 1000), 0.8..4.8 => no_alarm();
    a_stall_in_each_second_raises_no_alarm_on_a_nearly_full_thread:
        receiver(0.85).commands().stalls(100, 1000), 0.8..3.8 => no_alarm();
    /// It loses messages to work off each stall. That is no sign of an overload.
    frequent_stalls_raise_no_alarm_on_a_thread_that_is_all_but_full:
        receiver(1.0).commands().stalls(30, 450), 2.0..5.0 => no_alarm() unless "D13";
    /// In these three it catches up before each stall, but only at a loss.
    stalls_that_overload_a_busy_receiver_raise_the_alarm:
        receiver(0.85).commands().stalls(45, 200), 0.0..2.0 => misses_over(0.05), alarm();
    stalls_that_overload_a_busier_receiver_raise_the_alarm:
        receiver(0.9).commands().stalls(45, 200), 0.0..2.0 => misses_over(0.05), alarm();
    rarer_stalls_that_overload_a_nearly_full_receiver_raise_the_alarm:
        receiver(0.95).commands().stalls(45, 300), 0.0..2.0 => misses_over(0.05), alarm();
    a_receiver_that_stalls_overload_keeps_its_commands:
        receiver(0.9).commands().stalls(45, 200), 2.0..3.0 => commands(0.96) unless "D13";
    stalls_hardly_add_to_the_alarms_of_an_overloaded_receiver:
        receiver(1.4).commands().stalls(45, 700), 2.0..5.0 => alarms_against_calm(1.5);
    /// The stall ends at 12 s. Without it, this thread misses nothing.
    one_stall_costs_no_crane_its_video_for_good:
        receiver(0.65).batch_us(100).stalls(100, 12_000), 22.0..23.8 => on_time(0.999);
    /// Before the stall of the next row.
    a_receiver_carries_many_slow_streams:
        receiver_of_slow_streams(0.85), 0.0..2.0 => no_alarm(), on_time(0.999);
    /// The stall ends at 4 s.
    many_slow_streams_are_whole_again_500_ms_after_a_long_stall:
        receiver_of_slow_streams(0.85).stalls(1000, 4000), 4.5..6.0 => no_alarm(), on_time(0.999);
    a_receiver_with_half_of_its_core_keeps_some_streams_whole:
        receiver(0.75).stalls(3, 6), 3.0..7.0 => whole(0.2);
    a_receiver_with_half_of_its_core_keeps_streams_whole_beside_commands:
        receiver(0.75).commands().stalls(3, 6).own_seeds(4), 3.0..7.0 => whole(0.2);
}

// A receiver is overloaded.
table! {
    an_overloaded_receiver_keeps_the_commands_of_high_priority:
        receiver(1.3).commands().stalls(3, 6), 2.0..3.5 => commands(0.999);
    /// This limit keeps 99.9% from 300 ms on too.
    a_receiver_keeps_the_commands_from_the_start_of_an_overload:
        receiver(1.9).commands(), 0.0..2.0 => commands(0.999_15);
    /// Merely to read all the datagrams takes more than its core.
    a_receiver_keeps_the_commands_from_the_start_of_a_fourfold_overload:
        receiver(3.85).commands(), 0.0..0.8 => commands(0.999);
    an_overloaded_receiver_keeps_slow_streams_of_normal_priority:
        receiver(1.7).and(COMMANDS), 1.5..2.5 => alarm(), commands(0.999);
    an_overloaded_receiver_keeps_slow_streams_that_go_the_other_way:
        receiver(1.7).and(COMMANDS).and("direction = 'back'"), 2.0..3.0 => commands(0.99);
    a_large_stream_resumes_beside_many_quiet_ones:
        receiver(0.0).and(streams(2, 9_000, 100) + &streams(125, 50, 64)).more_until(0.65, 1.5), 6.0..7.0
        => on_time(0.999);
    /// Its application is so slow that its only stream is always behind.
    a_connection_that_cannot_keep_up_reports_its_losses_in_time:
        receiver(0.0).and(streams(1, 20_000, 64)).batch_us(4000), 0.0..1.0 => reports_in_time();
    a_stream_that_takes_all_of_a_connections_time_does_not_delay_anothers_loss_reports:
        receiver(0.0).and(streams(1, 50, 1_200) + &also("costly", 20_000, 32))
            .and("priority = 'high'\ndeadline_ms = 500").batch_us(6000), 0.0..1.0
        => reports_in_time();
    /// Its application is so slow that the queue stands in the streams, and not in the sockets.
    a_receiver_that_cannot_deliver_fast_enough_keeps_a_stream_whole:
        receiver(0.0).and(streams(6, 8_000, 32)).batch_us(2500), 1.5..2.5 => whole_streams(1);
}

// A sender stalls.
table! {
    reports_that_wait_at_a_busy_sender_make_no_message_be_named_as_late:
        sender(0.8).stalls(4, 17).trouble("[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 2"), 0.0..5.0
        => not_named_late(0.999_98) unless "N20";
    a_sender_with_room_pauses_nothing_in_a_cut_if_stalls_take_a_third_of_its_time:
        sender(0.3).commands().stalls(35, 100).trouble(CUT), 0.5..2.0 => no_pause();
    /// The stream nearly fills the fibre, which must not stand idle while the thread waits.
    a_sender_that_often_waits_for_its_core_keeps_its_links_busy:
        sender(0.0).and(streams(1, 3_800, 1_200)).stalls(8, 11), 1.0..2.0 => on_time(0.999);
    a_senders_short_stalls_cost_no_message:
        sender(0.75).stalls(10, 40), 0.8..4.8 => on_time(0.999);
    /// In these two the stall comes in the middle of a turn, and the next turns leave streams waiting.
    stalls_of_60_ms_raise_no_alarm_at_a_busy_sender:
        sender(1.0).commands().stalls(60, 410), 0.8..2.2 => no_alarm();
    stalls_of_100_ms_raise_no_alarm_at_a_busy_sender:
        sender(1.0).commands().stalls(100, 610), 0.8..2.2 => no_alarm();
    a_nearly_full_sender_reports_the_losses_of_a_long_stall_in_time:
        sender(1.0).commands().stalls(100, 1000), 0.8..2.5 => reports_in_time_unless("D3");
    /// The stalls themselves cost a tenth.
    stalls_do_not_cost_more_and_more_at_a_sender_that_is_just_full:
        sender(1.1).commands().stalls(95, 700).own_seeds(4), 0.8..4.0 => on_time(0.81);
    /// Its messages are shorter than those of the capacity, and hardly cheaper.
    an_overloaded_sender_reports_the_losses_of_a_stall_in_time:
        sender(1.7).bytes(300).commands().stalls(95, 700), 0.8..3.0 => reported_late(0.0005);
    a_sender_with_a_tenth_of_its_core_raises_the_alarm:
        sender(3.15).commands().stalls(18, 20), 2.0..2.5 => alarm();
    a_sender_with_a_quarter_of_its_core_keeps_the_commands_from_the_start:
        sender(2.1).commands().stalls(9, 12).own_seeds(4), 0.0..1.5
        => stream_in_each_run("commands", 0.999) unless "D3";
    /// While no stream is whole, the last outcome holds what it does carry.
    a_sender_with_a_quarter_of_its_core_keeps_some_streams_whole:
        sender(2.1).commands().stalls(9, 12), 0.5..2.5
        => commands(0.999), whole_streams(1) unless "D3", on_time_in_each_run(0.067);
    /// The commands and the control packets alone fill its share, and its turns take over 30 ms.
    a_command_that_comes_during_a_late_turn_does_not_wait_for_the_next:
        sender(2.5).commands().batch_us(40).stalls(12, 16).own_seeds(4), 1.0..2.0
        => commands(0.999) unless "D3";
    /// Merely to read the messages would take all of its time.
    a_sender_with_a_quarter_of_its_core_reports_its_losses_in_time:
        sender(2.95).commands().stalls(9, 12), 0.4..0.6 => reports_in_time_unless("D3");
    a_sender_that_has_no_time_to_read_its_sockets_still_numbers_nearly_all_in_time:
        sender(2.95).commands().stalls(9, 12).own_seeds(3), 0.0..1.5 => reported_late(0.01);
}

// A sender is overloaded.
table! {
    a_sender_that_loses_messages_for_want_of_time_raises_the_alarm:
        sender(1.25).commands(), 2.0..3.5 => alarm_or_all_on_time();
    an_overloaded_sender_keeps_slow_streams_of_normal_priority:
        sender(2.1).and(COMMANDS), 1.5..2.5 => alarm(), commands(0.999);
    a_sender_that_is_far_behind_keeps_some_streams_whole_after_a_second:
        sender(3.65).commands(), 1.0..2.0 => whole(0.5);
    a_sender_that_is_far_behind_saves_its_commands_within_a_second:
        sender(3.65).commands(), 1.0..3.0 => commands(0.99);
    a_sender_that_is_far_behind_reports_its_losses_in_time:
        sender(4.7).commands(), 0.8..1.0 => reports_in_time();
    a_sender_keeps_the_commands_from_the_start_of_an_overload:
        sender(4.7).commands(), 0.0..1.5 => commands(0.999);
    a_sender_that_stays_far_behind_keeps_its_commands:
        sender(4.7).commands(), 3.5..4.5 => alarm(), commands(0.99);
    a_sender_that_is_far_behind_with_high_priority_reports_its_losses_in_time:
        sender(0.0).and(claimants(70, 2_000, 1_200)), 0.8..1.0 => alarm(), reports_in_time_in_each_run();
    a_sender_keeps_video_of_high_priority_from_the_start_of_an_overload:
        sender(3.15).and(claimants(6, 2_000, 1_200)), 0.0..1.5 => alarm(), stream("claimed", 0.999);
    a_sender_that_is_always_busy_recovers_from_a_long_overload:
        sender(0.7).more_until(1.4, 3.0).batch_us(100), 4.0..5.0 => on_time(0.999);
}

// Some cranes claim high priority, or send far more than their neighbours.
table! {
    cranes_that_fill_a_thread_with_high_priority_cost_their_neighbours_nothing:
        receiver(0.25).and(claimants(12, 3_000, 1_200)), 1.5..3.0 => alarm(), on_time(0.999);
    cranes_that_fill_a_thread_with_short_messages_of_high_priority_cost_their_neighbours_nothing:
        receiver(0.25).and(claimants(4, 25_000, 64)), 1.5..3.0 => alarm(), on_time(0.999);
    /// While the upload gets nothing, the last outcome holds what the thread carries in its place.
    cranes_that_fill_a_thread_do_not_stop_a_neighbour_of_low_priority:
        receiver(0.0).and(only(1, "upload", "low", 500, 300) + &claimants(20, 3_000, 1_200)), 1.0..1.5
        => stream("upload", 0.999) unless "O5", stream_in_each_run("claimed", 0.6);
    a_few_cranes_keep_high_priority_for_video_as_large_as_their_neighbours:
        receiver(1.6).and(claimants(3, 2_000, 1_200)), 1.5..3.0 => alarm(), stream("claimed", 0.999);
    one_crane_keeps_high_priority_for_video_larger_than_its_neighbours:
        receiver(1.6).and(claimants(1, 3_000, 1_200)), 1.5..3.0 => alarm(), stream("claimed", 0.999);
    two_cranes_keep_high_priority_among_small_neighbours:
        receiver(0.0).and(streams(80, 500, 1_200) + &claimants(2, 2_000, 1_200)), 1.5..3.0
        => alarm(), stream("claimed", 0.999);
    three_cranes_keep_high_priority_among_small_neighbours:
        receiver(0.0).and(streams(80, 500, 1_200) + &claimants(3, 2_000, 1_200)), 1.5..3.0
        => alarm(), stream("claimed", 0.999);
    two_cranes_keep_high_priority_among_small_neighbours_that_only_just_fill_the_thread:
        receiver(0.0).and(streams(60, 500, 1_200) + &claimants(2, 2_000, 1_200)), 1.5..3.0
        => alarm_or_all_on_time(), stream("claimed", 0.999);
    /// The median rate falls as the largest neighbours lose their video.
    small_streams_keep_high_priority_among_neighbours_of_two_sizes:
        receiver(1.3).and(streams(20, 150, 100) + &claimants(2, 333, 64)), 1.5..3.0
        => alarm(), stream("claimed", 0.999);
    a_runaway_crane_gets_its_losses_reported_in_time_and_costs_its_neighbours_nothing:
        runaway(16, 6_000, 100), 0.3..2.0
        => alarm(), reports_in_time(), worst_stream_in_each_run(0.999), commands(0.999);
    /// Its neighbours then have many times the median rate too.
    a_runaway_crane_costs_its_neighbours_nothing_beside_parked_cranes:
        runaway(16, 6_000, 100).and(streams(7, 150, 100)), 0.3..2.0
        => alarm(), reports_in_time(), worst_stream_in_each_run(0.999), commands(0.999);
}

/// Each try would fill the thread for a quarter of a second, which is a twentieth of the run.
#[test]
fn a_stream_that_never_fits_stays_paused_and_costs_its_neighbours_nothing() {
    runaway(1, 60_000, 1_200).play(0.3..5.0, |played| {
        let sent = 1.0 - played.outcome.diagnostics.shed as f64 / 300_000.0;
        played.run.at_most("the share that is put on a path", sent, 0.08);
        played.alarm();
        played.worst_stream(0.999);
        let worst = played.outcome.report.worst_stream_on_time;
        assert!(worst >= 0.98, "a neighbour has {worst}");
    });
}

#[test]
fn video_keeps_its_high_priority_beside_a_smaller_stream_of_the_same_crane() {
    let is_overloaded = AtomicBool::new(false);
    let cranes = claimants(14, 2_000, 1_200) + &also("status", 1_000, 1_200);
    receiver(0.0).and(cranes).play(1.5..2.5, |played| {
        // The thread is only just full.
        if played.outcome.report.also["status"].on_time < 0.999 {
            played.alarm();
        }
        is_overloaded.fetch_or(alarms(&played.outcome) > 0.0, Relaxed);
        played.stream("claimed", 0.999);
    });
    assert!(is_overloaded.into_inner(), "no seed overloads the thread");
}

#[test]
fn cranes_that_fill_a_thread_delay_a_neighbour_by_at_most_1_ms() {
    let (alone, times) = (receiver(0.25), 1.5..2.5);
    receiver(0.25).and(claimants(12, 3_000, 1_200)).play(times.clone(), |played| {
        let alone = alone.once(played.run.seed, &times, "").report.p99_ms;
        played.run.at_most("added ms", played.outcome.report.p99_ms - alone, 1.0).open_bug("O5");
    });
}

/// A crane's thread has one connection, and all its video has one priority.
#[test]
fn an_overloaded_sender_with_one_peer_raises_the_alarm_and_keeps_a_stream_whole() {
    let crane = sender(0.0).and(streams(1, 4_000, 64) + &cameras(1..16, 4_000, 64));
    crane.stalls(10, 12).play(0.5..1.5, |played| {
        played.alarm();
        let report = &played.outcome.report;
        let shares = || report.also.values().map(|it| it.on_time).chain([report.on_time]);
        assert!(shares().sum::<f64>() / 16.0 < 0.9, "no overload: {report}");
        played.run.share("the best stream", shares().fold(0.0, f64::max), 0.999);
    });
}

/// Its input waits for far longer than 50 ms, but no stream on the thread minds that.
#[test]
fn a_starved_thread_loses_nothing_of_light_streams_with_long_deadlines() {
    on_seeds([1], |run| {
        for end in End::BOTH {
            let text = format!(
                "about = 'A test.'\nseed = {}\nseconds = 0.6\ndeadline_ms = 2000\n{}
                [[paths]]\nname = 'only'\nrate_mbit = 45\nnear = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6 }}
                [{end}_thread]\nconnections = 6\nmessage_us = 60\npacket_us = 20
                preempted = {{ for_ms = 9, every_ms = 10 }}",
                run.seed,
                streams(6, 400, 400),
            );
            let outcome = hawser_sim::run(&text.parse().unwrap_or_else(|error| panic!("{error}")));
            run.share("on_time", outcome.report.on_time, 1.0);
        }
    });
}

fn streams(count: usize, pps: impl Into<f64>, bytes: u32) -> String {
    let pps = pps.into();
    format!("[[streams]]\ncount = {count}\ntraffic = 'steady'\npps = {pps}\nbytes = {bytes}\n")
}

fn also(name: &str, pps: u32, bytes: u32) -> String {
    format!("[[streams.also]]\nname = '{name}'\ntraffic = 'steady'\npps = {pps}\nbytes = {bytes}\n")
}

fn cameras(numbers: std::ops::Range<u32>, pps: u32, bytes: u32) -> String {
    numbers.map(|number| also(&format!("c{number}"), pps, bytes)).collect()
}

/// Cranes whose only traffic is one stream, which the shares of the main streams leave out.
fn only(count: usize, name: &str, priority: &str, pps: u32, bytes: u32) -> String {
    format!("{}{}priority = '{priority}'\n", streams(count, 0.01, 64), also(name, pps, bytes))
}

fn claimants(count: usize, pps: u32, bytes: u32) -> String {
    only(count, "claimed", "high", pps, bytes)
}

/// One crane with commands, and with so many cameras of this rate and size that they fill a receiver several times. The
/// shares of the main streams leave it out. Its neighbours take a quarter of the thread.
fn runaway(count: u32, pps: u32, bytes: u32) -> Case {
    let rate_times = (count * pps * (bytes + 80)).div_ceil(2_000_000);
    let crane = format!("{}rate_times = {rate_times}\n", streams(1, 0.01, 64));
    let crane = receiver(0.0).and(crane + &cameras(0..count, pps, bytes)).commands();
    crane.and(capacity::RECEIVER.load(0.25))
}
