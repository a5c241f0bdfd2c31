//! A path's `radio` does to datagrams what the scenario says. The tests write their own traces.

mod common;

use std::fs;
use std::ops::Range;

use common::{one_path, one_path_text};
use hawser_sim::link::{Bottlenecks, Link, LinkId, Wire, capacity_mbit};
use hawser_sim::scenario::{Direction, Hop, Scenario, ScenarioError};
use hawser_sim::time::{MILLI, Nanos, SECOND};

/// With its headers, 1,250 bytes: one in each millisecond is 10 Mbit/s.
const DATAGRAM: [u8; 1222] = [0; 1222];
/// The far hop's delay in [`one_path`].
const DELAY: Nanos = 5 * MILLI;

/// A scenario whose radio has `keys`, in a folder whose file `trace` holds `trace`.
fn load(keys: &str, trace: &str) -> Result<Scenario, ScenarioError> {
    let folder = tempfile::tempdir().unwrap();
    let text = one_path_text("", &format!("radio = {{ {keys} }}"));
    fs::write(folder.path().join("trace"), trace).unwrap();
    // With seed 0, the first stream starts at the start of the recording.
    fs::write(folder.path().join("s.toml"), text.replace("seed = 1", "seed = 0")).unwrap();
    Scenario::load(&folder.path().join("s.toml"))
}

/// What one stream's far hop delivered.
#[derive(Default)]
struct Delivered {
    /// When each datagram was offered, and when it arrived.
    times: Vec<(Nanos, Nanos)>,
}

impl Delivered {
    fn mbit(&self, during: Range<Nanos>) -> f64 {
        let count = self.times.iter().filter(|(_, arrived)| during.contains(arrived)).count();
        count as f64 * 10.0 * MILLI as f64 / (during.end - during.start) as f64
    }

    fn longest_delay_ms(&self) -> u64 {
        self.times.iter().map(|(sent, arrived)| (arrived - sent - DELAY) / MILLI).max().unwrap()
    }
}

/// Offers each stream's forward far hop datagrams at its rate in `offered_mbit`, for the whole run.
fn play(mut scenario: Scenario, offered_mbit: &[f64]) -> (Vec<Delivered>, Wire) {
    scenario.streams[0].count = offered_mbit.len();
    let (mut bottlenecks, mut wire) = (Bottlenecks::default(), Wire::default());
    let mut streams = Vec::from_iter((0..offered_mbit.len()).map(|stream| {
        let id = LinkId { stream, path: 0, hop: Hop::Far, direction: Direction::Forward };
        let mut link = Link::new(&scenario, id, 0, &mut bottlenecks);
        link.start(0);
        (link, Some(0), Delivered::default())
    }));
    // Links are polled only when they ask, so a link that asks too late fails the test.
    while let Some(now) =
        streams.iter().flat_map(|(link, next, _)| [link.next_due(), *next]).flatten().min()
    {
        for ((link, next, delivered), mbit) in streams.iter_mut().zip(offered_mbit) {
            if link.next_due() == Some(now) {
                link.poll(now, |due, sent, _| {
                    assert_eq!(due, now);
                    delivered.times.push((sent, now));
                });
            }
            if *next == Some(now) {
                link.offer(now, now, &DATAGRAM);
                *next = Some(now + (1e7 / mbit) as Nanos).filter(|&at| at < scenario.traffic_end());
            }
        }
    }
    streams.iter().for_each(|(link, ..)| wire.add(link));
    (streams.into_iter().map(|(.., delivered)| delivered).collect(), wire)
}

fn play_one(keys: &str, trace: &str, offered_mbit: f64) -> (Delivered, Wire) {
    let (mut delivered, wire) = play(load(keys, trace).unwrap(), &[offered_mbit]);
    (delivered.remove(0), wire)
}

/// A Mahimahi trace of one second, with capacity only in its second half.
fn half_silent() -> String {
    (500..1000).map(|ms| format!("{ms}\n")).collect()
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value / expected - 1.0).abs() <= tolerance, "{value} is not near {expected}");
}

