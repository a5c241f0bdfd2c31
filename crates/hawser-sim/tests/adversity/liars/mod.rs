//! A relay that lies never causes wrong data, and after a second is no worse than a cut.

mod against_a_cut;
mod droppers;
mod future;
mod hop_receipts;
mod work;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hawser_proto::{Alarm, Recode};
use hawser_sim::adversary::{HopPacket, Lie, lies};
use hawser_testkit::seeds::on_seeds;

use crate::rig::*;

fn with_liar(setup: Setup, relay: usize) -> Rig {
    let mut rig = setup.build();
    rig.relays[relay].compromise();
    rig.open()
}

fn turn(rig: &mut Rig, relay: usize, lie: Lie) {
    rig.relays[relay].liar().set_lie(Some(lie));
}

/// Every path loses 10% in fades of 20 ms, the fibre too. At the promised losses a cut costs so
/// little that a liar could do several times worse and not be seen.
fn storm(seed: u64) -> Setup {
    Setup::kestrel(seed).fading(0.1, 20.0)
}

/// A liar's first lie cannot be foreseen. Here it comes at the worst moment: the only path has just
/// lost a run of sources, and the repairs are few.
#[test]
fn a_false_equation_costs_not_one_message_that_the_senders_own_repairs_could_save() {
    let missed = |run: usize, falsify: bool| {
        let setup =
            Setup { recode: Recode::Off, ..Setup::one_clean_path(run as u64).fading(0.03, 0.5) };
        let mut rig = with_liar(setup, FIBRE);
        rig.run(2 * SECOND);
        let since = rig.now();
        turn(&mut rig, FIBRE, lies::withhold_once(run, falsify));
        rig.run(100 * MS);
        rig.settle();
        (rig.missed(since..since + 40 * MS).0, rig.alarms(CRANE).len())
    };
    let mut caught = 0;
    for run in (10..60).step_by(3) {
        let ((without, _), (with, alarms)) = (missed(run, false), missed(run, true));
        assert!(with <= without, "after {run} sources, {with} missed and not {without}");
        caught += alarms;
    }
    assert!(caught > 0);
}

#[test]
fn false_equations_cost_nothing_on_clean_paths() {
    for name in ["false equations, 5 a second", "a source withheld, and a false one to solve it"] {
        let mut rig = with_liar(Setup::kestrel(1).losing(0.0), FIBRE);
        turn(&mut rig, FIBRE, lies::named(name).unwrap());
        rig.run(10 * SECOND);
        rig.expect_no_miss(0);
    }
}

#[test]
fn a_false_equation_is_traced_to_its_relay_within_a_second_and_nobody_else_stays_quarantined() {
    for name in
        ["false equations", "false equations, 5 a second", "false equations that name the future"]
    {
        for seed in 0..5 {
            let mut rig = with_liar(storm(seed), FIBRE);
            turn(&mut rig, FIBRE, lies::named(name).unwrap());
            rig.run(SECOND);
            for _ in 0..100 {
                let quarantined: Vec<_> = rig
                    .connection(CRANE)
                    .stats()
                    .paths
                    .iter()
                    .map(|it| (it.recv.quarantined, it.recv.quarantines))
                    .collect();
                assert_eq!(quarantined, [(true, 1), (false, 0), (false, 0)], "{name}, seed {seed}");
                rig.run(100 * MS);
            }
            assert_eq!(rig.alarms(CRANE), [Alarm::RelayQuarantined { path: FIBRE }]);
        }
    }
}

#[test]
fn a_stream_leaves_a_liar_for_an_honest_relay_of_the_same_pool() {
    on_seeds([2], |run| {
        let mut most_trusted = 0;
        for name in ["all data dropped", "wrong payloads", "data 55 ms late", "false equations"] {
            for path in [FIBRE, FIVE_G] {
                let setup = || storm(run.seed).via(path, Via::Relays(2));
                let honest = setup().open();
                let in_use = |&it: &usize| !honest.tap().forwarded[it].is_empty();
                let liar = (path..path + 2).find(in_use).unwrap();
                let mut rig = with_liar(setup(), liar);
                turn(&mut rig, liar, lies::named(name).unwrap());
                rig.run(SECOND);
                let heard = rig.overhear(20 * SECOND);
                let to_liar = |it: &&Datagram| it.to == rig.relays[liar].address;
                let trusted =
                    heard.iter().filter(to_liar).filter(|it| it.kind() >= kind::SOURCE).count();
                most_trusted = most_trusted.max(trusted);
                assert!(!rig.streams_since(2 * path + 1 - liar, rig.now() - SECOND).is_empty());
            }
        }
        assert_eq!(most_trusted, 0, "sent to the liar");
    });
}

#[test]
fn a_proved_liar_stays_behind_a_relay_that_has_only_faded() {
    let setup = || storm(2).via(FIVE_G, Via::Relays(2));
    let honest = setup().open();
    let liar = (FIVE_G..FIVE_G + 2).find(|&it| !honest.tap().forwarded[it].is_empty()).unwrap();
    let mut rig = with_liar(setup(), liar);
    turn(&mut rig, liar, lies::named("false equations").unwrap());
    rig.run(3 * SECOND);
    let mut trusted = 0;
    for (loss, span) in [(1.0, 300 * MS), (0.0, SECOND), (0.0, 40 * SECOND)] {
        rig.make_sick(2 * FIVE_G + 1 - liar, hawser_sim::world::Sickness { delay: 0, loss });
        let heard = rig.overhear(span);
        trusted = heard
            .iter()
            .filter(|it| it.to == rig.relays[liar].address && it.has(kind::DATA))
            .count();
    }
    assert_eq!(trusted, 0, "sent to the liar after the fade");
}

