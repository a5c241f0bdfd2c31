//! A console that is not in control may use a sixteenth of the crane's hop. Each of these holds only its token.

use hawser_proto::testing::{HopPayload, TestHops};
use hawser_proto::{Console, Outbox, Route, TimeDelta, TokenClaims};
use hawser_sim::adversary::record::records;

use super::port::Port;
use super::{A, B};
use crate::rig::*;

/// Sends four sources a millisecond from `end`, with the length that `len` gives for the millisecond and the
/// source. Checks the bytes that `count` finds in the crane's datagrams, after the first second.
#[track_caller]
fn expect_a_sixteenth(
    rig: &mut Rig,
    (end, mut hops): (usize, TestHops),
    len: impl Fn(u32, u32) -> usize,
    count: impl Fn(&[u8]) -> usize,
) {
    let (from, crane) = (rig.address(end, FIBRE), rig.address(CRANE, FIBRE));
    let (mut outbox, mut number, mut bytes) = (Outbox::default(), 0_u32, 0);
    rig.overhear(0);
    for millis in 0..3_000 {
        let now = rig.ends[end].host.clock.read(rig.now());
        for datagram in rig.overhear(MS) {
            if datagram.to == from {
                hops.receive(now, datagram.from, &datagram.bytes);
            } else if datagram.to == crane && millis >= 1_000 {
                bytes += count(&datagram.bytes);
            }
        }
        if millis % 20 == 0 {
            hops.poll(now, &mut outbox);
        }
        for index in 0..4 {
            number += 1;
            let symbol = vec![0xab; len(millis, index) + 8];
            let body = [&[9, 9, 0, 0, 0], &number.to_be_bytes()[..], &symbol].concat();
            hops.send(&HopPayload { kind: kind::SOURCE, path: FIBRE, body }, &mut outbox);
        }
        for (transmit, bytes) in outbox.iter() {
            _ = rig.inject(&Datagram { from, to: transmit.to, bytes: bytes.into() });
        }
        outbox.clear();
    }
    let share = bytes as f64 * 8.0 / 2.0 / 45e6;
    println!("it used {:.1}% of the crane's hop", share * 100.0);
    assert!(share > 0.01 && share <= 1.05 / 16.0, "{share}");
}

fn whole_datagram(datagram: &[u8]) -> usize {
    datagram.len() + 28
}

/// It sends well within its sixteenth, and asks the relay to recode that.
#[test]
fn a_standby_gains_nothing_by_asking_for_recoding() {
    let mut setup = Setup::one_clean_path(18).streams(1, 250);
    setup.scenario.paths[0].far.loss = Some(0.02);
    let mut rig = setup.build();
    let standby = rig.add_twin(CONSOLE);
    let mut rig = rig.open();
    rig.change_end(standby, Change::Kill);
    rig.run(6 * SECOND);
    let mut config = rig.ends[standby].config.clone();
    let Route::Relays { token, .. } = &config.paths[FIBRE].route else { panic!() };
    let console = Console::new(1).unwrap();
    config.paths[FIBRE].route = rig.route(FIBRE, TokenClaims { console, ..token.claims() });
    let mut hops = TestHops::new(&config, [7; 32]);
    hops.ask_for_recoding(TimeDelta::from_millis(100), 255);

    // One long source in 50 ms makes every combination long. The short ones earn the combinations.
    let len = |millis, index| if millis % 50 == 0 && index == 0 { 1_200 } else { 1 };
    expect_a_sixteenth(&mut rig, (standby, hops), len, |datagram| {
        let own = records(datagram).filter(|record| record.head[1] >> 5 == 1);
        own.map(|record| record.body.len() + 48).sum()
    });
}

#[test]
fn a_console_that_has_released_the_crane_gets_a_sixteenth() {
    let mut rig = Setup::one_clean_path(18).streams(1, 250).open();
    rig.hostile = Some(MAIN);
    rig.fall_silent();
    let now = rig.ends[CONSOLE].host.clock.read(rig.now());
    rig.connection(CONSOLE).release(now).unwrap();
    rig.run(SECOND);
    assert_eq!(rig.connection(CONSOLE).poll_outcome(), Some(Ok(())));
    rig.change_end(CONSOLE, Change::Kill);
    rig.run(6 * SECOND);
    let hops = TestHops::new(&rig.ends[CONSOLE].config, [7; 32]);
    expect_a_sixteenth(&mut rig, (CONSOLE, hops), |_, _| 1_200, whole_datagram);
}

#[test]
fn the_first_console_gets_a_sixteenth_of_a_crane_that_has_restarted_and_has_no_controller() {
    let mut port = Port::open(Setup::one_clean_path(18), 2, None);
    assert_eq!(port.take(B), Ok(()));
    [A, B].into_iter().for_each(|end| port.change_end(end, Change::Kill));
    port.start(CRANE);
    port.run(6 * SECOND);
    let hops = TestHops::new(&port.ends[A].config, [7; 32]);
    expect_a_sixteenth(&mut port, (A, hops), |_, _| 1_200, whole_datagram);
}