#[test]
fn a_bottleneck_replaces_the_rate_limit_and_the_queue() {
    // The buffer is 50 ms at the path's 100 Mbit/s, which is 250 ms at 20.
    let (delivered, wire) = play_one("mean_mbit = 20, buffer_ms = 50", "", 40.0);
    assert_near(delivered.mbit(SECOND..9 * SECOND), 20.0, 0.001);
    assert_eq!(delivered.longest_delay_ms(), 250);
    let flow = wire.hop(0, Hop::Far).total();
    assert_eq!(flow.overflowed, flow.datagrams - delivered.times.len() as u64);
    assert_eq!(flow.max_queueing / MILLI, 250);

    let (delivered, _) = play_one("mean_mbit = 400", "", 300.0);
    assert_near(delivered.mbit(SECOND..9 * SECOND), 300.0, 0.001);
    assert_eq!(delivered.longest_delay_ms(), 1);
}

#[test]
fn a_capacity_trace_keeps_its_times_is_scaled_and_repeats() {
    let (delivered, _) = play_one("mean_mbit = 20, capacity = 'trace'", &half_silent(), 50.0);
    for start in [DELAY, 7 * SECOND + DELAY] {
        assert_eq!(delivered.mbit(start..start + SECOND / 2), 0.0);
        assert_near(delivered.mbit(start + SECOND / 2..start + SECOND), 40.0, 0.001);
    }
}

#[test]
fn each_bottleneck_starts_at_its_own_place_in_the_recording() {
    let mut scenario = load("mean_mbit = 20, capacity = 'trace'", &half_silent()).unwrap();
    scenario.seed = 2;
    let (delivered, _) = play(scenario, &[1.0; 5]);
    // (101 × 2 + n) × 7,919 modulo 1,000 is 638, 557, 476, 395 and 314.
    let first = Vec::from_iter(delivered.iter().map(|stream| (stream.times[0].1 - DELAY) / MILLI));
    assert_eq!(first, [1, 1, 24, 105, 186]);
}

#[test]
fn a_delay_trace_delays_loses_and_keeps_the_order() {
    let (delivered, wire) = play_one("delays = 'trace'", "0 0\n100 30\n200 -1\n300 0\n999 0", 10.0);
    let extra_ms = |sent_ms| {
        let times = delivered.times.iter().find(|(sent, _)| *sent == sent_ms * MILLI);
        times.map(|(sent, arrived)| (arrived - sent - DELAY) / MILLI)
    };
    assert_eq!([99, 100, 199, 200, 299].map(extra_ms), [Some(0), Some(30), Some(30), None, None]);
    assert_eq!([300, 3_150].map(extra_ms), [Some(0), Some(30)]);
    assert_eq!(wire.hop(0, Hop::Far).total().lost, 1_000);

    let (delivered, _) = play_one("delays = 'trace'", "0 50\n10 0\n99 0", 10.0);
    assert!(delivered.times.is_sorted() && delivered.times.len() == 10_000);
}

#[test]
fn a_datagram_that_waits_too_long_is_discarded() {
    let keys = "mean_mbit = 20, capacity = 'trace', discard_ms = 100";
    let (delivered, wire) = play_one(keys, &half_silent(), 10.0);
    assert_eq!(delivered.longest_delay_ms(), 100);
    assert_near(wire.hop(0, Hop::Far).total().dropped_share(), 0.4, 0.01);
}

#[test]
fn the_other_hop_and_the_way_back_are_not_affected() {
    let scenario = load("mean_mbit = 0.001, delays = 'trace'", "0 -1").unwrap();
    for (hop, direction) in [(Hop::Near, Direction::Forward), (Hop::Far, Direction::Back)] {
        let id = LinkId { stream: 0, path: 0, hop, direction };
        let (mut link, mut count) = (Link::new(&scenario, id, 0, &mut Bottlenecks::default()), 0);
        link.start(0);
        link.offer(0, (), &DATAGRAM);
        link.poll(DELAY + MILLI, |_, (), _| count += 1);
        assert_eq!(count, 1);
    }
}

