//! Two consoles for one crane, at the relays' seats and at the receiver.

use hawser_proto::{Alarm, Role};

use crate::harbour::*;

/// The ways in which a rival can come: through the same relays, directly, or on a path of its own,
/// where only the receiver can refuse it.
#[derive(Clone, Copy, Debug)]
enum Door {
    Relays,
    Direct,
    Apart,
}

fn with_rival(door: Door, generation: u32) -> (Harbour, usize) {
    let mut plan = Plan::kestrel(generation.into()).losing(0.0).streams(1, 500);
    if let Door::Direct = door {
        plan.paths.iter_mut().for_each(|path| path.via = Via::Direct { listener: Role::Receiver });
    }
    let mut harbour = plan.build();
    harbour.ends[CONSOLE].config.generation = 5;
    harbour.ends[CONSOLE].ports[FIBRE].out.cut = matches!(door, Door::Apart);
    let mut harbour = harbour.open();
    let rival = harbour.add_twin(CONSOLE);
    harbour.ends[rival].config.generation = generation;
    if let Door::Apart = door {
        for (path, port) in harbour.ends[rival].ports.iter_mut().enumerate() {
            port.out.cut = path != FIBRE;
        }
    }
    harbour.start(rival);
    (harbour, rival)
}

const DOORS: [Door; 3] = [Door::Relays, Door::Direct, Door::Apart];

#[test]
fn a_second_console_is_refused_and_told_so_and_the_first_loses_nothing() {
    for (door, generation) in DOORS.into_iter().flat_map(|door| [(door, 5), (door, 4)]) {
        let (mut harbour, rival) = with_rival(door, generation);
        harbour.run(3 * SECOND);
        harbour.expect_no_miss(0);
        assert_eq!(harbour.ends[CRANE].epochs().len(), 1, "{door:?}");
        assert_eq!(harbour.ends[rival].epochs(), [], "{door:?}");
        assert_eq!(harbour.ends[rival].alarms(), [Alarm::ReceiverTaken], "{door:?}");
    }
}

#[test]
fn a_waiting_console_takes_over_within_500_ms_of_the_first_ones_death() {
    for door in DOORS {
        let (mut harbour, rival) = with_rival(door, 5);
        harbour.run(2 * SECOND);
        harbour.ends[CONSOLE].process = Process::Stopped;
        harbour.run(500 * MS);
        let since = harbour.now;
        harbour.start_traffic(rival);
        harbour.run(SECOND);
        harbour.expect_no_miss(since);
    }
}

#[test]
fn a_higher_generation_takes_the_crane_and_the_old_console_cannot_take_it_back() {
    for door in DOORS {
        let (mut harbour, rival) = with_rival(door, 6);
        harbour.run(500 * MS);
        assert_eq!(harbour.ends[rival].epochs().len(), 1, "{door:?}");
        harbour.run(2 * SECOND);
        assert_eq!(harbour.ends[CONSOLE].alarms(), [Alarm::ReceiverTaken], "{door:?}");

        // Not by restarting, and not even when the new console has gone.
        let taken = harbour.now - 2 * SECOND;
        harbour.start(CONSOLE);
        harbour.run(SECOND);
        harbour.ends[rival].process = Process::Stopped;
        harbour.run(2 * SECOND);
        let (missed, sent) = harbour.missed(taken..harbour.now);
        assert_eq!(missed, sent, "{door:?}");
        assert_eq!(harbour.ends[CRANE].epochs()[1..], harbour.ends[rival].epochs(), "{door:?}");

        // The old console now holds the seats, and has to give them up again.
        harbour.start(rival);
        harbour.run(500 * MS);
        assert_eq!(harbour.ends[rival].epochs().len(), 2, "{door:?}");
    }
}

#[test]
fn a_second_crane_does_not_take_the_stream_from_the_first() {
    let mut harbour = Plan::kestrel(3).open();
    let rival = harbour.add_twin(CRANE);
    harbour.start(rival);
    harbour.run(5 * SECOND);
    harbour.expect_the_promise(0);
    assert_eq!(harbour.ends[rival].epochs(), []);
}

#[test]
fn a_console_with_a_pass_but_the_wrong_key_gets_no_epoch() {
    let mut harbour = Plan::kestrel(4).losing(0.0).open();
    let stranger = harbour.add_twin(CONSOLE);
    harbour.ends[stranger].config.key = hawser_proto::PrivateKey::from_bytes(harbour.entropy());
    harbour.ends[CONSOLE].process = Process::Stopped;
    harbour.start(stranger);
    harbour.run(2 * SECOND);
    assert_eq!(harbour.ends[stranger].epochs(), []);
    assert_eq!(harbour.ends[CRANE].epochs().len(), 1);
}