/// The relay holds both consoles to their sixteenth until it has heard from the crane.
#[test]
fn a_crane_that_was_released_is_taken_as_quickly_as_any_other() {
    for console in [A, B] {
        let mut port = Port::open(Setup::one_clean_path(19), 2, None);
        port.traffic[MAIN] = Traffic { per_second: 2_000, lengths: 1_200..=1_200 };
        assert_eq!(port.release(A), Ok(()));
        port.run(SECOND);
        let since = port.now();
        assert_eq!(port.take(console), Ok(()));
        port.run(SECOND);
        let time = port.moved_after(since, console) / MS;
        println!("it took {time} ms");
        assert!(time <= 100, "{time} ms");
        port.expect_no_miss(since + time * MS);
    }
}

/// Its old session's messages fill its sixteenth, while it starts the new one.
#[test]
fn a_controller_that_sends_much_has_a_restarted_crane_again_as_soon_as_one_that_sends_little() {
    let time = |seed: u64, per_second| {
        let mut port = Port::open(Setup::one_clean_path(seed), 2, None);
        port.traffic[MAIN] = Traffic { per_second, lengths: 1_200..=1_200 };
        port.run(SECOND / 2 + seed * 3 * MS);
        let since = port.now();
        port.start(CRANE);
        port.run(SECOND);
        port.moved_after(since, A) / MS
    };
    let [little, much] =
        [200, 2_000].map(|rate| (0..8).map(|seed| time(seed, rate)).sum::<u64>() / 8);
    println!("it took {much} ms on average, and {little} ms with few messages");
    assert!(much <= little + 10, "a tick was lost");
}

/// It has asked for seconds, while the crane waited for a console that is gone. Its initiations have filled its sixteenth.
#[test]
fn a_console_that_has_waited_for_its_crane_can_take_it_over_a_thin_path() {
    for seed in 0..6 {
        let mut setup = Setup::one_clean_path(seed);
        (setup.scenario.paths[0].rate_mbit, setup.traffic.lengths) = (0.25, 64..=64);
        let mut port = Port::open(setup, 2, None);
        port.traffic.fill(Traffic { per_second: 50, lengths: 64..=64 });
        port.run(SECOND + seed * 3 * MS);
        port.change_end(B, Change::Kill);
        port.boot();
        port.run(4 * SECOND);
        let since = port.now();
        assert_eq!(port.take(A), Ok(()), "seed {seed}");
        port.run(SECOND);
        let time = port.moved_after(since, A) / MS;
        assert!(time <= 300, "seed {seed}: {time} ms");
    }
}

/// The crane's fibre is cut towards the relay, which so never hears of the take. Then the radios fail towards the crane.
#[test]
fn a_console_that_takes_the_crane_during_a_one_way_cut_has_the_whole_of_that_path() {
    // The commands that were missed, of 1,000.
    let missed = |console, is_released: bool, is_cut_first: bool| {
        let mut port = Port::open(super::lossless(20), 2, None);
        port.traffic[MAIN] = Traffic { per_second: 1_000, lengths: 1_200..=1_200 };
        if is_released {
            assert_eq!(port.release(A), Ok(()));
        }
        port.run(SECOND / 2);
        port.set_cut(CRANE, FIBRE, [is_cut_first, false]);
        assert_eq!(port.take(console), Ok(()));
        port.run(SECOND / 2);
        port.set_cut(CRANE, FIBRE, [true, false]);
        [FIVE_G, MICROWAVE].into_iter().for_each(|path| port.set_cut(CRANE, path, [false, true]));
        port.run(SECOND / 2);
        let since = port.now();
        port.run(SECOND + 200 * MS);
        port.missed_of(MAIN, since..since + SECOND).0
    };
    let takes = [(B, false), (A, true)];
    let [cut_later, cut_first] =
        [false, true].map(|first| takes.map(|(it, released)| missed(it, released, first)));
    assert_eq!(cut_later, [0, 0]);
    assert_eq!(cut_first, [0, 0], "commands missed");
}

#[test]
fn a_take_and_a_restart_need_at_most_500_ms_at_128_kbit() {
    hawser_testkit::seeds::on_seeds(0..6, |run| {
        let mut setup = Setup::one_clean_path(run.seed);
        (setup.scenario.paths[0].rate_mbit, setup.traffic.lengths) = (0.128, 64..=64);
        let mut port = Port::open(setup, 2, None);
        port.traffic.fill(Traffic { per_second: 20, lengths: 64..=64 });
        port.run(2 * SECOND + run.seed % 100 * 3 * MS);
        let since = port.now();
        port.start(CRANE);
        port.run(4 * SECOND);
        let restart = port.moved_after(since, A) / MS;
        let since = port.now();
        assert_eq!(port.take(B), Ok(()));
        port.run(3 * SECOND);
        let slower = restart.max(port.moved_after(since, B) / MS);
        run.at_most("ms", slower as f64, 500.0).open_bug("X4");
    });
}
