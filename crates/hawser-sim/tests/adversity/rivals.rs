//! Two consoles for one crane, at the relays and at the receiver.

use std::collections::HashSet;

use hawser_proto::{Alarm, ConnectionEvent, TimeDelta};
use hawser_sim::adversary::record::records;

use crate::rig::*;

/// The ways in which a rival can come: through the same relays, directly, or on a path of its own,
/// where only the receiver can refuse it.
#[derive(Clone, Copy, Debug)]
enum Approach {
    Relays,
    Direct,
    Apart,
}

fn with_rival(approach: Approach, generation: u32) -> (Rig, usize) {
    let (mut rig, rival) = before_rival(lossless(generation.into()), approach, CONSOLE, generation);
    rig.start(rival);
    (rig, rival)
}

fn lossless(seed: u64) -> Setup {
    Setup::kestrel(seed).losing(0.0).streams(1, 500)
}

/// Opens a rig in which `end` has generation 5, and adds a rival for it that has not started.
fn before_rival(mut setup: Setup, approach: Approach, end: usize, generation: u32) -> (Rig, usize) {
    if let Approach::Direct = approach {
        setup = setup.all_via(Via::Direct { listener: End::BOTH[end].other() });
    }
    let mut rig = setup.build();
    rig.ends[end].config.generation = 5;
    rig.set_cut(end, FIBRE, [matches!(approach, Approach::Apart), false]);
    let mut rig = rig.open();
    let rival = rig.add_twin(end);
    rig.ends[rival].config.generation = generation;
    if let Approach::Apart = approach {
        (0..3).for_each(|path| rig.set_cut(rival, path, [path != FIBRE, false]));
    }
    (rig, rival)
}

const APPROACHES: [Approach; 3] = [Approach::Relays, Approach::Direct, Approach::Apart];

#[test]
fn a_second_console_is_refused_and_told_so_and_the_first_loses_nothing() {
    for (approach, generation) in
        APPROACHES.into_iter().flat_map(|approach| [(approach, 5), (approach, 4)])
    {
        let (mut rig, rival) = with_rival(approach, generation);
        rig.run(3 * SECOND);
        rig.expect_no_miss(0);
        assert_eq!(rig.epochs(CRANE).len(), 1, "{approach:?}");
        assert_eq!(rig.epochs(rival), [], "{approach:?}");
        assert_eq!(rig.alarms(rival), [Alarm::PeerTaken], "{approach:?}");
    }
}

#[test]
fn a_waiting_console_takes_over_within_500_ms_of_the_first_ones_death() {
    for approach in APPROACHES {
        let (mut rig, _) = with_rival(approach, 5);
        rig.run(2 * SECOND);
        rig.change_end(CONSOLE, Change::Kill);
        rig.run(500 * MS);
        let since = rig.now();
        rig.run(SECOND);
        rig.expect_no_miss(since);
    }
}

#[test]
fn a_higher_generation_takes_the_crane_and_the_old_console_cannot_take_it_back() {
    for approach in APPROACHES {
        let (mut rig, rival) = with_rival(approach, 6);
        rig.run(500 * MS);
        assert_eq!(rig.epochs(rival).len(), 1, "{approach:?}");
        rig.run(2 * SECOND);
        assert_eq!(rig.alarms(CONSOLE), [Alarm::PeerTaken], "{approach:?}");

        // Not by restarting, and not even when the new console has gone.
        let taken = rig.now() - 2 * SECOND;
        rig.start(CONSOLE);
        rig.run(SECOND);
        rig.change_end(rival, Change::Kill);
        rig.run(2 * SECOND);
        // Both consoles are given every message, and only the new one's may arrive.
        let since = rig.history().messages.iter().filter(|message| message.at >= taken);
        let epochs: HashSet<_> = since.filter_map(|message| message.delivered_in).collect();
        assert_eq!(Vec::from_iter(epochs), rig.epochs(rival), "{approach:?}");
        assert_eq!(rig.epochs(CRANE)[1..], rig.epochs(rival), "{approach:?}");

        // The old console now holds the hop sessions, and has to give them up again.
        rig.start(rival);
        rig.run(500 * MS);
        assert_eq!(rig.epochs(rival).len(), 2, "{approach:?}");
    }
}

#[test]
fn a_rival_of_the_same_generation_does_not_take_an_idle_connection_from_a_live_peer() {
    for (approach, end) in APPROACHES.into_iter().flat_map(|it| [(it, CONSOLE), (it, CRANE)]) {
        for keep_alive in [250, 5_000].map(TimeDelta::from_millis) {
            println!("{approach:?}, end {end}, keep-alive {keep_alive:?}");
            let (mut rig, rival) = before_rival(lossless(1), approach, end, 5);
            for end in [CONSOLE, CRANE] {
                rig.ends[end].config.keep_alive = keep_alive;
                rig.start(end);
            }
            rig.fall_silent();
            // The rival comes at several points between two keep-alives.
            for _ in 0..8 {
                rig.start(rival);
                rig.run(SECOND);
                rig.change_end(rival, Change::Kill);
                rig.run(2 * SECOND + 37 * MS);
            }
            let since = rig.now();
            rig.send(MAIN, 100);
            rig.expect_no_miss(since);
            assert_eq!(rig.epochs(rival), []);
            assert_eq!(rig.epochs(end).len(), 2);
        }
    }
}

