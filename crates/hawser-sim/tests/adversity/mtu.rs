//! A path that drops long datagrams. It may be honest, or somebody on it may want to multiply the packets of
//! the other paths. That needs no key: only the length of each datagram.

use hawser_sim::adversary::HopPacket;
use hawser_sim::scenario::{Preempted, Scenario, ThreadKeys};

use crate::rig::centre::*;
use crate::rig::*;

fn drop_over(rig: &mut Rig, path: usize, mtu: usize) {
    let short = move |it: HopPacket| Vec::from_iter((it.body.len() + 48 <= mtu).then_some(it));
    rig.relays[path].liar().set_lie(Some(Box::new(short)));
}

fn port(paths: usize) -> Setup {
    let mut setup = Setup::kestrel(1).losing(0.05);
    setup.scenario.paths.truncate(paths);
    setup
}

#[test]
fn dropping_long_datagrams_on_one_path_is_no_worse_than_a_cut() {
    let mut rig = centre(port(3), MICROWAVE, 50);
    drop_over(&mut rig, MICROWAVE, 530);
    expect_the_promise_for_all(&mut rig);
}

#[test]
fn a_path_that_seems_to_be_a_tunnel_does_not_overload_the_receiver() {
    let mut rig = centre(port(3), FIVE_G, 50);
    rig.thread_keys(End::Receiver).packet_us *= 2.0;
    drop_over(&mut rig, FIVE_G, 1_280);
    expect_the_promise_for_all(&mut rig);
}

/// The thread's packets cost twice as much, so it is as busy as one with twice the connections.
#[test]
fn with_two_paths_it_overloads_neither_end() {
    let ends = [End::Sender, End::Receiver];
    for (end, is_on_a_hop) in ends.into_iter().flat_map(|end| [(end, false), (end, true)]) {
        let mut setup = port(2).streams(CRANES, 2_000);
        let narrow = &mut setup.scenario.paths[FIVE_G];
        [narrow.near.real_mtu, narrow.far.real_mtu] = [is_on_a_hop.then_some(530); 2];
        let usual = ThreadKeys::default();
        let (read_us, packet_us, send_us) =
            (usual.read_us * 2.0, usual.packet_us * 2.0, usual.send_us * 1.5);
        let thread = Some(ThreadKeys { connections: CRANES, read_us, packet_us, send_us, ..usual });
        match end {
            End::Sender => setup.scenario.sender_thread = thread,
            End::Receiver => setup.scenario.receiver_thread = thread,
        }
        let mut rig = setup.build();
        rig.relays[FIVE_G].compromise();
        let mut rig = rig.open();
        if !is_on_a_hop {
            drop_over(&mut rig, FIVE_G, 530);
        }
        expect_the_promise_for_all(&mut rig);
    }
}

/// With a cut in its place, 99.7% are on time.
#[test]
fn a_hop_that_becomes_narrow_beside_a_lossy_path_does_not_overload_the_receiver() {
    let text = "about = 'A hop becomes narrow.'\nseed = 1\nseconds = 5\ndeadline_ms = 60
        streams = [{ count = 32, traffic = 'steady', pps = 2000, bytes = 1200 }]
        receiver_thread = { connections = 32, read_us = 1.6, packet_us = 1.2, send_us = 3 }
        paths = [
            { name = 'fibre', rate_mbit = 45, near = { delay_ms = 2 }, far = { delay_ms = 6, loss = 0.05, burst_packets = 20 } },
            { name = '5g', rate_mbit = 40, near = { delay_ms = 5 }, far = { delay_ms = 20, loss = 0.05, burst_packets = 20 } },
        ]
        faults = [
            { do = 'degrade', path = '5g', hop = 'near', at_s = 2, set = { real_mtu = 530 } },
            { do = 'degrade', path = '5g', hop = 'far', at_s = 2, set = { real_mtu = 530 } },
        ]
        expect = { from_s = 1.5 }";
    let report = hawser_sim::run(&text.parse::<Scenario>().unwrap()).report;
    assert_eq!(report.breaches, 0);
    hawser_testkit::known_bug("Z27", "are on time", || {
        assert!(report.on_time >= 0.997, "only {} are on time", report.on_time);
    });
}