#[test]
fn a_liar_that_replays_old_initiations_cannot_hold_up_a_restart_or_fill_the_other_paths() {
    for restarted in [CONSOLE, CRANE] {
        let mut rig = with_liar(Setup::kestrel(3).losing(0.0), FIBRE);
        let (mut initiations, mut turns) = (Vec::new(), 0);
        // Each datagram that it is given is an occasion to send twenty old initiations instead.
        let hoard_and_replay = move |truth: HopPacket| {
            if truth.kind == kind::INITIATION && !initiations.contains(&truth.body) {
                initiations.push(truth.body.clone());
            }
            if initiations.len() < 3 || !truth.to_receiver {
                return vec![truth];
            }
            let replay = |index| {
                turns += 1;
                let body = initiations[turns % 2].clone();
                HopPacket {
                    at: truth.at + index * MS,
                    kind: kind::INITIATION,
                    body,
                    ..truth.clone()
                }
            };
            (0..20).map(replay).collect()
        };
        turn(&mut rig, FIBRE, Box::new(hoard_and_replay));
        for _ in 0..3 {
            rig.start(CONSOLE);
            rig.run(SECOND);
        }
        let honest_port = rig.address(CRANE, FIVE_G);
        let answers = rig.overhear(SECOND).iter().filter(|it| it.from == honest_port).count();
        assert!(answers < 400, "{answers} datagrams a second went back on an honest path");
        rig.start(restarted);
        let since = rig.now() + 500 * MS;
        rig.run(2 * SECOND);
        rig.expect_no_miss(since);
    }
}

/// The fibre's relay stops forwarding, and replays the first Initiation every 10 ms. The other path
/// has 800 kbit/s and two honest relays. After a minute the crane's NAT gives it a new port there.
#[test]
fn replayed_initiations_do_not_touch_another_path() {
    let mut setup = Setup::kestrel(3).losing(0.0).streams(1, 20).via(FIVE_G, Via::Relays(2));
    setup.scenario.paths.truncate(2);
    (setup.scenario.paths[FIVE_G].rate_mbit, setup.traffic.lengths) = (0.8, 64..=64);
    let mut rig = setup.build();
    rig.relays[FIBRE].compromise();
    let (mut first, mut next) = (None, 0);
    let replay = move |it: HopPacket| {
        if it.kind == kind::INITIATION {
            first.get_or_insert(it.clone());
        }
        if it.at < OPENED {
            return vec![it];
        }
        let mut packets = Vec::from_iter((it.kind == kind::STATUS).then(|| it.clone()));
        next = it.at.max(next);
        while next < it.at + 300 * MS {
            packets.push(HopPacket { at: next, ..first.clone().unwrap() });
            next += 10 * MS + MS / 10;
        }
        packets
    };
    turn(&mut rig, FIBRE, Box::new(replay));
    let mut rig = rig.open();
    rig.run(60 * SECOND);
    rig.change_address(CRANE, FIVE_G);
    let since = rig.now() + SECOND;
    rig.run(60 * SECOND);
    rig.expect_no_miss(since);
}

/// The microwave's relay holds back one packet of the video, until its stream byte is used again.
#[test]
fn a_packet_of_an_ended_epoch_does_no_harm_when_its_stream_byte_is_used_again() {
    let mut rig = with_liar(
        Setup::kestrel(2).losing(0.0).also(Direction::Forward, Priority::Normal),
        MICROWAVE,
    );
    rig.traffic[1].per_second = 1;
    rig.run(60 * SECOND);

    // It forwards nothing more to the crane, so that path's replay window stays where it is.
    let (release, mut held) = (Arc::new(AtomicBool::new(false)), None);
    let released = release.clone();
    let hold_one = move |it: HopPacket| {
        if matches!(it.kind, kind::SOURCE | kind::REPAIR) && it.body[2] == 0 {
            held.get_or_insert(it.clone());
        }
        if it.kind == kind::STATUS || !it.to_receiver {
            return vec![it];
        }
        let old = held.take_if(|_| released.load(Relaxed));
        Vec::from_iter(old.map(|old| HopPacket { at: it.at, ..old }))
    };
    turn(&mut rig, MICROWAVE, Box::new(hold_one));
    rig.run(SECOND);

    // The video had the number 0, and the other stream 1. After 254 more, the video gets 256.
    rig.quiet = true;
    for stream in [1; 254].into_iter().chain([MAIN]) {
        rig.close_stream(CONSOLE, stream);
        rig.run(100 * MS);
        rig.add_stream(CONSOLE, stream);
        rig.run(100 * MS);
    }
    rig.quiet = false;
    rig.run(SECOND);
    let since = rig.now();
    release.store(true, Relaxed);
    rig.run(30 * SECOND);
    assert_eq!(rig.missed_of(MAIN, since..rig.now() - 100 * MS).0, 0);
}