#[test]
fn sharers_get_equal_service_and_keep_their_own_queues() {
    // The first three streams share 50 Mbit/s, and the fourth is alone at the next bottleneck.
    let scenario = load("mean_mbit = 50, sharers = 3", "").unwrap();
    let (delivered, _) = play(scenario, &[10.0, 30.0, 80.0, 80.0]);
    for (stream, mbit) in delivered.iter().zip([10.0, 20.0, 20.0, 50.0]) {
        assert_near(stream.mbit(SECOND..9 * SECOND), mbit, 0.002);
    }
    assert_eq!(delivered[0].longest_delay_ms(), 1);
}

#[test]
fn in_one_queue_a_heavy_stream_delays_a_light_one() {
    let scenario = load("mean_mbit = 50, sharers = 2, fifo = true, buffer_ms = 40", "").unwrap();
    let (delivered, _) = play(scenario, &[7.0, 60.0]);
    assert_near(delivered.iter().map(|s| s.mbit(SECOND..9 * SECOND)).sum(), 50.0, 0.002);
    assert!((39..=41).contains(&delivered[0].longest_delay_ms()));
}

#[test]
fn tcp_takes_what_is_left_and_fills_a_shared_queue() {
    let (delivered, wire) = play_one("mean_mbit = 40, buffer_ms = 40, tcp = 2", "", 10.0);
    assert_near(wire.tcp_share().unwrap(), 0.75, 0.04);
    assert_eq!((delivered.times.len(), delivered.longest_delay_ms()), (10_000, 1));

    let (delivered, wire) =
        play_one("mean_mbit = 40, buffer_ms = 60, tcp = 2, fifo = true", "", 10.0);
    assert_near(wire.tcp_share().unwrap(), 0.75, 0.04);
    assert!(delivered.longest_delay_ms() >= 58);
    // The flows back off, so the queue is seldom full.
    assert!(wire.hop(0, Hop::Far).total().dropped_share() < 0.03);
}

#[test]
fn random_swings_and_stalls_keep_the_mean_capacity() {
    let rates = |keys: &str| {
        let (delivered, _) = play_one(&format!("mean_mbit = 20, {keys}"), "", 60.0);
        assert_near(delivered.mbit(0..10 * SECOND), 20.0, 0.05);
        Vec::from_iter((1..1000).map(|n| delivered.mbit(n * 10 * MILLI..(n + 1) * 10 * MILLI)))
    };
    let swings = rates("swing = { by = 0.5, every_ms = 30 }");
    assert!(swings.iter().all(|mbit| (9.0..=31.0).contains(mbit)));
    assert!(swings.iter().any(|&mbit| mbit < 12.0) && swings.iter().any(|&mbit| mbit > 28.0));
    let stalls = rates("stalls = { mean_ms = 40, every_ms = 200 }");
    assert!((100..200).contains(&stalls.iter().filter(|&&mbit| mbit == 0.0).count()));
}

#[test]
fn the_capacity_for_the_page_follows_the_recording_the_sharers_and_the_cuts() {
    let mut scenario = load("mean_mbit = 20, capacity = 'trace', tcp = 1", &half_silent()).unwrap();
    scenario.faults = one_path("", "[[faults]]\ndo = 'cut'\npath = 'only'\nat_s = 0.85").faults;
    let slots = Vec::from_iter(capacity_mbit(&scenario, 0, 0).take(10));
    assert_eq!(slots, [0.0, 0.0, 0.0, 0.0, 0.0, 20.0, 20.0, 20.0, 10.0, 0.0]);
    assert_eq!(capacity_mbit(&one_path("rate_mbit = 8", ""), 0, 0).next(), Some(8.0));
}

