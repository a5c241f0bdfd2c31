//! A relay that is slow or lossy but alive, a radio that looks the same, and many relays that die together.

use std::collections::BTreeSet;

use hawser_proto::Alarm;
use hawser_sim::scenario::{Action, Fault, Hop, HopKeys};
use hawser_sim::world::Sickness;
use hawser_testkit::seeds::on_seeds;

use crate::rig::*;

const SLOW: Sickness = Sickness { delay: 30 * MS, loss: 0.0 };
const LOSSY: Sickness = Sickness { delay: 0, loss: 0.4 };

/// One crane with the fibre cut, and four relays on 5G.
fn on_radios(seed: u64) -> Setup {
    Setup::kestrel(seed).via(FIVE_G, Via::Relays(4)).losing(0.05)
}

/// The relays of 5G that have carried a connection since then, in their order of use.
fn relays_used(rig: &Rig, stream: usize, since: Nanos) -> Vec<usize> {
    let of_relay = |relay: usize| {
        let forwarded = rig.tap().forwarded[relay].iter();
        forwarded
            .filter(|it| it.at >= since && it.connection == id(stream))
            .map(move |it| (it.at, relay))
    };
    let relays = (0..rig.relays.len()).filter(|&relay| rig.relays[relay].path == FIVE_G);
    let mut all = Vec::from_iter(relays.flat_map(of_relay));
    all.sort_unstable();
    let mut used = Vec::new();
    for (_, relay) in all {
        used.extend((!used.contains(&relay)).then_some(relay));
    }
    used
}

fn named(rig: &Rig, end: usize) -> Vec<u16> {
    let port = |it| {
        if let Alarm::RelaySick { path: FIVE_G, relay } = it { Some(relay.port()) } else { None }
    };
    rig.alarms(end).into_iter().filter_map(port).collect()
}

#[test]
fn a_sick_relay_is_left_within_two_seconds_and_an_alarm_names_it() {
    on_seeds([1], |run| {
        for (sickness, direction) in [
            (SLOW, Direction::Forward),
            (SLOW, Direction::Back),
            (Sickness { delay: 45 * MS, loss: 0.0 }, Direction::Forward),
            (LOSSY, Direction::Forward),
            (LOSSY, Direction::Back),
        ] {
            let mut setup = on_radios(run.seed);
            if direction == Direction::Back {
                setup = setup.also(direction, Priority::Normal);
            }
            let mut rig = setup.build();
            rig.traffic[MAIN].per_second = if direction == Direction::Back { 20 } else { 2_000 };
            let mut rig = rig.open();
            rig.cut_at_cranes(FIBRE, true);
            rig.run(SECOND);
            let (struck, sick) = (rig.now(), relays_used(&rig, MAIN, rig.now() - 50 * MS)[0]);
            rig.make_sick(sick, sickness);
            let busy = rig.traffic.clone();
            for (seconds, is_busy) in [(4, true), (25, false), (7, true)] {
                rig.traffic.iter_mut().zip(&busy).for_each(|(it, busy)| {
                    it.per_second = if is_busy { busy.per_second } else { 20 }
                });
                rig.run(seconds * SECOND);
            }
            // One that was left on too little evidence for an alarm is tried once more, after 30 s.
            let times =
                rig.tap().forwarded[sick].iter().map(|it| it.at.saturating_sub(struck) / SECOND);
            let seconds = BTreeSet::from_iter(times.filter(|&it| it >= 2));
            assert!(
                seconds.iter().all(|it| (30..34).contains(it)),
                "{sickness:?}, {direction:?}: {seconds:?}"
            );
            assert_eq!(
                named(&rig, CONSOLE),
                [rig.relay_address(sick).port()],
                "{sickness:?}, {direction:?}"
            );
        }
    });
}

#[test]
fn a_crane_gets_past_two_relays_that_fall_sick_in_turn() {
    on_seeds([1], |run| {
        let mut rig = on_radios(run.seed).losing(0.0).streams(1, 200).open();
        let mut sick = Vec::new();
        for _ in 0..2 {
            let relay = relays_used(&rig, MAIN, rig.now() - 50 * MS)[0];
            sick.push(rig.relay_address(relay).port());
            rig.make_sick(relay, SLOW);
            rig.run(5 * SECOND);
        }
        assert_eq!(named(&rig, CONSOLE), sick);
        rig.expect_no_miss(OPENED);
    });
}

