//! A path that drops long datagrams. It may be honest, or somebody on it may want to multiply the packets of
//! the other paths. That needs no key: only the length of each datagram.

use hawser_sim::adversary::HopPacket;
use hawser_sim::scenario::{Preempted, ThreadKeys};
use hawser_testkit::known_bug;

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
    for end in [End::Sender, End::Receiver] {
        let mut setup = port(2).streams(CRANES, 2_000);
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
        drop_over(&mut rig, FIVE_G, 530);
        expect_the_promise_for_all(&mut rig);
    }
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
        assert!((600..700).contains(&longest_source(&mut rig, FIVE_G)));
        rig.cut_at_cranes(FIBRE, true);
        rig.run(2 * SECOND);
        rig.expect_no_miss(since);
    }
}

/// The thread is half busy, so a connection waits for up to 2 s. The microwave has room, but loses 5%.
#[test]
fn the_wait_for_a_narrow_path_ends_when_a_wider_one_is_cut() {
    for seed in 1..=4 {
        let mut rig = Setup::kestrel(seed).losing(0.05).streams(1, 500).work_ns(1.0).build();
        rig.relays[FIVE_G].compromise();
        let mut rig = rig.open();
        rig.thread_keys(End::Receiver).message_us = 1_000.0;
        rig.run(SECOND);
        drop_over(&mut rig, FIVE_G, 1_280);
        rig.run(SECOND);
        rig.cut_at_cranes(FIBRE, true);
        rig.run(150 * MS);
        assert!(longest_source(&mut rig, MICROWAVE) < 1_200, "seed {seed}");
    }
}

/// A half busy thread, and radios that lose nothing. The 5G begins to drop long datagrams.
fn narrow_5g_beside_a_fibre_that_loses(loss: f64, seed: u64) -> Rig {
    let mut setup = Setup::kestrel(seed).losing(0.0).streams(1, 500).work_ns(1.0);
    setup.scenario.paths[FIBRE].far.loss = Some(loss);
    let mut rig = setup.build();
    rig.relays[FIVE_G].compromise();
    let mut rig = rig.open();
    rig.thread_keys(End::Receiver).message_us = 1_000.0;
    rig.run(SECOND);
    drop_over(&mut rig, FIVE_G, 1_280);
    rig
}

/// Reports still come over the microwave, so it is not the peer that stalls.
#[test]
fn the_wait_also_ends_if_the_narrow_path_fades_at_the_cut() {
    for seed in 1..=4 {
        let mut rig = narrow_5g_beside_a_fibre_that_loses(0.05, seed);
        rig.run(SECOND);
        [FIBRE, FIVE_G].into_iter().for_each(|path| rig.cut_at_cranes(path, true));
        rig.run(150 * MS);
        rig.cut_at_cranes(FIVE_G, false);
        assert!(longest_source(&mut rig, MICROWAVE) < 1_200, "seed {seed}");
    }
}

#[test]
fn there_is_no_wait_if_the_narrow_mtu_is_found_just_after_the_cut() {
    for seed in 1..=4 {
        let mut rig = narrow_5g_beside_a_fibre_that_loses(0.0, seed);
        rig.cut_at_cranes(FIBRE, true);
        rig.run(700 * MS);
        assert!(longest_source(&mut rig, MICROWAVE) < 1_200, "seed {seed}");
    }
}

/// A tunnel's MTU also seems this low until the search has found it. The fibre counts as down only after 500 ms.
#[test]
fn a_path_that_was_too_narrow_to_be_worth_it_is_used_soon_after_a_cut() {
    let narrow = |path: &mut hawser_sim::scenario::Path| {
        path.far.real_mtu = (path.name == "5g").then_some(900)
    };
    let mut rig = port(3).streams(1, 500).each_path(narrow).open();
    rig.run(3 * SECOND);
    assert!(longest_source(&mut rig, FIBRE) > 1_200);
    rig.cut_at_cranes(FIBRE, true);
    // The capture is still on, so this drops what the next one would include.
    rig.overhear(150 * MS);
    assert!(longest_source(&mut rig, MICROWAVE) < 900);
}

/// The thread was full for a moment, so the narrow path is left out. Then it is the only one.
fn cut_while_the_narrow_path_is_left_out() -> Rig {
    let mut setup = port(2).losing(0.0).streams(1, 500).work_ns(1.0);
    setup.scenario.paths[FIVE_G].far.real_mtu = Some(1_280);
    let mut rig = setup.open();
    rig.thread_keys(End::Receiver).message_us = 2_200.0;
    rig.run(SECOND);
    *rig.thread_keys(End::Receiver) = ThreadKeys::default();
    rig.run(SECOND);
    assert!(longest_source(&mut rig, FIBRE) > 1_200);
    rig.cut_at_cranes(FIBRE, true);
    rig
}

#[test]
fn a_cut_costs_nothing_while_a_narrow_path_is_left_out() {
    let mut rig = cut_while_the_narrow_path_is_left_out();
    let before: u64 = rig.losses().iter().sum();
    rig.run(2 * SECOND);
    let lost = rig.losses().iter().sum::<u64>() - before;
    known_bug("X1", "lost of 1,000", || assert!(lost <= 1, "{lost} lost of 1,000"));
}

#[test]
fn a_narrow_path_that_was_left_out_is_used_as_soon_as_it_is_needed() {
    let mut rig = cut_while_the_narrow_path_is_left_out();
    rig.run(100 * MS);
    let since = rig.now();
    rig.run(2 * SECOND);
    rig.expect_the_promise(since);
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
            Some(Preempted { for_ms, every_ms: 2.0 * for_ms });
        rig.run(2 * millis * MS);
        rig.thread_keys(End::Receiver).preempted = None;
        rig.run(SECOND);
        rig.connection(CONSOLE).stats().paths[FIBRE].send.mtu
    };
    assert_eq!([60, 80, 100, 120, 140, 160].map(mtu_after_a_stall), [Some(1_000); 6]);
}
