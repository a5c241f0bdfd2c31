//! The link model does to datagrams what the scenario says.

mod common;

use common::one_path;
use hawser_sim::link::{Bottlenecks, Link, LinkId, Wire};
use hawser_sim::scenario::{Direction, Hop, Scenario};
use hawser_sim::time::{MILLI, Nanos, SECOND};

const FAR: LinkId = LinkId { stream: 0, path: 0, hop: Hop::Far, direction: Direction::Forward };
const BACK: LinkId = LinkId { direction: Direction::Back, ..FAR };
/// With its headers, a datagram takes 10 µs at 100 Mbit/s.
const DATAGRAM: [u8; 97] = [0; 97];
const ON_THE_WIRE: Nanos = 10_000;

struct Arrival {
    at: Nanos,
    number: u64,
    bytes: Vec<u8>,
}

/// Offers `count` datagrams `spacing` apart, and returns all that comes out.
fn play(scenario: &Scenario, id: LinkId, count: u64, spacing: Nanos) -> (Vec<Arrival>, Wire) {
    let mut link = Link::new(scenario, id, 0, &mut Bottlenecks::default());
    link.start(0);
    let mut arrivals = Vec::new();
    let mut note =
        |at, number, bytes: &[u8]| arrivals.push(Arrival { at, number, bytes: bytes.into() });
    for number in 0..count {
        link.poll(number * spacing, &mut note);
        link.offer(number * spacing, number, &DATAGRAM);
    }
    while let Some(due) = link.next_due() {
        link.poll(due, &mut note);
    }
    let mut wire = Wire::default();
    wire.add(&link);
    (arrivals, wire)
}

fn numbers(scenario: &Scenario, id: LinkId, count: u64, spacing: Nanos) -> Vec<u64> {
    play(scenario, id, count, spacing).0.iter().map(|arrival| arrival.number).collect()
}

/// The share lost, and the lengths of the runs in which it was.
fn losses(far: &str, id: LinkId, spacing: Nanos) -> (f64, Vec<u64>) {
    const COUNT: u64 = 2_000_000;
    let came = numbers(&one_path(far, ""), id, COUNT, spacing);
    let runs = came.windows(2).map(|pair| pair[1] - pair[0] - 1).filter(|&run| run > 0);
    (1.0 - came.len() as f64 / COUNT as f64, runs.collect())
}

fn mean(runs: &[u64]) -> f64 {
    runs.iter().sum::<u64>() as f64 / runs.len() as f64
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value / expected - 1.0).abs() <= tolerance, "{value} is not near {expected}");
}

#[test]
fn independent_losses_have_their_share_both_ways() {
    for id in [FAR, BACK] {
        let (share, runs) = losses("loss = 0.1", id, MILLI);
        assert_near(share, 0.1, 0.01);
        assert_near(mean(&runs), 1.0 / 0.9, 0.01);
    }
}

