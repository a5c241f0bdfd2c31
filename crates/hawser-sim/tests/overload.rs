//! A thread that is offered more than it can carry keeps some connections whole, and recovers.
//!
//! Each load is a share of the thread's [measured capacity](capacity).

mod capacity;
mod demands;

use hawser_sim::Outcome;
use hawser_sim::scenario::{End, Scenario, Shape};
use hawser_testkit::seeds::{Run, on_seeds};

use self::capacity::{RECEIVER, RECEIVER_OF_SLOW_STREAMS, SENDER, Thread, VIDEO};

fn thread(end: End) -> &'static Thread {
    [&SENDER, &RECEIVER][end as usize]
}

/// The most cranes that this end's thread carries whole.
fn capacity(end: End) -> usize {
    thread(end).measured().count(1.0)
}

/// `count` cranes on the port's paths, with one thread for all of them at `end`. The shares count from
/// 2 s on. `streams` follows their table, and `rest` ends the file.
fn port(end: End, count: usize, streams: &str, rest: &str) -> Scenario {
    thread(end).port(&format!("[[streams]]\ncount = {count}\n{VIDEO}\n{streams}"), [2.0, 4.0], rest)
}

/// So many more, until this time.
fn leaving(count: usize, until_s: u32) -> String {
    format!("[[streams]]\ncount = {count}\n{VIDEO}\nuntil_s = {until_s}")
}

/// Demands only the promises of safety.
fn play_safely(run: &Run, scenario: &Scenario) -> Outcome {
    let outcome = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() });
    assert_eq!(outcome.report.breaches, 0, "{outcome}");
    outcome
}

/// Also demands what the scenario expects, and that every loss is reported in time.
fn play(run: &mut Run, scenario: &Scenario) -> Outcome {
    let outcome = play_safely(run, scenario);
    demands::state(run, &outcome.report, |_, _| {});
    outcome
}

fn at_both_ends(test: impl Fn(&mut Run, End, usize) + Sync) {
    let capacity = End::BOTH.map(capacity);
    on_seeds([1], |run| {
        End::BOTH.into_iter().for_each(|end| test(run, end, capacity[end as usize]))
    });
}

fn alarms(outcome: &Outcome, words: &str) -> u64 {
    let alarms = outcome.diagnostics.alarms.iter();
    alarms.filter(|(alarm, _)| alarm.starts_with(words)).map(|(_, count)| count).sum()
}

#[test]
fn at_twice_its_capacity_a_thread_keeps_most_of_it_in_whole_connections() {
    at_both_ends(|run, end, capacity| {
        let [full, outcome] = [1, 2].map(|times| play(run, &port(end, times * capacity, "", "")));
        let report = &outcome.report;
        let carried = report.on_time * report.streams as f64;
        // The aim is 85% at a real core's speed. Here one crane more or less is over 5% of either figure.
        run.at_least("carried", carried / capacity as f64, 0.75);
        run.at_least("whole", report.whole_streams as f64 / carried, 0.9);
        // With twice the messages, the same bytes on the wire give half the ratio.
        run.at_most("bytes", report.sender_ratio / full.report.sender_ratio, 0.7);
        assert!(alarms(&outcome, "this host is overloaded") >= capacity as u64, "{outcome}");
        assert_eq!(alarms(&outcome, "the peer is overloaded") > 0, end == End::Receiver);
    });
}

#[test]
fn every_cranes_commands_go_before_any_video() {
    let commands = "[[streams.also]]\nname = 'commands'\npriority = 'high'
        traffic = 'steady'\npps = 50\nbytes = 64\nexpect = { worst_stream_on_time = 0.999 }";
    at_both_ends(|run, end, capacity| {
        let outcome = play(run, &port(end, 2 * capacity, commands, ""));
        run.at_least("whole", outcome.report.whole_streams as f64, (capacity / 2) as f64);
    });
}

#[test]
fn a_few_long_messages_count_as_many_packets() {
    let commands = "[[streams.also]]\nname = 'commands'\npriority = 'high'
        traffic = 'steady'\npps = 50\nbytes = 64\nexpect = { worst_stream_on_time = 0.999 }";
    at_both_ends(|run, end, capacity| {
        let mut scenario = port(end, 3 * capacity, commands, "");
        let traffic = &mut scenario.streams[0].traffic;
        (traffic.shape, traffic.pps, traffic.bytes) = (Shape::Steady, 60.0, 40_000);
        let outcome = play(run, &scenario);
        run.at_least("whole", outcome.report.whole_streams as f64, (capacity / 2) as f64);
    });
}

#[test]
fn uploads_give_way_before_any_video() {
    let upload = "[[streams.also]]\nname = 'upload'\npriority = 'low'
        traffic = 'steady'\npps = 4000\nbytes = 300";
    at_both_ends(|run, end, capacity| {
        let outcome = play(run, &port(end, capacity * 2 / 3, upload, ""));
        run.share("on_time", outcome.report.on_time, 0.999);
        assert!(alarms(&outcome, "this host is overloaded") > 0, "{end}: {outcome}");
    });
}

