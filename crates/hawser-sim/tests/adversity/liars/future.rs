//! Equations of symbols that have not been made. None can be solved or audited until those symbols come.

use std::collections::HashMap;

use hawser_proto::Alarm;
use hawser_sim::adversary::{HopPacket, Lie};

use super::{turn, with_liar};
use crate::rig::*;

/// Forwards everything. Every `gap` it also sends each connection a false equation of 9 bytes, over 200 symbols
/// of the commands that have yet to be sent. There are only 198 different ones, so none is ever solved or audited.
pub fn equations_of_the_future(gap: Nanos) -> Lie {
    let mut ends = HashMap::new();
    Box::new(move |truth: HopPacket| {
        let mut packets = Vec::new();
        let (next, seed, model) =
            ends.entry((truth.to, truth.head[1])).or_insert((truth.at, 0_u16, None));
        if truth.kind == kind::SOURCE && truth.body.len() < 200 && model.is_none() {
            *model = Some(truth.clone());
        }
        if let Some(model) = model {
            let number = u32::from_be_bytes(model.body[5..9].try_into().unwrap());
            let run = [&number.wrapping_add(50).to_be_bytes()[..], &200_u16.to_be_bytes()].concat();
            *next = truth.at.max(*next);
            while *next < truth.at + 25 * MS {
                *seed = (*seed + 1) % 198;
                let body = [&model.body[..3], &seed.to_be_bytes(), &run, &[1]].concat();
                packets.push(HopPacket { at: *next, kind: kind::RECODED, body, ..model.clone() });
                *next += gap;
            }
        }
        packets.push(truth);
        packets
    })
}

/// Video, and commands that are too rare to solve any row soon.
fn with_commands(setup: Setup, liar: usize, per_second: u64) -> Rig {
    let mut rig = with_liar(setup.streams(1, 500).also(Direction::Forward, Priority::High), liar);
    rig.traffic[1] = Traffic { per_second, lengths: 64..=64 };
    rig
}

fn quarantines(rig: &mut Rig) -> Vec<u64> {
    rig.connection(CRANE).stats().paths.iter().map(|it| it.recv.quarantines).collect()
}

#[test]
fn a_relay_that_names_the_future_of_a_silent_stream_is_quarantined_and_stays_so() {
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        let mut rig = with_commands(Setup::kestrel(1).losing(0.05), path, 50);
        turn(&mut rig, path, equations_of_the_future(MS));
        rig.run(60 * MS);
        rig.traffic[1].per_second = 1;
        rig.run(SECOND);
        for _ in 0..10 {
            assert!(rig.connection(CRANE).stats().paths[path].recv.quarantined, "path {path}");
            rig.run(SECOND);
        }
        assert_eq!(rig.alarms(CRANE), [Alarm::RelayQuarantined { path }]);
    }
}

/// The receiver gets a true equation long before the sources that it names, and then the marks of earlier times.
#[test]
fn an_honest_relay_is_not_quarantined_however_late_the_senders_packets_are() {
    for (seed, latest) in [(1, 5 * MS), (2, 40 * MS), (3, 400 * MS), (4, 3 * SECOND)] {
        let mut rig = with_commands(Setup::one_clean_path(seed).fading(0.1, 10.0), FIBRE, 20);
        let mut rng = fastrand::Rng::with_seed(seed);
        let hold_back = move |mut it: HopPacket| {
            let is_held = (it.at / (200 * MS)).is_multiple_of(2) && it.kind != kind::RECODED;
            it.at += if is_held { rng.u64(..latest) } else { 0 };
            vec![it]
        };
        turn(&mut rig, FIBRE, Box::new(hold_back));
        rig.run(20 * SECOND);
        assert_eq!(quarantines(&mut rig), [0], "up to {latest} ns late");
    }
}

/// The liar's rows prove false only when the commands reach them, long after the connection has left it.
#[test]
fn the_next_relay_is_not_blamed_for_what_a_liar_has_left_in_the_decoder() {
    let setup = || Setup::kestrel(2).losing(0.0).via(FIBRE, Via::Relays(2));
    let honest = setup().open();
    let liar = (0..2).find(|&it| !honest.tap().forwarded[it].is_empty()).unwrap();
    let mut rig = with_commands(setup(), liar, 20);
    turn(&mut rig, liar, equations_of_the_future(MS));
    rig.run(2 * SECOND);
    let (heard, address) = (rig.overhear(15 * SECOND), rig.relays[liar].address);
    assert_eq!(quarantines(&mut rig), [1, 0, 0]);
    assert!(!heard.iter().any(|it| it.to == address && it.kind() >= kind::SOURCE));
}