#[test]
fn an_error_names_the_trace_the_line_and_the_remedy() {
    const CAPACITY: &str = "mean_mbit = 1, capacity = 'trace'";
    for (keys, trace, expected) in [
        ("delays = 'none'", "", "none\", which cannot be read"),
        (CAPACITY, "\n", "trace\", which is empty; each line of a Mahimahi trace"),
        (CAPACITY, "1\n2.5", "has `2.5` on line 2; each line of a Mahimahi trace"),
        (CAPACITY, "0 13", "`paths[0].radio.capacity` names"),
        (CAPACITY, "5\n5\n4", "has `4` on line 3; that time is before"),
        (CAPACITY, "1700000000000", "times count from the start"),
        ("delays = 'trace'", "7", "each line must be `time_ms extra_delay_ms`"),
        ("delays = 'trace'", "7 NaN", "a delay must be at most"),
        ("capacity = 'trace'", "1", "give its capacity as `mean_mbit`"),
        ("mean_mbit = 1, sharers = 0", "", "`paths[0].radio.sharers` is 0"),
    ] {
        let error = load(keys, trace).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_scenario_with_a_radio_is_written_as_it_was_read() {
    let radio = "radio = { mean_mbit = 9, tcp = 1, stalls = { mean_ms = 1, every_ms = 9 } }";
    let scenario = one_path("", radio);
    assert_eq!(scenario.to_string().parse::<Scenario>().unwrap(), scenario);
}

#[test]
fn a_recorded_stall_costs_messages_but_is_not_blamed_on_the_transport() {
    let trace = String::from_iter((0..3_000).chain(3_300..4_000).map(|ms| format!("{ms}\n")));
    let report =
        hawser_sim::run(&load("mean_mbit = 50, capacity = 'trace'", &trace).unwrap()).report;
    assert!(report.pass, "{report}");
    // Two stalls of 300 ms. The last 54 ms of each are within the deadline.
    assert!(report.missed >= 2 * 246 && report.longest_gap_ms >= 300.0, "{report}");
}

#[test]
fn simulated_streams_compete_for_a_shared_bottleneck() {
    // Each stream's messages alone are 0.8 Mbit/s, so 3 Mbit/s carry one stream but not four.
    let on_time = |sharers| {
        let mut scenario = load(&format!("mean_mbit = 3, sharers = {sharers}"), "").unwrap();
        scenario.streams[0].count = 4;
        scenario.transport.policy = Some(hawser_proto::Policy::Copies);
        hawser_sim::run(&scenario).report.on_time
    };
    assert_eq!(on_time(1), 1.0);
    assert!(on_time(4) < 0.9);
}

#[test]
fn expectations_count_from_their_start_and_cover_tcp_and_the_senders() {
    let cut = "[[faults]]\ndo = 'cut'\npath = 'only'\nat_s = 1\nfor_s = 1";
    let run = |expect: &str| {
        let rest = format!("radio = {{ mean_mbit = 20, tcp = 1 }}\n{cut}\n[expect]\n{expect}");
        hawser_sim::run(&one_path("", &rest)).report
    };
    let met = "on_time = 1\nlongest_gap_ms = 20\ntcp_share = 0.7\nsender_ratio = 5";
    let report = run(&format!("from_s = 4\n{met}"));
    assert!(report.pass && report.left_out == 4_000, "{report}");

    let failures = run(&met.replace("0.7", "0.99").replace("= 5", "= 1")).failures;
    let keys = Vec::from_iter(failures.iter().flat_map(|failure| failure.split(' ').next()));
    assert_eq!(keys, ["on_time", "tcp_share", "sender_ratio", "longest_gap_ms"]);
}

#[test]
fn every_random_network_is_a_valid_scenario_file() {
    for seed in 0..2_000 {
        let scenario = hawser_sim::swarm::draw_network(seed);
        assert_eq!(scenario.to_string().parse::<Scenario>().unwrap(), scenario);
    }
}