#[test]
fn it_recovers_within_a_second() {
    at_both_ends(|run, end, capacity| {
        let (staying, others) = (capacity * 85 / 100, leaving(capacity * 115 / 100, 2));
        let mut scenario = port(end, staying, &others, "");
        scenario.expect.from_s = Some(3.0);
        let outcome = play(run, &scenario);
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

/// A real thread is always busy long before it is full, since it takes more in larger batches.
/// A receiver does not pass this yet: see `journal/decisions/overload.md`.
#[test]
fn a_sender_that_is_always_busy_recovers_too() {
    let (end, capacity) = (End::Sender, capacity(End::Sender));
    on_seeds([1], |run| {
        let (staying, others) = (capacity * 65 / 100, leaving(capacity * 135 / 100, 1));
        let mut scenario = port(end, staying, &others, "batch_us = 100");
        scenario.expect.from_s = Some(2.0);
        let outcome = play_safely(run, &scenario);
        assert!(outcome.diagnostics.thread_busy_ns > 3_400_000_000, "{end}: {outcome}");
        assert!(alarms(&outcome, "this host is overloaded") > 0, "{end}: {outcome}");
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn stalls_a_cut_and_a_flood_raise_no_alarm_on_a_thread_that_has_room() {
    let stalls = "preempted = { for_ms = 25, every_ms = 500 }";
    let cut = "[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 1";
    let flood = "[[faults]]\ndo = 'garbage'\npath = 'microwave'\nat_s = 1\npps = 20000
        [[faults]]\ndo = 'garbage'\npath = 'microwave'\nhop = 'near'\nat_s = 1\npps = 20000";
    at_both_ends(|run, end, capacity| {
        for trouble in [stalls, cut, flood] {
            let scenario = Scenario { seconds: 2.1, ..port(end, capacity * 85 / 100, "", trouble) };
            let outcome = play_safely(run, &scenario);
            run.at_most("alarms", alarms(&outcome, "this host") as f64, 0.0);
        }
    });
}

/// Without privileges, Linux gives a socket 208 KiB. These threads are three times slower.
const SMALL_SOCKETS: &str = "socket_kib = 70";

#[test]
fn bursts_that_overflow_small_sockets_raise_no_alarm_on_a_thread_that_has_room() {
    let capacity = capacity(End::Receiver);
    on_seeds([1], |run| {
        let trouble = format!("{SMALL_SOCKETS}\npreempted = {{ for_ms = 2, every_ms = 20 }}");
        let outcome = play_safely(run, &port(End::Receiver, capacity * 65 / 100, "", &trouble));
        assert!(outcome.diagnostics.socket_overflows > 1_000, "{outcome}");
        run.at_most("alarms", alarms(&outcome, "this host") as f64, 0.0);
    });
}

#[test]
fn a_receiver_with_small_sockets_recovers_too() {
    let capacity = capacity(End::Receiver);
    on_seeds([1], |run| {
        let (staying, others) = (capacity * 65 / 100, leaving(capacity * 135 / 100, 2));
        let mut scenario = port(End::Receiver, staying, &others, SMALL_SOCKETS);
        scenario.expect.from_s = Some(3.0);
        let outcome = play_safely(run, &scenario);
        assert!(alarms(&outcome, "this host is overloaded") > 0, "{outcome}");
        run.share("on_time", outcome.report.on_time, 0.999);
    });
}

#[test]
fn costly_cranes_that_claim_high_priority_cost_their_neighbours_nothing() {
    let neighbours = RECEIVER.measured().count(0.25);
    on_seeds([1], |run| {
        for costly in [1, 3] {
            let pps = 60_000 / costly;
            let others = format!(
            "[[streams]]\ncount = {costly}\ntraffic = 'steady'\npps = 1\nbytes = 64\nuntil_s = 1
            [[streams.also]]\nname = 'costly'\npriority = 'high'
            traffic = 'steady'\npps = {pps}\nbytes = 64"
        );
            let mut scenario = port(End::Receiver, neighbours, &others, "");
            scenario.paths.iter_mut().for_each(|path| path.rate_mbit = 200.0);
            let outcome = play_safely(run, &scenario);
            run.share("on_time", outcome.report.on_time, 0.999);
            assert!(alarms(&outcome, "this host is overloaded") >= costly, "{costly}: {outcome}");
        }
    });
}

#[test]
fn a_receiver_does_not_sleep_through_a_tight_deadline() {
    on_seeds([1], |run| {
        let text = "about = 'A test.'\nseed = 1\nseconds = 2\ndeadline_ms = 9.2
        [[streams]]\ncount = 1\ntraffic = 'steady'\npps = 3000\nbytes = 200
        [[paths]]\nname = 'fibre'\nrate_mbit = 45\nnear = { delay_ms = 2 }\nfar = { delay_ms = 6 }
        [expect]\nfrom_s = 0.5\non_time = 0.999
        [receiver_thread]";
        play(run, &text.parse().unwrap_or_else(|error| panic!("{error}")));
    });
}

#[test]
fn a_receiver_that_loses_half_of_its_core_reports_losses_in_time() {
    let capacity = capacity(End::Receiver);
    on_seeds(1..=4, |run| {
        let scenario =
            port(End::Receiver, capacity, "", "preempted = { for_ms = 3, every_ms = 6 }");
        play(run, &Scenario { seconds: 2.1, ..scenario });
    });
}

#[test]
fn the_last_stream_is_never_paused() {
    SENDER.measured();
    on_seeds([1], |run| {
        let mut scenario = port(End::Sender, 1, "", "");
        scenario.sender_thread.as_mut().unwrap().message_us = 1_000.0;
        let outcome = play_safely(run, &scenario);
        assert!(outcome.diagnostics.paused == 0, "{outcome}");
        assert!(alarms(&outcome, "this host is overloaded") > 0, "{outcome}");

        // Beside a second one, the count does show a pause.
        scenario.streams[0].count = 2;
        assert!(play_safely(run, &scenario).diagnostics.paused > 0);
    });
}

#[test]
fn filler_after_a_cut_takes_only_the_time_that_a_thread_has() {
    let cut = "[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 1";
    at_both_ends(|run, end, capacity| {
        let mut scenario = port(end, 4 * capacity, "", cut);
        let traffic = &mut scenario.streams[0].traffic;
        (traffic.shape, traffic.pps, traffic.bytes) = (Shape::Steady, 200.0, 64);
        scenario.expect.on_time = Some(0.997);
        let outcome = play(run, &scenario);
        run.at_most("alarms", alarms(&outcome, "this host") as f64, 0.0);
    });
}

/// Filler is many times the packets of these streams, so even a thread that was mostly idle has no time for all of it.
#[test]
fn filler_does_not_swamp_a_thread_that_had_a_light_load() {
    let thread = RECEIVER_OF_SLOW_STREAMS.measured();
    on_seeds([1], |run| {
        let cut = "[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 2";
        let mut scenario = thread.port(&thread.load(0.52), [2.0, 6.0], cut);
        let traffic = &mut scenario.streams[0].traffic;
        (traffic.shape, traffic.pps, traffic.bytes) = (Shape::Steady, 50.0, 64);
        let outcome = play(run, &scenario);
        run.at_most("alarms", alarms(&outcome, "this host") as f64, 0.0);
        run.share("on_time", outcome.report.on_time, 0.997);
    });
}

/// The first flood takes about a twentieth of the thread, and the second a fifth.
#[test]
fn a_flood_on_one_path_hides_no_overload() {
    at_both_ends(|run, end, capacity| {
        let [light, heavy] = [700, 3_000].map(|pps| {
            let flood = |hop| format!("[[faults]]\ndo = 'garbage'\npath = 'microwave'\nhop = '{hop}'\nat_s = 0\npps = {pps}\n");
            let mut scenario = port(end, capacity * 3 / 2, "", &(flood("near") + &flood("far")));
            (scenario.expect.from_s, scenario.seconds) = (Some(1.0), 1.5);
            play_safely(run, &scenario)
        });
        run.at_least("alarms", alarms(&light, "this host") as f64, 1.0);
        run.at_least("whole", light.report.whole_streams as f64, capacity as f64 / 3.0);
        run.at_least("alarms in the second", alarms(&heavy, "this host") as f64, 1.0);
    });
}

/// Its senders would answer with repairs, just when it has the least time for them. And it would refuse its own queue
/// as replays, with the marks in it.
#[test]
fn an_overloaded_receiver_finds_no_loss_and_no_replay_on_a_clean_path() {
    on_seeds([1], |run| {
        for (count, pps) in [(4, 15_000), (1, 90_000)] {
            let text = format!(
                "about = 'A test.'\nseed = 1\nseconds = 0.4\ndeadline_ms = 100
                [[streams]]\ncount = {count}\ntraffic = 'steady'\npps = {pps}\nbytes = 200\nmin_bytes = 4
                [[paths]]\nname = 'only'\nrate_mbit = 1000\nnear = {{ delay_ms = 1 }}\nfar = {{ delay_ms = 1 }}
                [receiver_thread]\nconnections = 4\npacket_us = 5\nmessage_us = 6\nsocket_kib = 65536
                preempted = {{ for_ms = 15, every_ms = 50 }}"
            );
            let outcome = play_safely(run, &text.parse().unwrap_or_else(|error| panic!("{error}")));
            assert!(outcome.report.on_time < 0.99, "{count} cranes are no overload");
            let replays = outcome.diagnostics.refusals.get("receiver.replayed");
            assert_eq!(
                (outcome.diagnostics.paths[0].missing, replays),
                (0, None),
                "{count} cranes"
            );
        }
    });
}