#[test]
fn fixed_runs_are_exactly_their_length() {
    let (share, runs) =
        losses(r#"loss = 0.05, burst_packets = 20, burst_shape = "fixed""#, FAR, MILLI);
    assert_near(share, 0.05, 0.05);
    assert!(runs.iter().all(|&run| run == 20));
}

#[test]
fn random_runs_are_geometric() {
    let (share, runs) = losses("loss = 0.05, burst_packets = 5", FAR, MILLI);
    assert_near(share, 0.05, 0.04);
    assert_near(mean(&runs), 5.0, 0.03);
    let long = runs.iter().filter(|&&run| run > 10).count();
    assert_near(long as f64 / runs.len() as f64, 0.8f64.powi(10), 0.1);
}

#[test]
fn outages_last_a_time_whatever_the_traffic() {
    for per_milli in [2, 8] {
        let (share, runs) = losses("loss = 0.1, burst_ms = 10", FAR, MILLI / per_milli);
        assert_near(share, 0.1, 0.08);
        assert_near(mean(&runs) / per_milli as f64, 10.0, 0.08);
        let long = runs.iter().filter(|&&run| run > 20 * per_milli).count();
        assert_near(long as f64 / runs.len() as f64, (-2f64).exp(), 0.15);
    }
    let (_, runs) = losses(r#"loss = 0.05, burst_ms = 10, burst_shape = "fixed""#, FAR, MILLI);
    assert!(runs.iter().filter(|&&run| run == 10).count() > runs.len() * 99 / 100);
}

#[test]
fn hops_fade_apart_unless_they_are_grouped() {
    let mut scenario = one_path("loss = 0.1, burst_ms = 10", "");
    scenario.streams[0].count = 2;
    let came = |scenario: &Scenario, id| numbers(scenario, id, 5_000, MILLI);
    let others = [LinkId { hop: Hop::Near, ..FAR }, LinkId { stream: 1, ..FAR }, BACK];
    for fade_group in [None, Some(1)] {
        scenario.paths[0].far.fade_group = fade_group;
        scenario.paths[0].near = scenario.paths[0].far;
        let alike = others.map(|id| came(&scenario, id) == came(&scenario, FAR));
        assert_eq!(alike, [fade_group.is_some(), false, false]);
    }
}

#[test]
fn the_rate_limit_queues_and_then_drops_and_all_is_counted() {
    let (arrivals, wire) = play(&one_path("", ""), FAR, 200_000, ON_THE_WIRE / 2);
    assert_eq!(arrivals[0].at, 5 * MILLI + ON_THE_WIRE);
    assert!(arrivals.windows(2).all(|pair| pair[1].at - pair[0].at == ON_THE_WIRE));
    let last = arrivals.last().unwrap();
    assert_near((last.at - last.number * ON_THE_WIRE / 2) as f64, 15e6, 0.002);
    let offered = wire.hop(0, Hop::Far).total();
    assert_eq!(offered.bytes, 200_000 * 125);
    assert_eq!(offered.overflowed, 200_000 - arrivals.len() as u64);
}

#[test]
fn the_mtu_counts_the_headers() {
    let mut link = Link::new(&one_path("", ""), FAR, 0, &mut Bottlenecks::default());
    link.offer(0, (), &[0; 1473]);
    assert_eq!(link.next_due(), None);
    link.offer(0, (), &[0; 1472]);
    assert!(link.next_due().is_some());
}

#[test]
fn jitter_keeps_the_order_unless_told_not_to() {
    assert!(numbers(&one_path("jitter_ms = 4", ""), FAR, 5_000, MILLI).is_sorted());
    let (arrivals, _) = play(&one_path("jitter_ms = 4, reorder = true", ""), FAR, 50_000, MILLI);
    assert!(!arrivals.is_sorted_by_key(|a| a.number) && arrivals.is_sorted_by_key(|a| a.at));
    let extra = arrivals.iter().map(|a| a.at - a.number * MILLI - 5 * MILLI - ON_THE_WIRE);
    let extra: Vec<_> = extra.collect();
    assert!(extra.iter().all(|&extra| extra <= 4 * MILLI));
    assert_near(mean(&extra), 2e6, 0.02);
}

#[test]
fn duplicates_and_corruption_have_their_shares() {
    let (arrivals, _) = play(&one_path("duplicate = 0.1, corrupt = 0.2", ""), FAR, 100_000, MILLI);
    assert_near(arrivals.len() as f64, 110_000.0, 0.005);
    let flipped =
        arrivals.iter().map(|a| a.bytes.iter().map(|byte| byte.count_ones()).sum::<u32>());
    assert!(flipped.clone().all(|bits| bits <= 1));
    assert_near(flipped.sum::<u32>().into(), 22_000.0, 0.03);
}

#[test]
fn a_cut_repeats_and_may_be_one_way() {
    let cut = r#"[[faults]]
        do = "cut"
        path = "only"
        direction = "forward"
        at_s = 1
        for_s = 0.5
        every_s = 3"#;
    // The interval due at 10 s, when the traffic stops, does not fire.
    let spared = (0..11_000).filter(|n| n >= &10_000 || !(1_000..1_500).contains(&(n % 3_000)));
    assert_eq!(numbers(&one_path("", cut), FAR, 11_000, MILLI), spared.collect::<Vec<_>>());
    assert_eq!(numbers(&one_path("", cut), BACK, 11_000, MILLI).len(), 11_000);
}

#[test]
fn a_degrade_comes_and_goes() {
    let degrade = r#"[[faults]]
        do = "degrade"
        path = "only"
        at_s = 1
        for_s = 1
        set = { delay_ms = 150, rate_mbit = 10 }"#;
    let (arrivals, _) = play(&one_path("", degrade), BACK, 3, SECOND + 200 * MILLI);
    let delays = arrivals.iter().map(|a| a.at - a.number * (SECOND + 200 * MILLI));
    let usual = 5 * MILLI + ON_THE_WIRE;
    assert_eq!(delays.collect::<Vec<_>>(), [usual, 150 * MILLI + 10 * ON_THE_WIRE, usual]);
}

#[test]
fn a_queue_drains_at_the_rate_of_the_moment() {
    // Five datagrams come at once. At a hundredth of the rate, each takes a hundred times as long.
    let departures = |when: &str| {
        let degrade =
            format!("[[faults]]\ndo = 'degrade'\npath = 'only'\nset = {{ rate_mbit = 1 }}\n{when}");
        let (arrivals, _) = play(&one_path("", &degrade), FAR, 5, 0);
        Vec::from_iter(arrivals.iter().map(|a| (a.at - 5 * MILLI).div_ceil(ON_THE_WIRE)))
    };
    assert_eq!(departures("at_s = 0\nfor_s = 0.002"), [100, 200, 201, 202, 203]);
    assert_eq!(departures("at_s = 0.00002"), [1, 2, 102, 202, 302]);
}

#[test]
fn a_replay_repeats_what_was_carried_and_is_not_counted() {
    let replay = "[[faults]]\ndo = 'replay'\npath = 'only'\nago_s = 0.5\nat_s = 1\nfor_s = 1";
    let (arrivals, wire) = play(&one_path("", replay), FAR, 3_000, MILLI);
    let again = arrivals.iter().filter(|a| a.at - a.number * MILLI == 505 * MILLI + ON_THE_WIRE);
    assert!(again.map(|a| a.number).eq(495..1_495));
    assert_eq!((arrivals.len(), wire.hop(0, Hop::Far).total().datagrams), (4_000, 3_000));
}

#[test]
fn garbage_is_half_random_and_half_mutated() {
    let garbage = "[[faults]]\ndo = 'garbage'\npath = 'only'\npps = 500\nat_s = 1\nfor_s = 2";
    let (arrivals, _) = play(&one_path("", garbage), BACK, 4_000, MILLI);
    let forged: Vec<_> = arrivals.iter().filter(|a| a.bytes != DATAGRAM).collect();
    assert_eq!((arrivals.len(), forged.len()), (5_000, 1_000));
    let mutated = forged.iter().filter(|a| a.bytes.iter().filter(|&&byte| byte != 0).count() <= 1);
    assert_near(mutated.count() as f64, 500.0, 0.01);
}

#[test]
fn a_holding_hop_releases_slowly_what_it_collected_and_nothing_else() {
    let hold = "[[faults]]\ndo = 'hold'\npath = 'only'\ndirection = 'forward'\n\
        at_s = 1\nfor_s = 1\nhold_s = 0.5\nrelease_ms = 100";
    let scenario = one_path("", hold);
    let (arrivals, _) = play(&scenario, FAR, 3_000, MILLI);
    let during = arrivals.iter().filter(|arrival| (SECOND..2 * SECOND).contains(&arrival.at));
    let during: Vec<_> = during.map(|arrival| (arrival.at / MILLI, arrival.number)).collect();
    assert_eq!(during, [(1_500, 995), (1_600, 996), (1_700, 997), (1_800, 998), (1_900, 999)]);
    assert_eq!(arrivals.len(), 2_005);
    assert_eq!(numbers(&scenario, BACK, 3_000, MILLI).len(), 3_000);
}

#[test]
fn a_black_hole_loses_long_datagrams_and_does_not_blame_the_sender() {
    assert_eq!(numbers(&one_path("real_mtu = 125", ""), FAR, 10, MILLI).len(), 10);
    let flow = play(&one_path("real_mtu = 124", ""), FAR, 10, MILLI).1.hop(0, Hop::Far).total();
    assert_eq!((flow.lost, flow.oversized), (10, 0));
}