/// The bytes of the longest source that a path's relay sends in the next second.
fn longest_source(rig: &mut Rig, path: usize) -> usize {
    let heard = rig.overhear(SECOND);
    let sent = heard.iter().filter(|it| it.from == rig.relays[path].address);
    let records = sent.flat_map(|it| hawser_sim::adversary::record::records(&it.bytes));
    records.filter(|it| it.kind == kind::SOURCE).map(|it| it.body.len()).max().unwrap_or(0)
}

#[test]
fn two_paths_do_not_carry_three_times_the_packets_for_a_third() {
    let mut rig =
        port(3).each_path(|path| path.far.real_mtu = (path.name == "5g").then_some(530)).open();
    rig.run(2 * SECOND);
    assert!(longest_source(&mut rig, FIBRE) > 1_200);
}

#[test]
fn an_honest_path_with_an_mtu_of_1280_is_ready_when_another_is_cut() {
    for paths in [2, 3] {
        let narrow = |path: &mut hawser_sim::scenario::Path| {
            path.far.real_mtu = (path.name == "5g").then_some(1_280)
        };
        let mut rig = port(paths).losing(0.0).each_path(narrow).open();
        rig.run(2 * SECOND);
        let since = rig.now();
        assert!(longest_source(&mut rig, FIBRE) > 1_200);
        rig.cut_at_cranes(FIBRE, true);
        rig.run(2 * SECOND);
        rig.expect_no_miss(since);
    }
}

/// One stream of 500 messages a second, at a thread that is half busy. `rest` has its faults and what is expected.
#[track_caller]
fn play(seed: u64, [near, far]: [u16; 2], ipv6: bool, rest: &str) -> hawser_sim::report::Report {
    let text = format!(
        "about = 'A narrow hop.'\nseed = {seed}\nseconds = 3\ndeadline_ms = 60\nreceiver_thread = {{ message_us = 1000 }}\n{rest}
        streams = [{{ count = 1, traffic = 'steady', pps = 500, bytes = 1316 }}]
        [[paths]]\nname = 'fibre'\nrate_mbit = 45\nnear = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6 }}
        [[paths]]\nname = '5g'\nrate_mbit = 40\nipv6 = {ipv6}
        near = {{ delay_ms = 5, real_mtu = {near} }}\nfar = {{ delay_ms = 20, real_mtu = {far} }}"
    );
    let report = hawser_sim::run(&text.parse::<Scenario>().unwrap()).report;
    assert!(report.failures.is_empty(), "{text}\n{report}");
    report
}

#[test]
fn a_narrow_hop_is_ready_for_a_cut_at_any_time() {
    let hops = [[1_500, 1_280], [1_280, 1_500], [900, 1_400], [1_500, 530]];
    let mut most_missed = 0;
    for (seed, mtus) in (1..).zip(hops) {
        for at_s in [0.0, 0.05, 0.2, 0.7, 2.0] {
            let cut = format!("faults = [{{ do = 'cut', path = 'fibre', at_s = {at_s} }}]");
            let missed =
                play(seed, mtus, seed % 2 == 0, &(cut + "\nexpect = { on_time = 0.97 }")).missed;
            assert!(missed == 0 || at_s < 0.2, "{mtus:?} at {at_s} s: {missed} missed");
            most_missed = most_missed.max(missed);
        }
    }
    assert!(most_missed <= 40, "{most_missed} missed, which is worse than the open bug");
    hawser_testkit::known_bug("Z33", "before the search ends", || {
        assert_eq!(most_missed, 0, "missed in a cut before the search ends");
    });
}

