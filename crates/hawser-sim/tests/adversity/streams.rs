//! Streams that share a connection: priority, fair shares, and coming and going.

use std::collections::HashSet;

use hawser_proto::{ConnectionEvent, Policy, Rate};

use crate::rig::{Direction::*, Priority::*, *};

/// Several times what all the paths together can carry.
const FLOOD: Traffic = Traffic { per_second: 30_000, lengths: 1_200..=1_200 };

/// The rate at which a stream's messages from `since` on were delivered, over `seconds`.
fn delivered_mbit(rig: &Rig, stream: usize, since: Nanos, seconds: u64) -> f64 {
    let sent = rig.history().messages.iter().filter(|it| it.stream == stream && it.at >= since);
    let bytes: usize = sent.filter(|it| it.delivered_in.is_some()).map(|it| it.len).sum();
    bytes as f64 * 8e-6 / seconds as f64
}

/// A stream of the `higher` priority sends 10 Mbit/s, and a flood of the `lower` one begins. Returns
/// how many of the first stream's messages were missed and sent, and the rate that the flood got.
fn under_a_flood(
    setup: Setup,
    way: Direction,
    [higher, lower]: [Priority; 2],
) -> (usize, usize, f64) {
    let mut rig = setup.streams(1, 10).also(way, higher).also(way, lower).build();
    rig.traffic[1].per_second = 1_000;
    let mut rig = rig.open();
    let since = rig.now();
    rig.traffic[2] = FLOOD;
    rig.run(10 * SECOND);
    rig.settle();
    let ((missed, sent), mbit) =
        (rig.missed_of(1, since..rig.now()), delivered_mbit(&rig, 2, since, 10));
    println!("{way:?}, {higher:?} missed {missed} of {sent}, {lower:?} got {mbit:.1} Mbit/s");
    (missed, sent, mbit)
}

const HIGHER_AND_LOWER: [[Priority; 2]; 3] = [[High, Normal], [High, Low], [Normal, Low]];

#[test]
fn a_flood_costs_a_higher_priority_nothing_and_gets_what_is_left() {
    for (way, priorities) in HIGHER_AND_LOWER.into_iter().flat_map(|it| [(Forward, it), (Back, it)])
    {
        let (missed, _, mbit) = under_a_flood(Setup::one_clean_path(1), way, priorities);
        assert_eq!(missed, 0);
        // The path has 45 Mbit/s. Headers and repairs need some of the 35 that are left.
        assert!(mbit > 20.0);
    }
}

#[test]
fn a_flood_leaves_a_higher_priority_the_redundancy_for_a_cut() {
    for (way, priorities) in HIGHER_AND_LOWER.into_iter().flat_map(|it| [(Forward, it), (Back, it)])
    {
        let cut = Setup::kestrel(2).losing(0.05).each_path(|path| {
            path.far.loss = if path.name == "fibre" { Some(1.0) } else { path.far.loss };
        });
        let (missed, sent, _) = under_a_flood(cut, way, priorities);
        assert!(missed * 1_000 <= sent);
    }
}

#[test]
fn streams_of_one_priority_share_evenly_and_one_below_its_share_loses_nothing() {
    let setup = (0..3).fold(Setup::one_clean_path(3), |it, _| it.also(Forward, Normal));
    let mut rig = setup.streams(1, 300).open();
    rig.traffic[1] = FLOOD;
    rig.traffic[2].per_second = 3_000;
    rig.traffic[3] = Traffic { per_second: 6_000, lengths: 800..=800 };
    let since = rig.now();
    rig.run(5 * SECOND);
    rig.settle();
    let mbit = [1, 2, 3].map(|stream| delivered_mbit(&rig, stream, since, 5));
    println!("the three floods got {mbit:.1?} Mbit/s");
    let mean = mbit.iter().sum::<f64>() / 3.0;
    assert!(mean > 9.0 && mbit.iter().all(|mbit| (mbit / mean - 1.0).abs() < 0.1));
    assert_eq!(rig.missed_of(MAIN, since..rig.now()).0, 0);
}

/// The checker sees any number that is repeated, or mixed between epochs. There are enough rounds
/// for the stream byte of the data packets to wrap.
#[test]
fn a_stream_is_removed_and_added_at_either_end_without_disturbing_the_others() {
    const ROUNDS: usize = 300;
    for way in Direction::BOTH {
        let setup = Setup::kestrel(4).losing(0.0).streams(1, 100);
        let mut rig = setup.also(Back, High).also(way, Normal).open();
        let (changing, mut returns) = (2, Vec::new());
        for round in 0..ROUNDS {
            let end = round % 2;
            rig.close_stream(end, changing);
            rig.run([0, 1, 20, 150, 1_500][round % 5] * MS);
            rig.add_stream(end, changing);
            returns.push(rig.now());
            rig.run(600 * MS);
        }
        rig.settle();
        for other in [MAIN, 1] {
            assert_eq!(rig.missed_of(other, 0..rig.now()).0, 0, "{way:?}");
            assert_eq!([CONSOLE, CRANE].map(|end| rig.epochs_of(other, end).len()), [1; 2]);
        }
        for end in [CONSOLE, CRANE] {
            let epochs = rig.epochs_of(changing, end);
            assert_eq!(epochs.len(), ROUNDS + 1, "{way:?}, at end {end}");
            assert_eq!(HashSet::<_>::from_iter(epochs).len(), ROUNDS + 1);
        }
        for (round, at) in returns.into_iter().enumerate() {
            let missed = rig.missed_of(changing, at + 300 * MS..at + 540 * MS).0;
            assert_eq!(missed, 0, "{way:?}, round {round}");
        }
    }
}

