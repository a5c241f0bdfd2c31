//! Two consoles for one crane, at the relays and at the receiver.

use std::collections::HashSet;

use hawser_proto::Alarm;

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
    let mut setup = Setup::kestrel(generation.into()).losing(0.0).streams(1, 500);
    if let Approach::Direct = approach {
        setup =
            (0..3).fold(setup, |it, path| it.via(path, Via::Direct { listener: End::Receiver }));
    }
    let mut rig = setup.build();
    rig.ends[CONSOLE].config.generation = 5;
    rig.set_cut(CONSOLE, FIBRE, [matches!(approach, Approach::Apart), false]);
    let mut rig = rig.open();
    let rival = rig.add_twin(CONSOLE);
    rig.ends[rival].config.generation = generation;
    if let Approach::Apart = approach {
        (0..3).for_each(|path| rig.set_cut(rival, path, [path != FIBRE, false]));
    }
    rig.start(rival);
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
        assert_eq!(rig.alarms(rival), [Alarm::ReceiverTaken], "{approach:?}");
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
        assert_eq!(rig.alarms(CONSOLE), [Alarm::ReceiverTaken], "{approach:?}");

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