fn with_a_bad_radio(mut setup: Setup, sickness: Sickness) -> Setup {
    let set = match sickness.delay {
        0 => HopKeys { loss: Some(sickness.loss), ..HopKeys::default() },
        _ => HopKeys { delay_ms: Some(50.0), ..HopKeys::default() },
    };
    let action = Action::Degrade { path: "5g".into(), hop: Hop::Far, set };
    setup.scenario.faults.push(Fault { action, at_s: 4.0, for_s: None, every_s: None });
    setup
}

#[test]
fn a_lone_crane_with_a_slow_radio_tries_one_other_relay_and_names_none() {
    on_seeds([1], |run| {
        let mut rig = with_a_bad_radio(on_radios(run.seed).streams(1, 200), SLOW).open();
        rig.run(20 * SECOND);
        assert!(relays_used(&rig, MAIN, OPENED).len() <= 2);
        assert_eq!(named(&rig, CONSOLE), [0_u16; 0]);
    });
}

#[test]
fn a_crane_with_a_lossy_radio_names_no_relay() {
    on_seeds([1], |run| {
        let mut rig = with_a_bad_radio(on_radios(run.seed), LOSSY).open();
        rig.cut_at_cranes(FIBRE, true);
        rig.run(12 * SECOND);
        assert_eq!(named(&rig, CONSOLE), [0_u16; 0]);
    });
}

#[test]
fn everyday_losses_and_fades_move_no_crane() {
    on_seeds([1], |run| {
        let kestrel = || Setup::kestrel(run.seed).via(FIVE_G, Via::Relays(4));
        for setup in [kestrel(), kestrel().streams(1, 20), kestrel().fading(0.1, 10.0)] {
            let mut rig = setup.open();
            rig.cut_at_cranes(FIBRE, true);
            rig.run(10 * SECOND);
            assert_eq!(relays_used(&rig, MAIN, OPENED).len(), 1);
        }
    });
}

#[test]
fn when_half_of_a_pool_dies_all_are_back_within_500_ms() {
    on_seeds([1], |run| {
        let mut setup = Setup::kestrel(run.seed).losing(0.0).streams(40, 50);
        setup.scenario.paths = vec![setup.scenario.paths.remove(FIVE_G)];
        let mut rig = setup.all_via(Via::Relays(32)).open();
        let (died, mut relays) = (rig.now(), Vec::from_iter(0..32));
        rig.rng.shuffle(&mut relays);
        relays[..16].iter().for_each(|&relay| rig.change_relay(relay, Change::Kill));
        rig.run(SECOND);
        rig.expect_no_miss(died + 500 * MS);
        rig.expect_one_epoch();
    });
}

#[test]
fn a_crane_whose_fibre_is_cut_gets_past_two_relays_that_are_too_slow() {
    on_seeds([1], |run| {
        let mut rig = on_radios(run.seed).losing(0.0).streams(1, 200).open();
        let in_use = |rig: &Rig| relays_used(rig, MAIN, rig.now() - 50 * MS)[0];
        let (first, sickness) = (in_use(&rig), Sickness { delay: 45 * MS, loss: 0.0 });
        rig.cut_at_cranes(FIBRE, true);
        rig.make_sick(first, sickness);
        rig.run(3 * SECOND);
        let second = in_use(&rig);
        rig.make_sick(second, sickness);
        rig.run(8 * SECOND);
        let used = relays_used(&rig, MAIN, rig.now() - 5 * SECOND);
        assert!(used.len() == 1 && ![first, second].contains(&used[0]), "{used:?}");
    });
}

#[test]
fn a_relay_that_is_slow_from_the_start_is_left() {
    let setup = || on_radios(1).losing(0.0).streams(1, 200);
    let first = relays_used(&setup().open(), MAIN, OPENED - 50 * MS)[0];
    let mut rig = setup().build();
    rig.make_sick(first, SLOW);
    let mut rig = rig.open();
    rig.run(5 * SECOND);
    hawser_testkit::known_bug("Z31", "it stays", || {
        assert!(
            !relays_used(&rig, MAIN, rig.now() - SECOND).contains(&first),
            "it stays at the slow relay"
        );
    });
}

#[test]
fn a_relay_that_was_slow_only_at_the_opening_is_kept() {
    let setup = || on_radios(1).losing(0.0).streams(1, 200);
    let first = relays_used(&setup().open(), MAIN, OPENED - 50 * MS)[0];
    for millis in [100, 150, 200] {
        let mut rig = setup().open();
        rig.make_sick(first, SLOW);
        rig.start(CONSOLE);
        rig.run(millis * MS);
        rig.make_sick(first, Sickness { delay: 0, loss: 0.0 });
        rig.run(5 * SECOND);
        assert_eq!(relays_used(&rig, MAIN, rig.now() - SECOND), [first], "{millis} ms");
    }
}