#[test]
fn a_stream_that_is_reloaded_in_a_blackout_numbers_its_last_messages() {
    let mut rig = Setup::kestrel(9).losing(0.0).streams(1, 500).open();
    (0..3).for_each(|path| rig.cut_at_cranes(path, true));
    rig.run(200 * MS);
    rig.close_stream(CONSOLE, MAIN);
    rig.run(250 * MS);
    rig.add_stream(CONSOLE, MAIN);
    rig.run(50 * MS);
    (0..3).for_each(|path| rig.cut_at_cranes(path, false));
    rig.run(SECOND);
    let [sender, receiver] = [CONSOLE, CRANE].map(|end| {
        rig.events(end).find_map(|event| match event {
            ConnectionEvent::EpochEnded { next, clean, .. } => Some((next.0, clean)),
            _ => None,
        })
    });
    assert_eq!(sender, receiver, "(next, clean) at the sender and at the receiver");
    assert_eq!(rig.epochs(CRANE).len(), 2);
}

#[test]
fn a_lower_rate_holds_at_once_and_a_higher_one_from_the_next_session() {
    let mut rig = Setup::one_clean_path(8).streams(1, 2_000).open();
    let carried_mbit = |rig: &mut Rig| {
        rig.run(SECOND);
        let since = rig.now();
        rig.run(SECOND);
        delivered_mbit(rig, MAIN, since, 1)
    };
    rig.connection(CONSOLE).set_rate(FIBRE, Rate(10_000_000));
    assert!((5.0..10.0).contains(&carried_mbit(&mut rig)));
    rig.expect_one_epoch();

    rig.start(CRANE);
    rig.run(SECOND);
    rig.connection(CONSOLE).set_rate(FIBRE, Rate(45_000_000));
    assert!(carried_mbit(&mut rig) < 10.0);
    rig.start(CRANE);
    assert!(carried_mbit(&mut rig) > 15.0);
}

#[test]
fn a_rate_that_changes_during_a_handshake_holds_at_both_ends() {
    for changed in [CONSOLE, CRANE] {
        let mut rig = Setup::one_clean_path(8).streams(1, 2_000).also(Back, Normal).open();
        // The console repeats its initiation, and the crane its response.
        rig.set_cut(CONSOLE, FIBRE, [false, true]);
        rig.start(CRANE);
        rig.run(SECOND);
        rig.connection(changed).set_rate(FIBRE, Rate(10_000_000));
        rig.run(50 * MS);
        rig.set_cut(CONSOLE, FIBRE, [false; 2]);
        rig.run(2 * SECOND);
        for end in [CONSOLE, CRANE] {
            let rate = rig.connection(end).stats().paths[FIBRE].send.rate.0;
            assert!((1..=10_000_000).contains(&rate), "{rate} at {end}, changed at {changed}");
        }
    }
}

#[test]
fn control_packets_share_a_datagram_with_data_when_both_fit_the_least_mtu() {
    let mut setup = Setup::kestrel(5).losing(0.0).streams(1, 2_000).also(Back, Normal);
    setup.traffic.lengths = 100..=900;
    let heard = setup.open().overhear(10 * SECOND);
    let control = || heard.iter().filter(|it| it.has(&[kind::CONTROL]));
    let riding = control().filter(|it| it.has(kind::DATA)).count();
    let alone = control().count() - riding;
    println!("{alone} control packets alone, and {riding} with data");
    assert!(alone * 10 < riding);
}

/// The marks of the streams with long deadlines fill three control packets. The path is cut when a
/// command is sent, and three times more, but in between it is clear for a whole tick.
#[test]
fn a_loss_is_reported_within_100_ms_beside_31_other_streams() {
    let mut setup = (1..32).fold(Setup::one_clean_path(6), |it, _| it.also(Forward, Normal));
    setup.scenario.streams[0].also.iter_mut().for_each(|also| also.deadline_ms = Some(500.0));
    setup.traffic = Traffic { per_second: 100, lengths: 64..=64 };
    setup.scenario.transport.policy = Some(Policy::Copies);
    let mut rig = setup.build();
    rig.traffic[MAIN].per_second = 1;
    let mut rig = rig.open();
    for round in 0..60 {
        rig.run(300 * MS + round * MS);
        rig.set_cut(CONSOLE, FIBRE, [true, false]);
        rig.send(MAIN, 64);
        let sent = rig.connection(CONSOLE).stats().senders[MAIN].sent;
        for (cut_ms, clear_ms) in [(10, 20), (12, 8), (12, 8), (12, 78)] {
            rig.set_cut(CONSOLE, FIBRE, [true, false]);
            rig.run(cut_ms * MS);
            rig.set_cut(CONSOLE, FIBRE, [false; 2]);
            rig.run(clear_ms * MS);
        }
        let stats = rig.connection(CRANE).stats();
        let told = &stats.receivers[MAIN];
        assert!(told.received + told.lost >= sent, "round {round}");
    }
}