/// Promise 7. The rival lacks the last stream, and the displaced host must lose that one too.
#[test]
fn all_streams_of_a_connection_change_hands_together() {
    for (approach, end) in APPROACHES.into_iter().flat_map(|it| [(it, CONSOLE), (it, CRANE)]) {
        println!("{approach:?}, end {end}");
        let setup = lossless(2)
            .also(Direction::Back, Priority::High)
            .also(Direction::Forward, Priority::Low)
            .also(Direction::Back, Priority::Normal);
        let (mut rig, rival) = before_rival(setup, approach, end, 6);
        let (since, peer) = (rig.now(), 1 - end);
        rig.start(rival);
        rig.close_stream(rival, 3);
        rig.run(2 * SECOND);

        let told = rig.history().events.iter().filter(|it| it.end == peer && it.at >= since);
        let ended =
            told.clone().filter(|it| matches!(it.event, ConnectionEvent::EpochEnded { .. }));
        let ended: Vec<_> = ended.map(|it| it.at).collect();
        assert_eq!(ended, [ended[0]; 4]);
        let begun = told.filter(|it| matches!(it.event, ConnectionEvent::NewEpoch(_)));
        assert!(begun.map(|it| it.at).all(|at| (ended[0]..since + 500 * MS).contains(&at)));
        for stream in 0..4 {
            let new = rig.epochs_of(stream, rival);
            assert_eq!((rig.epochs_of(stream, end).len(), new.len()), (1, usize::from(stream < 3)));
            let sent = rig.history().messages.iter().filter(|it| it.stream == stream);
            let later = sent.filter(|it| it.at >= ended[0]);
            let epochs: HashSet<_> = later.filter_map(|it| it.delivered_in).collect();
            assert_eq!(Vec::from_iter(epochs), new, "stream {stream}");
        }
    }
}

#[test]
fn a_second_crane_does_not_take_the_stream_from_the_first() {
    let mut rig = Setup::kestrel(3).open();
    let rival = rig.add_twin(CRANE);
    rig.start(rival);
    rig.run(5 * SECOND);
    rig.expect_the_promise(0);
    assert_eq!(rig.epochs(rival), []);
}

#[test]
fn a_console_with_a_token_but_the_wrong_key_gets_no_epoch() {
    let mut rig = Setup::kestrel(4).losing(0.0).open();
    let stranger = rig.add_twin(CONSOLE);
    rig.ends[stranger].config.key = hawser_proto::PrivateKey::from_bytes(rig.entropy());
    rig.change_end(CONSOLE, Change::Kill);
    rig.start(stranger);
    rig.run(2 * SECOND);
    assert_eq!(rig.epochs(stranger), []);
    assert_eq!(rig.epochs(CRANE).len(), 1);
}

/// A relay refuses a console that waits, and dies. That console later takes over, and the crane's fibre is cut in one direction.
#[test]
fn the_refusal_of_a_relay_that_has_died_does_not_stop_a_path() {
    let setup = lossless(7).via(FIBRE, Via::Relays(2));
    let (mut rig, rival) = before_rival(setup, Approach::Relays, CONSOLE, 5);
    rig.start(rival);
    rig.run(SECOND);
    rig.change_relay(0, Change::Kill);
    rig.run(SECOND);
    rig.change_end(CONSOLE, Change::Kill);
    rig.run(2 * SECOND);
    rig.set_cut(CRANE, FIBRE, [true, false]);
    rig.run(2 * SECOND);
    let crane = rig.address(CRANE, FIBRE);
    let to_crane = rig.overhear(SECOND).into_iter().filter(|it| it.to == crane);
    let sources =
        to_crane.map(|it| records(&it.bytes).filter(|it| it.kind == kind::SOURCE).count());
    let sources: usize = sources.sum();
    assert!(sources > 400, "the fibre carried {sources} of about 500 messages");
}

#[test]
fn a_console_that_is_cut_off_just_after_its_restart_blames_no_rival() {
    for millis in (20..160).step_by(20) {
        let mut rig = lossless(millis).open();
        rig.start(CONSOLE);
        rig.run(millis * MS);
        (0..3).for_each(|path| rig.set_cut(CONSOLE, path, [true; 2]));
        rig.run(3 * SECOND);
        assert!(!rig.alarms(CONSOLE).contains(&Alarm::PeerTaken), "{millis} ms");
    }
}