fn fall(hop: &str, cut_at_s: f64) -> String {
    format!(
        "faults = [{{ do = 'cut', path = 'fibre', at_s = {cut_at_s} }},
        {{ do = 'degrade', path = '5g', hop = '{hop}', at_s = 1, set = {{ real_mtu = 1280 }} }}]\n"
    )
}

#[test]
fn a_hop_whose_mtu_has_fallen_is_ready_for_a_cut_within_200_ms() {
    for hop in ["near", "far"] {
        for cut_at_s in [1.2, 2.0] {
            play(1, [1_500; 2], false, &(fall(hop, cut_at_s) + "expect = { on_time = 1 }"));
        }
    }
}

#[test]
fn a_narrow_path_that_fades_at_the_cut_misses_nothing_after_its_fade() {
    for seed in 1..=4 {
        let mut setup = Setup::kestrel(seed).losing(0.0).streams(1, 500).work_ns(1.0);
        setup.scenario.paths[FIBRE].far.loss = Some(0.05);
        setup.scenario.paths[FIVE_G].far.real_mtu = Some(1_280);
        let mut rig = setup.open();
        rig.thread_keys(End::Receiver).message_us = 1_000.0;
        rig.run(SECOND);
        [FIBRE, FIVE_G].into_iter().for_each(|path| rig.cut_at_cranes(path, true));
        rig.run(150 * MS);
        rig.cut_at_cranes(FIVE_G, false);
        let since = rig.now();
        rig.run(150 * MS);
        rig.cut_at_cranes(MICROWAVE, true);
        rig.run(SECOND);
        rig.expect_no_miss(since);
    }
}

#[test]
fn a_fall_of_the_only_paths_mtu_costs_under_150_ms() {
    for hop in ["near", "far"] {
        for cut_at_s in [0.3, 1.0] {
            play(1, [1_500; 2], true, &(fall(hop, cut_at_s) + "expect = { on_time = 0.95 }"));
        }
    }
}

#[test]
fn a_cut_costs_nothing_beside_a_narrow_path_after_an_overload() {
    let mut setup = port(2).losing(0.0).streams(1, 500).work_ns(1.0);
    setup.scenario.paths[FIVE_G].far.real_mtu = Some(1_280);
    let mut rig = setup.open();
    rig.thread_keys(End::Receiver).message_us = 2_200.0;
    rig.run(SECOND);
    *rig.thread_keys(End::Receiver) = ThreadKeys::default();
    rig.run(SECOND);
    assert!(longest_source(&mut rig, FIBRE) > 1_200);
    rig.cut_at_cranes(FIBRE, true);
    let since = rig.now();
    rig.run(2 * SECOND);
    rig.expect_no_miss(since);
}

/// The receiver reports what its sockets drop in a stall as arrived. That must not confirm a probe that its path has dropped.
#[test]
fn a_receivers_stalls_do_not_make_a_narrow_path_seem_wider() {
    let mut setup = port(1).losing(0.0).streams(4, 1_000);
    setup.scenario.paths[FIBRE].far.real_mtu = Some(1_000);
    let keys = ThreadKeys { connections: 4, socket_kib: 128, ..ThreadKeys::default() };
    setup.scenario.receiver_thread = Some(keys);
    let mut rig = setup.open();
    rig.run(3 * SECOND);
    let mtu_after_a_stall = |millis: u64| {
        let for_ms = millis as f64;
        rig.thread_keys(End::Receiver).preempted =
            Some(Preempted { for_ms, every_ms: 2.0 * for_ms, interrupts: false });
        rig.run(2 * millis * MS);
        rig.thread_keys(End::Receiver).preempted = None;
        rig.run(SECOND);
        rig.connection(CONSOLE).stats().paths[FIBRE].send.mtu
    };
    assert_eq!([60, 80, 100, 120, 140, 160].map(mtu_after_a_stall), [Some(1_000); 6]);
}
