//! Open bugs that a scenario file cannot show. Each test is expected to fail.

use hawser_proto::TimeDelta;
use hawser_testkit::known_bug;

use crate::rig::*;

#[test]
fn an_idle_end_finds_a_peer_that_was_dead_for_long_within_500_ms() {
    let is_found_after = |dead: Nanos| {
        (0..5).all(|phase| {
            let direct = Via::Direct { listener: End::Receiver };
            let mut rig = Setup::one_clean_path(phase).all_via(direct).streams(1, 100).build();
            rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_secs(1));
            let mut rig = rig.open();
            rig.fall_silent();
            rig.change_end(CRANE, Change::Kill);
            rig.run(dead + phase * SECOND / 5);
            rig.restart_crane(500 * MS).is_some()
        })
    };
    assert!(is_found_after(3 * SECOND));
    let is_found = is_found_after(15 * SECOND);
    known_bug("O10", "not found", || assert!(is_found, "not found"));
}

/// `stand_still` starts and ends a standstill of 300 ms.
fn assert_losses_are_reported_within_100_ms(stand_still: impl Fn(&mut Rig, bool)) {
    let mut rig = Setup::kestrel(1).losing(0.0).streams(1, 500).open();
    stand_still(&mut rig, true);
    rig.run(300 * MS);
    let reported = rig.losses()[MAIN];
    stand_still(&mut rig, false);
    rig.settle();
    assert!(rig.losses()[MAIN] > 0);
    known_bug("U4", "not reported", || assert!(reported > 0, "not reported"));
}

#[test]
fn losses_are_reported_in_time_while_every_path_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        [FIBRE, FIVE_G, MICROWAVE].into_iter().for_each(|path| rig.cut_at_cranes(path, is_still));
    });
}

#[test]
fn losses_are_reported_in_time_while_the_receiver_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        rig.change_end(CRANE, if is_still { Change::Pause } else { Change::Wake });
    });
}
